import subprocess
import sys


def test_huge_pages_are_disabled_for_the_process():
    script = (
        "from splitcast.site.tuning import configure_process; configure_process();"
        "print(open('/proc/self/status').read())"
    )
    status = subprocess.check_output([sys.executable, "-c", script], text=True)
    assert "THP_enabled:\t1" not in status
