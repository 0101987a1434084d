"""A site's live embeddings and its served forecast, joined from those of its blocks.

A block's forecast is cached with its live inputs, and is computed again only if its serving weights
or the slots that it attends to have changed.
"""

from collections import defaultdict
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model import network
from splitcast.model.block_forecast import Prediction, predict_block
from splitcast.model.block_network import BlockInputs
from splitcast.model.edge_layout import SLOT_COUNT
from splitcast.model.encoder_inputs import ChunkInputs
from splitcast.model.live_inputs import (
    LiveInputCache,
    LiveInputs,
    join_blocks,
    list_changed_indexes,
)
from splitcast.model.network import CHANNEL_COUNT, LIVE_CHANNEL_COUNT, Weights
from splitcast.model.quantity_forecaster import MAX_ROUNDED_COUNT, QuantityForecaster
from splitcast.model.shared_shift import is_shift_shared
from splitcast.model.split_network import SplitNetwork, arrange_slots
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.forecast import PROVISIONAL_FLAG
from splitcast.schema.quantities import Quantity

__all__ = ["Forecaster", "LiveEncoding", "Prediction", "ServingWeights"]


@dataclass(frozen=True, slots=True, eq=False)
class ServingWeights:
    """Of one quantity. Immutable."""

    encoder: Weights
    blocks: tuple[QuantityForecaster, ...]


@dataclass(frozen=True, slots=True, eq=False)
class LiveEncoding:
    embeddings: Floats  # [neighbor, quantity, EMBEDDING_SIZE]
    live: LiveInputs

    @property
    def origin(self) -> int:
        """An earlier one than the requested one, if that is not complete yet."""
        return self.live.origin

    @property
    def latest_reading(self) -> int | None:
        return self.live.latest_reading

    @property
    def is_complete(self) -> bool:
        return self.live.is_complete

    @property
    def lacks_loaded_block(self) -> bool:
        """Whether a block has no forecast only because it has not had its turn."""
        pairs = zip(self.live.blocks, self.live.history.blocks, strict=True)
        return any(inputs is None and block.is_loaded for inputs, block in pairs)

    @property
    def typical(self) -> Floats | None:
        return self.live.typical


class _Received:
    """One embedding per neighbor, as the slots of each quantity."""

    def __init__(self, encoding: LiveEncoding, embeddings: Floats, mask: Booleans) -> None:
        self._sent, self.has_neighbors = encoding.embeddings, bool(mask.any())
        self._embeddings, self._mask = embeddings, mask
        self._quantities = encoding.live.site.quantities[: embeddings.shape[1]]
        self._slots: dict[Quantity, Floats] = {}

    def get_slots(self, quantity: Quantity) -> Floats:
        if quantity not in self._slots:
            row = self._quantities.index(quantity)
            embeddings = self._embeddings[:, row, None]
            self._slots[quantity] = arrange_slots(embeddings, self._mask[:, None], row)
        return self._slots[quantity]

    def find_changed_neighbors(self, previous: "_Received") -> Booleans:
        is_different = (self._embeddings != previous._embeddings).any(axis=(1, 2))
        is_changed: Booleans = (self._mask != previous._mask) | (self._mask & is_different)
        return is_changed

    @cached_property
    def shifted_quantities(self) -> set[Quantity]:
        """Those in which the neighbors' traffic has moved like the site's."""
        return {
            quantity
            for row, quantity in enumerate(self._quantities[: self._sent.shape[1]])
            if is_shift_shared(
                arrange_slots(self._sent[:, row, None], np.True_, row), self.get_slots(quantity)
            )
        }


class _CachedPrediction(NamedTuple):
    key: object
    received: _Received
    inputs: tuple[BlockInputs | None, ...]
    blocks: list[Prediction | None]
    joined: Prediction  # without the corrections
    prediction: Prediction


class Forecaster:
    """Serves one version of the weights. Used by one thread, since it shares its caches."""

    def __init__(
        self, site: SplitNetwork, parts: dict[Quantity, ServingWeights], cache: LiveInputCache
    ) -> None:
        self.parts = parts
        self._network, self._cache = site, cache
        self._encoding: LiveEncoding | None = None
        self._channels: dict[tuple[Quantity, int], tuple[ChunkInputs, Floats]] = {}  # by chunk
        self._predictions: dict[bool, _CachedPrediction] = {}  # with and without neighbors

    def encode_live(
        self, history: SiteHistory | History, origin: int, block_limit: int | None = None
    ) -> LiveEncoding:
        """Encode the readings before origin, as far as `LiveInputCache.get_inputs` refreshes."""
        live = self._cache.get_inputs(history, origin, block_limit)
        if not live.is_complete and block_limit:
            self._predict_ahead(live, origin)
        return self.encode_inputs(live)

    def encode_unsent(self, history: SiteHistory | History, origin: int) -> LiveEncoding:
        """Like `encode_live`, for an evaluation of readings that are not those of the site."""
        return self.encode_inputs(self._cache.get_inputs(history, origin, None, is_sent=False))

    def encode_inputs(self, live: LiveInputs) -> LiveEncoding:
        """`live` is that of an earlier encoding, which may have had other weights."""
        encoding = self._encoding
        if encoding is None or encoding.live is not live:
            rows = [self._encode_chunks(*item) for item in live.chunks.items()]
            encoding = self._encoding = LiveEncoding(np.concatenate(rows, 1), live)
        return encoding

    def prepare_origin(self, encoding: LiveEncoding, origin: int, block_limit: int) -> None:
        """Forecast up to block_limit more blocks at the next origin, before it is served."""
        if self._cache.prepare_origin(encoding.live.history, origin, block_limit):
            self._predict_ahead(encoding.live, origin)

    def prepare_first_block(self, history: SiteHistory | History, origin: int) -> bool:
        """Do one more block's share of the first forecast. Return False if none was left.

        It pools no readings, so it may precede `SiteModel.withhold_unrecorded_pools`.
        """
        has_prepared = self._cache.prepare_origin(history, origin, 1)
        for index, block in enumerate(self._network.blocks):
            for quantity in inputs.quantities if (inputs := block.live_inputs.get(origin)) else ():
                _ = self.parts[quantity].blocks[index].tensors  # they are cached
        return has_prepared

    def predict(
        self, encoding: LiveEncoding, neighbor_embeddings: Floats, neighbor_mask: Booleans
    ) -> Prediction:
        """The embeddings are [neighbor, LIVE_ROW_COUNT, EMBEDDING_SIZE]; the mask [neighbor]."""
        key = (encoding, neighbor_embeddings[neighbor_mask].tobytes(), neighbor_mask.tobytes())
        cached = self._predictions.get(has_neighbors := bool(neighbor_mask.any()))
        if cached and cached.key == key:
            return cached.prediction
        received = _Received(encoding, neighbor_embeddings, neighbor_mask)
        all_inputs = encoding.live.blocks
        blocks = self._list_valid_predictions(all_inputs, received)
        for index, inputs in enumerate(all_inputs):
            if inputs and blocks[index] is None:
                blocks[index] = self._get_block_prediction(index, inputs, received)
        joined = self._join_blocks(blocks, cached)
        prediction = _apply_corrections(joined, encoding.live)
        entry = _CachedPrediction(key, received, all_inputs, blocks, joined, prediction)
        self._predictions[has_neighbors] = entry
        return prediction

    def _encode_chunks(self, quantity: Quantity, chunks: list[ChunkInputs | None]) -> Floats:
        """Return [neighbor, 1, EMBEDDING_SIZE]."""
        weights, groups = self.parts[quantity].encoder, list[Floats]()
        for index, inputs in enumerate(chunks):
            entry = self._channels.get((quantity, index))
            if inputs and (entry is None or entry[0] is not inputs):
                live = network.encode_groups(weights, inputs.features, inputs.live_weights)
                entry = inputs, np.concatenate([live, inputs.expectations], 1)
                self._channels[quantity, index] = entry
            shape = 1, CHANNEL_COUNT, len(self._network.layout.chunks[index].groups)
            groups.append(entry[1] if inputs and entry else np.zeros(shape, np.float32))
        slots = self._network.select_slots(groups, np.zeros((1, CHANNEL_COUNT, 1), np.float32))
        live, expectations = slots[:, :LIVE_CHANNEL_COUNT], slots[:, LIVE_CHANNEL_COUNT:]
        return self._network.pack_embeddings(live, expectations, quantity)

    def _predict_ahead(self, live: LiveInputs, origin: int) -> None:
        """Fill the caches of the blocks at `origin`, with the neighbors' last embeddings."""
        for index, block in enumerate(self._network.blocks if origin != live.origin else ()):
            if (inputs := block.live_inputs.get(origin)) and not inputs.results:
                for cached in self._predictions.values():
                    self._get_block_prediction(index, inputs, cached.received)

    def _list_valid_predictions(
        self, all_inputs: tuple[BlockInputs | None, ...], received: _Received
    ) -> list[Prediction | None]:
        """Return the blocks' last predictions where it is cheap to tell that they still hold."""
        cached = self._predictions.get(received.has_neighbors)
        if cached is None or len(all_inputs) == 1:
            return [None] * len(all_inputs)
        changed = set(np.flatnonzero(received.find_changed_neighbors(cached.received)).tolist())
        return [
            prediction
            if inputs
            and inputs is previous
            and not inputs.unexplained_quantities
            and (not changed or changed.isdisjoint(neighbors.tolist()))
            else None
            for inputs, previous, prediction, neighbors in zip(
                all_inputs,
                cached.inputs,
                cached.blocks,
                self._network.layout.block_neighbors,
                strict=True,
            )
        ]

    def _get_block_prediction(
        self, index: int, live: BlockInputs, received: _Received
    ) -> Prediction:
        neighbors = self._network.layout.block_neighbors[index]
        parts = {name: self.parts[name].blocks[index] for name in live.quantities}
        slots = {
            name: received.get_slots(name)
            .reshape(-1, SLOT_COUNT, CHANNEL_COUNT)
            .take(neighbors, axis=0)
            .reshape(1, -1, CHANNEL_COUNT)
            for name in live.quantities
        }
        is_shared = bool(live.unexplained_quantities) and not (
            live.unexplained_quantities.isdisjoint(received.shifted_quantities)
        )
        key = is_shared, [(parts[name].cache_key, slots[name].tobytes()) for name in parts]
        entry = live.results.get(received.has_neighbors)
        if entry is None or entry[0] != key:
            block_id = self._network.blocks[index].block_id
            entry = key, predict_block(block_id, live, parts, slots, is_shared)
            live.results[received.has_neighbors] = entry
        prediction: Prediction = entry[1]
        return prediction

    def _join_blocks(
        self, blocks: list[Prediction | None], cached: _CachedPrediction | None
    ) -> Prediction:
        """A field of `cached` is reused, apart from the blocks that differ."""
        if len(blocks) == 1 and blocks[0]:
            return blocks[0]
        changed_indexes = list_changed_indexes(cached.blocks, blocks) if cached else []
        previous = cached.joined if cached else None
        if previous and not changed_indexes:
            return previous
        if cached and all(_has_same_flags(cached.blocks[x], blocks[x]) for x in changed_indexes):
            flags = cached.joined.detector_flags
        else:
            flags = self._join_flags(blocks)

        def join_field(name: str) -> Floats:
            joined = getattr(previous, name, None)
            return join_blocks(self._network, blocks, name, joined, changed_indexes)

        present = list(filter(None, blocks))
        has_speed = any(item.speed is not None for item in present)
        has_closure = any(item.closed is not None for item in present)
        return Prediction(
            join_field("values"),
            join_field("lower"),
            join_field("upper"),
            join_field("speed") if has_speed else None,
            flags,
            join_field("congestion") if has_speed else None,
            {key: members for item in present for key, members in item.members.items()},
            join_field("closed") if has_closure else None,
        )

    def _join_flags(self, blocks: list[Prediction | None]) -> dict[str, list[str]]:
        flags: defaultdict[str, list[str]] = defaultdict(list)
        for block, prediction in zip(self._network.blocks, blocks, strict=True):
            if prediction is None:
                flags["warming_up"] += block.layout.detector_ids
                continue
            for flag, detector_ids in prediction.detector_flags.items():
                flags[flag] += detector_ids
        return dict(flags)


def _has_same_flags(first: Prediction | None, second: Prediction | None) -> bool:
    return bool(first and second and first.detector_flags == second.detector_flags)


def _apply_corrections(prediction: Prediction, live: LiveInputs) -> Prediction:
    """Move the values within their intervals, which stay until the blocks are refreshed."""
    if live.joined_corrections is None:
        return prediction
    (rows, corrections), target = live.joined_corrections, live.site.quantities[0]
    exact, lower, upper = (
        item.take(rows, axis=0) for item in (prediction.values, prediction.lower, prediction.upper)
    )
    moved = exact + corrections[0]
    if target == "flow":
        rows_per_bin = live.history.grid.rows_per_bin
        counts = moved * rows_per_bin
        np.divide(np.rint(counts), rows_per_bin, moved, where=counts < MAX_ROUNDED_COUNT)
    values = prediction.values.copy()
    values[rows] = np.where(corrections[0] == 0, exact, moved.clip(lower, upper))
    speed = values if target == "speed" else prediction.speed
    if target != "speed" and speed is not None:
        speed = speed.copy()
        speed[rows] = np.maximum(speed.take(rows, axis=0) + corrections[1], 0)
    flags = prediction.detector_flags | {PROVISIONAL_FLAG: live.provisional_ids}
    return replace(prediction, values=values, speed=speed, detector_flags=flags)
