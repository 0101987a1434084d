"""Posts that share a transaction have the records and results of separate transactions."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from msgspec.structs import replace

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.storage.readings import appendices
from splitcast.storage.readings.changes import ChangePlanner
from splitcast.storage.readings.chunks import CHUNK_INTERVALS
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.records import Records
from splitcast.storage.readings.store import MAX_READINGS_PER_TRANSACTION, ReadingStore
from splitcast.worker.group_commit import GroupCommitter
from tests.support.cluster import wait_until
from tests.support.readings import START, create_block, get_cells

CHUNK_SPAN_S = 60 * CHUNK_INTERVALS


def generate_post(choice, number):
    minute = number // 4 - choice.choice([0, 0, 0, 1, 40])
    keys = choice.sample("abcdef", choice.randint(1, 2))
    block = create_block(range(minute, minute + choice.choice([1, 1, 2])), keys, flow=number % 7)
    request_id = choice.choice(["", f"key{number // 3}"])  # with repetitions and conflicts
    rows_digest = request_id and choice.choice("xy")
    return StoreReadings(time=START, block=block, request_id=request_id, rows_digest=rows_digest)


def read_items(store):
    with store.environment.begin_read() as transaction:
        return list(transaction.cursor())


@pytest.mark.parametrize("seed", range(4))
def test_groups_and_aborted_groups_equal_single_operations(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(appendices, "MIN_CHUNK_BYTES", 0)
    monkeypatch.setattr(appendices, "MAX_APPENDIX_COUNT", 12)
    choice, has_cached_chunk = random.Random(seed), False
    with (
        closing(ReadingStore(tmp_path / "grouped", 60)) as grouped,
        closing(ReadingStore(tmp_path / "single", 60)) as single,
    ):
        for number in range(0, 240, 6):
            group, aborted = (
                [generate_post(choice, number + x) for x in range(choice.randint(1, 6))]
                for _ in range(2)
            )
            if choice.random() < 0.3:
                with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
                    patch.setattr(Records, "write_metadata", lambda _: 1 / 0)
                    grouped.apply_operations(aborted)
            if choice.random() < 0.2 and (changes := single.list_changes()):
                change = choice.choice(changes)
                reversal = ChangePlanner(single, 1).plan_reversal(change, not change.is_undone)
                group = [*(replace(item, time=START) for item in reversal), *group]
            first_version, expected = single.get_version(), []
            for operation in group:
                single._chunk_cache.clear()
                expected.append(single.apply_operation(operation))
            assert grouped.apply_operations(group) == expected
            assert read_items(grouped) == read_items(single)
            assert grouped.get_version() == grouped.written_version == single.get_version()
            assert grouped.get_latest_timestamp() == single.get_latest_timestamp()
            for version in range(first_version + 1, single.get_version() + 1):
                writes = [filter(None, [store.get_write(version)]) for store in (grouped, single)]
                assert get_cells(*writes[0]) == get_cells(*writes[1])
            has_cached_chunk |= bool(grouped._chunk_cache)
        assert has_cached_chunk and grouped.verify_content()


def test_post_to_a_chunk_with_appendices_does_not_read_it(tmp_path, monkeypatch):
    monkeypatch.setattr(appendices, "MIN_CHUNK_BYTES", 0)
    with closing(ReadingStore(tmp_path, 60)) as store:
        for key in "abc":
            store.write_block(create_block([0], key, flow=1), imported=False)
        with monkeypatch.context() as patch:
            patch.delattr(Records, "read_base_chunk")
            patch.delattr(Records, "read_appendices")
            store.write_block(create_block([0], "d", flow=2), imported=False)
        assert get_cells(*store.read_blocks())[0, "d"] == 2


def commit_burst(operations, error=None):
    """Return each group that was tried and each outcome. `error` is that of request_id "bad"."""
    groups, is_released = [], threading.Event()

    def apply_operations(group):
        groups.append(request_ids := [item.request_id for item in group])
        is_released.wait()
        if "bad" in request_ids:
            raise error
        return request_ids

    committer, futures = GroupCommitter(apply_operations, CHUNK_SPAN_S), []
    with ThreadPoolExecutor(len(operations)) as executor:
        try:
            for operation in operations:
                futures.append(executor.submit(committer.apply_operation, operation))
                wait_until(lambda: groups and len(committer._queue) == len(futures) - 1)
            assert not any(future.done() for future in futures)
        finally:
            is_released.set()
    return groups, [future.exception() or future.result() for future in futures]


def create_posts(*request_ids, detector_count=1):
    block = create_block([0], [*map(str, range(detector_count))], flow=1)
    return [StoreReadings(time=START, block=block, request_id=key) for key in request_ids]


def test_only_small_posts_share_a_commit(tmp_path):
    with closing(ReadingStore(tmp_path, 60)) as store:
        other, *_ = ChangePlanner(store, 1).plan_import([create_block([0], "a", flow=1)], "")
    operations = [*create_posts(*"abc"), replace(other, request_id="d"), *create_posts("e")]
    operations += create_posts(*"fg", detector_count=MAX_READINGS_PER_TRANSACTION // 2)
    groups, results = commit_burst(operations)
    assert groups == [["a"], ["b", "c"], ["d"], ["e", "f"], ["g"]] and results == [*"abcdefg"]


def create_backfill(day):
    """Return a small post that rewrites each chunk of that day."""
    block = create_block(range(1440 * day, 1440 * (day + 1), CHUNK_INTERVALS), "a", flow=1)
    return StoreReadings(time=START, block=block, request_id=str(day))


def test_posts_to_many_chunks_share_no_commit():
    groups, _ = commit_burst([*create_posts("a"), *map(create_backfill, [1, 2, 3])])
    assert groups == [["a"], ["1"], ["2"], ["3"]]


@pytest.mark.parametrize("error", [CorruptStoreError("checksum mismatch"), ValueError()])
def test_error_of_one_post_fails_no_other(error):
    assert commit_burst(create_posts("a", "b", "bad", "c"), error)[1] == ["a", "b", error, "c"]


def test_failure_of_the_disk_confirms_no_post_of_its_group_and_repeats_none():
    groups, results = commit_burst(create_posts("a", "b", "bad"), error := StorageError("EIO"))
    assert groups == [["a"], ["b", "bad"]] and results == ["a", error, error]
