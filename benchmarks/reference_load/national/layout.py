"""The sites, edges, feeds and requests of the national load, from its scale and seed alone."""

import random
from dataclasses import dataclass

import numpy as np

from splitcast.region.topology import Topology
from splitcast.schema.time_grid import DAY_S
from splitcast.simulation.topology import build_roads, generate_lattice
from verification.load_generator.runner import SiteLoad, Workload, get_site_weights

FULL_SITE_COUNT, FULL_RATE = 400, 100_000.0
HUB_DETECTOR_COUNT, HUB_DEGREE, HUB_CONNECTION_COUNT = 20_000, 150, 20_000
CITY_COUNT, CITY_DETECTOR_COUNT, CITY_DEGREE = 4, 2000, 25
MIN_DETECTOR_COUNT, MEAN_DETECTOR_COUNT, MAX_DETECTOR_COUNT = 10, 50, 200  # of a small site
MIN_SITE_COUNT = 3
HUB_POST_COUNT = 100  # per minute
INTERVAL_S = 60
HISTORY_S = 28 * DAY_S
MIN_DEAD_S, MAX_DEAD_S = DAY_S, 27 * DAY_S
MIN_FEED_DELAY_S, MAX_FEED_DELAY_S = 60, 900
OUTAGE_S = 6 * 3600  # of the first city's feed
LARGE_SITE_SUBSET_FRACTION = 0.99


@dataclass(frozen=True)
class Layout:
    seed: int
    topology: Topology
    hub_id: str
    city_ids: list[str]
    dead_durations_s: dict[str, int]  # by detector id: its silence before the region's creation
    feed_delays_s: dict[str, float]  # by site id: from the end of an interval to its first post

    @property
    def large_site_ids(self) -> list[str]:
        return [self.hub_id, *self.city_ids]

    def list_live_detectors(self, site_id: str) -> list[str]:
        detectors = self.topology.site_detectors[site_id]
        return [key for key in detectors if key not in self.dead_durations_s]


def draw_small_site_sizes(site_count: int, generator: random.Random) -> list[int]:
    """Return log-normal detector counts, scaled to MEAN_DETECTOR_COUNT within their bounds."""
    sizes = np.array([generator.lognormvariate(0, 0.8) for _ in range(site_count)])
    for _ in range(20):
        sizes *= MEAN_DETECTOR_COUNT / sizes.mean()
        sizes = sizes.clip(MIN_DETECTOR_COUNT, MAX_DETECTOR_COUNT)
    return sizes.round().astype(int).tolist()


def generate_layout(site_count: int, size: float, seed: int) -> Layout:
    """`site_count` scales the hub's degree and the number of cities, and `size` their detectors."""
    generator, scale = random.Random(seed), site_count / FULL_SITE_COUNT
    centers, neighbors = generate_lattice(site_count, generator)
    middle = sum(centers.values()) / site_count
    hub_id, *other_ids = sorted(centers, key=lambda key: abs(centers[key] - middle))
    hub_degree, city_count = round(HUB_DEGREE * scale), max(1, round(CITY_COUNT * scale))
    city_ids = generator.sample(other_ids[: max(hub_degree, city_count)], city_count)

    def connect_sites(site_id: str, other_id: str) -> None:
        neighbors[site_id].add(other_id)
        neighbors[other_id].add(site_id)

    for city_id in city_ids:
        connect_sites(hub_id, city_id)
    small_ids = [key for key in other_ids if key not in city_ids]
    degrees = dict.fromkeys(city_ids, min(CITY_DEGREE, hub_degree)) | {hub_id: hub_degree}
    for site_id, degree in degrees.items():
        for other_id in sorted(small_ids, key=lambda key: abs(centers[key] - centers[site_id])):
            if len(neighbors[site_id]) < degree:
                connect_sites(site_id, other_id)

    small_sizes = draw_small_site_sizes(len(small_ids), generator)
    generator.shuffle(small_sizes)
    counts = dict(zip(small_ids, small_sizes, strict=True))
    counts |= dict.fromkeys(city_ids, max(MIN_DETECTOR_COUNT, round(CITY_DETECTOR_COUNT * size)))
    counts[hub_id] = max(MIN_DETECTOR_COUNT, round(HUB_DETECTOR_COUNT * size))
    topology = build_roads(centers, neighbors, dict(sorted(counts.items())))
    dead_durations_s = {
        key: generator.randrange(MIN_DEAD_S, MAX_DEAD_S)
        for detectors in topology.site_detectors.values()
        for key in generator.sample(detectors, round(len(detectors) / 3))
    }
    feed_delays_s = {key: generator.uniform(MIN_FEED_DELAY_S, MAX_FEED_DELAY_S) for key in centers}
    feed_delays_s[hub_id] = MIN_FEED_DELAY_S
    return Layout(seed, topology, hub_id, city_ids, dead_durations_s, feed_delays_s)


def get_hub_connection_count(workload: Workload) -> int:
    return round(HUB_CONNECTION_COUNT * workload.rate / FULL_RATE)


def plan_requests(
    layout: Layout, workload: Workload, optional_detectors: dict[str, str]
) -> list[SiteLoad]:
    """Return the loads in the order of the site ids. The hub is the busiest, and then the cities.

    workload.connection_count and workload.subset_fraction do not apply to the hub.
    """
    site_ids = sorted(layout.topology.site_detectors)
    small_ids = [key for key in site_ids if key not in layout.large_site_ids]
    random.Random(layout.seed).shuffle(small_ids)
    weights = np.sort(get_site_weights(len(site_ids), workload))[::-1].tolist()
    loads = {}
    for site_id, weight in zip([*layout.large_site_ids, *small_ids], weights, strict=True):
        is_large = site_id in layout.large_site_ids
        connection_count = workload.connection_count * (weight + 1 / len(site_ids)) / 2
        loads[site_id] = SiteLoad(
            weight,
            get_hub_connection_count(workload) if site_id == layout.hub_id else connection_count,
            LARGE_SITE_SUBSET_FRACTION if is_large else workload.subset_fraction,
            is_large,
            optional_detectors.get(site_id, ""),
        )
    return [loads[site_id] for site_id in site_ids]
