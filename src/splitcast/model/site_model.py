"""A site's trainable model: batches in, gradients for the neighbors out."""

from dataclasses import dataclass, replace

import msgspec
import numpy as np
import xxhash

from splitcast.errors import StorageError
from splitcast.history.arrays import Booleans, Floats
from splitcast.history.history import History
from splitcast.model import network
from splitcast.model.autodiff import Tape, compute_gradients, get_value
from splitcast.model.batches import Batch, BatchCache
from splitcast.model.blend import Blend
from splitcast.model.config import ModelConfig
from splitcast.model.correlations import CorrelationMeter, build_pairs
from splitcast.model.disagreement import DisagreementMeter
from splitcast.model.forecaster import Forecaster, LiveInputCache, Prediction
from splitcast.model.online_member import OnlineMember
from splitcast.model.optimizer import Optimizer
from splitcast.model.parameters import Tensors, select_member
from splitcast.model.split_network import (
    SplitNetwork,
    arrange_slots,
    pack_embeddings,
    unpack_live_channels,
)
from splitcast.model.trainable import STATE_VERSION, Description, TrainableWeights
from splitcast.model.update_budget import UpdateBudget
from splitcast.protocol.batch_schedule import CYCLE_LENGTH, get_cycle_count
from splitcast.region.manifest import Manifest

MEMBER, ENCODER = range(2)  # update budgets
UNDESCRIBED_STATE_VERSION = 3  # of a network that shares no tensor with this one


@dataclass(frozen=True, slots=True, eq=False)
class EncodedBatch:
    """A stash entry: a batch's embeddings, and what training on it needs later."""

    embeddings: Floats  # [neighbor, B, EMBEDDING_SIZE]
    samples: Batch
    is_first_use: bool
    live_channels: Floats  # on the tape of their computation
    encoder_weights: Tensors  # as watched by that tape


@dataclass(frozen=True, slots=True, eq=False)
class TrainResult:
    loss: float  # mean absolute error in the readings' unit; 0 without labels
    gradients: Floats  # [neighbor, B, EMBEDDING_SIZE]


class SiteModel:
    """Deterministic: the same calls give the same weights. Used by one thread."""

    def __init__(self, manifest: Manifest, site_id: str, config: ModelConfig) -> None:
        # A batch that is used several times counts once, in the rate, the average and correlations.
        self._cycle_count = get_cycle_count(manifest.parameters)
        config = replace(
            config,
            average_decay=config.average_decay ** (1 / self._cycle_count),
            average_interval=config.average_interval * self._cycle_count,
        )
        self._config = config
        seed = xxhash.xxh3_64_intdigest(f"{manifest.parameters.seed}:{site_id}".encode())
        self._network = site = SplitNetwork(manifest, site_id, config)
        self._trainable = trainable = TrainableWeights(site)
        self._description = np.frombuffer(msgspec.json.encode(trainable.description), np.uint8)
        self._optimizer = Optimizer(trainable.initial, trainable.spans, config, seed >> 32)
        self._gradient = np.zeros_like(trainable.initial)
        weights, self._gradients = map(
            trainable.layout.create_views, (self._optimizer.weights, self._gradient)
        )
        self._encoder_weights = {x: weights[x] for x in weights if x.startswith("encoder.")}
        self._member = OnlineMember(
            select_member(weights, "online"),
            select_member(self._gradients, "online"),
            site.road_pairs,
        )
        self._batches = BatchCache(site, seed, config)
        self._budget = UpdateBudget(2, config)
        self._empty_meter_sums = {
            "correlation_sums": site.empty_sums,
            "disagreement_sums": np.zeros((2, len(manifest.sites[site_id].neighbors)), np.float32),
        }
        self._load_meters(self._empty_meter_sums)
        self._blend = Blend()
        self._live_inputs = LiveInputCache(site)
        self._history: History | None = None
        self._credited_version = -1
        self._forecaster: Forecaster | None = None

    def encode_batch(self, history: History, batch_step: int, origin: int) -> EncodedBatch:
        """Embed the samples that `get_batch_origins` gives for batch_step and origin."""
        reader = self._live_inputs.get_reader(history)
        if self._history is not history:
            self._history, self._credited_version = history, -1
        samples = self._batches.get_batch(reader, batch_step, origin)
        weights = Tape().watch_tensors(self._encoder_weights)
        live = network.encode_groups(weights, samples.features, samples.pooling.live_weights)
        embeddings = pack_embeddings(get_value(live), samples.pooling.expectations)
        is_first_use = batch_step // CYCLE_LENGTH % self._cycle_count == 0
        return EncodedBatch(embeddings, samples, is_first_use, live, weights)

    def train_batch(
        self,
        batch: EncodedBatch,
        neighbor_embeddings: Floats,
        neighbor_mask: Booleans,
        returned_gradients: list[tuple[EncodedBatch, Floats]],
    ) -> TrainResult:
        """Make one update: the encoder from returned_gradients, the online member from batch."""
        # Only an update may change the state, because a step without one does not save it.
        if (history := self._history) and self._credited_version != history.version:
            self._credited_version = history.version
            self._budget.add_data(history.get_observed_days(), history.latest_timestamp or 0)
        self._gradient.fill(0)
        result = TrainResult(0.0, np.zeros_like(neighbor_embeddings))
        member_rate = encoder_rate = 0.0
        if batch.samples.has_labels:
            embeddings = arrange_slots(neighbor_embeddings, neighbor_mask)
            if batch.is_first_use:
                self._correlations.add_rows(*batch.samples.signals, embeddings)
                sent = batch.embeddings.swapaxes(0, 1)
                self._disagreements.add_rows(sent, embeddings.reshape(sent.shape))
            result = TrainResult(*self._member.backpropagate_labels(batch.samples, embeddings))
            member_rate = self._budget.spend_update(MEMBER, self._cycle_count)
        if self._backpropagate_returned(returned_gradients):
            encoder_rate = self._config.encoder_rate_factor * self._budget.spend_update(
                ENCODER, self._cycle_count
            )
        rates = encoder_rate, member_rate, self._config.detector_rate_factor * member_rate
        if self._optimizer.apply_gradient(self._gradient, rates):
            self._correlations.sum_rows()
            self._disagreements.sum_rows()
            if self._history:
                self._blend.score_forecasts(self._history)
            self._reset_serving_state()
        return result

    def observe_prediction(self, prediction: Prediction) -> None:
        """Keep one served forecast per bin until its labels can weigh the members."""
        members = prediction.members
        if members and self._history and members.origin % self._history.grid.bin_s == 0:
            self._blend.add_forecasts(members)

    def create_forecaster(self) -> Forecaster:
        """Return the same object until the serving weights change."""
        if self._forecaster is None:
            weights = self._trainable.layout.create_views(self._optimizer.average.copy())
            self._forecaster = Forecaster(
                self._network,
                weights,
                self._member.pairs,
                self._blend.get_weights(),
                self._disagreements.get_limits(),
                self._live_inputs,
            )
        return self._forecaster

    def get_state(self) -> dict[str, Floats]:
        """Return arrays for a checkpoint. The next update overwrites them."""
        counters = [STATE_VERSION, self._optimizer.update_count, *self._budget.get_state()]
        return {
            "description": self._description,
            "weights": self._optimizer.weights,
            "serving_weights": self._optimizer.average,
            "correlation_sums": self._correlations.sums,
            "disagreement_sums": self._disagreements.sums,
            "blend": self._blend.state,
            "counters": np.array(counters),
        }

    def load_state(self, state: dict[str, Floats]) -> None:
        """Copy state. If it started from other pretrained weights, training starts again."""
        version, update_count, *budget_state = state["counters"].tolist()
        if version == UNDESCRIBED_STATE_VERSION:
            self._reset_training()
            return
        if version != STATE_VERSION:
            raise StorageError(f"saved model has version {version:.0f}; expected {STATE_VERSION}")
        trainable = self._trainable
        saved = msgspec.json.decode(state["description"].tobytes(), type=Description)
        if saved.pretrained_digest != trainable.description.pretrained_digest:
            self._reset_training()
            return
        weights, average = (
            trainable.convert_vector(saved, state[name]) for name in ("weights", "serving_weights")
        )
        self._optimizer.resume(weights, average, int(update_count))
        self._budget.load_state(budget_state)
        self._credited_version = -1
        self._load_meters(state if saved == trainable.description else self._empty_meter_sums)
        self._blend.state[:] = state["blend"]
        self._reset_serving_state()

    def _load_meters(self, state: dict[str, Floats]) -> None:
        self._correlations = CorrelationMeter(state["correlation_sums"])
        self._disagreements = DisagreementMeter(state["disagreement_sums"])

    def _reset_training(self) -> None:
        initial = self._trainable.initial
        self._optimizer.resume(initial, initial, 0)
        self._budget, self._credited_version = UpdateBudget(2, self._config), -1
        self._load_meters(self._empty_meter_sums)
        self._blend = Blend()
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
            weights, has_gradient = stashed.encoder_weights, True
            results = compute_gradients(
                [(stashed.live_channels, unpack_live_channels(gradient))], [*weights.values()]
            )
            for name, result in zip(weights, results, strict=True):
                self._gradients[name] += result
        return has_gradient

    def _reset_serving_state(self) -> None:
        self._member.reset_attention(
            build_pairs(self._network.layout.closeness, self._correlations.sums)
        )
        self._forecaster = None
