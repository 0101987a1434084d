"""Bare HTTPS servers with one fixed response: the lower bound of each way to own the sockets.

Arguments: design, port, certificate directory, response file. journal/https-path.md has results.
"""

import asyncio
import os
import select
import socket
import ssl
import sys
from pathlib import Path

import uvloop

design, port, directory, response_path = sys.argv[1:]
RESPONSE = Path(response_path).read_bytes()
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(f"{directory}/api-certificate.pem", f"{directory}/api-key.pem")
context.set_ecdh_curve("X25519")
context.num_tickets = 0 if "no_ticket" in design else 1
listener = socket.create_server(("127.0.0.1", int(port)), backlog=4096)
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
listener.setblocking(False)
if "defer" in design:
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 5)
if "delayed_ack" in design:
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
epoll, handlers, loop = select.epoll(), {}, uvloop.new_event_loop()


class Connection(asyncio.Protocol):
    def __init__(self, client=None):
        self.client, self.is_established = client, False
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = context.wrap_bio(self.incoming, self.outgoing, server_side=True)

    def connection_made(self, transport):
        self.transport = transport
        transport.set_write_buffer_limits(high=0)

    def data_received(self, data):
        self.transport.write(self.answer_records(data))

    def answer_records(self, data):
        self.incoming.write(data)
        try:
            if not self.is_established:
                self.session.do_handshake()
                self.is_established = True
            if self.incoming.pending and self.session.read(16384):
                self.session.write(RESPONSE)
        except ssl.SSLError:
            pass
        return self.outgoing.read()

    def read_socket(self):
        try:
            data = self.client.recv(4096)
        except OSError:
            data = b""
        if data:
            os.write(self.client.fileno(), self.answer_records(data))
            return
        if design.startswith("reader"):
            loop.remove_reader(self.client.fileno())
        handlers.pop(self.client.fileno(), None)
        self.client.close()


def watch_socket(descriptor, handler):
    if design.startswith("reader"):
        loop.add_reader(descriptor, handler)
    else:
        handlers[descriptor] = handler
        epoll.register(descriptor, select.EPOLLIN)


def accept_client():
    client = listener.accept()[0]
    if design.startswith("transport"):
        loop.create_task(loop.connect_accepted_socket(Connection, client))
    else:
        client.setblocking(False)
        watch_socket(client.fileno(), Connection(client).read_socket)


def poll_sockets(timeout_s):
    for descriptor, _ in epoll.poll(timeout_s, 32):
        handlers[descriptor]()


if design.startswith("native"):
    server = loop.run_until_complete(loop.create_server(Connection, sock=listener, backlog=4096))
elif design.startswith("transport"):
    loop.add_reader(listener.fileno(), accept_client)
else:
    watch_socket(listener.fileno(), accept_client)
while design.startswith("epoll"):
    poll_sockets(-1)
if design.startswith("nested"):
    loop.add_reader(epoll.fileno(), poll_sockets, 0)
loop.run_forever()
