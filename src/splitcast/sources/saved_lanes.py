"""Keeps the LaneHistory of a source with `lane_count = "all"` in the reading store."""

import math
import time

import numpy as np

from splitcast.ingest.samples.lane_history import LaneHistory
from splitcast.sources.messages import SourceTask

DOCUMENT_NAME = "lanes"
MIN_SAVE_PERIOD_S, MAX_SAVE_PERIOD_S = 10.0, 600.0  # after changed counts, and changed times


class SavedLanes:
    """`history` is None unless the source takes the lanes of a detector from its inputs."""

    def __init__(self, task: SourceTask, documents: dict[str, bytes]) -> None:
        source, configuration = task.source, task.configuration
        self._detector_ids = configuration.manifest.sites[configuration.site_id].detectors
        self.history = LaneHistory(len(self._detector_ids)) if source.has_all_lanes() else None
        # Another mapping may select other lanes.
        self._digest = source.compute_digest()
        if self.history and (content := documents.get(DOCUMENT_NAME)):
            self.history.decode_entries(content, self._digest, self._detector_ids)
        self._saved_entries = self.history.entries.copy() if self.history else None
        self._save_time = -math.inf

    def collect_unsaved_documents(self) -> dict[str, bytes]:
        elapsed_s, saved = time.monotonic() - self._save_time, self._saved_entries
        if self.history is None or saved is None or elapsed_s < MIN_SAVE_PERIOD_S:
            return {}
        entries = self.history.entries
        field = "lane_count" if elapsed_s < MAX_SAVE_PERIOD_S else "last_time"
        if np.array_equal(entries[field], saved[field]):
            return {}
        self._saved_entries, self._save_time = entries.copy(), time.monotonic()
        return {DOCUMENT_NAME: self.history.encode_entries(self._digest, self._detector_ids)}
