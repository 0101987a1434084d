import random

import pytest

from splitcast.site import pacing


class Scheduler:
    """Ends each sleep `latency_s` late, until `idle_time`."""

    def __init__(self):
        self.now = self.latency_s = 0.0
        self.idle_time = float("inf")

    def sleep(self, duration_s):
        self.now += duration_s
        self.now += self.latency_s if self.now < self.idle_time else 0.0


@pytest.fixture(params=range(5))
def scheduler(monkeypatch, request):
    scheduler = Scheduler()
    monkeypatch.setattr(pacing, "sleep", scheduler.sleep)
    monkeypatch.setattr(pacing, "read_monotonic", lambda: scheduler.now)
    monkeypatch.setattr(pacing, "random", random.Random(request.param))
    return scheduler


def test_idle_cpu_delays_nothing(scheduler):
    assert pacing.StepPacer().admit_step(0.5, 0.0015, 0.0015)
    assert scheduler.now == 0
    pacing.defer_ingest(interval_age_s=0.5, phase=1.0)
    assert scheduler.now <= 0.0041


@pytest.mark.parametrize(("overdue_s", "latency_s"), [(0.24, 0.0), (0.3, 0.0), (60.0, 60.0)])
def test_step_that_is_late_after_a_slow_commit_or_a_pause_is_not_shed(
    scheduler, overdue_s, latency_s
):
    assert pacing.StepPacer().admit_step(0.5, overdue_s, latency_s)
    assert scheduler.now <= 0.001


def test_step_waits_out_a_short_burst(scheduler):
    scheduler.latency_s, scheduler.idle_time = 0.02, 0.1
    assert pacing.StepPacer().admit_step(0.5, 0.02, 0.02)
    assert 0.1 <= scheduler.now <= 0.251


@pytest.mark.parametrize(("latency_s", "expected_count"), [(0.008, 12), (0.02, 6), (0.04, 4)])
def test_longer_wait_for_a_cpu_sheds_more_steps_until_it_ends(scheduler, latency_s, expected_count):
    scheduler.latency_s, pacer = latency_s, pacing.StepPacer()
    assert sum(pacer.admit_step(0.5, latency_s, latency_s) for _ in range(12)) == expected_count
    assert scheduler.now <= 12 * (0.25 + latency_s)
    scheduler.latency_s = 0.0
    assert all(pacer.admit_step(0.5, 0.001, 0.001) for _ in range(12))


def test_posts_to_one_site_after_another_share_one_bounded_delay(scheduler):
    scheduler.latency_s = 0.05
    pacing.defer_ingest(scheduler.now, phase=0.0)
    assert 0.3 <= scheduler.now <= 0.4
    for index in range(400):
        pacing.defer_ingest(scheduler.now, phase=index / 400)
    assert scheduler.now <= 4.1
