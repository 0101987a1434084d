import pytest

from splitcast.http import job_queue
from splitcast.server import router
from tests.support.api import READINGS_CSV, encode_post, encode_request
from tests.support.cluster import wait_until


def test_stalled_disk_fails_ingest_and_not_forecasts(start_api):
    api = start_api(job_timeout_s=0.3)
    client = api.connect()
    api.backend.disk_ready.clear()
    wait_until(lambda: client.send_request(encode_post()) and api.backend.store_call_count == 1)
    response = client.send_request(encode_post(READINGS_CSV.replace(b",12", b",13")))
    assert response.status == 503
    assert "the disk is stalled" in response.parse_json()["error"]
    assert client.send_request(encode_request()).status == 200
    api.backend.disk_ready.set()
    wait_until(lambda: client.send_request(encode_post()).status == 200)
    # The job that expired in the queue never runs.
    assert {block.values["flow"][0, 0] for block in api.backend.stored_blocks} == {12}


def test_full_queue_rejects_immediately(api, monkeypatch):
    monkeypatch.setattr(job_queue, "MAX_QUEUED_BYTES", 1000)
    api.backend.disk_ready.clear()
    clients = [api.connect() for _ in range(router.MAX_CONCURRENT_POSTS + 2)]
    for count, client in enumerate(clients, 1):
        client.socket.sendall(encode_post())
        running_count = min(count, router.MAX_CONCURRENT_POSTS)
        wait_until(lambda expected=running_count: api.backend.store_call_count == expected)
    wait_until(lambda: api.server.counters.responses_by_status == {503: 1})
    api.backend.disk_ready.set()
    statuses = sorted(client.read_response().status for client in clients)
    assert statuses == [200] * (len(clients) - 1) + [503]
    assert len(api.backend.stored_blocks) == len(clients) - 1


@pytest.mark.parametrize("is_first_large", [True, False])
def test_no_correction_starts_while_a_post_that_timed_out_is_running(
    start_api, monkeypatch, is_first_large
):
    monkeypatch.setattr(router, "BULK_TIMEOUT_FACTOR", 1)
    monkeypatch.setattr(router, "MAX_LIVE_BODY_BYTES", len(READINGS_CSV))
    api = start_api(job_timeout_s=0.3)
    client = api.connect()
    correction = encode_post(READINGS_CSV.replace(b",12", b",13") + b"\n" * (not is_first_large))
    api.backend.disk_ready.clear()
    assert client.send_request(encode_post(READINGS_CSV + b"\n" * is_first_large)).status == 503
    wait_until(lambda: api.backend.store_call_count)
    assert client.send_request(correction).status == 503
    store_call_count = api.backend.store_call_count
    api.backend.disk_ready.set()
    assert store_call_count == 1
    wait_until(lambda: client.send_request(correction).status == 200)
    assert api.backend.stored_blocks[-1].values["flow"][0, 0] == 13


def test_small_post_that_writes_much_gets_the_bulk_timeout(start_api, monkeypatch):
    monkeypatch.setattr(router, "BULK_TIMEOUT_FACTOR", 30)
    api = start_api(job_timeout_s=2)
    client, api.backend.split_times = api.connect(), (60,)
    api.backend.disk_ready.clear()
    client.socket.sendall(encode_post())
    wait_until(lambda: api.backend.store_call_count)
    api.backend.split_times = ()
    assert api.connect().send_request(encode_post()).status == 503  # at the live timeout
    api.backend.disk_ready.set()
    assert client.read_response().parse_json()["accepted"] == 1
