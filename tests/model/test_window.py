from dataclasses import fields

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.samples import SampleReader
from splitcast.model.window import TRAINING_LAGS, read_window
from tests.model.support import (
    DAY_S,
    NOON,
    LockstepRegion,
    add_flows,
    create_manifest,
    generate_flows,
)

MANIFEST = create_manifest({"a": 3}, history_days=21, time_zone="Europe/Berlin")


def create_reader(flows, end=NOON):
    history = History(MANIFEST.parameters, MANIFEST.sites["a"].detectors)
    add_flows(history, end, flows)
    return SampleReader(history)


def read_inputs(reader, origin, hidden_s=0, hides_dead=False):
    arrays = np.array([hidden_s]), np.array([hides_dead])
    return reader.read_training_inputs(np.array([origin]), "flow", *arrays)


@pytest.mark.parametrize("hidden_s", [0, 600, 6 * 3600])
def test_inputs_equal_those_of_a_site_that_never_had_the_hidden_and_later_readings(hidden_s):
    flows = generate_flows(3, 9)
    complete = create_reader(flows, NOON + DAY_S)
    interrupted = create_reader(flows[: -(DAY_S + hidden_s) // 300], NOON - hidden_s)
    interrupted.get_levels = complete.get_levels
    actual, _ = read_inputs(complete, NOON, hidden_s)
    expected, _ = read_inputs(interrupted, NOON)
    assert actual.has_label.all() and not expected.has_label.any()
    for name in {field.name for field in fields(actual)} - {"targets", "has_label", "is_congested"}:
        assert_allclose(getattr(actual, name), getattr(expected, name), atol=1e-4, err_msg=name)


def test_only_the_online_member_lacks_a_dead_detector_in_rows_before_its_failure():
    flows, origin = generate_flows(3, 9), NOON - 2 * DAY_S
    flows[-12:, 1] = flows[-4:, 2] = np.nan  # the last detector is only late
    reader = create_reader(flows)
    expected, unchanged = read_inputs(reader, origin)
    sent, trained = read_inputs(reader, origin, hides_dead=True)
    assert unchanged is expected
    for name in {field.name for field in fields(sent)} - {"day_features", "day_values"}:
        assert_array_equal(getattr(sent, name), getattr(expected, name), name)
    assert sent.day_features.size == sent.day_values.size == 0
    assert_array_equal(trained.day_values[..., ::2], expected.day_values[..., ::2])
    assert (trained.day_features[..., 1] != expected.day_features[..., 1]).any()
    assert trained.has_reading[0].any(axis=0).tolist() == [True, False, True]
    assert_array_equal(trained.features[..., ::2], expected.features[..., ::2])
    assert trained.has_label.all()
    labels, expected_labels = (x.profile + x.unit * x.targets for x in (trained, expected))
    assert_allclose(labels, expected_labels, rtol=1e-4)


def test_hiding_dead_detectors_changes_the_training_but_no_sent_embedding():
    batches = []
    for fraction in (0, 1):
        region = LockstepRegion({"a": 9, "b": 9}, ModelConfig(dead_fraction=fraction))
        flows = generate_flows(9)
        flows[-12:, 4] = np.nan
        add_flows(region.clear_history("a"), NOON, flows)
        batches.append([region.encode_batch("a", step) for step in range(8)])
    embeddings = np.array([[batch.embeddings for batch in item] for item in batches])
    assert embeddings.any()
    assert_array_equal(*embeddings)
    units = np.array([[batch.samples.blocks[0].units for batch in item] for item in batches])
    is_changed = (units[0] != units[1]).reshape(-1, 9).any(axis=0)
    assert np.flatnonzero(is_changed).tolist() == [4]


def test_earlier_days_have_the_same_local_time_across_a_clock_change():
    end = 1_711_965_600  # 2024-04-01T12:00+02:00, the day after the change
    flows = generate_flows(3, 5)
    window = read_window(create_reader(flows, end), "flow", np.array([end]), TRAINING_LAGS)
    assert_array_equal(window.days[0, 0, :2], flows[[-1 - 288, -1 - 2 * 288 + 12]])


def test_columns_before_a_clock_change_have_the_same_local_time_on_earlier_days():
    end = 1_711_847_100  # 2024-03-31T03:05+02:00, one bin after the change
    flows = generate_flows(3, 5)
    window = read_window(create_reader(flows, end), "flow", np.array([end]), TRAINING_LAGS)
    assert_array_equal(window.days[0, :2, 0], flows[[-1 - 288 + 12, -2 - 288]])


def test_labels_that_copy_the_previous_week_are_not_trained_on():
    flows = generate_flows(3, 9)
    flows[-20:, 0] = flows[-20 - 7 * 288 : -7 * 288, 0]
    inputs, _ = read_inputs(create_reader(flows), NOON - 3600)
    assert inputs.has_label[0].tolist() == [[False, True, True]] * 3


def test_one_corrupt_day_does_not_move_the_profile():
    readers = [create_reader(generate_flows(3, 15)) for _ in range(2)]
    read_means = readers[1].read_means

    def read_corrupt_means(end_times, quantity=None):
        is_corrupt = np.abs(end_times - (NOON - 7 * DAY_S)) <= 2 * 3600
        return read_means(end_times, quantity) * np.float32(1 + 59 * is_corrupt)[..., None]

    readers[1].read_means = read_corrupt_means  # as if screening had missed it
    clean, corrupt = (reader.read_live_inputs(NOON, "flow").profile for reader in readers)
    assert_allclose(corrupt, clean, rtol=0.08)


def test_feed_that_covers_part_of_each_day_has_a_profile_up_to_the_gap():
    flows = generate_flows(3, 14)
    flows[np.arange(len(flows)) % 288 >= 100] = np.nan
    origin = NOON - DAY_S + 300 * 96
    inputs = create_reader(flows).read_live_inputs(origin, "flow")
    assert_allclose(inputs.profile[0, 0], flows[98:-288:288].mean(axis=0), rtol=0.1)
