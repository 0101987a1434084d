"""Records the NumPy calls of a function once per shape, and repeats them in one foreign call.

A step runs with cold caches, where a NumPy call costs several times its arithmetic.
journal/generated-loops.md has the gains.
"""

import threading
from collections.abc import Callable, Sequence
from functools import cache, partial
from operator import attrgetter

import numpy as np

from splitcast.model.compiler import plan
from splitcast.model.compiler.instructions import InstructionEncoder, Location
from splitcast.model.compiler.loops import Target, list_supported_targets
from splitcast.model.compiler.machine_code import load_entry_point
from splitcast.model.compiler.trace import Array, Trace, View, get_address

_get_signature = attrgetter("shape", "dtype")
_make_contiguous = partial(np.asarray, order="C")
_get_encoder = cache(InstructionEncoder)
_ANCHOR = np.zeros(1, np.uint8)  # the argument from whose address that of a constant is counted
_ANCHOR_ADDRESS = get_address(_ANCHOR)
_ITEMS_OFFSET = tuple.__basicsize__

# The temporaries of all programs. No two run at the same time, and none keeps a value in it.
_workspace: Array = np.zeros(0, np.uint8)
_workspace_lock = threading.Lock()


class CompiledFunction:
    """`function` takes arrays, and returns a sequence of them. Each result of `run` is a new array.

    It may write an input that is contiguous and overlaps no other. Every other array that it uses
    must be constant. An operation without a loop in `loops` raises TypeError at the first run.
    """

    def __init__(
        self, function: Callable[..., Sequence[Array]], target: Target | None = None
    ) -> None:
        self._function, self._target = function, target or list_supported_targets()[0]
        self._programs: dict[object, Program] = {}  # by the inputs' shapes, types and names

    def run(self, *inputs: Array, **named_inputs: Array) -> list[Array]:
        inputs += (*named_inputs.values(),)
        program = self._programs.get(key := (*map(_get_signature, inputs), *named_inputs))
        if program is None:
            function = partial(self._call_function, list(named_inputs))
            program = self._programs[key] = Program(function, inputs, self._target)
        return program.run(inputs)

    def _call_function(self, names: list[str], *inputs: Array) -> Sequence[Array]:
        count = len(inputs) - len(names)
        return self._function(*inputs[:count], **dict(zip(names, inputs[count:], strict=True)))


class Program:
    """The instructions of a function for inputs with the shapes and types of `examples`."""

    def __init__(
        self, function: Callable[..., Sequence[Array]], examples: Sequence[Array], target: Target
    ) -> None:
        trace = Trace()
        inputs = [trace.add_buffer(x.shape, x.dtype, index) for index, x in enumerate(examples)]
        outputs = function(*inputs)
        self._output_signatures = list(map(_get_signature, outputs))
        for index, item in enumerate(outputs, len(inputs)):
            trace.add_buffer(item.shape, item.dtype, index)[...] = item
        calls = plan.remove_copies(plan.remove_unused_calls(trace.calls))
        spans = plan.allocate_temporaries(calls)
        _reserve_workspace(max((span.stop for span in spans.values()), default=0))

        def locate_view(view: View) -> Location:
            if view.buffer.is_constant:
                return 0, view.buffer.address + view.offset - _ANCHOR_ADDRESS
            if view.buffer.argument_index is None:
                return 1, spans[view.buffer].start + view.offset
            return 2 + view.buffer.argument_index, view.offset

        encode_call = _get_encoder(target).encode_call
        rows = [x for call in calls for x in encode_call(call, list(map(locate_view, call.views)))]
        self._table = np.array(rows, np.int64)
        self._run_table = partial(
            load_entry_point(target), get_address(self._table), self._table.nbytes
        )
        buffers = {view.buffer for call in calls for view in call.views}
        self._constants = [buffer.array for buffer in buffers if buffer.is_constant]
        written = {call.views[0].buffer.argument_index for call in calls}
        self._written_indexes = [index for index in range(len(inputs)) if index in written]

    def run(self, inputs: Sequence[Array]) -> list[Array]:
        for index in self._written_indexes:
            if not inputs[index].flags.carray:
                raise ValueError(f"input {index} is written, but read-only or not contiguous")
        outputs = [np.empty(shape, dtype) for shape, dtype in self._output_signatures]
        arguments = (_ANCHOR, _workspace, *map(_make_contiguous, inputs), *outputs)
        self._run_table(id(arguments) + _ITEMS_OFFSET)
        return outputs


def _reserve_workspace(size: int) -> None:
    global _workspace
    with _workspace_lock:
        if len(_workspace) < size:
            memory = np.empty(size + plan.ALIGNMENT, np.uint8)
            _workspace = memory[-get_address(memory) % plan.ALIGNMENT :]
