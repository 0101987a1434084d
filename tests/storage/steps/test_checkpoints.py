import math
import os
import random
import shutil
from contextlib import closing
from itertools import count, islice
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from splitcast.engine.checkpoint import PendingStep, Provenance, SavedState, pack_arrays
from splitcast.errors import CorruptStoreError, StorageError, StoreRemovedError
from splitcast.schema.array_updates import add_change, freeze_array
from splitcast.storage.common.checksums import compute_checksum
from splitcast.storage.common.step_log import LOG_FILE, LOG_MARKER_FILE, PAGE_SIZE, StepLog
from splitcast.storage.steps import checkpoints
from splitcast.storage.steps.checkpoints import (
    MIN_LOG_CAPACITY,
    CheckpointStore,
    ReadingsMark,
    initialize_checkpoints,
)
from tests.support.corruption import build_step


def test_provenance_follows_the_life_cycle(tmp_path):
    with closing(CheckpointStore(tmp_path)) as store:
        assert store.load() == SavedState(Provenance.LOST)
    initialize_checkpoints(tmp_path)
    with closing(CheckpointStore(tmp_path)) as store:
        assert store.load() == SavedState(Provenance.NEW)
        store.save([build_step(1)])
    initialize_checkpoints(tmp_path)
    with closing(CheckpointStore(tmp_path)) as store:
        assert store.load() == SavedState(Provenance.SAVED, build_step(1).checkpoint)
        store.mark_restored()
        assert store.load() == SavedState(Provenance.RESTORED, build_step(1).checkpoint)


def test_audit_log_keeps_the_newest_records(tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoints, "AUDIT_RECORD_LIMIT", 5)
    with closing(CheckpointStore(tmp_path, max_logged_steps=2)) as store:
        for step in range(1, 21):
            store.save([build_step(step)])
        expected = [build_step(step).audit_record for step in range(16, 21)]
        assert store.read_audit_records() == expected
        with store.environment.begin_read() as transaction:
            assert sum(key.startswith(b"audit:") for key, _ in transaction.cursor()) == 5


def test_flipped_bit_is_reported_and_the_file_is_kept(tmp_path):
    with closing(CheckpointStore(tmp_path)) as store:
        store.save([build_step(1)])
    data_path = tmp_path / "checkpoints" / "data.mdb"
    data = bytearray(data_path.read_bytes())
    data[data.index(np.full(64, 1.5, np.float32).tobytes())] ^= 1
    data_path.write_bytes(data)
    with closing(CheckpointStore(tmp_path)) as store, pytest.raises(CorruptStoreError):
        store.load()
    assert data_path.read_bytes() == data


def save_steps(state_directory, steps):
    with closing(CheckpointStore(state_directory)) as store:
        for step in steps:
            store.save([build_step(step)])


def read_saved_steps(state_directory):
    """Return the saved step, after checking that it is whole and that no audit record is lost."""
    with closing(CheckpointStore(state_directory)) as store:
        checkpoint, records = store.load().checkpoint, store.read_audit_records()
    step = checkpoint.update_count
    assert checkpoint == build_step(step).checkpoint
    assert records == [build_step(number).audit_record for number in range(1, step + 1)]
    return step


def test_every_step_is_resumed_from_the_log_or_the_database(tmp_path):
    with closing(CheckpointStore(tmp_path / "site", max_logged_steps=31)) as store:
        for step in range(1, 41):
            store.save([build_step(step)])
            copy = shutil.copytree(tmp_path / "site", tmp_path / f"copy{step}")
            assert read_saved_steps(copy) == step
            save_steps(copy, [step + 1, step + 2])
            assert read_saved_steps(copy) == step + 2
        assert store.environment.get_commit_id() == 2
        store.copy_snapshot(tmp_path / "backup")
    (tmp_path / "backup/checkpoints" / LOG_FILE).unlink()
    assert read_saved_steps(tmp_path / "backup") == 40


def test_power_loss_during_a_log_write_keeps_the_previous_step(tmp_path):
    log_path, marker_path = (
        tmp_path / "checkpoints" / name for name in (LOG_FILE, LOG_MARKER_FILE)
    )
    with closing(CheckpointStore(tmp_path)) as store:
        for step in range(1, 5):
            store.save([build_step(step)])
        previous, previous_marker = log_path.read_bytes(), marker_path.read_bytes()
        store.save([build_step(5)])
    current, generator = log_path.read_bytes(), random.Random(0)
    previous = previous.ljust(len(current), b"\0")
    for written_share in (0, 0.1, 0.5, 0.9, 0.98, 1) * 3:
        content = b"".join(
            (current if generator.random() < written_share else previous)[start : start + 512]
            for start in range(0, len(current), 512)
        )
        log_path.write_bytes(content)
        marker_path.write_bytes(generator.choice((previous_marker, b"", bytes(17))))
        assert read_saved_steps(tmp_path) == (5 if content == current else 4)


@pytest.mark.parametrize("damage", ["bit", "truncation", "deletion", "old copy"])
def test_damaged_log_is_reported_until_its_marker_is_deleted(tmp_path, damage):
    log_path = tmp_path / "checkpoints" / LOG_FILE
    with closing(CheckpointStore(tmp_path)) as store:
        for step in range(1, 5):
            previous = log_path.read_bytes() if step > 2 else b""
            store.save([build_step(step)])
    content = bytearray(log_path.read_bytes())
    last_index = math.ceil(len(previous.rstrip(b"\0")) / PAGE_SIZE) * PAGE_SIZE
    content[last_index + 50] ^= 1
    log_path.write_bytes({"bit": content, "old copy": previous}.get(damage, content[:last_index]))
    if damage == "deletion":
        log_path.unlink()
    with pytest.raises(CorruptStoreError, match=f"of 3 confirmed steps.*{LOG_MARKER_FILE}"):
        read_saved_steps(tmp_path)
    log_path.with_name(LOG_MARKER_FILE).unlink()
    assert read_saved_steps(tmp_path) == (1 if damage == "deletion" else 3)


@pytest.mark.parametrize("name", [LOG_FILE, "data.mdb"])
def test_step_is_not_confirmed_after_a_file_is_deleted(tmp_path, name):
    with closing(CheckpointStore(tmp_path)) as store:
        store.save([build_step(1)])
        store.save([build_step(2)])
        (store.directory / name).unlink()
        with pytest.raises(StoreRemovedError):
            store.save([build_step(3)])


def test_failed_log_write_and_large_state_go_to_the_database(tmp_path, monkeypatch):
    with closing(CheckpointStore(tmp_path)) as store:
        for step in (1, 2, 3):
            store.save([build_step(step)])
        with monkeypatch.context() as patch, pytest.raises(StorageError, match="incomplete"):
            patch.setattr(os, "pwrite", lambda *arguments: 0)
            store.save([build_step(4)])
        store.save([build_step(4)])
        assert store.environment.get_commit_id() == 2
        arrays = pack_arrays({"weights": np.zeros(MIN_LOG_CAPACITY // 4, np.uint8)})
        checkpoint = replace(build_step(5).checkpoint, model_state=arrays)
        store.save([replace(build_step(5), checkpoint=checkpoint)])
        assert (store.environment.get_commit_id(), store.load().checkpoint.model_state) == (
            3,
            arrays,
        )
        store.save([build_step(6)])
    assert read_saved_steps(tmp_path) == 6


def test_step_without_an_update_writes_one_page_and_has_its_own_audit_record(tmp_path, monkeypatch):
    update = build_step(2)
    shed_steps = [
        PendingStep(
            replace(update.checkpoint, step=20 + count, shed_count=count),
            replace(update.audit_record, step=20 + count, shed_count=count),
        )
        for count in (1, 2)
    ]
    with closing(CheckpointStore(tmp_path)) as store:
        store.save([build_step(1)])
        store.save([update])
        monkeypatch.setattr(os, "pwrite", pwrite := Mock(wraps=os.pwrite))
        for pending in shed_steps:
            store.save([pending])
    assert max(len(call.args[1]) for call in pwrite.call_args_list) == PAGE_SIZE
    with closing(CheckpointStore(tmp_path)) as store:
        assert store.load().checkpoint == shed_steps[-1].checkpoint
        assert [record.step for record in store.read_audit_records()] == [10, 20, 21, 22]


def test_arrays_that_change_size_or_rest_are_restored_bit_for_bit(tmp_path):
    generator = np.random.default_rng(0)
    arrays = {"weights": np.zeros(3000, np.float32), "resting": np.zeros(2000, np.float32)}
    with closing(CheckpointStore(tmp_path, max_logged_steps=7)) as store:
        for step in range(1, 20):
            size = 3000 if step < 12 else 1500
            arrays["weights"] = generator.integers(0, 2**32, size, np.uint32).view(np.float32)
            arrays["resting"] += step % 3 == 0
            checkpoint = replace(build_step(step).checkpoint, model_state=pack_arrays(arrays))
            store.save([replace(build_step(step), checkpoint=checkpoint)])
            assert store.load().checkpoint == checkpoint


def test_insertion_into_an_integer_array_takes_one_page_and_is_restored(tmp_path, monkeypatch):
    generator, write_sizes = np.random.default_rng(0), []
    pools = generator.integers(0, 2**62, 2000)
    monkeypatch.setattr(os, "pwrite", pwrite := Mock(wraps=os.pwrite))
    for first_step in (1, 21, 41):
        with closing(CheckpointStore(tmp_path, max_logged_steps=12)) as store:
            for step in range(first_step, first_step + 20):
                indexes = generator.integers(0, len(pools), 10)
                pools = np.insert(pools, indexes, generator.integers(0, 2**62, 10))
                arrays = pack_arrays({} if step == 50 else {"pools.0": pools})
                checkpoint = replace(build_step(step).checkpoint, model_state=arrays)
                pwrite.reset_mock()
                store.save([replace(build_step(step), checkpoint=checkpoint)])
                write_sizes.append(max(len(call.args[1]) for call in pwrite.call_args_list))
                assert store.load().checkpoint == checkpoint
                assert store.read_audit_records()[-1] == build_step(step).audit_record
    # The array is whole in the first entry of each of the 6 logs, and after its absence.
    assert sum(size > PAGE_SIZE for size in write_sizes) == 7


def generate_trained_steps(block_count, block_size, neighbor_count):
    """Each step updates a few blocks as the optimizer does. Some are replaced, or change twice."""
    generator = np.random.default_rng(0)

    def create_block():
        return freeze_array(generator.standard_normal(block_size, np.float32))

    arrays = {f"block{index}": create_block() for index in range(block_count)}
    state = {}
    for number in count(1):
        for name in generator.choice(list(arrays), min(block_count, 3)):
            change = generator.normal(0, 1e-4, len(range(number % 16, block_size, 16)))
            arrays[name] = add_change(arrays[name], change, number % 16, 16)
        if block_count > 1 and number % 7 == 0:
            del arrays[next(iter(arrays))]
            arrays[f"added{number}"] = create_block()
        step, state = build_step(number), pack_arrays(arrays, state)
        counts = {f"site{index}": [number, index, 3 * number] for index in range(neighbor_count)}
        checkpoint = replace(step.checkpoint, model_state=state, sent_counts=counts)
        yield replace(step, checkpoint=checkpoint)


@pytest.mark.parametrize("neighbor_count", [6, 150])
def test_update_of_32_000_weights_takes_one_page(tmp_path, monkeypatch, neighbor_count):
    steps = list(islice(generate_trained_steps(1, 32_000, neighbor_count), 40))
    with closing(CheckpointStore(tmp_path)) as store:
        for step in steps[:2]:
            store.save([step])
        monkeypatch.setattr(os, "pwrite", pwrite := Mock(wraps=os.pwrite))
        for step in steps[2:]:
            store.save([step])
        assert max(len(call.args[1]) for call in pwrite.call_args_list) == PAGE_SIZE
        assert store.environment.get_commit_id() == 1
        assert store.load().checkpoint == steps[-1].checkpoint


def test_updates_are_replayed_exactly_and_removed_arrays_are_deleted(tmp_path):
    steps, generator = generate_trained_steps(8, 1000, 150), random.Random(0)
    for _ in range(5):
        with closing(CheckpointStore(tmp_path, max_logged_steps=9)) as store:
            for _ in range(15):
                store.save(group := list(islice(steps, generator.randint(1, 3))))
                assert store.load().checkpoint == group[-1].checkpoint
    with closing(CheckpointStore(tmp_path)) as store:
        store.save([step := next(steps)])
        numbers = [record.update_count for record in store.read_audit_records()]
        assert numbers == list(range(1, step.checkpoint.update_count + 1))
        with store.environment.begin_read() as transaction:
            assert sum(key.startswith(b"model:") for key, _ in transaction.cursor()) == 8


def test_power_loss_during_one_write_of_three_steps_keeps_the_first_whole_ones(tmp_path):
    steps = list(islice(generate_trained_steps(1, 32_000, 150), 6))
    log_path, marker_path = (tmp_path / "checkpoints" / x for x in (LOG_FILE, LOG_MARKER_FILE))
    with closing(CheckpointStore(tmp_path)) as store:
        for step in steps[:3]:
            store.save([step])
        previous, previous_marker = log_path.read_bytes(), marker_path.read_bytes()
        store.save(steps[3:])
    current = log_path.read_bytes()
    starts = range(0, len(current), 512)
    changed = [x for x in starts if current[x : x + 512] != previous[x : x + 512]]
    marker_path.write_bytes(previous_marker)
    resumed_counts = set()
    for lost in changed:
        log_path.write_bytes(current[:lost] + previous[lost : lost + 512] + current[lost + 512 :])
        with closing(CheckpointStore(tmp_path)) as store:
            checkpoint = store.load().checkpoint
            assert checkpoint == steps[checkpoint.update_count - 1].checkpoint
            assert len(store.read_audit_records()) == checkpoint.update_count
        resumed_counts.add(checkpoint.update_count)
    assert resumed_counts == {3, 4, 5}


def test_log_of_version_1_is_read_and_continued(tmp_path):
    """Its two slots are written in turn, and each has all records since the base."""
    log = checkpoints.StepLog(tmp_path / "checkpoints")
    with closing(CheckpointStore(tmp_path)) as store:
        for step in (1, 2, 3):
            store.save([build_step(step)])
        entries = log.read_entries(store._saved.base)
    slots, records = {}, {}
    for entry in entries:
        records |= entry.records
        payload = msgpack.encode((1, entry.base, entry.number, records))
        slots[entry.number % 2] = (
            compute_checksum(payload) + len(payload).to_bytes(4, "little") + payload
        )
    log.path.write_bytes(b"".join(slots[index].ljust(256 << 10, b"\0") for index in (0, 1)))
    assert read_saved_steps(tmp_path) == 3
    save_steps(tmp_path, [4, 5, 6])
    assert read_saved_steps(tmp_path) == 6


@pytest.mark.parametrize("is_marker_outdated", [False, True])
@pytest.mark.parametrize("method_name", ["load", "read_audit_records", "load_readings_mark"])
def test_read_is_repeated_if_a_commit_overwrites_its_step_log(
    tmp_path, monkeypatch, method_name, is_marker_outdated
):
    """The reader has the old base's snapshot, and then scans the new base's entries."""
    with closing(CheckpointStore(tmp_path, max_logged_steps=2)) as store:

        def read_entries_during_commit(log, base):
            monkeypatch.undo()
            marker_id = log._marker.read_id()
            for step in (4, 5):  # the first moves the log to LMDB, and the second overwrites it
                store.save([build_step(step)])
            with monkeypatch.context() as patch:
                if is_marker_outdated:
                    patch.setattr(type(log._marker), "read_id", lambda _: marker_id)
                return log.read_entries(base)

        for step in (1, 2, 3):
            store.readings_mark = ReadingsMark(step)
            store.save([build_step(step)])
        monkeypatch.setattr(StepLog, "read_entries", read_entries_during_commit)
        read_content = getattr(store, method_name)
        assert read_content() == read_content()
        assert store.load().checkpoint == build_step(5).checkpoint
