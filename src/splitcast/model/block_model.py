"""The trained state of one quantity on one block: its terms, correlations and blend."""

from typing import NamedTuple

import numpy as np

from splitcast.history.history import History
from splitcast.model.batches import BlockBatch
from splitcast.model.blend import Blend
from splitcast.model.block_network import BlockNetwork
from splitcast.model.block_schedule import BlockTurn
from splitcast.model.config import ModelConfig
from splitcast.model.correlations import CorrelationMeter, build_pairs
from splitcast.model.network import Weights
from splitcast.model.online_member import OnlineMember, Received, Vectors
from splitcast.model.optimizer import Optimizer
from splitcast.model.quantity_forecaster import QuantityForecaster
from splitcast.model.saved_state import BlockState, SavedQuantity, get_block_prefix
from splitcast.model.trainable import SharedWeights, build_term_layout, create_initial_terms
from splitcast.schema.array_updates import freeze_array
from splitcast.schema.arrays import Floats
from splitcast.schema.quantities import Quantity

# The correlations are a block's largest saved array. After the first changes of the serving
# weights they move slowly, and are replaced only at one change in CORRELATION_PERIOD.
EARLY_AVERAGE_COUNT, CORRELATION_PERIOD = 16, 4
# For a live site of many blocks, whose disk writes they would dominate. It is a quarter of the time
# over which the correlations decay.
LARGE_SITE_CORRELATION_PERIOD = 16


class SharedMember(NamedTuple):
    """What the blocks of one quantity have in common."""

    quantity: Quantity
    quantity_index: int
    frozen_weights: Weights
    trainable: SharedWeights
    weights: Floats  # the shared optimizer's vector
    gradient: Floats
    is_large_site: bool  # a block rests for most of the time


class BlockModel:
    """`forecaster` and `state` are replaced, never changed, when the weights change."""

    forecaster: QuantityForecaster
    state: dict[str, Floats]

    def __init__(self, block: BlockNetwork, shared: SharedMember, config: ModelConfig) -> None:
        self.block, self._shared, self._config = block, shared, config
        self._width = shared.trainable.width
        self._layout = build_term_layout(
            self._width, len(block.layout.detector_ids), len(block.layout.slots)
        )
        self._initial = create_initial_terms(self._layout, block.layout)
        self._optimizer = Optimizer(self._initial, [slice(None)], config)
        self._gradient = np.zeros_like(self._initial)
        self._names = [get_block_prefix(block.block_id) + name for name in BlockState._fields]
        self._member = OnlineMember(shared.trainable.layout, self._layout, shared.quantity_index)
        self.blend = Blend()

    def set_shared_member(self, shared: SharedMember) -> None:
        self._shared = shared
        self._member.reset_attention()

    def load_state(self, saved: SavedQuantity | None, serving_weights: Weights) -> None:
        """`serving_weights` are the shared ones of the online member."""
        self.blend = Blend()
        sums = self.block.create_sums().astype(np.float16)
        state = BlockState(self._initial, self._initial, sums, self.blend.state)
        if saved:
            state = saved.get_block_state(self.block, state, self._width)
        self._optimizer.resume(state.weights, state.serving_weights, 0)
        self.blend.state[:] = state.blend
        self._correlations: CorrelationMeter | None = None  # until the block trains
        self._replace_sums(state.correlation_sums)
        self._replace_forecaster(serving_weights)

    def backpropagate_labels(self, batch: BlockBatch, received: Received, turn: BlockTurn) -> float:
        """Add the gradients of the weights and of the embeddings. Return the errors' sum."""
        shared = self._shared
        if self._member.pairs is None:
            sums = self._saved_sums.astype(np.float32)
            self._member.pairs = build_pairs(self.block.closeness, sums)
        vectors = Vectors(shared.weights, self._optimizer.weights, shared.gradient, self._gradient)
        error_sum, slots = self._member.backpropagate_labels(
            vectors, batch, received, turn.is_last_step
        )
        if turn.is_first_use:
            if self._correlations is None:
                self._correlations = CorrelationMeter(self._saved_sums.astype(np.float32))
            self._correlations.add_rows(*batch.signals, slots)
        return error_sum

    def apply_gradient(self, rate_fraction: float) -> None:
        self._optimizer.apply_gradient(self._gradient, [rate_fraction])
        self._gradient.fill(0)
        self.state = self.state | {self._names[0]: self._optimizer.saved_weights}

    def end_window(self) -> None:
        """Release the memory that only training needs."""
        if self._correlations:
            self._correlations.sum_rows()
        if self._shared.is_large_site:
            self._member.reset_attention()

    def update_serving_state(
        self, history: History, update_count: int, serving_weights: Weights
    ) -> None:
        """`update_count` and `serving_weights` are those of the shared weights."""
        self._optimizer.update_average(update_count)
        self.blend.score_forecasts(history, self._shared.quantity)
        count = update_count // self._config.average_interval
        if self._correlations:
            self._correlations.sum_rows()
            is_large = self._shared.is_large_site
            period = LARGE_SITE_CORRELATION_PERIOD if is_large else CORRELATION_PERIOD
            if count < EARLY_AVERAGE_COUNT or (count + self.block.block_id) % period == 0:
                self._replace_sums(self._correlations.sums)
        self._replace_forecaster(serving_weights)

    def _replace_sums(self, sums: Floats) -> None:
        self._saved_sums = freeze_array(sums.astype(np.float16, copy=False))
        self._member.reset_attention()

    def _replace_forecaster(self, serving_weights: Weights) -> None:
        optimizer, shared = self._optimizer, self._shared
        online = {**serving_weights, **self._layout.create_views(optimizer.average)}
        self.forecaster = QuantityForecaster(
            self.block,
            shared.quantity,
            (shared.frozen_weights, online),
            self._saved_sums,
            self.blend.get_weights(),
        )
        blend = freeze_array(self.blend.state)
        state = BlockState(optimizer.saved_weights, optimizer.average, self._saved_sums, blend)
        self.state = dict(zip(self._names, state, strict=True))
