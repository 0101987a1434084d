"""The reply to POST /v1/readings agrees with what a real store then holds."""

import json
from contextlib import closing
from io import BytesIO
from types import SimpleNamespace
from urllib.parse import urlencode

import pytest

from splitcast.api import readings_endpoint
from splitcast.storage.changes import ChangePlanner, run_operations
from splitcast.storage.readings import ReadingStore
from tests.support.readings import START, create_configuration, create_parameters, get_cells


class Feed:
    """Calls the handler of a site with 300 s intervals, at a clock that the test sets."""

    def __init__(self, store):
        self.store, self.now = store, START + 3600
        self.backend = SimpleNamespace(
            configuration=create_configuration(create_parameters(interval_s=300)),
            apply_operation=store.apply_operation,
            count_posted_rows=lambda *_: None,
        )

    def post_rows(self, rows, key=None, **query):
        """Each row is (minutes after START, flow)."""
        body = "timestamp,detector_id,flow\n"
        body += "".join(f"{START + 60 * minute},a,{flow}\n" for minute, flow in rows)
        call = SimpleNamespace(
            backend=self.backend,
            request=SimpleNamespace(
                headers={b"idempotency-key": key}, query=urlencode(query).encode()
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
    monkeypatch.setattr(readings_endpoint, "MAX_OPERATION_ROW_COUNT", max_row_count)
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
