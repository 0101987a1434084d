"""Keeps what expired readings taught screening across restarts.

Without it, a site whose whole window is in a wrong unit would take that unit for its own history.
The file is derived data: if it is missing, damaged or outdated, screening starts from the window.
"""

import logging
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from splitcast.history.history import History
from splitcast.history.time_grid import DAY_S
from splitcast.region.files import PRIVATE_MODE, replace_file
from splitcast.storage.readings import ReadingStore

MEMORY_FILE = "screening.msgpack"
MEMORY_VERSION = 1

logger = logging.getLogger(__name__)


class _MemoryFile(msgspec.Struct):
    sample_start: int
    checksum: int  # of memory, and of what it is valid for
    memory: bytes


class ScreeningMemory:
    def __init__(self, state_directory: Path, store: ReadingStore) -> None:
        self._path, self._store = state_directory / MEMORY_FILE, store
        self._sample_start: int | None = None

    def restore_history(self, history: History) -> None:
        """Call it before history gets a reading."""
        try:
            saved = msgspec.msgpack.decode(self._path.read_bytes(), type=_MemoryFile)
        except (OSError, msgspec.DecodeError):
            return
        if saved.checksum == self._compute_checksum(history, saved.sample_start, saved.memory):
            history.restore_memory(saved.memory)

    def save_daily(self, history: History) -> None:
        age_days = (history.parameters.history_days + 1) // 2
        sample_start = ((history.latest_timestamp or 0) // DAY_S - age_days) * DAY_S
        if sample_start != self._sample_start and (memory := history.export_memory()):
            checksum = self._compute_checksum(history, sample_start, memory)
            content = msgspec.msgpack.encode(_MemoryFile(sample_start, checksum, memory))
            self._sample_start = sample_start
            try:
                replace_file(self._path, content, PRIVATE_MODE)
            except OSError as error:
                logger.warning("screening memory not saved", extra={"cause": str(error)})

    def _compute_checksum(self, history: History, sample_start: int, memory: bytes) -> int:
        """It changes if readings are removed, or if an import replaces the day at sample_start."""
        target = history.parameters.target
        scope = (MEMORY_VERSION, target, history.detector_ids, self._store.get_rewrite_version())
        digest = xxhash.xxh3_64(repr(scope).encode() + memory)
        for block in self._store.read_blocks(max(sample_start, 0), end=sample_start + DAY_S):
            if target in block.values:
                digest.update(np.fmax(block.values[target], 0).tobytes())
        return digest.intdigest()
