import faulthandler
import multiprocessing
import os
import random
import resource
import shutil
from contextlib import closing, suppress

import pytest

from splitcast.errors import StorageError
from splitcast.replication.configuration import ConfigurationChange
from splitcast.replication.log import Base, StoreMark, VoteRecord, Write, build_first_base
from splitcast.replication.messages import Entry, Group, Standing, Step
from splitcast.storage.replica_log import logged_steps
from splitcast.storage.replica_log import witness as witness_module
from splitcast.storage.replica_log.store import ReplicaLogStore
from splitcast.storage.replica_log.witness import Witness
from verification.commands.faults import restore_image, save_image

ADMITTED = VoteRecord(3, "r2", Standing.ADMITTED)


def list_entries(log):
    return [log.get_entry(index) for index in range(log.base.index + 1, log.last_index + 1)]


def test_stored_log_equals_the_log_in_memory(tmp_path, monkeypatch):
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
