"""Reads scattered rows of a table as float32, in one pass with prefetching.

For 16-bit values, NumPy needs up to six passes, and converts float16 one value at a time.
"""

import struct
from functools import cache

import numpy as np

from splitcast.compiler.executor import ITEMS_OFFSET
from splitcast.compiler.instructions import INSTRUCTION_LENGTH
from splitcast.compiler.loops import Loop, Target, list_supported_targets
from splitcast.compiler.machine_code import load_entry_point
from splitcast.compiler.padding import compute_padded_width
from splitcast.compiler.trace import Array
from splitcast.schema.arrays import Floats, Integers

_pack_instruction = struct.Struct(f"{INSTRUCTION_LENGTH}q").pack


@cache
def _select_loop(
    dtype: np.dtype[np.generic], width: int, target: Target | None
) -> tuple[Target, int]:
    target = target or list_supported_targets()[0]
    lane_count = max(count for count in target.list_lane_counts() if count <= width)
    return target, target.list_loops().index(Loop("gather", (dtype.str[1:],), lane_count))


def gather_rows(
    values: Array,
    indexes: Integers,
    divisor: int = 1,
    target: Target | None = None,
    is_padded: bool = False,
) -> Floats:
    """Return `values[indexes]` as float32. No index is checked, and none may be negative.

    `values` [row, column] is float32, float16 or uint16. The last is divided by `divisor`, and its
    highest value stands for NaN. With `is_padded`, `get_padded` need not copy the result.
    """
    width = values.shape[1]
    padded_width = compute_padded_width(width) if is_padded else width
    result = np.empty((*indexes.shape, padded_width), np.float32)
    if result.size:
        target, loop_index = _select_loop(values.dtype, width, target)
        table = _pack_instruction(
            *(loop_index, divisor, 1, indexes.size, width),
            *(0, 0, 0, 4 * padded_width, 4),
            *(1, 0, 0, values.itemsize * width, values.itemsize),
            *(2, 0, 0, 8, 0),
            *(0, 0, 0, 0, 0),
        )
        arguments = result, np.ascontiguousarray(values), np.ascontiguousarray(indexes, np.int64)
        load_entry_point(target)(table, len(table), id(arguments) + ITEMS_OFFSET)
    return result[..., :width] if padded_width > width else result
