"""One run: deploy the national region, inject the scenarios under its load, and keep a record."""

import math
import os
import sys
import time
import tomllib
import traceback
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from benchmarks.national_faults import feeds
from benchmarks.national_faults.changes import probe_levels, run_changes, select_probe_detectors
from benchmarks.national_faults.region import Services, assign_roles, create_national_region
from benchmarks.national_faults.scenarios import SCENARIOS, NationalDeployment
from benchmarks.reference_load.deployment import has_all_forecasts, is_joint
from benchmarks.reference_load.national import layout as national
from benchmarks.reference_load.national.changes import (
    CHANGE_LIMIT_S,
    DetectorChange,
    count_wrong_responses,
    plan_detector_changes,
)
from benchmarks.reference_load.national.feed import plan_streams, run_feed
from verification.checks.timeline import Timeline
from verification.client import SiteClient
from verification.clock import get_time
from verification.collect import AUDIT_DELAY_S, collect_evidence
from verification.harness import capture
from verification.harness.commands import run_command, run_service
from verification.harness.deployment import wait_until
from verification.harness.network import Network
from verification.harness.processes import KEY_LOG_FILE, SiteProcesses
from verification.harness.replica_scenarios import erase_state
from verification.harness.run import PROBE_RATE
from verification.harness.volume import Volume
from verification.load_generator.runner import RunningLoad, SiteLoad, Workload, generate_load
from verification.observer import observe_region
from verification.record import write_region
from verification.region import Region, Site, list_replicas

SETTLE_S = 11.0  # without a fault, after every site has recovered
VOLUME_FREE_BYTES, VOLUME_BYTES_PER_DETECTOR = 512 << 20, 3 << 20  # the images are sparse
CARD_TIMEOUT_S = 90.0
FIRST_HUB_PROCESS_INDEX = 100


@dataclass(frozen=True)
class RunOptions:
    directory: Path
    scenarios: list[tuple[str, float]]  # name and duration in seconds
    site_count: int
    size: float
    rate: float
    seed: int
    server_count: int
    site_cpus: list[int]
    client_cpus: list[int]
    recovery_timeout_s: float
    source: Path | None
    keeps_state: bool


def print_progress(text: str) -> None:
    print(time.strftime("%T"), f"load {os.getloadavg()[0]:.0f}:", text, file=sys.stderr)


def is_recovered(replica: Site) -> bool:
    """A replica that lacks its snapshot serves forecasts, but refuses even a dry run of a post."""
    reading = {"detector_id": replica.detectors[-1], "timestamp": 60 * (int(time.time()) // 60)}
    with SiteClient(replica) as client:
        document = {"readings": [reading | {"flow": 1}]}
        status, _ = client.send_request("/v1/readings?dry_run=true", document)
    return status == 200 and has_all_forecasts(replica)


@contextmanager
def generate_requests(
    region: Region, workload: Workload, record_directory: Path, loads: list[SiteLoad]
) -> Iterator[RunningLoad]:
    """The hub's clients have their own processes, which their reconnections keep busy."""
    count, processes = workload.get_process_count(), []
    hub_workload = replace(
        workload, process_count=math.ceil(count / 4), first_process_index=FIRST_HUB_PROCESS_INDEX
    )
    with ExitStack() as stack:
        for is_hub, part in ((True, hub_workload), (False, workload)):
            part_loads = [
                replace(load, weight=load.weight * (bool(site.replicas) == is_hub))
                for site, load in zip(region.sites, loads, strict=True)
            ]
            load = stack.enter_context(generate_load(region, part, record_directory, part_loads))
            processes += load.processes
        yield RunningLoad(processes)


class NationalRun:
    """The phases of a run, in the order of the methods."""

    def __init__(self, options: RunOptions) -> None:
        self._options, self.record_directory = options, options.directory / "record"
        self._layout = national.generate_layout(options.site_count, options.size, options.seed)
        self._region, self._manifest, history_ends = create_national_region(
            options.directory / "region", self._layout
        )
        write_region(self.record_directory, self._region)
        self._roles = roles = assign_roles(self._layout, self._region)
        self._probe_rounds = select_probe_detectors(
            self._layout, [roles.hub, *roles.disk_sites], len(options.scenarios)
        )
        probed_ids = {key for detectors in self._probe_rounds for _, key in detectors}
        streams = plan_streams(
            self._layout,
            self._manifest,
            self._region,
            history_ends,
            national.HUB_POST_COUNT,
            probed_ids,
        )
        self._posted_streams, self._pulled_streams = feeds.split_streams(
            streams, roles.pulling_sites
        )
        duration_s = sum(seconds + SETTLE_S for _, seconds in options.scenarios)
        self._changes = plan_detector_changes(self._layout, math.ceil(duration_s / 60))

    def deploy_region(self, stack: ExitStack) -> None:
        options, region, roles = self._options, self._region, self._roles
        record, network = self.record_directory, Network(region.sites)
        run_command("mount", "--no-mtab", "-t", "tmpfs", "national", "/dev/shm")
        cpus = ",".join(map(str, options.site_cpus))
        processes = SiteProcesses(record, network, cpus, options.source)
        processes.server_counts = dict.fromkeys(self._layout.large_site_ids, options.server_count)
        services = Services(options.directory / "region" / "region.toml", record / "logs", stack)
        services.enroll_sites(region, roles.relayed_sites)
        for site in roles.pulling_sites:
            feeds.add_source(site, self._pulled_streams)
        volumes = {}
        for replica in list_replicas([roles.hub, *roles.disk_sites]):
            free_bytes = VOLUME_FREE_BYTES + VOLUME_BYTES_PER_DETECTOR * len(replica.detectors)
            volume = Volume(Path(replica.directory, "state"), free_bytes)
            volumes[replica.name] = stack.enter_context(volume)
        for replica in [] if options.keeps_state else list_replicas(region.sites):
            stack.callback(erase_state, replica)
        os.sched_setaffinity(0, options.client_cpus)
        stack.enter_context(feeds.serve_pulled_feed(self._pulled_streams))
        streams = [feeds.RecordedStream(stream, record) for stream in self._posted_streams]
        self._feed = stack.enter_context(run_feed(streams, self._layout.city_ids[0]))
        stack.enter_context(
            run_service(capture.__name__, record, record / KEY_LOG_FILE, "--services")
        )
        stack.enter_context(processes).start_sites(region.sites)
        self.deployment = NationalDeployment(
            region, record, processes, network, volumes, roles=roles, services=services
        )
        self._wait_for_recovery()
        wait_until(lambda: is_joint(roles.hub, set()), options.recovery_timeout_s)

    def inject_faults(self) -> dict:
        """Return the generator's summary."""
        options, deployment, record = self._options, self.deployment, self.record_directory
        scale = options.site_count / national.FULL_SITE_COUNT
        workload = Workload(
            rate=options.rate,
            duration_s=86400,  # leaving the context ends the load
            connection_count=round(Workload.connection_count * scale),
            seed=options.seed,
        )
        optional_detectors = {change.site_id: change.detector_id for change in self._changes}
        loads = national.plan_requests(self._layout, workload, optional_detectors)
        start = time.time()
        with (
            observe_region(self._region, record, max(1.0, options.site_count / PROBE_RATE)),
            generate_requests(self._region, workload, record, loads) as load,
            run_changes(deployment, self._layout, self._changes, options.site_cpus),
        ):
            self._feed.resume_interrupted_site()
            time.sleep(SETTLE_S)
            try:
                for index, (name, duration_s) in enumerate(options.scenarios):
                    self._run_scenario(index, name, duration_s)
            except (OSError, RuntimeError):  # the record so far is still checked
                problem = traceback.format_exc()
                deployment.add_result("record", "every scenario runs", self._roles.hub, problem)
            deployment.scenario_name = "end"
            for process in load.processes:
                process.terminate()
            summary = load.wait_for_summary()
        feeds.record_pulled_readings(self._pulled_streams, start, time.time(), record)
        self._feed.request_stop()
        self._feed.wait_for_posts()
        return summary

    def stop_region(self) -> None:
        """Stop the sites, and add what their disks hold to the record."""
        time.sleep(AUDIT_DELAY_S)
        deployment, region = self.deployment, self._region
        self._check_published_cards()
        for replica in list_replicas(region.sites):
            status = deployment.processes.get_process(replica).poll()
            problem = status is not None and f"exit status {status}"
            deployment.add_result("report", "no site exits by itself", replica, problem)
            log = deployment.processes.get_log_path(replica).read_text()
            problem = "".join(log.partition("Traceback (most recent call last)")[1:])[:1000]
            deployment.add_result("report", "no log has a traceback", replica, problem)
        deployment.processes.kill_sites(region.sites)
        os.sched_setaffinity(0, self._options.site_cpus + self._options.client_cpus)
        collect_evidence(region, self.record_directory)

    def check_detector_changes(self, timeline: Timeline) -> None:
        for change in self._list_started_changes():
            site = timeline.sites[change.site_id]
            count = count_wrong_responses(change, site)
            description = "a whole-site response has exactly the site's current detectors"
            self.deployment.add_result("P3", description, site.site, count and f"{count} differ")
            delay_s = change.completed_at - change.started_at
            problem = delay_s > CHANGE_LIMIT_S and (
                f"{delay_s:.1f} s from {change.started_at:.1f}: {change.problem}"
            )
            description = "adding or retiring a detector takes at most 10 s, also during a fault"
            self.deployment.add_result("target", description, site.site, problem)

    def _run_scenario(self, index: int, name: str, duration_s: float) -> None:
        deployment = self.deployment
        deployment.scenario_name = f"{index + 1}:{name}"
        print_progress(deployment.scenario_name)
        with probe_levels(deployment, self._probe_rounds[index]):
            SCENARIOS[name].inject_fault(deployment, duration_s)
            self._wait_for_recovery()
            time.sleep(SETTLE_S)
        deployment.record_statuses()

    def _list_started_changes(self) -> list[DetectorChange]:
        return [change for change in self._changes if change.started_at < math.inf]

    def _check_published_cards(self) -> None:
        """Whether a change succeeded or not, the manifest must come to agree with the site."""
        sites = {site.site_id: site for site in self._region.sites}
        for change in self._list_started_changes():
            site = sites[change.site_id]

            def is_published(site: Site = site, detector_id: str = change.detector_id) -> bool:
                manifest = tomllib.loads(self.deployment.services.manifest_path.read_text())
                with SiteClient(site) as client:
                    status, _ = client.send_request(f"/v1/forecast?detectors={detector_id}")
                return (detector_id in manifest["sites"][site.site_id]["detectors"]) == (
                    status == 200
                )

            problem = not wait_until(is_published, CARD_TIMEOUT_S) and change.detector_id
            description = "a change of detectors reaches the registrar"
            self.deployment.add_result("report", description, site, problem)

    def _wait_for_recovery(self) -> None:
        pending = list_replicas(self._region.sites)

        def poll_replicas() -> bool:
            with ThreadPoolExecutor(4) as executor:
                results = list(executor.map(is_recovered, pending))
            pending[:] = [x for x, is_done in zip(pending, results, strict=True) if not is_done]
            return not pending

        start = get_time()
        wait_until(poll_replicas, self._options.recovery_timeout_s)
        print_progress(f"  recovered after {get_time() - start:.1f} s")
        description = "every site and replica serves and takes posts again after a fault"
        problem = pending and f"not {[replica.name for replica in pending]}"
        self.deployment.add_result("report", description, self._roles.hub, problem)
