"""A post that exceeds the receive buffer, and so ends only after a pause of the server."""

import socket
import time
from unittest.mock import Mock

from splitcast.system.clocks import read_monotonic
from tests.support.api import encode_post, encode_request


def test_post_that_was_abandoned_in_an_undetected_pause_precedes_later_posts(
    start_api, monkeypatch
):
    monkeypatch.setattr("tests.support.api.FakeBackend.has_replicas", lambda _: True)
    monkeypatch.setattr("splitcast.http.stall_detector.MIN_STALL_S", 600)
    client = (api := start_api()).connect()
    monkeypatch.setattr(api.backend, "store_post", store_post := Mock(wraps=api.backend.store_post))
    client.send_request(encode_request())
    head, _, body = encode_post().partition(b"\r\n\r\n")
    padded_body = body + (b" " * 100_000 + b"\n") * 6
    head = head.replace(b"Length: %d" % len(body), b"Length: %d" % len(padded_body))
    with api.pause_loop():
        client.socket.sendall(head + b"\r\n\r\n" + padded_body)
        time.sleep(0.15)
        client.socket.shutdown(socket.SHUT_WR)
        resume_time = read_monotonic()
    client.read_response()
    assert all(call.args[2] < resume_time for call in store_post.call_args_list)
