"""Reads the chunks of the formats 1 and 2, which have no stamps. The next write converts each.

A stamp is derived from the chunk's version and the layer's position. It is below every stamp of
the later formats. Format 4 reads the records of format 3 unchanged, but cannot apply every
operation that was logged for it.
"""

from collections.abc import Callable, Iterable, Iterator

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace

from splitcast.storage.readings.chunks import TOMBSTONE, Chunk, find_readings
from splitcast.storage.readings.layers import BARRIERS, Layer, compute_sums
from splitcast.storage.readings.operations import Change, RequestRecord, StoreReadings
from splitcast.storage.readings.stamps import (
    POST_BIT,
    STAMP_STEP,
    decode_chunk,
    encode_chunk,
    find_newest_stamp,
    has_tombstones,
    set_stamp,
)

# Under these descriptions, a restore and a replica's merge stored acknowledged posts as an import.
RECOVERY_DESCRIPTIONS = ("readings of the replaced store", "readings that a rollback had removed")


class LegacyParts(Struct, array_like=True):
    updated_at: float
    content: Chunk


class _LoggedOperation(Struct):
    """The fields that tell which release has encoded an operation."""

    type: str
    stamp: int | None = None
    other_ids: tuple[str, ...] | None = None


def needs_earlier_release(data: bytes) -> bool:
    """Return whether the encoded operation is an undo, redo or restore of a release before 0.7.0.

    Its effect depends on rules that this release lacks, such as which posts share a change.
    """
    match msgpack.decode(data, type=_LoggedOperation):
        case _LoggedOperation(type="RestoreValues" | "ShiftStamps"):
            return True
        case _LoggedOperation(type="MergeRecords", stamp=int()):
            return True
        case _LoggedOperation(type="RevertChange", other_ids=None):
            return True
    return False


def read_former_request(
    operation: StoreReadings, read_request: Callable[[str], RequestRecord | None]
) -> RequestRecord | None:
    """Release 0.5.0 recorded no stamp, and each operation of a split post as ID-POSITION."""
    former_id = operation.former_request_id
    request = read_request(former_id) if former_id else None
    if request and not request.stamp and operation.position:
        return request if read_request(f"{former_id}-{operation.position}") else None
    return request


def convert_chunk(chunk: Chunk) -> Chunk:
    return chunk if chunk.stamps else set_stamp(chunk, _compute_stamp(chunk.version, 0, True))


def convert_change(change: Change, legacy_version: int) -> Change:
    """Format 2 did not record reversals, so a change counts as reverted at `legacy_version`."""
    change = change if change.stamp else replace(change, reversal_stamp=legacy_version)
    return replace(change, kind="post") if change.description in RECOVERY_DESCRIPTIONS else change


def convert_layers(
    layers: Iterable[Layer], version: int, read_change: Callable[[str], Change | None]
) -> list[Layer]:
    """Values of unknown origin count as posted."""
    converted = []
    for position, layer in enumerate(layers):
        change = read_change(layer.change_id) if layer.change_id else None
        stamp = _compute_stamp(version, position, change is None or change.kind == "post")
        converted.append(replace(layer, content=set_stamp(layer.content, stamp)))
    return converted


def convert_parts(
    parts: LegacyParts, period_s: int, current: Chunk | None, layers: list[Layer], interval_s: int
) -> list[Layer]:
    """Return the parts, and barriers for the complete ones whose sum was removed."""
    layer = Layer("", set_stamp(parts.content, 0), period_s=period_s)
    sums = compute_sums([layer], interval_s)[period_s]
    stored = decode_chunk(current).align_cells(sums)
    masks = {key: np.isnan(stored.get_values(key)) for key in sums.values}
    for values in sums.values.values():
        values[np.isfinite(values)] = TOMBSTONE
    content = encode_chunk(sums.select_cells(masks))
    barriers = [Layer("", set_stamp(content, POST_BIT), period_s=BARRIERS)] if content else []
    return [*_assign_parts(layer, current, layers, interval_s), *barriers]


def _assign_parts(
    parts: Layer, current: Chunk | None, layers: list[Layer], interval_s: int
) -> Iterator[Layer]:
    """Parts belong to the last post change that wrote their sum, so that its undo removes them.

    So do the pending parts in its rows and columns, as in format 2, unless it has posted none.
    """
    remaining = decode_chunk(parts.content)
    for layer in reversed(layers):
        if layer.change_id and not (layer.is_undone or layer.period_s):
            sums = decode_chunk(layer.content).align_cells(remaining, interval_s)
            axes, times = layer.content.get_block(), remaining.timestamps // interval_s * interval_s
            is_covered = np.isin(times, axes.timestamps)[:, None] & np.isin(
                remaining.detector_ids, axes.detector_ids
            )
            is_pending = ~find_readings(decode_chunk(current).align_cells(remaining, interval_s))
            is_pending &= _may_have_parts(layer, parts, layers, interval_s)
            is_own = find_readings(sums) | (is_covered & is_pending)
            is_own &= bool(find_newest_stamp(layer.content) & POST_BIT)
            if own := encode_chunk(remaining.select_cells(dict.fromkeys(remaining.values, is_own))):
                yield replace(parts, change_id=layer.change_id, content=own)
            remaining = remaining.select_cells(dict.fromkeys(remaining.values, ~is_own))
    if content := encode_chunk(remaining):
        yield replace(parts, content=content)


def _may_have_parts(layer: Layer, parts: Layer, layers: list[Layer], interval_s: int) -> bool:
    """A post of parts leaves those of its sums, until a deletion or an undo removes them."""
    block = parts.content.get_block()
    sums = decode_chunk(layer.content).align_cells(block, interval_s)
    return bool((find_readings(sums) & find_readings(block)).any()) or any(
        item.is_undone or has_tombstones(item.content) for item in layers
    )


def _compute_stamp(version: int, position: int, is_post: bool) -> int:
    return version * STAMP_STEP + 2 * (position + 1) + POST_BIT * is_post
