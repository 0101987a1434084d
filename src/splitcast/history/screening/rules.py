"""The rules that look at one detector at a time. Arrays are [row, D] unless noted.

Differences are measured between square roots, where the noise of a count is the same at any level.
A comparison with NaN is false, so a rule without a reference masks nothing.
`shares` is the part of its typical traffic that a detector is expected to have, at most 1.
"""

import numpy as np

from splitcast.compiler.row_loops import (
    fill_forward,
    select_values,
    sum_runs,
)
from splitcast.history.screening.reference import Reference, Tolerances
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    average_present,
    compute_quantiles,
    count_columns,
    replace_nan,
    zero_missing,
)
from splitcast.schema.time_grid import HOUR_S

EVIDENCE_PER_NAT = 16  # evidence is a negative log probability, as an integer
RECENT_ROWS = 2
SPIKE_DEVIATIONS = 4.5
ERROR_CODES = np.array([255, 511, 999, 1023, 4095, 9999], np.float32)  # of failed counters
ERROR_CODE_DEVIATIONS = 2.0  # in either direction
UNKNOWN_NOISE, UNKNOWN_NOISE_SPIKE_FACTOR = 0.7, 4.0  # before any history: Poisson, and a margin
EXCESS_JUMP_FACTOR = 2.0  # times level_factor, above the highest level of that hour
STUCK_EVIDENCE = 16 * EVIDENCE_PER_NAT
MAX_JUMP_EVIDENCE = 13 * EVIDENCE_PER_NAT  # a jump alone is not a stuck run
STOPPED_EVIDENCE = 20 * EVIDENCE_PER_NAT
STOPPED_FRACTION = 0.08  # of the low reference: a closed road still counts a few vehicles
SITE_REPEAT_S = 1200  # all detectors repeat for less when longer totals are divided evenly
SITE_REPEAT_FRACTION = 0.8
NONCOUNT_ZERO_NATS = 5.0
UNUSUAL_ZERO_EVIDENCE = int(NONCOUNT_ZERO_NATS * EVIDENCE_PER_NAT)  # of one that is not routine
MIN_DIVIDED_REPEAT_RATE = 0.45  # totals that are divided in two repeat in half of the rows


class DetectorRules:
    """Finds spikes, excess, stuck values and zeros, by one day's thresholds [hour, D]."""

    def __init__(self, reference: Reference, tolerances: Tolerances, interval_s: int) -> None:
        self.reference = reference
        self._tolerances = tolerances
        self._site_repeat_evidence = STUCK_EVIDENCE * interval_s // SITE_REPEAT_S
        factor, noise = tolerances.level_factor, reference.noise
        self._low_roots, self._high_roots = np.sqrt(reference.low), np.sqrt(reference.high)
        self.highest = np.fmax.reduce(reference.high)  # [D]
        known_counts = (reference.typical >= 0).sum(axis=1)
        self.is_site_supported = 2 * reference.is_supported.sum(axis=1) > known_counts  # [hour]
        highest = np.maximum(self.highest, average_present(self.highest))
        high = np.where(reference.is_supported, reference.high, highest)
        self._jump_limits = np.where(reference.high > 0, EXCESS_JUMP_FACTOR * factor * high, np.nan)
        self.source_hours = _find_source_hours(reference, interval_s)
        self._release_limits = replace_nan(
            np.square(np.sqrt(factor * reference.typical) + noise), reference.ceiling
        )
        self._ceilings = np.where(
            reference.was_excessive,
            np.fmin(self._release_limits, reference.ceiling),
            reference.ceiling,
        )
        self._stopped_limits = np.fmax(reference.low * (STOPPED_FRACTION * tolerances.is_count), 0)
        self._repeat_evidence = _convert_to_evidence(-np.log(reference.repeat_rate))
        lacks_rates = np.isnan(reference.repeat_rate) & tolerances.is_count
        self.lacks_repeat_rates: Booleans = np.asarray(lacks_rates.any(axis=0))  # [D] of counts
        # Half the Poisson exponent, since traffic is burstier; less where zeros are routine.
        self._zero_nats = (
            reference.low / 2 if tolerances.is_count else NONCOUNT_ZERO_NATS * (reference.low > 0)
        )
        self._zero_nats[np.isnan(reference.typical)] = 0  # the adjacent hours prove nothing
        routine_nats = -np.log(np.where(reference.zero_rate > 0, reference.zero_rate, np.nan))
        self._max_zero_nats = np.fmin(routine_nats, np.inf)

    @np.errstate(divide="ignore", invalid="ignore")  # a detector with only zeros has no noise
    def find_spikes(
        self, values: Floats, hours: Integers, typical: Floats
    ) -> tuple[Booleans, Booleans, Floats]:
        """Return is_spike, is_error_code, and each jump away from typical, in units of noise.

        values starts RECENT_ROWS rows before hours.
        After a gap or an unusually low level, any level that is usual for the hour is no spike.
        """
        all_roots = np.sqrt(values)
        roots, noise = all_roots[RECENT_ROWS:], self.reference.noise[hours]
        recent = np.fmax(all_roots[1:-1], all_roots[:-RECENT_ROWS])
        jumps = (
            np.minimum(np.abs(roots - all_roots[1:-1]), np.abs(roots - np.sqrt(typical))) / noise
        )
        is_usual = recent >= self._low_roots[hours] - noise
        expected = select_values(is_usual, recent, np.fmax(recent, self._high_roots[hours]))
        limits = np.maximum(
            expected * self._tolerances.spike_factor**0.5, expected + SPIKE_DEVIATIONS * noise
        )
        if self._tolerances.is_count and np.isnan(self.reference.noise).any():
            # Zeros before it may have been a closure, which says nothing about the level.
            default_limits = (
                expected * UNKNOWN_NOISE_SPIKE_FACTOR**0.5 + SPIKE_DEVIATIONS * UNKNOWN_NOISE
            )
            np.copyto(limits, default_limits, where=np.isnan(noise) & (expected > 0))
        is_code = values[RECENT_ROWS:] >= ERROR_CODES[0]
        if is_code.any():
            is_code[is_code] = (values[RECENT_ROWS:][is_code, None] == ERROR_CODES).any(axis=1)
            is_code &= np.fmin(jumps, np.abs(roots - expected) / noise) > ERROR_CODE_DEVIATIONS
        return (roots > limits) | is_code, is_code, jumps

    def find_excess(
        self,
        values: Floats,
        previous: Floats,
        hours: Integers,
        is_spike: Booleans,
        was_excess: Booleans,
        is_exempt: Booleans | None,
    ) -> Booleans:
        """Return where a level is excessive: from its proof until a usual level or a step down.

        previous holds the last reading before each row. A reading of is_exempt is traffic, unless
        its detector has been excessive since an earlier day.
        """
        is_excess: Booleans = values > self._ceilings[hours]
        if is_spike.any():
            is_excess |= is_spike & (values > self._jump_limits[hours])
        if is_exempt is not None:
            is_excess &= ~is_exempt
        columns = np.flatnonzero(is_excess.any(axis=0) | was_excess)
        if len(columns):
            values, is_set = values[:, columns], is_excess[:, columns]
            is_released = (values >= 0) & ~(values > self._release_limits[:, columns][hours])
            is_released |= values * self._tolerances.level_factor < previous[:, columns]
            if is_exempt is not None:
                is_released |= (is_exempt & ~self.reference.was_excessive)[:, columns] & (
                    values >= 0
                )
            filled = fill_forward(is_set, is_set | is_released, was_excess[columns])
            is_excess[:, columns] = filled[1:]
        return is_excess

    def sum_repeat_evidence(
        self,
        values: Floats,
        previous: Floats,
        hours: Integers,
        jumps: Floats,
        shares: Floats,
        is_shared: Booleans,
        initial: Integers,
    ) -> tuple[Booleans, Integers]:
        """Return is_stuck, and the evidence [D] that the last run of equal values is no chance.

        previous holds the last reading before each row. is_shared is from find_shared_repeats.
        """
        is_repeat = (values == previous) & (values > 0)
        is_start = (values >= 0) & ~is_repeat
        jump_evidence = _limit_values(jumps * jumps * (EVIDENCE_PER_NAT / 4), MAX_JUMP_EVIDENCE)
        # Smaller values repeat more often.
        discounts = (np.log(shares) * EVIDENCE_PER_NAT).astype(np.int32)
        terms = self._repeat_evidence[hours] + discounts
        terms *= is_repeat & (terms > 0)
        terms[is_shared] = np.minimum(terms[is_shared], self._site_repeat_evidence)
        terms += jump_evidence.astype(np.int32) * is_start
        evidence = sum_runs(terms, is_start, initial)
        # A stuck run continues through a gap, where values is NaN.
        is_stuck = ~is_start & (evidence >= STUCK_EVIDENCE) & (previous != self.reference.floor)
        return is_stuck, np.minimum(evidence[-1], STUCK_EVIDENCE)

    def sum_zero_evidence(
        self, values: Floats, due_counts: Floats, hours: Integers, shares: Floats, initial: Integers
    ) -> tuple[Booleans, Integers]:
        """Return where traffic has stopped against expectation, and the evidence [D] at the end.

        due_counts is what the preceding reading suggests, which may be far above the low reference.
        """
        limits = self._stopped_limits[hours] * shares
        is_zero = values <= limits
        if not (np.count_nonzero(is_zero) or np.count_nonzero(initial)):
            return is_zero, initial.copy()
        nats = self._zero_nats[hours]
        if self._tolerances.is_count:
            nats = nats * shares
        nats = np.fmax(nats, due_counts / 2)
        terms = _convert_to_evidence(np.minimum(nats, self._max_zero_nats[hours]))
        terms *= is_zero
        evidence = sum_runs(terms, values > limits, initial)
        return evidence >= STOPPED_EVIDENCE, np.minimum(evidence[-1], STOPPED_EVIDENCE)


def find_shared_repeats(values: Floats, previous: Floats, was_faulty: Booleans) -> Booleans:
    """Return [row]: nearly all working detectors repeat their previous reading."""
    is_counted = (values > 0) & ~was_faulty
    repeat_counts = count_columns(is_counted & (values == previous))
    return repeat_counts > SITE_REPEAT_FRACTION * count_columns(is_counted)


def _find_source_hours(reference: Reference, interval_s: int) -> float | None:
    """Return the period of the feed's totals, if they are long and divided evenly among rows."""
    rate = compute_quantiles(reference.repeat_rate.reshape(-1, 1), (0.5,))[0].item()
    run_s = interval_s / (1 - rate) if rate > MIN_DIVIDED_REPEAT_RATE else 0
    return next((x / HOUR_S for x in (HOUR_S, HOUR_S // 2) if run_s > 0.75 * x), None)


def _convert_to_evidence(nats: Floats) -> Integers:
    return (_limit_values(nats, 100) * EVIDENCE_PER_NAT).astype(np.int32)


def _limit_values(values: Floats, limit: float) -> Floats:
    """Return values from 0 to limit, and 0 for NaN. NumPy vectorizes that only with arrays."""
    limited = zero_missing(values)
    return np.minimum(limited, np.full_like(limited, limit), out=limited)
