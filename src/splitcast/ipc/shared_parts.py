"""Byte strings that a `SharedRecord` refers to. Only the changed ones are written and read.

The writer appends new parts to one half of the record's heap, followed by a list of references to
all parts. When most of that half is garbage, it writes every part to the other half. So it never
overwrites what the current record refers to. A reference includes its part's checksum, by which a
reader recognizes a part that it has, and one that was overwritten while it was paused.
"""

import struct

from xxhash import xxh3_64_intdigest

from splitcast.ipc.forecast_content import Parts

MAX_GARBAGE_FACTOR = 1  # of the bytes in use
_REFERENCE = struct.Struct("QQQ")  # offset, length and checksum


class PartsWriter:
    def __init__(self, heap: memoryview, current_reference: bytes) -> None:
        """`current_reference` is the one that a predecessor has left in the record, or empty."""
        self._heap, self._half_bytes = heap, len(heap) // 2
        offset = _REFERENCE.unpack(current_reference)[0] if current_reference else self._half_bytes
        self._start = self._end = self._half_bytes * (offset < self._half_bytes)
        self._references: dict[bytes, bytes] = {}  # by part; a bytes object caches its hash

    def write_parts(self, parts: Parts) -> bytes:
        """Return a reference to all of `parts`. Put it into the record before the next call."""
        used_bytes = sum(map(len, parts)) + _REFERENCE.size * len(parts)
        assert (2 + MAX_GARBAGE_FACTOR) * used_bytes <= self._half_bytes
        if self._end - self._start > (1 + MAX_GARBAGE_FACTOR) * used_bytes:
            self._start = self._end = self._half_bytes - self._start
            self._references = {}
        self._references = {
            part: self._references.get(part) or self._append_part(part)
            for part in dict.fromkeys(parts)
        }
        return self._append_part(b"".join(map(self._references.__getitem__, parts)))

    def _append_part(self, part: bytes) -> bytes:
        offset, self._end = self._end, self._end + len(part)
        self._heap[offset : self._end] = part
        return _REFERENCE.pack(offset, len(part), xxh3_64_intdigest(part))


class PartsReader:
    def __init__(self, heap: memoryview) -> None:
        self._heap = heap
        self._parts: dict[int, bytes] = {}  # by checksum

    def read_parts(self, reference: bytes) -> Parts | None:
        """Return None if a part has been overwritten. An unchanged part is the same object."""
        if (listing := self._read_part(*_REFERENCE.unpack(reference))) is None:
            return None
        known_parts, current_parts, parts = self._parts, {}, []
        for offset, length, checksum in _REFERENCE.iter_unpack(listing):
            if (part := known_parts.get(checksum)) is None:
                if (part := self._read_part(offset, length, checksum)) is None:
                    return None
                known_parts[checksum] = part
            current_parts[checksum] = part
            parts.append(part)
        self._parts = current_parts
        return tuple(parts)

    def _read_part(self, offset: int, length: int, checksum: int) -> bytes | None:
        part = bytes(self._heap[offset : offset + length])
        return part if xxh3_64_intdigest(part) == checksum else None
