"""What a site has received from one neighbor."""

import math

from splitcast.engine.admission import Admission
from splitcast.protocol.clock import MAX_RATE_ERROR, ClockMonitor
from splitcast.protocol.messages import Frame, Message, PeerRecord
from splitcast.schema.instant import Instant

MAX_INCARNATION_COUNT = 64
MAX_MONOTONIC_S = 2.0**42  # in microseconds, it fits a frame's int64


class Neighbor:
    def __init__(self, clock_offset: float, record: PeerRecord) -> None:
        self.record = record
        self.epoch = record.epoch  # of its newest connection
        self.frame: Frame | None = None  # the newest accepted frame
        self.arrival = -math.inf  # its monotonic arrival time
        self.wall_clock_skew_s = 0.0
        self.clock_monitor: ClockMonitor | None = None
        self.is_clock_ignored = False
        self.has_duplicate = False  # two processes use its identity
        self.has_other_layout = False  # its manifest gives the embeddings another meaning
        self.manifest_revision = self.removal_revision = 0  # of the manifest that it has joined
        # Highest region time minus local monotonic time: overall, and before its newest start.
        self.clock_offset = self.previous_clock_offset = clock_offset
        self.live_message: Message | None = None
        self.admission = Admission()
        self.training_messages: dict[int, Message] = {}  # by batch step
        self._send_times: dict[int, float] = {}  # newest monotonic send time per incarnation

    def accept_frame(self, frame: Frame, arrival: Instant) -> ClockMonitor | None:
        """Record the header of `frame`. Return None for a duplicate, replay or reordered frame."""
        if frame.monotonic <= self._send_times.get(frame.incarnation, -math.inf):
            return None
        self._send_times[frame.incarnation] = frame.monotonic
        if len(self._send_times) > MAX_INCARNATION_COUNT:
            del self._send_times[next(iter(self._send_times))]

        previous = self.frame
        if self.clock_monitor and previous and previous.incarnation == frame.incarnation:
            self.clock_monitor.observe_frame(frame, arrival.monotonic)
        else:
            self.clock_monitor = ClockMonitor(frame, arrival.monotonic)
            self.previous_clock_offset = self.clock_offset
        if previous and previous.model_id != frame.model_id:
            self.discard_messages()
        self.frame = frame
        self.arrival = arrival.monotonic
        self.wall_clock_skew_s = frame.wall - arrival.wall
        return self.clock_monitor

    def estimate_monotonic(self, monotonic: float) -> float:
        """Return a lower bound on the neighbor's monotonic clock at the local time `monotonic`."""
        if self.frame is None:
            return 0.0
        estimate = self.frame.monotonic + (1 - MAX_RATE_ERROR) * max(monotonic - self.arrival, 0.0)
        return min(max(estimate, -MAX_MONOTONIC_S), MAX_MONOTONIC_S)

    def discard_messages(self) -> None:
        self.live_message = None
        self.training_messages.clear()

    def reset_replay_filter(self) -> None:
        self._send_times.clear()

    def discard_training_messages(self, before_step: int) -> int:
        expired_steps = [step for step in self.training_messages if step < before_step]
        for step in expired_steps:
            del self.training_messages[step]
        return len(expired_steps)
