"""Validates incoming frames, follows trusted neighbor clocks and buffers the messages."""

import math
from collections import Counter

from msgspec.structs import replace

from splitcast.engine.neighbor import Neighbor
from splitcast.engine.publisher import ForecastPublisher
from splitcast.engine.recovery import Recovery
from splitcast.engine.stash import Stash
from splitcast.protocol.batch_schedule import CYCLE_LENGTH, get_batch_number
from splitcast.protocol.clock import (
    MAX_JUMP_S,
    MAX_UNCONFIRMED_JUMP_S,
    MAX_UNCONFIRMED_RECORD_S,
    RATE_WINDOW_S,
    ClockMonitor,
    RegionClock,
)
from splitcast.protocol.codec import GRADIENT, LIVE, RENEWAL
from splitcast.protocol.messages import MAX_STALENESS, Frame, Message, PeerRecord
from splitcast.protocol.quantization import has_valid_scales, mask_slots
from splitcast.schema.instant import Instant
from splitcast.schema.region_parameters import RegionParameters

MAX_ORIGIN = 2**40  # keeps timestamp arithmetic within int64
RESPONSE_MARGIN = 0.1  # of a step, between the check of an input's age and the response


class FrameReceiver:
    """Applies a frame to its `Neighbor`, the region clock, the recovery and the stash.

    A frame that is not its sender's newest changes nothing, so duplicates and replays are harmless.
    """

    def __init__(
        self,
        parameters: RegionParameters,
        neighbors: dict[str, Neighbor],
        clock: RegionClock,
        recovery: Recovery,
        stash: Stash,
        publisher: ForecastPublisher,
        drop_counts: Counter[str],
    ) -> None:
        self._parameters = parameters
        self._max_skew_s = math.inf if parameters.replay else parameters.interval_s
        self._neighbors = neighbors
        self._clock = clock
        self._recovery = recovery
        self._stash = stash
        self.publisher = publisher
        self._drop_counts = drop_counts

    def receive_frame(self, neighbor_id: str, frame: Frame, arrival: Instant) -> bool:
        neighbor = self._neighbors[neighbor_id]
        if not self._follow_clock(neighbor_id, neighbor, frame, arrival):
            return False
        if frame.terms is not neighbor.terms:
            neighbor.set_terms(frame.terms)
        neighbor.has_wall_clock_skew = abs(neighbor.wall_clock_skew_s) > self._max_skew_s
        is_compatible = not (neighbor.has_other_layout or neighbor.has_wall_clock_skew)
        is_compatible &= not neighbor.has_other_weights
        clock_step = self._clock.get_step(arrival.monotonic)
        newest_step = clock_step + (1 if neighbor.is_clock_ignored else MAX_STALENESS)
        sender_step, saved_step = frame.region_time / self._clock.step_period_s, 0
        for message in frame.messages:
            kind, step = message.kind, message.step
            if kind is RENEWAL:  # the decoder has replaced every renewal that it could
                neighbor.lacks_embedding, neighbor.live_message = True, None
                self._drop_counts["renewal_unknown"] += 1
            elif message.origin > MAX_ORIGIN or not has_valid_scales(message.payload, kind):
                self._drop_counts["invalid_values"] += 1
            elif step > newest_step or step - 1 > sender_step:
                self._drop_counts["future_step"] += 1
            else:
                if step > saved_step:
                    saved_step = step
                if kind is LIVE and self._parameters.replay:
                    self._recovery.observe_origin(
                        neighbor_id, min(message.origin, int(arrival.wall))
                    )
                if not is_compatible:
                    continue
                if kind is GRADIENT:
                    self._stash.accept_gradient(neighbor_id, message)
                    continue
                if neighbor.slot_mask:
                    payload = mask_slots(message.payload, neighbor.slot_mask)
                    message = replace(message, payload=payload)
                if kind is LIVE:
                    self._keep_live_embedding(neighbor_id, frame, message, arrival)
                else:
                    self._keep_training_embedding(neighbor, message, clock_step)
        if saved_step > neighbor.record.saved_step:
            wall = int(frame.wall)
            neighbor.record = PeerRecord(neighbor.epoch, frame.incarnation, saved_step, wall)
        return True

    def _follow_clock(
        self, neighbor_id: str, neighbor: Neighbor, frame: Frame, arrival: Instant
    ) -> bool:
        """Record the header of `frame`, and return whether the frame is accepted."""
        recovery, region_time, monotonic = self._recovery, frame.region_time, arrival.monotonic
        own_time = monotonic + self._clock.offset
        is_small_jump = region_time <= own_time + MAX_UNCONFIRMED_JUMP_S
        is_answer = not recovery.is_complete and self._adopt_previous_step(
            frame, monotonic, self._get_time_limit(frame, arrival, own_time)
        )
        if region_time < 0 or not (
            is_small_jump or region_time <= self._get_time_limit(frame, arrival, own_time)
        ):
            neighbor.is_clock_ignored = True
            self._drop_counts["frame_time_out_of_range"] += 1
            return False
        if (monitor := neighbor.accept_frame(frame, arrival)) is None:
            self._drop_counts["frame_replayed"] += 1
            return False

        if monitor.is_confirmed or region_time <= MAX_UNCONFIRMED_RECORD_S + max(
            own_time, self._get_region_age(frame, arrival)
        ):
            if region_time - monotonic > neighbor.clock_offset:
                neighbor.clock_offset = region_time - monotonic
            if region_time >= frame.justified_time > recovery.justified_time:
                recovery.justified_time = frame.justified_time
        if is_small_jump or monitor.is_confirmed or self._is_corroborated(neighbor):
            neighbor.is_clock_ignored = not self._is_trusted(monitor, monotonic)
            if region_time > own_time and not neighbor.is_clock_ignored:
                self._clock.advance_to(region_time, monotonic)
            if is_answer and not neighbor.is_clock_ignored:
                recovery.record_answer(neighbor_id, frame.serving)
        return True

    def _get_region_age(self, frame: Frame, arrival: Instant) -> float:
        """The sender's wall clock limits it too, unless recovery depends on its frame (P5)."""
        wall = min(arrival.wall, frame.wall) if self._recovery.is_complete else arrival.wall
        return max(wall - self._parameters.created_at, 0.0)

    def _get_time_limit(self, frame: Frame, arrival: Instant, own_time: float) -> float:
        """Return the highest region time that `frame` may state.

        If MAX_JUMP_S counted from `own_time`, repeated jumps would take the region out of the range
        that a restarted site accepts.
        """
        justified_time = max(self._get_region_age(frame, arrival), frame.justified_time)
        return max(justified_time + MAX_JUMP_S, own_time + MAX_UNCONFIRMED_JUMP_S)

    def _is_corroborated(self, sender: Neighbor) -> bool:
        """Return whether another neighbor's newest frame states the region time of `sender`."""
        assert sender.frame is not None
        offset = sender.frame.region_time - sender.arrival
        return any(
            abs(other.frame.region_time - other.arrival - offset) <= MAX_UNCONFIRMED_JUMP_S
            for other in self._neighbors.values()
            if other.frame and other is not sender
        )

    def _is_trusted(self, monitor: ClockMonitor, monotonic: float) -> bool:
        if monitor.is_erratic:
            return False
        if not monitor.is_fast:
            return True
        # If all of several neighbors appear fast, the local clock is the slow one.
        fast_flags = [
            neighbor.clock_monitor.is_fast
            for neighbor in self._neighbors.values()
            if neighbor.clock_monitor and monotonic - neighbor.arrival < RATE_WINDOW_S
        ]
        return all(fast_flags) and len(fast_flags) >= 2

    def _adopt_previous_step(self, frame: Frame, monotonic: float, time_limit: float) -> bool:
        """During recovery, advance to the step that the sender remembers of earlier incarnations.

        That step may be ahead of the sender's clock, and counts even if that clock is ignored.
        Return whether `frame` answers this incarnation.
        """
        previous_time = frame.receiver_step * self._clock.step_period_s
        if previous_time > time_limit:
            return False
        self._recovery.adopt_step(frame.receiver_step, monotonic)
        return frame.receiver_incarnation == self._stash.incarnation

    def _keep_live_embedding(
        self, neighbor_id: str, frame: Frame, message: Message, arrival: Instant
    ) -> None:
        """Keep it with the monotonic time before which it cannot be stale by the sender's clock.

        The echo of this site's own clock bounds the send time, whatever the frame's delay was (P4).
        """
        neighbor, expiry_time = self._neighbors[neighbor_id], -math.inf
        if frame.receiver_incarnation == self._stash.incarnation:
            echo = frame.receiver_monotonic
            expiry_step = message.step + MAX_STALENESS + 1 - RESPONSE_MARGIN
            lifetime_s = expiry_step * self._clock.step_period_s - frame.region_time
            expiry_time = lifetime_s + (echo if echo < arrival.monotonic else arrival.monotonic)
        neighbor.live_message = replace(message, expiry_time=expiry_time)
        neighbor.lacks_embedding = False
        if self._parameters.replay:
            self.publisher.observe_origin(message.origin, arrival.wall, neighbor_id, frame)

    def _keep_training_embedding(
        self, neighbor: Neighbor, message: Message, clock_step: int
    ) -> None:
        key, oldest_key = message.step + message.lead, clock_step - 1
        messages = neighbor.training_messages
        if message.is_shared:
            key = get_batch_number(self._parameters, key)
            number = get_batch_number(self._parameters, oldest_key)
            messages, oldest_key = neighbor.shared_messages, number - number % CYCLE_LENGTH
        if key not in messages or messages[key].step < message.step:
            messages[key] = message
        while messages and (key := min(messages)) < oldest_key:
            if not messages.pop(key).is_shared:
                self._drop_counts["training_embedding_late"] += 1
