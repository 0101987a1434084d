"""Checks samples against the clock and the interval, and converts them to the stored units."""

import math
from collections.abc import Iterable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest.samples.conflicts import reject_conflicts
from splitcast.ingest.samples.flow_rates import check_flow_unit
from splitcast.ingest.samples.labels import get_flow_denominator
from splitcast.ingest.samples.sample_set import SampleSet
from splitcast.ingest.samples.samples import ERROR_CODES, Samples, has_value
from splitcast.ingest.samples.source import format_option
from splitcast.schema.quantities import UNITS, UNSPECIFIED_UNIT, Quantity
from splitcast.schema.time_grid import HOUR_S

# Far above any road, so that only corrupt values are rejected. Flow is in vehicles per second.
MAXIMUM_VALUES: dict[Quantity, int] = {"flow": 100, "speed": 250, "occupancy": 100}
MAX_FRACTION_OUTLIER_SHARE = 0.01
MAX_PASSAGE_S = 10.0  # a moving vehicle covers a detector for 0.15 to 3 s; 100 times that is longer
MAX_QUEUE_SPEED, MIN_FREE_SPEED = 10, 40  # in km/h or mph
MAX_VEHICLE_LENGTH_M, MIN_HIGHWAY_SPEED = 100, 70  # no queue forms at a signal at this speed
UNIT_FACTORS = {"mph": 1.609344, "m/s": 3.6, "percent": 0.01}  # to the default unit
PERIOD_HINT = f"if the period is another, set {format_option('source_interval')}"
END_HINT = f"; if it is the end or last minute, set {format_option('time_position', 'end')}"


def align_samples(samples: Samples, sample_set: SampleSet, interval_s: int) -> Samples:
    """Return the samples that fit the intervals and have begun, with their start as timestamp.

    Only a period that the description declares may be coarser, since dividing it estimates values.
    It may start at a local hour, if an interval starts there.
    """
    reject_samples, is_end_time = sample_set.findings.reject_samples, sample_set.is_end_time
    declared_s = sample_set.context.description.source_interval
    is_usable = interval_s % samples["period_s"] == 0
    if declared_s and declared_s % interval_s == HOUR_S % declared_s == 0:
        is_usable |= samples["period_s"] == declared_s
    message = (
        "readings that cover {period} s cannot be summed to the region's interval of "
        f"{interval_s} s; {PERIOD_HINT}, to {interval_s} for corrections of single intervals. That "
        "option also divides a multiple of the interval, up to an hour, evenly"
    )
    samples = reject_samples(samples, ~is_usable, "wrong_interval", message)
    periods, hint = samples["period_s"], PERIOD_HINT + END_HINT * (not is_end_time)
    remainders = -samples["timestamp"] % periods
    offset_s = sample_set.time_parser.get_utc_offset(int(sample_set.context.now), 0)
    if offset_s % interval_s:
        hint += f"; local hours need a region with --interval {math.gcd(offset_s, interval_s)}"
    elif offset_s % HOUR_S:
        remainders = np.minimum(remainders, (remainders - offset_s) % periods)
    is_aligned = remainders == 0
    if is_end_time:
        is_aligned |= (remainders == 1) | ((remainders == 60) & (periods > 120))
        samples["timestamp"] += np.where(is_aligned, remainders - periods, 0)
    position = "end" if is_end_time else "start"
    message = f"{{time}} is not aligned to the {position} of a {{period}} s interval; {hint}"
    samples = reject_samples(samples, ~is_aligned, "misaligned", message)
    last_starts = samples["timestamp"] + np.maximum(samples["period_s"] - interval_s, 0)
    subject, max_end = "the {period} s from {time} reach into", sample_set.context.max_end
    return sample_set.reject_future(samples, last_starts, subject, max_end)


def infer_occupancy_unit(sample_set: SampleSet, period_s: int) -> None:
    """Set the unit of occupancies that state none, from their values.

    If it stays ambiguous, a file is refused, and a request keeps its other quantities.
    """
    context, (low_count, count) = sample_set.context, sample_set.occupancy_counts
    is_stated = sample_set.get_unit("occupancy")
    if is_stated or not count or context.stored_units.get("occupancy", "fraction") != "fraction":
        return
    share = 1 - low_count / count
    if share > MAX_FRACTION_OUTLIER_SHARE:
        unit = "percent" if share >= 0.5 else None
        cause = f"{share:.0%} of the occupancies exceed 1"
    else:
        denominator_s = get_flow_denominator(sample_set.get_unit("flow") or "")
        speed_unit = sample_set.get_unit("speed") or context.stored_units.get("speed", "km/h")
        windows = sample_set.iterate_windows()
        unit = infer_small_occupancy_unit(windows, period_s, denominator_s, speed_unit)
        cause = "the occupancies are percentages, or fractions in standing traffic"
    if unit is None and not context.max_cell_count:
        raise InputError(f"{context.source}: {cause}; set {format_option('occupancy_unit')}")
    is_target = context.description.quantity == "occupancy"
    if unit is None and is_target and share > MAX_FRACTION_OUTLIER_SHARE:
        unit = "fraction"  # as the region declares, so the values above 1 are rejected
    if unit is None:
        sample_set.facts.ambiguous_quantity = "occupancy"
    else:
        sample_set.facts.units["occupancy"] = unit


def infer_small_occupancy_unit(
    windows: Iterable[Samples],
    period_s: int,
    denominator_s: int | None = None,
    speed_unit: str = "km/h",
) -> str | None:
    """Return the unit of occupancies up to 1, or None if the flows and speeds leave it open.

    Read as a fraction, a percentage means that each vehicle stood on its detector.
    Flows that are rates count per `denominator_s`.
    """
    counts = np.zeros(4, np.int64)
    for samples in windows:
        flows, speeds, occupancies = samples["flow"], samples["speed"], samples["occupancy"]
        if speed_unit == "m/s":
            speeds = speeds.clip(0, MAXIMUM_VALUES["speed"]) * UNIT_FACTORS[speed_unit]
        periods_s = denominator_s or np.where(
            samples["period_s"] > 0, samples["period_s"], period_s
        )
        has_vehicles = (flows > 0) & (occupancies > 0) & (samples["period_s"] >= 0)
        max_passages_s = np.where(
            (speeds > MIN_HIGHWAY_SPEED) & (speeds <= MAXIMUM_VALUES["speed"]),
            MAX_VEHICLE_LENGTH_M * UNIT_FACTORS["m/s"] / speeds.clip(1),
            MAX_PASSAGE_S,
        )
        is_long = has_vehicles & (occupancies.clip(0, 1) * periods_s / max_passages_s > flows)
        masks = (
            has_vehicles,
            is_long,
            is_long & (speeds < MAX_QUEUE_SPEED),
            is_long & (speeds > MIN_FREE_SPEED) & (speeds <= MAXIMUM_VALUES["speed"]),
        )
        counts += [np.count_nonzero(mask) for mask in masks]
    row_count, long_count, slow_count, fast_count = counts.tolist()
    if 2 * (long_count - slow_count) > row_count:
        return "percent" if 2 * fast_count > row_count else None
    return "fraction"


def clean_values(samples: Samples, sample_set: SampleSet, target: Quantity) -> Samples:
    """Convert units, and reject the samples whose `target` value is invalid or that have no value.

    An invalid value of another quantity becomes missing, and so does a speed at a flow of 0.
    """
    facts, findings, context = sample_set.facts, sample_set.findings, sample_set.context
    codes = set(ERROR_CODES) - facts.literal_values | set(context.description.get_error_codes())
    for quantity in sorted(facts.quantities, key=target.__ne__):
        unit = sample_set.get_unit(quantity)
        raw_values, periods = np.ascontiguousarray(samples[quantity]), samples["period_s"]
        stored_unit = context.stored_units.get(quantity, UNITS[quantity][0])
        is_ambiguous = quantity == facts.ambiguous_quantity
        if quantity == "speed" != target and stored_unit == UNSPECIFIED_UNIT:
            # A conversion may put these speeds into another unit than the stored ones.
            is_ambiguous, stored_unit = unit not in (None, "km/h"), "km/h"
            if is_ambiguous and not context.max_cell_count:
                raise InputError(
                    f"cannot convert {unit} to the region's speed_unit, which is "
                    f"{UNSPECIFIED_UNIT}; set it in region.toml to that of the stored speeds, "
                    "which is km/h if earlier inputs stated their unit"
                )
        values = _convert_unit(raw_values, unit, stored_unit, periods)
        is_error_code = np.zeros(len(samples), np.bool_)
        for code in () if facts.has_combined_lanes else codes:
            is_error_code |= raw_values == code
        maximum = 1 if stored_unit == "fraction" else MAXIMUM_VALUES[quantity]
        maximum *= not is_ambiguous  # only 0 is the same in each unit
        factor, rate = (periods, " vehicles per second") if quantity == "flow" else (1, "")
        checks = {
            "non_finite": (np.isinf(raw_values), "is not a finite number"),
            "error_code": (is_error_code, "is an error code"),
            "negative": (values < 0, "is negative"),
            "too_large": (values > maximum * factor, f"is above the maximum of {maximum}{rate}"),
        }
        is_invalid = np.zeros(len(samples), np.bool_)
        for cause, (mask, problem) in checks.items():
            if np.count_nonzero(mask):
                if quantity == target:
                    describe = partial(findings.describe_value, samples, quantity, problem)
                    findings.add_rejections(samples, mask & ~is_invalid, cause, describe)
                is_invalid |= mask
        samples[quantity] = values
        if (invalid_count := np.count_nonzero(is_invalid)) and quantity == target:
            samples = np.compress(~is_invalid, samples)
        elif invalid_count:
            findings.ignored_counts[quantity] += int(invalid_count)
            samples[quantity][is_invalid] = np.nan
    is_placeholder = (samples["flow"] == 0) & ~np.isnan(samples["speed"])
    if 0 not in facts.literal_values and is_placeholder.any():
        findings.ignored_counts["speed"] += int(np.count_nonzero(is_placeholder))
        samples["speed"][is_placeholder] = np.nan
    check_flow_unit(samples, sample_set)
    message = f"{target} is missing"
    samples = findings.reject_samples(samples, ~has_value(samples), "missing", message)
    return reject_conflicts(samples, sample_set, target)


def _convert_unit(
    values: NDArray[np.float32], unit: str | None, stored_unit: str, periods: NDArray[np.int32]
) -> NDArray[np.float32]:
    if unit is None or unit == stored_unit:
        return values
    if stored_unit == UNSPECIFIED_UNIT:
        raise InputError(
            f"cannot convert {unit} to the region's unit, which is {UNSPECIFIED_UNIT}; pass --unit "
            "to `region create`, or set unit in region.toml to that of the stored readings"
        )
    ratio = np.float64(UNIT_FACTORS.get(unit, 1) / UNIT_FACTORS.get(stored_unit, 1))
    denominator_s = get_flow_denominator(unit)
    with np.errstate(over="ignore"):
        return (values * (periods / denominator_s if denominator_s else ratio)).astype(np.float32)
