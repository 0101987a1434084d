import time
from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.schema.readings import ReadingBlock, ReadingParts
from splitcast.storage.readings import records
from splitcast.storage.readings.changes import (
    UNDO_PERIOD_DAYS,
    ChangePlanner,
    plan_post,
    run_operations,
)
from splitcast.storage.readings.operations import (
    MergeRecords,
    OperationResult,
    RequestRecord,
    StoreReadings,
    decode_operation,
    encode_operation,
)
from splitcast.storage.readings.store import ReadingStore
from tests.support.readings import START, create_block, create_flows, get_cells

MANY_DETECTORS = 10**6  # makes the planner use one chunk per operation


@pytest.fixture
def store(tmp_path):
    with closing(ReadingStore(tmp_path, 60)) as store:
        yield store


def post_block(store, block, time=START, **fields):
    return store.apply_operation(StoreReadings(time=time, block=block, **fields))


def post_part(store, second, flow, detector_id="a"):
    block = ReadingBlock(np.array([START + second]), (detector_id,), {"flow": np.float32([[flow]])})
    return post_block(store, create_block([]), parts=(ReadingParts(30, block),))


def import_block(store, block):
    return run_operations(store.apply_operation, ChangePlanner(store, 1).plan_import([block], "f"))


def revert_change(store, change_id, is_undone=True):
    planner = ChangePlanner(store, 1)
    operations = planner.plan_reversal(planner.find_change(change_id), is_undone)
    return run_operations(store.apply_operation, operations)


def undo_with_repetitions(store, *change_ids):
    """Return the number of readings that later writes had repeated."""
    planner = ChangePlanner(store, 1)
    changes = list(map(planner.find_change, change_ids))
    expected = run_operations(store.preview_operation, planner.plan_repetition_reversal(changes))
    run_operations(store.apply_operation, planner.plan_reversal(changes, True))
    result = run_operations(store.apply_operation, planner.plan_repetition_reversal(changes))
    assert result.overwritten == expected.overwritten
    return result.overwritten


def read_cells(store):
    return get_cells(*store.read_blocks())


def read_records(store):
    with store.environment.begin_read() as transaction:
        return dict(transaction.cursor())


def replay_writes(writes, undone_ids):
    cells = {}
    for change_id, written in writes:
        if change_id not in undone_ids:
            cells |= written
    return {cell: value for cell, value in cells.items() if value is not None}


@pytest.mark.parametrize("seed", range(4))
def test_store_equals_a_replay_without_the_undone_changes_on_every_replica(store, tmp_path, seed):
    generator, planner = np.random.default_rng(seed), ChangePlanner(store, MANY_DETECTORS)
    writes, undone_ids, log = [], set(), []

    def apply_operation(operation):
        log.append(encode_operation(operation))
        expected = store.preview_operation(operation)
        result = store.apply_operation(operation, len(log))
        assert (result.added, result.overwritten) == (expected.added, expected.overwritten)
        return result

    for _ in range(60):
        before, changes = read_cells(store), store.list_changes()
        minutes = np.unique(generator.integers(0, 90, generator.integers(1, 40)))
        detector_ids = tuple(
            generator.permutation(list("abc"))[: generator.integers(1, 4)].tolist()
        )
        flows = generator.choice([0, 1, np.nan], (len(minutes), len(detector_ids)))
        block = create_block(minutes, detector_ids, flow=flows)
        kind = generator.choice(["post", "import", "delete", "revert", "revert"])
        if kind == "post":
            result = apply_operation(StoreReadings(time=START + len(log) / 2, block=block))
            unchanged = dict(get_cells(block).items() & before.items())
            writes += [(result.change_id, get_cells(block)), (None, unchanged)]
        elif kind == "import":
            result = run_operations(apply_operation, planner.plan_import([block], "f"))
            writes.append((result.change_id, get_cells(block)))
        elif kind == "delete":
            span = START + 60 * int(minutes[0]), START + 60 * int(minutes[-1])
            result = run_operations(apply_operation, planner.plan_deletion(*span, detector_ids))
            cells = [(m, name) for m in range(minutes[0], minutes[-1]) for name in detector_ids]
            writes.append((result.change_id, dict.fromkeys(cells)))
        elif changes:
            change = changes[generator.integers(len(changes))]
            operations = planner.plan_reversal(change, not change.is_undone)
            result = run_operations(apply_operation, operations)
            undone_ids ^= {change.change_id}
        else:
            continue
        after = read_cells(store)
        assert after == replay_writes(writes, undone_ids)
        assert (result.added, result.deleted) == (
            len(after.keys() - before),
            len(before.keys() - after),
        )
        assert result.overwritten == sum(
            after.get(cell, old) != old for cell, old in before.items()
        )
    assert {change.change_id for change in store.list_changes() if change.is_undone} == undone_ids

    with closing(ReadingStore(tmp_path / "replica", 60)) as replica:
        for log_index, entry in enumerate(log, 1):
            replica.apply_operation(decode_operation(entry), log_index)
        assert read_records(replica) == read_records(store)
        assert replica.get_applied_index() == len(log)

    now = store.list_changes()[-1].updated_at + (UNDO_PERIOD_DAYS + 1) * 86_400
    run_operations(store.apply_operation, planner.plan_retention(0, now))
    assert (read_cells(store), store.list_changes()) == (after, [])
    with store.open_records() as stored:  # only tombstones remain of what was replaced or deleted
        layers = [
            layer
            for index in stored.list_chunk_indexes()
            for layer in stored.read_layers(index, stored.read_chunk(index))
        ]
    assert not any(layer.change_id for layer in layers)
    blocks = (layer.content.get_block() for layer in layers if not layer.period_s)
    assert get_cells(*blocks).items() >= after.items()
    assert sum(
        np.isfinite(each.content.get_block().values["flow"]).sum() for each in layers
    ) == len(after)


def test_first_and_repeated_imports_store_one_copy(store):
    block = create_block(range(3200), [f"d{index}" for index in range(50)], flow=1)
    change_ids = [import_block(store, block).change_id for _ in range(3)]
    assert sum(map(len, read_records(store).values())) < 1.2 * block.values["flow"].nbytes
    assert revert_change(store, change_ids[0]) == OperationResult(change_id=change_ids[0])


def test_interrupted_import_and_undo_are_completed_by_an_undo(store):
    post_block(store, create_block(range(100), flow=1))
    expected, planner = read_cells(store), ChangePlanner(store, MANY_DETECTORS)
    operations = list(planner.plan_import([create_block(range(50, 300), flow=2)], "f"))
    run_operations(store.apply_operation, operations[:-2])
    (change,) = store.list_changes()
    store.apply_operation(next(planner.plan_reversal(change, True)))
    assert not store.list_changes()[0].is_undone
    revert_change(store, change.change_id)
    assert read_cells(store) == expected and store.list_changes()[0].is_undone


def test_posts_of_a_feed_stamped_a_day_early_are_undone_together(store):
    post_block(store, create_block(range(1440), "ab", flow=1))
    expected = read_cells(store) | {(1439, "a"): 3}
    change_ids = [
        post_block(store, create_block([minute], "ab", flow=2), START + 60 * minute).change_id
        for minute in range(57)
    ]
    post_block(store, create_block([1439], flow=3), START + 57 * 60)
    assert len(set(change_ids)) == 57
    assert undo_with_repetitions(store, *change_ids) == 0
    assert read_cells(store) == expected


def test_undo_of_a_post_keeps_the_next_correction(store):
    post_block(store, create_block([0], "ab", flow=10))
    wrong = post_block(store, create_block([0], "a", flow=77))
    post_block(store, create_block([0], "b", flow=11))
    revert_change(store, wrong.change_id)
    assert read_cells(store) == {(0, "a"): 10, (0, "b"): 11}


def test_each_replaced_value_returns_in_turn(store):
    flows = [5, 111, 22, 111]
    change_ids = [post_block(store, create_block([0], flow=flow)).change_id for flow in flows]
    for index in (3, 2, 1):
        revert_change(store, change_ids[index])
        assert read_cells(store) == {(0, "a"): flows[index - 1]}


def test_value_that_an_import_replaced_outlasts_repetitions(store):
    post_block(store, create_block([0], flow=10))
    change_id = import_block(store, create_block([0], flow=77)).change_id
    for _ in range(3):
        post_block(store, create_block([0], flow=77))
    assert undo_with_repetitions(store, change_id) == 1
    assert read_cells(store) == {(0, "a"): 10}


def test_post_and_import_of_one_value_are_undone_together(store):
    post_block(store, create_block([0], flow=10))
    block = create_block([0], flow=77)
    change_ids = post_block(store, block).change_id, import_block(store, block).change_id
    post_block(store, block)
    assert undo_with_repetitions(store, *change_ids) == 1
    assert read_cells(store) == {(0, "a"): 10}


def test_revising_feed_adds_no_layer_to_a_chunk_and_no_record_beyond_the_undo_period(store):
    for flow in range(200):
        post_block(store, create_block([0, 1], "ab", flow=[flow, 7]))
    with store.open_records() as stored:
        (index,) = stored.list_chunk_indexes()
        assert len(stored.read_layers(index, stored.read_chunk(index))) == 2
    assert len(store.list_changes()) == 199
    now = START + (UNDO_PERIOD_DAYS + 1) * 86_400
    run_operations(store.apply_operation, ChangePlanner(store, 1).plan_retention(0, now))
    assert {key[:1] for key in read_records(store)} == {b"c", b"e", b"m", b"v"}
    assert read_cells(store) == get_cells(create_block([0, 1], "ab", flow=[199, 7]))


def test_undo_keeps_the_values_of_a_lost_revision(store):
    post_block(store, create_block([0], "ab", flow=1))
    first, second = (post_block(store, create_block([0], name, flow=2)).change_id for name in "ab")
    with store.environment.begin_write() as transaction:
        keys = [key for key, _ in transaction.cursor() if key[:1] == b"u"]
        transaction.delete(next(key for key in keys if key.endswith(first.encode())))
    revert_change(store, second)
    assert read_cells(store) == {(0, "a"): 2, (0, "b"): 1}


def test_undo_without_aliases_brings_back_no_former_id(store):
    change_ids = [post_block(store, create_block([0], flow=flow)).change_id for flow in (1, 2, 3)]
    post_block(store, create_block([1], ["north/a"], flow=4), aliases={"a": "north/a"})
    revert_change(store, change_ids[2])
    assert read_cells(store) == {(0, "north/a"): 2, (1, "north/a"): 4}


def test_late_retry_does_not_overwrite_a_correction(store, monkeypatch):
    monkeypatch.setattr(records, "REQUEST_LIMIT", 3)
    first = post_block(store, create_block([0], flow=1), request_id="0")
    post_block(store, create_block([0], flow=2), request_id="1")
    assert post_block(store, create_block([0], flow=1), request_id="0") == replace(
        first, is_superseded=True
    )
    assert read_cells(store) == {(0, "a"): 2}
    for number in range(2, 10):
        post_block(store, create_block([number], flow=1), request_id=str(number))
    assert [key for key in read_records(store) if key[:1] == b"r"] == [b"r7", b"r8", b"r9"]


def test_parts_are_summed_across_requests_restarts_and_corrections(store, tmp_path):
    assert (
        post_part(store, 0, 20)
        == post_part(store, 0, 20)
        == OperationResult(pending_intervals=1, incomplete=1)
    )
    assert read_cells(store) == {}
    store.close()
    with closing(ReadingStore(tmp_path, 60)) as reopened:
        assert post_part(reopened, 30, 80) == OperationResult(added=1)
        assert post_part(reopened, 30, 80) == OperationResult(existing=1)
        assert read_cells(reopened) == {(0, "a"): 100}
        assert post_part(reopened, 0, 25).overwritten == 1
        assert read_cells(reopened) == {(0, "a"): 105}
        post_block(reopened, create_block([0], flow=7))
        post_part(reopened, 0, 1, "b")
        assert read_cells(reopened) == {(0, "a"): 7}


def test_repeated_part_does_not_restore_a_deleted_reading(store):
    for second, detector_id in [(0, "a"), (30, "a"), (0, "b")]:
        post_part(store, second, 1, detector_id)
    run_operations(store.apply_operation, ChangePlanner(store, 1).plan_deletion(None, None, ("a",)))
    for detector_id in "ab":
        post_part(store, 30, 1, detector_id)
    assert read_cells(store) == {(0, "b"): 2}


def test_retention_keeps_what_an_undo_needs(store):
    post_block(store, create_block([0, 100], flow=1))
    change_id = post_block(store, create_block([0], flow=2)).change_id
    run_operations(store.apply_operation, ChangePlanner(store, 1).plan_retention(2 * START, START))
    revert_change(store, change_id)
    assert read_cells(store) == {(0, "a"): 1}


def test_history_that_is_posted_as_parts_never_expires(store):
    parts = ReadingBlock(np.array([START, START + 30]), ("a",), {"flow": np.float32([[1], [2]])})
    store.apply_operation(plan_post(create_block([]), [ReadingParts(30, parts)]))
    run_operations(store.apply_operation, ChangePlanner(store, 1).plan_retention(2 * START, START))
    assert read_cells(store) == {(0, "a"): 3}


def test_undo_keeps_later_parts_and_removes_only_its_own(store):
    change_id = import_block(store, create_block([-1, 1], flow=7)).change_id
    post_part(store, 0, 10)
    revert_change(store, change_id)
    deletion = ChangePlanner(store, 1).plan_deletion(None, None, None)
    revert_change(store, run_operations(store.apply_operation, deletion).change_id)
    assert post_part(store, 30, 12).added == 1
    change_id = post_part(store, 0, 99).change_id
    assert read_cells(store) == {(0, "a"): 111}
    revert_change(store, change_id)
    post_part(store, 30, 13)
    assert read_cells(store) == {(0, "a"): 23}


def test_parts_stay_as_long_as_their_readings(store):
    post_part(store, 0, 10)
    planner = ChangePlanner(store, 1)
    run_operations(store.apply_operation, planner.plan_retention(0, START))
    post_part(store, 30, 12)
    assert read_cells(store) == {(0, "a"): 22}
    run_operations(store.apply_operation, planner.plan_retention(2 * START, START))
    assert list(read_records(store)) == [records.METADATA_KEY]


def test_parts_do_not_revert_a_correction_of_their_sum(store):
    post_part(store, 0, 10), post_part(store, 30, 12)
    post_block(store, create_block([0], flow=50))
    speeds = ReadingBlock(START + np.array([0, 30]), ("a",), {"speed": np.float32([[80], [80]])})
    post_block(store, create_block([]), parts=(ReadingParts(30, speeds),))
    post_part(store, 0, 21)
    assert read_cells(store) == {(0, "a"): 50}
    assert get_cells(*store.read_blocks(), quantity="speed") == {(0, "a"): 80}
    post_part(store, 30, 30)
    assert read_cells(store) == {(0, "a"): 51}


def test_split_post_extends_no_change_that_is_being_undone(store):
    def post_rows(position, minutes, flow):
        block = create_block(minutes, flow=flow)
        return post_block(store, block, request_id="k", is_split=True, position=position).change_id

    post_block(store, create_block(range(100), flow=1))
    planner = ChangePlanner(store, MANY_DETECTORS)
    operations = planner.plan_reversal(planner.find_change(post_rows(0, range(60), 2)), True)
    post_rows(1, range(60, 99), 2)
    store.apply_operation(next(operations))
    post_rows(2, [99], 3)
    run_operations(store.apply_operation, operations)
    assert read_cells(store) == get_cells(create_block(range(99), flow=1)) | {(99, "a"): 3}


def test_expiry_key_deletes_no_imported_reading(store):
    post_block(store, create_block([0], flow=1), imported=True)
    with store.environment.begin_write() as transaction:
        transaction.put(b"e" + next(iter(transaction.cursor()))[0][1:], b"")
    run_operations(store.apply_operation, ChangePlanner(store, 1).plan_retention(2 * START, START))
    assert read_cells(store) == {(0, "a"): 1}


def test_sliding_window_is_a_change_only_when_it_overwrites(store):
    post_block(store, create_block([0], flow=1))
    ids = [
        post_block(store, create_block(range(max(end - 3, 0), end), flow=9)).change_id
        for end in range(1, 6)
    ]
    assert ids[1:] == [None] * 4
    assert undo_with_repetitions(store, ids[0]) == 1
    assert read_cells(store) == {(0, "a"): 1} | get_cells(create_block(range(1, 5), flow=9))


def test_old_part_does_not_revert_a_correction_by_parts_of_another_period(store):
    post_part(store, 0, 50), post_part(store, 30, 50)
    thirds = ReadingBlock(START + np.array([0, 20, 40]), ("a",), {"flow": np.float32([[7]] * 3)})
    post_block(store, create_block([]), parts=(ReadingParts(20, thirds),))
    assert post_part(store, 30, 50).pending_intervals == 1
    assert read_cells(store) == {(0, "a"): 21}
    post_part(store, 0, 40)
    assert read_cells(store) == {(0, "a"): 90}


def test_write_overwrites_the_value_of_a_former_id(store):
    post_block(store, create_block([0, 1], "ab", flow=1))
    result = post_block(store, create_block([0], ["north/a"], flow=2), aliases={"a": "north/a"})
    assert (result.added, result.overwritten) == (0, 1)
    revert_change(store, result.change_id)
    assert read_cells(store) == get_cells(create_block([0, 1], ["north/a", "b"], flow=1))


def test_undo_keeps_the_added_row_of_a_change_that_a_growing_file_has_sent_again(store):
    post_block(store, create_block([0], flow=1))
    results = [post_block(store, create_block(range(end), flow=9)) for end in (2, 3)]
    assert undo_with_repetitions(store, results[0].change_id) == 1
    assert read_cells(store) == {(0, "a"): 1, (1, "a"): 9, (2, "a"): 9}


def test_undo_with_repetitions_keeps_those_of_another_change(store):
    posts = [([0, 1], 1), ([0], 9), ([1], 9), ([0, 1, 2], 9), ([0, 1, 2, 3], 9)]
    for hour, (minutes, flow) in enumerate(posts):
        block = create_block(minutes, flow=flow)
        store.apply_operation(StoreReadings(time=START + 3600 * hour, block=block))
    first, _ = store.list_changes()
    assert undo_with_repetitions(store, first.change_id) == 1
    assert read_cells(store) == {(0, "a"): 1} | get_cells(create_block([1, 2, 3], flow=9))


def test_rest_of_a_split_post_keeps_a_sum_that_was_completed_since(store):
    def post_part(offset_s):
        part = ReadingParts(30, create_flows({(START + offset_s, "a"): 2}))
        store.apply_operation(StoreReadings(time=START, block=create_block([]), parts=(part,)))

    for offset_s, minutes in (0, [1]), (30, [0, 1]):
        post_part(offset_s)
        block = create_block(minutes, flow=9)
        store.apply_operation(
            StoreReadings(
                time=START, block=block, request_id="k", is_split=True, position=offset_s // 30
            )
        )
    assert read_cells(store) == {(0, "a"): 4, (1, "a"): 9}


@pytest.mark.parametrize(("overwrite", "expected"), [(False, 12), (True, 95)])
@pytest.mark.parametrize("minutes", [[], [0]])
def test_import_replaces_a_posted_pending_part_only_with_consent(
    store, minutes, overwrite, expected
):
    def create_post(offset_s, flow):
        part = ReadingParts(30, create_flows({(START + offset_s, "a"): flow}))
        return StoreReadings(time=START, block=create_block([]), parts=(part,))

    post_block(store, create_block(minutes, flow=50))
    store.apply_operation(create_post(0, 7))
    operations = ChangePlanner(store, 1).plan_import(create_post(0, 90).parts, "", overwrite)
    assert run_operations(store.apply_operation, operations).kept == (not overwrite)
    store.apply_operation(create_post(30, 5))
    assert read_cells(store) == {(0, "a"): expected}


def test_restored_screening_requests_a_reload_even_after_a_rewrite(store):
    post_block(store, create_block([0], flow=1))
    revert_change(store, post_block(store, create_block([0], flow=2)).change_id)
    version = store.get_rewrite_version()
    store.apply_operation(MergeRecords(time=START, screening=b"saved"))
    assert store.get_rewrite_version() > version


def test_value_that_a_revising_post_has_repeated_stays_until_it_is_undone_too(store):
    for flows in [[[1], [1]], [[9], [1]], [[9], [2]]]:
        post_block(store, create_block([0, 1], flow=flows))
    change_id = store.list_changes()[0].change_id
    revert_change(store, change_id)
    assert read_cells(store) == {(0, "a"): 9, (1, "a"): 2}
    assert undo_with_repetitions(store, change_id) == 1
    assert read_cells(store) == {(0, "a"): 1, (1, "a"): 2}


@pytest.mark.parametrize("has_other_sum", [False, True])
def test_import_mixes_no_parts_with_a_pending_one_that_it_contradicts(store, has_other_sum):
    def create_parts(flows):
        block = create_flows({(START + offset_s, "a"): flow for offset_s, flow in flows.items()})
        block.values["occupancy"] = np.full_like(block.values["flow"], 0.5)
        return (ReadingParts(30, block),)

    def post_parts(flows):
        store.apply_operation(
            StoreReadings(time=START, block=create_block([]), parts=create_parts(flows))
        )

    if has_other_sum:
        post_parts({0: 1, 30: 1})
    post_block(store, create_block([0], flow=50, occupancy=0.5))
    post_parts({0: 40})
    operations = ChangePlanner(store, 1).plan_import(create_parts({0: 20, 30: 30}), "", False)
    run_operations(store.apply_operation, operations)
    assert read_cells(store) == {(0, "a"): 50}
    post_parts({30: 5})
    assert read_cells(store) == {(0, "a"): 45}


def test_undo_keeps_a_corrected_file_that_a_small_correction_has_overtaken(store):
    posts = [([0], 1), ([0, 1], [[9], [1]]), ([0], 1), ([0, 1], 1)]
    for hour, (minutes, flow) in enumerate(posts):
        block = create_block(minutes, flow=flow)
        store.apply_operation(StoreReadings(time=START + 3600 * hour, block=block))
    revert_change(store, store.list_changes()[0].change_id)
    assert read_cells(store) == {(0, "a"): 1, (1, "a"): 1}


def test_deletion_covers_a_part_that_the_rest_of_a_split_post_adds(store):
    def post_part(offset_s, request_id, position=0):
        parts = (ReadingParts(30, create_flows({(START + offset_s, "a"): 2})),)
        store.apply_operation(
            StoreReadings(
                time=START,
                block=create_block([]),
                parts=parts,
                request_id=request_id,
                is_split=True,
                position=position,
            )
        )

    post_block(store, create_block([0], flow=1))
    post_part(6000, "k")
    deletion = ChangePlanner(store, 1).plan_deletion(START, START + 60, None)
    run_operations(store.apply_operation, deletion)
    post_part(0, "k", 1), post_part(30, "")
    assert read_cells(store) == {}


def test_undo_keeps_what_later_posts_of_a_growing_file_have_added(store):
    post_block(store, create_block([0], flow=1))
    results = [post_block(store, create_block(range(end), flow=9)) for end in range(1, 50)]
    assert undo_with_repetitions(store, results[0].change_id) == 1
    assert read_cells(store) == {(0, "a"): 1} | get_cells(create_block(range(1, 49), flow=9))


def test_undo_fails_if_a_redo_overtakes_it(store):
    change_id = import_block(store, create_block(range(200), flow=1)).change_id
    planner = ChangePlanner(store, MANY_DETECTORS)
    operations = planner.plan_reversal(planner.find_change(change_id), True)
    store.apply_operation(next(operations))
    revert_change(store, change_id, is_undone=False)
    with pytest.raises(InputError, match="repeat"):
        run_operations(store.apply_operation, operations)
    revert_change(store, change_id)
    assert read_cells(store) == {}


def test_repeated_import_has_only_its_own_consent(store):
    planner, block = ChangePlanner(store, MANY_DETECTORS), create_block(range(99), flow=2)
    store.apply_operation(next(planner.plan_import([block], "f", overwrite=True)))
    post_block(store, create_block([0, 98], flow=7))
    assert run_operations(store.apply_operation, planner.plan_import([block], "f", False)).kept == 2
    assert read_cells(store) == get_cells(block) | {(0, "a"): 7, (98, "a"): 7}


def test_import_fails_if_an_undo_overtakes_it(store):
    operations = ChangePlanner(store, MANY_DETECTORS).plan_import(
        [create_block(range(99), flow=1)], ""
    )
    revert_change(store, store.apply_operation(next(operations)).change_id)
    with pytest.raises(InputError, match="redo"):
        run_operations(store.apply_operation, operations)


@pytest.mark.parametrize("kind", ["post", "delete"])
def test_change_by_a_clock_that_is_behind_keeps_its_undo_period(store, monkeypatch, kind):
    planner, now = ChangePlanner(store, 1), START + 100 * 86_400
    store.write_block(create_block([0, 100 * 1440], flow=1), imported=True)
    monkeypatch.setattr(time, "time", lambda: START + 60)
    if kind == "post":
        store.write_block(create_block([0], flow=2), imported=False)
    else:
        run_operations(store.apply_operation, planner.plan_deletion(None, None, None))
    monkeypatch.undo()
    for day_count, change_count in (89, 1), (91, 0):
        run_operations(store.apply_operation, planner.plan_retention(0, now + day_count * 86_400))
        assert len(store.list_changes()) == change_count


def test_future_reading_prolongs_no_undo_period(store):
    planner, now = ChangePlanner(store, 1), time.time()
    store.write_block(create_block([0, int(now - START) // 60 + 3650 * 1440], flow=1), True)
    store.write_block(create_block([0], flow=2), imported=False)
    run_operations(store.apply_operation, planner.plan_retention(0, now + 91 * 86_400))
    assert store.list_changes() == []


def test_undo_covers_an_import_that_ends_after_its_change_was_read(store):
    planner = ChangePlanner(store, MANY_DETECTORS)
    operations = planner.plan_import([create_block(range(99), flow=1)], "")
    change = planner.find_change(store.apply_operation(next(operations)).change_id)
    run_operations(store.apply_operation, operations)
    run_operations(store.apply_operation, planner.plan_reversal(change, True))
    assert read_cells(store) == {}


def test_repeated_request_of_an_earlier_release_revives_no_undone_part(store):
    post_block(store, create_block([0], flow=10))
    change_id = post_block(store, create_block([0], flow=80)).change_id
    revert_change(store, change_id)
    stamp = store.get_stamp()
    with store.open_records(is_read_only=False) as stored:  # that release's undo erased the parts
        stored.write_request("key", RequestRecord(change_id=change_id, stamp=stamp))
        stored.write_metadata()
    parts = ReadingParts(30, create_flows({(START, "a"): 40, (START + 30, "a"): 40}))
    assert post_block(store, create_block([]), parts=(parts,), request_id="key").is_superseded
    assert read_cells(store) == {(0, "a"): 10}
