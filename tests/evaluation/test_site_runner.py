from itertools import islice

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.evaluation.backtest import Backtest, plan_jobs
from splitcast.evaluation.feeds import Feed
from splitcast.evaluation.parallel import run_jobs
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.evaluation.site_runner import BacktestSite, RunOptions, generate_pauses
from tests.support.backtest import create_inputs

SCHEDULE = BacktestSchedule(
    150, scored_rows=range(150, 190), initial_updates=20, updates_per_hour=8
)
UPDATE_COUNT = 20 + 39 * 2


@pytest.fixture
def inputs(tmp_path):
    return create_inputs(tmp_path)


def run_sites(manifest, dataset, schedule=SCHEDULE, core_count=1, **options):
    jobs = plan_jobs("run", Backtest(manifest, dataset, schedule), RunOptions(**options))
    return {name: result for _, name, result in run_jobs(jobs, lambda fraction: None, core_count)}


def test_predictions_are_identical_for_any_core_count(inputs):
    serial, parallel = run_sites(*inputs), run_sites(*inputs, core_count=2)
    for site_id, result in serial.items():
        np.testing.assert_array_equal(result.served.values, parallel[site_id].served.values)
        assert (result.update_count, result.gradient_count) == (UPDATE_COUNT, UPDATE_COUNT - 3)


def test_a_reading_changes_no_forecast_before_its_interval_ends(tmp_path):
    manifest, dataset = create_inputs(tmp_path, hours=16 * 24)
    schedule = BacktestSchedule(1450, range(1450, 1490), initial_updates=20, updates_per_hour=8)
    original = run_sites(manifest, dataset, schedule)
    dataset.target_values[1470:, :3] += 25
    for site_id, changed in run_sites(manifest, dataset, schedule).items():
        differs = (changed.served.values != original[site_id].served.values).any(axis=(1, 2, 3))
        assert schedule.scored_rows[differs.argmax()] == 1471


def test_isolated_site_is_independent_of_its_neighbor(inputs):
    manifest, dataset = inputs
    original = run_sites(manifest, dataset, is_isolated=True)["b"]
    dataset.target_values[:, :3] = dataset.target_values[::-1, :3]
    changed = run_sites(manifest, dataset, is_isolated=True)["b"]
    np.testing.assert_array_equal(changed.served.values, original.served.values)
    assert changed.update_count == UPDATE_COUNT


def test_a_new_member_runs_no_step_before_its_first_reading(inputs):
    manifest, dataset = inputs
    dataset.target_values[:170, 3:] = np.nan
    results = run_sites(manifest, dataset)
    assert (results["a"].update_count, results["b"].update_count) == (UPDATE_COUNT, 19 * 2)
    assert 0 < results["b"].gradient_count < 19 * 2


def test_a_live_region_follows_the_simulated_wall_clock(inputs):
    manifest, dataset = inputs
    live = replace(manifest, parameters=replace(manifest.parameters, replay=False))
    result = run_sites(live, dataset, scores_fallback=True)["b"]
    assert (result.update_count, result.gradient_count) == (UPDATE_COUNT, UPDATE_COUNT - 3)
    assert (result.served.values != result.fallback.values).any(axis=(1, 2, 3)).all()


def test_options_remove_gradients_or_updates(inputs):
    assert run_sites(*inputs, returns_gradients=False)["a"].gradient_count == 0
    assert run_sites(*inputs, is_frozen=True)["a"].update_count == SCHEDULE.initial_updates
    paused_count = sum(islice(generate_pauses(0, "a", 0.4), UPDATE_COUNT))
    assert paused_count > 0
    assert run_sites(*inputs, failure_rate=0.4)["a"].update_count == UPDATE_COUNT - paused_count


def test_scored_prediction_is_the_forecast_that_the_engine_serves(inputs):
    manifest, dataset = inputs
    sites = {}
    for name, entry in manifest.sites.items():
        history = Feed(dataset.select_detectors(entry.detectors)).advance_to(150)
        sites[name] = BacktestSite(manifest, name, history, RunOptions())
    engine, modes = sites["b"].engine, []
    for round_index in range(30):
        round_a, round_b = sites["a"].run_round(round_index >= 20), sites["b"].run_round(False)
        sent_by_a, sent_by_b = next(round_a), next(round_b)
        for generator, sender, sent in [(round_a, "b", sent_by_b), (round_b, "a", sent_by_a)]:
            with pytest.raises(StopIteration):
                generator.send({sender: b"".join(sent.values())})
        forecast = engine.publisher.get_forecast(engine.checkpoint.region_time, 0)
        prediction = sites["b"].predict_conditions([engine.history], dataset.get_time(150))
        np.testing.assert_array_equal(prediction[0].values[0], forecast.values)
        modes.append(forecast.mode)
    assert (modes[19], modes[29]) == ("joint", "local_only")
