"""P1, P2, P3, P5, P6 and P9: what clients were told, against what the sites' disks hold."""

from collections import Counter, deque
from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise

import numpy as np

from verification.checks.findings import Finding
from verification.checks.responses import MAX_STALENESS
from verification.checks.timeline import READING_LOSS_KINDS, SiteTimeline, Timeline
from verification.record import RECORDED_NEIGHBOR_COUNT

MAX_TAG_AGE_S = 2.0  # neighbors may use a step for this long after its site is gone
Results = tuple[Sequence, Sequence[bool]]  # checked items, and which of them are violations


def find_unsaved_steps(owner: SiteTimeline, steps: np.ndarray, seen_at: np.ndarray) -> Results:
    """Look up each distinct step of owner, which clients saw at seen_at, in its audit log."""
    if owner.evidence is None:
        return [], []
    log = owner.evidence.saved_steps
    saved_steps = {entry.step for entry in log}
    oldest_step = log[0].step if log and log[0].update_count > 1 else 0  # the log is bounded
    distinct_steps, first_indexes = np.unique(steps, return_index=True)
    items = [
        f"step {step} of {owner.site.site_id}, seen at {time:.3f}"
        if step not in saved_steps
        else ""
        for step, time in zip(distinct_steps.tolist(), seen_at[first_indexes].tolist(), strict=True)
        if step >= oldest_step
        and time < owner.evidence.collected_at
        and not owner.was_state_lost(time - MAX_TAG_AGE_S, time)
    ]
    return items, [bool(item) for item in items]


def check_served_steps(site: SiteTimeline, timeline: Timeline) -> Iterator[Results]:
    yield find_unsaved_steps(site, site.responses["step"], site.received_at)


def check_neighbor_tags(site: SiteTimeline, timeline: Timeline) -> Iterator[Results]:
    for index, neighbor_id in enumerate(site.site.neighbors[:RECORDED_NEIGHBOR_COUNT]):
        indexes, tags = site.get_neighbor_tags(index)
        yield find_unsaved_steps(timeline.sites[neighbor_id], tags, site.received_at[indexes])


def check_reported_steps(site: SiteTimeline, timeline: Timeline) -> Iterator[Results]:
    polls = [poll for poll in site.polls if poll.update_count]
    steps, seen_at = [poll.step for poll in polls], [poll.received_at for poll in polls]
    yield find_unsaved_steps(site, np.array(steps), np.array(seen_at))


def check_update_counts(site: SiteTimeline, timeline: Timeline) -> Iterator[Results]:
    """Compare each poll with the highest count received before it was sent.

    Concurrent polls have no order, and a loss of state makes the polls before it irrelevant.
    Another replica may report an earlier step, since only forecasts are ordered across replicas.
    """
    received = deque(sorted(site.polls, key=lambda poll: poll.received_at))
    highest, pairs = None, []
    for poll in site.polls:
        if highest and site.was_state_lost(highest.sent_at, poll.received_at):
            highest = None
        while received and received[0].received_at <= poll.sent_at and received[0] is not poll:
            earlier = received.popleft()
            is_higher = not highest or earlier.update_count >= highest.update_count
            if is_higher and not site.was_state_lost(earlier.sent_at, poll.received_at):
                highest = earlier
        pairs += [(highest, poll)] if highest else []
    violated = [
        second.update_count < first.update_count
        and (first.replica_number == second.replica_number or second.step > first.step)
        for first, second in pairs
    ]
    yield pairs, violated


def check_gradient_uniqueness(site: SiteTimeline, timeline: Timeline) -> Iterator[Results]:
    counts = Counter(gradient for entry in site.saved_steps for gradient in entry.gradients)
    yield list(counts.items()), [count > 1 for count in counts.values()]


def check_gradient_counter(site: SiteTimeline, timeline: Timeline) -> Iterator[Results]:
    """Catch a gradient that is applied again but logged once."""
    running_totals = accumulate(len(entry.gradients) for entry in site.saved_steps)
    totals = dict(zip((entry.step for entry in site.saved_steps), running_totals, strict=True))
    pairs = list(pairwise(poll for poll in site.polls if poll.step in totals))
    violated = [
        second.gradients_applied - first.gradients_applied
        > totals[second.step] - totals[first.step]
        for first, second in pairs
    ]
    yield pairs, violated


def check_gradient_age(site: SiteTimeline, timeline: Timeline) -> Iterator[Results]:
    violated = [
        any(abs(entry.step - batch_step) > MAX_STALENESS for _, batch_step in entry.gradients)
        for entry in site.saved_steps
    ]
    yield site.saved_steps, violated


def check_recipients(site: SiteTimeline, timeline: Timeline) -> Iterator[Results]:
    neighbors = set(site.site.neighbors)
    yield site.saved_steps, [not neighbors.issuperset(e.recipients) for e in site.saved_steps]


def check_acknowledged_readings(site: SiteTimeline, timeline: Timeline) -> Iterator[Results]:
    if site.evidence is None:
        return
    stored = set(site.evidence.readings)
    writes = [
        write
        for write in site.writes
        if write.acknowledged
        and write.received_at < site.evidence.collected_at
        and not site.was_state_lost(write.sent_at, write.received_at, READING_LOSS_KINDS)
    ]
    yield writes, [(w.detector_id, w.timestamp, w.flow) not in stored for w in writes]


CHECKS = (
    ("P1", "update_count never decreases", check_update_counts),
    ("P1", "each step reported as saved is on disk afterwards", check_reported_steps),
    ("P2", "no (neighbor, batch step) gradient is in the log twice", check_gradient_uniqueness),
    ("P2", "gradients_applied grows no faster than the log", check_gradient_counter),
    ("P3", "each neighbor tag is a step that the neighbor saved", check_neighbor_tags),
    ("P4", "applied gradients are at most 3 steps old", check_gradient_age),
    ("P5", "each served step is on disk afterwards", check_served_steps),
    ("P6", "logged messages went only to neighbors", check_recipients),
    ("P9", "each acknowledged reading is exported with its value", check_acknowledged_readings),
)


def check_storage(timeline: Timeline) -> Iterator[Finding]:
    sites = timeline.sites.values()
    coverage = Finding("record", "each site has responses, polls, acknowledgments and an audit log")
    for site in sites:
        has_acknowledgment = any(write.acknowledged for write in site.writes)
        is_complete = len(site.responses) and site.polls and site.saved_steps and has_acknowledgment
        coverage.add_results(site.site.site_id, ["incomplete record"], [not is_complete])
    yield coverage
    for promise, description, check_site in CHECKS:
        finding = Finding(promise, description)
        for site in sites:
            for items, violated in check_site(site, timeline):
                finding.add_results(site.site.site_id, items, violated)
        yield finding
