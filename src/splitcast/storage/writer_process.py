"""Applies a command's operations in a child process.

A process that is suspended in a transaction, as by Ctrl-Z, would block the site's feed or start.
The child has its own session, so it finishes its transaction and then waits for the next operation.
"""

import os
import pickle
import subprocess
import sys
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from splitcast.errors import InputError, SplitcastError, StorageError
from splitcast.region.site_configuration import REPLICA_FILE
from splitcast.storage.commit_marker import open_command_marker, open_version_marker
from splitcast.storage.lock import POLL_PERIOD_S, is_release_announced, is_site_running
from splitcast.storage.operations import Operation, OperationResult
from splitcast.storage.readings import ReadingStore
from splitcast.storage.records import FORMAT_VERSION, METADATA_KEY

START_TIMEOUT_S = 20


class WriterProcess:
    def __init__(self, store: ReadingStore) -> None:
        self._store = store
        self._process: subprocess.Popen[bytes] | None = None

    def apply_operation(self, operation: Operation) -> OperationResult:
        result = self._commit_operation(operation)
        directory, version = self._store.environment.directory.parents[1], self._store.get_version()
        for open_marker in (open_command_marker, open_version_marker):
            with closing(open_marker(directory)) as marker:
                # Only the site creates the file, so that it can write it whoever runs the command.
                if marker.path.exists() and marker.read_id() < version:
                    marker.write_id(version)
        return result

    def _commit_operation(self, operation: Operation) -> OperationResult:
        state_directory = self._store.environment.directory.parent
        if not is_site_running(state_directory.parent):
            self._keep_loss_evidence(state_directory.parent)
        elif self._process is None:
            require_current_release(self._store, state_directory.parent)
        if self._process is None:
            arguments = str(state_directory), str(self._store.interval_s)
            self._store.environment.check_data_path()  # the child must not create another store
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, *arguments],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                start_new_session=True,
            )
        assert self._process.stdin and self._process.stdout
        try:
            pickle.dump(operation, self._process.stdin)
            self._process.stdin.flush()
            result: OperationResult | SplitcastError = pickle.load(self._process.stdout)
        except (BrokenPipeError, EOFError) as error:
            message = f"the writing process ended with status {self._process.wait()}"
            raise StorageError(f"{message}; repeat the command") from error
        if isinstance(result, SplitcastError):
            raise result
        self._store.environment.check_data_path()
        return result

    def _keep_loss_evidence(self, directory: Path) -> None:
        """A store behind the site's marker stays so. An operation adds at most 1 version."""
        known_version = open_version_marker(directory).read_id()
        for open_marker in (open_command_marker, open_version_marker):
            with closing(open_marker(directory)) as marker:
                if (
                    marker.path.exists()
                    and (version := max(marker.read_id(), known_version))
                    > self._store.get_version()
                ):
                    status = marker.path.stat()
                    marker.write_id(version + 1)
                    os.utime(marker.path, (status.st_atime, status.st_mtime))  # that of the loss

    def close(self) -> None:
        if self._process:
            self._process.communicate()


def require_current_release(store: ReadingStore, directory: Path) -> None:
    """A write converts the store, which an earlier release then cannot read."""
    with store.open_records() as records:
        # A command holds the site's lock itself while it writes to a replica's empty store.
        is_empty = not (records.has_key(METADATA_KEY) or (directory / REPLICA_FILE).exists())
        is_converted = records.metadata.format_version == FORMAT_VERSION and not is_empty
    deadline = time.monotonic() + START_TIMEOUT_S * is_empty  # a first import may follow the start
    while time.monotonic() < deadline:
        if is_release_announced(store.environment.directory.parent) or not is_site_running(
            directory
        ):
            return
        time.sleep(POLL_PERIOD_S)
    if not (is_converted or is_release_announced(store.environment.directory.parent)):
        raise InputError(
            f"nothing was changed, because the site in {directory} runs an earlier release or "
            "is still starting; repeat the command once it runs this release"
        )


def _serve_operations(state_directory: Path, interval_s: int) -> None:
    """The store is opened for the first operation, so that a failure becomes its reply."""
    store = None
    with (
        ExitStack() as stack,
        suppress(EOFError, pickle.UnpicklingError, BrokenPipeError),  # the command has ended
    ):
        while True:
            operation = pickle.load(sys.stdin.buffer)
            try:
                if store is None:
                    stack.callback((store := ReadingStore(state_directory, interval_s)).close)
                reply = pickle.dumps(store.apply_operation(operation))
            except SplitcastError as error:
                reply = pickle.dumps(error)
            os.write(sys.stdout.fileno(), reply)


if __name__ == "__main__":
    _serve_operations(Path(sys.argv[1]), int(sys.argv[2]))
