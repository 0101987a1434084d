"""The reply to POST /v1/readings agrees with what a real store then holds."""

import json
import random
import time
from contextlib import closing, suppress
from io import BytesIO
from itertools import permutations
from types import SimpleNamespace
from urllib.parse import urlencode

import numpy as np
import pytest

from splitcast.errors import ReplicaUnavailableError
from splitcast.http.authentication import Grant
from splitcast.http.responses import HttpError
from splitcast.ingest.service import ReadingService
from splitcast.schema.readings import ReadingParts
from splitcast.storage.readings import posts
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.operations import encode_operation
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.clocks import read_monotonic
from splitcast.worker.endpoints import readings as readings_endpoint
from tests.support.readings import (
    START,
    create_block,
    create_configuration,
    create_parameters,
    get_cells,
)


class Feed:
    """Calls the handler of a site with 300 s intervals, at a clock that the test sets."""

    def __init__(self, store):
        self.store, self.now = store, START + 3600
        self.queue_time = read_monotonic()
        self.permissions, self.is_bulk = {"write", "operator"}, True
        self.backend = SimpleNamespace(
            post_configuration=create_configuration(create_parameters(interval_s=300)),
            reading_service=ReadingService(store, store.apply_operation, store.preview_operation),
        )

    def post_rows(self, rows, key=None, arrival_time=None, **query):
        """Each row is (minutes after START, flow)."""
        body = "timestamp,detector_id,flow\n"
        body += "".join(f"{int(START + 60 * minute)},a,{flow}\n" for minute, flow in rows)
        call = SimpleNamespace(
            backend=self.backend,
            request=SimpleNamespace(
                headers={b"idempotency-key": key},
                grant=Grant(self.permissions),
                query=urlencode(query).encode(),
                arrival_time=arrival_time or time.monotonic(),
                is_bulk=self.is_bulk,
                queue_time=self.queue_time,
            ),
            open_body=lambda: BytesIO(body.encode()),
            get_parameters=lambda: query,
        )
        return json.loads(readings_endpoint.post_readings(call).partition(b"\r\n\r\n")[2] or "null")

    def read_flows(self):
        return {minute: flow for (minute, _), flow in get_cells(*self.store.read_blocks()).items()}


@pytest.fixture
def feed(tmp_path, monkeypatch):
    with closing(ReadingStore(tmp_path, 300)) as store:
        feed = Feed(store)
        monkeypatch.setattr(readings_endpoint, "time", lambda: feed.now)
        yield feed


def assert_conflict(feed, rows, key, **query):
    expected = feed.read_flows()
    with pytest.raises(HttpError, match="new key") as raised:
        feed.post_rows(rows, key, **query)
    assert (raised.value.status, feed.read_flows()) == (409, expected)


def test_row_that_was_in_the_future_needs_a_new_key(feed):
    rows = [(55, 1), (65, 2)]
    assert feed.post_rows(rows, b"key")["rejected_by_cause"] == {"future": 1}
    feed.now += 600
    assert_conflict(feed, rows, b"key")
    assert feed.post_rows(rows[1:], b"other")["accepted"] == 1
    assert feed.read_flows() == {55: 1, 65: 2}


def test_repeated_request_does_not_overwrite_a_correction(feed):
    feed.post_rows([(0, 1)], b"first")
    assert not feed.post_rows([(0, 1)], b"first")["superseded"]
    feed.post_rows([(0, 2)], b"second")
    assert feed.post_rows([(0, 1)], b"first")["superseded"]
    assert feed.read_flows() == {0: 2}


@pytest.mark.parametrize("max_row_count", [1, 2880])
def test_repeated_request_with_more_rows_keeps_later_changes(feed, monkeypatch, max_row_count):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", max_row_count)
    rows = [(45, 1), (50, 1), (55, 1), (65, 1)]
    assert feed.post_rows(rows, b"key")["accepted"] == 3
    feed.post_rows([(55, 7)])
    deletion = ChangePlanner(feed.store, 1).plan_deletion(START + 3000, START + 3300, None)
    run_operations(feed.store.apply_operation, deletion)
    feed.now += 600
    assert_conflict(feed, rows, b"key")
    assert feed.post_rows(rows[2::-1], b"key")["superseded"]
    assert feed.read_flows() == {45: 1, 55: 7}


def test_repeated_request_with_more_parts_keeps_corrected_parts_and_sums(feed):
    rows = [(minute, 1) for minute in range(50, 70)]
    assert 10 < feed.post_rows(rows, b"key", source_interval="60")["accepted"] < 20
    feed.post_rows([(60, 3)], source_interval="60")
    feed.post_rows([(50, 99)])
    feed.now += 600
    assert_conflict(feed, rows, b"key", source_interval="60")
    assert feed.read_flows()[50] == 99


def test_key_that_is_used_for_other_values_is_refused(feed):
    feed.post_rows([(0, 1)], b"key")
    for rows in ([(0, 2)], [(5, 1)], [(0, 1), (5, 1)]):
        assert_conflict(feed, rows, b"key")


def test_rejected_rows_are_never_summed_with_later_ones(feed):
    counts = [feed.post_rows([(minute, 100)])["accepted"] for minute in range(10, 16)]
    assert counts == [1, 0, 0, 0, 0, 1]
    assert feed.read_flows() == {10: 100, 15: 100}


def test_parts_with_a_stated_period_are_summed_across_requests(feed):
    for minute in range(10, 15):
        assert feed.post_rows([(minute, 20)], source_interval="60")["accepted"] == 1
    assert feed.read_flows() == {10: 100}


@pytest.mark.parametrize("seed", range(20))
def test_replies_to_a_write_token_do_not_depend_on_stored_values(tmp_path, monkeypatch, seed):
    """Two stores get different values in the same cells, and then the same requests."""

    def collect_replies(store, value_random):
        feed, request_random, requests = Feed(store), random.Random(seed), []
        for number in range(30):
            is_secret, is_part = number < 10, request_random.random() < 0.6
            minutes = [0, 2.5, 5, 7.5] if is_part else [0, 5]
            minutes = request_random.sample(minutes, request_random.randint(1, len(minutes)))
            rows = [
                (x, (value_random if is_secret else request_random).randrange(3)) for x in minutes
            ]
            query = {"source_interval": "150" if is_part else "300"}
            query |= {"dry_run": "true"} if request_random.random() < 0.2 else {}
            feed.permissions = {"write"}
            requests.append((rows, b"%d" % number, query))
            for rows, key, query in (
                requests[-1],
                request_random.choice(requests[10:] or requests[-1:]),
            ):
                reply = feed.post_rows(rows, key, **query)
                yield from [reply] * (not is_secret)

    monkeypatch.setattr(readings_endpoint, "time", lambda: START + 3600)
    results = []
    for name in "ab":
        with closing(ReadingStore(tmp_path / name, 300)) as store:
            results.append(list(collect_replies(store, random.Random(f"{seed}{name}"))))
    assert results[0] == results[1]
    assert any(reply["overwritten"] for reply in results[0])


def undo_change(store, change_id):
    planner = ChangePlanner(store, 1)
    changes = [planner.find_change(change_id)]
    run_operations(store.apply_operation, planner.plan_reversal(changes, True))
    run_operations(store.apply_operation, planner.plan_repetition_reversal(changes))


def test_repetition_that_is_split_differently_keeps_a_correction(feed, monkeypatch):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 2)
    rows = [(50, 1), (55, 1), (65, 1)]
    assert feed.post_rows(rows, b"key")["accepted"] == 2
    feed.post_rows([(50, 7), (55, 7)])
    feed.now += 600
    assert_conflict(feed, rows, b"key")
    assert feed.read_flows() == {50: 7, 55: 7}


def test_request_without_an_accepted_row_leaves_its_key_unused(feed):
    feed.store.write_block(create_block([65], flow=10), imported=False)
    assert feed.post_rows([(65, 25)], b"key")["accepted"] == 0
    feed.now += 600
    assert feed.post_rows([(65, 25)], b"key")["overwritten"] == 1
    assert feed.read_flows() == {65: 25}


def test_split_post_is_one_change_if_it_overwrites_and_else_none(feed, monkeypatch):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 1)
    assert feed.post_rows([(-5000, 1), (5, 1)], source_interval="300")["change_id"] is None
    rows = [(minute, 2) for minute in (-5005, -5000, 0, 5, 10)]
    reply = feed.post_rows(rows, b"key")
    assert feed.post_rows(rows, b"key") == reply
    (change,) = feed.store.list_changes()
    assert (change.change_id, change.overwritten, reply["overwritten"]) == (
        reply["change_id"],
        2,
        2,
    )
    undo_change(feed.store, reply["change_id"])
    assert feed.read_flows() == {-5000: 1, 5: 1}


@pytest.mark.parametrize("order", list(permutations(range(4))))
def test_posts_take_effect_in_the_order_of_their_arrival(feed, order):
    feed.post_rows([(5 * index, 99) for index in range(4)], arrival_time=1)
    for number in order:
        rows = [(5 * index, number) for index in range(number, 4)]
        feed.post_rows(rows, arrival_time=2 + number)
    assert feed.read_flows() == {0: 0, 5: 1, 10: 2, 15: 3}


def test_wrong_post_that_is_repeated_without_a_key_can_be_undone(feed):
    feed.post_rows([(0, 1)])
    change_id, _ = (feed.post_rows([(0, 99)])["change_id"] for _ in range(2))
    undo_change(feed.store, change_id)
    assert feed.read_flows() == {0: 1}


def test_sparse_post_has_small_operations():
    flows = np.where(np.eye(1500), 1, np.nan)
    block = create_block(range(1500), list(map(str, range(1500))), flow=flows)
    operations = posts.plan_request(list(posts.split_contents([block], 60)))
    assert max(len(encode_operation(operation)) for operation in operations) < 1 << 20
    assert sum(np.nansum(operation.block.values["flow"]) for operation in operations) == 1500


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ST30: it equals a new post")
def test_delayed_post_without_a_key_keeps_a_correction_at_another_replica(feed):
    feed.post_rows([(0, 2)], arrival_time=2)
    feed.backend.reading_service = ReadingService(feed.store, feed.store.apply_operation, None)
    feed.post_rows([(0, 1)], arrival_time=1)
    assert feed.read_flows() == {0: 2}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="QR8: it equals a new post")
def test_repetition_of_a_post_that_was_never_stored_keeps_a_correction(feed):
    record_operations(feed, failing_position=0)
    with suppress(ReplicaUnavailableError):
        feed.post_rows([(0, 1)], b"key")
    record_operations(feed)
    feed.post_rows([(0, 2)])
    feed.post_rows([(0, 1)], b"key")
    assert feed.read_flows() == {0: 2}


def test_correction_that_a_delayed_post_at_another_replica_replaced_can_be_brought_back(feed):
    feed.post_rows([(0, 2)], arrival_time=2)
    feed.backend.reading_service = ReadingService(feed.store, feed.store.apply_operation, None)
    undo_change(feed.store, feed.post_rows([(0, 1)], arrival_time=1)["change_id"])
    assert feed.read_flows() == {0: 2}


@pytest.mark.parametrize("is_repeated", [True, False])
def test_earlier_post_does_not_follow_a_correction_whose_first_reply_was_an_error(
    feed, is_repeated
):
    def store_and_fail_once(operation):
        result = feed.store.apply_operation(operation)
        if errors:
            raise errors.pop()
        return result

    errors = [ReplicaUnavailableError("injected")]
    feed.backend.reading_service = ReadingService(feed.store, store_and_fail_once, None)
    with pytest.raises(ReplicaUnavailableError, match="injected"):
        feed.post_rows([(0, 2)], b"key", arrival_time=2)
    if is_repeated:
        feed.post_rows([(0, 2)], b"key", arrival_time=3)
    with pytest.raises(ReplicaUnavailableError, match="later posts"):
        feed.post_rows([(0, 1)], arrival_time=1)
    assert feed.read_flows() == {0: 2}


@pytest.mark.parametrize("row_count", [1, 2, 3, 100])
@pytest.mark.parametrize("wrong_minute", [0, 5, 10])
def test_one_undo_corrects_a_growing_file_of_any_size(feed, monkeypatch, row_count, wrong_minute):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", row_count)
    expected, change_ids = dict.fromkeys([0, 5, 10], 1), set()
    feed.post_rows(expected.items())
    for minute in (10, 15, 20, 25):
        expected[minute] = 1
        change_ids.add(feed.post_rows((expected | {wrong_minute: 9}).items())["change_id"])
    (change,) = feed.store.list_changes()
    assert change_ids == {change.change_id, None}
    undo_change(feed.store, change.change_id)
    assert feed.read_flows() == expected


def test_large_repetitions_accumulate_no_layers(feed, monkeypatch):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 1)
    for _ in range(10):
        feed.post_rows([(0, 1), (5, 2)])
    with feed.store.open_records() as records:
        index = records.list_chunk_indexes()[0]
        assert len(records.read_layers(index, records.read_chunk(index))) == 2


def test_undo_keeps_what_a_large_repetition_has_added(feed, monkeypatch):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 1)
    for rows in ([(0, 1)], [(0, 9)], [(0, 9), (5, 2)]):
        feed.post_rows(rows)
    for change in feed.store.list_changes():
        undo_change(feed.store, change.change_id)
    assert feed.read_flows() == {0: 1, 5: 2}


def record_operations(feed, failing_position=None):
    def apply_operation(operation):
        if len(operations) == failing_position:
            raise ReplicaUnavailableError("injected")
        operations.append(operation)
        return feed.store.apply_operation(operation)

    operations, store = [], feed.store
    feed.backend.reading_service = ReadingService(store, apply_operation, store.preview_operation)
    return operations


SPREAD_ROWS = [(-160 * index, 10 + index) for index in range(40)]  # one in each chunk


def store_large_chunks(feed, monkeypatch, chunk_count=40):
    """An operation may rewrite one of them, and a live post 16."""
    minutes = sorted(minute for minute, _ in SPREAD_ROWS[:chunk_count])
    detector_ids = tuple(f"other{index}" for index in range(500))
    feed.store.write_block(create_block(minutes, detector_ids, flow=1), imported=True)
    with feed.store.open_records() as records:
        size = records.count_chunk_bytes(START // feed.store.chunk_span_s)
    monkeypatch.setattr(posts, "MAX_LIVE_CHUNK_BYTES", 16.5 * size)
    monkeypatch.setattr(posts, "MAX_OPERATION_CHUNK_BYTES", 1.5 * size)


def read_own_flows(feed):
    return {
        x: flow for (x, key), flow in get_cells(*feed.store.read_blocks()).items() if key == "a"
    }


@pytest.mark.parametrize(("chunk_count", "expected"), [(40, 40), (20, 20), (16, 1)])
def test_narrow_post_rewrites_few_large_chunks_at_once_and_the_newest_first(
    feed, monkeypatch, chunk_count, expected
):
    store_large_chunks(feed, monkeypatch, chunk_count)
    operations = record_operations(feed)
    assert feed.post_rows(SPREAD_ROWS, source_interval="300")["accepted"] == 40
    assert len(operations) == expected and START in operations[0].block.timestamps
    assert read_own_flows(feed) == dict(SPREAD_ROWS)


@pytest.mark.parametrize("has_large_chunks", [True, False])
@pytest.mark.parametrize(("wait_s", "expected"), [(0, 6), (40, 2), (58, 0)])
def test_narrow_post_ends_before_its_timeout_blocks_the_feed(
    feed, monkeypatch, wait_s, expected, has_large_chunks
):
    if has_large_chunks:
        store_large_chunks(feed, monkeypatch)
    else:
        monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 1)
    operations, feed.queue_time = record_operations(feed), 1000 - wait_s
    monkeypatch.setattr(
        "splitcast.storage.readings.post_writer.read_monotonic", lambda: 1000 + 10 * len(operations)
    )
    with pytest.raises(ReplicaUnavailableError, match="site import"):
        feed.post_rows(SPREAD_ROWS, source_interval="300")
    assert len(operations) == expected


@pytest.mark.parametrize("factors", [(1, 1), (1, 2), (1, 100), (100, 1)])
@pytest.mark.parametrize("failing_position", [None, 3])
def test_repetition_is_split_like_its_first_attempt(feed, monkeypatch, factors, failing_position):
    store_large_chunks(feed, monkeypatch)
    max_bytes, corrected_flows = posts.MAX_OPERATION_CHUNK_BYTES, []
    for factor, position in zip(factors, (failing_position, None), strict=True):
        monkeypatch.setattr(posts, "MAX_OPERATION_CHUNK_BYTES", factor * max_bytes)
        record_operations(feed, position)
        with suppress(ReplicaUnavailableError):
            feed.post_rows(SPREAD_ROWS, b"key", source_interval="300")
        record_operations(feed)
        corrected_flows.append(read_own_flows(feed)[0])
        feed.post_rows([(0, 99)], source_interval="300")
    assert corrected_flows == [10, 99]
    assert read_own_flows(feed) == dict(SPREAD_ROWS) | {0: 99}
    assert feed.post_rows(SPREAD_ROWS, b"key", source_interval="300", dry_run="true")["superseded"]
    assert_conflict(feed, SPREAD_ROWS[1:], b"key", source_interval="300")


def test_dry_run_gets_the_bulk_timeout_too(feed, monkeypatch):
    store_large_chunks(feed, monkeypatch)
    feed.is_bulk = False
    assert feed.post_rows(SPREAD_ROWS, source_interval="300", dry_run="true") is None


def test_repetition_after_the_ids_were_qualified_is_no_conflict(feed):
    def store_flow(detector_id, flow):
        contents = [ReadingParts(0, create_block([0], (detector_id,), flow=flow))]
        submission = SimpleNamespace(contents=contents, detector_ids=(detector_id,))
        return feed.backend.reading_service.store_post(submission, posts.RequestKey("key"), 0)

    store_flow("a", 1)
    version = feed.store.get_version()
    assert not store_flow("north/a", 1).is_conflict
    assert store_flow("north/a", 2).is_conflict and store_flow("north/b", 1).is_conflict
    assert feed.store.get_version() == version
