"""A replicated site of release 0.4.0 opens whole. create_replicated_fixture.py wrote it."""

import json
import tarfile
from contextlib import ExitStack, closing
from pathlib import Path
from types import SimpleNamespace

from msgspec import msgpack
from msgspec.structs import replace

from splitcast.region.replica_settings import read_replica_settings, write_replica_settings
from splitcast.region.site_configuration import get_api_url, read_settings, write_settings
from splitcast.storage.checksums import add_checksum, verify_checksum
from splitcast.storage.environment import Environment
from splitcast.storage.replica_log import MAP_SIZE
from tests.support.cluster import get_json, reserve_ports, send_request, start_command, wait_until
from tests.support.replicas import export_readings


def move_replica(directory, first_port, read_token):
    """Give the replica free ports, in its files and in its log, which stays in format version 1."""
    ports = {f"r{number}": first_port + 3 * number for number in (1, 2, 3)}
    port = ports[directory.name]
    settings = replace(read_settings(directory), peer_port=port - 2, api_port=port - 1)
    write_settings(directory, settings)
    write_replica_settings(directory, replace(read_replica_settings(directory), port=port))
    with (
        closing(Environment(directory / "state" / "replication", MAP_SIZE)) as environment,
        environment.begin_write() as transaction,
    ):
        for key, value in [item for item in transaction.cursor() if item[0][:1] in b"eh"]:
            record = msgpack.decode(verify_checksum(value, directory))
            group = record["base"]["group"] if key == b"h" else record[2]
            for name, member in group["members"].items() if group else ():
                member["port"] = ports[name]
            transaction.put(key, add_checksum(msgpack.encode(record)))
    return SimpleNamespace(
        directory=directory,
        url=get_api_url(settings),
        read_token=read_token,
        create_tls_context=lambda: None,
    )


def test_replicas_resume_with_their_logs_files_and_queued_changes(tmp_path):
    with tarfile.open(Path(__file__).with_name("0.4.0-replicated.tar.xz")) as archive:
        archive.extraction_filter = lambda member, _: member
        archive.extractall(tmp_path)
    expected, port = json.loads((tmp_path / "expected.json").read_text()), reserve_ports(10)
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
