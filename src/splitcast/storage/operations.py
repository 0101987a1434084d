"""The operations that change a reading store. Nothing else does.

A store applies each one deterministically in one transaction, so stores that apply the same
sequence have the same content. `changes.py` splits long imports, deletions and undos into
operations of bounded size. Time spans are half-open, in Unix seconds.
"""

from typing import Any

import numpy as np
from msgspec import Struct, msgpack

from splitcast.region.readings import ReadingBlock, ReadingParts


class _Operation(Struct, frozen=True, kw_only=True, tag=True):
    time: float  # the proposer's wall clock; the store reads no clock
    # A repeated id gets the first result, and only adds posted readings that the store never held.
    request_id: str = ""  # "" is no id


class StoreReadings(_Operation, frozen=True, kw_only=True):
    """Posted readings. If they overwrite a stored value, they form a change that can be undone."""

    block: ReadingBlock  # NaN leaves a stored value unchanged
    parts: tuple[ReadingParts, ...] = ()
    imported: bool = False  # exempt from retention


class ImportReadings(_Operation, frozen=True, kw_only=True):
    change_id: str
    description: str
    block: ReadingBlock
    expected: ReadingBlock | None = None  # if set, only cells that still have these values change
    imported: bool = True  # exempt from retention


class DeleteReadings(_Operation, frozen=True, kw_only=True):
    change_id: str
    description: str
    start: int
    end: int
    detector_ids: tuple[str, ...] | None = None  # None selects all


class RevertChange(_Operation, frozen=True, kw_only=True):
    """Undo or redo the part of a change that lies in a span of whole chunks."""

    change_id: str
    is_undone: bool
    start: int
    end: int


class FinalizeChange(_Operation, frozen=True, kw_only=True):
    """Discard what an undo or redo of a change would need, in a span of whole chunks."""

    change_id: str
    start: int
    end: int


class ExpireReadings(_Operation, frozen=True, kw_only=True):
    """Delete the posted readings in a span of whole chunks, and old parts of intervals."""

    start: int
    end: int


Operation = (
    StoreReadings | ImportReadings | DeleteReadings | RevertChange | FinalizeChange | ExpireReadings
)


class OperationResult(Struct, frozen=True):
    """Counts of readings, each of one detector and interval."""

    added: int = 0  # or gained a quantity
    overwritten: int = 0  # had another value
    deleted: int = 0
    pending_intervals: int = 0  # received a part, and lack another
    change_id: str | None = None

    def __add__(self, other: "OperationResult") -> "OperationResult":
        return OperationResult(
            self.added + other.added,
            self.overwritten + other.overwritten,
            self.deleted + other.deleted,
            self.pending_intervals + other.pending_intervals,
            other.change_id or self.change_id,
        )


def encode_operation(operation: Operation) -> bytes:
    return msgpack.encode(operation, enc_hook=_encode_array)


def decode_operation(data: bytes | memoryview) -> Operation:
    operation: Operation = _DECODER.decode(data)
    return operation


def _encode_array(array: Any) -> tuple[str, tuple[int, ...], bytes]:
    return array.dtype.str, array.shape, array.tobytes()


def _decode_array(_: type, fields: Any) -> Any:
    dtype, shape, data = fields
    return np.frombuffer(data, dtype).reshape(shape)


_DECODER: msgpack.Decoder[Operation] = msgpack.Decoder(Operation, dec_hook=_decode_array)
