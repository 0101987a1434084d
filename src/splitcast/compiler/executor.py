"""Records the NumPy calls of a function once per shape, and repeats them in one foreign call.

A step runs with cold caches, where a NumPy call costs several times its arithmetic.
journal/generated-loops.md has the gains.
"""

import ctypes
import threading
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import cache, partial
from itertools import starmap
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import DTypeLike

from splitcast.compiler import plan
from splitcast.compiler.input_check import InputCheck
from splitcast.compiler.instructions import InstructionEncoder
from splitcast.compiler.loops import Target, list_supported_targets
from splitcast.compiler.machine_code import load_entry_point
from splitcast.compiler.trace import Array, Buffer, Trace, get_address

MAX_PROGRAM_COUNT = 1024  # per function. One takes 2 to 60 KB.
CONSTANT_ALIGNMENT = 16

_get_signature = attrgetter("shape", "dtype")
_get_encoder = cache(InstructionEncoder)
ITEMS_OFFSET = tuple.__basicsize__


class _Workspace(threading.local):
    """The temporaries of all programs that a thread runs, which share it to stay cached."""

    memory: Array = np.zeros(0, np.uint8)


_workspace = _Workspace()


class Program(NamedTuple):
    """The instructions of a function for inputs of certain shapes and types. It has no address."""

    table: bytes
    constants: bytes
    workspace_size: int
    written_indexes: list[int]  # of the inputs
    output_signatures: list[tuple[tuple[int, ...], DTypeLike]]


@dataclass(slots=True, eq=False)
class _LoadedProgram:
    run_table: Callable[[int], object]  # takes the address of the arguments in a tuple
    constants: Array
    program: Program
    # Both are set once two runs in a row have had this program.
    input_names: tuple[int | str, ...] = ()  # the number of inputs, and the names of the last ones
    input_check: InputCheck | None = None


class CompiledFunction:
    """`function` takes arrays, and returns a sequence of them. Each result of `run` is a new array.

    It may write a contiguous input. Two inputs may overlap, unless an operation that writes one
    reads the other, or the product that it adds does. Every other array that `function` uses must
    be constant. An operation without a loop in `loops` raises TypeError at the first run.
    """

    def __init__(
        self, function: Callable[..., Sequence[Array]], target: Target | None = None
    ) -> None:
        self._function, self._target = function, target or list_supported_targets()[0]
        self._programs: dict[object, _LoadedProgram] = {}  # by the inputs' shapes, types and names
        self._last: _LoadedProgram | None = None  # of the last run
        self._repeated: _LoadedProgram | None = None  # the same, if the run before had it too

    def run(self, *inputs: Array, **named_inputs: Array) -> list[Array]:
        if named_inputs:
            inputs += (*named_inputs.values(),)
        if not (
            (loaded := self._repeated)
            and (check := loaded.input_check)
            and loaded.input_names == (len(inputs), *named_inputs)
            and not check.find_mismatch(id(inputs) + ITEMS_OFFSET)
        ):
            loaded = self._select_program(inputs, list(named_inputs))
            inputs = (*map(np.ascontiguousarray, inputs),)
        _, _, workspace_size, _, output_signatures = loaded.program
        if len(memory := _workspace.memory) < workspace_size:
            memory = _workspace.memory = allocate_aligned(workspace_size, np.uint8)
        outputs = [*starmap(np.empty, output_signatures)]
        arguments = (loaded.constants, memory, *inputs, *outputs)
        loaded.run_table(id(arguments) + ITEMS_OFFSET)
        return outputs

    def get_programs(self) -> dict[object, Program]:
        """Return them by the keys of `add_program`."""
        return {key: loaded.program for key, loaded in self._programs.copy().items()}

    def add_program(self, key: object, program: Program) -> _LoadedProgram:
        """`program` must be of an equal function, for the same target."""
        if len(self._programs) >= MAX_PROGRAM_COUNT:
            self._programs.clear()
        table, constants = (
            np.frombuffer(data, np.uint8) for data in (program.table, program.constants)
        )
        run_table = partial(load_entry_point(self._target), get_address(table), table.nbytes)
        loaded = self._programs[key] = _LoadedProgram(run_table, constants, program)
        return loaded

    def _select_program(self, inputs: Sequence[Array], names: list[str]) -> _LoadedProgram:
        """`names` are those of the last `inputs`."""
        loaded = self._programs.get(key := (*map(_get_signature, inputs), *names))
        if loaded is None:
            loaded = self.add_program(key, self._build_program(inputs, names))
        written_indexes = loaded.program.written_indexes
        for index in written_indexes:
            if not inputs[index].flags.carray:
                raise ValueError(f"input {index} is written, but read-only or not contiguous")
        self._repeated, self._last = loaded if loaded is self._last else None, loaded
        if self._repeated and inputs and not loaded.input_check:
            loaded.input_names = len(inputs), *names
            loaded.input_check = InputCheck(inputs, written_indexes, self._target)
        return loaded

    def _build_program(self, examples: Sequence[Array], names: list[str]) -> Program:
        """`names` are those of the last `examples`."""
        trace, count = Trace(), len(examples) - len(names)
        inputs = [trace.add_buffer(item.shape, item.dtype, "input") for item in examples]
        results = self._function(*inputs[:count], **dict(zip(names, inputs[count:], strict=True)))
        outputs = [trace.add_buffer(item.shape, item.dtype, "output") for item in results]
        for output, result in zip(outputs, results, strict=True):
            output[...] = result
        calls = plan.remove_copies(plan.fuse_additions(plan.remove_unused_calls(trace.calls)))
        spans = plan.allocate_temporaries(calls)

        buffers = dict.fromkeys(view.buffer for call in calls for view in call.views)
        constants, offsets = _pack_constants(item for item in buffers if item.role == "constant")
        locations = {buffer: (0, offset) for buffer, offset in offsets.items()}
        locations |= {buffer: (1, span.start) for buffer, span in spans.items()}
        locations |= {item.buffer: (index, 0) for index, item in enumerate(inputs + outputs, 2)}
        table = _get_encoder(self._target).encode_calls(calls, locations)
        written = {call.views[0].buffer for call in calls}
        return Program(
            table.tobytes(),
            constants,
            max((span.stop for span in spans.values()), default=0),
            [index for index, item in enumerate(inputs) if item.buffer in written],
            list(map(_get_signature, outputs)),
        )


def _pack_constants(buffers: Iterable[Buffer]) -> tuple[bytes, dict[Buffer, int]]:
    """Return a copy of the memory of `buffers`, and the offset of each one's `address` in it."""
    content, offsets = bytearray(), {}
    for buffer in buffers:
        start, stop = byte_bounds(buffer.array)
        content += bytes(-len(content) % CONSTANT_ALIGNMENT)
        offsets[buffer] = len(content) + buffer.address - start
        content += ctypes.string_at(start, stop - start)
    return bytes(content), offsets


def allocate_aligned(size: int, dtype: DTypeLike) -> Array:
    """Return zeros that start at a cache line, so that no vector of a loop spans two lines."""
    byte_count = size * np.dtype(dtype).itemsize
    memory = np.zeros(byte_count + plan.ALIGNMENT, np.uint8)
    return memory[-get_address(memory) % plan.ALIGNMENT :][:byte_count].view(dtype)
