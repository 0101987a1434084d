import faulthandler
import multiprocessing
import os
import random
import resource
import shutil
from contextlib import closing, suppress

import pytest

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.replication.configuration import ConfigurationChange
from splitcast.replication.log import Base, StoreMark, VoteRecord, Write, build_first_base
from splitcast.replication.messages import Entry, Group, Standing, Step
from splitcast.storage.common.checksums import add_checksum
from splitcast.storage.common.step_log import LOG_FILE, LOG_MARKER_FILE, PAGE_SIZE, StepLog
from splitcast.storage.replica_log import logged_steps, record_store
from splitcast.storage.replica_log import witness as witness_module
from splitcast.storage.replica_log.log_records import RecordChanges
from splitcast.storage.replica_log.store import ReplicaLogStore, read_log
from splitcast.storage.replica_log.witness import Witness
from verification.commands.faults import restore_image, save_image

ADMITTED = VoteRecord(3, "r2", Standing.ADMITTED)


def list_entries(log):
    return [log.get_entry(index) for index in range(log.base.index + 1, log.last_index + 1)]


@pytest.mark.parametrize("log_capacity", [0, 24 * PAGE_SIZE, record_store.LOG_CAPACITY])
def test_stored_log_equals_the_log_in_memory(tmp_path, monkeypatch, log_capacity):
    monkeypatch.setattr(record_store, "LOG_CAPACITY", log_capacity)
    monkeypatch.setattr(logged_steps, "MAX_CHAIN_LENGTH", 5)
    generator = random.Random(0)
    with closing(ReplicaLogStore(tmp_path)) as store:
        store.reset_log(ADMITTED, build_first_base(Group()), StoreMark(1))
        log = store.load_log()
        for epoch in range(4, 100):
            log.commit_entries(generator.randint(log.commit_index, log.durable_index))
            log.drop_entries(generator.randint(log.base.index, log.commit_index))
            first_index = generator.randint(log.commit_index + 1, log.last_index + 1)
            for index in range(first_index, first_index + generator.randint(1, 4)):
                parts = (b"constant", b"", generator.randbytes(5000))
                forecast = generator.choice([b"forecast", (b"head", b"%d" % (index // 3)), ()])
                step = Step(index, forecast, parts) if generator.random() < 0.7 else None
                change = ConfigurationChange(
                    "", log.configuration.version, {f"key{index % 7}": b"%d" % index}
                )
                log.put_entry(index, Entry(epoch, b"%d" % index, step=step, change=change))
            store.write_log(log.take_write())
            log.confirm_write()
            if epoch % 13 == 0:
                store._contents = None  # as after a restart or a failed write
            stored = store.load_log()
            assert (stored.vote, stored.base) == (ADMITTED, log.base)
            assert (stored.commit_index, stored.configuration) == (
                log.commit_index,
                log.configuration,
            )
            assert list_entries(stored) == list_entries(log)
    assert (tmp_path / "replication" / "data.mdb").stat().st_size < 400_000  # parts are deleted


def append_entry(store, index):
    """Its write spans several sectors, and also raises the vote's epoch to `index`."""
    entry = Entry(index, bytes([index]) * 1500, step=Step(index, b"", (bytes([index]) * 1500,)))
    store.write_log(Write(VoteRecord(index), Base(), index, [entry], index, 0, None))


def read_last_index(state_directory):
    log = read_log(state_directory)
    assert log.vote.epoch == log.find_last_step().number == log.last_index
    assert [entry.command[0] for entry in list_entries(log)] == list(range(1, log.last_index + 1))
    return log.last_index


def test_few_changed_values_in_each_block_of_a_forecast_take_one_page(tmp_path):
    generator = random.Random(0)
    blocks = [generator.randbytes(9000) for _ in range(20)]
    with closing(ReplicaLogStore(tmp_path)) as store:
        for index in range(1, 4):
            blocks = [x[:100] + generator.randbytes(24) + x[124:] for x in blocks]
            entry = Entry(1, b"", step=Step(index, (b"head", *blocks), (b"checkpoint",)))
            store.write_log(Write(VoteRecord(1), Base(), index, [entry], index, 0, None))
        assert store._store._log._end == 2 * PAGE_SIZE
    assert read_log(tmp_path).find_last_step() == entry.step


def test_torn_write_is_dropped_whole_and_a_damaged_confirmed_one_is_reported(tmp_path):
    log_path, marker_path = (tmp_path / "replication" / x for x in (LOG_FILE, LOG_MARKER_FILE))
    with closing(ReplicaLogStore(tmp_path)) as store:
        for index in range(1, 5):
            append_entry(store, index)
        previous, previous_marker = log_path.read_bytes(), marker_path.read_bytes()
        append_entry(store, 5)
    current, marker = log_path.read_bytes(), marker_path.read_bytes()
    assert read_last_index(tmp_path) == 5
    changed = [x for x in range(0, len(current), 512) if current[x:][:512] != previous[x:][:512]]
    assert {offset // PAGE_SIZE for offset in changed} == {3}
    for offset in changed:
        log_path.write_bytes(current[:offset] + previous[offset:][:512] + current[offset + 512 :])
        marker_path.write_bytes(marker)
        with pytest.raises(CorruptStoreError, match="3 of 4 confirmed"):
            read_log(tmp_path)
        marker_path.write_bytes(previous_marker)
        assert read_last_index(tmp_path) == 4
    with closing(ReplicaLogStore(tmp_path)) as store:
        for index in (5, 6):
            append_entry(store, index)
    assert read_last_index(tmp_path) == 6


def test_failed_write_is_repeated_without_losing_the_logged_ones(tmp_path, monkeypatch):
    with closing(ReplicaLogStore(tmp_path)) as store:
        for index in range(1, 4):
            append_entry(store, index)
        with monkeypatch.context() as patch, pytest.raises(StorageError, match="incomplete"):
            patch.setattr(os, "pwrite", lambda *arguments: 0)
            append_entry(store, 4)
        for index in (4, 5):
            append_entry(store, index)
    assert read_last_index(tmp_path) == 5


def test_reader_starts_again_if_the_writer_has_reused_the_step_log(tmp_path, monkeypatch):
    with closing(ReplicaLogStore(tmp_path)) as store:
        for index in range(1, 4):
            append_entry(store, index)

        def write_before_reading(log, base):
            monkeypatch.undo()
            store._contents = None  # the next write goes to LMDB
            for index in (4, 5):
                append_entry(store, index)
            return log.read_entries(base)

        store._store._environment.unmap_pages = lambda: None  # a real reader has its own map
        monkeypatch.setattr(StepLog, "read_entries", write_before_reading)
        assert store.load_log().last_index == 5


def test_only_the_witness_of_its_last_write_verifies_a_log(tmp_path, monkeypatch):
    monkeypatch.setattr(witness_module, "WITNESS_DIRECTORY", tmp_path)
    state_directory, image = tmp_path / "state", tmp_path / "image"

    def restart_replica():
        """Return the standing at the start. The replica then catches up."""
        with (
            closing(Witness(b"r1")) as witness,
            closing(ReplicaLogStore(state_directory, witness)) as store,
        ):
            standing = store.load_log().vote.standing
            vote = VoteRecord(3, "r2", Standing.VERIFIED)
            store.reset_log(vote, build_first_base(Group()), StoreMark(1))
        return standing

    assert [restart_replica(), restart_replica()] == [Standing.EMPTY, Standing.VERIFIED]
    (path,) = tmp_path.glob("splitcast-*")
    save_image(state_directory, image)
    content = path.read_bytes()
    restart_replica()
    path.write_bytes(content)  # as after a crash between the write and its acknowledgment
    assert restart_replica() is Standing.VERIFIED
    restore_image(image, state_directory)
    assert [restart_replica(), restart_replica()] == [Standing.ADMITTED, Standing.VERIFIED]
    path.unlink()  # as after a reboot
    assert restart_replica() is Standing.ADMITTED


def test_witness_keeps_the_admissions_that_the_log_lacks(tmp_path, monkeypatch):
    monkeypatch.setattr(witness_module, "WITNESS_DIRECTORY", tmp_path)
    with closing(Witness(b"r1")) as witness, closing(ReplicaLogStore(tmp_path, witness)) as store:
        witness.record_admissions({"r2": (3, 1000)})
        store.reset_log(ADMITTED, build_first_base(Group()), StoreMark(1))
        witness.record_admissions({"r2": (4, 7)})
    with closing(Witness(b"r1")) as witness, closing(ReplicaLogStore(tmp_path, witness)) as store:
        assert store.load_log().get_admission("r2") == (4, 7)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_log_that_root_creates_belongs_to_the_user_of_the_site(tmp_path):
    os.chown(tmp_path, 65534, 65534)
    with closing(ReplicaLogStore(tmp_path / "state")) as store:
        store.reset_log(ADMITTED, build_first_base(Group()), StoreMark(1))
    assert {path.stat().st_uid for path in tmp_path.rglob("*")} == {65534}


def write_to_damaged_log(state_directory):
    faulthandler.disable()
    record_store.LOG_CAPACITY = 0  # every write reaches LMDB; this is a forked process
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    store, path = ReplicaLogStore(state_directory), state_directory / "replication/data.mdb"
    for index in range(1, 200, 20):
        if index == 101:
            with path.open("r+b") as file:  # the first node's offset in each page
                for offset in range(2 * 4096 + 16, path.stat().st_size, 4096):
                    os.pwrite(file.fileno(), b"\xff\xff", offset)
        with suppress(StorageError):
            entries = [Entry(1, b"x" * 200)] * 20
            store.write_log(Write(VoteRecord(), Base(), index, entries, 0, 0, None))


def test_damaged_page_of_an_open_log_does_not_end_the_process(tmp_path):
    context = multiprocessing.get_context("fork")
    process = context.Process(target=write_to_damaged_log, args=[tmp_path])
    process.start()
    process.join()
    assert process.exitcode == 0


def test_copied_state_is_suspect_until_it_is_admitted_again(tmp_path):
    with closing(ReplicaLogStore(tmp_path / "state")) as store:
        store.reset_log(ADMITTED, build_first_base(Group()), StoreMark(1))
    shutil.copytree(tmp_path / "state", tmp_path / "copy")
    (tmp_path / "state").rename(tmp_path / "moved")
    for path in (tmp_path / "moved").rglob("*"):
        path.chmod(0o700)  # which changes its ctime
    with closing(ReplicaLogStore(tmp_path / "moved")) as store:
        assert store.load_log().vote == ADMITTED
    for _ in range(2):
        with closing(ReplicaLogStore(tmp_path / "copy")) as store:
            log = store.load_log()
            assert log.vote.standing is Standing.SUSPECT
            log.put_entry(log.last_index + 1, Entry(3))
            store.write_log(log.take_write())


def test_read_is_repeated_if_a_commit_overwrites_its_step_log(tmp_path, monkeypatch):
    """The reader has seen the old base's marker, and then scans the new base's entries."""
    with closing(record_store.RecordStore(tmp_path)) as store:

        def commit_value(value):
            store.commit_changes(RecordChanges({b"key": add_checksum(value)}))

        def read_entries_during_commit(log, base):
            monkeypatch.undo()
            marker_id = log._marker.read_id()
            with monkeypatch.context() as patch:
                patch.setattr(store._environment, "unmap_pages", lambda: None)  # as another process
                store._write_database()
                commit_value(b"new")
                patch.setattr(type(log._marker), "read_id", lambda _: marker_id)
                return log.read_entries(base)

        commit_value(b"first")
        commit_value(b"old")
        monkeypatch.setattr(StepLog, "read_entries", read_entries_during_commit)
        with store.begin_read() as records:
            assert records.logged_changes == {b"key": add_checksum(b"new")}


@pytest.mark.parametrize("is_outdated", [False, True])
def test_copy_that_the_witness_confirms_is_admitted(tmp_path, is_outdated):
    with closing(Witness(bytes(tmp_path))) as witness:
        with closing(ReplicaLogStore(tmp_path / "state", witness)) as store:
            for _ in range(1 + is_outdated):
                shutil.rmtree(tmp_path / "copy", ignore_errors=True)
                shutil.copytree(tmp_path / "state", tmp_path / "copy")
                store.reset_log(ADMITTED, build_first_base(Group()), StoreMark(1))
        if not is_outdated:
            shutil.copytree(tmp_path / "state", tmp_path / "copy", dirs_exist_ok=True)
        with closing(ReplicaLogStore(tmp_path / "copy", witness)) as store:
            standing = store.load_log().vote.standing
        witness.path.unlink()
    assert standing is (Standing.SUSPECT if is_outdated else Standing.ADMITTED)
