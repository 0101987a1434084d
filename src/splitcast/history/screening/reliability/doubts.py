"""What the reliability check carries from one bin to the next."""

from typing import Any, NamedTuple

import numpy as np

from splitcast.history.screening.reliability.features import AVERAGES_SHAPE
from splitcast.history.screening.reliability.network import LAYER_COUNT, WIDTH
from splitcast.schema.arrays import Booleans, Floats, Integers, select_columns

TODAY, YESTERDAY, EARLIER_DAYS = range(3)  # indices into Doubts.judged_s and Doubts.doubted_s


class Doubts(NamedTuple):
    """Arrays are [D] unless noted. All are 0 for a detector that has not been judged."""

    averages: Floats  # [*AVERAGES_SHAPE, D]
    states: Floats  # [LAYER_COUNT, WIDTH, D] of the network
    # The next three describe the detector's newest judged bin.
    probabilities: Floats  # that it is wrong; 0 unless it is flagged
    outcomes: Floats  # [2, D] its mean, and the value that was expected
    is_masked: Booleans
    # An episode of doubt lasts while its evidence, which rises with each suspect bin, is above 0.
    evidence: Integers
    start_times: Integers  # of the newest episode, in Unix seconds
    # The next two are [3, D]: of today, of yesterday, and a decaying total of the earlier days.
    judged_s: Integers
    doubted_s: Integers  # within the first day of an episode

    def select_columns(self, sources: Integers) -> "Doubts":
        """Return the doubts of the detectors in the columns `sources`. -1 is a new one."""
        arrays: list[Any] = [select_columns(array, sources, 0) for array in self]
        return Doubts(*arrays)

    def clear_columns(self, is_cleared: Booleans) -> "Doubts":
        return self.select_columns(np.where(is_cleared, -1, np.arange(len(is_cleared))))


def create_doubts(width: int) -> Doubts:
    return Doubts(
        np.zeros((*AVERAGES_SHAPE, width), np.float32),
        np.zeros((LAYER_COUNT, WIDTH, width), np.float32),
        np.zeros(width, np.float32),
        np.zeros((2, width), np.float32),
        np.zeros(width, np.bool_),
        *[np.zeros(width, np.int64)] * 2,
        *[np.zeros((3, width), np.int64)] * 2,
    )
