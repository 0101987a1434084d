"""Retention and disk use follow the readings, not the posts or chunks that hold them."""

import shutil
import time
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest

from splitcast.errors import StorageError
from splitcast.storage.readings import appendices, packing, records
from splitcast.storage.readings.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.readings.operations import RequestRecord, RestoreRecords, StoreReadings
from splitcast.storage.readings.store import MAX_USED_SHARE, ReadingStore, compute_map_size
from splitcast.worker.history_loader import HistoryLoader
from tests.support.readings import START, create_block, create_flows, create_parameters, get_cells

DAY_S = 86_400
DETECTOR_IDS = tuple(f"d{number}" for number in range(500))


@pytest.fixture
def store(tmp_path):
    with closing(ReadingStore(tmp_path, 60)) as store:
        yield store


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=START + 3600)
    monkeypatch.setattr(time, "time", lambda: clock.now)
    return clock


def run_plan(store, name, *arguments):
    planner = ChangePlanner(store, len(DETECTOR_IDS))
    return run_operations(store.apply_operation, getattr(planner, name)(*arguments))


def run_retention(store, clock, day_count):
    clock.now += day_count * DAY_S
    run_plan(store, "plan_retention", clock.now - 10 * DAY_S, clock.now)
    store.verify_content()


def import_history(store):
    values = np.random.default_rng(1).random((640, len(DETECTOR_IDS)))
    run_plan(store, "plan_import", [create_block(range(640), DETECTOR_IDS, flow=values)], "file")
    return store.environment.count_used_bytes()


def test_old_row_exempts_no_other_reading_of_its_post(store, clock):
    store.apply_operation(plan_post(create_block([0], "ab", flow=1)))
    clock.now += 8 * DAY_S
    store.apply_operation(plan_post(create_flows({(START, "a"): 1, (clock.now - 60, "b"): 2})))
    run_retention(store, clock, 20)
    assert get_cells(*store.read_blocks()) == {(0, "a"): 1}


def test_old_row_of_a_revising_feed_adds_no_change_to_its_chunk(store, clock):
    store.apply_operation(plan_post(create_block([0], "ab", flow=1)))
    clock.now += 20 * DAY_S
    for flow in (2, 3):
        store.apply_operation(plan_post(create_flows({(START, "a"): 1, (clock.now, "b"): flow})))
    run_retention(store, clock, 1)
    assert get_cells(*store.read_blocks(end=START + 60)) == {(0, "a"): 1}


@pytest.mark.parametrize("is_appended", [False, True])
@pytest.mark.parametrize(
    "kind", ["late post", "late correction", "repetition", "import", "undone import"]
)
def test_only_the_exempt_reading_of_a_chunk_stays(store, clock, monkeypatch, kind, is_appended):
    if is_appended:
        monkeypatch.setattr(appendices, "MIN_CHUNK_BYTES", 0)
    store.apply_operation(plan_post(create_block([0, 1], "ab", flow=1)))
    clock.now += 20 * DAY_S
    block = create_block(
        [2 if kind == "late post" else 1], "a", flow=1 if kind == "repetition" else 7
    )
    if kind.endswith("import"):
        run_plan(store, "plan_import", [block], "file")
    else:
        store.apply_operation(plan_post(block))
    expected = get_cells(block)
    if kind == "undone import":
        run_plan(store, "plan_reversal", store.list_changes(), True)
        expected = {}
    clock.now += 91 * DAY_S
    assert get_cells(*store.read_blocks(expiry_end=START + DAY_S)) == expected
    for _ in range(2):
        run_retention(store, clock, 1)
        assert get_cells(*store.read_blocks()) == expected


@pytest.mark.parametrize(("deleted_count", "max_share"), [(1, 1.15), (400, 0.35), (500, 0.15)])
def test_deletion_takes_little_space_and_then_frees_its_own(store, clock, deleted_count, max_share):
    imported_bytes, before = import_history(store), get_cells(*store.read_blocks(end=START + 120))
    change_id = run_plan(store, "plan_deletion", None, None, DETECTOR_IDS[:deleted_count]).change_id
    assert store.environment.count_used_bytes() < 1.2 * imported_bytes
    for is_undone in (True, False):
        run_plan(store, "plan_reversal", ChangePlanner(store, 1).find_change(change_id), is_undone)
        assert (get_cells(*store.read_blocks(end=START + 120)) == before) == is_undone
    run_retention(store, clock, 91)
    assert store.environment.count_used_bytes() < max_share * imported_bytes
    kept = {cell: before[cell] for cell in before if cell[1] not in DETECTOR_IDS[:deleted_count]}
    assert get_cells(*store.read_blocks(end=START + 120)) == kept


def test_retention_frees_the_space_that_format_4_has_wasted(store, clock, monkeypatch):
    imported_bytes = import_history(store)
    with monkeypatch.context() as patch:
        patch.setattr(packing, "MIN_PACKED_BYTES", 1 << 60)
        run_plan(store, "plan_deletion", None, None, DETECTOR_IDS[:1])
        run_retention(store, clock, 91)
    with store.open_records(is_read_only=False) as stored:
        stored.metadata.packed_index = records.MIN_INDEX
        stored.write_metadata()
    assert store.environment.count_used_bytes() > 1.9 * imported_bytes
    before = get_cells(*store.read_blocks(end=START + 120))
    run_retention(store, clock, 1)
    assert store.environment.count_used_bytes() < 1.15 * imported_bytes
    assert get_cells(*store.read_blocks(end=START + 120)) == before


def test_span_that_retention_has_emptied_is_no_gap(store, clock):
    run_plan(store, "plan_import", [create_block([-1000], flow=1)], "file")
    store.write_block(create_block(range(-992, 20 * 1440, 32), flow=1), imported=False)
    run_retention(store, clock, 20)
    planner, newest = ChangePlanner(store, 1), store.get_latest_timestamp()
    assert planner.measure_recent_gaps(newest) == 0
    assert planner.measure_recent_gaps(newest + 320 * DAY_S) == 320 * DAY_S


def test_store_can_fill_the_disk_of_a_hub(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=10**12))
    assert MAX_USED_SHARE * compute_map_size(tmp_path / "absent") >= 10**12


def test_restored_request_ids_displace_none_and_expire_in_order(store, monkeypatch):
    def post_requests(*request_ids):
        for key in request_ids:
            block = create_block([0], flow=1)
            store.apply_operation(StoreReadings(time=START, block=block, request_id=key))
        store.verify_content()
        with store.open_records() as stored:
            return {key for key, _ in stored.read_requests()}

    monkeypatch.setattr(records, "REQUEST_LIMIT", 3)
    post_requests("1", "2")
    requests = tuple((key, RequestRecord(), count) for count, key in enumerate("zyxw"))
    store.apply_operation(RestoreRecords(time=START, requests=requests))
    assert post_requests() == {*"12xyz"}
    assert post_requests("3") == {*"123yz"}
    assert post_requests("4", "5") == {*"345"}


@pytest.mark.parametrize("has_reserve", [False, True])
def test_posts_leave_disk_space_for_a_finalization(store, monkeypatch, has_reserve):
    used_bytes = import_history(store)
    post = plan_post(create_block([0], flow=1))
    store.preview_operation(post)
    store.require_capacity(post)
    if has_reserve:  # which leaves nothing for a replica's log
        monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=500_000))
        store.require_capacity(post)  # a site without replicas has no log
    else:
        monkeypatch.setattr(store.environment, "reserve_pages", lambda size: size < used_bytes // 2)
    with pytest.raises(StorageError, match="No space left"):
        store.require_capacity(post, has_log=has_reserve)
    run_plan(store, "plan_deletion", None, None, None)
    run_plan(store, "plan_finalization", store.list_changes(), START)
    store.require_capacity(post, has_log=has_reserve)


def test_retention_does_not_wait_for_the_history(store, clock):
    store.write_block(create_block(range(0, 20 * 1440, 32), flow=1), imported=False)
    clock.now += 20 * DAY_S
    history = SimpleNamespace(
        latest_timestamp=None, detector_ids="a", parameters=create_parameters(history_days=7)
    )
    operations = HistoryLoader.plan_retention(SimpleNamespace(store=store, history=history), 10)
    run_operations(store.apply_operation, operations)
    assert not get_cells(*store.read_blocks(end=START + 9 * DAY_S))
