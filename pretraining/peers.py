"""The connections between the machines of one run, which exchange only arrays."""

import socket
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Self

from splitcast.schema.arrays import Floats

TIMEOUT_S = 300


class Peers:
    def __init__(self, hosts: Sequence[str], index: int, first_port: int) -> None:
        """Connect to the earlier `hosts`, and accept the later ones."""
        self.count, self.index = len(hosts), index
        self._sockets: dict[int, socket.socket] = {}
        self._sender = ThreadPoolExecutor(1)
        if self.count == 1:
            return
        with socket.create_server((hosts[index], first_port + index), backlog=self.count) as server:
            server.settimeout(TIMEOUT_S)
            for other in range(index):
                self._sockets[other] = _connect(hosts[other], first_port + other)
                self._sockets[other].sendall(index.to_bytes(2))
            for _ in range(index + 1, self.count):
                connection, _ = server.accept()
                self._sockets[int.from_bytes(connection.recv(2, socket.MSG_WAITALL))] = connection
        for connection in self._sockets.values():
            connection.settimeout(TIMEOUT_S)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        for connection in self._sockets.values():
            connection.close()
        self._sender.shutdown()

    def exchange_arrays(self, sent: Sequence[Floats], received: Sequence[Floats]) -> None:
        """Send sent[i] to machine i, and fill received[i] from it, for every other machine."""
        shifts = range(1, self.count)
        sends = [
            self._sender.submit(self._sockets[other].sendall, sent[other])
            for other in ((self.index + shift) % self.count for shift in shifts)
        ]
        for other in ((self.index - shift) % self.count for shift in shifts):
            remaining = received[other].view("u1").data
            while remaining:
                if not (size := self._sockets[other].recv_into(remaining)):
                    raise ConnectionError(f"machine {other} closed its connection")
                remaining = remaining[size:]
        for send in sends:
            send.result()


def _connect(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            return socket.create_connection((host, port), TIMEOUT_S)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)
