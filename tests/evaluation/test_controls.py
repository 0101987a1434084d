import numpy as np
import pytest

from splitcast.evaluation.backtest import generate_forecasts, run_backtest
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.feeds import count_hidden_rows
from splitcast.evaluation.schedule import BacktestSchedule
from tests.support.backtest import create_inputs

ROWS = range(700, 768)
CONTROLS = ["trees", "shared_trees", "profile", "persistence"]


@pytest.fixture
def backtest(tmp_path):
    return Backtest(
        *create_inputs(tmp_path, hours=8 * 24), BacktestSchedule(700, ROWS), member_ids=("b",)
    )


def predict_controls(backtest):
    return {name: item.values for name, _, item in generate_forecasts([backtest], CONTROLS)}


def test_no_control_reads_a_hidden_or_future_reading(backtest):
    original = predict_controls(backtest)
    backtest.dataset.target_values[720:, 3:] += 25
    changed = predict_controls(backtest)
    np.testing.assert_array_equal(changed.pop("profile"), original["profile"])
    expected = [721 + row_count for row_count in count_hidden_rows(backtest.dataset)]
    for name, values in changed.items():
        differs = (values != original[name]).any(axis=(2, 3))
        assert [ROWS[index] for index in differs.argmax(axis=0)] == expected, name


def test_only_shared_trees_learn_from_the_upstream_site(backtest):
    scores = run_backtest(backtest, CONTROLS)
    mae = {name: scores.sum_sites(name, "all").compute_mae()[1] for name in CONTROLS}
    assert mae["shared_trees"] < 0.7 * mae["trees"] < 0.7 * mae["persistence"]


def test_trees_forecast_a_member_from_its_first_reading(backtest):
    backtest.dataset.target_values[:750, 3:] = np.nan
    scores = run_backtest(backtest, ["trees", "persistence"])
    trees, persistence = (scores.sum_sites(name, "all").compute_mae() for name in scores.totals)
    assert trees.mean() < 1.2 * persistence.mean()
