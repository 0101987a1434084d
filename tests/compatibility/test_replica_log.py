"""A replica applies the entries that release 0.6.0 logged. create_log_fixture.py wrote them."""

import json
from contextlib import ExitStack, closing

import pytest
from msgspec import msgpack

from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.chunks import create_chunk
from splitcast.storage.readings.layers import Layer
from splitcast.storage.readings.operations import decode_operation
from splitcast.storage.readings.store import ReadingStore
from tests.compatibility.support import extract_fixture, move_replica
from tests.support.cluster import (
    get_json,
    reserve_ports,
    run_command,
    send_request,
    start_command,
    wait_until,
)
from tests.support.readings import START, create_block, get_cells
from tests.support.replicas import export_readings


def list_changes(changes):
    return [(change["change_id"], change["is_undone"]) for change in changes]


def test_lagging_replica_gets_the_same_readings_changes_and_tokens(tmp_path):
    expected, port = extract_fixture("0.6.0-log", tmp_path), reserve_ports(10)
    tokens = expected["tokens"]
    replicas = [move_replica(tmp_path / name, port, tokens["kept"]) for name in ("r1", "r2", "r3")]
    with ExitStack() as stack:
        for replica in replicas:
            stack.enter_context(start_command("site", "run", replica.directory))

        def is_resumed(replica):
            return get_json(replica, "/v1/forecast").get("step", 0) > expected["status"]["step"]

        for replica in replicas:
            wait_until(lambda each=replica: is_resumed(each))
            assert send_request(replica, "/v1/forecast", token=tokens["revoked"]).status == 401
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


@pytest.mark.parametrize(
    "fields",
    [
        {"type": "MergeRecords", "stamp": 1, "history_id": 1, "sessions": [], "changes": []},
        {"type": "RestoreValues", "change_id": "0123abcd", "description": "backup.zip"},
    ],
)
def test_unapplied_restore_only_fills_gaps(tmp_path, fields):
    with closing(ReadingStore(tmp_path, 60)) as store:
        store.write_block(create_block([0, 1], flow=1), imported=False)
        deletion = ChangePlanner(store, 1).plan_deletion(START + 60, START + 120, None)
        run_operations(store.apply_operation, deletion)
        saved_layers = [Layer("", create_chunk(create_block([0, 1, 2], flow=9)))]
        layers = {START // store.chunk_span_s: msgpack.encode(saved_layers)}
        entry = msgpack.encode(fields | {"time": START, "layers": layers})
        store.apply_operation(decode_operation(entry))
        assert get_cells(*store.read_blocks()) == {(0, "a"): 1, (2, "a"): 9}
