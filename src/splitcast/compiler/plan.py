"""Rewrites a trace so that it makes fewer calls, and touches less memory."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from itertools import pairwise

from splitcast.compiler.trace import Buffer, Call, View

ALIGNMENT = 64

_Use = tuple[int, View, bool]  # the index of a call, one of its views, and whether it writes that


def remove_unused_calls(calls: Sequence[Call]) -> list[Call]:
    needed: set[Buffer] = set()
    selected = []
    for call in reversed(calls):
        if (output := call.views[0].buffer) in needed or output.role != "temporary":
            needed.update(view.buffer for view in call.views)
            selected.append(call)
    return selected[::-1]


def fuse_additions(calls: Sequence[Call]) -> list[Call]:
    """Where a product is only added to an array, by the next call, make that array its addend."""
    uses, fused = _list_uses(calls), list(calls[:1])
    for previous, call in pairwise(calls):
        product, *factors = previous.views[:3]
        output, *terms = call.views
        addends = [view for view in terms if view.buffer is not product.buffer]
        if (
            (previous.operation, call.operation, len(addends)) == ("matmul", "add", 1)
            and len(uses[product.buffer]) == 2
            and all(view.buffer is not output.buffer for view in factors)
            and all(view.layout.flags.c_contiguous for view in call.views)
            and all(view.layout.dtype == product.layout.dtype for view in call.views)
            and output.layout.size == product.layout.size
        ):
            output, addend = (replace(x, layout=product.layout) for x in (output, *addends))
            fused[-1] = Call("matmul", [output, *factors, addend])
        else:
            fused.append(call)
    return fused


def remove_copies(calls: Sequence[Call]) -> list[Call]:
    """Where a call copies a whole temporary, compute that in the copy's target instead."""
    uses, kept = _list_uses(calls), []
    for index, call in reversed(list(enumerate(calls))):
        target, source = call.views[0], call.views[-1]
        if call.operation != "copy" or not _can_replace(source, target, index, uses):
            kept.append(call)
            continue
        for use in uses.pop(source.buffer):
            use[1].buffer = target.buffer
            use[1].offset += target.offset
            uses[target.buffer].append(use)
    return kept[::-1]


def allocate_temporaries(calls: Sequence[Call]) -> dict[Buffer, range]:
    """Return each temporary's bytes in one workspace. It reuses those that are no longer read."""
    spans: dict[Buffer, range] = {}
    live: list[tuple[int, int, int]] = []  # the start, the stop and the index of the last use
    for buffer, uses in _list_uses(calls).items():
        if buffer.role == "temporary":
            live = sorted(item for item in live if item[2] >= uses[0][0])
            start, size = 0, -(-buffer.array.nbytes // ALIGNMENT) * ALIGNMENT
            for other_start, other_stop, _ in live:
                if start + size <= other_start:
                    break
                start = other_stop
            spans[buffer] = range(start, start + size)
            live.append((start, start + size, uses[-1][0]))
    return spans


def _list_uses(calls: Sequence[Call]) -> dict[Buffer, list[_Use]]:
    uses = defaultdict(list)
    for index, call in enumerate(calls):
        for position, view in enumerate(call.views):
            uses[view.buffer].append((index, view, position == 0))
    return uses


def _can_replace(source: View, target: View, index: int, uses: dict[Buffer, list[_Use]]) -> bool:
    """Return whether `source` can live in `target`, to which call `index` copies it."""
    if not (
        source.buffer.role == "temporary"
        and source.buffer is not target.buffer
        and target.buffer.role != "input"  # which another input may overlap
        and source.layout.dtype == target.layout.dtype
        and source.layout.nbytes == source.buffer.array.nbytes
        and source.layout.flags.c_contiguous
        and target.layout.flags.c_contiguous
    ):
        return False
    first_index = min(use[0] for use in uses[source.buffer])
    last_index = max(use[0] for use in uses[source.buffer])
    conflicts = (
        view
        for other, view, is_write in uses[target.buffer]
        if first_index <= other < index or (is_write and index < other <= last_index)
    )
    return not any(x.is_indexed or _may_overlap(x, target) for x in conflicts) and not any(
        is_write and other > index for other, _, is_write in uses[source.buffer]
    )


def _may_overlap(view: View, contiguous: View) -> bool:
    layout = view.layout
    extents = [(size - 1) * step for size, step in zip(layout.shape, layout.strides, strict=True)]
    start = view.offset + sum(item for item in extents if item < 0)
    stop = view.offset + sum(item for item in extents if item > 0) + layout.itemsize
    return start < contiguous.offset + contiguous.layout.nbytes and contiguous.offset < stop
