"""Posts with a few detectors of each of many blocks, whose screening is deferred."""

import random
import threading
from contextlib import closing
from unittest.mock import MagicMock

import numpy as np
import pytest

from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.store import MAX_KEPT_WRITE_COUNT, ReadingStore
from splitcast.worker import history_block_state, history_loader, worker_backend
from splitcast.worker.worker_backend import WorkerBackend
from tests.support.cluster import wait_until
from tests.support.readings import START
from tests.worker.test_history_blocks import (
    DETECTOR_IDS,
    INTERVAL_S,
    QUANTITIES,
    Site,
    generate_readings,
)

PARTITION = tuple(zip(DETECTOR_IDS[:6], DETECTOR_IDS[6:], strict=True))


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(history_loader, "OVERDUE_BLOCK_SHARE", 1)
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store:
        site = Site(store, is_started=False)
        site.loader = site.start_loader(PARTITION)
        yield site


def post_flows(site, row, detector_ids, flows):
    values = {"flow": np.array([flows], np.float32)}
    block = ReadingBlock(np.array([START + row * INTERVAL_S]), tuple(detector_ids), values)
    site.store.apply_operation(StoreReadings(time=START, block=block))
    site.row_count = max(site.row_count, row + 1)
    assert site.loader.load_recent_writes()


def screen_all_blocks(site, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(history_loader, "MAX_DEFERRAL_S", -1)
        site.loader.screen_overdue_blocks()


@pytest.mark.parametrize("unusual_flow", [0, 200, 4095])
def test_only_blocks_with_an_unusual_reading_are_screened_at_once(site, monkeypatch, unusual_flow):
    history, row = site.loader.history, site.row_count
    versions, site_version = site.list_versions(), history.version
    post_flows(site, row, DETECTOR_IDS[:6], [60, 58, unusual_flow, 61, 63, 59])
    assert np.subtract(site.list_versions(), versions).tolist() == [0, 0, 1, 0, 0, 0]
    assert history.version == site_version + 6
    assert history.latest_timestamp == START + row * INTERVAL_S
    assert history.find_readings(np.array([row + START // INTERVAL_S]), np.arange(6)).all()
    site.follow_store()
    site.loader.screen_overdue_blocks()
    assert sum(block.deferred is not None for block in history.blocks) == 5
    screen_all_blocks(site, monkeypatch)
    site.check_history()


def test_series_query_screens_the_deferred_readings_of_its_block(site):
    post_flows(site, site.row_count, DETECTOR_IDS[:6], [60, 58, 62, 61, 63, 59])
    block, other, *_ = site.loader.history.blocks
    assert site.loader.wait_for_block(block, range(START, START + 1), 30)
    assert other.deferred and not block.deferred


def test_post_to_a_few_blocks_is_screened_at_once(site):
    post_flows(site, site.row_count, DETECTOR_IDS[:4], [60] * 4)
    site.check_history()


def test_zeros_of_a_dead_detector_are_deferred_and_its_recovery_is_not(site):
    first_row, block = site.row_count, site.loader.history.blocks[0]
    for row in range(first_row, first_row + 30):
        post_flows(site, row, DETECTOR_IDS[:1], [0])
    post_flows(site, site.row_count, DETECTOR_IDS[:6], [0, 58, 62, 61, 63, 59])
    assert block.deferred and not block.deferred.change_counts.any()
    post_flows(site, site.row_count, DETECTOR_IDS[:6], [1, 58, 62, 61, 63, 59])
    assert block.deferred is None


def test_deferred_reading_changes_no_flag_and_no_actual(site):
    first_row, block = site.row_count, site.loader.history.blocks[0]
    for row in range(first_row, first_row + 30):
        post_flows(site, row, "ag", [0, 55 + row % 11])
    post_flows(site, row := site.row_count, "g", [60])
    origin = START + (row + 1) * INTERVAL_S
    flags, actuals = block.get_detector_flags(origin), block.read_actuals(np.array([origin]))
    assert flags["stuck"] == ["a"]
    post_flows(site, row, DETECTOR_IDS[:6], [0, 58, 62, 61, 63, 59])
    assert block.deferred
    block.get_health(origin + INTERVAL_S)  # which replaces the cached flags
    assert block.get_detector_flags(origin) == flags
    np.testing.assert_array_equal(block.read_actuals(np.array([origin])), actuals)


def test_pass_over_the_store_screens_only_the_deferred_readings_that_have_changed(site):
    history, row = site.loader.history, site.row_count
    post_flows(site, row, DETECTOR_IDS[:6], [60, 58, 62, 61, 63, 59])
    site.store.write_block(
        ReadingBlock(np.array([START + row * INTERVAL_S]), ("c",), {"flow": np.float32([[64]])}),
        imported=True,
    )
    site.store._writes.clear()  # as if another process had written it
    site.loader.load_changes()
    assert [index for index, block in enumerate(history.blocks) if not block.deferred] == [2]
    assert (
        history.blocks[2].read_usable_rows(np.array([row + START // INTERVAL_S]), "flow")[0, 0]
        == 64
    )


@pytest.mark.parametrize("seed", range(3))
def test_deferred_readings_outlast_other_changes(site, monkeypatch, seed):
    monkeypatch.setattr(history_block_state, "SAVE_PERIOD_S", INTERVAL_S)
    monkeypatch.setattr(history_block_state, "MIN_SAVE_PERIOD_S", 0)
    generator, deferral_count = random.Random(seed), 0
    for _ in range(8):
        for detector_ids in (DETECTOR_IDS[:6], DETECTOR_IDS[6:]):
            site.post_readings([site.row_count - generator.randrange(3)], detector_ids)
            site.loader.load_recent_writes()
        deferral_count += sum(block.deferred is not None for block in site.loader.history.blocks)
        match generator.choice(["correction", "deletion", "restart", "save"]):
            case "correction":
                site.post_readings([generator.randrange(site.row_count)], DETECTOR_IDS[:2])
            case "deletion":
                site.delete_readings(range(site.row_count - 1, site.row_count), DETECTOR_IDS[:1])
            case "restart":
                site.follow_store()
                site.loader = site.start_loader(PARTITION)
        site.follow_store()
    screen_all_blocks(site, monkeypatch)
    site.check_history()
    assert deferral_count > 24


@pytest.fixture
def backend(site, tmp_path):
    """That of a worker whose runtime has only the site's loader."""
    loader, configuration = site.loader, MagicMock(directory=tmp_path, detector_aliases={})
    runtime = MagicMock(
        loader=loader,
        writing_thread_ids=set(),
        served_reading=None,
    )
    backend = WorkerBackend(configuration, MagicMock(), runtime, site.store)
    backend.writer = MagicMock(apply_operation=site.store.apply_operation)
    return backend


def test_follower_screens_its_deferred_readings_before_a_query(site, backend, monkeypatch):
    monkeypatch.setattr(worker_backend, "answer_worker_request", lambda *_: site.check_history())
    backend.role, backend._runtime.network = MagicMock(), None
    post_flows(site, site.row_count, DETECTOR_IDS[:6], [60, 58, 62, 61, 63, 59])
    assert all(block.deferred for block in site.loader.history.blocks)
    backend.answer_request(MagicMock(method=b"GET", body=b""))


@pytest.mark.parametrize("post_count", [2, MAX_KEPT_WRITE_COUNT + 8])
def test_posts_of_a_burst_wait_for_no_load(site, backend, monkeypatch, post_count):
    monkeypatch.setattr(worker_backend, "request_maintenance", lambda: None)
    backend._runtime.writing_thread_ids |= set(range(worker_backend.MIN_BURST_POST_COUNT - 1))
    version, is_released = site.loader.history.version, threading.Event()
    backend._recent_thread.submit(is_released.wait)
    try:
        for index in range(post_count):
            keys = DETECTOR_IDS[6:] if index % 2 else DETECTOR_IDS[:6]
            block = generate_readings(site.generator, [site.row_count + index // 2], keys)
            backend.apply_operation(StoreReadings(time=START, block=block))
        assert site.loader.history.version == version
    finally:
        is_released.set()
    backend._recent_thread.shutdown()
    site.row_count += post_count // 2
    site.loader.queue.run_pieces()
    screen_all_blocks(site, monkeypatch)
    site.check_history()


def test_pass_over_the_store_adds_a_speed_after_a_scattered_correction_of_an_empty_interval(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(history_loader, "OVERDUE_BLOCK_SHARE", 1)
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store:
        site = Site(store, "speed", is_started=False)
        site.loader = site.start_loader(PARTITION)
        post_flows(site, row := site.row_count, "a", [0])
        site.post_readings([row + 1])
        site.loader.load_changes()
        screen_all_blocks(site, monkeypatch)
        post_flows(site, row, DETECTOR_IDS[:6], [60, 58, 62, 61, 63, 59])
        speeds = {"speed": np.float32([[90]])}
        store.write_block(ReadingBlock(np.array([START + row * INTERVAL_S]), ("a",), speeds), False)
        store._writes.clear()  # as if another process had written it
        site.loader.load_changes()
        screen_all_blocks(site, monkeypatch)
        site.check_history()


def test_live_post_needs_no_pass_while_an_old_correction_is_pending(site):
    site.post_readings([5])
    site.loader.load_recent_writes()
    post_flows(site, site.row_count, DETECTOR_IDS[:6], [60, 58, 62, 61, 63, 59])
    assert all(state.has_backlog for state in site.loader.states.values())
    assert site.loader.has_version(site.store.get_version())


@pytest.mark.parametrize("target", QUANTITIES)
def test_deferred_values_equal_those_that_screening_stores(tmp_path, target):
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store:
        site = Site(store, target)
    block, choice, deferral_count = site.loader.history.blocks[0], random.Random(0), 0
    for number in range(150):
        rows = sorted(choice.sample(range(4), choice.randint(1, 2)))
        keys = choice.sample([*block.detector_ids, "unknown"], choice.randint(1, 2))
        post = generate_readings(site.generator, np.add(rows, site.row_count + number // 4), keys)
        del post.values[choice.choice(QUANTITIES)]
        if "speed" in post.values and choice.random() < 0.2:
            post.values["speed"][0, 0] = choice.choice([0, 255])
        assert block.try_add_readings(post, may_defer=True)
        if (deferred := block.deferred) and number % 2:
            deferral_count += 1
            stored = block.read_unscreened_readings(deferred.rows).values
            expected = np.stack([stored[quantity] for quantity in deferred.quantities], 1)
            np.testing.assert_array_equal(deferred.stored, expected)
    assert deferral_count > 30


def test_burst_is_loaded_once_after_its_last_post(site, backend, monkeypatch):
    monkeypatch.setattr(worker_backend, "MAX_BURST_DELAY_S", 60)
    site.loader.load_recent_writes = load = MagicMock(wraps=site.loader.load_recent_writes)
    backend._posting_thread_ids |= set(range(worker_backend.MIN_BURST_POST_COUNT))
    try:
        for keys in PARTITION:
            block = generate_readings(site.generator, [site.row_count], keys)
            backend.apply_operation(StoreReadings(time=START, block=block))
        assert not load.called
    finally:
        backend._posting_thread_ids.clear()
    backend._recent_thread.shutdown()
    assert load.call_count == 1 and site.loader.has_version(site.store.get_version())


def test_endless_burst_is_loaded_too(site, backend, monkeypatch):
    monkeypatch.setattr(worker_backend, "MAX_BURST_DELAY_S", 0.05)
    backend._posting_thread_ids |= set(range(worker_backend.MIN_BURST_POST_COUNT))
    for row in range(site.row_count, site.row_count + 2):
        block = generate_readings(site.generator, [row])
        backend.apply_operation(StoreReadings(time=START, block=block))
        wait_until(lambda: site.loader.has_version(site.store.get_version()))
