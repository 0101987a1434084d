import json
import subprocess
import sys

import pytest

from tests.support.cluster import reserve_ports
from tests.support.compiler import requires_compiler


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
