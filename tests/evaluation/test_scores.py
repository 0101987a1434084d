import numpy as np
import pytest

from splitcast.errors import InputError
from splitcast.evaluation.scores import LabelSet
from tests.support.backtest import create_inputs

ROWS = range(92, 192)


def test_each_slice_selects_its_labels_and_condition(tmp_path):
    manifest, dataset = create_inputs(tmp_path)
    dataset.target_values[:] = 0
    labels = LabelSet(manifest, dataset, ROWS)
    extrapolation = np.zeros((100, 3, 3), np.float32)
    extrapolation[:50, 0] = np.arange(50, 0, -1)[:, None]
    labels.mark_sudden_changes({"a": extrapolation, "b": np.zeros_like(extrapolation)})
    predictions = np.ones((100, 3, 3, 3)) * np.outer([1, 10, 100], [1, 2, 6])[..., None]
    totals = labels.score_site("a", predictions)
    assert {name: item.compute_mae()[0] for name, item in totals.items()} == {
        "all": 3,
        "boundary": 6,
        "sudden_change": 1,
        "feed_late": 30,
        "feed_outage": 300,
        "not_repeated": 3,
    }
    assert totals["sudden_change"].label_counts[:, 0].sum() == 0.05 * 600


def test_copies_of_the_previous_week_are_excluded_from_not_repeated(tmp_path):
    manifest, dataset = create_inputs(tmp_path, hours=8 * 24)
    dataset.target_values[:] = np.arange(8 * 96)[:, None]
    dataset.target_values[:, 0] %= 7 * 96
    totals = LabelSet(manifest, dataset, range(700, 750)).score_site("a", np.zeros((50, 3, 3, 3)))
    assert [totals[name].label_counts[:, 0].sum() for name in ("all", "not_repeated")] == [150, 100]


def test_span_without_readings_is_rejected(tmp_path):
    manifest, dataset = create_inputs(tmp_path)
    dataset.target_values[ROWS.start :] = np.nan
    with pytest.raises(InputError, match="scored span has no flow readings"):
        LabelSet(manifest, dataset, ROWS)
