"""Tells extra rows from a change of period, which may have the same timestamps.

A cluster is a detector's adjacent intervals that have misaligned rows. If its rows are parts, the
flows of its aligned rows are a fraction of those of the whole intervals beside it. If the
misaligned rows are extra, the flows are level (journal/bugs/bug-ix7-extra-rows-summed.md).
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

NEIGHBOR_INTERVAL_COUNT = 6  # on each side of a cluster
MAX_EXTRA_ROW_COUNT = 2  # per cluster, that are bad rows unless the flows show otherwise
LONG_CLUSTER_ROW_COUNT = 8  # misaligned rows that are parts unless the flows show otherwise
# At either end of a series, this many intervals are parts unless the flows are also level in the
# intervals nearest to the change, where a trend cannot hide a drop.
LASTING_INTERVAL_COUNT, NEAREST_INTERVAL_COUNT = 8, 2
PERMANENT_INTERVAL_COUNT = 96  # at either end, these are parts whatever their flows
MIN_LOG_RATIO = 4.0  # of the likelihoods of the two interpretations
MIN_LONG_LOG_RATIO = -1.0  # for parts in a long cluster, which are more common than extra rows

Keys = NDArray[np.int64]  # ascending; each encodes a detector and the number of an interval


class Intervals(NamedTuple):
    """The intervals that have misaligned rows, and those near them."""

    keys: Keys
    flows: NDArray[np.float64]  # of the aligned row; NaN if it has no valid count
    misaligned_counts: NDArray[np.int64]
    part_counts: NDArray[np.int64]  # that the interval has if its rows are parts
    is_summed: NDArray[np.bool_]  # as inferred from the timestamps alone; True without rows


def classify_clusters(intervals: Intervals) -> tuple[Keys, Keys]:
    """Return the intervals whose aligned row is whole, and those whose period is ambiguous."""
    keys = intervals.keys
    indexes = np.flatnonzero(intervals.misaligned_counts)
    # One interval whose parts are missing does not end a cluster.
    starts = np.flatnonzero(np.diff(keys[indexes], prepend=-3) > 2)
    firsts, ends = indexes[starts], np.maximum.reduceat(indexes, starts) + 1
    row_counts = np.add.reduceat(intervals.misaligned_counts[indexes], starts)
    part_counts = np.lcm.reduceat(intervals.part_counts[indexes], starts)
    is_summed = np.logical_or.reduceat(intervals.is_summed[indexes], starts)
    interval_counts = np.diff(starts, append=len(indexes))
    is_dense = 2 * row_counts >= (part_counts - 1) * interval_counts

    is_neighbor = ~intervals.is_summed & (intervals.misaligned_counts == 0)
    before = keys.searchsorted(keys[firsts] - NEIGHBOR_INTERVAL_COUNT), firsts
    after = ends, keys.searchsorted(keys[ends - 1] + NEIGHBOR_INTERVAL_COUNT, "right")
    has_before, has_after = (_sum_ranges(is_neighbor, *side) > 0 for side in (before, after))
    neighbor_flows = np.where(is_neighbor, intervals.flows, np.nan)

    def compare_edges(count: int) -> NDArray[np.float64]:
        """Traffic changes during a long cluster, so use `count` intervals beside each edge."""
        head_ends = np.minimum(firsts + count * has_before, ends)
        tail_firsts = np.maximum(ends - count * has_after, head_ends)
        return _compute_log_ratios(
            _sum_moments(intervals.flows, firsts, head_ends)
            + _sum_moments(intervals.flows, tail_firsts, ends),
            _sum_moments(neighbor_flows, np.maximum(before[0], firsts - count), firsts)
            + _sum_moments(neighbor_flows, ends, np.minimum(after[1], ends + count)),
            part_counts,
        )

    log_ratios = compare_edges(NEIGHBOR_INTERVAL_COUNT)
    is_reduced, is_level = is_dense & (log_ratios > MIN_LOG_RATIO), log_ratios < -MIN_LOG_RATIO
    is_enclosed, is_long = has_before & has_after, row_counts >= LONG_CLUSTER_ROW_COUNT
    is_few = (row_counts <= MAX_EXTRA_ROW_COUNT) & ~is_reduced
    is_extra = np.where(
        is_summed,
        is_enclosed & ~is_long & (is_level | is_few),
        (is_enclosed & is_level) | is_few | ~is_dense,
    )
    is_lasting = ~is_enclosed & (interval_counts >= LASTING_INTERVAL_COUNT)
    may_be_parts, nearest_ratios = (
        log_ratios >= MIN_LONG_LOG_RATIO,
        compare_edges(NEAREST_INTERVAL_COUNT),
    )
    may_drop = nearest_ratios > np.where(may_be_parts, -MIN_LOG_RATIO / 2, 0)
    is_permanent = interval_counts >= PERMANENT_INTERVAL_COUNT
    is_lasting &= may_drop | is_permanent
    may_be_parts |= is_permanent & ~is_level
    has_parts = is_summed & (is_reduced | (is_long & may_be_parts) | is_lasting)
    is_ambiguous = (has_before | has_after) & ~is_extra & ~has_parts
    clusters = firsts.searchsorted(np.arange(len(keys)), "right") - 1
    is_member = (clusters >= 0) & (np.arange(len(keys)) < ends[clusters])
    is_whole = is_extra & is_summed
    return keys[is_member & is_whole[clusters]], keys[is_member & is_ambiguous[clusters]]


def _compute_log_ratios(
    inner: NDArray[np.float64], outer: NDArray[np.float64], part_counts: NDArray[np.int64]
) -> NDArray[np.float64]:
    """Return the log of how much likelier parts are than whole intervals, or 0 without flows.

    Counts are taken for Poisson, with the overdispersion of the neighbors' moments `outer`.
    """
    (count, total, _), (outer_count, outer_total, squares) = inner, outer
    with np.errstate(divide="ignore", invalid="ignore"):
        dispersions = (squares * outer_count / outer_total - outer_total) / (outer_count - 1)
        shares = (outer_count + count) / (outer_count + count / part_counts)
        ratios = (outer_total + total) * np.log(shares) - total * np.log(part_counts)
    return np.asarray(np.nan_to_num(ratios / np.fmax(dispersions, 1)))


def _sum_moments(
    flows: NDArray[np.float64], starts: NDArray[np.intp], ends: NDArray[np.intp]
) -> NDArray[np.float64]:
    """Return [count, sum and sum of squares; range] of the `flows` that are not NaN."""
    powers = (np.where(np.isnan(flows), 0, flows**power) for power in range(3))
    return np.array([_sum_ranges(values, starts, ends) for values in powers])


def _sum_ranges(
    values: NDArray[np.float64 | np.bool_], starts: NDArray[np.intp], ends: NDArray[np.intp]
) -> NDArray[np.float64]:
    totals = np.append(0, values.cumsum(dtype=np.float64))
    return np.asarray(totals[ends] - totals[starts])
