import errno
import socket
import struct

import psutil

from splitcast.api import listener
from tests.support.api import encode_request
from tests.support.cluster import wait_until


def test_accepting_resumes_after_descriptor_exhaustion(api, monkeypatch, caplog):
    def fail_accept(_):
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(listener, "ACCEPT_RETRY_DELAY_S", 0.01)
    with monkeypatch.context() as patch:
        patch.setattr(socket.socket, "accept", fail_accept)
        client = api.connect()
        wait_until(lambda: "cannot accept API connections" in caplog.text)
    assert client.send_request(encode_request()).status == 200


def test_reset_connections_leak_no_descriptor(start_api, https):
    api = start_api(https)
    assert api.send_request(encode_request()).status == 200
    descriptor_count = psutil.Process().num_fds()
    for _ in range(200):
        client = api.connect(use_tls=False)
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.socket.sendall(encode_request())
        client.close()
    assert api.send_request(encode_request()).status == 200
    wait_until(lambda: api.server.counters.open_connections == 2)
    wait_until(lambda: psutil.Process().num_fds() <= descriptor_count + 2)
