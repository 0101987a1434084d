"""One run: create and start a region, inject the scenarios under load, and check the record."""

import os
import sys
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass, replace
from pathlib import Path

import msgspec
import numpy as np

from verification import dirty_feed
from verification.checker import check_record
from verification.checks.faults import RECOVERY_WINDOW_S
from verification.checks.findings import Finding
from verification.clock import OFFSET_US, measure_offset_us
from verification.collect import AUDIT_DELAY_S, collect_evidence
from verification.harness import capture
from verification.harness.bandwidth import check_bandwidth
from verification.harness.commands import SPLITCAST, create_region, run_service, start_process
from verification.harness.cpu_usage import CpuUsage
from verification.harness.deployment import Deployment, select_disk_sites
from verification.harness.markers import TEXT_PATTERN, plant_markers
from verification.harness.network import Network, list_site_addresses
from verification.harness.processes import KEY_LOG_FILE, SiteProcesses
from verification.harness.scenarios import ALL_SCENARIOS
from verification.harness.supervisor import SupervisedProcesses
from verification.harness.volume import FREE_BYTES, Volume
from verification.load_generator.runner import RunningLoad, Workload, generate_load
from verification.observer import observe_region
from verification.record import Fault, read_events, write_region
from verification.region import Region, list_replicas
from verification.values.check import check_values
from verification.values.samples import PROBE_AGE_S, record_values

SERVING_TIMEOUT_S = 120.0
GENERATOR_COUNT = 2
FREE_BYTES_PER_DETECTOR = 400_000  # with --detectors-per-site, for a replica's copies of the stores
PROBE_RATE = 200  # limits the status polls, and the probe writes, per second and region


@dataclass(frozen=True)
class RunOptions:
    directory: Path
    scenarios: list[tuple[str, float]]  # name and duration in seconds
    site_count: int
    is_replicated: bool
    rate: float
    uneven: bool
    detector_count: int | None  # per site
    peer_budget: int
    history_days: int
    base_port: int
    settle_s: float
    client_cpu_count: int
    source: Path | None
    has_namespaces: bool
    is_supervised: bool
    checks_values: bool


def create_synthetic_region(options: RunOptions) -> Region:
    arguments = ["--sites", options.site_count, "--base-port", options.base_port]
    arguments += ["--peer-budget", options.peer_budget, "--history-days", options.history_days]
    arguments += ["--uneven"] if options.uneven else []
    arguments += ["--detectors-per-site", options.detector_count] if options.detector_count else []
    replica_count = 3 if options.is_replicated else 1
    arguments += ["--replicas", replica_count] if options.is_replicated else []
    if options.has_namespaces:
        addresses = list_site_addresses(options.site_count * replica_count)
        arguments += ["--plain-http", "--hosts", ",".join(addresses)]
    region = create_region(options.directory / "region", *arguments)
    return replace(region, probe_age_s=PROBE_AGE_S) if options.checks_values else region


@contextmanager
def reserve_cpus(count: int) -> Iterator[tuple[list[int], list[int]]]:
    """Confine this thread and its children to count CPUs, if not 0.

    Yield the sites' CPUs, and one CPU for each generator process if count leaves room for that.
    """
    cpus = sorted(os.sched_getaffinity(0))
    if count >= len(cpus):
        raise ValueError(f"--client-cpus is {count}, but only {len(cpus)} CPUs are available")
    shared_count = count - GENERATOR_COUNT if count > GENERATOR_COUNT else count
    os.sched_setaffinity(0, cpus[:shared_count] or cpus)
    yield cpus[count:], cpus[shared_count:count]
    os.sched_setaffinity(0, cpus)


@contextmanager
def deploy_region(
    region: Region, record: Path, site_cpus: list[int], options: RunOptions
) -> Iterator[Deployment]:
    with ExitStack() as stack:
        cpus = ",".join(map(str, site_cpus))
        network, volumes = None, {}
        disk_sites = select_disk_sites(region)[0]
        if options.is_replicated:
            disk_sites = list_replicas(region.sites)
        if options.has_namespaces:
            network = Network(region.sites)
            stack.enter_context(run_service(capture.__name__, record, record / KEY_LOG_FILE))
            free_bytes = FREE_BYTES + FREE_BYTES_PER_DETECTOR * (options.detector_count or 0)
            for site in disk_sites:
                volume = Volume(Path(site.directory, "state"), free_bytes)
                volumes[site.name] = stack.enter_context(volume)
        processes = stack.enter_context(
            SupervisedProcesses(options.directory / "region", cpus)
            if options.is_supervised
            else SiteProcesses(record, network, cpus, options.source)
        )
        for site in [] if options.is_replicated else disk_sites:  # a disk fault hits the log too
            processes.get_log_path(site).symlink_to(Path(site.directory, "state", "site.log"))
        processes.start_sites(region.sites)
        deployment = Deployment(region, record, processes, network, volumes)
        if pending := deployment.wait_until_serving(SERVING_TIMEOUT_S):
            log = processes.get_log_path(pending[0]).read_text()
            raise RuntimeError(f"site {pending[0].site_id} did not start: {log}")
        yield deployment


@contextmanager
def run_clients(deployment: Deployment, options: RunOptions) -> Iterator[RunningLoad]:
    """Run the live feed, the observer and the forecast load."""
    region, record = deployment.region, deployment.record_directory
    workload = Workload(
        rate=options.rate,
        # An upper bound: leaving the context ends the load.
        duration_s=sum(seconds + 2 * SERVING_TIMEOUT_S for _, seconds in options.scenarios),
        connection_count=10 * options.site_count,
        process_count=GENERATOR_COUNT,
    )
    with ExitStack() as stack:
        log = stack.enter_context((record / "feed.log").open("wb"))
        command = [*SPLITCAST, "feed"]
        if options.checks_values:
            command, replicas = (
                [sys.executable, "-m", dirty_feed.__name__],
                list_replicas(region.sites),
            )
            hold_disk = deployment.processes.hold_disk
            stack.enter_context(record_values(replicas, replicas, record, hold_disk=hold_disk))
        feed = start_process(*command, options.directory / "region", stderr=log)
        stack.callback(stack.enter_context(feed).kill)
        period_s = max(1.0, options.site_count / PROBE_RATE)
        stack.enter_context(observe_region(region, record, period_s))
        yield stack.enter_context(generate_load(region, workload, record))


def run_scenarios(deployment: Deployment, options: RunOptions) -> None:
    time.sleep(options.settle_s)
    for index, (name, duration_s) in enumerate(options.scenarios, 1):
        deployment.scenario_name = f"{index}:{name}"
        print(time.strftime("%T"), deployment.scenario_name, file=sys.stderr)
        ALL_SCENARIOS[name].inject_fault(deployment, duration_s)
        deployment.wait_until_serving(SERVING_TIMEOUT_S)
        time.sleep(options.settle_s)
        deployment.record_statuses()
    deployment.scenario_name = "end"


def check_site_output(deployment: Deployment) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for site in list_replicas(deployment.region.sites):
        status = deployment.processes.get_process(site).poll()
        problem = status is not None and f"exit status {status}"
        deployment.add_result("P8", "no site exits by itself", site, problem)
        text = deployment.processes.get_log_path(site).read_bytes()
        if status is None:
            opener.addheaders = [("Authorization", f"Bearer {site.read_token}")]
            with opener.open(f"{site.url}/metrics", timeout=30) as response:
                text += response.read()
        match = TEXT_PATTERN.search(text)
        problem = match and repr(text[max(match.start() - 60, 0) : match.end()])
        deployment.add_result("P6", "no log or metric contains a marker reading", site, problem)


def build_result(record: Path, findings: list[Finding], options: RunOptions) -> dict:
    """Return the result of check_record, extended by findings and by those of the capture."""
    result = check_record(record) | {"peak_bytes": {}}
    if options.has_namespaces:
        with np.load(record / capture.PACKETS_FILE) as packets:
            bandwidth_findings, result["peak_bytes"] = check_bandwidth(
                packets, options.peer_budget, read_events(record, Fault)
            )
        findings = findings + bandwidth_findings
        result["findings"] += msgspec.json.decode((record / capture.FINDINGS_FILE).read_bytes())
    if options.checks_values:
        findings = [*findings, *check_values(options.directory / "region", record)]
    result["findings"] += map(asdict, findings)
    result["findings"].sort(key=lambda finding: finding["promise"])
    failed = [finding for finding in result["findings"] if finding["violation_count"]]
    return result | {
        "violated_promises": sorted({finding["promise"] for finding in failed} - {"target"}),
        "missed_targets": [item["description"] for item in failed if item["promise"] == "target"],
    }


def run_harness(options: RunOptions) -> dict:
    region, record = create_synthetic_region(options), options.directory / "record"
    write_region(record, region)
    with (
        reserve_cpus(options.client_cpu_count) as (site_cpus, generator_cpus),
        deploy_region(region, record, site_cpus, options) as deployment,
    ):
        cpu_usage = CpuUsage(site_cpus)
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda site: plant_markers(site, region.interval_s), region.sites))
        with run_clients(deployment, options) as load, cpu_usage.collect_samples():
            for process, cpu in zip(load.processes, generator_cpus, strict=False):
                os.sched_setaffinity(process.pid, [cpu])
            deployment.generator_pids = [process.pid for process in load.processes]
            run_scenarios(deployment, options)
            for process in load.processes:
                process.terminate()
            generator_summary = load.wait_for_summary()
        check_site_output(deployment)
        time.sleep(AUDIT_DELAY_S if options.is_replicated else 0)
    print(time.strftime("%T"), "checking the record", file=sys.stderr)
    collect_evidence(region, record)
    result = build_result(record, list(deployment.findings.values()), options)
    result["generator"] = generator_summary
    result["wall_clock_step_s"] = round((measure_offset_us() - OFFSET_US) / 1e6, 3)
    result["site_cpus"] = {
        fault["name"]: cpu_usage.get_fractions(fault["start"], fault["end"] + RECOVERY_WINDOW_S)
        for fault in result["faults"]
    }
    return result
