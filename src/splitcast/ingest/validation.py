"""Checks samples against the clock and the interval, and converts them to the stored units."""

from collections.abc import Mapping
from functools import partial

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.history.time_grid import HOUR_S
from splitcast.ingest.labels import get_flow_denominator
from splitcast.ingest.samples import Findings, InputFacts, Samples, has_value
from splitcast.ingest.source import SourceDescription, format_option
from splitcast.ingest.timestamps import format_timestamp
from splitcast.region.manifest import UNITS, UNSPECIFIED_UNIT, Quantity

# Far above any road, so that only corrupt values are rejected. Flow is in vehicles per second.
MAXIMUM_VALUES: dict[Quantity, int] = {"flow": 100, "speed": 250, "occupancy": 100}
ERROR_CODES = (9999.0, 32767.0, 65535.0, 99999.0)
UNIT_FACTORS = {"mph": 1.609344, "m/s": 3.6, "percent": 0.01}  # to the default unit


def reject_times_out_of_range(
    samples: Samples, findings: Findings, now: float, slack_s: int = 0
) -> Samples:
    samples = findings.reject_samples(
        samples,
        samples["timestamp"] < 0,
        "invalid_timestamp",
        lambda index: f"{_describe_time(samples, index)} is before 1970",
    )
    return findings.reject_samples(
        samples,
        samples["timestamp"] > now + slack_s,
        "future",
        lambda index: (
            f"{_describe_time(samples, index)} is in the future; it is {format_timestamp(now)}"
        ),
    )


def reject_unfinished(samples: Samples, findings: Findings, now: float, interval_s: int) -> Samples:
    """Reject the samples whose last interval has not begun."""
    last_starts = samples["timestamp"] + np.maximum(samples["period_s"] - interval_s, 0)
    return findings.reject_samples(
        samples,
        last_starts > now,
        "future",
        lambda index: (
            f"the {samples['period_s'][index]} s from {_describe_time(samples, index)} reach into "
            f"the future; it is {format_timestamp(now)}"
        ),
    )


def round_inclusive_periods(periods: NDArray[np.int32], interval_s: int) -> NDArray[np.int32]:
    """A range that ends with its last second or minute, such as 08:00-08:14, includes it."""
    is_undivided = interval_s % np.maximum(periods, 1) != 0
    periods = periods.copy()
    periods[is_undivided & (periods % 5 == 4)] += 1
    periods[is_undivided & (periods % 300 == 240)] += 60
    return periods


def align_samples(
    samples: Samples,
    findings: Findings,
    interval_s: int,
    is_end_time: bool,
    declared_period_s: int | None,
) -> Samples:
    """Return the samples that fit the intervals, with their start as timestamp.

    Only the operator's `declared_period_s` may be coarser, since dividing it estimates values.
    """
    hint = f"if the period is another, set {format_option('source_interval')}"
    is_usable = interval_s % samples["period_s"] == 0
    if declared_period_s and declared_period_s % interval_s == HOUR_S % declared_period_s == 0:
        is_usable |= samples["period_s"] == declared_period_s
    samples = findings.reject_samples(
        samples,
        ~is_usable,
        "wrong_interval",
        lambda index: (
            f"readings that cover {samples['period_s'][index]} s cannot be summed to the region's "
            f"interval of {interval_s} s; {hint}. That option also divides a multiple of the "
            "interval, up to an hour, evenly"
        ),
    )
    periods = samples["period_s"]
    remainders = -samples["timestamp"] % periods
    is_aligned = remainders == 0
    if is_end_time:
        is_aligned |= (remainders == 1) | ((remainders == 60) & (periods > 120))
        samples["timestamp"] += np.where(is_aligned, remainders - periods, 0)
    else:
        hint += f"; if it is the end or last minute, set {format_option('time_position', 'end')}"
    return findings.reject_samples(
        samples,
        ~is_aligned,
        "misaligned",
        lambda index: (
            f"{_describe_time(samples, index)} is not aligned to the "
            f"{'end' if is_end_time else 'start'} of a {periods[index]} s interval; {hint}"
        ),
    )


def clean_values(
    samples: Samples,
    findings: Findings,
    facts: InputFacts,
    target: Quantity,
    description: SourceDescription,
    stored_units: Mapping[Quantity, str],
) -> Samples:
    """Convert units, and reject the samples whose `target` value is invalid or that have no value.

    An invalid value of another quantity becomes missing.
    """
    for quantity in sorted(facts.quantities, key=target.__ne__):
        unit = facts.units.get(quantity) or getattr(description, f"{quantity}_unit")
        raw_values, periods = np.ascontiguousarray(samples[quantity]), samples["period_s"]
        stored_unit = stored_units.get(quantity, UNITS[quantity][0])
        values = _convert_unit(raw_values, unit, stored_unit, periods)
        is_error_code = np.zeros(len(samples), np.bool_)
        for code in {*ERROR_CODES, *description.get_error_codes()}:
            is_error_code |= raw_values == code
        masks = {
            "non_finite": np.isinf(raw_values),
            "error_code": is_error_code,
            "negative": values < 0,
            "too_large": values > MAXIMUM_VALUES[quantity] * (periods if quantity == "flow" else 1),
        }
        is_invalid = np.zeros(len(samples), np.bool_)
        for cause, mask in masks.items():
            if quantity == target and mask.any():
                describe = partial(_describe_value, samples, findings, quantity, cause)
                findings.add_rejections(samples, mask & ~is_invalid, cause, describe)
            is_invalid |= mask
        samples[quantity] = values
        if not is_invalid.any():
            continue
        if quantity == target:
            samples = np.compress(~is_invalid, samples)
        else:
            findings.ignored_counts[quantity] += int(np.count_nonzero(is_invalid))
            samples[quantity][is_invalid] = np.nan
    return findings.reject_samples(
        samples,
        ~has_value(samples),
        "missing",
        lambda _: f"{target} is missing or flagged as an error",
    )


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


def _describe_value(
    samples: Samples, findings: Findings, quantity: Quantity, cause: str, index: int
) -> str:
    if cause == "non_finite" and (
        error := findings.number_errors.get((int(samples["row"][index]), quantity))
    ):
        return f"{quantity} {error}"
    unit = " vehicles per second" if quantity == "flow" else ""
    problem = {
        "non_finite": "is not a finite number",
        "error_code": "is an error code",
        "negative": "is negative",
        "too_large": f"is above the plausible maximum of {MAXIMUM_VALUES[quantity]}{unit}",
    }[cause]
    return f"{quantity} {samples[quantity][index]:g} {problem}"


def _describe_time(samples: Samples, index: int) -> str:
    return f"timestamp {format_timestamp(samples['timestamp'][index])}"
