"""Inference from an immutable copy of the serving weights."""

from dataclasses import dataclass

import numpy as np

from splitcast.history.arrays import Booleans, Floats
from splitcast.history.history import History
from splitcast.history.window import LiveWindow
from splitcast.model.features import Inputs, build_inputs
from splitcast.model.network import Network, screen_embeddings

MAX_ROUNDED_COUNT = 10  # vehicles per label


@dataclass(frozen=True, slots=True, eq=False)
class LiveEncoding:
    embeddings: Floats  # [N, E]
    inputs: Inputs
    live: LiveWindow
    history: History
    origin: int


class LiveInputCache:
    """The newest live inputs, which outlast many forecasters."""

    def __init__(self) -> None:
        self._entry: tuple[LiveWindow, Inputs] | None = None

    def get_inputs(self, live: LiveWindow) -> Inputs:
        entry = self._entry  # read once, because another thread may replace it
        if entry is None or entry[0] is not live:
            entry = self._entry = live, build_inputs(live.window)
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
        live, encoding = history.read_live_window(origin), self._encoding
        if encoding is None or encoding.live is not live:
            inputs = self._cache.get_inputs(live)
            pooling = self._network.disclosure.compute_pooling(inputs)
            embeddings, _ = self._network.encoder.forward(self._weights, inputs.features, pooling)
            encoding = self._encoding = LiveEncoding(
                embeddings[:, 0], inputs, live, history, origin
            )
        return encoding

    def predict(
        self, encoding: LiveEncoding, neighbor_embeddings: Floats, neighbor_mask: Booleans
    ) -> Floats:
        """Return the forecasts [D, 3], given neighbor_embeddings [N, E] and neighbor_mask [N]."""
        key = (encoding, neighbor_embeddings.tobytes(), neighbor_mask.tobytes())
        entry = self._last_prediction
        if entry is None or entry[0] != key:
            forecasts = self._compute_forecasts(encoding, neighbor_embeddings, neighbor_mask)
            entry = self._last_prediction = key, forecasts
        return entry[1].copy()

    def _compute_forecasts(
        self, encoding: LiveEncoding, neighbor_embeddings: Floats, neighbor_mask: Booleans
    ) -> Floats:
        inputs, live = encoding.inputs, encoding.live
        embeddings, mask = screen_embeddings(neighbor_embeddings[:, None], neighbor_mask[:, None])
        prediction = self._network.forward(
            self._weights,
            self._attention,
            inputs.features,
            embeddings,
            mask * self._neighbor_weights,
        )
        forecasts = np.fmax(inputs.baseline + inputs.unit * prediction.corrections, 0)[:, 0]
        if self._network.is_count:
            # The absolute error of a count is lowest at its median, which is an integer.
            rows_per_bin = live.window.grid.rows_per_bin
            counts = forecasts * rows_per_bin
            np.divide(np.rint(counts), rows_per_bin, forecasts, where=counts < MAX_ROUNDED_COUNT)
        return encoding.history.adjust_forecasts(encoding.origin, forecasts.T)
