"""The promises that span a site's replicas, and the cost of each failover to its clients."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from verification.checks.faults import MAX_JOINT_DELAY_S, RECOVERY_WINDOW_S
from verification.checks.findings import Finding
from verification.checks.storage import Results
from verification.checks.timeline import REPLICA_KINDS, SiteTimeline, Timeline
from verification.latency import build_histogram, summarize_histogram
from verification.record import MODES, Defect, Fault

LEASE_S = 0.8
HOLD_S = 1.0  # for which a replica holds requests before it answers 503
MAX_SERVING_GAP_S = 1.0
MAX_CATCH_UP_S = 30.0
DEADLINE_US = 2_000_000
MIN_SUCCESS_FRACTION = 0.9999


@dataclass(frozen=True)
class FailoverReport:
    """Covers one site from the start of the fault until RECOVERY_WINDOW_S after its end.

    After the loss of a majority, the gaps count from the end of the fault instead.
    """

    name: str
    kind: str
    site_id: str
    requests: dict[str, float]
    success_fraction: float  # status 200 with all blocks, within DEADLINE_US of the scheduled time
    serving_gap_s: float
    training_gap_s: float
    joint_gap_s: float
    catch_up_s: float  # from the end of the fault until Fault.replica_numbers served


def get_longest_gap(times: np.ndarray, start: float, end: float) -> float:
    inner_times = times[(times > start) & (times < end)]
    return round(float(np.diff([start, *inner_times, end]).max()), 3)


def measure_catch_up(site: SiteTimeline, fault: Fault) -> float:
    polls = [poll for poll in site.step_polls if poll.status == 200 and poll.sent_at > fault.end]
    first_times = (
        min((poll.received_at for poll in polls if poll.replica_number == number), default=np.inf)
        for number in fault.replica_numbers
    )
    return round(max(first_times, default=fault.end) - fault.end, 2)


def build_failover_report(timeline: Timeline, fault: Fault, site_id: str) -> FailoverReport:
    site = timeline.sites[site_id]
    requests = timeline.requests[
        timeline.requests["site_index"] == list(timeline.sites).index(site_id)
    ]
    scheduled_at = requests["scheduled_us"] / 1e6
    end = min(fault.end + RECOVERY_WINDOW_S, scheduled_at.max(initial=fault.end))
    requests = requests[(scheduled_at >= fault.start) & (scheduled_at < end)]
    is_successful = (requests["status"] == 200) & (requests["latency_us"] <= DEADLINE_US)
    is_successful &= requests["defects"] & Defect.NOT_LOADED == 0
    start = fault.end if fault.kind == "majority" else fault.start - site.clock_skew_s
    first_indexes = np.sort(np.unique(site.responses["step"], return_index=True)[1])
    is_joint = site.responses["mode"] == MODES.index("joint")
    is_loaded = site.responses["defects"] & Defect.NOT_LOADED == 0
    return FailoverReport(
        name=fault.name,
        kind=fault.kind,
        site_id=site_id,
        requests=summarize_histogram(build_histogram(requests)),
        success_fraction=float(is_successful.sum() / max(len(requests), 1)),
        serving_gap_s=get_longest_gap(site.received_at[is_loaded], start, end),
        training_gap_s=get_longest_gap(site.received_at[first_indexes], start, end),
        joint_gap_s=get_longest_gap(site.received_at[is_joint], start, end),
        catch_up_s=measure_catch_up(site, fault),
    )


def build_failover_reports(timeline: Timeline) -> list[FailoverReport]:
    return [
        build_failover_report(timeline, fault, site_id)
        for fault in timeline.faults
        if fault.kind in REPLICA_KINDS
        for site_id in fault.site_ids
    ]


def check_step_order(site: SiteTimeline) -> Iterator[Results]:
    """Compare the load's responses and the direct polls, whichever replica gave them."""
    polls = [(p.sent_at, p.received_at, p.step) for p in site.step_polls if p.status == 200]
    responses = np.column_stack([site.sent_at, site.received_at, site.responses["step"]])
    rows = np.concatenate([responses, np.reshape(polls, (-1, 3))])
    sent_at, received_at, steps = rows[np.argsort(rows[:, 1])].T
    highest_steps = np.concatenate([[-np.inf], np.maximum.accumulate(steps)])
    bounds = highest_steps[np.searchsorted(received_at, sent_at - site.clock_skew_s)]
    items = np.rec.fromarrays([sent_at, steps, bounds])
    yield items, steps < bounds


def check_minority_reads(site: SiteTimeline) -> Iterator[Results]:
    for fault in site.faults:
        polls = [
            poll
            for poll in site.step_polls
            if fault.kind != "replica_disk"
            and poll.replica_number in fault.replica_numbers
            and fault.start + LEASE_S + HOLD_S < poll.sent_at < poll.received_at < fault.end
        ]
        yield polls, [poll.status != 503 for poll in polls]


def check_minority_writes(site: SiteTimeline) -> Iterator[Results]:
    """The export cannot show this defect: a replica that returns merges the readings it holds."""
    for fault in site.faults:
        writes = [
            write
            for write in site.writes
            if fault.start < write.sent_at < write.received_at < fault.end
            and (
                (fault.kind == "majority" and write.sent_at > fault.start + LEASE_S)
                or (fault.kind == "minority" and write.replica_number in fault.replica_numbers)
            )
        ]
        yield writes, [write.acknowledged for write in writes]


def check_log_agreement(site: SiteTimeline) -> Iterator[Results]:
    """A replica's audit log is bounded and follows with a delay, so only its span is compared."""
    for evidence in site.replica_evidence:
        own_entries = {entry.step: entry for entry in evidence.saved_steps}
        first, last = min(own_entries, default=0), max(own_entries, default=0)
        entries = [entry for entry in site.saved_steps if first <= entry.step <= last]
        yield entries, [own_entries.get(entry.step) != entry for entry in entries]


CHECKS = (
    ("P1", "all replicas saved the same steps", check_log_agreement),
    ("P5", "no replica serves a step below one that any replica served before", check_step_order),
    ("P5", "a replica without a majority answers 503", check_minority_reads),
    ("P9", "no write is acknowledged without a majority", check_minority_writes),
)


def check_targets(reports: list[FailoverReport]) -> Iterator[Finding]:
    gap = Finding("target", "a site that keeps a majority stops serving for at most 1 s")
    success = Finding("target", "99.99% of its requests succeed within 2 s")
    joint = Finding("target", "after a fault of replicas, a site trains and is joint within 10 s")
    catch_up = Finding("target", "a replica catches up within 30 s")
    for report in reports:
        name, delay_s = (
            f"{report.name}, {report.site_id}",
            max(report.training_gap_s, report.joint_gap_s),
        )
        joint.add_results(name, [delay_s], [delay_s >= MAX_JOINT_DELAY_S])
        catch_up.add_results(name, [report.catch_up_s], [report.catch_up_s > MAX_CATCH_UP_S])
        if report.kind != "majority":
            gap_s, fraction = report.serving_gap_s, report.success_fraction
            gap.add_results(name, [gap_s], [gap_s > MAX_SERVING_GAP_S])
            success.add_results(name, [fraction], [fraction < MIN_SUCCESS_FRACTION])
    yield from (gap, success, joint, catch_up)


def check_replicas(timeline: Timeline, reports: list[FailoverReport]) -> Iterator[Finding]:
    if not (sites := [site for site in timeline.sites.values() if site.site.replicas]):
        return
    for promise, description, check_site in CHECKS:
        finding = Finding(promise, description)
        for site in sites:
            for items, violated in check_site(site):
                finding.add_results(site.site.site_id, items, violated)
        yield finding
    yield from check_targets(reports)
