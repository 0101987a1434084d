"""The encoder's inputs for one chunk of sent groups, gathered from the blocks of their members."""

from collections.abc import Mapping
from typing import NamedTuple, cast

import numpy as np

from splitcast.model.disclosure import DisclosureRules, Pooling
from splitcast.model.features import ENCODER_FEATURE_COUNT, EXPECTATION_COUNT, Inputs
from splitcast.model.site_layout import ChunkLayout
from splitcast.schema.arrays import Booleans, Floats

# The rows of a packed array, after the features.
_EXPECTATIONS = slice(ENCODER_FEATURE_COUNT, ENCODER_FEATURE_COUNT + EXPECTATION_COUNT)
_HAS_READING = slice(_EXPECTATIONS.stop, -2)
_HAS_PROFILE, _MEAN_COUNT = -2, -1
_ROW_COUNT = _EXPECTATIONS.stop + 5


class ChunkInputs(NamedTuple):
    features: Floats  # [B, ENCODER_FEATURE_COUNT, column]
    live_weights: Floats  # [B, column, group]
    expectations: Floats  # [B, EXPECTATION_COUNT, group]


class _PoolingInputs(NamedTuple):
    """The fields of `Inputs` that the disclosure rules read."""

    expectations: Floats
    has_profile: Booleans
    has_reading: Booleans


def pack_encoder_inputs(inputs: Inputs, mean_counts: Floats) -> Floats:
    """Return [B, row, D]: all that a chunk needs of a block, so that one call selects columns."""
    packed = np.empty((len(inputs.features), _ROW_COUNT, len(mean_counts)), np.float32)
    packed[:, :ENCODER_FEATURE_COUNT] = inputs.features[:, :ENCODER_FEATURE_COUNT]
    packed[:, _EXPECTATIONS], packed[:, _HAS_READING] = inputs.expectations, inputs.has_reading
    packed[:, _HAS_PROFILE], packed[:, _MEAN_COUNT] = inputs.has_profile, mean_counts
    return packed


def gather_chunk_inputs(
    chunk: ChunkLayout,
    rules: DisclosureRules,
    blocks: Mapping[int, Floats],
    is_withheld: Booleans,
    low_count: float,
) -> ChunkInputs:
    """`blocks` has results of `pack_encoder_inputs` by block index. Other members count as dead.

    The groups of is_withheld [B, group] get zeros.
    """
    packed = np.zeros((len(is_withheld), _ROW_COUNT, len(chunk.membership)), np.float32)
    packed[:, _MEAN_COUNT] = np.nan
    for index, block_columns, chunk_columns in chunk.sources:
        if index in blocks:
            packed[:, :, chunk_columns] = blocks[index].take(block_columns, axis=2)
    inputs = _PoolingInputs(
        packed[:, _EXPECTATIONS], packed[:, _HAS_PROFILE] > 0, packed[:, _HAS_READING] > 0
    )
    pooling = rules.compute_pooling(cast(Inputs, inputs), packed[0, _MEAN_COUNT])
    if is_withheld.any():
        # The low-count groups carry the mean of their union, which a new group may have changed.
        is_low = (packed[0, _MEAN_COUNT] < low_count) @ chunk.membership > 0
        is_sent = ~(is_withheld | (is_withheld.any(axis=1, keepdims=True) & is_low))
        pooling = Pooling(*(item * is_sent[:, None] for item in pooling))
    return ChunkInputs(packed[:, :ENCODER_FEATURE_COUNT].copy(), *pooling)
