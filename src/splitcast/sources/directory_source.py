"""Reads each new or changed file of a directory. It never changes the directory."""

import os
import time
from collections import deque
from contextlib import suppress
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

from splitcast.sources.documents import DocumentReader
from splitcast.sources.http_source import SiteTableCache
from splitcast.sources.messages import SourceTask
from splitcast.sources.polls import FindPosition, Poll, Polls, SourceError

DEFAULT_PERIOD_S = 1.0
MIN_UNCHANGED_S = 1.0  # a file that has changed since may still be incomplete
MAX_SCAN_SHARE = 0.1  # of the time, in a large directory
RETRY_PERIOD_S = 60.0  # of a file that failed
TEMPORARY_SUFFIXES = (".tmp", ".part", ".partial", ".filepart", ".crdownload", "~")


class _File(NamedTuple):
    """One version of a file. They sort by age."""

    modification_time: int  # Unix nanoseconds
    name: str
    size: int
    change_time: int


class _DirectoryPuller:
    """Reads the files that are newer than the store's first. A restart thus delays no live file."""

    def __init__(self, task: SourceTask, stored_time: int) -> None:
        self._reader = reader = DocumentReader(task)
        self._table, self._stored_time = SiteTableCache(task, reader), stored_time
        self._directory = Path(reader.settings.directory or "")
        self._first_seen: dict[_File, float] = {}  # monotonic times
        self._finished: set[_File] = set()
        self._inspected: set[_File] = set()  # for a site table
        self._failures: dict[_File, tuple[float, SourceError]] = {}  # with the time of the retry

    def iterate_polls(self) -> Polls:
        period_s = self._reader.settings.every or DEFAULT_PERIOD_S
        while True:
            start_time, poll = time.monotonic(), Poll()
            try:
                files = self._scan_directory()
                delay_s = max(period_s, (time.monotonic() - start_time) / MAX_SCAN_SHARE)
                poll.errors += self._table.refresh_table()
            except SourceError as error:
                yield Poll(errors=[error])
                time.sleep(max(min(RETRY_PERIOD_S, 5 * period_s), error.retry_after_s))
                continue
            pending, is_settling = self._select_pending(files)
            deadline = time.monotonic() + delay_s
            # Files that were read before the restart give way to the next scan.
            while pending and (time.monotonic() < deadline or pending[0][1] > self._stored_time):
                yield self._read_file(*pending.popleft())
            poll.errors += self._list_errors()
            poll.has_backlog = bool(pending) or is_settling
            yield poll
            if not pending:
                remaining_s = max(deadline - time.monotonic(), 0)
                time.sleep(MIN_UNCHANGED_S if is_settling and remaining_s > 1 else remaining_s)

    def _scan_directory(self) -> list[_File]:
        files = []
        try:
            for entry in list(os.scandir(self._directory)):
                if not (
                    entry.name.startswith((".", "~$")) or entry.name.endswith(TEMPORARY_SUFFIXES)
                ):
                    with suppress(FileNotFoundError):
                        if entry.is_file() and (status := entry.stat()).st_size:
                            files.append(_identify_file(entry.name, status))
        except OSError as error:
            message = f"cannot list {self._directory}: {error.strerror}"
            raise SourceError("source_unreachable", message) from None
        now = time.monotonic()
        self._first_seen = {file: self._first_seen.get(file, now) for file in files}
        self._finished.intersection_update(files)
        self._inspected.intersection_update(files)
        self._failures = {x: self._failures[x] for x in self._failures if x in self._first_seen}
        return sorted(files)

    def _select_pending(self, files: list[_File]) -> tuple[deque[tuple[_File, int]], bool]:
        """Return the files to read with their source times, and whether others are too new."""
        now, pending, is_settling = time.monotonic(), [], False
        for modification_time, group in groupby(files, lambda file: file.modification_time):
            for index, file in enumerate(group):  # the name orders files of the same age
                if file in self._finished or self._failures.get(file, (0,))[0] > now:
                    continue
                if now - self._first_seen[file] < MIN_UNCHANGED_S:
                    is_settling = True
                elif not self._is_site_table(file):
                    pending.append((file, max(modification_time, 0) + index))
        return deque(sorted(pending, key=lambda item: item[1] < self._stored_time)), is_settling

    def _is_site_table(self, file: _File) -> bool:
        """Load a DATEX II site table before the files that need it, whatever their age."""
        if file in self._inspected or self._reader.has_mapping or self._reader.settings.table_url:
            return False
        self._inspected.add(file)
        with suppress(OSError, SourceError), (self._directory / file.name).open("rb") as stream:
            document, _ = self._reader.open_document(stream, file.name)
            if self._reader.load_site_table(document, file.name):
                self._finished.add(file)
                self._failures.clear()
        return file in self._finished

    def _read_file(self, file: _File, source_time: int) -> Poll:
        poll, name = Poll(source_time=source_time, has_backlog=True), file.name
        name = name.encode(errors="replace").decode()
        self._failures.pop(file, None)
        try:
            with (self._directory / file.name).open("rb") as stream:
                document, _ = self._reader.open_document(stream, name)
                poll.results = self._reader.parse_documents([document], name)
            if _identify_file(file.name, (self._directory / file.name).stat()) != file:
                poll.results = []  # the next scan finds the new version
        except FileNotFoundError:
            pass  # it was removed after the scan
        except OSError as error:
            failure = SourceError("source_unreachable", f"cannot read {name}: {error.strerror}")
            self._failures[file] = time.monotonic() + RETRY_PERIOD_S, failure
        except SourceError as error:
            self._failures[file] = time.monotonic() + RETRY_PERIOD_S, error
        if file not in self._failures:
            self._finished.add(file)
        self._table.observe_poll(poll)
        poll.errors = self._list_errors()
        return poll

    def _list_errors(self) -> list[SourceError]:
        return [error for _, error in self._failures.values()]


def pull_directory(task: SourceTask, find_position: FindPosition) -> Polls:
    return _DirectoryPuller(task, find_position().source_time).iterate_polls()


def _identify_file(name: str, status: os.stat_result) -> _File:
    return _File(status.st_mtime_ns, name, status.st_size, status.st_ctime_ns)
