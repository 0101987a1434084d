"""Varies readings as real feeds vary: intervals, volumes, closures, level shifts and gaps."""

import warnings

import numpy as np

from splitcast.history.congestion import compute_free_flow_speeds
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.time_grid import DAY_S, HOUR_S, SATURDAY

EVENT_SPACING_DAYS = 12  # per group of detectors


def draw_log_uniform(random: np.random.Generator, low: float, high: float) -> float:
    return float(np.exp(random.uniform(np.log(low), np.log(high))))


def find_copies(values: Floats, interval_s: int) -> Booleans:
    """Return where readings repeat the previous week's, as a publisher's imputed values do."""
    is_equal = values == np.roll(values, 7 * DAY_S // interval_s, axis=0)
    is_run: Booleans = is_equal & np.roll(is_equal, 1, axis=0) & np.roll(is_equal, -1, axis=0)
    return is_run | np.roll(is_run, 1, axis=0) | np.roll(is_run, -1, axis=0)


def reorder_rows(
    random: np.random.Generator, start: int, row_count: int, interval_s: int
) -> Integers:
    """Return row indices that may add undeclared holidays, a clock change and a time shift."""
    days = np.arange(row_count).reshape(-1, DAY_S // interval_s)
    if random.random() < 0.4:
        weekend = np.flatnonzero((start // DAY_S + 3 + np.arange(len(days))) % 7 >= SATURDAY)
        for source in random.choice(weekend, len(days) // 25, replace=False):
            # A swap, because a copy would let the network read its labels from the original.
            target = random.integers(len(days))
            days[[source, target]] = days[[target, source]]
    order = days.ravel()
    if random.random() < 0.1:
        change = random.integers(len(days)) * days.shape[1]
        order[change:] = np.roll(order[change:], random.choice([-1, 1]) * HOUR_S // interval_s)
    if random.random() < 0.5:  # other working hours
        order = np.roll(order, random.integers(-HOUR_S, HOUR_S + 1) // interval_s)
    return order


def add_timetable(random: np.random.Generator, flow: Floats, interval_s: int) -> None:
    """Repeat a fine pattern each day, as schools, shifts and buses do on urban roads."""
    days = flow.reshape(-1, DAY_S // interval_s, flow.shape[1])
    strengths = draw_log_uniform(random, 0.03, 0.15) * random.uniform(0.3, 1.7, flow.shape[1])
    pattern = random.standard_normal(days.shape[1:]) + random.standard_normal((days.shape[1], 1))
    days *= np.exp(0.7 * strengths * pattern).astype(np.float32)


def merge_intervals(values: Floats, factor: int) -> Floats:
    with warnings.catch_warnings(action="ignore"):  # the mean of no reading is NaN
        return np.nanmean(values.reshape(-1, factor, values.shape[1]), axis=1)


def vary_volume(random: np.random.Generator, flow: Floats) -> Floats:
    """Keep each vehicle with some probability, or scale the counts as per-lane feeds do."""
    draw = random.random()
    if draw < 0.35:
        shares = draw_log_uniform(random, 0.02, 0.6) * random.uniform(0.3, 1.6, flow.shape[1])
        kept = flow * np.float32(shares)
        noise = np.sqrt(kept * np.float32(1 - shares)) * random.standard_normal(flow.shape, "f4")
        return np.maximum(np.rint(kept + noise), 0)
    return flow * draw_log_uniform(random, 0.15, 1) if draw < 0.5 else flow


def vary_speeds(random: np.random.Generator, speed: Floats) -> Floats:
    """Deepen or flatten the queues, and add the noise of detectors that estimate speed."""
    free_flow = compute_free_flow_speeds(speed[::7])
    ratios = speed / free_flow
    if random.random() < 0.7:
        exponents = draw_log_uniform(random, 0.75, 1.6) * random.lognormal(0, 0.15, len(free_flow))
        ratios = np.where(ratios < 1, ratios ** np.float32(exponents), ratios)
    if random.random() < 0.4:
        spreads = draw_log_uniform(random, 0.01, 0.06) * random.lognormal(0, 0.4, len(free_flow))
        congested_factor = 1 + random.uniform(0, 4) * (1 - np.minimum(ratios, 1))
        noise = np.float32(random.laplace(0, 0.7, ratios.shape) * spreads)
        ratios *= np.exp(noise * congested_factor).clip(0.3, 2)
    return ratios * free_flow


def add_events(
    random: np.random.Generator, values: Floats, groups: list[list[int]], interval_s: int
) -> None:
    """Close roads and shift levels in `values`, for a detector, a group or all detectors."""
    day_count = len(values) * interval_s / DAY_S
    for _ in range(int(len(groups) * day_count / EVENT_SPACING_DAYS)):
        start = random.integers(len(values))
        duration_s = draw_log_uniform(random, 1.2 * HOUR_S, 3 * DAY_S)
        group, draw = groups[random.integers(len(groups))], random.random()
        columns = group[:1] if draw < 0.25 else group if draw < 0.99 else slice(None)
        factor = random.choice([0, random.uniform(0.15, 0.6), random.uniform(0.4, 1.8)])
        values[start : start + int(duration_s / interval_s), columns] *= factor


def add_gaps(random: np.random.Generator, values: Floats, interval_s: int) -> None:
    """Remove single readings, spans of one detector or of all, and sometimes part of each day."""
    if random.random() < 0.3:
        values[random.random(values.shape, "f4") < draw_log_uniform(random, 0.005, 0.2)] = np.nan
    for index in range(random.integers(values.shape[1])):
        start = random.integers(len(values))
        stop = start + int(draw_log_uniform(random, 900, 4 * DAY_S) / interval_s)
        values[start:stop, random.integers(values.shape[1]) if index % 40 else slice(None)] = np.nan
    if random.random() < 0.12:
        hours = np.arange(len(values)) * interval_s % DAY_S / HOUR_S
        noon_gap = np.abs(hours - 12.5) < random.uniform(-1, 2)
        values[(hours < random.uniform(5, 8)) | (hours > random.uniform(19, 23)) | noon_gap] = (
            np.nan
        )
