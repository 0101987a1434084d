"""A change whose client has left must not follow a correction at another replica."""

import http.client
import json
import socket
import time
from contextlib import closing, contextmanager, suppress
from datetime import UTC, datetime, timedelta
from urllib.parse import urlsplit

import psutil
import pytest

from tests.support.cluster import send_request, wait_until
from tests.support.replicas import export_readings, post_reading, run_site, wait_for_roles
from verification.signals import list_descendants

CLIENT_TIMEOUT_S = 0.3


@pytest.fixture
def site(tmp_path):
    with run_site(tmp_path, 3) as running_site:
        yield running_site


@contextmanager
def abandon_post(site, replica, path, token, body, timeout_s=CLIENT_TIMEOUT_S):
    """The block runs after the client's timeout, and before the worker of `replica` resumes."""
    with closing(http.client.HTTPConnection(urlsplit(replica.url).netloc)) as connection:
        connection.request("GET", "/healthz")
        connection.getresponse().read()
        worker = list_descendants(site.get_pid(replica))[0]
        worker.suspend()
        try:
            connection.request("POST", path, json.dumps(body), {"Authorization": f"Bearer {token}"})
            send_request(replica, "/healthz")  # the server has then read the post
            time.sleep(timeout_s)
            connection.sock.shutdown(socket.SHUT_WR)
            time.sleep(CLIENT_TIMEOUT_S - timeout_s)
            yield
        finally:
            with suppress(psutil.NoSuchProcess):
                worker.resume()
        assert connection.getresponse().status == 503


@pytest.mark.parametrize("timeout_s", [0, CLIENT_TIMEOUT_S])
def test_post_that_its_client_abandoned_in_a_stalled_worker_is_not_stored(site, timeout_s):
    trainer, (follower, _) = wait_for_roles(site.replicas)
    timestamp = int(time.time()) // 60 * 60 - 120
    body = {"readings": [{"timestamp": timestamp, "detector_id": "a0", "flow": 111}]}
    with abandon_post(site, follower, "/v1/readings", follower.write_token, body, timeout_s):
        wait_until(lambda: post_reading(trainer, timestamp, 22).status == 200)
    wait_until(lambda: post_reading(follower, timestamp + 60, 23).status == 200)
    rows = [line.split(",") for line in export_readings(follower).splitlines()]
    assert [row[2] for row in rows if row[1] == "a0"][-2:] == ["22", "23"]


def test_annotation_that_its_client_abandoned_in_a_stalled_worker_is_not_stored(site):
    trainer, (follower, _) = wait_for_roles(site.replicas)
    path, token = "/v1/annotations", follower.operator_token
    start, end = ((datetime.now(UTC) + timedelta(hours=count)).isoformat() for count in (1, 2))
    body = {"kind": "event", "detectors": ["a0"], "start": start, "end": end}
    with abandon_post(site, follower, path, token, body):
        correction = body | {"detectors": ["a1"]}
        wait_until(lambda: send_request(trainer, path, correction, token=token).status == 200)
    response = wait_until(
        lambda: (reply := send_request(trainer, path, token=token)).status == 200 and reply
    )
    assert [item["detectors"] for item in json.loads(response.body)["annotations"]] == [["a1"]]
