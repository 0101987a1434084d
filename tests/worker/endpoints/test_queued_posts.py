"""Posts of past readings must leave the live queue usable, and report what they overwrite."""

import pytest

from splitcast.errors import ReplicaUnavailableError
from splitcast.storage.readings import post_writer, posts
from splitcast.storage.readings.records import Records
from tests.worker.endpoints.test_readings_endpoint import feed, record_operations  # noqa: F401


def test_post_that_ends_at_its_deadline_reports_overwritten_readings(feed, monkeypatch):  # noqa: F811
    monkeypatch.setattr(posts, "MAX_OPERATION_ROW_COUNT", 1)
    feed.post_rows([(0, 10), (5, 10), (10, 10)], source_interval="300")
    operations, results, feed.queue_time = record_operations(feed), [], 1000
    monkeypatch.setattr(post_writer, "read_monotonic", lambda: 1000 + 40 * len(operations))
    observer = feed.backend.reading_service.observer
    monkeypatch.setattr(observer, "observe_result", lambda _, result: results.append(result))
    with pytest.raises(ReplicaUnavailableError):
        feed.post_rows([(0, 20), (5, 20), (10, 20)], source_interval="300")
    assert sum(result.overwritten for result in results) == len(operations) == 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="QO2: a live post may rewrite 80 MB of chunks"
)
def test_post_that_rewrites_six_hours_of_a_hub_leaves_the_live_queue(feed, monkeypatch):  # noqa: F811
    monkeypatch.setattr(Records, "count_chunk_bytes", lambda *_: 5 << 20)
    feed.is_bulk = False
    rows = [(-index * feed.store.chunk_span_s // 60, 10) for index in range(12)]
    assert feed.post_rows(rows, source_interval="300") is None
