"""Embeds and forecasts one quantity, from an immutable copy of its serving weights."""

from typing import NamedTuple

import numpy as np

from splitcast.model import network
from splitcast.model.blend import BlendWeights, MemberForecasts
from splitcast.model.live_inputs import LiveInputs
from splitcast.model.network import Pairs, Slots, Weights
from splitcast.model.parameters import select_member
from splitcast.model.split_network import SplitNetwork
from splitcast.schema.arrays import Floats
from splitcast.schema.quantities import Quantity

MAX_ROUNDED_COUNT = 10  # vehicles per label
CACHED_FORECAST_COUNT = 2  # with and without neighbors
_ALL_ALLOWED = np.ones((1, 1, 1), np.bool_)


class QuantityForecast(NamedTuple):
    """Each array is [detector, horizon]."""

    values: Floats
    lower: Floats  # the bounds of an 80% interval
    upper: Floats
    congestion: Floats | None  # its probability, if the quantity is speed
    members: MemberForecasts


class QuantityForecaster:
    """Usable from any thread. It keeps its last results when only the other quantity's change."""

    def __init__(
        self,
        split_network: SplitNetwork,
        quantity: Quantity,
        weights: Weights,
        pairs: Pairs,
        blend: BlendWeights,
    ) -> None:
        self._network, self._quantity = split_network, quantity
        self._weights, self._blend = weights, blend
        self._members = [
            (member, network.compute_attention(member, pairs))
            for member in (split_network.frozen_weights, select_member(weights, "online"))
        ]
        self._forecasts: list[tuple[object, QuantityForecast]] = []

    def encode_live(self, live: LiveInputs) -> Floats:
        """Return [neighbor, 1, EMBEDDING_SIZE]."""
        inputs = live.quantities[self._quantity]
        live_weights, expectations = inputs.pooling
        channels = network.encode_groups(self._weights, inputs.features, live_weights)
        return self._network.pack_embeddings(channels, expectations, self._quantity)

    def get_forecast(self, live: LiveInputs, embeddings: Floats) -> QuantityForecast:
        """`embeddings` [1, S, C] is from `arrange_slots`."""
        key, entries = (live, embeddings.tobytes()), self._forecasts
        forecast = next((item for item_key, item in entries if item_key == key), None)
        if forecast is None:
            forecast = self._compute_forecast(live, embeddings)
            self._forecasts = [(key, forecast), *entries][:CACHED_FORECAST_COUNT]
        return forecast

    def _compute_forecast(self, live: LiveInputs, embeddings: Floats) -> QuantityForecast:
        inputs, blend = live.quantities[self._quantity], self._blend
        slots = Slots(network.mask_slots(embeddings, _ALL_ALLOWED)) if embeddings.any() else None
        (frozen, frozen_state), (online, online_state) = (
            network.forecast_values(weights, inputs.member_inputs, attention, slots)
            for weights, attention in self._members
        )
        sides = network.forecast_sides(self._network.frozen_weights, frozen_state)
        outputs = _join_blocks(np.hstack([frozen, online, sides])) * inputs.unit
        outputs[:2] += inputs.profile
        columns = self._network.layout.columns
        outputs = outputs.take(columns, axis=-1)
        members, sides = outputs[:2], outputs[2:] * blend.get_interval_scales(live.is_congested)
        values = np.fmax(members[0] + blend.online_share * (members[1] - members[0]), 0)
        logits = congestion = None
        if self._quantity == "flow":
            # The absolute error of a count is lowest at its median, which is an integer.
            rows_per_bin = live.reader.grid.rows_per_bin
            counts = values * rows_per_bin
            np.divide(np.rint(counts), rows_per_bin, values, where=counts < MAX_ROUNDED_COUNT)
        elif self._quantity == "speed":
            states = zip(self._members, (frozen_state, online_state), strict=True)
            by_member = [network.forecast_congestion(weights, x) for (weights, _), x in states]
            logits = _join_blocks(np.stack(by_member, 1)).take(columns, axis=-1)
            blended = logits[0] + blend.congestion_share * (logits[1] - logits[0])
            congestion = network.compute_probabilities(blended.T)
        values = np.ascontiguousarray(values.T)
        below, above = sides * inputs.interval_factors
        return QuantityForecast(
            values,
            np.maximum(values - below.T, 0),
            values + above.T,
            congestion,
            MemberForecasts(
                live.origin, members, sides, live.is_congested, logits, live.congested_speeds
            ),
        )


def _join_blocks(values: Floats) -> Floats:
    """[P, F, 3, D] of one row -> [F, 3, P * D]"""
    return values.transpose(1, 2, 0, 3).reshape(*values.shape[1:3], -1)
