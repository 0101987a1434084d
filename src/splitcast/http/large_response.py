"""A response that is written in chunks, so that it neither delays other clients nor is copied."""

from collections.abc import Iterator
from itertools import count
from typing import NamedTuple
from weakref import WeakValueDictionary

CHUNK_BYTES = 32 * 1024
MIN_LARGE_BYTES = 2 * CHUNK_BYTES
# Of rows in use, which a slow reader keeps after they are outdated, besides the largest body.
MAX_RETAINED_BYTES = 64 << 20


class LargeResponse(NamedTuple):
    head: bytes
    chunks: Iterator[bytes]  # raises ConnectionAbortedError if its rows have been discarded


class Rows(list[bytes]):
    """The pieces of a body, which all of its readers share."""

    byte_count: int


class RowStore:
    """Bounds the memory of the rows that are in use, by emptying the oldest."""

    def __init__(self) -> None:
        self._rows: WeakValueDictionary[int, Rows] = WeakValueDictionary()
        self._numbers = count()

    def add_rows(self, pieces: list[bytes]) -> Rows:
        rows = Rows(pieces)
        rows.byte_count = sum(map(len, pieces))
        if rows.byte_count >= MIN_LARGE_BYTES:
            self._rows[next(self._numbers)] = rows
            self._discard_oldest_rows()
        return rows

    def join_rows(
        self, rows: list[bytes], prefix: bytes, separator: bytes, suffix: bytes
    ) -> tuple[int, bytes | Iterator[bytes]]:
        """Return the length of a body, and that body, or its chunks if it is large."""
        row_bytes = rows.byte_count if isinstance(rows, Rows) else sum(map(len, rows))
        length = len(prefix) + row_bytes + len(separator) * max(len(rows) - 1, 0) + len(suffix)
        if length < MIN_LARGE_BYTES or not rows:
            return length, prefix + separator.join(rows) + suffix
        rows = rows if isinstance(rows, Rows) else self.add_rows(rows)
        return length, generate_chunks(prefix, rows, separator, suffix)

    def _discard_oldest_rows(self) -> None:
        """Successive bodies share the pieces of unchanged blocks, and such a piece counts once."""
        bodies = list(filter(None, self._rows.values()))
        byte_counts = [rows.byte_count for rows in bodies]
        max_bytes = MAX_RETAINED_BYTES + max(byte_counts)
        if sum(byte_counts) > max_bytes:
            pieces: dict[int, bytes] = {}  # by id
            for rows in reversed(bodies):
                pieces.update(zip(map(id, rows), rows, strict=True))
                if sum(map(len, pieces.values())) > max_bytes:
                    rows.clear()


def frame_body(
    template: bytes, length: int, body: bytes | Iterator[bytes]
) -> bytes | LargeResponse:
    """`template` is of `build_response_template`, and the others are of `RowStore.join_rows`."""
    if isinstance(body, bytes):
        return template % (length, body)
    return LargeResponse(template % (length, b""), body)


def generate_chunks(prefix: bytes, rows: Rows, separator: bytes, suffix: bytes) -> Iterator[bytes]:
    """Yield `prefix + separator.join(rows) + suffix`, in chunks of about CHUNK_BYTES."""
    if not (row_count := len(rows)):
        raise ConnectionAbortedError
    step = max(CHUNK_BYTES * row_count // (rows.byte_count + len(separator) * row_count), 1)
    for start in range(0, row_count, step):
        if not rows:
            raise ConnectionAbortedError
        end = suffix if start + step >= row_count else b""
        yield (separator if start else prefix) + separator.join(rows[start : start + step]) + end
