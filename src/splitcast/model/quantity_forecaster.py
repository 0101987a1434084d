"""Forecasts one quantity of one block, from an immutable copy of its serving weights."""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from splitcast.compiler.shared_functions import compile_function
from splitcast.model import network
from splitcast.model.blend import BlendWeights, MemberForecasts
from splitcast.model.block_network import BlockInputs, BlockNetwork
from splitcast.model.correlations import build_pairs
from splitcast.model.network import Attention, MemberInputs, Slots, Weights
from splitcast.model.parameters import MEMBERS, Tensors, select_member
from splitcast.schema.arrays import Floats
from splitcast.schema.quantities import Quantity

MAX_ROUNDED_COUNT = 10  # vehicles per label
# Between the two members, in units of about 15% of a detector's level. Beyond them, at one forecast
# or on average, the online member has diverged and is not served.
MAX_MEMBER_DISTANCE, MAX_MEAN_MEMBER_DISTANCE = 6.0, 1.5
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
    def tensors(self) -> Tensors:
        """Each member's attention, and its other weights, under the member's name."""
        pairs = build_pairs(self._block.closeness, self._correlation_sums.astype(np.float32))
        return {
            f"{member}.{name}": tensor
            for member, weights in zip(MEMBERS, self._weights, strict=True)
            for name, tensor in (
                *(x for x in weights.items() if not x[0].startswith(("own_", "slot_"))),
                *network.compute_attention(weights, pairs)._asdict().items(),
            )
            if tensor is not None
        }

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
        rounding_limit = MAX_ROUNDED_COUNT if self._quantity == "flow" else 0
        shares = blend.online_share, blend.congestion_share
        values, lower, upper, congestion, members, sides, logits = _run_members(
            embeddings,
            inputs.profile,
            inputs.unit,
            blend.get_interval_scales(live.is_congested),
            inputs.interval_factors,
            np.array([*shares, live.reader.grid.rows_per_bin, rounding_limit], np.float32),
            *inputs.member_inputs,
            **self.tensors,
        )
        is_speed = self._quantity == "speed"
        forecasts = MemberForecasts(
            live.origin,
            members,
            sides,
            live.is_congested,
            logits if is_speed else None,
            live.congested_speeds,
        )
        return QuantityForecast(values, lower, upper, congestion if is_speed else None, forecasts)


def _trace_members(
    embeddings: Floats,
    profile: Floats,
    unit: Floats,
    interval_scales: Floats,
    interval_factors: Floats,
    scalars: Floats,
    *member_inputs: Floats,
    **tensors: Floats,
) -> list[Floats]:
    """All quantities share it, with and without neighbors, since each variant costs a trace."""
    online_share, congestion_share, rows_per_bin, rounding_limit = scalars[:, None]
    slots = Slots(network.mask_slots(embeddings, _ALL_ALLOWED)) if embeddings.size else None
    deviations, logits = [], []
    for member in MEMBERS:
        weights = select_member(tensors, member)
        attention = Attention(weights["own"], weights["slots"], weights.get("matches"))
        inputs = MemberInputs(*member_inputs)
        deviation, state = network.forecast_values(weights, inputs, attention, slots)
        deviations.append(deviation)
        logits.append(network.forecast_congestion(weights, state))
        if member == "frozen":
            sides = network.forecast_sides(weights, state)[0] * unit * interval_scales
    members = np.concatenate(deviations, 1)[0] * unit + profile
    differences = members[1] - members[0]
    distances = np.fmin(np.abs(differences) / unit[0], MAX_MEMBER_DISTANCE)
    mean_distance = distances.sum(axis=1, keepdims=True).sum(axis=0, keepdims=True) / distances.size
    is_served = (distances < MAX_MEMBER_DISTANCE) & (mean_distance < MAX_MEAN_MEMBER_DISTANCE)
    values = np.fmax(members[0] + np.where(is_served, online_share * differences, 0), 0)
    # The absolute error of a count is lowest at its median, which is an integer.
    counts = values * rows_per_bin
    values = np.where(counts < rounding_limit, np.rint(counts) / rows_per_bin, values)
    blended = logits[0][0] + np.where(
        is_served, congestion_share * (logits[1][0] - logits[0][0]), 0
    )
    below, above = sides * interval_factors
    served = (
        values,
        np.maximum(values - below, 0),
        values + above,
        network.compute_probabilities(blended),
    )
    return [*(item.mT for item in served), members, sides, np.concatenate(logits, 0)]


_run_members = compile_function(_trace_members).run
