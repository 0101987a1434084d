"""Event streams of 10 detectors each, which a client process opens and reads."""

import random
import select
import socket
import ssl
import time
from multiprocessing.connection import Connection
from urllib.parse import urlsplit

from splitcast.http.limits import reserve_descriptors
from tests.support.api import encode_request
from verification.region import Site

DETECTOR_COUNT = 10


def open_stream(site: Site, context: ssl.SSLContext) -> ssl.SSLSocket:
    detectors = ",".join(random.sample(site.detectors, DETECTOR_COUNT))
    client = context.wrap_socket(socket.create_connection(("127.0.0.1", urlsplit(site.url).port)))
    client.sendall(
        encode_request(f"/v1/forecast/stream?detectors={detectors}", token=site.read_token)
    )
    assert client.recv(4096).startswith(b"HTTP/1.1 200")
    client.setblocking(False)
    return client


def run_stream_clients(site: Site, stream_count: int, parent: Connection) -> None:
    """For each origin that `parent` sends, reply with the time at which each stream had it."""
    reserve_descriptors(stream_count)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_ecdh_curve("X25519")
    streams = [open_stream(site, context) for _ in range(stream_count)]
    streams_by_descriptor, poller = {each.fileno(): each for each in streams}, select.epoll()
    for descriptor in (*streams_by_descriptor, parent.fileno()):
        poller.register(descriptor, select.EPOLLIN)
    parent.send(None)
    arrival_times: dict[bytes, dict[int, float]] = {}  # by origin and descriptor
    awaited_origin = None
    while True:
        events, now = poller.poll(), time.monotonic()
        for descriptor, _ in events:
            if descriptor == parent.fileno():
                awaited_origin = time.strftime("%FT%T", time.gmtime(parent.recv())).encode()
                continue
            try:
                data = streams_by_descriptor[descriptor].recv(16384)
            except ssl.SSLWantReadError:
                continue
            assert data, "the site has closed a stream"
            if (start := data.find(b'"origin":"')) > 0:
                origin = data[start + 10 : start + 29]
                arrival_times.setdefault(origin, {}).setdefault(descriptor, now)
        if len(arrival_times.get(awaited_origin, ())) == stream_count:
            parent.send(list(arrival_times[awaited_origin].values()))
            awaited_origin = None
