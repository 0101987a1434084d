"""The flags do not depend on how the readings are divided into writes."""

import numpy as np

from tests.history.support import HOUR_S
from tests.history.test_faults import INTERVAL_S, NOON, Corridor


def test_gap_after_an_excess_counts_as_no_high_reading():
    flags, end = [], NOON + 3 * HOUR_S
    for step_s in (INTERVAL_S, end - NOON):
        corridor = Corridor(end, detector_count=8)
        corridor.flow[corridor.select_rows(NOON), 2:6] = 0
        corridor.flow[corridor.select_rows(NOON + HOUR_S), 3] = np.nan
        corridor.flow[corridor.select_rows(NOON + HOUR_S, NOON + HOUR_S + INTERVAL_S), 3] = 5001
        corridor.flow[-1, 3] = 5002
        corridor.advance_to(NOON)
        flags.append([corridor.advance_to(x) for x in range(NOON + step_s, end + 1, step_s)][-1])
    assert flags[0] == flags[1]
