"""Applies a command's operations in a child process.

A process that is suspended in a transaction, as by Ctrl-Z, would block the site's feed or start.
The child has its own session, so it finishes its transaction and then waits for the next operation.
"""

import os
import pickle
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from splitcast.errors import SplitcastError, StorageError
from splitcast.storage.common.commit_marker import open_version_marker
from splitcast.storage.common.lock import is_site_running
from splitcast.storage.readings.loss_report import report_rollback
from splitcast.storage.readings.operations import Operation, OperationResult
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.readings.store_format import require_current_format


class WriterProcess:
    def __init__(self, store: ReadingStore) -> None:
        self._store = store
        self._process: subprocess.Popen[bytes] | None = None

    def apply_operation(self, operation: Operation) -> OperationResult:
        result = self._commit_operation(operation)
        directory, version = self._store.environment.directory.parents[1], self._store.get_version()
        with closing(open_version_marker(directory)) as marker:
            marker.update_existing_files(max(marker.read_id(), version))
        return result

    def _commit_operation(self, operation: Operation) -> OperationResult:
        state_directory = self._store.environment.directory.parent
        if not is_site_running(state_directory.parent):
            report_rollback(self._store)
        elif self._process is None:
            require_current_format(self._store)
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

    def close(self) -> None:
        if self._process:
            self._process.communicate()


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
