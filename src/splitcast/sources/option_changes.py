"""Lets the files of a directory replace what the source has read from them with other options.

Another time zone, for example, moves a file's rows to readings that a later file has set before.
So each change of the options raises the source times of all files above the earlier ones.
"""

from msgspec import Struct, msgpack

from splitcast.ingest.samples.source import Source
from splitcast.sources.polls import Poll
from splitcast.storage.readings.source_state import SavedSource

NAME_PREFIX = "options/"
# Files may return from an archive later, and one may be dated 1970.
MIN_STEP_NS, MAX_STEP_NS = (day_count * 86_400 * 10**9 for day_count in (40, 365))


class _Generation(Struct, frozen=True, array_like=True):
    digest: str  # of the options
    offset: int  # of the source times in the store over those of the files
    stored_time: int  # without the offset, of the newest file that was read with earlier options


class OptionChanges:
    def __init__(self, source: Source, saved: SavedSource) -> None:
        self._digest = source.compute_digest()
        # Each has a name of its own, so that a restore adds a backup's later one.
        names = [name for name in saved.documents if name.startswith(NAME_PREFIX)]
        self._saved = (
            msgpack.decode(saved.documents[max(names)], type=_Generation) if names else None
        )
        self._current = current = self._saved or _Generation(self._digest, 0, 0)
        # No older file is new, so none may be read before a newer one that revises it.
        self.stored_time = max(saved.state.source_time - current.offset, current.stored_time)

    def observe_files(self, oldest_time: int) -> None:
        """Call it before the first file is read, with the lowest source time of any file."""
        if self._current.digest != self._digest:
            step = min(max(self.stored_time - oldest_time, MIN_STEP_NS), MAX_STEP_NS) + 1
            self._current = _Generation(self._digest, self._current.offset + step, self.stored_time)

    def has_read_time(self, source_time: int) -> bool:
        """Return whether a file of `source_time` may have been read with earlier options."""
        return source_time < self._current.stored_time

    def adjust_poll(self, poll: Poll) -> None:
        """`poll` has the source time of its file."""
        poll.source_time += self._current.offset
        if self._saved != self._current:
            self._saved = self._current
            poll.documents[f"{NAME_PREFIX}{self._current.offset:020}"] = msgpack.encode(self._saved)
