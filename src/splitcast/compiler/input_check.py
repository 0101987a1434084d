"""Tests in generated code whether arrays are like those of an earlier run of a program.

In Python, the shapes, types and flags of a step's 50 inputs take longer than most of its programs.
"""

import ctypes
import struct
from collections.abc import Callable, Collection, Sequence
from functools import cache, partial

import numpy as np

from splitcast.compiler.instructions import INSTRUCTION_LENGTH
from splitcast.compiler.loops import Loop, Target
from splitcast.compiler.machine_code import load_entry_point
from splitcast.compiler.trace import Array

# NumPy's flags: C_CONTIGUOUS; and with ALIGNED and WRITEABLE.
_READ_FLAGS, _WRITTEN_FLAGS = 0x1, 0x501
_INSTRUCTION_SIZE = 8 * INSTRUCTION_LENGTH
# Unlike a run, the call keeps the GIL.
_PROTOTYPE = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_char_p, ctypes.c_int64, ctypes.c_void_p)


class InputCheck:
    """`find_mismatch` takes the address of a tuple's items, which must be as many as `examples`.

    Its result is 0 if each is a contiguous ndarray with its example's shape and dtype object, and
    those of `written_indexes` are also writable and aligned.
    """

    __slots__ = "_dtypes", "find_mismatch"

    def __init__(
        self, examples: Sequence[Array], written_indexes: Collection[int], target: Target
    ) -> None:
        """`examples` must not be empty."""
        self._dtypes = [item.dtype for item in examples]  # so that no other one gets their address
        size = 8 * (4 + max(item.ndim for item in examples))
        run_table, loop_index = _load_loop(target)
        table = _pack_words([loop_index, _INSTRUCTION_SIZE, 1, len(examples), size])
        table = table.ljust(_INSTRUCTION_SIZE, b"\0")
        for index, (item, dtype) in enumerate(zip(examples, self._dtypes, strict=True)):
            flags = _WRITTEN_FLAGS if index in written_indexes else _READ_FLAGS
            signature = id(np.ndarray), id(dtype), flags, item.ndim, *item.shape
            table += _pack_words(signature).ljust(size, b"\0")
        self.find_mismatch = partial(run_table, table, _INSTRUCTION_SIZE)


def _pack_words(words: Sequence[int]) -> bytes:
    return struct.pack(f"{len(words)}q", *words)


@cache
def _load_loop(target: Target) -> tuple[Callable[[bytes, int, int], int], int]:
    address = ctypes.cast(load_entry_point(target), ctypes.c_void_p).value  # type: ignore[arg-type]
    return _PROTOTYPE(address or 0), target.list_loops().index(Loop("check", (), 1))
