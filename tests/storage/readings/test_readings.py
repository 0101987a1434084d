import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import numpy as np
import pytest

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.schema.readings import ReadingBlock
from splitcast.storage.common.commit_marker import CommitMarker
from splitcast.storage.common.lock import lock_site_directory
from splitcast.storage.readings.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.records import CHUNK_PREFIX
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.readings.store_format import convert_format
from splitcast.storage.readings.writer_process import WriterProcess
from tests.support.readings import START, create_block, get_cells

WRITE_READING = f"""
import pathlib, sys, numpy
from splitcast.storage.readings.store import ReadingBlock, ReadingStore
block = ReadingBlock(numpy.array([{START + 70 * 60}]), ("c",), dict(flow=numpy.ones((1, 1))))
ReadingStore(pathlib.Path(sys.argv[1]), 60).write_block(block, imported=True)
"""


@pytest.fixture
def store(tmp_path):
    with closing(ReadingStore(tmp_path, 60)) as store:
        yield store


def expire_readings(store, before):
    run_operations(store.apply_operation, ChangePlanner(store, 1).plan_retention(before, before))


def test_empty_store(store):
    store.write_block(create_block([], flow=1), imported=False)
    assert (store.get_version(), store.get_latest_timestamp()) == (0, None)
    assert list(store.read_blocks()) == []


def test_random_writes_match_a_dictionary_after_reopening(store, tmp_path):
    generator = np.random.default_rng(1)
    expected = {"flow": {}, "speed": {}}
    for write_index in range(80):
        minutes = np.unique(generator.integers(0, 200, 12))
        detector_ids = generator.permutation(list("abcd"))[: generator.integers(1, 5)].tolist()
        values = generator.random((len(minutes), len(detector_ids)))
        values[values < 0.2] = np.nan
        quantity = "flow" if write_index % 3 else "speed"
        block = create_block(minutes, detector_ids, **{quantity: values})
        store.write_block(block, imported=write_index % 2 == 0)
        expected[quantity] |= get_cells(block, quantity=quantity)
    store.close()
    with closing(ReadingStore(tmp_path, 60)) as reopened:
        for quantity, cells in expected.items():
            assert get_cells(*reopened.read_blocks(), quantity=quantity) == cells


def test_blocks_are_ordered_bounded_and_begin_at_start(store):
    store.write_block(create_block(range(5000), flow=0), imported=True)
    timestamps = [block.timestamps for block in store.read_blocks(start=START + 61)]
    assert max(map(len, timestamps)) == 1440
    assert np.concatenate(timestamps).tolist() == list(range(START + 120, START + 300_000, 60))
    assert store.get_latest_timestamp() == START + 4999 * 60


def test_changed_after_returns_only_rewritten_chunks(store):
    store.write_block(create_block([0, 100, 200], flow=1), imported=True)
    version = store.get_version()
    store.write_block(create_block([100], flow=2), imported=False)
    assert get_cells(*store.read_blocks(changed_after=version)) == {(100, "a"): 2}
    assert list(store.read_blocks(changed_after=store.get_version())) == []


def test_follower_sees_every_write_of_any_process(store, tmp_path):
    generator, followed, version = np.random.default_rng(2), {}, 0
    for index in range(60):
        minutes = np.unique(generator.integers(0, 2 * index + 1, generator.integers(1, 3)))
        store.write_block(create_block(minutes, "ab"[index % 2], flow=index), imported=False)
        if index == 30:
            subprocess.run([sys.executable, "-c", WRITE_READING, tmp_path], check=True)
        if generator.random() < 0.7:
            previous_version, version = version, store.get_version()
            followed |= get_cells(*store.read_blocks(changed_after=previous_version))
            assert followed == get_cells(*store.read_blocks())
            assert store.get_latest_timestamp() == START + 60 * max(followed)[0]
    assert followed[70, "c"] == 1


def test_expiry_keeps_imported_readings_and_their_corrections(store):
    store.write_block(create_block([0, 100, 300], flow=1), imported=False)
    store.write_block(create_block([100, 200], flow=2), imported=True)
    store.write_block(create_block([200], flow=3), imported=False)
    expire_readings(store, before=START + 300 * 60)
    assert get_cells(*store.read_blocks()) == {(100, "a"): 2, (200, "a"): 3, (300, "a"): 1}


def test_file_size_is_flat_under_retention(store, tmp_path):
    detector_ids, sizes = [f"d{index}" for index in range(50)], []
    for day in range(30):
        store.write_block(create_block(np.arange(1440) + 1440 * day, detector_ids, flow=1), False)
        expire_readings(store, before=START + (day - 1) * 86_400)
        sizes.append((tmp_path / "readings/data.mdb").stat().st_size)
    assert sizes[-1] <= 1.1 * sizes[9]


def test_concurrent_threads_lose_no_write(store):
    def write_detector(detector_id):
        for minute in range(20):
            store.write_block(create_block([minute], [detector_id], flow=minute), imported=False)
            assert get_cells(*store.read_blocks())[minute, detector_id] == minute

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_detector, "abcd"))
    assert len(get_cells(*store.read_blocks())) == 80


def test_another_interval_is_refused(store, tmp_path):
    store.write_block(create_block([0], flow=1), imported=False)
    store.close()
    with pytest.raises(StorageError, match="interval_s 60"):
        ReadingStore(tmp_path, 300)


def test_changed_value_is_reported(store, tmp_path):
    store.write_block(create_block([0], flow=123.456), imported=False)
    store.close()
    path = tmp_path / "readings/data.mdb"
    path.write_bytes(path.read_bytes().replace(np.float32(123.456).tobytes(), bytes(4)))
    with closing(ReadingStore(tmp_path, 60)) as reopened, pytest.raises(CorruptStoreError):
        list(reopened.read_blocks())


def test_lost_key_is_reported(store):
    store.write_block(create_block([0, 100], flow=1), imported=False)
    with store.environment.begin_write() as transaction:
        cursor = transaction.cursor()
        assert cursor.set_range(CHUNK_PREFIX) and cursor.delete()
    with pytest.raises(CorruptStoreError, match="inconsistent keys"):
        list(store.read_blocks())


def test_marker_is_durable_when_a_write_returns(store, tmp_path, monkeypatch):
    marker, synced_ids = CommitMarker(tmp_path / "readings"), []

    def record_sync(descriptor):
        if os.path.samestat(os.fstat(descriptor), marker.path.stat()):
            synced_ids.append(marker.read_id())

    monkeypatch.setattr(os, "fdatasync", record_sync)
    for minute in range(2):
        store.write_block(create_block([minute], flow=1), imported=False)
    assert synced_ids == [1, 2]


def test_writer_process_reports_a_failure_at_opening_without_a_traceback(tmp_path, capfd):
    with (
        closing(ReadingStore(tmp_path / "state", 60)) as store,
        closing(WriterProcess(store)) as writer,
        closing(CommitMarker(store.environment.directory)) as marker,
        lock_site_directory(tmp_path),
    ):
        convert_format(store)  # as the running site has
        marker.write_id(9)
        with pytest.raises(CorruptStoreError, match="1 of 9 confirmed commits"):
            writer.apply_operation(plan_post(create_block([0], flow=1)))
    assert capfd.readouterr().err == ""


@pytest.mark.parametrize("is_read_only", [False, True])
def test_store_closes_after_an_interrupted_transaction(tmp_path, is_read_only):
    script = f"""
import os, pathlib
from splitcast.storage.readings.store import ReadingStore
store = ReadingStore(pathlib.Path({str(tmp_path)!r}), 60)
(manager := store.open_records({is_read_only})).__enter__()
store.close()
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=60)


def test_version_of_a_post_is_not_returned_before_its_write_is_kept(store, monkeypatch):
    """A loader would otherwise read the chunks, and screen every block of the post at once."""
    keep_write, futures = store._keep_write, []

    def read_write_meanwhile(*arguments):
        futures.append(executor.submit(lambda: store.get_write(store.get_version())))
        wait(futures, 0.2)
        keep_write(*arguments)

    monkeypatch.setattr(store, "_keep_write", read_write_meanwhile)
    block = ReadingBlock(np.array([START]), ("a",), {"flow": np.ones((1, 1), np.float32)})
    with ThreadPoolExecutor(1) as executor:
        store.apply_operation(StoreReadings(time=START, block=block))
    assert futures[0].result() is not None
