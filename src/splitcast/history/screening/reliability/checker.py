"""Describes screened rows to the reliability network, and writes its verdicts as causes."""

from collections.abc import Mapping

import numpy as np

from splitcast.compiler.row_loops import (
    select_values,
)
from splitcast.history.ring import Ring
from splitcast.history.screening.causes import Cause, Causes
from splitcast.history.screening.reliability.doubts import Doubts
from splitcast.history.screening.reliability.features import Bins, describe_bins
from splitcast.history.screening.reliability.groups import GROUP_LENGTH
from splitcast.history.screening.reliability.judge import begin_day, judge_bins
from splitcast.history.screening.reliability.profile import Profile
from splitcast.schema.arrays import (
    Integers,
    average_present,
)
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S, TimeGrid

JUDGED_TARGETS = ("flow", "speed")  # the pretraining data has too few occupancies
CHUNK_SIZE = 16384  # bins times detectors that are judged at once, so that they stay in the cache


class ReliabilityChecker:
    """Judges a bin when its last row is screened. The verdict holds until the next bin ends."""

    def __init__(self, grid: TimeGrid, target: Quantity, readings: Mapping[Quantity, Ring]) -> None:
        self._grid, self._target, self._readings = grid, target, readings

    def check_rows(self, doubts: Doubts, profile: Profile, rows: range, causes: Ring) -> Doubts:
        """Write Cause.IMPROBABLE to causes, and return doubts after rows, which lie in one day."""
        grid, width = self._grid, len(doubts.evidence)
        if rows.start * grid.interval_s % DAY_S == 0:
            doubts = begin_day(doubts, grid.bin_s)
        first_bin, stop_bin = rows.start // grid.rows_per_bin, rows.stop // grid.rows_per_bin
        verdicts = [doubts.is_masked[None]]
        chunk_length = max(CHUNK_SIZE // width // GROUP_LENGTH, 1) * GROUP_LENGTH
        for start in range(first_bin, stop_bin, chunk_length):
            numbers = np.arange(start, min(start + chunk_length, stop_bin))
            description = describe_bins(self._read_bins(numbers, causes), profile, doubts.averages)
            is_masked, doubts = judge_bins(doubts, description, numbers * grid.bin_s, grid.bin_s)
            verdicts.append(is_masked)
        if (is_masked := np.concatenate(verdicts)).any():
            row_numbers = np.arange(rows.start, rows.stop)
            is_masked = is_masked[(row_numbers + 1) // grid.rows_per_bin - first_bin]
            row_causes: Causes = causes.read_rows(rows)
            is_masked &= row_causes == Cause.NONE
            is_masked &= self._readings[self._target].read_rows(rows) >= 0
            row_causes[is_masked] = Cause.IMPROBABLE
            causes.write_rows(rows, row_causes)
        return doubts

    def _read_bins(self, numbers: Integers, cause_ring: Ring) -> Bins:
        """Return the means of the readings that no other rule has given a cause."""
        grid, is_speed = self._grid, self._target == "speed"
        rows = range(
            numbers.item(0) * grid.rows_per_bin, (numbers.item(-1) + 1) * grid.rows_per_bin
        )
        causes = cause_ring.read_rows(rows)
        quantities: list[Quantity] = [self._target, "flow" if is_speed else "speed", "occupancy"]
        means = np.full((len(numbers), len(quantities), causes.shape[1]), np.nan, np.float32)
        is_used = (causes == Cause.NONE) | (causes == Cause.IMPROBABLE)
        for index, quantity in enumerate(quantities):
            if ring := self._readings.get(quantity):
                values = select_values(is_used, ring.read_floats(rows))
                by_bin = values.reshape(len(numbers), grid.rows_per_bin, -1)
                means[:, index] = average_present(by_bin.swapaxes(0, 1))
        fractional_hours = (numbers + 0.5) * grid.bin_s % DAY_S / HOUR_S
        return Bins(means, fractional_hours, grid.bin_s, grid.rows_per_bin, is_speed)
