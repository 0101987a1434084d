import itertools
import os
import random
import time
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from splitcast.errors import ReplicaUnavailableError
from splitcast.schema.readings import ReadingParts
from splitcast.storage.readings import posts
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.post_writer import PostWriter
from splitcast.storage.readings.store import ReadingStore
from tests.support.readings import START, create_block, create_flows, get_cells


def run_feed(directory, seed, monkeypatch):
    """Post a file that grows, changes or stays the same. Return the readings after each step."""
    generator, flows, states = random.Random(seed), {(START, "a"): 0}, []
    with closing(ReadingStore(directory, 60)) as store:
        writer = PostWriter(store.apply_operation, 60)
        for hour in range(14):
            monkeypatch.setattr(time, "time", lambda hour=hour: START + 3600 * hour)
            if (changes := store.list_changes()) and generator.random() < 0.3:
                change = generator.choice(changes)
                operations = ChangePlanner(store, 1).plan_reversal(change, not change.is_undone)
                run_operations(store.apply_operation, operations)
            else:
                for index in generator.sample(range(-5, 5), generator.choice([0, 1, 4])):
                    flows[START + 600 * index, "a"] = generator.randrange(3)
                writer.store_post(list(posts.split_contents([create_flows(flows)], 60)), None, hour)
            states.append(get_cells(*store.read_blocks()))
    return states


@pytest.mark.parametrize("seed", range(20))
def test_undo_does_not_depend_on_how_posts_are_split(tmp_path, monkeypatch, seed):
    expected = run_feed(tmp_path / "whole", seed, monkeypatch)
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 1 + seed % 3)
    assert run_feed(tmp_path / "split", seed, monkeypatch) == expected


def test_corrected_large_post_counts_each_pending_interval_once(tmp_path, monkeypatch):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 2)
    with closing(ReadingStore(tmp_path, 60)) as store:
        writer = PostWriter(store.apply_operation, 60)
        for flow in (1, 9, 2):
            flows = {(START + 30, "a"): 1, (START + 60, "a"): 1, (START + 90, "a"): flow}
            contents = posts.split_contents([ReadingParts(30, create_flows(flows))], 60)
            assert writer.store_post(list(contents), None, 0).pending_intervals == 1


@pytest.mark.parametrize("position", [1, 2, 3])
@pytest.mark.parametrize("is_killed", [False, True])
def test_undo_keeps_a_corrected_post_that_was_disturbed(tmp_path, monkeypatch, position, is_killed):
    """After `position` operations, the undo runs, or the post is lost and sent again."""
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 1)
    with closing(ReadingStore(tmp_path, 60)) as store:
        store.write_block(create_block([2], flow=1), imported=False)
        wrong, right = (
            list(posts.split_contents([create_block(range(3), flow=[[1], [1], [flow]])], 60))
            for flow in (9, 1)
        )
        writer, counter = PostWriter(store.apply_operation, 60), itertools.count(1)
        writer.store_post(wrong, None, 0)
        undo = ChangePlanner(store, 1).plan_reversal(store.list_changes()[0], True)

        def apply_and_disturb(operation):
            result = store.apply_operation(operation)
            if next(counter) == position:
                if is_killed:
                    raise KeyboardInterrupt
                run_operations(store.apply_operation, undo)
            return result

        try:
            PostWriter(apply_and_disturb, 60).store_post(right, None, 0)
        except KeyboardInterrupt:
            writer.store_post(right, None, 0)
        run_operations(store.apply_operation, undo)
        assert get_cells(*store.read_blocks()) == get_cells(create_block(range(3), flow=1))


def test_undo_finds_a_value_that_an_interrupted_post_has_repeated(tmp_path, monkeypatch):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 1)
    with closing(ReadingStore(tmp_path, 60)) as store:
        for flow in (1, 9):
            store.write_block(block := create_block([0, 1], flow=flow), imported=False)
        store.apply_operation(posts.plan_request(list(posts.split_contents([block], 60)))[0])
        planner, changes = ChangePlanner(store, 1), store.list_changes()
        run_operations(store.apply_operation, planner.plan_reversal(changes, True))
        result = run_operations(store.apply_operation, planner.plan_repetition_reversal(changes))
        assert result.overwritten == 1
        assert get_cells(*store.read_blocks()) == {(0, "a"): 1, (1, "a"): 1}


@pytest.mark.parametrize("position", [1, 2])
def test_repetition_completes_an_interrupted_post_and_keeps_corrections(
    tmp_path, monkeypatch, position
):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 1)
    contents, key = (
        list(posts.split_contents([create_block(range(4), flow=1)], 60)),
        posts.RequestKey("k"),
    )
    with closing(ReadingStore(tmp_path, 60)) as store:
        run_operations(store.apply_operation, posts.plan_request(contents, key)[:position])
        store.write_block(create_block([0, 2], flow=7), imported=False)
        assert PostWriter(store.apply_operation, 60).store_post(contents, key, 0).is_superseded
        assert list(get_cells(*store.read_blocks()).values()) == [7, 1, 7, 1]


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_value_under_a_delayed_post_and_a_later_change_can_be_brought_back(
    tmp_path, monkeypatch, is_interrupted, is_deleted
):
    def split_flows(flows):
        block = create_flows({(START + 60 * minute, "a"): flows[minute] for minute in flows})
        return list(posts.split_contents([block], 60))

    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 1 if is_interrupted else 2)
    with closing(ReadingStore(tmp_path, 60)) as store:
        writer, planner = PostWriter(store.apply_operation, 60), ChangePlanner(store, 1)
        delayed, key = split_flows({0: 5, 1: 20}), posts.RequestKey("key")
        writer.store_post(split_flows({1: 10}), None, 0)
        if is_interrupted:
            store.apply_operation(posts.plan_request(delayed, key)[0])
        writer.store_post(split_flows({2 if is_deleted else 1: 30}), None, 2)
        if is_deleted:
            run_operations(store.apply_operation, planner.plan_deletion(START + 60, None, None))
        writer.store_post(delayed, key, 1)
        assert get_cells(*store.read_blocks()).get((1, "a")) == (None if is_deleted else 30)
        run_operations(store.apply_operation, planner.plan_reversal(store.list_changes(), True))
        assert get_cells(*store.read_blocks())[1, "a"] == 10


def test_undo_of_a_split_post_brings_back_parts_with_the_same_sum(tmp_path, monkeypatch):
    def post_parts(flows):
        parts = ReadingParts(30, create_flows({(START + x, "a"): flows[x] for x in flows}))
        writer.store_post(list(posts.split_contents([parts], 60)), None, 0)

    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 2)
    with closing(ReadingStore(tmp_path, 60)) as store:
        writer = PostWriter(store.apply_operation, 60)
        post_parts({0: 1, 30: 9, 60: 1, 90: 1})
        post_parts({0: 5, 30: 5, 60: 2, 90: 2})
        undo = ChangePlanner(store, 1).plan_reversal(store.list_changes(), True)
        run_operations(store.apply_operation, undo)
        post_parts({0: 2})
        assert get_cells(*store.read_blocks()) == {(0, "a"): 11, (1, "a"): 2}


@pytest.mark.parametrize("seed", range(30))
def test_resumed_post_precedes_the_writes_since_its_first_attempt(tmp_path, monkeypatch, seed):
    """The exception is a sum that has got a part since, which stays."""

    def create_contents(minutes, offsets=None):
        times = [START + 60 * minute + x for minute in minutes for x in offsets or [0]]
        block = create_flows({(each, "a"): generator.randrange(3) for each in times})
        return list(posts.split_contents([ReadingParts(30, block) if offsets else block], 60))

    def write_randomly(stores, count):
        for _ in range(count):
            minute, is_deletion = generator.randrange(3), generator.random() < 0.2
            offsets = generator.choice([None, None, [0], [30], [0, 30]])
            contents, start = create_contents([minute], offsets), START + 60 * minute
            ends_with_part[minute] = bool(offsets) and not is_deletion
            for store in stores:
                deletion = ChangePlanner(store, 1).plan_deletion(start, start + 60, None)
                operations = deletion if is_deletion else posts.plan_request(contents)
                run_operations(store.apply_operation, operations)

    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 2)
    generator, ends_with_part = random.Random(seed), {}
    with (
        closing(ReadingStore(tmp_path / "resumed", 60)) as resumed,
        closing(ReadingStore(tmp_path / "reference", 60)) as reference,
    ):
        for store in (stores := [resumed, reference]):
            store.write_block(create_block(range(3), flow=7), imported=False)
        write_randomly(stores, 6)
        operations = posts.plan_request(create_contents(range(3)), posts.RequestKey("key"))
        run_operations(reference.apply_operation, operations)
        resumed.apply_operation(operations[0])
        ends_with_part.clear()
        write_randomly(stores, 6)
        before = get_cells(*resumed.read_blocks())
        run_operations(resumed.apply_operation, operations)
        after, expected = (get_cells(*store.read_blocks()) for store in stores)
        if ends_with_part.get(2) and after.get((2, "a")) == before.get((2, "a")):
            after.pop((2, "a"), None), expected.pop((2, "a"), None)
        assert after == expected


def test_value_under_a_delayed_post_that_equals_a_later_one_can_be_brought_back(tmp_path):
    with closing(ReadingStore(tmp_path, 60)) as store:
        writer = PostWriter(store.apply_operation, 60)
        for flow, arrival_time in ((10, 0), (22, 2), (22, 1)):
            contents = list(posts.split_contents([create_block([0], flow=flow)], 60))
            writer.store_post(contents, None, arrival_time)
        planner, changes = ChangePlanner(store, 1), store.list_changes()
        run_operations(store.apply_operation, planner.plan_reversal(changes, True))
        run_operations(store.apply_operation, planner.plan_repetition_reversal(changes))
        assert get_cells(*store.read_blocks()) == {(0, "a"): 10}


def test_large_post_of_parts_that_an_earlier_release_accepted_can_be_repeated(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 2)
    parts = ReadingParts(30, create_flows({(START + x, "a"): 1 for x in range(0, 120, 30)}))
    contents, key = list(posts.split_contents([parts], 60)), posts.RequestKey("key")
    with closing(ReadingStore(tmp_path, 60)) as store:
        for operation in posts.plan_request(contents, key):
            store.apply_operation(replace(operation, rows_digest="", position=0, legacy_position=0))
        assert PostWriter(store.apply_operation, 60).store_post(contents, key, 0).added == 2
        assert get_cells(*store.read_blocks()) == {(0, "a"): 2, (1, "a"): 2}


@pytest.mark.parametrize("is_worker", [False, True])
def test_only_another_process_wakes_the_worker(tmp_path, is_worker):
    with closing(ReadingStore(tmp_path, 60, exclusive_reads=is_worker)) as store:
        store.write_block(create_flows({(START, "a"): 1}), imported=False)
        os.utime(store.environment.directory, (0, 0))
        store.write_block(create_flows({(START, "b"): 1}), imported=False)
        assert (store.environment.directory.stat().st_mtime == 0) == is_worker


@pytest.mark.parametrize("has_failed", [False, True])
@pytest.mark.parametrize("correction_ids", ["a", "ab"])
def test_correction_follows_a_post_that_another_feed_has_overtaken(
    tmp_path, correction_ids, has_failed
):
    def store_flow(detector_ids, flow, arrival_time):
        contents = [ReadingParts(0, create_block([0], detector_ids, flow=flow))]
        return writer.store_post(contents, None, arrival_time)

    def apply_operation(operation):
        if is_first := operation.block.values["flow"][0, 0] == 1:
            store_flow("b", 3, arrival_time=3)
        result = store.apply_operation(operation)
        if is_first and has_failed:
            raise ReplicaUnavailableError("injected")
        return result

    with closing(ReadingStore(tmp_path, 60)) as store:
        writer = PostWriter(apply_operation, 60)
        with suppress(ReplicaUnavailableError):
            store_flow("a", 1, arrival_time=1)
        if "b" in correction_ids:  # it would have to follow the first post and precede the third
            with pytest.raises(ReplicaUnavailableError, match="repeat the request"):
                store_flow(correction_ids, 2, arrival_time=2)
        else:
            store_flow(correction_ids, 2, arrival_time=2)
            assert get_cells(*store.read_blocks()) == {(0, "a"): 2, (0, "b"): 3}
