import autograd.numpy as anp
import numpy as np
from autograd import make_vjp
from numpy.testing import assert_allclose

from splitcast.model import layers


def draw_arrays(*shapes):
    generator = np.random.default_rng(0)
    return [generator.standard_normal(shape) for shape in shapes]


def test_linear_matches_autograd():
    weight, inputs, gradient = draw_arrays((5, 4), (4, 3, 2), (5, 3, 2))
    backpropagate, outputs = make_vjp(lambda w, x: anp.tensordot(w, x, 1), (0, 1))(weight, inputs)
    assert_allclose(layers.apply_linear(weight, inputs), outputs)
    gradients = layers.backpropagate_linear(gradient, weight, inputs)
    for actual, expected in zip(gradients, backpropagate(gradient), strict=True):
        assert_allclose(actual, expected)


def test_relu_matches_autograd():
    inputs, gradient = draw_arrays((4, 3, 2), (4, 3, 2))
    backpropagate, outputs = make_vjp(lambda x: anp.maximum(x, 0))(inputs)
    expected = backpropagate(gradient)
    assert_allclose(layers.apply_relu(inputs), outputs)
    assert_allclose(layers.backpropagate_relu(gradient, outputs), expected)


def test_attention_matches_autograd():
    keys, queries, prior, gradient = draw_arrays((6, 3), (2, 3, 5), (2, 6, 5), (2, 6, 5))

    def compute_softmax(keys, queries):
        scores = anp.exp(anp.einsum("sr,hrd->hsd", keys, queries) + prior)
        return scores / anp.sum(scores, axis=1, keepdims=True)

    backpropagate, attention = make_vjp(compute_softmax, (0, 1))(keys, queries)
    assert_allclose(layers.compute_attention(keys, queries, prior), attention)
    gradients = layers.backpropagate_attention(gradient, keys, queries, attention)
    for actual, expected in zip(gradients, backpropagate(gradient), strict=True):
        assert_allclose(actual, expected)
