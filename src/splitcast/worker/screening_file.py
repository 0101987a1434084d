"""state/screening.msgpack: a snapshot of the screening of each block.

A copy of any age is valid, because the history checks it against the readings. If it is missing or
damaged, the window is screened from its start, without what expired readings have taught.
After MAGIC, each block has an ENTRY_HEADER, its detector ids, a checksum and its snapshot. A file
of 0.6.0 or earlier is one checksum and the snapshot of the whole site.

state/annotations.toml has the annotations in force, for a start with an invalid edit of their file.
"""

import logging
import math
import os
import struct
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import xxhash
from msgspec import DecodeError, msgpack

from splitcast.errors import InputError
from splitcast.history.history import History
from splitcast.history.screening.snapshot import (
    add_envelopes,
    add_faults,
    encode_snapshot,
    find_source_columns,
    migrate_snapshot,
    select_faulty_detectors,
)
from splitcast.history.site_history import SiteHistory
from splitcast.protocol.clock import compute_phase
from splitcast.schema.time_grid import DAY_S
from splitcast.settings.annotations import (
    ANNOTATIONS_FILE,
    Annotation,
    encode_annotations,
    read_annotations,
)
from splitcast.storage.readings.store import RESTORED_SCREENING_FILE, ReadingStore
from splitcast.system.files import PRIVATE_MODE, replace_file
from splitcast.system.foreground import yield_to_foreground

SCREENING_FILE = "screening.msgpack"
SCREENING_VERSION = 8  # raise it, with a migration, when a rule or the snapshot's layout changes
CHECKSUM_SIZE = 8
MAGIC = b"splitcast blocks"
ENTRY_HEADER = struct.Struct(
    "<QQ"
)  # the size of the ids, and that of the checksum and the snapshot
BLOCK_PERIOD_S = 600  # between two saves within a day, for each block but the first
# After midnight UTC, so that late readings are in, and colocated sites do not write together.
MIN_DELAY_S, DELAY_RANGE_S = 900, 2400
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 20.0, 3600.0  # each attempt may fill the disk

logger = logging.getLogger(__name__)


class ScreeningFile:
    """Saves the blocks' snapshots once a day, and restores those of any release."""

    def __init__(self, state_directory: Path, store: ReadingStore) -> None:
        self._path, self._store = state_directory / SCREENING_FILE, store
        self._restored_path = state_directory / RESTORED_SCREENING_FILE
        self._delay_s = MIN_DELAY_S + DELAY_RANGE_S * compute_phase(str(state_directory))
        self._saved_timestamp: int | None = None  # the latest reading at the last save
        self._retry_time, self._retry_delay_s = -math.inf, MIN_RETRY_DELAY_S

    def has_restored_file(self) -> bool:
        return self._restored_path.exists()

    def accept_restored_file(self) -> None:
        """Replace the file by that of a restored backup."""
        with suppress(OSError):
            self._restored_path.replace(self._path)

    def delete_abandoned_copies(self) -> None:
        """Delete the temporary files of writers that were killed. No other may be running."""
        with suppress(OSError):
            for path in self._path.parent.glob(f".{SCREENING_FILE}.*"):
                path.unlink()

    def restore_annotations(self, history: SiteHistory) -> None:
        with suppress(InputError):
            history.set_annotations(read_annotations(self._path.parent))

    def restore_snapshots(self, blocks: Sequence[History], site_ids: tuple[str, ...]) -> None:
        """Call it before any of blocks gets a reading. site_ids are the detectors of all blocks."""
        path = self._restored_path if self.has_restored_file() else self._path
        with suppress(OSError), path.open("rb") as file:
            entries = _list_entries(file)
            for block in blocks:
                snapshots = []
                for detector_ids, offset, size in entries:
                    keys = block.detector_ids
                    if not detector_ids or find_source_columns(detector_ids, keys).max() >= 0:
                        file.seek(offset)
                        snapshots.append(self._verify_snapshot(block, site_ids, file.read(size)))
                if any(snapshots):
                    try:
                        block.import_snapshot(*filter(None, snapshots))
                    except DecodeError as error:
                        logger.warning("screening snapshot ignored", extra={"cause": str(error)})

    def save_annotations(self, annotations: Sequence[Annotation]) -> None:
        path = self._path.with_name(ANNOTATIONS_FILE)
        try:
            if annotations:
                replace_file(path, encode_annotations(annotations), PRIVATE_MODE)
            elif path.exists():
                path.unlink()
        except OSError as error:
            logger.warning("copy of the annotations not saved", extra={"cause": str(error)})

    def save_if_changed(
        self,
        history: SiteHistory,
        save_elsewhere: Callable[[Path, SiteHistory], bool] = lambda *_: False,
    ) -> None:
        """Write a new day after a delay, and corrections of earlier days at a bounded rate.

        `save_elsewhere` gets the state directory, and returns whether it has written the file.
        """
        blocks, latest, saved = history.blocks, history.latest_timestamp or 0, self._saved_timestamp
        if not all(block.is_loaded for block in blocks):
            return
        is_due = any(block.has_unsaved_days for block in blocks)
        if saved is None and len(blocks) > 1:  # a restart must not lift the bound
            with suppress(OSError):
                saved = self._saved_timestamp = min(int(self._path.stat().st_mtime), latest)
        if saved is None:  # the blocks' own files may have outlasted this one
            is_due |= latest > 0 and not self._path.exists()
        else:
            is_new_day = (latest - self._delay_s) // DAY_S != (saved - self._delay_s) // DAY_S
            is_due &= latest % DAY_S >= self._delay_s
            is_due &= is_new_day or abs(latest - saved) >= (len(blocks) - 1) * BLOCK_PERIOD_S
        if is_due and time.monotonic() >= self._retry_time:
            try:
                if not save_elsewhere(self._path.parent, history):
                    self.delete_abandoned_copies()
                    self.save_snapshots(blocks)
                self._saved_timestamp, self._retry_delay_s = latest, MIN_RETRY_DELAY_S
            except OSError as error:
                self._retry_time = time.monotonic() + self._retry_delay_s
                self._retry_delay_s = min(4 * self._retry_delay_s, MAX_RETRY_DELAY_S)
                logger.warning("screening snapshot not saved", extra={"cause": str(error)})

    def save_snapshots(self, blocks: Iterable[History]) -> None:
        replace_file(self._path, self._encode_entries(blocks), PRIVATE_MODE)

    def _encode_entries(self, blocks: Iterable[History]) -> Iterator[bytes]:
        yield MAGIC
        block, site_ids = None, set[str]()
        for block in blocks:
            yield_to_foreground()
            # `site update --qualify-ids` renames ID to SITE/ID.
            site_ids.update(block.detector_ids, (x.partition("/")[2] for x in block.detector_ids))
            if snapshot := block.export_snapshot(includes_saved=True):
                yield from self._encode_entry(block, block.detector_ids, snapshot)
                block.save_readings()  # the export has made all of its pages resident
        if block:
            yield from self._encode_retired_entries(block, site_ids)

    def _encode_entry(
        self, block: History, detector_ids: tuple[str, ...], snapshot: bytes
    ) -> Iterator[bytes]:
        encoded_ids = msgpack.encode(detector_ids)
        yield ENTRY_HEADER.pack(len(encoded_ids), CHECKSUM_SIZE + len(snapshot))
        yield from (encoded_ids, self._compute_checksum(block, snapshot), snapshot)

    def _encode_retired_entries(self, block: History, site_ids: set[str]) -> Iterator[bytes]:
        """Keep the faults of retired detectors while the window has their readings.

        Such a detector may be listed again. block is any of the site.
        """
        interval_s, window_s = block.grid.interval_s, (block.parameters.history_days + 2) * DAY_S
        first_row = ((block.latest_timestamp or 0) - window_s) // interval_s
        with suppress(OSError, DecodeError), self._path.open("rb") as file:
            for detector_ids, offset, size in _list_entries(file):
                if retired_ids := tuple(x for x in detector_ids if x not in site_ids):
                    file.seek(offset)
                    content = self._verify_snapshot(block, detector_ids, file.read(size))
                    if content and (
                        kept := select_faulty_detectors(content, retired_ids, first_row, interval_s)
                    ):
                        yield from self._encode_entry(
                            block, kept.detector_ids, encode_snapshot(kept)
                        )

    def _verify_snapshot(
        self, block: History, site_ids: tuple[str, ...], content: bytes
    ) -> bytes | None:
        """Return the snapshot in the current version, or None if content is damaged."""
        checksum, snapshot = content[:CHECKSUM_SIZE], content[CHECKSUM_SIZE:]
        if checksum == self._compute_checksum(block, snapshot):
            return snapshot
        if checksum != self._compute_checksum(block, snapshot, 7):
            if checksum != self._compute_checksum(block, snapshot, 6):
                if checksum not in self._list_former_checksums(block, site_ids, snapshot):
                    return None
                snapshot = migrate_snapshot(snapshot, site_ids)
            snapshot = add_envelopes(snapshot, block.grid)
        return add_faults(snapshot, block.grid.interval_s)

    def _compute_checksum(
        self, history: History, snapshot: bytes, version: int = SCREENING_VERSION
    ) -> bytes:
        scope = version, history.parameters.target, history.parameters.interval_s
        return xxhash.xxh3_64_digest(repr(scope).encode() + snapshot)

    def _list_former_checksums(
        self, history: History, site_ids: tuple[str, ...], snapshot: bytes
    ) -> list[bytes]:
        """Those include the store's rewrite version, which a later rewrite changes."""
        store = self._store
        rewrite_versions = {0, store.get_legacy_rewrite_version(), store.get_rewrite_version()}
        scope = history.parameters.target, history.parameters.interval_s, site_ids
        return [
            xxhash.xxh3_64_digest(repr((version, rewrite_version, scope)).encode() + snapshot)
            for version in (4, 5)
            for rewrite_version in rewrite_versions
        ]


def _list_entries(file: BinaryIO) -> list[tuple[tuple[str, ...], int, int]]:
    """Return each block's ids, and the offset and size of its checksum and snapshot.

    The one entry of a former file has no ids. A damaged header ends the list.
    """
    file_size = os.fstat(file.fileno()).st_size
    if file.read(len(MAGIC)) != MAGIC:
        return [((), 0, file_size)]
    entries = []
    with suppress(struct.error, DecodeError, UnicodeError):
        while True:
            ids_size, size = ENTRY_HEADER.unpack(file.read(ENTRY_HEADER.size))
            if file.tell() + ids_size + size > file_size:
                break
            detector_ids = msgpack.decode(file.read(ids_size), type=tuple[str, ...])
            entries.append((detector_ids, file.tell(), size))
            file.seek(size, os.SEEK_CUR)
    return entries
