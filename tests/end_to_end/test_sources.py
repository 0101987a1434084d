"""One source description through every way in."""

import signal
import time
from pathlib import Path

from splitcast.ingest.samples.timestamps import format_timestamp
from tests.support.cluster import create_region, run_cluster, run_command, send_request, wait_until
from tests.support.readings import create_sites

SAMPLES = Path(__file__).parents[1] / "ingest/samples"
HEADER = "timestamp,detector_id,flow\n"


def export_flow(site, *options):
    return run_command("site", "export", site, "--quantities", "flow", *options).stdout


def test_saved_description_sums_parts_across_requests_and_a_crash(tmp_path):
    site = create_sites(tmp_path) / "north"
    start = int(time.time()) // 60 * 60 - 300
    with run_cluster(tmp_path / "region") as cluster:

        def post_count(offset_s, count, query="source=loops"):
            body = f"Zeit;Ort;Kfz\n{start + offset_s};a;{count}\n"
            return send_request(cluster.sites["north"], f"/v1/readings?{query}", body, "text/csv")

        wait_until(lambda: cluster.get_forecast("north"))
        assert "save it with `splitcast site source`" in post_count(0, 20).body.decode()
        columns = ("--timestamp-column", "Zeit", "--detector-column", "Ort", "--flow-column", "Kfz")
        run_command("site", "source", site, "loops", *columns, "--source-interval", 30)
        assert post_count(0, 20).json()["pending_intervals"] == 1
        assert export_flow(site) == HEADER

        pid = cluster.send_signal("north", signal.SIGKILL)
        wait_until(lambda: cluster.sites["north"].pid != pid and cluster.get_forecast("north"))
        for offset_s, count in [(30, 80), (30, 80), (0, 20)]:
            assert post_count(offset_s, count).json()["accepted"] == 1
        assert export_flow(site) == f"{HEADER}{format_timestamp(start)},a,100\n"

        assert post_count(0, 25).json()["overwritten"] == 1

    (tmp_path / "late.csv").write_text(f"Zeit,Ort,Kfz\n{start - 60},b,1\n{start - 30},b,2\n")
    run_command("site", "import", site, tmp_path / "late.csv", "--source", "loops")
    assert export_flow(site, "--detectors", "b") == f"{HEADER}{format_timestamp(start - 60)},b,3\n"
    assert export_flow(site, "--start", format_timestamp(start)).endswith(
        "flow\n" + f"{format_timestamp(start)},a,105\n"
    )
    assert export_flow(site, "--end", format_timestamp(start - 60)) == HEADER


def test_region_is_created_with_a_description_file_and_options(tmp_path):
    (tmp_path / "feed.toml").write_text('error_codes = "0"\n')
    inputs = (
        "--topology",
        SAMPLES / "topology_from_to",
        "--readings",
        SAMPLES / "zero_means_missing.csv",
    )
    options = ("--source", tmp_path / "feed.toml", "--source-time-zone", "America/Los_Angeles")
    site = create_region(tmp_path / "region", *inputs, *options) / "sites/city"
    assert (
        export_flow(site) == f"{HEADER}2024-05-14T15:00:00Z,n1,210\n2024-05-14T15:10:00Z,n1,224\n"
    )
