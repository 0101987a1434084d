"""Layers as pairs of pure functions. Activations are [channel, B, D].

A backpropagate function takes the gradient of the layer's output and returns the gradients of
its arguments, in their order.
"""

import numpy as np

from splitcast.model.arrays import Floats


def apply_linear(weight: Floats, inputs: Floats) -> Floats:
    """[out, in] x [in, ...] -> [out, ...]. A constant input channel provides the bias."""
    outputs: Floats = weight @ inputs.reshape(len(inputs), -1)
    return outputs.reshape(len(weight), *inputs.shape[1:])


def compute_weight_gradient(gradient: Floats, inputs: Floats) -> Floats:
    """Return the gradient of apply_linear's weight alone, for a layer that reads features."""
    return gradient.reshape(len(gradient), -1) @ inputs.reshape(len(inputs), -1).T


def backpropagate_linear(gradient: Floats, weight: Floats, inputs: Floats) -> tuple[Floats, Floats]:
    return compute_weight_gradient(gradient, inputs), apply_linear(weight.T, gradient)


def apply_relu(inputs: Floats) -> Floats:
    """Rectify inputs in place. NumPy's maximum is 4 times slower with a scalar operand."""
    return np.maximum(inputs, np.zeros(inputs.shape[1:], inputs.dtype), out=inputs)


def backpropagate_relu(gradient: Floats, outputs: Floats) -> Floats:
    """Mask gradient in place."""
    gradient *= outputs > 0
    return gradient


def compute_attention(keys: Floats, queries: Floats, prior: Floats) -> Floats:
    """keys [source, rank], queries [H, rank, D], prior [H, source, D] -> softmax over sources."""
    logits = keys @ queries
    logits += prior
    attention: Floats = np.exp(logits.clip(-30, 30, out=logits), out=logits)
    attention /= np.ones((1, len(keys)), keys.dtype) @ attention
    return attention


def backpropagate_attention(
    gradient: Floats, keys: Floats, queries: Floats, attention: Floats
) -> tuple[Floats, Floats]:
    logit_gradient = gradient * attention
    logit_gradient -= attention * (np.ones((1, len(keys)), keys.dtype) @ logit_gradient)
    return (logit_gradient @ queries.mT).sum(axis=0), keys.T @ logit_gradient
