from dataclasses import replace

import pytest
from click.testing import CliRunner

from splitcast.cli.simulate import run_simulation
from splitcast.simulation.schedule import (
    RESTART_KINDS,
    CrashPoint,
    Fault,
    FaultKind,
    Schedule,
    generate_schedule,
)
from splitcast.simulation.simulator import Simulator, run_schedule


def create_simulator(site_count, *faults, **fields):
    return Simulator(Schedule(0, site_count, faults, **{"digest_model": True} | fields))


def read_served_steps(simulator, time):
    simulator.run_until(time)
    return [site.request_forecast().step for site in simulator.sites.values()]


@pytest.mark.parametrize("seed", range(40))
def test_random_schedule_violates_no_promise(seed):
    outcome = run_schedule(generate_schedule(seed, digest_model=seed >= 3))
    assert outcome.violation is None
    assert min(outcome.counts[name] for name in ("updates", "gradients", "forecasts")) > 0


def test_embedding_that_two_faults_corrupt_is_not_renewed_as_the_true_one():
    assert run_schedule(generate_schedule(711248, digest_model=True)).violation is None


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("kind", [FaultKind.FULL_DISK, FaultKind.SLOW_DISK])
def test_engines_are_replaced_during_disk_faults(seed, kind):
    schedule = generate_schedule(seed, digest_model=True)
    reconfiguration = Fault(FaultKind.RECONFIGURATION, (0, 1), 0, 20, 0.5)
    faults = (*schedule.faults, reconfiguration, Fault(kind, (0,), 4, 14, 0.8))
    assert run_schedule(replace(schedule, faults=faults)).violation is None


@pytest.mark.parametrize("site_count", [1, 2])
@pytest.mark.parametrize("kind", [FaultKind.EMPTY_DISK, FaultKind.RESTORED_DISK])
@pytest.mark.parametrize("error_s", [-1.7e9, -8.0, 3600.0])
def test_lost_state_and_a_wrong_clock_lower_no_step(site_count, kind, error_s):
    faults = (
        Fault(FaultKind.PARTITION, (0,), 11, 20),
        Fault(FaultKind.WALL_JUMP, (0,), 12, 20, error_s),
        Fault(kind, (0,), 12, 13),
    )
    simulator = create_simulator(site_count, *faults)
    served_step, site = read_served_steps(simulator, 11.9)[0], simulator.sites["s000"]
    simulator.run_until(19.9)
    assert site.request_forecast() is None
    simulator.run_to_completion()  # which forces the recovery of a site without neighbors
    assert served_step < site.request_forecast().step < served_step + 200
    assert not site.rollbacks.counts.total()


@pytest.mark.parametrize("seed", range(20))
def test_random_schedule_of_a_site_without_neighbors_violates_no_promise(seed):
    assert run_schedule(generate_schedule(seed, 1, digest_model=True)).violation is None


def test_quick_seeds_cover_every_fault_and_crash_point():
    faults = [fault for seed in range(40) for fault in generate_schedule(seed).faults]
    assert {fault.kind for fault in faults} == set(FaultKind)
    assert {fault.crash_point for fault in faults if fault.kind in RESTART_KINDS} == set(CrashPoint)


def test_seed_determines_every_saved_step():
    schedule = generate_schedule(5, digest_model=True)
    simulators = [Simulator(item) for item in (schedule, schedule, replace(schedule, seed=6))]
    for simulator in simulators:
        simulator.run_to_completion()
    first, second, other = (simulator.sites["s000"].steps.saved_steps for simulator in simulators)
    assert first == second != other


def test_duplicates_and_replays_leave_production_weights_bit_identical():
    copies = [
        Fault(FaultKind.DUPLICATION, (0, 1, 2), 0, 12),
        Fault(FaultKind.REPLAY, (0, 1, 2), 0, 12, 4.0),
    ]
    states, replay_counts = [], []
    for faults in ([], copies):
        crash = Fault(FaultKind.CRASH, (1,), 5, 6)
        simulator = create_simulator(3, crash, *faults, digest_model=False)
        simulator.run_until(12)
        states.append([site.engine.checkpoint.model_state for site in simulator.sites.values()])
        replay_counts.append(simulator.sites["s000"].engine.exchange.drop_counts["frame_replayed"])
    assert states[0] == states[1]
    assert replay_counts[0] == 0 and replay_counts[1] > 50


@pytest.mark.parametrize("crash_point", CrashPoint)
def test_whole_region_recovers_from_power_loss(crash_point):
    simulator = create_simulator(3, Fault(FaultKind.CRASH, (0, 1, 2), 5, 8, 0, crash_point))
    assert max(read_served_steps(simulator, 4.99)) < min(read_served_steps(simulator, 13))
    simulator.run_to_completion()


@pytest.mark.parametrize("kind", RESTART_KINDS)
def test_restart_does_not_move_the_region_clock(kind):
    simulator = create_simulator(3, Fault(kind, (0,), 5, 6))
    expected_steps = [step + 20 for step in read_served_steps(simulator, 4)]
    assert read_served_steps(simulator, 14) == pytest.approx(expected_steps, abs=1)


@pytest.mark.parametrize("region_age_days", [100, 400, 1826])
@pytest.mark.parametrize("kind", RESTART_KINDS)
def test_isolated_restart_does_not_move_the_clock_of_an_old_region(kind, region_age_days):
    faults = Fault(kind, (0,), 5, 6), Fault(FaultKind.PARTITION, (0,), 5, 10)
    simulator = create_simulator(3, *faults, region_age_days=region_age_days)
    expected_steps = [step + 32 for step in read_served_steps(simulator, 4)]
    assert min(expected_steps) > region_age_days * 86400 * 2
    assert read_served_steps(simulator, 20) == pytest.approx(expected_steps, abs=1)
    simulator.run_to_completion()


def test_restart_with_a_wrong_wall_clock_behind_a_slow_link_uses_no_stale_input():
    faults = (
        Fault(FaultKind.WALL_JUMP, (0,), 3, 60, -45.0),
        Fault(FaultKind.EMPTY_DISK, (0,), 5, 6),
        Fault(FaultKind.DELAY, (0,), 5, 60, 0.7),
    )
    assert run_schedule(Schedule(0, 2, faults, digest_model=True)).violation is None


@pytest.mark.parametrize("rate", [1.05, 2.0, 10.0])
def test_fast_clock_does_not_drive_the_region(rate):
    simulator = create_simulator(3, Fault(FaultKind.CLOCK_RATE, (0,), 5, 60, rate))
    before, after = read_served_steps(simulator, 20), read_served_steps(simulator, 60)
    assert after == pytest.approx([before[0] + 80 * rate, before[1] + 80, before[2] + 80], abs=1)
    simulator.run_to_completion()


@pytest.mark.parametrize("budget", [50_000, 5000])
def test_every_edge_of_a_degree_25_hub_trains(budget):
    simulator = create_simulator(27, uneven=True, budget_bytes_per_s=budget, latency_s=0.05)
    assert max(len(site.neighbor_ids) for site in simulator.sites.values()) == 25
    simulator.run_to_completion()
    for site in simulator.sites.values():
        assert set(site.engine.checkpoint.gradient_counts) == set(site.neighbor_ids)


def test_huge_values_have_the_effect_of_a_missing_neighbor():
    forecasts = []
    for kind in (FaultKind.HUGE_VALUES, FaultKind.ONE_WAY_PARTITION):
        simulator = create_simulator(2, Fault(kind, (0,), 15, 20, 1e7), digest_model=False)
        simulator.run_until(19)
        forecasts.append(simulator.sites["s001"].request_forecast().values)
    assert forecasts[0] == pytest.approx(forecasts[1], rel=0.01)


def test_command_prints_faults_and_totals():
    arguments = ["--schedules", "2", "--workers", "1", "--digest-model", "--show-faults"]
    result = CliRunner().invoke(run_simulation, arguments)
    assert result.exit_code == 0
    assert f"seed 1: {generate_schedule(1).faults[0]}" in result.stdout
    assert "schedules: 2\nviolations: 0\n" in result.stdout


def test_misaligned_frame_after_a_restart_is_not_a_record_of_the_lost_step():
    schedule = generate_schedule(201576, digest_model=True)
    faults = tuple(item for item in schedule.faults if item.kind is not FaultKind.LOST_FRAMES)
    assert run_schedule(replace(schedule, faults=faults)).violation is None


def test_restarted_site_that_was_ahead_of_its_neighbors_resumes_no_outdated_step():
    schedule = replace(generate_schedule(6711), digest_model=True, region_age_days=1)
    assert run_schedule(schedule).violation is None
