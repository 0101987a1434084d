"""An operator's commands and a client script, as the user docs of release 0.3.0 describe them."""

import csv
import http.client
import json
import os
import shlex
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import cached_property
from pathlib import Path
from urllib.parse import urlsplit

from tests.support.cluster import wait_until

Readings = dict[tuple[str, str], float]  # by timestamp and detector_id
REQUEST_PERIOD_S = 0.05
INTERVAL_S = 60
HISTORY_DAYS = 8  # an embedding needs an earlier day of today's type, on a weekend too
HISTORY_START = int(time.time()) // 60 * 60 - (HISTORY_DAYS + 1) * 86_400
RESUMPTION_TIMEOUT_S = 4  # after the start of the next interval
ORIGIN_TIMEOUT_S = 5.5  # likewise
DELIVERY_TIMEOUT_S = 1.5  # from a new origin to its use by a neighbor: 3 steps


@dataclass
class Checks:
    passed_count: int = 0
    failed_count: int = 0

    def expect(self, condition: object, description: str, evidence: object = "") -> None:
        print(f"ok   {description}" if condition else f"FAIL {description}: {evidence}", flush=True)
        self.passed_count += bool(condition)
        self.failed_count += not condition


@dataclass(frozen=True)
class Installation:
    working_directory: Path
    checkout: Path

    @cached_property
    def version(self) -> str:
        return self.run_command("--version").split()[-1]

    @cached_property
    def wire_version(self) -> int:
        """Sites connect only to neighbors with the same one."""
        script = "from splitcast.protocol.messages import WIRE_VERSION; print(WIRE_VERSION)"
        return int(subprocess.check_output([self.checkout / ".venv/bin/python", "-Bc", script]))

    @cached_property
    def has_sent_digests(self) -> bool:
        """An upgrade from a release without them withholds the current interval."""
        return (self.checkout / "src/splitcast/model/reading_digests.py").exists()

    def _open_process(self, arguments: str, **options) -> subprocess.Popen:
        command = [self.checkout / ".venv/bin/python", "-m", "splitcast", *shlex.split(arguments)]
        environment = os.environ | {"PYTHONDONTWRITEBYTECODE": "1"}
        return subprocess.Popen(
            command,
            cwd=self.working_directory,
            env=environment,
            stdin=subprocess.DEVNULL,
            **options,
        )

    def run_command(self, arguments: str) -> str:
        """Return the standard output, or raise RuntimeError if the command fails."""
        process = self._open_process(
            arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        output, errors = process.communicate()
        if process.returncode:
            raise RuntimeError(f"{arguments}: {output[-600:]}{errors[-600:]}")
        return output

    @contextmanager
    def start_command(self, arguments: str) -> Iterator[subprocess.Popen]:
        with self._open_process(arguments, stderr=subprocess.DEVNULL) as process:
            try:
                yield process
            finally:
                process.terminate()

    def export_readings(self, site_directory: object, quantity: str = "flow") -> Readings:
        rows = csv.DictReader(self.run_command(f"site export {site_directory}").splitlines())
        return {(row["timestamp"], row["detector_id"]): float(row[quantity]) for row in rows}


@dataclass
class SiteClient:
    site_id: str
    directory: Path
    url: str
    read_token: str
    write_token: str
    ca_file: str | None = None
    detector_index: int = 0  # of the detector that gets the posts
    acknowledged: Readings = field(default_factory=dict)
    backed_up: Readings = field(default_factory=dict)
    errors: list[str] = field(default_factory=list)
    step: int = 0
    response_count: int = 0
    longest_outage_s: float = 0.0

    def send_request(self, path: str, body: str | None = None) -> tuple[int, str]:
        address = urlsplit(self.url).netloc
        if self.ca_file:
            context = ssl.create_default_context(cafile=self.ca_file)
            connection = http.client.HTTPSConnection(address, timeout=10, context=context)
        else:
            connection = http.client.HTTPConnection(address, timeout=10)
        headers = {"Authorization": f"Bearer {self.write_token if body else self.read_token}"}
        if body:
            headers["Content-Type"] = "application/json" if body[0] == "{" else "text/csv"
        with closing(connection):
            connection.request("POST" if body else "GET", path, body, headers)
            response = connection.getresponse()
            return response.status, response.read().decode()

    def get_json(self, path: str) -> dict:
        return json.loads(self.send_request(path)[1])

    def get_mode(self) -> str | None:
        return self.get_json("/v1/forecast").get("mode")

    def wait_for_origin(self, resumption_time: float) -> float:
        """Wait for the origin of a `compute_resumption_time`. Return when neighbors must use it.

        Without a new reading, the origin moves up to 5 s after the start of its interval.
        """
        origin = resumption_time - RESUMPTION_TIMEOUT_S

        def has_origin() -> bool:
            text = self.get_json("/v1/forecast").get("origin")
            return bool(text) and datetime.fromisoformat(text).timestamp() >= origin

        timeout_s = origin + ORIGIN_TIMEOUT_S - time.time()
        wait_until(has_origin, timeout_s, f"{self.url} keeps its origin")
        print(f"{self.site_id} has its origin after {time.time() - origin:.1f} s")
        return max(resumption_time, time.time() + DELIVERY_TIMEOUT_S)

    def has_fresh_edges(self) -> bool:
        neighbors = self.get_json("/v1/status").get("neighbors", {}).values()
        return bool(neighbors) and all(item["state"] == "fresh" for item in neighbors)

    def describe_traffic(self) -> str:
        return (
            f"{self.response_count} valid forecasts with ascending steps, "
            f"at most {self.longest_outage_s:.1f} s apart"
        )

    @contextmanager
    def run_traffic(self) -> Iterator[None]:
        """Request forecasts and post readings until the block ends."""
        stop = threading.Event()
        thread = threading.Thread(target=self._send_traffic, args=(stop,))
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()

    def _send_traffic(self, stop: threading.Event) -> None:
        answer_time, is_confirmed = time.monotonic(), True
        while not (stop.wait(REQUEST_PERIOD_S) and is_confirmed):
            try:
                if detector_ids := self._check_forecast():
                    outage_s, answer_time = time.monotonic() - answer_time, time.monotonic()
                    self.longest_outage_s = max(self.longest_outage_s, outage_s)
                    is_confirmed = False  # a request without a reply is repeated
                    is_confirmed = self._post_reading(detector_ids[self.detector_index])
            except (OSError, http.client.HTTPException):
                is_confirmed |= time.monotonic() - answer_time > 60
            except Exception as error:
                self.errors.append(repr(error))
                return

    def _check_forecast(self) -> list[str]:
        status, body = self.send_request("/v1/forecast?horizons=15,60")
        if status == 503:
            return []
        forecast = json.loads(body)
        assert forecast["step"] >= self.step, f"step {forecast['step']} after {self.step}"
        assert all(len(x) == 2 and min(x) >= 0 for x in forecast["forecasts"].values()), body
        self.step, self.response_count = forecast["step"], self.response_count + 1
        return list(forecast["forecasts"])

    def _post_reading(self, detector_id: str) -> bool:
        """Each request adds a reading of its own, older than the imported history."""
        index = len(self.acknowledged)
        start = datetime.fromtimestamp(HISTORY_START - 60 * index, UTC)
        timestamp, flow = f"{start:%Y-%m-%dT%H:%M:%SZ}", 15 + index % 11
        row = {"timestamp": timestamp, "detector_id": detector_id, "flow": flow}
        table = f"timestamp,detector_id,flow\n{timestamp},{detector_id},{flow}\n"
        status, body = self.send_request(
            "/v1/readings", table if index % 2 else json.dumps({"readings": [row]})
        )
        if status == 503:
            return False
        reply = json.loads(body)
        assert (reply["accepted"], reply["rejected"], reply["rejected_count"]) == (1, [], 0), body
        self.acknowledged[timestamp, detector_id] = flow
        return True


def compute_resumption_time() -> float:
    """Return the Unix time by which a site that has just begun to serve must send embeddings."""
    return (time.time() // INTERVAL_S + 1) * INTERVAL_S + RESUMPTION_TIMEOUT_S


def wait_until_resumed(clients: list[SiteClient]) -> None:
    """Wait for `joint` after an upgrade or a restore, which may withhold the current interval.

    Every edge must be fresh within the usual timeout, and used once that one interval has ended.
    """
    for client in clients:
        wait_until(client.has_fresh_edges, description=f"{client.url} has a stale edge")
    deadline = compute_resumption_time()
    for client in clients:
        description = f"{client.url} is not joint"
        wait_until(lambda x=client: x.get_mode() == "joint", deadline - time.time(), description)


def list_fields(client: SiteClient) -> set[str]:
    """Return the paths of all JSON fields, and the metric names, that the documented calls give."""

    def list_keys(prefix: str, value: object) -> Iterator[str]:
        yield prefix
        if isinstance(value, dict) and not prefix.endswith(("drop_counts", "detector_flags")):
            for key, item in value.items():
                yield from list_keys(f"{prefix}.{key}", item)

    paths = ("/v1/forecast", "/v1/status", "/healthz", "/readyz", "/v1/unknown")
    documents = {path: client.get_json(path) for path in paths}
    documents["paths"] = dict.fromkeys(client.get_json("/openapi.json")["paths"])
    detector_id = next(iter(documents["/v1/forecast"]["forecasts"]))
    table = f"timestamp,detector_id,flow\n2024-01-01T00:00:00Z,{detector_id},1\n"
    documents["reply"] = json.loads(client.send_request("/v1/readings?dry_run=true", table)[1])
    lines = client.send_request("/metrics")[1].splitlines()
    return {*list_keys("", documents), *(x.split()[2] for x in lines if x.startswith("# TYPE"))}
