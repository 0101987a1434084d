"""The durable store of a site's readings. `records.py` describes its format."""

import errno
import math
import mmap
import os
import shutil
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np

from splitcast.errors import StorageError
from splitcast.schema.readings import ReadingBlock
from splitcast.storage.common.environment import Environment
from splitcast.storage.common.structure import MAX_PREFETCH_BYTES
from splitcast.storage.readings.appendices import ChunkCache
from splitcast.storage.readings.chunks import (
    CHUNK_INTERVALS,
    Chunk,
    merge_chunks,
    select_rows,
    split_block,
)
from splitcast.storage.readings.layers import has_imported_content
from splitcast.storage.readings.operations import (
    Change,
    ImportReadings,
    MergeRecords,
    Operation,
    OperationResult,
    StoreReadings,
)
from splitcast.storage.readings.records import (
    APPENDIX_PREFIX,
    CHUNK_PREFIX,
    CONTENT_PREFIXES,
    EXPIRY_PREFIX,
    LARGE_VALUE_BYTES,
    MAX_INDEX,
    METADATA_KEY,
    MIN_INDEX,
    VERSION_PREFIX,
    ChunkDigests,
    Metadata,
    Records,
    get_key,
)
from splitcast.storage.readings.retention import select_retained_cells
from splitcast.storage.readings.state_machine import StateMachine
from splitcast.system.files import PRIVATE_MODE, replace_file

MIN_MAP_SIZE, MAX_MAP_SIZE = 64 << 30, 2 << 40
MAX_MAP_COUNT = 4  # of stores that one process may have open, as in a restore
MAX_ADDRESS_SPACE = MAX_MAP_COUNT * MAX_MAP_SIZE
MAX_USED_SHARE = 7 / 8  # of the map; the rest is for retention, undos and fragmentation
MIN_RESERVED_BYTES, MAX_RESERVED_BYTES = 1 << 20, 64 << 20  # of the disk, for the same purpose
LARGE_SITE_RESERVED_BYTES = 16 << 20
MAX_CHUNKS_PER_TRANSACTION = 45  # one day of 1-minute readings
MAX_READINGS_PER_TRANSACTION = 350_000  # 4.2 MB with three quantities
MAX_READ_BYTES = 4 << 20  # after which a read ends its transaction
MAX_MAPPED_CHUNK_COUNT = 16
MAX_KEPT_WRITE_COUNT, MAX_KEPT_WRITE_BYTES = 32, 1 << 20  # beside the newest one
LARGE_SITE_WRITE_FACTOR = 8  # of both limits, so that a burst needs no pass over large chunks
RESTORED_SCREENING_FILE = "screening-restored.msgpack"  # the next history starts with it
FULL_STORE_REMEDY = "lower retention_days, or run `splitcast site finalize`"


class _Summary(NamedTuple):
    """What a site polls for, valid until the next commit of any process."""

    commit_id: int
    metadata: Metadata
    latest_timestamp: int | None


class ReadingStore:
    """Applies operations to a site's readings, each in one durable transaction, and reads them.

    It is thread-safe. Several processes may open the same store, each of them once.
    """

    def __init__(
        self,
        state_directory: Path,
        interval_s: int,
        exclusive_reads: bool = False,
        allows_read_only: bool = False,
    ) -> None:
        self._directory = state_directory / "readings"
        self.interval_s = interval_s
        self.chunk_span_s = interval_s * CHUNK_INTERVALS
        self._map_size = compute_map_size(self._directory)
        self.environment = Environment(
            self._directory,
            self._map_size,
            exclusive_reads,
            syncs_marker=True,
            allows_read_only=allows_read_only,
        )
        self._is_worker = exclusive_reads  # only a site's worker reads exclusively
        self._mapped_chunk_count = 0
        self._has_large_chunks = False  # which the opening of the store has not prefetched
        self._writes: dict[int, Chunk] = {}  # by version: all that a post to this process changed
        self._write_sizes: dict[int, int] = {}  # the bytes of their values
        self._writes_lock = threading.Lock()
        self._commit_lock = threading.Lock()  # from a commit until `written_version` has it
        self._chunk_cache: ChunkCache = {}
        self.written_version = 0  # after this process's last operation, and so durable
        try:
            with self.open_records() as records:
                self._summary = _Summary(-1, records.metadata, None)
            if self._is_worker and self.environment.count_used_bytes() > MAX_PREFETCH_BYTES:
                self.environment.evict_rewritten_pages()
        except StorageError:
            self.close()
            raise

    def apply_operation(self, operation: Operation, log_index: int = 0) -> OperationResult:
        """Apply `operation` in one durable transaction, which also saves a nonzero `log_index`."""
        return self.apply_operations([operation], log_index)[0]

    def apply_operations(
        self, operations: Sequence[Operation], log_index: int = 0
    ) -> list[OperationResult]:
        """Like `apply_operation` for each, with equal records and results, in one transaction."""
        for item in operations:
            if isinstance(item, MergeRecords) and (item.screening or item.screening_part):
                self._write_restored_screening(item)
        if log_index:  # another replica may have called `require_capacity`
            self._reserve_space()
        results, writes = [], dict[int, Chunk]()
        with ExitStack() as locks:
            with self.open_records(is_read_only=False) as records:
                first_version = records.metadata.version
                cache, self._chunk_cache = self._chunk_cache, {}  # until the commit has succeeded
                for operation in operations:
                    records.begin_operation()
                    previous_version = records.metadata.version
                    state_machine = StateMachine(records, cache)
                    results.append(state_machine.apply_operation(operation))
                    version, posted = records.metadata.version, state_machine.posted_chunks
                    if posted and version > previous_version:
                        writes[version] = merge_chunks(posted) if len(posted) > 1 else posted[0]
                records.metadata.applied_index = log_index or records.metadata.applied_index
                records.write_metadata()
                commit_id, summary = records.transaction.id(), self._summary
                locks.enter_context(self._commit_lock)
            self._chunk_cache = cache
            for version, write in writes.items():
                self._keep_write(version, write)
            has_only_posts = 0 < len(writes) == records.metadata.version - first_version
            if has_only_posts and commit_id == summary.commit_id + 1 and summary.latest_timestamp:
                timestamps = map(Chunk.get_last_timestamp, writes.values())
                latest_timestamp = max(summary.latest_timestamp, *timestamps)
                self._summary = _Summary(commit_id, records.metadata, latest_timestamp)
            self.written_version = records.metadata.version
        if not self._is_worker:  # the worker watches for this, and not for its own writes
            with suppress(OSError):
                os.utime(self._directory)
        return results

    def _keep_write(self, version: int, write: Chunk) -> None:
        with self._writes_lock:
            sizes, factor = self._write_sizes, LARGE_SITE_WRITE_FACTOR**self._has_large_chunks
            max_count, max_bytes = factor * MAX_KEPT_WRITE_COUNT, factor * MAX_KEPT_WRITE_BYTES
            while len(sizes) > max_count or sum(sizes.values()) > max_bytes:
                del sizes[oldest := min(sizes)]
                self._writes.pop(oldest, None)
            self._writes[version], sizes[version] = write, write.count_value_bytes()

    def _write_restored_screening(self, operation: MergeRecords) -> None:
        path = self._directory.with_name(RESTORED_SCREENING_FILE)
        indexes = range(operation.screening_index + 1)
        *earlier_paths, part_path = [path.with_suffix(f".part{index}") for index in indexes]
        try:
            if not operation.screening:
                replace_file(part_path, operation.screening_part, PRIVATE_MODE)
            elif all(map(Path.exists, earlier_paths)):  # not in a repetition of the last part
                content = b"".join([*map(Path.read_bytes, earlier_paths), operation.screening])
                replace_file(path, content, PRIVATE_MODE)
                for earlier_path in earlier_paths:
                    earlier_path.unlink()
        except OSError as error:
            raise StorageError(f"cannot write {path}: {error}") from error

    def require_capacity(self, operation: Operation, has_log: bool = False) -> None:
        """Refuse new readings while the store is full. Call it before `operation` is logged.

        A logged operation that does not fit would block all later ones, including retention.
        """
        max_bytes = MAX_USED_SHARE * self._map_size
        is_addition = isinstance(operation, StoreReadings | ImportReadings)
        if is_addition and not self._reserve_space(has_log):
            raise StorageError(
                f"store {self._directory} failed: {os.strerror(errno.ENOSPC)}; free space on its "
                f"disk, {FULL_STORE_REMEDY}"
            )
        if is_addition and self.environment.count_used_bytes() > max_bytes:
            raise StorageError(
                f"store {self._directory} is full, with {max_bytes / (1 << 30):.0f} GiB of "
                f"records; {FULL_STORE_REMEDY}"
            )

    def _reserve_space(self, has_log: bool = False) -> bool:
        """Return whether the operations that free space would still have room for their writes.

        With `has_log`, as much must be free outside the store, since a replica first logs them.
        """
        environment = self.environment
        used_bytes = environment.count_used_bytes()
        min_bytes = min(used_bytes, LARGE_SITE_RESERVED_BYTES) * self._has_large_chunks
        byte_count = min(max(used_bytes // 4, min_bytes), MAX_RESERVED_BYTES)
        if byte_count < MIN_RESERVED_BYTES:
            return True
        has_reserve = environment.reserve_pages(byte_count)
        if has_reserve and not (has_log and environment.count_available_bytes() <= byte_count):
            return True
        return environment.count_free_bytes() > byte_count

    def preview_operation(self, operation: Operation) -> OperationResult:
        """Return the counts that `apply_operation` would return now, and change nothing."""
        with self.open_records() as records:
            return StateMachine(records).apply_operation(operation)

    def write_block(self, block: ReadingBlock, imported: bool) -> None:
        """Merge `block` into this store alone, as posted readings. Repeating it is safe."""
        for part in split_block(block, self.get_transaction_span_s(len(block.detector_ids))):
            self.apply_operation(StoreReadings(time=time.time(), block=part, imported=imported))

    def get_transaction_span_s(self, detector_count: int) -> int:
        """Return a span of whole chunks that is small enough not to delay other writers."""
        chunk_count = MAX_READINGS_PER_TRANSACTION // (CHUNK_INTERVALS * max(detector_count, 1))
        return self.chunk_span_s * min(max(chunk_count, 1), MAX_CHUNKS_PER_TRANSACTION)

    def get_version(self) -> int:
        """Return a counter that every write increases, in any process. An empty store has 0."""
        if (version := self._get_summary().metadata.version) > self.written_version:
            with self._commit_lock:  # or the caller would take a post for another process's write
                pass
        return version

    def get_stamp(self) -> int:
        """Return the stamp of the newest operation."""
        return self._get_summary().metadata.stamp

    def get_rewrite_version(self) -> int:
        """Return the newest version that a follower cannot reach by merging blocks."""
        return self._get_summary().metadata.rewrite_version

    def get_legacy_rewrite_version(self) -> int:
        """Return the last rewrite version before the migration from format 2, or 0."""
        return self._get_summary().metadata.legacy_version

    def get_write(self, version: int) -> ReadingBlock | None:
        """Return all that `version` changed, if it is one of the newest posts to this process."""
        write = self._writes.get(version)
        return write.get_block() if write else None

    def list_changed_indexes(
        self, changed_after: int, start: int | None, end: int | None
    ) -> list[int]:
        """Return the chunks from `start` to `end` that were written after `changed_after`."""
        with self.open_records() as records:
            indexes = records.list_changed_indexes(changed_after, start)
        return [index for index in indexes if end is None or index * self.chunk_span_s < end]

    def read_chunk_part(
        self, index: int, copy_part: Callable[[ReadingBlock], ReadingBlock]
    ) -> ReadingBlock | None:
        """`copy_part` gets views of the memory map, and so must return copies of its arrays."""
        with self.open_records(buffers=True) as records:
            chunk = records.read_chunk(index)
            return copy_part(chunk.get_block()) if chunk else None

    def read_chunk_digests(self, start: int, end: int) -> ChunkDigests:
        """Return a digest of each chunk that lies within `start` and `end`."""
        with self.open_records() as records:
            return records.read_chunk_digests(start, end - self.chunk_span_s + 1)

    def get_applied_index(self) -> int:
        return self._get_summary().metadata.applied_index

    def get_skipped_index(self) -> int:
        return self._get_summary().metadata.skipped_index

    def skip_operation(self, log_index: int) -> None:
        """Record that the operation at `log_index` has failed without an effect."""
        with self.open_records(is_read_only=False) as records:
            records.metadata.applied_index = records.metadata.skipped_index = log_index
            records.write_metadata()

    def get_legacy_index(self) -> int:
        """Return the last log index that an earlier release applied, with its own semantics."""
        return self._get_summary().metadata.legacy_index

    def get_latest_timestamp(self, end: int | None = None) -> int | None:
        """Return the newest timestamp, among those before `end` if it is given."""
        latest_timestamp = self._get_summary().latest_timestamp
        if end is None or latest_timestamp is None or latest_timestamp < end:
            return latest_timestamp
        with self.open_records() as records:
            return records.find_latest_timestamp(end)

    def list_changes(self, includes_revisions: bool = True) -> list[Change]:
        """Return the changes that can be undone or redone, oldest first."""
        with self.open_records() as records:
            return [each for each in records.list_changes(includes_revisions) if each.is_listed]

    def compute_expiry_end(self, retention_days: int) -> int:
        """Return the time before which posted readings have expired, although some may remain.

        Both the site's last retention pass and this process's clock must say so.
        """
        end = int(time.time()) - retention_days * 86_400
        return min(self._get_summary().metadata.expiry_end, end - end % self.chunk_span_s)

    def read_blocks(
        self,
        start: int | None = None,
        changed_after: int = 0,
        end: int | None = None,
        expiry_end: int = 0,
    ) -> Iterator[ReadingBlock]:
        """Yield in time order, from `start` to `end`, at least the writes after `changed_after`.

        No transaction stays open between blocks. To follow the store, call get_version first and
        pass its result as `changed_after` of the next call. The arrays are read-only.
        `expiry_end` omits the readings that have expired and are not yet deleted.
        """
        for chunk in self._read_merged_chunks(start, changed_after, end, expiry_end):
            block = chunk.get_block()
            bounds = [-np.inf if start is None else start, np.inf if end is None else end]
            if bounds[0] <= chunk.get_first_timestamp() and chunk.get_last_timestamp() < bounds[1]:
                yield block
            else:
                block = select_rows(block, slice(*np.searchsorted(block.timestamps, bounds)))
                if len(block.timestamps):
                    yield block

    def verify_content(self) -> int:
        """Check every page and record. Return the number of intervals with readings."""
        self.environment.verify_structure()
        with self.open_records() as records:
            indexes = records.list_chunk_indexes()
            records.require_consistency(
                set(indexes).issuperset(records.list_indexes(EXPIRY_PREFIX, None, None))
            )
            prefixes = *CONTENT_PREFIXES, EXPIRY_PREFIX, METADATA_KEY, VERSION_PREFIX
            records.require_consistency(
                set(records.list_indexes(CHUNK_PREFIX, None, None)).issuperset(
                    records.list_indexes(APPENDIX_PREFIX, None, None)
                )
            )
            known_count = sum(map(records.count_keys, (APPENDIX_PREFIX, *prefixes)))
            records.read_chunk_digests(MIN_INDEX, MAX_INDEX)
            known_count += len(records.list_changes()) + len(records.list_final_changes())
            known_count += sum(len(records.list_revision_names(index)) for index in indexes)
            known_count += 2 * len(dict(records.read_requests()))
            known_count += len(pulled_keys := records.list_pulled_keys())
            source_keys = records.list_source_keys()
            known_count += sum(bool(records.read_source_record(*key)) for key in source_keys)
            records.require_consistency(known_count == records.count_keys(b""))
        for key in pulled_keys:
            with self.open_records() as records:
                records.require_consistency(records.read_pulled_values(key))
        for index in indexes:
            with self.open_records() as records:
                layers = records.read_layers(index, chunk := records.read_chunk(index))
                list(records.read_revisions(index))
                has_expiry_key = records.has_key(get_key(EXPIRY_PREFIX, index))
                records.require_consistency(
                    has_expiry_key != chunk.imported
                    if chunk
                    else not (has_expiry_key and has_imported_content(layers))
                )
        return sum(len(block.timestamps) for block in self.read_blocks())

    @contextmanager
    def open_records(self, is_read_only: bool = True, buffers: bool = False) -> Iterator[Records]:
        environment = self.environment
        context = environment.begin_read(buffers) if is_read_only else environment.begin_write()
        with context as transaction:
            prefetch = environment.prefetch_value if self._has_large_chunks else None
            records = Records(transaction, self._directory, self.interval_s, is_read_only, prefetch)
            yield records
            replaced = environment.find_values(records.large_keys) if records.large_keys else []
        self._has_large_chunks |= records.read_byte_count > records.read_count * LARGE_VALUE_BYTES
        self._mapped_chunk_count += records.read_count
        if replaced:
            environment.evict_values(replaced)
        elif self._mapped_chunk_count >= MAX_MAPPED_CHUNK_COUNT:
            self._mapped_chunk_count = 0
            environment.unmap_pages()

    def install_snapshot(self, data_path: Path) -> None:
        """Replace the content by a copy of a store that has applied more of the same operations."""
        self.environment.replace_data(data_path)
        self._summary, self._writes = self._summary._replace(commit_id=-1), {}
        self._chunk_cache = {}

    def close(self) -> None:
        self.environment.close()

    def _get_summary(self) -> _Summary:
        summary = self._summary
        if summary.commit_id != self.environment.get_commit_id():
            with self.open_records() as records:
                commit_id = self.environment.get_snapshot_id(records.transaction)
                summary = _Summary(commit_id, records.metadata, records.find_latest_timestamp())
            self._summary = summary
        return summary

    def _read_merged_chunks(
        self, start: int | None, changed_after: int, end: int | None, expiry_end: int
    ) -> Iterator[Chunk]:
        indexes = deque(self.list_changed_indexes(changed_after, start, end))
        while indexes:
            chunks, byte_count = list[Chunk](), 0
            with self.open_records() as records:
                while (
                    indexes
                    and len(chunks) < MAX_CHUNKS_PER_TRANSACTION
                    and byte_count < MAX_READ_BYTES
                ):
                    chunk = records.read_chunk(index := indexes.popleft())
                    is_expired = expiry_end and index * self.chunk_span_s < expiry_end
                    byte_count += chunk.count_value_bytes() if chunk else 0
                    if chunk and is_expired:
                        chunk = _select_unexpired_readings(records, index, chunk)
                    if chunk:
                        chunks.append(chunk)
            if chunks:
                yield merge_chunks(chunks)


def compute_map_size(directory: Path) -> int:
    """Return a size at which the store can fill the file system of `directory`, even if absent."""
    existing = next(path for path in (directory, *directory.parents) if os.path.exists(path))
    size_gib = math.ceil(shutil.disk_usage(existing).total / MAX_USED_SHARE / (1 << 30))
    return min(
        max(size_gib << 30, MIN_MAP_SIZE), MAX_MAP_SIZE, _measure_address_space() // MAX_MAP_COUNT
    )


@cache
def _measure_address_space() -> int:
    """Return a size that one mapping can have. Some arm64 kernels give a process only 512 GiB."""
    size = MAX_ADDRESS_SPACE
    while size > MAX_MAP_COUNT * MIN_MAP_SIZE:
        with suppress(OSError), mmap.mmap(-1, size, mmap.MAP_PRIVATE, prot=0):
            break
        size //= 2
    return size


def _select_unexpired_readings(records: Records, index: int, chunk: Chunk) -> Chunk | None:
    if chunk.imported:
        return chunk
    layers = records.read_layers(index, chunk)
    change_ids = {layer.change_id for layer in layers}
    changes = map(records.read_change, [*change_ids, *records.list_revision_names(index)])
    now = time.time()
    if any(change and not change.is_past_undo_period(now, now) for change in changes):
        return chunk
    return select_retained_cells(chunk, layers, records.interval_s)
