"""What runs on the client machines: forecast requests, and feeds with polls and probes."""

import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import asdict, replace
from pathlib import Path

from benchmarks.national_faults.changes import probe_levels, run_changes, select_probe_detectors
from benchmarks.national_faults.feeds import RecordedStream
from benchmarks.national_faults.run import FIRST_HUB_PROCESS_INDEX
from benchmarks.reference_load.freshness import Probe, measure_freshness_s
from benchmarks.reference_load.national import layout as national
from benchmarks.reference_load.national.changes import plan_detector_changes
from benchmarks.reference_load.national.feed import plan_streams, run_feed
from benchmarks.reference_load.national.scenario import MIN_PROBE_RESPONSE
from benchmarks.reference_load.national.traffic import NationalTraffic
from benchmarks.several_machines.events import Phase, Result
from benchmarks.several_machines.host import count_changes
from benchmarks.several_machines.monitor import measure_round_trips
from benchmarks.several_machines.plan import Plan
from splitcast.region.manifest_file import read_manifest
from verification.clock import get_time
from verification.harness.deployment import Deployment
from verification.load_generator.runner import SiteLoad, Workload, generate_load
from verification.observer import observe_region
from verification.record import append_events
from verification.region import Site
from verification.threads import run_threads

BACKFILL_DELAY_S, PROBE_ROUND_S = 15.0, 40.0
SITES_PER_LEVEL_PROBE = 25


def sleep_until(deadline: float) -> None:
    time.sleep(max(0.0, deadline - get_time()))


def send_requests(plan: Plan, workload: Workload, record_directory: Path, time_port: int) -> None:
    """The hub's clients have their own processes, which their reconnections keep busy."""
    layout, sites = plan.generate_layout(), plan.region.sites
    changes = plan_detector_changes(layout, count_changes(workload.duration_s))
    loads = national.plan_requests(layout, workload, {x.site_id: x.detector_id for x in changes})

    def run_generator(is_hub: bool) -> Result:
        part = replace(workload, first_process_index=FIRST_HUB_PROCESS_INDEX * is_hub)
        part_loads: list[SiteLoad] = [
            replace(load, weight=load.weight * ((site.site_id == layout.hub_id) == is_hub))
            for site, load in zip(sites, loads, strict=True)
        ]
        with generate_load(plan.region, part, record_directory, part_loads) as load:
            summary = load.wait_for_summary()
            counts = {"is_hub": is_hub, "connection_count": sum(load.wait_for_connection_counts())}
        return Result("generator", summary | counts)

    weights, stopped = Counter(), threading.Event()
    for site, load in zip(sites, loads, strict=True):
        for replica in site.list_replicas():
            weights[replica.host] += load.weight / len(site.list_replicas())
    arguments = weights, time_port, record_directory, stopped
    thread = threading.Thread(target=measure_round_trips, args=arguments)
    with run_threads([thread], stopped), ThreadPoolExecutor() as executor:
        append_events(record_directory, executor.map(run_generator, (True, False)))


def feed_sites(
    plan: Plan,
    sites: list[Site],
    record_directory: Path,
    start_at: float,
    duration_s: float,
    has_faults: bool,
) -> None:
    """Feed sites from now on. From start_at, also poll them, write to them and probe them.

    With has_faults, probes watch that a forecast stays at a posted level. Otherwise they time a
    post at every site, and the polls and writes, which the national load lacks, are rare.
    """
    layout, region = plan.generate_layout(), replace(plan.region, sites=sites)
    manifest = read_manifest(Path(plan.directory, "region.toml"))
    large_sites = [site for site in sites if site.site_id in layout.large_site_ids]
    round_count = int(duration_s // PROBE_ROUND_S)
    if has_faults:
        small_sites = [site for site in sites if site not in large_sites]
        probed_sites = large_sites + small_sites[::SITES_PER_LEVEL_PROBE]
    else:
        probed_sites = sites
    rounds = select_probe_detectors(layout, probed_sites, round_count)
    if not has_faults:
        rounds[1:] = [[pair for pair in pairs if pair[0] in large_sites] for pairs in rounds[1:]]
    probed_ids, ends = {key for pairs in rounds for _, key in pairs}, plan.get_history_ends(layout)
    streams = plan_streams(layout, manifest, region, ends, national.HUB_POST_COUNT, probed_ids)
    streams = [RecordedStream(stream, record_directory) for stream in streams]
    deployment = Deployment(plan.region, record_directory, None, None, {})
    derive = {x.site_id: NationalTraffic(layout, manifest, x.site_id) for x in probed_sites}

    def time_post(site: Site, detector_id: str, round_index: int) -> Phase:
        span_s = PROBE_ROUND_S if site in large_sites else 0.9 * duration_s
        delay_s = round_index * PROBE_ROUND_S + random.Random(detector_id).uniform(0, span_s)
        covariates = derive[site.site_id].derive_covariates
        probe = Probe(site.site_id, detector_id, delay_s, MIN_PROBE_RESPONSE, covariates)
        _, total_s = measure_freshness_s(site, region.interval_s, probe)
        return Phase("post to forecast", site.host, site.site_id, start_at + delay_s, total_s)

    def run_probes() -> None:
        if not has_faults:
            tasks = [(*pair, index) for index, pairs in enumerate(rounds) for pair in pairs]
            with ThreadPoolExecutor(len(tasks)) as executor:
                append_events(record_directory, executor.map(time_post, *zip(*tasks, strict=True)))
            return
        for index, pairs in enumerate(rounds):
            deployment.scenario_name = f"{index * PROBE_ROUND_S:.0f} s"
            with probe_levels(deployment, pairs):
                sleep_until(start_at + (index + 1) * PROBE_ROUND_S)

    with run_feed(streams, layout.city_ids[0]) as feed:
        sleep_until(start_at)
        timer = threading.Timer(BACKFILL_DELAY_S, feed.resume_interrupted_site)
        timer.start()
        has_hub = any(site.site_id == layout.hub_id for site in sites)
        with (
            observe_region(region, record_directory, 1.0 if has_faults else 5.0),
            run_changes(deployment, layout, [], []) if has_hub else nullcontext(),
        ):
            run_probes()
            sleep_until(start_at + duration_s)
        feed.request_stop()
        feed.wait_for_posts()
    findings = deployment.findings.values()
    append_events(record_directory, [Result("finding", asdict(item)) for item in findings])
