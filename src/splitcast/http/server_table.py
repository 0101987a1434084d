"""Numbers that all server processes of a site share, with one column for each process.

A process writes only its own column, so no lock is needed, and pausing or killing one process
blocks no other. A column outlives its process, and the replacement continues with it.
"""

import mmap
import os
import weakref
import zlib
from math import inf
from operator import add

from splitcast.system.memory_file import create_memory_file

MAX_SERVER_COUNT = 16
MAX_ROW_COUNT = 1 << 21  # of address space; only the written pages use memory
_ROW_BYTES = 8 * MAX_SERVER_COUNT
FIRST_FREE_ROW = 5


class ServerTable:
    """Its first rows count the connections, by which the processes balance them."""

    def __init__(self, descriptor: int | None = None, server_index: int = 0) -> None:
        """Create a table, or map that of the main server, whose `server_index` is 0."""
        is_new = descriptor is None
        if descriptor is None:
            descriptor = create_memory_file("splitcast-servers", MAX_ROW_COUNT * _ROW_BYTES)
            weakref.finalize(self, os.close, descriptor)
        self.descriptor, self.server_index = descriptor, server_index
        self._cells = memoryview(mmap.mmap(descriptor, 0)).cast("d")
        self.open_counts = self.get_row(0)
        self.pending_counts = self.get_row(1)  # accepted and not yet open; inf unless accepting
        self._feed_digests = self.get_row(2)  # a hash table, in which any process writes any cell
        self.sent_bytes = self.get_row(3)
        self.send_limit = self.get_row(4)  # see `send_window.set_send_limit`; not by process
        if is_new:
            self.send_limit[0], self.send_limit[3] = inf, -inf
            for index in range(MAX_SERVER_COUNT):
                self.remove_server(index)

    def get_row(self, number: int) -> "memoryview[float]":
        return self._cells[number * MAX_SERVER_COUNT : (number + 1) * MAX_SERVER_COUNT]

    def remove_server(self, server_index: int) -> None:
        """Call it once that process has ended."""
        self.open_counts[server_index], self.pending_counts[server_index] = 0.0, inf

    def add_feed_host(self, host: str) -> None:
        """Record an address that has posted. It may replace another one."""
        digest = zlib.crc32(host.encode())
        self._feed_digests[digest % MAX_SERVER_COUNT] = digest

    def is_feed_host(self, host: str) -> bool:
        digest = zlib.crc32(host.encode())
        return self._feed_digests[digest % MAX_SERVER_COUNT] == digest

    def list_loads(self) -> list[float]:
        """Return each process's connections, or inf for one that accepts none."""
        return list(map(add, self.open_counts, self.pending_counts))

    def count_connections(self) -> int:
        return int(sum(self.open_counts) + sum(filter(inf.__gt__, self.pending_counts)))
