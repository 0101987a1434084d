"""A site's side of all its edges: the Hellos, the frames in both directions, and the budget."""

import math
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable, Mapping

import xxhash
from msgspec.structs import replace

from splitcast.engine.admission import Admission
from splitcast.engine.checkpoint import Checkpoint, Provenance
from splitcast.engine.neighbor import Neighbor
from splitcast.engine.outbox import OutboundEdge, Outbox
from splitcast.engine.publisher import ForecastPublisher
from splitcast.engine.receiver import FrameReceiver
from splitcast.engine.recovery import Recovery
from splitcast.engine.stash import Stash, StashEntry
from splitcast.protocol.budget import FRAME_OVERHEAD, TokenBucket
from splitcast.protocol.clock import RegionClock, compute_phase
from splitcast.protocol.codec import FIRST_FRAME_SIZE
from splitcast.protocol.messages import (
    EdgeRates,
    EdgeTerms,
    EpochError,
    Frame,
    Hello,
    Message,
    PeerRecord,
    ProtocolError,
    compute_edge_digest,
)
from splitcast.protocol.peer_protocol import SendWindow
from splitcast.protocol.rates import combine_rates, select_rates
from splitcast.region.manifest import Manifest
from splitcast.schema.instant import Instant
from splitcast.schema.time_grid import DAY_S

# Live embeddings all change at a new origin. They may then spend this share of the next step's
# refill in advance, and leave as it arrives.
LIVE_ADVANCE_FRACTION = 0.4
# Of the bucket's burst. An edge catches up on shared embeddings only with the tokens above it.
RESERVED_FRACTION = 0.1
# A renewal in every other step must arrive before the previous one expires, which leaves little
# more than a round trip. So both ends of such an edge run their steps early in the slot. The hub's
# step also precedes the expiry of its inputs, which saves it a second pass over its connections.
LEAF_PHASE_FRACTION = 0.6
HUB_PHASE_FRACTION = 0.3
# A step may spend the refill that arrives until its frames leave. It assumes the shortest delay of
# this many steps, since frames that exceed the tokens are late.
SEND_DELAY_COUNT = 3

SlotDigests = tuple[tuple[int, ...], tuple[int, ...]]  # of the sent slots, and of the received


class NeighborExchange:
    """The `PeerProtocol` of one process.

    It owns what outlasts a change of the settings or the manifest: each neighbor's state in both
    directions, the stash, the recovery and the token bucket. `configure` changes them in place,
    and the next frame of each edge tells the neighbor, so no connection has to close.
    """

    def __init__(
        self,
        manifest: Manifest,
        site_id: str,
        identity: tuple[int, int],
        start: tuple[Checkpoint, Provenance],
        publisher: ForecastPublisher,
        clock: RegionClock,
        now: Instant,
    ) -> None:
        """`identity` is the incarnation and the epoch. Call `configure` before anything else."""
        checkpoint, provenance = start
        self._parameters = parameters = manifest.parameters
        self.site_id, (self.incarnation, self.epoch) = site_id, identity
        self.step_period_s = parameters.step_period_s
        self.bucket = TokenBucket(1, now.monotonic)
        self.drop_counts: Counter[str] = Counter()
        self.neighbors = {  # in the order of the manifest
            name: Neighbor(
                checkpoint.neighbor_times.get(name, -math.inf) - now.monotonic,
                checkpoint.peer_records.get(name, PeerRecord()),
            )
            for name in manifest.sites[site_id].neighbors
        }
        # A site that returns to the region learns from its record what it has sent before.
        self.former_records = {
            key: item for key, item in checkpoint.peer_records.items() if key not in self.neighbors
        }
        self.recovery = Recovery(
            clock, parameters.created_at, self.neighbors.values(), checkpoint, provenance, now
        )
        self.stash = Stash(parameters, self.incarnation, self.drop_counts)
        self.outbox = Outbox(parameters, self.stash, self.drop_counts)
        self.receiver = FrameReceiver(
            parameters,
            self.neighbors,
            clock,
            self.recovery,
            self.stash,
            publisher,
            self.drop_counts,
        )
        self.unsent_costs: dict[str, int] = {}
        self.rates = EdgeRates()  # that this site asks for
        self.ipv6_share = 0.0  # of its edges
        self.phase = compute_phase(site_id)  # the fraction of a slot at which a step runs
        self.shares_batches = False  # on any edge
        self.on_discard: Callable[[str, Instant], None] = lambda neighbor_id, now: None
        self._clock, self._model_id = clock, checkpoint.model_id
        self._last_send_time = -math.inf
        self._planning_time: float | None = None  # of the frames, until the first ones are taken
        # From the planning of the last steps' frames to their first write: computing and saving.
        self._send_delays_s = deque([0.0], SEND_DELAY_COUNT)

    def configure(
        self,
        manifest: Manifest,
        budget_bytes_per_s: int,
        weights_id: int,
        slot_digests: Mapping[str, SlotDigests],
    ) -> None:
        """`slot_digests` has the neighbors, in the model's order."""
        has_new_digest = compute_edge_digest(manifest.parameters) != self.get_edge_digest()
        self._parameters = manifest.parameters
        self.bucket.set_budget(budget_bytes_per_s)
        sites, degree = manifest.sites, len(slot_digests)
        # Either end may dial, at the address of the other.
        ipv6_count = sum(":" in sites[self.site_id].host + sites[key].host for key in slot_digests)
        self.ipv6_share = ipv6_count / max(degree, 1)
        self.rates = select_rates(degree, budget_bytes_per_s, self.step_period_s, self.ipv6_share)
        neighbors, edges, outbox = dict(self.neighbors), self.outbox.edges, self.outbox
        self.recovery.forget_answers(neighbors.keys() - slot_digests)
        for neighbor_id in neighbors.keys() - slot_digests:
            self.former_records[neighbor_id] = neighbors[neighbor_id].record
            self.stash.discard_neighbor(neighbor_id)
            self._cancel_frame(neighbor_id)
        self.neighbors.clear()
        outbox.edges = {}
        first_offset = xxhash.xxh32_intdigest(self.site_id.encode())
        revisions = manifest.revision, manifest.removal_revision
        for index, (neighbor_id, (sent, received)) in enumerate(slot_digests.items()):
            record = self.former_records.pop(neighbor_id, PeerRecord())
            neighbor = neighbors.get(neighbor_id) or Neighbor(-math.inf, record)
            edge = edges.get(neighbor_id) or OutboundEdge(neighbor_id, first_offset + index)
            self.neighbors[neighbor_id], outbox.edges[neighbor_id] = neighbor, edge
            neighbor.set_expected_digests(received)
            neighbor.set_expected_weights(weights_id)
            if has_new_digest:  # the batches have other samples
                neighbor.discard_messages()
            if has_new_digest or sent != edge.terms.slot_digests:
                outbox.discard_messages(edge)
                self.stash.discard_neighbor(neighbor_id)
            edge.set_index(index)
            edge.terms = EdgeTerms(self.rates, *revisions, weights_id, sent)
        self._update_rates()

    def get_edge_digest(self) -> int:
        """A connection must close when this changes."""
        return compute_edge_digest(self._parameters)

    def select_frames(
        self,
        step: int,
        now: Instant,
        window: SendWindow | None,
        get_rows: Callable[[StashEntry], bytes] | None,
    ) -> None:
        """Plan the frames of `step`. Without `get_rows` they are heartbeats."""
        window, bucket = window or SendWindow(self.neighbors, math.inf), self.bucket
        self._planning_time, delay_s = now.monotonic, self.get_send_delay()
        allowance = bucket.get_step_allowance(now.monotonic, self.step_period_s, delay_s)
        advance = LIVE_ADVANCE_FRACTION * bucket.refill_rate * self.step_period_s
        byte_limits = (
            min(window.byte_limit, allowance + advance),
            min(window.byte_limit, allowance),
            min(window.byte_limit, allowance - RESERVED_FRACTION * bucket.burst),
        )
        self.outbox.select_frames(step, window.neighbor_ids, byte_limits, get_rows)
        self.unsent_costs = {key: frame.cost for key, frame in self.outbox.frames.items()}

    def discard_step(self) -> None:
        """Send nothing of the steps that could not be saved."""
        self.stash.clear()
        for edge in self.outbox.edges.values():
            self.outbox.discard_messages(edge)

    # PeerProtocol

    def list_neighbor_ids(self) -> Collection[str]:
        return self.neighbors.keys()

    def is_recovered(self) -> bool:
        return self.recovery.is_complete

    def get_frame_period(self, neighbor_id: str | None = None) -> float:
        rates = self.rates if neighbor_id is None else self.outbox.edges[neighbor_id].rates
        return rates.frame_interval * self.step_period_s

    def get_send_delay(self) -> float:
        return min(self._send_delays_s)

    def create_hello(self, neighbor_id: str, now: Instant) -> tuple[Hello, Frame]:
        neighbor = self.neighbors[neighbor_id]
        neighbor.previous_clock_offset = neighbor.clock_offset  # it may have restarted
        identity = self.incarnation, self._model_id, self.epoch
        hello = Hello(self.get_edge_digest(), *identity, receiver_record=neighbor.record)
        frame = self._create_frames({neighbor_id: ()}, now)[neighbor_id]
        return hello, replace(frame, receiver_step=self._get_previous_step(neighbor, now))

    def is_newly_elected(self, neighbor_id: str, hello: Hello) -> bool:
        return hello.epoch > self.neighbors[neighbor_id].record.epoch

    def accept_hello(self, neighbor_id: str, hello: Hello) -> None:
        """Epoch 0 is never outdated."""
        if hello.edge_digest != self.get_edge_digest():
            raise ProtocolError("the region parameters of the two manifests differ")
        neighbor, recovery = self.neighbors[neighbor_id], self.recovery
        if neighbor.frame is None:  # a later record may stem from a concurrent duplicate
            recovery.compare_record(hello.receiver_record, self.incarnation)
            recovery.compare_sent_steps(neighbor_id, hello.receiver_record, self.incarnation)
        if hello.receiver_record.epoch > recovery.remembered_record.epoch:
            recovery.remembered_record = hello.receiver_record
        for subject, epoch, newest_epoch in (
            ("the neighbor", hello.epoch, neighbor.epoch),
            ("this site", self.epoch, hello.receiver_record.epoch),
        ):
            if 0 < epoch < newest_epoch:
                raise EpochError(
                    f"{subject} is in epoch {epoch}, but has been in epoch {newest_epoch}"
                )
        # Epoch 0 is recorded only with a saved step, which an outdated image never sends.
        neighbor.epoch, neighbor.release = hello.epoch, hello.release
        neighbor.record = replace(neighbor.record, epoch=hello.epoch or neighbor.record.epoch)

    def open_edge(self, neighbor_id: str) -> None:
        neighbor = self.neighbors[neighbor_id]
        neighbor.reset_replay_filter()  # TLS delivers no frame of an earlier session
        neighbor.admission = Admission()  # a restart or an outage is no flap
        self.outbox.edges[neighbor_id].reset_connection()
        self._cancel_frame(neighbor_id)  # it may renew an embedding of the previous connection

    def receive_frame(self, neighbor_id: str, frame: Frame, arrival: Instant) -> bool:
        neighbor = self.neighbors[neighbor_id]
        previous = neighbor.terms
        if not self.receiver.receive_frame(neighbor_id, frame, arrival):
            return False
        if frame.lacks_embedding:
            self.outbox.edges[neighbor_id].sent_live = None
        if frame.terms is not previous and (not previous or previous.rates != frame.terms.rates):
            self._update_rates()
        return True

    def answer_neighbor(self, neighbor_id: str, now: Instant) -> dict[str, Frame]:
        received = self.neighbors[neighbor_id].frame
        has_tokens = self.bucket.get_tokens(now.monotonic) >= FIRST_FRAME_SIZE + FRAME_OVERHEAD
        if received is None or received.serving or not has_tokens:
            return {}
        return self._create_frames({neighbor_id: ()}, now)

    def take_frames(self, neighbor_ids: Iterable[str], now: Instant) -> dict[str, Frame]:
        if self._planning_time is not None:
            self._send_delays_s.append(now.monotonic - self._planning_time)
            self._planning_time = None
        step, messages = self._clock.get_step(now.monotonic, self.phase), {}
        for neighbor_id in neighbor_ids:
            del self.unsent_costs[neighbor_id]
            received = self.neighbors[neighbor_id].frame
            incarnation = received.incarnation if received else 0
            messages[neighbor_id] = self.outbox.take_messages(neighbor_id, step, incarnation)
        return self._create_frames(messages, now)

    def report_duplicates(self, neighbor_ids: Collection[str]) -> None:
        for neighbor_id, neighbor in self.neighbors.items():
            neighbor.has_duplicate = neighbor_id in neighbor_ids

    def discard_neighbor(self, neighbor_id: str, now: Instant) -> None:
        self.neighbors[neighbor_id].discard_messages()
        self.stash.discard_neighbor(neighbor_id)
        self.on_discard(neighbor_id, now)

    def _cancel_frame(self, neighbor_id: str) -> None:
        self.outbox.frames.pop(neighbor_id, None)
        self.unsent_costs.pop(neighbor_id, None)

    def _update_rates(self) -> None:
        edges = self.outbox.edges.values()
        for edge, neighbor in zip(edges, self.neighbors.values(), strict=True):
            edge.rates = combine_rates(self.rates, (neighbor.terms or edge.terms).rates)
            # A replay uses each batch once, so its slow edges skip batches instead.
            edge.shares_batches = edge.rates.batch_interval > 1 and not self._parameters.replay
        self.shares_batches = any(edge.shares_batches for edge in edges)
        if any(edge.rates.frame_interval > 1 for edge in edges):
            fraction = HUB_PHASE_FRACTION if self.rates.frame_interval > 1 else LEAF_PHASE_FRACTION
            # It never grows again, so that no neighbor's request can delay a step (P8).
            self.phase = min(self.phase, fraction * compute_phase(self.site_id))

    def _get_previous_step(self, neighbor: Neighbor, now: Instant) -> int:
        return int(max(now.monotonic + neighbor.previous_clock_offset, 0.0) / self.step_period_s)

    def _create_frames(
        self, messages: dict[str, tuple[Message, ...]], now: Instant
    ) -> dict[str, Frame]:
        publisher, recovery, monotonic = self.receiver.publisher, self.recovery, now.monotonic
        # Receivers detect replays by the send time, so it must increase at microsecond resolution.
        self._last_send_time = max(monotonic, self._last_send_time + 2e-6)
        region_time = monotonic + self._clock.offset
        origin = publisher.select_replay_origin() if self._parameters.replay else None
        removal_count, frames = publisher.replay_origins.removal_count, {}
        justified_time = recovery.justified_time // DAY_S * DAY_S
        for neighbor_id, frame_messages in messages.items():
            neighbor = self.neighbors[neighbor_id]
            received = neighbor.frame
            # Only a recovering neighbor needs its earlier step, which would change every header.
            is_serving = received and received.serving and not neighbor.is_clock_ignored
            frames[neighbor_id] = Frame(
                self.incarnation,
                self._model_id,
                region_time,
                self._last_send_time,
                now.wall,
                neighbor.estimate_monotonic(monotonic),
                frame_messages,
                self.outbox.edges[neighbor_id].terms,
                received.incarnation if received else 0,
                0 if is_serving else self._get_previous_step(neighbor, now),
                origin.get_distance(neighbor_id) if origin else 0,
                removal_count,
                justified_time,
                recovery.has_saved_step,
                neighbor.has_duplicate,
                origin.may_be_removed if origin else False,
                neighbor.lacks_embedding,
            )
        return frames
