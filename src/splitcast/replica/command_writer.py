"""A replica's worker changes the site only by committing commands to the log."""

import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from splitcast.errors import SplitcastError
from splitcast.ipc.channel import Channel
from splitcast.replica.commands import build_readings_command, decode_result
from splitcast.replica.migration import take_queued_commands
from splitcast.replica.replica import Replica
from splitcast.storage.readings.operations import Operation, OperationResult
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.command_writer import CommandWriter

RETRY_DELAY_S = 0.2


class ReplicatedCommandWriter(CommandWriter):
    def __init__(self, channel: Channel, readings: ReadingStore) -> None:
        self._channel, self._readings = channel, readings

    def apply_operation(self, operation: Operation, job_id: int = 0) -> OperationResult:
        self._readings.require_capacity(operation, has_log=True)
        command = build_readings_command(operation)
        return decode_result(self._channel.call_method(Replica.commit_command, command, job_id))

    def update_file(self, name: str, transform: Callable[[bytes], bytes], job_id: int = 0) -> None:
        self._channel.call_method(Replica.update_file, name, transform, job_id)

    def report_corruption(self) -> None:
        self._channel.send_notification(Replica.report_corruption)

    def commit_queued_commands(self, state_directory: Path) -> None:
        """Commit the changes that release 0.4.0 queued at a stopped replica."""
        while True:
            with suppress(SplitcastError, OSError):
                for command in take_queued_commands(state_directory):
                    self._channel.call_method(Replica.commit_command, command)
                return
            time.sleep(RETRY_DELAY_S)
