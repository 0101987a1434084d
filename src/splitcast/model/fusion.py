"""The receiving half of the split network: neighbor embeddings -> offsets for the head."""

from dataclasses import dataclass

import numpy as np

from splitcast.history.arrays import Floats
from splitcast.model import layers
from splitcast.model.config import ModelConfig
from splitcast.model.parameters import ParameterSpec, Tensors
from splitcast.protocol.messages import EMBEDDING_SIZE
from splitcast.region.manifest import HORIZONS_MIN


@dataclass(frozen=True, slots=True)
class FusionActivations:
    presence: Floats
    slots: Floats
    attention: Floats
    context: Floats
    gate: Floats  # [B, 1] 0 without any neighbor
    scales: Floats | None


class Fusion:
    def __init__(self, prior: Floats, config: ModelConfig) -> None:
        self._prior = prior
        self._channels = config.slot_channels
        self._slot_count = EMBEDDING_SIZE // config.slot_channels
        head_count, rank = len(self._prior), config.attention_rank
        context_width = head_count * (config.slot_channels + 1)
        # Both matrices start at 0, so a neighbor that arrives late does not disturb a trained head.
        self.specs = {
            "fusion_offsets": ParameterSpec(
                (config.hidden_width + config.final_width, context_width)
            ),
            "fusion_output": ParameterSpec((len(HORIZONS_MIN), config.final_width)),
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
        embeddings: Floats,
        presence: Floats,
        scales: Floats | None,
    ) -> tuple[Floats, FusionActivations]:
        """embeddings [N, B, E], presence [N, B] -> the head's offsets, 0 without any neighbor."""
        slots = self._unpack_slots(embeddings, presence)  # [(C + 1) * B, N * S]
        context = (slots @ attention).reshape(-1, presence.shape[1], attention.shape[2])
        self._rescale_context(context, scales)  # [H * (C + 1), B, D]
        gate = presence.max(axis=0, initial=0)[:, None]
        return layers.apply_linear(weights["fusion_offsets"], context), FusionActivations(
            presence, slots, attention, context, gate, scales
        )

    def backward(
        self, gradient: Floats, weights: Tensors, saved: FusionActivations, gradients: Tensors
    ) -> tuple[Floats, Floats]:
        """Store the parameter gradient; return those of the attention and of its output."""
        gradients["fusion_offsets"][:], gradient = layers.backpropagate_linear(
            gradient, weights["fusion_offsets"], saved.context
        )
        self._rescale_context(gradient, saved.scales)
        gradient = gradient.reshape(len(self._prior), -1, gradient.shape[2])  # [H, (C + 1) * B, D]
        return saved.slots.T @ gradient, gradient

    def backpropagate_attention(
        self, gradient: Floats, weights: Tensors, attention: Floats, gradients: Tensors
    ) -> None:
        _flatten_keys(gradients["slot_keys"])[:], gradients["slot_queries"][:] = (
            layers.backpropagate_attention(
                gradient, _flatten_keys(weights["slot_keys"]), weights["slot_queries"], attention
            )
        )

    def backpropagate_embeddings(
        self, gradient: Floats, saved: FusionActivations, sources: Floats
    ) -> Floats:
        """gradient [H, (C + 1) * B, D] -> [N, B, E], from the detectors in sources [B, D] only."""
        row_count, detector_count = sources.shape
        gradient = gradient.reshape(len(gradient), -1, *sources.shape)[:, :-1] * sources
        gradient = gradient.reshape(len(gradient), -1, detector_count) @ saved.attention.mT
        gradient = gradient.sum(axis=0).reshape(self._channels, row_count, -1, self._slot_count)
        gradient = gradient.transpose(2, 1, 0, 3).reshape(-1, row_count, EMBEDDING_SIZE)
        embedding_gradient: Floats = gradient * saved.presence[:, :, None]
        return embedding_gradient

    def _rescale_context(self, context: Floats, scales: Floats | None) -> None:
        """Multiply the value channels of context [H * (C + 1), B, D] by scales [B, D] in place."""
        if scales is not None:
            values = context.reshape(len(self._prior), -1, *scales.shape)[:, :-1]
            values *= scales

    def _unpack_slots(self, embeddings: Floats, presence: Floats) -> Floats:
        """Return [(C + 1) * B, N * S]. The extra channel is 0 for a masked or empty slot."""
        neighbor_count, row_count = presence.shape
        channels, slot_count = self._channels, self._slot_count
        slots = np.empty((channels + 1, row_count, neighbor_count, slot_count), embeddings.dtype)
        slots[:-1] = embeddings.reshape(-1, row_count, channels, slot_count).transpose(2, 1, 0, 3)
        slots[-1] = np.logical_or(slots[0], slots[-2])
        slots *= presence.T[:, :, None]
        return slots.reshape((channels + 1) * row_count, -1)


def _flatten_keys(keys: Floats) -> Floats:
    """View [N, S, rank] as [N * S, rank]."""
    return keys.reshape(-1, keys.shape[2])
