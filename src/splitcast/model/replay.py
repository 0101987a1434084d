"""Records the NumPy calls of a function once, and repeats them on fixed buffers.

A step runs with cold caches, where the Python between the calls costs as much as the calls. A
replay has none: views are made once, and nothing is allocated. journal/step-cost.md has the gain.

A traced array offers no access to its values, so code that depends on them fails when it is traced.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, cast

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin
from numpy.typing import NDArray

from splitcast.history.arrays import Floats

Array = NDArray[Any]
Call = tuple[Callable[..., Any], tuple[Any, ...]]
ALIGNMENT = 64


class Trace:
    def __init__(self) -> None:
        self.calls: list[Call] = []
        self.temporaries: dict[int, Array] = {}  # by id

    def bind_array(self, array: Floats) -> Floats:
        """Return a stand-in for `array`, which each replay reads or writes in place."""
        return cast(Floats, _Traced(array, self))

    def add_temporary(self, array: Array) -> "_Traced":
        owner = array.copy()
        self.temporaries[id(owner)] = owner
        return _Traced(owner, self)


class _Traced(NDArrayOperatorsMixin):
    def __init__(self, value: Array, trace: Trace) -> None:
        self._value, self._trace = value, trace
        self.shape, self.ndim, self.size = value.shape, value.ndim, value.size
        self.dtype = value.dtype

    def __array__(self, *_: object, **__: object) -> Array:
        raise TypeError("a traced array has no values")

    __bool__ = cast(Any, __array__)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, out: Any = None) -> Any:
        if method != "__call__" or not all(isinstance(x, _OPERAND_TYPES) for x in inputs):
            return NotImplemented
        # NumPy would convert a scalar in every call.
        values = [
            np.array(x, self.dtype) if type(x) in (int, float) else _unwrap(x) for x in inputs
        ]
        result = out[0] if out else self._trace.add_temporary(ufunc(*values))
        function = partial(_call_with_output, ufunc) if ufunc in (np.maximum, np.minimum) else ufunc
        self._trace.calls.append((function, (*values, result._value)))
        return result

    def __array_function__(self, function: Any, types: Any, arguments: Any, options: Any) -> Any:
        if function is np.zeros:
            result = self._trace.add_temporary(np.zeros(*arguments))
            self._trace.calls.append((np.ndarray.fill, (result._value, 0)))
            return result
        if function is not np.concatenate or not set(types) <= {_Traced, np.ndarray}:
            return NotImplemented
        items, axis = arguments
        result = self._trace.add_temporary(np.concatenate(list(map(_unwrap, items)), axis))
        stop = 0
        for item in items:
            start, stop = stop, stop + item.shape[axis]
            result[(*[slice(None)] * axis, slice(start, stop))] = item
        return result

    def __getitem__(self, key: Any) -> "_Traced":
        return self._wrap_view(self._value[key])

    def __setitem__(self, key: Any, item: Any) -> None:
        self._trace.calls.append((np.ndarray.__setitem__, (self[key]._value, ..., _unwrap(item))))

    @property
    def mT(self) -> "_Traced":
        return self._wrap_view(self._value.mT)

    def transpose(self, *axes: Any) -> "_Traced":
        return self._wrap_view(self._value.transpose(*axes))

    def reshape(self, *shape: Any) -> "_Traced":
        reshaped = self._value.reshape(*shape)
        if _get_owner(reshaped) is _get_owner(self._value):
            return _Traced(reshaped, self._trace)
        copy = self._trace.add_temporary(self._value)
        copy[...] = self
        return copy.reshape(*shape)

    def sum(self, axis: int | tuple[int, ...], keepdims: bool = False) -> "_Traced":
        result = self._trace.add_temporary(self._value.sum(axis, keepdims=keepdims))
        self._trace.calls.append(
            (np.add.reduce, (self._value, axis, None, result._value, keepdims))
        )
        return result

    def repeat(self, count: int, axis: int) -> "_Traced":
        """`axis` must have length 1."""
        result = self._trace.add_temporary(self._value.repeat(count, axis))
        result[...] = self
        return result

    def _wrap_view(self, view: Array) -> "_Traced":
        if _get_owner(view) is not _get_owner(self._value):
            raise TypeError("a traced array supports only indexes that give a view")
        return _Traced(view, self._trace)


_OPERAND_TYPES = (_Traced, np.ndarray, np.generic, int, float)


class Replay:
    def __init__(
        self, function: Callable[..., Sequence[Floats]], examples: Sequence[Floats]
    ) -> None:
        """Record `function(trace, *inputs)` for inputs like `examples`. It writes nothing."""
        trace = Trace()
        inputs = list(map(trace.add_temporary, examples))
        with np.errstate(all="ignore"):  # writes are skipped, so the traced values are arbitrary
            outputs = function(trace, *inputs)
        uses = [list(map(_unwrap, inputs)), *(arguments for _, arguments in trace.calls)]
        uses.append(list(map(_unwrap, outputs)))
        self._inputs, *arguments, self._outputs = _share_memory(uses, trace.temporaries)
        self._calls = [(call[0], items) for call, items in zip(trace.calls, arguments, strict=True)]

    def run(self, inputs: Sequence[Floats]) -> Sequence[Floats]:
        """Return the function's outputs. The next run overwrites them."""
        for buffer, values in zip(self._inputs, inputs, strict=True):
            buffer[...] = values
        for function, arguments in self._calls:
            function(*arguments)
        return self._outputs


def _call_with_output(ufunc: np.ufunc, first: Array, second: Array, output: Array) -> None:
    ufunc(first, second, out=output)  # NumPy deprecates a positional output for some


def _unwrap(item: Any) -> Any:
    return item._value if isinstance(item, _Traced) else item


def _get_owner(item: Any) -> Any:
    return item.base if isinstance(item, np.ndarray) and item.base is not None else item


def _share_memory(
    uses: Sequence[Sequence[Any]], temporaries: dict[int, Array]
) -> list[tuple[Any, ...]]:
    """Move the temporaries into one buffer, in which each follows those that are no longer used."""
    keys = [[key for x in items if (key := id(_get_owner(x))) in temporaries] for items in uses]
    last_uses = {key: index for index, items in enumerate(keys) for key in items}
    spans: dict[int, tuple[int, int]] = {}
    for index, items in enumerate(keys):
        for key in (key for key in items if key not in spans):
            start, size = 0, -(-temporaries[key].nbytes // ALIGNMENT) * ALIGNMENT
            for first, end in sorted(spans[x] for x in spans if last_uses[x] >= index):
                if start + size <= first:
                    break
                start = end
            spans[key] = start, start + size
    memory = np.zeros(max(end for _, end in spans.values()) + ALIGNMENT, np.uint8)
    padding = -memory.ctypes.data % ALIGNMENT

    def move_item(item: Any) -> Any:
        if (span := spans.get(id(owner := _get_owner(item)))) is None:
            return item
        offset = padding + span[0] + item.ctypes.data - owner.ctypes.data
        return np.ndarray(item.shape, item.dtype, memory, offset, item.strides)

    return [tuple(map(move_item, items)) for items in uses]
