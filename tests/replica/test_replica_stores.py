import random
from contextlib import ExitStack, closing

import pytest
from msgspec import msgpack

from splitcast.engine.checkpoint import AuditRecord, Checkpoint, PackedArray
from splitcast.errors import CorruptStoreError, StorageError
from splitcast.replica.commands import (
    ChangeReadings,
    CheckpointEncoder,
    RecordAudit,
    decode_checkpoint,
    encode_checkpoint,
)
from splitcast.replica.stores import TRANSFER_DIRECTORY, StoreAccess
from splitcast.replication.applier import ApplyEntries, InstallSnapshot
from splitcast.replication.messages import Entry, Step
from splitcast.storage.common.deltas import PartsCoder
from splitcast.storage.readings.operations import DeleteReadings, encode_operation
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import BASE_KEY, CheckpointStore
from tests.worker.test_group_commit import create_backfill, generate_post, read_items


@pytest.fixture
def open_stores(tmp_path):
    def open_stores(name):
        checkpoints = stack.enter_context(closing(CheckpointStore(tmp_path / name)))
        readings = stack.enter_context(closing(ReadingStore(tmp_path / name, 60)))
        return StoreAccess(checkpoints, readings), checkpoints

    with ExitStack() as stack:
        yield open_stores


def build_entry(number, has_step=True):
    fields = {"model_id": 1, "model_state": {}, "region_time": 0, "wall_time": 0}
    parts = encode_checkpoint(Checkpoint(step=number, update_count=number, **fields))
    command = msgpack.encode(RecordAudit(AuditRecord(number, number, 1, 0, [], [])))
    return Entry(1, command, step=Step(number, b"", parts) if has_step else None)


def test_array_that_comes_and_goes_does_not_resend_the_others():
    """A large site has one while its blocks switch to new serving weights."""
    blocks = {f"block{x}": PackedArray("|u1", (1000,), bytes([x]) * 1000) for x in range(20)}
    switching = {"switched_count": PackedArray("|u1", (1,), b"1")} | blocks
    encoder, decoder, sizes = CheckpointEncoder(), PartsCoder(), []
    fields = {"step": 1, "update_count": 1, "model_id": 1, "region_time": 0, "wall_time": 0}
    for arrays in (blocks, switching, switching, blocks):
        changes = encoder.encode_changes(checkpoint := Checkpoint(model_state=arrays, **fields))
        assert decode_checkpoint(Step(1, b"", decoder.decode_parts(changes))) == checkpoint
        sizes.append(sum(map(len, changes)))
    assert sizes[0] > 20_000 and max(sizes[1:]) < 1000


def test_mark_covers_the_audit_records_of_entries_that_have_lost_their_steps(open_stores):
    access, checkpoints = open_stores("r1")
    entries = [build_entry(1), build_entry(2, has_step=False), build_entry(3, has_step=False)]
    for job in (ApplyEntries(1, entries[:2], True), ApplyEntries(3, entries[2:], True)):
        steps = list(range(1, access.run_job(job).mark.index + 1))
        assert [record.step for record in checkpoints.read_audit_records()] == steps


def test_snapshot_replaces_a_corrupt_checkpoint_store_and_has_the_screening_state(
    open_stores, tmp_path
):
    (source, _), (target, checkpoints) = open_stores("r1"), open_stores("r2")
    source.run_job(ApplyEntries(1, [build_entry(1), build_entry(2)], True))
    target.run_job(ApplyEntries(1, [build_entry(1)], True))
    with checkpoints.environment.begin_write() as transaction:
        transaction.put(BASE_KEY, bytes(32))
    with pytest.raises(CorruptStoreError):
        checkpoints.verify_content()
    (tmp_path / "r1/screening.msgpack").write_bytes(b"state")
    directory = tmp_path / "r2" / TRANSFER_DIRECTORY / "snapshot"
    source._readings.environment.copy_snapshot(directory / "readings")
    (directory / "header").write_bytes(source.build_snapshot_header(2)[1])
    target.run_job(InstallSnapshot("snapshot"))
    assert (checkpoints.directory / "lock.mdb").exists()  # a start on a full disk needs it
    assert checkpoints.verify_content() == 2
    assert (tmp_path / "r2/screening.msgpack").read_bytes() == b"state"


@pytest.mark.parametrize("extra", [None, "deletion", "undecodable"])
@pytest.mark.parametrize("seed", range(2))
def test_posts_of_one_job_share_a_commit_and_equal_single_ones(open_stores, seed, extra):
    choice, entries = random.Random(seed), []
    for number in range(1, 13):
        post = generate_post(choice, number)
        change = ChangeReadings(f"id{number // 2}", encode_operation(post))
        entries += [Entry(1, msgpack.encode(change)), build_entry(number)]
    if extra:
        fields = {"time": 0, "change_id": "0a", "description": "", "start": 0, "end": 1 << 40}
        deletion = encode_operation(DeleteReadings(**fields))
        change = ChangeReadings("extra", deletion if extra == "deletion" else b"\x80")
        entries.insert(10, Entry(1, msgpack.encode(change)))
    (grouped, _), (single, _), expected = open_stores("r1"), open_stores("r2"), {}
    for index, entry in enumerate(entries, 1):
        expected = single.run_job(ApplyEntries(index, [entry], False)).results | expected
    assert grouped.run_job(ApplyEntries(1, entries, False)).results == expected
    assert grouped.run_job(ApplyEntries(1, entries, False)).results == {}
    assert read_items(grouped._readings) == read_items(single._readings)
    assert (grouped._readings.environment.get_commit_id() == 1) == (extra is None)


def test_posts_of_one_job_to_many_chunks_get_a_commit_each(open_stores):
    changes = [ChangeReadings(f"id{x}", encode_operation(create_backfill(x))) for x in range(3)]
    stores, _ = open_stores("r1")
    job = ApplyEntries(1, [Entry(1, msgpack.encode(change)) for change in changes], False)
    assert len(stores.run_job(job).results) == stores._readings.environment.get_commit_id() == 3


@pytest.mark.xfail(strict=True, raises=StorageError, reason="DR15: it needs the rules of 0.6.0")
def test_undo_that_an_earlier_release_has_logged_is_applied(open_stores):
    fields = {"time": 0, "change_id": "0a", "start": 0, "end": 1 << 40, "is_undone": True}
    change = ChangeReadings("undo", msgpack.encode({"type": "RevertChange", **fields}))
    open_stores("r1")[0].run_job(ApplyEntries(1, [Entry(1, msgpack.encode(change))], False))
