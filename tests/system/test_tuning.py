import subprocess
import sys
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from splitcast.system import tuning


def test_huge_pages_are_disabled_for_the_process():
    script = (
        "from splitcast.system.tuning import configure_process; configure_process();"
        "print(open('/proc/self/status').read())"
    )
    status = subprocess.check_output([sys.executable, "-c", script], text=True)
    assert "THP_enabled:\t1" not in status


def test_switch_interval_is_short_until_the_last_job_ends(monkeypatch):
    intervals = []
    monkeypatch.setattr(sys, "setswitchinterval", intervals.append)
    switch_interval = tuning.SwitchInterval()
    with switch_interval.shorten_for_job(), switch_interval.shorten_for_job():
        pass
    short_s, long_s = tuning.SHORT_SWITCH_INTERVAL_S, tuning.LONG_SWITCH_INTERVAL_S
    assert intervals == [long_s, short_s, short_s, short_s, long_s]


@pytest.mark.parametrize("ends_after_check", [False, True])
def test_overlapping_pauses_leave_garbage_collection_enabled(monkeypatch, ends_after_check):
    """With `ends_after_check`, the first pause ends just after the second has called isenabled."""
    states, first_pause = [True], ExitStack()

    def check_enabled():
        is_enabled = states[-1]
        if ends_after_check:
            first_pause.close()
        return is_enabled

    collector = SimpleNamespace(
        isenabled=check_enabled,
        enable=lambda: states.append(True),
        disable=lambda: states.append(False),
    )
    monkeypatch.setattr(tuning, "gc", collector)
    first_pause.enter_context(tuning.pause_garbage_collection())
    assert not states[-1]
    with tuning.pause_garbage_collection():
        first_pause.close()
    assert states[-1]


def test_heap_is_trimmed_after_bulk_work_and_otherwise_rarely(monkeypatch):
    usage, trim_times = SimpleNamespace(ru_minflt=0), []
    monkeypatch.setattr(tuning.resource, "getrusage", lambda _: usage)
    monkeypatch.setattr(tuning.time, "monotonic", lambda: now)
    monkeypatch.setattr(tuning, "release_free_memory", lambda: trim_times.append(now))
    trimmer = tuning.HeapTrimmer()
    for now in range(0, 800, 10):
        usage.ru_minflt += 50_000 if now == 100 else 1000
        trimmer.trim_if_due()
    assert trim_times == [0, 100, 110, 120, 130, 730]
