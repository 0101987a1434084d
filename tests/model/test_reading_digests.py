"""The day digests cover every reading that the model reads, and change only with a reading."""

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.model.reading_digests import compute_day_digests, list_digest_days
from splitcast.schema.readings import ReadingBlock
from tests.history.support import DAY_S, HOUR_S, MONDAY, create_parameters
from tests.model.support import generate_flows

DETECTOR_IDS = ("a", "b", "c")


@pytest.mark.parametrize("interval_s", [60, 300, 3600])
@pytest.mark.parametrize("hour", [0, 1, 2, 12, 23])
def test_digests_outlast_the_expiry_of_their_means_and_cover_the_oldest_hour(interval_s, hour):
    parameters = create_parameters(interval_s=interval_s, history_days=2)
    flows = generate_flows(3, 6, interval_s)
    values = {"flow": flows, "speed": (80 + np.sqrt(flows) / 7).astype(np.float32)}
    times, end = MONDAY + interval_s * np.arange(len(flows)), MONDAY + 4 * DAY_S + hour * HOUR_S

    def add_readings(history, start, stop):
        rows = (times >= start) & (times < stop)
        selected = {name: array[rows] for name, array in values.items()}
        history.add_readings(ReadingBlock(times[rows], DETECTOR_IDS, selected))

    def read_digests(history):
        days = list_digest_days(history, end - HOUR_S)
        return dict(zip(days, compute_day_digests(history, days, end - HOUR_S), strict=True))

    running, later, corrected = (History(parameters, DETECTOR_IDS) for _ in range(3))
    add_readings(running, 0, end)
    saved = read_digests(running)
    add_readings(later, 0, end + 5 * HOUR_S)
    for day, digests in read_digests(later).items():
        np.testing.assert_array_equal(digests, saved[day])

    flows[times == end - 2 * DAY_S - HOUR_S, 0] += 1
    add_readings(corrected, 0, end)
    is_changed = [digests != saved[day] for day, digests in read_digests(corrected).items()]
    assert np.any(is_changed, axis=0).tolist() == [True, False, False]
