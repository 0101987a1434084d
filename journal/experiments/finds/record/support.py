"""Starts a registrar, sites and replicas as processes, and drives them by commands and HTTP.

OLD_BIN is the directory with the `splitcast` of release 0.7.0, for the scripts that upgrade.
"""

import contextlib
import csv
import http.client
import io
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from datetime import UTC, datetime
from itertools import pairwise
from pathlib import Path

import numpy as np

IS_CONTROL = "--control" in sys.argv
BASE_PORT = int(os.environ.get("BASE_PORT", 20000))
NEW_PROGRAM, OLD_PROGRAM = "splitcast", f"{os.environ.get('OLD_BIN')}/splitcast"
ENVIRONMENT = {key: x for key, x in os.environ.items() if not key.lower().endswith("_proxy")}
DETECTOR_COUNT = int(os.environ.get("DETECTOR_COUNT", 12))


class SetupError(Exception):
    """The script could not create the conditions of its test."""


def log(*items):
    print(time.strftime("%H:%M:%S"), *items, flush=True)


def run_command(*arguments, program=NEW_PROGRAM, check=True):
    result = subprocess.run(
        [program, *map(str, arguments)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=170,
        env=ENVIRONMENT,
    )
    result.output = " ".join((result.stdout + result.stderr).split())
    if check and result.returncode:
        raise SetupError(f"{arguments[:3]} exited with {result.returncode}: {result.output}")
    return result


def wait_until(condition, timeout_s, description=None):
    """Return the first true result. After `timeout_s`, raise if `description` is given."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := condition():
            return result
        time.sleep(0.2)
    if description:
        raise SetupError(f"timeout_s={timeout_s} expired: {description}")
    return None


def format_time(timestamp):
    return datetime.fromtimestamp(timestamp, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def format_table(cells):
    """`cells` are flows by (timestamp, detector_id)."""
    rows = (f"{format_time(key[0])},{key[1]},{x}\n" for key, x in sorted(cells.items()))
    return "".join(["timestamp,detector_id,flow\n", *rows])


def parse_table(text):
    return {
        (int(datetime.fromisoformat(row["timestamp"]).timestamp()), row["detector_id"]): float(x)
        for row in csv.DictReader(io.StringIO(text))
        if (x := row.get("flow"))
    }


def send_request(port, path, token, body=None, headers=None, timeout_s=8):
    """Return the status and the decoded body. The status is 0 if the connection fails."""
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "text/csv", **(headers or {})}
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    try:
        connection.request("POST" if body else "GET", path, body, headers)
        response = connection.getresponse()
        data = response.read()
        is_json = data and "json" in response.getheader("Content-Type", "")
        return response.status, json.loads(data) if is_json else data.decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, {"error": repr(error)}
    finally:
        connection.close()


class Server:
    """One `splitcast site run` process: a replica, or a site without replicas."""

    def __init__(self, region, site_id, directory, program):
        self.region, self.site_id, self.directory = region, site_id, directory
        self.program, self.process, self.is_voter = program, None, True
        self.log_path = region.root / f"{directory.name}.log"
        self.detector_ids = [f"{site_id}{index:02}" for index in range(DETECTOR_COUNT)]
        region.servers.append(self)

    def load_settings(self):
        self.settings = {}
        for name in ("site.toml", ".shared/site.toml", "listen.toml"):
            if (path := self.directory / name).exists():
                self.settings |= tomllib.loads(path.read_text())
        self.port = self.settings["api_port"]

    def get_replica_name(self):
        return tomllib.loads((self.directory / "replica.toml").read_text())["name"]

    def run_command(self, command, *arguments, **options):
        group, _, name = command.rpartition(" ")
        options = {"program": self.program} | options
        return run_command(group or "site", name, self.directory, *arguments, **options)

    def start_process(self):
        self.load_settings()
        command = [self.program, "site", "run", self.directory]
        self.process = self.region.start_process(command, self.log_path)

    def list_pids(self):
        """Return the ids of the server and of all its descendants."""
        pids = [self.process.pid] if self.process and self.process.poll() is None else []
        for pid in pids:
            with contextlib.suppress(OSError):
                for path in Path(f"/proc/{pid}/task").glob("*/children"):
                    pids += map(int, path.read_text().split())
        return pids

    def send_signal(self, signal_number, selection=slice(None)):
        for pid in self.list_pids()[selection]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.process:
            self.send_signal(signal_number, slice(1 if signal_number == signal.SIGTERM else None))
            self.process.wait(40)
            self.process = None

    def send_request(self, path, body=None, token=None, **options):
        token = token or self.settings["write_tokens" if body else "operator_tokens"][0]
        return send_request(self.port, path, token, body, **options)

    def get_json(self, path):
        status, document = self.send_request(path, timeout_s=4)
        return document if status == 200 else {}

    def post_cells(self, cells):
        def post_once():
            status, reply = self.send_request("/v1/readings", format_table(cells))
            return status == 200 and reply

        return wait_until(post_once, 30, f"a post to {self.directory.name}")

    def export_cells(self, *options):
        return parse_table(self.run_command("export", *options).stdout)

    def is_ready(self):
        return self.send_request("/readyz?exclude=readings", timeout_s=2)[0] == 200

    def wait_until_ready(self, timeout_s=90):
        wait_until(self.is_ready, timeout_s, f"{self.directory.name} is not ready")

    def get_role(self):
        return (self.get_json("/v1/status").get("replication") or {}).get("role")

    def list_problems(self):
        return [each["code"] for each in self.get_json("/v1/status").get("problem_details", [])]

    def list_neighbors(self):
        """Return the neighbors whose embeddings arrive, also if those are empty."""
        neighbors = self.get_json("/v1/status").get("neighbors", {})
        return {key for key, x in neighbors.items() if x["state"] in ("fresh", "empty")}

    def add_replica(self, *options, starts=True):
        port = self.region.reserve_ports(4)
        directory = self.region.root / f"{self.site_id}-{port}"
        options += "--host", "127.0.0.1", "--base-port", port
        self.run_command("replica add", directory, *options)
        replica = Server(self.region, self.site_id, directory, self.program)
        replica.is_voter = "--serving-only" not in options
        if starts:
            start_servers([replica])
        return replica


class Region:
    """Owns the temporary directory and the processes of one script."""

    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="splitcast-test-"))
        self.servers, self.processes, self._next_port = [], [], BASE_PORT
        self.manifest_path, self.program = self.root / "region.toml", NEW_PROGRAM
        self.registrar_port = self.reserve_ports(1)
        self.url = f"http://127.0.0.1:{self.registrar_port}"

    def reserve_ports(self, port_count):
        self._next_port += port_count
        return self._next_port - port_count

    def run_command(self, command, *arguments, **options):
        arguments = "region", command, self.manifest_path, *arguments
        return run_command(*arguments, program=self.program, **options)

    def read_manifest(self):
        return tomllib.loads(self.manifest_path.read_text())

    def start_process(self, command, log_path):
        with log_path.open("ab") as file:
            options = {"stdout": file, "stderr": file, "start_new_session": True}
            self.processes.append(subprocess.Popen(map(str, command), env=ENVIRONMENT, **options))
        return self.processes[-1]

    def start_registrar(self):
        path = self.root / f"registrar-{time.monotonic_ns()}.log"
        command = [self.program, "region", "serve", self.manifest_path, self.root / "public"]
        self.registrar = self.start_process([*command, "--port", self.registrar_port], path)
        pattern = r"Fingerprint: (\w+)"
        match = wait_until(lambda: re.search(pattern, path.read_text()), 60, "the registrar")
        self.fingerprint = match[1]

    def stop_registrar(self):
        self.registrar.kill()
        self.registrar.wait()

    def create_sites(self, site_ids, program=NEW_PROGRAM, options=("--accept-neighbors",)):
        """Enroll sites along one road, each with 9 days of readings. They are not started."""
        self.program = program
        self.run_command("init", "--time-zone", "UTC")
        self.start_registrar()
        sites = [Server(self, site_id, self.root / site_id, program) for site_id in site_ids]
        rows = [f"{a},{b}\n" for a, b in pairwise(x for s in sites for x in s.detector_ids)]
        self.links_path = self.root / "links.csv"
        self.links_path.write_text("".join(["from_detector,to_detector\n", *rows]))
        timestamps = (int(time.time()) // 60 - np.arange(9 * 1440, 0, -1)) * 60
        for site in sites:
            port, path = self.reserve_ports(2), self.root / f"{site.site_id}.csv"
            path.write_text("\n".join(["detector_id", *site.detector_ids, ""]))
            invitation = self.run_command("invite", site.site_id, "--links", self.links_path)
            site.run_command(
                *("enroll", invitation.stdout.strip(), "--detectors", path, "--poll-interval", 1),
                *("--peer-port", port, "--api-port", port + 1, *options),
            )
            flows = compute_flows(timestamps, port).astype("f4")
            path = path.with_suffix(".npz")
            np.savez(path, timestamps=timestamps, detector_ids=site.detector_ids, flow=flows)
            site.run_command("import", path)
        return sites

    def close(self):
        for server in self.servers:
            server.stop_process(signal.SIGKILL)
        for process in self.processes:
            process.kill()
            process.wait()
        if os.environ.get("KEEP_DIRECTORY"):
            print(f"kept {self.root}")
        else:
            shutil.rmtree(self.root, ignore_errors=True)


def compute_flows(timestamps, seed):
    means = 25 + 30 * np.exp(-(((timestamps % 86400 / 3600 - 13) / 5) ** 2))
    return np.random.default_rng(seed).poisson(means[:, None] * np.ones(DETECTOR_COUNT))


def start_servers(servers):
    for server in servers:
        server.start_process()
    for server in servers:
        server.wait_until_ready()


def run_test(function):
    """`function(region)` returns whether the bug shows, and a description."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    region = Region()
    try:
        has_bug, description = function(region)
        exit_status, line = int(has_bug), f"{'BUG' if has_bug else 'OK'}: {description}"
    except Exception as error:
        traceback.print_exc()
        exit_status, line = 2, f"SETUP FAILED: {error}"
    finally:
        region.close()
    print(line, flush=True)
    os._exit(exit_status)
