"""No confirmed change waits for the screening of the past, and the result is always the same."""

import os
import random
import signal
import threading
import time
from contextlib import ExitStack, closing, contextmanager
from datetime import UTC, datetime
from unittest.mock import Mock, patch

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.settings.annotations import Annotation
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker import (
    history_block_state,
    history_builder,
    history_follower,
    history_loader,
    history_queue,
)
from splitcast.worker.history_loader import HistoryLoader
from splitcast.worker.screening_file import ScreeningFile
from tests.support.cluster import wait_until
from tests.support.readings import START
from tests.worker.test_history_blocks import (
    DAY_ROWS,
    DETECTOR_IDS,
    INTERVAL_S,
    LINKS,
    PARTITION,
    QUANTITIES,
    Site,
    generate_readings,
)

MANY_BLOCKS = tuple(zip(DETECTOR_IDS[:6], DETECTOR_IDS[6:], strict=True))


@pytest.fixture
def store(tmp_path):
    with closing(ReadingStore(tmp_path, INTERVAL_S)) as store:
        yield store


def get_time(row):
    return START + INTERVAL_S * row


def create_annotation(kind, detector_ids, rows):
    start, end = (datetime.fromtimestamp(get_time(x), UTC) for x in (rows.start, rows.stop))
    return Annotation(id=f"{kind}{rows}", kind=kind, detectors=detector_ids, start=start, end=end)


def import_readings(site, rows, detector_ids=DETECTOR_IDS):
    with patch.object(site.store, "_keep_write"):  # as for a write of another process
        site.store.write_block(generate_readings(site.generator, rows, detector_ids), False)
    site.row_count = max(site.row_count, rows.stop)


@contextmanager
def run_background_threads(loader):
    """Like those of a worker. A failure of one fails the test."""
    is_stopped, errors = threading.Event(), []

    def repeat_call(function):
        try:
            while not is_stopped.wait(0.002):
                function()
        except Exception as error:
            errors.append(error)

    functions = loader.load_changes, loader.queue.run_pieces, loader.screen_pending_contexts
    threads = [threading.Thread(target=repeat_call, args=(x,)) for x in functions]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        for thread in threads:
            thread.join()
    assert not errors


@pytest.mark.parametrize("seed", range(4))
def test_concurrent_changes_give_the_history_of_a_fresh_copy(store, monkeypatch, seed):
    monkeypatch.setattr(history_block_state, "SAVE_PERIOD_S", 4 * INTERVAL_S)
    monkeypatch.setattr(history_block_state, "MIN_SAVE_PERIOD_S", 0)
    monkeypatch.setattr(history_queue, "MAX_PENDING_VALUE_COUNT", 5000)
    monkeypatch.setattr(history_queue, "PAUSE_FACTOR", 0)
    site, choice = Site(store, QUANTITIES[seed % 3], is_started=False), random.Random(seed)
    partitions, annotations = [PARTITION, MANY_BLOCKS, (*MANY_BLOCKS[:4], tuple("efkl"))], []
    for _ in range(3):
        for path in site.list_files() if site.loader else ():
            if choice.random() < 0.2:
                path.unlink()
        site.loader = loader = site.start_loader(choice.choice(partitions))
        loader.declare_annotations(annotations)
        with run_background_threads(loader):
            for _ in range(25):
                keys = tuple(choice.sample(DETECTOR_IDS, choice.randint(1, 12)))
                first = site.row_count - choice.choice([0, 0, 1, 5, 9, 60, 700, 1500])
                rows = range(first, first + choice.choice([1, 1, 3, 12, 80]))
                match choice.choice(["post"] * 5 + ["import", "delete", "undo", "plan", "blocks"]):
                    case "post":
                        site.post_readings(rows, keys, choice.choice([1, 1, 0, 12]))
                        loader.load_recent_writes()
                    case "import":
                        import_readings(site, rows, keys)
                    case "delete":
                        site.delete_readings(range(rows.start - 2, rows.stop), keys)
                    case "undo" if changes := store.list_changes():
                        change, planner = choice.choice(changes), ChangePlanner(store, 1)
                        operations = planner.plan_reversal(change, not change.is_undone)
                        run_operations(store.apply_operation, operations)
                    case "plan":
                        kind = choice.choice(["closure", "event"])
                        annotations = [*annotations[-2:], create_annotation(kind, keys[:2], rows)]
                        loader.declare_annotations(annotations)
                    case "blocks":
                        site.start_loader(choice.choice(partitions), loader)
                time.sleep(choice.choice([0, 0, 0.02]))
        site.follow_store()
        for block in loader.history.blocks:
            block.screen_deferred_readings()
        site.check_history(annotations)


def test_deletion_takes_effect_during_an_endless_backfill(store):
    site = Site(store)
    block, times = site.loader.history.blocks[0], np.array([get_time(1000)])
    assert block.read_actuals(times, "a") >= 0
    site.post_readings([5])
    site.loader.load_changes()
    deleted, piece_counts = [], []

    def post_correction():
        piece_counts.append(1)
        assert len(piece_counts) < 500
        if len(piece_counts) == 3:
            site.delete_readings(range(990, 1010), ("a",))
        if not deleted and np.isnan(block.read_actuals(times, "a")).all():
            deleted.append(True)
        if not deleted:
            site.post_readings([5 + len(piece_counts) % 100])
        site.loader.load_changes()

    site.loader.queue.run_pieces(post_correction)
    assert deleted
    site.check_history()


def test_live_readings_do_not_wait_for_a_correction_in_their_post(store):
    site = Site(store)
    site.post_readings([9, site.row_count])
    assert site.loader.load_recent_writes()
    history, newest = site.loader.history, get_time(site.row_count - 1)
    assert {x.latest_timestamp for x in history.blocks} == {history.complete_timestamp} == {newest}
    assert site.loader.count_waiting_detectors() == len(DETECTOR_IDS)
    site.follow_store()
    assert site.loader.count_waiting_detectors() == 0
    site.check_history()


@pytest.mark.parametrize("is_posted", [True, False])
@pytest.mark.parametrize("row_count", [200, 2 * DAY_ROWS])
def test_complete_timestamp_waits_until_every_block_has_a_backlog(store, is_posted, row_count):
    site = Site(store)
    history, rows = site.loader.history, range(site.row_count, site.row_count + row_count)
    site.post_readings(rows) if is_posted else import_readings(site, rows)
    timestamps = [history.complete_timestamp]

    def check_timestamp():
        timestamps.append(history.complete_timestamp)
        assert timestamps[-2] <= timestamps[-1] <= min(x.latest_timestamp for x in history.blocks)

    site.loader.load_changes()
    site.loader.queue.run_pieces(check_timestamp)
    assert history.complete_timestamp == get_time(rows[-1])
    site.check_history()


@pytest.mark.parametrize("is_posted", [True, False])
def test_live_post_does_not_move_the_complete_timestamp_past_a_queued_backlog(store, is_posted):
    site = Site(store)
    history, before = site.loader.history, site.loader.history.complete_timestamp
    rows = range(site.row_count, site.row_count + 200)
    site.post_readings(rows) if is_posted else import_readings(site, rows)
    site.loader.load_recent_writes()
    site.post_readings([site.row_count])
    for load in (site.loader.load_recent_writes, site.loader.load_changes):
        load()
        assert history.complete_timestamp == before
    site.follow_store()
    assert history.complete_timestamp == get_time(site.row_count - 1)


def test_only_a_recent_annotation_is_screened_by_the_thread_that_declares_it(store):
    site = Site(store)
    loader, row = site.loader, site.row_count
    closure = create_annotation("closure", ("a",), range(row - 1, row + 50))
    annotations = [create_annotation("event", DETECTOR_IDS, range(100, 130)), closure]
    with patch.object(History, "_update_copy", side_effect=AssertionError):
        loader.declare_annotations(annotations)
    assert loader.history.get_detector_flags(get_time(row))["closed"] == ["a"]
    site.follow_store()
    site.check_history(annotations)


def test_closure_applies_while_its_block_screens_a_correction_and_outlasts_that(store):
    site = Site(store)
    block, row = site.loader.history.blocks[0], site.row_count
    annotations = [create_annotation("closure", ("a",), range(row - 1, row + 50))]

    def declare_during_screening():
        yield from ()
        thread = threading.Thread(target=site.loader.declare_annotations, args=(annotations,))
        thread.start()
        thread.join(30)
        assert block.get_detector_flags(get_time(row))["closed"] == ["a"]

    block.add_old_blocks(declare_during_screening())
    site.check_history(annotations)


def test_start_loads_every_file_after_a_long_import_for_one_detector(store, monkeypatch):
    site = Site(store, day_count=6)
    import_readings(site, range(site.row_count), "a")
    monkeypatch.setattr(history_queue, "MIN_PARALLEL_READING_COUNT", 0)
    history = SiteHistory(site.parameters, DETECTOR_IDS, LINKS, None, PARTITION)
    site.loader = HistoryLoader(store, history)
    with patch.object(History, "_update_copy", side_effect=AssertionError):
        site.loader.load_first_blocks()
    assert all(block.is_loaded for block in history.blocks)
    site.follow_store()
    site.check_history()


def damage_files(site, changes_mtime=False):
    for path in site.list_files():
        if path.suffix == ".data":
            status = path.stat()
            with path.open("r+b") as file:
                file.write(bytes(status.st_size // 2))
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns + changes_mtime * 10**9))


@pytest.fixture
def mapped_site(store, monkeypatch):
    """Its files are mapped, like those of a large site."""
    monkeypatch.setattr(history_follower, "MAX_COPIED_BLOCK_COUNT", 0)
    for name in ("MIN_VERIFICATION_PAUSE_S", "VERIFICATION_PAUSE_FACTOR"):
        monkeypatch.setattr(history_queue, name, 0)
    monkeypatch.setattr(history_queue, "VERIFICATION_TURN_S", 60)
    return Site(store)


@pytest.mark.parametrize("event", ["save", "write", "none"])
def test_damage_to_a_mapped_file_gets_no_checksum(mapped_site, event):
    damage_files(mapped_site, event == "write")
    for block in mapped_site.loader.history.blocks if event == "save" else ():
        mapped_site.loader.queue._save_block(block)
    mapped_site.follow_store()
    mapped_site.check_history()


def test_damaged_block_is_flagged_until_it_is_built_again(mapped_site):
    history, origin = mapped_site.loader.history, get_time(mapped_site.row_count)
    damage_files(mapped_site)
    version = history.version
    list(mapped_site.loader.queue._verify_mapped_files())
    assert history.version > version
    assert history.get_detector_flags(origin)["warming_up"] == [*DETECTOR_IDS]
    mapped_site.follow_store()
    assert "warming_up" not in history.get_detector_flags(origin)


def test_no_block_is_derived_from_a_damaged_one(mapped_site):
    damage_files(mapped_site)
    loader = mapped_site.loader
    list(loader.queue._verify_mapped_files())
    loader.queue._start_builds(loader.history.blocks)
    partition = [(*PARTITION[0], "m"), *PARTITION[1:]]
    history = SiteHistory(mapped_site.parameters, [*DETECTOR_IDS, "m"], LINKS, None, partition)
    loader.add_history(history)
    assert loader._derive_candidates(history, [history.blocks[0]]) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WK15: a read verifies no checksum")
def test_damage_to_a_mapped_file_is_not_read_before_its_verification(mapped_site):
    damage_files(mapped_site)
    mapped_site.check_history()


@pytest.mark.parametrize("is_restarted", [False, True])
def test_damage_to_the_files_of_a_small_site_changes_no_reading(store, monkeypatch, is_restarted):
    site = Site(store)
    if is_restarted:
        site.loader = site.start_loader()
    damage_files(site)
    site.check_history()
    monkeypatch.setattr(history_queue, "build_blocks", Mock(side_effect=AssertionError))
    for block in site.loader.history.blocks:
        site.loader.queue._save_block(block)
    history = SiteHistory(site.parameters, DETECTOR_IDS, LINKS, None, PARTITION)
    site.loader = HistoryLoader(store, history)
    site.loader.load_first_blocks()
    site.check_history()


def test_stopped_builder_is_replaced(store, monkeypatch):
    monkeypatch.setattr(history_queue, "MIN_PARALLEL_READING_COUNT", 0)
    monkeypatch.setattr(history_builder, "STALL_TIMEOUT_S", 1.0)
    spawn_builder = history_builder._spawn_builder

    def spawn_and_stop(*arguments):
        os.kill(pid := spawn_builder(*arguments), signal.SIGSTOP)
        return pid

    monkeypatch.setattr(history_builder, "_spawn_builder", spawn_and_stop)
    site = Site(store, is_started=False)
    history = SiteHistory(site.parameters, DETECTOR_IDS, LINKS, None, PARTITION)
    site.loader = HistoryLoader(store, history)
    with run_background_threads(site.loader):
        wait_until(lambda: all(block.is_loaded for block in history.blocks))
    site.check_history()


@pytest.mark.parametrize(
    ("has_live_feed", "is_restarted"),
    [(False, False), (True, False), (True, True)],
)
def test_undo_that_is_followed_in_parts_keeps_a_lasting_fault_masked(
    store, has_live_feed, is_restarted
):
    site = Site(store, day_count=3, history_days=2)
    for rows in (range(day * DAY_ROWS, (day + 1) * DAY_ROWS) for day in range(3, 9)):
        site.post_readings(rows, "a", factor=40)
        site.post_readings(rows, DETECTOR_IDS[1:])
        site.follow_store()
    ScreeningFile(site.loader.state_directory, store).save_if_changed(site.loader.history)
    site.delete_readings(range(site.row_count), None)
    site.follow_store()
    store.get_transaction_span_s = lambda _: 18 * store.chunk_span_s
    change = next(item for item in reversed(store.list_changes()))

    def apply_and_follow(operation):
        result = store.apply_operation(operation)
        if (site.loader.history.latest_timestamp or 0) == 0:
            site.follow_store()
            site.loader = site.start_loader() if is_restarted else site.loader
        if has_live_feed:
            site.post_readings([site.row_count], "a", factor=40)
            site.post_readings([site.row_count - 1], DETECTOR_IDS[1:])
            site.follow_store()
        return result

    run_operations(apply_and_follow, ChangePlanner(store, 1).plan_reversal(change, True))
    assert has_live_feed or site.loader.history.latest_timestamp < get_time(4 * DAY_ROWS)
    assert has_live_feed or not site.loader.has_lasting_screening()
    site.follow_store()
    assert site.loader.history.get_detector_flags(get_time(site.row_count))["implausible"] == ["a"]


def test_rebuilt_block_has_the_hour_means_of_a_running_one_at_the_start_of_its_window(store):
    site = Site(store, day_count=4, history_days=2)
    for _ in range(30):
        site.post_readings([site.row_count])
        site.follow_store()
    running = site.loader.history.blocks[0]
    ScreeningFile(site.loader.state_directory, store).save_if_changed(site.loader.history)
    for path in site.list_files():
        path.unlink()
    rebuilt, times = site.start_loader().history.blocks[0], get_time(np.arange(site.row_count))
    np.testing.assert_array_equal(*(x.read_hour_means(times) for x in (running, rebuilt)))


def test_query_waits_only_for_a_queued_change_of_its_own_block_and_times(store):
    site = Site(store)
    site.post_readings([500], "a")
    site.loader.load_changes()
    (block, other, _), times = site.loader.history.blocks, range(get_time(490), get_time(510))
    assert not site.loader.wait_for_block(block, times, 0)
    assert site.loader.wait_for_block(other, times, 0)
    assert site.loader.wait_for_block(block, range(get_time(900), get_time(910)), 0)
    with run_background_threads(site.loader):
        assert site.loader.wait_for_block(block, times, 60)


def test_exclusion_that_is_declared_during_a_build_takes_effect(store, monkeypatch):
    site, build_blocks = Site(store), history_queue.build_blocks
    annotations = [create_annotation("unknown_period", ("a",), range(300, 400))]

    def build_and_declare(*arguments):
        for result in build_blocks(*arguments):
            site.loader.declare_annotations(annotations)
            yield result

    monkeypatch.setattr(history_queue, "build_blocks", build_and_declare)
    site.delete_readings(range(900, 910), ("a",))
    site.follow_store()
    site.check_history(annotations)


def test_other_blocks_get_their_readings_back_when_a_misdated_one_is_deleted(store):
    site = Site(store)
    row_count, row = site.row_count, 20 * DAY_ROWS
    site.post_readings([row], "a")
    site.follow_store()
    assert site.loader.history.blocks[1].latest_timestamp is None
    assert len(site.list_files()) == 2
    site.delete_readings(range(row, row + 1), None)
    site.row_count = row_count
    site.follow_store()
    site.post_readings([row_count])
    site.follow_store()
    assert site.loader.has_lasting_screening()
    site.check_history()


def test_post_does_not_wait_for_a_build_that_waits_for_the_copy_of_its_block(store):
    site = Site(store)
    block = site.loader.history.blocks[0]
    site.delete_readings(range(900, 910), ("a",))
    with ExitStack() as stack:
        block.copy_lock.acquire()  # as during the screening of an old annotation
        stack.enter_context(run_background_threads(site.loader))
        stack.callback(block.copy_lock.release)
        wait_until(lambda: site.loader.states[block].is_building)
        for _ in range(10):
            time.sleep(0.1)
            site.post_readings([site.row_count])
            wait_until(site.loader.load_recent_writes, 20)
    site.follow_store()
    site.check_history()


@pytest.mark.parametrize("target", ["history_queue.build_blocks", "history_file._write_array"])
def test_restart_during_a_build_loads_the_previous_file(store, monkeypatch, target):
    site = Site(store)
    site.delete_readings(range(900, 910), ("a",))
    with monkeypatch.context() as patches:
        patches.setattr(f"splitcast.worker.{target}", Mock(side_effect=SystemExit))
        with pytest.raises(SystemExit):
            site.follow_store()
    monkeypatch.setattr(history_queue, "MIN_PARALLEL_READING_COUNT", 0)
    history = SiteHistory(site.parameters, DETECTOR_IDS, LINKS, None, PARTITION)
    site.loader = HistoryLoader(store, history)
    site.loader.load_first_blocks()
    assert all(block.is_loaded for block in history.blocks)
    site.follow_store()
    site.check_history()


def test_block_that_becomes_outdated_while_the_queue_pauses_is_skipped(store, monkeypatch):
    site = Site(store, is_started=False)
    site.loader, deletions = site.start_loader(MANY_BLOCKS), []

    def delete_live_readings():
        if not deletions:
            deletions.append(rows := range(site.row_count - 2, site.row_count - 1))
            site.delete_readings(rows, None)
            site.loader.load_changes()

    monkeypatch.setattr(history_queue, "yield_to_foreground", delete_live_readings)
    site.post_readings([site.row_count - 100])
    site.follow_store()
    assert deletions
    site.check_history()


def start_without_builders(site, monkeypatch, partition):
    """Start like a large site whose builders have not finished yet."""
    detector_ids = sorted(key for block in partition for key in block)
    history = SiteHistory(site.parameters, detector_ids, LINKS, None, partition)
    with monkeypatch.context() as patches:
        patches.setattr(history_queue, "MIN_PARALLEL_READING_COUNT", 0)
        patches.setattr(history_builder, "_spawn_builder", Mock(side_effect=OSError))
        patches.setattr(history_queue.BuilderProcesses, "poll_processes", lambda _: True)
        site.loader = HistoryLoader(site.store, history)
        site.loader.load_first_blocks()
    return history


@pytest.mark.parametrize(
    "partition",
    [[(*PARTITION[0], "m"), *PARTITION[1:]], [tuple("adgjb"), tuple("eh"), PARTITION[2]]],
)
def test_start_after_a_change_of_detectors_has_the_others_of_their_block(
    store, monkeypatch, partition
):
    site = Site(store)
    site.post_readings(range(site.row_count - 100, site.row_count + 3))  # which no file has
    for _ in range(2):
        history = start_without_builders(site, monkeypatch, partition)
        assert history.get_block("a").is_loaded
        site.check_history()
    import_readings(site, range(600), "m")
    site.follow_store()
    site.check_history()


@pytest.mark.parametrize(("min_hub_count", "is_derived"), [(30_000, False), (20_000, True)])
def test_start_derives_few_readings_unless_a_build_is_slow(
    store, monkeypatch, min_hub_count, is_derived
):
    site = Site(store)  # it has about 20,700 readings, of which the changed blocks have 13,800
    monkeypatch.setattr(history_loader, "MAX_FIRST_DERIVED_READING_COUNT", 10_000)
    monkeypatch.setattr(history_loader, "MIN_HUB_READING_COUNT", min_hub_count)
    partition = [tuple("adgjb"), tuple("ehk"), PARTITION[2]]
    history = start_without_builders(site, monkeypatch, partition)
    assert [block.is_loaded for block in history.blocks] == [is_derived, is_derived, True]


def test_start_derives_no_block_from_a_damaged_file(store, monkeypatch):
    damage_files(site := Site(store))
    history = start_without_builders(site, monkeypatch, [(*PARTITION[0], "m"), *PARTITION[1:]])
    assert not history.get_block("a").is_loaded


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WK8: no file of other code is used")
def test_start_after_an_upgrade_has_every_block(store, monkeypatch):
    site = Site(store)
    monkeypatch.setattr("splitcast.worker.history_file.compute_code_digest", lambda: bytes(16))
    assert all(x.is_loaded for x in start_without_builders(site, monkeypatch, PARTITION).blocks)


def test_late_reading_does_not_wait_for_a_backfill_of_the_other_blocks(store):
    site = Site(store, is_started=False)
    site.loader = site.start_loader(MANY_BLOCKS)
    site.post_readings(range(site.row_count - 200, site.row_count - 100), DETECTOR_IDS[:5])
    site.post_readings([site.row_count - 8], DETECTOR_IDS[5:6])  # 20 minutes late
    site.loader.load_changes()
    versions = site.list_versions()
    list(site.loader.queue._compare_chunks(is_near=True))
    next(site.loader.queue._screen_ready_blocks(is_near=True))
    assert site.list_versions()[5] > versions[5]


@pytest.mark.parametrize("is_in_compared_chunk", [False, True])
def test_late_reading_interrupts_a_comparison_of_other_chunks(
    store, monkeypatch, is_in_compared_chunk
):
    site = Site(store, is_started=False)
    site.loader, late_row = site.start_loader(MANY_BLOCKS), site.row_count - 8
    stop = late_row + 1 if is_in_compared_chunk else late_row - 100
    site.post_readings(range(stop - 30, stop))
    site.loader.load_changes()
    versions, seen_versions = site.list_versions(), []

    def post_after_first_block(items):
        for index, item in enumerate(items):
            if len(items) > 1 and index == 1 and not seen_versions:
                site.post_readings([late_row], DETECTOR_IDS[5:6], factor=2)
                site.loader.load_changes()
            seen_versions.extend([site.list_versions()[5]] if index else [])
            yield item

    monkeypatch.setattr(history_queue, "pause_between_items", post_after_first_block)
    next(site.loader.queue._compare_chunks(is_near=True))
    assert (seen_versions[-1] > versions[5]) != is_in_compared_chunk
    site.follow_store()
    site.check_history()


def test_late_readings_do_not_starve_a_backfill(store):
    site = Site(store, is_started=False)
    site.loader = site.start_loader(MANY_BLOCKS)
    site.post_readings(range(site.row_count - 200, site.row_count - 100), DETECTOR_IDS[:1])
    site.post_readings([site.row_count - 8], DETECTOR_IDS[1:6])
    site.loader.load_changes()
    versions = site.list_versions()
    list(site.loader.queue._compare_chunks(is_near=True))
    pieces = site.loader.queue._screen_ready_blocks(is_near=True)
    next(pieces)
    assert site.list_versions()[0] == versions[0]
    next(pieces)
    assert site.list_versions()[0] > versions[0]


SCATTERED_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WK21: a change of 5 blocks interrupts no work"
)


@pytest.mark.parametrize("late_ids", ["f", pytest.param("bcdef", marks=SCATTERED_MARK)])
def test_late_reading_does_not_wait_for_the_comparison_of_a_backfill(store, monkeypatch, late_ids):
    monkeypatch.setattr("splitcast.worker.history_reader.MAX_SPAN_READING_COUNT", 1)
    site = Site(store, is_started=False)
    site.loader = site.start_loader(MANY_BLOCKS)
    site.post_readings(range(site.row_count - 200, site.row_count - 100), DETECTOR_IDS[:5])
    site.post_readings([site.row_count - 8], late_ids)
    site.loader.load_changes()
    versions, comparison = site.list_versions(), site.loader.queue._compare_chunks(is_near=True)
    next(comparison)
    next(comparison)
    list(site.loader.queue._screen_ready_blocks(is_near=True))
    assert site.list_versions()[5] > versions[5]
