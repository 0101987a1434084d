"""Cores are those that serving leaves to 400 sites, scaled to SITE_COUNT."""

import numpy as np

from splitcast.simulation.overload.simulator import OverloadSimulator, SiteFigures

SITE_COUNT = 24
AMPLE_CORES, SHORT_CORES, STARVED_CORES = (cores * SITE_COUNT / 400 for cores in (6.1, 2.7, 0.5))


def start_region(machine_count=1):
    simulator = OverloadSimulator(SITE_COUNT, machine_count)
    simulator.run_phase(6, [1.0] * machine_count)
    return simulator


def run_phase(simulator, duration_s, *free_cores):
    return SiteFigures(*np.array(simulator.run_phase(duration_s, free_cores)).T)


def assert_service_level(figures):
    assert figures.update_share.min() >= 0.95
    assert figures.neighbor_share.mean() >= 0.97
    assert figures.gradient_share.mean() >= 0.9


def test_enough_cores_hold_the_service_level_through_the_posts():
    assert_service_level(run_phase(start_region(), 60, AMPLE_CORES))


def test_short_cores_slow_training_and_keep_forecasts_joint_between_the_posts():
    simulator = start_region()
    run_phase(simulator, 21, SHORT_CORES)
    figures = run_phase(simulator, 45, SHORT_CORES)
    assert figures.neighbor_share.mean() >= 0.97
    assert figures.update_share.min() >= 0.25 and figures.update_share.max() < 0.9
    assert np.average(figures.gradient_share, weights=figures.update_share) >= 0.8


def test_starvation_makes_no_work_and_is_over_within_5_s():
    simulator = start_region()
    normal = run_phase(simulator, 20, AMPLE_CORES)
    starved = run_phase(simulator, 20, STARVED_CORES)
    assert starved.neighbor_share.mean() < 0.1
    assert starved.forecast_count.mean() <= normal.forecast_count.mean()
    run_phase(simulator, 5, AMPLE_CORES)
    for duration_s in (9, 60):  # before the next posts, and with them
        assert_service_level(run_phase(simulator, duration_s, AMPLE_CORES))


def test_saturated_machine_sheds_only_its_own_updates():
    figures = run_phase(start_region(2), 30, SHORT_CORES / 2, 1.0)
    assert figures.update_share[0::2].max() < 0.9
    assert figures.update_share[1::2].min() >= 0.98
