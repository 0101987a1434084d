"""Encodes the calls of a plan as the table of integers that the machine code runs.

An instruction runs one loop on a stack of matrices. It has five fields: the loop's index, a
parameter, and the numbers of matrices, rows and columns. Each of four operands has five more: the
index of an array among the arguments of the run, an offset into it, and three strides, in bytes.
"""

from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise, product
from operator import mul

import numpy as np

from splitcast.compiler.loops import Loop, Target
from splitcast.compiler.trace import Array, Buffer, Call

INSTRUCTION_LENGTH = 25

Location = tuple[int, int]  # an argument's index, and an offset
_Axis = tuple[int, tuple[int, ...]]  # its size, and each operand's stride


class InstructionEncoder:
    def __init__(self, target: Target) -> None:
        self._target = target
        self._indexes = {loop: index for index, loop in enumerate(target.list_loops())}

    def encode_calls(self, calls: Sequence[Call], locations: Mapping[Buffer, Location]) -> Array:
        rows: list[list[int]] = []
        for call in calls:
            views = ((*locations[view.buffer], view.offset) for view in call.views)
            rows += self._encode_call(call, [(index, x + y) for index, x, y in views])
        return np.array(rows, np.int64)

    def _encode_call(self, call: Call, locations: Sequence[Location]) -> Iterator[list[int]]:
        """`locations` are those of `call.views`."""
        layouts = [view.layout for view in call.views]
        axes = list(
            zip(layouts[0].shape, zip(*(x.strides for x in layouts), strict=True), strict=True)
        )
        types = tuple(layout.dtype.str.lstrip("<|") for layout in layouts)
        if call.operation == "matmul" and set(types) == {"f4"}:
            return self._encode_product(axes, layouts[1].shape[-1], locations)
        lane_count = 1 if call.operation == "take" else self._target.lane_count
        if (loop := Loop(call.operation, types, lane_count)) not in self._indexes:
            raise TypeError(f"no loop computes {call.operation} with the types {types}")
        item_sizes = tuple(layout.itemsize for layout in layouts)

        def count_vector_columns(axis: _Axis) -> int:
            size, strides = axis
            has_gaps = any(x not in (0, y) for x, y in zip(strides, item_sizes, strict=True))
            return 0 if has_gaps or not strides[0] or lane_count == 1 else size - size % lane_count

        # The columns are an axis that forms vectors, or else a long one with a contiguous output.
        axes = _merge_axes(axes, len(layouts), 3)
        if loop[:2] == ("copy", ("f4", "f4")) and (tiles := self._find_tiles(axes)):
            return self._encode_stacks(tiles[0], 0, tiles[1], locations)
        columns = max(
            axes, key=lambda x: (count_vector_columns(x), min(x[0], 16), x[1][0] == item_sizes[0])
        )
        axes.remove(columns)
        return self._encode_stacks(loop, count_vector_columns(columns), [*axes, columns], locations)

    def _find_tiles(self, axes: list[_Axis]) -> tuple[Loop, list[_Axis]] | None:
        """Return the loop and the order of `axes` for a copy, if that transposes large matrices."""
        *others, rows, columns = sorted(axes, key=lambda x: (x[1][0] == 4, x[1][1] == 4))
        lane_count = self._select_lane_count(min(rows[0], columns[0]))
        if rows[1][1] == columns[1][0] == 4 != columns[1][1] and lane_count > 1:
            return Loop("transpose", (), lane_count), [*others, rows, columns]
        return None

    def _select_lane_count(self, size: int) -> int:
        return max(count for count in self._target.list_lane_counts() if count <= size)

    def _encode_product(
        self, axes: list[_Axis], depth: int, locations: Sequence[Location]
    ) -> Iterator[list[int]]:
        """Cover the columns by tiles of the full width, and the rest by narrower ones.

        Each has at least one whole vector, so that none writes the columns of another.
        """
        *batch_axes, rows, (column_count, strides) = axes
        lane_count = self._select_lane_count(column_count)
        tile_width = lane_count * self._target.register_count // 8
        rest = column_count % tile_width
        splits = [column_count - rest]
        if 0 < rest < lane_count:
            splits = [splits[0] - tile_width, splits[0] - lane_count]
        for start, stop in pairwise([0, *splits, column_count]):
            if size := stop - start:
                loop = Loop("matmul", -(-min(size, tile_width) // lane_count), lane_count)
                shifts = start * strides[0], 0, start * strides[2], start * strides[3]
                shifted = [(x, y + z) for (x, y), z in zip(locations, shifts, strict=True)]
                part = [*_merge_axes(batch_axes, 4, 1), rows, (size, strides)]
                yield from self._encode_stacks(loop, depth, part, shifted)

    def _encode_stacks(
        self, loop: Loop, parameter: int, axes: list[_Axis], locations: Sequence[Location]
    ) -> Iterator[list[int]]:
        """Yield one instruction for each index of the axes before the last three."""
        sizes, axis_strides = zip(*axes, strict=True)
        operands = list(zip(locations, zip(*axis_strides, strict=True), strict=True))
        for indexes in product(*map(range, sizes[:-3])):
            fields = [self._indexes[loop], parameter, *sizes[-3:]]
            for (argument, offset), strides in operands:
                fields += argument, offset + sum(map(mul, indexes, strides)), *strides[-3:]
            yield fields + [0] * (INSTRUCTION_LENGTH - len(fields))


def _merge_axes(axes: Sequence[_Axis], operand_count: int, min_count: int) -> list[_Axis]:
    """Join adjacent axes that every operand traverses as one, and pad them to `min_count`."""
    merged: list[_Axis] = []
    for size, strides in axes:
        if size > 1:
            if merged and merged[-1][1] == tuple(size * stride for stride in strides):
                size *= merged.pop()[0]
            merged.append((size, strides))
    return [(1, (0,) * operand_count)] * (min_count - len(merged)) + merged
