"""Tells a closed road from dead detectors: a closure stops the linked detectors too."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from splitcast.history.ring import Ring
from splitcast.history.screening.levels import DROP_QUANTILE
from splitcast.history.screening.reference import Reference
from splitcast.region.manifest import Link
from splitcast.schema.arrays import Booleans, Floats, Integers, compute_quantiles, replace_nan
from splitcast.schema.time_grid import HOUR_S

MAX_NEARBY_DETECTORS = 16
MAX_STOP_LAG_S = 1200
MIN_VOTE_COUNT = 2  # for a closure beside flowing detectors
# After this time without evidence of a closure, an undeclared stop counts as a detector's failure.
UNDECIDED_ZEROS_S = 6 * HOUR_S
DUE_DAYS, DUE_QUANTILE = 14, 0.2  # the quantile is a weekend's count, and ignores 3 closed days
ZERO_WINDOW_HOURS = (0.25, 0.5, 1, 2)
MIN_ZERO_RATE = 0.02  # since a few days cannot show a lower one
MIN_ZERO_NATS = 14.0  # a chance of about one in a million
BLOCKED_OCCUPANCY = 0.5  # as a fraction: vehicles stand on the loop
MAX_USUAL_FACTOR = 1.25  # between a day's total and the typical one, beside a road that is open
MIN_USUAL_COUNT = 2  # of such detectors, to refute a closure
EXAMINED_WORKDAYS = 3  # at the start of a closure; later ones are part of the typical values


def find_nearby_detectors(detector_ids: Sequence[str], links: Iterable[Link]) -> Integers:
    """Return [D, K]: the own detectors within two links of each, nearest first, padded with D."""
    adjacent: defaultdict[str, set[str]] = defaultdict(set)
    for link in links:
        adjacent[link.from_detector].add(link.to_detector)
        adjacent[link.to_detector].add(link.from_detector)
    if not adjacent:
        return np.empty((len(detector_ids), 0), np.int64)
    columns = {detector_id: column for column, detector_id in enumerate(detector_ids)}
    nearby = np.full((len(columns), MAX_NEARBY_DETECTORS), len(columns))
    for detector_id, column in columns.items():
        first = sorted(adjacent[detector_id])
        second = sorted({other for linked in first for other in adjacent[linked]} - {*first})
        found = [columns[name] for name in first + second if columns.get(name, column) != column]
        nearby[column, : len(found)] = found[:MAX_NEARBY_DETECTORS]
    return nearby[:, (nearby < len(columns)).any(axis=0)]


def select_block_links(
    partition: Sequence[Sequence[str]], links: Iterable[Link]
) -> list[list[Link]]:
    """Return, for the ids of each block, the links that `find_nearby_detectors` needs."""
    block_indexes = {key: index for index, keys in enumerate(partition) for key in keys}
    selected: list[list[Link]] = [[] for _ in partition]
    for link in links:
        for index in {block_indexes.get(link.from_detector), block_indexes.get(link.to_detector)}:
            if index is not None:
                selected[index].append(link)
    return selected


class Traffic(NamedTuple):
    """The state of each detector, each [row, D]."""

    is_stopped: Booleans
    stop_times: Integers  # when a stopped detector stopped, in seconds
    is_reduced: Booleans  # far below its usual level, but not stopped
    is_flowing: Booleans
    is_stuck: Booleans  # or failed, so that it shows nothing of its road
    is_blocked: Booleans  # its occupancy is above BLOCKED_OCCUPANCY
    is_recent: Booleans  # it has just stopped, or was_closed
    has_few_vehicles: Booleans  # a flow above 0 and far below its usual level, stopped or not
    was_closed: Booleans  # its road has been closed since it stopped


def find_closures(traffic: Traffic, nearby: Integers) -> Booleans:
    """Return which detectors [row, D] are on a closed road.

    A stopped detector gets a vote from each nearby one that stopped with it, and one for a blocked
    loop. After a recent stop, each reduced one votes too. Two votes prove a closure unless most
    nearby detectors flow; one does if none flows. A proven closure lasts while two nearby detectors
    are stopped or reduced, and one counts a few vehicles, which dead loops do not. A closure
    extends to nearby detectors that are stopped, or stuck and surrounded, and from there along
    recent stops.
    """
    rows, columns = np.nonzero(traffic.is_stopped | traffic.is_stuck)
    width = len(nearby)
    is_detector = nearby[columns] < width
    indices = rows[:, None] * width + nearby[columns] % width  # [candidate, K]

    def count_nearby(mask: Booleans, condition: Booleans = is_detector) -> Integers:
        counts: Integers = (mask.take(indices) & condition).sum(axis=1)
        return counts

    lags_s = np.abs(traffic.stop_times.take(indices) - traffic.stop_times[rows, columns, None])
    votes = count_nearby(traffic.is_stopped, is_detector & (lags_s <= MAX_STOP_LAG_S))
    votes += count_nearby(traffic.is_reduced) * traffic.is_recent[rows, columns]
    votes += traffic.is_blocked[rows, columns]
    flowing, is_stopped = count_nearby(traffic.is_flowing), traffic.is_stopped[rows, columns]
    is_closed = np.zeros_like(traffic.is_stopped)
    is_held = count_nearby(traffic.is_stopped | traffic.is_reduced) >= MIN_VOTE_COUNT
    is_held &= traffic.was_closed[rows, columns] & (count_nearby(traffic.has_few_vehicles) > 0)
    is_proven = votes >= np.where(flowing, np.maximum(MIN_VOTE_COUNT, flowing / 2), 1)
    is_closed[rows, columns] = is_stopped & (is_proven | is_held)
    required_counts = np.where(is_stopped, 1, np.maximum(2, flowing))
    is_added = count_nearby(is_closed) >= required_counts
    is_recent = is_stopped & traffic.is_recent[rows, columns]
    while is_added.any():
        is_closed[rows[is_added], columns[is_added]] = True
        is_added = is_recent & ~is_closed[rows, columns]
        is_added &= count_nearby(is_closed & traffic.is_stopped) > 0
    return is_closed


def find_refuted_closures(
    is_closed: Booleans,
    means: Floats,
    reference: Reference,
    may_be_detour: Booleans,
    nearby: Integers,
) -> Booleans:
    """Return [D]: the detectors of is_closed [D] whose closure has diverted no traffic for a day.

    means are that day's flows [hour, D]. No detector of such a closure has counted a vehicle, and
    all counting ones near it are at their usual level. A detector of may_be_detour [D] has had
    traffic that means omits.
    """
    is_known = (means >= 0) & (reference.typical >= 0)
    has_counted, is_refuted = np.asarray((means > 0).any(axis=0)), np.zeros_like(is_closed)
    remaining = set(np.flatnonzero(is_closed).tolist())
    while remaining:
        members = [remaining.pop()]
        for column in members:
            added = remaining.intersection(nearby[column].tolist())
            remaining -= added
            members += added
        # At the other hours, the reference of a new site may already include the closure.
        was_open = (is_known & (reference.low > 0))[:, members].any(axis=1, keepdims=True)
        totals, expected = (
            item.sum(axis=0, where=is_known & was_open) for item in (means, reference.typical)
        )
        is_counting = ~is_closed & (((totals > 0) & (expected > 0)) | may_be_detour)
        is_usual = np.maximum(totals, expected) < MAX_USUAL_FACTOR * np.minimum(totals, expected)
        others = np.intersect1d(nearby[members], np.flatnonzero(is_counting))
        is_open = len(others) >= MIN_USUAL_COUNT and (is_usual & ~may_be_detour)[others].all()
        is_refuted[members] = is_open and not has_counted[members].any()
    return is_refuted


def find_frequent_zeros(readings: Ring, start: int, zero_rates: Floats, hour_rows: int) -> Booleans:
    """Return [row, D] from start: the last rows have too many zeros for traffic in any unit.

    A unit does not change the usual zero_rates [row, D]. So this is a likelihood ratio test of
    the number of zeros, in each of several windows.
    """
    lengths = sorted({max(round(hours * hour_rows), 1) for hours in ZERO_WINDOW_HOURS})
    values = readings.read_rows(range(start - lengths[-1], start + len(zero_rates)))
    totals = np.stack([values == 0, values > 0]).cumsum(axis=1, dtype=np.float32)
    rates = np.stack([zero_rates, 1 - zero_rates]).clip(MIN_ZERO_RATE)
    is_frequent = np.zeros(zero_rates.shape, np.bool_)
    for length in lengths:
        counts = totals[:, lengths[-1] :] - totals[:, lengths[-1] - length : -length]
        expected = np.maximum(rates * counts.sum(axis=0), MIN_ZERO_RATE)
        nats = (counts * np.log(np.maximum(counts, 1) / expected)).sum(axis=0)
        is_frequent |= (counts[0] > expected[0]) & (nats > MIN_ZERO_NATS)
    return is_frequent


def estimate_due_counts(flows: Ring, rows: Integers, day_rows: int, is_faulty: Booleans) -> Floats:
    """Return [row, D]: the vehicles that were due where flows beside another target are 0."""
    present, previous, earlier = flows.read_rows(rows - np.arange(3)[:, None])
    present[is_faulty] = np.nan
    is_empty = present == 0
    # Zeros at the whole site are more often a brief failure of the feed.
    is_empty[is_empty.sum(axis=1) >= DROP_QUANTILE * (present >= 0).sum(axis=1)] = False
    counts = np.zeros(present.shape, np.float32)
    if (is_used := is_empty.any(axis=1)).any():
        days = flows.read_rows(rows[is_used] - day_rows * np.arange(1, DUE_DAYS + 1)[:, None])
        (low,) = compute_quantiles(days.astype(np.float32), (DUE_QUANTILE,))
        low[(2 * (days >= 0).sum(axis=0) < DUE_DAYS) | (low == 0)] = np.nan
        ratios = np.where(is_empty, np.nan, present)[is_used] / low
        (shares,) = compute_quantiles(ratios.T, (0.5,))  # of low, that the other detectors count
        recent = replace_nan(np.fmax(previous, earlier)[is_used], np.inf)
        low = np.minimum(low * np.minimum(shares, 1)[:, None], recent)
        counts[is_used] = np.fmax(low, np.minimum(previous[is_used], days[0]))
    return np.asarray(counts * is_empty)
