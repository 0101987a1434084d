"""What is served in place of the model's forecast where the readings show no normal day.

The model has seen few disruptions, and expects a return to the usual level. While one lasts, the
forecast is the typical course of the day at the level of the newest readings.
"""

from itertools import compress
from typing import NamedTuple

import numpy as np

from splitcast.history.baselines import (
    MAX_SERVED_BIN_SHARE,
    compute_typical,
    get_full_occupancy,
    get_reading_grid,
    read_rounded_means,
    round_readings,
    round_served_values,
)
from splitcast.history.feed_health import Disruption, FeedHealth
from splitcast.history.history import History
from splitcast.history.screening.evidence import SPEED_FACTORS
from splitcast.history.screening.occupancy import STANDSTILL_OCCUPANCY
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    average_present,
    replace_nan,
    round_geometrically,
)
from splitcast.schema.quantities import Quantity

BIN_WEIGHTS = np.array([1, 0.5, 0.25, 0.125], np.float32)  # newest first
POOLING_COUNT = 15.0  # vehicles, at which a detector's own factor weighs as much as the site's
MIN_EVENT_DEVIATIONS = 2.0  # of noise; a declared event that shows less is left to the model
RECOVERY_WIDENING = 0.15  # of the interval, in the hour after a disruption
MAX_OUTAGE_FACTOR = 1.15  # by which the neighbors may move a whole site in an outage without a flag
MIN_CHANGE_COUNT = 10  # between consecutive bins, to measure a disruption's noise
MIN_NOISE_SHARE = 0.15  # of the usual noise
MIN_STEP_NOISE = 0.5  # times the step of a rounded reading, so that the interval covers its error
# The resolutions of bounds, as factors. Exact ones would reveal readings to a read token.
NOISE_RESOLUTION, TYPICAL_RESOLUTION = 1.1, 1.06
INTERVAL_SHARE, INTERVAL_DEVIATIONS = 0.8, 1.28  # of a normal distribution
# Half of the interval, in square roots of the unit, combines the noise and a drift of the level.
NOISE_FACTOR = 1.15
DRIFTS = np.array([0.045, 0.07, 0.1], np.float32)  # by horizon, times the root of the forecast
SPEED_DRIFT = 0.7  # times DRIFTS


class Estimates(NamedTuple):
    """Each is [D, 3], and NaN where it is unknown."""

    values: Floats
    lower: Floats  # the bounds of an 80% interval
    upper: Floats
    speed: Floats | None  # None if the readings have no speed


class Adjusted(NamedTuple):
    estimates: Estimates
    detector_flags: dict[str, list[str]]
    overridden: list[Quantity]  # of which the whole site's values are not the model's
    is_speed_followed: Booleans  # [D, 1] the speed is not the model's
    closed: Floats | None  # [D, 3] 1 where a road is closed for any part of a label, and else NaN


def adjust_forecasts(
    history: History, origin: int, model: Estimates, is_shared: bool, local: Estimates | None = None
) -> Adjusted:
    """Return what to serve at origin. is_shared: the neighbors' traffic has moved like the site's.

    A disruption is followed, a closed road has no flow and no speed, an undecided detector's
    interval includes both explanations, and a detector without a usable reading is NaN.
    local is the model's forecast without the neighbors, which is needed only in an outage.
    """
    health, target = history.get_health(origin), history.parameters.target
    values, lower, upper, speed = model
    flags = history.get_detector_flags(origin, is_shared)
    if local and (is_stale := health.outage_mask) is not None:
        totals = values[is_stale, 0].sum(), local.values[is_stale, 0].sum()
        if max(totals) > MAX_OUTAGE_FACTOR * min(totals):
            # No own reading tells whether the neighbors' traffic or their unit has changed.
            lower = np.where(is_stale[:, None], np.minimum(lower, local.lower), lower)
            upper = np.where(is_stale[:, None], np.maximum(upper, local.upper), upper)
            flags = _add_undecided_flags(history, flags, is_stale)
    if health.is_recovering is not None:
        widening = health.is_recovering[:, None] * np.float32(RECOVERY_WIDENING)
        lower = np.maximum(lower - widening * (values - lower), 0)
        upper = upper + widening * (upper - values)
    is_speed_followed = np.zeros((len(values), 1), np.bool_)
    for quantity, disruption in health.disruptions.items():
        followed, is_followed, noise = _follow_readings(history, health, quantity, disruption)
        if quantity == "speed":
            is_speed_followed = is_followed
        if quantity != target:
            speed = None if speed is None else np.where(is_followed, followed, speed)
            continue
        bounds = _compute_bounds(followed, noise, target)
        is_open = disruption.may_have_ended | (disruption.may_be_wrong & (not is_shared))
        # A detector that fails in an event sends zeros. An exact test of them would reveal a count.
        may_be_dead = disruption.is_declared & is_followed[:, 0] & (followed[:, 0] == 0)
        if may_be_dead.any():
            may_be_dead &= ~np.isin(history.detector_ids, flags.get("closed", []))
            flags = _add_undecided_flags(history, flags, may_be_dead)
            is_open = is_open | may_be_dead[:, None]
        typical = _compute_typical_bounds(history, origin) if is_open.any() else np.float32(np.nan)
        values = np.where(is_followed, followed, values)
        lower = np.where(is_followed, np.fmin(bounds[0], np.where(is_open, typical, np.nan)), lower)
        upper = np.where(is_followed, np.fmax(bounds[1], np.where(is_open, typical, np.nan)), upper)
    if (is_deviating := health.is_deviating[0, :, None]).any():
        bounds = _compute_deviation_bounds(history, health)
        lower = np.where(is_deviating, np.fmin(lower, bounds[0]), lower)
        upper = np.where(is_deviating, np.fmax(upper, bounds[1]), upper)
    if health.doubts is not None and (is_doubted := health.is_doubted[:, None]).any():
        # Each outcome can be a single reading, so it is rounded first.
        outcomes = round_readings(history, np.sort(health.doubts.outcomes, axis=0), target)
        noise = round_geometrically(health.noise, NOISE_RESOLUTION)[:, None]
        lows, highs = _compute_bounds(outcomes[:, :, None], noise, target)
        lower = np.where(is_doubted, np.fmin(lower, lows[0], dtype=np.float32), lower)
        upper = np.where(is_doubted, np.fmax(upper, highs[1], dtype=np.float32), upper)
    is_closed = np.zeros(values.shape, np.bool_) | health.is_label_closed
    if (shares := health.open_shares) is not None:
        speed_factors = np.where(shares > 0, np.float32(1), np.float32(np.nan))
        shares = speed_factors if target == "speed" else shares
        values, upper = values * shares, upper * shares
        # The road may reopen, or its detectors may have failed.
        if (may_be_open := health.is_closed | health.may_be_dead).any():
            typical = np.fmax(_compute_typical_bounds(history, origin), 0)
            upper = np.maximum(upper, typical * may_be_open[:, None])
        lower = lower * shares * ~health.may_be_closed[:, None]
        speed = None if speed is None else speed * speed_factors
    if target == "occupancy":
        full_value, end_times = get_full_occupancy(history), np.array([health.readings_end])
        lower = lower * ~health.may_be_too_high[:, None]
        values, lower, upper = np.minimum([values, lower, upper], full_value)
        if speed is not None:  # the model would take a standstill for an outage of the speeds
            is_standstill = history.read_means(end_times) >= STANDSTILL_OCCUPANCY * full_value
            is_standstill &= np.isnan(history.read_means(end_times, "speed"))
            speed = np.where(is_standstill.T, np.float32(np.nan), speed)
            is_closed |= is_standstill.T
    closed = np.where(is_closed, np.float32(1), np.float32(np.nan)) if is_closed.any() else None
    estimates = Estimates(values, lower, upper, values if target == "speed" else speed)
    overridden = [name for name, item in health.disruptions.items() if item.is_site_wide]
    return Adjusted(estimates, flags, overridden, is_speed_followed, closed)


def _add_undecided_flags(
    history: History, flags: dict[str, list[str]], is_added: Booleans
) -> dict[str, list[str]]:
    is_undecided = is_added | np.isin(history.detector_ids, flags.get("undecided", []))
    detector_ids = list(compress(history.detector_ids, is_undecided))
    return flags | {"undecided": detector_ids} if detector_ids else flags


def _compute_typical_bounds(history: History, origin: int) -> Floats:
    """Return [D, 3]: the typical values, coarse enough to serve even where they are one reading."""
    end_times, target = origin + history.grid.label_ends_s, history.parameters.target
    typical = compute_typical(history, end_times, MAX_SERVED_BIN_SHARE)
    if np.isnan(typical).any():
        exact = compute_typical(history, end_times, uses_earlier_levels=True)
        replace_nan(typical, round_readings(history, exact, target))
    return round_geometrically(np.ascontiguousarray(typical.T), TYPICAL_RESOLUTION)


def _compute_deviation_bounds(history: History, health: FeedHealth) -> tuple[Floats, Floats]:
    """Return [D, 3] twice: an interval with both the envelope's range and the newest level.

    Each of those can be a single reading, so it is rounded before anything is computed from it.
    """
    grid, target = history.grid, history.parameters.target
    hours = grid.get_local_hours(health.origin + grid.label_ends_s - 1)
    low, high = (
        round_readings(history, x, target) for x in health.envelope.get_target_range(hours)
    )
    end_times = health.readings_end - grid.bin_s * np.arange(2)
    recent = average_present(read_rounded_means(history, end_times, target))[:, None]
    noise = round_geometrically(health.noise, NOISE_RESOLUTION)[:, None]
    # The speed of a jam may be in a wrong unit without being too high.
    lowest = recent / np.float32(SPEED_FACTORS[0] if target == "speed" else 1)
    lower = _compute_bounds(np.fmin(low, lowest), noise, target)[0]
    upper = _compute_bounds(np.fmax(high, recent), noise, target)[1]
    return lower.astype(np.float32), upper.astype(np.float32)


def _follow_readings(
    history: History, health: FeedHealth, quantity: Quantity, disruption: Disruption
) -> tuple[Floats, Booleans, Floats]:
    """Return the forecasts [D, 3], where to serve them, and the noise [D, 1 or 3]."""
    grid = history.grid
    end_times = health.readings_end - grid.bin_s * np.arange(len(BIN_WEIGHTS))
    # A read token gets the forecast, so nothing in it is computed from an exact recent reading.
    means = read_rounded_means(history, end_times, quantity)
    stop_row = health.readings_end // grid.interval_s
    row_counts = (stop_row - disruption.first_rows).clip(1, grid.rows_per_bin)
    if (row_counts < grid.rows_per_bin).any():
        means[0] = read_rounded_means(history, end_times[0], quantity, disruption.first_rows)
    is_used = (end_times[:, None] - grid.bin_s) // grid.interval_s >= disruption.first_rows
    is_used[0] = True
    weights = BIN_WEIGHTS[:, None] * (is_used & (means >= 0))
    past = compute_typical(history, end_times, quantity=quantity)
    has_typical = (past >= 0).any(axis=0)  # if not, `usual` is the recent level
    label_ends = health.origin + grid.label_ends_s
    future = compute_typical(history, label_ends, MAX_SERVED_BIN_SHARE, quantity)
    total_weights = weights.sum(axis=0)
    with np.errstate(invalid="ignore", divide="ignore"):
        recent = (np.fmax(means, 0) * weights).sum(axis=0) / total_weights
        usual = (np.fmax(replace_nan(past, means), 0) * weights).sum(axis=0) / total_weights
        replace_nan(usual, past[0])
        future = replace_nan(future, usual).T
        is_followed = np.abs(np.sqrt(recent) - np.sqrt(usual)) > MIN_EVENT_DEVIATIONS * health.noise
        is_followed &= disruption.is_declared
        if disruption.is_site_wide:
            is_pooled = has_typical & (recent >= 0) & disruption.is_shifted
            site_factor = recent.sum(where=is_pooled) / usual.sum(where=is_pooled)
            pooled = np.where(has_typical, site_factor * usual, recent)
            if quantity == "flow":
                counts = pooled * total_weights * row_counts
                shares = np.where(is_followed, 1, counts / (counts + POOLING_COUNT))
                recent = pooled + shares * (recent - pooled)
            is_followed |= (replace_nan(recent, pooled) >= 0) & disruption.is_shifted
        residuals = np.sqrt(np.where(weights > 0, means, np.nan)) - np.sqrt(past * recent / usual)
        share = _measure_noise(residuals[:, is_followed], health.noise[is_followed])
        noise = (share or 1 / np.sqrt(row_counts, dtype=np.float32)) * health.noise
        noise = round_geometrically(noise, NOISE_RESOLUTION)
        if quantity != "speed":
            reading_shares = weights.max(axis=0) / total_weights / row_counts.astype(np.float32)
            step = get_reading_grid(history, quantity)[0]
            noise = np.fmax(noise, MIN_STEP_NOISE * step * np.sqrt(reading_shares))
        # An event's visitors add to the usual traffic. Any other change scales it.
        factors = np.where(disruption.is_declared | (usual == 0), 1, np.inf)
        factors = np.minimum(replace_nan(recent / usual, 1), factors)
        surpluses = np.fmax(recent - factors * usual, 0)
    # The differences between the horizons are those of the typical values, times the factor.
    step_factors = np.ceil(np.sqrt(np.fmax(factors, 1)))[:, None]
    followed = future * factors[:, None] + surpluses[:, None]
    if quantity != "flow":  # a jam that is absent cannot clear, nor an early one begin again
        bounds = np.minimum(future, recent[:, None]), np.maximum(future, recent[:, None])
        followed = followed.clip(*bounds)
    rounded = round_served_values(history, followed, quantity, step_factors).astype(np.float32)
    noise = noise[:, None]
    if quantity == "flow":  # rounding to whole vehicles per bin matters for small counts
        noise = np.hypot(
            noise, 0.25 / np.sqrt(grid.rows_per_bin * (rounded * grid.rows_per_bin + 1))
        )
    return rounded, is_followed[:, None], noise


def _measure_noise(residuals: Floats, usual_noise: Floats) -> float | None:
    """Return the change between consecutive residuals [bin, D] in units of usual_noise [D].

    A disruption changes the noise too. The result is None with too few residuals.
    """
    changes = np.abs(residuals[1:] - residuals[:-1]) / usual_noise
    changes = changes[changes >= 0]
    if len(changes) < MIN_CHANGE_COUNT:
        return None
    return max(float(np.quantile(changes, INTERVAL_SHARE)) / INTERVAL_DEVIATIONS, MIN_NOISE_SHARE)


def _compute_bounds(values: Floats, noise: Floats, quantity: Quantity) -> tuple[Floats, Floats]:
    drifts = DRIFTS * np.float32(SPEED_DRIFT if quantity == "speed" else 1)
    roots, widths = np.sqrt(values), np.sqrt(np.square(NOISE_FACTOR * noise) + drifts**2 * values)
    return np.square(np.maximum(roots - widths, 0)), np.square(roots + widths)
