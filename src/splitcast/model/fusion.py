"""The receiving half of the split network: neighbor embeddings -> a correction to the forecast."""

from dataclasses import dataclass

import numpy as np

from splitcast.model import layers
from splitcast.model.arrays import Floats
from splitcast.model.config import ModelConfig
from splitcast.model.features import FEATURE_COUNT
from splitcast.model.parameters import ParameterSpec, Tensors
from splitcast.protocol.messages import EMBEDDING_SIZE
from splitcast.region.manifest import HORIZONS_MIN


@dataclass(frozen=True, slots=True)
class FusionActivations:
    presence: Floats
    slots: Floats
    attention: Floats
    context: Floats
    hidden: Floats
    gate: Floats


class Fusion:
    def __init__(self, prior: Floats, config: ModelConfig) -> None:
        self._prior = prior
        self._state_width = config.width
        self._channels = config.slot_channels
        self._slot_count = EMBEDDING_SIZE // config.slot_channels
        head_count, rank = len(self._prior), config.attention_rank
        context_width = config.width + head_count * (config.slot_channels + 1) + FEATURE_COUNT
        self.specs = {
            "fusion_hidden": ParameterSpec(
                (config.fusion_width, context_width), context_width**-0.5
            ),
            "fusion_output": ParameterSpec((len(HORIZONS_MIN), config.fusion_width)),
            "slot_queries": ParameterSpec((head_count, rank, "detector")),
            "slot_keys": ParameterSpec(("neighbor", self._slot_count, rank), 0.5),
        }

    def compute_attention(self, weights: Tensors) -> Floats:
        """Return [H, N * S, D], which does not depend on the readings."""
        keys = _flatten_keys(weights["slot_keys"])
        return layers.compute_attention(keys, weights["slot_queries"], self._prior)

    def forward(
        self,
        weights: Tensors,
        attention: Floats,
        features: Floats,
        state: Floats,
        embeddings: Floats,
        presence: Floats,
    ) -> tuple[Floats, FusionActivations]:
        """state [width, B, D], embeddings [N, B, E], presence [N, B] -> corrections [3, B, D]."""
        slots = self._unpack_slots(embeddings, presence)  # [(C + 1) * B, N * S]
        slot_context = (slots @ attention).reshape(-1, *state.shape[1:])  # [H * (C + 1), B, D]
        context = np.concatenate([state, slot_context, features])
        hidden = layers.apply_relu(layers.apply_linear(weights["fusion_hidden"], context))
        gate = presence.max(axis=0, initial=0)[:, None]  # [B, 1] 0 without any neighbor
        corrections = layers.apply_linear(weights["fusion_output"], hidden) * gate
        return corrections, FusionActivations(presence, slots, attention, context, hidden, gate)

    def backward(
        self, gradient: Floats, weights: Tensors, saved: FusionActivations, gradients: Tensors
    ) -> tuple[Floats, Floats]:
        """Store the parameter gradients; return those of state and of the embeddings."""
        gradients["fusion_output"][:], gradient = layers.backpropagate_linear(
            gradient * saved.gate, weights["fusion_output"], saved.hidden
        )
        gradient = layers.backpropagate_relu(gradient, saved.hidden)
        gradients["fusion_hidden"][:] = layers.compute_weight_gradient(gradient, saved.context)
        gradient = layers.apply_linear(weights["fusion_hidden"][:, :-FEATURE_COUNT].T, gradient)
        state_gradient, gradient = gradient[: self._state_width], gradient[self._state_width :]
        gradient = gradient.reshape(len(self._prior), -1, gradient.shape[2])  # [H, (C + 1) * B, D]
        _flatten_keys(gradients["slot_keys"])[:], gradients["slot_queries"][:] = (
            layers.backpropagate_attention(
                saved.slots.T @ gradient,
                _flatten_keys(weights["slot_keys"]),
                weights["slot_queries"],
                saved.attention,
            )
        )
        slot_gradient = (gradient @ saved.attention.mT).sum(axis=0)
        return state_gradient, self._pack_slot_gradient(slot_gradient, saved.presence)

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
