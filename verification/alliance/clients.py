"""One client per site: it feeds readings, requests forecasts, and checks each answer."""

import http.client
import json
import random
import threading
import time
from collections import Counter

from verification.alliance.network import API_PORT, Host

MAX_STALENESS = 3
REQUEST_PERIOD_S = 0.2


class SiteClient:
    """`run_requests` needs a thread. The attributes are the results so far."""

    def __init__(self, host: Host, detector_ids: list[str], tokens: dict[str, str]) -> None:
        self.host = host
        self.forecast: dict = {}  # the latest; empty after an error
        self.is_expected_down = True
        self.counts: Counter[str] = Counter()
        self.violations: list[str] = []
        self.omissions: list[tuple[float, str]] = []  # (time, missing neighbor) of each forecast
        self._detector_ids, self._tokens = detector_ids, tokens
        self._step = self._fed_minute = 0

    def get_status(self) -> dict:
        return self._send_request("/v1/status")

    def run_requests(self, stop: threading.Event) -> None:
        while not stop.wait(REQUEST_PERIOD_S * random.uniform(0.5, 1.5)):
            was_expected_down = self.is_expected_down
            try:
                self._check_forecast(self._send_request("/v1/forecast"))
                self._post_readings()
            except (OSError, http.client.HTTPException) as error:
                self.forecast = {}
                if not (was_expected_down or self.is_expected_down):
                    self.violations.append(f"{self.host.site_id}: a request failed: {error}")

    def _check_forecast(self, forecast: dict) -> None:
        step, steps = forecast["step"], forecast["neighbor_steps"]
        missing_ids = forecast["missing_neighbors"]
        for is_violated, text in (
            (step < self._step, f"P5: step {step} follows {self._step}"),
            (any(step - x > MAX_STALENESS for x in steps.values()), f"P4: {steps} at step {step}"),
            (forecast["mode"] == "joint" and missing_ids, f"P3: joint without {missing_ids}"),
            (forecast["mode"] == "local_only" and steps, f"P3: local_only with {steps}"),
        ):
            if is_violated:
                self.violations.append(f"{self.host.site_id}: {text}")
        self._step, self.forecast = step, forecast
        self.counts["forecasts"] += 1
        self.omissions += [(time.time(), neighbor_id) for neighbor_id in missing_ids]

    def _post_readings(self) -> None:
        """The first post has the last 3 hours, and the hours around this time on 7 earlier days.

        Without those days, the embeddings are empty, and no forecast uses a neighbor.
        """
        minute = int(time.time()) // 60
        minutes = [*range(self._fed_minute or minute - 180, minute)]
        if not self._fed_minute:
            minutes += [minute - 1440 * day + x for day in range(1, 8) for x in range(-180, 180)]
        readings = [
            {"timestamp": 60 * index, "detector_id": key, "flow": random.randint(15, 25)}
            for index in minutes
            for key in self._detector_ids
        ]
        if readings:
            self._send_request("/v1/readings", json.dumps({"readings": readings}))
            self._fed_minute = minute
            self.counts["posts"] += 1

    def _send_request(self, path: str, body: str | None = None) -> dict:
        connection = http.client.HTTPConnection(self.host.address, API_PORT, timeout=20)
        headers = {"Authorization": f"Bearer {self._tokens['write' if body else 'read']}"}
        headers["Content-Type"] = "application/json"
        try:
            connection.request("POST" if body else "GET", path, body, headers)
            response = connection.getresponse()
            content = response.read()
        finally:
            connection.close()
        if response.status != 200:
            raise OSError(f"HTTP {response.status}: {content[:200]!r}")
        return json.loads(content)
