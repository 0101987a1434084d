"""The records of the reading store, as one transaction sees them.

Readings are grouped into chunks of CHUNK_INTERVALS consecutive intervals, so that a write rewrites
only the chunks that it touches. All records share one LMDB database and are told apart by key
prefix. Every value has a checksum.

    c CHUNK_INDEX            the current readings
    e CHUNK_INDEX            present if the chunk has no imported readings, so that it may expire
    h CHANGE_ID              a change that can be undone
    l CHUNK_INDEX            the layers of a chunk that such a change has written
    m                        the metadata
    p CHUNK_INDEX PERIOD     posted parts of intervals
    q REQUEST_NUMBER         a request id, to delete the oldest
    r REQUEST_ID             the result of that request
    v VERSION CHUNK_INDEX    one per chunk: the version of its newest write

Format version 1 had only c, e, m and v, with the same encoding. The first write marks it as 2.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import takewhile
from pathlib import Path
from typing import Literal, TypeVar

import lmdb
from msgspec import Struct, msgpack
from msgspec.structs import replace

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.region.readings import ReadingBlock
from splitcast.storage.checksums import add_checksum, verify_checksum
from splitcast.storage.chunks import CHUNK_INTERVALS, Chunk
from splitcast.storage.operations import OperationResult

FORMAT_VERSION = 2
REQUEST_LIMIT = 32_768  # ids that are remembered: 22 days of one request a minute

CHUNK_PREFIX = b"c"
EXPIRY_PREFIX = b"e"
CHANGE_PREFIX = b"h"
LAYERS_PREFIX = b"l"
METADATA_KEY = b"m"
PARTS_PREFIX = b"p"
REQUEST_NUMBER_PREFIX = b"q"
REQUEST_PREFIX = b"r"
VERSION_PREFIX = b"v"
INTEGER_SIZE = 8
MIN_INDEX, MAX_INDEX = -(1 << 63), (1 << 63) - 1

Record = TypeVar("Record")


class Metadata(Struct):
    format_version: int
    interval_s: int
    version: int  # of the newest write of a chunk
    rewrite_version: int = 0  # of the newest undo, deletion or overwriting import
    applied_index: int = 0  # in a replicated site's log
    request_count: int = 0
    post_change_ids: list[str] = []  # the newest changes that later posts may extend


class Change(Struct, kw_only=True):
    change_id: str
    kind: Literal["import", "post", "delete"]
    description: str
    created_at: float
    updated_at: float
    start: int  # the span of the readings that it wrote
    end: int
    added: int = 0
    overwritten: int = 0
    deleted: int = 0
    is_undone: bool = False


@dataclass
class Layer:
    """What one change wrote to a chunk, which is the merge of its layers that are not undone."""

    change_id: str  # "" for readings that cannot be undone
    content: Chunk
    is_undone: bool = False


class _StoredLayers(Struct, array_like=True):
    """Equal contents are stored once, so that a first or repeated import needs no second copy."""

    # change_id, is_undone, imported, index into `contents` or None for the current chunk
    layers: list[tuple[str, bool, bool, int | None]]
    contents: list[bytes]


class StoredParts(Struct, array_like=True):
    updated_at: float
    content: Chunk


class Records:
    """With `is_read_only`, writes are discarded."""

    def __init__(
        self, transaction: lmdb.Transaction, directory: Path, interval_s: int, is_read_only: bool
    ) -> None:
        self.interval_s = interval_s
        self.chunk_span_s = interval_s * CHUNK_INTERVALS
        self.transaction = transaction
        self.read_count = 0  # of chunks, whose pages are now mapped
        self.is_read_only = is_read_only
        self._directory = directory

    @cached_property
    def metadata(self) -> Metadata:
        metadata = self._read_record(METADATA_KEY, Metadata)
        if metadata is None:
            if self.transaction.cursor().first():
                raise CorruptStoreError(f"store {self._directory} is corrupt: no metadata record")
            return Metadata(FORMAT_VERSION, self.interval_s, version=0)
        if metadata.format_version > FORMAT_VERSION or metadata.interval_s != self.interval_s:
            raise StorageError(
                f"store {self._directory} has format_version {metadata.format_version} and "
                f"interval_s {metadata.interval_s}; expected at most {FORMAT_VERSION}, and "
                f"{self.interval_s}"
            )
        return metadata

    def write_metadata(self) -> None:
        self._write_record(METADATA_KEY, replace(self.metadata, format_version=FORMAT_VERSION))

    def list_indexes(self, prefix: bytes, start: int | None, end: int | None) -> list[int]:
        """Return the indexes, among the keys with `prefix`, of the chunks that overlap a span."""
        return list(map(_decode_integer, self._scan_span(prefix, start, end)))

    def list_changed_indexes(self, changed_after: int, start: int | None) -> list[int]:
        """Return the indexes of the chunks from `start` whose version exceeds `changed_after`."""
        first = MIN_INDEX if start is None else start // self.chunk_span_s
        keys = self._scan_keys(VERSION_PREFIX, _encode_integer(changed_after + 1))
        changed = (_decode_integer(key[INTEGER_SIZE:]) for key in keys)
        indexes = sorted(index for index in changed if index >= first)
        # Keys have no checksum, but a damaged one no longer matches its counterpart.
        if not changed_after and indexes != self.list_indexes(CHUNK_PREFIX, start, None):
            raise CorruptStoreError(f"store {self._directory} is corrupt: inconsistent keys")
        return indexes

    def read_chunks_backward(self, end: int | None) -> Iterator[Chunk]:
        """Yield the chunks that begin before `end`, newest first."""
        index = MAX_INDEX if end is None else (end - 1) // self.chunk_span_s + 1
        cursor = self.transaction.cursor()
        if cursor.set_range(_get_key(CHUNK_PREFIX, index)):  # the metadata follows all chunks
            while cursor.prev():
                yield self._decode_record(cursor.value(), Chunk)

    def read_chunk(self, index: int) -> Chunk | None:
        chunk = self._read_record(_get_key(CHUNK_PREFIX, index), Chunk)
        if chunk and self.transaction.get(_get_key(VERSION_PREFIX, chunk.version, index)) is None:
            raise CorruptStoreError(f"store {self._directory} is corrupt: inconsistent keys")
        self.read_count += 1
        return chunk

    def replace_chunk(self, index: int, previous: Chunk | None, chunk: Chunk | None) -> None:
        """Store `chunk`, or delete `previous`, with the metadata's version."""
        if self.is_read_only:
            return
        version = self.metadata.version
        if previous:
            self.transaction.delete(_get_key(VERSION_PREFIX, previous.version, index))
        self._write_record(_get_key(CHUNK_PREFIX, index), chunk and replace(chunk, version=version))
        if chunk:
            self.transaction.put(_get_key(VERSION_PREFIX, version, index), b"")
        if not chunk or chunk.imported:
            self.transaction.delete(_get_key(EXPIRY_PREFIX, index))
        elif not previous or previous.imported:
            self.transaction.put(_get_key(EXPIRY_PREFIX, index), b"")

    def read_layers(self, index: int, current: Chunk | None) -> list[Layer]:
        """Return the layers, oldest first. A chunk without a record of them is its only layer."""
        stored = self._read_record(_get_key(LAYERS_PREFIX, index), _StoredLayers)
        if stored is None:
            return [Layer("", current)] if current else []
        contents = [msgpack.decode(content, type=Chunk) for content in stored.contents]
        layers = []
        for change_id, is_undone, imported, content_index in stored.layers:
            content = current if content_index is None else contents[content_index]
            if content is None:
                raise CorruptStoreError(f"store {self._directory} is corrupt: inconsistent keys")
            layers.append(Layer(change_id, replace(content, imported=imported), is_undone))
        return layers

    def read_known_blocks(self, index: int) -> list[ReadingBlock]:
        """Return all that a chunk has held, including deleted readings and undone imports."""
        layers = self.read_layers(index, self.read_chunk(index))
        return [layer.content.get_block() for layer in layers]

    def write_layers(self, index: int, layers: list[Layer], current: Chunk | None) -> None:
        if self.is_read_only:
            return
        if not any(layer.change_id for layer in layers):
            self.transaction.delete(_get_key(LAYERS_PREFIX, index))
            return
        current_data = current and _encode_content(current)
        content_indexes: dict[bytes, int] = {}
        entries = []
        for layer in layers:
            content_index = None
            if layer.content is not current:
                data = _encode_content(layer.content)
                if data != current_data:
                    content_index = content_indexes.setdefault(data, len(content_indexes))
            entries.append(
                (layer.change_id, layer.is_undone, layer.content.imported, content_index)
            )
        stored = _StoredLayers(entries, list(content_indexes))
        self._write_record(_get_key(LAYERS_PREFIX, index), stored)

    def read_change(self, change_id: str) -> Change | None:
        return self._read_record(CHANGE_PREFIX + change_id.encode(), Change)

    def write_change(self, change_id: str, change: Change | None) -> None:
        self._write_record(CHANGE_PREFIX + change_id.encode(), change)

    def list_changes(self) -> list[Change]:
        changes = (self.read_change(key.decode()) for key in self._scan_keys(CHANGE_PREFIX))
        return sorted(filter(None, changes), key=lambda change: change.created_at)

    def list_parts(self, start: int | None, end: int | None) -> list[tuple[int, int]]:
        """Return the chunk index and period_s of the records of parts that overlap a span."""
        keys = self._scan_span(PARTS_PREFIX, start, end)
        return [(_decode_integer(key), _decode_integer(key[INTEGER_SIZE:])) for key in keys]

    def read_parts(self, index: int, period_s: int) -> StoredParts | None:
        return self._read_record(_get_key(PARTS_PREFIX, index, period_s), StoredParts)

    def write_parts(self, index: int, period_s: int, parts: StoredParts | None) -> None:
        self._write_record(_get_key(PARTS_PREFIX, index, period_s), parts)

    def read_result(self, request_id: str) -> OperationResult | None:
        return self._read_record(REQUEST_PREFIX + request_id.encode(), OperationResult)

    def write_result(self, request_id: str, result: OperationResult) -> None:
        self.metadata.request_count = number = self.metadata.request_count + 1
        self._write_record(REQUEST_PREFIX + request_id.encode(), result)
        self._write_record(_get_key(REQUEST_NUMBER_PREFIX, number), request_id)
        oldest_key = _get_key(REQUEST_NUMBER_PREFIX, number - REQUEST_LIMIT)
        if oldest_id := self._read_record(oldest_key, str):
            self._write_record(oldest_key, None)
            self._write_record(REQUEST_PREFIX + oldest_id.encode(), None)

    def _read_record(self, key: bytes, record_type: type[Record]) -> Record | None:
        value = self.transaction.get(key)
        return None if value is None else self._decode_record(value, record_type)

    def _decode_record(self, value: bytes | memoryview, record_type: type[Record]) -> Record:
        return msgpack.decode(verify_checksum(value, self._directory), type=record_type)

    def _write_record(self, key: bytes, record: object) -> None:
        """None deletes the record."""
        if self.is_read_only:
            return
        if record is None:
            self.transaction.delete(key)
        else:
            self.transaction.put(key, add_checksum(msgpack.encode(record)))

    def _scan_span(self, prefix: bytes, start: int | None, end: int | None) -> Iterator[bytes]:
        first = MIN_INDEX if start is None else start // self.chunk_span_s
        last = MAX_INDEX if end is None else (end - 1) // self.chunk_span_s
        keys = self._scan_keys(prefix, _encode_integer(first))
        return takewhile(lambda key: _decode_integer(key) <= last, keys)

    def _scan_keys(self, prefix: bytes, first: bytes = b"") -> Iterator[bytes]:
        """Yield what follows `prefix` in each key, from the key `prefix + first`."""
        cursor = self.transaction.cursor()
        if cursor.set_range(prefix + first):
            for key in map(bytes, cursor.iternext(keys=True, values=False)):
                if not key.startswith(prefix):
                    return
                yield key[len(prefix) :]


def _encode_content(chunk: Chunk) -> bytes:
    return msgpack.encode(replace(chunk, version=0, imported=False))


def _get_key(prefix: bytes, *integers: int) -> bytes:
    return prefix + b"".join(map(_encode_integer, integers))


def _encode_integer(value: int) -> bytes:
    """Encode a signed integer so that byte order equals numeric order."""
    return (int(value) - MIN_INDEX).to_bytes(INTEGER_SIZE, "big")


def _decode_integer(data: bytes) -> int:
    return int.from_bytes(data[:INTEGER_SIZE], "big") + MIN_INDEX
