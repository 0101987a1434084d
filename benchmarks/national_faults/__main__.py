"""Run the national load in the new DIRECTORY, inject SCENARIOS, and check the promises.

The hub has three replicas, some sites pull their feeds or use relays, and all follow a registrar.
Each scenario is NAME or NAME=SECONDS; the default is all of them. It needs root.

Exits with status 1 after a wrong answer or a loss, and with 3 if only time limits were missed.
"""

import json
import os
import resource
import signal
import sys
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

import click
import numpy as np

from benchmarks.national_faults.run import NationalRun, RunOptions, print_progress
from benchmarks.national_faults.scenarios import SCENARIOS
from benchmarks.reference_load.national.layout import FULL_RATE, FULL_SITE_COUNT
from splitcast.cli.cluster import parse_cpu_list
from verification.checker import check_timeline, format_result
from verification.checks.faults import RECOVERY_WINDOW_S
from verification.checks.findings import Finding
from verification.checks.timeline import Timeline, load_timeline
from verification.harness import capture
from verification.harness.bandwidth import check_bandwidth
from verification.harness.commands import REQUIRED_PROGRAMS, enter_namespaces
from verification.load_generator.runner import Workload, build_generator

PEER_BUDGET = 50_000
TIME_LIMIT_PROMISES = ("P8", "serving", "target")  # a machine that is too slow also fails these
TIME_LIMIT_STATUS = 3
TABLE_HEADER = """\
| Fault | Healthy sites: failed requests | p99, ms | p99.9, ms | All edges in use, s | Hub's \
longest gap, s |
|---|---|---|---|---|---|"""
TABLE_ROW = "| {} | {error_count:,} of {request_count:,} | {p99_ms} | {p999_ms} | {} | {} |"


def parse_scenario(text: str) -> tuple[str, float]:
    name, _, seconds = text.partition("=")
    if name not in SCENARIOS:
        raise ValueError(f"{name!r} is not one of {', '.join(SCENARIOS)}")
    return name, float(seconds or SCENARIOS[name].duration_s)


def check_requests_between_faults(timeline: Timeline) -> Finding:
    """The reports of the faults cover only their windows."""
    finding = Finding("P8", "no request fails outside the windows of the faults")
    rows = timeline.requests[timeline.requests["status"] != 200]
    times = rows["scheduled_us"] / 1e6
    is_outside = np.ones(len(rows), bool)
    for fault in timeline.faults:
        start, end = fault.start - Workload.timeout_s, fault.end + RECOVERY_WINDOW_S
        is_outside &= (times < start) | (times >= end)
    counts = np.bincount(rows["site_index"][is_outside], minlength=len(timeline.sites))
    finding.add_results(
        "failed requests", list(zip(timeline.sites, counts.tolist(), strict=True)), counts > 0
    )
    return finding


def build_result(run: NationalRun) -> dict:
    timeline = load_timeline(run.record_directory)
    run.check_detector_changes(timeline)
    result = check_timeline(timeline)
    with np.load(run.record_directory / capture.PACKETS_FILE) as packets:
        findings, result["peak_bytes"] = check_bandwidth(packets, PEER_BUDGET, timeline.faults)
    findings = [*findings, check_requests_between_faults(timeline)]
    captured = json.loads((run.record_directory / capture.FINDINGS_FILE).read_text())
    # This load posts no marker readings, so that check would pass by default.
    result["findings"] += [item for item in captured if "marker" not in item["description"]]
    result["findings"] += map(asdict, [*findings, *run.deployment.findings.values()])
    result["findings"].sort(key=lambda finding: finding["promise"])
    failed = [finding for finding in result["findings"] if finding["violation_count"]]
    result["violated_promises"] = sorted({x["promise"] for x in failed} - {*TIME_LIMIT_PROMISES})
    result["missed_targets"] = [
        finding["description"] for finding in failed if finding["promise"] in TIME_LIMIT_PROMISES
    ]
    return result


def format_table(result: dict) -> str:
    gaps_s = {report["name"]: report["serving_gap_s"] for report in result["failovers"]}
    # The gap after the loss of a majority is measured for only RECOVERY_WINDOW_S.
    for fault in result["faults"]:
        if gaps_s.get(fault["name"], 0) >= RECOVERY_WINDOW_S:
            gaps_s[fault["name"]] = max(gaps_s[fault["name"]], fault["serving_delay_s"])
    rows = [
        TABLE_ROW.format(
            fault["name"],
            fault["edge_delay_s"],
            gaps_s.get(fault["name"], ""),
            **fault["healthy_requests"],
        )
        for fault in result["faults"]
    ]
    return "\n".join([TABLE_HEADER, *rows])


@click.command(
    help=__doc__,
    epilog=f"Scenarios: {', '.join(SCENARIOS)}",
    context_settings={"show_default": True},
)
@click.argument("directory", type=click.Path(resolve_path=True, path_type=Path))
@click.argument("scenarios", type=parse_scenario, nargs=-1)
@click.option("--sites", "site_count", default=40, type=click.IntRange(20))
@click.option("--size", type=float, help="Factor on the large sites' detectors. [sites / 400]")
@click.option("--rate", type=float, help="Requests per second. [250 per site]")
@click.option("--seed", default=0, help="Of the region, the roles of its sites and the requests.")
@click.option("--servers", "server_count", default=3, help="Of a large site; 0 follows the load.")
@click.option("--site-cpus", type=parse_cpu_list, metavar="LIST", help="Default: the other CPUs.")
@click.option(
    "--client-cpus", type=parse_cpu_list, metavar="LIST", help="Default: the last quarter."
)
@click.option(
    "--recovery-timeout",
    "recovery_timeout_s",
    default=300.0,
    help="Seconds to wait for all sites, after the start and after each fault.",
)
@click.option(
    "--source",
    type=click.Path(exists=True, resolve_path=True, path_type=Path),
    help="Run the sites from this copy of src/.",
)
@click.option("--keep-state", "keeps_state", is_flag=True, help="Keep the sites' stores.")
def main(directory: Path, scenarios, size, rate, site_cpus, client_cpus, **fields) -> None:
    if directory.exists():
        raise click.UsageError(f"{directory} already exists; choose a new directory")
    if not enter_namespaces():
        raise click.ClickException(f"this check needs root and {', '.join(REQUIRED_PROGRAMS)}")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cpus, scale = sorted(os.sched_getaffinity(0)), fields["site_count"] / FULL_SITE_COUNT
    client_cpus = client_cpus or cpus[-max(1, len(cpus) // 4) :]
    options = RunOptions(
        directory,
        scenarios or [parse_scenario(name) for name in SCENARIOS],
        size=size or scale,
        rate=rate or FULL_RATE * scale,
        site_cpus=site_cpus or [cpu for cpu in cpus if cpu not in client_cpus] or cpus,
        client_cpus=client_cpus,
        **fields,
    )
    build_generator()
    directory.mkdir(parents=True)
    print_progress("creating the region")
    run = NationalRun(options)
    with ExitStack() as stack:
        print_progress("starting the region")
        run.deploy_region(stack)
        generator = run.inject_faults()
        print_progress("collecting the evidence")
        run.stop_region()
    result = build_result(run) | {"generator": generator}
    (directory / "result.json").write_text(json.dumps(result))
    print(format_table(result))
    print(f"the generator submitted {generator['late_fraction']:.2%} over 1 ms late")
    print(f"most peer bytes, by seconds of the window: {result['peak_bytes']['run']}")
    print(format_result(result))
    print(f"missed time limits: {'; '.join(result['missed_targets']) or 'none'}")
    if result["violated_promises"] or result["missed_targets"]:
        sys.exit(1 if result["violated_promises"] else TIME_LIMIT_STATUS)


if __name__ == "__main__":
    main()
