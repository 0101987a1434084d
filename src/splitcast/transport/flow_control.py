"""Reserves the bytes that the kernel may send within the next second without being asked (P7).

The token bucket can charge such bytes only after they have left. They are of two kinds:

- retransmissions of unacknowledged data, at intervals that double;
- acknowledgments of a neighbor's frame and of its retransmissions, if the network holds them all
  and then delivers them at once.

The window is the size of the new frames whose retransmissions fit in what is left. A dead edge
retransmits ever more rarely, so it frees the window by itself.
"""

import math
from collections.abc import Iterable

from splitcast.protocol.budget import RETRANSMISSION_COUNT, SEGMENT_OVERHEAD, TokenBucket
from splitcast.transport.edge import Connection
from splitcast.transport.link import LinkStatistics
from splitcast.transport.states import Event, State

LOOKAHEAD_S = 1.0  # the shorter window of P7
MIN_RETRANSMISSION_TIMEOUT_S = 0.2  # Linux adds it to the round trip
DELAYED_ACKNOWLEDGMENT_S = 0.04  # Linux
DUPLICATE_ACKNOWLEDGMENT_BYTES = SEGMENT_OVERHEAD + 12  # with one SACK block


def estimate_retransmitted_bytes(statistics: LinkStatistics) -> int:
    if not statistics.unacknowledged_bytes:
        return 0
    timeout_s = max(statistics.retransmission_timeout_s, MIN_RETRANSMISSION_TIMEOUT_S)
    due_s = max(timeout_s - statistics.send_idle_s, 0.0)
    count = int(timeout_s < LOOKAHEAD_S / 2)  # the tail loss probe precedes the first timeout
    while due_s <= LOOKAHEAD_S:
        count += 1
        timeout_s *= 2
        due_s += timeout_s
    return min(count, RETRANSMISSION_COUNT) * (statistics.unacknowledged_bytes + SEGMENT_OVERHEAD)


def estimate_backlog_bytes(statistics: LinkStatistics, frame_period_s: float) -> int:
    """Return the acknowledgments for an overdue frame, which was sent at most `silence_s` ago."""
    timeout_s = statistics.round_trip_s + MIN_RETRANSMISSION_TIMEOUT_S
    if statistics.silence_s <= frame_period_s + timeout_s:
        return 0
    copy_count = 2 + math.floor(math.log2((statistics.silence_s + LOOKAHEAD_S) / timeout_s))
    return copy_count * DUPLICATE_ACKNOWLEDGMENT_BYTES


def update_window(
    bucket: TokenBucket,
    connections: list[Connection],
    attempts: Iterable[Connection],
    frame_period_s: float,
) -> float:
    """Return the window, after filtering the open `connections` whose backlog does not fit."""
    reserved_bytes = backlog_bytes = 0
    for connection in sorted(connections, key=lambda item: item.statistics.silence_s):
        reserved_bytes += estimate_retransmitted_bytes(connection.statistics)
        byte_count = estimate_backlog_bytes(connection.statistics, frame_period_s)
        is_covered = backlog_bytes + byte_count <= bucket.backlog_limit
        if is_covered:
            backlog_bytes += byte_count
        if is_covered == (connection.state is State.FILTERED):
            connection.apply_event(Event.COVERED if is_covered else Event.OVERDUE)
    window = bucket.unacknowledged_limit - (reserved_bytes + backlog_bytes) / RETRANSMISSION_COUNT
    # Unauthenticated attempts must not be able to close the window.
    attempt_bytes = sum(estimate_retransmitted_bytes(item.statistics) for item in attempts)
    return max(window - attempt_bytes / RETRANSMISSION_COUNT, window / 2, 0.0)


def get_acknowledgment_delay(connections: Iterable[Connection]) -> float:
    """Return the seconds after which a send is expected to have reopened part of the window."""
    round_trip_s = min((item.statistics.round_trip_s for item in connections), default=0.0)
    return round_trip_s + DELAYED_ACKNOWLEDGMENT_S
