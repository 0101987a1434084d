"""A replica applies the entries that release 0.6.0 logged. create_log_fixture.py wrote them."""

import json
import shutil
from contextlib import ExitStack, closing

import pytest
from msgspec import msgpack

from splitcast.storage.common.checksums import add_checksum, verify_checksum
from splitcast.storage.common.environment import Environment
from splitcast.storage.replica_log.record_store import MAP_SIZE
from splitcast.storage.replica_log.store import HEADER_KEY, read_log
from tests.compatibility.support import extract_fixture, move_replica
from tests.support.cluster import (
    get_json,
    reserve_ports,
    run_command,
    send_request,
    start_command,
    wait_until,
)
from tests.support.replicas import export_readings, get_status


def list_changes(changes):
    return [(change["change_id"], change["is_undone"]) for change in changes]


def has_current_stores(replica):
    return run_command("site", "changes", replica.directory, check=False).returncode == 0


def extract_replicas(directory):
    expected, port = extract_fixture("0.6.0-log", directory), reserve_ports(10)
    token = expected["tokens"]["kept"]
    return expected, [move_replica(directory / name, port, token) for name in ("r1", "r2", "r3")]


def copy_readings(source_directory, directory):
    shutil.rmtree(directory / "state/readings", ignore_errors=True)
    shutil.copytree(source_directory / "state/readings", directory / "state/readings")


def revert_stores(replica, lagging):
    """Make `replica` one that has logged all entries, and applied only those of `lagging`."""
    copy_readings(lagging.directory, replica.directory)
    mark = read_log(lagging.directory / "state").mark
    log_directory = replica.directory / "state/replication"
    with (
        closing(Environment(log_directory, MAP_SIZE)) as environment,
        environment.begin_write() as transaction,
    ):
        header = msgpack.decode(verify_checksum(transaction.get(HEADER_KEY), log_directory))
        transaction.put(HEADER_KEY, add_checksum(msgpack.encode(header | {"mark": mark})))


@pytest.mark.parametrize("is_trainer_lagging", [False, True])
def test_lagging_replica_gets_the_same_readings_changes_and_tokens(tmp_path, is_trainer_lagging):
    expected, replicas = extract_replicas(tmp_path)
    tokens = expected["tokens"]
    if is_trainer_lagging:  # r3 has the only current store, but its short log loses the election
        copy_readings(replicas[0].directory, tmp_path / "current")
        for replica in replicas[:2]:
            revert_stores(replica, replicas[2])
        copy_readings(tmp_path / "current", replicas[2].directory)
    with ExitStack() as stack:
        for replica in replicas:
            stack.enter_context(start_command("site", "run", replica.directory))

        def is_resumed(replica):
            return get_json(replica, "/v1/forecast").get("step", 0) > expected["status"]["step"]

        for replica in replicas:
            wait_until(lambda each=replica: is_resumed(each))
            assert send_request(replica, "/v1/forecast", token=tokens["revoked"]).status == 401
            wait_until(lambda each=replica: has_current_stores(each))
            assert export_readings(replica) == expected["export"]
            listing = json.loads(run_command("site", "changes", replica.directory, "--json").stdout)
            assert list_changes(listing["changes"]) == list_changes(expected["changes"])
            listed = send_request(replica, "/v1/annotations", token=tokens["operator"]).json()
            assert listed["annotations"] == [expected["annotation"]]
            source = run_command("site", "source", replica.directory, "loops").stdout
            assert 'flow_unit = "veh/h"' in source
        status = get_json(replicas[0], "/v1/status")
    assert status["model_id"] == expected["status"]["model_id"]
    assert status["update_count"] >= expected["status"]["update_count"]


def test_undo_that_no_replica_has_applied_stops_the_stores_until_a_recovery(tmp_path):
    expected, replicas = extract_replicas(tmp_path)
    first = replicas[0]
    for replica in replicas[:2]:
        revert_stores(replica, replicas[2])
    with ExitStack() as stack:
        for replica in replicas:
            stack.enter_context(start_command("site", "run", replica.directory))
        wait_until(lambda: "--accept-loss" in str(get_status(first)))
        # A recovery at a replica that has applied less would omit confirmed commands too.
        assert "the one that names the highest log entry" in str(get_status(first))
        assert run_command("site", "export", first.directory, check=False).returncode
    refused = run_command("replica", "recover", first.directory, "--yes", check=False)
    assert refused.returncode and "--accept-loss" in refused.stderr
    run_command("replica", "recover", first.directory, "--yes", "--accept-loss")
    with start_command("site", "run", first.directory):
        wait_until(lambda: has_current_stores(first))
        listing = json.loads(run_command("site", "changes", first.directory, "--json").stdout)
        exported = export_readings(first)
    # Every post is stored, and no change is listed as undone while some of its values remain.
    assert listing["changes"] and not any(each["is_undone"] for each in listing["changes"])
    assert exported.splitlines()[-1] == expected["export"].splitlines()[-1]
    assert ",a0,77," in exported and ",a0,77," not in expected["export"]
