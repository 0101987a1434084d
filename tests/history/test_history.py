import numpy as np
import pytest
from numpy.testing import assert_allclose

from splitcast.history.history import History
from splitcast.region.readings import ReadingBlock
from tests.model.support import (
    DAY_S,
    NOON,
    add_flows,
    create_parameters,
    generate_flows,
    read_flows,
)


@pytest.mark.parametrize(
    ("interval_s", "expected"),
    [
        (60, [12, 27, 57]),
        (120, [5.5, 13.5, 28.5]),
        (180, [4, 9, 19]),
        (300, [2, 5, 11]),
        (900, [0, 1, 3]),
        (3600, [0, 0, 0]),
    ],
)
def test_label_is_the_mean_of_the_five_minutes_before_the_horizon(interval_s, expected):
    history = History(create_parameters(interval_s=interval_s), ["a"])
    add_flows(history, NOON + 3600, np.arange(3600 // interval_s))
    labels = history.get_labels(np.array([NOON, NOON + 3600]))
    assert labels[0].tolist() == [expected]
    assert np.isnan(labels[1]).all()
    assert history.read_means(NOON + history.grid.label_ends_s).T.tolist() == [expected]


def test_correction_replaces_a_value_and_nan_does_not():
    history = History(create_parameters(), ["a", "b"])
    add_flows(history, NOON, [[1, 2]])
    flows = np.array([[9, 0, np.nan]], np.float32)
    history.add_readings(ReadingBlock(np.array([NOON - 300]), ("x", "b", "a"), {"flow": flows}))
    assert read_flows(history, NOON - 300, NOON).tolist() == [[1, 0]]
    assert (history.version, history.latest_timestamp) == (2, NOON - 300)


def test_rows_before_the_window_are_dropped():
    history = History(create_parameters(history_days=2), ["a"])
    add_flows(history, NOON, [1, 2])
    add_flows(history, NOON + 2 * DAY_S, [3])
    add_flows(history, NOON, [4, 5])
    values = read_flows(history, NOON - 600, NOON + 3 * DAY_S)
    assert values[np.isfinite(values)].tolist() == [3]


def test_stuck_readings_are_flagged_and_excluded_until_corrected():
    history = History(create_parameters(), "ab")
    flows = generate_flows(2)
    add_flows(history, NOON, flows)
    add_flows(history, NOON, [[42, np.nan]] * 24)
    origins = np.array([NOON - 3600])
    assert history.get_detector_flags(NOON) == {"stuck": ["a"]}
    assert np.isnan(history.get_labels(origins)[0, 0]).all()
    assert history.read_window(origins).has_label[:, 0].tolist() == [[False, True]] * 3
    assert history.read_window(origins).validity.sum(axis=0).tolist() == [[0, 12]]
    add_flows(history, NOON, flows[-24:])
    assert history.get_detector_flags(NOON) == {}
    assert history.read_window(origins).has_label.all()


@pytest.mark.parametrize("interval_s", [60, 300, 900])
@pytest.mark.parametrize(("mean", "is_stuck"), [(0.3, False), (100, True)])
def test_zeros_are_labels_unless_traffic_is_expected(interval_s, mean, is_stuck):
    history = History(create_parameters(interval_s=interval_s), "a")
    add_flows(history, NOON, generate_flows(1, interval_s=interval_s, mean=mean))
    add_flows(history, NOON, [0] * (7200 // interval_s))
    assert history.get_detector_flags(NOON) == ({"stuck": ["a"]} if is_stuck else {})
    window = history.read_window(np.array([NOON - 3600]))
    assert window.has_label.ravel().tolist() == [not is_stuck] * 3
    assert window.validity.ravel().tolist() == [not is_stuck] * 12


def test_days_stuck_at_zero_stay_out_of_the_profile():
    flows = generate_flows(1).repeat(2, axis=1)
    flows[-3 * 288 : -288] = [0, np.nan]
    history = History(create_parameters(), "ab")
    add_flows(history, NOON, flows)
    profile = history.read_window(np.array([NOON - 7200])).profile
    assert_allclose(profile[..., 0], profile[..., 1], rtol=1e-5)


def test_zeros_of_a_daily_closure_are_real():
    flows = generate_flows(1)
    flows.reshape(7, 288)[:, -48:] = 0
    history = History(create_parameters(), "a")
    add_flows(history, NOON, flows)
    window = history.read_window(NOON - 300 * np.arange(12, 60))
    assert window.has_label.all()
    assert window.profile[0, 12, 0] == 0


@pytest.mark.parametrize("interval_s", [60, 300, 900])
def test_live_feed_across_midnight_gives_the_window_of_an_import(interval_s):
    flows = generate_flows(3, day_count=4, interval_s=interval_s)
    start = NOON + 11 * 3600
    live = History(create_parameters(interval_s=interval_s), "abc")
    add_flows(live, start, flows)
    for row in range(6 * 3600 // interval_s):
        origin = start + (row + 1) * interval_s
        add_flows(live, origin, flows[row : row + 1])
        actual = live.read_live_window(origin).window
        if origin % 3600 == 900:
            imported = History(live.parameters, "abc")
            add_flows(imported, origin, np.concatenate([flows, flows[: row + 1]]))
            expected = imported.read_live_window(origin).window
            for name in ("values", "profile", "analogs", "trends"):
                assert_allclose(getattr(actual, name), getattr(expected, name), atol=3, rtol=0.02)
            assert_allclose(actual.trends, expected.trends, atol=1e-3)


def test_new_and_silent_detectors_are_flagged():
    history = History(create_parameters(), "abc")
    flows = generate_flows(3)
    flows[:-100, 0] = flows[-4:, 1] = np.nan
    add_flows(history, NOON, flows)
    assert history.get_detector_flags(NOON) == {"warming_up": ["a"], "stale": ["b"]}
