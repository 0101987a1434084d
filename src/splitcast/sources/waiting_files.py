"""The files of a directory whose rows wait. Those rows are held too, since a file may vanish."""

import time
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from msgspec import msgpack

from splitcast.ingest.samples.samples import MAX_CLOCK_SKEW_S, MAX_EMPTY_FUTURE_S
from splitcast.sources.directory_index import FileVersion, format_file_name
from splitcast.sources.documents import DocumentReader, Wait
from splitcast.sources.held_documents import HeldDocuments
from splitcast.sources.polls import Poll, SourceError
from splitcast.storage.readings.source_state import SavedSource

CHANGE_TIME_NAME = "change_time"


class _Entry(NamedTuple):
    wait: Wait
    held_name: str | None = None
    has_unheld_rows: bool = False  # which are lost with the file


class WaitingFiles:
    def __init__(self, reader: DocumentReader, saved: SavedSource) -> None:
        self._reader, self._held = reader, HeldDocuments(reader, saved.documents)
        self._entries: dict[FileVersion, _Entry] = {}
        self._reported_files: dict[FileVersion, None] = {}  # oldest first
        # An earlier process has read each file up to both of these times.
        content = saved.documents.get(CHANGE_TIME_NAME)
        self._read_change_time = msgpack.decode(content, type=int) if content else -1
        self._read_source_time = saved.state.source_time
        self._table_change_count = 0  # when the change time was last saved

    def needs_table(self) -> bool:
        has_waiting_file = any(entry.wait.needs_table() for entry in self._entries.values())
        return has_waiting_file or bool(self._held)

    def add_file(
        self, file: FileVersion, poll: Poll, wait: Wait, read_content: Callable[[], bytes | None]
    ) -> None:
        """`poll` has the results of `file`, and gets the document to hold."""
        if (
            not wait.has_future_rows()
            and file.change_time <= self._read_change_time
            and poll.source_time <= self._read_source_time
        ):
            # Its records are stored or held. Their version may no longer be in the saved table.
            self._entries[file] = _Entry(wait)
            poll.is_reported = False
            return
        # Zeros after readings, a template of zeros, and rows far beyond the file's own time may
        # all be placeholders.
        file_time = file.modification_time / 1e9
        last_time = max(item.findings.future_rows.last_time for item in poll.results)
        is_template = last_time > max(wait.valid_time + MAX_CLOCK_SKEW_S, file_time)
        is_measured = wait.has_future_rows() and (
            wait.has_traffic or not (is_template or any(x.accepted_count for x in poll.results))
        )
        is_near = last_time <= max(time.time() + MAX_EMPTY_FUTURE_S, file_time)
        content = read_content() if is_measured and is_near else None
        held_wait = wait if content else wait.omit_future_rows()
        name = self._held.hold_document(poll, held_wait, content, True) if held_wait else None
        has_unheld_rows = (is_measured and not content) or bool(held_wait and not name)
        self._entries[file] = _Entry(wait, name, has_unheld_rows)
        self._reported_files[file] = None

    def remove_file(self, file: FileVersion, is_deleted: bool) -> None:
        """Unless the file `is_deleted` or replaced, it is about to be read again."""
        self._reported_files.pop(file, None)
        if entry := self._entries.pop(file, None):
            is_held = self._held.release_copy(entry.held_name) if entry.held_name else True
            if is_deleted and (entry.has_unheld_rows or not is_held):
                self._held.count_drop()

    def take_due_files(self) -> Iterator[tuple[FileVersion, Wait]]:
        """Remove and yield the files whose wait is over."""
        for file, entry in list(self._entries.items()):
            if self._reader.has_wait_ended(entry.wait):
                self.remove_file(file, is_deleted=False)
                yield file, entry.wait

    def iterate_retries(self) -> Iterator[Poll]:
        return self._held.iterate_retries()

    def save_change_time(self, poll: Poll, files: Iterable[FileVersion]) -> None:
        """Call it when all `files` have been read. It writes only after a change of the table."""
        if self._table_change_count != self._reader.sites.change_count:
            self._table_change_count = self._reader.sites.change_count
            change_time = max((file.change_time for file in files), default=0)
            poll.documents[CHANGE_TIME_NAME] = msgpack.encode(change_time)

    def list_errors(self) -> list[SourceError]:
        errors = self._held.list_errors()
        if file := next(reversed(self._reported_files), None):
            message = (
                f"rows of {len(self._reported_files):,} files wait, such as those of "
                f"{format_file_name(file.name)} for {self._entries[file].wait.describe_cause()}"
            )
            errors = [error for error in errors if error.code != "source_waiting"]
            errors.append(SourceError("source_waiting", message))
        return errors
