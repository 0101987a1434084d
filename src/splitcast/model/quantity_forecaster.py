"""Forecasts one quantity of one block, from an immutable copy of its serving weights."""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from splitcast.model import network
from splitcast.model.blend import BlendWeights, MemberForecasts
from splitcast.model.block_network import BlockInputs, BlockNetwork
from splitcast.model.correlations import build_pairs
from splitcast.model.network import Attention, Slots, Weights
from splitcast.schema.arrays import Floats
from splitcast.schema.quantities import Quantity

MAX_ROUNDED_COUNT = 10  # vehicles per label
_ALL_ALLOWED = np.ones((1, 1, 1), np.bool_)


class QuantityForecast(NamedTuple):
    """Each array is [detector, horizon]."""

    values: Floats
    lower: Floats  # the bounds of an 80% interval
    upper: Floats
    congestion: Floats | None  # its probability, if the quantity is speed
    members: MemberForecasts


class QuantityForecaster:
    def __init__(
        self,
        block: BlockNetwork,
        quantity: Quantity,
        weights: tuple[Weights, Weights],
        correlation_sums: Floats,
        blend: BlendWeights,
    ) -> None:
        """`weights` are those of the frozen and the online member."""
        self._block, self._quantity = block, quantity
        self._weights, self._correlation_sums, self._blend = weights, correlation_sums, blend
        self.cache_key = object()  # which, unlike this object, keeps no large array alive

    @cached_property
    def _attention(self) -> list[Attention]:
        pairs = build_pairs(self._block.closeness, self._correlation_sums.astype(np.float32))
        return [network.compute_attention(weights, pairs) for weights in self._weights]

    def get_forecast(self, live: BlockInputs, embeddings: Floats) -> QuantityForecast:
        """`embeddings` [1, S, C] is from `arrange_slots`."""
        kind, key = (self._quantity, bool(embeddings.any())), (self.cache_key, embeddings.tobytes())
        entry = live.results.get(kind)
        if entry is None or entry[0] != key:
            entry = live.results[kind] = key, self._compute_forecast(live, embeddings)
        forecast: QuantityForecast = entry[1]
        return forecast

    def _compute_forecast(self, live: BlockInputs, embeddings: Floats) -> QuantityForecast:
        inputs, blend = live.quantities[self._quantity], self._blend
        slots = Slots(network.mask_slots(embeddings, _ALL_ALLOWED)) if embeddings.any() else None
        (frozen, frozen_state), (online, online_state) = (
            network.forecast_values(weights, inputs.member_inputs, attention, slots)
            for weights, attention in zip(self._weights, self._attention, strict=True)
        )
        sides = network.forecast_sides(self._weights[0], frozen_state)
        outputs = np.hstack([frozen, online, sides])[0] * inputs.unit
        outputs[:2] += inputs.profile
        members, sides = outputs[:2], outputs[2:] * blend.get_interval_scales(live.is_congested)
        values = np.fmax(members[0] + blend.online_share * (members[1] - members[0]), 0)
        logits = congestion = None
        if self._quantity == "flow":
            # The absolute error of a count is lowest at its median, which is an integer.
            rows_per_bin = live.reader.grid.rows_per_bin
            counts = values * rows_per_bin
            np.divide(np.rint(counts), rows_per_bin, values, where=counts < MAX_ROUNDED_COUNT)
        elif self._quantity == "speed":
            states = zip(self._weights, (frozen_state, online_state), strict=True)
            logits = np.vstack([network.forecast_congestion(*item) for item in states])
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
