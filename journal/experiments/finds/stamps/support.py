"""Starts sites as separate processes, and sends requests to them."""

import csv
import http.client
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from contextlib import ExitStack, closing, suppress
from datetime import datetime
from pathlib import Path

import numpy as np

IS_CONTROL = "--control" in sys.argv
BASE_PORT = int(os.environ.get("BASE_PORT", "15000"))
DIRECTORY = Path(tempfile.mkdtemp(prefix="splitcast-test-"))
CLEANUPS = ExitStack()
HUB_DETECTOR_COUNT = 20_000
POST_PATH = "/v1/readings?source_interval=60"


def run_command(*arguments):
    command = ["splitcast", *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def wait_until(condition, timeout_s=90):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with suppress(OSError, http.client.HTTPException):
            if result := condition():
                return result
        time.sleep(0.1)
    raise TimeoutError(f"the condition was false for {timeout_s} s")


def start_process(*command, log_name="process"):
    with (DIRECTORY / f"{log_name}.log").open("ab") as log:
        process = subprocess.Popen(
            list(map(str, command)), stdout=log, stderr=log, start_new_session=True
        )
    CLEANUPS.callback(process.wait)
    CLEANUPS.callback(process.kill)
    return process


class Server:
    """One site or replica, with plain HTTP."""

    def __init__(self, directory):
        path = min(directory.rglob("site.toml"), key=lambda each: len(each.parts))
        settings = tomllib.loads(path.read_text())
        if (path := directory / "listen.toml").exists():
            settings |= tomllib.loads(path.read_text())
        self.directory, self.host, self.port = directory, settings["api_host"], settings["api_port"]
        self.tokens = {x: settings[f"{x}_tokens"][0] for x in ("write", "operator")}

    def start_process(self, *options, prefix=()):
        command = [*prefix, "splitcast", "site", "run", self.directory, *options]
        self.process = start_process(*command, log_name=self.port)

    def read_log(self):
        return (DIRECTORY / f"{self.port}.log").read_text()

    def open_connection(self, timeout_s=30):
        return http.client.HTTPConnection(self.host, self.port, timeout=timeout_s)

    def send_request(self, path, body=None, connection=None, key=None):
        """Return the status and the body. A request with a CSV `body` is a post."""
        if connection is None:
            with closing(self.open_connection(90)) as connection:
                return self.send_request(path, body, connection, key)
        token = self.tokens["write" if body else "operator"]
        headers = {"Authorization": f"Bearer {token}"}
        headers |= {"Content-Type": "text/csv"} if body else {}
        headers |= {"Idempotency-Key": key} if key else {}
        connection.request("POST" if body else "GET", path, body, headers)
        response = connection.getresponse()
        return response.status, response.read()

    def get_json(self, path):
        status, body = self.send_request(path)
        if status != 200:
            raise OSError(f"GET {path} got {status}: {body[:200]}")
        return json.loads(body)

    def find_worker_pid(self):
        """With one server and no sources, the worker is the site's only lasting child."""
        pid = self.process.pid
        [child] = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return int(child)

    def list_detectors(self):
        return list(self.get_json("/v1/forecast")["forecasts"])


def create_region(*options):
    """Return the servers of all sites and replicas, which are not started."""
    region = DIRECTORY / "region"
    run_command("region", "create", region, "--base-port", BASE_PORT, *options)
    return [Server(x) for name in ("sites/*", "replicas/*/*") for x in sorted(region.glob(name))]


def start_hub(end, *options):
    """Return a running site with flows and speeds of the 25 hours before `end`."""
    (topology := DIRECTORY / "topology").mkdir()
    detector_ids = [f"d{index:05}" for index in range(HUB_DETECTOR_COUNT)]
    rows = (f"{key},hub\n" for key in detector_ids)
    (topology / "detectors.csv").write_text("detector_id,site_id\n" + "".join(rows))
    rows = (f"d{x - 1:05},d{x:05}\n" for x in range(HUB_DETECTOR_COUNT) if x % 150)
    (topology / "links.csv").write_text("from_detector,to_detector\n" + "".join(rows))
    [site] = create_region("--topology", topology, "--time-zone", "UTC", "--history-days", 2)
    timestamps = np.arange(end - 25 * 3600, end, 60)
    shape, generator = (len(timestamps), HUB_DETECTOR_COUNT), np.random.default_rng(0)
    values = {
        name: np.rint(mean + 4 * generator.standard_normal(shape, np.float32))
        for name, mean in (("flow", 30), ("speed", 95))
    }
    path = DIRECTORY / "readings.npz"
    np.savez(path, timestamps=timestamps, detector_ids=np.array(detector_ids), **values)
    run_command("site", "import", site.directory, path)
    path.unlink()
    site.start_process(*options)

    def is_loaded():
        problems = site.get_json("/v1/status")["problem_details"]
        return site.get_json("/v1/forecast") and "history_loading" not in str(problems)

    wait_until(is_loaded, 180)
    time.sleep(5)
    return site


def encode_rows(rows):
    return "timestamp,detector_id,flow\n" + "".join(f"{x},{y},{z}\n" for x, y, z in rows)


def run_script(check):
    """`check()` returns whether the bug shows, and the result line."""
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with CLEANUPS:
            has_bug, message = check()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        shutil.rmtree(DIRECTORY, ignore_errors=True)
    print(f"{'BUG' if has_bug else 'OK'}: {message}")
    sys.exit(int(has_bug))


def start_small_site(*options):
    """Return a running site of 50 detectors, and their ids."""
    [site] = create_region("--sites", 1, "--detectors-per-site", 50, *options)
    site.start_process("--servers", 1)
    return site, wait_until(site.list_detectors)


def read_flows(server, *options):
    """Return the stored flows by timestamp and detector id."""
    rows = csv.DictReader(run_command("site", "export", server.directory, *options).splitlines())
    return {
        (int(datetime.fromisoformat(x["timestamp"]).timestamp()), x["detector_id"]): int(x["flow"])
        for x in rows
    }
