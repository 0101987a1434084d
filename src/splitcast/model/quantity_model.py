"""The trained state of one quantity: its encoder, its online member, and one model per block."""

from collections.abc import Sequence

import msgspec
import numpy as np

from splitcast.compiler.executor import allocate_aligned
from splitcast.compiler.working_set import prefetch_section
from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.batches import Batch
from splitcast.model.block_model import BlockModel, SharedMember
from splitcast.model.block_schedule import BlockSchedule
from splitcast.model.config import ModelConfig
from splitcast.model.forecaster import ServingWeights
from splitcast.model.online_encoder import OnlineEncoder
from splitcast.model.online_member import Received
from splitcast.model.optimizer import Optimizer
from splitcast.model.parameters import Tensors, select_member
from splitcast.model.saved_state import (
    REPLACED_STATE_VERSIONS,
    STATE_VERSION,
    Description,
    SavedQuantity,
    describe_block,
)
from splitcast.model.split_network import SplitNetwork
from splitcast.model.trainable import SharedWeights
from splitcast.model.update_budget import UpdateBudget
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.quantities import Quantity

MEMBER, ENCODER = range(2)  # update budgets
# Each block that takes new serving weights is forecast again, so an update switches only this many.
SWITCHED_BLOCK_COUNT = 16


class EncodedBatch(msgspec.Struct, frozen=True, eq=False):
    """A stash entry: a batch's embeddings, and what training on it needs later."""

    embeddings: Floats  # [neighbor, B, EMBEDDING_SIZE]
    samples: Batch
    step: int


# A batch, the gradients of its embeddings, and optionally how many uses of it they stand for.
ReturnedGradient = tuple[EncodedBatch, Floats] | tuple[EncodedBatch, Floats, int]


class TrainResult(msgspec.Struct, frozen=True, eq=False):
    loss: float  # mean absolute error in the readings' unit; 0 without labels
    gradients: Floats  # [neighbor, B, EMBEDDING_SIZE]
    has_gradient: Booleans  # [neighbor] it was the turn of a block that attends to the neighbor
    trained_blocks: tuple[int, ...] = ()  # the ids of those that had labels


class QuantityModel:
    """An update changes the shared weights, and the terms of the blocks whose turn it is.

    New serving weights reach the blocks over several updates. Meanwhile the state has both versions
    of the shared ones, so every block is served from weights of the saved step.
    """

    _credited: tuple[object, int] | None  # the history and version that the budget has counted
    _serving: ServingWeights | None
    _switched_count: int  # of the first blocks, which have the newest serving weights
    _previous_average: Floats  # which the other blocks have

    def __init__(
        self,
        split_network: SplitNetwork,
        shared: SharedWeights,
        quantity: Quantity,
        config: ModelConfig,
        schedule: BlockSchedule,
        phase: int,
        previous: "QuantityModel | None" = None,
    ) -> None:
        """`phase` is that of the `Optimizer`. Call `load_state` next.

        The unchanged blocks of `previous` move to this model, and keep their state.
        """
        self.quantity = quantity
        self._network, self._shared = split_network, shared
        self._config, self._schedule = config, schedule
        self._use_count = schedule.use_count
        blocks = list(map(describe_block, split_network.blocks))
        description = Description(
            STATE_VERSION, shared.pretrained_digest, dict(shared.layout.shapes), blocks
        )
        self._description = np.frombuffer(msgspec.json.encode(description), np.uint8)
        self._optimizer = Optimizer(shared.initial, shared.spans, config, phase)
        self._gradient = allocate_aligned(len(shared.initial), np.float32)
        self._encoder: OnlineEncoder = OnlineEncoder(
            split_network, quantity, shared.layout, previous._encoder if previous else None
        )
        member = SharedMember(
            quantity,
            split_network.quantities.index(quantity),
            split_network.frozen_weights,
            shared,
            self._optimizer.weights,
            self._gradient,
            not schedule.has_long_windows,
        )
        # Each with whether it has the newest serving weights, until the first `load_state`.
        self._moved_blocks: dict[BlockModel, bool] = (
            {item: index < previous._switched_count for index, item in enumerate(previous.blocks)}
            if previous
            else {}
        )
        reusable = {item.block: item for item in self._moved_blocks}
        self.blocks: list[BlockModel] = [
            reusable.get(block) or BlockModel(block, member, config)
            for block in split_network.blocks
        ]
        for item in self.blocks:
            item.set_shared_member(member)
        self._active_blocks: set[int] = set()  # in the middle of their windows

    @property
    def has_trained(self) -> bool:
        return self._optimizer.update_count > 0

    def encode_batch(self, samples: Batch, step: int) -> EncodedBatch:
        embeddings = self._encoder.compute_embeddings(self._optimizer.weights, samples)
        return EncodedBatch(embeddings, samples, step)

    def train_batch(
        self,
        history: SiteHistory | History,
        batch: EncodedBatch,
        embeddings: Floats,
        mask: Booleans,
        returned_gradients: Sequence[ReturnedGradient],
    ) -> TrainResult:
        """Make one update. The labels of `batch` count only if it has this model's quantity."""
        # Only an update may change the state, because a step without one does not save it.
        credited = history, history.version
        # The days of a block that is still loading would later count as new ones.
        if self._credited != credited and all(block.is_loaded for block in history.blocks):
            self._credited = credited
            self._budget.add_data(history.get_observed_days(), history.latest_timestamp or 0)
        result = self._backpropagate_labels(batch, embeddings, mask)
        prefetch_section("optimize")
        member_rate, encoder_rate = 0.0, 0.0
        if result.trained_blocks:
            member_rate = self._budget.spend_update(MEMBER, self._use_count)
        for _ in range(self._backpropagate_returned(returned_gradients)):
            encoder_rate += self._budget.spend_update(ENCODER, self._use_count)
        turns = self._schedule.get_turns(batch.step)
        for turn in turns:
            rate = self._config.detector_rate_factor * turn.rate_factor * member_rate
            self.blocks[turn.block_index].apply_gradient(rate)
        continuing = {turn.block_index for turn in turns if not turn.is_last_step}
        for index in self._active_blocks - continuing:
            self.blocks[index].end_window()
        self._active_blocks = continuing
        rates = self._config.encoder_rate_factor * encoder_rate, member_rate
        is_due = self._optimizer.apply_gradient(self._gradient, rates)
        if is_due and self._switched_count == len(self.blocks):
            self._previous_average, self._switched_count = self._optimizer.average, 0
            self._optimizer.update_average(self._optimizer.update_count)
        if self._switched_count < len(self.blocks):
            self._switch_blocks(history)
        return result

    def get_serving_weights(self) -> ServingWeights:
        """Return the same object until the serving weights change."""
        if self._serving is None:
            self._serving = ServingWeights(
                self._shared.layout.create_views(self._optimizer.average),
                tuple(block.forecaster for block in self.blocks),
            )
        return self._serving

    def get_state(self) -> dict[str, Floats]:
        counters = [STATE_VERSION, self._optimizer.update_count, *self._budget.get_state()]
        state = {
            "description": self._description,
            "weights": self._optimizer.saved_weights,
            "serving_weights": self._optimizer.average,
            "counters": np.array(counters),
        }
        if self._switched_count < len(self.blocks):
            state["previous_serving_weights"] = self._previous_average
            state["switched_count"] = np.array([self._switched_count])
        for block in self.blocks:
            state.update(block.state)
        return state

    def load_state(self, state: dict[str, Floats]) -> bool:
        """Return False and start again if `state` is empty, or has other pretrained weights."""
        is_replaced = not state or state["counters"][0] in REPLACED_STATE_VERSIONS
        saved = None if is_replaced else SavedQuantity(state)
        if saved and saved.description.pretrained_digest != self._shared.pretrained_digest:
            saved = None
        self._budget = UpdateBudget(2, self._config)
        self._credited = self._serving = None
        if saved:
            saved.check_shapes(self._shared)
            state = dict(saved.state)
            _, update_count, *budget_state = state["counters"].tolist()
            self._optimizer.resume(state["weights"], state["serving_weights"], int(update_count))
            self._budget.load_state(budget_state)
        else:
            state = {}
            self._optimizer.resume(self._shared.initial, self._shared.initial, 0)
        self._previous_average = state.get("previous_serving_weights", self._optimizer.average)
        switched_count = state["switched_count"][0] if "switched_count" in state else np.inf
        self._switched_count = int(min(switched_count, len(self.blocks)))
        new, old = map(self._select_online, (self._optimizer.average, self._previous_average))
        for index, block in enumerate(self.blocks):
            is_switched = index < self._switched_count
            if self._moved_blocks.get(block) != is_switched:
                block.load_state(saved, new if is_switched else old)
        self._moved_blocks = {}
        return saved is not None

    def _select_online(self, vector: Floats) -> Tensors:
        return select_member(self._shared.layout.create_views(vector), "online")

    def _backpropagate_labels(
        self, batch: EncodedBatch, embeddings: Floats, mask: Booleans
    ) -> TrainResult:
        """Write the gradients of the shared weights, as a sum over the step's blocks."""
        gradients, has_gradient = (
            np.zeros(embeddings.shape, np.float32),
            np.zeros(len(embeddings), np.bool_),
        )
        error_sum, label_count = 0.0, 0
        block_ids: list[int] = []
        self._gradient.fill(0)
        is_labeled = batch.samples.quantity == self.quantity
        for turn in self._schedule.get_turns(batch.step) if is_labeled else ():
            index, blocks = turn.block_index, batch.samples.blocks
            neighbors = self._network.layout.neighbor_selections[index]
            has_gradient[neighbors] = True
            # A large site would otherwise keep two sets of batches in memory.
            is_dropped = turn.is_last_use and not self._schedule.has_long_windows
            samples = blocks.pop(index, None) if is_dropped else blocks.get(index)
            if samples is None or not samples.label_count:
                continue
            received = Received(embeddings[neighbors], mask[neighbors], gradients[neighbors])
            error_sum += self.blocks[index].backpropagate_labels(samples, received, turn)
            if not isinstance(neighbors, slice):  # which would have given a view
                gradients[neighbors] = received.gradient
            label_count += samples.label_count
            block_ids.append(self.blocks[index].block.block_id)
            self._active_blocks.add(index)
        return TrainResult(error_sum / max(label_count, 1), gradients, has_gradient, (*block_ids,))

    def _backpropagate_returned(self, returned: Sequence[ReturnedGradient]) -> int:
        """Limit each neighbor's norm. Return the highest use count of a nonzero gradient, or 0."""
        limit, highest_count = self._config.returned_gradient_limit, 0
        for stashed, gradient, *optional in returned:
            squared_norm = float(np.vdot(gradient, gradient))  # infinite on overflow
            if squared_norm == 0:
                continue
            if squared_norm > limit**2:
                gradient = gradient.clip(-limit, limit)  # so that the squares cannot overflow
                norms = np.sqrt((gradient * gradient).sum(axis=(1, 2), keepdims=True))
                gradient *= limit / np.maximum(norms, limit)
            use_count = min(optional[0], self._use_count) if optional else 1
            weighted = gradient * use_count if use_count > 1 else gradient
            self._encoder.add_gradients(
                self._optimizer.weights, self._gradient, stashed.samples, weighted
            )
            highest_count = max(highest_count, use_count)
        return highest_count

    def _switch_blocks(self, history: SiteHistory | History) -> None:
        start, weights = self._switched_count, self._select_online(self._optimizer.average)
        self._switched_count = min(start + SWITCHED_BLOCK_COUNT, len(self.blocks))
        for index in range(start, self._switched_count):
            block_history, update_count = history.blocks[index], self._optimizer.update_count
            self.blocks[index].update_serving_state(block_history, update_count, weights)
        self._serving = None
