"""A value that a source repeats replaces no correction, deletion or undo. A changed one does."""

import random
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from splitcast.ingest.samples.posted_rows import PostedRows
from splitcast.ingest.service import ReadingService, Submission
from splitcast.schema.readings import ReadingParts
from splitcast.storage.backup.restoration import Restoration
from splitcast.storage.backup.salvage import salvage_store
from splitcast.storage.readings.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.readings.chunks import EMPTY_BLOCK
from splitcast.storage.readings.operations import (
    ExpireReadings,
    MergeRecords,
    SourceUpdate,
    decode_operation,
    encode_operation,
)
from splitcast.storage.readings.posts import plan_pull
from splitcast.storage.readings.pulled import FULL_SEGMENT_BYTES, Pull
from splitcast.storage.readings.source_state import read_saved_source
from splitcast.storage.readings.store import ReadingStore
from tests.support.feed_servers import format_reply, run_feed_server
from tests.support.readings import START, create_block, create_flows, get_cells


def pull_block(store, block, period_s=0, source="feed", aliases=None, source_time=1, **options):
    submission = Submission([ReadingParts(period_s, block)], PostedRows(), (), 0, {}, [], [], False)
    service = ReadingService(store, store.apply_operation, None)
    return service.store_pull(
        submission, Pull(source, source_time, aliases or {}, SourceUpdate(), **options)
    )


def delete_minute(store, minute, detector_id):
    span = START + 60 * minute, START + 60 * minute + 60
    operations = ChangePlanner(store, 2).plan_deletion(*span, (detector_id,))
    run_operations(store.apply_operation, operations)


def get_flows(store):
    return get_cells(*store.read_blocks())


@pytest.fixture
def store(tmp_path):
    with closing(ReadingStore(tmp_path / "state", 60)) as store:
        yield store


@pytest.mark.parametrize("segment_bytes", [1, FULL_SEGMENT_BYTES])
@pytest.mark.parametrize("recovery", ["restart", "restore", "salvage"])
@pytest.mark.parametrize("seed", range(4))
def test_store_follows_only_the_changes_of_a_source(
    tmp_path, monkeypatch, seed, recovery, segment_bytes
):
    monkeypatch.setattr("splitcast.storage.readings.pulled.FULL_SEGMENT_BYTES", segment_bytes)
    generator, published, pulled, expected = random.Random(seed), {}, {}, {}
    directory = tmp_path / "0"
    store = ReadingStore(directory, 60)
    for step in range(1, 121):
        cell = generator.choice([0, 1, 40]), generator.choice("ab")
        action, flow = generator.choice("ppprrcdu"), generator.randrange(4)
        if action in "ru":
            published[cell] = flow
        if action == "c":
            store.apply_operation(plan_post(create_block([cell[0]], cell[1], flow=10 + flow)))
            expected[cell] = 10 + flow
        elif action == "d":
            delete_minute(store, *cell)
            expected.pop(cell, None)
        elif action in "pu" and published:
            block = create_flows({(START + 60 * x, y): n for (x, y), n in published.items()})
            changed = {key: n for key, n in published.items() if pulled.get(key) != n}
            commit_id = store.environment.get_commit_id()
            if step % 2:  # as a replica applies it, without the worker's selection
                (operation,) = plan_pull([ReadingParts(0, block)], Pull("feed", 1))
                result = store.apply_operation(decode_operation(encode_operation(operation)))
            else:
                result = pull_block(store, block)
                assert changed or store.environment.get_commit_id() == commit_id
            pulled |= changed
            if action == "u" and len(changed) == 1 and result.overwritten:
                planner = ChangePlanner(store, 2)
                change = planner.find_change(result.change_id)
                assert change.description == "source feed"
                run_operations(store.apply_operation, planner.plan_reversal(change, True))
            else:
                expected |= changed
        if step % 30 == 0:
            store, directory = recover_store(store, directory, tmp_path / str(step), recovery)
        assert get_flows(store) == expected
    store.verify_content()
    store.close()


def recover_store(store, directory, new_directory, recovery):
    if recovery == "restart":
        store.close()
        return ReadingStore(directory, 60), directory
    target = ReadingStore(new_directory, 60)
    with closing(store):
        if recovery == "restore":
            Restoration(target, store, {}, 0).fill_gaps(target.apply_operation, "restore")
        else:
            salvage_store(directory / "readings", target, store, {})
    return target, new_directory


def test_new_interval_rewrites_only_the_last_segment(store, monkeypatch):
    monkeypatch.setattr("splitcast.storage.readings.pulled.FULL_SEGMENT_BYTES", 8)
    first_minute = -START % store.chunk_span_s // 60
    minutes = range(first_minute, first_minute + 6)
    for minute in minutes:
        pull_block(store, create_block([minute], flow=4))
    assert not pull_block(store, create_block(minutes, flow=4)).added
    assert pull_block(store, create_block(minutes, flow=5)).overwritten == 6
    with store.open_records() as records:
        segments = list(map(records.read_pulled_values, records.list_pulled_keys()))
        assert [segment.count_value_bytes() for segment in segments] == [8, 8, 8]
        progress = read_saved_source(records, "feed").state.progress
        assert progress.timestamp == START + 60 * minutes[-1]


def test_repeated_parts_do_not_replace_the_correction_of_their_sum(store):
    for offsets in ([0], [30], [0, 30]):
        pull_block(store, create_flows({(START + x, "a"): 4 for x in offsets}), 30)
    assert get_flows(store) == {(0, "a"): 8}
    store.apply_operation(plan_post(create_block([0], flow=20)))
    pull_block(store, create_flows({(START + x, "a"): 4 for x in (0, 30)}), 30)
    assert get_flows(store) == {(0, "a"): 20}


def test_revised_speed_leaves_a_corrected_flow(store):
    pull_block(store, create_block([0], flow=4, speed=80))
    store.apply_operation(plan_post(create_block([0], flow=20)))
    pull_block(store, create_block([0], flow=4, speed=81))
    assert get_flows(store) == {(0, "a"): 20}
    assert get_cells(*store.read_blocks(), quantity="speed") == {(0, "a"): 81}


def test_two_sources_do_not_alternate(store):
    for _ in range(2):
        for source, flow in (("first", 1), ("second", 2)):
            pull_block(store, create_block([0], flow=flow), source=source)
    assert len(store.list_changes()) == 1


def test_value_under_a_former_id_is_not_new(store):
    pull_block(store, create_block([0], flow=4))
    renamed = create_block([0], ["north/a"], flow=4)
    assert not pull_block(store, renamed, aliases={"a": "north/a"}).added


def test_pulled_values_expire_with_their_readings(store, monkeypatch):
    monkeypatch.setattr("time.time", lambda: START + 60)
    pull_block(store, create_block([0], flow=4))
    store.apply_operation(ExpireReadings(time=START, start=0, end=START + 86_400))
    with store.open_records() as records:
        assert not records.list_pulled_keys()


def test_restore_replaces_the_older_values_of_a_rolled_back_record(store, tmp_path):
    with closing(ReadingStore(tmp_path / "backup", 60)) as backup:
        for each in (store, backup):
            pull_block(each, create_block([0, 1, 2], flow=4))
        pull_block(backup, create_block([0], flow=5), source_time=9)
        backup.apply_operation(plan_post(create_block([0], flow=20)))
        pull_block(backup, create_block([2], flow=5), source_time=9)
        Restoration(store, backup, {}, 0).fill_gaps(store.apply_operation, "restore")
    store.apply_operation(plan_post(create_block([0], flow=20)))  # the import of different.csv
    pull_block(store, create_block([0, 2], flow=5), source_time=10)
    pull_block(store, create_block([1], flow=6), source_time=2)
    assert get_flows(store) == {(0, "a"): 20, (1, "a"): 6, (2, "a"): 5}


@pytest.mark.parametrize("backup_clock_s", [0, 86_400])
@pytest.mark.parametrize("action", ["post", "delete"])
def test_restored_revision_replaces_no_later_write(store, tmp_path, action, backup_clock_s):
    with closing(ReadingStore(tmp_path / "backup", 60)) as backup:
        for each in (store, backup):
            pull_block(each, create_block([0, 1], flow=10))
        backup.apply_operation(MergeRecords(time=time.time() + backup_clock_s))
        pull_block(backup, create_block([0, 1], flow=20), source_time=9)
        Restoration(store, backup, {}, 0).fill_gaps(store.apply_operation, "restore")
    if action == "post":
        store.apply_operation(plan_post(create_block([0], flow=30)))
    else:
        operations = ChangePlanner(store, 1).plan_deletion(START, START + 60, None)
        run_operations(store.apply_operation, operations)
    pull_block(store, create_block([0, 1], flow=20), source_time=10)
    assert get_flows(store) == {(1, "a"): 20} | ({(0, "a"): 30} if action == "post" else {})
    for source_time, flow in enumerate([25, 20], 11):  # later revisions
        pull_block(store, create_block([0], flow=flow), source_time=source_time)
        assert get_flows(store)[0, "a"] == flow
    store.verify_content()


@pytest.mark.parametrize("is_young", [False, True])
def test_values_that_expired_in_format_4_stay_removed(store, wall_clock, is_young):
    for minute in (200,) if is_young else (0, 40, 200):  # release 0.7.0 saved no state
        (operation,) = plan_pull([ReadingParts(0, create_block([minute], flow=4))], Pull("feed", 1))
        store.apply_operation(operation)
    with store.open_records(is_read_only=False) as records:
        index = START // store.chunk_span_s
        records.delete_chunk(index, records.read_chunk(index))
        records.metadata.expiry_end = (index + 1) * store.chunk_span_s
        records.write_metadata()
    pull_block(store, create_block([0, 200], flow=5), source_time=2)
    assert (get_flows(store)[200, "a"], (0, "a") in get_flows(store)) == (5, is_young)


def test_poll_of_only_unaligned_rows_reaches_the_observer(site):
    observed = []
    site.service.observer = SimpleNamespace(observe_submission=observed.append)
    reply = format_reply(f"timestamp,detector_id,flow\n{START + 30},a,10\n")
    with run_feed_server(lambda _: reply) as feed:
        site.start_source(url=feed.url)
        site.run_poll()
    assert [x.posted_rows.unstated[0].tolist() for x in observed] == [[[0], [START + 30]]]


@pytest.mark.parametrize("segment_bytes", [1, FULL_SEGMENT_BYTES])
def test_one_revised_part_revises_a_corrected_or_deleted_reading(store, monkeypatch, segment_bytes):
    monkeypatch.setattr("splitcast.storage.readings.pulled.FULL_SEGMENT_BYTES", segment_bytes)

    def pull_part(offset_s, flow, detector_ids="abcd"):
        pull_block(store, create_flows({(START + offset_s, x): flow for x in detector_ids}), 30)

    pull_part(0, 4)
    pull_part(30, 90)
    delete_minute(store, 0, "a")
    store.apply_operation(plan_post(create_block([0], "bd", flow=12)))
    part = ReadingParts(30, create_block([0], "c", flow=5))  # this correction stays
    store.apply_operation(plan_post(EMPTY_BLOCK, [part]))
    pull_part(30, 7, "abc")
    assert get_flows(store) == {(0, "a"): 11, (0, "b"): 11, (0, "c"): 12, (0, "d"): 12}


def test_undo_of_a_revision_keeps_the_new_readings_of_its_poll(store):
    pull_block(store, create_block([0], flow=4))
    result, planner = pull_block(store, create_block([0, 1], flow=5)), ChangePlanner(store, 2)
    operations = planner.plan_reversal(planner.find_change(result.change_id), True)
    run_operations(store.apply_operation, operations)
    assert get_flows(store) == {(0, "a"): 4, (1, "a"): 5}
