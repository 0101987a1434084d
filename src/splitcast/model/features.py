"""Named network inputs. They are relative to each detector's level, so they transfer between roads.

The profile here is a fixed average of the earlier days, and a deviation is a difference from it in
`unit`s. The network learns a better profile from `day_features` and `day_values`.
"""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, fields
from itertools import accumulate

import numpy as np

from splitcast.compiler.padding import compute_padded_width, get_padded, pad_columns
from splitcast.compiler.shared_functions import compile_function
from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.model.window import (
    COLUMN_COUNT,
    COVARIATE_LAGS,
    FUTURE_HORIZONS,
    FUTURE_SHIFTS,
    LABEL_COLUMNS,
    NEAR_COUNT,
    PAST_COUNT,
    WEEK_LAG,
    Levels,
    Window,
)
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import LABEL_S, SATURDAY, SUNDAY

# The encoder reads the features before "profile_shape".
FEATURE_WIDTHS = {
    "recent_deviation": 3,  # averaged over a span that grows with the horizon
    "past_deviations": 12,
    "extremes": 2,  # highest and lowest of the near deviations
    "roughness": 2,  # of the near deviations, and of the profile there
    "spread": 4,  # of the earlier days: in the near past and at each horizon
    "covariates": 12,  # of the other two quantities
    "missing": 4,  # share of today's bins: the newest two, the near and the far past
    "coverage": 4,  # weight of the earlier days with readings: near past and each horizon
    "level": 4,
    "kind": 4,  # constant, is speed, is occupancy, bin length
    "ratios": 5,  # to the 85th percentile: newest, recent, lowest; the profile now, its lowest
    "profile_shape": 11,
    "future_ratios": 3,  # of the profile
    "congested_days": 4,  # their share: now and at each horizon
    "calendar": 10,
}
FEATURES = {
    name: slice(stop - width, stop)
    for (name, width), stop in zip(
        FEATURE_WIDTHS.items(), accumulate(FEATURE_WIDTHS.values()), strict=True
    )
}
FEATURE_COUNT = sum(FEATURE_WIDTHS.values())
ENCODER_FEATURE_COUNT = FEATURES["profile_shape"].start
DAY_FEATURE_COUNT = 14
DAY_VALUE_COUNT = 9  # per horizon: the recent past, the label's bin, the bins around it
BASIS_COUNT = 6
EXPECTATION_COUNT = 4

RELATIVE_UNIT = 0.15  # of the level
FEATURE_LIMIT = 8.0
CORRUPT_DAY_RATIO = 4.0  # to the median day; a day above it is ignored
FULL_COVERAGE = 8.0  # which the days of a training row reach, like those of a forecast
MIN_SHARED_COVERAGE = 0.5  # one earlier day of the same type
MIN_SHARED_DAY_COUNT = 0.95  # of any type, in a window that is too short to have each weekday
TINY = np.float32(1e-20)


def _build_pooling(rows: Iterable[Iterable[float]]) -> Floats:
    """Return [len(rows), COLUMN_COUNT] averaging weights. A short row covers the first columns."""
    padded = [
        np.pad(row := np.fromiter(item, float), (0, COLUMN_COUNT - len(row))) for item in rows
    ]
    return np.array([row / row.sum() for row in padded], np.float32)


def _select_columns(start: int, stop: int) -> list[int]:
    return [0] * start + [1] * (stop - start)


_LABELS = _build_pooling(_select_columns(column, column + 1) for column in LABEL_COLUMNS.tolist())
_AROUND_LABELS = _build_pooling(
    [0] * PAST_COUNT + list((horizon == FUTURE_HORIZONS) * (4 - np.abs(FUTURE_SHIFTS)))
    for horizon in range(3)
)
# An hour counts as a bin of this age, so that it decides only when the newer columns are missing.
_AGES = np.concatenate([np.arange(NEAR_COUNT), 6 + np.arange(PAST_COUNT - NEAR_COUNT)])
_RECENT = _build_pooling(decay**_AGES for decay in (0.5, 0.7, 0.88))
_NEAR_AND_FAR = _build_pooling(map(_select_columns, (0, NEAR_COUNT + 1), (NEAR_COUNT, PAST_COUNT)))
_ALL = _build_pooling([_select_columns(0, COLUMN_COUNT)])
_PAST_EDGES = (0, 1, 2, 3, 4, 6, 8, 9, 10, 12, 14, 16, 18)
_PAST = _build_pooling(map(_select_columns, _PAST_EDGES[:-1], _PAST_EDGES[1:]))
_COMPARED_SPANS = _build_pooling(map(_select_columns, (0, 2, 9, 11, 14), (2, 8, 11, 14, 18)))
_TODAY_POOLING = np.vstack([_RECENT, _PAST, _NEAR_AND_FAR, _COMPARED_SPANS])[:, :PAST_COUNT].copy()
_DAY_POOLING = np.vstack([_RECENT, _LABELS, _AROUND_LABELS, _COMPARED_SPANS])
_DAY_COVERAGE_POOLING = np.vstack([_ALL, _AROUND_LABELS.mean(0, keepdims=True), _COMPARED_SPANS])
# Of the compared spans: the newest, the near and the far ones.
_DISTANCE_POOLING = np.array([[1, 0, 0, 0, 0], [0.4, 0.6, 0, 0, 0], [0, 0, 0.4, 0.3, 0.3]], "f4")
_SPAN_POOLING = np.vstack([_NEAR_AND_FAR[:1], _AROUND_LABELS])
_SHAPE_POOLING = np.vstack(
    [
        _LABELS,
        _AROUND_LABELS,
        _build_pooling(map(_select_columns, (0, 2, 5, 9, 10), (1, 5, 8, 10, 13))),
        _RECENT[:1],
    ]
)
_EXPECTED_SHAPES = np.array([4, 5, 8, 10])  # 30 and 60 minutes ahead; 6 bins, 2 to 5 hours ago
_CONGESTION_COLUMNS = np.array([0, *LABEL_COLUMNS])
_CURVATURE = np.diff(np.eye(NEAR_COUNT, dtype=np.float32), 2, axis=0) / NEAR_COUNT
_HARMONICS = 2 * np.pi * np.arange(1, 4, dtype=np.float32)
_EARLIER_LAGS = (COVARIATE_LAGS[None] > 0).astype(np.float32)
_FLAGGED_WEEKDAYS = np.array([0, SATURDAY - 1, SATURDAY, SUNDAY], np.float32)


@dataclass(frozen=True, slots=True)
class Inputs:
    """A forecast is profile + unit * (a weighted sum of bases, which the network chooses)."""

    features: Floats  # [B, FEATURE_COUNT, D]
    day_features: Floats  # [B, DAY_FEATURE_COUNT, K, D]
    day_values: Floats  # [B, DAY_VALUE_COUNT, K, D] deviations
    day_priors: Floats  # [B, K, D] nonnegative
    bases: Floats  # [B, BASIS_COUNT, 3, D]
    profile: Floats  # [B, 3, D]
    unit: Floats  # [B, 1, D]
    recent: Floats  # [B, 1, D] mean of the newest readings
    expectations: Floats  # [B, EXPECTATION_COUNT, D] the profile's relative changes from now
    has_profile: Booleans  # [B, D]
    has_reading: Booleans  # [B, 3, D] varying ones in the near past; the newest bin; the next
    targets: Floats  # [B, 3, D] the labels as deviations, 0 if missing
    has_label: Booleans  # [B, 3, D]
    is_congested: Booleans  # [B, 3, D] the label, if it is a speed


_ROW_FIELDS = [x.name for x in fields(Inputs) if x.name not in ("day_features", "day_values")]


def build_inputs(window: Window, levels: Levels, block_count: int) -> Inputs:
    row_count, _, day_count, width = window.days.shape
    day_arrays: list[Floats] = [
        np.empty((row_count, count, day_count, compute_padded_width(width)), np.float32)
        for count in (DAY_FEATURE_COUNT, DAY_VALUE_COUNT)
    ]
    arrays: list[Floats] = []
    for row, outputs in _compute_rows(window, levels, block_count, range(row_count), day_arrays):
        arrays = arrays or [np.empty((row_count, *x.shape[1:]), x.dtype) for x in outputs]
        for array, output in zip(arrays, outputs, strict=True):
            array[row] = output[0]
    return Inputs(arrays[0], *(item[..., :width] for item in day_arrays), *arrays[1:])


def replace_rows(inputs: Inputs, rows: list[int], window: Window, levels: Levels) -> Inputs:
    """Return `inputs` of one block with `rows` built from `window`, which has the same shapes.

    `day_features` and `day_values` are most of the memory, so those are overwritten in `inputs`.
    """
    day_arrays = [get_padded(inputs.day_features), get_padded(inputs.day_values)]
    arrays = [getattr(inputs, name).copy() for name in _ROW_FIELDS]
    for row, outputs in _compute_rows(window, levels, 1, rows, day_arrays):
        for array, output in zip(arrays, outputs, strict=True):
            array[row] = output[0]
    width = inputs.features.shape[-1]
    return Inputs(arrays[0], *(item[..., :width] for item in day_arrays), *arrays[1:])


def _compute_rows(
    window: Window, levels: Levels, block_count: int, rows: Iterable[int], day_arrays: list[Floats]
) -> Iterator[tuple[int, list[Floats]]]:
    """Write the padded `day_features` and `day_values` of each of `rows`, and yield the others.

    The compiled function gets one row at a time, so that its temporaries stay in the cache.
    """
    grid, angles = window.grid, window.day_fractions[:, None] * _HARMONICS
    has_short_window, width = grid.window_days <= WEEK_LAG, window.today.shape[-1]
    function = compile_function(
        _trace_inputs, window.quantity, grid.rows_per_bin, grid.bin_s, has_short_window
    )
    waves = np.concatenate([np.sin(angles), np.cos(angles)], 1)
    lags, weekdays = window.lags.astype(np.float32), window.weekdays.astype(np.float32)
    covariates = {str(x): get_padded(y) for x, y in enumerate(window.covariates) if y is not None}
    means, highs, today, labels = (
        pad_columns(item, 1) for item in (*levels, window.today, window.labels)
    )
    arrays = today, labels, get_padded(window.days), weekdays, waves, *day_arrays
    for row in rows:
        outputs = function.run(
            means,
            highs,
            lags,
            *[item[row, None] for item in arrays],
            **{name: item[row, None] for name, item in covariates.items()},
        )
        # A holiday or a storm shows more clearly in the distances of a whole block.
        by_block = day_arrays[0][row, ..., :width]
        by_block = by_block.reshape(*by_block.shape[:2], block_count, -1)
        by_block[12:] = np.add.reduce(by_block[3:5], -1, keepdims=True) / by_block.shape[-1]
        yield row, [item[..., :width] for item in outputs]


def _trace_inputs(
    quantity: Quantity,
    rows_per_bin: int,
    bin_s: int,
    has_short_window: bool,
    means: Floats,
    highs: Floats,
    lags: Floats,
    readings: Floats,
    labels: Floats,
    days: Floats,
    weekdays: Floats,
    waves: Floats,
    day_features: Floats,
    day_values: Floats,
    **covariates: Floats,
) -> list[Floats]:
    """Write `day_features` and `day_values`, and return the other fields of `Inputs`.

    The other arrays are those of `Levels` and `Window`.

    `readings` is `Window.today`, and `waves` [B, 6] the harmonics of the time of day. The keys of
    `covariates` are their indexes. No column of a result depends on another detector.
    """
    row_count, _, detector_count = readings.shape
    is_present = readings >= 0
    today, valid = np.fmax(readings, 0), is_present.astype(np.float32)
    days, days_valid, day_coverage = _screen_days(days, means)
    same_weekday, same_type, priors = _compare_days(weekdays, lags)

    # Where no earlier day has a reading, the profile is flat at today's newest readings.
    valid_shares = _TODAY_POOLING @ valid
    weighting = priors[:, None, None]
    totals, coverage = (weighting @ days)[:, :, 0], (weighting @ days_valid)[:, :, 0]
    span_coverage = _SPAN_POOLING @ coverage
    has_profile = span_coverage[:, :3:2].min(axis=1) >= MIN_SHARED_COVERAGE
    if has_short_window:
        day_counts = _SPAN_POOLING @ days_valid.sum(axis=2)
        has_profile |= day_counts[:, :3:2].min(axis=1) >= MIN_SHARED_DAY_COUNT
    usual = ((_SPAN_POOLING @ totals).sum(1) + 1e-4 * means) / (span_coverage.sum(1) + 1e-4)
    recent = (_TODAY_POOLING[:1] @ today + 1e-4 * usual[:, None]) / (valid_shares[:, :1] + 1e-4)
    profile = (totals + 1e-4 * recent) / (coverage + 1e-4)
    shapes = _SHAPE_POOLING @ profile
    present_profile = shapes[:, -1:]
    level = 0.35 * (recent + present_profile) + 0.25 * shapes[:, 4:5] + 0.05 * means
    counts = level * rows_per_bin if quantity == "flow" else None
    unit = level * (RELATIVE_UNIT if counts is None else RELATIVE_UNIT + 0.5 / np.sqrt(counts + 1))

    deviations = (today - profile[:, :PAST_COUNT]) * valid / unit
    pooled = _TODAY_POOLING @ deviations / (valid_shares + 1e-4)
    near = deviations[:, :NEAR_COUNT]
    features = np.zeros((row_count, FEATURE_COUNT, detector_count), np.float32, like=readings)
    named = {name: features[:, span] for name, span in FEATURES.items()}
    if quantity == "speed":
        is_slow = days.take(_CONGESTION_COLUMNS, 1) < CONGESTED_RATIO * highs
        slow_days = weighting @ (is_slow * days_valid.take(_CONGESTION_COLUMNS, 1))
        slow_shares = slow_days[:, :, 0] / (coverage.take(_CONGESTION_COLUMNS, 1) + 0.5)
        named["congested_days"][:] = 3 * np.sqrt(slow_shares)
    # A day's missing columns count as the profile's. From here on, only pooled columns are used.
    days_valid -= 1
    days_valid *= profile[:, :, None]
    days -= days_valid
    day_deviations = _pool_days(_DAY_POOLING, days)
    day_deviations -= (_DAY_POOLING @ profile)[:, :, None]
    day_deviations *= 1 / unit[:, None]
    day_values[:] = day_deviations[:, :DAY_VALUE_COUNT]
    day_spreads = np.abs(day_deviations[:, 2:6])

    overlap = day_coverage[:, 2:] * valid_shares[:, -5:, None]
    errors = day_deviations[:, DAY_VALUE_COUNT:] - pooled[:, -5:, None]
    errors *= overlap
    overlap = _pool_days(_DISTANCE_POOLING, overlap) + 1e-4
    day_features[:, :2] = np.tanh(_pool_days(_DISTANCE_POOLING[1:], errors) / overlap[:, 1:])
    day_features[:, 2:5] = np.log(_pool_days(_DISTANCE_POOLING, np.abs(errors)) / overlap + 0.1)
    day_features[:, 5] = np.log(day_spreads[:, 1:].sum(axis=1) / 3 + 0.1)
    day_features[:, 6] = np.tanh(day_deviations[:, DAY_VALUE_COUNT - 2])
    day_features[:, 7] = overlap[:, 1]
    day_features[:, 8] = same_weekday[:, :, None]
    day_features[:, 9] = same_type[:, :, None]
    day_features[:, 10] = np.log(lags)[:, None] - 2
    day_features[:, 11:] = 1  # `_compute_rows` replaces the last two

    named["recent_deviation"][:] = pooled[:, :3]
    named["past_deviations"][:] = pooled[:, 3:15]
    named["extremes"][:, 0], named["extremes"][:, 1] = near.max(axis=1), near.min(axis=1)
    named["roughness"][:, :1] = np.abs(_CURVATURE @ near).sum(axis=1, keepdims=True)
    curvature = _CURVATURE @ profile[:, :NEAR_COUNT]
    named["roughness"][:, 1:] = 3 * np.abs(curvature).sum(axis=1, keepdims=True) / unit
    named["spread"][:] = (weighting @ day_spreads)[:, :, 0] / (span_coverage + 1e-4)
    for index, values in covariates.items():
        named["covariates"][:, 6 * int(index) :][:, :6] = _describe_covariate(values)
    named["missing"][:] = 1 - valid_shares.take([3, 4, 15, 16], 1)
    named["coverage"][:] = 2.2 - np.log(1 + np.minimum(span_coverage, FULL_COVERAGE))
    named["level"][:, :1] = np.log(level / means)
    named["level"][:, 1:2] = 2 * (recent / level - 1)
    highest, lowest = profile.max(axis=1), profile.min(axis=1)
    named["level"][:, 2] = (highest - present_profile[:, 0]) / (4 * unit[:, 0])
    if counts is not None:
        named["level"][:, 3:] = np.log(counts + 1) / 2 - 2.5
    kind = 1, quantity == "speed", quantity == "occupancy", np.log(bin_s / LABEL_S)
    named["kind"][:] = np.array(kind, np.float32)[:, None]
    future, changes = shapes[:, :3], shapes[:, :-1] - present_profile
    filled = np.where(is_present[:, :NEAR_COUNT], today[:, :NEAR_COUNT], recent)
    past = [filled[:, :1], recent, filled.min(axis=1)[:, None], present_profile, lowest[:, None]]
    ratios = np.minimum(np.concatenate([*past, future], 1) * (4 / highs) - 3.2, 2.5)
    named["ratios"][:], named["future_ratios"][:] = ratios[:, :-3], ratios[:, -3:]
    named["profile_shape"][:] = changes / unit
    calendar = [waves, weekdays[:, :1] == _FLAGGED_WEEKDAYS]
    named["calendar"][:] = np.concatenate(calendar, 1)[:, :, None]

    bases = np.empty((row_count, BASIS_COUNT, 3, detector_count), np.float32, like=readings)
    bases[:, 0] = 1
    bases[:, 1] = pooled[:, :3]
    bases[:, 2] = pooled[:, 3:4]
    bases[:, 3] = pooled[:, :1] * (future - present_profile) / (present_profile + unit)
    bases[:, 4] = (recent - future) / unit
    bases[:, 5] = (shapes[:, 3:6] - future) / unit
    expected = changes.take(_EXPECTED_SHAPES, 1)
    has_label = labels >= 0
    has_profile &= highest > 1.001 * lowest
    inputs = Inputs(
        features=compress_values(features),
        day_features=day_features,
        day_values=day_values,
        day_priors=priors[:, :, None] * day_coverage[:, 1],
        bases=bases,
        profile=future,
        unit=unit,
        recent=recent,
        expectations=compute_relative_changes(expected, present_profile, means),
        has_profile=has_profile,
        has_reading=mark_readings(readings),
        targets=(np.fmax(labels, 0) - future) / unit * has_label,
        has_label=has_label,
        is_congested=labels < CONGESTED_RATIO * highs,
    )
    return [getattr(inputs, name) for name in _ROW_FIELDS]


def mark_readings(today: Floats) -> Booleans:
    """Return `Inputs.has_reading` of `Window.today`."""
    # A constant detector would not hide the others of its group, so it counts as inactive.
    near_readings = today[:, :NEAR_COUNT]
    is_varying = np.fmax.reduce(near_readings, axis=1) > np.fmin.reduce(near_readings, axis=1)
    return np.concatenate([is_varying[:, None], near_readings[:, :2] >= 0], 1)


def compute_interval_factors(inputs: Inputs) -> Floats:
    """Return [D] of the first row: up to 2 without recent readings and earlier days, else near 1.

    Pretraining has no long outage at a new site, so the network's interval is too narrow there.
    """
    features = inputs.features[0]
    missing_share = features[FEATURES["missing"]][2]
    log_coverage = np.maximum(2.2 - features[FEATURES["coverage"]][1:].mean(axis=0), 0)
    factors: Floats = 1 + missing_share * np.exp(-2 * log_coverage)
    return factors


def compress_values(values: Floats) -> Floats:
    """Bound `values` smoothly by FEATURE_LIMIT."""
    return np.tanh(values * (1 / FEATURE_LIMIT)) * FEATURE_LIMIT


def compute_relative_changes(changes: Floats, present: Floats, means: Floats) -> Floats:
    """Return values in (-2, 2), where 1 is a change by about 30% of the midpoint."""
    ratios = changes / (np.maximum(present + changes / 2, 0) + 0.05 * means) * 2.5
    return 2 * ratios / np.sqrt(1 + ratios * ratios)


def _screen_days(days: Floats, means: Floats) -> tuple[Floats, Floats, Floats]:
    """Return the days with 0 for NaN, their validity, and its pooled shares.

    A day far above the median day counts as missing, which bounds the influence of any one.
    """
    valid, days = (days >= 0).astype(np.float32), np.fmax(days, 0)
    coverage = _pool_days(_DAY_COVERAGE_POOLING, valid)
    day_means = _pool_days(_ALL, days) / coverage[:, :1]  # [B, 1, K, D]
    # A day is above the limit of the median day if it is above those of most days.
    limits = (CORRUPT_DAY_RATIO * day_means + means).transpose(0, 2, 1, 3)
    exceeded_counts = (day_means > limits).astype(np.float32).sum(axis=1, keepdims=True)
    day_counts = (day_means >= 0).astype(np.float32).sum(axis=2, keepdims=True)
    factors = (2 * exceeded_counts <= day_counts).astype(np.float32)
    for values in (days, valid, coverage):
        values *= factors
    return days, valid, coverage


def _compare_days(weekdays: Floats, lags: Floats) -> tuple[Floats, Floats, Floats]:
    """Return [B, K]: 1 on the same weekday, 1 on the same day type, and the profile's weights."""
    day_types = np.maximum(weekdays, SATURDAY - 1)
    same_weekday, same_type, same_weekend = (
        (kinds[:, 1:] == kinds[:, :1]).astype(np.float32)
        for kinds in (weekdays, day_types, np.minimum(day_types, SATURDAY))
    )
    similarity = 0.01 + 0.2 * same_weekend + 0.8 * same_type + same_weekday
    return same_weekday, same_type, similarity * np.exp(lags * math.log(0.98))


def _pool_days(pooling: Floats, values: Floats) -> Floats:
    """[C, column] x [B, column, K, D] -> [B, C, K, D]"""
    pooled: Floats = pooling @ values.reshape(*values.shape[:2], -1)
    return pooled.reshape(len(values), len(pooling), *values.shape[2:])


def _describe_covariate(values: Floats) -> Floats:
    """[B, column, lag, D] -> [B, 6, D]: today against the usual and the highest value."""
    valid, values = values >= 0, np.fmax(values, 0)
    values *= 3 / (values.max(axis=(1, 2), keepdims=True) + TINY)
    usual = ((_EARLIER_LAGS @ values) / (_EARLIER_LAGS @ valid.astype(np.float32) + TINY))[:, :, 0]
    today, is_present = values[:, :5, 0], valid[:, :5, 0]
    differences = (today - usual[:, :5]) * (is_present & (usual[:, :5] > 0))
    described = [
        (today[:, :1] - 3) * is_present[:, :1],
        2 * differences[:, :2],
        differences[:, 2:].sum(axis=1, keepdims=True),
        (usual[:, 5:] - usual[:, :1]) * (usual[:, 5:] * usual[:, :1] > 0),
    ]
    return np.concatenate(described, 1)
