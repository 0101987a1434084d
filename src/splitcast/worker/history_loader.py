"""Keeps the in-memory history equal to the reading store, whichever process wrote to it."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress

from splitcast.errors import InputError
from splitcast.history.history import History
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S
from splitcast.settings.annotations import read_annotations
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.changes import ChangePlanner
from splitcast.storage.readings.operations import Operation
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.screening_file import ScreeningFile

# A later reading was stored under a wrong clock. It would move the window past the live feed.
MAX_READING_LEAD_S = 900
MAX_RECENT_AGE_S = 900  # screening resumes from a checkpoint at most a day before such a reading


class HistoryLoader:
    """Owns a `History`, and the version of the reading store that it has. Thread-safe."""

    def __init__(self, store: ReadingStore, create_history: Callable[[], History]) -> None:
        self.history = create_history()
        self.future_timestamp: int | None = None  # of the newest reading, if it is not loaded
        self._create_history = create_history
        self._store = store
        self._window_s = (self.history.parameters.history_days + 1) * DAY_S
        self._rewrite_version = store.get_rewrite_version()
        self._loaded_version = 0
        self._loaded_end = 0
        self._lock = threading.Lock()

    def load_changes(self, after_block: Callable[[], None] = lambda: None) -> None:
        """Merge new and corrected readings into the history."""
        with self._lock:
            version, end = self._store.get_version(), get_loadable_end()
            if version == self._loaded_version and not self.future_timestamp:
                return

            def read_blocks() -> Iterator[ReadingBlock]:
                for block in self._read_changes(version, end):
                    yield block
                    after_block()

            self.history.add_blocks(read_blocks())
            self._loaded_version, self._loaded_end = version, end
            newest = self._store.get_latest_timestamp() or 0
            self.future_timestamp = newest if newest >= end else None

    def load_recent_write(self) -> bool:
        """Load the changes if they are one recent write and need no wait. Return whether it did."""
        if not self._lock.acquire(blocking=False):
            return False
        try:
            write, end = self._store.get_write(self._loaded_version + 1), get_loadable_end()
            start = (self.history.latest_timestamp or 0) - MAX_RECENT_AGE_S
            if (
                not write
                or write.get_first_timestamp() < start
                or write.get_last_timestamp() >= end
            ):
                return False
            is_added = self.history.try_add_readings(write.get_block())
            self._loaded_version += is_added
            return is_added
        finally:
            self._lock.release()

    def rebuild_if_outdated(self) -> None:
        """Rebuild the history if it holds readings that were removed or excluded, or lie ahead.

        Its profiles and screening then equal those of a restarted site. Posts are not delayed.
        """
        has_future_reading = (self.history.latest_timestamp or 0) >= get_loadable_end()
        is_rewritten = self._store.get_rewrite_version() != self._rewrite_version
        if is_rewritten or has_future_reading or self.history.needs_reload:
            self.rebuild_history()

    def rebuild_history(self) -> None:
        rebuilt = HistoryLoader(self._store, self._create_history)
        rebuilt.history.set_annotations(self.history.annotations)
        rebuilt.load_changes()
        with self._lock:
            rebuilt.load_changes()
            self.history.replace_state(rebuilt.history)
            self._rewrite_version = rebuilt._rewrite_version
            self.future_timestamp = rebuilt.future_timestamp
            self._loaded_version, self._loaded_end = rebuilt._loaded_version, rebuilt._loaded_end

    def plan_retention(self, retention_days: int) -> Iterator[Operation]:
        """Age is relative to the newest reading too, so that a wrong clock deletes nothing."""
        newest = min(self.history.latest_timestamp or 0, int(time.time()))
        before = max(newest - max(retention_days * DAY_S, self._window_s), 0)
        planner = ChangePlanner(self._store, len(self.history.detector_ids))
        return planner.plan_retention(before, newest, planner.measure_recent_gaps(newest))

    def _read_changes(self, version: int, end: int) -> Iterator[ReadingBlock]:
        newest = self._store.get_latest_timestamp(end) or 0
        start = max(newest - self._window_s, 0)
        if version != self._loaded_version:
            yield from self._store.read_blocks(start, self._loaded_version, end)
        if self.future_timestamp and newest >= self._loaded_end:  # the clock has caught up
            yield from self._store.read_blocks(max(start, self._loaded_end), end=end)


def create_history_loader(configuration: SiteConfiguration, store: ReadingStore) -> HistoryLoader:
    manifest = configuration.manifest

    def create_history() -> History:
        detector_ids = manifest.sites[configuration.site_id].detectors
        history = History(
            manifest.parameters, detector_ids, manifest.links, configuration.history_aliases
        )
        ScreeningFile(configuration.state_directory, store).restore_history(history)
        load_annotations(history, configuration)
        return history

    return HistoryLoader(store, create_history)


def load_annotations(history: History, configuration: SiteConfiguration) -> None:
    with suppress(InputError):  # ScreeningMonitor reports it
        history.set_annotations(read_annotations(configuration.directory))


def get_loadable_end() -> int:
    return int(time.time()) + MAX_READING_LEAD_S
