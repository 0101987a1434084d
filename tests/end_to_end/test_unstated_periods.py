"""Rows whose spacing differs from the interval, through the real commands."""

from tests.support.cluster import run_cluster, run_command, send_request, wait_until
from tests.support.readings import START, create_sites


def test_export_of_sparse_readings_at_a_stop_line_is_imported_exactly(tmp_path):
    site, path = create_sites(tmp_path) / "north", tmp_path / "readings.csv"
    rows = "".join(f"{START + 120 * index},a,1,50,0.6\n" for index in range(8))
    path.write_text(f"timestamp,detector_id,flow,speed,occupancy\n{rows}")
    options = "--occupancy-unit", "fraction", "--source-interval", "60"
    run_command("site", "import", site, path, *options)
    path.write_text(exported := run_command("site", "export", site).stdout)
    assert "8 accepted" in run_command("site", "import", site, path, "--overwrite").stdout
    assert run_command("site", "export", site).stdout == exported


def test_feed_of_single_parts_is_rejected_once_it_shows_its_period(tmp_path):
    create_sites(tmp_path)
    with run_cluster(tmp_path / "region") as cluster:
        wait_until(lambda: cluster.get_forecast("north"))
        for index in range(5):
            body = f"timestamp,detector_id,flow\n{START + 30 * index},a,10\n"
            reply = send_request(cluster.sites["north"], "/v1/readings", body, "text/csv").json()
    assert (reply["accepted"], reply["rejected_by_cause"]) == (0, {"wrong_interval": 1})
