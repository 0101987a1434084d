"""A dry run of POST /v1/readings answers as the post would."""

from contextlib import closing

from splitcast.http.responses import HttpError
from splitcast.storage.readings.store import ReadingStore
from tests.worker.endpoints.test_readings_endpoint import Feed


def test_dry_run_with_a_used_key_gets_the_status_of_the_post(tmp_path):
    statuses = []
    with closing(ReadingStore(tmp_path, 300)) as store:
        feed = Feed(store)
        feed.post_rows([(0, 1)], b"key")
        for dry_run in ("true", "false"):
            try:
                feed.post_rows([(0, 2)], b"key", dry_run=dry_run)
                statuses.append(200)
            except HttpError as error:
                statuses.append(error.status)
    assert statuses == [409, 409]
