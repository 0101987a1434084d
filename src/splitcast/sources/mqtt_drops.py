"""Notices that a broker has dropped messages, for which MQTT 3.1.1 has no signal.

Mosquitto gives each message of QoS 1 the next packet id, even if its queue then has no room for it.
"""

import time

from splitcast.sources.held_documents import DROP_REPORT_DURATION_S
from splitcast.sources.polls import SourceError

MAX_PACKET_ID = 65_535
MIN_SEQUENCE_LENGTH = 500  # of consecutive ids, since other brokers may choose them in any order


class DropDetector:
    def __init__(self) -> None:
        self._last_id = self._sequence_length = self._dropped_count = 0
        self._report_end_time = 0.0

    def reset_sequence(self) -> None:
        """Call it for each connection, since another session has other ids."""
        self._last_id = self._sequence_length = 0

    def observe_packet_id(self, packet_id: int) -> bool:
        """Return whether the messages before it were dropped. `packet_id` is 0 with QoS 0."""
        if not packet_id:
            return False
        skipped_count, self._last_id = (packet_id - self._last_id - 1) % MAX_PACKET_ID, packet_id
        is_forward = packet_id > 1 and skipped_count < MAX_PACKET_ID // 2
        if not (skipped_count and is_forward and self._sequence_length >= MIN_SEQUENCE_LENGTH):
            self._sequence_length = 0 if skipped_count else self._sequence_length + 1
            return False
        now = time.monotonic()
        self._dropped_count = skipped_count + self._dropped_count * (now < self._report_end_time)
        self._report_end_time = now + DROP_REPORT_DURATION_S
        return True

    def list_errors(self) -> list[SourceError]:
        if time.monotonic() >= self._report_end_time:
            return []
        message = (
            f"the broker's packet ids show that it has dropped {self._dropped_count:,} messages"
        )
        return [SourceError("source_dropped", message)]
