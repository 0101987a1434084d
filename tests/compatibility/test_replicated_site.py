"""A replicated site of release 0.4.0 opens whole. create_replicated_fixture.py wrote it."""

from contextlib import ExitStack

from splitcast.settings.site_configuration import read_settings
from tests.compatibility.support import extract_fixture, move_replica
from tests.support.cluster import get_json, reserve_ports, send_request, start_command, wait_until
from tests.support.replicas import export_readings


def test_replicas_resume_with_their_logs_files_and_queued_changes(tmp_path):
    expected, port = extract_fixture("0.4.0-replicated", tmp_path), reserve_ports(10)
    tokens = expected["tokens"]
    replicas = [move_replica(tmp_path / name, port, tokens["read"]) for name in ("r1", "r2", "r3")]
    with ExitStack() as stack:
        for replica in replicas:
            stack.enter_context(start_command("site", "run", replica.directory))

        def is_resumed(replica):
            revoked = send_request(replica, "/v1/forecast", token=tokens["revoked_while_stopped"])
            step = get_json(replica, "/v1/forecast").get("step", 0)
            return revoked.status == 401 and step > expected["status"]["step"]

        for replica in replicas:
            wait_until(lambda each=replica: is_resumed(each) and ",a1,43" in export_readings(each))
            assert send_request(replica, "/v1/forecast", token=tokens["kept"]).status == 200
            assert send_request(replica, "/v1/forecast", token=tokens["revoked"]).status == 401
            listed = send_request(replica, "/v1/annotations", token=tokens["operator"]).json()
            assert listed["annotations"] == [expected["annotation"]]
            assert read_settings(replica.directory).blocked_neighbors == ("b",)
            assert set(expected["export"].splitlines()) < set(export_readings(replica).splitlines())
            assert not list(replica.directory.glob("*.rejected"))
        status = get_json(replicas[0], "/v1/status")
    assert status["model_id"] == expected["status"]["model_id"]
    assert status["update_count"] >= expected["status"]["update_count"]
