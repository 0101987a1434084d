"""Measured correlations between own detectors and the sources that they attend to.

They tell a member which sources matter without a weight per detector. There are three kinds:

    0  the source's present deviation, with the detector's
    1  the source's present deviation, with the detector's change that its own does not explain
    2  the change that the source expects, with the detector's actual change
"""

import math

import numpy as np

from splitcast.model.features import FEATURES, Inputs, compute_relative_changes
from splitcast.model.network import LIVE_CHANNEL_COUNT, PAIR_FEATURE_COUNT, Pairs
from splitcast.schema.arrays import Floats

KIND_COUNT = 3
MEMORY_ROW_COUNT = 8000
MAX_PENDING_BATCH_COUNT = 1024  # between two decays, so that the sums stay within float16
_EXPECTED_CHANGE = 1  # index of the 60-minute expectation
_SLOT_CHANNELS = [0, 0, LIVE_CHANNEL_COUNT + _EXPECTED_CHANGE]


class CorrelationMeter:
    """Decayed sums of products over the training rows."""

    def __init__(self, sums: Floats) -> None:
        self.sums = sums.copy()
        self._rows: list[tuple[Floats, Floats, Floats]] = []

    def add_rows(self, receivers: Floats, own: Floats, embeddings: Floats) -> None:
        """The arguments are those of `get_detector_signals`, and the neighbors' slots [B, S, C]."""
        self._rows.append((receivers, own, embeddings))
        if len(self._rows) == MAX_PENDING_BATCH_COUNT:
            self.sum_rows()

    def sum_rows(self) -> None:
        """Move the rows that were added since the last call into `sums`."""
        if self._rows:
            receivers, own, embeddings = map(np.concatenate, zip(*self._rows, strict=True))
            self.sums *= math.exp(-len(own) / MEMORY_ROW_COUNT)
            self.sums += sum_products(receivers, own, get_slot_signals(embeddings), len(self.sums))
            self._rows.clear()


def create_sums(block_count: int, block_size: int, slot_count: int) -> Floats:
    """Return zeros for the products of each source and detector, bordered by sums of squares."""
    return np.zeros((block_count, KIND_COUNT, block_size + slot_count + 1, block_size + 1), "f4")


def get_detector_signals(inputs: Inputs, means: Floats) -> tuple[Floats, Floats]:
    """Return each detector as a receiver and as a source: [B, KIND_COUNT, D], 0 if unknown."""
    is_live = inputs.has_reading[:, 0]
    deviations = inputs.features[:, FEATURES["recent_deviation"].start] * is_live
    receivers = np.empty_like(inputs.targets)
    receivers[:, 0] = np.tanh(0.4 * deviations) * inputs.has_profile
    receivers[:, 1] = np.tanh(0.4 * (inputs.targets[:, 1] - 0.65 * deviations)) * inputs.has_profile
    recent = inputs.recent[:, 0]
    changes = inputs.profile[:, 2] + inputs.unit[:, 0] * inputs.targets[:, 2] - recent
    receivers[:, 2] = compute_relative_changes(changes, recent, means)
    receivers[:, 1:] *= inputs.has_label[:, 1:] & is_live[:, None]
    expected = inputs.expectations[:, _EXPECTED_CHANGE] * inputs.has_profile
    return receivers, np.stack([receivers[:, 0], receivers[:, 0], expected], axis=1)


def get_slot_signals(embeddings: Floats) -> Floats:
    """[B, S, C] -> [B, KIND_COUNT, S]"""
    return embeddings[:, :, _SLOT_CHANNELS].mT


def sum_products(receivers: Floats, own: Floats, slots: Floats, block_count: int) -> Floats:
    """Sum over the rows of the detectors' signals [B, KIND_COUNT, P * D] and the slots' [.., S]."""
    receivers, own = (
        item.reshape(len(item), KIND_COUNT, block_count, -1).transpose(2, 1, 0, 3)
        for item in (receivers, own)
    )
    sources = np.concatenate([own, np.repeat(slots.swapaxes(0, 1)[None], block_count, axis=0)], 3)
    sums = create_sums(block_count, own.shape[3], slots.shape[2])
    sums[..., :-1, :-1] = sources.mT @ receivers
    sums[..., -1, :-1] = (receivers * receivers).sum(axis=2)
    sums[..., :-1, -1] = (sources * sources).sum(axis=2)
    return sums


def build_pairs(closeness: Floats, sums: Floats) -> Pairs:
    """`closeness` [direction, D + S, P * D] is from the road graph, and `sums` from `sum_products`.

    Rows that only one side knows shrink a correlation, as a short history should.
    """
    norms = np.sqrt((sums[..., :-1, -1:] + 1) * (sums[..., -1:, :-1] + 1))
    correlations = sums[..., :-1, :-1] / norms
    block_count, _, _, size = correlations.shape
    correlations[:, :, range(size), range(size)] = 0  # a detector is not its own source
    closeness = closeness.reshape(*closeness.shape[:2], block_count, size).transpose(2, 0, 1, 3)
    return Pairs(
        *(
            _build_pair_features(closeness[:, :, span], correlations[:, :, span])
            for span in (slice(size), slice(size, None))
        )
    )


def _build_pair_features(closeness: Floats, correlations: Floats) -> Floats:
    block_count, _, *pair_shape = correlations.shape
    shape = block_count, PAIR_FEATURE_COUNT, *pair_shape
    features: Floats = np.empty(shape, np.result_type(closeness, correlations))
    roads, scaled, relative, constant = np.split(features, [-KIND_COUNT - 3, -3, -1], axis=1)
    np.multiply(closeness, 4, out=roads)
    np.multiply(correlations, np.array([4, 12, 2], np.float32)[:, None, None], out=scaled)
    positive = np.maximum(correlations[:, ::2], np.zeros(pair_shape, np.float32))
    positive /= positive.max(axis=2, keepdims=True, initial=0) + 0.05  # relative to the best
    positive *= positive
    np.multiply(positive, 3, out=relative)
    relative *= positive
    constant.fill(-2)
    return features
