"""Check a record against the promises, and report the request tail and recovery per fault.

Exits with status 1 if a promise was violated or the record is incomplete.
"""

import json
import sys
from dataclasses import asdict
from pathlib import Path

import click

from verification.checks.faults import build_fault_reports, check_faults
from verification.checks.feeds import check_feeds
from verification.checks.replicas import build_failover_reports, check_replicas
from verification.checks.responses import check_responses
from verification.checks.restrictions import check_restrictions
from verification.checks.storage import check_storage
from verification.checks.timeline import Timeline, load_timeline
from verification.latency import build_histogram, summarize_histogram

FAULT_TEMPLATE = """\
{name} ({kind}, {site_count} sites, {duration_s} s)
  healthy sites:  {healthy}; {late_fraction:.2%} sent late; slowest update rate {slowest:.1%}
  affected sites: {affected}; write statuses {affected_write_statuses}
  after its end:  serving {serving_delay_s} s, training {training_delay_s} s, \
joint {joint_delay_s} s; all edges in use after {edge_delay_s} s"""
FAILOVER_TEMPLATE = """\
{name} ({kind}, {site_id}): {summary}
  longest gaps: serving {serving_gap_s} s, training {training_gap_s} s, joint {joint_gap_s} s; \
catch-up {catch_up_s} s"""
REQUESTS_TEMPLATE = (
    "{request_count:,} requests, {error_count:,} errors, "
    "p50 {p50_ms}, p99 {p99_ms}, p99.9 {p999_ms}, max {max_ms} ms"
)


def check_record(directory: Path, busy_host_count: int = 0) -> dict:
    return check_timeline(load_timeline(directory), busy_host_count)


def check_timeline(timeline: Timeline, busy_host_count: int = 0) -> dict:
    reports = build_fault_reports(timeline, busy_host_count)
    findings = [*check_responses(timeline), *check_storage(timeline), *check_faults(reports)]
    findings += [*check_restrictions(timeline), *check_feeds(timeline)]
    failovers = build_failover_reports(timeline)
    findings += check_replicas(timeline, failovers)
    findings.sort(key=lambda finding: finding.promise)
    failed = [finding for finding in findings if finding.violation_count]
    return {
        "violated_promises": sorted({finding.promise for finding in failed} - {"target"}),
        "missed_targets": [
            finding.description for finding in failed if finding.promise == "target"
        ],
        "findings": [asdict(finding) for finding in findings],
        "requests": summarize_histogram(build_histogram(timeline.requests)),
        "faults": [asdict(report) for report in reports],
        "failovers": [asdict(report) for report in failovers],
    }


def format_result(result: dict) -> str:
    lines = [f"{'':<7}{'checked':>12}{'violated':>10}"]
    for finding in result["findings"]:
        template = "{promise:<7}{checked_count:>12,}{violation_count:>10,}  {description}"
        lines += [template.format(**finding), *(f"    {text}" for text in finding["examples"])]
    lines.append(f"whole run: {REQUESTS_TEMPLATE.format(**result['requests'])}")
    lines += [
        FAULT_TEMPLATE.format(
            healthy=REQUESTS_TEMPLATE.format(**fault["healthy_requests"]),
            affected=REQUESTS_TEMPLATE.format(**fault["affected_requests"]),
            slowest=min(fault["update_fractions"].values(), default=float("nan")),
            **fault,
        )
        for fault in result["faults"]
    ]
    lines += [
        f"{fault['name']}, without the busy hosts: {REQUESTS_TEMPLATE.format(**requests)}"
        for fault in result["faults"]
        if (requests := fault["light_host_requests"])["request_count"]
    ]
    lines += [
        FAILOVER_TEMPLATE.format(summary=REQUESTS_TEMPLATE.format(**report["requests"]), **report)
        for report in result["failovers"]
    ]
    lines.append(f"violated promises: {', '.join(result['violated_promises']) or 'none'}")
    return "\n".join(lines)


@click.command(help=__doc__)
@click.argument("record_directory", type=Path)
@click.option("--json", "prints_json", is_flag=True, help="Print JSON.")
@click.option("--busy-hosts", default=0, help="Also report tails without this many busiest hosts.")
def main(record_directory, prints_json, busy_hosts) -> None:
    result = check_record(record_directory, busy_hosts)
    print(json.dumps(result) if prints_json else format_result(result))
    sys.exit(bool(result["violated_promises"]))


if __name__ == "__main__":
    main()
