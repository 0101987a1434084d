"""Training batches with simulated feed faults and randomly rescaled deviations.

Most of the cost of reading a batch does not depend on its size, so several are read at once.
"""

import hashlib
import math
from dataclasses import dataclass

import numpy as np

from splitcast.history.arrays import Booleans, Floats, Integers
from splitcast.history.history import History
from splitcast.history.time_grid import HOUR_S
from splitcast.model.config import ModelConfig
from splitcast.model.disclosure import DisclosureRules, Pooling
from splitcast.model.features import DEVIATION_FEATURE_COUNT, ENCODER_FEATURE_COUNT, build_inputs
from splitcast.protocol.batch_schedule import get_batch_origins

PREFETCH_BATCH_COUNT = 4
MAX_LATE_S = 900
MAX_OUTAGE_S = 8 * HOUR_S


@dataclass(frozen=True, slots=True, eq=False)
class Batch:
    """Everything about a batch that does not depend on the weights."""

    origins: Integers  # [B]
    encoder_features: Floats  # [ENCODER_FEATURE_COUNT, B, D] without the simulated faults
    pooling: Pooling
    features: Floats  # [F, B, D] with the simulated faults
    targets: Floats  # [3, B, D] the correction that gives the label
    label_weights: Floats  # [3, B, D] 0 without a label
    loss_scale: float  # converts the weighted error to the readings' unit; 0 without labels
    labeled_rows: Booleans  # [B]
    gradient_sources: Floats  # [B, D] 1 for the detectors whose gradients are returned
    scales: Floats  # [B, D] the random factor in features and targets
    retained_neighbors: Booleans  # [N, B] false where dropout masks a neighbor


class BatchReader:
    def __init__(
        self, seed: int, neighbor_count: int, rules: DisclosureRules, config: ModelConfig
    ) -> None:
        self._seed = seed
        self._neighbor_count = neighbor_count
        self._rules = rules
        self._config = config
        self._prefetched: dict[int, Batch] = {}
        self._expected_request: tuple[History, int] | None = None

    def read_batch(self, history: History, batch_step: int, origins: Integers) -> Batch:
        """Return the samples at origins [B], from readings that may be a few steps old."""
        # A site that skips steps is short of CPU time, and would discard what it prefetched.
        is_consecutive = self._expected_request == (history, batch_step)
        self._expected_request = (history, batch_step + 1)
        if not is_consecutive:
            self._prefetched.clear()
        batch = self._prefetched.pop(batch_step, None)
        if batch and batch.origins.tobytes() == origins.tobytes():
            return batch
        step_origins = {batch_step: origins}
        if is_consecutive and not batch and history.latest_timestamp:
            # The seed staggers the larger reads of colocated sites.
            count = PREFETCH_BATCH_COUNT - (batch_step + self._seed) % PREFETCH_BATCH_COUNT
            expected_origin = history.latest_timestamp + history.parameters.interval_s
            for step in range(batch_step + 1, batch_step + count):
                step_origins[step] = get_batch_origins(history.parameters, step, expected_origin)
        self._prefetched.update(self._build_batches(history, step_origins))
        return self._prefetched.pop(batch_step)

    def _build_batches(
        self, history: History, step_origins: dict[int, Integers]
    ) -> dict[int, Batch]:
        origins = np.concatenate(list(step_origins.values()))
        row_count = len(origins)
        batch_size = row_count // len(step_origins)
        hidden_s, retained_neighbors, scales = self._draw_perturbations(
            list(step_origins), batch_size, len(history.detector_ids)
        )
        # A faulty row is read twice: complete for the encoder, then with readings hidden.
        [faulty_rows] = hidden_s.nonzero()
        window = history.read_window(
            np.concatenate([origins, origins[faulty_rows]]),
            np.concatenate([np.zeros(row_count, np.int64), hidden_s[faulty_rows]]),
        )
        inputs = build_inputs(window)
        rows = np.arange(row_count)
        rows[faulty_rows] = np.arange(row_count, row_count + len(faulty_rows))
        units = inputs.unit / scales
        targets = (window.labels[:, :row_count] - inputs.baseline.take(rows, 1)) / units
        has_label = window.has_label[:, :row_count]
        normalizer = float(inputs.unit.sum()) * len(targets) * batch_size
        label_weights = has_label * (units / normalizer)
        labeled_rows = has_label[0].any(axis=1)
        pooling = self._rules.compute_pooling(inputs)
        gradient_sources = self._rules.select_gradient_sources(inputs, has_label)

        batches = {}
        for index, step in enumerate(step_origins):
            span = slice(index * batch_size, (index + 1) * batch_size)
            label_count = int(np.count_nonzero(has_label[:, span]))
            features = inputs.features.take(rows[span], 1)
            features[:DEVIATION_FEATURE_COUNT] *= scales[span]
            batches[step] = Batch(
                origins=origins[span],
                encoder_features=inputs.features[:ENCODER_FEATURE_COUNT, span].copy(),
                pooling=pooling.select_rows(span),
                features=features,
                targets=targets[:, span],
                label_weights=label_weights[:, span],
                loss_scale=normalizer / label_count if label_count else 0.0,
                labeled_rows=labeled_rows[span],
                gradient_sources=gradient_sources[span],
                scales=scales[span],
                retained_neighbors=retained_neighbors[:, span],
            )
        return batches

    def _draw_perturbations(
        self, batch_steps: list[int], batch_size: int, detector_count: int
    ) -> tuple[Integers, Booleans, Floats]:
        """Return per row the seconds of readings to hide, the retained neighbors and the scales."""
        config, draw_count = self._config, 2 + self._neighbor_count + detector_count
        digests = b"".join(
            hashlib.shake_128(f"{self._seed}:{step}".encode()).digest(draw_count * batch_size)
            for step in batch_steps
        )
        draws = np.frombuffer(digests, np.uint8).reshape(-1, draw_count) / np.float32(256)
        scales = np.exp((2 * draws[:, :detector_count] - 1) * math.log(config.max_random_scale))
        draws = draws[:, detector_count:].T
        is_late, is_outage = draws[0] < config.late_fraction, draws[0] >= 1 - config.outage_fraction
        hidden_s = draws[1] * (is_late * MAX_LATE_S + is_outage * MAX_OUTAGE_S)
        is_joint = np.arange(len(hidden_s)) % batch_size >= config.local_fraction * batch_size
        return hidden_s.astype(np.int64), is_joint & (draws[2:] >= config.neighbor_dropout), scales
