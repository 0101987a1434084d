"""Refuses flows that may be vehicles per hour, unless their unit is stated."""

import math
import re

import numpy as np

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.sample_set import SampleSet
from splitcast.ingest.samples.samples import InputFacts, Samples
from splitcast.ingest.samples.source import format_option
from splitcast.schema.time_grid import HOUR_S

API_NAMES = {"timestamp", "detector_id", "flow", "period_s"}  # `site export` may add period_s
RATE_NAME_PATTERN = re.compile(r"Rate(?![a-z])|(?i:(?<![a-z])(flow)?rate(?![a-z]))")
MAX_COINCIDENCE_PROBABILITY = 1e-4


def has_api_names(facts: InputFacts) -> bool:
    """Return whether the time, id and flow have the names whose meaning the API defines."""
    roles = ("time", "detector", "flow")
    return all(
        label.lower() in API_NAMES for role in roles for label in facts.read_columns.get(role, ())
    )


def check_flow_unit(samples: Samples, sample_set: SampleSet) -> None:
    """Raise InputError if the name of the flow column or the valid `samples` suggest a rate.

    A count of period_s seconds, expressed in veh/h, is a multiple of 3600 / period_s.
    """
    facts, context = sample_set.facts, sample_set.context
    if sample_set.get_unit("flow") or has_api_names(facts):
        return
    is_used = (samples["flow"] > 0) & (samples["period_s"] != HOUR_S)
    flows, periods = samples["flow"][is_used], samples["period_s"][is_used]
    if not len(flows):
        return
    label = facts.read_columns["flow"][0]
    factors = np.where(HOUR_S % periods, 1, HOUR_S // periods)
    if not facts.is_matrix and RATE_NAME_PATTERN.search(label):
        evidence = f"the name {quote_text(label)} means a rate"
    elif not (flows % factors).any() and (
        np.log(factors).sum() > -math.log(MAX_COINCIDENCE_PROBABILITY)
    ):
        evidence = f"{len(flows):,} nonzero flows are all multiples of {factors.min()}"
    else:
        return
    raise InputError(
        f"{context.source}: the flows may be vehicles per hour, since {evidence}; set "
        f"{format_option('flow_unit')} to veh/h, or to veh/interval if they are counts"
    )
