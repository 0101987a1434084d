import json
from dataclasses import replace

import numpy as np
import pytest

from splitcast.evaluation.backtest import generate_forecasts, load_inputs
from splitcast.evaluation.baselines import predict_baselines
from splitcast.evaluation.cases import Backtest, split_case
from splitcast.evaluation.feeds import Feed
from splitcast.evaluation.forecasts import Forecasts
from splitcast.evaluation.input_faults import corrupt_readings
from splitcast.evaluation.schedule import build_schedule
from splitcast.evaluation.scores import build_labels
from tests.support.backtest import create_inputs, write_inputs
from tests.support.cluster import run_command


def create_backtest(directory, seed=0, day_count=200):
    manifest, dataset = load_inputs(
        directory, write_inputs(directory, hours=24 * day_count), seed=seed
    )
    return Backtest(manifest, dataset, build_schedule(dataset.row_count))


@pytest.mark.parametrize("case", ["faulty", "corrupt", "distorted"])
def test_faults_follow_the_seed_and_leave_the_labels_true(tmp_path, case):
    clean = create_backtest(tmp_path)
    true_values = clean.dataset.target_values.copy()
    first, repeated, other = (
        split_case(backtest, case)[0] for backtest in (clean, clean, create_backtest(tmp_path, 1))
    )
    np.testing.assert_array_equal(clean.dataset.target_values, true_values)
    np.testing.assert_array_equal(first.dataset.target_values, repeated.dataset.target_values)
    assert not np.array_equal(first.dataset.target_values, other.dataset.target_values, True)
    changed_share = (first.dataset.target_values != true_values).mean()
    assert changed_share == pytest.approx(0.40 if case == "faulty" else 0.10, rel=0.12)

    labels = clean.select_sites("a").compute_labels(clean.schedule.scored_rows)
    totals = build_labels(first)["a"].score_forecasts(Forecasts(labels[:, None].repeat(3, 1)))
    assert totals["all"].compute_mae().tolist() == [0, 0, 0]


def test_dead_slice_has_the_detectors_whose_readings_no_control_gets(tmp_path):
    [backtest] = split_case(create_backtest(tmp_path), "faulty")
    is_dead = build_labels(backtest)["b"].masks["dead"][..., 0]
    inputs = backtest.select_sites("b").remove_masked_readings()
    newest = inputs.target_values[np.array(backtest.schedule.scored_rows) - 1]
    assert is_dead.any() and np.isnan(newest[is_dead]).all()
    assert np.isfinite(newest[~is_dead]).mean() > 0.8


def test_dead_detectors_send_nothing_or_0_or_a_constant_or_drop_out_daily(tmp_path):
    [backtest] = split_case(create_backtest(tmp_path), "faulty")
    # [day, row of the day, detector]
    values, is_dead = (
        x.reshape(200, 96, 6) for x in (backtest.dataset.target_values, backtest.dead_cells)
    )
    highest, lowest = np.fmax.reduce(values, axis=1), np.fmin.reduce(values, axis=1)
    is_dead_day = is_dead.all(axis=1)
    for is_kind in (np.isnan(highest), highest == 0, (highest == lowest) & (lowest > 0)):
        assert (is_kind & is_dead_day).sum() > 30
    has_dropout = (lowest == 0) & ~is_dead_day
    assert (has_dropout[:-2] & has_dropout[1:-1] & has_dropout[2:]).sum() > 10


def test_recorded_zeros_of_a_dead_detector_are_reported_and_not_scored(tmp_path):
    reports, path = [], write_inputs(tmp_path, hours=24 * 10)
    arrays = dict(np.load(path))
    arguments = "--topology", tmp_path, "--readings", path, "--variants", "profile,persistence"
    for value in (np.nan, 0):
        arrays["flow"][5 * 96 :, 1] = value
        np.savez(path, **arrays)
        reports.append(json.loads(run_command("evaluate", *arguments, "--json").stdout))
    assert [report["masked_readings"] for report in reports] == [{}, {"a1": 2 * 96}]
    assert reports[0]["variants"] == reports[1]["variants"]
    assert "192 masked readings" in run_command("evaluate", *arguments).stdout


def test_swap_exchanges_unlinked_detectors_of_one_site(tmp_path):
    manifest, dataset = create_inputs(tmp_path, hours=24 * 20)
    columns = np.broadcast_to(np.arange(6, dtype=np.float32), dataset.target_values.shape)
    swapped = corrupt_readings(manifest, replace(dataset, values={"flow": columns}), ["swap"])
    sources = [set(column.tolist()) for column in swapped.target_values.T]
    assert sources == [{0, 2}, {1}, {0, 2}, {3, 5}, {4}, {3, 5}]


def test_late_readings_reach_neither_the_history_nor_a_control(tmp_path):
    _, dataset = create_inputs(tmp_path)
    late = replace(dataset, delay_rows={"a0": 2, "a1": 2, "a2": 2})
    feed = Feed(late.select_detectors(("a0", "a1", "a2")))
    for origin_row in (1, 3, 50, 51):
        history = feed.advance_to(origin_row)
    assert history.latest_timestamp == dataset.get_time(48)
    persistence = predict_baselines(late, range(150, 151))["persistence"].values[0, 0, :, 0]
    expected = [*dataset.target_values[147, :3], *dataset.target_values[149, 3:]]
    np.testing.assert_allclose(persistence, expected)


def test_command_reports_the_dead_slice(tmp_path):
    path = write_inputs(tmp_path, interval_s=300, hours=36)
    arguments = "--topology", tmp_path, "--readings", path, "--case", "faulty", "--seed", 3
    options = "--variants", "joint,local,pooled", "--initial-updates", 20, "--updates-per-hour", 1
    report = json.loads(run_command("evaluate", *arguments, *options, "--json").stdout)
    assert report["settings"]["case"] == "faulty"
    assert all(min(slices["dead"]) > 0 for slices in report["variants"].values())
    assert "dead" in report["gains"]["joint_vs_local"]
    assert all(min(slices["dead"]) > 0 for slices in report["coverage"].values())


@pytest.mark.parametrize("variant", ["trees", "shared_trees"])
def test_trees_are_not_fitted_on_late_readings(tmp_path, variant):
    pytest.importorskip("lightgbm")
    backtest = create_backtest(tmp_path, day_count=3)
    late = replace(backtest.dataset, delay_rows=dict.fromkeys(backtest.dataset.detector_ids, 2))
    changed = late.target_values.copy()
    changed[backtest.schedule.scored_rows.start - 2 :] *= 3
    first_forecasts = [
        {
            site_id: forecasts.values[0].tolist()
            for _, site_id, forecasts in generate_forecasts(
                [replace(backtest, dataset=dataset)], [variant], core_count=1
            )
        }
        for dataset in (late, replace(late, values={"flow": changed}))
    ]
    assert first_forecasts[0] == first_forecasts[1]
