import random

import pytest

from splitcast.protocol.clock import ClockMonitor, RegionClock, compute_phase
from tests.support.frames import create_frame


def observe_clock(read_monotonic, read_region_time=None, max_delay_s=0.0, period_s=0.5):
    """Return (is_fast, is_erratic) after each of 240 frames."""
    generator = random.Random(0)
    monitor, clock_flags = ClockMonitor(create_frame(), 0.0), []
    for index in range(1, 241):
        time = index * period_s
        region_time = (read_region_time or read_monotonic)(time)
        frame = create_frame(monotonic=read_monotonic(time), region_time=region_time)
        monitor.observe_frame(frame, time + generator.uniform(0, max_delay_s))
        clock_flags.append((monitor.is_fast, monitor.is_erratic))
    return clock_flags


def test_clock_jumps_only_forward():
    clock = RegionClock(0.5, region_time=100.0, monotonic=7.0)
    clock.advance_to(50.0, 8.0)
    assert clock.get_step(8.0) == 202
    clock.advance_to(200.0, 8.0)
    assert (clock.get_time(9.0), clock.get_step(9.0), clock.get_step(9.0, 0.5)) == (201, 402, 401)


def test_step_is_due_at_its_step_time_despite_rounding():
    generator = random.Random(0)
    for index in range(2000):
        clock = RegionClock(0.5, generator.uniform(0, 1e9), generator.uniform(0, 1e8))
        step, phase = generator.randrange(2 * 10**9), compute_phase(f"s{index}")
        time = clock.get_step_time(step, phase)
        assert (clock.get_step(time - 1e-3, phase), clock.get_step(time, phase)) == (step - 1, step)


def test_phases_cover_the_slot():
    assert {int(10 * compute_phase(f"s{index:03d}")) for index in range(100)} == set(range(10))


@pytest.mark.parametrize("rate", [0.5, 1.0, 1.005])
@pytest.mark.parametrize("max_delay_s", [0.0, 0.1, 0.45])
def test_jitter_and_drift_are_trusted(rate, max_delay_s):
    assert set(observe_clock(lambda time: rate * time, None, max_delay_s)) == {(False, False)}


@pytest.mark.parametrize("rate", [1.025, 1.1, 10.0])
def test_fast_clock_is_detected_within_15_s_and_trusted_again_after_repair(rate):
    clock_flags = observe_clock(lambda time: time + (rate - 1) * min(time, 60))
    assert set(clock_flags[30:120]) == {(True, False)}
    assert set(clock_flags[152:]) == {(False, False)}


def test_fast_clock_is_detected_from_sparse_frames():
    assert set(observe_clock(lambda time: 2 * time, period_s=5.0)[5:]) == {(True, False)}


def test_one_jump_is_trusted_but_repeated_jumps_are_erratic():
    assert set(observe_clock(float, lambda time: time + 3600 * (time > 9))) == {(False, False)}
    assert set(observe_clock(float, lambda time: 3 * time)[30:]) == {(False, True)}
