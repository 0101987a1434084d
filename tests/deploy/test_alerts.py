"""Evaluates deploy/alerts.yml with promtool, on what the metrics endpoint really renders."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from splitcast.http.limits import ApiCounters
from splitcast.schema.problems import Problem
from splitcast.server.metrics import encode_metrics_response
from splitcast.server.site_endpoints import ServerUsage
from tests.support.api import build_status

ROOT = Path(__file__).parents[2]
RULES_PATH = ROOT / "deploy/alerts.yml"
DURATION_MIN = 400  # longer than every rule's `for`


def report_problem(code, severity):
    return lambda status, counters, minute: status.add_problems([Problem(code, severity, "", "")])


def set_fields(**fields):
    def apply_fault(status, counters, minute):
        for name, value in fields.items():
            setattr(status if hasattr(status, name) else status.neighbors["s2"], name, value)

    return apply_fault


def shed_updates(status, counters, minute):
    status.update_count, status.step, status.clock_step = 7, 100 + minute, 100 + minute


def refuse_readings(status, counters, minute):
    counters.responses_by_status[507] = minute


def saturate_budget(status, counters, minute):
    status.peer_bytes_sent = 60 * minute * 35_000
    status.drop_counts = {"outbound_superseded": 60 * minute}


# The fault, and the labels of the only alert that it must raise.
CASES = {
    "healthy": (report_problem("rows_rejected", "info"), None),
    "SplitcastSiteDown": (None, {"severity": "critical"}),
    "SplitcastNotServing": (set_fields(serving=False), {"severity": "critical"}),
    "SplitcastTrainingStopped": (set_fields(update_count=7), {"severity": "critical"}),
    "healthy-long_period": (set_fields(update_count=7, clock_step=101), None),
    "SplitcastTrainingStopped-long_period": (
        set_fields(update_count=7, clock_step=102),
        {"severity": "critical"},
    ),
    "SplitcastTrainingStopped-only_steps-long_period": (shed_updates, {"severity": "critical"}),
    "SplitcastReadingsNotStored": (refuse_readings, {"severity": "critical", "code": "507"}),
    "SplitcastProblemReported": (
        report_problem("readings_lost", "critical"),
        {"severity": "critical", "code": "readings_lost"},
    ),
    "SplitcastProblemReported-warning": (
        report_problem("slow_disk", "warning"),
        {"severity": "warning", "code": "slow_disk"},
    ),
    "SplitcastFeedLate": (
        report_problem("feed_stopped", "warning"),
        {"severity": "warning", "code": "feed_stopped"},
    ),
    "SplitcastNeighborMissing": (
        set_fields(state="stale"),
        {"severity": "warning", "neighbor": "s2"},
    ),
    "SplitcastWallClockSkew": (
        set_fields(wall_clock_skew_s=-30.0),
        {"severity": "warning", "neighbor": "s2"},
    ),
    "SplitcastPeerBudgetSaturated": (saturate_budget, {"severity": "info"}),
    "SplitcastWorseThanProfile": (
        set_fields(errors={"served": [3.0, 1.0, 1.0], "profile": [2.0, 2.0, 2.0]}),
        {"severity": "warning", "horizon_min": "15"},
    ),
}


def format_series(name, labels):
    labels = {"job": "splitcast", "instance": "site", **labels}
    return name + "{" + ",".join(f'{key}="{value}"' for key, value in labels.items()) + "}"


def scrape_site(apply_fault, minute, step_period_s):
    if apply_fault is None:
        return {format_series("up", {}): 0}
    status, counters = build_status(), ApiCounters()
    del status.neighbors["s3"]
    status.update_count, status.peer_bytes_sent = 120 * minute, 60 * minute * 10_000
    status.errors = {"served": [1.0] * 3, "profile": [2.0] * 3}
    apply_fault(status, counters, minute)
    response = encode_metrics_response(status, ServerUsage(counters, 0.0), None, step_period_s)
    text = response.partition(b"\r\n\r\n")[2].decode()
    samples = [item for family in text_string_to_metric_families(text) for item in family.samples]
    values = {format_series(item.name, item.labels): item.value for item in samples}
    return {format_series("up", {}): 1} | {k: v for k, v in values.items() if "process_" not in k}


def test_every_rule_has_a_case():
    assert set(re.findall(r"alert: (\w+)", RULES_PATH.read_text())) <= CASES.keys()


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs the Debian package prometheus")
@pytest.mark.parametrize("name", CASES)
def test_fault_raises_exactly_its_alert(name, tmp_path):
    apply_fault, labels = CASES[name]
    step_period_s = 900 if name.endswith("-long_period") else 0.5
    first, second = (scrape_site(apply_fault, minute, step_period_s) for minute in (0, 1))
    series = [
        {"series": key, "values": f"{value}+{second[key] - value}x{DURATION_MIN}"}
        for key, value in first.items()
    ]
    expected = []
    if labels:
        labels = {"alertname": name.partition("-")[0], "alertstate": "firing", **labels}
        expected = [{"labels": format_series("ALERTS", labels), "value": 1}]
    check = {"expr": "ALERTS", "eval_time": f"{DURATION_MIN}m", "exp_samples": expected}
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    path = tmp_path / "rules_test.json"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
