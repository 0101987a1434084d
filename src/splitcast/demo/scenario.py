"""The demo's script: a dead detector, an incident that crosses a boundary, then a feed outage.

The sites are not told about them. They see only their own readings and their neighbors' embeddings.
"""

import cmath
import math
from dataclasses import dataclass
from typing import Literal

from msgspec import Struct

from splitcast.cluster.feeder import Reading, ReadingSource
from splitcast.demo.layout import build_route
from splitcast.demo.traffic import DemoTraffic, DetectorFailure
from splitcast.region.detector_details import DetectorDetails
from splitcast.region.manifest import Link, Manifest
from splitcast.settings.routes import Route
from splitcast.simulation.topology import METERS_PER_DEGREE
from splitcast.simulation.traffic import DemandDrop, Incident

CYCLE_S = 240 * 60
# [start, end) in minutes of each cycle, which are seconds in real time.
INCIDENT_MINUTES, OUTAGE_MINUTES, SNOW_MINUTES = (20, 60), (85, 175), (95, 200)
CAPACITY_LOSS, SNOW_DEMAND_LOSS = 0.7, 0.35
FAILURE_AGE_S = 8 * 3600  # at the start, so that the first forecast already flags the detector
HEADINGS = ("eastbound", "northbound", "westbound", "southbound")
ORIGIN_KM = 10  # the position of a boundary on its road
LANE_COUNT, LANE_CAPACITY = 3, 2000.0

EventKind = Literal["incident", "outage"]


class Event(Struct, frozen=True):
    kind: EventKind
    start: int
    end: int
    description: str
    site_id: str  # the site and the detector at which to watch it
    detector_id: str


@dataclass(frozen=True)
class Scenario:
    start: int
    site_id: str
    neighbor_id: str  # the site in which the incident begins
    link: Link | None  # the road from site_id to it; None in a region of one site
    route: Route  # through site_id, up to that road
    failure: DetectorFailure  # at site_id, off the route

    def list_events(self, data_time: float) -> list[Event]:
        """Return the events of the cycle that contains `data_time`."""
        if self.link is None:
            return []
        cycle_start = int(data_time - (data_time - self.start) % CYCLE_S)
        site_id, detector_id = self.site_id, self.link.from_detector

        def create_event(kind: EventKind, minutes: tuple[int, int], description: str) -> Event:
            start, end = (cycle_start + 60 * minute for minute in minutes)
            return Event(kind, start, end, description, site_id, detector_id)

        return [
            create_event(
                "incident",
                INCIDENT_MINUTES,
                f"An incident blocks a road in {self.neighbor_id}. Its queue grows into {site_id}.",
            ),
            create_event(
                "outage",
                OUTAGE_MINUTES,
                f"The feed of {site_id} is down. Then snow thins the traffic of the whole region, "
                f"which {site_id} can learn only from its neighbors.",
            ),
        ]

    def create_traffic(self, manifest: Manifest, site_id: str, end: float) -> DemoTraffic:
        """Return the traffic of `site_id`, with the events of every cycle that starts by `end`."""
        if self.link is None:
            return DemoTraffic(manifest, site_id, (), (), self.failure)

        def list_periods(first_minute: int, end_minute: int) -> list[tuple[int, int]]:
            starts = range(self.start + 60 * first_minute, int(end) + CYCLE_S, CYCLE_S)
            return [(start, 60 * (end_minute - first_minute)) for start in starts]

        incidents = [
            Incident(self.link.to_detector, *period, CAPACITY_LOSS)
            for period in list_periods(*INCIDENT_MINUTES)
        ]
        drops = [DemandDrop(*period, SNOW_DEMAND_LOSS) for period in list_periods(*SNOW_MINUTES)]
        return DemoTraffic(manifest, site_id, incidents, drops, self.failure)

    def interrupt_source(self, source: ReadingSource) -> ReadingSource:
        """Return a source that delivers the readings of each outage only when it ends."""

        def get_delivered_time(time: int) -> int:
            outages = [event for event in self.list_events(time) if event.kind == "outage"]
            return next((event.start for event in outages if event.start < time < event.end), time)

        def list_readings(start: int, end: int) -> list[Reading]:
            start, end = get_delivered_time(start), get_delivered_time(end)
            return source(start, end) if start < end else []

        return list_readings


def create_scenario(manifest: Manifest, start: int) -> Scenario:
    """Select the site with the most neighbors, and a road that leaves it."""
    site_id = max(manifest.sites, key=lambda key: len(manifest.sites[key].neighbors))
    owners = _list_owners(manifest)
    exits = [
        link
        for link in manifest.links
        if owners[link.from_detector] == site_id != owners[link.to_detector]
    ]
    detector_ids = manifest.sites[site_id].detectors
    link = exits[0] if exits else None
    route = build_route(manifest, site_id, link.from_detector if link else detector_ids[-2])
    route_ids = {segment.detector_id for segment in route}
    other_ids = [key for key in detector_ids if key not in route_ids]
    failure = DetectorFailure(other_ids[2 * len(other_ids) // 3], start - FAILURE_AGE_S)
    neighbor_id = owners[link.to_detector] if link else site_id
    return Scenario(start, site_id, neighbor_id, link, route, failure)


def generate_detector_details(manifest: Manifest) -> dict[str, DetectorDetails]:
    """Name each detector after the road between two sites on which it lies."""
    positions = {
        key: METERS_PER_DEGREE * complex(longitude, latitude)
        for key, (latitude, longitude) in manifest.coordinates.items()
    }
    owners = _list_owners(manifest)
    # Each boundary link of a site lies on a straight carriageway: (label, a point, its direction).
    carriageways: dict[str, list[tuple[str, complex, complex]]] = {
        key: [] for key in manifest.sites
    }
    road_numbers: dict[frozenset[str], int] = {}
    for link in manifest.links:
        site_ids = owners[link.from_detector], owners[link.to_detector]
        if site_ids[0] != site_ids[1]:
            start, end = positions[link.from_detector], positions[link.to_detector]
            number = road_numbers.setdefault(frozenset(site_ids), len(road_numbers) + 1)
            heading = HEADINGS[round(2 * cmath.phase(end - start) / math.pi) % len(HEADINGS)]
            carriageway = f"Route {number} {heading}", start, (end - start) / abs(end - start)
            for site_id in site_ids:
                carriageways[site_id].append(carriageway)
    details = {}
    for key, site_id in owners.items():
        # The real part of an offset is along the carriageway, and the imaginary part across it.
        offsets = [
            (label, (positions[key] - point) / direction)
            for label, point, direction in carriageways[site_id]
        ]
        label, offset = min(
            offsets, key=lambda item: abs(item[1].real) + 100 * abs(item[1].imag), default=(key, 0j)
        )
        name = f"{label}, km {ORIGIN_KM + offset.real / 1000:.1f}" if offsets else None
        details[key] = DetectorDetails(name, LANE_COUNT, LANE_COUNT * LANE_CAPACITY)
    return details


def _list_owners(manifest: Manifest) -> dict[str, str]:
    return {key: site_id for site_id, site in manifest.sites.items() for key in site.detectors}
