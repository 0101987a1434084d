"""Inference from an immutable copy of the serving weights."""

from dataclasses import dataclass

import numpy as np

from splitcast.model.arrays import Booleans, Floats
from splitcast.model.features import (
    EncoderInputs,
    HeadInputs,
    build_encoder_inputs,
    build_head_inputs,
)
from splitcast.model.history import History
from splitcast.model.network import Network


@dataclass(frozen=True, slots=True, eq=False)
class LiveEncoding:
    embeddings: Floats  # [N, E]
    head_inputs: HeadInputs


class LiveInputCache:
    """The newest live inputs. Readings change once an interval, and weights at every step."""

    def __init__(self) -> None:
        self._entry: tuple[object, EncoderInputs, HeadInputs] | None = None

    def get_inputs(
        self, history: History, origin: int, hidden_s: int
    ) -> tuple[EncoderInputs, HeadInputs]:
        key = (history, history.version, origin, hidden_s)
        entry = self._entry  # read once, because another thread may replace it
        if entry is None or entry[0] != key:
            hidden_bins = np.array([-(-hidden_s // history.grid.bin_s)])
            window = history.read_window(np.array([origin]), hidden_bins * history.grid.bin_s)
            entry = (key, build_encoder_inputs(window), build_head_inputs(window, hidden_bins))
            self._entry = entry
        return entry[1:]


class Forecaster:
    """Usable from any thread."""

    def __init__(
        self, network: Network, weights: Floats, neighbor_weights: Floats, cache: LiveInputCache
    ) -> None:
        self._network = network
        self._weights = network.layout.create_views(weights.copy())
        self._neighbor_weights = neighbor_weights[:, None].copy()
        self._cache = cache

    def encode_live(self, history: History, origin: int, hidden_s: int = 0) -> LiveEncoding:
        """Encode the readings before origin. The own forecast ignores the last hidden_s of them."""
        encoder_inputs, head_inputs = self._cache.get_inputs(history, origin, hidden_s)
        embeddings, _ = self._network.encoder.forward(self._weights, encoder_inputs)
        return LiveEncoding(embeddings[:, 0], head_inputs)

    def predict(
        self, encoding: LiveEncoding, neighbor_embeddings: Floats, neighbor_mask: Booleans
    ) -> Floats:
        """Return the forecasts [D, 3], given neighbor_embeddings [N, E] and neighbor_mask [N]."""
        inputs = encoding.head_inputs
        embeddings, mask = self._network.screen_embeddings(
            neighbor_embeddings[:, None], neighbor_mask[:, None]
        )
        corrections, _ = self._network.head.forward(
            self._weights, inputs.features, embeddings, mask * self._neighbor_weights
        )
        forecasts: Floats = np.fmax(inputs.baseline + inputs.unit * corrections, 0)
        return forecasts[:, 0].T.copy()
