"""A storm, a lone drop and a declared closure, as the API of replicated sites shows them."""

import numpy as np
import pytest

from splitcast.ingest.samples.timestamps import format_timestamp
from tests.history.support import DAY_S, HOUR_S, MONDAY
from tests.support.cluster import create_region, run_cluster, send_request, wait_until

INTERVAL_S, USUAL_FLOW, USUAL_SPEED = 300, 275, 100
DETECTOR_IDS = {site_id: [f"{site_id}{index}" for index in range(12)] for site_id in "ab"}


def create_storm_region(directory, end):
    detector_ids = DETECTOR_IDS["a"] + DETECTOR_IDS["b"]
    rows = "".join(f"{detector_id},{detector_id[0]}\n" for detector_id in detector_ids)
    (directory / "detectors.csv").write_text(f"detector_id,site_id\n{rows}")
    (directory / "links.csv").write_text("from_detector,to_detector\na11,b0\n")
    timestamps = np.arange(end - 4 * DAY_S, end, INTERVAL_S)
    generator, shape = np.random.default_rng(0), (len(timestamps), len(detector_ids))
    flow, speed = generator.poisson(USUAL_FLOW, shape), generator.normal(USUAL_SPEED, 2, shape)
    path = directory / "readings.npz"
    np.savez(path, timestamps=timestamps, detector_ids=detector_ids, flow=flow, speed=speed)
    arguments = ("--topology", directory, "--readings", path, "--replay", "--replicas", 2)
    return create_region(directory / "region", *arguments)


def post_flows(cluster, start, means):
    """Post 15 minutes to each site, and return their end."""
    generator = np.random.default_rng(start)
    for site_id, mean in zip(DETECTOR_IDS, means, strict=True):
        readings = [
            {"timestamp": timestamp, "detector_id": detector_id}
            | {"flow": int(generator.poisson(mean)), "speed": generator.normal(USUAL_SPEED, 2)}
            for timestamp in range(start, start + 900, INTERVAL_S)
            for detector_id in DETECTOR_IDS[site_id]
        ]
        assert cluster.post_readings(site_id, readings).json()["accepted"] == len(readings)
    return start + 900


def wait_for_forecast(cluster, end, flags):
    """Return the joint forecast of site a that has the readings before end, and those flags."""

    def get_matching_forecast():
        forecast = cluster.get_forecast("a", "?include=interval,speed")
        state = [forecast.get(key) for key in ("latest_reading", "mode", "detector_flags")]
        return state == [format_timestamp(end - INTERVAL_S), "joint", flags] and forecast

    return wait_until(get_matching_forecast, description=f"the flags are not {flags}")


def get_mean(forecast, field):
    return np.mean([values[0] for values in forecast[field].values()])


def wait_for_problem(cluster, code, severity):
    def has_problem():
        problems = cluster.get_status("a").get("problem_details", [])
        return any((item["code"], item["severity"]) == (code, severity) for item in problems)

    wait_until(has_problem, description=f"the status lacks {code}")


def test_forecasts_follow_a_storm_and_flag_a_lone_drop_and_a_closure(tmp_path):
    # A Friday. On a site's first weekend, the same storm is flagged `undecided`.
    end, own_ids = MONDAY + 4 * DAY_S + 9 * HOUR_S, DETECTOR_IDS["a"]
    with run_cluster(create_storm_region(tmp_path, end)) as cluster:
        wait_for_forecast(cluster, end, {})
        end = post_flows(cluster, end, [53, 53])
        forecast = wait_for_forecast(cluster, end, {"disrupted": own_ids})
        assert get_mean(forecast, "forecasts") == pytest.approx(53, rel=0.1)
        assert get_mean(forecast, "lower") < 53 < get_mean(forecast, "upper") < 75
        wait_for_problem(cluster, "traffic_disrupted", "info")

        end = post_flows(cluster, end, [53, USUAL_FLOW])
        forecast = wait_for_forecast(cluster, end, {"undecided": own_ids})
        assert get_mean(forecast, "lower") < 53 < 0.95 * USUAL_FLOW < get_mean(forecast, "upper")
        wait_for_problem(cluster, "detectors_undecided", "warning")

        end = post_flows(cluster, end, [USUAL_FLOW, USUAL_FLOW])
        forecast = wait_for_forecast(cluster, end, {})
        assert get_mean(forecast, "forecasts") == pytest.approx(USUAL_FLOW, rel=0.1)

        site = cluster.sites["a"]
        closure = {"kind": "closure", "detectors": ["a0"], "end": format_timestamp(end + DAY_S)}
        response = send_request(site, "/v1/annotations", closure, token=site.operator_token)
        assert response.status < 300, response.body
        forecast = wait_for_forecast(cluster, end, {"closed": ["a0"], "planned": ["a0"]})
        assert (forecast["forecasts"]["a0"], forecast["speed"]["a0"]) == ([0] * 3, [None] * 3)
        gauges = send_request(site, "/metrics/forecasts").body
        assert b'splitcast_detector_closed{detector="a0",horizon_min="30"} 1' in gauges
