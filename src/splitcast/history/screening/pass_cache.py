"""Lets a further pass of the rules over the same rows reuse the results whose inputs are equal.

A fault that begins or ends changes few inputs, and a day of a block nearly always has one.
"""

from collections.abc import Callable
from typing import Any, ParamSpec, TypeVar

import numpy as np

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


class PassCache:
    """Keeps the last call of each function. Nothing may overwrite its arguments or its result."""

    def __init__(self) -> None:
        self._calls: dict[object, tuple[object, Any]] = {}

    def call(
        self,
        function: Callable[_Arguments, _Result],
        *arguments: _Arguments.args,
        **options: _Arguments.kwargs,
    ) -> _Result:
        """`function` may read nothing else that a pass changes."""
        inputs = *arguments, *options.items()
        entry = self._calls.get(function)
        if entry is None or not _is_equal(entry[0], inputs):
            entry = self._calls[function] = inputs, function(*arguments, **options)
        result: _Result = entry[1]
        return result


def _is_equal(first: object, second: object) -> bool:
    """Arrays are compared by their bytes, and objects other than tuples and ranges by identity."""
    if first is second:
        return True
    if isinstance(first, np.ndarray) and isinstance(second, np.ndarray):
        bits = f"u{first.itemsize}"
        return first.dtype == second.dtype and np.array_equal(first.view(bits), second.view(bits))
    if isinstance(first, tuple) and isinstance(second, tuple):
        return len(first) == len(second) and all(map(_is_equal, first, second))
    return isinstance(first, int | range | str) and first == second
