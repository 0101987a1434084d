import http.client
import json
import shutil
import signal
import time
from contextlib import closing, suppress
from urllib.parse import urlsplit

import psutil
import pytest

from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.storage.common.lock import is_site_running
from tests.model.test_new_site import forecast_flat_speed
from tests.support.cluster import (
    create_region,
    run_cluster,
    run_command,
    send_request,
    start_command,
    wait_until,
)
from tests.support.readings import START, create_sites

HEADER = "timestamp,detector_id,flow,speed,occupancy\n"


def test_export_returns_exactly_what_was_imported(tmp_path):
    site = create_sites(tmp_path) / "north"
    content = HEADER + "2024-03-14T08:00:00Z,a,0,,0.0123\n2024-03-14T08:01:00Z,b,17,101.3,\n"
    good_path, bad_path = tmp_path / "good.csv", tmp_path / "bad.csv"
    good_path.write_text(content)
    bad_path.write_text(f"{HEADER}{START},c,1\n")

    assert "coverage: 50.0%" in run_command("site", "import", site, good_path, "--dry-run").stdout
    failure = run_command("site", "import", site, good_path, bad_path, check=False)
    assert failure.returncode == 1 and "unknown detector_id 'c'" in failure.stderr
    assert run_command("site", "export", site).stdout == HEADER

    report = json.loads(run_command("site", "import", site, good_path, "--json").stdout)
    assert report["accepted"] == 2
    assert run_command("site", "export", site).stdout == content


def test_online_import_and_backup_then_restore_of_a_lost_disk(tmp_path):
    site = create_sites(tmp_path) / "north"
    first, second = (format_timestamp(time.time() // 60 * 60 - age) for age in (240, 120))
    (tmp_path / "history.csv").write_text(f"{HEADER}{first},a,5\n")
    with run_cluster(tmp_path / "region", "--no-restart") as cluster:
        wait_until(lambda: cluster.get_forecast("north"))
        run_command("site", "import", site, tmp_path / "history.csv")
        wait_until(lambda: cluster.get_forecast("north")["latest_reading"] == first)
        path, body = "/v1/readings?flow_unit=veh/h", f"Time;b\n{second};420\n"
        assert send_request(cluster.sites["north"], path, body, "text/csv").json()["accepted"] == 1
        run_command("site", "backup", site, tmp_path / "north.zip")

        last_step = cluster.get_forecast("north")["step"]
        cluster.send_signal("north", signal.SIGKILL)
        shutil.rmtree(site)
        run_command("site", "restore", site, tmp_path / "north.zip", "--restore-access")
        with start_command("site", "run", site):
            assert wait_until(lambda: cluster.get_forecast("north"))["step"] > last_step
            exported = run_command("site", "export", site).stdout
            assert exported == f"{HEADER}{first},a,5,,\n{second},b,7,,\n"


@pytest.mark.parametrize(("options", "unit"), [((), "unspecified"), (("--unit", "mph"), "mph")])
def test_speed_is_served_in_the_unit_of_the_readings(tmp_path, options, unit):
    (tmp_path / "detectors.csv").write_text("detector_id,site_id\na,north\nb,north\n")
    (tmp_path / "links.csv").write_text("from_detector,to_detector\na,b\n")
    path = tmp_path / "speed.csv"
    path.write_text(f"timestamp,detector_id,speed\n{START},a,65\n{START + 60},a,65\n")
    inputs = ("--topology", tmp_path, "--readings", path, "--target", "speed", "--replay")
    with run_cluster(create_region(tmp_path / "region", *inputs, *options)) as cluster:
        forecast = wait_until(lambda: cluster.get_forecast("north"))
    assert forecast["unit"] == unit
    assert forecast["forecasts"]["a"][:2] == pytest.approx([65] * 2, rel=0.03)
    assert forecast["forecasts"]["a"] == pytest.approx(forecast_flat_speed(65, START, 2), abs=0.05)


def test_site_exits_and_restarts_after_its_state_is_deleted(tmp_path):
    site = create_sites(tmp_path) / "north"
    with run_cluster(tmp_path / "region") as cluster:
        cluster.wait_until_joint()
        previous, pid = cluster.get_status("north"), cluster.sites["north"].pid
        shutil.rmtree((site / "state").rename(site / "deleted"))
        wait_until(lambda: cluster.sites["north"].pid not in (None, pid))

        def has_later_step():
            if not (forecast := cluster.get_forecast("north")):
                return False
            assert forecast["step"] >= previous["step"]
            return forecast["step"] > previous["step"] + 2

        wait_until(has_later_step)
        assert cluster.get_status("north")["model_id"] != previous["model_id"]


def test_site_confirms_no_post_after_its_reading_store_is_deleted(tmp_path):
    site = create_sites(tmp_path) / "north"
    readings = [{"timestamp": START, "detector_id": "a", "flow": 1}]
    with run_cluster(tmp_path / "region") as cluster:
        cluster.wait_until_joint()
        pid = cluster.sites["north"].pid
        shutil.rmtree(site / "state/readings")
        wait_until(lambda: "reading_store_failed" in json.dumps(cluster.get_status("north")))
        step = cluster.get_forecast("north")["step"]
        wait_until(lambda: cluster.get_forecast("north")["step"] > step + 2)
        assert cluster.post_readings("north", readings).status == 507
        psutil.Process(pid).children()[0].kill()  # its successor must not create an empty store
        wait_until(lambda: cluster.sites["north"].pid != pid)


def test_site_confirms_no_post_after_its_whole_state_is_deleted(tmp_path):
    site = create_sites(tmp_path) / "north"
    readings, statuses = [{"timestamp": START, "detector_id": "a", "flow": 1}], []
    with run_cluster(tmp_path / "region", "--no-restart") as cluster:
        wait_until(lambda: cluster.post_readings("north", readings).status == 200)
        shutil.rmtree((site / "state").rename(site / "deleted"))

        def post_until_exit():
            with suppress(OSError, http.client.HTTPException):
                statuses.append(cluster.post_readings("north", readings).status)
            return not is_site_running(site)

        wait_until(post_until_exit)
        assert 200 not in statuses


def test_slow_upload_overwrites_no_correction_that_was_confirmed_meanwhile(tmp_path):
    site = create_sites(tmp_path) / "north"
    body = (HEADER + "".join(f"{START - 60 * row},a,10,,\n" for row in range(4000))).encode()
    correction = [{"timestamp": START, "detector_id": "a", "flow": 25}]
    with run_cluster(tmp_path / "region") as cluster:
        wait_until(lambda: cluster.get_forecast("north"))
        north = cluster.sites["north"]
        headers = {"Authorization": f"Bearer {north.write_token}", "Content-Length": len(body)}
        with closing(http.client.HTTPConnection(urlsplit(north.url).netloc, timeout=60)) as upload:
            upload.request("POST", "/v1/readings", body[:1000], headers)
            wait_until(lambda: cluster.get_status("north"))  # the server has then read that head
            assert cluster.post_readings("north", correction).status == 200
            upload.send(body[1000:])
            assert json.load(upload.getresponse())["accepted"] == 4000
        assert run_command("site", "export", site).stdout.endswith(",a,25,,\n")


def test_corrupt_store_is_reported_with_a_remedy(tmp_path):
    site = create_sites(tmp_path) / "north"
    (site / "state/checkpoints/data.mdb").write_bytes(b"\xff" * 20_000)
    for command in ("run", "doctor"):
        result = run_command("site", command, site, check=False)
        output = result.stdout + result.stderr
        assert result.returncode == 1 and "is corrupt" in output and "site restore" in output
