"""The manifests and readings of a schedule. Sites are small, because the protocol is under test."""

import random
from dataclasses import replace
from functools import lru_cache

from msgspec import structs

from splitcast.region.manifest import Manifest
from splitcast.region.topology import Topology, build_manifest, extract_site_manifests
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.simulation.schedule import Schedule
from splitcast.simulation.topology import generate_topology
from splitcast.simulation.traffic import generate_site_readings

START_WALL_TIME = 1_799_913_585  # 15 s before an interval ends, so origins change during faults
DETECTORS_PER_SITE = 4
FEED_DURATION_S = 7200
PARAMETERS = RegionParameters(
    region_id="simulation", seed=0, created_at=START_WALL_TIME - 100, history_days=2, synthetic=True
)


def build_region(schedule: Schedule) -> dict[str, tuple[Manifest, ReadingBlock]]:
    """Return each site's manifest excerpt and its readings, including future ones."""
    topology, readings = _generate_roads(schedule.site_count, schedule.uneven)
    generator = random.Random(f"{schedule.seed}:edges")
    neighbors = {site_id: list(ids) for site_id, ids in topology.site_neighbors.items()}
    for site_id, neighbor_ids in topology.site_neighbors.items():
        for other_id in (other_id for other_id in neighbor_ids if other_id > site_id):
            stays_connected = not set(neighbors[site_id]).isdisjoint(neighbors[other_id])
            if stays_connected and generator.random() < schedule.removed_edge_fraction:
                neighbors[site_id].remove(other_id)
                neighbors[other_id].remove(site_id)
    if schedule.is_star:
        hub_id, *leaf_ids = neighbors
        neighbors = {hub_id: leaf_ids} | {leaf_id: [hub_id] for leaf_id in leaf_ids}
    topology = replace(topology, site_neighbors={key: tuple(ids) for key, ids in neighbors.items()})
    created_at = PARAMETERS.created_at - 86400 * schedule.region_age_days
    parameters = structs.replace(
        PARAMETERS, step_period_s=schedule.step_period_s, created_at=created_at
    )
    manifests = extract_site_manifests(build_manifest(topology, parameters))
    return {site_id: (manifest, readings[site_id]) for site_id, manifest in manifests.items()}


def change_layout(manifest: Manifest, site_id: str) -> Manifest:
    """Return a later revision, in which a link of `site_id` is removed."""
    own_ids = manifest.sites[site_id].detectors
    removed = next((link for link in manifest.links if link.from_detector in own_ids), None)
    links = tuple(link for link in manifest.links if link is not removed)
    return structs.replace(manifest, revision=manifest.revision + 1, links=links)


def select_readings(block: ReadingBlock, start: float, end: float) -> ReadingBlock:
    """Return the rows whose interval ends within the simulated times (start, end]."""
    times = block.timestamps + (PARAMETERS.interval_s - START_WALL_TIME)
    rows = (start < times) & (times <= end)
    values = {quantity: values[rows] for quantity, values in block.values.items()}
    return ReadingBlock(block.timestamps[rows], block.detector_ids, values)


@lru_cache(maxsize=16)
def _generate_roads(site_count: int, uneven: bool) -> tuple[Topology, dict[str, ReadingBlock]]:
    topology = generate_topology(site_count, PARAMETERS.seed, DETECTORS_PER_SITE, uneven)
    origin = START_WALL_TIME - START_WALL_TIME % PARAMETERS.interval_s
    start, end = origin - PARAMETERS.history_days * 86400, origin + FEED_DURATION_S
    manifests = extract_site_manifests(build_manifest(topology, PARAMETERS))
    return topology, {
        site_id: generate_site_readings(manifest, site_id, start, end)
        for site_id, manifest in manifests.items()
    }
