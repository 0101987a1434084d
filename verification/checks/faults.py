"""P8, recovery times and the request tail, per fault."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from verification.checks.findings import Finding
from verification.checks.timeline import REPLICA_KINDS, RESTART_KINDS, SiteTimeline, Timeline
from verification.latency import build_histogram, summarize_histogram
from verification.record import MODES, NEIGHBOR_UNUSED, RECORDED_NEIGHBOR_COUNT, Failure, Fault

RECOVERY_WINDOW_S = 10.0  # a fault's window includes this much time after its end
MIN_UPDATE_FRACTION = 0.95
MAX_POLL_GAP_S = 1.5  # between the observer's status polls of a site that answers
MAX_SERVING_DELAY_S = 5.0
MAX_JOINT_DELAY_S = 10.0
MAX_P99_MS = 10.0
LATE_SEND_DELAY_US = 1000
FAILURE_EXAMPLE_COUNT = 4
NETWORK_KINDS = ("partition", "network", "reconfiguration", "service")  # sites serve and train
MASKED_KINDS = ("minority", "replica_disk", "service")  # the edges must recover during the fault
INPUT_EXPIRY_S = 2.0  # an embedding from before a fault may be in use for this long
MAX_EDGE_DELAY_S = 120.0  # a longer delay is reported as inf
SERVING_KINDS = ("full_disk", "stalled_disk", "worker")  # the sites must keep serving


@dataclass(frozen=True)
class FaultReport:
    """Healthy sites are those that no process or disk fault hit during the window."""

    name: str
    kind: str
    site_count: int
    start: float
    end: float
    duration_s: float
    healthy_requests: dict[str, float]
    healthy_failures: list[str]  # the first and last of healthy_requests without status 200
    late_fraction: float  # of healthy_requests: delayed by the generator or its busy connections
    light_host_requests: dict[str, float]  # healthy_requests without the busy hosts, if any
    affected_requests: dict[str, float]
    affected_write_statuses: dict[int, int]
    update_fractions: dict[str, float]  # of healthy sites
    # Seconds from the end of the fault, for the slowest affected site; inf if it never happened.
    serving_delay_s: float
    training_delay_s: float
    joint_delay_s: float
    # Seconds until each edge of the region had been in use again. They count from the start of a
    # fault of MASKED_KINDS, where INPUT_EXPIRY_S is the minimum, and otherwise from its end.
    edge_delay_s: float
    untrained_edges: list[tuple[str, str]]  # no gradient applied during the fault


def get_update_fraction(timeline: Timeline, site_id: str, start: float, end: float) -> float:
    """Return saved updates per whole step period, between the polls that enclose the window.

    No poll counts that follows the site's own next fault. If the polls end earlier than that
    explains, the rest of the window counts as time without updates.
    """
    own_starts = (
        fault.start
        for fault in timeline.faults
        if site_id in fault.site_ids and fault.kind not in NETWORK_KINDS and fault.start >= end
    )
    next_start, period_s = min(own_starts, default=np.inf), timeline.region.step_period_s
    polls = [poll for poll in timeline.sites[site_id].polls if poll.sent_at < next_start]
    if len(polls) < 2:
        return 0.0
    first = next((poll for poll in reversed(polls) if poll.received_at <= start), polls[0])
    last = next((poll for poll in polls if poll.sent_at >= end), polls[-1])
    last_time = max(last.sent_at, end - MAX_POLL_GAP_S) if next_start < np.inf else last.sent_at
    slot_count = (last_time - first.received_at) // period_s
    return min(1.0, (last.update_count - first.update_count) / max(1, slot_count))


def measure_recovery(timeline: Timeline, site_id: str, end: float) -> list[float]:
    """Return the seconds from end until the site served, served a new step, and was joint."""
    site, region = timeline.sites[site_id], timeline.region
    is_later = site.sent_at >= end + site.clock_skew_s
    steps = site.responses["step"]
    new_step = max(
        steps[site.received_at < end].max(initial=0) + 1,
        (end - region.created_at) // region.step_period_s,
    )
    conditions = (True, steps >= new_step, site.responses["mode"] == MODES.index("joint"))
    return [site.received_at[is_later & mask].min(initial=np.inf) - end for mask in conditions]


def find_last_edge_use(site: SiteTimeline, start: float) -> float:
    """Return when the requests from start on had been answered with each neighbor at least once."""
    window = slice(*np.searchsorted(site.received_at, [start, start + MAX_EDGE_DELAY_S]))
    responses, neighbor_count = site.responses[window], len(site.site.neighbors)
    further_count = max(neighbor_count - RECORDED_NEIGHBOR_COUNT, 0)
    is_used = np.column_stack(
        [
            responses["neighbor_lags"][:, :neighbor_count] != NEIGHBOR_UNUSED,
            responses["further_neighbor_count"] == further_count,
        ]
    )
    is_used[site.sent_at[window] < start] = False
    if not is_used.any(axis=0).all():
        return np.inf
    return float(site.received_at[window][is_used.argmax(axis=0).max()])


def measure_edge_delay(timeline: Timeline, kind: str, start: float, end: float) -> float:
    origin = start if kind in MASKED_KINDS else end
    first_time = max(origin, start + INPUT_EXPIRY_S)
    times = (find_last_edge_use(site, first_time) for site in timeline.sites.values())
    return round(max(times) - origin, 2)


def list_untrained_edges(site: SiteTimeline, start: float, end: float) -> list[tuple[str, str]]:
    if site.was_state_lost(start, end):  # the audit log of the window is gone
        return []
    steps = set(site.responses["step"][(site.sent_at > start) & (site.received_at < end)].tolist())
    senders = {
        neighbor_id
        for entry in site.saved_steps
        for neighbor_id, batch_step in entry.gradients
        if entry.step in steps and batch_step - 1 in steps
    }
    return [(sender, site.site.site_id) for sender in site.site.neighbors if sender not in senders]


def describe_failures(timeline: Timeline, requests: np.ndarray, start: float) -> list[str]:
    failures = np.sort(requests[requests["status"] != 200], order="scheduled_us")
    names = {failure.value: failure.name for failure in Failure}
    return [
        f"{timeline.region.sites[row['site_index']].site_id} "
        f"{names.get(row['status'], row['status'])} at {row['scheduled_us'] / 1e6 - start:.3f} s "
        f"after {row['latency_us'] / 1000:.1f} ms"
        for row in np.delete(failures, slice(FAILURE_EXAMPLE_COUNT, -FAILURE_EXAMPLE_COUNT))
    ]


def build_fault_report(
    timeline: Timeline, parts: list[Fault], busy_site_ids: set[str]
) -> FaultReport:
    start, end = min(part.start for part in parts), max(part.end for part in parts)
    window_end = end + RECOVERY_WINDOW_S
    ends = {site_id: part.end for part in parts for site_id in part.site_ids}
    unhealthy = {
        site_id
        for fault in timeline.faults
        if fault.kind not in NETWORK_KINDS
        and fault.start < window_end
        and start < fault.end + MAX_SERVING_DELAY_S
        for site_id in fault.site_ids
    }
    healthy = timeline.sites.keys() - unhealthy
    scheduled_us = timeline.requests["scheduled_us"]
    requests = timeline.requests[(scheduled_us >= start * 1e6) & (scheduled_us < window_end * 1e6)]

    def select_requests(site_ids) -> np.ndarray:
        is_selected = np.array([site_id in site_ids for site_id in timeline.sites])
        return requests[is_selected[requests["site_index"]]]

    healthy_requests = select_requests(healthy)
    light_host_requests = select_requests(healthy - busy_site_ids if busy_site_ids else ())
    late_count = int((healthy_requests["send_delay_us"] > LATE_SEND_DELAY_US).sum())
    affected = [timeline.sites[site_id] for site_id in ends]
    writes = (write for site in affected for write in site.writes if start <= write.sent_at < end)
    delays_s = [measure_recovery(timeline, site_id, time) for site_id, time in ends.items()]
    slowest_delays_s = np.max([[0.0, 0.0, 0.0], *delays_s], axis=0)
    serving_delay_s, training_delay_s, joint_delay_s = slowest_delays_s.round(2).tolist()
    return FaultReport(
        name=parts[0].name,
        kind=parts[0].kind,
        site_count=len(ends),
        start=start,
        end=end,
        duration_s=round(end - start, 1),
        healthy_requests=summarize_histogram(build_histogram(healthy_requests)),
        healthy_failures=describe_failures(timeline, healthy_requests, start),
        late_fraction=late_count / max(len(healthy_requests), 1),
        light_host_requests=summarize_histogram(build_histogram(light_host_requests)),
        affected_requests=summarize_histogram(build_histogram(select_requests(ends))),
        affected_write_statuses=dict(Counter(write.status for write in writes)),
        update_fractions={
            site_id: min(
                get_update_fraction(timeline, site_id, start, time)
                for time in (max(end, start + RECOVERY_WINDOW_S), window_end)
            )
            for site_id in sorted(healthy)
        },
        serving_delay_s=serving_delay_s,
        training_delay_s=training_delay_s,
        joint_delay_s=joint_delay_s,
        edge_delay_s=measure_edge_delay(timeline, parts[0].kind, start, end),
        untrained_edges=[
            edge
            for site in affected
            if parts[0].kind == "network"
            for edge in list_untrained_edges(site, start, end)
        ],
    )


def find_busy_sites(timeline: Timeline, host_count: int) -> set[str]:
    """Return the sites of the host_count hosts that got the most requests."""
    sites, host_counts = timeline.region.sites, Counter()
    for site, count in zip(sites, np.bincount(timeline.requests["site_index"]), strict=False):
        host_counts[site.host] += count
    busy_hosts = dict(host_counts.most_common(host_count))
    return {site.site_id for site in sites if site.host in busy_hosts}


def build_fault_reports(timeline: Timeline, busy_host_count: int) -> list[FaultReport]:
    busy_site_ids = find_busy_sites(timeline, busy_host_count)
    groups = defaultdict(list)
    for fault in timeline.faults:
        groups[fault.name].append(fault)
    return [
        build_fault_report(timeline, parts, busy_site_ids)
        for parts in groups.values()
        # A fault of the replicas of every site leaves no healthy site, and has FailoverReports.
        if parts[0].kind not in REPLICA_KINDS or not all(x.replicas for x in timeline.region.sites)
    ]


def check_faults(reports: list[FaultReport]) -> Iterator[Finding]:
    """Findings labeled "target" depend on the hardware; they are no promises."""
    training = Finding("P8", "healthy sites keep 95% of their update rate during each fault")
    serving = Finding("P8", "healthy sites answer every request during each fault")
    disk = Finding(
        "target", "a site whose disk or worker has failed answers every forecast request"
    )
    writes = Finding("target", "a probe write to such a site gets 200, 503 or 507")
    tail = Finding("target", "healthy sites hold p99 <= 10 ms during each fault")
    restart = Finding("target", "a restarted site serves within 5 s")
    joint = Finding("target", "affected sites train and are joint within 10 s")
    edges = Finding("target", "every edge trains on a slow, lossy network")
    for report in reports:
        name, healthy = report.name, report.healthy_requests
        fractions = list(report.update_fractions.items())
        training.add_results(name, fractions, [item[1] < MIN_UPDATE_FRACTION for item in fractions])
        failures = f"{healthy['error_count']:,} errors: {'; '.join(report.healthy_failures)}"
        serving.add_results(name, [failures], [healthy["error_count"] > 0])
        tail.add_results(name, [healthy["p99_ms"]], [healthy["p99_ms"] > MAX_P99_MS])
        delay_s = max(report.training_delay_s, report.joint_delay_s)
        joint.add_results(name, [delay_s], [delay_s > MAX_JOINT_DELAY_S])
        if report.kind in RESTART_KINDS:
            delay_s = report.serving_delay_s
            restart.add_results(name, [delay_s], [delay_s > MAX_SERVING_DELAY_S])
        if report.kind in SERVING_KINDS:
            affected = report.affected_requests
            disk.add_results(name, [affected], [affected["error_count"] > 0])
            statuses = report.affected_write_statuses
            writes.add_results(name, [statuses], [not statuses.keys() <= {200, 503, 507}])
        if report.kind == "network":
            edges.add_results(name, [report.untrained_edges[:5]], [bool(report.untrained_edges)])
    yield from (training, serving, disk, writes, tail, restart, joint, edges)
