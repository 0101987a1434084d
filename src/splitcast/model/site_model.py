"""A site's trainable model: batches in, gradients for the neighbors out."""

from dataclasses import dataclass

import numpy as np
import orjson
import xxhash

from splitcast.errors import StorageError
from splitcast.history.arrays import Booleans, Floats, Integers
from splitcast.history.history import History
from splitcast.model.batches import Batch, BatchReader
from splitcast.model.config import ModelConfig
from splitcast.model.encoder import EncoderActivations
from splitcast.model.forecaster import Forecaster, LiveInputCache
from splitcast.model.neighbor_weights import NeighborWeights
from splitcast.model.network import Attention, Network, screen_embeddings
from splitcast.model.optimizer import Optimizer, ParameterGroup
from splitcast.model.parameters import ParameterLayout
from splitcast.model.state_migration import OLD_VERSIONS, upgrade_vector
from splitcast.model.update_budget import UpdateBudget
from splitcast.region.manifest import Manifest

STATE_VERSION = 3
HEAD, ENCODER, FUSION = range(3)  # parameter groups


@dataclass(frozen=True, slots=True, eq=False)
class EncodedBatch:
    """A stash entry: a batch's embeddings, and what training on it needs later."""

    embeddings: Floats  # [N, B, E]
    encoder_activations: EncoderActivations
    samples: Batch


@dataclass(frozen=True, slots=True, eq=False)
class TrainResult:
    loss: float  # mean absolute error in the readings' unit; 0 without labels
    gradients: Floats  # [N, B, E]


class SiteModel:
    """Deterministic: the same calls give the same weights. Used by one thread."""

    def __init__(self, manifest: Manifest, site_id: str, config: ModelConfig) -> None:
        self._config = config
        self._neighbor_ids = manifest.sites[site_id].neighbors
        seed = xxhash.xxh3_64_intdigest(f"{manifest.parameters.seed}:{site_id}".encode())
        self._network = network = Network(manifest, site_id, config)
        layout = network.layout
        vector = layout.create_initial_vector(np.random.default_rng(seed))
        groups = [
            ParameterGroup(layout.get_span(network.head.specs), config.weight_decay),
            ParameterGroup(layout.get_span(network.encoder.specs), config.split_weight_decay),
            ParameterGroup(layout.get_span(network.fusion.specs), config.split_weight_decay),
        ]
        self._optimizer = Optimizer(vector, groups, config)
        self._budget = UpdateBudget(len(groups), config)
        self._credited_data: tuple[History, int] | None = None
        self._weights = layout.create_views(vector)
        self._attention = network.compute_attention(self._weights)
        self._attention_gradient = Attention(*(np.zeros_like(item) for item in self._attention))
        self._gradient = np.zeros_like(vector)
        self._gradients = layout.create_views(self._gradient)
        self._axis_ids = np.frombuffer(orjson.dumps(layout.axis_ids), np.uint8)
        self._neighbor_weights = NeighborWeights(len(self._neighbor_ids), config)
        self._batches = BatchReader(seed, len(self._neighbor_ids), network.disclosure, config)
        self._live_inputs = LiveInputCache()
        self._forecaster: Forecaster | None = None

    def encode_batch(self, history: History, batch_step: int, origins: Integers) -> EncodedBatch:
        """Embed the samples at origins. Simulated feed faults do not affect the embeddings."""
        if self._credited_data != (history, history.version):
            self._credited_data = (history, history.version)
            self._budget.add_data(history.get_observed_days(), history.latest_timestamp or 0)
        samples = self._batches.read_batch(history, batch_step, origins)
        embeddings, activations = self._network.encoder.forward(
            self._weights, samples.encoder_features, samples.pooling
        )
        return EncodedBatch(embeddings, activations, samples)

    def train_batch(
        self,
        batch: EncodedBatch,
        neighbor_embeddings: Floats,
        neighbor_mask: Booleans,
        returned_gradients: list[tuple[EncodedBatch, Floats]],
    ) -> TrainResult:
        """Make one update: the encoder from returned_gradients, the rest from batch's MAE."""
        network, weights, samples = self._network, self._weights, batch.samples
        config, update_count = self._config, self._optimizer.update_count
        embeddings, mask = screen_embeddings(neighbor_embeddings, neighbor_mask)
        presence = (mask & samples.retained_neighbors) * self._neighbor_weights.values[:, None]
        if update_count % config.attention_interval == 0:
            self._attention = network.compute_attention(weights)
        prediction = network.forward(
            weights, self._attention, samples.features, embeddings, presence, samples.scales
        )
        errors = prediction.corrections - samples.targets
        gradient = np.copysign(samples.label_weights, errors)
        loss = float(np.vdot(gradient, errors)) * samples.loss_scale

        self._gradient.fill(0)
        context_gradient = network.backward(
            gradient, weights, prediction, self._gradients, self._attention_gradient
        )
        if (update_count + 1) % config.attention_interval == 0:
            network.backpropagate_attention(
                self._attention_gradient, weights, self._attention, self._gradients
            )
        gradients = network.fusion.backpropagate_embeddings(
            context_gradient, prediction.fusion_activations, samples.gradient_sources
        )
        has_labels = samples.loss_scale > 0
        self._neighbor_weights.record_rows(neighbor_mask & samples.labeled_rows, mask)
        self._update_weights(
            {
                HEAD: has_labels,
                ENCODER: self._backpropagate_returned(returned_gradients),
                FUSION: has_labels and bool(np.count_nonzero(presence)),
            }
        )
        return TrainResult(loss, gradients)

    def reset_neighbor(self, neighbor_id: str) -> None:
        """Treat neighbor_id as absent, then restore its weight while its new encoder trains."""
        self._neighbor_weights.values[self._neighbor_ids.index(neighbor_id)] = 0
        self._budget.add_updates((ENCODER, FUSION), self._config.neighbor_ramp_updates)
        self._forecaster = None

    def create_forecaster(self) -> Forecaster:
        """Return the same object until the serving weights change."""
        if self._forecaster is None:
            self._forecaster = Forecaster(
                self._network,
                self._optimizer.average,
                self._neighbor_weights.values,
                self._live_inputs,
            )
        return self._forecaster

    def get_state(self) -> dict[str, Floats]:
        """Return flat arrays for a checkpoint. The next update overwrites them."""
        return {
            **self._get_vectors(),
            "axis_ids": self._axis_ids,
            "neighbor_weights": self._neighbor_weights.values,
            "counters": np.array(
                [STATE_VERSION, self._optimizer.update_count, *self._budget.get_state()]
            ),
        }

    def load_state(self, state: dict[str, Floats]) -> None:
        """Copy state. Detectors and neighbors that it lacks keep their initial parameters."""
        version, update_count, *budget_state = state["counters"].tolist()
        if version not in (*OLD_VERSIONS, STATE_VERSION):
            raise StorageError(f"saved model has version {version:.0f}; expected {STATE_VERSION}")
        layout = self._network.layout
        saved_layout = ParameterLayout(layout.specs, orjson.loads(state["axis_ids"].tobytes()))
        for name, vector in self._get_vectors().items():
            source = state[name]
            if version != STATE_VERSION:
                source = upgrade_vector(source, version, saved_layout)
            layout.copy_matching(saved_layout, source, vector)
        saved = dict(zip(saved_layout.axis_ids["neighbor"], state["neighbor_weights"], strict=True))
        self._optimizer.resume(int(update_count))
        self._budget.load_state(budget_state)
        self._credited_data = None
        self._attention_gradient.clear_values()
        self._attention = self._network.compute_attention(self._weights)
        for index, neighbor_id in enumerate(self._neighbor_ids):
            if neighbor_id in saved:
                self._neighbor_weights.values[index] = saved[neighbor_id]
            else:
                self.reset_neighbor(neighbor_id)
        self._forecaster = None

    def _backpropagate_returned(self, returned: list[tuple[EncodedBatch, Floats]]) -> bool:
        """Limit each neighbor's norm in the gradients [N, B, E]; return whether any is nonzero."""
        limit = self._config.returned_gradient_limit
        has_gradient = False
        for stashed, gradient in returned:
            squared_norm = float(np.vdot(gradient, gradient))  # infinite on overflow
            if squared_norm > limit**2:
                gradient = gradient.clip(-limit, limit)  # so that the squares cannot overflow
                norms = np.sqrt((gradient * gradient).sum(axis=(1, 2), keepdims=True))
                gradient *= limit / np.maximum(norms, limit)
            self._network.encoder.backward(gradient, stashed.encoder_activations, self._gradients)
            has_gradient |= squared_norm > 0
        return has_gradient

    def _update_weights(self, has_gradient: dict[int, bool]) -> None:
        fractions = [
            self._budget.spend_update(group) if has_gradient[group] else 0.0
            for group in (HEAD, ENCODER, FUSION)
        ]
        # The head also learns to use neighbors that arrive after it has spent its own budget.
        fractions[HEAD] = max(fractions[HEAD], fractions[FUSION])
        if self._optimizer.apply_gradient(self._gradient, fractions):
            self._neighbor_weights.update_values()
            self._forecaster = None

    def _get_vectors(self) -> dict[str, Floats]:
        return {"weights": self._optimizer.weights, "serving_weights": self._optimizer.average}
