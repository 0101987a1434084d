"""Notices that a broker has dropped or withheld messages, for which MQTT has no signal.

Mosquitto gives each message of QoS 1 the next packet id, even if its queue then has no room for it.
"""

import time

from splitcast.sources.held_documents import DROP_REPORT_DURATION_S
from splitcast.sources.mqtt_records import RECEIVE_MAXIMUM
from splitcast.sources.polls import SourceError

MAX_PACKET_ID = 65_535
MIN_SEQUENCE_LENGTH = 500  # of consecutive ids, since other brokers may choose them in any order
MAX_REUSE_DISTANCE = 2048  # to an earlier id that a broker uses again; any other id is a later one
MIN_SILENCE_S = 1.0  # that ends a burst
# A broker with a short queue may withhold the rest of a short burst, if that fills its socket.
MIN_SHORT_LENGTH, MIN_GAP_BYTES, MIN_TAIL_BYTES = 20, 64_000, 1_000_000


class DropDetector:
    def __init__(self) -> None:
        self._last_id = self._sequence_length = self._dropped_count = 0
        self._report_end_time = self._session_report_end_time = 0.0
        self._is_resumed = False

    def reset_sequence(self) -> None:
        """Call it for each subscription, since another session has other ids."""
        self._last_id = self._sequence_length = 0

    def resume_sequence(self) -> None:
        """The next id may be an earlier one, whose acknowledgment the broker has not received."""
        self._is_resumed = True

    def observe_packet_id(self, packet_id: int) -> bool:
        """Return whether the messages before it were dropped. `packet_id` is 0 with QoS 0."""
        if not packet_id:
            return False
        is_resumed, self._is_resumed = self._is_resumed, False
        max_distance = RECEIVE_MAXIMUM if is_resumed else MAX_REUSE_DISTANCE
        skipped_count = _count_skipped_ids(
            self._last_id, packet_id, min(max_distance, self._sequence_length)
        )
        self._last_id = packet_id
        if not (skipped_count and self._sequence_length >= MIN_SEQUENCE_LENGTH):
            is_continued = skipped_count == 0 or (is_resumed and skipped_count is None)
            self._sequence_length = self._sequence_length + 1 if is_continued else 0
            return False
        now = time.monotonic()
        self._dropped_count = skipped_count + self._dropped_count * (now < self._report_end_time)
        self._report_end_time = now + DROP_REPORT_DURATION_S
        return True

    def record_lost_session(self) -> None:
        self._session_report_end_time = time.monotonic() + DROP_REPORT_DURATION_S

    def list_errors(self) -> list[SourceError]:
        messages, now = [], time.monotonic()
        if now < self._report_end_time:
            count = f"{self._dropped_count:,} messages or more"
            messages.append(f"the broker's packet ids show that it has dropped {count}")
        if now < self._session_report_end_time:
            messages.append(
                "the broker has no session of this source, so any queued messages are lost"
            )
        return [SourceError("source_dropped", "; ".join(messages))] if messages else []


class WithholdingDetector:
    """Follows the packet ids of one connection that has a large Receive Maximum.

    Mosquitto discards the packets that fit neither its socket nor `max_queued_messages`, and sends
    those messages again only on the next connection. That cannot affect a connection's first ones.
    """

    def __init__(self) -> None:
        self._last_id = self._consecutive_count = self._burst_length = self._burst_bytes = 0
        self._min_length = MIN_SEQUENCE_LENGTH  # of consecutive ids before a gap that is no drop
        self._arrival_time = 0.0  # monotonic
        self.has_gap = False

    def observe_packet(self, packet_id: int, size: int) -> None:
        max_distance = min(MAX_REUSE_DISTANCE, self._consecutive_count)
        skipped_count = _count_skipped_ids(self._last_id, packet_id, max_distance)
        self._last_id = packet_id
        self.has_gap |= bool(skipped_count) and self._consecutive_count >= self._min_length
        self._consecutive_count += skipped_count == 0
        now = time.monotonic()
        is_continued, self._arrival_time = now < self._arrival_time + MIN_SILENCE_S, now
        self._burst_length = 1 + self._burst_length * is_continued
        self._burst_bytes = size + self._burst_bytes * is_continued
        if self._burst_length >= MIN_SHORT_LENGTH and self._burst_bytes >= MIN_GAP_BYTES:
            self._min_length = MIN_SHORT_LENGTH

    def may_have_withheld(self) -> bool:
        """No gap shows that the last messages of a burst are missing."""
        is_silent = time.monotonic() >= self._arrival_time + MIN_SILENCE_S
        min_length = (
            MIN_SHORT_LENGTH if self._burst_bytes >= MIN_TAIL_BYTES else MIN_SEQUENCE_LENGTH
        )
        return self.has_gap or (is_silent and self._burst_length >= min_length)


def _count_skipped_ids(last_id: int, packet_id: int, max_distance: int) -> int | None:
    """Return None if the ids go back by up to `max_distance`, or start again from the lowest."""
    skipped_count = (packet_id - last_id - 1) % MAX_PACKET_ID
    is_forward = packet_id > 1 and skipped_count < MAX_PACKET_ID - 1 - max_distance
    return skipped_count if is_forward or not skipped_count else None
