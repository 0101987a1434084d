"""`replica add` and `replica remove` beside other commands, and after failures."""

import shutil
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from splitcast.admin import replica_directory
from splitcast.admin.document_editing import ReadingWriter
from splitcast.admin.site_directory import update_card
from splitcast.cli import replicas
from splitcast.cluster import history
from splitcast.errors import InputError
from splitcast.region.membership import read_card
from splitcast.replica.document_cache import list_ignored_files
from splitcast.replication.messages import MemberChange
from splitcast.settings.replica_settings import ReplicaSettings, read_replica_settings
from splitcast.settings.site_configuration import read_settings, write_settings
from splitcast.storage.common.lock import is_site_running, lock_site_directory
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from tests.support.cluster import (
    create_region,
    create_two_site_region,
    reserve_ports,
    run_command,
    wait_until,
    wait_until_mode,
)
from tests.support.replicas import run_site, wait_for_roles


@pytest.fixture
def directory(tmp_path):
    return create_two_site_region(tmp_path) / "sites/a"


def test_site_is_not_converted_during_a_direct_write(directory, monkeypatch):
    monkeypatch.setattr(replica_directory, "WRITE_TIMEOUT_S", 0, raising=False)

    def convert_site(_):
        replica_directory.convert_site(directory, ReplicaSettings(name="r1", host="h", port=1))

    writer = ReadingWriter(directory, SimpleNamespace(apply_operation=convert_site))
    with pytest.raises(InputError, match="being written"):
        writer.apply_operation(None)
    assert read_replica_settings(directory) is None
    convert_site(None)


def test_replicas_cannot_start_while_their_history_is_written(tmp_path, monkeypatch):
    region = create_region(tmp_path, "--replicas", 3, "--no-history", site_count=1)
    directory, lock_states = region / "sites/s000", []
    apply_operation = ReadingStore.apply_operation

    def observe_lock(*arguments):
        lock_states.append(is_site_running(directory))
        return apply_operation(*arguments)

    monkeypatch.setattr(ReadingStore, "apply_operation", observe_lock)
    for _ in range(2):  # into an empty store, and into one with readings
        history.generate_site_history(directory)
    assert set(lock_states) == {True}


@pytest.mark.parametrize(("name", "path"), [("a.b", "r2"), ("r1", "r2"), ("r2", "links.csv/r2")])
def test_refused_first_addition_changes_nothing(directory, tmp_path, name, path):
    options = "--host", "127.0.0.1", "--base-port", reserve_ports(4), "--name", name
    with lock_site_directory(directory), lock_site_directory(directory / "state"):  # as if running
        result = run_command("replica", "add", directory, tmp_path / path, *options, check=False)
    assert result.returncode == 1
    assert "earlier release" not in result.stderr
    assert "Traceback" not in result.stderr
    assert read_replica_settings(directory) is None


def test_first_addition_refuses_a_loopback_address_for_another_host(directory, tmp_path):
    write_settings(directory, replace(read_settings(directory), peer_host="0.0.0.0"))
    options = "--host", "192.0.2.1", "--base-port", reserve_ports(4)
    with lock_site_directory(directory), lock_site_directory(directory / "state"):  # as if running
        result = run_command("replica", "add", directory, tmp_path / "r2", *options, check=False)
    assert "pass --first-host" in result.stderr
    assert read_replica_settings(directory) is None


def test_first_addition_refuses_a_default_first_port_above_65535(directory, tmp_path):
    options = "--host", "127.0.0.1", "--base-port", 65533
    with lock_site_directory(directory), lock_site_directory(directory / "state"):  # as if running
        result = run_command("replica", "add", directory, tmp_path / "r2", *options, check=False)
    assert result.returncode == 1
    assert "Traceback" not in result.stderr and "--first-port" in result.stderr
    assert read_replica_settings(directory) is None


@pytest.mark.parametrize("function_name", ["edit_site", "send_request"])
def test_interrupted_removal_can_be_repeated(tmp_path, monkeypatch, function_name):
    send_request = replicas.send_request

    def interrupt_change(*arguments):
        if function_name == "edit_site" or isinstance(arguments[-1], MemberChange):
            raise KeyboardInterrupt
        return send_request(*arguments)

    monkeypatch.setattr(replicas, function_name, interrupt_change)
    with run_site(tmp_path, 3) as site:
        wait_for_roles(site.replicas)
        directory = site.replicas[1].directory
        expected = read_card(Path(directory, "card.toml")).replica_addresses
        assert CliRunner().invoke(replicas.remove_replica, [directory, "r1"]).exit_code == 1
        run_command("replica", "remove", directory, "r1")
        card = read_card(Path(directory, "card.toml"))
    assert ((card.host, card.peer_port), *card.replica_addresses) == expected


def test_new_address_replaces_those_of_former_replicas(directory):
    update_card(directory, replica_addresses=(("127.0.0.2", 7200),))
    run_command("site", "update", directory, "--advertise-host", "127.0.0.1")
    assert read_card(directory / "card.toml").replica_addresses == ()


def test_forced_recovery_of_a_replica_without_a_log_names_the_missing_step(tmp_path):
    with run_site(tmp_path, 3) as site:
        first = wait_for_roles(site.replicas)[0]
        site.kill_replicas(site.neighbor, *site.replicas)
        wait_until(lambda: not is_site_running(Path(first.directory)))
        shutil.rmtree(Path(first.directory, "state"))
        arguments = "site", "force-recovery", first.directory
        assert "replica recover" in run_command(*arguments, check=False).stderr
        run_command("replica", "recover", first.directory, "--yes", "--accept-loss")
        run_command(*arguments)
        site.start_replicas(first)
        wait_until_mode(first, "local_only")


def test_first_addition_waits_until_a_restored_site_serves(directory, tmp_path):
    with closing(CheckpointStore(directory / "state")) as checkpoints:
        checkpoints.mark_restored()
    options = "--host", "127.0.0.1", "--base-port", reserve_ports(4)
    with lock_site_directory(directory), lock_site_directory(directory / "state"):  # as if running
        result = run_command("replica", "add", directory, tmp_path / "r2", *options, check=False)
    assert "was restored and it does not serve" in result.stderr
    assert read_replica_settings(directory) is None


def test_linked_settings_are_reported_once_their_edits_have_no_effect(directory, tmp_path):
    path = directory / "site.toml"
    path.symlink_to(target := path.rename(tmp_path / "deployed.toml"))
    expected = read_settings(directory)
    replica_directory.convert_site(directory, ReplicaSettings(name="r1", host="h", port=1))
    target.write_text("invalid")
    assert list_ignored_files(directory) == ["site.toml"]
    assert read_settings(directory) == expected
