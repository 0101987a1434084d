"""Real site processes on free loopback ports, and HTTP helpers.

with run_cluster(create_region(tmp_path / "region", site_count=3)) as cluster:
    cluster.wait_until_joint()
    forecast = cluster.get_forecast(cluster.site_ids[0])
"""

import http.client
import json
import os
import random
import signal
import socket
import ssl
import subprocess
import sys
import time
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

from splitcast.cluster.inventory import INVENTORY_FILE, ClusterSite, read_inventory
from splitcast.cluster.site_process import find_site_processes
from verification.signals import signal_site

COMMAND = [sys.executable, "-m", "splitcast"]
PORT_BLOCK_SIZE = 64
PORT_BLOCKS = range(24_000, 32_000, PORT_BLOCK_SIZE)  # below Linux's ephemeral ports

_port_reservations = []


def wait_until(predicate, timeout_s=60.0, description=None):
    """Return the first truthy result of `predicate`. A connection error counts as false."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            if result := predicate():
                return result
        except (ConnectionError, TimeoutError, ssl.SSLError, http.client.HTTPException) as error:
            result = error
        if time.monotonic() > deadline:
            raise AssertionError(f"{description or predicate} after {timeout_s} s: {result!r}")
        time.sleep(0.05)


def reserve_ports(port_count, allow_time_wait=True):
    """Return the first of `port_count` consecutive free ports.

    The port before them stays bound, which excludes other test processes, until the test ends or,
    for a module's fixture, the module.
    A program that binds without SO_REUSEADDR needs `allow_time_wait=False`.
    """
    assert port_count < PORT_BLOCK_SIZE
    for first_port in random.SystemRandom().sample(PORT_BLOCKS, len(PORT_BLOCKS)):
        with ExitStack() as stack:
            listeners = [stack.enter_context(socket.socket()) for _ in range(port_count + 1)]
            try:
                for port, listener in enumerate(listeners, first_port):
                    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, allow_time_wait)
                    listener.bind(("127.0.0.1", port))
                    listener.listen()
            except OSError:
                continue
            _port_reservations.append(listeners[0].detach())
            return first_port + 1
    raise AssertionError(f"no block of {port_count} free ports in {PORT_BLOCKS}")


@contextmanager
def scope_port_reservations():
    """At the end of the block, release the ports that were reserved in it."""
    outer_count = len(_port_reservations)
    try:
        yield
    finally:
        while len(_port_reservations) > outer_count:
            os.close(_port_reservations.pop())


def run_command(*arguments, check=True, **options):
    """Run `splitcast ARGUMENTS` to completion and capture its output as text."""
    result = subprocess.run(
        [*COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=300, **options
    )
    assert not check or result.returncode == 0, result.stdout + result.stderr
    return result


@contextmanager
def start_command(*arguments, **options):
    """Run `splitcast ARGUMENTS` in the background until the block ends."""
    process = subprocess.Popen([*COMMAND, *map(str, arguments)], **options)
    try:
        yield process
    finally:
        process.terminate()
        process.send_signal(signal.SIGCONT)
        try:
            process.wait(60)
        finally:
            process.kill()


def create_region(directory, *arguments, site_count=3):
    """Run `region create` on free ports. Without --topology the region is small and synthetic."""
    if "--topology" not in arguments:
        defaults = ("--sites", site_count, "--detectors-per-site", 8, "--history-days", 3)
        arguments = (*defaults, *arguments)
    elif "--time-zone" not in arguments:
        arguments = ("--time-zone", "UTC", *arguments)
    base_port = reserve_ports(PORT_BLOCK_SIZE - 1)
    run_command("region", "create", directory, "--base-port", base_port, *arguments)
    return directory


def create_two_site_region(directory, *arguments, age_s=0, has_last_week=True):
    """Create two neighbors with 3 hours of random readings: quicker than a synthetic region.

    An embedding is empty without an earlier day, so `has_last_week` adds 6 hours of a week ago.
    """
    detector_ids = [f"{site_id}{index}" for site_id in "ab" for index in range(6)]
    rows = "".join(f"{detector_id},{detector_id[0]}\n" for detector_id in detector_ids)
    (directory / "detectors.csv").write_text(f"detector_id,site_id\n{rows}")
    (directory / "links.csv").write_text("from_detector,to_detector\na5,b0\n")
    timestamps = 60 * (int(time.time() - age_s) // 60 + np.arange(-180, 0))
    if has_last_week:
        last_week = 60 * (int(time.time() - 7 * 86_400) // 60 + np.arange(-180, 180))
        timestamps = np.concatenate([last_week, timestamps])
    flow = np.random.default_rng(0).poisson(20, (len(timestamps), len(detector_ids)))
    readings_path = directory / "readings.npz"
    np.savez(readings_path, timestamps=timestamps, detector_ids=detector_ids, flow=flow)
    return create_region(
        directory, "--topology", directory, "--readings", readings_path, *arguments
    )


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def json(self):
        return json.loads(self.body)


def send_request(site: ClusterSite, path, body=None, content_type="application/json", token=None):
    """GET with the read token, or POST `body` (bytes, str or JSON data) with the write token."""
    address = urlsplit(site.url).netloc
    if context := site.create_tls_context():
        connection = http.client.HTTPSConnection(address, timeout=20, context=context)
    else:
        connection = http.client.HTTPConnection(address, timeout=20)
    token = token or (site.read_token if body is None else site.write_token)
    headers = {"Authorization": f"Bearer {token}"}
    if body is not None:
        headers["Content-Type"] = content_type
        body = body if isinstance(body, bytes | str) else json.dumps(body)
        body = body.encode() if isinstance(body, str) else body
    with closing(connection):
        connection.request("GET" if body is None else "POST", path, body, headers)
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())


def get_json(site: ClusterSite, path):
    """Return the decoded body, or {} while the site answers 503."""
    response = send_request(site, path)
    assert response.status in (200, 503), response.body
    return response.json() if response.status == 200 else {}


def list_problems(status):
    """Return the messages above `info`, but for those about a machine that other tests load."""
    return [
        problem["message"]
        for problem in status["problem_details"]
        if problem["severity"] != "info" and problem["code"] != "training_shed"
    ]


def wait_until_mode(site: ClusterSite, mode):
    """Return the site's first forecast in `mode`."""
    return wait_until(
        lambda: (forecast := get_json(site, "/v1/forecast")).get("mode") == mode and forecast,
        description=f"site {site.site_id} is not {mode}",
    )


def wait_until_connected(site: ClusterSite):
    """Return the site's first forecast that uses every neighbor whose embedding is not empty.

    All embeddings must be fresh. Without an empty one, that forecast is `joint`.
    """

    def get_connected_forecast():
        status, forecast = get_json(site, "/v1/status"), get_json(site, "/v1/forecast")
        if not (forecast and (neighbors := status.get("neighbors"))):
            return None
        empty_ids = {key for key, item in neighbors.items() if item["is_empty"]}
        is_fresh = all(item["state"] == "fresh" for item in neighbors.values())
        return is_fresh and {*forecast["missing_neighbors"]} <= empty_ids and forecast

    return wait_until(get_connected_forecast, description=f"site {site.site_id} is not connected")


@dataclass
class Cluster:
    directory: Path
    supervisor: subprocess.Popen

    @property
    def sites(self) -> dict[str, ClusterSite]:
        """The current content of cluster.json."""
        return {site.site_id: site for site in read_inventory(self.directory)}

    @property
    def site_ids(self):
        return list(self.sites)

    def get_forecast(self, site_id, query=""):
        return get_json(self.sites[site_id], f"/v1/forecast{query}")

    def get_status(self, site_id):
        return get_json(self.sites[site_id], "/v1/status")

    def post_readings(self, site_id, readings):
        return send_request(self.sites[site_id], "/v1/readings", {"readings": readings})

    def send_signal(self, site_id, signal_number):
        """Signal the site's process and return its pid."""
        pid = wait_until(lambda: self.sites[site_id].pid)
        signal_site(pid, signal_number)
        return pid

    def read_log(self, site_id):
        return (self.directory / "logs" / f"{site_id}.log").read_text()

    def wait_until_connected(self):
        for site in self.sites.values():
            wait_until_connected(site)

    def wait_until_joint(self):
        for site in self.sites.values():
            wait_until_mode(site, "joint")


@contextmanager
def run_cluster(directory, *arguments):
    """Run `cluster up` until the block ends. Sites are started, but may not be serving yet."""
    try:
        with start_command("cluster", "up", directory, *arguments) as supervisor:

            def has_started():
                assert supervisor.poll() is None, "cluster up exited"
                exists = (directory / INVENTORY_FILE).exists()
                return exists and any(site.pid for site in read_inventory(directory))

            wait_until(has_started)
            yield Cluster(directory, supervisor)
    finally:
        for site_directory, process in find_site_processes().items():
            if site_directory.is_relative_to(directory.resolve()):  # left by a killed supervisor
                process.kill()
        for log_path in sorted(directory.glob("logs/*.log")):  # pytest shows them on failure
            print(f"--- {log_path.name}\n{log_path.read_text()[-3000:]}")
