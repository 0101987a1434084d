"""Creates the `Hello` that begins a connection, and decides on the neighbor's."""

from msgspec.structs import replace

from splitcast.engine.engine import Engine
from splitcast.protocol.budget import compute_frame_interval
from splitcast.protocol.messages import Hello, ProtocolError, compute_edge_digest


class EpochError(ProtocolError):
    """One end is a replica that has been replaced as its site's trainer."""


def create_hello(engine: Engine, neighbor_id: str | None = None) -> Hello:
    """Without `neighbor_id`, return only the fields that are the same for every neighbor."""
    parameters, options = engine.parameters, engine.options
    frame_interval = compute_frame_interval(
        len(engine.neighbors), options.budget_bytes_per_s, parameters.step_period_s
    )
    hello = Hello(
        compute_edge_digest(parameters), frame_interval, engine.incarnation, options.epoch
    )
    if neighbor_id is None:
        return hello
    return replace(
        hello,
        layout_digest=engine.layout_digests[neighbor_id],
        manifest_revision=engine.manifest.revision,
        removal_revision=engine.manifest.removal_revision,
        receiver_record=engine.neighbors[neighbor_id].record,
    )


def accept_hello(engine: Engine, neighbor_id: str, hello: Hello) -> None:
    """Raise ProtocolError if the connection must be refused. Epoch 0 is never outdated."""
    if hello.edge_digest != compute_edge_digest(engine.parameters):
        raise ProtocolError("the region parameters of the two manifests differ")
    neighbor = engine.neighbors[neighbor_id]
    if neighbor.frame is None:  # a later record may stem from a duplicate that runs concurrently
        engine.recovery.compare_record(hello.receiver_record, engine.incarnation)
    if hello.receiver_record.epoch > engine.recovery.remembered_record.epoch:
        engine.recovery.remembered_record = hello.receiver_record
    for subject, epoch, newest_epoch in (
        ("the neighbor", hello.epoch, neighbor.epoch),
        ("this site", engine.options.epoch, hello.receiver_record.epoch),
    ):
        if 0 < epoch < newest_epoch:
            raise EpochError(f"{subject} is in epoch {epoch}, but has been in epoch {newest_epoch}")
    # Epoch 0 is recorded only with a saved step, which an outdated image never sends.
    neighbor.epoch = hello.epoch
    neighbor.record = replace(neighbor.record, epoch=hello.epoch or neighbor.record.epoch)
    neighbor.manifest_revision = hello.manifest_revision
    neighbor.removal_revision = hello.removal_revision
    # The edge stays open with another layout, because recovery needs its clocks and steps (P5).
    neighbor.has_other_layout = hello.layout_digest != engine.layout_digests[neighbor_id]
    if neighbor.has_other_layout:
        neighbor.discard_messages()
