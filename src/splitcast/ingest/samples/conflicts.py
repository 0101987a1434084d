"""Rows of one input that give different values for the same detector and timestamp."""

import numpy as np

from splitcast.errors import InputError
from splitcast.ingest.samples.column_names import MAX_LABEL_LENGTH, match_roles
from splitcast.ingest.samples.flow_rates import has_api_names
from splitcast.ingest.samples.sample_set import SampleSet
from splitcast.ingest.samples.samples import InputFacts, Samples, get_keys
from splitcast.ingest.samples.source import format_option
from splitcast.schema.quantities import Quantity

MIN_SYSTEMATIC_CONFLICT_COUNT = 10
MIN_DETECTOR_CONFLICT_COUNT = 3


def reject_conflicts(samples: Samples, sample_set: SampleSet, target: Quantity) -> Samples:
    """Return the samples without those that conflict. Raise InputError if conflicts are common.

    Where _allows_corrections holds, the later row wins, as it would in a later request.
    """
    keys, facts = get_keys(samples), sample_set.facts
    if not np.count_nonzero(keys[1:] <= keys[:-1]):
        return samples
    order = np.argsort(keys, kind="stable")
    is_first = np.append(True, np.diff(keys[order]) != 0)
    if is_first.all():
        return samples
    ordered, starts = samples.take(order), np.flatnonzero(is_first)
    differences = {
        quantity: np.fmax.reduceat(ordered[quantity], starts)
        > np.fmin.reduceat(ordered[quantity], starts)
        for quantity in facts.quantities
    }
    is_correction = _allows_corrections(facts)
    has_conflict = differences[target] if is_correction else np.any([*differences.values()], axis=0)
    if not has_conflict.any():
        return samples
    groups = is_first.cumsum() - 1
    is_conflict = has_conflict[groups]
    is_repeated = is_conflict & ~is_first
    detectors = ordered["detector"][starts]
    minimum = 2 if facts.has_unread_columns else MIN_SYSTEMATIC_CONFLICT_COUNT
    limits = np.maximum(min(minimum, MIN_DETECTOR_CONFLICT_COUNT), np.bincount(detectors) / 2)
    if not facts.has_combined_lanes and (
        (is_conflict.all() and not is_correction)
        or (is_repeated[1:] & (np.diff(ordered["row"]) == 0)).any()  # two columns with one id
        or np.count_nonzero(is_repeated) >= max(minimum, len(samples) / 3)
        or (np.bincount(detectors, has_conflict) >= limits).any()
    ):
        rows = "{} and {}".format(*ordered["row"][is_conflict][:2])
        raise build_conflict_error(sample_set, int(np.count_nonzero(is_repeated)), rows)
    if is_correction:
        return samples
    message = "another row has other values for this detector and {time}; "
    message += _describe_remedy(sample_set)
    mask = np.zeros(len(samples), np.bool_)
    mask[order] = is_conflict
    return sample_set.findings.reject_samples(samples, mask, "conflict", message)


def build_conflict_error(sample_set: SampleSet, row_count: int, example_rows: str) -> InputError:
    return InputError(
        f"{sample_set.context.source}: {row_count} rows repeat a detector and timestamp, such as "
        f"rows {example_rows}; {_describe_remedy(sample_set)}"
    )


def _allows_corrections(facts: InputFacts) -> bool:
    """Return whether the input has the API's names, and no column that may tell two rows apart.

    Duplicates.check_conflicts refuses a column such as `lane` unless it is constant per detector.
    """
    roles = (dict(match_roles(label[:MAX_LABEL_LENGTH])) for label in facts.ignored_columns)
    if facts.is_mapped:
        return False
    return has_api_names(facts) and (
        not facts.has_unread_columns or all("subdivision" in item for item in roles)
    )


def _describe_remedy(sample_set: SampleSet) -> str:
    if sample_set.facts.is_mapped:
        return "if they are lanes or classes, set the mapping's lane, or select one with where"
    column = sample_set.findings.subdivision_column or "LANE"
    return (
        "if they are lanes, directions or vehicle classes, sum them with "
        f"{format_option('lane_column', column)} and {format_option('lane_count', 'N')}, or make "
        f"each a detector and set {format_option('detector_column', f'ID,{column}')}; send "
        "corrections in a separate input"
    )
