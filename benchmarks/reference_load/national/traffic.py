"""The readings of the national load."""

import zlib

import numpy as np

from benchmarks.reference_load.national.layout import Layout
from splitcast.region.manifest import Manifest
from splitcast.schema.readings import ReadingBlock
from splitcast.simulation.traffic import SiteTraffic

CAPACITY = 70.0  # vehicles per minute, at which the speed has halved
VEHICLE_LENGTH_KM, LANE_COUNT = 0.0065, 3


class NationalTraffic:
    """A site's synthetic flows without its dead detectors, and at a large site two more quantities.

    The speed falls as the flow nears CAPACITY, and the occupancy follows from both.
    """

    def __init__(self, layout: Layout, manifest: Manifest, site_id: str) -> None:
        self._traffic = SiteTraffic(manifest, site_id)
        self._seed = [layout.seed, zlib.crc32(site_id.encode())]
        self._is_large = site_id in layout.large_site_ids
        detector_ids = self._traffic.detector_ids
        dead_s = np.array([layout.dead_durations_s.get(key, -np.inf) for key in detector_ids])
        self._death_times = manifest.parameters.created_at - dead_s
        self._free_speeds = np.random.default_rng(self._seed).uniform(80, 120, len(detector_ids))

    def generate_readings(self, start: int, end: int) -> ReadingBlock:
        """Return the intervals that start in [start, end). Occupancy is a fraction."""
        block = self._traffic.generate_readings(start, end)
        flow = block.values["flow"]
        flow[block.timestamps[:, None] >= self._death_times] = np.nan
        if self._is_large:
            noise = np.random.default_rng([*self._seed, start]).random(flow.shape, np.float32)
            block.values.update(_derive_covariates(flow, self._free_speeds, noise))
        return block

    def derive_covariates(self, detector_id: str, flows: np.ndarray) -> dict[str, np.ndarray]:
        """Return the speeds and occupancies that go with one detector's flows, if it has any."""
        free_speed = self._free_speeds[self._traffic.detector_ids.index(detector_id)]
        noise = np.random.default_rng(self._seed).random(len(flows))
        return _derive_covariates(flows, free_speed, noise) if self._is_large else {}


def _derive_covariates(flow: np.ndarray, free_speeds: np.ndarray, noise: np.ndarray) -> dict:
    speed = free_speeds.astype(np.float32) / (1 + np.square((flow / CAPACITY) ** 2))
    speed = np.maximum(speed * (0.94 + 0.12 * noise), 10).round(1)
    occupancy = np.minimum(60 * flow / speed * (VEHICLE_LENGTH_KM / LANE_COUNT), 1)
    speed[flow == 0] = np.nan
    return {"speed": speed, "occupancy": occupancy.round(3)}
