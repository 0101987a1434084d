"""The late feeds of all sites, in a process of their own.

A stream is one series of posts, one per minute, for some detectors of a site. Each has its own
thread, so a slow post delays no other. A stream that is behind sends all that is due.
"""

import math
import multiprocessing
import threading
import time
from collections.abc import Container, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import lru_cache
from multiprocessing.connection import Connection
from typing import NamedTuple

import numpy as np

from benchmarks.reference_load.freshness import ForecastWatch
from benchmarks.reference_load.national.layout import INTERVAL_S, Layout
from benchmarks.reference_load.national.traffic import NationalTraffic
from splitcast.model.road_graph import order_detectors
from splitcast.region.manifest import Manifest
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import HOUR_S
from verification.client import SiteClient
from verification.region import Region, Site

READINGS_PATH = f"/v1/readings?source_interval={INTERVAL_S}&occupancy_unit=fraction"
MAX_POST_READING_COUNT = 50_000  # under the limit of 8 MiB
POST_TIMEOUT_S, RETRY_DELAY_S = 65.0, 1.0
CONTEXT = multiprocessing.get_context("fork")


class Post(NamedTuple):
    site_id: str
    sent_at: float
    received_at: float
    is_last_due: bool  # nothing else of its stream was due when it was sent
    error: str  # empty if all of its readings were accepted
    freshness_s: float | None = None  # of a probed stream, from `received_at`


def post_readings(site: Site, readings: list[dict]) -> str:
    """Return the error, or an empty string if all readings were accepted."""
    with SiteClient(site, POST_TIMEOUT_S) as client:
        status, reply = client.send_request(READINGS_PATH, {"readings": readings})
    is_accepted = status == 200 and reply["accepted"] == len(readings)
    return "" if is_accepted else f"status {status}: {reply!s:.200}"


class SiteSource:
    """One site's readings. They are generated an hour at a time, for all of its streams."""

    def __init__(self, traffic: NationalTraffic) -> None:
        self._traffic = traffic
        self._lock = threading.Lock()
        self._get_hour = lru_cache(maxsize=2)(self._generate_hour)

    def _generate_hour(self, hour: int) -> ReadingBlock:
        return self._traffic.generate_readings(hour * HOUR_S, (hour + 1) * HOUR_S)

    def list_readings(self, timestamp: int, columns: np.ndarray) -> list[dict]:
        hour, second = divmod(timestamp, HOUR_S)
        with self._lock:
            block = self._get_hour(hour)
        rows = [array[second // INTERVAL_S, columns] for array in block.values.values()]
        return [
            {"timestamp": timestamp, "detector_id": block.detector_ids[column]}
            | {key: x for key, x in zip(block.values, values, strict=True) if not math.isnan(x)}
            for column, values in zip(
                columns.tolist(), np.array(rows, float).T.round(3).tolist(), strict=True
            )
            if not math.isnan(values[0])
        ]


@dataclass(frozen=True)
class Stream:
    site: Site
    source: SiteSource
    columns: np.ndarray  # indexes of the site's detectors
    start: int  # the first timestamp
    delay_s: float  # from the end of an interval to its post
    is_probed: bool = False

    def send_posts(self, stop_requested: threading.Event) -> list[Post]:
        posts, start = [], self.start
        max_span_s = max(1, MAX_POST_READING_COUNT // len(self.columns)) * INTERVAL_S
        while not stop_requested.wait(max(0, start + INTERVAL_S + self.delay_s - time.time())):
            due = int(time.time() - self.delay_s) // INTERVAL_S * INTERVAL_S
            end = min(due, start + max_span_s)
            readings = [
                reading
                for timestamp in range(start, end, INTERVAL_S)
                for reading in self.source.list_readings(timestamp, self.columns)
            ]
            watch = ForecastWatch(self.site, readings) if self.is_probed and readings else None
            sent_at = time.time()
            error = post_readings(self.site, readings) if readings else ""
            post = Post(self.site.site_id, sent_at, time.time(), end == due, error)
            freshness_s = watch.wait_for_change() if watch and not error else None
            posts.append(post._replace(freshness_s=freshness_s))
            if error:
                stop_requested.wait(RETRY_DELAY_S)
            else:
                start = end
        return posts


def plan_streams(
    layout: Layout,
    manifest: Manifest,
    region: Region,
    starts: dict[str, int],
    hub_post_count: int,
    omitted_detectors: Container[str],
    follows_roads: bool = False,
) -> list[Stream]:
    """The hub's streams have equal numbers of detectors, and are spread evenly over the minute.

    Each has consecutive ids, which the synthetic topology distributes among all roads of the site.
    With follows_roads, it has one road segment instead, and so changes only one or two blocks.
    """
    streams = []
    for site in region.sites:
        source = SiteSource(NationalTraffic(layout, manifest, site.site_id))
        detectors = manifest.sites[site.site_id].detectors
        indexes = {key: column for column, key in enumerate(detectors)}
        is_ordered = site.site_id == layout.hub_id and follows_roads
        columns = [
            indexes[key]
            for key in (order_detectors(detectors, manifest.links) if is_ordered else detectors)
            if key not in layout.dead_durations_s and key not in omitted_detectors
        ]
        count = min(hub_post_count if site.site_id == layout.hub_id else 1, len(columns))
        for index, part in enumerate(np.array_split(columns, count) if count else []):
            delay_s = layout.feed_delays_s[site.site_id] + index * INTERVAL_S / count
            streams.append(Stream(site, source, part, starts[site.site_id], delay_s))
    return streams


def _serve_feed(streams: list[Stream], interrupted_site_id: str, pipe: Connection) -> None:
    stop_requested = threading.Event()
    with ThreadPoolExecutor(len(streams)) as executor:

        def start_streams(is_interrupted: bool) -> list:
            return [
                executor.submit(stream.send_posts, stop_requested)
                for stream in streams
                if (stream.site.site_id == interrupted_site_id) == is_interrupted
            ]

        try:
            futures = start_streams(is_interrupted=False)
            while pipe.recv() == "resume":
                futures += start_streams(is_interrupted=True)
        finally:
            stop_requested.set()
    pipe.send([post for future in futures for post in future.result()])


@dataclass
class RunningFeed:
    pipe: Connection
    resumed_at: float = field(default=math.inf, init=False)

    def resume_interrupted_site(self) -> None:
        self.resumed_at = time.time()
        self.pipe.send("resume")

    def request_stop(self) -> None:
        self.pipe.send("stop")

    def wait_for_posts(self) -> list[Post]:
        """Call this after request_stop. It returns once the last post has been answered."""
        return self.pipe.recv()


@contextmanager
def run_feed(streams: list[Stream], interrupted_site_id: str) -> Iterator[RunningFeed]:
    """Start all streams but those of interrupted_site_id."""
    pipe, child_pipe = CONTEXT.Pipe()

    def run_child() -> None:
        pipe.close()  # so that recv fails if the parent is killed
        _serve_feed(streams, interrupted_site_id, child_pipe)

    process = CONTEXT.Process(target=run_child)
    process.start()
    child_pipe.close()
    try:
        yield RunningFeed(pipe)
    finally:
        process.kill()
        process.join()
