"""Check the merged record of all machines against the promises."""

from collections import defaultdict
from dataclasses import asdict
from pathlib import Path

import numpy as np

from benchmarks.national_faults.__main__ import check_requests_between_faults, format_table
from benchmarks.reference_load.national.batches import BatchWindow
from benchmarks.reference_load.national.changes import (
    CHANGE_LIMIT_S,
    DetectorChange,
    count_wrong_responses,
)
from benchmarks.several_machines.events import Outage, Result
from benchmarks.several_machines.plan import Plan
from splitcast.region.manifest_file import read_manifest
from verification.checker import check_timeline, format_result
from verification.checks.faults import get_update_fraction
from verification.checks.findings import Finding
from verification.checks.timeline import SiteTimeline, Timeline, load_timeline
from verification.peer_traffic import PACKET_DTYPE, WINDOW_LIMITS, get_largest_window
from verification.record import NEIGHBOR_UNUSED, Fault, append_events, read_events, write_region
from verification.region import Region

POWER_LOSS_NAME = "power"  # of the file with the faults that follow from the outages
TRAINING_HEADER = """\
| Period | Neighbors used: all, worst site, hub | Updates: slowest site, hub | Batches a minute: \
worst edge, median edge |
|---|---|---|---|"""


def convert_outages(region: Region, outages: list[Outage]) -> list[Fault]:
    """A replicated site's fault lasts while it lacks one replica, or while it lacks a majority."""
    groups, faults = defaultdict(dict), []
    for outage in outages:
        groups[outage.name][outage.host] = outage
    for name, by_host in groups.items():
        for site in region.sites:
            replicas = site.list_replicas()
            if not (hits := [by_host[each.host] for each in replicas if each.host in by_host]):
                continue
            starts, ends = sorted(hit.start for hit in hits), sorted(hit.end for hit in hits)
            spare_count = (len(replicas) - 1) // 2
            if len(hits) <= spare_count:
                faults.append(Fault(name, "minority", [site.site_id], starts[0], ends[-1]))
            else:
                kind, end = "majority" if site.replicas else "power_loss", ends[-1 - spare_count]
                faults.append(Fault(name, kind, [site.site_id], starts[spare_count], end))
    return faults


def load_merged_timeline(plan: Plan, record_directory: Path) -> Timeline:
    write_region(record_directory, plan.region)
    (record_directory / f"{Fault.file_prefix}-{POWER_LOSS_NAME}.jsonl").unlink(missing_ok=True)
    faults = convert_outages(plan.region, read_events(record_directory, Outage))
    append_events(record_directory, faults, POWER_LOSS_NAME)
    return load_timeline(record_directory)


def check_packets(region: Region, record_directory: Path) -> tuple[list[Finding], dict[int, int]]:
    """Also return the most bytes of any site, by the seconds of the window."""
    parts = [np.fromfile(path, PACKET_DTYPE) for path in record_directory.glob("packets-*.bin")]
    packets = np.concatenate(parts)
    packets = packets[np.lexsort((packets["time"], packets["site_index"]))]
    groups = np.split(packets, np.searchsorted(packets["site_index"], range(1, len(region.sites))))
    findings, peaks = [], {}
    for window_s, limit in WINDOW_LIMITS.items():
        findings.append(Finding("P7", f"a site sends at most {limit:,} bytes in {window_s} s"))
        for site, rows in zip(region.sites, groups, strict=True):
            peak = get_largest_window(rows["time"], rows["size"], window_s) if len(rows) else None
            findings[-1].add_results(site.site_id, [peak], [not peak or peak[0] > limit])
            peaks[window_s] = max(peaks.get(window_s, 0), peak[0] if peak else 0)
    return findings, peaks


def check_changes(timeline: Timeline, changes: list[DetectorChange]) -> list[Finding]:
    content = Finding("P3", "a whole-site response has exactly the site's current detectors")
    delay = Finding("target", "adding or retiring a detector takes at most 10 s")
    for change in changes:
        count = count_wrong_responses(change, timeline.sites[change.site_id])
        content.add_results(change.site_id, [f"{count} differ"], [count > 0])
        delay_s = change.completed_at - change.started_at
        delay.add_results(change.site_id, [f"{delay_s:.1f} s"], [delay_s > CHANGE_LIMIT_S])
    return [content, delay]


def check_promises(record_directory: Path, timeline: Timeline) -> dict:
    parts = defaultdict(list)
    for item in read_events(record_directory, Result):
        parts[item.kind].append(item.fields)
    result = check_timeline(timeline)
    findings, result["peak_bytes"] = check_packets(timeline.region, record_directory)
    # JSON has null for a time that is infinite, which is the default.
    changes = [{key: x for key, x in item.items() if x is not None} for item in parts["change"]]
    findings += check_changes(timeline, [DetectorChange(**fields) for fields in changes])
    findings.append(check_requests_between_faults(timeline))
    result["findings"] += [*map(asdict, findings), *parts["finding"]]
    result["findings"].sort(key=lambda finding: finding["promise"])
    failed = {finding["promise"] for finding in result["findings"] if finding["violation_count"]}
    return result | {
        "violated_promises": sorted(failed - {"target"}),
        "clients": parts["generator"],
    }


def count_used_neighbors(site: SiteTimeline, start: float, end: float) -> tuple[int, int]:
    """Return the used and the possible neighbor inputs of the responses between start and end."""
    rows = site.responses[slice(*np.searchsorted(site.received_at, [start, end]))]
    used_count = (rows["neighbor_lags"] != NEIGHBOR_UNUSED).sum()
    return used_count + rows["further_neighbor_count"].sum(), len(rows) * len(site.site.neighbors)


def format_training(plan: Plan, timeline: Timeline, name: str, start: float, end: float) -> str:
    sites, hub_id = timeline.sites, plan.generate_layout().hub_id
    counts = np.array([count_used_neighbors(site, start, end) for site in sites.values()])
    uses = dict(zip(sites, counts[:, 0] / np.maximum(counts[:, 1], 1), strict=True))
    updates = {key: get_update_fraction(timeline, key, start, end) for key in sites}
    hub = sites[hub_id]
    steps = hub.responses["step"][slice(*np.searchsorted(hub.received_at, [start, end]))]
    window = BatchWindow(
        read_manifest(Path(plan.directory, "region.toml")).parameters,
        range(steps.min(), steps.max()) if len(steps) else range(0),
    )
    rates = [
        (round(rate, 1), f"{other_id} to {key}")
        for key, site in (sites.items() if window.steps else ())
        for other_id, rate in window.compute_edge_rates(
            site.saved_steps, site.site.neighbors
        ).items()
    ]
    rates.sort()
    worst_id, slowest_id = min(uses, key=uses.get), min(updates, key=updates.get)
    return (
        f"| {name} | {counts[:, 0].sum() / max(1, counts[:, 1].sum()):.1%}, "
        f"{uses[worst_id]:.1%} ({worst_id}), {uses[hub_id]:.1%} "
        f"| {updates[slowest_id]:.1%} ({slowest_id}), {updates[hub_id]:.1%} "
        f"| {f'{rates[0][0]} ({rates[0][1]}), {rates[len(rates) // 2][0]}' if rates else ''} |"
    )


def format_report(plan: Plan, timeline: Timeline, result: dict) -> str:
    times = timeline.requests["scheduled_us"]
    periods = [("whole run", times.min() / 1e6, times.max() / 1e6)]
    periods += [(x.name, x.start, x.end) for x in timeline.faults if x.kind == "network"]
    clients = result["clients"]
    late_count = sum(client["late_fraction"] * client["request_count"] for client in clients)
    connection_count = sum(client["connection_count"] for client in clients if client["is_hub"])
    return "\n".join(
        [
            TRAINING_HEADER,
            *(format_training(plan, timeline, *period) for period in periods),
            "",
            format_table(result),
            f"the generators submitted {late_count / len(times):.2%} over 1 ms late",
            f"fewest connections to the hub: {connection_count:,}",
            f"most peer bytes, by seconds of the window: {result['peak_bytes']}",
            format_result(result),
        ]
    )
