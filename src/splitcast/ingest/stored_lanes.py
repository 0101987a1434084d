"""Keeps the LaneHistory of posts and imports with `lane_count = "all"` in the reading store.

Each input reads it from there, so all replicas, restarts and commands have the same one.
"""

import numpy as np
import xxhash
from msgspec import msgpack

from splitcast.ingest.samples.lane_history import LaneHistory
from splitcast.ingest.samples.source import Source
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.changes import OperationWriter, run_operations
from splitcast.storage.readings.operations import SourceUpdate
from splitcast.storage.readings.posts import plan_pull
from splitcast.storage.readings.pulled import Pull
from splitcast.storage.readings.store import ReadingStore

RECORD_OWNER = "(posts)"  # of its SourceRecords; no source can have this name
SAVE_PERIOD_S = 600  # of a detector's readings, while its lanes stay the same


class StoredLanes:
    """It serves one post or import."""

    def __init__(self, configuration: SiteConfiguration) -> None:
        self._detector_ids = configuration.manifest.sites[configuration.site_id].detectors
        self._name = ""
        self._history: LaneHistory | None = None
        self._loaded_entries = LaneHistory(0).entries

    def load_history(self, store: ReadingStore, source: Source) -> LaneHistory | None:
        """Return that of the inputs that select their lanes like `source`, if it needs one."""
        if source.has_all_lanes():
            key = source.mapping, source.lane_column, source.quantity
            self._name = xxhash.xxh3_64_hexdigest(msgpack.encode(key))
            self._history = self._read_history(store)
            self._loaded_entries = self._history.entries.copy()
        return self._history

    def save_history(self, store: ReadingStore, writer: OperationWriter) -> None:
        """Write what the input has changed. The next input repeats a change that a race loses."""
        if self._history is None:
            return
        entries, loaded = self._history.entries, self._loaded_entries
        is_due = entries["last_time"] >= loaded["last_time"] + SAVE_PERIOD_S
        if not np.any(is_due | (entries["lane_count"] != loaded["lane_count"])):
            return
        current = self._read_history(store)
        is_newer = (entries != loaded) & (entries["last_time"] >= current.entries["last_time"])
        current.entries[is_newer] = entries[is_newer]
        documents = {self._name: current.encode_entries(self._name, self._detector_ids)}
        update = SourceUpdate(begins_session=True, documents=documents)
        run_operations(writer, plan_pull([], Pull(RECORD_OWNER, 0, update=update)))

    def _read_history(self, store: ReadingStore) -> LaneHistory:
        with store.open_records() as records:
            record = records.read_source_record(RECORD_OWNER, self._name)
        history = LaneHistory(len(self._detector_ids))
        if record:
            history.decode_entries(record.content, self._name, self._detector_ids)
        return history
