"""A seeded synthetic region: sites on a triangular lattice, joined by two-way roads."""

import math
import random
from itertools import pairwise

from splitcast.region.manifest import Link
from splitcast.region.topology import Topology

SITE_SPACING_M = 8000.0
CARRIAGEWAY_OFFSET_M = 40.0
MIN_LINK_DISTANCE_M = 200.0
METERS_PER_DEGREE = 111_000.0
HUB_DEGREE = 25
SITES_PER_HUB = 100
SITES_PER_LEAF = 20
MAX_DETECTOR_COUNT = 300


def generate_topology(
    site_count: int, seed: int, detectors_per_site: int = 50, uneven: bool = False
) -> Topology:
    """With `uneven`, add hubs and leaves, and vary the detector count from 1 upward."""
    generator = random.Random(seed)
    centers, neighbors = generate_lattice(site_count, generator)
    detector_counts = dict.fromkeys(centers, detectors_per_site)
    if uneven:
        _add_hubs_and_leaves(centers, neighbors, generator)
        largest = min(6 * detectors_per_site, MAX_DETECTOR_COUNT)
        for site_id in centers:
            count = round(detectors_per_site * generator.lognormvariate(-0.4, 0.9))
            detector_counts[site_id] = min(max(count, 1), largest)
        detector_counts |= dict(zip(centers, (1, largest), strict=False))
    return build_roads(centers, neighbors, detector_counts)


def generate_lattice(
    site_count: int, generator: random.Random
) -> tuple[dict[str, complex], dict[str, set[str]]]:
    """Return each site's center, as east + north * 1j in meters, and its neighbors.

    These are the adjacent sites, and a few second-nearest ones to make up for the border.
    """
    column_count = math.ceil(math.sqrt(site_count))
    centers = {}
    for index in range(site_count):
        row, column = divmod(index, column_count)
        site_id = f"s{index:0{max(3, len(str(site_count - 1)))}d}"
        centers[site_id] = SITE_SPACING_M * complex(column + row % 2 / 2, row * math.sqrt(0.75))
    site_ids = list(centers)
    neighbors: dict[str, set[str]] = {site_id: set() for site_id in site_ids}
    for index, site_id in enumerate(site_ids):
        for other_id in site_ids[index + 1 : index + 2 * column_count + 1]:
            offset = (centers[other_id] - centers[site_id]) / SITE_SPACING_M
            is_second_nearest = abs(offset - complex(-1.5, math.sqrt(0.75))) < 0.1
            if abs(offset) < 1.1 or (is_second_nearest and generator.random() < 0.2):
                neighbors[site_id].add(other_id)
                neighbors[other_id].add(site_id)
    return centers, neighbors


def _add_hubs_and_leaves(
    centers: dict[str, complex], neighbors: dict[str, set[str]], generator: random.Random
) -> None:
    site_ids = generator.sample(list(centers), len(centers))
    protected: set[str] = set()  # keeps leaves apart, so that the graph stays connected
    leaves = set()
    for site_id in site_ids[: len(site_ids) // SITES_PER_LEAF]:
        if len(neighbors[site_id]) >= 6 and site_id not in protected:
            protected.update(*(neighbors[other] | {other} for other in neighbors[site_id]))
            leaves.add(site_id)
            for other_id in sorted(neighbors[site_id])[1:]:
                neighbors[site_id].remove(other_id)
                neighbors[other_id].remove(site_id)
    hubs = site_ids[-math.ceil(len(site_ids) / SITES_PER_HUB) :]
    candidates = [site_id for site_id in centers if site_id not in {*leaves, *hubs}]
    for hub_id in hubs:
        for other_id in sorted(candidates, key=lambda key: abs(centers[key] - centers[hub_id])):
            if len(neighbors[hub_id]) < HUB_DEGREE:
                neighbors[hub_id].add(other_id)
                neighbors[other_id].add(hub_id)


def build_roads(
    centers: dict[str, complex], neighbors: dict[str, set[str]], detector_counts: dict[str, int]
) -> Topology:
    """Deal each site's detectors to one outbound and one inbound carriageway per neighbor."""
    site_detectors = {
        site_id: tuple(f"{site_id}-d{index:03d}" for index in range(count))
        for site_id, count in detector_counts.items()
    }
    positions: dict[str, complex] = {}
    carriageways: dict[tuple[str, str, bool], tuple[str, ...]] = {}  # from the center outward
    pairs: list[tuple[str, str]] = []
    for site_id, detectors in site_detectors.items():
        center = centers[site_id]
        offsets = {other_id: centers[other_id] - center for other_id in sorted(neighbors[site_id])}
        offsets = offsets or {site_id: complex(SITE_SPACING_M)}
        arms = sorted(offsets, key=lambda key: math.atan2(offsets[key].imag, offsets[key].real))
        for index in range(2 * len(arms)):
            other_id, is_outbound = arms[index // 2], index % 2 == 0
            chain = detectors[index :: 2 * len(arms)] or (detectors[index % len(detectors)],)
            carriageways[site_id, other_id, is_outbound] = chain
            pairs += pairwise(chain if is_outbound else chain[::-1])
            offset = offsets[other_id]
            side = offset / abs(offset) * CARRIAGEWAY_OFFSET_M * (-1j if is_outbound else 1j)
            for rank, detector_id in enumerate(chain):
                position = center + side + offset * (rank + 0.5) / (2 * len(chain))
                positions.setdefault(detector_id, position)
        for index, other_id in enumerate(arms):  # through traffic leaves by the opposite arm
            exit_id = arms[(index + len(arms) // 2) % len(arms)]
            entering = carriageways[site_id, other_id, False][0]
            pairs.append((entering, carriageways[site_id, exit_id, True][0]))
    for site_id, other_ids in neighbors.items():
        for other_id in sorted(other_ids):
            leaving = carriageways[site_id, other_id, True][-1]
            pairs.append((leaving, carriageways[other_id, site_id, False][-1]))
    links = tuple(
        Link(start, end, max(round(abs(positions[start] - positions[end]), 0), MIN_LINK_DISTANCE_M))
        for start, end in dict.fromkeys(pairs)
        if start != end
    )
    coordinates = {
        key: (round(point.imag / METERS_PER_DEGREE, 5), round(point.real / METERS_PER_DEGREE, 5))
        for key, point in positions.items()
    }
    site_neighbors = {key: tuple(sorted(other_ids)) for key, other_ids in neighbors.items()}
    return Topology(site_detectors, links, site_neighbors, coordinates)
