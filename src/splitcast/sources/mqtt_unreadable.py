"""Keeps the MQTT messages that a source cannot read, until its options have changed."""

import io
import math
import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress

from splitcast.sources.documents import DocumentReader
from splitcast.sources.mqtt_records import Message
from splitcast.sources.polls import Poll, SourceError
from splitcast.storage.readings.pulled import UNORDERED

NAME_PREFIX, UNMATCHED_MARK = "unreadable/", "/unmatched"
MAX_MESSAGE_COUNT, MAX_MESSAGE_BYTES, MAX_TOTAL_BYTES = 10_000, 8_000_000, 32_000_000
RETRY_MESSAGE_COUNT = 20  # between two batches of live messages
# Without an accepted row for this long, messages that seem to be of others may be misread too.
MAX_SILENCE_S = 600.0
MAX_MISSING_S = 2.0  # the same for those that name a detector of this site, and have no value


class UnreadableMessages:
    """Later messages have been stored meanwhile, so these only add values that none has sent."""

    def __init__(self, reader: DocumentReader, documents: dict[str, bytes]) -> None:
        self._reader, self._digest = reader, reader.task.source.compute_digest()
        names = sorted(name for name in documents if name.startswith(NAME_PREFIX))
        self._sizes = {name: len(documents[name]) for name in names}  # oldest first
        self._byte_count = sum(self._sizes.values())
        self._due = deque((x, documents[x]) for x in names if not x.endswith(self._digest))
        self._acceptance_time = -math.inf  # monotonic
        # The messages since then, by whether they name a detector of this site
        self._pending = {False: deque[Message](), True: deque[Message]()}
        self._pending_bytes = 0
        self._unmatched_names = {x: None for x in names if UNMATCHED_MARK in x}  # oldest first

    def has_due_message(self) -> bool:
        return bool(self._due)

    def observe_messages(self, poll: Poll, messages: list[Message]) -> None:
        """`poll` has their results. Most without an accepted row are of dead or other detectors."""
        if any(result.accepted_count for result in poll.results):
            self._acceptance_time, self._pending_bytes = time.monotonic(), 0
            for pending in self._pending.values():
                pending.clear()
            return
        has_missing = any("missing" in result.rejection_counts for result in poll.results)
        self._pending[has_missing] += (message for message in messages if message.payload)
        self._pending_bytes += sum(len(message.payload) for message in messages)
        for is_own, pending in self._pending.items():
            max_silence_s = MAX_MISSING_S if is_own else MAX_SILENCE_S
            is_silent = time.monotonic() > self._acceptance_time + max_silence_s
            while pending and (
                is_silent
                or len(pending) > MAX_MESSAGE_COUNT
                or self._pending_bytes > MAX_TOTAL_BYTES
            ):
                self._pending_bytes -= len((message := pending.popleft()).payload)
                if is_silent:
                    self.save_message(poll, message, is_unmatched=True)

    def save_message(self, poll: Poll, message: Message, is_unmatched: bool = False) -> None:
        """One that `is_unmatched` was readable, and gives way first."""
        name = f"{NAME_PREFIX}{max(message.source_time, 0):020}/{message.compute_digest()}"
        name += f"{UNMATCHED_MARK * is_unmatched}/{self._digest}"
        if len(message.payload) > MAX_MESSAGE_BYTES or name in self._sizes:
            return
        poll.documents[name], self._sizes[name] = message.payload, len(message.payload)
        self._byte_count += len(message.payload)
        if is_unmatched:
            self._unmatched_names[name] = None
        while len(self._sizes) > MAX_MESSAGE_COUNT or self._byte_count > MAX_TOTAL_BYTES:
            self._delete_message(poll, next(iter(self._unmatched_names or self._sizes)))

    def iterate_retries(self) -> Iterator[Poll]:
        """Yield polls for some that were read with other options, the newest first."""
        for _ in range(min(len(self._due), RETRY_MESSAGE_COUNT)):
            name, content = self._due.pop()
            poll = Poll(source_time=UNORDERED, has_backlog=True, is_reported=False)
            with suppress(SourceError):
                document, _ = self._reader.open_document(io.BytesIO(content), name)
                poll.results = self._reader.parse_documents([document], name)
            if any(result.accepted_count for result in poll.results):
                self._delete_message(poll, name)
                yield poll

    def _delete_message(self, poll: Poll, name: str) -> None:
        self._byte_count -= self._sizes.pop(name, 0)
        self._unmatched_names.pop(name, None)
        poll.documents.pop(name, None)
        poll.deleted_names.append(name)
