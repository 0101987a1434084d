import subprocess
import sys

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
