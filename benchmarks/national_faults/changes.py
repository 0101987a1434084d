"""What operators do while the faults occur: corrections, changes of detectors, and probes."""

import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import quote

from benchmarks.national_faults.feeds import post_and_record
from benchmarks.reference_load.freshness import FRESHNESS_LIMIT_S, TIMEOUT_S, build_flows
from benchmarks.reference_load.national.changes import DetectorChange, DetectorEditor
from benchmarks.reference_load.national.layout import INTERVAL_S, Layout
from benchmarks.reference_load.national.scenario import (
    CORRECTED_FLOW,
    CORRECTION_AGE_S,
    MIN_PROBE_RESPONSE,
)
from verification.client import SiteClient
from verification.clock import get_time
from verification.harness.deployment import Deployment, wait_until
from verification.region import Site
from verification.threads import run_threads

CHANGE_PERIOD_S, CORRECTION_DELAY_S = 60.0, 18.0
PROBE_PERIOD_S = 0.1


@contextmanager
def run_changes(
    deployment: Deployment, layout: Layout, changes: list[DetectorChange], cpus: list[int]
) -> Iterator[None]:
    """Each minute, one site adds or retires a detector, and the hub corrects an old reading."""
    region, record_directory = deployment.region, deployment.record_directory
    stopped, generator = threading.Event(), random.Random(layout.seed)
    editor = DetectorEditor(record_directory.parent, layout, region, cpus, stopped)
    hub = next(site for site in region.sites if site.site_id == layout.hub_id)

    def apply_change(index: int) -> None:
        if not stopped.wait(index * CHANGE_PERIOD_S):
            editor.apply_change(changes[index])

    def post_corrections() -> None:
        delay_s = CORRECTION_DELAY_S
        while not stopped.wait(delay_s):
            reading = {
                "timestamp": int(time.time() - CORRECTION_AGE_S) // INTERVAL_S * INTERVAL_S,
                "detector_id": generator.choice(layout.list_live_detectors(hub.site_id)),
                "flow": CORRECTED_FLOW + 0.5,
                "speed": 90.5,
                "occupancy": 0.0625,
            }
            post_and_record(generator.choice(hub.list_replicas()), [reading], record_directory)
            delay_s = CHANGE_PERIOD_S

    threads = [threading.Thread(target=apply_change, args=(x,)) for x in range(len(changes))]
    with run_threads([*threads, threading.Thread(target=post_corrections)], stopped):
        yield


class LevelProbe:
    """Posts another level for a detector, and checks that the forecast then stays with it.

    That shows from outside whether a restarted site or a new trainer has the acknowledged readings
    in its history, and not only in its store.
    """

    def __init__(self, deployment: Deployment, site: Site, detector_id: str) -> None:
        self._deployment, self._site, self._detector_id = deployment, site, detector_id
        self._previous = self._level = 0.0

    def post_level(self) -> bool:
        """Return whether the forecast has followed."""
        replica, record_directory = self._site.list_replicas()[0], self._deployment.record_directory
        with SiteClient(replica) as client:
            if (previous := self._request_forecast(client)) is None:
                return self._add_delay_result("no forecast")
            self._previous, self._level = previous, previous / 5 if previous > 25 else previous + 40
            now = int(time.time()) // INTERVAL_S * INTERVAL_S
            readings = [
                {"detector_id": self._detector_id, "timestamp": timestamp, "flow": flow}
                | self._get_other_quantities(flow)
                for timestamp, flow in build_flows(previous, self._level, now, INTERVAL_S).items()
            ]
            if not post_and_record(replica, readings, record_directory):
                return self._add_delay_result("the post failed")
            start = get_time()
            # Twice the threshold, so that a forecast just above it cannot drift below.
            is_moved = wait_until(
                lambda: self._is_moved(self._request_forecast(client), 2), TIMEOUT_S
            )
        delay_s = get_time() - start
        self._add_delay_result(delay_s > FRESHNESS_LIMIT_S and f"{delay_s:.1f} s")
        return is_moved

    def watch_forecast(self, replica: Site, stopped: threading.Event) -> None:
        description = "a forecast that has followed acknowledged readings does not return"
        with SiteClient(replica) as client:
            while not stopped.wait(PROBE_PERIOD_S):
                if (value := self._request_forecast(client)) is not None:
                    problem = not self._is_moved(value) and (
                        f"{self._detector_id} is {value} at {get_time():.3f}; "
                        f"it was {self._previous} before the level {self._level:.0f}"
                    )
                    self._deployment.add_result("P9", description, replica, problem)

    def _get_other_quantities(self, flow: int) -> dict:
        """The post overwrites stored readings, so it must state every quantity."""
        return {"speed": 95.0 + flow % 7, "occupancy": round(flow / 750, 3)}

    def _add_delay_result(self, problem: str | bool) -> bool:
        description = "a forecast's value follows a post within 2 s"
        self._deployment.add_result("target", description, self._site, problem)
        return not problem

    def _request_forecast(self, client: SiteClient) -> float | None:
        status, reply = client.send_request(f"/v1/forecast?detectors={quote(self._detector_id)}")
        return reply["forecasts"][self._detector_id][0] if status == 200 else None

    def _is_moved(self, value: float | None, factor: int = 1) -> bool:
        change = self._level - self._previous
        return value is not None and (value - self._previous) / change >= (
            factor * MIN_PROBE_RESPONSE
        )


@contextmanager
def probe_levels(deployment: Deployment, detector_ids: list[tuple[Site, str]]) -> Iterator[None]:
    """Post a level for each detector, and watch its forecast at every replica until the exit."""
    stopped, threads = threading.Event(), []
    probes = [LevelProbe(deployment, site, key) for site, key in detector_ids]
    with ThreadPoolExecutor() as executor:
        results = list(executor.map(LevelProbe.post_level, probes))
    for (site, _), probe, is_moved in zip(detector_ids, probes, results, strict=True):
        threads += [
            threading.Thread(target=probe.watch_forecast, args=(replica, stopped))
            for replica in site.list_replicas()
            if is_moved
        ]
    with run_threads(threads, stopped):
        yield


def select_probe_detectors(
    layout: Layout, sites: list[Site], count: int
) -> list[list[tuple[Site, str]]]:
    """Return up to one new detector of each site, `count` times. The feeds must omit them."""
    rounds = [[] for _ in range(count)]
    for site in sites:
        live_ids = layout.list_live_detectors(site.site_id)
        sample = random.Random(layout.seed).sample(live_ids, min(count, len(live_ids) // 2))
        for detectors, detector_id in zip(rounds, sample, strict=False):
            detectors.append((site, detector_id))
    return rounds
