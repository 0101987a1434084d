"""A record, regrouped by site."""

from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from verification import record
from verification.record import (
    Defect,
    Fault,
    FeedPost,
    ReadingWrite,
    Restriction,
    SiteEvidence,
    StatusPoll,
    StepPoll,
)
from verification.region import Region, Site

CLOCK_TOLERANCE_S = 0.1  # how far the wall clocks of two machines may differ
RELOAD_DELAY_S = 1.0  # a site reads changed files at its next step, and then saves that step
READING_LOSS_KINDS = ("old_disk", "empty_disk")
STATE_LOSS_KINDS = (*READING_LOSS_KINDS, "restore")
RESTART_KINDS = ("kill", "power_loss", *STATE_LOSS_KINDS)
REPLICA_KINDS = ("minority", "replica_disk", "majority")


@dataclass(frozen=True)
class SiteTimeline:
    site: Site
    responses: np.ndarray  # REQUEST_DTYPE rows with status 200, in order of arrival
    polls: list[StatusPoll]
    step_polls: list[StepPoll]
    writes: list[ReadingWrite]
    posts: list[FeedPost]
    faults: list[Fault]
    restrictions: list[Restriction]
    replica_evidence: list[SiteEvidence]
    clock_skew_s: float  # between the times of any two responses; 0 for one generator machine

    @cached_property
    def evidence(self) -> SiteEvidence | None:
        """Return the steps that any replica has, and the readings that all of them have."""
        parts = self.replica_evidence
        if len(parts) != len(self.site.list_replicas()):
            return None
        if len(parts) == 1:
            return parts[0]
        steps = {repr(entry): entry for part in parts for entry in part.saved_steps}
        return SiteEvidence(
            self.site.site_id,
            min(part.collected_at for part in parts),
            sorted(steps.values(), key=lambda entry: entry.step),
            list(set.intersection(*(set(part.readings) for part in parts))),
        )

    @property
    def saved_steps(self) -> list[record.SavedStep]:
        return self.evidence.saved_steps if self.evidence else []

    @cached_property
    def sent_at(self) -> np.ndarray:
        return (self.responses["scheduled_us"] + self.responses["send_delay_us"]) / 1e6

    @cached_property
    def received_at(self) -> np.ndarray:
        return (self.responses["scheduled_us"] + self.responses["latency_us"]) / 1e6

    def get_neighbor_tags(self, neighbor_index: int) -> tuple[np.ndarray, np.ndarray]:
        """Return the indexes of the responses that used that neighbor, and its tags in them."""
        lags = self.responses["neighbor_lags"][:, neighbor_index]
        indexes = np.flatnonzero(lags != record.NEIGHBOR_UNUSED)
        return indexes, self.responses["step"][indexes] - lags[indexes]

    def was_state_lost(self, start: float, end: float, kinds: tuple = STATE_LOSS_KINDS) -> bool:
        """Return whether a fault discarded what the site stored between start and end."""
        return any(
            fault.kind in kinds and fault.snapshot_at <= end and start <= fault.end
            for fault in self.faults
        )


@dataclass(frozen=True)
class Timeline:
    region: Region
    requests: np.ndarray
    faults: list[Fault]
    sites: dict[str, SiteTimeline]


def recheck_neighbors(requests: np.ndarray, region: Region, removal: Restriction) -> None:
    """Correct the defects of responses that omit a removed neighbor, which the generator expects.

    Such a response must not use that neighbor, and its mode must agree with the other neighbors.
    """
    site_index = [site.site_id for site in region.sites].index(removal.site_id)
    neighbors = region.sites[site_index].neighbors
    is_flagged = requests["defects"] & Defect.WRONG_NEIGHBORS != 0
    indexes = np.flatnonzero(is_flagged & (requests["site_index"] == site_index))
    rows = requests[indexes]
    is_used = rows["neighbor_lags"] != record.NEIGHBOR_UNUSED
    used_counts = is_used.sum(axis=1)
    expected_modes = np.sign(used_counts) * (1 + (used_counts == len(neighbors) - 1))
    sent_at = (rows["scheduled_us"] + rows["send_delay_us"]) / 1e6
    is_correct = (
        ((rows["scheduled_us"] + rows["latency_us"]) / 1e6 > removal.requested_at)
        & (sent_at < removal.reverted_at + RELOAD_DELAY_S)
        & ~is_used[:, neighbors.index(removal.neighbor_id)]
        & (rows["mode"] == expected_modes)
    )
    cleared_bits = np.uint16(Defect.WRONG_NEIGHBORS | Defect.WRONG_MODE)
    requests["defects"][indexes[is_correct]] &= ~cleared_bits


def allow_null_forecasts(requests: np.ndarray, region: Region, fault: Fault) -> None:
    """A site that lost all readings has no forecast for a detector until that reports again."""
    indexes = [index for index, site in enumerate(region.sites) if site.site_id in fault.site_ids]
    is_later = requests["scheduled_us"] + requests["latency_us"] > fault.start * 1e6
    is_affected = is_later & np.isin(requests["site_index"], indexes)
    requests["defects"][is_affected] &= ~np.uint16(Defect.NO_READINGS)


def load_timeline(directory: Path) -> Timeline:
    region, requests = record.read_region(directory), record.read_requests(directory)
    faults = sorted(record.read_events(directory, Fault), key=lambda fault: fault.start)
    for fault in faults:
        if fault.kind == "empty_disk":
            allow_null_forecasts(requests, region, fault)
    restrictions = record.read_events(directory, Restriction)
    for restriction in restrictions:
        if restriction.kind == "removed":
            recheck_neighbors(requests, region, restriction)
    evidence = record.read_site_evidence(directory)
    events = {key: defaultdict(list) for key in (StatusPoll, StepPoll, ReadingWrite, FeedPost)}
    for event_type, groups in events.items():
        for event in sorted(record.read_events(directory, event_type), key=lambda e: e.sent_at):
            groups[event.site_id].append(event)
    order = np.argsort(requests["site_index"], kind="stable")
    bounds = np.searchsorted(requests["site_index"][order], np.arange(1, len(region.sites)))
    machines = {path.stem.rpartition("-")[0] for path in directory.glob("requests-*.bin")}
    sites = {}
    for site, indexes in zip(region.sites, np.split(order, bounds), strict=True):
        rows = requests.take(indexes)
        is_parsed = (rows["status"] == 200) & (rows["defects"] & Defect.MALFORMED == 0)
        arrival_order = np.argsort(rows["scheduled_us"] + rows["latency_us"], kind="stable")
        sites[site.site_id] = SiteTimeline(
            site=site,
            responses=rows.take(arrival_order[is_parsed[arrival_order]]),
            polls=events[StatusPoll][site.site_id],
            step_polls=events[StepPoll][site.site_id],
            writes=events[ReadingWrite][site.site_id],
            posts=events[FeedPost][site.site_id],
            faults=[fault for fault in faults if site.site_id in fault.site_ids],
            restrictions=[item for item in restrictions if item.site_id == site.site_id],
            replica_evidence=[part for part in evidence if part.site_id == site.site_id],
            clock_skew_s=CLOCK_TOLERANCE_S if len(machines) > 1 else 0.0,
        )
    return Timeline(region, requests, faults, sites)
