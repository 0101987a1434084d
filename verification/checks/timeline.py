"""A record, regrouped by site."""

from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np

from verification import record
from verification.record import Fault, ReadingWrite, SiteEvidence, StatusPoll
from verification.region import Region, Site

CLOCK_TOLERANCE_S = 0.1  # how far the wall clocks of two machines may differ
STATE_LOSS_KINDS = ("old_disk", "empty_disk")
RESTART_KINDS = ("kill", "power_loss", *STATE_LOSS_KINDS)


@dataclass(frozen=True)
class SiteTimeline:
    site: Site
    responses: np.ndarray  # REQUEST_DTYPE rows with status 200, in order of arrival
    polls: list[StatusPoll]
    writes: list[ReadingWrite]
    faults: list[Fault]
    evidence: SiteEvidence | None
    clock_skew_s: float  # between the times of any two responses; 0 for one generator machine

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

    def was_state_lost(self, start: float, end: float) -> bool:
        """Return whether a fault discarded what the site stored between start and end."""
        return any(
            fault.kind in STATE_LOSS_KINDS and fault.snapshot_at <= end and start <= fault.end
            for fault in self.faults
        )


@dataclass(frozen=True)
class Timeline:
    region: Region
    requests: np.ndarray
    faults: list[Fault]
    sites: dict[str, SiteTimeline]


def load_timeline(directory: Path) -> Timeline:
    region, requests = record.read_region(directory), record.read_requests(directory)
    faults = sorted(record.read_events(directory, Fault), key=lambda fault: fault.start)
    evidence = record.read_site_evidence(directory)
    polls, writes = defaultdict(list), defaultdict(list)
    for event_type, groups in ((StatusPoll, polls), (ReadingWrite, writes)):
        for event in sorted(record.read_events(directory, event_type), key=lambda e: e.sent_at):
            groups[event.site_id].append(event)
    order = np.argsort(requests["site_index"], kind="stable")
    bounds = np.searchsorted(requests["site_index"][order], np.arange(1, len(region.sites)))
    machines = {path.stem.rpartition("-")[0] for path in directory.glob("requests-*.bin")}
    sites = {}
    for site, indexes in zip(region.sites, np.split(order, bounds), strict=True):
        rows = requests.take(indexes)
        is_parsed = (rows["status"] == 200) & (rows["defects"] & record.Defect.MALFORMED == 0)
        arrival_order = np.argsort(rows["scheduled_us"] + rows["latency_us"], kind="stable")
        sites[site.site_id] = SiteTimeline(
            site=site,
            responses=rows.take(arrival_order[is_parsed[arrival_order]]),
            polls=polls[site.site_id],
            writes=writes[site.site_id],
            faults=[fault for fault in faults if site.site_id in fault.site_ids],
            evidence=evidence.get(site.site_id),
            clock_skew_s=CLOCK_TOLERANCE_S if len(machines) > 1 else 0.0,
        )
    return Timeline(region, requests, faults, sites)
