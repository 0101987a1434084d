"""What a site has received from one neighbor."""

import math

from msgspec.structs import replace

from splitcast.engine.admission import Admission
from splitcast.protocol.clock import MAX_RATE_ERROR, ClockMonitor
from splitcast.protocol.messages import EdgeTerms, Frame, Message, PeerRecord
from splitcast.protocol.quantization import create_slot_mask, mask_slots
from splitcast.schema.instant import Instant

MAX_INCARNATION_COUNT = 64
MAX_MONOTONIC_S = 2.0**42  # in microseconds, it fits a frame's int64


class Neighbor:
    """The neighbor's clocks and terms, and those of its embeddings that can still be used.

    A slot whose detectors the two manifests state differently is zeroed on arrival, so that the
    model takes it for absent. The other slots of the edge stay in use.
    """

    def __init__(self, clock_offset: float, record: PeerRecord) -> None:
        self.record = record
        self.epoch = record.epoch  # of its newest connection
        self.frame: Frame | None = None  # the newest accepted frame
        self.arrival = -math.inf  # its monotonic arrival time
        self.wall_clock_skew_s = 0.0
        self.has_wall_clock_skew = False  # it is too large for the two sites to use each other
        self.clock_monitor: ClockMonitor | None = None
        self.is_clock_ignored = False
        self.has_duplicate = False  # two processes use its identity
        self.release: str | None = None
        self.terms: EdgeTerms | None = None  # of its newest accepted frame
        self.expected_digests: tuple[int, ...] = ()  # of its slots, by this site's manifest
        self.expected_weights_id = 0  # of this site's pretrained weights
        self.mismatched_slot_count = 0
        self.has_other_layout = False  # no slot has the same detectors in both manifests
        self.slot_mask = b""  # empty if all slots match
        self.lacks_embedding = False  # its newest renewal named an unknown embedding
        # Highest region time minus local monotonic time: overall, and before its newest start.
        self.clock_offset = self.previous_clock_offset = clock_offset
        self.live_message: Message | None = None
        self.admission = Admission()
        self.training_messages: dict[int, Message] = {}  # by batch step
        self.shared_messages: dict[int, Message] = {}  # by batch number
        self._send_times: dict[int, float] = {}  # newest monotonic send time per incarnation

    def accept_frame(self, frame: Frame, arrival: Instant) -> ClockMonitor | None:
        """Record the header of `frame`. Return None for a duplicate, replay or reordered frame."""
        if frame.monotonic <= self._send_times.get(frame.incarnation, -math.inf):
            return None
        self._send_times[frame.incarnation] = frame.monotonic
        previous = self.frame
        if self.clock_monitor and previous and previous.incarnation == frame.incarnation:
            self.clock_monitor.observe_frame(frame, arrival.monotonic)
        else:
            self.clock_monitor = ClockMonitor(frame, arrival.monotonic)
            self.previous_clock_offset = self.clock_offset
            if len(self._send_times) > MAX_INCARNATION_COUNT:
                del self._send_times[next(iter(self._send_times))]
        if previous and previous.model_id != frame.model_id:
            self.discard_messages()
        self.frame = frame
        self.arrival = arrival.monotonic
        self.wall_clock_skew_s = frame.wall - arrival.wall
        return self.clock_monitor

    @property
    def has_other_weights(self) -> bool:
        """Whether its embeddings and gradients mean something else to this site's model."""
        return self.terms is not None and self.terms.weights_id != self.expected_weights_id

    def set_expected_weights(self, weights_id: int) -> None:
        self.expected_weights_id = weights_id
        if self.has_other_weights:
            self.discard_messages()

    def set_terms(self, terms: EdgeTerms) -> None:
        previous, self.terms = self.terms, terms
        if self.has_other_weights:
            self.discard_messages()
        if previous is None or previous.slot_digests != terms.slot_digests:
            self.training_messages.clear()  # their gradients are no longer awaited
            self.shared_messages.clear()
            self._compare_slots()

    def set_expected_digests(self, digests: tuple[int, ...]) -> None:
        """Remove from the embeddings at hand the slots that no longer match."""
        previous, self.expected_digests = self.expected_digests, digests
        if digests == previous or self.terms is None:
            return
        self._compare_slots()
        if self.has_other_layout:
            self.discard_messages()
        mask = create_slot_mask([x == y for x, y in zip(digests, previous, strict=True)])
        if message := self.live_message:
            self.live_message = replace(message, payload=mask_slots(message.payload, mask))
        for messages in (self.training_messages, self.shared_messages):
            for key, message in messages.items():
                messages[key] = replace(message, payload=mask_slots(message.payload, mask))

    def estimate_monotonic(self, monotonic: float) -> float:
        """Return a lower bound on the neighbor's monotonic clock at the local time `monotonic`."""
        if self.frame is None:
            return 0.0
        estimate = self.frame.monotonic
        if monotonic > self.arrival:
            estimate += (1 - MAX_RATE_ERROR) * (monotonic - self.arrival)
        if abs(estimate) < MAX_MONOTONIC_S:
            return estimate
        return math.copysign(MAX_MONOTONIC_S, estimate)

    def discard_messages(self) -> None:
        self.live_message = None
        self.training_messages.clear()
        self.shared_messages.clear()

    def reset_replay_filter(self) -> None:
        self._send_times.clear()

    def _compare_slots(self) -> None:
        assert self.terms is not None
        pairs = list(zip(self.terms.slot_digests, self.expected_digests, strict=True))
        is_equal = [stated == expected for stated, expected in pairs]
        self.mismatched_slot_count = is_equal.count(False)
        self.slot_mask = b"" if all(is_equal) else create_slot_mask(is_equal)
        has_common_slot = any(stated == expected != 0 for stated, expected in pairs)
        self.has_other_layout = not (all(is_equal) or has_common_slot)
