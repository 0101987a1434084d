"""Sums of parts, compared with a second store that never got the undone posts."""

import random
from contextlib import ExitStack, closing
from itertools import count

import numpy as np
import pytest

from splitcast.schema.readings import ReadingBlock, ReadingParts
from splitcast.storage.readings.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.readings.chunks import EMPTY_BLOCK, TOMBSTONE, create_chunk
from splitcast.storage.readings.layers import BARRIERS, Layer, compute_readings
from splitcast.storage.readings.migration import LegacyParts, convert_chunk, convert_parts
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.posts import RequestKey, plan_request
from splitcast.storage.readings.stamps import set_stamp
from splitcast.storage.readings.store import ReadingStore
from tests.support.readings import START, create_block, create_flows, get_cells

QUANTITIES = ("flow", "speed", "occupancy")


@pytest.fixture
def create_store(tmp_path):
    directories = (tmp_path / str(number) for number in count())

    def create_store(source=None):
        directory = next(directories)
        if source:
            source.environment.copy_snapshot(directory / "readings")
        return stack.enter_context(closing(ReadingStore(directory, 60)))

    with ExitStack() as stack:
        yield create_store


def create_content(generator):
    """Each of 32 intervals and 4 detectors is a separate case."""
    period_s = generator.choice([60, 60, 30, 30, 30, 20])
    timestamps, values = np.arange(START, START + 32 * 60, period_s), {}
    numbers = np.random.default_rng(generator.getrandbits(32))
    is_present = numbers.random((len(timestamps), 4)) < 0.6
    for quantity in generator.choice([QUANTITIES, QUANTITIES, QUANTITIES[:1], QUANTITIES[1:]]):
        array = numbers.integers(3, size=is_present.shape)
        values[quantity] = np.float32(np.where(is_present, array, np.nan))
    block = ReadingBlock(timestamps, tuple("abcd"), values)
    return block if period_s == 60 else ReadingParts(period_s, block)


def post_content(store, content):
    is_whole = isinstance(content, ReadingBlock)
    store.apply_operation(plan_post(content) if is_whole else plan_post(EMPTY_BLOCK, [content]))


def import_content(store, content):
    operations = ChangePlanner(store, 1).plan_import([content], "")
    return run_operations(store.apply_operation, operations).change_id


def finalize_changes(store):
    for change in store.list_changes():
        run_operations(store.apply_operation, ChangePlanner(store, 1).plan_finalization(change, 0))


def read_values(store):
    return [get_cells(*store.read_blocks(), quantity=quantity) for quantity in QUANTITIES]


def compare_further_posts(generator, store, reference):
    assert read_values(store) == read_values(reference)
    for _ in range(4):
        content = create_content(generator)
        post_content(store, content), post_content(reference, content)
        assert read_values(store) == read_values(reference)


@pytest.mark.parametrize("seed", range(5))
def test_store_equals_one_that_never_got_the_undone_imports(create_store, seed):
    generator, store, reference = random.Random(seed), create_store(), create_store()
    planner, change_ids = ChangePlanner(store, 1), []
    for _ in range(12):
        content = create_content(generator)
        if generator.random() < 0.3:
            change_ids.append(import_content(store, content))
        else:
            post_content(store, content), post_content(reference, content)
    for change in map(planner.find_change, change_ids):
        run_operations(store.apply_operation, planner.plan_reversal(change, True))
    compare_further_posts(generator, store, reference)


def test_at_most_one_replaced_part_per_quantity_outlasts_the_undo_period(create_store):
    generator, store = random.Random(0), create_store()
    for _ in range(40):
        post_content(store, create_content(generator))
    finalize_changes(store)
    with store.open_records() as records:
        for index in records.list_chunk_indexes():
            layers = records.read_layers(index, records.read_chunk(index))
            assert sum(layer.period_s == 30 for layer in layers) <= 1 + len(QUANTITIES)


@pytest.mark.parametrize("flow", [2, 5])
def test_rest_of_a_split_post_keeps_a_sum_that_has_a_later_part(create_store, flow):
    def post_part(offset_s, flow):
        post_content(store, ReadingParts(30, create_flows({(START + offset_s, "a"): flow})))

    def post_rows(minutes):
        block = create_block(minutes, flow=9)
        store.apply_operation(
            StoreReadings(
                time=START, block=block, request_id="key", is_split=True, position=len(minutes) - 1
            )
        )

    store = create_store()
    post_part(0, 2), post_part(30, 2), post_rows([1]), post_part(0, flow), post_rows([0, 1])
    assert read_values(store)[0] == {(0, "a"): flow + 2, (1, "a"): 9}


def test_revisions_stay_small_while_changes_become_final_in_turn(create_store):
    generator, store = random.Random(0), create_store()
    for _ in range(30):
        post_content(store, content := create_content(generator)), post_content(store, content)
    for change in store.list_changes()[:-1]:
        run_operations(store.apply_operation, ChangePlanner(store, 1).plan_finalization(change, 0))
    with store.open_records() as records:
        for index in records.list_chunk_indexes():
            assert max(len(item.layers) for item in records.read_revisions(index)) <= 22


def test_stored_barrier_of_the_flow_leaves_the_weights_of_the_speed():
    def create_layer(period_s, stamp, offsets, **values):
        arrays = {key: np.float32(each)[:, None] for key, each in values.items()}
        block = ReadingBlock(START + np.array(offsets), ("a",), arrays)
        return Layer("", set_stamp(create_chunk(block), stamp), period_s=period_s)

    layers = [
        create_layer(30, 0, [0, 30], flow=[3, 1], speed=[120, 40]),
        create_layer(BARRIERS, 1, [0], flow=[TOMBSTONE]),
        create_layer(0, 5, [0], flow=[5], speed=[100]),
        create_layer(30, 9, [0], flow=[3], speed=[40]),
    ]
    assert get_cells(compute_readings(layers, 60).get_block(), quantity="speed") == {(0, "a"): 40}


def test_rest_of_a_split_post_revives_no_speed_that_a_later_import_has_invalidated(create_store):
    def create_parts(*speeds):
        values = {"flow": np.float32([[2], [2]]), "speed": np.float32(speeds)[:, None]}
        return ReadingParts(30, ReadingBlock(START + np.array([0, 30]), ("a",), values))

    def post_rows(minutes):
        block = create_block(minutes, flow=4, speed=80)
        store.apply_operation(
            StoreReadings(
                time=START, block=block, request_id="key", is_split=True, position=len(minutes) - 1
            )
        )

    post_content(store := create_store(), create_parts(120, 120))
    post_rows([1])
    import_content(store, create_block([0], flow=4, speed=40))
    import_content(store, create_parts(np.nan, 40))
    post_rows([0, 1])
    assert read_values(store)[1][0, "a"] == 40


def test_corrected_parts_of_an_older_format_2_copy_invalidate_no_later_ones():
    def convert_copy(version, whole, first):
        current = convert_chunk(create_chunk(create_block([0], flow=whole), version))
        parts = LegacyParts(
            0, create_chunk(create_flows({(START, "a"): first, (START + 30, "a"): 1}))
        )
        return [Layer("", current), *convert_parts(parts, 30, current, [], 60)]

    later = set_stamp(create_chunk(create_flows({(START + 30, "a"): 5})), START * 10**9)
    layers = [*convert_copy(2, 3, 2), Layer("", later, period_s=30), *convert_copy(1, 9, 1)]
    assert get_cells(compute_readings(layers, 60).get_block()) == {(0, "a"): 7}


def post_flow(store, offset_s, flow, hour=0, minute=0):
    """The offset_s None selects a whole value."""
    block = create_flows({(START + 60 * minute + (offset_s or 0), "a"): flow})
    parts = () if offset_s is None else (ReadingParts(30, block),)
    fields = {"time": START + 3600 * hour, "parts": parts}
    return store.apply_operation(StoreReadings(block=EMPTY_BLOCK if parts else block, **fields))


@pytest.mark.parametrize("minute", [0, 1])
def test_key_stores_no_other_row_among_later_parts_or_deletions(create_store, minute):
    def post_rows(minutes):
        contents = [ReadingParts(0, create_block(minutes, flow=2))]
        return store.apply_operation(*plan_request(contents, RequestKey("key")))

    store = create_store()
    for offset_s, flow in (0, 3), (30, 2), (None, 9), (0, 0):
        post_flow(store, offset_s, flow)
    post_rows([2]), post_flow(store, 0, 4)
    deletion = ChangePlanner(store, 1).plan_deletion(START + 60, None, None)
    run_operations(store.apply_operation, deletion)
    assert post_rows([minute, 2]).is_conflict
    assert read_values(store)[0] == {(0, "a"): 9}
    post_flow(store, 30, 2)
    assert read_values(store)[0] == {(0, "a"): 6}


def test_undo_removes_a_repeated_value_that_equals_the_sum_of_invalid_parts(create_store):
    store = create_store()
    for hour, (offset_s, flow) in enumerate([(None, 2), (0, 1), (30, 0), (None, 0), (30, 1)]):
        post_flow(store, offset_s, flow, hour)
    change_id = post_flow(store, None, 2, 5).change_id
    post_flow(store, None, 2, 6)
    planner = ChangePlanner(store, 1)
    changes = [planner.find_change(change_id)]
    run_operations(store.apply_operation, planner.plan_reversal(changes, True))
    run_operations(store.apply_operation, planner.plan_repetition_reversal(changes))
    assert read_values(store)[0][0, "a"] == 0


def test_import_without_overwrite_keeps_an_imported_part(create_store):
    def import_parts(flows):
        parts = ReadingParts(30, create_flows({(START + x, "a"): flows[x] for x in flows}))
        operations = ChangePlanner(store, 1).plan_import([parts], "file", overwrite=False)
        return run_operations(store.apply_operation, operations)

    store = create_store()
    import_parts({0: 2})
    assert import_parts({0: 3}).kept == 1
    assert import_parts({0: 2, 30: 5}).kept == 0
    assert read_values(store)[0] == {(0, "a"): 7}
