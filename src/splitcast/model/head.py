"""The forecasting network: own features and the neighbors' offsets -> a correction.

With offsets of 0 it is the local model, so a site has the same layers with and without neighbors.
"""

from dataclasses import dataclass

import numpy as np

from splitcast.history.arrays import Floats
from splitcast.model import layers
from splitcast.model.config import ModelConfig
from splitcast.model.features import FEATURE_COUNT
from splitcast.model.parameters import ParameterSpec, Tensors
from splitcast.model.road_graph import HEAD_COUNT
from splitcast.region.manifest import HORIZONS_MIN


@dataclass(frozen=True, slots=True)
class HeadActivations:
    attention: Floats
    context: Floats  # each detector's state, then the attended states
    mixed: Floats
    stack: Floats  # features, hidden and final, so that a layer reads any two without a copy
    final: Floats


class Head:
    def __init__(self, prior: Floats, config: ModelConfig) -> None:
        self._prior = prior
        self._width = width = config.width
        self._final_start = final_start = FEATURE_COUNT + width
        self._stack_width = final_start + config.final_width
        hidden_width, rank = config.hidden_width, config.attention_rank
        context_width = 2 * width
        self.specs = {
            "input": ParameterSpec((width, FEATURE_COUNT), FEATURE_COUNT**-0.5),
            "mix": ParameterSpec((hidden_width, context_width), context_width**-0.5),
            "hidden": ParameterSpec((width, hidden_width), hidden_width**-0.5),
            "final": ParameterSpec((config.final_width, final_start), final_start**-0.5),
            "output": ParameterSpec((len(HORIZONS_MIN), width + config.final_width)),
            "detector_bias": ParameterSpec((width, 1, "detector")),
            "own_keys": ParameterSpec(("detector", rank), 0.5),
            "own_queries": ParameterSpec((HEAD_COUNT, rank, "detector")),
        }

    def compute_attention(self, weights: Tensors) -> Floats:
        """Return [H, source D, D], which does not depend on the readings."""
        return layers.compute_attention(weights["own_keys"], weights["own_queries"], self._prior)

    def forward(
        self, weights: Tensors, attention: Floats, features: Floats, offsets: Floats
    ) -> tuple[Floats, HeadActivations]:
        """features [F, B, D] -> corrections to the baseline [3, B, D].

        offsets [hidden_width + final_width, B, D] is added to the inputs of those two ReLUs.
        """
        context = np.empty((2 * self._width, *features.shape[1:]), features.dtype)
        state = layers.apply_linear(weights["input"], features, context[: self._width])
        state += weights["detector_bias"]
        layers.apply_relu(state)

        # Each attention head averages its share of the channels over the site's own detectors.
        by_head = context.reshape(2, HEAD_COUNT, -1, context.shape[2])
        np.matmul(by_head[0], attention, by_head[1])

        mixed = layers.apply_linear(weights["mix"], context)
        mixed += offsets[: len(mixed)]
        layers.apply_relu(mixed)

        stack = np.empty((self._stack_width, *features.shape[1:]), features.dtype)
        stack[:FEATURE_COUNT] = features
        final_inputs, final = stack[: self._final_start], stack[self._final_start :]
        hidden = layers.apply_linear(weights["hidden"], mixed, final_inputs[FEATURE_COUNT:])
        hidden += state
        layers.apply_relu(hidden)
        layers.apply_linear(weights["final"], final_inputs, final)
        final += offsets[len(mixed) :]
        layers.apply_relu(final)
        corrections = layers.apply_linear(weights["output"], stack[FEATURE_COUNT:])
        return corrections, HeadActivations(attention, context, mixed, stack, final)

    def backward(
        self,
        gradient: Floats,
        final_gradient: Floats,
        weights: Tensors,
        saved: HeadActivations,
        gradients: Tensors,
    ) -> tuple[Floats, Floats]:
        """Store the parameter gradients, given those of the corrections and of saved.final.

        Return the gradients of the offsets and of the attention matrices.
        """
        width, mixed = self._width, saved.mixed
        head_shape = (HEAD_COUNT, -1, gradient.shape[2])
        final_inputs = saved.stack[: self._final_start]
        offset_gradient = np.empty((len(mixed) + len(saved.final), *mixed.shape[1:]), mixed.dtype)

        gradients["output"][:], gradient = layers.backpropagate_linear(
            gradient, weights["output"], saved.stack[FEATURE_COUNT:]
        )
        final_gradient = np.add(final_gradient, gradient[width:], offset_gradient[len(mixed) :])
        layers.backpropagate_relu(final_gradient, saved.final)
        gradients["final"][:] = layers.compute_weight_gradient(final_gradient, final_inputs)
        state_gradient = gradient[:width]  # also the gradient of hidden, which adds the state
        state_gradient += layers.apply_linear(weights["final"][:, FEATURE_COUNT:].T, final_gradient)
        layers.backpropagate_relu(state_gradient, final_inputs[FEATURE_COUNT:])
        gradients["hidden"][:] = layers.compute_weight_gradient(state_gradient, mixed)
        gradient = layers.apply_linear(
            weights["hidden"].T, state_gradient, offset_gradient[: len(mixed)]
        )
        gradients["mix"][:], gradient = layers.backpropagate_linear(
            layers.backpropagate_relu(gradient, mixed), weights["mix"], saved.context
        )

        state = saved.context[:width]
        own_gradient = gradient[width:].reshape(head_shape)
        state_gradient += gradient[:width]
        state_gradient += (own_gradient @ saved.attention.mT).reshape(state.shape)
        layers.backpropagate_relu(state_gradient, state)
        gradients["detector_bias"][:] = layers.sum_rows(state_gradient)
        gradients["input"][:] = layers.compute_weight_gradient(
            state_gradient, final_inputs[:FEATURE_COUNT]
        )
        return offset_gradient, state.reshape(head_shape).mT @ own_gradient

    def backpropagate_attention(
        self, gradient: Floats, weights: Tensors, attention: Floats, gradients: Tensors
    ) -> None:
        gradients["own_keys"][:], gradients["own_queries"][:] = layers.backpropagate_attention(
            gradient, weights["own_keys"], weights["own_queries"], attention
        )
