import random

import pytest

from splitcast.site import pacing


class FakeScheduler:
    """A clock whose sleeps end 5 ms late before `busy_until`."""

    def __init__(self):
        self.now = self.busy_until = 0.0

    def sleep(self, duration_s):
        assert duration_s >= 0
        self.now += duration_s
        if self.now < self.busy_until:
            self.now += 0.005


@pytest.fixture(params=range(5))
def scheduler(monkeypatch, request):
    scheduler = FakeScheduler()
    monkeypatch.setattr(pacing, "sleep", scheduler.sleep)
    monkeypatch.setattr(pacing, "monotonic", lambda: scheduler.now)
    monkeypatch.setattr(pacing, "random", random.Random(request.param))
    return scheduler


def test_an_idle_cpu_delays_work_only_by_the_probes(scheduler):
    pacing.defer_step(0.5, overdue_s=0.0015)
    assert scheduler.now == 0
    pacing.defer_ingest(interval_age_s=1.0)
    assert scheduler.now == pytest.approx(0.004)


def test_a_step_starts_within_one_backoff_after_the_cpu_is_idle(scheduler):
    scheduler.busy_until = 0.1
    pacing.defer_step(0.5, overdue_s=0.005)
    assert 0.1 <= scheduler.now <= 0.17


@pytest.mark.parametrize(("overdue_s", "expected_s"), [(0.005, 0.245), (0.2, 0.05), (3.0, 0.0)])
def test_a_step_starts_by_the_middle_of_its_slot(scheduler, overdue_s, expected_s):
    scheduler.busy_until = 100.0
    pacing.defer_step(0.5, overdue_s)
    assert scheduler.now == pytest.approx(expected_s, abs=0.012)


def test_sequential_posts_are_deferred_only_at_the_start_of_the_interval(scheduler):
    scheduler.busy_until = 100.0
    pacing.defer_ingest(scheduler.now)
    assert 1.75 <= scheduler.now <= 3.52
    for _ in range(400):
        pacing.defer_ingest(scheduler.now)
    assert scheduler.now <= 6.02
