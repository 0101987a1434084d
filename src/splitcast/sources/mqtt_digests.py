"""Tells whether an MQTT source has received a retained message before.

A broker sends its retained messages at each connection. So one that the source has never received
was published after the last connection, and is newer than all that the source has stored.
"""

import time
from collections import Counter, deque
from collections.abc import Iterable

from msgspec import Struct, msgpack

from splitcast.sources.mqtt_records import Message
from splitcast.sources.polls import Poll
from splitcast.storage.readings.source_state import SavedSource

NAME_PREFIX = "digests/"
MAX_DIGEST_COUNT, FULL_BATCH_DIGEST_COUNT = 100_000, 256


class _Batch(Struct, array_like=True):
    digests: list[int]
    max_timestamp: int  # no reading of these messages is later
    forgotten_timestamp: int  # the same for all messages whose digests were removed before


class ReceivedDigests:
    """The digests of the newest messages. `topics_changed` if the filter may cover older ones."""

    def __init__(self, saved: SavedSource, topics_changed: bool) -> None:
        self._batches = deque(
            (name, msgpack.decode(content, type=_Batch))
            for name, content in sorted(saved.documents.items())
            if name.startswith(NAME_PREFIX)
        )
        batches = [batch for _, batch in self._batches]
        self._counts = Counter(digest for batch in batches for digest in batch.digests)
        self._forgotten_timestamp = max((x.forgotten_timestamp for x in batches), default=0)
        state = saved.state
        # Release 0.7.0 saved no digests.
        self._has_changed = topics_changed or (state.progress.timestamp > 0 and not batches)
        if self._has_changed:
            times = int(time.time()), state.source_time // 10**9, state.progress.timestamp
            self._forgotten_timestamp = max(self._forgotten_timestamp, *times)

    def __len__(self) -> int:
        return len(self._counts)

    def __contains__(self, digest: int) -> bool:
        return digest in self._counts

    def covers_timestamp(self, timestamp: int) -> bool:
        """Return whether each received message with a reading at `timestamp` has a digest."""
        return timestamp > self._forgotten_timestamp

    def record_dropped_messages(self) -> None:
        """They have no digest, although a retained one may be older than a later message."""
        self._forgotten_timestamp = max(self._forgotten_timestamp, int(time.time()))
        self._has_changed = True

    def save_digests(self, poll: Poll, messages: Iterable[Message], source_time: int) -> None:
        """`source_time` is new. It names the document, so a restore adds a backup's digests."""
        digests = [x for x in set(map(Message.compute_digest, messages)) if x not in self._counts]
        if not (digests or self._has_changed):
            return
        self._counts.update(digests)
        future_times = [int(max(x.findings.future_rows.last_time, 0)) for x in poll.results]
        max_timestamp = max(int(time.time()), poll.find_newest_timestamp(), *future_times)
        if self._batches and len(self._batches[-1][1].digests) < FULL_BATCH_DIGEST_COUNT:
            name, last = self._batches.pop()
            poll.deleted_names.append(name)
            digests, max_timestamp = last.digests + digests, max(last.max_timestamp, max_timestamp)
        while self._batches and len(self._counts) > MAX_DIGEST_COUNT:
            name, oldest = self._batches.popleft()
            poll.deleted_names.append(name)
            self._forgotten_timestamp = max(self._forgotten_timestamp, oldest.max_timestamp)
            for digest in oldest.digests:
                self._counts[digest] -= 1
                if not self._counts[digest]:  # a restore may have added it to a second batch
                    del self._counts[digest]
        name = f"{NAME_PREFIX}{source_time:020}"
        batch, self._has_changed = _Batch(digests, max_timestamp, self._forgotten_timestamp), False
        self._batches.append((name, batch))
        poll.documents[name] = msgpack.encode(batch)
