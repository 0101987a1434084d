"""`copy` and `store` share a history, and then each gets changes that the other lacks."""

from contextlib import closing

import pytest

from splitcast.region.readings import ReadingParts
from splitcast.storage.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.merging import merge_readings
from splitcast.storage.operations import OperationResult, StoreReadings
from splitcast.storage.readings import ReadingStore
from tests.support.readings import START, create_block, create_flows

DELETE = None


@pytest.fixture
def stores(tmp_path):
    with (
        closing(ReadingStore(tmp_path / "copy", 60)) as copy,
        closing(ReadingStore(tmp_path / "store", 60)) as store,
    ):
        yield copy, store


def change_flow(store, *flows):
    for flow in flows:
        if flow is DELETE:
            run_operations(
                store.apply_operation, ChangePlanner(store, 1).plan_deletion(None, None, None)
            )
        else:  # so far apart that each overwrite is a change of its own
            time = START + 10**5 * store.get_version()
            store.apply_operation(
                StoreReadings(time=time, block=create_flows({(START, "a"): flow}))
            )


def list_flows(blocks):
    return [flow for block in blocks for flow in block.values["flow"].ravel().tolist()]


@pytest.mark.parametrize(
    ("shared", "lost", "later", "expected", "conflicts"),
    [
        ([], [1], [], [1], []),
        ([1], [2], [], [2], []),
        ([1], [], [2], [2], []),
        ([1, 2], [1], [], [1], []),
        ([], [1], [1, 2], [2], []),
        ([1], [2], [3], [3], [2]),
        ([1], [2], [3, 1], [1], [2]),
        ([], [1], [2], [2], [1]),
        ([1], [], [DELETE], [], []),
        ([1], [2], [DELETE], [], []),
        ([1, DELETE], [1], [], [1], []),
        ([1], [DELETE], [], [1], []),
    ],
)
def test_later_value_wins(stores, shared, lost, later, expected, conflicts):
    copy, store = stores
    change_flow(copy, *shared, *lost)
    change_flow(store, *shared, *later)
    merge = merge_readings(copy, store, store.apply_operation, expiry=0)
    assert list_flows(store.read_blocks()) == expected
    assert list_flows(merge.conflicts) == conflicts
    assert merge_readings(copy, store, store.apply_operation, 0).result == OperationResult()


def test_post_between_the_plan_and_its_commit_is_kept(stores):
    copy, store = stores
    change_flow(copy, 1)

    def commit_after_post(operation):
        change_flow(store, 2)
        return store.apply_operation(operation)

    merge_readings(copy, store, commit_after_post, expiry=0)
    assert list_flows(store.read_blocks()) == [2]


def test_expired_readings_stay_expired_and_a_lost_deletion_is_reported(stores):
    copy, store = stores
    change_flow(copy, 1, DELETE, 2)
    merge = merge_readings(copy, store, store.apply_operation, expiry=START + 60)
    assert list_flows(store.read_blocks()) == []
    assert [line.split()[0] for line in merge.unrepeated] == ["delete"]


@pytest.mark.parametrize(("later", "expected"), [([], [7]), ([5], [5]), ([5, DELETE], [])])
def test_lost_part_completes_an_interval_that_has_no_reading(stores, later, expected):
    copy, store = stores
    for each, second, flow in ((copy, 0, 3), (store, 30, 4)):
        parts = ReadingParts(30, create_flows({(START + second, "a"): flow}))
        each.apply_operation(plan_post(create_block([]), [parts]))
    change_flow(store, *later)
    merge_readings(copy, store, store.apply_operation, expiry=0)
    assert list_flows(store.read_blocks()) == expected


def test_return_to_an_earlier_value_within_one_change_is_kept(stores):
    copy, store = stores
    for each, flows in ((copy, [1, 2]), (store, [1, 2, 1])):
        for flow in flows:
            each.apply_operation(plan_post(create_flows({(START, "a"): flow})))
    merge_readings(copy, store, store.apply_operation, expiry=0)
    assert list_flows(store.read_blocks()) == [1]


@pytest.mark.parametrize(("imported", "expected"), [(False, []), (True, [1])])
def test_merged_readings_expire_like_the_originals(stores, imported, expected):
    copy, store = stores
    copy.write_block(create_flows({(START, "a"): 1}), imported)
    merge_readings(copy, store, store.apply_operation, expiry=0)
    assert list_flows(store.read_blocks()) == [1]
    run_operations(store.apply_operation, ChangePlanner(store, 1).plan_retention(2**33, 2**33))
    assert list_flows(store.read_blocks()) == expected
