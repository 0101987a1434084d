import numpy as np
import pytest

from splitcast.errors import InputError
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.forecasts import Forecasts
from splitcast.evaluation.report import build_report
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.evaluation.scores import CONGESTION_SLICES, Scorer, build_labels
from tests.support.backtest import create_inputs

ROWS = range(92, 192)
ONES = np.ones((100, 3, 3, 3))


def create_backtest(directory, rows=ROWS, **options):
    return Backtest(*create_inputs(directory, **options), BacktestSchedule(rows.start, rows))


def test_each_slice_selects_its_labels_and_condition(tmp_path):
    backtest = create_backtest(tmp_path)
    backtest.dataset.target_values[:] = 0
    backtest.dataset.target_values[150, 0] = 2  # as far from its forecast of 1 as the zeros are
    values = ONES * np.outer([1, 10, 100], [1, 2, 6])[..., None]
    totals = build_labels(backtest)["a"].score_forecasts(Forecasts(values))
    assert {name: item.compute_mae()[0] for name, item in totals.items()} == {
        **dict.fromkeys(CONGESTION_SLICES, pytest.approx(np.nan, nan_ok=True)),
        "all": 3,
        "boundary": 6,
        "sudden_change": 1,
        "feed_late": pytest.approx(30, abs=0.01),
        "feed_outage": pytest.approx(300, abs=0.01),
        "not_repeated": 3,
    }


def test_sudden_changes_are_a_twentieth_of_the_region(tmp_path):
    labels = build_labels(create_backtest(tmp_path)).values()
    assert sum(site.masks["sudden_change"][..., 0].sum() for site in labels) == 0.05 * 600


@pytest.mark.parametrize(("omits_repeated", "expected"), [(False, [150, 100]), (True, [100, 100])])
def test_copies_of_the_previous_week_are_omitted(tmp_path, omits_repeated, expected):
    backtest = create_backtest(tmp_path, range(700, 750), hours=8 * 24)
    backtest.dataset.target_values[:] = np.arange(8 * 96)[:, None]
    backtest.dataset.target_values[:, 0] %= 7 * 96
    totals = build_labels(backtest, omits_repeated)["a"].score_forecasts(Forecasts(ONES[:50]))
    assert [totals[name].label_counts[:, 0].sum() for name in ("all", "not_repeated")] == expected


def test_a_new_member_is_scored_from_the_origin_after_its_first_reading(tmp_path):
    backtest = create_backtest(tmp_path)
    backtest.dataset.target_values[:150, :3] = np.nan
    totals = build_labels(backtest)["a"].score_forecasts(Forecasts(ONES))
    assert totals["all"].label_counts.sum(axis=0).tolist() == [3 * 41, 3 * 40, 3 * 38]


def test_a_withheld_forecast_keeps_its_label(tmp_path):
    backtest = create_backtest(tmp_path)
    backtest.dataset.target_values[:] = 7
    totals = build_labels(backtest)["a"].score_forecasts(Forecasts(ONES * np.nan))
    assert totals["all"].compute_mae().tolist() == [7, 7, 7]


def test_report_has_coverage_speed_and_the_best_local_control(tmp_path):
    backtest = create_backtest(tmp_path)
    backtest.dataset.target_values[:] = [10, 10, 20] * 2
    backtest.dataset.values["speed"] = np.full_like(backtest.dataset.target_values, 80)
    labels = ONES * np.array([10, 10, 20])[:, None]
    forecasts = {
        "joint": Forecasts(labels + 1, lower=10 * ONES, upper=15 * ONES, speed=77 * ONES),
        "local": Forecasts(labels + 7),
        "trees": Forecasts(labels - 3),
    }
    scorer = Scorer([backtest], list(forecasts))
    for variant, item in forecasts.items():
        for site_id in "ab":
            scorer.add_forecasts(variant, site_id, item)
    report = build_report(scorer.scores)
    assert report["coverage"]["joint"]["feed_outage"] == pytest.approx([2 / 3] * 3)
    assert report["speed_mae"] == {"joint": [3, 3, 3]}
    assert report["best_local"]["all"] == "local_mean"
    assert report["gains"]["joint_vs_best_local"]["all"].interval == [50, 50]


def test_span_without_readings_is_rejected(tmp_path):
    backtest = create_backtest(tmp_path)
    backtest.dataset.target_values[ROWS.start :] = np.nan
    with pytest.raises(InputError, match="scored span has no flow readings"):
        Scorer([backtest], ["joint"])
