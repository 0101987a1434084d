"""Storms, surges and feeds at a wrong scale, which the public data hardly has."""

import numpy as np

from pretraining.augmentation import draw_log_uniform
from splitcast.model.window import (
    HOUR_COLUMNS,
    LABEL_COLUMNS,
    PAST_COUNT,
    Window,
    get_column_offsets,
)
from splitcast.schema.arrays import Floats
from splitcast.schema.time_grid import DAY_S, HOUR_S

# Of the rows
STORM_FRACTION = 0.04
SCALED_FRACTION = 0.06


def add_disruptions(random: np.random.Generator, window: Window, site_count: int) -> None:
    """Multiply the readings and labels of some rows of `window`, from a random onset."""
    ages_s = DAY_S * np.append(0, window.lags) - get_column_offsets(window.grid)[:, None]
    ages_s[HOUR_COLUMNS] += HOUR_S // 2
    ages_s = ages_s[..., None]  # [column, 1 + K, 1]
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
