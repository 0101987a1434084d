"""The layers of a chunk hold what was written to it. Its readings are a function of them.

So an undo gives what the store would hold had the change never been made, whatever came after it.
A post that overwrites keeps its layers in a record of its own, a revision. The chunk has only the
merge of all revisions, so that a write costs the same however many there are.
See journal/write-stamps.md and journal/undo-by-request.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import permutations

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.chunks import Chunk, are_consecutive, find_readings, merge_blocks
from splitcast.storage.readings.parts import (
    find_corrections,
    mark_intervals,
    select_replaced_parts,
    sum_valid_parts,
)
from splitcast.storage.readings.stamps import (
    NO_STAMP,
    POST_BIT,
    Mask,
    StampedBlock,
    decode_chunk,
    encode_chunk,
    find_newest_stamp,
    merge_newest,
    remove_tombstones,
    rename_detectors,
)

WHOLE_INTERVALS = 0
BARRIERS = -1  # each cell invalidates the older parts of its interval
EXEMPTIONS = -2  # the whole value with the stamp of such a cell invalidates no part
RETAINED = -3  # the reading of such a cell never expires; see retention.py

REVISIONS_ID = "*"  # the change_id of the merged layers of all revisions


class Layer(Struct, frozen=True, array_like=True):
    change_id: str  # "" for writes that cannot be undone
    content: Chunk
    is_undone: bool = False
    period_s: int = WHOLE_INTERVALS  # or that of parts, or one of the negative constants


def combine_layers(
    layers: Iterable[Layer], interval_s: int, other_layers: Sequence[Layer] = ()
) -> list[Layer]:
    """Merge the layers that differ only in their content.

    A replaced part stays in a layer of its own while a whole value is compared with it. That
    includes the whole values of `other_layers`.
    """
    groups: dict[tuple[str, bool, int], list[Chunk]] = defaultdict(list)
    for layer in layers:
        groups[layer.change_id, layer.is_undone, layer.period_s].append(layer.content)
    merged = [
        Layer(change_id, merge_newest(contents), is_undone, period_s)
        for (change_id, is_undone, period_s), contents in groups.items()
    ]
    combined: list[Layer] = []
    wholes: list[StampedBlock] = []
    for layer, contents in zip(merged, groups.values(), strict=True):
        if layer.period_s > 0 and not are_consecutive(contents):
            wholes = wholes or [
                decode_chunk(item.content) for item in (*merged, *other_layers) if not item.period_s
            ]
            if wholes:
                axes = layer.content.get_block()
                for content in select_replaced_parts(contents, axes, wholes, interval_s):
                    combined.append(replace(layer, content=content))
        combined.append(layer)
    return combined


def rename_layers(layers: list[Layer], aliases: Mapping[str, str]) -> list[Layer]:
    return [replace(layer, content=rename_detectors(layer.content, aliases)) for layer in layers]


def compute_readings(layers: Sequence[Layer], interval_s: int) -> Chunk | None:
    """Return the newest whole value or complete sum of each cell, unless it was deleted."""
    contents = _list_contents(layers, WHOLE_INTERVALS)
    for sums in compute_sums(layers, interval_s).values():
        # Parts of format 2 have the stamp 0. Their sums were stored as whole values.
        masks = {quantity: stamps > 0 for quantity, stamps in sums.stamps.items()}
        if content := encode_chunk(sums.select_cells(masks)):
            contents.append(content)
    readings = remove_tombstones(merge_newest(contents)) if contents else None
    return readings and replace(readings, imported=has_imported_content(layers))


def compute_sums(layers: Sequence[Layer], interval_s: int) -> dict[int, StampedBlock]:
    """Return the sums by period_s. Among several periods, the most recent set of parts counts."""
    periods = _list_periods(layers)
    sums, oldest = {}, {}
    for period_s in periods:
        parts = merge_contents(layers, period_s)
        barriers = _compute_barriers(layers, parts, period_s, interval_s)
        sums[period_s], oldest[period_s] = sum_valid_parts(parts, period_s, interval_s, barriers)
    for period_s, other_s in permutations(periods, 2):
        own, other = oldest[period_s], oldest[other_s].align_cells(oldest[period_s])
        masks = {key: stamps >= other.get_stamps(key) for key, stamps in own.stamps.items()}
        sums[period_s] = sums[period_s].select_cells(masks)
    return sums


def select_valid_cells(layers: Sequence[Layer], period_s: int, interval_s: int) -> StampedBlock:
    """Return the newest cells of period_s, without the parts that no longer count."""
    block = merge_contents(layers, period_s)
    if period_s <= 0 or not block.values:
        return block
    barriers = _compute_barriers(layers, block, period_s, interval_s).align_cells(block, interval_s)
    return block.select_cells(
        {key: stamps >= barriers.get_stamps(key) for key, stamps in block.stamps.items()}
    )


def _compute_barriers(
    layers: Sequence[Layer], parts: StampedBlock, period_s: int, interval_s: int
) -> StampedBlock:
    """Return the stored barriers, and each newest whole value that has corrected a sum.

    Otherwise one repeated part would bring that sum back. `parts` are the newest of period_s.
    """
    stored, wholes = merge_contents(layers, BARRIERS), merge_contents(layers, WHOLE_INTERVALS)
    if not wholes.values:
        return stored
    limits = wholes.align_cells(parts, interval_s).compute_newest_stamps() & ~POST_BIT
    if not any(((each != NO_STAMP) & (each < limits)).any() for each in parts.stamps.values()):
        return stored
    versions = [decode_chunk(each).align_cells(parts) for each in _list_contents(layers, period_s)]
    corrections = find_corrections(versions, period_s, interval_s, wholes, stored)
    exemptions = [decode_chunk(x).align_cells(wholes) for x in _list_contents(layers, EXEMPTIONS)]
    masks = {}
    for key, stamps in corrections.stamps.items():
        masks[key] = stamps != NO_STAMP
        for exempt in exemptions:
            masks[key] &= stamps | POST_BIT != exempt.get_stamps(key) | POST_BIT
        # Release 0.6.0 may have set POST_BIT in a whole value, and not in the parts of its write.
        stamps &= ~POST_BIT
    if derived := encode_chunk(corrections.select_cells(masks)):
        return decode_chunk(merge_newest([*_list_contents(layers, BARRIERS), derived]))
    return stored


def exempt_later_sums(
    layers: Sequence[Layer], previous: Chunk | None, stamp: int, interval_s: int
) -> list[Layer]:
    """Keep a delayed write with `stamp`, which is in `layers`, from replacing a later sum."""
    if not (previous and _list_periods(layers) and find_newest_stamp(previous) > stamp):
        return []
    wholes = merge_contents(layers, WHOLE_INTERVALS)
    before, after = (
        decode_chunk(each).align_cells(wholes)
        for each in (previous, compute_readings(layers, interval_s))
    )
    masks = {
        key: before.get_stamps(key) > np.maximum(after.get_stamps(key), stamp) | POST_BIT
        for key in wholes.stamps
    }
    content = encode_chunk(wholes.select_cells(masks))
    return [Layer("", content, period_s=EXEMPTIONS)] if content else []


def find_valid_parts(layers: Sequence[Layer], block: ReadingBlock, interval_s: int) -> Mask:
    """Return, on the axes of `block`, whether an interval has a part that no barrier covers."""
    has_part = np.zeros((len(block.timestamps), len(block.detector_ids)), np.bool_)
    for period_s in _list_periods(layers):
        if content := encode_chunk(select_valid_cells(layers, period_s, interval_s)):
            for parts in align_parts(Layer("", content, period_s=period_s), block, interval_s):
                has_part |= find_readings(parts)
    return has_part


def align_parts(layer: Layer, block: ReadingBlock, interval_s: int) -> Iterator[StampedBlock]:
    """Yield `layer` on the axes of `block`, once for each of its parts of an interval."""
    content = decode_chunk(layer.content)
    for offset_s in range(0, interval_s, layer.period_s if layer.period_s > 0 else interval_s):
        yield content.align_cells(ReadingBlock(block.timestamps + offset_s, block.detector_ids, {}))


def mark_layers(layers: Iterable[Layer], interval_s: int) -> ReadingBlock:
    """Return the union of `mark_intervals`, whose axes cover all cells of `layers`."""
    return merge_blocks([mark_intervals(item.content.get_block(), interval_s) for item in layers])


def has_imported_content(layers: Iterable[Layer]) -> bool:
    return any(layer.content.imported and not layer.is_undone for layer in layers)


def can_expire(layers: Sequence[Layer]) -> bool:
    return not (has_imported_content(layers) or any(layer.change_id for layer in layers))


def _list_periods(layers: Iterable[Layer]) -> list[int]:
    return sorted({item.period_s for item in layers if item.period_s > 0 and not item.is_undone})


def _list_contents(layers: Iterable[Layer], period_s: int) -> list[Chunk]:
    return [item.content for item in layers if item.period_s == period_s and not item.is_undone]


def merge_contents(layers: Iterable[Layer], period_s: int) -> StampedBlock:
    contents = _list_contents(layers, period_s)
    return decode_chunk(merge_newest(contents) if contents else None)
