"""The thread that writes a replica's log, so that no lease waits for a disk."""

import asyncio
import logging
import queue
import time
from collections.abc import Callable
from contextlib import suppress

from splitcast.errors import StorageError
from splitcast.replication.log import Write
from splitcast.storage.replica_log import ReplicaLogStore

RETRY_DELAY_S = 0.5

logger = logging.getLogger(__name__)


class LogWriter:
    def __init__(
        self,
        store: ReplicaLogStore,
        loop: asyncio.AbstractEventLoop,
        on_written: Callable[[], None],
    ) -> None:
        """`on_written` is called on `loop` after each write. A failed write is repeated."""
        self.error: str | None = None  # of the write that is being repeated
        self.writes: queue.SimpleQueue[Write] = queue.SimpleQueue()
        self._store = store
        self._loop = loop
        self._on_written = on_written

    def run_writes(self) -> None:
        while True:
            self._repeat_write(self.writes.get())
            with suppress(RuntimeError):  # the loop was closed meanwhile
                self._loop.call_soon_threadsafe(self._on_written)

    def _repeat_write(self, write: Write) -> None:
        while True:
            try:
                self._store.write_log(write)
                self.error = None
                return
            except (StorageError, OSError) as error:
                if self.error is None:
                    logger.error("replica storage failed", extra={"cause": str(error)})
                self.error = str(error)
                time.sleep(RETRY_DELAY_S)
