"""How a command changes readings: directly, through the running replica, or in its queue."""

import logging
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from msgspec import msgpack

from splitcast.region.files import PRIVATE_MODE, replace_file, sync_directory
from splitcast.region.replica_settings import read_replica_settings
from splitcast.region.site_configuration import STATE_DIRECTORY
from splitcast.site.replica.commands import ChangeReadings
from splitcast.site.replica.control import build_readings_command, send_when_started
from splitcast.storage.lock import is_site_running, lock_site_directory
from splitcast.storage.operations import Operation, OperationResult, decode_operation
from splitcast.storage.readings import ReadingStore
from splitcast.storage.replica_log import ReplicaLogStore

QUEUE_DIRECTORY = "queued-changes"

logger = logging.getLogger(__name__)


class CommandWriter:
    def __init__(self, directory: Path, store: ReadingStore) -> None:
        self._directory = directory
        self._store = store
        self._has_warned = False

    def apply_operation(self, operation: Operation) -> OperationResult:
        # Read for each operation, since a site can get its first replica during a long import.
        if (settings := read_replica_settings(self._directory)) is None:
            return self._store.apply_operation(operation)
        command = build_readings_command(operation)
        if is_site_running(self._directory):
            return send_when_started(self._directory, settings, command).result
        with lock_site_directory(self._directory):
            return self._queue_command(command)

    def _queue_command(self, command: ChangeReadings) -> OperationResult:
        state_directory = self._directory / STATE_DIRECTORY
        (state_directory / QUEUE_DIRECTORY).mkdir(mode=0o700, exist_ok=True)
        sync_directory(state_directory)
        paths = sorted((state_directory / QUEUE_DIRECTORY).glob("[0-9]*"))
        name = f"{int(paths[-1].name) + 1 if paths else 0:012}"
        replace_file(
            state_directory / QUEUE_DIRECTORY / name, msgpack.encode(command), PRIVATE_MODE
        )
        operation = decode_operation(command.operation)
        with closing(ReplicaLogStore(state_directory)) as log_store:
            log, _ = log_store.load_log()
        if log.group.is_founding and log.last_index == 1:  # the others will copy this store
            return self._store.apply_operation(operation)
        if not self._has_warned:
            self._has_warned = True
            logger.warning(
                "This replica is stopped. The change is queued on its disk, and takes effect when "
                "it runs with a majority."
            )
        return self._store.preview_operation(operation)


def take_queued_commands(state_directory: Path) -> Iterator[ChangeReadings]:
    """Yield the queued commands in order, and delete each when the next is requested."""
    for path in sorted((state_directory / QUEUE_DIRECTORY).glob("[0-9]*")):
        yield msgpack.decode(path.read_bytes(), type=ChangeReadings)
        path.unlink()
