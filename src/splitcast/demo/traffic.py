"""The demo's readings: synthetic flows with speeds, and a detector that has stopped counting."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from splitcast.region.manifest import Manifest
from splitcast.schema.readings import ReadingBlock
from splitcast.simulation.traffic import DemandDrop, Incident, SiteTraffic


class DetectorFailure(NamedTuple):
    detector_id: str
    start: int  # from then on, it reports a flow of 0


class DemoTraffic(SiteTraffic):
    def __init__(
        self,
        manifest: Manifest,
        site_id: str,
        incidents: Iterable[Incident],
        demand_drops: Iterable[DemandDrop],
        failure: DetectorFailure,
    ) -> None:
        super().__init__(manifest, site_id, incidents, demand_drops)
        self._failure = failure

    def generate_readings(self, start: int, end: int) -> ReadingBlock:
        block = super().generate_readings(start, end)
        flow, (detector_id, failure_start) = block.values["flow"], self._failure
        if detector_id in self.detector_ids:
            flow[block.timestamps >= failure_start, self.detector_ids.index(detector_id)] = 0
        speed = np.where(flow > 0, self.generate_speeds(block.timestamps), np.float32("nan"))
        return ReadingBlock(block.timestamps, self.detector_ids, {"flow": flow, "speed": speed})
