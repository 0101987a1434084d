"""The demo's roads: a hub that borders every other site, and a ring road through those sites."""

import cmath
import math
from itertools import pairwise

from splitcast.region.manifest import Manifest
from splitcast.region.topology import Topology, group_neighbors
from splitcast.settings.routes import Route, Segment
from splitcast.simulation.topology import MAX_DETECTOR_COUNT, build_roads

DETECTORS_PER_SITE = 50
HUB_DETECTORS_PER_NEIGHBOR = 24
MAX_ROUTE_SEGMENT_COUNT = 24
MIN_RADIUS_M, MIN_SITE_SPACING_M = 12_000.0, 5_000.0


def generate_hub_topology(site_count: int) -> Topology:
    """The first site is the hub."""
    hub_id, *ring_ids = site_ids = [f"s{index:03d}" for index in range(site_count)]
    angle = math.tau / max(len(ring_ids), 3)
    radius_m = max(MIN_RADIUS_M, MIN_SITE_SPACING_M / angle)
    centers = {hub_id: 0j}
    centers |= {key: cmath.rect(radius_m, index * angle) for index, key in enumerate(ring_ids)}
    pairs = [*((hub_id, key) for key in ring_ids), *pairwise([*ring_ids, *ring_ids[:1]])]
    neighbors = {key: set(ids) for key, ids in group_neighbors(site_ids, pairs).items()}
    hub_size = min(HUB_DETECTORS_PER_NEIGHBOR * len(ring_ids), MAX_DETECTOR_COUNT)
    detector_counts = dict.fromkeys(site_ids, DETECTORS_PER_SITE)
    detector_counts[hub_id] = max(hub_size, DETECTORS_PER_SITE)
    return build_roads(centers, neighbors, detector_counts)


def build_route(manifest: Manifest, site_id: str, last_detector_id: str) -> Route:
    """Return the road through `site_id` that ends at `last_detector_id`."""
    remaining_ids = set(manifest.sites[site_id].detectors)
    incoming_links = {link.to_detector: link for link in manifest.links}
    segments, detector_id = [], last_detector_id
    while detector_id in remaining_ids and (link := incoming_links.get(detector_id)):
        remaining_ids.remove(detector_id)
        segments.append(Segment(detector_id, link.distance_m))
        detector_id = link.from_detector
    return tuple(reversed(segments[:MAX_ROUTE_SEGMENT_COUNT]))
