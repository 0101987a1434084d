"""A site's trainable model: batches in, gradients for the neighbors out."""

from dataclasses import astuple, dataclass

import numpy as np
import orjson
import xxhash

from splitcast.model.arrays import Booleans, Floats, Integers, replace_nan
from splitcast.model.config import ModelConfig
from splitcast.model.encoder import EncoderActivations
from splitcast.model.features import HeadInputs, build_encoder_inputs, build_head_inputs
from splitcast.model.forecaster import Forecaster, LiveInputCache
from splitcast.model.history import History
from splitcast.model.network import Network
from splitcast.model.optimizer import Optimizer
from splitcast.model.parameters import ParameterLayout
from splitcast.model.time_grid import HOUR_S
from splitcast.model.update_budget import UpdateBudget
from splitcast.region.manifest import Manifest

MAX_LATE_S = 900
MAX_OUTAGE_S = 8 * HOUR_S


@dataclass(frozen=True, slots=True, eq=False)
class EncodedBatch:
    """A stash entry: a batch's embeddings, and what training on it needs later."""

    embeddings: Floats  # [N, B, E]
    encoder_activations: EncoderActivations
    head_inputs: HeadInputs
    labels: Floats  # [3, B, D] NaN if unknown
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
        self._network = Network(manifest, site_id, config)
        layout = self._network.layout
        vector = layout.create_initial_vector(np.random.default_rng(self._seed))
        self._optimizer = Optimizer(vector, config)
        self._weights = layout.create_views(vector)
        self._gradient = np.zeros_like(vector)
        self._gradients = layout.create_views(self._gradient)
        self._budget = UpdateBudget()
        self._neighbor_weights = np.ones(len(self._neighbor_ids), np.float32)
        self._live_inputs = LiveInputCache()

    def encode_batch(self, history: History, batch_step: int, origins: Integers) -> EncodedBatch:
        """Embed the samples at origins. Simulated feed faults affect the head's inputs only."""
        config, bin_s = self._config, history.grid.bin_s
        self._budget.add_data(config, history.get_observed_days(), history.latest_timestamp or 0)
        generator = np.random.default_rng([self._seed, batch_step % 2**64])
        draws = generator.random((3 + len(self._neighbor_ids), len(origins)))
        is_late, is_outage = draws[0] < config.late_fraction, draws[0] > 1 - config.outage_fraction
        hidden_s = draws[1] * (is_late * MAX_LATE_S + is_outage * MAX_OUTAGE_S)
        hidden_bins = np.ceil(hidden_s / bin_s).astype(np.int64)
        retained = (draws[2] >= config.fallback_fraction) & (draws[3:] >= config.neighbor_dropout)

        window = history.read_window(origins, hidden_bins * bin_s)
        embeddings, activations = self._network.encoder.forward(
            self._weights, build_encoder_inputs(window)
        )
        head_inputs = build_head_inputs(window, hidden_bins)
        labels = history.get_training_labels(origins)
        return EncodedBatch(embeddings, activations, head_inputs, labels, retained)

    def train_batch(
        self,
        batch: EncodedBatch,
        neighbor_embeddings: Floats,
        neighbor_mask: Booleans,
        returned_gradients: list[tuple[EncodedBatch, Floats]],
    ) -> TrainResult:
        """Make one update: the head from batch's loss, the encoder from returned_gradients."""
        network, inputs = self._network, batch.head_inputs
        embeddings, mask = network.screen_embeddings(neighbor_embeddings, neighbor_mask)
        presence = (mask & batch.retained_neighbors) * self._neighbor_weights[:, None]
        corrections, activations = network.head.forward(
            self._weights, inputs.features, embeddings, presence
        )
        errors = inputs.baseline + inputs.unit * corrections - batch.labels  # [3, B, D]
        label_count = np.count_nonzero(np.isfinite(errors))
        loss = float(np.abs(replace_nan(errors)).sum() / max(label_count, 1))
        loss_gradient = np.sign(errors) * (inputs.unit / (inputs.unit.mean() * errors.size))

        self._gradient.fill(0)
        gradients = network.head.backward(
            loss_gradient, self._weights, activations, self._gradients
        )
        for stashed, gradient in returned_gradients:
            network.encoder.backward(
                self._clip_gradient(gradient), stashed.encoder_activations, self._gradients
            )
        self._optimizer.apply_gradient(self._gradient, self._budget.spend_update(self._config))
        ramp = mask.any(axis=1) / np.float32(self._config.neighbor_ramp_updates)
        np.minimum(self._neighbor_weights + ramp, 1, out=self._neighbor_weights)
        return TrainResult(loss, gradients)

    def reset_neighbor(self, neighbor_id: str) -> None:
        """Treat neighbor_id as absent, then restore its weight while its new encoder trains."""
        self._neighbor_weights[self._neighbor_ids.index(neighbor_id)] = 0

    def create_forecaster(self) -> Forecaster:
        return Forecaster(
            self._network, self._optimizer.average, self._neighbor_weights, self._live_inputs
        )

    def get_state(self) -> dict[str, Floats]:
        """Return flat arrays for a checkpoint. The next update overwrites them."""
        return {
            **self._get_vectors(),
            "axis_ids": np.frombuffer(orjson.dumps(self._network.layout.axis_ids), np.uint8),
            "neighbor_weights": self._neighbor_weights,
            "update_count": np.array([self._optimizer.update_count]),
            "update_budget": np.array(astuple(self._budget), np.float64),
        }

    def load_state(self, state: dict[str, Floats]) -> None:
        """Copy state. Detectors and neighbors that it lacks keep their initial parameters."""
        layout = self._network.layout
        saved_layout = ParameterLayout(layout.specs, orjson.loads(state["axis_ids"].tobytes()))
        for name, vector in self._get_vectors().items():
            layout.copy_matching(saved_layout, state[name], vector)
        saved = dict(zip(saved_layout.axis_ids["neighbor"], state["neighbor_weights"], strict=True))
        self._neighbor_weights[:] = [saved.get(neighbor, 0) for neighbor in self._neighbor_ids]
        self._optimizer.update_count = int(state["update_count"][0])
        self._budget = UpdateBudget(*state["update_budget"].tolist())

    def _get_vectors(self) -> dict[str, Floats]:
        optimizer = self._optimizer
        return {
            "weights": optimizer.weights,
            "serving_weights": optimizer.average,
            "momentum": optimizer.momentum,
            "variance": optimizer.variance,
        }

    def _clip_gradient(self, gradient: Floats) -> Floats:
        """Limit the norm of each neighbor's part of gradient [N, B, E]."""
        limit = self._config.returned_gradient_limit
        gradient = gradient.clip(-limit, limit)  # so that the squares cannot overflow
        norms = np.sqrt((gradient * gradient).sum(axis=(1, 2), keepdims=True))
        gradient *= limit / np.maximum(norms, limit)
        return gradient
