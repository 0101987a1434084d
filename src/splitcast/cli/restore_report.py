"""Reports where a restored store differs from its backup, in files that commands can apply."""

import os
import shlex
import shutil
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime
from functools import cached_property
from itertools import groupby
from pathlib import Path
from typing import IO, cast

import click
import numpy as np

from splitcast.ingest.formats.csv_export import write_csv
from splitcast.ingest.samples.samples import QUANTITIES
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.settings.site_configuration import STATE_DIRECTORY
from splitcast.storage.backup.restoration import ChunkComparison, Mask, select_cells
from splitcast.storage.readings.chunks import find_readings
from splitcast.system.files import PRIVATE_MODE, sync_directory

DIFFERENT_FILE = "different.csv"
DELETED_IN_STORE_FILE = "deleted-in-store.csv"
DELETED_IN_BACKUP_FILE = "deleted-in-backup.txt"
MAX_PRINTED_DELETION_COUNT = 10
MAX_ARGUMENT_BYTES = (
    16_384  # of the ids in one command; a quoted id grows, and Linux allows 128 KiB
)
STORED_COLUMNS = {quantity: cast(Quantity, f"stored_{quantity}") for quantity in QUANTITIES}


class DifferenceReport:
    """Writes its files into a new private directory in state/. With `dry_run` it only counts."""

    def __init__(self, site_directory: Path, dry_run: bool) -> None:
        self._site_directory, self._dry_run = site_directory, dry_run
        self._counts: Counter[str] = Counter()  # of readings, by file name
        self._deletion_commands: list[str] = []

    @property
    def has_differences(self) -> bool:
        return self._counts.total() > 0

    def write_differences(
        self, comparisons: Iterator[ChunkComparison], parameters: RegionParameters
    ) -> None:
        deletions = _DeletionSpans(parameters.interval_s)
        try:
            for item in comparisons:
                self._append_rows(DIFFERENT_FILE, item, item.is_different, parameters)
                self._append_rows(DELETED_IN_STORE_FILE, item, item.is_deleted_in_store, parameters)
                self._counts[DELETED_IN_BACKUP_FILE] += int(item.is_deleted_in_backup.sum())
                deletions.add_chunk(item)
            self._deletion_commands = deletions.format_commands(self._site_directory)
            if self._deletion_commands and not self._dry_run:
                with self._open_file(DELETED_IN_BACKUP_FILE) as file:
                    file.write("\n".join([*self._deletion_commands, ""]).encode())
            if "_directory" in vars(self):
                for path in (*self._directory.iterdir(), self._directory, self._directory.parent):
                    sync_directory(path)  # it syncs a regular file too
        except BaseException:  # the last row of a partial file may have a truncated value
            if "_directory" in vars(self):
                shutil.rmtree(self._directory)
            raise

    def print_differences(self) -> None:
        for name, subject in (
            (DIFFERENT_FILE, "readings have another value in the backup, and stay as they are"),
            (DELETED_IN_STORE_FILE, "readings of the backup stay deleted or undone"),
        ):
            if count := self._counts[name]:
                click.echo(f"{count:,} {subject}.")
                if not self._dry_run:
                    paths = str(self._site_directory), str(self._directory / name)
                    command = shlex.join(["splitcast", "site", "import", *paths, "--overwrite"])
                    click.echo(
                        f"To store the backup's values, review the file and run:\n  {command}"
                    )
        if count := self._counts[DELETED_IN_BACKUP_FILE]:
            click.echo(f"{count:,} stored readings are deleted or undone in the backup, and stay.")
            commands = self._deletion_commands
            click.echo(
                "\n  ".join(["To delete them, run:", *commands[:MAX_PRINTED_DELETION_COUNT]])
            )
            if len(commands) > MAX_PRINTED_DELETION_COUNT:
                click.echo(f"  and {len(commands) - MAX_PRINTED_DELETION_COUNT:,} more commands")
            if not self._dry_run:
                click.echo(f"The list is in {self._directory / DELETED_IN_BACKUP_FILE}.")
        if self.has_differences and self._dry_run:
            click.echo("The restore writes these differences to files, and exits with 1.")

    def _append_rows(
        self, name: str, item: ChunkComparison, mask: Mask, parameters: RegionParameters
    ) -> None:
        is_first = not self._counts[name]
        self._counts[name] += int(mask.sum())
        if self._dry_run or not mask.any():
            return
        stored = {STORED_COLUMNS[quantity]: array for quantity, array in item.stored.values.items()}
        block = ReadingBlock(
            item.saved.timestamps, item.saved.detector_ids, item.saved.values | stored
        )
        # The rows are sparse, so the parser must infer neither their period nor a unit.
        constants = {"period_s": str(parameters.interval_s)}
        if parameters.target != "occupancy" or parameters.unit == "fraction":
            constants["occupancy_unit"] = "fraction"
        columns = [*QUANTITIES, *STORED_COLUMNS.values()]
        with self._open_file(name) as file:
            write_csv([select_cells(block, mask)], file, columns, constants, has_header=is_first)

    @cached_property
    def _directory(self) -> Path:
        prefix = f"differences-{datetime.now(UTC):%Y%m%dT%H%M%SZ}-"
        parent = self._site_directory / STATE_DIRECTORY
        directory = parent / Path(tempfile.mkdtemp(prefix=prefix, dir=parent)).name
        self._set_owner(directory)
        return directory

    def _open_file(self, name: str) -> IO[bytes]:
        (path := self._directory / name).touch(PRIVATE_MODE)
        self._set_owner(path)
        return path.open("ab")

    def _set_owner(self, path: Path) -> None:
        if os.geteuid() == 0:  # under sudo, the site's user must still be able to read the files
            owner = self._site_directory.stat()
            os.chown(path, owner.st_uid, owner.st_gid)


class _DeletionSpans:
    """Joins the backup's deleted readings into spans that contain no other reading of either."""

    def __init__(self, interval_s: int) -> None:
        self._interval_s = interval_s
        self._spans: dict[str, list[list[int]]] = defaultdict(list)  # [start, end] by detector
        self._open_indexes: dict[str, int] = {}  # the chunk in which the last span may continue

    def add_chunk(self, item: ChunkComparison) -> None:
        has_reading = find_readings(item.stored) | find_readings(item.saved)
        is_deleted = item.is_deleted_in_backup
        for column in np.flatnonzero(is_deleted.any(axis=0)):
            detector_id = item.stored.detector_ids[column]
            spans, is_open = (
                self._spans[detector_id],
                self._open_indexes.get(detector_id) == item.index,
            )
            rows = np.flatnonzero(has_reading[:, column])
            for is_run_deleted, run in groupby(rows, is_deleted[:, column].item):
                times = item.stored.timestamps[list(run)].tolist()
                if is_run_deleted and is_open:
                    spans[-1][1] = times[-1] + self._interval_s
                elif is_run_deleted:
                    spans.append([times[0], times[-1] + self._interval_s])
                is_open = bool(is_run_deleted)
            self._open_indexes[detector_id] = item.index + is_open

    def format_commands(self, site_directory: Path) -> list[str]:
        detector_ids = defaultdict(list)
        for detector_id, spans in self._spans.items():
            quoted_id = '"{}"'.format(detector_id.replace('"', '""'))  # an id may have a comma
            for start, end in spans:
                detector_ids[start, end].append(quoted_id)
        return [
            shlex.join(
                [
                    *("splitcast", "site", "delete", str(site_directory)),
                    *("--start", format_timestamp(start), "--end", format_timestamp(end)),
                    *("--detectors", ",".join(ids)),
                ]
            )
            for (start, end), all_ids in sorted(detector_ids.items())
            for ids in _split_ids(all_ids)
        ]


def _split_ids(detector_ids: list[str]) -> Iterator[list[str]]:
    count = max(MAX_ARGUMENT_BYTES // max(len(each.encode()) + 1 for each in detector_ids), 1)
    for start in range(0, len(detector_ids), count):
        yield detector_ids[start : start + count]
