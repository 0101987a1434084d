"""state/screening.msgpack: the history's snapshot of screening.

It is derived data. If it is missing, damaged or outdated, the window is screened from its start.
"""

import logging
from pathlib import Path

import xxhash

from splitcast.history.history import History
from splitcast.history.time_grid import DAY_S
from splitcast.protocol.clock import compute_phase
from splitcast.region.files import PRIVATE_MODE, replace_file
from splitcast.storage.readings import ReadingStore

SCREENING_FILE = "screening.msgpack"
SCREENING_VERSION = 5  # raise it when a rule or the snapshot's layout changes
CHECKSUM_SIZE = 8
# After midnight UTC, so that late readings are in, and colocated sites do not write together.
MIN_DELAY_S, DELAY_RANGE_S = 900, 2400

logger = logging.getLogger(__name__)


class ScreeningFile:
    def __init__(self, state_directory: Path, store: ReadingStore) -> None:
        self._path, self._store = state_directory / SCREENING_FILE, store
        self._delay_s = MIN_DELAY_S + DELAY_RANGE_S * compute_phase(str(state_directory))

    def restore_history(self, history: History) -> None:
        """Call it before history gets a reading."""
        try:
            content = self._path.read_bytes()
        except OSError:
            return
        snapshot = content[CHECKSUM_SIZE:]
        if content[:CHECKSUM_SIZE] == self._compute_checksum(history, snapshot):
            history.import_snapshot(snapshot)

    def save_if_changed(self, history: History) -> None:
        is_due = (history.latest_timestamp or 0) % DAY_S >= self._delay_s or not self._path.exists()
        if is_due and (snapshot := history.export_snapshot()):
            try:
                content = self._compute_checksum(history, snapshot) + snapshot
                replace_file(self._path, content, PRIVATE_MODE)
            except OSError as error:
                logger.warning("screening snapshot not saved", extra={"cause": str(error)})

    def _compute_checksum(self, history: History, snapshot: bytes) -> bytes:
        """Removing readings changes it, because they may have taught something wrong."""
        parameters = history.parameters
        scope = (parameters.target, parameters.interval_s, history.detector_ids)
        digest = xxhash.xxh3_64(
            repr((SCREENING_VERSION, self._store.get_rewrite_version(), scope)).encode()
        )
        digest.update(snapshot)
        return digest.digest()
