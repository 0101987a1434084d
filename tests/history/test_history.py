import numpy as np
import pytest
from numpy.testing import assert_allclose

from splitcast.history import ring as ring_module
from splitcast.history.baselines import predict_profile
from splitcast.history.history import History
from splitcast.schema.readings import ReadingBlock
from tests.history.support import get_labels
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
    labels = get_labels(history, np.array([NOON, NOON + 3600]))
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


@pytest.mark.parametrize("interval_s", [60, 300, 900])
@pytest.mark.parametrize(("mean", "is_stuck"), [(0.1, False), (100, True)])
def test_zeros_are_usable_unless_traffic_is_expected(interval_s, mean, is_stuck):
    history = History(create_parameters(interval_s=interval_s), "a")
    add_flows(history, NOON, generate_flows(1, interval_s=interval_s, mean=mean))
    add_flows(history, NOON, [0] * (7200 // interval_s))
    assert history.get_detector_flags(NOON) == (
        {"stuck": ["a"], "undecided": ["a"]} if is_stuck else {}
    )
    means = history.read_means(NOON - 900 * np.arange(8))
    assert np.isnan(means).ravel().tolist() == [is_stuck] * 8


def test_days_stuck_at_zero_stay_out_of_the_profile():
    flows = generate_flows(1).repeat(2, axis=1)
    flows[-3 * 288 : -288] = [0, np.nan]
    history = History(create_parameters(), "ab")
    add_flows(history, NOON, flows)
    assert_allclose(*predict_profile(history, NOON - 7200), rtol=1e-5)


def test_covariates_are_masked_with_the_target_and_above_their_range():
    history = History(create_parameters(), "ab")
    add_flows(history, NOON, generate_flows(2))
    assert not history.has_quantity("speed")
    values = {"flow": [[150, 9999], [150, 150]], "speed": [[97.3, 90], [255, 80]]}
    values = {name: np.array(item, np.float32) for name, item in values.items()}
    history.add_readings(ReadingBlock(NOON + np.array([0, 300]), ("a", "b"), values))
    speeds = history.read_means(NOON + np.array([300, 600]), "speed")
    assert_allclose(speeds, [[97.3, np.nan], [np.nan, 80]], atol=0.05)


def test_new_and_silent_detectors_are_flagged():
    history = History(create_parameters(), "abc")
    flows = generate_flows(3)
    flows[:-100, 0] = flows[-4:, 1] = np.nan
    add_flows(history, NOON, flows)
    assert history.get_detector_flags(NOON) == {"warming_up": ["a"], "stale": ["b"]}


@pytest.mark.parametrize("ids", [("s/b",), ("b",), ("s/b", "s/a"), ("b", "unknown")])
def test_block_of_other_columns_is_aligned_in_a_history_with_aliases(ids):
    history = History(create_parameters(), ("s/a", "s/b"), aliases={"a": "s/a", "b": "s/b"})
    flows = np.float32([[7, np.nan][: len(ids)]])
    history.add_readings(ReadingBlock(np.array([NOON - 300]), ids, {"flow": flows}))
    assert_allclose(history.read_means(np.array([NOON])), [[np.nan, 7]])


@pytest.mark.parametrize("target", ["speed", "occupancy"])
def test_large_flow_beside_another_target_is_kept_unless_it_is_an_error_code(target):
    history = History(create_parameters(target=target), "abcde")
    values = {"flow": np.float32([[500, 8000, 4095, 65535, 1e9]]), target: np.ones((1, 5), "f4")}
    history.add_readings(ReadingBlock(np.array([NOON - 300]), history.detector_ids, values))
    assert_allclose(history.read_means(np.array([NOON]), "flow"), [[500, 8000, *3 * [np.nan]]])


@pytest.mark.parametrize("denominator", [0, 1])
def test_ring_finds_the_last_row_of_each_column_across_its_wrap(monkeypatch, denominator):
    monkeypatch.setattr(ring_module, "SEARCHED_ROW_COUNT", 7)
    ring, values = ring_module.Ring(40, 5, np.float32, denominator=denominator), np.zeros((40, 5))
    values[np.arange(40)[:, None] > [39, 20, 2, -1, 30]] = np.nan
    ring.advance_to(129)
    ring.write_rows(range(90, 130), values)
    assert ring.find_last_rows(range(91, 125), np.arange(4)).tolist() == [124, 110, 92, -1]
