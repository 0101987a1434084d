import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest

from splitcast.history.site_history import SiteHistory
from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.history_loader import HistoryLoader
from tests.support.readings import START, create_block, create_parameters, get_cells

CHUNK_START = int(time.time()) // 1920 * 1920 - 1920


def post_minutes(store, *minutes):
    values = {"flow": np.full((len(minutes), 1), 7, np.float32)}
    block = ReadingBlock(CHUNK_START + 60 * np.array(minutes), ("a",), values)
    store.apply_operation(StoreReadings(time=time.time(), block=block))


@pytest.fixture
def store(tmp_path):
    with closing(ReadingStore(tmp_path, 60)) as store:
        yield store


@pytest.fixture
def loader(store):
    post_minutes(store, -2)
    loader = HistoryLoader(store, SiteHistory(create_parameters(), ("a",)))
    loader.load_first_blocks()
    return loader


def test_recent_write_across_chunks_is_loaded_once_without_a_transaction(store, loader):
    post_minutes(store, -1, 0)
    store.open_records = None
    assert loader.load_recent_writes()
    version = loader.history.version
    loader.load_changes()
    assert (loader.history.latest_timestamp, loader.history.version) == (CHUNK_START, version)


def test_write_with_a_future_reading_is_left_to_load_changes(store, loader):
    post_minutes(store, 0, 120)
    assert not loader.load_recent_writes()
    loader.load_changes()
    assert CHUNK_START <= loader.history.latest_timestamp <= CHUNK_START + 60


def test_recent_write_does_not_wait_for_screening(store, loader):
    post_minutes(store, 0)
    with ThreadPoolExecutor(1) as executor, loader.history.blocks[0]._write_lock:
        assert not executor.submit(loader.load_recent_writes).result(timeout=10)


def test_retention_deletes_nothing_until_stored_readings_confirm_the_clock(tmp_path, monkeypatch):
    def run_retention(minute):
        monkeypatch.setattr(time, "time", lambda: START + 60.0 * minute)
        loader = HistoryLoader(store, SiteHistory(create_parameters(), ("a",), ()))
        loader.load_first_blocks()
        run_operations(store.apply_operation, loader.plan_retention(400))

    def read_old_cells(**options):
        return get_cells(*store.read_blocks(end=START + 60, **options))

    with closing(ReadingStore(tmp_path, 60)) as store:
        monkeypatch.setattr(time, "time", lambda: START)
        later = 730 * 1440
        for minute, flow in ((0, 1), (0, 2), (later, 3)):
            store.write_block(create_block([minute], flow=flow), imported=False)
        run_retention(later)
        assert read_old_cells() == {(0, "a"): 2} and len(store.list_changes()) == 1
        assert read_old_cells(expiry_end=store.compute_expiry_end(400)) == {}
        monkeypatch.setattr(time, "time", lambda: START + 3600)  # the clock was wrong
        assert read_old_cells(expiry_end=store.compute_expiry_end(400)) == {(0, "a"): 2}

        store.write_block(create_block(range(later, later + 43_200, 30), flow=3), imported=False)
        run_retention(later + 43_200)
        assert (read_old_cells(), store.list_changes()) == ({}, [])


def test_import_before_the_first_block_is_loaded_reaches_the_history(store):
    loader = HistoryLoader(store, SiteHistory(create_parameters(), ("a",)))
    operations = ChangePlanner(store, 1).plan_import([create_block([0], "a", flow=5)], "")
    run_operations(store.apply_operation, operations)
    loader.load_changes()
    loader.update_blocks()
    assert loader.history.latest_timestamp == START


@pytest.mark.parametrize("is_pending", [False, True])
def test_a_block_that_awaits_a_long_post_is_not_built_again(store, is_pending):
    """That would discard its screening state, such as a wrong unit that still lasts."""
    post_minutes(store, -6 * 1440)
    loader = HistoryLoader(store, SiteHistory(create_parameters(history_days=2), ("a",)))
    loader.load_first_blocks()
    post_minutes(store, *range(-100, 1))
    if is_pending:
        loader.load_changes()
    assert not loader.queue._list_outdated_blocks()
    loader.update_blocks()
    assert loader.history.latest_timestamp == CHUNK_START


def test_write_of_another_process_that_a_post_overtakes_is_not_taken_for_loaded(store, loader):
    post_minutes(store, -1)
    version = store.written_version
    store._writes.clear()
    post_minutes(store, 0)
    assert not loader.load_recent_writes() and not loader.has_version(version)
    assert loader.history.latest_timestamp == CHUNK_START
    loader.load_changes()
    post_minutes(store, 1)
    assert loader.load_recent_writes() and loader.has_version(store.written_version)
