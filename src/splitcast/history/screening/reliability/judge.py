"""Runs the reliability network, and decides which readings to doubt and which to mask.

The network was trained on fleets with many faults. In a fleet with few, the same evidence is more
often a real change. So the odds for masking a reading are scaled down by how rarely the block's
other detectors were doubted before yesterday. A newer doubt may have the same cause, such as a
detour. journal/reading-reliability.md has the measurements of the constants.
"""

import numpy as np

from splitcast.compiler.row_loops import (
    accumulate_rows,
    fill_forward,
)
from splitcast.compiler.shared_functions import compile_function
from splitcast.history.screening.reliability import network
from splitcast.history.screening.reliability.doubts import EARLIER_DAYS, TODAY, YESTERDAY, Doubts
from splitcast.history.screening.reliability.features import Description
from splitcast.history.screening.reliability.groups import run_groups
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.time_grid import DAY_S

DOUBT_LOGIT = 2.0  # above which a bin is doubted; a probability of 88%
MIN_PROBABILITY = 0.01  # of a flagged detector, since 0 stands for no flag
MAX_SITE_SHARE = 0.4  # of the detectors; if more look wrong at once, the traffic has changed
TRUST_WEIGHT = 2  # the suspect bins whose evidence one trusted bin removes
MIN_FLAGGED_S, MIN_FLAGGED_BINS = 1800, 3  # of evidence, to flag readings that are not masked
MAX_MASKED_S = DAY_S  # after which the readings of an episode are a new level, and only flagged
FULL_FAULT_SHARE = 0.015  # of the other detectors' bins, from which the odds apply unscaled
MIN_FAULT_SHARE = 0.006  # under which nothing is masked, whatever its logit
SHARE_EXPONENT = 8.0
MEMORY_DAYS = 7  # of that share


def _trace_network(features: Floats, states: Floats) -> list[Floats]:
    logits, memories = network.run_network(network.load_weights(), features, states)
    return [np.concatenate([memory[:, None] for memory in memories], 1), logits]


_compiled_network = compile_function(_trace_network)


def begin_day(doubts: Doubts, bin_s: int) -> Doubts:
    """Return doubts for the first bin of the next day. A day without a judged bin ends a doubt."""

    def advance_totals(totals: Integers) -> Integers:
        earlier = totals[EARLIER_DAYS] - totals[EARLIER_DAYS] // MEMORY_DAYS + totals[YESTERDAY]
        return np.stack([np.zeros_like(earlier), totals[TODAY], earlier])

    is_judged = doubts.judged_s[TODAY] > 0
    return doubts._replace(
        probabilities=doubts.probabilities * is_judged,
        is_masked=doubts.is_masked & is_judged,
        evidence=np.minimum(doubts.evidence, DAY_S // bin_s) * is_judged,
        judged_s=advance_totals(doubts.judged_s),
        doubted_s=advance_totals(doubts.doubted_s),
    )


def judge_bins(
    doubts: Doubts, description: Description, start_times: Integers, bin_s: int
) -> tuple[Booleans, Doubts]:
    """Return which bins [bin, D] to mask, and doubts after them."""
    is_judged = description.is_judged
    (logits,), states = run_groups(_compiled_network, [description.features], doubts.states)
    fault_logits, mask_logits = logits[:, network.FAULT_OUTPUT], logits[:, network.MASK_OUTPUT]
    is_eligible = is_judged & ~description.is_exempt
    is_likely = is_eligible & ((fault_logits > 0) | (mask_logits > 0) | description.is_distant)
    is_likely &= (is_likely.sum(axis=1) <= MAX_SITE_SHARE * is_eligible.sum(axis=1))[:, None]
    is_doubted = is_likely & (fault_logits > DOUBT_LOGIT)
    # The network follows a flow that changes with its occupancy, but a swap sends the same.
    is_suspect = is_doubted | is_likely & ((mask_logits > 0) | description.is_distant)

    steps = np.where(is_likely, is_suspect, -TRUST_WEIGHT * is_judged)
    evidence = doubts.evidence + accumulate_rows(np.add, steps)
    evidence -= np.minimum(-accumulate_rows(np.maximum, -evidence), 0)
    is_onset = is_suspect & (np.concatenate([doubts.evidence[None], evidence[:-1]]) == 0)
    onset_times = accumulate_rows(np.maximum, is_onset * start_times[:, None])
    np.maximum(onset_times, doubts.start_times, out=onset_times)
    is_recent = start_times[:, None] - onset_times < MAX_MASKED_S
    is_masked = is_suspect & is_recent & ~description.is_recurring
    if np.count_nonzero(is_masked):
        is_masked &= mask_logits > compute_mask_limits(doubts)
    judged_s, doubted_s = doubts.judged_s.copy(), doubts.doubted_s.copy()
    judged_s[TODAY] += is_judged.sum(axis=0) * bin_s
    doubted_s[TODAY] += (is_doubted & is_recent).sum(axis=0) * bin_s

    newest = len(is_judged) - 1 - is_judged[::-1].argmax(axis=0), np.arange(is_judged.shape[1])
    is_flagged = is_masked | is_likely & (evidence >= max(MIN_FLAGGED_S // bin_s, MIN_FLAGGED_BINS))
    probabilities = np.maximum(0.5 + 0.5 * np.tanh(0.5 * fault_logits[newest]), MIN_PROBABILITY)
    probabilities *= is_flagged[newest]
    outcomes = description.outcomes.swapaxes(0, 1)[:, *newest]
    is_masked = fill_forward(is_masked, is_judged, doubts.is_masked)[1:]
    return is_masked, Doubts(
        description.averages,
        states,
        np.where(is_judged[newest], probabilities, doubts.probabilities),
        np.where(is_judged[newest], outcomes, doubts.outcomes),
        is_masked[-1].copy(),
        evidence[-1].copy(),
        onset_times[-1].copy(),
        judged_s,
        doubted_s,
    )


def compute_mask_limits(doubts: Doubts) -> Floats:
    """Return [D]: the logit above which a reading is masked. Infinite in a healthy fleet."""
    totals = doubts.doubted_s[EARLIER_DAYS], doubts.judged_s[EARLIER_DAYS]
    doubted_s, judged_s = (x.sum() - x for x in totals)
    with np.errstate(divide="ignore"):
        shortfalls = np.log(FULL_FAULT_SHARE * (judged_s + DAY_S) / doubted_s)
    shortfalls[doubted_s < MIN_FAULT_SHARE * (judged_s + DAY_S)] = np.inf
    limits: Floats = SHARE_EXPONENT * np.maximum(shortfalls, 0)
    return limits
