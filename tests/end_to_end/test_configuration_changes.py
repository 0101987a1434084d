"""Pulled sources and new workers get what their server has, without waiting for other work."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

import psutil

from splitcast.cluster.inventory import build_inventory
from tests.support.cluster import create_two_site_region, get_json, run_command, wait_until
from tests.support.replicas import (
    export_readings,
    get_status,
    run_site,
    wait_for_roles,
)

# The worker is forked from the server, and so inherits the replaced method.
ENDLESS_PREPARATION_PROGRAM = """
import runpy, threading
from splitcast.worker.runtime import SiteRuntime
SiteRuntime._load_history = lambda *_: threading.Event().wait()
runpy.run_module("splitcast", run_name="__main__")
"""


def write_reading(path, timestamp, detector_id, flow):
    path.write_text(f"timestamp,detector_id,flow\n{timestamp},{detector_id},{flow}\n")


def update_detectors(site, path, added_ids, *options):
    detector_ids = wait_until(lambda: get_json(site, "/v1/forecast").get("forecasts"))
    path.write_text("\n".join(["detector_id", *detector_ids, *added_ids]))
    run_command("site", "update", site.directory, "--detectors", path, *options)


def test_source_stores_a_new_detector_before_its_history_is_loaded(tmp_path):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    (incoming := tmp_path / "incoming").mkdir()
    run_command("site", "source", site.directory, "files", "--directory", incoming)
    command = sys.executable, "-c", ENDLESS_PREPARATION_PROGRAM, "site", "run", site.directory
    with subprocess.Popen(command) as server:
        try:
            update_detectors(site, tmp_path / "ids.csv", ["x"])
            write_reading(incoming / "new.csv", int(time.time()) // 60 * 60 - 600, "x", 501)
            wait_until(lambda: ",x,501" in export_readings(site))
        finally:
            server.kill()


def test_qualifying_the_ids_of_a_running_site_keeps_a_correction_of_a_pulled_reading(tmp_path):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    (incoming := tmp_path / "incoming").mkdir()
    timestamp = int(time.time()) // 60 * 60 - 600
    write_reading(incoming / "first.csv", timestamp, "a0", 501)
    write_reading(tmp_path / "correction.csv", timestamp, "a0", 777)
    run_command("site", "source", site.directory, "files", "--directory", incoming)
    command = sys.executable, "-m", "splitcast", "site", "run", site.directory
    with subprocess.Popen(command) as server:
        try:
            wait_until(lambda: "a0,501" in export_readings(site))
            run_command(
                "site", "import", site.directory, tmp_path / "correction.csv", "--overwrite"
            )
            update_detectors(site, tmp_path / "ids.csv", [], "--qualify-ids")
            manifest_path = Path(site.directory).parents[1] / "region.toml"
            run_command("region", "add", manifest_path, Path(site.directory, "card.toml"))
            run_command("site", "join", site.directory, manifest_path, "--yes")
            wait_until(lambda: "a/a0" in get_json(site, "/v1/forecast").get("forecasts", ()))
            time.sleep(2)  # for the source's restart, which reads the first file again
            write_reading(incoming / "second.csv", timestamp + 60, "a0", 502)
            wait_until(lambda: "a0,502" in export_readings(site))
            assert "a0,777" in export_readings(site) and "a0,501" not in export_readings(site)
        finally:
            server.kill()


def test_new_worker_of_a_replica_generates_no_machine_code(tmp_path, monkeypatch):
    """Its server would take the wait for LLVM's process for a hang."""
    monkeypatch.setenv("XDG_CACHE_HOME", str(cache_directory := tmp_path / "cache"))
    with run_site(tmp_path, 3) as site:
        trainer, _ = wait_for_roles(site.replicas)
        incarnation = get_status(trainer)["incarnation"]
        shutil.rmtree(cache_directory)
        for replica in site.replicas:
            children = psutil.Process(site.get_pid(replica)).children()
            next(child for child in children if "worker" in " ".join(child.cmdline())).kill()

        def has_new_forecast():
            status = get_status(trainer)
            return status.get("mode") == "joint" and status["incarnation"] != incarnation

        wait_until(has_new_forecast)
    assert not list(cache_directory.rglob("loops-*"))
