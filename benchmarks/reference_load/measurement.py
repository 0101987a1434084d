"""Measure a running region under load."""

import random
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil

from benchmarks.reference_load.freshness import FRESHNESS_LIMIT_S, Probe, measure_freshness_s
from benchmarks.reference_load.restart import (
    kill_sites,
    select_restarted_indexes,
    summarize_restart,
)
from benchmarks.reference_load.sampling import (
    SiteSample,
    measure_pss_mb,
    sample_sites,
    summarize_samples,
)
from verification.checks.findings import Finding
from verification.checks.responses import SERVING, check_responses
from verification.checks.timeline import Timeline, load_timeline
from verification.latency import build_histogram, summarize_histogram
from verification.load_generator.runner import RunningLoad, SiteLoad, Workload, generate_load
from verification.record import NEIGHBOR_UNUSED, RECORDED_NEIGHBOR_COUNT, Defect
from verification.region import Region

FRESHNESS_PROBE_COUNT = 20
SURGE_S, RECOVERY_S = 30.0, 5.0


class Scenario:
    """What a load does besides its requests. These are the reference load's defaults."""

    site_loads: list[SiteLoad] | None = None  # None follows from the Workload alone

    def list_probes(self, region: Region, duration_s: float) -> list[Probe]:
        sites = random.sample(region.sites, min(FRESHNESS_PROBE_COUNT, len(region.sites)))
        delays_s = np.linspace(0.1, 0.9, len(sites)) * duration_s
        return [
            Probe(site.site_id, random.choice(site.detectors), delay_s)
            for site, delay_s in zip(sites, delays_s, strict=True)
        ]

    def run_events(self, region: Region) -> AbstractContextManager:
        """The context lasts as long as the requests."""
        return nullcontext()

    def collect_evidence(self, region: Region, record_directory: Path) -> None:
        """Add to the record after the last request."""

    def check_promises(self, timeline: Timeline) -> list[Finding]:
        return list(check_responses(timeline))

    def summarize_run(
        self,
        timeline: Timeline,
        load: RunningLoad,
        before: list[SiteSample],
        after: list[SiteSample],
    ) -> dict:
        """Return figures that are added to those of measure_region, or replace them."""
        return {}


def read_busy_time_s(cpus: list[int]) -> float:
    """Return elapsed minus idle time of cpus, which includes kernel threads and interrupts."""
    times = psutil.cpu_times(percpu=True)
    return sum(time.monotonic() - times[cpu].idle - times[cpu].iowait for cpu in cpus)


def get_neighbor_use(timeline: Timeline, site_ids: set[str], served_ids: Iterable[str]) -> float:
    """Return the fraction of the neighbors in site_ids that the responses of served_ids used."""
    used_count = possible_count = 0
    for site in map(timeline.sites.get, served_ids):
        responses, neighbor_ids = site.responses, site.site.neighbors
        columns = [i for i, key in enumerate(neighbor_ids) if key in site_ids]
        recorded_columns = [index for index in columns if index < RECORDED_NEIGHBOR_COUNT]
        used_count += int(
            (responses["neighbor_lags"][:, recorded_columns] != NEIGHBOR_UNUSED).sum()
        )
        # The record does not name the further neighbors, so the others are assumed to be used.
        other_count = sum(key not in site_ids for key in neighbor_ids[RECORDED_NEIGHBOR_COUNT:])
        further_counts = responses["further_neighbor_count"].astype(int)
        used_count += int(np.maximum(further_counts - other_count, 0).sum())
        possible_count += len(responses) * len(columns)
    return used_count / possible_count if possible_count else 1.0


def find_loading_sites(region: Region, requests: np.ndarray) -> list[str]:
    """Return the ids of the sites that answered any of `requests` without a requested block."""
    indexes = requests["site_index"][requests["defects"] & Defect.NOT_LOADED != 0]
    return [region.sites[index].site_id for index in np.unique(indexes)]


@contextmanager
def generate_surge(
    region: Region, workload: Workload, factor: float, site_loads: list[SiteLoad] | None
) -> Iterator[dict]:
    """Enter just before the recovery from a surge ends. The plain rate continues until then."""
    figures = {}
    if factor == 1:
        yield figures
        return
    start = time.time() + 3  # after the connections are open
    phases = {
        "plain": (workload.rate, SURGE_S + RECOVERY_S),
        "surge": ((factor - 1) * workload.rate, SURGE_S),
    }
    with tempfile.TemporaryDirectory() as directory:
        with ExitStack() as stack, ThreadPoolExecutor() as executor:

            def start_phase(name: str) -> None:
                rate, duration_s = phases[name]
                phase = replace(
                    workload, rate=rate, duration_s=duration_s, start_at=start, name=name
                )
                stack.enter_context(generate_load(region, phase, Path(directory), site_loads))

            list(executor.map(start_phase, phases))
            time.sleep(max(start + SURGE_S + RECOVERY_S - 0.5 - time.time(), 0))
            yield figures
        timeline = load_timeline(Path(directory))
        latency, site_ids = summarize_histogram(build_histogram(timeline.requests)), timeline.sites
        figures |= {
            "surge_p99_ms": latency["p99_ms"],
            "surge_error_count": latency["error_count"],
            "surge_answer_count": latency["request_count"] - latency["error_count"],
            "surge_neighbor_use_fraction": get_neighbor_use(timeline, set(site_ids), site_ids),
        }


def measure_region(
    region: Region,
    workload: Workload,
    idle_s: float,
    site_cpus: list[int],
    record_directory: Path,
    restart_fraction: float = 0.0,
    surge_factor: float = 1.0,
    scenario: Scenario | None = None,
) -> dict:
    """Measure idle_s seconds without forecast requests, and then workload.

    The service level is that of the sites that are not restarted.
    """
    scenario = scenario or Scenario()
    killed_indexes = select_restarted_indexes(region, restart_fraction)
    indexes = sorted(set(range(len(region.sites))).difference(killed_indexes))
    whole_region, region = region, replace(region, sites=[region.sites[i] for i in indexes])
    sites = {site.site_id: site for site in region.sites}
    idle_samples = sample_sites(region)
    time.sleep(idle_s)
    idle_figures = summarize_samples(region, idle_samples, sample_sites(region))
    probes = scenario.list_probes(region, workload.duration_s)
    with (
        generate_surge(whole_region, workload, surge_factor, scenario.site_loads) as surge_figures,
        generate_load(whole_region, workload, record_directory, scenario.site_loads) as load,
        ThreadPoolExecutor(len(probes) + 1) as executor,
        scenario.run_events(whole_region),
    ):
        start, start_busy_s = time.monotonic(), read_busy_time_s(site_cpus)
        freshness_s = executor.map(
            lambda probe: measure_freshness_s(sites[probe.site_id], region.interval_s, probe),
            probes,
        )
        kill = executor.submit(kill_sites, whole_region, killed_indexes, workload.duration_s / 3)
        before = sample_sites(region)
        # The last samples take as long as the first, and must also be taken under load.
        time.sleep(max(0.0, workload.duration_s - 2 * (time.monotonic() - start)))
        after = sample_sites(region)
        busy_cores = (read_busy_time_s(site_cpus) - start_busy_s) / (time.monotonic() - start)
        generator = load.wait_for_summary()
    pss_mb = list(map(measure_pss_mb, region.sites))
    scenario.collect_evidence(whole_region, record_directory)
    timeline = load_timeline(record_directory)
    requests = timeline.requests[np.isin(timeline.requests["site_index"], indexes)]
    latency = summarize_histogram(build_histogram(requests))
    freshness_s = list(freshness_s)
    max_freshness_s, max_post_to_forecast_s = np.max(freshness_s, axis=0)
    findings = [item for item in scenario.check_promises(timeline) if item.promise != SERVING]
    sample_figures = summarize_samples(region, before, after)
    failed_ids = sorted(
        {*sample_figures["failed_site_ids"], *find_loading_sites(whole_region, requests)}
    )
    return {
        **latency,
        **surge_figures,
        **summarize_restart(timeline.requests, killed_indexes, kill.result()),
        **sample_figures,
        "failed_site_ids": failed_ids,
        "failed_site_count": len(failed_ids),
        "error_fraction": latency["error_count"] / max(1, latency["request_count"]),
        "neighbor_use_fraction": get_neighbor_use(timeline, set(sites), sites),
        "late_probes": [
            f"{probe.detector_id} at {probe.delay_s:.1f} s took {duration_s:.1f} s"
            for probe, (duration_s, _) in zip(probes, freshness_s, strict=True)
            if duration_s > FRESHNESS_LIMIT_S
        ],
        "max_freshness_s": float(max_freshness_s),
        "max_post_to_forecast_s": float(max_post_to_forecast_s),
        "violation_count": sum(finding.violation_count for finding in findings),
        "violations": [f"{f.description}: {example}" for f in findings for example in f.examples],
        "busy_site_cores": busy_cores,
        "idle_cores_used": idle_figures["cores_used"],
        "idle_cpu_ms_per_update": idle_figures["cpu_ms_per_update"],
        "mean_pss_mb": np.mean(pss_mb),
        "max_pss_mb": max(pss_mb),
        "generator_late_fraction": generator["late_fraction"],
        "generator_cpu_utilization": generator["cpu_utilization"],
        **scenario.summarize_run(timeline, load, before, after),
    }
