"""Inference from an immutable copy of the serving weights."""

from dataclasses import dataclass

import numpy as np

from splitcast.model.arrays import Booleans, Floats
from splitcast.model.features import Inputs, build_inputs
from splitcast.model.history import History
from splitcast.model.network import Network, screen_embeddings


@dataclass(frozen=True, slots=True, eq=False)
class LiveEncoding:
    embeddings: Floats  # [N, E]
    inputs: Inputs


class LiveInputCache:
    """The newest live inputs, which outlast many forecasters."""

    def __init__(self) -> None:
        self._entry: tuple[object, Inputs] | None = None

    def get_inputs(self, history: History, origin: int) -> Inputs:
        key = (history, history.version, origin)
        entry = self._entry  # read once, because another thread may replace it
        if entry is None or entry[0] != key:
            entry = self._entry = key, build_inputs(history.read_window(np.array([origin])))
        return entry[1]


class Forecaster:
    """Usable from any thread. Each method caches its last result, as most steps repeat it."""

    def __init__(
        self, network: Network, weights: Floats, neighbor_weights: Floats, cache: LiveInputCache
    ) -> None:
        self._network = network
        self._weights = network.layout.create_views(weights.copy())
        self._attention = network.compute_attention(self._weights)
        self._neighbor_weights = neighbor_weights[:, None].copy()
        self._cache = cache
        self._encoding: LiveEncoding | None = None
        self._last_prediction: tuple[object, Floats] | None = None

    def encode_live(self, history: History, origin: int) -> LiveEncoding:
        """Encode the readings before origin."""
        inputs, encoding = self._cache.get_inputs(history, origin), self._encoding
        if encoding is None or encoding.inputs is not inputs:
            embeddings, _ = self._network.encoder.forward(
                self._weights, inputs.features, inputs.activity
            )
            encoding = self._encoding = LiveEncoding(embeddings[:, 0], inputs)
        return encoding

    def predict(
        self, encoding: LiveEncoding, neighbor_embeddings: Floats, neighbor_mask: Booleans
    ) -> Floats:
        """Return the forecasts [D, 3], given neighbor_embeddings [N, E] and neighbor_mask [N]."""
        key = (encoding, neighbor_embeddings.tobytes(), neighbor_mask.tobytes())
        entry = self._last_prediction
        if entry is None or entry[0] != key:
            forecasts = self._compute_forecasts(encoding.inputs, neighbor_embeddings, neighbor_mask)
            entry = self._last_prediction = key, forecasts
        return entry[1].copy()

    def _compute_forecasts(
        self, inputs: Inputs, neighbor_embeddings: Floats, neighbor_mask: Booleans
    ) -> Floats:
        embeddings, mask = screen_embeddings(neighbor_embeddings[:, None], neighbor_mask[:, None])
        prediction = self._network.forward(
            self._weights,
            self._attention,
            inputs.features,
            embeddings,
            mask * self._neighbor_weights,
        )
        forecasts: Floats = np.fmax(inputs.baseline + inputs.unit * prediction.joint, 0)
        return forecasts[:, 0].T
