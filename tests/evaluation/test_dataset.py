from dataclasses import replace

import numpy as np
import pytest

from splitcast.errors import InputError
from splitcast.evaluation.dataset import build_dataset
from splitcast.evaluation.feeds import create_feeds
from splitcast.schema.readings import ReadingBlock
from tests.history.support import get_labels
from tests.support.backtest import START, create_inputs


@pytest.mark.parametrize(
    ("interval_s", "expected"), [(60, [12, 27, 57]), (300, [2, 5, 11]), (900, [0, 1, 3])]
)
def test_label_is_the_five_minute_mean_that_ends_at_the_horizon(tmp_path, interval_s, expected):
    _, dataset = create_inputs(tmp_path, interval_s=interval_s)
    dataset.target_values[:] = np.arange(dataset.row_count)[:, None]
    labels = dataset.compute_labels(range(100))
    assert labels[0, 0].tolist() == expected
    assert np.nanmax(labels) < 100


@pytest.mark.parametrize("interval_s", [60, 300, 450, 900])
def test_labels_agree_with_the_history_despite_missing_readings(tmp_path, interval_s):
    _, dataset = create_inputs(tmp_path, interval_s=interval_s)
    dataset.target_values[::3, 1] = np.nan
    history = create_feeds(dataset)[0].advance_to(dataset.row_count)
    expected = get_labels(history, START + interval_s * np.arange(50))
    np.testing.assert_allclose(dataset.compute_labels(range(150))[:50], expected, rtol=1e-6)


def test_late_feeds_withhold_ten_minutes_and_six_hours(tmp_path):
    _, dataset = create_inputs(tmp_path, interval_s=300)
    latest = [feed.advance_to(200).latest_timestamp for feed in create_feeds(dataset)]
    assert [dataset.get_time(199) - timestamp for timestamp in latest] == [0, 600, 21_600]


def test_gaps_and_absent_detectors_become_nan_and_zeros_stay(tmp_path):
    manifest, _ = create_inputs(tmp_path)
    flow = np.tile(np.float32([0, 7, 9]), (20, 1))
    block = ReadingBlock(START + 1800 * np.arange(20), ("b1", "a0", "other"), {"flow": flow})
    values = build_dataset(manifest, block).target_values
    np.testing.assert_array_equal(values[2], [7, np.nan, np.nan, np.nan, 0, np.nan])
    assert values.shape == (39, 6) and np.isnan(values[1::2]).all()


def test_unusable_readings_are_rejected_with_the_cause(tmp_path):
    manifest, dataset = create_inputs(tmp_path)
    block = dataset.get_block(0, dataset.row_count)
    for message, unusable in {
        r"--target to one of \['speed'\]": replace(block, values={"speed": block.values["flow"]}),
        "no detector of the topology": replace(block, detector_ids=tuple("uvwxyz")),
        "cover 2.0 hours": dataset.get_block(0, 8),
        "first and last timestamps": replace(block, timestamps=np.r_[0, block.timestamps[1:]]),
    }.items():
        with pytest.raises(InputError, match=message):
            build_dataset(manifest, unusable)
