"""Rows whose spacing differs from the interval, through the real commands."""

import time

import numpy as np
import pytest

from tests.support.cluster import get_json, run_cluster, run_command, send_request, wait_until
from tests.support.readings import START, create_sites
from tests.support.replicas import export_readings, run_site


def test_export_of_sparse_readings_at_a_stop_line_is_imported_exactly(tmp_path):
    site, path = create_sites(tmp_path) / "north", tmp_path / "readings.csv"
    rows = "".join(f"{START + 120 * index},a,1,50,0.6\n" for index in range(8))
    path.write_text(f"timestamp,detector_id,flow,speed,occupancy\n{rows}")
    options = "--occupancy-unit", "fraction", "--source-interval", "60"
    run_command("site", "import", site, path, *options)
    path.write_text(exported := run_command("site", "export", site).stdout)
    assert "8 accepted" in run_command("site", "import", site, path, "--overwrite").stdout
    assert run_command("site", "export", site).stdout == exported


def find_problem(site, code):
    details = get_json(site, "/v1/status").get("problem_details", [])
    return next((problem for problem in details if problem["code"] == code), {})


def post_flow(site, timestamp, query=""):
    body = f"timestamp,detector_id,flow\n{timestamp},a0,10\n"
    wait_until(lambda: send_request(site, f"/v1/readings{query}", body, "text/csv").status == 200)


def wait_for_state(replicas, severity, latest_reading):
    expected = time.strftime("%FT%TZ", time.gmtime(latest_reading))
    for each in replicas:
        wait_until(lambda x=each: find_problem(x, "wrong_period").get("severity") == severity)
        wait_until(lambda x=each: get_json(x, "/v1/forecast").get("latest_reading") == expected)


@pytest.mark.parametrize(("period_s", "replica_count"), [(30, 1), (30, 3), (300, 3)])
def test_feed_is_left_out_of_forecasts_until_it_states_its_period(
    tmp_path, period_s, replica_count
):
    with run_site(tmp_path, replica_count, age_s=3 * 3600) as site:
        replicas, start = site.replicas, int(time.time()) // 300 * 300 - 9000
        last_import = int(np.load(tmp_path / "readings.npz")["timestamps"][-1])
        end = start + (2400 if period_s < 60 else 6000)
        for index, timestamp in enumerate(range(start, end, period_s)):
            post_flow(replicas[index % replica_count], timestamp)
        wait_for_state(replicas, "warning", last_import)
        assert "source_interval" in find_problem(replicas[0], "wrong_period")["remedy"]
        exported = export_readings(replicas[0])
        assert time.strftime("%FT%TZ,a0,10,", time.gmtime(start)) in exported

        site.kill_replicas(*replicas)
        site.start_replicas(*replicas)
        wait_for_state(replicas, "warning", last_import)
        assert export_readings(replicas[0]) == exported
        for timestamp in range(end, end + 300, period_s):
            post_flow(replicas[-1], timestamp, f"?source_interval={period_s}")
        wait_for_state(replicas, "info", end + 240)


def test_post_that_needs_an_option_raises_a_problem_that_names_it(tmp_path):
    create_sites(tmp_path)
    totals = "".join(f"{START + 300 * index},a,10\n" for index in range(12))
    with run_cluster(tmp_path / "region") as cluster:
        wait_until(lambda: cluster.get_forecast("north"))
        site, body = cluster.sites["north"], f"timestamp,detector_id,flow\n{totals}"
        reply = send_request(site, "/v1/readings", body, "text/csv").json()
        assert reply["rejected_by_cause"] == {"wrong_interval": 12}
        problem = wait_until(lambda: find_problem(site, "option_required"))
        assert (problem["severity"], problem["message"][-15:]) == ("warning", "source_interval")
        body = "timestamp,detector_id,flow\n03/04/2024 08:00,a,10\n"
        assert send_request(site, "/v1/readings", body, "text/csv").status == 400
        wait_until(lambda: "date_order" in find_problem(site, "option_required")["message"])
