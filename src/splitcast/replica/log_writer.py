"""Writes a replica's log on a thread, so that no lease waits for a disk."""

import logging
import queue
import time
from contextlib import ExitStack, closing
from pathlib import Path

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.replica.repair import set_store_aside
from splitcast.replication.log import Log, Write
from splitcast.settings.replica_settings import LOG_DIRECTORY
from splitcast.storage.replica_log.store import ReplicaLogStore
from splitcast.storage.replica_log.witness import Witness
from splitcast.storage.steps.reserve import release_space, reserve_model_space

RETRY_DELAY_S = 0.5

logger = logging.getLogger(__name__)


class LogWriter:
    store: ReplicaLogStore  # after `open_log`

    def __init__(self, state_directory: Path, witness: Witness) -> None:
        self.error: str | None = None  # of the write that is being repeated
        self.writes: queue.SimpleQueue[Write] = queue.SimpleQueue()
        self._state_directory = state_directory
        self._witness = witness
        # Without an election and a first step, a site whose disks are full could not serve.
        self.may_use_reserve = True
        self._has_reserve = self._is_reserve_released = False

    def open_log(self) -> Log:
        """A replica with a corrupt log starts as an empty one."""
        try:
            with ExitStack() as stack:
                self.store = ReplicaLogStore(self._state_directory, self._witness)
                log = stack.enter_context(closing(self.store)).load_log()
                stack.pop_all()
                return log
        except CorruptStoreError as error:
            self._replace_store(error)
            return self.store.load_log()

    def run_next_write(self) -> bool:
        """Repeat it until it succeeds. Return False if an empty store replaced a corrupt one."""
        write, corruption = self.writes.get(), None
        while True:
            try:
                if corruption:
                    self._replace_store(corruption)
                else:
                    self.store.write_log(write)
                self._has_reserve &= self.error is None  # there may be more space now
                self.error = None
                self._reserve_space(write)
                return corruption is None
            except (StorageError, OSError) as error:
                if self.may_use_reserve and not self._is_reserve_released:
                    release_space(self._state_directory)
                    self._has_reserve, self._is_reserve_released = False, True
                    continue
                if self.error is None:
                    logger.error("replica storage failed", extra={"cause": str(error)})
                self.error = str(error)
                if isinstance(error, CorruptStoreError):
                    self.store.close()
                    corruption = error
                time.sleep(RETRY_DELAY_S)

    def _reserve_space(self, write: Write) -> None:
        if self._has_reserve or self.may_use_reserve:
            return
        if step := next((entry.step for entry in write.entries if entry.step), None):
            reserve_model_space(self._state_directory, sum(map(len, step.checkpoint)))
            self._has_reserve, self._is_reserve_released = True, False

    def _replace_store(self, error: CorruptStoreError) -> None:
        directory = self._state_directory / LOG_DIRECTORY
        if any(directory.glob("*.mdb")):  # an earlier attempt may have moved it
            set_store_aside(directory, error)
        self.store = ReplicaLogStore(self._state_directory, self._witness)
