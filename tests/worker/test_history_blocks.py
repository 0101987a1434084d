"""A loaded history equals one that is screened from the store at once, whatever came before."""

import errno
import gc
import os
import random
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock, patch

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.history.screening import snapshot
from splitcast.history.site_history import SiteHistory
from splitcast.region.manifest import Link
from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings import appendices
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker import (
    history_block_state,
    history_builder,
    history_file,
    history_loader,
    history_queue,
)
from splitcast.worker.history_file import HISTORY_DIRECTORY
from splitcast.worker.history_loader import HistoryLoader
from splitcast.worker.screening_file import ScreeningFile
from tests.support.readings import START, create_parameters

INTERVAL_S, DAY_ROWS = 150, 576
DETECTOR_IDS = tuple("abcdefghijkl")
PARTITION = tuple("adgj"), tuple("behk"), tuple("cfil")
LINKS = [Link(first, second, 500) for first, second in ("ad", "dg", "ab", "be", "fi")]
QUANTITIES = "flow", "speed", "occupancy"


def generate_readings(generator, rows, detector_ids=DETECTOR_IDS, factor=1):
    shape = len(rows), len(detector_ids)
    flow = factor * generator.poisson(60, shape) * (generator.random(shape) > 0.02)
    flow = np.where(generator.random(shape) < 0.01, 4095, flow)
    values = {"flow": flow, "speed": generator.normal(90, 4, shape), "occupancy": flow / 900}
    is_missing = generator.random(shape) < 0.03
    values = {key: np.float32(np.where(is_missing, np.nan, x)) for key, x in values.items()}
    return ReadingBlock(START + INTERVAL_S * np.array(rows), tuple(detector_ids), values)


class Site:
    def __init__(self, store, target="flow", day_count=3, history_days=7, is_started=True):
        self.store, self.generator = store, np.random.default_rng(0)
        self.parameters = create_parameters(
            interval_s=INTERVAL_S, history_days=history_days, target=target
        )
        self.row_count = day_count * DAY_ROWS
        store.write_block(generate_readings(self.generator, range(self.row_count)), False)
        self.loader = self.start_loader() if is_started else None

    def start_loader(self, partition=PARTITION, previous=None):
        keys = sorted(key for block in partition for key in block)
        reusable = previous.history.blocks if previous else ()
        history = SiteHistory(self.parameters, keys, LINKS, None, partition, reusable)
        if previous:
            previous.load_new_blocks(history)
            previous.history = previous.served_history = history
            return previous
        (loader := HistoryLoader(self.store, history)).update_blocks()
        return loader

    def post_readings(self, rows, detector_ids=DETECTOR_IDS, factor=1):
        block = generate_readings(self.generator, rows, detector_ids, factor)
        self.store.apply_operation(StoreReadings(time=START, block=block))
        self.row_count = max(self.row_count, max(rows) + 1)

    def delete_readings(self, rows, detector_ids):
        times = START + INTERVAL_S * rows.start, START + INTERVAL_S * rows.stop
        operations = ChangePlanner(self.store, 1).plan_deletion(*times, detector_ids)
        run_operations(self.store.apply_operation, operations)

    def follow_store(self):
        self.loader.update_blocks()

    def list_versions(self):
        return [block.version for block in self.loader.history.blocks]

    def list_files(self):
        return sorted(self.store.environment.directory.with_name(HISTORY_DIRECTORY).iterdir())

    def check_history(self, annotations=()):
        times = START + INTERVAL_S * np.arange(self.row_count + 2)
        for block in self.loader.history.blocks:
            expected = History(self.parameters, block.detector_ids, LINKS)
            expected.set_annotations(annotations)
            expected.add_blocks(self.store.read_blocks())
            assert block.is_loaded and block.latest_timestamp == expected.latest_timestamp
            for quantity in QUANTITIES:
                means = (item.read_means(times, quantity) for item in (block, expected))
                np.testing.assert_array_equal(*means)
            for read_values in (History.read_actuals, History.read_hour_means):
                np.testing.assert_array_equal(*(read_values(x, times) for x in (block, expected)))
            flags = [item.get_detector_flags(int(times[-2])) for item in (block, expected)]
            assert flags[0] == flags[1]


@pytest.fixture
def store(tmp_path):
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store:
        yield store


@pytest.fixture
def built_ids(monkeypatch):
    """The ids of each block that this process has built from the store."""
    built = []

    def build_blocks(store, site_ids, blocks, after_span):
        built.extend(block.detector_ids for block in blocks)
        return history_builder.build_blocks(store, site_ids, blocks, after_span)

    for module in (history_loader, history_queue):
        monkeypatch.setattr(module, "build_blocks", build_blocks)
    return built


@pytest.mark.parametrize("seed", range(6))
def test_any_sequence_of_changes_and_restarts_equals_a_rebuild(store, monkeypatch, seed):
    monkeypatch.setattr(appendices, "MIN_CHUNK_BYTES", 0)
    monkeypatch.setattr(history_block_state, "MIN_SAVE_PERIOD_S", 0)
    monkeypatch.setattr(history_queue, "MAX_PENDING_VALUE_COUNT", 2000)
    site, choice = Site(store, QUANTITIES[seed % 3]), random.Random(seed)
    for number in range(48):
        keys = tuple(choice.sample(DETECTOR_IDS, choice.randint(1, 12)))
        length = choice.choice([1, 1, 1, 3, 40, 150])
        first = choice.choice([site.row_count - choice.randint(0, 4), choice.randrange(1700)])
        match choice.choice(["post"] * 6 + ["delete", "undo", "restart", "restart"]):
            case "post":
                site.post_readings(range(first, first + length), keys, choice.choice([1, 1, 0, 12]))
                site.loader.load_recent_writes()
            case "delete":
                site.delete_readings(range(first - 2, first + length), keys)
            case "undo" if changes := store.list_changes():
                change = choice.choice(changes)
                operations = ChangePlanner(store, 1).plan_reversal(change, not change.is_undone)
                run_operations(store.apply_operation, operations)
            case "restart":
                site.loader = site.start_loader()
        if choice.random() < 0.5 or number % 8 == 7:
            site.follow_store()
        if number % 8 == 7:
            site.check_history()


def test_change_costs_only_its_block(store, built_ids):
    site = Site(store)
    for change_readings, expected_ids in [
        (lambda: site.post_readings([site.row_count], "ad"), []),
        (lambda: site.post_readings([5], "g"), []),
        (lambda: site.delete_readings(range(300, 310), ("j",)), [PARTITION[0]]),
    ]:
        built_ids.clear()
        before = site.list_versions()
        change_readings()
        site.follow_store()
        assert site.list_versions()[0] > before[0] and site.list_versions()[1:] == before[1:]
        assert built_ids == expected_ids
    site.check_history()


def test_new_detector_rebuilds_only_its_block(store, built_ids):
    site = Site(store)
    site.post_readings([site.row_count], "amb")
    previous, built_ids[:] = site.loader.history, []
    site.loader = site.start_loader([(*PARTITION[0], "m"), *PARTITION[1:]], site.loader)
    site.follow_store()
    site.loader.discard_prepared_history()
    site.loader.delete_unused_files()
    assert built_ids == [tuple("adgjm")] and len(site.list_files()) == 6
    assert site.loader.history.blocks[1:] == previous.blocks[1:]
    site.check_history()


@pytest.mark.parametrize("target", QUANTITIES)
def test_large_site_changes_its_blocks_without_reading_the_window(
    store, monkeypatch, built_ids, target
):
    site = Site(store, target)
    site.post_readings([9, site.row_count], "m")
    site.follow_store()
    site.post_readings([700], "a")  # which the former block does not have yet
    monkeypatch.setattr(history_queue, "MIN_PARALLEL_READING_COUNT", 0)
    built_ids.clear()
    site.loader = site.start_loader([tuple("abdg"), tuple("ehk"), PARTITION[2]], site.loader)
    site.follow_store()
    site.check_history()
    site.loader = site.start_loader([tuple("abdg"), tuple("ehkm"), PARTITION[2]], site.loader)
    assert built_ids == [] and all(block.is_loaded for block in site.loader.history.blocks)
    start_builders, child_blocks = history_builder.BuilderProcesses, []
    monkeypatch.setattr(
        history_queue,
        "BuilderProcesses",
        lambda *x: child_blocks.extend(x[2]) or start_builders(*x),
    )
    site.follow_store()
    assert built_ids == [] and [block.detector_ids for block in child_blocks] == [tuple("ehkm")]
    site.check_history()


def test_large_site_serves_before_it_screens_old_changes(store, monkeypatch, built_ids):
    site = Site(store)
    site.post_readings([9, site.row_count], "ab")
    monkeypatch.setattr(history_queue, "MIN_PARALLEL_READING_COUNT", 0)
    built_ids.clear()
    for _ in range(2):  # the first start ends after a save, and before any screening
        history = SiteHistory(site.parameters, DETECTOR_IDS, LINKS[:-1], None, PARTITION)
        site.loader = HistoryLoader(store, history)
        with monkeypatch.context() as patch:
            patch.delattr(History, "add_old_blocks")
            site.loader.load_first_blocks()
        assert all(block.is_loaded for block in history.blocks)
        assert history.latest_timestamp == START + INTERVAL_S * (site.row_count - 1)
        site.loader.queue._save_block(history.blocks[0])
    site.follow_store()
    history.set_links(LINKS)
    assert built_ids == []
    site.check_history()


def test_replaced_block_is_freed_without_the_garbage_collector(store):
    site = Site(store)
    gc.collect()
    gc.freeze()  # as a worker does
    try:
        readings = weakref.ref(site.loader.history.blocks[0]._readings)
        site.loader = site.start_loader([("a", "d", "g"), *PARTITION[1:]], site.loader)
        assert readings() is None
    finally:
        gc.unfreeze()


def test_live_reading_is_added_while_its_block_screens_a_correction(store):
    site = Site(store)
    block, correction = site.loader.history.blocks[0], generate_readings(site.generator, [9], "a")
    store.apply_operation(StoreReadings(time=START, block=correction))

    def post_during_screening():
        yield correction
        site.post_readings([site.row_count])
        assert site.loader.load_recent_writes()
        assert block.latest_timestamp == START + INTERVAL_S * (site.row_count - 1)

    block.add_old_blocks(post_during_screening())
    site.check_history()


def test_correction_that_is_taken_back_during_its_screening_leaves_no_trace(store, monkeypatch):
    site = Site(store)
    block, original = site.loader.history.blocks[0], next(store.read_blocks(end=START + 3600))
    add_old_blocks = block.add_old_blocks

    def post_and_add(items):
        monkeypatch.setattr(block, "add_old_blocks", add_old_blocks)
        store.apply_operation(StoreReadings(time=START, block=original))
        site.post_readings(range(site.row_count, site.row_count + 50))
        with ThreadPoolExecutor(1) as executor:
            executor.submit(site.loader.load_changes).result(timeout=60)
        assert block.latest_timestamp == START + INTERVAL_S * (site.row_count - 1)
        add_old_blocks(items)

    monkeypatch.setattr(block, "add_old_blocks", post_and_add)
    site.post_readings([9], "a")
    site.follow_store()
    site.check_history()


def test_pending_post_does_not_outlast_a_later_one_of_its_newest_reading(store, monkeypatch):
    site = Site(store)
    block = site.loader.history.blocks[0]
    add_old_blocks = block.add_old_blocks

    def post_and_add(items):
        site.post_readings([site.row_count - 1], "adg")
        assert site.loader.load_recent_writes()
        add_old_blocks(items)

    monkeypatch.setattr(block, "add_old_blocks", post_and_add)
    site.post_readings([9, site.row_count - 1], "adg")
    site.loader.load_changes()
    site.follow_store()
    site.check_history()


@pytest.mark.parametrize("suffix", [".data", ".index"])
@pytest.mark.parametrize("damage", ["none", "flip", "truncate", "delete", "older"])
def test_restart_rebuilds_only_a_block_with_a_damaged_file(store, built_ids, suffix, damage):
    site = Site(store)
    path = next(item for item in site.list_files() if item.suffix == suffix)
    older = path.read_bytes()
    site.post_readings([7, 8])  # a correction is saved at once
    site.follow_store()
    site.post_readings([site.row_count])
    content = path.read_bytes()
    path.unlink()
    flipped = content[:20_000] + bytes([content[20_000] ^ 1]) + content[20_001:]
    contents = {"none": content, "flip": flipped, "truncate": content[:9000], "older": older}
    if damage in contents:
        path.write_bytes(contents[damage])
    built_ids.clear()
    site.loader = site.start_loader()
    assert len(built_ids) == (damage != "none")
    site.check_history()


def test_restart_rebuilds_a_block_whose_file_has_an_unreadable_page(store, built_ids, monkeypatch):
    site, preadv = Site(store), os.preadv
    inode = site.list_files()[0].stat().st_ino

    def read_or_fail(descriptor, buffers, offset):
        if os.fstat(descriptor).st_ino == inode and not built_ids:
            raise OSError(errno.EIO, "Input/output error")
        return preadv(descriptor, buffers, offset)

    monkeypatch.setattr(os, "preadv", read_or_fail)
    built_ids.clear()
    site.loader = site.start_loader()
    assert len(built_ids) == 1
    site.check_history()


def test_files_of_another_store_with_the_same_versions_are_not_used(tmp_path):
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store:
        Site(store)
    (tmp_path / "readings").rename(tmp_path / "former")
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store:
        store.write_block(generate_readings(np.random.default_rng(1), range(3 * DAY_ROWS)), False)
        site = Site(store, day_count=0)
        site.row_count = 3 * DAY_ROWS
        site.check_history()


def test_block_without_a_large_array_is_saved_and_loaded(tmp_path, built_ids):
    parameters = create_parameters(interval_s=900, history_days=7)
    with closing(ReadingStore(tmp_path, 900)) as store:
        flows = {"flow": np.full((1, 1), 5, np.float32)}
        store.write_block(ReadingBlock(np.array([START]), ("a",), flows), False)
        for _ in range(2):
            loader = HistoryLoader(store, SiteHistory(parameters, ["a"]))
            loader.load_first_blocks()
            assert loader.history.read_actuals(np.array([START + 900])).tolist() == [[5]]
    assert built_ids == [("a",)]


def test_history_stays_in_memory_if_its_files_cannot_be_written(store, tmp_path):
    (tmp_path / HISTORY_DIRECTORY).write_bytes(b"")
    site = Site(store)
    site.post_readings([7])
    site.follow_store()
    site.check_history()


@pytest.mark.parametrize("can_write", [True, False])
def test_large_site_is_built_by_child_processes(store, tmp_path, monkeypatch, built_ids, can_write):
    monkeypatch.setattr(history_queue, "MIN_PARALLEL_READING_COUNT", 0)
    if not can_write:
        (tmp_path / HISTORY_DIRECTORY).write_bytes(b"")
    site = Site(store, is_started=False)
    history = SiteHistory(site.parameters, DETECTOR_IDS, LINKS, None, PARTITION)
    site.loader = HistoryLoader(store, history)
    site.loader.load_first_blocks()  # a wait would look like a hung worker
    assert not any(block.is_loaded for block in history.blocks)
    site.follow_store()
    site.check_history()
    assert built_ids == ([] if can_write else list(PARTITION))


def test_expired_readings_still_mask_a_detector_that_moves_to_another_block(store, tmp_path):
    site = Site(store, day_count=2, history_days=2)
    for day in range(2, 8):
        rows = range(day * DAY_ROWS, (day + 1) * DAY_ROWS)
        site.post_readings(rows, "ae", factor=40 if day > 2 else 1)
        site.post_readings(rows, "bcdfghijkl")
        site.follow_store()
    ScreeningFile(tmp_path, store).save_if_changed(site.loader.history)
    history = site.start_loader([tuple("abcdgj"), tuple("efhikl")]).history
    origin = START + INTERVAL_S * site.row_count
    assert history.get_detector_flags(origin)["implausible"] == ["a", "e"]
    (tmp_path / "screening.msgpack").unlink()
    history = site.start_loader([tuple("abcdg"), tuple("efhijkl")]).history
    assert "implausible" not in history.get_detector_flags(origin)


def test_saved_blocks_outlast_a_power_loss(store, monkeypatch, built_ids):
    flushed_contents, fsync = {}, os.fsync

    def record_flush(descriptor):
        if (path := Path(f"/proc/self/fd/{descriptor}").resolve()).is_file():
            flushed_contents[path] = path.read_bytes()
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", record_flush)
    site = Site(store)
    site.post_readings([5], "a")  # its block is saved again
    site.follow_store()
    site.loader = None
    for path in site.list_files():
        path.unlink()
        path.write_bytes(flushed_contents.get(path, b""))
    built_ids.clear()
    site.loader = site.start_loader()
    site.check_history()
    assert built_ids == []


def run_after_builders(monkeypatch, function):
    close = history_builder.BuilderProcesses.close
    monkeypatch.setattr(history_builder.BuilderProcesses, "close", lambda x: (close(x), function()))


@pytest.mark.parametrize("change", ["post", "earlier deletion", "later deletion"])
def test_change_of_the_store_during_a_change_of_the_blocks_is_kept(store, monkeypatch, change):
    site = Site(store)
    rows = range(site.row_count - 3, site.row_count - 1)
    if change == "earlier deletion":
        site.delete_readings(rows, ("b",))

    def change_store():
        if change == "post":
            site.post_readings([site.row_count - 1, site.row_count], "ab")
        elif change == "later deletion":
            site.delete_readings(rows, ("b",))

    monkeypatch.setattr(history_queue, "MIN_PARALLEL_READING_COUNT", 0)
    run_after_builders(monkeypatch, change_store)
    with patch.object(store, "read_chunk_part", wraps=store.read_chunk_part) as read_chunk_part:
        site.loader = site.start_loader([tuple("abdg"), tuple("ehjk"), PARTITION[2]], site.loader)
    if change == "post":
        assert read_chunk_part.call_count <= 3  # of the last hour
    site.follow_store()
    site.check_history()


@pytest.mark.parametrize("seed", range(4))
def test_prepared_history_has_every_post_and_adds_none_to_a_shared_block_again(store, seed):
    site, choice = Site(store), random.Random(seed)
    loader, partition = site.loader, [tuple("abdg"), tuple("ehjk"), PARTITION[2]]
    prepared = SiteHistory(
        site.parameters, DETECTOR_IDS, LINKS, None, partition, loader.history.blocks
    )
    loader.load_new_blocks(prepared)
    for _ in range(6):
        row = choice.choice([site.row_count, site.row_count - 1, choice.randrange(1700)])
        site.post_readings([row], choice.sample(DETECTOR_IDS, 6))
        choice.choice([loader.load_recent_writes, loader.load_changes, site.follow_store])()
    loader.load_changes()
    version = (shared := prepared.blocks[2]).version + shared.deferral_count
    site.post_readings([site.row_count])
    assert loader.load_recent_writes() and shared.version + shared.deferral_count == version + 1
    loader.history = loader.served_history = prepared
    for block in prepared.blocks:
        block.screen_deferred_readings()
    site.follow_store()
    site.check_history()


@pytest.mark.parametrize("is_after_adoption", [False, True])
def test_import_during_a_change_of_the_blocks_delays_no_post(store, monkeypatch, is_after_adoption):
    """A post needs the loader's lock, so no chunk of the import may be read under it."""
    site, read_chunk_part, lock_states = Site(store), store.read_chunk_part, []

    def import_readings():
        with patch.object(store, "_keep_write"):  # as for a write of another process
            store.write_block(generate_readings(site.generator, range(100, 400)), False)

    def record_lock_state(*arguments):
        lock_states.append(site.loader.lock._is_owned())
        return read_chunk_part(*arguments)

    monkeypatch.setattr(history_queue, "MIN_PARALLEL_READING_COUNT", 0)
    run_after_builders(monkeypatch, lambda: is_after_adoption or import_readings())
    monkeypatch.setattr(store, "read_chunk_part", record_lock_state)
    site.loader = site.start_loader([tuple("abdg"), tuple("ehjk"), PARTITION[2]], site.loader)
    if is_after_adoption:
        import_readings()
    site.follow_store()
    assert lock_states and not any(lock_states)
    site.check_history()


def test_large_site_starts_its_builders_before_its_engine(store, monkeypatch, built_ids):
    site, partition = (
        Site(store, is_started=False),
        [tuple(x) for x in ["ab", "cd", "ef", "gh", "ijkl"]],
    )
    monkeypatch.setattr(history_queue, "MIN_PARALLEL_READING_COUNT", 0)
    for has_files in (False, True):
        history = SiteHistory(site.parameters, DETECTOR_IDS, LINKS, None, partition)
        site.loader = HistoryLoader(store, history)
        site.loader.start_reading_files()
        assert {site.loader.states[x].is_building for x in history.blocks} == {not has_files}
        site.loader.load_first_blocks()
        site.follow_store()
        site.check_history()
    assert built_ids == []


@pytest.mark.parametrize("page_count", [1, 3, 500])
def test_damage_of_any_extent_invalidates_the_file(store, monkeypatch, page_count):
    monkeypatch.setattr(history_file, "VERIFIED_SIZE", page_count * history_file.PAGE_SIZE)
    loader = Site(store, day_count=6).loader
    file = loader.states[block := loader.history.blocks[0]].file
    _, data_file, index = file.verify_files(block)
    descriptor, extents = data_file.fileno(), [*index.ring_extents, *index.other_extents]
    assert index.other_extents
    for start, size, _ in extents:
        for offset in (start, start + size // 2, start + size - 1):
            byte = os.pread(descriptor, 1, offset)
            os.pwrite(descriptor, bytes([byte[0] ^ 1]), offset)
            assert file.verify_files(block) is None
            os.pwrite(descriptor, byte, offset)
    assert file.verify_files(block)
    data_file.truncate(max(start + size for start, size, _ in extents) - 1)
    assert file.verify_files(block) is None


def test_loaded_block_decodes_an_old_checkpoint_only_for_a_correction(store):
    site = Site(store, day_count=6)
    expected = site.loader.history.blocks[0].export_snapshot(includes_saved=True)
    with patch.object(snapshot, "_decode_array", wraps=snapshot._decode_array) as decode_array:
        site.loader = site.start_loader()
        site.post_readings([site.row_count], "b")
        site.follow_store()
        assert not decode_array.called
        site.post_readings([2 * DAY_ROWS + 9], "b", factor=12)
        site.follow_store()
        assert decode_array.called
    assert site.loader.history.blocks[0].export_snapshot(includes_saved=True) == expected
    site.check_history()


@pytest.mark.parametrize(
    ("ready_count", "process_count", "expected_count"), [(1, 2, 0), (2, 2, 2), (1, 1, 1), (3, 8, 3)]
)
def test_built_blocks_are_adopted_together(store, ready_count, process_count, expected_count):
    loader = Site(store).loader
    blocks, builders = [*loader.history.blocks], Mock(count_processes=lambda: process_count)
    loader.queue._start_builds(blocks)
    loader.queue._builders[builders] = blocks.copy()
    for block in blocks[:ready_count]:
        loader.states[block].file.save_readings(block, {})
        os.utime(loader.states[block].file.index_path, (0, 0))
    list(loader.queue._adopt_built_files(builders))
    assert sum(not loader.states[block].is_building for block in blocks) == expected_count
