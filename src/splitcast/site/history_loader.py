"""Keeps the in-memory history equal to the reading store, whichever process wrote to it."""

import threading
from collections.abc import Callable

from splitcast.history.history import History
from splitcast.history.time_grid import DAY_S
from splitcast.region.manifest import RegionParameters
from splitcast.storage.readings import ReadingStore


class HistoryLoader:
    def __init__(
        self, store: ReadingStore, parameters: RegionParameters, detector_ids: tuple[str, ...]
    ) -> None:
        self.history = History(parameters, detector_ids)
        self._store = store
        self._window_s = (parameters.history_days + 1) * DAY_S
        self._loaded_version = 0
        self._lock = threading.Lock()

    def load_changes(self, after_block: Callable[[], None] = lambda: None) -> None:
        with self._lock:
            version = self._store.get_version()
            if version == self._loaded_version:
                return
            start = (self._store.get_latest_timestamp() or 0) - self._window_s
            for block in self._store.read_blocks(max(start, 0), self._loaded_version):
                self.history.add_readings(block)
                after_block()
            self._loaded_version = version

    def delete_expired(self, retention_days: int, wall: float) -> None:
        """Age is relative to the newest reading too, so that a wrong clock deletes nothing."""
        newest = min(self.history.latest_timestamp or 0, int(wall))
        before = newest - max(retention_days * DAY_S, self._window_s)
        if before > 0:
            self._store.delete_expired(before)
