"""Reverse-mode differentiation of plain NumPy code, for the operations that the network uses.

A `Tensor` takes part in NumPy's dispatch protocols, so one function serves for inference on arrays
and for training on tensors. journal/model-framework.md compares it with the libraries that do this.
"""

import math
import re
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from operator import itemgetter, methodcaller
from typing import Any, Literal, cast

import numpy as np

from splitcast.schema.arrays import Floats

Pullback = Callable[[Floats], Floats]  # gradient of an output -> gradient of one input

# Per ufunc and input: (output gradient, output, *inputs) -> input gradient before unbroadcasting.
_DERIVATIVES: dict[np.ufunc, tuple[Callable[..., Floats], ...]] = {
    np.add: (lambda g, y, a, b: g, lambda g, y, a, b: g),
    np.subtract: (lambda g, y, a, b: g, lambda g, y, a, b: -g),
    np.multiply: (lambda g, y, a, b: g * b, lambda g, y, a, b: g * a),
    np.divide: (lambda g, y, a, b: g / b, lambda g, y, a, b: g * y / -b),
    np.matmul: (lambda g, y, a, b: g @ b.mT, lambda g, y, a, b: a.mT @ g),
    np.maximum: (lambda g, y, a, b: g * (a > b), lambda g, y, a, b: g * (a <= b)),
    np.absolute: (lambda g, y, a: g * np.sign(a),),
    np.exp: (lambda g, y, a: g * y,),
    np.tanh: (lambda g, y, a: g * (1 - y * y),),
}


class Tape:
    """The operations of one forward pass. It can be differentiated any number of times."""

    def __init__(self) -> None:
        self.nodes: list[list[tuple[int, Pullback]]] = []

    def watch(self, value: Floats) -> Floats:
        """Return a stand-in for `value` whose uses are recorded."""
        return self.add_node(value, [])

    def watch_tensors(self, tensors: Mapping[str, Floats]) -> dict[str, Floats]:
        return {name: self.add_node(value, []) for name, value in tensors.items()}

    def add_node(self, value: Floats, parents: list[tuple[int, Pullback]]) -> Floats:
        self.nodes.append(parents)
        return Tensor(value, self, len(self.nodes) - 1)  # type: ignore[return-value]


def _apply_ufunc(ufunc: np.ufunc, *inputs: Any) -> Floats:
    values = [item.value if type(item) is Tensor else item for item in inputs]
    output = ufunc(*values)
    parents: list[tuple[int, Pullback]] = []
    for item, derivative in zip(inputs, _DERIVATIVES[ufunc], strict=True):
        if type(item) is Tensor:
            tape = item.tape
            parents.append(
                (item.index, partial(_pull_back, derivative, item.shape, output, values))
            )
    return tape.add_node(output, parents)


def _define_operator(ufunc: np.ufunc) -> Callable[..., Floats]:
    return lambda first, second: _apply_ufunc(ufunc, first, second)


class Tensor:
    __slots__ = ("index", "shape", "tape", "value")

    def __init__(self, value: Floats, tape: Tape, index: int) -> None:
        self.value, self.shape, self.tape, self.index = value, value.shape, tape, index

    __add__ = __radd__ = _define_operator(np.add)
    __sub__ = _define_operator(np.subtract)
    __mul__ = _define_operator(np.multiply)
    __truediv__ = _define_operator(np.divide)
    __matmul__ = _define_operator(np.matmul)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any) -> Floats:
        return _apply_ufunc(ufunc, *inputs)

    def __array_function__(self, function: Any, types: Any, arguments: Any, options: Any) -> Floats:
        if function is np.einsum:  # of a tensor and a constant
            subscripts, tensor, constant = arguments
            first, second, result = re.split(",|->", subscripts)
            return self.derive(
                np.einsum(subscripts, tensor.value, constant),
                lambda gradient: np.einsum(f"{result},{second}->{first}", gradient, constant),
            )
        if function is not np.concatenate:
            return cast(Floats, NotImplemented)
        items, axis = arguments
        parents: list[tuple[int, Pullback]] = []
        stop = 0
        for item in items:
            start, stop = stop, stop + item.shape[axis]
            if type(item) is Tensor:
                parents.append(
                    (item.index, itemgetter((*[slice(None)] * axis, slice(start, stop))))
                )
        return self.tape.add_node(np.concatenate(list(map(get_value, items)), axis), parents)

    def __getitem__(self, key: Any) -> Floats:
        """`key` must not select an element twice."""
        shape = self.shape

        def scatter(gradient: Floats) -> Floats:
            full = np.zeros(shape, gradient.dtype, like=gradient)
            full[key] = gradient
            return full

        return self.derive(self.value[key], scatter)

    def reshape(self, *shape: int) -> Floats:
        return self.derive(self.value.reshape(shape), methodcaller("reshape", self.shape))

    def transpose(self, *axes: int) -> Floats:
        inverse = sorted(range(len(axes)), key=axes.__getitem__)
        return self.derive(self.value.transpose(axes), methodcaller("transpose", inverse))

    def sum(self, axis: int, keepdims: Literal[True]) -> Floats:
        pullback = methodcaller("repeat", self.shape[axis], axis)
        return self.derive(self.value.sum(axis, keepdims=True), pullback)

    def derive(self, output: Floats, pullback: Pullback) -> Floats:
        return self.tape.add_node(output, [(self.index, pullback)])


def get_value(item: Floats) -> Floats:
    """Return `item` as a constant, through which no gradient flows."""
    return item.value if isinstance(item, Tensor) else item


def scale_gradient(item: Floats, factors: Floats) -> Floats:
    """Return `item`, but multiply the gradient that flows back through it by `factors`."""
    return item.derive(item.value, factors.__mul__) if isinstance(item, Tensor) else item


def compute_gradients(
    seeds: Sequence[tuple[Floats, Floats]], inputs: Sequence[Floats]
) -> list[Floats | None]:
    """Given (output, gradient) pairs, return each watched input's gradient; None if unused."""
    gradients = _propagate_seeds(seeds, {})
    return [gradients[cast(Tensor, item).index] for item in inputs]


def add_gradients(
    seeds: Sequence[tuple[Floats, Floats]], inputs: Sequence[Floats], totals: Sequence[Floats]
) -> None:
    """Add each result of `compute_gradients` to its item of `totals`, as soon as it is known."""
    indexes = (cast(Tensor, item).index for item in inputs)
    _propagate_seeds(seeds, dict(zip(indexes, totals, strict=True)))


def _propagate_seeds(
    seeds: Sequence[tuple[Floats, Floats]], totals: dict[int, Floats]
) -> list[Floats | None]:
    """Return the gradients by node. Those of the nodes in `totals` are added there instead."""
    nodes = cast(Tensor, seeds[0][0]).tape.nodes
    gradients: list[Floats | None] = [None] * len(nodes)
    for output, output_gradient in seeds:
        gradients[cast(Tensor, output).index] = output_gradient
    for index in reversed(range(len(nodes))):
        if (gradient := gradients[index]) is None or not nodes[index]:
            continue
        gradients[index] = None
        for parent, pullback in nodes[index]:
            term, total = pullback(gradient), gradients[parent]
            if parent in totals:
                totals[parent] += term
            else:
                gradients[parent] = term if total is None else total + term
    return gradients


def _pull_back(
    derivative: Callable[..., Floats],
    shape: tuple[int, ...],
    output: Floats,
    inputs: list[Floats],
    output_gradient: Floats,
) -> Floats:
    """Return the gradient of the input with `shape`, summed over the axes that were broadcast."""
    gradient = derivative(output_gradient, output, *inputs)
    if gradient.size != math.prod(shape):
        padded = (1,) * (gradient.ndim - len(shape)) + shape
        gradient = gradient.sum(tuple(axis for axis, size in enumerate(padded) if size == 1))
    return gradient.reshape(shape)
