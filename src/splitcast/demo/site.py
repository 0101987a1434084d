"""One site of the demo: a thread that polls its public API and restarts its process."""

import math
import threading
import time
from collections import deque
from pathlib import Path
from typing import Any

import orjson
import psutil
from msgspec import Struct

from splitcast.admin.api_client import send_request
from splitcast.cluster.inventory import ClusterSite
from splitcast.cluster.site_process import SiteProcess, reap_orphans, start_processes

POLL_PERIOD_S = 1.0
REQUEST_TIMEOUT_S = 2.0
GAIN_PERIOD_S = 5.0
# The map tells a closure by its interval.
FORECAST_PATH = "/v1/forecast?include=typical,interval,speed,congestion"
RATE_SAMPLE_COUNT = 10
RESTART_DELAY_S = 8.0  # long enough to see the neighbors change mode


class SiteSummary(Struct, frozen=True):
    state: str  # a forecast mode, or "starting", "paused", "down" or "unreachable"
    problem: str | None = None
    step: int | None = None
    forecast: dict[str, Any] = {}  # the body of FORECAST_PATH
    errors: dict[str, list[float | None]] = {}
    peer_bytes_per_s: float | None = None
    routes: list[dict[str, Any]] = []  # those of /v1/routes


class DemoSite(threading.Thread):
    def __init__(
        self, entry: ClusterSite, stop_requested: threading.Event, site_count: int, is_hub: bool
    ) -> None:
        super().__init__(name=entry.site_id)
        directory = Path(entry.directory)
        self.entry = entry
        self.process = SiteProcess(directory, directory / "site.log")
        self.summary = SiteSummary("starting")
        self.gain_report: dict[str, Any] | None = None
        self._gain_time = -math.inf  # of the last request
        self._is_hub = is_hub
        self._stop_requested = stop_requested
        self._site_count = site_count
        self._byte_counts: deque[tuple[float, int]] = deque(maxlen=RATE_SAMPLE_COUNT)

    def run(self) -> None:
        while not self._stop_requested.is_set():
            reap_orphans()
            if self.process.pid is None:
                self._byte_counts.clear()
                start_processes([self.process], self._site_count)
            if (exit_status := self.process.poll_exit()) is None:
                self.summary = self._fetch_summary()
                self._stop_requested.wait(POLL_PERIOD_S)
            else:
                problem = self.process.read_last_log_line() if exit_status == "1" else None
                self.summary = SiteSummary("down", problem)
                self._stop_requested.wait(RESTART_DELAY_S)

    def _fetch_summary(self) -> SiteSummary:
        try:
            if psutil.Process(self.process.pid).status() == psutil.STATUS_STOPPED:
                return SiteSummary("paused")
            status = self._get_json("/v1/status")
            if not status["serving"]:
                return SiteSummary("starting")
            forecast = self._get_json(FORECAST_PATH)
            routes = self._get_json("/v1/routes")["routes"] if self._is_hub else []
            if self._is_hub and time.monotonic() >= self._gain_time + GAIN_PERIOD_S:
                self.gain_report = self._get_json("/v1/gain")
                self._gain_time = time.monotonic()
        except ConnectionRefusedError:
            return SiteSummary("starting")
        except (OSError, psutil.NoSuchProcess) as error:
            return SiteSummary("unreachable", str(error))
        return SiteSummary(
            forecast["mode"],
            problem="; ".join(status["problems"]) or None,
            step=forecast["step"],
            forecast=forecast,
            errors=status["errors"],
            peer_bytes_per_s=self._update_byte_rate(status["peer_bytes_sent"]),
            routes=routes,
        )

    def _get_json(self, path: str) -> Any:
        url, token = self.entry.url, self.entry.operator_token
        return orjson.loads(send_request(url, path, token, None, REQUEST_TIMEOUT_S))

    def _update_byte_rate(self, byte_count: int) -> float | None:
        now = time.monotonic()
        self._byte_counts.append((now, byte_count))
        first_time, first_count = self._byte_counts[0]
        return (byte_count - first_count) / (now - first_time) if now > first_time else None
