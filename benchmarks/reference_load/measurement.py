"""Measure a running region under load."""

import random
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.reference_load.freshness import measure_freshness_s
from benchmarks.reference_load.restart import (
    kill_sites,
    select_restarted_indexes,
    summarize_restart,
)
from verification.checks.responses import check_responses
from verification.checks.timeline import Timeline, load_timeline
from verification.client import SiteClient
from verification.latency import build_histogram, summarize_histogram
from verification.load_generator.runner import Workload, generate_load
from verification.record import NEIGHBOR_UNUSED, RECORDED_NEIGHBOR_COUNT, StatusPoll
from verification.region import Region, Site
from verification.signals import list_descendants

FRESHNESS_PROBE_COUNT = 20
SURGE_S, RECOVERY_S = 30.0, 5.0


@dataclass(frozen=True)
class SiteSample:
    status: StatusPoll
    cpu_s: float
    server_cpu_s: float
    written_bytes: int


def list_processes(site: Site) -> list[psutil.Process]:
    return [psutil.Process(site.pid), *list_descendants(site.pid)]


def sample_site(site: Site, processes: list[psutil.Process]) -> SiteSample:
    with SiteClient(site, timeout_s=30.0) as client:
        status = client.poll_status()
    if status is None:
        raise click.ClickException(f"site {site.site_id} did not answer GET /v1/status")
    cpu_s = [sum(process.cpu_times()[:2]) for process in processes]
    written_bytes = sum(process.io_counters().write_bytes for process in processes)
    return SiteSample(status, sum(cpu_s), cpu_s[0], written_bytes)


def read_busy_time_s(cpus: list[int]) -> float:
    """Return elapsed minus idle time of cpus, which includes kernel threads and interrupts."""
    times = psutil.cpu_times(percpu=True)
    return sum(time.monotonic() - times[cpu].idle - times[cpu].iowait for cpu in cpus)


def get_neighbor_use(timeline: Timeline, site_ids: set[str]) -> float:
    """Return the fraction of neighbors used, over all responses and edges within site_ids."""
    used_count = possible_count = 0
    for site in map(timeline.sites.get, site_ids):
        neighbor_ids = site.site.neighbors[:RECORDED_NEIGHBOR_COUNT]
        columns = [index for index, key in enumerate(neighbor_ids) if key in site_ids]
        used_count += int((site.responses["neighbor_lags"][:, columns] != NEIGHBOR_UNUSED).sum())
        possible_count += len(site.responses) * len(columns)
    return used_count / possible_count if possible_count else 1.0


def summarize_samples(region: Region, before: list[SiteSample], after: list[SiteSample]) -> dict:
    pairs = list(zip(before, after, strict=True))
    durations_s, updates, gradients, peer_bytes = (
        np.array(
            [getattr(last.status, name) - getattr(first.status, name) for first, last in pairs]
        )
        for name in ("received_at", "update_count", "gradients_applied", "peer_bytes_sent")
    )
    cpu_s, server_cpu_s, written_bytes = (
        np.array([getattr(last, name) - getattr(first, name) for first, last in pairs])
        for name in ("cpu_s", "server_cpu_s", "written_bytes")
    )
    slots = durations_s / region.step_period_s
    degrees = [len(site.neighbors) for site in region.sites]
    scheduled_gradients = slots @ degrees
    return {
        "slowest_site_update_fraction": (updates / slots).min(),
        "updates_per_s": (updates / durations_s).sum(),
        "gradient_fraction": gradients.sum() / scheduled_gradients if scheduled_gradients else 1.0,
        "gradient_fraction_of_updates": gradients.sum() / max(1, updates @ degrees),
        "max_status_s": max(each.status.received_at - each.status.sent_at for each in after),
        "server_cores_used": (server_cpu_s / durations_s).sum(),
        "written_gb_per_day": (written_bytes / durations_s).mean() * 86400 / 1e9,
        "cores_used": (cpu_s / durations_s).sum(),
        "cpu_ms_per_update": 1000 * cpu_s.sum() / max(1, updates.sum()),
        "mean_peer_bytes_per_s": (peer_bytes / durations_s).mean(),
        "max_peer_bytes_per_s": (peer_bytes / durations_s).max(),
    }


@contextmanager
def generate_surge(region: Region, workload: Workload, factor: float) -> Iterator[dict]:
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
                stack.enter_context(generate_load(region, phase, Path(directory)))

            list(executor.map(start_phase, phases))
            time.sleep(max(start + SURGE_S + RECOVERY_S - 0.5 - time.time(), 0))
            yield figures
        latency = summarize_histogram(build_histogram(load_timeline(Path(directory)).requests))
    figures |= {"surge_p99_ms": latency["p99_ms"], "surge_error_count": latency["error_count"]}


def measure_region(
    region: Region,
    workload: Workload,
    idle_s: float,
    site_cpus: list[int],
    record_directory: Path,
    restart_fraction: float = 0.0,
    surge_factor: float = 1.0,
) -> dict:
    """Measure idle_s seconds without forecast requests, and then workload.

    The service level is that of the sites that are not restarted.
    """
    killed_indexes = select_restarted_indexes(region, restart_fraction)
    indexes = sorted(set(range(len(region.sites))).difference(killed_indexes))
    whole_region, region = region, replace(region, sites=[region.sites[i] for i in indexes])
    processes = [list_processes(site) for site in region.sites]

    def sample_sites() -> list[SiteSample]:
        with ThreadPoolExecutor(4) as executor:
            return list(executor.map(sample_site, region.sites, processes))

    idle_samples = sample_sites()
    time.sleep(idle_s)
    idle_figures = summarize_samples(region, idle_samples, sample_sites())
    probed_sites = random.sample(region.sites, min(FRESHNESS_PROBE_COUNT, len(region.sites)))
    with (
        generate_surge(whole_region, workload, surge_factor) as surge_figures,
        generate_load(whole_region, workload, record_directory) as load,
        ThreadPoolExecutor(len(probed_sites) + 1) as executor,
    ):
        start, start_busy_s = time.monotonic(), read_busy_time_s(site_cpus)
        delays_s = np.linspace(0.1, 0.9, len(probed_sites)) * workload.duration_s
        intervals_s = [region.interval_s] * len(probed_sites)
        freshness_s = executor.map(measure_freshness_s, probed_sites, intervals_s, delays_s)
        kill = executor.submit(kill_sites, whole_region, killed_indexes, workload.duration_s / 3)
        before = sample_sites()
        # The last samples take as long as the first, and must also be taken under load.
        time.sleep(max(0.0, workload.duration_s - 2 * (time.monotonic() - start)))
        after = sample_sites()
        busy_cores = (read_busy_time_s(site_cpus) - start_busy_s) / (time.monotonic() - start)
        generator = load.wait_for_summary()
    pss_mb = [sum(process.memory_full_info().pss for process in group) / 1e6 for group in processes]
    timeline = load_timeline(record_directory)
    requests = timeline.requests[np.isin(timeline.requests["site_index"], indexes)]
    latency = summarize_histogram(build_histogram(requests))
    max_freshness_s, max_post_to_forecast_s = np.max(list(freshness_s), axis=0)
    findings = list(check_responses(timeline))
    return {
        **latency,
        **surge_figures,
        **summarize_restart(timeline.requests, killed_indexes, kill.result()),
        **summarize_samples(region, before, after),
        "error_fraction": latency["error_count"] / max(1, latency["request_count"]),
        "neighbor_use_fraction": get_neighbor_use(
            timeline, {site.site_id for site in region.sites}
        ),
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
    }
