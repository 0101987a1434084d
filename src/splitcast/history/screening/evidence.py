"""What the readings of a shift say about its cause. An offset is the logarithm of its factor."""

import math
from collections.abc import Mapping

import numpy as np

from splitcast.history.arrays import Floats, average_present, compute_quantiles
from splitcast.history.ring import Ring
from splitcast.region.manifest import Quantity

COUNTING_PERIODS_S = (30, 60, 300, 900, 3600)  # that feeds state counts or rates for
# Between a shift and the unit factor that explains it. Multiples of a larger factor are rarer.
MAX_RISE_ERROR, MAX_DROP_ERROR = math.log(2), math.log(1.4)
MIN_MULTIPLE_SHARE = 0.85
MIN_MULTIPLE_NATS = 12.0  # negative log probability that so many counts are multiples by chance
# Flow is proportional to occupancy times speed.
FLOW_EXPONENTS: dict[Quantity, int] = {"flow": 1, "occupancy": -1, "speed": -1}


def find_rescaling(
    flows: Ring, row: int, prior_rows: range, offset: float, interval_s: int
) -> bool:
    """Return whether the counts of row are whole counts times a unit factor near the offset."""
    counts = flows.read_rows(np.array([row]))
    counts = counts[counts > 0]
    for factor in (period_s / interval_s for period_s in COUNTING_PERIODS_S):
        max_error = MAX_RISE_ERROR if factor > 1 else MAX_DROP_ERROR
        if factor == 1 or abs(math.log(factor) - offset) > max_error or not len(counts):
            continue
        if _compute_whole_share(counts / factor) < MIN_MULTIPLE_SHARE:
            continue
        if factor > 1:
            if len(counts) * MIN_MULTIPLE_SHARE * math.log(factor) >= MIN_MULTIPLE_NATS:
                return True
        elif _compute_whole_share(counts) < 0.7:
            prior = flows.read_rows(np.array(prior_rows))
            if (prior > 0).any() and _compute_whole_share(prior[prior > 0]) >= MIN_MULTIPLE_SHARE:
                return True
    return False


def is_explained_by_others(
    readings: Mapping[Quantity, Ring],
    quantity: Quantity,
    row: int,
    prior_rows: range,
    offset: float,
) -> bool:
    """Return whether the other quantities have changed since prior_rows as the offset requires."""
    residual = FLOW_EXPONENTS[quantity] * offset
    for other, ring in list(readings.items()):
        if other != quantity:
            values = ring.read_rows(np.array([row, *prior_rows])).astype(np.float32)
            prior = average_present(values[1:])
            ratios = values[0] / np.where(prior > 0, prior, np.nan)
            if (ratio := compute_quantiles(ratios[:, None], (0.5,))[0].item()) > 0:
                residual += FLOW_EXPONENTS[other] * math.log(ratio)
    return abs(residual) < abs(offset) / 3


def _compute_whole_share(values: Floats) -> float:
    return float((np.abs(values - np.rint(values)) < 0.01).mean())
