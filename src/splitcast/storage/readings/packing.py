"""The compact form of a layer's values in the record of a chunk's layers.

Most cells of a layer are empty, are tombstones, or equal the chunk's current reading. A packed
layer has a compressed kind for each cell, and a value only for the others. So deleting one
detector adds no second copy of the other detectors, and tombstones take almost no space.
"""

import zlib
from functools import lru_cache

import numpy as np
from msgspec import Raw, Struct, msgpack
from numpy.typing import NDArray

from splitcast.schema.quantities import Quantity
from splitcast.storage.readings.chunks import TOMBSTONE, Chunk
from splitcast.storage.readings.stamps import StampedBlock

MIN_PACKED_BYTES = 1024  # of values
MAX_LITERAL_SHARE = 0.9  # of the cells; with more, packing saves too little for its CPU time
COMPRESSION_LEVEL = 1


class _PackedChunk(Struct, array_like=True):
    timestamps: bytes
    detector_ids: bytes  # compressed
    quantities: list[Quantity]
    masks: bytes  # compressed bits [kind, quantity, time, detector]: current, tombstone, literal
    literals: bytes  # little-endian float32


def pack_content(content: Chunk, current: Chunk | None) -> bytes | None:
    """Return None if packing saves little. With `current`, the result refers to its values."""
    if content.count_value_bytes() < MIN_PACKED_BYTES:
        return None
    values = np.frombuffer(b"".join(content.values.values()), "<f4")
    is_current = np.zeros(len(values), np.bool_)
    is_literal = np.isfinite(values)
    if current:
        is_current = is_literal & (
            values.view("<u4") == _align_values(current, content).view("<u4")
        )
        is_literal &= ~is_current
    if np.count_nonzero(is_literal) > MAX_LITERAL_SHARE * len(values):
        return None
    masks = np.packbits([is_current, values == TOMBSTONE, is_literal], axis=1)
    packed = _PackedChunk(
        bytes(content.timestamps),
        _compress_detector_ids(bytes(content.detector_ids)),
        list(content.values),
        zlib.compress(masks.tobytes(), COMPRESSION_LEVEL),
        values[is_literal].tobytes(),
    )
    return msgpack.encode(packed)


def unpack_content(data: bytes, current: Chunk | None) -> Chunk:
    """Without `current`, the cells that refer to it are empty."""
    packed = msgpack.decode(data, type=_PackedChunk)
    detector_ids = Raw(zlib.decompress(packed.detector_ids))
    content = Chunk(0, False, memoryview(packed.timestamps), detector_ids, {})
    axes = content.get_block()
    shape = len(packed.quantities), len(axes.timestamps) * len(axes.detector_ids)
    rows = np.full(shape, np.nan, "<f4")
    content.values = dict(zip(packed.quantities, (row.data.cast("B") for row in rows), strict=True))
    values, bits = rows.reshape(-1), np.frombuffer(zlib.decompress(packed.masks), np.uint8)
    masks = np.unpackbits(bits.reshape(3, -1), axis=1, count=len(values)).view(np.bool_)
    is_current, is_tombstone, is_literal = masks
    if current and is_current.any():
        np.copyto(values, _align_values(current, content), where=is_current)
    values[is_tombstone] = TOMBSTONE
    values[is_literal] = np.frombuffer(packed.literals, "<f4")
    content.values = {quantity: each.toreadonly() for quantity, each in content.values.items()}
    return content


def _align_values(current: Chunk, content: Chunk) -> NDArray[np.float32]:
    """Return the values of `current` in the cells of `content`, as one flat array."""
    block = current.get_block()
    unstamped = StampedBlock(block.timestamps, block.detector_ids, block.values, {})
    aligned = unstamped.align_cells(content.get_block())
    return np.concatenate([aligned.get_values(quantity).ravel() for quantity in content.values])


@lru_cache(maxsize=2)
def _compress_detector_ids(data: bytes) -> bytes:
    return zlib.compress(data, COMPRESSION_LEVEL)
