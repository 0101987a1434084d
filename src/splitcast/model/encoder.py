"""The sending half of the split network: own readings -> one embedding per neighbor.

Only the gradients that neighbors return train it.
"""

from dataclasses import dataclass

import numpy as np

from splitcast.model import layers
from splitcast.model.arrays import Floats
from splitcast.model.config import ModelConfig
from splitcast.model.features import ENCODER_FEATURE_COUNT
from splitcast.model.parameters import ParameterSpec, Tensors
from splitcast.model.road_graph import RoadGraph
from splitcast.protocol.messages import EMBEDDING_SIZE

EMBEDDING_LIMIT = 2.0  # each detector's value saturates here, so one outlier cannot dominate a slot


@dataclass(frozen=True, slots=True)
class EncoderActivations:
    """What the backward pass needs when a gradient returns, several updates later."""

    features: Floats
    hidden: Floats  # [encoder_width, B, D]
    group_weights: Floats  # [B, G] 1 / active detectors, or 0 if they are too few
    output_weight: Floats  # a copy from the time of the forward pass
    slope: Floats  # [C, B, D] of the saturation; 0 for an inactive detector


class Encoder:
    def __init__(self, graph: RoadGraph, config: ModelConfig) -> None:
        self._membership = graph.build_group_membership()  # [D, G]
        self._slot_pooling = graph.build_slot_pooling()  # [G, N * S]
        self._group_size = config.group_size
        self._channels = config.slot_channels
        self._slot_count = EMBEDDING_SIZE // config.slot_channels
        self._neighbor_count = self._slot_pooling.shape[1] // self._slot_count
        self.specs = {
            "encoder_input": ParameterSpec(
                (config.encoder_width, ENCODER_FEATURE_COUNT), ENCODER_FEATURE_COUNT**-0.5
            ),
            "encoder_output": ParameterSpec((config.slot_channels, config.encoder_width)),
        }

    def forward(
        self, weights: Tensors, features: Floats, activity: Floats
    ) -> tuple[Floats, EncoderActivations]:
        """Return the embeddings [N, B, E]. Untrained, they are the pooled profile deviations."""
        active = activity[0]
        row_count = len(active)
        features = features[:ENCODER_FEATURE_COUNT].copy()
        hidden = layers.apply_relu(layers.apply_linear(weights["encoder_input"], features))
        values = layers.apply_linear(weights["encoder_output"], hidden)  # [C, B, D]
        values = np.tanh((values + features[: self._channels]) / EMBEDDING_LIMIT) * active
        slope = active - values * values
        values *= EMBEDDING_LIMIT
        # A group sends zeros unless group_size members are active, and as many have a reading in
        # each newest bin that any has. Otherwise its changes would be those of a single detector.
        counts = activity @ self._membership  # [3, B, G]
        is_pooled = ((counts == 0) | (counts >= self._group_size)).all(axis=0)
        group_weights = is_pooled / np.maximum(counts[0], 1)
        slots = (values @ self._membership * group_weights) @ self._slot_pooling  # [C, B, N * S]
        slots = slots.reshape(self._channels, row_count, self._neighbor_count, self._slot_count)
        embeddings = slots.transpose(2, 1, 0, 3).reshape(-1, row_count, EMBEDDING_SIZE)
        output_weight = weights["encoder_output"].copy()
        return embeddings, EncoderActivations(features, hidden, group_weights, output_weight, slope)

    def backward(self, gradient: Floats, saved: EncoderActivations, gradients: Tensors) -> None:
        """Add to gradients the effect of the embeddings' gradient [N, B, E]."""
        row_count = gradient.shape[1]
        gradient = gradient.reshape(-1, row_count, self._channels, self._slot_count)
        gradient = gradient.transpose(2, 1, 0, 3).reshape(self._channels, row_count, -1)
        gradient = (gradient @ self._slot_pooling.T * saved.group_weights) @ self._membership.T
        gradient *= saved.slope  # [C, B, D]
        output_gradient, gradient = layers.backpropagate_linear(
            gradient, saved.output_weight, saved.hidden
        )
        gradient = layers.backpropagate_relu(gradient, saved.hidden)
        gradients["encoder_output"] += output_gradient
        gradients["encoder_input"] += layers.compute_weight_gradient(gradient, saved.features)
