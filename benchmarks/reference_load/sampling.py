"""Sample the counters of running sites. A site that does not answer has done no work."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
import psutil

from verification.client import SiteClient
from verification.clock import get_time
from verification.record import StatusPoll
from verification.region import Region, Site
from verification.signals import is_extra_server, list_descendants


@dataclass(frozen=True)
class SiteSample:
    status: StatusPoll  # its step is None if the site did not answer, or has no step yet
    cpu_s: float
    server_cpu_s: float
    written_bytes: int


def list_processes(site: Site) -> list[psutil.Process]:
    """Return the server first, or nothing if the site has exited."""
    with suppress(psutil.NoSuchProcess):
        return [psutil.Process(site.pid), *list_descendants(site.pid)] if site.pid else []
    return []


def sample_site(site: Site) -> SiteSample:
    """A process's counters include its ended children, such as a worker that was replaced."""
    sent_at = get_time()
    with SiteClient(site, timeout_s=30.0) as client:
        status = client.poll_status()
    cpu_s = server_cpu_s = written_bytes = 0
    for process in list_processes(site):
        with suppress(psutil.NoSuchProcess):
            times = process.cpu_times()
            cpu_s += sum(times[:4])
            server_cpu_s += sum(times[:2]) * (process.pid == site.pid or is_extra_server(process))
            written_bytes += process.io_counters().write_bytes
    status = status or StatusPoll(site.site_id, sent_at, get_time(), None, 0, 0, 0)
    return SiteSample(status, cpu_s, server_cpu_s, written_bytes)


def sample_sites(region: Region) -> list[SiteSample]:
    with ThreadPoolExecutor(4) as executor:
        return list(executor.map(sample_site, region.sites))


def measure_pss_mb(site: Site) -> float:
    pss_bytes = 0
    for process in list_processes(site):
        with suppress(psutil.NoSuchProcess):
            pss_bytes += process.memory_full_info().pss
    return pss_bytes / 1e6


def describe_site_load(first: SiteSample, last: SiteSample) -> str:
    duration_s = last.status.received_at - first.status.received_at
    cores = (last.cpu_s - first.cpu_s) / duration_s
    server_cores = (last.server_cpu_s - first.server_cpu_s) / duration_s
    update_rate = (last.status.update_count - first.status.update_count) / duration_s
    return (
        f"{first.status.site_id}: {cores:.2f} cores, of which servers {server_cores:.2f}; "
        f"{update_rate:.2f} updates/s"
    )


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
    is_running = np.array([None not in (x.status.step, y.status.step) for x, y in pairs])
    updates, gradients, peer_bytes = np.maximum([updates, gradients, peer_bytes], 0) * is_running
    cpu_s, server_cpu_s, written_bytes = np.maximum([cpu_s, server_cpu_s, written_bytes], 0)
    slots = durations_s / region.step_period_s
    degrees = [len(site.neighbors) for site in region.sites]
    scheduled_gradients = slots @ degrees
    return {
        "failed_site_ids": [region.sites[index].site_id for index in np.flatnonzero(~is_running)],
        "failed_site_count": int((~is_running).sum()),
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
