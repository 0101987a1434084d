"""The compiled functions that a whole process shares, and the transfer of their programs."""

import io
import pickle
import threading
import zlib
from collections.abc import Callable, Hashable, Sequence
from functools import partial
from typing import Any

import numpy as np

from splitcast.compiler.executor import CompiledFunction, Program
from splitcast.compiler.trace import Array

# With parameters. Each shape of a block has 4, which take about 300 KB together.
MAX_FUNCTION_COUNT = 512

_Function = Callable[..., Sequence[Array]]
_Key = tuple[_Function, tuple[Hashable, ...]]

_lock = threading.Lock()
_functions: dict[_Key, CompiledFunction] = {}  # in the order of their last requests
# Imported for functions that nobody has requested yet. They may be of former blocks, so they are
# not exported again.
_unrequested_programs: dict[_Key, dict[object, Program]] = {}


class _Pickler(pickle.Pickler):
    def reducer_override(self, item: object) -> Any:
        """Restore NumPy's own instance of a dtype. A copy compares and dispatches more slowly."""
        return (np.dtype, (item.str,)) if isinstance(item, np.dtype) else NotImplemented


def compile_function(function: _Function, *parameters: Hashable) -> CompiledFunction:
    """Return the process's only instance for a module-level `function` and its first arguments.

    Those must be immutable, picklable and compared by value. Beyond MAX_FUNCTION_COUNT, the one
    that was requested longest ago is no longer shared or exported, and ends with its last user.
    """
    key = function, parameters
    with _lock:
        if (compiled := _functions.pop(key, None)) is not None:
            _functions[key] = compiled
            return compiled
        _functions[key] = compiled = CompiledFunction(partial(function, *parameters))
        _add_imported_programs(key)
        for old_key in [item for item in _functions if item[1]][:-MAX_FUNCTION_COUNT]:
            del _functions[old_key]
        return compiled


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
