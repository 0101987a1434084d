"""The trained state of one quantity: its encoder, its online member, and their measurements."""

import msgspec
import numpy as np

from splitcast.errors import StorageError
from splitcast.history.history import History
from splitcast.model.batches import Batch
from splitcast.model.blend import Blend
from splitcast.model.compiler.executor import Workspace
from splitcast.model.config import ModelConfig
from splitcast.model.correlations import CorrelationMeter, build_pairs
from splitcast.model.online_encoder import OnlineEncoder
from splitcast.model.online_member import OnlineMember
from splitcast.model.optimizer import Optimizer
from splitcast.model.parameters import select_member
from splitcast.model.quantity_forecaster import QuantityForecaster
from splitcast.model.split_network import SplitNetwork
from splitcast.model.trainable import STATE_VERSION, Description, TrainableWeights
from splitcast.model.update_budget import UpdateBudget
from splitcast.schema.array_updates import freeze_array
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.quantities import Quantity

MEMBER, ENCODER = range(2)  # update budgets
REPLACED_STATE_VERSIONS = (3, 4)  # of networks that share no tensor with this one


class EncodedBatch(msgspec.Struct, frozen=True, eq=False):
    """A stash entry: a batch's embeddings, and what training on it needs later."""

    embeddings: Floats  # [neighbor, B, EMBEDDING_SIZE]
    samples: Batch
    is_first_use: bool


class TrainResult(msgspec.Struct, frozen=True, eq=False):
    loss: float  # mean absolute error in the readings' unit; 0 without labels
    gradients: Floats  # [neighbor, B, EMBEDDING_SIZE]


class QuantityModel:
    blend: Blend
    _correlations: CorrelationMeter
    _credited: tuple[History, int] | None  # the version whose readings the budget has counted
    _forecaster: QuantityForecaster | None

    def __init__(
        self,
        split_network: SplitNetwork,
        trainable: TrainableWeights,
        quantity: Quantity,
        config: ModelConfig,
        cycle_count: int,
        phase: int,
        workspace: Workspace,
    ) -> None:
        """Each batch is used cycle_count times. `phase` is that of the `Optimizer`."""
        self.quantity = quantity
        self._network, self._trainable = split_network, trainable
        self._config, self._cycle_count = config, cycle_count
        self._description = np.frombuffer(msgspec.json.encode(trainable.description), np.uint8)
        self._optimizer = Optimizer(trainable.initial, trainable.spans, config, phase)
        self._gradient = np.zeros_like(trainable.initial)
        weights, self._gradients = map(
            trainable.layout.create_views, (self._optimizer.weights, self._gradient)
        )
        self._encoder = OnlineEncoder(split_network, quantity, weights, self._gradients, workspace)
        self._member = OnlineMember(
            select_member(weights, "online"),
            select_member(self._gradients, "online"),
            split_network.road_pairs,
            split_network.quantities.index(quantity),
            workspace,
        )
        self._reset_training()

    @property
    def has_trained(self) -> bool:
        return self._optimizer.update_count > 0

    def encode_batch(self, samples: Batch, is_first_use: bool) -> EncodedBatch:
        return EncodedBatch(self._encoder.compute_embeddings(samples), samples, is_first_use)

    def train_batch(
        self,
        history: History,
        labeled: tuple[EncodedBatch, Floats, Booleans] | None,
        returned_gradients: list[tuple[EncodedBatch, Floats]],
    ) -> TrainResult | None:
        """Make one update. `labeled` is a batch with the neighbors' embeddings and their mask."""
        # Only an update may change the state, because a step without one does not save it.
        if self._credited != (history, history.version):
            self._credited = history, history.version
            self._budget.add_data(history.get_observed_days(), history.latest_timestamp or 0)
        self._gradient.fill(0)
        result, member_rate, encoder_rate = None, 0.0, 0.0
        if labeled and labeled[0].samples.label_count:
            batch, embeddings, mask = labeled
            loss, gradients, slots = self._member.backpropagate_labels(
                batch.samples, embeddings, mask
            )
            if batch.is_first_use:
                self._correlations.add_rows(*batch.samples.signals, slots)
            result = TrainResult(loss, gradients)
            member_rate = self._budget.spend_update(MEMBER, self._cycle_count)
        if self._backpropagate_returned(returned_gradients):
            encoder_rate = self._config.encoder_rate_factor * self._budget.spend_update(
                ENCODER, self._cycle_count
            )
        rates = encoder_rate, member_rate, self._config.detector_rate_factor * member_rate
        if self._optimizer.apply_gradient(self._gradient, rates):
            self._optimizer.update_average(self._optimizer.update_count)
            self._correlations.sum_rows()
            self.blend.score_forecasts(history, self.quantity)
            self._reset_serving_state()
        return result

    def create_forecaster(self) -> QuantityForecaster:
        """Return the same object until the serving weights change."""
        if self._forecaster is None:
            weights = self._trainable.layout.create_views(self._optimizer.average)
            self._forecaster = QuantityForecaster(
                self._network, self.quantity, weights, self._member.pairs, self.blend.get_weights()
            )
        return self._forecaster

    def get_state(self) -> dict[str, Floats]:
        counters = [STATE_VERSION, self._optimizer.update_count, *self._budget.get_state()]
        return {
            "description": self._description,
            "weights": self._optimizer.saved_weights,
            "serving_weights": self._optimizer.average,
            "correlation_sums": self._correlation_sums,
            "blend": self.blend.state,
            "counters": np.array(counters),
        }

    def load_state(self, state: dict[str, Floats]) -> bool:
        """Return False and start again if `state` is empty, or has other pretrained weights."""
        if not state or state["counters"][0] in REPLACED_STATE_VERSIONS:
            self._reset_training()
            return False
        version, update_count, *budget_state = state["counters"].tolist()
        if version != STATE_VERSION:
            raise StorageError(f"saved model has version {version:.0f}; expected {STATE_VERSION}")
        trainable = self._trainable
        saved = msgspec.json.decode(state["description"].tobytes(), type=Description)
        if saved.pretrained_digest != trainable.description.pretrained_digest:
            self._reset_training()
            return False
        weights, average = (
            trainable.convert_vector(saved, state[name]) for name in ("weights", "serving_weights")
        )
        self._optimizer.resume(weights, average, int(update_count))
        self._budget.load_state(budget_state)
        self._credited = None
        has_same_layout = saved == trainable.description
        self._correlations = CorrelationMeter(
            state["correlation_sums"] if has_same_layout else self._network.empty_sums
        )
        self.blend.state[:] = state["blend"]
        self._reset_serving_state()
        return True

    def _reset_training(self) -> None:
        initial = self._trainable.initial
        self._optimizer.resume(initial, initial, 0)
        self._budget = UpdateBudget(2, self._config)
        self._credited = None
        self._correlations = CorrelationMeter(self._network.empty_sums)
        self.blend = Blend()
        self._reset_serving_state()

    def _backpropagate_returned(self, returned: list[tuple[EncodedBatch, Floats]]) -> bool:
        """Limit each neighbor's norm in the returned gradients; return whether any is nonzero."""
        limit, has_gradient = self._config.returned_gradient_limit, False
        for stashed, gradient in returned:
            squared_norm = float(np.vdot(gradient, gradient))  # infinite on overflow
            if squared_norm == 0:
                continue
            if squared_norm > limit**2:
                gradient = gradient.clip(-limit, limit)  # so that the squares cannot overflow
                norms = np.sqrt((gradient * gradient).sum(axis=(1, 2), keepdims=True))
                gradient *= limit / np.maximum(norms, limit)
            self._encoder.add_gradients(stashed.samples, gradient)
            has_gradient = True
        return has_gradient

    def _reset_serving_state(self) -> None:
        self._member.reset_attention(
            build_pairs(self._network.layout.closeness, self._correlations.sums)
        )
        self._correlation_sums = freeze_array(self._correlations.sums)
        self._forecaster = None
