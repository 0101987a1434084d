"""Finds speeds that no vehicle had. Arrays are [row, D]."""

from collections.abc import Mapping

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from splitcast.compiler.row_loops import (
    accumulate_rows,
    fill_forward,
    sum_runs,
)
from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.history.ring import Ring
from splitcast.history.screening.causes import Cause, Causes
from splitcast.history.screening.faults import Faults, extend_faults
from splitcast.history.screening.pass_cache import PassCache
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    compute_quantiles,
    count_columns,
)
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S

MAX_SPEED_FACTOR = 1.5  # times the highest free-flow speed of the site
MAX_CONSTANT_DEVIATION = 0.2  # from the free-flow speed; many sensors rest near it
QUEUE_OCCUPANCY = 0.2  # as a fraction
MIN_STUCK_ROWS, MIN_STUCK_S = 6, 1200
MAX_RUN_FACTOR = 3  # times the longest earlier run of one speed; a longer run is stuck
MAX_QUEUE_S = 4 * HOUR_S  # at one speed, if nothing else shows the queue
MAX_SHARED_QUEUE_S = 6 * HOUR_S  # at one speed, if a nearby detector is slow too
MAX_DENSE_QUEUE_S = 12 * HOUR_S  # at one speed, if it has QUEUE_OCCUPANCY
MAX_IMPLIED_FACTOR = 1.5  # by which flow per occupancy may overestimate a true speed
MAX_STEP_ERROR = 1 / 3  # of the logarithm of a drop of speed, in that of flow per occupancy
CALIBRATION_S, CALIBRATION_STEP_S = 21 * DAY_S, 900
MIN_CALIBRATION_ROWS = 12


def find_empty_intervals(
    readings: Mapping[Quantity, Ring], rows: Integers | range, column: int | None = None
) -> Booleans:
    """Return where no vehicle was counted, so that any stored speed is a placeholder."""
    flows = readings.get("flow")
    if flows is None:
        return np.zeros_like(readings["speed"].read_rows(rows, column), np.bool_)
    return np.asarray(flows.read_rows(rows, column) == 0)


def count_stuck_rows(interval_s: int) -> int:
    """Return how often a speed must repeat to be stuck."""
    return max(MIN_STUCK_ROWS, MIN_STUCK_S // interval_s)


def find_steady_queues(speeds: Floats, free_speeds: Floats, interval_s: int) -> Booleans:
    """Return [D]: the newest of speeds has repeated so long that only a queue can explain it.

    speeds are ordered from the newest row backward. The first count_stuck_rows may be missing.
    """
    run_rows = count_stuck_rows(interval_s)
    # Any such run includes the row at this age.
    is_steady: Booleans = speeds[run_rows] < (1 - MAX_CONSTANT_DEVIATION) * free_speeds
    speeds = speeds[:, is_steady]
    ages = (speeds[: run_rows + 1] >= 0).argmax(axis=0) + np.arange(run_rows + 1)[:, None]
    is_steady[is_steady] = (np.take_along_axis(speeds, ages, 0) == speeds[run_rows]).all(axis=0)
    return is_steady


def find_speed_faults(
    readings: Mapping[Quantity, Ring],
    target: Quantity,
    rows: range,
    free_speeds: Floats,
    nearby: Integers,
    is_faulty: Booleans,
    interval_s: int,
    cache: PassCache,
) -> Causes:
    """Return the causes of speeds beside another target. free_speeds is [1, D].

    A speed is stuck if it repeats far from the free-flow speed while the target varies, unless it
    is in a queue. A high occupancy shows that. So does a slow nearby detector, a gradual slowdown
    or an equal drop of the flow per occupancy, unless the level of that ratio refutes it.
    Each kind of evidence expires, because the repeated speed would otherwise be learned.
    The speeds of is_faulty show no queue.
    """
    speeds, run_rows = readings["speed"], count_stuck_rows(interval_s)
    span = range(rows.start - run_rows, rows.stop)
    values, is_excess, is_steady = cache.call(_compare_speeds, speeds, span, free_speeds, run_rows)
    causes: Causes = is_excess * Cause.EXCESS
    if is_steady.any():
        changes = sum_runs(np.abs(np.diff(readings[target].read_rows(span), axis=0)) > 0, np.False_)
        changes = np.concatenate([np.zeros_like(changes[:1]), changes])
        is_stuck = is_steady & (2 * (changes[run_rows:] - changes[:-run_rows]) > run_rows)
        is_slow = values[run_rows:] < (1 - MAX_CONSTANT_DEVIATION) * free_speeds
        padded = np.pad(is_slow & ~is_faulty, ((0, 0), (0, 1)))
        for column in np.flatnonzero((is_stuck & is_slow).any(axis=0)).tolist():
            reported, free_speed = values[run_rows:, column], free_speeds.item(0, column)
            ages_s = _measure_run_ages(speeds, rows, column, interval_s)
            is_queue = padded[:, nearby[column]].any(axis=1) & (ages_s < MAX_SHARED_QUEUE_S)
            is_queue |= _find_gradual_runs(speeds, rows, column, free_speed, interval_s)
            if "flow" in readings and "occupancy" in readings:
                is_queue |= _find_explained_runs(readings, rows, column, run_rows, interval_s)
                implied = _estimate_speeds(readings, rows, column, run_rows, free_speed, interval_s)
                limits = np.maximum(MAX_IMPLIED_FACTOR * reported, (reported + free_speed) / 2)
                # A low implied speed proves no queue, since free flow can look as slow at night.
                is_queue[implied > limits] = False
            if target != "occupancy" and (occupancies := readings.get("occupancy")):
                is_dense = occupancies.read_rows(rows, column)[:, 0] >= QUEUE_OCCUPANCY
                is_queue |= is_dense & (ages_s < MAX_DENSE_QUEUE_S)
            is_stuck[is_slow[:, column] & is_queue, column] = False
        causes[is_stuck & (causes == Cause.NONE)] = Cause.STUCK
    return causes


def _compare_speeds(
    speeds: Ring, span: range, free_speeds: Floats, run_rows: int
) -> tuple[Floats, Booleans, Booleans]:
    """Return the speeds of span, and two masks of its rows from run_rows on.

    The first has the impossible speeds, and the second those that have repeated run_rows times far
    from the free-flow speed.
    """
    values = speeds.read_floats(span)
    limit = MAX_SPEED_FACTOR * np.fmax.reduce(free_speeds[0])
    is_repeat = values[1:] == values[:-1]
    is_repeat &= np.abs(values[1:] - free_speeds) > MAX_CONSTANT_DEVIATION * free_speeds
    is_steady = is_repeat[run_rows - 1 :]
    if is_steady.any():
        is_steady = sum_runs(is_repeat, ~is_repeat)[run_rows - 1 :] >= run_rows
    return values, (values[run_rows:] > limit) & (free_speeds > 0), is_steady


def find_stuck_speeds(
    readings: Mapping[Quantity, Ring],
    rows: range,
    is_proven: Booleans,
    free_speeds: Floats,
    full_occupancy: int,
    faults: Faults,
    interval_s: int,
) -> tuple[Booleans, Faults]:
    """Return [1 + row, D]: which speeds are stuck before and in rows, and faults after them.

    A speed stays stuck until it changes. is_proven has those that find_speed_faults has found.
    Many sensors rest at one value in free flow, so such a run is stuck only if the occupancy shows
    a queue, or if it is far longer than the detector's earlier runs, or lasts a day. A feed in
    which most speeds have never varied states nominal ones. A stuck run counts as an earlier one
    only if the previous stuck one had the same speed, at which the sensor may rest.
    """
    speeds = readings["speed"].read_floats(rows)
    is_present = (speeds > 0) & ~find_empty_intervals(readings, rows)
    filled = fill_forward(speeds, is_present, faults.last_speeds)
    is_start = is_present & (speeds != filled[:-1])
    lengths = sum_runs(is_present, is_start, faults.speed_run_lengths)
    ended_lengths = np.concatenate([faults.speed_run_lengths[None], lengths[:-1]], dtype=np.int32)
    ended_lengths *= is_start
    is_long = is_present & (lengths > count_stuck_rows(interval_s))
    is_long &= speeds >= (1 - MAX_CONSTANT_DEVIATION) * free_speeds
    is_dense = np.zeros_like(is_long)
    if is_long.any() and (occupancies := readings.get("occupancy")):
        span = range(rows.start - 1, rows.stop)
        is_dense = occupancies.read_rows(span) >= QUEUE_OCCUPANCY * full_occupancy
        is_dense = is_dense[1:] & is_dense[:-1]
    is_stuck = extend_faults(is_proven, ~is_start, faults.is_speed_stuck)
    while True:  # a stuck run depends on the earlier ones
        is_stuck_end = is_start & is_stuck[:-1]
        stuck_speeds = faults.last_stuck_speeds[None]
        learned_lengths = ended_lengths.copy()
        if is_stuck_end.any():
            stuck_speeds = fill_forward(filled[:-1], is_stuck_end, faults.last_stuck_speeds)
            learned_lengths[is_stuck_end & (filled[:-1] != stuck_speeds[:-1])] = 1
        learned_lengths[0] = np.maximum(learned_lengths[0], faults.max_speed_run_lengths)
        max_lengths = accumulate_rows(np.maximum, learned_lengths)
        if not is_long.any():
            break
        has_varied = max_lengths > 0
        is_measured = 2 * count_columns(has_varied) > count_columns(lengths > 0)
        is_refuted = is_dense | (has_varied & (lengths > MAX_RUN_FACTOR * max_lengths))
        is_refuted |= (has_varied | is_measured[:, None]) & (lengths > DAY_S // interval_s)
        found = extend_faults(is_proven | (is_long & is_refuted), ~is_start, faults.is_speed_stuck)
        if np.array_equal(found, is_stuck):
            break
        is_stuck = found
    return is_stuck, faults._replace(
        is_speed_stuck=is_stuck[-1].copy(),
        last_speeds=filled[-1].copy(),
        speed_run_lengths=lengths[-1].astype(np.int64),
        max_speed_run_lengths=max_lengths[-1].astype(np.int64),
        last_stuck_speeds=stuck_speeds[-1].copy(),
    )


def _measure_run_ages(speeds: Ring, rows: range, column: int, interval_s: int) -> Integers:
    """Return [row]: the seconds since the first reading of its run, exact up to a day."""
    values = speeds.read_rows(range(rows.start - DAY_S // interval_s, rows.stop), column)[:, 0]
    present, indices = np.flatnonzero(values >= 0), np.arange(len(values))
    starts = np.zeros_like(indices)
    starts[present[1:]] = present[1:] * (np.diff(values[present]) != 0)
    oldest = present.take(present.searchsorted(indices[: len(rows)]), mode="clip")  # within a day
    run_starts = np.maximum(np.maximum.accumulate(starts)[-len(rows) :], oldest)
    return np.asarray((indices[-len(rows) :] - run_starts) * interval_s)


def _find_gradual_runs(
    speeds: Ring, rows: range, column: int, free_speed: float, interval_s: int
) -> Booleans:
    """Return [row]: within MAX_QUEUE_S, the speed has reached its value via 2 other slow ones.

    A single one may be the mean of the interval in which the sensor failed.
    """
    age_limit = MAX_QUEUE_S // interval_s
    values = speeds.read_rows(range(rows.start - age_limit, rows.stop), column)[:, 0]
    windows = sliding_window_view(values, age_limit + 1)[:, ::-1]  # newest first
    is_other = np.abs(windows - windows[:, :1]) > 0
    is_previous = is_other & (is_other.cumsum(axis=1) <= 2)
    is_slow = windows < (1 - MAX_CONSTANT_DEVIATION) * free_speed
    return np.asarray((is_previous & is_slow).sum(axis=1) == 2)


def _find_explained_runs(
    readings: Mapping[Quantity, Ring], rows: range, column: int, run_rows: int, interval_s: int
) -> Booleans:
    """Return [row]: within MAX_QUEUE_S, speed and flow per occupancy have dropped by one factor.

    Both are compared with the run_rows rows before the run, so the time of day has no effect.
    """
    age_limit = MAX_QUEUE_S // interval_s
    span = range(rows.start - age_limit - run_rows, rows.stop)
    speeds = readings["speed"].read_rows(span, column)[:, 0].astype(np.float32)
    ratios = _read_flow_ratios(readings, span, column)
    is_start = np.append(True, speeds[1:] != speeds[:-1])
    indices = np.arange(len(span))
    starts = np.maximum.accumulate(indices * is_start)[-len(rows) :]
    ages = indices[-len(rows) :] - starts
    is_explained: Booleans = (ages >= run_rows) & (ages < age_limit)
    for start in np.unique(starts[is_explained]).tolist():
        before, after = slice(start - run_rows, start), slice(start, start + run_rows)
        samples = np.stack([speeds[before], speeds[after], ratios[before], ratios[after]], axis=1)
        (medians,) = compute_quantiles(samples, (0.5,))
        step, implied_step = np.log(medians[1::2] / medians[::2])
        is_explained[starts == start] &= (
            step < np.log(CONGESTED_RATIO) and abs(implied_step - step) < MAX_STEP_ERROR * -step
        )
    return is_explained


def _read_flow_ratios(
    readings: Mapping[Quantity, Ring], rows: Integers | range, column: int
) -> Floats:
    """Return [row]: the flow per occupancy, or NaN unless both are above 0."""
    flows = readings["flow"].read_rows(rows, column)[:, 0].astype(np.float32)
    occupancies = readings["occupancy"].read_rows(rows, column)[:, 0]
    return flows / np.where((flows > 0) & (occupancies > 0), occupancies, np.nan)


def _estimate_speeds(
    readings: Mapping[Quantity, Ring],
    rows: range,
    column: int,
    run_rows: int,
    free_speed: float,
    interval_s: int,
) -> Floats:
    """Return [row]: the median speed that flow per occupancy implies for run_rows rows, or NaN.

    The factor, a vehicle's length per lane, is measured in free flow before the day of rows.
    """
    day_start = rows.start - rows.start % (DAY_S // interval_s)
    step = max(CALIBRATION_STEP_S // interval_s, 1)
    earlier = np.arange(day_start - CALIBRATION_S // interval_s, day_start, step)
    speeds = readings["speed"].read_rows(earlier, column)[:, 0]
    factors = speeds / _read_flow_ratios(readings, earlier, column)
    factors = factors[(factors > 0) & (np.abs(speeds / free_speed - 1) < MAX_CONSTANT_DEVIATION)]
    if len(factors) < MIN_CALIBRATION_ROWS:
        return np.full(len(rows), np.nan)
    ratios = _read_flow_ratios(readings, range(rows.start + 1 - run_rows, rows.stop), column)
    (medians,) = compute_quantiles(sliding_window_view(ratios, run_rows).T, (0.5,))
    return medians * float(np.median(factors))
