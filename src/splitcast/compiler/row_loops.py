"""Runs one of the `loops` directly on arrays [row, column], from the first row to the last.

An output row can therefore be an input of the next one. NumPy computes such a recurrence one value
at a time, or in several passes. journal/hub-start.md has the gains.
"""

import struct
from functools import cache

import numpy as np

from splitcast.compiler.executor import ITEMS_OFFSET
from splitcast.compiler.instructions import INSTRUCTION_LENGTH
from splitcast.compiler.loops import Loop, Target, list_supported_targets
from splitcast.compiler.machine_code import load_entry_point
from splitcast.compiler.trace import Array
from splitcast.schema.arrays import Booleans, Floats

MIN_LOOP_SIZE = 2048  # NumPy selects or converts fewer values in less time than a call takes

_pack_instruction = struct.Struct(f"{INSTRUCTION_LENGTH}q").pack
_TARGET = list_supported_targets()[0]


@cache
def _find_loop_index(target: Target, operation: str, *dtypes: np.dtype[np.generic]) -> int:
    types = tuple(dtype.str[1:] for dtype in dtypes)
    return target.list_loops().index(Loop(operation, types, target.lane_count))


def run_loop(
    operation: str, output: Array, *inputs: Array | np.generic, target: Target = _TARGET
) -> None:
    """`output` is C-contiguous. Each of `inputs` has its shape, or is a single value."""
    row_count, width = output.shape
    if not output.size:
        return
    operands = output, *(np.ascontiguousarray(item) for item in inputs)
    fields = [_find_loop_index(target, operation, *[item.dtype for item in operands])]
    fields += width - width % target.lane_count, 1, row_count, width
    for index, item in enumerate(operands):
        if item.shape != output.shape and item.size != 1:
            raise ValueError(f"an input has the shape {item.shape}; expected {output.shape}")
        item_size = item.itemsize * (item.size == output.size)
        fields += index, 0, 0, width * item_size, item_size
    table = _pack_instruction(*fields, *[0] * (INSTRUCTION_LENGTH - len(fields)))
    load_entry_point(target)(table, len(table), id(operands) + ITEMS_OFFSET)


def select_values(condition: Booleans, values: Floats, others: Floats | float = np.nan) -> Floats:
    """Return `np.where`. `values` has the shape of `condition`, and so has `others` or is one."""
    others = np.asarray(others, values.dtype)
    if values.size < MIN_LOOP_SIZE or values.dtype != np.float32:
        return np.where(condition, values, others)
    selected = np.empty(values.shape, np.float32)
    run_loop("where", *(item.reshape(1, -1) for item in (selected, condition, values, others)))
    return selected


def convert_values(values: Array, dtype: np.dtype[np.generic]) -> Array:
    """Return `values.astype(dtype, copy=False)`. NumPy rounds to float16 one value at a time."""
    if values.size < MIN_LOOP_SIZE or values.dtype != np.float32 or dtype != np.float16:
        return values.astype(dtype, copy=False)
    halves = np.empty(values.shape, dtype)
    run_loop("copy", halves.reshape(1, -1), values.reshape(1, -1))
    return halves


def fill_forward(values: Array, is_set: Booleans, initial: Array) -> Array:
    """Return [1 + row, D]: `initial` [D], then for each row the last of `values` where `is_set`.

    The values are float32, or have one byte.
    """
    filled = np.empty((1 + len(values), len(initial)), values.dtype)
    filled[0] = initial
    bits, values = (x.view(np.bool_) if x.itemsize == 1 else x for x in (filled, values))
    run_loop("where", bits[1:], is_set, values, bits[:-1])
    return filled


def accumulate_rows(function: np.ufunc, values: Array) -> Array:
    """Return `function.accumulate(values)` of integers [row, ...], which it may overwrite."""
    values = np.ascontiguousarray(values)
    rows = values.reshape(len(values), -1)
    run_loop(function.__name__, rows[1:], rows[:-1], rows[1:])
    return values


def sum_runs(terms: Array, is_start: Booleans | np.bool_, initial: Array | int = 0) -> Array:
    """Return the int32 running sums of `terms` [row, D], which restart where `is_start`.

    `terms` are booleans or int32.
    """
    totals = np.empty((1 + len(terms), terms.shape[1]), np.int32)
    totals[0] = initial
    run_loop("add_to_run", totals[1:], is_start, terms, totals[:-1])
    return totals[1:]
