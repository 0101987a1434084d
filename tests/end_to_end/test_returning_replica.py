"""A replica that has missed a change of the configuration interprets no readings without it."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psutil
import pytest

from splitcast.settings.replica_settings import read_replica_settings
from tests.support.cluster import run_command, send_request, start_command, wait_until
from tests.support.replicas import export_readings, post_reading, run_site, wait_for_roles
from verification.signals import signal_site

TIMESTAMP = int(time.time()) // 60 * 60 - 86_400


@pytest.fixture
def site(tmp_path):
    with run_site(tmp_path, 3) as site:
        yield site


@contextmanager
def pause_replica(site, replica):
    signal_site(site.get_pid(replica), signal.SIGSTOP)
    try:
        yield
    finally:
        signal_site(site.get_pid(replica), signal.SIGCONT)


def send_after_new_detector(site, tmp_path, send_to_replica):
    """Return the first reply, other than 503, of a replica that has missed the addition of a6."""
    trainer, (returning, _) = wait_for_roles(site.replicas)
    (tmp_path / "own.csv").write_text("detector_id\n" + "".join(f"a{n}\n" for n in range(7)))
    manifest_path = tmp_path / "region.toml"

    def fetch_reply():
        response = send_to_replica(returning)
        return response.status != 503 and response.json()

    with ThreadPoolExecutor() as executor, pause_replica(site, returning):
        run_command("site", "update", trainer.directory, "--detectors", tmp_path / "own.csv")
        run_command("region", "add", manifest_path, Path(trainer.directory) / "card.toml")
        run_command("site", "join", trainer.directory, manifest_path, "--yes")
        reply = executor.submit(wait_until, fetch_reply)
    return reply.result()


def test_first_post_accepts_a_detector_that_was_added_meanwhile(site, tmp_path):
    reply = send_after_new_detector(site, tmp_path, lambda x: post_reading(x, TIMESTAMP, 41, "a6"))
    assert reply.get("accepted") == 1


def test_every_replica_takes_and_forecasts_a_new_detector_without_a_manifest(site, tmp_path):
    _, (follower, _) = wait_for_roles(site.replicas)
    (tmp_path / "own.csv").write_text("detector_id\n" + "".join(f"a{n}\n" for n in range(7)))
    run_command("site", "update", follower.directory, "--detectors", tmp_path / "own.csv")

    def has_new_detector(replica):
        is_stored = post_reading(replica, TIMESTAMP, 41, "a6").json().get("accepted") == 1
        return is_stored and send_request(replica, "/v1/forecast?detectors=a6").status == 200

    wait_until(lambda: all(map(has_new_detector, site.replicas)))


def test_first_annotation_accepts_a_detector_that_was_added_meanwhile(site, tmp_path):
    closure = {"kind": "closure", "detectors": ["a6"], "end": "2100-01-01T00:00:00Z"}

    def post_closure(replica):
        return send_request(replica, "/v1/annotations", closure, token=replica.operator_token)

    assert send_after_new_detector(site, tmp_path, post_closure).get("detectors") == ["a6"]


def test_import_uses_a_source_that_was_changed_meanwhile(site, tmp_path):
    trainer, (returning, _) = wait_for_roles(site.replicas)
    path, port = tmp_path / "flows.csv", read_replica_settings(Path(returning.directory)).port
    path.write_text(f"timestamp,detector_id,flow\n{TIMESTAMP},a0,4260\n")
    run_command("site", "source", returning.directory, "loops", "--source-interval", 60)

    def is_connected(process):
        connections = psutil.Process(process.pid).net_connections()
        return any(each.raddr and each.raddr.port == port for each in connections)

    with pause_replica(site, returning):
        run_command("site", "source", trainer.directory, "loops", "--flow-unit", "veh/h")
        arguments = "site", "import", returning.directory, path, "--source", "loops"
        with start_command(*arguments) as process:
            wait_until(lambda: is_connected(process))
            signal_site(site.get_pid(returning), signal.SIGCONT)
            assert process.wait(60) == 0
    assert ",71" in export_readings(trainer)
