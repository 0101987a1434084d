"""Records the NumPy calls of a function once, and repeats them on fixed buffers.

A step runs with cold caches, where the Python between the calls costs as much as the calls. A
compiled function has none: views are made once, and no temporary is allocated. journal/step-cost.md
and journal/update-cost.md have the gains.
"""

from collections.abc import Callable, Sequence

import numpy as np

from splitcast.model.compiler.plan import ALIGNMENT, ExecutionPlan
from splitcast.model.compiler.trace import Array, Trace, unwrap_array


class Workspace:
    """The temporaries of functions that never run at the same time, shared to stay cached."""

    def __init__(self) -> None:
        self.memory: Array = np.zeros(0, np.uint8)

    def reserve_memory(self, size: int) -> Array:
        if len(self.memory) < size:
            memory = np.zeros(size + ALIGNMENT, np.uint8)
            self.memory = memory[-memory.ctypes.data % ALIGNMENT :]
        return self.memory


class CompiledFunction:
    def __init__(self, function: Callable[..., Sequence[Array]], workspace: Workspace) -> None:
        self._function, self._workspace = function, workspace
        self._memory: Array | None = None

    def run(self, *inputs: Array) -> list[Array]:
        """Return `function(trace, *inputs)`. Their shapes and types must be those of every run."""
        if self._memory is not self._workspace.memory:
            self._record_calls(inputs)
        for buffer, values in zip(self._inputs, inputs, strict=True):
            buffer[...] = values
        for function, arguments in self._calls:
            function(*arguments)
        return list(map(np.ndarray.copy, self._outputs))

    def _record_calls(self, examples: Sequence[Array]) -> None:
        trace = Trace()
        inputs = list(map(trace.add_temporary, examples))
        with np.errstate(all="ignore"):  # writes are skipped, so the traced values are arbitrary
            outputs = self._function(trace, *inputs)
        plan = ExecutionPlan(
            trace, list(map(unwrap_array, inputs)), list(map(unwrap_array, outputs))
        )
        self._memory = self._workspace.reserve_memory(plan.memory_size)
        plan.bind_memory(self._memory)
        self._inputs, self._outputs = plan.inputs, plan.outputs
        self._calls = [(call.function, tuple(call.arguments)) for call in plan.calls]


class InterpretedFunction:
    """Runs a function that was written for `CompiledFunction` directly, on the real arrays."""

    def __init__(self, function: Callable[..., Sequence[Array]]) -> None:
        self._function = function

    def run(self, *inputs: Array) -> list[Array]:
        return list(self._function(self, *inputs))

    def bind_array(self, array: Array) -> Array:
        return array
