"""Resolves a neighbor's host name without blocking the trainer (P8)."""

import socket
import threading
from typing import Any

Address = tuple[socket.AddressFamily, Any]


class Resolver:
    """The last known addresses of one host, which a thread of its own looks up again."""

    def __init__(self, host: str, port: int) -> None:
        self._host, self._port = host, port
        self._addresses: tuple[Address, ...] = ()
        self._attempt_count = 0
        self._thread: threading.Thread | None = None

    def get_address(self) -> Address:
        """Return the next known address."""
        self._attempt_count += 1
        if not (addresses := self.list_addresses()):
            raise OSError(f"host name {self._host!r} is not resolved")
        return addresses[self._attempt_count % len(addresses)]

    def list_addresses(self) -> tuple[Address, ...]:
        """Return the known addresses. A host name is resolved again in the background."""
        if not self._resolve_host(socket.AI_NUMERICHOST) and not (
            self._thread and self._thread.is_alive()
        ):
            self._thread = threading.Thread(target=self._resolve_host, args=(0,), daemon=True)
            self._thread.start()
        return self._addresses

    def _resolve_host(self, flags: int) -> bool:
        try:
            results = socket.getaddrinfo(
                self._host.encode(), self._port, type=socket.SOCK_STREAM, flags=flags
            )
        except OSError:
            return False
        self._addresses = tuple(sorted((family, address) for family, *_, address in results))
        return True
