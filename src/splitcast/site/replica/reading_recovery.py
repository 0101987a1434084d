"""The worker's thread that commits readings which this replica holds outside the log."""

import io
import logging
import shutil
import time
from contextlib import closing, suppress
from pathlib import Path

from msgspec import msgpack

from splitcast.errors import CorruptStoreError, SplitcastError
from splitcast.history.time_grid import DAY_S
from splitcast.ingest.csv_export import write_csv
from splitcast.region.site_configuration import SiteConfiguration
from splitcast.replication.messages import Group
from splitcast.site.channel import Channel
from splitcast.site.replica.commands import (
    Barrier,
    ChangeReadings,
    ConfirmMerge,
    build_readings_command,
    create_command_id,
    decode_result,
)
from splitcast.site.replica.configuration_files import keep_rejected_file
from splitcast.site.replica.migration import take_queued_commands
from splitcast.site.replica.replica import Replica
from splitcast.site.replica.stores import (
    GROUP_FILE,
    PRESERVED_DIRECTORY,
    TRANSFER_DIRECTORY,
    StoreAccess,
)
from splitcast.storage.checksums import verify_checksum
from splitcast.storage.merging import merge_readings
from splitcast.storage.operations import Operation, OperationResult
from splitcast.storage.readings import ReadingStore

RETRY_DELAY_S = 0.2

logger = logging.getLogger(__name__)


class ReadingRecovery:
    def __init__(
        self,
        configuration: SiteConfiguration,
        channel: Channel,
        access: StoreAccess,
        readings: ReadingStore,
    ) -> None:
        self._configuration = configuration
        self._channel = channel
        self._access = access
        self._readings = readings

    def run_recovery(self) -> None:
        state_directory, cause = self._configuration.state_directory, None
        while True:
            self._access.readings_preserved.clear()
            try:
                for command in take_queued_commands(state_directory):
                    self._commit_command(command)
                for directory in sorted(state_directory.glob(f"{PRESERVED_DIRECTORY}/*")):
                    self._merge_store(directory)
            except (SplitcastError, OSError) as error:
                if cause != (cause := str(error)):
                    logger.warning("readings are not merged yet", extra={"cause": cause})
                time.sleep(RETRY_DELAY_S)
            else:
                self._access.readings_preserved.wait()

    def _merge_store(self, directory: Path) -> None:
        if not self._channel.call_method(Replica.has_current_stores):
            raise SplitcastError("this replica is catching up")
        self._commit_command(Barrier(create_command_id()))
        expiry = int(time.time()) - self._configuration.settings.retention_days * DAY_S
        with closing(ReadingStore(directory, self._readings.interval_s)) as source:
            merge = merge_readings(source, self._readings, self._apply_operation, expiry)
        site_directory = self._configuration.directory
        if merge.conflicts:
            write_csv(merge.conflicts, output := io.BytesIO())
            cause = "the site has other values for these readings"
            keep_rejected_file(site_directory, "readings.csv", output.getvalue(), [cause])
        with suppress(FileNotFoundError, CorruptStoreError):  # the merge does not depend on it
            content = bytes(verify_checksum((directory / GROUP_FILE).read_bytes(), directory))
            group = self._channel.call_method(Replica.get_group)
            merge.unrepeated.extend(
                group.describe_missing_changes(msgpack.decode(content, type=Group))
            )
        if merge.unrepeated:
            content = "".join(f"{line}\n" for line in merge.unrepeated).encode()
            keep_rejected_file(site_directory, "changes.txt", content, merge.unrepeated)
        self._commit_command(ConfirmMerge(create_command_id(), int(directory.name.split("-")[0])))
        transfers = directory.parent.with_name(TRANSFER_DIRECTORY)  # which a start empties
        transfers.mkdir(mode=0o700, exist_ok=True)
        shutil.rmtree(directory.rename(transfers / directory.name))
        logger.info("readings merged", extra={"added": merge.result.added})

    def _apply_operation(self, operation: Operation) -> OperationResult:
        return decode_result(self._commit_command(build_readings_command(operation)))

    def _commit_command(self, command: ChangeReadings | Barrier | ConfirmMerge) -> bytes:
        return self._channel.call_method(Replica.commit_command, command)
