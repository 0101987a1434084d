"""Measure how long a posted reading takes to reach a site's forecast."""

import time
from datetime import datetime
from typing import NamedTuple
from urllib.parse import quote

import numpy as np

from verification.client import SiteClient
from verification.region import Site

FRESHNESS_LIMIT_S, TIMEOUT_S = 2.0, 10.0
RAMP_ROW_COUNT, LEVEL_ROW_COUNT = 15, 15
MIN_FORECAST_CHANGE = 1.0  # vehicles per interval


class Probe(NamedTuple):
    site_id: str
    detector_id: str
    delay_s: float  # from the first request of the load
    min_response: float = 0.0  # the fraction of the posted change that the forecast must follow


def build_flows(forecast: float, level: float, last_timestamp: int, interval_s: int) -> dict:
    """Return flows by timestamp that go from `forecast` to `level`, and vary around it.

    Screening would mask a jump to a multiple of the night's traffic, or a constant.
    """
    ramp = np.linspace(forecast**0.5, level**0.5, RAMP_ROW_COUNT) ** 2
    flows = [*ramp, *(level + row % 3 for row in range(LEVEL_ROW_COUNT))]
    return {last_timestamp - age * interval_s: round(x) for age, x in enumerate(reversed(flows))}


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
            return TIMEOUT_S, TIMEOUT_S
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

        post_time = time.monotonic()
        if client.post_readings(detector_id, flows)[1].get("accepted") != len(flows):
            return TIMEOUT_S, TIMEOUT_S
        start = time.monotonic()
        while time.monotonic() < start + TIMEOUT_S:
            status, reply = client.send_request(path)
            if status == 200 and is_fresh(reply):
                break
            time.sleep(0.02)
        return time.monotonic() - start, time.monotonic() - post_time
