"""Replicas whose messages to each other take as long as between distant data centers."""

import asyncio
import random
import threading
import time
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from splitcast.cluster.inventory import build_inventory
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.settings.site_configuration import read_settings, write_listen_settings
from tests.support.cluster import (
    create_two_site_region,
    get_json,
    send_request,
    start_command,
    wait_until,
)

ONE_WAY_DELAY_S = 0.04
LISTEN_HOST = "127.0.0.1"
ADVERTISED_HOSTS = "127.0.1.1,127.0.1.2,127.0.1.3"
PROBLEM_CODE = "neighbor_unreachable"
REQUEST_COUNT = 100


async def forward_with_delay(reader, writer):
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(ONE_WAY_DELAY_S, writer.write, data)
    loop.call_later(ONE_WAY_DELAY_S, writer.close)


async def relay_connection(port, reader, writer):
    try:
        upstream_reader, upstream_writer = await asyncio.open_connection(LISTEN_HOST, port)
    except OSError:
        writer.close()
        return
    await asyncio.gather(
        forward_with_delay(reader, upstream_writer), forward_with_delay(upstream_reader, writer)
    )


@contextmanager
def delay_replication(directories):
    """Move each stopped replica to LISTEN_HOST, and relay its advertised address there."""
    is_listening, is_stopped = threading.Event(), threading.Event()

    async def run_relays():
        servers = [
            await asyncio.start_server(partial(relay_connection, each.port), each.host, each.port)
            for each in map(read_replica_settings, directories)
        ]
        is_listening.set()
        await asyncio.to_thread(is_stopped.wait)
        for server in servers:
            server.close()
        await asyncio.sleep(4 * ONE_WAY_DELAY_S)  # the stopped replicas' connections close

    for directory in directories:
        write_listen_settings(directory, replace(read_settings(directory), peer_host=LISTEN_HOST))
    thread = threading.Thread(target=lambda: asyncio.run(run_relays()))
    thread.start()
    try:
        assert is_listening.wait(10)
        yield
    finally:
        is_stopped.set()
        thread.join()


def has_problem(status):
    return PROBLEM_CODE in [problem["code"] for problem in status.get("problem_details", [])]


def test_follower_reports_the_sites_problems_while_the_step_changes(tmp_path):
    """A follower has no forecast for one round trip of each step, which a status must wait out."""
    options = "--site-replicas", "a", 3, "--plain-http", "--hosts", ADVERTISED_HOSTS
    site, _ = build_inventory(create_two_site_region(tmp_path, *options))  # b never starts
    replicas = site.list_replicas()

    def find_follower():
        statuses = [(each, get_json(each, "/v1/status")) for each in replicas]
        followers = (
            replica
            for replica, status in statuses
            if has_problem(status) and status["replication"]["role"] == "follower"
        )
        return next(followers, None)

    with (
        delay_replication([Path(each.directory) for each in replicas]),
        start_command("site", "run", replicas[0].directory),
        start_command("site", "run", replicas[1].directory),
        start_command("site", "run", replicas[2].directory),
    ):
        follower, generator = wait_until(find_follower, 90), random.Random(0)
        status_failure_count = metrics_failure_count = 0
        for _ in range(REQUEST_COUNT):
            time.sleep(generator.uniform(0, 0.1))
            status = get_json(follower, "/v1/status")
            status_failure_count += not (has_problem(status) and status["serving"])
            time.sleep(generator.uniform(0, 0.1))
            metrics = send_request(follower, "/metrics").body.decode()
            metrics_failure_count += PROBLEM_CODE not in metrics
    assert status_failure_count <= 0.05 * REQUEST_COUNT
    assert metrics_failure_count <= 0.05 * REQUEST_COUNT
