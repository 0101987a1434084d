"""The compiled functions that a whole process shares, and the transfer of their programs."""

import io
import pickle
import zlib
from collections.abc import Callable, Hashable, Sequence
from functools import partial
from typing import Any

import numpy as np

from splitcast.compiler.executor import CompiledFunction, Program
from splitcast.compiler.trace import Array

_Function = Callable[..., Sequence[Array]]
_Key = tuple[_Function, tuple[Hashable, ...]]

_functions: dict[_Key, CompiledFunction] = {}
# Imported for functions that nobody has requested yet. They may be of former blocks, so they are
# not exported again.
_unrequested_programs: dict[_Key, dict[object, Program]] = {}


class _Pickler(pickle.Pickler):
    def reducer_override(self, item: object) -> Any:
        """Restore NumPy's own instance of a dtype. A copy compares and dispatches more slowly."""
        return (np.dtype, (item.str,)) if isinstance(item, np.dtype) else NotImplemented


def compile_function(function: _Function, *parameters: Hashable) -> CompiledFunction:
    """Return the process's only instance for a module-level `function` and its first arguments.

    Those must be immutable, picklable and compared by value.
    """
    if (key := (function, parameters)) not in _functions:
        _functions.setdefault(key, CompiledFunction(partial(function, *parameters)))
        _add_imported_programs(key)
    return _functions[key]


def count_programs() -> int:
    """Only a trace raises the count, and not the first request for an imported program."""
    groups = [compiled.get_programs() for compiled in _functions.copy().values()]
    return sum(map(len, [*groups, *_unrequested_programs.copy().values()]))


def export_programs() -> bytes:
    programs = {key: compiled.get_programs() for key, compiled in _functions.copy().items()}
    _Pickler(stream := io.BytesIO()).dump(programs)
    return zlib.compress(stream.getbuffer(), 1)


def import_programs(content: bytes) -> None:
    """`content` is from `export_programs` of the same release and processor. It is not checked."""
    _unrequested_programs.update(pickle.loads(zlib.decompress(content)))
    for key in _functions.copy():
        _add_imported_programs(key)


def _add_imported_programs(key: _Key) -> None:
    for signature, program in _unrequested_programs.pop(key, {}).items():
        _functions[key].add_program(signature, program)
