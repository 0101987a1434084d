"""Reads each new or changed file of a directory. It never changes the directory."""

import heapq
import math
import time
from collections import defaultdict
from contextlib import suppress
from enum import IntEnum
from functools import partial
from pathlib import Path

from splitcast.ingest.samples.report import ParsedReadings
from splitcast.sources.directory_index import (
    MIN_UNCHANGED_S,
    DirectoryIndex,
    FileVersion,
    build_read_error,
    format_file_name,
    identify_file,
)
from splitcast.sources.documents import DocumentReader
from splitcast.sources.held_documents import MAX_DOCUMENT_BYTES
from splitcast.sources.option_changes import OptionChanges
from splitcast.sources.polls import Poll, Polls, SourceError
from splitcast.sources.table_refresh import TableRefresher
from splitcast.sources.waiting_files import WaitingFiles
from splitcast.storage.readings.source_state import SavedSource

DEFAULT_PERIOD_S = 1.0
RETRY_PERIOD_S = 60.0  # of a file that failed
MAX_RETRIES_PER_S = 20  # of all failed files
LIVE_SPAN_NS = 120 * 10**9  # before the newest file of a scan
# A shorter backlog is read in order, so that no revision is pending once a later file is stored.
MAX_ORDERED_BACKLOG_S = 10.0
WRITE_DURATION_S = 0.02  # an estimate for one file
BEHIND_AFTER_S = 60.0
MAX_HELD_FILE_BYTES = 10 * MAX_DOCUMENT_BYTES  # before compression


class _Priority(IntEnum):
    LIVE = 0  # those of the newest scan first
    BACKLOG = 1  # oldest first
    REPETITION = 2  # files that are older than the store's newest, and retries; newest first


class DirectoryPuller:
    """The store orders values by their source times, so the files may be read in any order."""

    def __init__(self, reader: DocumentReader, saved: SavedSource, is_dry_run: bool) -> None:
        self._reader, self._table = reader, TableRefresher(reader, is_dry_run)
        self._directory = Path(reader.settings.directory or "")
        self._index = DirectoryIndex(self._directory)
        self._options = OptionChanges(reader.task.source, saved)
        self._stored_time = self._options.stored_time  # until the first files have been queued
        self._queue: list[tuple[_Priority, int, int, FileVersion]] = []  # a heap
        self._scan_count, self._caught_up_time = 0, time.monotonic()
        self._read_duration_s = WRITE_DURATION_S  # of the last readable file
        self._uninspected: list[FileVersion] = []  # which may be site tables
        self._released_files: set[FileVersion] = set()  # which are queued after their zeros waited
        self._waiting, self._start_time = WaitingFiles(reader, saved), time.time()
        # By code, and then by file in the order of their monotonic retry times
        self._failures: defaultdict[str, dict[FileVersion, tuple[float, SourceError]]] = (
            defaultdict(dict)
        )

    def iterate_polls(self) -> Polls:
        period_s = self._reader.settings.every or DEFAULT_PERIOD_S
        while True:
            self._table.refresh_table()
            try:
                self._queue_files(*self._index.scan_directory())
            except SourceError as error:
                delay_s = min(RETRY_PERIOD_S, 5 * period_s)
                yield from self._iterate_held_polls()
                yield Poll(errors=[*self._waiting.list_errors(), error], idle_s=delay_s)
                time.sleep(delay_s)
                continue
            delay_s = max(period_s, self._index.min_period_s)
            deadline = time.monotonic() + (
                MIN_UNCHANGED_S if self._index.is_settling and delay_s > 1 else delay_s
            )
            self._queue_retries()
            while self._queue:
                if (file := heapq.heappop(self._queue)[-1]) in self._index.source_times:
                    yield self._read_file(file)
                    if time.monotonic() >= deadline:
                        break
            yield from self._iterate_held_polls()
            self._queue_retries()
            if not self._queue or self._queue[0][0] == _Priority.REPETITION:
                self._caught_up_time = time.monotonic()
            idle_s = 0 if self._queue else max(deadline - time.monotonic(), 0)
            has_backlog = bool(self._queue) or self._index.is_settling
            poll = Poll(errors=self._list_errors(), has_backlog=has_backlog, idle_s=idle_s)
            if not has_backlog:
                self._waiting.save_change_time(poll, self._index.source_times)
            yield poll
            if not self._queue:
                time.sleep(max(deadline - time.monotonic(), 0))
                self._caught_up_time = time.monotonic()

    def _iterate_held_polls(self) -> Polls:
        for poll in self._waiting.iterate_retries():
            poll.errors = self._list_errors()
            yield poll

    def _queue_files(self, files: list[FileVersion], removed: list[FileVersion]) -> None:
        for file in removed:
            self._forget_file(file, is_deleted=True)
        self._scan_count += 1
        newest_time = max((file.modification_time for file in files), default=0)
        new_count = sum(self._index.source_times[file] >= self._stored_time for file in files)
        new_count += sum(item[0] != _Priority.REPETITION for item in self._queue) if files else 0
        is_backlog_long = new_count * self._read_duration_s > MAX_ORDERED_BACKLOG_S
        for file in files:
            source_time = self._index.source_times[file]
            if source_time < self._stored_time or self._options.has_read_time(source_time):
                self._uninspected.append(file)
                heapq.heappush(self._queue, (_Priority.REPETITION, 0, -source_time, file))
            elif not self._load_site_table(file):
                is_live = is_backlog_long and file.modification_time >= newest_time - LIVE_SPAN_NS
                order = (_Priority.LIVE, -self._scan_count) if is_live else (_Priority.BACKLOG, 0)
                heapq.heappush(self._queue, (*order, source_time, file))
        if files:
            self._options.observe_files(min(map(self._index.source_times.__getitem__, files)))
            self._stored_time = 0

    def _queue_retries(self) -> None:
        """Queue the files whose wait is over, and those whose failure is to be checked again."""
        if self._uninspected and self._waiting.needs_table():
            while self._uninspected:
                self._load_site_table(self._uninspected.pop())
        for file, wait in self._waiting.take_due_files():
            if wait.has_only_zeros():
                self._released_files.add(file)
            heapq.heappush(self._queue, (_Priority.BACKLOG, 0, file.modification_time, file))
        if self._queue:
            return
        now = time.monotonic()
        for failures in self._failures.values():
            for file, (retry_time, _) in failures.items():
                if retry_time > now:
                    break
                heapq.heappush(
                    self._queue, (_Priority.REPETITION, 0, -file.modification_time, file)
                )

    def _load_site_table(self, file: FileVersion) -> bool:
        """Load a DATEX II site table before other files. Return whether `file` has nothing else."""
        reader, source_time = self._reader, self._index.source_times.get(file)
        if source_time is None or reader.has_mapping or reader.settings.table_url:
            return False
        with suppress(OSError, SourceError), (self._directory / file.name).open("rb") as stream:
            if reader.may_have_site_table(stream):
                document, _ = reader.open_document(stream, file.name)
                table, is_only_table = reader.read_site_table(document, file.name)
                reader.sites.merge_table(table, source_time)
                return is_only_table
        return False

    def _read_file(self, file: FileVersion) -> Poll:
        source_time, name = self._index.source_times[file], format_file_name(file.name)
        poll = Poll(source_time=source_time, records_repetitions=True, has_backlog=True)
        self._options.adjust_poll(poll)
        is_retry = file in self._released_files
        self._forget_file(file)
        reader, start_cpu_s, is_padded = self._reader, time.process_time(), False
        try:
            parse, write_time = partial(self._parse_file, file), file.get_write_time(time.time())
            if is_retry:  # its first read has shown that its zeros are no padding
                results = parse(math.inf, math.inf)
            else:
                is_old = write_time < self._start_time
                results, is_padded = reader.padding.parse_input(parse, write_time, is_old)
            if self._is_current(file):  # otherwise a later scan finds the new version
                poll.results = results
                self._read_duration_s = WRITE_DURATION_S + time.process_time() - start_cpu_s
        except OSError as error:  # if the file was removed, the next scan ends this failure
            self._record_failure(
                file, build_read_error(name, error), isinstance(error, FileNotFoundError)
            )
        except SourceError as error:
            self._record_failure(file, error)
        wait = reader.find_wait(poll.results, is_retry)
        if wait and is_padded:
            wait = wait.omit_future_rows()
        if wait:
            self._waiting.add_file(file, poll, wait, lambda: self._read_content(file))
        poll.errors = self._list_errors()
        return poll

    def _parse_file(
        self, file: FileVersion, max_start: float, max_end: float
    ) -> list[ParsedReadings]:
        source_time, name = self._index.source_times[file], format_file_name(file.name)
        with (self._directory / file.name).open("rb") as stream:
            document, _ = self._reader.open_document(stream, name)
            return self._reader.parse_documents([document], name, source_time, max_start, max_end)

    def _is_current(self, file: FileVersion) -> bool:
        return identify_file(file.name, (self._directory / file.name).stat()) == file

    def _read_content(self, file: FileVersion) -> bytes | None:
        """Return None if `file` is too large to hold, or no longer has that version."""
        with suppress(OSError):
            if file.size <= MAX_HELD_FILE_BYTES:
                content = (self._directory / file.name).read_bytes()
                return content if self._is_current(file) else None
        return None

    def _record_failure(
        self, file: FileVersion, error: SourceError, is_absent: bool = False
    ) -> None:
        failures = self._failures["" if is_absent else error.code]
        delay_s = max(RETRY_PERIOD_S, len(failures) / MAX_RETRIES_PER_S)
        failures[file] = time.monotonic() + delay_s, error

    def _forget_file(self, file: FileVersion, is_deleted: bool = False) -> None:
        self._waiting.remove_file(file, is_deleted)
        self._released_files.discard(file)
        for failures in self._failures.values():
            failures.pop(file, None)

    def _list_errors(self) -> list[SourceError]:
        """Of each kind, only the newest is listed."""
        errors = [*self._table.errors, *filter(None, [self._index.error])]
        for code, failures in self._failures.items():
            if code and failures:
                errors.append(next(reversed(failures.values()))[1])
        errors += self._waiting.list_errors()
        if time.monotonic() - self._caught_up_time > BEHIND_AFTER_S:
            errors.append(SourceError("source_behind", "new files are yet to be read"))
        return errors
