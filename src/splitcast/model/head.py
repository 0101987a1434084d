"""The local network: own features -> the forecast without neighbors."""

from dataclasses import dataclass

import numpy as np

from splitcast.model import layers
from splitcast.model.arrays import Floats
from splitcast.model.config import ModelConfig
from splitcast.model.features import FEATURE_COUNT
from splitcast.model.parameters import ParameterSpec, Tensors
from splitcast.model.road_graph import HEAD_COUNT
from splitcast.region.manifest import HORIZONS_MIN


@dataclass(frozen=True, slots=True)
class HeadActivations:
    features: Floats
    attention: Floats
    context: Floats
    mixed: Floats
    hidden: Floats


class Head:
    def __init__(self, prior: Floats, config: ModelConfig) -> None:
        self._prior = prior
        self._width = width = config.width
        hidden_width, rank = config.hidden_width, config.attention_rank
        context_width = 2 * width
        self.specs = {
            "input": ParameterSpec((width, FEATURE_COUNT), FEATURE_COUNT**-0.5),
            "mix": ParameterSpec((hidden_width, context_width), context_width**-0.5),
            "hidden": ParameterSpec((width, hidden_width), hidden_width**-0.5),
            "output": ParameterSpec((len(HORIZONS_MIN), width)),
            "detector_bias": ParameterSpec((width, 1, "detector")),
            "own_keys": ParameterSpec(("detector", rank), 0.5),
            "own_queries": ParameterSpec((HEAD_COUNT, rank, "detector")),
        }

    def compute_attention(self, weights: Tensors) -> Floats:
        """Return [H, source D, D], which does not depend on the readings."""
        return layers.compute_attention(weights["own_keys"], weights["own_queries"], self._prior)

    def forward(
        self, weights: Tensors, attention: Floats, features: Floats
    ) -> tuple[Floats, HeadActivations]:
        """features [F, B, D] -> corrections to the baseline [3, B, D]."""
        state = layers.apply_linear(weights["input"], features)  # [width, B, D]
        state += weights["detector_bias"]
        state = layers.apply_relu(state)

        # Each attention head averages its share of the channels over the site's own detectors.
        own_context = state.reshape(HEAD_COUNT, -1, state.shape[2]) @ attention

        context = np.concatenate([state, own_context.reshape(state.shape)])
        mixed = layers.apply_relu(layers.apply_linear(weights["mix"], context))
        hidden = layers.apply_linear(weights["hidden"], mixed)
        hidden += state
        hidden = layers.apply_relu(hidden)
        return layers.apply_linear(weights["output"], hidden), HeadActivations(
            features, attention, context, mixed, hidden
        )

    def backward(
        self,
        gradient: Floats,
        hidden_gradient: Floats,
        weights: Tensors,
        saved: HeadActivations,
        gradients: Tensors,
    ) -> None:
        """Store the parameter gradients, given those of the corrections and of saved.hidden."""
        width = self._width
        head_shape = (HEAD_COUNT, -1, gradient.shape[2])
        gradients["output"][:], gradient = layers.backpropagate_linear(
            gradient, weights["output"], saved.hidden
        )
        gradient += hidden_gradient
        state_gradient = layers.backpropagate_relu(gradient, saved.hidden)
        gradients["hidden"][:], gradient = layers.backpropagate_linear(
            state_gradient, weights["hidden"], saved.mixed
        )
        gradients["mix"][:], gradient = layers.backpropagate_linear(
            layers.backpropagate_relu(gradient, saved.mixed), weights["mix"], saved.context
        )

        state = saved.context[:width]
        own_gradient = gradient[width:].reshape(head_shape)
        gradients["own_keys"][:], gradients["own_queries"][:] = layers.backpropagate_attention(
            state.reshape(head_shape).mT @ own_gradient,
            weights["own_keys"],
            weights["own_queries"],
            saved.attention,
        )

        state_gradient += gradient[:width]
        state_gradient += (own_gradient @ saved.attention.mT).reshape(state.shape)
        state_gradient = layers.backpropagate_relu(state_gradient, state)
        gradients["detector_bias"][:] = np.ones((1, state.shape[1]), state.dtype) @ state_gradient
        gradients["input"][:] = layers.compute_weight_gradient(state_gradient, saved.features)
