"""Records the NumPy calls of a function, each in its cheapest form and with a fixed output.

A traced array offers no access to its values, so code that depends on them fails when it is traced.
"""

from collections.abc import Callable
from functools import partial
from operator import setitem
from typing import Any, NamedTuple, cast

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin
from numpy.typing import DTypeLike, NDArray

Array = NDArray[Any]


class Call(NamedTuple):
    function: Callable[..., Any]
    arguments: list[Any]
    output_index: int  # of the argument that `function` writes


class Trace:
    def __init__(self) -> None:
        self.calls: list[Call] = []
        self.temporaries: dict[int, Array] = {}  # by id

    def bind_array(self, array: Array) -> Array:
        """Return a stand-in for `array`, which each run reads or writes in place."""
        return cast(Array, _Traced(array, self))

    def add_temporary(self, array: Array) -> "_Traced":
        owner = np.array(array, order="C")
        self.temporaries[id(owner)] = owner
        return _Traced(owner, self)

    def add_call(self, function: Callable[..., Any], *arguments: Any, output_index: int) -> None:
        self.calls.append(Call(function, list(map(unwrap_array, arguments)), output_index))

    def copy_array(self, item: Any) -> "_Traced":
        copy = self.add_temporary(unwrap_array(item))
        copy[...] = item
        return copy

    def multiply_matrices(self, first: Array, second: Array) -> "_Traced":
        # For small matrices, OpenBLAS's `a @ b.T` is slower than a transposing copy and `a @ b`.
        if _is_transposed(second) and not _is_transposed(first):
            if first.size + (first @ second).size < second.size:
                return self.multiply_matrices(second.mT, self.copy_array(first.mT)._value).mT
            second = self.copy_array(second)._value
        result = self.add_temporary(first @ second)
        operands = first, second, result._value
        if set(result.shape[:-2]) <= {1} and all(x.flags.forc for x in operands):
            matrices = (x.reshape(x.shape[-2:]) for x in operands)
            self.add_call(np.ndarray.dot, *matrices, output_index=2)  # it needs no iterator
        else:
            self.add_call(np.matmul, *operands, output_index=2)
        return result


class _Traced(NDArrayOperatorsMixin):
    def __init__(self, value: Array, trace: Trace) -> None:
        self._value, self._trace = value, trace
        self.shape, self.ndim, self.size = value.shape, value.ndim, value.size
        self.dtype = value.dtype

    def __array__(self, *_: object, **__: object) -> Array:
        raise TypeError("a traced array has no values")

    __bool__ = cast(Any, __array__)

    def __len__(self) -> int:
        return len(self._value)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, out: Any = None) -> Any:
        if method != "__call__" or not all(isinstance(x, _OPERAND_TYPES) for x in inputs):
            return NotImplemented
        # NumPy would convert a scalar in every call.
        values = [
            np.array(x, np.result_type(self.dtype, x)) if np.isscalar(x) else unwrap_array(x)
            for x in inputs
        ]
        if ufunc is np.matmul and not out:
            return self._trace.multiply_matrices(*values)
        result = out[0] if out else self._trace.add_temporary(ufunc(*values))
        function = partial(_call_with_output, ufunc) if ufunc in (np.maximum, np.minimum) else ufunc
        self._trace.add_call(function, *values, result, output_index=len(values))
        return result

    def __array_function__(self, function: Any, types: Any, arguments: Any, options: Any) -> Any:
        trace = self._trace
        if not set(types) <= {_Traced, np.ndarray}:
            return NotImplemented
        if function is np.empty:
            return trace.add_temporary(np.zeros(*arguments))
        if function is np.zeros:
            result = trace.add_temporary(np.zeros(*arguments))
            result[...] = np.zeros((), result.dtype)
            return result
        if function is np.where:
            condition, selected, default = arguments
            result = trace.add_temporary(np.where(*map(unwrap_array, arguments)))
            result[...] = np.array(default, result.dtype)
            trace.add_call(np.copyto, result, selected, "same_kind", condition, output_index=0)
            return result
        if function is not np.concatenate:
            return NotImplemented
        items, axis = arguments
        result = trace.add_temporary(np.concatenate(list(map(unwrap_array, items)), axis))
        stop = 0
        for item in items:
            start, stop = stop, stop + item.shape[axis]
            result[(*[slice(None)] * axis, slice(start, stop))] = item
        return result

    def __getitem__(self, key: Any) -> "_Traced":
        return self._wrap_view(self._value[key])

    def __setitem__(self, key: Any, item: Any) -> None:
        self._trace.add_call(setitem, self[key], ..., item, output_index=0)

    @property
    def mT(self) -> "_Traced":
        return self._wrap_view(self._value.mT)

    def transpose(self, *axes: Any) -> "_Traced":
        return self._wrap_view(self._value.transpose(*axes))

    def view(self, dtype: DTypeLike) -> "_Traced":
        return self._wrap_view(self._value.view(dtype))

    def reshape(self, *shape: Any) -> "_Traced":
        reshaped = self._value.reshape(*shape)
        if get_owner(reshaped) is get_owner(self._value):
            return _Traced(reshaped, self._trace)
        return self._trace.copy_array(self).reshape(*shape)

    def astype(self, dtype: DTypeLike) -> "_Traced":
        result = self._trace.add_temporary(self._value.astype(dtype))
        result[...] = self
        return result

    def repeat(self, count: int, axis: int) -> "_Traced":
        """`axis` must have length 1."""
        result = self._trace.add_temporary(self._value.repeat(count, axis))
        result[...] = self
        return result

    def take(self, indexes: Array, axis: int) -> "_Traced":
        """`indexes` are constants within the range. The default mode would buffer the output."""
        result = self._trace.add_temporary(self._value.take(indexes, axis))
        self._trace.add_call(np.ndarray.take, self, indexes, axis, result, "wrap", output_index=3)
        return result

    def sum(self, axis: int | tuple[int, ...] | None = None, keepdims: bool = False) -> "_Traced":
        return self._reduce_axes(np.add, axis, keepdims)

    def max(self, axis: int, keepdims: bool = False) -> "_Traced":
        return self._reduce_axes(np.maximum, axis, keepdims)

    def any(self, axis: int) -> "_Traced":
        return self._reduce_axes(np.logical_or, axis, False)

    def _reduce_axes(self, ufunc: np.ufunc, axis: Any, keepdims: bool) -> "_Traced":
        result = self._trace.add_temporary(ufunc.reduce(self._value, axis, keepdims=keepdims))
        self._trace.add_call(ufunc.reduce, self, axis, None, result, keepdims, output_index=3)
        return result

    def _wrap_view(self, view: Array) -> "_Traced":
        if get_owner(view) is not get_owner(self._value):
            raise TypeError("a traced array supports only indexes that give a view")
        return _Traced(view, self._trace)


_OPERAND_TYPES = (_Traced, np.ndarray, np.generic, int, float)


def unwrap_array(item: Any) -> Any:
    return item._value if isinstance(item, _Traced) else item


def get_owner(item: Any) -> Any:
    """Return the array of which `item` is a view, or else `item`."""
    return item.base if isinstance(item, np.ndarray) and item.base is not None else item


def _is_transposed(matrices: Array) -> bool:
    return matrices.strides[-1] != matrices.itemsize and min(matrices.shape[-2:]) > 1


def _call_with_output(ufunc: np.ufunc, first: Array, second: Array, output: Array) -> None:
    ufunc(first, second, out=output)  # NumPy deprecates a positional output for some
