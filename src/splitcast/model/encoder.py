"""The sending half of the split network: own readings -> one embedding per neighbor.

Only the gradients that neighbors return train it.
"""

from dataclasses import dataclass

import numpy as np

from splitcast.history.arrays import Floats
from splitcast.model import layers
from splitcast.model.config import ModelConfig
from splitcast.model.disclosure import Pooling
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
    pooling: Pooling
    output_weight: Floats  # a copy from the time of the forward pass
    slope: Floats  # [C, B, D] of the saturation; 0 for an inactive detector


class Encoder:
    def __init__(self, graph: RoadGraph, config: ModelConfig) -> None:
        self._slot_pooling = graph.build_slot_pooling()  # [G, N * S]
        self._channels = config.slot_channels
        self._slot_count = EMBEDDING_SIZE // config.slot_channels
        self._neighbor_count = self._slot_pooling.shape[1] // self._slot_count
        self.specs = {
            "encoder_input": ParameterSpec(
                (config.encoder_width, ENCODER_FEATURE_COUNT), ENCODER_FEATURE_COUNT**-0.5
            ),
            "encoder_output": ParameterSpec((config.slot_channels, config.encoder_width)),
            "encoder_bias": ParameterSpec((config.encoder_width, 1, "detector")),
        }

    def forward(
        self, weights: Tensors, features: Floats, pooling: Pooling
    ) -> tuple[Floats, EncoderActivations]:
        """Return the embeddings [N, B, E]. Untrained, they are the pooled profile deviations."""
        row_count = features.shape[1]
        features = features[:ENCODER_FEATURE_COUNT]
        hidden = layers.apply_linear(weights["encoder_input"], features)
        hidden += weights["encoder_bias"]
        hidden = layers.apply_relu(hidden)
        values = layers.apply_linear(weights["encoder_output"], hidden)  # [C, B, D]
        values = np.tanh((values + features[: self._channels]) / EMBEDDING_LIMIT)
        weighted = values * pooling.detector_weights
        slope = pooling.detector_weights - weighted * values
        groups = weighted @ pooling.membership * pooling.group_weights
        slots = (EMBEDDING_LIMIT * groups) @ self._slot_pooling  # [C, B, N * S]
        slots = slots.reshape(self._channels, row_count, self._neighbor_count, self._slot_count)
        embeddings = slots.transpose(2, 1, 0, 3).reshape(-1, row_count, EMBEDDING_SIZE)
        output_weight = weights["encoder_output"].copy()
        return embeddings, EncoderActivations(features, hidden, pooling, output_weight, slope)

    def backward(self, gradient: Floats, saved: EncoderActivations, gradients: Tensors) -> None:
        """Add to gradients the effect of the embeddings' gradient [N, B, E]."""
        row_count = gradient.shape[1]
        gradient = gradient.reshape(-1, row_count, self._channels, self._slot_count)
        gradient = gradient.transpose(2, 1, 0, 3).reshape(self._channels, row_count, -1)
        gradient = gradient @ self._slot_pooling.T * saved.pooling.group_weights
        gradient = gradient @ saved.pooling.membership.T
        gradient *= saved.slope  # [C, B, D]
        output_gradient, gradient = layers.backpropagate_linear(
            gradient, saved.output_weight, saved.hidden
        )
        gradient = layers.backpropagate_relu(gradient, saved.hidden)
        gradients["encoder_bias"] += layers.sum_rows(gradient)
        gradients["encoder_output"] += output_gradient
        gradients["encoder_input"] += layers.compute_weight_gradient(gradient, saved.features)
