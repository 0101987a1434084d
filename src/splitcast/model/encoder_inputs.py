"""The encoder's inputs for one chunk of sent groups, gathered from the blocks of their members."""

from collections.abc import Mapping
from functools import cache, partial
from itertools import chain
from typing import NamedTuple

import numpy as np

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.config import ModelConfig
from splitcast.model.disclosure import BLOCKED_LABEL, DisclosureRules
from splitcast.model.features import ENCODER_FEATURE_COUNT, Inputs
from splitcast.model.packed_rows import (
    EXPECTATION_ROWS,
    HAS_PROFILE_ROW,
    HAS_READING_ROWS,
    MEAN_COUNT_ROW,
    PACKED_ROW_COUNT,
    RECENT_DIGEST_ROW,
)
from splitcast.model.pool_ledger import LIVE_SPAN_S, PAST_SPAN_S, PoolLedger, hash_name
from splitcast.model.sent_readings import SentReadings
from splitcast.model.site_layout import SiteLayout
from splitcast.schema.arrays import Booleans, Floats, Integers

MAX_FAILED_KEY_COUNT = 256


class ChunkInputs(NamedTuple):
    features: Floats  # [B, ENCODER_FEATURE_COUNT, column]
    live_weights: Floats  # [B, column, group]
    expectations: Floats  # [B, EXPECTATION_COUNT, group]


class _PoolingInputs(NamedTuple):
    expectations: Floats
    has_profile: Booleans
    has_reading: Booleans


def pack_encoder_inputs(
    inputs: Inputs, mean_counts: Floats, recent_digests: Integers | int = 0
) -> Floats:
    """Return [B, row, D]: all that a chunk needs of a block, so that one call selects columns.

    Only a live row needs `recent_digests`.
    """
    packed = np.empty((len(inputs.features), PACKED_ROW_COUNT, len(mean_counts)), np.float32)
    packed[:, :ENCODER_FEATURE_COUNT] = inputs.features[:, :ENCODER_FEATURE_COUNT]
    packed[:, EXPECTATION_ROWS], packed[:, HAS_READING_ROWS] = (
        inputs.expectations,
        inputs.has_reading,
    )
    packed[:, HAS_PROFILE_ROW], packed[:, MEAN_COUNT_ROW] = inputs.has_profile, mean_counts
    packed[:, RECENT_DIGEST_ROW] = recent_digests
    return packed


def _unpack_pooling_inputs(packed: Floats) -> _PoolingInputs:
    return _PoolingInputs(
        packed[:, EXPECTATION_ROWS], packed[:, HAS_PROFILE_ROW] > 0, packed[:, HAS_READING_ROWS] > 0
    )


class ChunkGatherer:
    """Pools the detectors of one chunk as the ledger says, and records the pools that it lacks."""

    def __init__(
        self, layout: SiteLayout, index: int, ledger: PoolLedger, config: ModelConfig
    ) -> None:
        self._index, self._ledger, self._chunk = index, ledger, layout.chunks[index]
        groups, self._group_size = self._chunk.groups, config.group_size
        self._rules = DisclosureRules(
            list(map(len, groups)),
            config,
            cache(partial(layout.find_nearby_groups, index)),
            list(map(hash_name, chain(*groups))),
        )
        self.sent_readings = SentReadings(self._chunk, index, ledger)
        self._low_count = config.low_count
        self._failed_keys: set[int] = set()  # of the inputs of `_form_pools` that gave no pool

    def gather_inputs(
        self,
        blocks: Mapping[int, Floats],
        quantity_index: int,
        origins: Integers,
        live_origin: int,
        history: SiteHistory | History | None,
    ) -> ChunkInputs:
        """`blocks` has results of `pack_encoder_inputs` by block index, with a row per origin.

        Other members count as dead. `history` is their source, or None if nothing is sent.
        """
        packed = np.zeros((len(origins), PACKED_ROW_COUNT, len(self._chunk.membership)), np.float32)
        packed[:, MEAN_COUNT_ROW] = np.nan
        for index, block_columns, chunk_columns in self._chunk.sources:
            if index in blocks:
                packed[:, :, chunk_columns] = blocks[index].take(block_columns, axis=2)
        mean_counts, is_live = packed[0, MEAN_COUNT_ROW].copy(), origins[0] == live_origin
        find_exposed = partial(self._rules.find_exposed_pools, mean_counts)
        if history:
            self.sent_readings.compare_readings(history, live_origin, is_live, find_exposed)
            for columns in self.sent_readings.list_stopped_columns(history):
                packed[:, HAS_PROFILE_ROW, columns] = 0
        inputs = _unpack_pooling_inputs(packed)
        is_working = inputs.has_reading.any(axis=1) & inputs.has_profile
        labels = self._ledger.get_labels(self._index, quantity_index, origins)
        free_counts = (is_working & (labels <= 0)).sum(axis=1).tolist()
        for row, origin in enumerate(origins.tolist()):
            if self._ledger.is_withheld(origin):
                continue
            if free_counts[row] >= self._group_size:
                is_free = labels[row] <= 0  # an earlier row may have recorded this span
                added = is_free * self._form_pools(
                    inputs.has_reading[row], is_working[row] & is_free, mean_counts
                )
                span_s = LIVE_SPAN_S if origin == live_origin else PAST_SPAN_S
            elif not labels[row].any():
                added = self._predict_pools(
                    quantity_index, origin, inputs.has_profile[row], mean_counts
                )
                span_s = LIVE_SPAN_S
            else:
                continue
            if added.any():
                self._ledger.record_labels(
                    self._index, quantity_index, added, origin, span_s, live_origin
                )
                labels = self._ledger.get_labels(self._index, quantity_index, origins)
        if history and is_live:
            self.sent_readings.held_pools.restore_blocked_pools(
                live_origin, quantity_index, labels[0], packed[0]
            )
            inputs = _unpack_pooling_inputs(packed)
        live_weights, expectations = self._rules.compute_pooling(inputs, mean_counts, labels)
        features = packed[:, :ENCODER_FEATURE_COUNT].copy()
        if history and is_live:
            features[0], is_withheld = self.sent_readings.select_live_features(
                (live_origin, quantity_index),
                labels[0] * live_weights[0].any(axis=1),
                packed[0, RECENT_DIGEST_ROW].astype(np.int64),
                features[0],
                find_exposed,
            )
            live_weights[0, is_withheld] = 0
        elif history:
            live_weights[origins > self.sent_readings.sealed_time] = 0
        return ChunkInputs(features, live_weights, expectations)

    def _form_pools(
        self, has_reading: Booleans, is_free: Booleans, mean_counts: Floats
    ) -> Integers:
        """Detectors that fit no pool are free in every row, so each failure is computed once."""
        masks = has_reading & is_free, mean_counts < self._low_count, mean_counts >= self._low_count
        if (key := hash(tuple(mask.tobytes() for mask in masks))) in self._failed_keys:
            return np.zeros(len(is_free), np.int64)
        labels = self._rules.form_pools(has_reading, is_free, mean_counts)
        if not labels.any():
            if len(self._failed_keys) == MAX_FAILED_KEY_COUNT:
                self._failed_keys.clear()
            self._failed_keys.add(key)
        return labels

    def _predict_pools(
        self, quantity_index: int, origin: int, has_profile: Booleans, mean_counts: Floats
    ) -> Integers:
        """Return labels for a time at which the feed is down. Their pools send only expectations.

        They are those of the previous span if it has any, since those should work after the outage.
        """
        previous: Integers
        [previous] = self._ledger.get_labels(
            self._index, quantity_index, np.array([origin - LIVE_SPAN_S])
        )
        if previous.max() > BLOCKED_LABEL:
            return np.where(previous == BLOCKED_LABEL, 0, previous)
        return self._form_pools(np.ones((3, len(previous)), np.bool_), has_profile, mean_counts)
