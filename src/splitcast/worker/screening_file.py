"""state/screening.msgpack: the history's snapshot of screening.

A copy of any age is valid, because the history checks it against the readings. If it is missing or
damaged, the window is screened from its start, without what expired readings have taught.

state/annotations.toml has the annotations in force, for a start with an invalid edit of their file.
"""

import logging
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import xxhash

from splitcast.errors import InputError
from splitcast.history.history import History
from splitcast.history.screening.snapshot import add_envelopes, migrate_snapshot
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

SCREENING_FILE = "screening.msgpack"
SCREENING_VERSION = 7  # raise it, with a migration, when a rule or the snapshot's layout changes
CHECKSUM_SIZE = 8
# After midnight UTC, so that late readings are in, and colocated sites do not write together.
MIN_DELAY_S, DELAY_RANGE_S = 900, 2400

logger = logging.getLogger(__name__)


class ScreeningFile:
    """Saves a history's snapshot once a day, and restores one of any release at a start."""

    def __init__(self, state_directory: Path, store: ReadingStore) -> None:
        self._path, self._store = state_directory / SCREENING_FILE, store
        self._delay_s = MIN_DELAY_S + DELAY_RANGE_S * compute_phase(str(state_directory))
        self._has_saved = False

    def restore_history(self, history: History) -> None:
        """Call it before history gets a reading."""
        with suppress(InputError):
            history.set_annotations(read_annotations(self._path.parent))
        with suppress(OSError):
            self._path.with_name(RESTORED_SCREENING_FILE).replace(self._path)
        try:
            content = self._path.read_bytes()
        except OSError:
            return
        checksum, snapshot = content[:CHECKSUM_SIZE], content[CHECKSUM_SIZE:]
        if checksum == self._compute_checksum(history, snapshot):
            history.import_snapshot(snapshot)
        elif checksum == self._compute_checksum(history, snapshot, 6):
            history.import_snapshot(add_envelopes(snapshot, history.grid))
        elif checksum in self._list_former_checksums(history, snapshot):
            snapshot = migrate_snapshot(snapshot, history.detector_ids)
            history.import_snapshot(add_envelopes(snapshot, history.grid))

    def save_annotations(self, annotations: Sequence[Annotation]) -> None:
        path = self._path.with_name(ANNOTATIONS_FILE)
        try:
            if annotations:
                replace_file(path, encode_annotations(annotations), PRIVATE_MODE)
            elif path.exists():
                path.unlink()
        except OSError as error:
            logger.warning("copy of the annotations not saved", extra={"cause": str(error)})

    def save_if_changed(self, history: History) -> None:
        is_due = (history.latest_timestamp or 0) % DAY_S >= self._delay_s or not self._has_saved
        if is_due and (snapshot := history.export_snapshot()):
            try:
                content = self._compute_checksum(history, snapshot) + snapshot
                replace_file(self._path, content, PRIVATE_MODE)
                self._has_saved = True
            except OSError as error:
                logger.warning("screening snapshot not saved", extra={"cause": str(error)})

    def _compute_checksum(
        self, history: History, snapshot: bytes, version: int = SCREENING_VERSION
    ) -> bytes:
        scope = version, history.parameters.target, history.parameters.interval_s
        return xxhash.xxh3_64_digest(repr(scope).encode() + snapshot)

    def _list_former_checksums(self, history: History, snapshot: bytes) -> list[bytes]:
        """Those include the store's rewrite version, which a later rewrite changes."""
        store = self._store
        rewrite_versions = {0, store.get_legacy_rewrite_version(), store.get_rewrite_version()}
        scope = history.parameters.target, history.parameters.interval_s, history.detector_ids
        return [
            xxhash.xxh3_64_digest(repr((version, rewrite_version, scope)).encode() + snapshot)
            for version in (4, 5)
            for rewrite_version in rewrite_versions
        ]
