"""Measure how long a posted reading takes to reach a site's forecast."""

import sys
import time
from collections.abc import Callable
from datetime import datetime
from typing import NamedTuple
from urllib.parse import quote

import numpy as np

from verification.client import SiteClient
from verification.region import Site

FRESHNESS_LIMIT_S, TIMEOUT_S = 2.0, 10.0
RAMP_ROW_COUNT, LEVEL_ROW_COUNT = 15, 15
MIN_FORECAST_CHANGE = 1.0  # vehicles per interval
WATCHED_DETECTOR_COUNT, MIN_CHANGED_SHARE = 50, 0.9


class Probe(NamedTuple):
    site_id: str
    detector_id: str
    delay_s: float  # from the first request of the load
    min_response: float = 0.0  # the fraction of the posted change that the forecast must follow
    # From the detector and its flows. Screening would mask flows that contradict the stored ones.
    derive_covariates: Callable[[str, np.ndarray], dict[str, np.ndarray]] = lambda *_: {}


def build_flows(forecast: float, level: float, last_timestamp: int, interval_s: int) -> dict:
    """Return flows by timestamp that go from `forecast` to `level`, and vary around it.

    Screening would mask a jump to a multiple of the night's traffic, or a constant.
    """
    ramp = np.linspace(forecast**0.5, level**0.5, RAMP_ROW_COUNT) ** 2
    flows = [*ramp, *(level + row % 3 for row in range(LEVEL_ROW_COUNT))]
    return {last_timestamp - age * interval_s: round(x) for age, x in enumerate(reversed(flows))}


def build_readings(probe: Probe, flows: dict[int, int]) -> list[dict]:
    values = np.array([*flows.values()], float)
    columns = {"flow": values, **probe.derive_covariates(probe.detector_id, values)}
    return [
        {"timestamp": timestamp, "detector_id": probe.detector_id}
        | {name: array.item(row) for name, array in columns.items() if array[row] >= 0}
        for row, timestamp in enumerate(flows)
    ]


def measure_freshness_s(site: Site, interval_s: int, probe: Probe) -> tuple[float, float]:
    """Correct a detector's last readings, and add that of the current interval before the feed.

    Return the time until a forecast names that reading as its latest and has moved toward the
    corrected level, from the acknowledgment and from the request.
    """
    time.sleep(probe.delay_s)
    detector_id = probe.detector_id
    path = f"/v1/forecast?detectors={quote(detector_id, safe='')}"
    with SiteClient(site) as client:
        status, reply = client.send_request(path)
        if status != 200 or reply["forecasts"][detector_id][0] is None:
            return _report_failure(probe, "had no forecast before its post", reply)
        before = reply["forecasts"][detector_id][0]
        level = before / 5 if before > 25 else before + 40
        last_timestamp = int(time.time()) // interval_s * interval_s
        flows = build_flows(before, level, last_timestamp, interval_s)
        min_change = max(MIN_FORECAST_CHANGE, probe.min_response * abs(level - before))

        def is_fresh(reply: dict) -> bool:
            if None in (reply["latest_reading"], reply["forecasts"][detector_id][0]):
                return False
            latest_timestamp = datetime.fromisoformat(reply["latest_reading"]).timestamp()
            change = (reply["forecasts"][detector_id][0] - before) * np.sign(level - before)
            return latest_timestamp >= last_timestamp and change >= min_change

        body, post_time = {"readings": build_readings(probe, flows)}, time.monotonic()
        reply = client.send_request("/v1/readings?occupancy_unit=fraction", body)[1]
        if reply.get("accepted") != len(flows):
            return _report_failure(probe, "was not stored", reply)
        start = time.monotonic()
        while time.monotonic() < start + TIMEOUT_S:
            status, reply = client.send_request(path)
            if status == 200 and is_fresh(reply):
                return time.monotonic() - start, time.monotonic() - post_time
            time.sleep(0.02)
        _report_failure(probe, f"did not move from {before} toward {level:g}", reply)
        return time.monotonic() - start, time.monotonic() - post_time


def _report_failure(probe: Probe, cause: str, reply: dict) -> tuple[float, float]:
    print(f"the probe of {probe.detector_id} {cause}: {reply!s:.1000}", file=sys.stderr)
    return TIMEOUT_S, TIMEOUT_S


class ForecastWatch:
    """Follows the forecasts of a sample of the detectors of a feed's post. Create it before that.

    Unlike a probe, it changes nothing. An ordinary reading moves a forecast only a little.
    """

    def __init__(self, site: Site, readings: list[dict]) -> None:
        keys = list(dict.fromkeys(reading["detector_id"] for reading in readings))
        self._site, self._keys = site, keys[:: -(-len(keys) // WATCHED_DETECTOR_COUNT)]
        self._before = self._read_values()

    def wait_for_change(self) -> float:
        """Return the seconds until MIN_CHANGED_SHARE of the detectors have other values."""
        start = time.monotonic()
        while time.monotonic() < start + TIMEOUT_S:
            changes = [x != y for x, y in zip(self._before, self._read_values(), strict=False)]
            if sum(changes) >= MIN_CHANGED_SHARE * len(self._keys):
                break
            time.sleep(0.05)
        return time.monotonic() - start

    def _read_values(self) -> list:
        names = ",".join(quote(key, safe="") for key in self._keys)
        with SiteClient(self._site) as client:
            status, reply = client.send_request(f"/v1/forecast?detectors={names}&include=speed")
        if status != 200:
            return []
        return [(reply["forecasts"][x], (reply.get("speed") or {}).get(x)) for x in self._keys]
