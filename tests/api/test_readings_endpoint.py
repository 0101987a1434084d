"""The reply to POST /v1/readings agrees with what a real store then holds."""

import json
import time
from contextlib import closing
from io import BytesIO
from itertools import permutations
from types import SimpleNamespace
from urllib.parse import urlencode

import numpy as np
import pytest

from splitcast.api import readings_endpoint
from splitcast.errors import ReplicaUnavailableError
from splitcast.storage import posts
from splitcast.storage.changes import ChangePlanner, run_operations
from splitcast.storage.operations import encode_operation
from splitcast.storage.post_writer import PostWriter
from splitcast.storage.readings import ReadingStore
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
        self.backend = SimpleNamespace(
            observe_post=lambda _: None,
            post_configuration=create_configuration(create_parameters(interval_s=300)),
            store_post=PostWriter(store.apply_operation, 300).store_post,
            count_posted_rows=lambda *_: None,
        )

    def post_rows(self, rows, key=None, arrival_time=None, **query):
        """Each row is (minutes after START, flow)."""
        body = "timestamp,detector_id,flow\n"
        body += "".join(f"{START + 60 * minute},a,{flow}\n" for minute, flow in rows)
        call = SimpleNamespace(
            backend=self.backend,
            request=SimpleNamespace(
                headers={b"idempotency-key": key},
                query=urlencode(query).encode(),
                arrival_time=arrival_time or time.monotonic(),
            ),
            open_body=lambda: BytesIO(body.encode()),
            get_parameters=lambda: query,
        )
        return json.loads(readings_endpoint.post_readings(call).partition(b"\r\n\r\n")[2])

    def read_flows(self):
        return {minute: flow for (minute, _), flow in get_cells(*self.store.read_blocks()).items()}


@pytest.fixture
def feed(tmp_path, monkeypatch):
    with closing(ReadingStore(tmp_path, 300)) as store:
        feed = Feed(store)
        monkeypatch.setattr(readings_endpoint, "time", lambda: feed.now)
        yield feed


def test_repeated_request_stores_the_row_that_was_in_the_future(feed):
    rows = [(55, 1), (65, 2)]
    assert feed.post_rows(rows, b"key")["rejected_by_cause"] == {"future": 1}
    feed.now += 600
    assert feed.post_rows(rows, b"key")["accepted"] == 2
    assert feed.read_flows() == {55: 1, 65: 2}


def test_repeated_request_does_not_overwrite_a_correction(feed):
    feed.post_rows([(0, 1)], b"first")
    feed.post_rows([(0, 2)], b"second")
    feed.post_rows([(0, 1)], b"first")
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
    assert feed.post_rows(rows, b"key")["accepted"] == 4
    assert feed.read_flows() == {45: 1, 55: 7, 65: 1}


def test_repeated_request_with_more_parts_keeps_corrected_parts_and_sums(feed):
    rows = [(minute, 1) for minute in range(50, 70)]
    assert 10 < feed.post_rows(rows, b"key", source_interval="60")["accepted"] < 20
    feed.post_rows([(60, 3)], source_interval="60")
    feed.post_rows([(50, 99)])
    feed.now += 600
    assert feed.post_rows(rows, b"key", source_interval="60")["accepted"] == 20
    assert feed.read_flows() == {50: 99, 55: 5, 60: 7, 65: 5}


def test_key_that_is_used_for_another_body_loses_no_reading(feed):
    for flow in (1, 2):
        feed.post_rows([(0, flow)], b"key")
    assert feed.read_flows() == {0: 2}


def test_rejected_rows_are_never_summed_with_later_ones(feed):
    counts = [feed.post_rows([(minute, 100)])["accepted"] for minute in range(10, 16)]
    assert counts == [1, 0, 0, 0, 0, 1]
    assert feed.read_flows() == {10: 100, 15: 100}


def test_parts_with_a_stated_period_are_summed_across_requests(feed):
    for minute in range(10, 15):
        assert feed.post_rows([(minute, 20)], source_interval="60")["accepted"] == 1
    assert feed.read_flows() == {10: 100}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="SV34: `overwritten` confirms a guess"
)
def test_reply_does_not_confirm_a_guess(feed):
    feed.post_rows([(0, 17), (5, 23)])
    right, wrong = (feed.post_rows([(minute, 17)]) for minute in (0, 5))
    assert right["overwritten"] == wrong["overwritten"]


def undo_change(store, change_id):
    planner = ChangePlanner(store, 1)
    run_operations(
        store.apply_operation, planner.plan_reversal(planner.find_change(change_id), True)
    )


def test_repetition_that_is_split_differently_keeps_a_correction(feed, monkeypatch):
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 2)
    rows = [(50, 1), (55, 1), (65, 1)]
    assert feed.post_rows(rows, b"key")["accepted"] == 2
    feed.post_rows([(50, 7), (55, 7)])
    feed.now += 600
    assert feed.post_rows(rows, b"key")["overwritten"] == 0
    assert feed.read_flows() == {50: 7, 55: 7, 65: 1}


def test_repetition_overwrites_an_older_value_with_a_row_that_was_rejected(feed):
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
    (change_id,) = {feed.post_rows([(0, 99)])["change_id"] for _ in range(2)}
    undo_change(feed.store, change_id)
    assert feed.read_flows() == {0: 1}


def test_sparse_post_has_small_operations():
    flows = np.where(np.eye(1500), 1, np.nan)
    block = create_block(range(1500), list(map(str, range(1500))), flow=flows)
    operations = posts.plan_request(list(posts.split_contents([block], 60)))
    assert max(len(encode_operation(operation)) for operation in operations) < 1 << 20
    assert sum(np.nansum(operation.block.values["flow"]) for operation in operations) == 1500


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="ST30: without a key, posts to two replicas have no order",
)
def test_delayed_post_without_a_key_keeps_a_correction_at_another_replica(feed):
    feed.post_rows([(0, 2)], arrival_time=2)
    feed.backend.store_post = PostWriter(feed.store.apply_operation, 300).store_post
    feed.post_rows([(0, 1)], arrival_time=1)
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
    feed.backend.store_post = PostWriter(store_and_fail_once, 300).store_post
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
    assert change_ids == {change.change_id}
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
