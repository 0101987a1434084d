"""Chooses what each edge carries in a step. Nothing is queued, so a partition leaves no backlog.

An edge gets a frame at its rate (`protocol/rates.py`). The frame has the live embedding if the
connection has not carried it yet, and otherwise a renewal. Training traffic gets the bytes that
remain. If bytes are short, the edge that has waited longest goes first.

An edge at the full rate carries an embedding and a gradient in every step. Any other edge of a
live site **shares** its batches: it carries each batch's embedding once, a set ahead of its first
use, and one gradient for it. Each edge has its own offset, which spreads these over the steps.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection
from operator import attrgetter, itemgetter

from msgspec import Struct
from msgspec.structs import replace

from splitcast.engine.stash import Stash, StashEntry
from splitcast.engine.trainer import TrainingStep
from splitcast.protocol.batch_schedule import (
    CYCLE_LENGTH,
    LIVE_CYCLE_COUNT,
    SET_LENGTH,
    get_batch_number,
)
from splitcast.protocol.codec import (
    GRADIENT,
    LIVE,
    MESSAGE_HEADER_SIZES,
    MESSAGE_SIZES,
    RENEWAL,
    TRAINING,
)
from splitcast.protocol.messages import (
    BATCH_SIZE,
    GRADIENT_ROW_SIZE,
    MAX_LEAD,
    MAX_STALENESS,
    PIPELINE_DEPTH,
    ROW_SIZE,
    EdgeRates,
    EdgeTerms,
    Message,
    compute_embedding_id,
)
from splitcast.protocol.rates import EMPTY_FRAME_COST, RENEWAL_FRAME_COST
from splitcast.schema.region_parameters import RegionParameters

SATURATION_STEP_COUNT = 60
MAX_GRADIENT_AGE = MAX_STALENESS - 2  # when it is sent; two steps are left for transit
_EMBEDDING_SIZE, _GRADIENT_SIZE = BATCH_SIZE * ROW_SIZE, BATCH_SIZE * GRADIENT_ROW_SIZE
_TRAINING_COST, _GRADIENT_COST = MESSAGE_SIZES[TRAINING], MESSAGE_SIZES[GRADIENT]
_MAX_AGES = {  # of a message when it is sent
    LIVE: MAX_STALENESS - 1,
    RENEWAL: MAX_STALENESS - 1,
    TRAINING: PIPELINE_DEPTH - 1,
    GRADIENT: MAX_GRADIENT_AGE,
}
_get_frame_step, _get_priority = attrgetter("frame_step"), itemgetter(0, 1)


class OutboundEdge:
    """What one neighbor is due, and what the present connection to it has carried."""

    def __init__(self, neighbor_id: str, offset: int) -> None:
        self.neighbor_id = neighbor_id
        self.offset = offset
        self.terms = EdgeTerms()  # that this site states
        self.rates = EdgeRates()  # on which both ends agree
        self.shares_batches = False
        self.live: Message | None = None  # the newest live embedding, without its tag
        self.gradients: list[Message] = []
        self.embedding_step = self.gradient_step = -math.inf  # when each kind was last sent
        self.untrained_step = -math.inf  # the last update that gave this edge no gradient
        self.set_index(0)
        self.reset_connection()

    def set_index(self, index: int) -> None:
        """`index` is that among the site's neighbors, which selects its part of a batch's rows."""
        self.embedding_slice = slice(index * _EMBEDDING_SIZE, (index + 1) * _EMBEDDING_SIZE)
        self.gradient_slice = slice(index * _GRADIENT_SIZE, (index + 1) * _GRADIENT_SIZE)

    def reset_connection(self) -> None:
        self.frame_step = -SET_LENGTH * CYCLE_LENGTH
        self.sent_live: Message | None = None
        self.shared_numbers: set[int] = set()  # of the batches whose embedding was sent
        self.answered_numbers: set[int] = set()  # of the shared batches whose gradient was sent


class PlannedFrame(Struct):
    """The messages that a step has selected for one edge."""

    edge: OutboundEdge
    messages: list[Message]
    cost: int  # in wire bytes
    live: Message | None = None  # that the first message carries or renews
    entry: StashEntry | None = None  # of its training embedding


def _plan_frame(edge: OutboundEdge, step: int, is_heartbeat: bool = False) -> PlannedFrame:
    live = edge.live
    if live is None or is_heartbeat:
        return PlannedFrame(edge, [], EMPTY_FRAME_COST)
    if live is edge.sent_live:
        renewal = Message(RENEWAL, step, 0, live.incarnation, b"", 0, False, live.embedding_id)
        return PlannedFrame(edge, [renewal], RENEWAL_FRAME_COST, live)
    cost = EMPTY_FRAME_COST + MESSAGE_HEADER_SIZES[LIVE] + len(live.payload)
    return PlannedFrame(edge, [replace(live, step=step)], cost, live)


class Outbox:
    """Owns the outbound state of all edges, and the frames of the newest step until they leave."""

    def __init__(
        self, parameters: RegionParameters, stash: Stash, drop_counts: Counter[str]
    ) -> None:
        self._parameters = parameters
        self._stash = stash
        self._drop_counts = drop_counts
        self.edges: dict[str, OutboundEdge] = {}  # in the order of the model's neighbors
        self.frames: dict[str, PlannedFrame] = {}  # the most urgent first
        self.saturation = 0.0  # moving average of the steps in which a message did not fit

    def set_live_embeddings(self, origin: int, payloads: list[bytes]) -> None:
        """An edge keeps the object of an unchanged embedding, which is then only renewed."""
        incarnation = self._stash.incarnation
        for edge, payload in zip(self.edges.values(), payloads, strict=True):
            if not (edge.live and edge.live.payload == payload and edge.live.origin == origin):
                key = compute_embedding_id(incarnation, origin, edge.terms, payload)
                edge.live = Message(LIVE, 0, origin, incarnation, payload, embedding_id=key)

    def offer_gradients(self, step: int, training: TrainingStep) -> None:
        rows, number = training.gradient_rows, get_batch_number(self._parameters, step)
        for edge, embedding, has_gradient in zip(
            self.edges.values(), training.embeddings, training.has_gradient, strict=False
        ):
            if not has_gradient:
                edge.untrained_step = step
            elif (
                embedding
                and 0 <= (lead := step - embedding.step) <= MAX_LEAD
                and (
                    not embedding.is_shared
                    or (number not in edge.answered_numbers and _is_answer_due(edge, step))
                )
            ):
                if edge.gradients:
                    self._expire_gradients(edge, step)
                payload = rows[edge.gradient_slice]
                gradient = Message(GRADIENT, step, 0, embedding.incarnation, payload, lead)
                edge.gradients.append(gradient)

    def select_frames(
        self,
        step: int,
        neighbor_ids: Collection[str],
        byte_limits: tuple[float, float, float],
        get_rows: Callable[[StashEntry], bytes] | None,
    ) -> None:
        """Plan the frames of `step` for those of `neighbor_ids` that are due.

        `byte_limits` bound the step's total: for live embeddings, for training traffic, and for
        embeddings that an edge gets beyond its rate. Without `get_rows`, frames are heartbeats.
        """
        if self.frames:
            unsent_count = sum(len(frame.messages) for frame in self.frames.values())
            self._drop_counts["outbound_unsent"] += unsent_count
        due, extra_frames, oldest_step = [], [], step - MAX_GRADIENT_AGE
        for neighbor_id in neighbor_ids:
            edge = self.edges[neighbor_id]
            gradients = edge.gradients
            if gradients and gradients[0].step < oldest_step:
                self._expire_gradients(edge, step)
            if (step + edge.offset) % edge.rates.frame_interval < step - edge.frame_step:
                due.append(edge)
            elif gradients and gradients[0].step == oldest_step:
                extra_frames.append(_plan_frame(edge, step))
        due.sort(key=_get_frame_step)
        # Such a gradient has no second chance, even when all live embeddings have changed.
        urgent = [x for x in due if x.gradients and get_rows and _is_trained_in_turns(x, step)]

        frames, total, is_saturated = {}, 0, False
        for index, edge in enumerate(dict.fromkeys(urgent + due) if urgent else due):
            frame = _plan_frame(edge, step, get_rows is None)
            if is_urgent := index < len(urgent):
                frame.cost += _GRADIENT_COST * len(edge.gradients)
            if is_saturated := total + frame.cost > byte_limits[0]:
                break
            if is_urgent:
                frame.messages += edge.gradients
                edge.gradients = []
            total += frame.cost
            frames[edge.neighbor_id] = frame
        self.frames = frames
        if get_rows:
            is_saturated |= self._add_training(step, total, extra_frames, byte_limits, get_rows)
        self.saturation += (is_saturated - self.saturation) / SATURATION_STEP_COUNT

    def take_messages(self, neighbor_id: str, step: int, incarnation: int) -> tuple[Message, ...]:
        """Return what is still of use at clock step `step` to the neighbor's `incarnation`."""
        frame = self.frames.pop(neighbor_id)
        edge, messages = frame.edge, []
        edge.frame_step = frame.messages[0].step if frame.messages else step
        for message in frame.messages:
            kind = message.kind
            if step - message.step > _MAX_AGES[kind] or (
                kind is GRADIENT and message.incarnation != incarnation
            ):
                self._drop_counts["outbound_expired"] += 1
                continue
            messages.append(message)
            if kind is GRADIENT:
                edge.gradient_step = step
                if edge.rates.batch_interval > 1:
                    self._add_number(edge.answered_numbers, message.step)
            elif kind is TRAINING:
                assert frame.entry is not None
                edge.embedding_step = message.step
                self._stash.await_gradient(neighbor_id, message, frame.entry)
                if message.is_shared:
                    self._add_number(edge.shared_numbers, frame.entry.step)
            else:
                edge.sent_live = frame.live
        return tuple(messages)

    def discard_messages(self, edge: OutboundEdge) -> None:
        """Send nothing that `edge` was due before now. A planned frame becomes a heartbeat."""
        edge.live = None
        edge.gradients.clear()
        edge.shared_numbers.clear()
        if frame := self.frames.get(edge.neighbor_id):
            frame.messages.clear()

    def _add_number(self, numbers: set[int], batch_step: int) -> None:
        numbers.add(get_batch_number(self._parameters, batch_step))
        if len(numbers) > 3 * CYCLE_LENGTH:
            numbers.remove(min(numbers))

    def _expire_gradients(self, edge: OutboundEdge, step: int) -> None:
        while edge.gradients and step - edge.gradients[0].step > MAX_GRADIENT_AGE:
            del edge.gradients[0]
            self._drop_counts["outbound_expired"] += 1

    def _add_training(
        self,
        step: int,
        total: int,
        extra_frames: list[PlannedFrame],
        byte_limits: tuple[float, float, float],
        get_rows: Callable[[StashEntry], bytes],
    ) -> bool:
        """Add gradients and embeddings to the frames. Return whether one of them did not fit.

        `extra_frames` are for gradients that would expire before their edge's next frame. Each is
        sent only with its gradient, since it would otherwise displace the training of other edges.
        """
        next_entry = self._stash.entries.get(step + PIPELINE_DEPTH)
        # Whether it is beyond the edge's rate, since when it has waited, its frame and its batch.
        offers: list[tuple[bool, float, PlannedFrame, StashEntry | None]] = []
        for frame in extra_frames:
            offers.append((False, _get_gradient_priority(frame.edge, step), frame, None))
        for frame in self.frames.values():
            edge = frame.edge
            if edge.gradients:
                offers.append((False, _get_gradient_priority(edge, step), frame, None))
            early_steps = edge.embedding_step + edge.rates.batch_interval - step
            if edge.shares_batches:
                is_extra = early_steps > edge.rates.frame_interval
                if entry := self._find_shared_entry(edge, step, is_extra):
                    offers.append((is_extra, edge.embedding_step, frame, entry))
            elif next_entry and early_steps <= 0:
                offers.append((False, edge.embedding_step, frame, next_entry))
        offers.sort(key=_get_priority)
        frames, incarnation = self.frames, self._stash.incarnation
        for is_extra, _, frame, entry in offers:
            edge = frame.edge
            cost = _TRAINING_COST if entry else _GRADIENT_COST * len(edge.gradients)
            total += cost if edge.neighbor_id in frames else cost + frame.cost
            if total > byte_limits[1 + is_extra]:
                return not is_extra
            frame.cost += cost
            if entry is None:
                frames[edge.neighbor_id] = frame
                frame.messages += edge.gradients
                edge.gradients = []
                continue
            frame.entry, is_shared = entry, edge.shares_batches
            lead = _get_later_use(entry.step, step) - step if is_shared else PIPELINE_DEPTH
            payload = get_rows(entry)[edge.embedding_slice]
            frame.messages.append(
                Message(TRAINING, step, entry.origin, incarnation, payload, lead, is_shared)
            )
        return False

    def _find_shared_entry(
        self, edge: OutboundEdge, step: int, is_extra: bool
    ) -> StashEntry | None:
        """Return the newest batch that the edge lacks, or beyond its rate the oldest."""
        entries, stride = self._stash.shared_entries, edge.rates.batch_interval // CYCLE_LENGTH
        for number in sorted(entries.keys() - edge.shared_numbers, reverse=not is_extra):
            entry = entries[number]
            if (
                (number + edge.offset) % max(stride, 1) == 0
                and step >= entry.creation_step + edge.offset % CYCLE_LENGTH
                and _get_later_use(entry.step, step) // SET_LENGTH == entry.step // SET_LENGTH
            ):
                return entry
        return None


def _is_answer_due(edge: OutboundEdge, step: int) -> bool:
    """Return whether the use of a shared batch at `step` may give that batch's one gradient."""
    cycle, position = divmod(step % SET_LENGTH, CYCLE_LENGTH)
    return cycle >= (edge.offset - position) % LIVE_CYCLE_COUNT or _is_trained_in_turns(edge, step)


def _is_trained_in_turns(edge: OutboundEdge, step: int) -> bool:
    """A large site trains on an edge in only some cycles, so it cannot await a later use."""
    return step <= edge.untrained_step + 2 * SET_LENGTH


def _get_gradient_priority(edge: OutboundEdge, step: int) -> float:
    """The lowest goes first. An embedding can wait, but a large site has no other gradient."""
    return -math.inf if _is_trained_in_turns(edge, step) else edge.gradient_step


def _get_later_use(batch_step: int, step: int) -> int:
    """Return the first step with the position of `batch_step` that an embedding can reach."""
    earliest = max(step + PIPELINE_DEPTH, batch_step)
    return earliest + (batch_step - earliest) % CYCLE_LENGTH
