"""The durable store of a site's readings.

Readings are grouped into chunks of CHUNK_INTERVALS consecutive intervals. A write rewrites only
the chunks that it touches. All records share one LMDB database and are told apart by key prefix:

    c CHUNK_INDEX            the checksummed chunk
    e CHUNK_INDEX            present if the chunk has no imported readings, so that it may expire
    m                        format version, interval and the version of the newest write
    v VERSION CHUNK_INDEX    one per chunk: the version of its newest write
"""

from collections.abc import Iterator, Sequence
from itertools import chain, pairwise, takewhile
from pathlib import Path

import lmdb
import numpy as np
from msgspec import Struct, msgpack

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.region.manifest import Quantity
from splitcast.region.readings import ReadingBlock
from splitcast.storage.environment import Environment, add_checksum, verify_checksum

FORMAT_VERSION = 1
MAP_SIZE = 64 << 30
CHUNK_INTERVALS = 32
CHUNKS_PER_TRANSACTION = 45  # one day of 1-minute readings

CHUNK_PREFIX = b"c"
EXPIRY_PREFIX = b"e"
METADATA_KEY = b"m"
VERSION_PREFIX = b"v"
INTEGER_SIZE = 8


class Metadata(Struct):
    format_version: int
    interval_s: int
    version: int


class Chunk(Struct, array_like=True):
    version: int
    imported: bool
    timestamps: bytes  # little-endian int64 [time]
    detector_ids: tuple[str, ...]
    values: dict[Quantity, bytes]  # little-endian float32 [time, detector]

    def get_block(self) -> ReadingBlock:
        timestamps = np.frombuffer(self.timestamps, "<i8")
        values = {
            quantity: np.frombuffer(data, "<f4").reshape(len(timestamps), -1)
            for quantity, data in self.values.items()
        }
        return ReadingBlock(timestamps, self.detector_ids, values)


class ReadingStore:
    """Thread-safe. Several processes may open the same store, each of them once."""

    def __init__(
        self, state_directory: Path, interval_s: int, exclusive_reads: bool = False
    ) -> None:
        self._directory = state_directory / "readings"
        self._interval_s = interval_s
        self._chunk_span_s = interval_s * CHUNK_INTERVALS
        self.environment = Environment(self._directory, MAP_SIZE, exclusive_reads)
        try:
            self.get_version()  # validates the metadata
        except StorageError:
            self.close()
            raise

    def write(self, block: ReadingBlock, imported: bool) -> None:
        """Durably merge `block` into the store. NaN leaves a stored value unchanged.

        A long block takes several transactions, which lets other writers in. After a StorageError
        a part of it may be stored; repeating the write is safe.
        """
        if not (len(block.timestamps) and block.detector_ids and block.values):
            return
        _, starts = np.unique(block.timestamps // self._chunk_span_s, return_index=True)
        row_ranges = [slice(*pair) for pair in pairwise([*starts.tolist(), len(block.timestamps)])]
        for offset in range(0, len(row_ranges), CHUNKS_PER_TRANSACTION):
            with self.environment.begin_write() as transaction:
                metadata = self._read_metadata(transaction)
                metadata.version += 1
                for rows in row_ranges[offset : offset + CHUNKS_PER_TRANSACTION]:
                    values = {quantity: array[rows] for quantity, array in block.values.items()}
                    part = ReadingBlock(block.timestamps[rows], block.detector_ids, values)
                    self._write_chunk(transaction, part, metadata.version, imported)
                transaction.put(METADATA_KEY, add_checksum(msgpack.encode(metadata)))
            self.environment.unmap_pages()

    def get_version(self) -> int:
        """Return a counter that every write increases, in any process. An empty store has 0."""
        with self.environment.begin_read() as transaction:
            return self._read_metadata(transaction).version

    def read_blocks(
        self, start: int | None = None, changed_after: int = 0
    ) -> Iterator[ReadingBlock]:
        """Yield, in time order from `start`, the chunks written after version `changed_after`.

        No transaction stays open between blocks. To follow the store, call get_version first and
        pass its result as `changed_after` of the next call.
        """
        first_index = b"" if start is None else _encode_integer(start // self._chunk_span_s)
        indexes = [index for index in self._list_chunks(changed_after) if index >= first_index]
        for offset in range(0, len(indexes), CHUNKS_PER_TRANSACTION):
            with self.environment.begin_read() as transaction:
                batch = indexes[offset : offset + CHUNKS_PER_TRANSACTION]
                chunks = [self._read_chunk(transaction, index) for index in batch]
            self.environment.unmap_pages()
            if blocks := [chunk.get_block() for chunk in chunks if chunk]:
                block = merge_blocks(blocks)
                first_row = 0 if start is None else np.searchsorted(block.timestamps, start)
                if first_row < len(block.timestamps):
                    values = {name: array[first_row:] for name, array in block.values.items()}
                    yield ReadingBlock(block.timestamps[first_row:], block.detector_ids, values)

    def get_latest_timestamp(self) -> int | None:
        with self.environment.begin_read() as transaction:
            cursor = transaction.cursor()
            if not (cursor.set_range(EXPIRY_PREFIX) and cursor.prev()):
                return None
            return int(self._decode_chunk(cursor.value()).get_block().timestamps[-1])

    def delete_expired(self, before: int) -> None:
        """Delete the chunks that end by the timestamp `before` and hold no imported reading."""
        end_index = _encode_integer(before // self._chunk_span_s)
        with self.environment.begin_read() as transaction:
            candidates = _scan_indexes(transaction, EXPIRY_PREFIX)
            indexes = list(takewhile(lambda index: index < end_index, candidates))
        for offset in range(0, len(indexes), CHUNKS_PER_TRANSACTION):
            with self.environment.begin_write() as transaction:
                for index in indexes[offset : offset + CHUNKS_PER_TRANSACTION]:
                    chunk = self._read_chunk(transaction, index)
                    if chunk and not chunk.imported:  # an import may have run since the scan
                        transaction.delete(CHUNK_PREFIX + index)
                        transaction.delete(VERSION_PREFIX + _encode_integer(chunk.version) + index)
                    transaction.delete(EXPIRY_PREFIX + index)
            self.environment.unmap_pages()

    def copy_readings(self, destination: "ReadingStore") -> int:
        """Merge every intact chunk into `destination`, and return the number of corrupt chunks.

        Where both stores have a value, the one that has the newer readings decides.
        """
        with self.environment.begin_read() as transaction:
            indexes = list(_scan_indexes(transaction, CHUNK_PREFIX))
        corrupt_count = latest_timestamp = 0
        destination_timestamp = destination.get_latest_timestamp() or 0
        for index in reversed(indexes):
            try:
                with self.environment.begin_read() as transaction:
                    chunk = self._read_chunk(transaction, index)
            except CorruptStoreError:
                corrupt_count += 1
                continue
            if chunk:
                block = chunk.get_block()
                latest_timestamp = max(latest_timestamp, int(block.timestamps[-1]))
                with destination.environment.begin_read() as transaction:
                    other = destination._read_chunk(transaction, index)
                if other and latest_timestamp < destination_timestamp:
                    block = merge_blocks([block, other.get_block()])
                if other != chunk:
                    destination.write(block, chunk.imported)
        return corrupt_count

    def close(self) -> None:
        self.environment.close()

    def _list_chunks(self, changed_after: int) -> list[bytes]:
        with self.environment.begin_read() as transaction:
            first_version = _encode_integer(changed_after + 1)
            indexes = sorted(_scan_indexes(transaction, VERSION_PREFIX, first_version))
            # Keys have no checksum, but a damaged one no longer matches its counterpart.
            if not changed_after and indexes != list(_scan_indexes(transaction, CHUNK_PREFIX)):
                raise CorruptStoreError(f"store {self._directory} is corrupt: inconsistent keys")
        return indexes

    def _read_metadata(self, transaction: lmdb.Transaction) -> Metadata:
        record = transaction.get(METADATA_KEY)
        if record is None:
            if transaction.cursor().first():
                raise CorruptStoreError(f"store {self._directory} is corrupt: no metadata record")
            return Metadata(FORMAT_VERSION, self._interval_s, version=0)
        metadata = msgpack.decode(verify_checksum(record, self._directory), type=Metadata)
        if (metadata.format_version, metadata.interval_s) != (FORMAT_VERSION, self._interval_s):
            raise StorageError(
                f"store {self._directory} has format_version {metadata.format_version} and "
                f"interval_s {metadata.interval_s}; expected {FORMAT_VERSION} and "
                f"{self._interval_s}"
            )
        return metadata

    def _decode_chunk(self, record: bytes | memoryview) -> Chunk:
        return msgpack.decode(verify_checksum(record, self._directory), type=Chunk)

    def _read_chunk(self, transaction: lmdb.Transaction, index: bytes) -> Chunk | None:
        record = transaction.get(CHUNK_PREFIX + index)
        return None if record is None else self._decode_chunk(record)

    def _write_chunk(
        self, transaction: lmdb.Transaction, block: ReadingBlock, version: int, imported: bool
    ) -> None:
        index = _encode_integer(block.timestamps[0] // self._chunk_span_s)
        if previous := self._read_chunk(transaction, index):
            block = merge_blocks([previous.get_block(), block])
            imported = imported or previous.imported
            transaction.delete(VERSION_PREFIX + _encode_integer(previous.version) + index)
        values = {name: array.astype("<f4").tobytes() for name, array in block.values.items()}
        timestamps = block.timestamps.astype("<i8").tobytes()
        chunk = Chunk(version, imported, timestamps, block.detector_ids, values)
        transaction.put(CHUNK_PREFIX + index, add_checksum(msgpack.encode(chunk)))
        transaction.put(VERSION_PREFIX + _encode_integer(version) + index, b"")
        if imported:
            transaction.delete(EXPIRY_PREFIX + index)
        elif not previous:
            transaction.put(EXPIRY_PREFIX + index, b"")


def merge_blocks(blocks: Sequence[ReadingBlock]) -> ReadingBlock:
    """Return the union of `blocks`. Where several have a value, the last one's is kept."""
    first = blocks[0]
    timestamps = np.concatenate([block.timestamps for block in blocks])
    if np.all(timestamps[1:] > timestamps[:-1]) and all(
        block.detector_ids == first.detector_ids and block.values.keys() == first.values.keys()
        for block in blocks
    ):
        values = {
            quantity: np.concatenate([block.values[quantity] for block in blocks])
            for quantity in first.values
        }
        return ReadingBlock(timestamps, first.detector_ids, values)

    timestamps, _ = np.unique(timestamps, return_index=True)  # this form does not import numpy.ma
    detector_ids = tuple(dict.fromkeys(chain.from_iterable(block.detector_ids for block in blocks)))
    column_by_id = {detector_id: column for column, detector_id in enumerate(detector_ids)}
    values = {}
    for block in blocks:
        columns = np.array([column_by_id[detector_id] for detector_id in block.detector_ids])
        cells = np.ix_(np.searchsorted(timestamps, block.timestamps), columns)
        for quantity, array in block.values.items():
            if quantity not in values:
                values[quantity] = np.full((len(timestamps), len(detector_ids)), np.nan, np.float32)
            values[quantity][cells] = np.where(np.isnan(array), values[quantity][cells], array)
    return ReadingBlock(timestamps, detector_ids, values)


def _encode_integer(value: int) -> bytes:
    """Encode a signed integer so that byte order equals numeric order."""
    return (int(value) + (1 << 63)).to_bytes(INTEGER_SIZE, "big")


def _scan_indexes(
    transaction: lmdb.Transaction, prefix: bytes, first: bytes = b""
) -> Iterator[bytes]:
    """Yield the chunk index that ends each key with `prefix`, from the key `prefix + first`."""
    cursor = transaction.cursor()
    if cursor.set_range(prefix + first):
        for key in map(bytes, cursor.iternext(keys=True, values=False)):
            if not key.startswith(prefix):
                return
            yield key[-INTEGER_SIZE:]
