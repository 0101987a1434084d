"""Storms, surges, queues, dead detectors and wrong scales, which the public data hardly has."""

import numpy as np

from pretraining.augmentation import draw_log_uniform
from splitcast.model.window import (
    HOUR_COLUMNS,
    LABEL_COLUMNS,
    PAST_COUNT,
    Window,
    get_column_offsets,
)
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.time_grid import DAY_S, HOUR_S

# Of the rows
STORM_FRACTION = 0.04
SCALED_FRACTION = 0.06
DEAD_FRACTION = 0.12  # of the sites in a row
MAX_DEAD_SHARE = 0.5  # of such a site's detectors
DEAD_RANGE_S = (600, 28 * DAY_S)
DEAD_SPAN_RANGE_S = (3 * HOUR_S, 40 * DAY_S)
DEAD_GROUP_FRACTION = 0.12  # of the spans, which affect a whole group


def draw_dead_cells(
    random: np.random.Generator, shape: tuple[int, int], groups: list[list[int]], interval_s: int
) -> Booleans:
    """Return [row, detector], in which spans of hours to weeks cover 10 to 50% of the cells."""
    is_dead, max_rows = np.zeros(shape, np.bool_), DEAD_SPAN_RANGE_S[1] // interval_s
    remaining_count = random.uniform(0.1, MAX_DEAD_SHARE) * is_dead.size
    while remaining_count > 0:
        start = random.integers(-max_rows, shape[0])
        stop = start + int(draw_log_uniform(random, *DEAD_SPAN_RANGE_S) / interval_s)
        group = groups[random.integers(len(groups))]
        columns = group if random.random() < DEAD_GROUP_FRACTION else random.choice(group)
        cells = slice(max(start, 0), max(stop, 0)), columns
        remaining_count -= np.count_nonzero(~is_dead[cells])
        is_dead[cells] = True
    return is_dead


def add_queue(random: np.random.Generator, window: Window, row: int, distances_m: Floats) -> None:
    """Lower the speeds of `row` in a growing queue. distances_m [D] is upstream of its head."""
    ages_s = _compute_ages(window)[:, 0]
    spans_s = np.full_like(ages_s, window.grid.bin_s)
    spans_s[HOUR_COLUMNS] = HOUR_S
    speed_ratio = draw_log_uniform(random, 0.05, 0.5)
    growth_m_s = random.uniform(1.5, 6) * (1 - speed_ratio)
    length_m = draw_log_uniform(random, 400, 8000) * (1 - speed_ratio)
    onset_ages_s = draw_log_uniform(random, 300, 2 * HOUR_S) - distances_m / growth_m_s
    remaining_s = draw_log_uniform(random, 600, 3 * HOUR_S)
    shares = np.minimum((onset_ages_s - ages_s) / spans_s, (ages_s + remaining_s) / 900 + 1)
    factors = 1 - (1 - speed_ratio) * shares.clip(0, 1) * (distances_m <= length_m)
    window.today[row] *= factors[:PAST_COUNT]
    window.labels[row] *= factors[LABEL_COLUMNS]


def hide_dead_detectors(random: np.random.Generator, window: Window, history_s: Floats) -> None:
    """Remove the newest readings of random detectors from `window`, and keep their labels.

    `history_s` [site] is each site's history, of which at least the older half stays.
    """
    row_count, _, detector_count = window.today.shape
    site_size, shape = detector_count // len(history_s), (row_count, len(history_s))
    shares = random.uniform(0, MAX_DEAD_SHARE, shape) * (random.random(shape) < DEAD_FRACTION)
    is_dead = random.random((row_count, detector_count)) < shares.repeat(site_size, axis=1)
    shortest_s, longest_s = DEAD_RANGE_S
    dead_s = shortest_s * (longest_s / shortest_s) ** random.random(is_dead.shape) ** 0.6
    dead_s = np.minimum(dead_s, history_s.repeat(site_size) / 2) * is_dead
    is_hidden = _compute_ages(window) < dead_s[:, None, None]  # [B, column, 1 + K, D]
    window.today[is_hidden[:, :PAST_COUNT, 0]] = np.nan
    window.days[is_hidden[:, :, 1:]] = np.nan


def add_disruptions(random: np.random.Generator, window: Window, site_count: int) -> None:
    """Multiply the readings and labels of some rows of `window`, from a random onset."""
    ages_s = _compute_ages(window)
    row_count, _, detector_count = window.today.shape
    for row, draw in enumerate(random.random(row_count)):
        if draw < STORM_FRACTION:
            factors = _draw_storm(random, ages_s, detector_count, window.quantity == "flow")
        elif draw > 1 - SCALED_FRACTION:
            factors = _draw_scales(random, ages_s, site_count)
            factors = factors.repeat(detector_count // site_count, axis=2)
        else:
            continue
        window.today[row] *= factors[:PAST_COUNT, 0]
        window.labels[row] *= factors[LABEL_COLUMNS, 0]
        window.days[row] *= factors[:, 1:]


def _compute_ages(window: Window) -> Floats:
    """Return [column, 1 + K, 1]: the seconds from each column of each day to the origin."""
    ages_s = DAY_S * np.append(0, window.lags) - get_column_offsets(window.grid)[:, None]
    ages_s[HOUR_COLUMNS] += HOUR_S // 2
    return ages_s[..., None]


def _draw_storm(
    random: np.random.Generator, ages_s: Floats, detector_count: int, can_surge: bool
) -> Floats:
    """Every site moves for some hours, so a site without a feed should follow its neighbors."""
    is_surge = can_surge and random.random() < 0.25
    change = random.uniform(0.08, 0.4) if is_surge else -random.uniform(0.1, 0.55)
    changes = change * (1 + random.uniform(0, 0.4) * random.uniform(-1, 1, detector_count))
    onset_age_s = draw_log_uniform(random, 300, 12 * HOUR_S)
    remaining_s = draw_log_uniform(random, 1200, 24 * HOUR_S)
    rise = (onset_age_s - ages_s) / draw_log_uniform(random, 120, 2400)
    fall = (ages_s + remaining_s) / HOUR_S + 1
    return 1 + changes * np.minimum(rise, fall).clip(0, 1)


def _draw_scales(random: np.random.Generator, ages_s: Floats, site_count: int) -> Floats:
    """A few sites move for good, or all but one. The others should trust their own readings."""
    draws = random.random(site_count)
    is_scaled = draws > draws.min() if random.random() < 0.6 else draws < 0.3
    factor = np.exp(draw_log_uniform(random, 0.08, 0.8) * random.choice([-1, 1]))
    return np.where(is_scaled & (ages_s < draw_log_uniform(random, 300, 3 * DAY_S)), factor, 1)
