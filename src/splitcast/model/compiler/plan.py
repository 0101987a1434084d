"""Rewrites a trace so that it makes fewer calls, and touches less memory."""

from collections.abc import Mapping, Sequence
from operator import setitem

import numpy as np

from splitcast.model.compiler.trace import Array, Call, Trace, get_owner

ALIGNMENT = 64


class ExecutionPlan:
    def __init__(self, trace: Trace, inputs: list[Array], outputs: list[Array]) -> None:
        self.inputs, self.outputs, self._temporaries = inputs, outputs, trace.temporaries
        self.calls = self._select_needed_calls(trace.calls)
        for index in reversed(range(len(self.calls))):
            self._remove_copy(index)
        self._spans = self._allocate_temporaries()
        self.memory_size = max(end for _, end in self._spans.values())

    def bind_memory(self, memory: Array) -> None:
        """Move the temporaries into `memory`, which has at least `memory_size` bytes."""
        self._move_arrays({key: memory[start:] for key, (start, _) in self._spans.items()})
        views: dict[object, Array] = {}  # equal ones share an object, which is then cached
        for items in self._list_uses():
            for index, item in enumerate(items):
                if isinstance(item, np.ndarray):
                    key = item.ctypes.data, item.shape, item.strides, item.dtype
                    items[index] = views.setdefault(key, item)

    def _select_needed_calls(self, calls: Sequence[Call]) -> list[Call]:
        needed, selected = set(self._list_keys(self.outputs)), []
        for call in reversed(calls):
            key = id(get_owner(call.arguments[call.output_index]))
            if key in needed or key not in self._temporaries:
                needed.update(self._list_keys(call.arguments))
                selected.append(call)
        return selected[::-1]

    def _remove_copy(self, index: int) -> None:
        """If call `index` copies a whole temporary, compute that in the copy's target instead."""
        if self.calls[index].function is not setitem:
            return
        target, _, source = self.calls[index].arguments
        if not self._can_replace(source, target):
            return
        key, uses = id(get_owner(source)), self._list_uses()[: index + 1]
        first_use = next(i for i, items in enumerate(uses) if key in self._list_keys(items))
        earlier = (x for items in uses[first_use:] for x in items if isinstance(x, np.ndarray))
        later_outputs = [call.arguments[call.output_index] for call in self.calls[index + 1 :]]
        if key not in self._list_keys(later_outputs) and not any(
            np.may_share_memory(item, target) for item in (*earlier, *later_outputs)
        ):
            del self.calls[index]
            self._move_arrays({key: target})

    def _allocate_temporaries(self) -> dict[int, tuple[int, int]]:
        """Return each temporary's bytes in one buffer. It reuses those that are no longer read."""
        keys = list(map(self._list_keys, self._list_uses()))
        last_uses = {key: index for index, items in enumerate(keys) for key in items}
        spans: dict[int, tuple[int, int]] = {}
        overwritable = [[], *map(self._list_overwritable_keys, self.calls), []]
        for index, items in enumerate(keys):
            for key in (key for key in items if key not in spans):
                if expiring := [x for x in overwritable[index] if last_uses[x] == index]:
                    spans[key] = spans[expiring[0]]
                    continue
                start, size = 0, -(-self._temporaries[key].nbytes // ALIGNMENT) * ALIGNMENT
                for first, end in sorted(spans[x] for x in spans if last_uses[x] >= index):
                    if start + size <= first:
                        break
                    start = max(start, end)
                spans[key] = start, start + size
        return spans

    def _list_overwritable_keys(self, call: Call) -> list[int]:
        """Return the inputs of an elementwise `call` that can also be its output."""
        if not isinstance(call.function, np.ufunc) or call.function.signature:
            return []
        *inputs, output = call.arguments
        if output.nbytes < get_owner(output).nbytes:
            return []
        others = self._list_keys([x for x in inputs if not self._can_replace(x, output)])
        return [key for key in self._list_keys(inputs) if key not in others]

    def _can_replace(self, source: Array, target: Array) -> bool:
        """Return whether `source` is a whole temporary with the memory layout of `target`."""
        return (
            id(owner := get_owner(source)) in self._temporaries
            and source.dtype == target.dtype
            and source.nbytes == target.nbytes == owner.nbytes > 0
            and source.flags.c_contiguous
            and target.flags.c_contiguous
        )

    def _move_arrays(self, targets: Mapping[int, Array]) -> None:
        """Point all views of the temporaries in `targets` to the start of their target."""
        for items in self._list_uses():
            for index, item in enumerate(items):
                if (target := targets.get(id(owner := get_owner(item)))) is not None and item.size:
                    offset = item.ctypes.data - owner.ctypes.data
                    items[index] = np.ndarray(item.shape, item.dtype, target, offset, item.strides)

    def _list_uses(self) -> list[list[Array]]:
        return [self.inputs, *(call.arguments for call in self.calls), self.outputs]

    def _list_keys(self, items: Sequence[Array]) -> list[int]:
        """Return the ids of the temporaries of which `items` are views."""
        return [key for item in items if (key := id(get_owner(item))) in self._temporaries]
