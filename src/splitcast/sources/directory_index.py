"""Finds the new and changed files of a directory, and gives each its source time."""

import os
import stat
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from splitcast.sources.polls import SourceError

MIN_UNCHANGED_S = 1.0  # a file that has changed since may still be incomplete
MAX_SCAN_SHARE = 0.1  # of the time, in a large directory
TEMPORARY_SUFFIXES = (".tmp", ".part", ".partial", ".filepart", ".crdownload", "~")


class FileVersion(NamedTuple):
    modification_time: int  # Unix nanoseconds
    name: str
    size: int
    change_time: int

    def get_write_time(self, now: float) -> float:
        """Return a Unix time at which the file already had its content.

        An uploader can set the modification time, so that alone counts only if the clock has gone
        back since the change time.
        """
        change_time = self.change_time if self.change_time <= now * 1e9 else 0
        return max(self.modification_time, change_time) / 1e9


class DirectoryIndex:
    """Most scans of a large directory only list its names. A full one reads each file's status."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._files: dict[str, tuple[int, FileVersion]] = {}  # by name, with the inode
        self._settling: dict[str, float] = {}  # the monotonic time at which each was first seen
        self._groups: defaultdict[int, set[FileVersion]] = defaultdict(set)  # by modification time
        self._full_scan_time = 0.0
        self.source_times: dict[FileVersion, int] = {}  # of the current files that have settled
        self.min_period_s = 0.0  # of the scans
        self.error: SourceError | None = None  # of one entry that the last scan could not read

    @property
    def is_settling(self) -> bool:
        return bool(self._settling)

    def scan_directory(self) -> tuple[list[FileVersion], list[FileVersion]]:
        """Return the files that have a new source time, and those that no longer exist."""
        start_time, previous = time.monotonic(), self._files
        is_full = start_time >= self._full_scan_time
        try:
            with os.scandir(self._directory) as iterator:
                entries = [(entry.name, entry.inode()) for entry in iterator]
        except OSError as error:
            message = f"cannot list {self._directory}: {error.strerror}"
            raise SourceError("source_unreachable", message) from None
        self.min_period_s = (time.monotonic() - start_time) / MAX_SCAN_SHARE
        self._files, self.error, changed_names = {}, None, []
        for name, inode in entries:
            known = previous.get(name)
            if known and known[0] == inode and not (is_full or name in self._settling):
                self._files[name] = known
            elif file := self._read_status(name):
                self._files[name] = inode, file
                if not known or known[1] != file:
                    changed_names.append(name)
        # They settle together, so that the puller can order all files that it finds at its start.
        self._settling |= dict.fromkeys(changed_names, time.monotonic())
        if is_full:
            self._full_scan_time = start_time + (time.monotonic() - start_time) / MAX_SCAN_SHARE
        removed = [
            file
            for name, (_, file) in previous.items()
            if self._files.get(name, (0, None))[1] != file
        ]
        for file in removed:
            if self.source_times.pop(file, None) is not None:
                self._groups[file.modification_time].remove(file)
                if not self._groups[file.modification_time]:
                    del self._groups[file.modification_time]
        return self._settle_files(start_time), removed

    def _settle_files(self, now: float) -> list[FileVersion]:
        """The name orders files of the same age, so a new one may move others."""
        modification_times, changed = set(), []
        for name, first_seen in list(self._settling.items()):
            if name not in self._files:
                del self._settling[name]
            elif now - first_seen >= MIN_UNCHANGED_S:
                del self._settling[name]
                file = self._files[name][1]
                self._groups[file.modification_time].add(file)
                modification_times.add(file.modification_time)
        for modification_time in sorted(modification_times):
            source_time = max(modification_time, 0) - 1
            for file in sorted(self._groups[modification_time]):
                source_time = max(source_time + 1, self.source_times.get(file, 0))
                if self.source_times.get(file) != source_time:
                    self.source_times[file] = source_time
                    changed.append(file)
        return changed

    def _read_status(self, name: str) -> FileVersion | None:
        if name.startswith((".", "~$")) or name.endswith(TEMPORARY_SUFFIXES):
            return None
        try:
            status = os.stat(f"{self._directory}/{name}")
        except FileNotFoundError:
            return None
        except OSError as error:
            self.error = build_read_error(name, error)
            return None
        return (
            identify_file(name, status) if stat.S_ISREG(status.st_mode) and status.st_size else None
        )


def identify_file(name: str, status: os.stat_result) -> FileVersion:
    return FileVersion(status.st_mtime_ns, name, status.st_size, status.st_ctime_ns)


def format_file_name(name: str) -> str:
    return name.encode(errors="replace").decode()


def build_read_error(name: str, error: OSError) -> SourceError:
    return SourceError(
        "source_unreachable", f"cannot read {format_file_name(name)}: {error.strerror}"
    )
