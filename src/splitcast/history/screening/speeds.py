"""Finds speeds that no vehicle had. Arrays are [row, D]."""

from collections.abc import Mapping

import numpy as np

from splitcast.history.arrays import Booleans, Floats, Integers, sum_runs
from splitcast.history.ring import Ring
from splitcast.history.screening.causes import Cause, Causes
from splitcast.region.manifest import Quantity

MAX_SPEED_FACTOR = 1.5  # times the highest free-flow speed of the site
MAX_CONSTANT_DEVIATION = 0.2  # from the free-flow speed; many sensors rest near it
QUEUE_OCCUPANCY = 0.2  # as a fraction
MIN_STUCK_ROWS, MIN_STUCK_S = 6, 1200


def find_empty_intervals(
    readings: Mapping[Quantity, Ring], rows: Integers | range, column: int | None = None
) -> Booleans:
    """Return where the speed is 0 because no vehicle was counted."""
    speeds, flows = readings["speed"].read_rows(rows, column), readings.get("flow")
    is_empty: Booleans = speeds == 0
    if is_empty.any():
        is_empty &= flows.read_rows(rows, column) == 0 if flows else False
    return is_empty


def find_speed_faults(
    readings: Mapping[Quantity, Ring],
    target: Quantity,
    rows: range,
    free_speeds: Floats,
    nearby: Integers,
    interval_s: int,
) -> Causes:
    """Return the causes of speeds beside another target. free_speeds is [1, D].

    A speed is stuck if it repeats far from the free-flow speed while the target varies, and
    neither its occupancy nor a nearby detector shows a queue.
    """
    speeds, targets = readings["speed"], readings[target]
    run_rows = max(MIN_STUCK_ROWS, MIN_STUCK_S // interval_s)
    span = range(rows.start - run_rows, rows.stop)
    values = speeds.read_rows(span).astype(np.float32)
    causes = np.zeros((len(rows), values.shape[1]), np.uint8)
    limit = MAX_SPEED_FACTOR * np.fmax.reduce(free_speeds[0])
    causes[(values[run_rows:] > limit) & (free_speeds > 0)] = Cause.EXCESS
    is_repeat = values[1:] == values[:-1]
    is_repeat &= np.abs(values[1:] - free_speeds) > MAX_CONSTANT_DEVIATION * free_speeds
    if is_repeat[run_rows - 1 :].any():
        is_change = np.abs(np.diff(targets.read_rows(span), axis=0)) > 0
        changes = np.cumsum(np.vstack([np.zeros_like(is_change[:1]), is_change]), axis=0)
        lengths = sum_runs(is_repeat.astype(np.int32), ~is_repeat, np.zeros(1, np.int32))
        is_varying = 2 * (changes[run_rows:] - changes[:-run_rows]) > run_rows
        is_slow = values[run_rows:] < (1 - MAX_CONSTANT_DEVIATION) * free_speeds
        is_queue = np.pad(is_slow, ((0, 0), (0, 1)))[:, nearby].any(axis=2)
        if target != "occupancy" and (occupancies := readings.get("occupancy")):
            is_queue |= occupancies.read_rows(rows) >= QUEUE_OCCUPANCY
        is_stuck = (lengths[run_rows - 1 :] >= run_rows) & is_varying & ~(is_slow & is_queue)
        causes[is_stuck & (causes == Cause.NONE)] = Cause.STUCK
    return causes
