"""The number of lanes that earlier inputs of a source have had for each detector."""

import zlib
from collections.abc import Sequence

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

# A lane that is absent for longer counts as removed. Until then, its detector has no reading.
MAX_ABSENCE_S = 3600
TIME_FIELDS = "first_time", "last_time", "gap_start", "gap_end"
HISTORY_TYPE = np.dtype([("lane_count", "<i4"), *((name, "<i8") for name in TIME_FIELDS)])


class LaneHistory:
    """`entries` has, by detector index, the span of readings that had `lane_count` lanes.

    The count is unknown in the last gap of that span, whose readings may yet come as a backlog.
    """

    def __init__(self, detector_count: int) -> None:
        self.entries = np.zeros(detector_count, HISTORY_TYPE)
        # If set, an input may state the first or last reading of a span again with fewer lanes.
        self.accepts_corrections = False

    def encode_entries(self, digest: str, detector_ids: Sequence[str]) -> bytes:
        """`digest` identifies the options that select the lanes."""
        return zlib.compress(msgpack.encode((digest, detector_ids, self.entries.tobytes())), 1)

    def decode_entries(self, content: bytes, digest: str, detector_ids: Sequence[str]) -> None:
        """Load those of `detector_ids`, unless `content` was encoded with another `digest`."""
        saved_digest, saved_ids, data = msgpack.decode(zlib.decompress(content))
        if saved_digest != digest:
            return
        saved = np.frombuffer(data, HISTORY_TYPE)
        if saved_ids == list(detector_ids):
            self.entries[:] = saved
            return
        indexes = {detector_id: index for index, detector_id in enumerate(saved_ids)}
        rows = np.array([indexes.get(detector_id, -1) for detector_id in detector_ids], np.intp)
        self.entries[rows >= 0] = saved[rows[rows >= 0]]

    def forget_corrected_spans(
        self, detectors: NDArray[np.int32], times: NDArray[np.int64], lane_counts: NDArray[np.intp]
    ) -> None:
        if self.accepts_corrections:
            entries = self.entries[detectors]
            is_end = (times == entries["first_time"]) | (times == entries["last_time"])
            self.entries[detectors[is_end & (lane_counts < entries["lane_count"])]] = 0

    def get_min_counts(
        self, detectors: NDArray[np.int32], times: NDArray[np.int64]
    ) -> NDArray[np.int32]:
        """Return the number of lanes that each reading needs, or 0 if that is unknown."""
        entries = self.entries[detectors]
        is_known = entries["first_time"] <= times
        is_known &= times <= entries["last_time"] + MAX_ABSENCE_S
        is_known &= (times <= entries["gap_start"]) | (entries["gap_end"] <= times)
        return np.asarray(entries["lane_count"] * is_known, np.int32)

    def record_readings(
        self, detectors: NDArray[np.int32], times: NDArray[np.int64], lane_counts: NDArray[np.intp]
    ) -> None:
        """The readings are complete, and those of one detector have the same lane count."""
        detectors, indexes, groups = np.unique(detectors, return_index=True, return_inverse=True)
        old, new = self.entries[detectors], np.zeros(len(detectors), HISTORY_TYPE)
        new["lane_count"], new["first_time"] = lane_counts[indexes], times[indexes]
        np.minimum.at(new["first_time"], groups, times)
        np.maximum.at(new["last_time"], groups, times)
        is_same = old["lane_count"] == new["lane_count"]
        has_gap = new["first_time"] > old["last_time"] + MAX_ABSENCE_S
        gap_starts = np.where(has_gap, old["last_time"] + MAX_ABSENCE_S, old["gap_start"])
        new["gap_start"] = gap_starts * is_same
        new["gap_end"] = np.where(has_gap, new["first_time"], old["gap_end"]) * is_same
        new["first_time"][is_same] = np.minimum(old["first_time"], new["first_time"])[is_same]
        is_current = new["last_time"] >= old["last_time"]
        self.entries[detectors[is_current]] = new[is_current]
