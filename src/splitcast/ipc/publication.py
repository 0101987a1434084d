"""What a worker publishes for a step, so that no server and no follower runs the model.

Between two readings, only the steps of a forecast change. So a publication is encoded as a small
head, followed by the parts of `forecast_content` and the status, which change less often.
"""

from math import inf

from msgspec import Raw, Struct, msgpack
from msgspec.structs import replace

from splitcast.engine.checkpoint import Checkpoint
from splitcast.ipc.forecast_content import Content, ContentEncoder, Parts
from splitcast.ipc.publication_0_6 import decode_saved_step
from splitcast.schema.forecast import Forecast
from splitcast.schema.replication_status import ReplicationStatus
from splitcast.schema.status import SiteStatus

NO_COUNTERS = Raw(msgpack.encode(None))


class _Counters(Struct, frozen=True, array_like=True):
    step: int
    update_count: int
    gradient_counts: dict[str, int]
    peer_bytes_sent: int = 0
    live_steps: dict[str, int] = {}  # of the neighbors' newest embeddings that the forecast omits


class Publication(Struct, frozen=True, array_like=True):
    fallback: Parts = ()  # the content of the local-only forecast; empty without a forecast
    forecast: Parts = ()  # empty in a step's saved publication
    status: bytes = b""
    counters: Raw = NO_COUNTERS  # of this step; the status may be of an earlier one
    step: int = 0
    neighbor_steps: dict[str, int] = {}
    expiry_time: float = inf  # of the first input, on the worker's monotonic clock
    replication: ReplicationStatus | None = None  # added by the trainer's server
    publication_time: float = 0.0  # on the worker's monotonic clock

    def decode_forecast(self, is_expired: bool) -> Forecast:
        """With `is_expired`, return the local-only forecast."""
        if is_expired or not self.forecast:
            return Content(self.fallback).decode_forecast(self.step, {})
        return Content(self.forecast).decode_forecast(self.step, self.neighbor_steps)

    def decode_status(self) -> SiteStatus | None:
        if not self.status:
            return None
        status = _STATUS_DECODER.decode(self.status)
        status.replication = self.replication or status.replication
        self.update_counters(status)
        return status

    def update_counters(self, status: SiteStatus) -> None:
        """Bring an earlier step's status to this step."""
        counters = _COUNTERS_DECODER.decode(self.counters)
        if counters and counters.step > status.step:
            status.clock_step += counters.step - status.step
            status.peer_bytes_sent = counters.peer_bytes_sent or status.peer_bytes_sent
            status.step, status.update_count = counters.step, counters.update_count
            status.gradients_applied = sum(counters.gradient_counts.values())
            live_steps = self.neighbor_steps | counters.live_steps
            for neighbor_id, neighbor in status.neighbors.items():
                neighbor.gradients_applied = counters.gradient_counts.get(neighbor_id, 0)
                neighbor.step = live_steps.get(neighbor_id, neighbor.step)
                if neighbor.step is not None:
                    neighbor.staleness = status.clock_step - neighbor.step


_STATUS_DECODER = msgpack.Decoder(SiteStatus)
_COUNTERS_DECODER: msgpack.Decoder[_Counters | None] = msgpack.Decoder(_Counters | None)
_HEAD_DECODER = msgpack.Decoder(tuple[Publication, int])


def encode_publication(publication: Publication) -> Parts:
    """Return the form that replicas exchange and log."""
    head = replace(publication, fallback=(), forecast=(), status=b"")
    encoded_head = msgpack.encode((head, len(publication.fallback)))
    return encoded_head, publication.status, *publication.fallback, *publication.forecast


def decode_publication(parts: Parts | bytes) -> Publication:
    """A single byte string is a step that release 0.6.0 or an earlier one has logged."""
    if isinstance(parts, bytes):
        fallback, counters = decode_saved_step(parts)
        content = ContentEncoder().encode_content(fallback)
        return Publication(content, counters=counters or NO_COUNTERS, step=fallback.step)
    head, fallback_count = _HEAD_DECODER.decode(parts[0])
    end = 2 + fallback_count
    return replace(head, status=parts[1], fallback=parts[2:end], forecast=parts[end:])


class PublicationEncoder:
    def __init__(self) -> None:
        self._fallback, self._forecast = ContentEncoder(), ContentEncoder()

    def encode_contents(self, fallback: Forecast, forecast: Forecast) -> tuple[Parts, Parts]:
        return self._fallback.encode_content(fallback), self._forecast.encode_content(forecast)

    def encode_saved_publication(self, fallback: Forecast, checkpoint: Checkpoint) -> Parts:
        """Return what is saved with a step, for a successor to serve until its own first step."""
        content, counters = self._fallback.encode_content(fallback), encode_counters(checkpoint)
        return encode_publication(Publication(content, counters=counters, step=fallback.step))


def encode_counters(
    checkpoint: Checkpoint, peer_bytes_sent: int = 0, live_steps: dict[str, int] | None = None
) -> Raw:
    counts = checkpoint.update_count, checkpoint.gradient_counts, peer_bytes_sent
    return Raw(msgpack.encode(_Counters(checkpoint.step, *counts, live_steps or {})))
