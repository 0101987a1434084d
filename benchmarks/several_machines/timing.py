"""When half, 90% and all of the machines finished each phase, and where their time went."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import numpy as np

from benchmarks.several_machines.events import HostSample, Phase, RoundTrips
from benchmarks.several_machines.plan import Plan
from verification.checks.timeline import Timeline
from verification.record import read_events

CPU_STATES = ("user", "nice", "system", "softirq", "steal", "iowait", "idle")
ROLES = ("server", "worker", "supervisor", "generator", "tools", "other")


def format_row(*cells: object) -> str:
    return f"| {' | '.join(map(str, cells))} |"


def format_header(*cells: str) -> str:
    return f"\n{format_row(*cells)}\n{'|---' * len(cells)}|"


def format_phase(name: str, durations_s: dict[str, float], site_durations_s: list[float]) -> str:
    """durations_s has the slowest site of each host."""
    hosts = sorted(durations_s, key=durations_s.get, reverse=True)
    values = np.percentile([*durations_s.values()], [50, 90, 100], method="inverted_cdf")
    last = ", ".join(f"{host} {durations_s[host]:.3g}" for host in hosts[:4])
    typical, slowest = np.percentile(site_durations_s, [50, 99], method="inverted_cdf")
    cells = (f"{value:.3g}" for value in (*values, typical, slowest))
    return format_row(name, len(hosts), *cells, last)


def format_step_phase(timeline: Timeline) -> str:
    """A step lasts from the region's first response that has it until the site's first.

    A host's figure is the median, over the steps, of its last site.
    """
    sightings, starts, delays_s = [], {}, defaultdict(lambda: defaultdict(list))
    for site in timeline.sites.values():
        steps, indexes = np.unique(site.responses["step"], return_index=True)
        pairs = zip(site.received_at[indexes[1:]].tolist(), steps[1:].tolist(), strict=True)
        sightings += [(time, step, site.site.host) for time, step in pairs]
    for time, step, host in sorted(sightings):
        delays_s[host][step].append(time - starts.setdefault(step, time))
    medians_s = {host: np.median([*map(max, x.values())]) for host, x in delays_s.items()}
    all_delays_s = [x for host in delays_s.values() for values in host.values() for x in values]
    return format_phase("a step, until served", medians_s, all_delays_s)


def format_phases(phases: list[Phase], timeline: Timeline | None) -> Iterator[str]:
    yield format_header(
        "Phase", "Machines", "Half, s", "90%", "Last", "Sites: median", "p99", "The last machines"
    )
    groups = defaultdict(list)
    for phase in sorted(phases, key=lambda phase: phase.start):
        groups[phase.name].append((phase.duration_s or np.inf, phase.host))
    for name, pairs in groups.items():
        slowest = {host: duration_s for duration_s, host in sorted(pairs)}
        yield format_phase(name, slowest, [duration_s for duration_s, _ in pairs])
    if timeline:
        yield format_step_phase(timeline)


def compute_rates(samples: list[HostSample], start: float, end: float) -> Counter:
    """Return the increase per second of one host's counters. A restart resets those of roles."""
    inner = [sample for sample in samples if start <= sample.time <= end]
    rates = Counter()
    if len(inner) > 1:
        first, last = inner[0], inner[-1]
        for earlier, later in pairwise(inner):
            for name, value in later.counters.items():
                increase = max(0, value - earlier.counters.get(name, 0))
                rates[name] += increase / (last.time - first.time)
        rates.update(cpu_count=last.cpu_count, memory_bytes=last.memory_bytes, host_count=1)
    return rates


def format_shares(name: str, rates: Counter) -> str:
    total = sum(rates[f"cpu.{state}"] for state in CPU_STATES)
    cores = {role: (rates[f"{role}.user"], rates[f"{role}.system"]) for role in ROLES}
    stalls = (rates[f"stall.{key}"] / rates["host_count"] for key in ("cpu", "io", "memory"))
    written_bytes = rates["server.written_bytes"] + rates["worker.written_bytes"]
    return format_row(
        name,
        rates["cpu_count"],
        *(f"{rates[f'cpu.{state}'] / total:.0%}" for state in CPU_STATES),
        ", ".join(f"{key} {x:.2f}+{y:.2f}" for key, (x, y) in cores.items() if x + y > 0.005),
        f"{rates['worker.main_thread_run']:.2f}, {rates['worker.main_thread_queue']:.2f}",
        ", ".join(f"{value:.0%}" for value in stalls),
        f"{rates['sent_bytes'] / 1e6:.2f}",
        f"{written_bytes / 1e6:.2f}",
        f"{rates['memory_bytes'] / 1e9:.1f}",
    )


def format_machines(
    plan: Plan, samples: list[HostSample], periods: dict[str, tuple[float, float]]
) -> Iterator[str]:
    yield format_header(
        "Period, machines",
        "Cores",
        *CPU_STATES,
        "Cores by process, user+system",
        "Workers' main threads: running, queued",
        "Stalled on CPU, disk, memory",
        "Sent, MB/s",
        "Written, MB/s",
        "Memory, GB",
    )
    by_host = defaultdict(list)
    for sample in samples:
        by_host[sample.host].append(sample)
    site_hosts = {host for hosts in plan.host_groups.values() for host in hosts}
    groups = plan.host_groups | {"clients": sorted(by_host.keys() - site_hosts)}
    for period_name, period in periods.items():
        for name, hosts in groups.items():
            rates = {host: compute_rates(by_host[host], *period) for host in hosts}
            rates = {host: value for host, value in rates.items() if value}
            if rates:
                yield format_shares(f"{period_name}, {name}", sum(rates.values(), Counter()))
            if len(rates) > 1:
                host = min(rates, key=lambda x: rates[x]["cpu.idle"] / rates[x]["cpu_count"])
                yield format_shares(f"the busiest, {host}", rates[host])


def format_latencies(plan: Plan, timeline: Timeline, trips: list[RoundTrips]) -> Iterator[str]:
    """A failed request counts with the time until its failure."""
    yield format_header("Requests", "Count", "Failed", "p50, ms", "p99", "p99.9")
    requests, sites = timeline.requests, timeline.region.sites
    start = requests["scheduled_us"].min() / 1e6
    is_whole = requests["detector_count"] == 0

    def format_latency(name: str, latencies_ms: np.ndarray, failed_count: object = "") -> str:
        values = np.percentile(latencies_ms, [50, 99, 99.9]) if len(latencies_ms) else [np.nan] * 3
        return format_row(name, f"{len(latencies_ms):,}", failed_count, *np.round(values, 2))

    def format_requests(name: str, mask: np.ndarray) -> str:
        failed_count = (requests["status"][mask] != 200).sum()
        return format_latency(name, requests["latency_us"][mask] / 1000, f"{failed_count:,}")

    is_whole_large = np.zeros(len(requests), bool)
    for name, hosts in plan.host_groups.items():
        mask = np.array([site.host in hosts for site in sites])[requests["site_index"]]
        if name != "small sites":
            is_whole_large |= mask & is_whole
            yield format_requests(f"{name}, whole", mask & is_whole)
        yield format_requests(name, mask & ~is_whole_large)
        pairs = [
            x
            for trip in trips
            if trip.host in hosts
            for x in zip(trip.times, trip.durations_s, strict=True)
        ]
        times, durations_s = np.reshape(pairs, (-1, 2)).T
        yield format_latency(f"{name}, bare TCP", durations_s[times >= start] * 1000)
        yield format_latency(f"{name}, bare TCP before the load", durations_s[times < start] * 1000)
    yield format_requests("all but whole large sites", ~is_whole_large)
    yield format_latency("of these, until sent", requests["send_delay_us"][~is_whole_large] / 1000)
    posts = [x for site in timeline.sites.values() for x in site.posts if x.sent_at >= start]
    yield format_latency("posts", np.array([x.received_at - x.sent_at for x in posts]) * 1000)


def format_tables(plan: Plan, record_directory: Path, timeline: Timeline | None) -> str:
    phases, samples = (read_events(record_directory, kind) for kind in (Phase, HostSample))
    joint_times = defaultdict(float)
    for phase in (x for x in phases if x.name in ("start: joint", "start: loaded")):
        end = phase.start + (phase.duration_s or np.inf)
        joint_times[phase.host] = max(joint_times[phase.host], end)
    start = min(phase.start for phase in phases)
    tail_start = np.percentile([*joint_times.values()], 90, method="inverted_cdf")
    periods = {"start to 90%": (start, tail_start), "tail": (tail_start, max(joint_times.values()))}
    lines = list(format_phases(phases, timeline))
    if timeline:
        times = timeline.requests["scheduled_us"]
        periods["load"] = times.min() / 1e6, times.max() / 1e6
        lines += format_latencies(plan, timeline, read_events(record_directory, RoundTrips))
    else:
        end = max(sample.time for sample in samples)
        periods["last minute"] = end - 60, end
    return "\n".join([*lines, *format_machines(plan, samples, periods), ""])
