"""Layers as pairs of pure functions. Activations are [channel, B, D].

A backpropagate function takes the gradient of the layer's output and returns the gradients of
its arguments, in their order.
"""

from functools import lru_cache

import numpy as np

from splitcast.history.arrays import Floats


@lru_cache(maxsize=64)
def _get_constant(shape: tuple[int, ...], value: float) -> Floats:
    return np.full(shape, value, np.float32)


def apply_linear(weight: Floats, inputs: Floats, out: Floats | None = None) -> Floats:
    """[out, in] x [in, ...] -> [out, ...]. A constant input channel provides the bias.

    out, if given, must be contiguous.
    """
    flat_out = None if out is None else out.reshape(len(out), -1)
    outputs: Floats = np.matmul(weight, inputs.reshape(len(inputs), -1), flat_out)
    return outputs.reshape(len(weight), *inputs.shape[1:])


def compute_weight_gradient(gradient: Floats, inputs: Floats) -> Floats:
    """Return the gradient of apply_linear's weight alone, for a layer that reads features."""
    return gradient.reshape(len(gradient), -1) @ inputs.reshape(len(inputs), -1).T


def backpropagate_linear(gradient: Floats, weight: Floats, inputs: Floats) -> tuple[Floats, Floats]:
    return compute_weight_gradient(gradient, inputs), apply_linear(weight.T, gradient)


def apply_relu(inputs: Floats) -> Floats:
    """Rectify inputs in place. NumPy's maximum is 4 times slower with a scalar operand."""
    return np.maximum(inputs, _get_constant(inputs.shape[1:], 0), out=inputs)


def backpropagate_relu(gradient: Floats, outputs: Floats) -> Floats:
    """Mask gradient in place."""
    gradient *= outputs > 0
    return gradient


def sum_rows(values: Floats) -> Floats:
    """[..., row, D] -> [..., 1, D]. A matrix product is faster than NumPy's sum."""
    return _get_constant((1, values.shape[-2]), 1) @ values


def compute_attention(keys: Floats, queries: Floats, prior: Floats) -> Floats:
    """keys [source, rank], queries [H, rank, D], prior [H, source, D] -> softmax over sources."""
    logits = keys @ queries
    logits += prior
    attention: Floats = np.exp(logits.clip(-30, 30, out=logits), out=logits)
    attention /= sum_rows(attention)
    return attention


def backpropagate_attention(
    gradient: Floats, keys: Floats, queries: Floats, attention: Floats
) -> tuple[Floats, Floats]:
    logit_gradient = gradient * attention
    logit_gradient -= attention * sum_rows(logit_gradient)
    return (logit_gradient @ queries.mT).sum(axis=0), keys.T @ logit_gradient
