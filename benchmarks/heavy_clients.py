"""Disturb one large site on one core with each kind of heavy client, under a steady load.

Prints the latency of the steady forecast requests, the live posts, the updates and the elections.
"""

import http.client
import itertools
import json
import os
import resource
import selectors
import socket
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

import click
import numpy as np
import psutil

from splitcast.cli.cluster import parse_cpu_list
from tests.support.cluster import (
    create_region,
    get_json,
    run_cluster,
    run_command,
    send_request,
    wait_until,
)
from verification.checks.timeline import load_timeline
from verification.latency import build_histogram, summarize_histogram
from verification.load_generator.runner import Workload, generate_load
from verification.region import load_region

DURATION_S = 15.0
LIVE_PERIOD_S = 2.0
NINE_VARIANTS = [
    f"?include={include}&horizons={horizons}"
    for include in ("typical,interval,speed", "typical,interval", "interval")
    for horizons in ("15,30,60", "15,30", "30,60")
]


def read_streams(site, stream_count, queries):
    selector, buffer, counts = selectors.DefaultSelector(), bytearray(1 << 20), Counter()
    address = urlsplit(site.url)

    def drain_sockets(timeout_s):
        for key, _ in selector.select(timeout_s):
            try:
                byte_count = key.fileobj.recv_into(buffer)
            except OSError:
                byte_count = 0
            counts["bytes"] += byte_count
            if not byte_count:
                counts["closed"] += 1
                selector.unregister(key.fileobj)

    with ExitStack() as stack:
        for index, query in zip(range(stream_count), itertools.cycle(queries)):
            client = stack.enter_context(socket.create_connection((address.hostname, address.port)))
            client.sendall(
                f"GET /v1/forecast/stream{query} HTTP/1.1\r\nHost: site\r\n"
                f"Authorization: Bearer {site.read_token}\r\n\r\n".encode()
            )
            selector.register(client, selectors.EVENT_READ)
            if index % 20 == 0:
                drain_sockets(0)
                time.sleep(0.01)
        deadline = time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            drain_sockets(0.1)
    return f"{counts['bytes'] / 1e6:,.0f} MB of events, {counts['closed']} streams closed"


def prepare_streams(stream_count, queries):
    return lambda site, detector_ids: lambda: read_streams(site, stream_count, queries)


def prepare_large_posts(site, detector_ids):
    start = int(time.time()) // 60 * 60 - 40 * 86400
    rows = [
        {"timestamp": start + 60 * index, "detector_id": detector_id, "flow": 20}
        for index in range(120_000 // len(detector_ids))
        for detector_id in detector_ids
    ]
    body = json.dumps({"readings": rows}).encode()
    return lambda: (
        f"{len(body) / 1e6:.1f} MB each: "
        f"{[send_request(site, '/v1/readings', body).status for _ in range(8)]}"
    )


def prepare_import(site, detector_ids):
    path, row_count = Path(site.directory).parent / "history.npz", 43_000_000 // len(detector_ids)
    timestamps = int(time.time()) // 60 * 60 - 3600 - 60 * np.arange(row_count, 0, -1)
    flow = np.random.default_rng(0).poisson(20, (row_count, len(detector_ids))).astype(np.float32)
    np.savez(path, timestamps=timestamps, detector_ids=detector_ids, flow=flow)
    site_cpus = os.sched_getaffinity(site.pid)

    def import_readings():
        arguments = "site", "import", site.directory, path, "--overwrite"
        run_command(*arguments, preexec_fn=lambda: os.sched_setaffinity(0, site_cpus))
        time.sleep(10)  # the site loads them
        return f"{flow.size:,} readings, on the site's core"

    return import_readings


def prepare_archive_requests(site, detector_ids):
    token = run_command("site", "add-token", site.directory, "partner").stdout.strip()
    wait_until(lambda: send_request(site, "/v1/archive", token=token).status == 200)

    def repeat_request(deadline):
        statuses = []
        with closing(http.client.HTTPConnection(urlsplit(site.url).netloc)) as connection:
            while (start := time.monotonic()) < deadline:
                path = "/v1/archive?include=typical,interval,speed"
                connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
                (response := connection.getresponse()).read()
                statuses.append(response.status)
                time.sleep(max(start + 2.1 - time.monotonic(), 0))
        return statuses

    def request_archive():
        deadline, durations_s = time.monotonic() + DURATION_S, {}
        with ThreadPoolExecutor(100) as executor:
            results = executor.map(repeat_request, [deadline] * 100)
            time.sleep(DURATION_S / 2)
            for path in ("/metrics", "/v1/archive"):
                start, status = time.monotonic(), send_request(site, path).status
                durations_s[path] = status, round(time.monotonic() - start, 2)
            return f"{dict(Counter(itertools.chain(*results)))}; another client: {durations_s}"

    return request_archive


CASES = {
    "none": lambda site, detector_ids: lambda: time.sleep(DURATION_S) or "",
    "variant-streams": prepare_streams(1000, NINE_VARIANTS),
    "streams": prepare_streams(9000, [""]),
    "large-posts": prepare_large_posts,
    "archive": prepare_archive_requests,
    "import": prepare_import,
}


def post_live_readings(site, detector_ids, is_done):
    results = []
    for flow in itertools.cycle(range(15, 30)):
        start, timestamp = time.monotonic(), int(time.time()) // 60 * 60 - 60
        rows = [{"timestamp": timestamp, "detector_id": key, "flow": flow} for key in detector_ids]
        status = send_request(site, "/v1/readings", {"readings": rows}).status
        results.append((time.monotonic() - start, status))
        if is_done.wait(LIVE_PERIOD_S):
            statuses = dict(Counter(status for _, status in results))
            return f"live posts {statuses} within {max(results)[0]:.2f} s"


def pin_trainer(cluster, site_cpu):
    """Return the trainer's entry, after giving it the core alone."""
    for entry in cluster.sites["s000"].list_replicas():
        wait_until(lambda entry=entry: get_json(entry, "/v1/forecast"), 600)
        replication = get_json(entry, "/v1/status")["replication"]
        if replication is None or replication["role"] == "trainer":
            trainer = entry
    server = psutil.Process(trainer.pid)
    for process in (server, *server.children()):
        for thread in process.threads():
            os.sched_setaffinity(thread.id, [site_cpu])
    return trainer


def measure_case(cluster, site, name, rate):
    detector_ids = list(get_json(site, "/v1/forecast")["forecasts"])
    run_case, is_done = CASES[name](site, detector_ids), threading.Event()
    region = load_region(cluster.directory)
    target = replace(region.sites[0], url=site.url, replicas=())
    workload = Workload(rate, 600, connection_count=64, process_count=1)
    record_directory = cluster.directory / f"record-{name}"
    before, start = get_json(site, "/v1/status"), time.monotonic()
    with (
        generate_load(replace(region, sites=[target]), workload, record_directory),
        ThreadPoolExecutor(1) as executor,
    ):
        posts = executor.submit(post_live_readings, site, detector_ids, is_done)
        try:
            description = run_case()
        finally:
            is_done.set()
    after, duration_s = get_json(site, "/v1/status"), time.monotonic() - start
    latency = summarize_histogram(build_histogram(load_timeline(record_directory).requests))
    epochs = [(each["replication"] or {}).get("epoch", 0) for each in (before, after)]
    return (
        f"{name}: p99 {latency['p99_ms']} ms, maximum {latency['max_ms']} ms, "
        f"{latency['error_count']} errors; {posts.result()}; "
        f"{(after['update_count'] - before['update_count']) / duration_s:.2f} updates/s; "
        f"{epochs[1] - epochs[0]} elections; {description}"
    )


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("cases", type=click.Choice(CASES), nargs=-1)
@click.option("--detectors", "detector_count", default=2000)
@click.option("--replicas", "replica_count", default=3)
@click.option("--rate", default=1000.0, help="Steady forecast requests per second.")
@click.option("--cpus", type=parse_cpu_list, default="0-3", help="The first is the site's.")
def main(cases, detector_count, replica_count, rate, cpus):
    os.sched_setaffinity(0, cpus[1:])
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    options = ("--detectors-per-site", detector_count, "--history-days", 28)
    options += ("--replicas", replica_count) if replica_count > 1 else ()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(create_region(Path(directory), *options, site_count=1)) as cluster,
    ):
        wait_until(lambda: all(each.pid for each in cluster.sites["s000"].list_replicas()))
        site = pin_trainer(cluster, cpus[0])
        time.sleep(5)
        lines = [measure_case(cluster, site, name, rate) for name in cases or CASES]
    print("\n".join(lines))


if __name__ == "__main__":
    main()
