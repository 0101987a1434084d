"""The day digests cover every reading that the model reads, and change only with a reading."""

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.model.reading_digests import (
    compute_day_digests,
    list_digest_days,
    prepare_day_digests,
)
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


@pytest.mark.parametrize("interval_s", [60, 300, 3600])
@pytest.mark.parametrize("hour", [0, 11, 13, 23])
def test_prepared_digests_equal_those_of_single_days(interval_s, hour):
    parameters = create_parameters(interval_s=interval_s, history_days=9)
    flows = generate_flows(3, 11, interval_s)[: (10 * DAY_S + hour * HOUR_S) // interval_s]
    flows[::7, 1] = np.nan
    values = {"flow": flows, "speed": (80 + np.sqrt(flows) / 7).astype(np.float32)}
    times, history = MONDAY + interval_s * np.arange(len(flows)), History(parameters, DETECTOR_IDS)
    history.add_readings(ReadingBlock(times, DETECTOR_IDS, values))
    for end_time in (times.item(-1) // HOUR_S * HOUR_S - x * HOUR_S for x in (1, 30)):
        history.past_results, days = {}, list_digest_days(history, end_time)
        expected = compute_day_digests(history, days, end_time)
        history.past_results = {}
        prepare_day_digests(history)
        assert len(history.past_results) >= 6
        np.testing.assert_array_equal(compute_day_digests(history, days, end_time), expected)
