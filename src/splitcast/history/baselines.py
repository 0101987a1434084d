"""Forecasts that need no training. They are NaN for a detector without a usable reading."""

from typing import NamedTuple

import numpy as np
import xxhash

from splitcast.history.history import History
from splitcast.history.screened_readings import PAST_AGE_S
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    average_present,
    compute_quantiles,
    replace_nan,
    round_geometrically,
    zero_missing,
)
from splitcast.schema.quantities import HORIZONS_MIN, UNSPECIFIED_UNIT, Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S, SATURDAY

# Smoothing reaches this far to either side. Further, it would flatten the morning's rise.
MAX_SMOOTHING_BINS, MAX_SMOOTHING_S = 2, 1200
SAME_WEEKDAY_WEIGHT = 2.0
OTHER_WEEKEND_DAY_WEIGHT = 0.3
OTHER_DAY_TYPE_WEIGHT = 0.005
DISTINCT_WEEKDAY_FACTOR = 1.25  # between a weekday and the others of its type
DAILY_DECAY = 0.95
# In median absolute deviations from the median. The middle days are never clipped.
MAX_DEVIATIONS = 2.0
PERSISTENCE_BINS = 12
MAX_SERVED_BIN_SHARE = 0.501  # two equal bins pass, despite rounding
# The resolution of a served value's square root: about 2 of 100 vehicles, or 1 of 100 km/h.
SERVED_ROOT_STEPS: dict[Quantity, float] = {"flow": 0.1, "speed": 0.05, "occupancy": 0.01}
UNSMOOTHED_STEP_FACTOR = 3  # the values of consecutive days then differ by a single reading
# The step and the exponent of the scale on which a value that may be a single reading is rounded.
# A step spans several whole readings: 6 of 100 vehicles, 3 km/h or mph, 4 of 10%.
READING_GRIDS = {"flow": (0.3, 0.5), "speed": (3.0, 1.0), "occupancy": (0.06, 0.5)}
MIN_WHOLE_STEP = 3  # vehicles or percent
MAX_TYPICAL_ERROR = 0.05  # relative, from rounding an occupancy
MIN_MATURE_DAYS, MATURE_RESOLUTION = 4, 1.02
# At this multiple of the readings' resolution, a fine step spans several values of a smoothed day.
MIN_RESOLUTION_RATIO = 25
# Bounds how far after an origin a kept typical value reads, on the day before: the last label, the
# rest of its bin, the smoothing and a clock change.
MAX_LABEL_LEAD_S = 4 * HOUR_S
_GOLDEN_RATIO = (1 + 5**0.5) / 2


class _KeptTypical(NamedTuple):
    values: Floats  # [D]
    expiry_timestamp: int  # the latest_timestamp at which its oldest bin leaves the window


def compute_typical(
    history: History,
    end_times: Integers,
    max_bin_share: float = 1,
    quantity: Quantity | None = None,
    min_day_count: int = 0,
    separates_weekdays: bool = False,
    uses_earlier_levels: bool = False,
) -> Floats:
    """Return [len(end_times), D]: the usual mean of the bin that ends at each time, or NaN.

    It is a weighted mean of the same local time on earlier days, since the newest confirmed level
    unless `uses_earlier_levels`. Each day is first clipped to the
    spread of the days of the same type, which bounds the influence of any one of them. It is NaN
    where a single bin has more than `max_bin_share` of the weight, or where fewer than
    `min_day_count` days of the same type have readings, unless those have a fine resolution.
    With `separates_weekdays`, a weekday that differs from its type is a type of its own. The
    result can then jump between two times, so it is no course to follow.
    """
    grid = history.grid
    times, local_times, first_ages = _list_earlier_times(history, end_times)
    ages, radius = np.arange(len(times))[:, None], _get_smoothing_radius(history)
    distances = np.arange(-radius, radius + 1)
    offsets, kernel = grid.bin_s * distances, (radius + 1 - np.abs(distances)).astype(np.float32)
    bin_ends = np.add.outer(offsets, times)
    means = history.read_means(bin_ends, quantity)  # [bin, day, T, D]
    if not uses_earlier_levels and (level_starts := history.find_level_starts()).any():
        means[bin_ends[..., None] <= level_starts] = np.nan
    presence = (means >= 0).astype(np.float32)
    coverage = _smooth_bins(presence, kernel)

    weekdays = grid.get_weekdays((local_times - 1) // DAY_S)
    weekday = grid.get_weekdays((local_times[0] - 1) // DAY_S + first_ages)
    is_same_type = (weekdays >= SATURDAY) == (weekday >= SATURDAY)
    similarity = np.where(weekday >= SATURDAY, OTHER_WEEKEND_DAY_WEIGHT, 1.0) * is_same_type
    similarity[weekdays == weekday] = SAME_WEEKDAY_WEIGHT
    similarity = np.maximum(similarity, OTHER_DAY_TYPE_WEIGHT) * DAILY_DECAY**ages
    similarity = similarity.astype(np.float32)[:, :, None]
    with np.errstate(invalid="ignore"):
        days = _smooth_bins(zero_missing(means), kernel) / coverage
        similar_days = np.where(is_same_type[:, :, None], days, np.float32(np.nan))
        if separates_weekdays:
            is_excluded = _find_dissimilar_days(similar_days, (weekdays == weekday)[:, :, None])
            similar_days[is_excluded] = np.nan
            similarity = np.where(is_excluded, np.float32(OTHER_DAY_TYPE_WEIGHT), similarity)
        weights = similarity * coverage
        low, median, high = compute_quantiles(similar_days, (0.3, 0.5, 0.7))
        (spread,) = compute_quantiles(np.abs(similar_days - median), (0.5,))
        limit = MAX_DEVIATIONS * spread
        days = np.fmin(np.fmax(days, np.fmin(low, median - limit)), np.fmax(high, median + limit))
        typical: Floats = (zero_missing(days) * weights).sum(axis=0) / weights.sum(axis=0)
    if min_day_count:
        is_immature = ((similar_days >= 0).sum(axis=0) < min_day_count) & (typical >= 0)
        if is_immature.any():
            resolutions = _measure_resolutions(history, times * is_same_type, quantity)
            typical[is_immature & ~(typical >= MIN_RESOLUTION_RATIO * resolutions)] = np.nan
    if max_bin_share < 1:
        bin_weights = (kernel[:, None, None, None] * presence).max(axis=0)
        largest = (bin_weights * similarity).max(axis=0)
        typical[largest > max_bin_share * weights.sum(axis=0)] = np.nan
    return typical


def _list_earlier_times(
    history: History, end_times: Integers
) -> tuple[Integers, Integers, Integers]:
    """Return the Unix and the local times [day, T] of earlier days, and the first one's age [T]."""
    grid = history.grid
    leads_s = end_times - grid.interval_s - (history.latest_timestamp or 0) - 1
    first_ages = 1 + np.maximum(leads_s, 0) // DAY_S
    ages_s = DAY_S * (first_ages + np.arange(history.parameters.history_days)[:, None])
    local_times, times = grid.convert_to_local(end_times) - ages_s, end_times - ages_s
    times += local_times - grid.convert_to_local(times.ravel()).reshape(times.shape)
    return times, local_times, first_ages


def _get_smoothing_radius(history: History) -> int:
    return min(MAX_SMOOTHING_BINS, MAX_SMOOTHING_S // history.grid.bin_s)


def _get_label_typical(
    history: History, origin: int, max_bin_share: float = 1, separates_weekdays: bool = False
) -> Floats:
    """Return [D, 3]: `compute_typical` of the target at the labels of `origin`.

    An end time is a label of three origins, so its values are kept in `history.past_results`. Those
    of a whole bin are computed together, since a call costs as much as three more end times.
    """
    grid, results, latest = history.grid, history.past_results, history.latest_timestamp or 0
    key, end_times = (max_bin_share, separates_weekdays), (origin + grid.label_ends_s).tolist()
    kept: dict[int, _KeptTypical] = results.get(key, {})
    values = {
        x: kept[x].values for x in end_times if x in kept and latest < kept[x].expiry_timestamp
    }
    if missing := [x for x in end_times if x not in values]:
        # The bins of different blocks end at different origins, which spreads the work.
        offset_s = xxhash.xxh32_intdigest(history.detector_ids[0].encode()) * grid.interval_s
        stops = (x + grid.bin_s - (x + offset_s) % grid.bin_s for x in missing)
        spans = [range(x, y, grid.interval_s) for x, y in zip(missing, stops, strict=True)]
        is_kept = can_keep_past_results(history, origin)
        new_times = np.array(sorted(set(missing).union(*spans if is_kept else ())))
        rows = compute_typical(history, new_times, max_bin_share, None, 0, separates_weekdays)
        values |= zip(new_times.tolist(), rows, strict=True)
        if is_kept:
            oldest_times = _list_earlier_times(history, new_times)[0][-1]
            window_s = history.parameters.history_days * DAY_S
            lifetime_s = window_s - _get_smoothing_radius(history) * grid.bin_s - grid.interval_s
            entries = map(_KeptTypical, rows, (oldest_times + lifetime_s).tolist())
            kept = {x: y for x, y in kept.items() if origin < x <= origin + MAX_LABEL_LEAD_S}
            results[key] = kept | dict(zip(new_times.tolist(), entries, strict=True))
    return np.array([values[x] for x in end_times]).T.copy()


def _find_dissimilar_days(days: Floats, is_same_weekday: Booleans) -> Booleans:
    """Return [day, T, D]: the other weekdays, if each value of this one is far from their mean."""
    own, others = (np.where(x, days, np.nan) for x in (is_same_weekday, ~is_same_weekday))
    mean = average_present(others)
    is_distinct = np.fmin.reduce(own) > mean * DISTINCT_WEEKDAY_FACTOR
    is_distinct |= np.fmax.reduce(own) < mean / DISTINCT_WEEKDAY_FACTOR
    return np.asarray(is_distinct & ((own >= 0).sum(axis=0) >= MIN_MATURE_DAYS) & (others >= 0))


def _measure_resolutions(history: History, times: Integers, quantity: Quantity | None) -> Floats:
    """Return [T, D]: a bound on the resolution of the readings around times [day, T], or NaN."""
    grid = history.grid
    offsets = grid.bin_s * np.arange(-MAX_SMOOTHING_BINS, MAX_SMOOTHING_BINS + 1)
    means = np.sort(history.read_means(np.concatenate(np.add.outer(offsets, times)), quantity), 0)
    gaps = np.diff(means, axis=0)
    gaps[gaps <= 1e-5 * means[1:]] = np.nan  # equal values, apart from floating-point error
    resolutions: Floats = np.fmin.reduce(gaps) * grid.rows_per_bin
    return resolutions


def _smooth_bins(values: Floats, kernel: Floats) -> Floats:
    """[bin, day, T, D] -> [day, T, D]"""
    totals: Floats = np.dot(kernel[None], values.reshape(len(values), -1))
    return totals.reshape(values.shape[1:])


def predict_typical(history: History, origin: int) -> Floats:
    """Return [D, 3]: the typical values to serve, or NaN.

    A read token must not get a reading, so a value that is mostly one bin is withheld.
    """
    values = _get_exact_typical(history, origin)
    values = round_served_values(history, values, history.parameters.target)
    if history.parameters.target != "occupancy":
        return values
    # Those steps are too coarse for a small occupancy. Many days or digits allow finer ones.
    values[np.sqrt(values) * MAX_TYPICAL_ERROR < _get_served_step(history, "occupancy")] = np.nan
    end_times = origin + history.grid.label_ends_s
    mature = compute_typical(
        history, end_times, MAX_SERVED_BIN_SHARE, None, MIN_MATURE_DAYS, separates_weekdays=True
    ).T.copy()
    exponent = UNSMOOTHED_STEP_FACTOR if history.grid.bin_s > MAX_SMOOTHING_S else 1
    mature = round_geometrically(mature, MATURE_RESOLUTION**exponent)
    return replace_nan(np.minimum(mature, get_full_occupancy(history)), values)


def prepare_typical(history: History, origin: int) -> None:
    """Do most of the work of `predict_typical`, before the readings of `origin` arrive."""
    if can_keep_past_results(history, origin):
        _get_exact_typical(history, origin)


def can_keep_past_results(history: History, origin: int) -> bool:
    """Return whether the earlier days of `origin` have only means older than PAST_AGE_S."""
    return origin + MAX_LABEL_LEAD_S - DAY_S < (history.latest_timestamp or 0) - PAST_AGE_S


def _get_exact_typical(history: History, origin: int) -> Floats:
    values = _get_label_typical(history, origin, MAX_SERVED_BIN_SHARE, separates_weekdays=True)
    if np.count_nonzero(np.isnan(values)):
        replace_nan(values, _get_label_typical(history, origin, MAX_SERVED_BIN_SHARE))
    return values


def round_served_values(
    history: History, values: Floats, quantity: Quantity, step_factors: Floats | float = 1
) -> Floats:
    """Round values [D, 3] to what a read token may get. Flow is whole vehicles per bin.

    With few days of history, an exact typical value is a known filter of readings that have few
    digits, which a client could invert.
    """
    grid, steps = history.grid, _get_served_step(history, quantity) * step_factors
    rounded: Floats = np.square(np.rint(np.sqrt(values) / steps) * steps)
    if quantity == "flow":
        np.divide(np.rint(rounded * grid.rows_per_bin), grid.rows_per_bin, rounded)
    elif quantity == "occupancy":
        np.minimum(rounded, get_full_occupancy(history), out=rounded)
    return rounded


def _get_served_step(history: History, quantity: Quantity) -> float:
    """Return the resolution of a served value's square root."""
    step = SERVED_ROOT_STEPS[quantity]
    if quantity == "occupancy":
        step *= get_full_occupancy(history) ** 0.5
    return step * (UNSMOOTHED_STEP_FACTOR if history.grid.bin_s > MAX_SMOOTHING_S else 1)


def get_reading_grid(history: History, quantity: Quantity) -> tuple[float, float]:
    """Return the entry of READING_GRIDS, in the unit of the history's readings."""
    step, exponent = READING_GRIDS[quantity]
    if quantity == "occupancy":
        step *= get_full_occupancy(history) ** exponent
    elif quantity == "speed" and history.parameters.get_speed_unit() == "m/s":
        step /= 3.6
    return step, exponent


def round_readings(
    history: History, values: Floats, quantity: Quantity, offsets: Floats | float = 0.5
) -> Floats:
    """Round values so coarsely that a read token may get them even if they are single readings.

    offsets, from 0 to 1, move the grid by that share of a step. 0 and NaN stay.
    """
    step, exponent = get_reading_grid(history, quantity)
    if quantity == "speed":
        return np.asarray(np.abs(np.rint(values / step - offsets) + offsets) * step * (values > 0))
    resolution = get_full_occupancy(history) / 100 if quantity == "occupancy" else 1.0
    units, whole_step = values / resolution, MIN_WHOLE_STEP * resolution
    is_whole = (np.abs(units - np.rint(units)) < 0.005) | (quantity == "flow")
    # A step of the square root would isolate a small whole reading. So the scale is linear up to
    # the index at which that step equals whole_step, and each reading is rounded only once.
    linear_count = whole_step / (2 * step) ** 2
    positions = values**exponent / step - linear_count
    positions = np.where(is_whole & (positions < linear_count), values / whole_step, positions)
    indices = np.floor(positions + offsets)
    centers = np.square((indices + 0.5 - offsets + linear_count) * step)
    is_linear = is_whole & (indices < linear_count)
    return np.asarray(np.where(is_linear, indices * whole_step, centers) * (values > 0))


def read_rounded_means(
    history: History, end_times: Integers, quantity: Quantity, first_rows: Integers | int = 0
) -> Floats:
    """Like History.read_means, but each reading is rounded once, to the same value in any bin.

    The rows before first_rows [D] count as missing.
    """
    grid = history.grid
    rows = np.add.outer(-np.arange(grid.rows_per_bin), end_times // grid.interval_s - 1)
    # Each row has its own grid, so that the rounding errors of a steady level cancel out.
    offsets = (rows[..., None] * _GOLDEN_RATIO % 1).astype(np.float32)
    readings = history.read_usable_rows(rows, quantity)
    readings[np.broadcast_to(rows[..., None] < first_rows, readings.shape)] = np.nan
    return average_present(round_readings(history, readings, quantity, offsets))


def get_full_occupancy(history: History) -> float:
    """Return the highest possible value of an occupancy target: 1 or 100."""
    unit = history.parameters.unit
    if unit == UNSPECIFIED_UNIT and (history.sample_window("occupancy") > 1).any():
        unit = "percent"
    return 100.0 if unit == "percent" else 1.0


def predict_profile(history: History, origin: int) -> Floats:
    """Return [D, 3]: the typical value at each horizon, or persistence where there is none."""
    values = _get_label_typical(history, origin)
    if np.isnan(values).any():
        replace_nan(values, predict_persistence(history, origin))
    return values


def predict_persistence(history: History, origin: int) -> Floats:
    """Return [D, 3]: the newest mean of the last 12 bins, or else the typical value at origin."""
    bin_s = history.grid.bin_s
    means = history.read_means(origin - bin_s * np.arange(PERSISTENCE_BINS))
    values = means[(means >= 0).argmax(axis=0), np.arange(means.shape[1])]
    if np.isnan(values).any():
        replace_nan(values, compute_typical(history, np.array([origin]))[0])
    if np.isnan(values).any():
        replace_nan(values, history.get_mean_values())
    return np.repeat(values[:, None], len(HORIZONS_MIN), axis=1)
