"""Keeps the LaneHistory of a source with `lane_count = "all"` in the reading store."""

import math
import time
import zlib

import numpy as np
import xxhash
from msgspec import msgpack
from msgspec.structs import replace

from splitcast.ingest.samples.lane_history import HISTORY_TYPE, LaneHistory
from splitcast.ingest.samples.mapping import ALL_LANES
from splitcast.sources.messages import SourceTask

DOCUMENT_NAME = "lanes"
MIN_SAVE_PERIOD_S, MAX_SAVE_PERIOD_S = 10.0, 600.0  # after changed counts, and changed times


class SavedLanes:
    """`history` is None unless the source takes the lanes of a detector from its inputs."""

    def __init__(self, task: SourceTask, documents: dict[str, bytes]) -> None:
        source, configuration = task.source, task.configuration
        self._detector_ids = configuration.manifest.sites[configuration.site_id].detectors
        lane_count = (source.mapping or source).lane_count
        self.history = LaneHistory(len(self._detector_ids)) if lane_count == ALL_LANES else None
        # Another mapping may select other lanes.
        self._digest = xxhash.xxh3_64_hexdigest(msgpack.encode(replace(source, pull=None)))
        if self.history and (content := documents.get(DOCUMENT_NAME)):
            digest, detector_ids, entries = msgpack.decode(zlib.decompress(content))
            saved = dict(zip(detector_ids, np.frombuffer(entries, HISTORY_TYPE), strict=True))
            for index, detector_id in enumerate(self._detector_ids):
                if digest == self._digest and detector_id in saved:
                    self.history.entries[index] = saved[detector_id]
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
        content = msgpack.encode((self._digest, self._detector_ids, entries.tobytes()))
        return {DOCUMENT_NAME: zlib.compress(content, 1)}
