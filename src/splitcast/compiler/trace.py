"""Records the NumPy calls of a function as calls of `loops`, on views of buffers.

A traced array has a shape but no values, so code that depends on them fails when it is traced.
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, cast

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin
from numpy.typing import DTypeLike, NDArray

Array = NDArray[Any]
Role = Literal["input", "output", "constant", "temporary"]

REDUCTION_WIDTH = 16  # a long row is first reduced to this many values, which takes vectors
# Their reductions may visit the values in any order and, without an identity, the first one twice.
_REDUCIBLE_UFUNCS = {np.add, np.multiply, np.maximum, np.minimum, np.fmax, np.fmin}
_ZERO = np.zeros(16, np.float32)[:1]  # a product's addend, of which its loop reads a whole vector


@dataclass(slots=True, eq=False)
class Buffer:
    array: Array  # uninitialized, unless it is a constant
    address: int
    role: Role


@dataclass(slots=True, eq=False)
class View:
    buffer: Buffer
    offset: int  # in bytes
    layout: Array  # only its type, shape and strides count
    is_indexed: bool = False  # a "take" reads other parts of the buffer too


class Call(NamedTuple):
    operation: str
    views: list[View]  # the output and the inputs. Except in a "matmul", they have one shape.


class Trace:
    def __init__(self) -> None:
        self.calls: list[Call] = []
        self._constants: dict[int, Buffer] = {}  # by the id of the array that owns the memory

    def add_buffer(self, shape: Any, dtype: DTypeLike, role: Role = "temporary") -> "Traced":
        array = np.empty(shape, dtype)
        return Traced(array, Buffer(array, get_address(array), role), self)

    def convert_operand(self, item: Any, dtype: DTypeLike | None = None) -> "Traced":
        if isinstance(item, Traced):
            return item if dtype is None or item.dtype == dtype else item.astype(dtype)
        array = np.asarray(item, dtype)
        owner = array.base if isinstance(array.base, np.ndarray) else array
        if id(owner) not in self._constants:
            self._constants[id(owner)] = Buffer(owner, get_address(owner), "constant")
        return Traced(array, self._constants[id(owner)], self)

    def add_call(self, operation: str, output: "Traced", *inputs: "Traced") -> "Traced":
        """Record an elementwise operation. As in NumPy, `inputs` may overlap `output`."""
        if output.buffer.role == "constant" or not output.layout.flags.writeable:
            raise TypeError(f"the output of {operation} is a constant or a broadcast array")
        items = [output]
        for item in inputs:
            is_overlapping = item.buffer is output.buffer and np.may_share_memory(
                item.layout, output.layout
            )
            if is_overlapping and (
                item.layout.__array_interface__ != output.layout.__array_interface__
            ):
                item = item.astype(item.dtype)
            items.append(item.broadcast(output.shape))
        self.append_call(operation, *items)
        return output

    def append_call(self, operation: str, *items: "Traced") -> None:
        if all(item.size for item in items):
            views = [
                View(x.buffer, get_address(x.layout) - x.buffer.address, x.layout) for x in items
            ]
            views[1].is_indexed = operation == "take"
            self.calls.append(Call(operation, views))

    def multiply_matrices(self, first: "Traced", second: "Traced") -> "Traced":
        if min(first.ndim, second.ndim) < 2 or first.shape[-1] != second.shape[-2]:
            raise TypeError(
                f"cannot multiply traced arrays of shapes {first.shape}, {second.shape}"
            )
        batch_shape = np.broadcast_shapes(first.shape[:-2], second.shape[:-2])
        shape = (*batch_shape, first.shape[-2], second.shape[-1])
        if second.layout.strides[-1] != second.layout.itemsize and second.shape[-1] > 1:
            second = second.copy()  # the loop needs contiguous rows
        result = self.add_buffer(shape, np.result_type(first.dtype, second.dtype))
        if not first.size:
            result[...] = 0
        operands = (item.broadcast((*batch_shape, *item.shape[-2:])) for item in (first, second))
        self.append_call("matmul", result, *operands, self.convert_operand(_ZERO).broadcast(shape))
        return result


class Traced(NDArrayOperatorsMixin):
    """Stands in for an array, and records the operations on it in `trace`."""

    def __init__(self, layout: Array, buffer: Buffer, trace: Trace) -> None:
        self.layout, self.buffer, self._trace = layout, buffer, trace
        self.shape, self.ndim, self.size = layout.shape, layout.ndim, layout.size
        self.dtype = layout.dtype

    def __array__(self, *_: object, **__: object) -> Array:
        raise TypeError("a traced array has no values")

    __bool__ = cast(Any, __array__)

    def __len__(self) -> int:
        return len(self.layout)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        if method == "reduce" and "axis" in options and ufunc in _REDUCIBLE_UFUNCS:
            return self._reduce_axes(ufunc, **options)
        out = options.pop("out", None)
        if method != "__call__" or options or not all(isinstance(x, _OPERANDS) for x in inputs):
            return NotImplemented
        trace = self._trace
        types = (getattr(item, "dtype", type(item)) for item in inputs)
        *input_types, dtype = ufunc.resolve_dtypes((*types, None))
        operands = list(map(trace.convert_operand, inputs, input_types))
        if ufunc is np.matmul:
            return NotImplemented if out else trace.multiply_matrices(*operands)
        if out:
            return trace.add_call(ufunc.__name__, trace.convert_operand(out[0]), *operands)
        return self._add_elementwise(ufunc.__name__, dtype, operands)

    def __array_function__(self, function: Any, types: Any, arguments: Any, options: Any) -> Any:
        trace = self._trace
        if options or not set(types) <= {Traced, np.ndarray}:
            return NotImplemented
        if function in (np.empty, np.zeros):
            result = trace.add_buffer(*arguments)
            if function is np.zeros:
                result[...] = 0
            return result
        if function is np.where:
            dtype = np.result_type(*(getattr(item, "dtype", item) for item in arguments[1:]))
            operands = list(map(trace.convert_operand, arguments, (None, dtype, dtype)))
            return self._add_elementwise("where", dtype, operands)
        if function is np.einsum:
            return _contract_axes(arguments[0], *map(trace.convert_operand, arguments[1:]))
        if function is not np.concatenate:
            return NotImplemented
        items, axis = arguments
        shape = list(items[0].shape)
        shape[axis] = sum(item.shape[axis] for item in items)
        result = trace.add_buffer(shape, np.result_type(*(item.dtype for item in items)))
        stop = 0
        for item in items:
            start, stop = stop, stop + item.shape[axis]
            result[(*[slice(None)] * (axis % len(shape)), slice(start, stop))] = item
        return result

    def __getitem__(self, key: Any) -> "Traced":
        keys = key if isinstance(key, tuple) else (key,)
        if not all(item is None or item is ... or type(item) in (int, slice) for item in keys):
            raise TypeError("a traced array supports only indexes that give a view")
        return self._wrap_view(self.layout[keys if ... in keys else (*keys, ...)])

    def __setitem__(self, key: Any, item: Any) -> None:
        source = self._trace.convert_operand(item, None if type(item) is Traced else self.dtype)
        self._trace.add_call("copy", self[key], source)

    @property
    def mT(self) -> "Traced":
        return self._wrap_view(self.layout.mT)

    def __iter__(self) -> Iterator["Traced"]:
        return map(self.__getitem__, range(len(self)))

    def transpose(self, *axes: Any) -> "Traced":
        return self._wrap_view(self.layout.transpose(*axes))

    def view(self, dtype: DTypeLike) -> "Traced":
        return self._wrap_view(self.layout.view(dtype))

    def broadcast(self, shape: tuple[int, ...]) -> "Traced":
        return self if shape == self.shape else self._wrap_view(np.broadcast_to(self.layout, shape))

    def reshape(self, *shape: Any) -> "Traced":
        reshaped = self.layout.reshape(*shape)
        if not self.size or np.may_share_memory(reshaped, self.layout):
            return self._wrap_view(reshaped)
        return self.copy().reshape(*shape)

    def copy(self) -> "Traced":
        return self.astype(self.dtype)

    def astype(self, dtype: DTypeLike) -> "Traced":
        return self._add_elementwise("copy", dtype, [self])

    def repeat(self, count: int, axis: int) -> "Traced":
        """`axis` must have length 1."""
        shape = list(self.shape)
        shape[axis] *= count
        return self.broadcast(tuple(shape)).copy()

    def take(self, indexes: Array, axis: int) -> "Traced":
        """`indexes` is a constant vector."""
        axis %= self.ndim
        offsets = np.arange(self.shape[axis]).take(indexes) * self.layout.strides[axis]
        offsets = offsets.reshape(len(indexes), *[1] * (self.ndim - axis - 1))
        first = self[(*[slice(None)] * axis, slice(1))]
        return self._add_elementwise(
            "take", self.dtype, [first, self._trace.convert_operand(offsets)]
        )

    def sum(self, axis: Any = None, keepdims: bool = False) -> "Traced":
        return self._reduce_axes(np.add, axis, keepdims)

    def mean(self, axis: Any = None, keepdims: bool = False) -> "Traced":
        total = self.sum(axis, keepdims)
        return cast(Traced, total / (self.size // max(total.size, 1)))

    def max(self, axis: Any = None, keepdims: bool = False) -> "Traced":
        return self._reduce_axes(np.maximum, axis, keepdims)

    def min(self, axis: Any = None, keepdims: bool = False) -> "Traced":
        return self._reduce_axes(np.minimum, axis, keepdims)

    def any(self, axis: Any = None, keepdims: bool = False) -> "Traced":
        flags = self if self.dtype == np.bool_ else self != 0
        return flags._reduce_axes(np.bitwise_or, axis, keepdims)

    def _reduce_axes(self, ufunc: np.ufunc, axis: Any, keepdims: bool = False) -> "Traced":
        """Accumulate in an output whose strides are 0 along `axis`."""
        axes = range(self.ndim) if axis is None else (np.atleast_1d(axis) % self.ndim).tolist()
        shape = [1 if index in axes else size for index, size in enumerate(self.shape)]
        result, parts = self._trace.add_buffer(shape, self.dtype), [self]
        first = self[tuple(map(slice, shape))]
        result[...] = first if ufunc.identity is None else ufunc.identity
        if self.ndim - 1 in axes and (count := self.shape[-1] // REDUCTION_WIDTH) > 1:
            vectors = self[..., : count * REDUCTION_WIDTH].reshape(
                *self.shape[:-1], count, REDUCTION_WIDTH
            )
            parts = [vectors._reduce_axes(ufunc, -2), self[..., count * REDUCTION_WIDTH :]]
        for part in parts:
            total = result.broadcast(part.shape)
            self._trace.append_call(ufunc.__name__, total, total, part)
        return result if keepdims else result._wrap_view(result.layout.squeeze(tuple(axes)))

    def _add_elementwise(
        self, operation: str, dtype: DTypeLike, inputs: list["Traced"]
    ) -> "Traced":
        shape = np.broadcast(*(item.layout for item in inputs)).shape
        return self._trace.add_call(operation, self._trace.add_buffer(shape, dtype), *inputs)

    def _wrap_view(self, layout: Array) -> "Traced":
        return Traced(layout, self.buffer, self._trace)


_OPERANDS = (Traced, np.ndarray, np.generic, int, float)


def get_address(array: Array) -> int:
    return int(array.__array_interface__["data"][0])


def _contract_axes(subscripts: str, first: Traced, second: Traced) -> Traced:
    """Return `np.einsum(subscripts, first, second)`, as a sum over a broadcast product."""
    *input_names, output_names = re.split(",|->", subscripts)
    summed_names = sorted(set("".join(input_names)) - set(output_names))
    names = [*summed_names, *output_names]
    factors = [
        item.transpose([own.index(name) for name in names if name in own])[
            tuple(slice(None) if name in own else None for name in names)
        ]
        for item, own in zip((first, second), input_names, strict=True)
    ]
    return cast(Traced, (factors[0] * factors[1]).sum(tuple(range(len(summed_names)))))
