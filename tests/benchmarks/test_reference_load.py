import json
import subprocess
import sys

import numpy as np
import pytest

from benchmarks.reference_load.restart import summarize_restart
from tests.support.cluster import reserve_ports
from tests.support.compiler import requires_compiler
from verification.record import REQUEST_DTYPE


@requires_compiler
def test_small_region_is_measured_without_violations():
    command = [sys.executable, "-m", "benchmarks.reference_load", "--json", "--sites=2"]
    command += ["--rate=100", "--duration=3", "--warmup=0", "--idle=1", "--timeout=30"]
    command += ["--connections=8", f"--base-port={reserve_ports(4)}"]

    document, summary = subprocess.check_output(command, text=True, timeout=300).splitlines()

    figures = json.loads(document)
    assert figures["request_count"] == pytest.approx(300, rel=0.2)
    assert (figures["error_count"], figures["violation_count"]) == (0, 0)
    assert figures["updates_per_s"] > 0
    assert " sites=2 rate=100 " in summary


def test_restart_ends_with_the_first_good_response_of_the_slowest_killed_site():
    requests = np.zeros(6, REQUEST_DTYPE)
    requests["site_index"] = [0, 0, 0, 1, 1, 2]
    requests["scheduled_us"] = np.array([99, 102, 104, 101, 103, 109]) * 1e6
    requests["status"] = [200, 200, 200, 1, 200, 200]
    requests["mode"] = [2, 1, 2, 0, 2, 1]
    figures = summarize_restart(requests, [0, 1], kill_time=100.0)
    assert figures == {"restart_serving_s": 3.0, "restart_joint_s": 4.0}
    assert summarize_restart(requests, [2], kill_time=100.0)["restart_joint_s"] is None
