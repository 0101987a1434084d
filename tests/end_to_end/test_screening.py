import numpy as np
import pytest

from splitcast.ingest.samples.timestamps import format_timestamp
from tests.history.support import DAY_S, HOUR_S, MONDAY
from tests.support.cluster import create_region, run_cluster, run_command, send_request, wait_until

DETECTOR_IDS = [f"d{index}" for index in range(6)]
INTERVAL_S = 300


def write_topology(directory):
    rows = "".join(f"{detector_id},a\n" for detector_id in DETECTOR_IDS)
    (directory / "detectors.csv").write_text(f"detector_id,site_id\n{rows}")
    links = "".join(f"d{index},d{index + 1}\n" for index in range(5))
    (directory / "links.csv").write_text(f"from_detector,to_detector\n{links}")


def list_readings(start, end, mean):
    generator = np.random.default_rng(start)
    return [
        {"timestamp": timestamp, "detector_id": detector_id, "flow": int(generator.poisson(mean))}
        for timestamp in range(start, end, INTERVAL_S)
        for detector_id in DETECTOR_IDS
    ]


def wait_for_flags(cluster, flags):
    return wait_until(
        lambda: (forecast := cluster.get_forecast("a")).get("detector_flags") == flags and forecast,
        description=f"the flags are not {flags}",
    )


def get_problem_codes(cluster):
    return {problem["code"] for problem in cluster.get_status("a")["problem_details"]}


def test_wrong_unit_is_masked_across_a_restart_until_the_operator_confirms_it(tmp_path):
    write_topology(tmp_path)
    arguments = ("--topology", tmp_path, "--replay", "--interval", INTERVAL_S, "--history-days", 3)
    region = create_region(tmp_path / "region", *arguments)
    directory, start = region / "sites" / "a", MONDAY
    change, end = start + 4 * DAY_S + HOUR_S, start + 10 * DAY_S + HOUR_S
    with run_cluster(region) as cluster:
        forecast = wait_until(lambda: cluster.get_forecast("a"))
        assert forecast["forecasts"] == {name: [None] * 3 for name in DETECTOR_IDS}
        assert forecast["detector_flags"]["no_readings"] == DETECTOR_IDS
        cluster.post_readings("a", list_readings(start, change, 100))
        cluster.post_readings("a", list_readings(change, change + INTERVAL_S, 1200))
        wait_for_flags(cluster, {"implausible": DETECTOR_IDS})
        wait_until(lambda: {"wrong_scale", "readings_masked"} <= get_problem_codes(cluster))
        metrics = send_request(cluster.sites["a"], "/metrics").body.decode()
        assert 'splitcast_masked_readings{cause="wrong_scale"} 6' in metrics
        cluster.post_readings("a", list_readings(change + INTERVAL_S, end, 1200))
        wait_until(lambda: cluster.get_status("a")["masked_readings"]["wrong_scale"] == 6 * 288)
    with run_cluster(region) as cluster:
        flags = wait_until(lambda: cluster.get_forecast("a"))["detector_flags"]
        assert flags["implausible"] == DETECTOR_IDS
        run_command("site", "confirm-level", directory)
        forecast = wait_for_flags(cluster, {})
        assert forecast["forecasts"]["d0"] == pytest.approx([1200] * 3, rel=0.1)

        site = cluster.sites["a"]
        closure = {"kind": "closure", "detectors": ["d1"], "start": format_timestamp(end + 1200)}
        response = send_request(site, "/v1/annotations", closure, token=site.operator_token)
        assert (response.status, b"needs detectors and an end" in response.body) == (400, True)
        closure["end"] = format_timestamp(end + 2400)
        assert send_request(site, "/v1/annotations", closure).status == 403
        for _ in range(2):
            added = send_request(site, "/v1/annotations", closure, token=site.operator_token).json()
        values = wait_for_flags(cluster, {"planned": ["d1"]})["forecasts"]["d1"]
        assert [value > 600 for value in values] == [True, False, True]
        assert values[1] == 0
        listed = send_request(site, "/v1/annotations", token=site.operator_token).json()
        assert [item["kind"] for item in listed["annotations"]] == ["confirmed_level", "closure"]
        assert added["id"] in run_command("site", "annotations", directory).stdout
        run_command("site", "remove-annotation", directory, added["id"])
        wait_for_flags(cluster, {})

        for row in range(14):  # enough to rule out missing rows
            timestamp = end + 3 * row * INTERVAL_S
            cluster.post_readings("a", list_readings(timestamp, timestamp + INTERVAL_S, 2000))
        (directory / "annotations.toml").write_text("annotations = 1")
        wait_until(lambda: {"wrong_period", "annotations_rejected"} <= get_problem_codes(cluster))
