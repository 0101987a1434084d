"""Immutable float32 arrays whose successive versions are defined by small records.

An update adds `scale * level` to every `stride`-th value, with one signed byte per level. The model
changes its weights only by `replay_update`, so the update is the exact difference, and a store or a
replica needs nothing else. Replaying it takes one multiplication and one addition per value, which
IEEE 754 rounds alike on every CPU. journal/step-record.md compares the alternatives.
"""

import struct

import numpy as np
import xxhash
from numpy.typing import NDArray

from splitcast.schema.arrays import Floats

MAX_LEVEL = 127
MIN_SCALE = 1e-20  # keeps the products out of the subnormal range, which a CPU may flush to zero
_HEADER = struct.Struct("<BBf")  # start, stride, scale
_VALUE_TYPE = np.dtype("<f4")


class UpdatedBytes(bytes):
    """An array's data, with the `update` that produced it from that of `previous_checksum`."""

    update: bytes
    checksum: bytes
    previous_checksum: bytes


def freeze_array(array: Floats) -> Floats:
    """Return a copy in immutable bytes, which every checkpoint can share without comparing it."""
    return np.ndarray(array.shape, array.dtype, array.tobytes())


def round_change(change: Floats) -> tuple[Floats, NDArray[np.int8]]:
    """Return a scale and levels, whose product is within half a level of `change`."""
    scale = np.maximum(np.abs(change).max() / MAX_LEVEL, MIN_SCALE) if change.size else change.sum()
    return scale, np.rint(change / scale).astype(np.int8)


def add_change(frozen: Floats, change: Floats, start: int = 0, stride: int = 1) -> Floats:
    """Return the flat `frozen` with the rounded `change` added to `[start::stride]`."""
    return add_levels(frozen, *round_change(change), start, stride)


def add_levels(
    frozen: Floats,
    scale: Floats,
    levels: NDArray[np.int8],
    start: int,
    stride: int,
    buffer: bytearray | None = None,
) -> Floats:
    """`frozen` is a result of this function or `freeze_array`. See `apply_update` for `buffer`."""
    previous: object = frozen.base
    assert isinstance(previous, bytes), "the array is not frozen"
    data = apply_update(previous, _HEADER.pack(start, stride, scale) + levels.tobytes(), buffer)
    return np.ndarray(frozen.shape, np.float32, data)


def apply_update(previous: bytes, update: bytes, buffer: bytearray | None = None) -> UpdatedBytes:
    """`buffer` is the caller's copy of `previous`, if it has one. It is updated too."""
    replay_update(buffer := buffer or bytearray(previous), update)
    data = UpdatedBytes(buffer)
    data.update, data.previous_checksum = update, get_checksum(previous)
    data.checksum = xxhash.xxh3_64_digest(data)
    return data


def replay_update(buffer: bytearray, update: bytes) -> None:
    """Change `buffer` in place. Raise ValueError if `update` is for another size."""
    start, stride, scale = _HEADER.unpack_from(update)
    values = np.frombuffer(buffer, _VALUE_TYPE)[start::stride]
    change = np.frombuffer(update, np.int8, -1, _HEADER.size).astype(np.float32)
    change *= scale
    values += change


def find_update(previous: bytes, data: bytes) -> bytes | None:
    """Return the update that turns `previous` into `data`, if `data` was made by one."""
    if isinstance(data, UpdatedBytes) and data.previous_checksum == get_checksum(previous):
        return data.update
    return None


def get_checksum(data: bytes) -> bytes:
    return data.checksum if isinstance(data, UpdatedBytes) else xxhash.xxh3_64_digest(data)
