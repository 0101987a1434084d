"""Ranks the detectors whose newest readings are probably wrong."""

from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple

import numpy as np

from splitcast.history.history import History

Reason = Literal["implausible", "stuck", "improbable"]

RULE_REASONS: tuple[Reason, ...] = ("implausible", "stuck")  # these are also flags
PROBABILITY_DECIMALS = 2  # more would let a read token estimate a reading


class Suspect(NamedTuple):
    detector_id: str
    reason: Reason
    probability: float  # 1 if a rule has found the fault
    start_time: int  # Unix seconds


def rank_suspects(
    blocks: Iterable[History], origin: int, flag_starts: Mapping[str, Mapping[str, int]]
) -> list[Suspect]:
    """Return the most probable faults first, and among equal ones the oldest.

    flag_starts is the result of `History.find_flag_starts`, for all blocks.
    """
    suspects = {}
    for block in blocks:
        health = block.get_health(origin)
        if (doubts := health.doubts) is None:
            continue
        for column in np.flatnonzero(health.is_doubted).tolist():
            detector_id = block.detector_ids[column]
            suspects[detector_id] = Suspect(
                detector_id,
                "improbable",
                round(doubts.probabilities.item(column), PROBABILITY_DECIMALS),
                flag_starts.get("undecided", {}).get(detector_id, origin),
            )
    for reason in RULE_REASONS:
        for detector_id, start_time in flag_starts.get(reason, {}).items():
            suspects[detector_id] = Suspect(detector_id, reason, 1.0, start_time)
    return sorted(suspects.values(), key=lambda item: (-item.probability, item.start_time))
