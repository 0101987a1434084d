"""The records of the reading store, as one transaction sees them.

Readings are grouped into chunks of CHUNK_INTERVALS consecutive intervals, so that a write rewrites
only the chunks that it touches. All records share one LMDB database and are told apart by key
prefix. Every value has a checksum.

    a CHUNK_INDEX TIME VERSION    an appendix: a post with readings up to TIME
    c CHUNK_INDEX            the current readings, apart from those of appendices
    e CHUNK_INDEX            present if the chunk has no imported readings, so that it may expire
    f CHANGE_ID              a change that can no longer be undone
    h CHANGE_ID              a change that can be undone
    l CHUNK_INDEX            the layers of a chunk that has such a change, tombstones or parts
    m                        the metadata
    p CHUNK_INDEX PERIOD     parts of intervals, in format 2 only
    q REQUEST_NUMBER [REQUEST_ID]   a request id, to delete the oldest; a restored one has both
    r REQUEST_ID             the result of that request
    s CHUNK_INDEX PERIOD START SOURCE   the values that a pulled source has last sent, from START
    t SOURCE / NAME          the state of a pulled source, or a document that it has saved
    u CHUNK_INDEX NAME       a revision: layers that only an undo reads
    v VERSION CHUNK_INDEX    one per chunk: the version and the checksum of its newest write

Format 1 had only c, e, m and v, format 2 no stamps, format 3 no a, s or u and no checksum in v, and
format 4 no packed or RETAINED layers and no restored request ids. `migration.py` reads the first
two. The first write marks a store as format 5.
"""

from collections.abc import Callable, Iterator
from functools import cached_property
from itertools import chain, takewhile
from pathlib import Path
from typing import NamedTuple, TypeVar

import lmdb
import numpy as np
from msgspec import Struct, ValidationError, msgpack
from msgspec.structs import replace

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.storage.common.checksums import CHECKSUM_SIZE, add_checksum, verify_checksum
from splitcast.storage.readings import migration
from splitcast.storage.readings.chunks import CHUNK_INTERVALS, Chunk, count_readings
from splitcast.storage.readings.layers import (
    REVISIONS_ID,
    WHOLE_INTERVALS,
    Layer,
    combine_layers,
    has_imported_content,
)
from splitcast.storage.readings.operations import Change, FinalChange, RequestRecord
from splitcast.storage.readings.packing import pack_content, unpack_content
from splitcast.storage.readings.stamps import (
    STAMP_STEP,
    find_newest_stamp,
    has_tombstones,
    merge_newest,
)

FORMAT_VERSION = 5
FIRST_STAMPED_FORMAT = 3
REQUEST_LIMIT = 32_768  # ids that are remembered: 22 days of one request a minute
REVISION_ID_PREFIX = "p"  # sorts after the ids of all other changes, which are hexadecimal

APPENDIX_PREFIX = b"a"
CHUNK_PREFIX = b"c"
EXPIRY_PREFIX = b"e"
FINAL_CHANGE_PREFIX = b"f"
CHANGE_PREFIX = b"h"
LAYERS_PREFIX = b"l"
METADATA_KEY = b"m"
PARTS_PREFIX = b"p"
REQUEST_NUMBER_PREFIX = b"q"
REQUEST_PREFIX = b"r"
PULLED_PREFIX = b"s"
SOURCE_PREFIX = b"t"
REVISION_PREFIX = b"u"
VERSION_PREFIX = b"v"
CONTENT_PREFIXES = (CHUNK_PREFIX, LAYERS_PREFIX, PARTS_PREFIX)
LARGE_VALUE_BYTES = 32_768
INTEGER_SIZE = 8
MIN_INDEX, MAX_INDEX = -(1 << 63), (1 << 63) - 1

ChunkDigests = dict[int, bytes]  # by chunk index; a digest changes with each write of its chunk
Record = TypeVar("Record")
Named = TypeVar("Named", Change, FinalChange)


class Metadata(Struct):
    format_version: int
    interval_s: int
    version: int  # of the newest write of a chunk
    rewrite_version: int = 0  # of the newest undo, deletion or overwriting import
    applied_index: int = 0  # in a replicated site's log
    request_count: int = 0
    stamp: int = 0  # of the newest operation
    expiry_end: int = 0  # see ExpireReadings
    legacy_index: int = 0  # the last applied_index in an earlier format
    legacy_version: int = 0  # stands for the version of a chunk that was emptied in format 2
    skipped_index: int = 0  # the last entry of a replica's log that raised an unexpected exception
    deleted_end: int = 0  # retention has deleted no chunk from this time on
    packed_index: int = MIN_INDEX  # the layers of all earlier chunks are packed


class _StoredLayer(Struct, array_like=True):
    change_id: str
    is_undone: bool
    imported: bool
    content_index: int | None  # None stands for the values of the current chunk
    period_s: int = WHOLE_INTERVALS
    stamps: list[bytes] = []
    is_packed: bool = False  # see packing.py
    is_relative: bool = False  # its packed content refers to values of the current chunk


class StoredLayers(Struct, array_like=True):
    """Equal contents are stored once, so that a first or repeated import needs no second copy."""

    layers: list[_StoredLayer]
    contents: list[bytes]
    # These identify the record without its key. Format 2 lacks them.
    chunk_index: int | None = None
    chunk_version: int = 0  # 0 without current readings
    stamp: int = 0


class Revision(Struct, frozen=True):
    """The layers of one overwriting post in one chunk, or replaced values that an undo may need."""

    chunk_index: int
    name: str  # that post's change_id, or a stamp
    layers: list[Layer]
    stamp: int = 0  # of this record

    def get_key(self) -> bytes:
        return get_key(REVISION_PREFIX, self.chunk_index) + self.name.encode()


class Appendix(Struct, frozen=True):
    """One post's readings in a chunk. See appendices.py."""

    chunk_index: int
    base_version: int  # of the c record
    position: int  # among the appendices of that record
    content: Chunk
    layers: list[Layer] = []  # into which `content` is divided, if it has a change

    def list_layers(self) -> list[Layer]:
        return self.layers or [Layer("", self.content)]

    def get_key(self) -> bytes:
        last_timestamp = self.content.get_last_timestamp()
        return get_key(APPENDIX_PREFIX, self.chunk_index, last_timestamp, self.content.version)


class PulledKey(NamedTuple):
    """A segment of a chunk. It ends at the next `start` of the same period and source."""

    chunk_index: int
    period_s: int  # of parts, or WHOLE_INTERVALS
    start: int
    source: str

    def encode_key(self) -> bytes:
        integers = self.chunk_index, self.period_s, self.start
        return get_key(PULLED_PREFIX, *integers) + self.source.encode()


class PulledValues(Struct, frozen=True):
    """The last value that a source has sent for each cell of a segment, with its source time."""

    chunk_index: int
    period_s: int
    start: int
    source: str
    content: Chunk
    stamp: int = 0  # of this record

    def get_key(self) -> bytes:
        return PulledKey(self.chunk_index, self.period_s, self.start, self.source).encode_key()


class SourceRecord(Struct, frozen=True):
    """See source_state.py. The name of a source has no slash."""

    source: str
    name: str
    content: bytes
    stamp: int = 0  # of this record

    def get_key(self) -> bytes:
        return SOURCE_PREFIX + f"{self.source}/{self.name}".encode()


class Records:
    """Reads and writes the typed records of one transaction, and converts those of older formats.

    With `is_read_only`, writes are discarded, so an operation can be previewed.
    """

    def __init__(
        self,
        transaction: lmdb.Transaction,
        directory: Path,
        interval_s: int,
        is_read_only: bool,
        prefetch_value: Callable[[bytes], None] | None = None,
    ) -> None:
        self.interval_s = interval_s
        self.chunk_span_s = interval_s * CHUNK_INTERVALS
        self.transaction = transaction
        self.read_count = 0  # of chunks, whose pages are now mapped
        self.read_byte_count = 0  # of their values
        self.large_keys: set[bytes] = set()  # that got a value of at least LARGE_VALUE_BYTES
        self._prefetch_value = prefetch_value
        self.is_read_only = is_read_only
        self._directory = directory
        self._has_new_version = False

    @cached_property
    def metadata(self) -> Metadata:
        metadata = self._read_record(METADATA_KEY, Metadata)
        if metadata is None:
            self.require_consistency(not self.transaction.cursor().first(), "no metadata record")
            return Metadata(FORMAT_VERSION, self.interval_s, version=0, packed_index=MAX_INDEX)
        if metadata.format_version > FORMAT_VERSION or metadata.interval_s != self.interval_s:
            raise StorageError(
                f"store {self._directory} has format_version {metadata.format_version} and "
                f"interval_s {metadata.interval_s}; expected at most {FORMAT_VERSION}, and "
                f"{self.interval_s}"
            )
        if metadata.format_version < FORMAT_VERSION:
            metadata.legacy_index = metadata.applied_index
        if metadata.format_version < FIRST_STAMPED_FORMAT:
            metadata.legacy_version = metadata.rewrite_version
            metadata.stamp = (metadata.version + 1) * STAMP_STEP
        return metadata

    def begin_operation(self) -> None:
        """The next write of a chunk gets a new version."""
        self._has_new_version = False

    def write_metadata(self) -> None:
        self._write_record(METADATA_KEY, replace(self.metadata, format_version=FORMAT_VERSION))

    def import_metadata(self, metadata: Metadata) -> None:
        """Begin an empty store with the metadata of another, of any format."""
        self._write_record(METADATA_KEY, metadata)
        self.write_metadata()

    def require_consistency(self, condition: object, problem: str = "inconsistent keys") -> None:
        """Keys have no checksum, but a damaged one no longer matches its counterpart."""
        if not condition:
            raise CorruptStoreError(f"store {self._directory} is corrupt: {problem}")

    def list_chunk_indexes(self, start: int | None = None, end: int | None = None) -> list[int]:
        """Like `list_indexes`, for the chunks with any content."""
        return sorted({*chain(*(self.list_indexes(key, start, end) for key in CONTENT_PREFIXES))})

    def list_indexes(self, prefix: bytes, start: int | None, end: int | None) -> list[int]:
        """Return the indexes, among the keys with `prefix`, of the chunks that overlap a span."""
        return list(map(decode_integer, self._scan_span(prefix, start, end)))

    def list_changed_indexes(self, changed_after: int, start: int | None) -> list[int]:
        """Return the indexes of the chunks from `start` whose version exceeds `changed_after`."""
        first = MIN_INDEX if start is None else start // self.chunk_span_s
        keys = self._scan_keys(VERSION_PREFIX, _encode_integer(changed_after + 1))
        changed = (decode_integer(key[INTEGER_SIZE:]) for key in keys)
        indexes = sorted(index for index in changed if index >= first)
        self.require_consistency(
            changed_after or indexes == self.list_indexes(CHUNK_PREFIX, start, None)
        )
        return indexes

    def read_chunk_digests(self, start: int, end: int) -> ChunkDigests:
        """Return the digests of the chunks that begin in [start, end). It reads no chunk."""
        digests, cursor = {}, self.transaction.cursor()
        for key, value in cursor.iternext() if cursor.set_range(VERSION_PREFIX) else ():
            index = decode_integer(bytes(key)[1 + INTEGER_SIZE :])
            if start <= index * self.chunk_span_s < end:
                checksum = verify_checksum(value, self._directory) if value else b""
                digests[index] = bytes(key)[1 : 1 + INTEGER_SIZE] + checksum
        return digests

    def find_latest_timestamp(self, end: int | None = None) -> int | None:
        """Return the newest one, before `end` if that is given. It merges no appendices."""
        index = MAX_INDEX if end is None else (end - 1) // self.chunk_span_s + 1
        cursor = self.transaction.cursor()
        if cursor.set_range(get_key(CHUNK_PREFIX, index)):  # the metadata follows all chunks
            while cursor.prev() and (key := bytes(cursor.key())).startswith(CHUNK_PREFIX):
                base = migration.convert_chunk(self._decode_record(cursor.value(), Chunk))
                appendices = self.read_appendices(decode_integer(key[1:]))
                chunks = base, *(item.content for item in appendices)
                timestamps = np.frombuffer(b"".join([x.timestamps for x in chunks]), "<i8")
                if len(timestamps := timestamps if end is None else timestamps[timestamps < end]):
                    return int(timestamps.max())
        return None

    def find_latest_chunk_start(self) -> int:
        """Return 0 without readings. It reads only a key."""
        cursor = self.transaction.cursor()
        if not (cursor.set_range(get_key(CHUNK_PREFIX, MAX_INDEX)) and cursor.prev()):
            return 0
        return decode_integer(bytes(cursor.key())[1:]) * self.chunk_span_s

    def read_chunk(self, index: int) -> Chunk | None:
        if (base := self.read_base_chunk(index)) is None:
            return None
        chunk = self._merge_appendices(index, base)
        self.require_consistency(self.has_key(get_key(VERSION_PREFIX, chunk.version, index)))
        return chunk

    def count_chunk_bytes(self, index: int) -> int:
        return len(self.transaction.get(get_key(CHUNK_PREFIX, index), b""))

    def read_base_chunk(self, index: int) -> Chunk | None:
        """Return the chunk without its appendices."""
        self.read_count += 1
        if self._prefetch_value:
            self._prefetch_value(get_key(CHUNK_PREFIX, index))
        chunk = self._read_record(get_key(CHUNK_PREFIX, index), Chunk)
        self.read_byte_count += chunk.count_value_bytes() if chunk else 0
        return chunk and migration.convert_chunk(chunk)

    def read_appendices(self, index: int, start: int = MIN_INDEX) -> list[Appendix]:
        """Return those with a timestamp from `start` on, oldest write first."""
        prefix, appendices = get_key(APPENDIX_PREFIX, index), []
        for key in list(self._scan_keys(prefix, _encode_integer(start))):
            appendix = self._read_record(prefix + key, Appendix)
            assert appendix
            self.require_consistency(appendix.get_key() == prefix + key)
            appendices.append(appendix)
        return sorted(appendices, key=lambda item: item.position)

    def count_appendices(self, index: int) -> int:
        return self.count_keys(get_key(APPENDIX_PREFIX, index))

    def list_appended_indexes(self) -> list[int]:
        """Return the chunks that have appendices. It reads one key of each."""
        indexes, first = list[int](), b""
        while key := next(self._scan_keys(APPENDIX_PREFIX, first), None):
            indexes.append(decode_integer(key))
            first = key[:INTEGER_SIZE] + b"\xff" * (2 * INTEGER_SIZE + 1)
        return indexes

    def read_newest_appendix(self, index: int) -> Appendix | None:
        """It visits one key per timestamp, since each move of a cursor releases the GIL."""
        prefix, cursor, keys = get_key(APPENDIX_PREFIX, index), self.transaction.cursor(), []
        bound = prefix + b"\xff" * (2 * INTEGER_SIZE + 1)
        while cursor.set_range(bound) and cursor.prev():  # the metadata follows all appendices
            if not (key := bytes(cursor.key())).startswith(prefix):
                break
            keys.append(key)
            bound = key[:-INTEGER_SIZE]
        if not keys:
            return None
        return self._read_record(max(keys, key=lambda key: key[-INTEGER_SIZE:]), Appendix)

    def find_appendix_version(self, index: int) -> int:
        """Return the version of the chunk's newest appendix, which must exist."""
        newest = self.read_newest_appendix(index)
        assert newest
        return newest.content.version

    def write_appendix(self, index: int, content: Chunk, layers: list[Layer]) -> None:
        """Add readings to an existing chunk. The arguments are the fields of `Appendix`."""
        if layers and not self.has_key(layers_key := get_key(LAYERS_PREFIX, index)):
            # An undo finds its chunks by their layers records.
            base = self.read_base_chunk(index)
            assert base
            entry = _StoredLayer("", False, base.imported, None, WHOLE_INTERVALS, base.stamps)
            stamp = self.metadata.stamp
            self._write_record(layers_key, StoredLayers([entry], [], index, base.version, stamp))
        if newest := self.read_newest_appendix(index):
            base_version, version = newest.base_version, newest.content.version
        else:
            base = self.read_base_chunk(index)
            assert base
            base_version = version = base.version
        self.require_consistency(self.has_key(get_key(VERSION_PREFIX, version, index)))
        content = replace(content, version=self._advance_version(index, version))
        position = newest.position + 1 if newest else 0
        appendix = Appendix(index, base_version, position, content, layers)
        checksum = self._write_record(appendix.get_key(), appendix)
        if content.imported:
            self.transaction.delete(get_key(EXPIRY_PREFIX, index))
        self.transaction.put(
            get_key(VERSION_PREFIX, content.version, index), add_checksum(checksum)
        )

    def read_layers(self, index: int, current: Chunk | None) -> list[Layer]:
        """`current` is the result of `read_chunk`."""
        if not (self.count_appendices(index) and self.has_key(get_key(LAYERS_PREFIX, index))):
            return self.read_base_layers(index, current)
        layers = self.read_base_layers(index, self.read_base_chunk(index))
        layers += chain.from_iterable(map(Appendix.list_layers, self.read_appendices(index)))
        return combine_layers(layers, self.interval_s)

    def read_base_layers(self, index: int, current: Chunk | None) -> list[Layer]:
        """A chunk without a record of its layers is its only layer."""
        stored = self._read_record(get_key(LAYERS_PREFIX, index), StoredLayers)
        if stored:
            identity = stored.chunk_index, stored.chunk_version
            expected = index, current.version if current else 0
            self.require_consistency(identity in (expected, (None, 0)))
            layers = self.decode_layers(stored, current)
        else:
            layers = [Layer("", current)] if current else []
        for key in self._list_legacy_keys(index):
            parts = self._read_record(key, migration.LegacyParts)
            period_s = decode_integer(key[-INTEGER_SIZE:])
            assert parts
            self.require_consistency(period_s > 0 and self.interval_s % period_s == 0)
            converted = migration.convert_parts(parts, period_s, current, layers, self.interval_s)
            layers = combine_layers([*layers, *converted], self.interval_s)
        return layers

    def decode_layers(
        self, stored: StoredLayers, current: Chunk | None, version: int | None = None
    ) -> list[Layer]:
        """`version` is that of the current chunk, if that is lost."""
        layers = []
        for entry in stored.layers:
            if entry.content_index is None:
                content = current
            elif entry.is_packed:
                content = unpack_content(stored.contents[entry.content_index], current)
            else:
                content = msgpack.decode(stored.contents[entry.content_index], type=Chunk)
            self.require_consistency(content)
            assert content
            content = replace(content, imported=entry.imported, stamps=entry.stamps)
            layers.append(Layer(entry.change_id, content, entry.is_undone, entry.period_s))
        if stored.chunk_index is not None:
            return layers
        version = current.version if current else version or self.metadata.legacy_version
        layers = migration.convert_layers(layers, version, self.read_change)
        return combine_layers(layers, self.interval_s)

    def write_chunk(
        self, index: int, previous: Chunk | None, chunk: Chunk | None, layers: list[Layer]
    ) -> None:
        """Replace the readings `previous` by `chunk`, which are those of `layers`."""
        if self.is_read_only:
            return
        version = previous.version if previous else 0
        if (chunk and replace(chunk, version=version)) != previous:
            version = self._advance_version(index, version) * bool(chunk)
            record = chunk and replace(chunk, version=version)
            checksum = self._write_record(get_key(CHUNK_PREFIX, index), record)
            if chunk:
                self.transaction.put(
                    get_key(VERSION_PREFIX, version, index), add_checksum(checksum)
                )
        elif self.count_appendices(index):
            self._write_record(get_key(CHUNK_PREFIX, index), previous)
        prefix = get_key(APPENDIX_PREFIX, index)
        for key in list(self._scan_keys(prefix)):
            self.transaction.delete(prefix + key)
        if layers and not has_imported_content(layers):
            self.transaction.put(get_key(EXPIRY_PREFIX, index), b"", overwrite=False)
        else:
            self.transaction.delete(get_key(EXPIRY_PREFIX, index))
        stored = None
        if any(
            item.change_id
            or item.period_s
            or (item.content is not chunk and has_tombstones(item.content))
            for item in layers
        ):
            entries, contents = _encode_layers(layers, chunk)
            stored = StoredLayers(entries, contents, index, version, self.metadata.stamp)
        self._write_record(get_key(LAYERS_PREFIX, index), stored)
        for key in self._list_legacy_keys(index):
            self.transaction.delete(key)

    def delete_chunk(self, index: int, chunk: Chunk | None) -> None:
        """Delete all records of an expired chunk, which no follower of the version holds."""
        keys = [get_key(prefix, index) for prefix in (CHUNK_PREFIX, EXPIRY_PREFIX, LAYERS_PREFIX)]
        if chunk:
            keys.append(get_key(VERSION_PREFIX, chunk.version, index))
        for prefix in (
            get_key(x, index) for x in (APPENDIX_PREFIX, REVISION_PREFIX, PULLED_PREFIX)
        ):
            keys += [prefix + key for key in self._scan_keys(prefix)]
        for key in (*keys, *self._list_legacy_keys(index)):
            self._write_record(key, None)

    def list_revision_names(self, index: int) -> list[str]:
        return [
            key.decode(errors="replace") for key in self._scan_keys(get_key(REVISION_PREFIX, index))
        ]

    def read_revisions(self, index: int) -> Iterator[Revision]:
        prefix = get_key(REVISION_PREFIX, index)
        for key in list(self._scan_keys(prefix)):
            revision = self._read_record(prefix + key, Revision)
            assert revision
            self.require_consistency(revision.get_key() == prefix + key)
            yield revision

    def write_revision(self, revision: Revision) -> None:
        """A revision without layers is deleted."""
        self._write_record(revision.get_key(), revision if revision.layers else None)

    def list_pulled_keys(self, *leading_fields: int) -> list[PulledKey]:
        """Return the keys that begin with `leading_fields`, in ascending order."""
        prefix = get_key(PULLED_PREFIX, *leading_fields)
        keys = (prefix.removeprefix(PULLED_PREFIX) + key for key in self._scan_keys(prefix))
        return [
            PulledKey(
                decode_integer(key),
                decode_integer(key[INTEGER_SIZE:]),
                decode_integer(key[2 * INTEGER_SIZE :]),
                key[3 * INTEGER_SIZE :].decode(errors="replace"),
            )
            for key in keys
        ]

    def read_pulled_values(self, key: PulledKey) -> Chunk | None:
        if (record := self._read_record(key.encode_key(), PulledValues)) is None:
            return None
        self.require_consistency(record.get_key() == key.encode_key())
        return record.content

    def write_pulled_values(self, record: PulledValues) -> None:
        self._write_record(record.get_key(), replace(record, stamp=self.metadata.stamp))

    def delete_pulled_values(self, key: PulledKey) -> None:
        self._write_record(key.encode_key(), None)

    def list_source_keys(self, source: str = "") -> list[tuple[str, str]]:
        """Return the source and the name of each SourceRecord of `source`, or of all sources."""
        prefix = f"{source}/" if source else ""
        keys = self._scan_keys(SOURCE_PREFIX + prefix.encode())
        return [(prefix + key.decode(errors="replace")).partition("/")[::2] for key in keys]

    def read_source_record(self, source: str, name: str) -> SourceRecord | None:
        record = self._read_record(key := SourceRecord(source, name, b"").get_key(), SourceRecord)
        self.require_consistency(record is None or record.get_key() == key)
        return record

    def write_source_record(self, record: SourceRecord) -> None:
        """A record without content is deleted."""
        stamped = replace(record, stamp=self.metadata.stamp)
        self._write_record(record.get_key(), stamped if record.content else None)

    def read_change(self, change_id: str) -> Change | None:
        change = self._read_record(CHANGE_PREFIX + change_id.encode(), Change)
        return change and migration.convert_change(change, self.metadata.legacy_version)

    def write_change(self, change: Change) -> None:
        self._write_record(
            CHANGE_PREFIX + change.change_id.encode(), replace(change, stamp=self.metadata.stamp)
        )

    def list_changes(self, includes_revisions: bool = True) -> list[Change]:
        """Return the changes, oldest first, including those that `is_listed` hides from users."""
        changes = (
            migration.convert_change(change, self.metadata.legacy_version)
            for change in takewhile(
                lambda change: includes_revisions or not is_revision_id(change.change_id),
                self._list_named(CHANGE_PREFIX, Change),
            )
        )
        return sorted(changes, key=lambda change: change.created_at)

    def read_revision_changes(self, first_stamp: int = 0) -> Iterator[Change]:
        """Yield the changes that have revisions, from `first_stamp` on, oldest first."""
        return self._list_named(CHANGE_PREFIX, Change, create_revision_id(first_stamp).encode())

    def read_newest_revision_changes(self) -> Iterator[Change]:
        """Like `read_revision_changes`, newest first."""
        cursor, prefix = self.transaction.cursor(), CHANGE_PREFIX + REVISION_ID_PREFIX.encode()
        if cursor.set_range(prefix + b"\xff"):  # the metadata follows all changes
            while cursor.prev() and bytes(cursor.key()).startswith(prefix):
                yield self._decode_record(cursor.value(), Change)

    def read_final_change(self, change_id: str) -> FinalChange | None:
        return self._read_record(FINAL_CHANGE_PREFIX + change_id.encode(), FinalChange)

    def write_final_change(self, change: FinalChange) -> None:
        self._write_record(CHANGE_PREFIX + change.change_id.encode(), None)
        if change.is_undone or not is_revision_id(change.change_id):
            self._write_record(FINAL_CHANGE_PREFIX + change.change_id.encode(), change)

    def list_final_changes(self) -> list[FinalChange]:
        return list(self._list_named(FINAL_CHANGE_PREFIX, FinalChange))

    def read_request(self, request_id: str) -> RequestRecord | None:
        key = REQUEST_PREFIX + request_id.encode()
        # Release 0.4.0 appended the number of each operation to the id of a large post.
        return self._read_record(key, RequestRecord) or self._read_record(
            key + b"-0", RequestRecord
        )

    def write_request(self, request_id: str, request: RequestRecord) -> None:
        key = REQUEST_PREFIX + request_id.encode()
        if not self.has_key(key):
            self.metadata.request_count = number = self.metadata.request_count + 1
            self._write_record(get_key(REQUEST_NUMBER_PREFIX, number), request_id)
            prefix = get_key(REQUEST_NUMBER_PREFIX, number - REQUEST_LIMIT)
            for oldest_key in [prefix + suffix for suffix in self._scan_keys(prefix)]:
                oldest_id = self._read_record(oldest_key, str) or ""
                self._write_record(oldest_key, None)
                self._write_record(REQUEST_PREFIX + oldest_id.encode(), None)
        self._write_record(key, request)

    def restore_request(self, request_id: str, request: RequestRecord, later_count: int) -> None:
        """Add an unknown id, as if `later_count` ids had followed it. It displaces no other."""
        if not (self.read_request(request_id) or later_count >= REQUEST_LIMIT):
            prefix = get_key(REQUEST_NUMBER_PREFIX, self.metadata.request_count - later_count)
            self._write_record(prefix + request_id.encode(), request_id)
            self._write_record(REQUEST_PREFIX + request_id.encode(), request)

    def read_requests(self) -> Iterator[tuple[str, RequestRecord]]:
        """Yield each id with its record, oldest first."""
        for key in self._scan_keys(REQUEST_NUMBER_PREFIX):
            request_id = self._read_record(REQUEST_NUMBER_PREFIX + key, str) or ""
            request = self.read_request(request_id)
            self.require_consistency(request and decode_integer(key) <= self.metadata.request_count)
            assert request
            yield request_id, request

    def has_key(self, key: bytes) -> bool:
        return self.transaction.get(key) is not None

    def count_keys(self, prefix: bytes) -> int:
        return sum(1 for _ in self._scan_keys(prefix))

    def _merge_appendices(self, index: int, base: Chunk) -> Chunk:
        if not (appendices := self.read_appendices(index)):
            return base
        identities = [(item.base_version, item.position) for item in appendices]
        self.require_consistency(identities == [(base.version, x) for x in range(len(identities))])
        merged = merge_newest([base, *(item.content for item in appendices)])
        return replace(merged, version=appendices[-1].content.version)

    def _advance_version(self, index: int, previous_version: int) -> int:
        """Return the version of this operation, and delete the key of previous_version."""
        self.metadata.version += not self._has_new_version
        self._has_new_version = True
        self.transaction.delete(get_key(VERSION_PREFIX, previous_version, index))
        return self.metadata.version

    def _list_legacy_keys(self, index: int) -> list[bytes]:
        prefix = get_key(PARTS_PREFIX, index)
        return [prefix + key for key in self._scan_keys(prefix)]

    def _list_named(
        self, prefix: bytes, record_type: type[Named], first: bytes = b""
    ) -> Iterator[Named]:
        for key in self._scan_keys(prefix, first):
            record = self._read_record(prefix + key, record_type)
            assert record
            self.require_consistency(record.change_id.encode() == key)
            yield record

    def _read_record(self, key: bytes, record_type: type[Record]) -> Record | None:
        value = self.transaction.get(key)
        return None if value is None else self._decode_record(value, record_type)

    def _decode_record(self, value: bytes | memoryview, record_type: type[Record]) -> Record:
        try:
            return msgpack.decode(verify_checksum(value, self._directory), type=record_type)
        except ValidationError as error:  # a damaged key may have another record's prefix
            raise CorruptStoreError(f"store {self._directory} is corrupt: {error}") from error

    def _write_record(self, key: bytes, record: object) -> bytes:
        """Return the checksum of what was written. None deletes the record."""
        if self.is_read_only:
            return b""
        if record is None:
            self.transaction.delete(key)
            return b""
        self.transaction.put(key, value := add_checksum(msgpack.encode(record)))
        if len(value) >= LARGE_VALUE_BYTES:
            self.large_keys.add(key)
        return value[:CHECKSUM_SIZE]

    def _scan_span(self, prefix: bytes, start: int | None, end: int | None) -> Iterator[bytes]:
        first = MIN_INDEX if start is None else start // self.chunk_span_s
        last = MAX_INDEX if end is None else (end - 1) // self.chunk_span_s
        keys = self._scan_keys(prefix, _encode_integer(first))
        return takewhile(lambda key: decode_integer(key) <= last, keys)

    def _scan_keys(self, prefix: bytes, first: bytes = b"") -> Iterator[bytes]:
        """Yield what follows `prefix` in each key, from the key `prefix + first`."""
        cursor = self.transaction.cursor()
        if cursor.set_range(prefix + first):
            for key in map(bytes, cursor.iternext(keys=True, values=False)):
                if not key.startswith(prefix):
                    return
                yield key[len(prefix) :]


def _encode_layers(
    layers: list[Layer], current: Chunk | None
) -> tuple[list[_StoredLayer], list[bytes]]:
    current_data = current and _encode_values(current)
    relative_layer = _select_relative_layer(layers)
    indexes: dict[bytes, int] = {}
    entries = []
    for layer in layers:
        content, data = layer.content, _encode_values(layer.content)
        index, packed, is_relative = None, None, False
        if data != current_data:
            is_relative = current is not None and layer is relative_layer
            if layer.period_s <= 0:  # parts are dense, and each of their posts rewrites them
                packed = pack_content(content, current if is_relative else None)
            index = indexes.setdefault(packed or data, len(indexes))
        fields = layer.change_id, layer.is_undone, content.imported, index, layer.period_s
        is_packed = packed is not None
        entries.append(_StoredLayer(*fields, content.stamps, is_packed, is_packed and is_relative))
    return entries, list(indexes)


def _select_relative_layer(layers: list[Layer]) -> Layer | None:
    """Return the layer with the most readings, or the oldest of those.

    The others keep their own values, so that corrections outlast a corruption of the chunk.
    """
    return max(
        (x for x in layers if not (x.period_s or x.is_undone or x.change_id == REVISIONS_ID)),
        key=lambda layer: (count_readings(layer.content), -find_newest_stamp(layer.content)),
        default=None,
    )


def _encode_values(chunk: Chunk) -> bytes:
    return msgpack.encode(replace(chunk, version=0, imported=False, stamps=[]))


def create_revision_id(stamp: int) -> str:
    """The ids sort by time, so that the oldest and the newest changes are found without a scan."""
    return f"{REVISION_ID_PREFIX}{stamp // STAMP_STEP:012x}"


def is_revision_id(change_id: str) -> bool:
    return change_id.startswith(REVISION_ID_PREFIX)


def get_key(prefix: bytes, *integers: int) -> bytes:
    return prefix + b"".join(map(_encode_integer, integers))


def _encode_integer(value: int) -> bytes:
    """Encode a signed integer so that byte order equals numeric order."""
    return (int(value) - MIN_INDEX).to_bytes(INTEGER_SIZE, "big")


def decode_integer(data: bytes) -> int:
    return int.from_bytes(data[:INTEGER_SIZE], "big") + MIN_INDEX
