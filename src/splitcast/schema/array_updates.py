"""Immutable float32 arrays whose successive versions are defined by small records.

An update adds `scale * level` to every `stride`-th value, with one signed byte per level. The model
changes its weights only as `replay_update` does, so the update is the exact difference, and a store
or a replica needs nothing else. That takes one multiplication and one addition per value, which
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


def move_values(values: Floats, change: Floats) -> tuple[Floats, NDArray[np.int8]]:
    """Add `change`, rounded to 1/MAX_LEVEL of its largest magnitude. Return scale and levels."""
    scale = np.maximum(np.abs(change).max() / MAX_LEVEL, MIN_SCALE) if change.size else change.sum()
    levels = np.rint(change / scale).astype(np.int8)
    _add_levels(values, scale, levels)
    return scale, levels


def freeze_update(
    frozen: Floats,
    values: memoryview,
    start: int,
    stride: int,
    scale: Floats,
    levels: NDArray[np.int8],
) -> Floats:
    """Return a copy of `values`, whose `[start::stride]` differs from `frozen` by `move_values`.

    `frozen` is a result of this function or of `freeze_array`.
    """
    previous: object = frozen.base
    assert isinstance(previous, bytes), "the array is not frozen"
    update = _HEADER.pack(start, stride, scale) + levels.tobytes()
    return np.ndarray(frozen.shape, np.float32, _attach_update(values, previous, update))


def add_change(frozen: Floats, change: Floats, start: int = 0, stride: int = 1) -> Floats:
    """Return the flat `frozen` with the rounded `change` added to `[start::stride]`."""
    values = frozen.copy()
    scale, levels = move_values(values[start::stride], change.astype(np.float32, copy=False))
    return freeze_update(frozen, values.data, start, stride, scale, levels)


def apply_update(previous: bytes, update: bytes) -> UpdatedBytes:
    replay_update(buffer := bytearray(previous), update)
    return _attach_update(memoryview(buffer), previous, update)


def replay_update(buffer: bytearray, update: bytes) -> None:
    """Change `buffer` in place. Raise ValueError if `update` is for another size."""
    start, stride, scale = _HEADER.unpack_from(update)
    values = np.frombuffer(buffer, _VALUE_TYPE)[start::stride]
    _add_levels(values, scale, np.frombuffer(update, np.int8, -1, _HEADER.size))


def find_update(previous: bytes, data: bytes) -> bytes | None:
    """Return the update that turns `previous` into `data`, if `data` was made by one."""
    if isinstance(data, UpdatedBytes) and data.previous_checksum == get_checksum(previous):
        return data.update
    return None


def get_checksum(data: bytes) -> bytes:
    return data.checksum if isinstance(data, UpdatedBytes) else xxhash.xxh3_64_digest(data)


def _add_levels(values: Floats, scale: Floats, levels: NDArray[np.int8]) -> None:
    values += levels.astype(np.float32) * scale


def _attach_update(content: memoryview, previous: bytes, update: bytes) -> UpdatedBytes:
    data = UpdatedBytes(content)
    data.update, data.previous_checksum = update, get_checksum(previous)
    data.checksum = xxhash.xxh3_64_digest(data)
    return data
