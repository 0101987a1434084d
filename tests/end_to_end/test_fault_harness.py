"""A short run of the fault harness. Without root it runs on loopback, with fewer faults."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.cluster import reserve_ports
from tests.support.compiler import requires_compiler
from verification.harness.commands import can_create_namespaces

SITE_COUNT = 4
SCENARIOS = ["old-disk=1", "pause-hub=2.5", "failing-disk=2.5", "partition=2.5", "power-loss=0"]

pytestmark = requires_compiler


@pytest.fixture(scope="module")
def findings(tmp_path_factory) -> list[dict]:
    directory = tmp_path_factory.mktemp("harness") / "run"
    options = {"sites": SITE_COUNT, "rate": 100, "history-days": 2, "settle": 1}
    options["base-port"] = reserve_ports(2 * SITE_COUNT)
    command = [sys.executable, "-m", "verification.harness", directory, *SCENARIOS, "kill-all=0"]
    command += [f"--{name}={value}" for name, value in options.items()]
    process = subprocess.run(command, cwd=Path(__file__).parents[2], stderr=subprocess.PIPE)
    assert (directory / "result.json").exists(), process.stderr.decode()
    return json.loads((directory / "result.json").read_text())["findings"]


@pytest.mark.parametrize("promise", ["P1", "P2", "P3", "P4", "P5", "P6", "P9", "record"])
def test_promise_holds_under_faults(findings, promise):
    """P8 is left out: it compares rates, which depend on the load of the test machine."""
    selected = [finding for finding in findings if finding["promise"] == promise]
    assert [finding for finding in selected if finding["violation_count"]] == []
    assert sum(finding["checked_count"] for finding in selected) >= SITE_COUNT


@pytest.mark.skipif(not can_create_namespaces(), reason="the packet capture needs root and nft")
@pytest.mark.parametrize("description", ["decrypted", "is captured", "any 1 s", "any 10 s"])
def test_captured_packets_meet_p6_and_p7(findings, description):
    [finding] = [finding for finding in findings if description in finding["description"]]
    assert finding["examples"] == []
    assert finding["checked_count"] >= 20
