"""Reserves the bytes that the kernel may send within the next second without being asked (P7).

The token bucket can charge such bytes only after they have left. They are of three kinds:

- retransmissions of unacknowledged data, at intervals that double;
- acknowledgments of a neighbor's frame and of its retransmissions, if the network holds them all
  and then delivers them at once;
- acknowledgments of every neighbor's retransmissions, if only this site's packets are lost.

The window is the size of the new frames whose retransmissions fit in what is left. A dead edge
retransmits ever more rarely, so it frees the window by itself.
"""

import math
from collections.abc import Iterable
from functools import lru_cache
from operator import attrgetter

from splitcast.protocol.budget import RETRANSMISSION_COUNT, TokenBucket
from splitcast.transport.edge import Connection
from splitcast.transport.link import LinkStatistics
from splitcast.transport.states import Event, State

LOOKAHEAD_S = 1.0  # the shorter window of P7
MIN_RETRANSMISSION_TIMEOUT_S = 0.2  # Linux adds it to the round trip
DELAYED_ACKNOWLEDGMENT_S = 0.04  # Linux
SACK_BYTES = 12  # in the acknowledgment of a duplicate
_get_silence = attrgetter("statistics.silence_s")


@lru_cache(maxsize=1024)  # the kernel's times are whole ticks
def count_retransmissions(timeout_s: float, idle_s: float) -> int:
    """Return how often data that was sent `idle_s` ago may be repeated within LOOKAHEAD_S."""
    timeout_s = max(timeout_s, MIN_RETRANSMISSION_TIMEOUT_S)
    due_s = max(timeout_s - idle_s, 0.0)
    count = int(timeout_s < LOOKAHEAD_S / 2)  # the tail loss probe precedes the first timeout
    while due_s <= LOOKAHEAD_S:
        count += 1
        timeout_s *= 2
        due_s += timeout_s
    return min(count, RETRANSMISSION_COUNT)


def estimate_retransmitted_bytes(statistics: LinkStatistics) -> int:
    if not statistics.unacknowledged_bytes:
        return 0
    count = count_retransmissions(statistics.retransmission_timeout_s, statistics.send_idle_s)
    return count * (statistics.unacknowledged_bytes + statistics.segment_overhead)


def get_window_share(statistics: LinkStatistics) -> float:
    """Return the window that a new byte takes. A long round trip leaves time for fewer copies."""
    count = count_retransmissions(statistics.retransmission_timeout_s, 0.0)
    return (count or 1) / RETRANSMISSION_COUNT


def is_overdue(statistics: LinkStatistics, frame_period_s: float) -> bool:
    timeout_s = statistics.round_trip_s + MIN_RETRANSMISSION_TIMEOUT_S
    return statistics.silence_s > frame_period_s + timeout_s


def is_acknowledgment_due(
    statistics: LinkStatistics, frame_period_s: float, delay_s: float
) -> bool:
    """Return whether a healthy neighbor's acknowledgment should arrive within `delay_s`."""
    remaining_s = statistics.round_trip_s + DELAYED_ACKNOWLEDGMENT_S - statistics.send_idle_s
    return 0 <= remaining_s <= delay_s and not is_overdue(statistics, frame_period_s)


def estimate_backlog_bytes(statistics: LinkStatistics) -> int:
    """Return the acknowledgments for an overdue frame, which was sent at most `silence_s` ago."""
    timeout_s = statistics.round_trip_s + MIN_RETRANSMISSION_TIMEOUT_S
    copy_count = 2 + math.floor(math.log2((statistics.silence_s + LOOKAHEAD_S) / timeout_s))
    return copy_count * (statistics.segment_overhead + SACK_BYTES)


def update_window(
    bucket: TokenBucket,
    connections: list[Connection],
    attempts: Iterable[Connection],
    frame_period_s: float,
) -> float:
    """Return the window, after filtering the open `connections` whose backlog does not fit."""
    reserved_bytes = backlog_bytes = duplicate_bytes = 0
    overdue, max_silence_s = [], frame_period_s + MIN_RETRANSMISSION_TIMEOUT_S
    for connection in connections:
        statistics = connection.statistics
        if statistics.unacknowledged_bytes:
            reserved_bytes += estimate_retransmitted_bytes(statistics)
        if statistics.silence_s > max_silence_s and is_overdue(statistics, frame_period_s):
            overdue.append(connection)
            continue
        # A neighbor's retransmission costs an acknowledgment, as this site's costs a frame.
        duplicate_bytes += statistics.segment_overhead + SACK_BYTES
        if connection.state is State.FILTERED:
            connection.apply_event(Event.COVERED)
    overdue.sort(key=_get_silence)
    for connection in overdue:
        byte_count = estimate_backlog_bytes(connection.statistics)
        is_covered = backlog_bytes + byte_count <= bucket.backlog_limit
        if is_covered:
            backlog_bytes += byte_count
        if is_covered == (connection.state is State.FILTERED):
            connection.apply_event(Event.COVERED if is_covered else Event.OVERDUE)
    limit = bucket.unacknowledged_limit - backlog_bytes / RETRANSMISSION_COUNT
    limit = max(limit - duplicate_bytes, bucket.unacknowledged_limit / 2)  # any frame still fits
    window = limit - reserved_bytes / RETRANSMISSION_COUNT
    # Unauthenticated attempts must not be able to close the window.
    attempt_bytes = 0
    for attempt in attempts:
        attempt_bytes += estimate_retransmitted_bytes(attempt.statistics)
    return max(window - attempt_bytes / RETRANSMISSION_COUNT, window / 2, 0.0)
