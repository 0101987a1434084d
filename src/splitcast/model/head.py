"""The receiving half of the split network: own features and neighbor embeddings -> forecasts."""

from dataclasses import dataclass

import numpy as np

from splitcast.model import layers
from splitcast.model.arrays import Floats
from splitcast.model.config import ModelConfig
from splitcast.model.features import HEAD_FEATURE_COUNT
from splitcast.model.parameters import ParameterSpec, Tensors
from splitcast.model.road_graph import HEAD_COUNT, RoadGraph
from splitcast.protocol.messages import EMBEDDING_SIZE
from splitcast.region.manifest import HORIZONS_MIN


@dataclass(frozen=True, slots=True)
class HeadActivations:
    features: Floats
    presence: Floats
    slots: Floats
    own_attention: Floats
    slot_attention: Floats
    context: Floats
    mixed: Floats
    hidden: Floats


class Head:
    def __init__(self, graph: RoadGraph, config: ModelConfig) -> None:
        self._own_prior, self._slot_prior = graph.build_attention_priors()
        self._width = width = config.width
        self._channels = config.slot_channels
        self._slot_count = EMBEDDING_SIZE // config.slot_channels
        hidden_width, rank = config.hidden_width, config.attention_rank
        context_width = 2 * width + HEAD_COUNT * (config.slot_channels + 1)
        self.specs = {
            "input": ParameterSpec((width, HEAD_FEATURE_COUNT), HEAD_FEATURE_COUNT**-0.5),
            "mix": ParameterSpec((hidden_width, context_width), context_width**-0.5),
            "hidden": ParameterSpec((width, hidden_width), hidden_width**-0.5),
            "output": ParameterSpec((len(HORIZONS_MIN), width)),
            "detector_bias": ParameterSpec((width, 1, "detector")),
            "own_keys": ParameterSpec(("detector", rank), 0.3),
            "own_queries": ParameterSpec((HEAD_COUNT, rank, "detector")),
            "slot_queries": ParameterSpec((HEAD_COUNT, rank, "detector")),
            "slot_keys": ParameterSpec(("neighbor", self._slot_count, rank), 0.3),
        }

    def forward(
        self, weights: Tensors, features: Floats, embeddings: Floats, presence: Floats
    ) -> tuple[Floats, HeadActivations]:
        """features [F, B, D], embeddings [N, B, E], presence [N, B] -> corrections [3, B, D]."""
        _, row_count, detector_count = features.shape
        shape = (-1, row_count, detector_count)
        state = layers.apply_linear(weights["input"], features)  # [width, B, D]
        state += weights["detector_bias"]
        state = layers.apply_relu(state)

        # Each attention head averages its share of the channels over the site's own detectors.
        own_attention = layers.compute_attention(
            weights["own_keys"], weights["own_queries"], self._own_prior
        )  # [H, D, D]
        own_context = state.reshape(HEAD_COUNT, -1, detector_count) @ own_attention

        slots = self._unpack_slots(embeddings, presence)  # [(C + 1) * B, N * S]
        slot_attention = layers.compute_attention(
            _flatten_keys(weights["slot_keys"]), weights["slot_queries"], self._slot_prior
        )  # [H, N * S, D]
        slot_context = slots @ slot_attention

        context = np.concatenate([state, own_context.reshape(shape), slot_context.reshape(shape)])
        mixed = layers.apply_relu(layers.apply_linear(weights["mix"], context))
        hidden = layers.apply_linear(weights["hidden"], mixed)
        hidden += state
        hidden = layers.apply_relu(hidden)
        return layers.apply_linear(weights["output"], hidden), HeadActivations(
            features, presence, slots, own_attention, slot_attention, context, mixed, hidden
        )

    def backward(
        self, gradient: Floats, weights: Tensors, saved: HeadActivations, gradients: Tensors
    ) -> Floats:
        """Store the parameter gradients in gradients; return that of the embeddings [N, B, E]."""
        width = self._width
        head_shape = (HEAD_COUNT, -1, gradient.shape[2])
        gradients["output"][:], gradient = layers.backpropagate_linear(
            gradient, weights["output"], saved.hidden
        )
        state_gradient = layers.backpropagate_relu(gradient, saved.hidden)
        gradients["hidden"][:], gradient = layers.backpropagate_linear(
            state_gradient, weights["hidden"], saved.mixed
        )
        gradients["mix"][:], gradient = layers.backpropagate_linear(
            layers.backpropagate_relu(gradient, saved.mixed), weights["mix"], saved.context
        )

        slot_gradient = gradient[2 * width :].reshape(head_shape)
        _flatten_keys(gradients["slot_keys"])[:], gradients["slot_queries"][:] = (
            layers.backpropagate_attention(
                saved.slots.T @ slot_gradient,
                _flatten_keys(weights["slot_keys"]),
                weights["slot_queries"],
                saved.slot_attention,
            )
        )

        state = saved.context[:width]
        own_gradient = gradient[width : 2 * width].reshape(head_shape)
        gradients["own_keys"][:], gradients["own_queries"][:] = layers.backpropagate_attention(
            state.reshape(head_shape).mT @ own_gradient,
            weights["own_keys"],
            weights["own_queries"],
            saved.own_attention,
        )

        state_gradient += gradient[:width]
        state_gradient += (own_gradient @ saved.own_attention.mT).reshape(state.shape)
        state_gradient = layers.backpropagate_relu(state_gradient, state)
        gradients["detector_bias"][:] = np.ones((1, state.shape[1]), state.dtype) @ state_gradient
        gradients["input"][:] = layers.compute_weight_gradient(state_gradient, saved.features)
        slot_gradient = (slot_gradient @ saved.slot_attention.mT).sum(axis=0)
        return self._pack_slot_gradient(slot_gradient, saved.presence)

    def _unpack_slots(self, embeddings: Floats, presence: Floats) -> Floats:
        """Return [(C + 1) * B, N * S]. The extra channel tells a masked slot from a zero."""
        neighbor_count, row_count = presence.shape
        channels, slot_count = self._channels, self._slot_count
        slots = np.ones((channels + 1, row_count, neighbor_count, slot_count), embeddings.dtype)
        slots[:-1] = embeddings.reshape(-1, row_count, channels, slot_count).transpose(2, 1, 0, 3)
        slots *= presence.T[:, :, None]
        return slots.reshape((channels + 1) * row_count, -1)

    def _pack_slot_gradient(self, gradient: Floats, presence: Floats) -> Floats:
        row_count = presence.shape[1]
        gradient = gradient.reshape(self._channels + 1, row_count, -1, self._slot_count)[:-1]
        gradient = gradient.transpose(2, 1, 0, 3).reshape(-1, row_count, EMBEDDING_SIZE)
        gradient *= presence[:, :, None]
        return gradient


def _flatten_keys(keys: Floats) -> Floats:
    """View [N, S, rank] as [N * S, rank]."""
    return keys.reshape(-1, keys.shape[2])
