"""Keeps the inputs that cannot be fetched again, until their waiting rows can be stored."""

import gzip
import io
import math
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

import xxhash
from msgspec import Struct, msgpack

from splitcast.ingest.request import GZIP_SIGNATURE
from splitcast.sources.documents import DocumentReader, Wait
from splitcast.sources.polls import Poll, SourceError

NAME_PREFIX = "held/"
MAX_DOCUMENT_COUNT = 10_000
MAX_DOCUMENT_BYTES, MAX_TOTAL_BYTES = 8_000_000, 64_000_000  # compressed
MAX_HOLD_S = 86_400  # while one process runs
MAX_RETRY_DURATION_S = 0.5  # after which live inputs go first
DROP_REPORT_DURATION_S = 3600
HELD = "a waiting document"


class _SavedDocument(Struct, frozen=True, array_like=True):
    source_time: int
    content: bytes  # gzipped
    max_start: float = math.inf  # of its rows; later ones only fill the rest of a file


@dataclass
class _Entry:
    document: _SavedDocument
    wait: Wait | None  # None until this process has parsed it
    expiry_time: float  # monotonic


class HeldDocuments:
    """Each is saved with the poll that has brought it, and is later stored at its source time."""

    def __init__(self, reader: DocumentReader, documents: dict[str, bytes]) -> None:
        self._reader = reader
        saved = {
            name: msgpack.decode(content, type=_SavedDocument)
            for name, content in documents.items()
            if name.startswith(NAME_PREFIX)
        }
        expiry_time = time.monotonic() + MAX_HOLD_S
        self._entries = {  # oldest first
            name: _Entry(saved[name], None, expiry_time)
            for name in sorted(saved, key=lambda name: saved[name].source_time)
        }
        self._byte_count = sum(len(item.content) for item in saved.values())
        self._dropped_count, self._report_end_time = 0, 0.0
        self._copied_names = Counter[str]()  # of entries whose rows a file still has

    def __len__(self) -> int:
        return len(self._entries)

    def hold_document(
        self, poll: Poll, wait: Wait, content: bytes | None = None, is_copy: bool = False
    ) -> str | None:
        """Add what waits to `poll`, and return its name. Future rows need the whole `content`.

        With `is_copy`, a file has the rows too, so they count as dropped only in `release_copy`.
        """
        if content is None or not wait.has_future_rows():
            if not (
                records := [x for item in poll.results for x in item.findings.unmatched_records]
            ):
                return None
            content = b"".join([b"<records>", *records, b"</records>"])
        if not content.startswith(GZIP_SIGNATURE):
            content = gzip.compress(content, 1, mtime=0)
        if len(content) > MAX_DOCUMENT_BYTES:
            if not is_copy:
                self.count_drop()
            return None
        name = NAME_PREFIX + xxhash.xxh3_128_hexdigest(content)
        if is_copy:
            self._copied_names[name] += 1
        if (entry := self._entries.get(name)) and entry.document.source_time >= poll.source_time:
            entry.wait = wait
            return name
        self._remove_entry(name)
        future_rows = [x.findings.future_rows for x in poll.results if is_copy]
        padding_starts = (x.find_padding_start(True) for x in future_rows if x.has_traffic)
        document = _SavedDocument(poll.source_time, content, max(padding_starts, default=math.inf))
        self._entries[name] = _Entry(document, wait, time.monotonic() + MAX_HOLD_S)
        self._byte_count += len(content)
        poll.documents[name] = msgpack.encode(document)
        while len(self._entries) > MAX_DOCUMENT_COUNT or self._byte_count > MAX_TOTAL_BYTES:
            self._drop_entry(next(iter(self._entries)), poll)
        return name

    def release_copy(self, name: str) -> bool:
        """Record that a file no longer has the rows of `name`. Return whether they are held."""
        self._copied_names[name] -= 1
        if self._copied_names[name] <= 0:
            del self._copied_names[name]
        return name in self._entries

    def count_drop(self) -> None:
        now = time.monotonic()
        self._dropped_count = 1 + self._dropped_count * (now < self._report_end_time)
        self._report_end_time = now + DROP_REPORT_DURATION_S

    def iterate_retries(self) -> Iterator[Poll]:
        """Yield the polls of some documents whose wait is over. Store each before the next."""
        start_time = time.monotonic()
        for name, entry in list(self._entries.items()):
            if name not in self._entries:
                continue
            poll = Poll(source_time=entry.document.source_time, has_backlog=True)
            if entry.wait is None or self._reader.has_wait_ended(entry.wait):
                self._retry_entry(name, entry, poll)
            elif start_time > entry.expiry_time:
                self._drop_entry(name, poll)
            else:
                continue
            yield poll
            if time.monotonic() > start_time + MAX_RETRY_DURATION_S:
                return

    def has_due_entry(self) -> bool:
        waits = (entry.wait for entry in self._entries.values())
        return any(wait is None or self._reader.has_wait_ended(wait) for wait in waits)

    def list_errors(self) -> list[SourceError]:
        errors = []
        if newest := next(reversed(self._entries.values()), None):
            cause = newest.wait.describe_cause() if newest.wait else "another attempt"
            message = f"rows of {len(self._entries):,} documents wait for {cause}"
            errors.append(SourceError("source_waiting", message))
        if time.monotonic() < self._report_end_time:
            message = f"the waiting rows of {self._dropped_count:,} documents were dropped"
            errors.append(SourceError("source_dropped", message))
        return errors

    def _retry_entry(self, name: str, entry: _Entry, poll: Poll) -> None:
        reader, max_start = self._reader, entry.document.max_start
        is_padded = max_start <= time.time()
        try:
            document, _ = reader.open_document(io.BytesIO(entry.document.content), HELD)
            poll.results = reader.parse_documents([document], HELD, None, max_start)
        except SourceError:  # the source's options have changed
            self._drop_entry(name, poll)
            return
        poll.records_repetitions = True
        is_retry = entry.wait is None or entry.wait.has_only_zeros()
        wait = reader.find_wait(poll.results, is_retry)
        entry.wait = wait.omit_future_rows() if wait and is_padded else wait
        if entry.wait is None:
            self._remove_entry(name)
            poll.deleted_names.append(name)

    def _drop_entry(self, name: str, poll: Poll) -> None:
        self._remove_entry(name)
        poll.deleted_names.append(name)
        if name not in self._copied_names:
            self.count_drop()

    def _remove_entry(self, name: str) -> None:
        if entry := self._entries.pop(name, None):
            self._byte_count -= len(entry.document.content)
