"""The national feeds, posted or pulled, with a record of their readings."""

import json
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import cycle
from pathlib import Path

from benchmarks.reference_load.national.feed import (
    CONTEXT,
    MAX_POST_READING_COUNT,
    RETRY_DELAY_S,
    Stream,
    post_readings,
)
from benchmarks.reference_load.national.layout import INTERVAL_S
from verification.clock import get_time
from verification.harness.commands import SPLITCAST, run_command
from verification.harness.network import FEED_ADDRESS
from verification.record import FeedPost, Reading, append_events
from verification.region import Site

FEED_PORT = 8080
POLL_PERIOD_S, POLL_TIMEOUT_S, OVERLAP_MARGIN_S = 3, 10, 300
PULLED_STREAM_STRIDE = 10
READING_FIELDS = ("detector_id", "timestamp", "flow", "speed", "occupancy")


def convert_readings(readings: list[dict]) -> list[Reading]:
    return [tuple(map(reading.get, READING_FIELDS)) for reading in readings]


def post_and_record(replica: Site, readings: list[dict], record_directory: Path) -> bool:
    """Return whether the replica has acknowledged all readings."""
    sent_at = get_time()
    if post_readings(replica, readings):
        return False
    post = FeedPost(replica.site_id, sent_at, get_time(), convert_readings(readings))
    append_events(record_directory, [post])
    return True


def get_due_time(stream: Stream, now: float) -> int:
    """Return the end of the readings that the stream has at time `now`."""
    return int(now - stream.delay_s) // INTERVAL_S * INTERVAL_S


def list_readings(stream: Stream, start: int, end: int) -> list[dict]:
    timestamps = range(max(start, stream.start), end, INTERVAL_S)
    return [x for each in timestamps for x in stream.source.list_readings(each, stream.columns)]


@dataclass(frozen=True)
class RecordedStream:
    """Replaces a Stream in `run_feed`. Each of its attempts goes to the next replica."""

    stream: Stream
    record_directory: Path

    @property
    def site(self) -> Site:
        return self.stream.site

    def send_posts(self, stop_requested: threading.Event) -> list:
        stream, start, replicas = self.stream, self.stream.start, self.site.list_replicas()
        offset = int(stream.columns[0]) % len(replicas)
        replicas = cycle(replicas[offset:] + replicas[:offset])
        max_span_s = max(1, MAX_POST_READING_COUNT // len(stream.columns)) * INTERVAL_S
        while not stop_requested.wait(max(0, start + INTERVAL_S + stream.delay_s - time.time())):
            end = min(get_due_time(stream, time.time()), start + max_span_s)
            readings = list_readings(stream, start, end)
            if not readings or post_and_record(next(replicas), readings, self.record_directory):
                start = end
            else:
                stop_requested.wait(RETRY_DELAY_S)
        return []


def split_streams(streams: list[Stream], pulling_sites: list[Site]) -> tuple[list, list]:
    """Return the posted streams and the pulled ones."""
    pulled = [
        stream
        for site in pulling_sites
        for stream in [each for each in streams if each.site == site][::PULLED_STREAM_STRIDE]
    ]
    return [each for each in streams if not any(each is other for other in pulled)], pulled


def add_source(site: Site, streams: list[Stream]) -> None:
    delay_s = max(stream.delay_s for stream in streams if stream.site == site)
    url = f"http://{FEED_ADDRESS}:{FEED_PORT}/{site.site_id}?since={{{{since:unix}}}}"
    options = ["--url", url, "--every", POLL_PERIOD_S, "--timeout", POLL_TIMEOUT_S]
    options += ["--overlap", delay_s + OVERLAP_MARGIN_S, "--source-interval", INTERVAL_S]
    options += ["--occupancy-unit", "fraction"]
    run_command(*SPLITCAST, "site", "source", site.directory, "national", *options)


@contextmanager
def serve_pulled_feed(streams: list[Stream]) -> Iterator[None]:
    """Answer GET /SITE_ID?since=UNIX_TIME, in a process of its own."""

    class FeedHandler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            site_id, _, since = self.path[1:].partition("?since=")
            start, now = int(since) // INTERVAL_S * INTERVAL_S, time.time()
            readings = [
                reading
                for stream in streams
                if stream.site.site_id == site_id
                for reading in list_readings(stream, start, get_due_time(stream, now))
            ]
            body = json.dumps({"readings": readings}).encode()
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *arguments: object) -> None:
            pass

    with ThreadingHTTPServer((FEED_ADDRESS, FEED_PORT), FeedHandler) as server:
        process = CONTEXT.Process(target=server.serve_forever)
        process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()


def record_pulled_readings(
    streams: list[Stream], start: float, end: float, record_directory: Path
) -> None:
    """Record what became due between start and end."""
    for stream in streams:
        readings = list_readings(stream, get_due_time(stream, start), get_due_time(stream, end))
        post = FeedPost(stream.site.site_id, start, end, convert_readings(readings), is_pulled=True)
        append_events(record_directory, [post])
