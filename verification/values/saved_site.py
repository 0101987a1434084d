"""A site's weights and readings at any sampled time, rebuilt from its disk samples."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from functools import lru_cache
from pathlib import Path

import msgspec
import numpy as np

from splitcast.engine.checkpoint import unpack_arrays
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.forecaster import Forecaster, LiveEncoding
from splitcast.model.site_model import SiteModel
from splitcast.region.blocks import partition_blocks
from splitcast.region.manifest import Manifest
from splitcast.schema.readings import ReadingBlock
from verification.values.samples import DiskSample

MAX_SAMPLE_GAP_S = 2.0
MAX_STEP_GAP = 60  # the serving weights last longer, so no version lies between two samples


def read_samples(record_directory: Path, site_id: str) -> list[DiskSample]:
    decoder = msgspec.json.Decoder(DiskSample)
    return [
        sample
        for path in sorted(record_directory.glob(f"disk-{site_id}-*.jsonl"))
        for sample in decoder.decode_lines(path.read_bytes().rpartition(b"\n")[0])
    ]


class SavedSite:
    """Weights and readings are named by the index of the sample in which they last changed."""

    def __init__(self, manifest: Manifest, site_id: str, samples: list[DiskSample]) -> None:
        self._manifest, self._site_id, self._samples = manifest, site_id, samples
        self._partition = partition_blocks(manifest.sites[site_id].detectors, manifest.links)
        self._weights: list[tuple[int, int]] = []  # step, index
        self._readings: dict[int, list[tuple[float, int]]] = defaultdict(list)  # by replica
        self._newest_times: dict[int, int] = {}  # of the readings, by their index
        weights_index = readings_index = newest_time = 0
        for index, sample in enumerate(samples):
            weights_index = index if sample.model_state else weights_index
            readings_index = index if sample.blocks or sample.replaces_readings else readings_index
            times = (unpack_arrays(arrays)["time"].max() for _, arrays in sample.blocks)
            newest_time = max([0 if sample.replaces_readings else newest_time, *times])
            self._newest_times[readings_index] = newest_time
            self._weights.append((sample.step, weights_index))
            self._readings[sample.replica_number].append((sample.time, readings_index))
        self._weights.sort()
        self.build_history = lru_cache(8)(self._build_history)
        self.build_forecaster = lru_cache(8)(self._build_forecaster)
        self.encode_readings = lru_cache(64)(self._encode_readings)

    def list_weights(self, step: int) -> list[int]:
        """Return the weights of the samples that enclose step; none if they are too far apart."""
        before = bisect_left(self._weights, (step + 1,)) - 1
        after = bisect_left(self._weights, (step,))
        if before < 0 or after == len(self._weights):
            return []
        (first_step, first), (last_step, last) = self._weights[before], self._weights[after]
        return sorted({first, last}) if last_step - first_step <= MAX_STEP_GAP else []

    def list_readings(self, start: float, end: float) -> list[int]:
        """Return the readings from start to end, newest first; none unless samples cover that.

        Those of the replica with the newest reading count, since a cut-off one lags.
        """
        candidates = []
        for entries in self._readings.values():
            first, last = bisect_right(entries, (start,)) - 1, bisect_left(entries, (end,))
            times = [time for time, _ in entries[first : last + 1]]
            if first >= 0 and last < len(entries) and np.diff(times).max() <= MAX_SAMPLE_GAP_S:
                indexes = {index for _, index in entries[first : last + 1]}
                candidates.append(sorted(indexes, reverse=True))
        return max(candidates, key=lambda indexes: self._newest_times[indexes[0]], default=[])

    def _build_history(self, readings_index: int) -> SiteHistory:
        """Merge the readings first, so that the order of their arrival has no effect."""
        samples = self._samples[: readings_index + 1]
        first = max(index for index, sample in enumerate(samples) if sample.replaces_readings)
        blocks = [
            (detector_ids, unpack_arrays(arrays))
            for sample in samples[first:]
            for detector_ids, arrays in sample.blocks
        ]
        detectors = self._manifest.sites[self._site_id].detectors
        timestamps = np.unique(np.concatenate([[], *(arrays["time"] for _, arrays in blocks)]))
        values = defaultdict(lambda: np.full((len(timestamps), len(detectors)), np.nan, np.float32))
        for detector_ids, arrays in blocks:
            rows = np.searchsorted(timestamps, arrays.pop("time"))
            cells = np.ix_(rows, [detectors.index(key) for key in detector_ids])
            for quantity, array in arrays.items():
                values[quantity][cells] = np.where(np.isnan(array), values[quantity][cells], array)
        parameters, links = self._manifest.parameters, self._manifest.links
        history = SiteHistory(parameters, detectors, links, partition=self._partition)
        history.add_readings(ReadingBlock(timestamps.astype(np.int64), detectors, dict(values)))
        return history

    def _build_forecaster(self, weights_index: int) -> Forecaster:
        model = SiteModel(self._manifest, self._site_id, ModelConfig(), self._partition)
        model.load_state(unpack_arrays(self._samples[weights_index].model_state))
        return model.create_forecaster()

    def _encode_readings(
        self, weights_index: int, readings_index: int, origin: int
    ) -> LiveEncoding:
        history = self.build_history(readings_index)
        return self.build_forecaster(weights_index).encode_live(history, origin)
