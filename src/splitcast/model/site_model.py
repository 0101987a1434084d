"""A site's trainable model: batches in, gradients for the neighbors out."""

import hashlib
from dataclasses import dataclass

import numpy as np
import orjson
import xxhash

from splitcast.errors import StorageError
from splitcast.model.arrays import Booleans, Floats, Integers
from splitcast.model.config import ModelConfig
from splitcast.model.encoder import EncoderActivations
from splitcast.model.features import build_inputs
from splitcast.model.forecaster import Forecaster, LiveInputCache
from splitcast.model.history import History
from splitcast.model.neighbor_weights import NeighborWeights
from splitcast.model.network import Network, screen_embeddings
from splitcast.model.optimizer import Optimizer, ParameterGroup
from splitcast.model.parameters import ParameterLayout
from splitcast.model.time_grid import HOUR_S
from splitcast.model.update_budget import UpdateBudget
from splitcast.region.manifest import Manifest

STATE_VERSION = 1
HEAD, ENCODER, FUSION = range(3)  # parameter groups
MAX_LATE_S = 900
MAX_OUTAGE_S = 8 * HOUR_S


@dataclass(frozen=True, slots=True, eq=False)
class EncodedBatch:
    """A stash entry: a batch's embeddings, and what training on it needs later."""

    embeddings: Floats  # [N, B, E]
    encoder_activations: EncoderActivations
    features: Floats  # [F, B, D] with the simulated feed faults
    targets: Floats  # [3, B, D] the correction that gives the label
    has_label: Booleans  # [3, B, D]
    unit: Floats  # [D] of a correction
    retained_neighbors: Booleans  # [N, B] false where dropout masks a neighbor


@dataclass(frozen=True, slots=True, eq=False)
class TrainResult:
    loss: float  # mean absolute error in the readings' unit; 0 without labels
    gradients: Floats  # [N, B, E]


class SiteModel:
    """Deterministic: the same calls give the same weights. Used by one thread."""

    def __init__(self, manifest: Manifest, site_id: str, config: ModelConfig) -> None:
        self._config = config
        self._neighbor_ids = manifest.sites[site_id].neighbors
        self._seed = xxhash.xxh3_64_intdigest(f"{manifest.parameters.seed}:{site_id}".encode())
        self._network = network = Network(manifest, site_id, config)
        layout = network.layout
        vector = layout.create_initial_vector(np.random.default_rng(self._seed))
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
        self._gradient = np.zeros_like(vector)
        self._gradients = layout.create_views(self._gradient)
        self._axis_ids = np.frombuffer(orjson.dumps(layout.axis_ids), np.uint8)
        self._neighbor_weights = NeighborWeights(len(self._neighbor_ids), config)
        self._live_inputs = LiveInputCache()
        self._forecaster: Forecaster | None = None

    def encode_batch(self, history: History, batch_step: int, origins: Integers) -> EncodedBatch:
        """Embed the samples at origins. Simulated feed faults do not affect the embeddings."""
        if self._credited_data != (history, history.version):
            self._credited_data = (history, history.version)
            self._budget.add_data(history.get_observed_days(), history.latest_timestamp or 0)
        row_count = len(origins)
        hidden_s, retained_neighbors = self._draw_faults(batch_step, row_count)
        # A faulty row is read twice: complete for the encoder, then with readings hidden.
        [faulty_rows] = hidden_s.nonzero()
        window = history.read_window(
            np.concatenate([origins, origins[faulty_rows]]),
            np.concatenate([np.zeros(row_count, np.int64), hidden_s[faulty_rows]]),
        )
        inputs = build_inputs(window)
        embeddings, activations = self._network.encoder.forward(
            self._weights, inputs.features[:, :row_count], inputs.activity[:, :row_count]
        )
        rows = np.arange(row_count)
        rows[faulty_rows] = np.arange(row_count, row_count + len(faulty_rows))
        targets = (window.labels[:, :row_count] - inputs.baseline.take(rows, 1)) / inputs.unit
        has_label = window.has_label[:, :row_count]
        features = inputs.features.take(rows, 1)
        return EncodedBatch(
            embeddings, activations, features, targets, has_label, inputs.unit, retained_neighbors
        )

    def train_batch(
        self,
        batch: EncodedBatch,
        neighbor_embeddings: Floats,
        neighbor_mask: Booleans,
        returned_gradients: list[tuple[EncodedBatch, Floats]],
    ) -> TrainResult:
        """Make one update: the encoder from returned_gradients, the rest from batch's loss.

        The loss is the absolute error of the local forecast plus that of the joint forecast.
        """
        network, weights = self._network, self._weights
        embeddings, mask = screen_embeddings(neighbor_embeddings, neighbor_mask)
        presence = (mask & batch.retained_neighbors) * self._neighbor_weights.values[:, None]
        if self._optimizer.update_count % self._config.attention_interval == 0:
            self._attention = network.compute_attention(weights)
        prediction = network.forward(weights, self._attention, batch.features, embeddings, presence)
        local_errors = prediction.local - batch.targets
        joint_errors = prediction.joint - batch.targets
        label_count = int(np.count_nonzero(batch.has_label))
        normalizer = float(batch.unit.sum()) * batch.targets[..., 0].size
        label_weights = batch.has_label * (batch.unit / normalizer)
        local_gradient = np.copysign(label_weights, local_errors)
        joint_gradient = np.copysign(label_weights, joint_errors)
        loss = float(np.vdot(joint_gradient, joint_errors)) * normalizer / max(label_count, 1)

        self._gradient.fill(0)
        joint_gradient *= self._config.joint_loss_weight
        gradients = network.backward(
            local_gradient, joint_gradient, weights, prediction, self._gradients
        )
        for stashed, gradient in returned_gradients:
            network.encoder.backward(
                self._clip_gradient(gradient), stashed.encoder_activations, self._gradients
            )
        self._neighbor_weights.record_rows(neighbor_mask & batch.has_label[0].any(axis=1), mask)
        self._update_weights(
            {
                HEAD: label_count > 0,
                ENCODER: any(np.count_nonzero(gradient) for _, gradient in returned_gradients),
                FUSION: bool(label_count and np.count_nonzero(presence)),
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
        if version != STATE_VERSION:
            raise StorageError(f"saved model has version {version:.0f}; expected {STATE_VERSION}")
        layout = self._network.layout
        saved_layout = ParameterLayout(layout.specs, orjson.loads(state["axis_ids"].tobytes()))
        for name, vector in self._get_vectors().items():
            layout.copy_matching(saved_layout, state[name], vector)
        saved = dict(zip(saved_layout.axis_ids["neighbor"], state["neighbor_weights"], strict=True))
        self._optimizer.resume(int(update_count))
        self._budget.load_state(budget_state)
        self._credited_data = None
        self._attention = self._network.compute_attention(self._weights)
        for index, neighbor_id in enumerate(self._neighbor_ids):
            if neighbor_id in saved:
                self._neighbor_weights.values[index] = saved[neighbor_id]
            else:
                self.reset_neighbor(neighbor_id)
        self._forecaster = None

    def _draw_faults(self, batch_step: int, row_count: int) -> tuple[Integers, Booleans]:
        """Return the seconds of own readings to hide [B] and the neighbors to retain [N, B]."""
        config = self._config
        digest = hashlib.shake_128(f"{self._seed}:{batch_step}".encode())
        byte_count = (2 + len(self._neighbor_ids)) * row_count
        draws = np.frombuffer(digest.digest(byte_count), np.uint8).reshape(-1, row_count) / 256
        is_late, is_outage = draws[0] < config.late_fraction, draws[0] >= 1 - config.outage_fraction
        hidden_s = draws[1] * (is_late * MAX_LATE_S + is_outage * MAX_OUTAGE_S)
        return hidden_s.astype(np.int64), draws[2:] >= config.neighbor_dropout

    def _update_weights(self, has_gradient: dict[int, bool]) -> None:
        fractions = [
            self._budget.spend_update(group) if has_gradient[group] else 0.0
            for group in (HEAD, ENCODER, FUSION)
        ]
        if self._optimizer.apply_gradient(self._gradient, fractions):
            self._neighbor_weights.update_values()
            self._forecaster = None

    def _get_vectors(self) -> dict[str, Floats]:
        return {"weights": self._optimizer.weights, "serving_weights": self._optimizer.average}

    def _clip_gradient(self, gradient: Floats) -> Floats:
        """Limit the norm of each neighbor's part of gradient [N, B, E]."""
        limit = self._config.returned_gradient_limit
        gradient = gradient.clip(-limit, limit)  # so that the squares cannot overflow
        norms = np.sqrt((gradient * gradient).sum(axis=(1, 2), keepdims=True))
        gradient *= limit / np.maximum(norms, limit)
        return gradient
