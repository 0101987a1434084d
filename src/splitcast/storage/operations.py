"""The operations that change a reading store. Nothing else does.

A store applies each one deterministically in one transaction, so stores that apply the same
sequence have the same content. `changes.py` splits long imports, deletions and undos into
operations of bounded size. Time spans are half-open, in Unix seconds.
"""

import math
from typing import Any, Literal, NamedTuple

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import asdict

from splitcast.region.readings import ReadingBlock, ReadingParts

UNDO_PERIOD_DAYS = 90
LOST_CHANGE_DESCRIPTION = "a change whose record was corrupt"


class Change(Struct, kw_only=True):
    change_id: str
    kind: Literal["import", "post", "delete"]
    description: str
    created_at: float
    updated_at: float
    start: int  # the span of the readings that it wrote
    end: int
    added: int = 0
    overwritten: int = 0
    deleted: int = 0
    is_undone: bool = False
    is_listed: bool = True  # false for a post of several operations, until one of them overwrites
    is_complete: bool = False  # that post has ended without overwriting, so it stays unlisted
    reversal_stamp: int = 0  # of its last undo or redo
    stamp: int = 0  # of this record
    direction_count: int = 0  # of switches between undo and redo; odd after an undo's operation
    is_unfinished: bool = False  # an import or deletion that lacks its last operation
    selection_digest: str = ""  # of a deletion's span and detectors, to recognize its repetition
    latest_chunk_start: int = 0  # in the store at its last write, whose clock may have been behind

    def mark_updated(self, now: float) -> None:
        """A restore compares updated_at, so it increases whatever the clock does."""
        self.updated_at = max(now, math.nextafter(self.updated_at, math.inf))

    def is_past_undo_period(self, now: float, wall_time: float) -> bool:
        """A chunk after `wall_time` is misdated, or the clock is as far behind as at the change."""
        chunk_start = self.latest_chunk_start if self.latest_chunk_start <= wall_time else 0
        age_s = now - max(self.updated_at, chunk_start)
        return age_s > (UNDO_PERIOD_DAYS if self.is_listed else 1) * 86_400


class FinalChange(Struct, frozen=True, array_like=True):
    """What remains of a change after its undo period, for a backup that still has its layers."""

    change_id: str
    is_undone: bool


class Session(NamedTuple):
    """The first write after a store was opened. Only there can a copy diverge from its original."""

    stamp: int
    time: float


class LegacyFork(NamedTuple):
    """Evidence that a store went on in format 2 without the writes of a backup."""

    stamp: int  # from which on its chunks were certainly written since
    final_before: float  # the backup may have no trace of what it replaced before this time


class OperationResult(Struct, frozen=True, omit_defaults=True):
    """Counts of readings, each of one detector and interval."""

    added: int = 0  # or gained a quantity
    overwritten: int = 0  # had another value
    deleted: int = 0
    pending_intervals: int = 0  # received a part, and lack another
    change_id: str | None = None
    kept: int = 0  # have another value, which the operation was not allowed to replace
    stamp: int = 0  # see StoreReadings.stamp
    may_repeat: bool = False  # a split post needs JoinRepetition, unless it overwrites

    def __add__(self, other: "OperationResult") -> "OperationResult":
        return OperationResult(
            self.added + other.added,
            self.overwritten + other.overwritten,
            self.deleted + other.deleted,
            self.pending_intervals + other.pending_intervals,
            other.change_id or self.change_id,
            self.kept + other.kept,
            may_repeat=self.may_repeat or other.may_repeat,
        )


class RequestRecord(OperationResult, frozen=True):
    """The sum of the results for one request id. Only a post has a stamp."""

    change_ids: tuple[str, ...] = ()  # that hold its values
    joined_ids: tuple[str, ...] = ()  # of the changes whose values it has repeated

    def add_result(self, result: OperationResult) -> "RequestRecord":
        fields: dict[str, Any] = asdict(self + result) | {"stamp": self.stamp}
        return RequestRecord(**fields, change_ids=self.change_ids, joined_ids=self.joined_ids)

    def get_result(self) -> OperationResult:
        return OperationResult() + self


class _Operation(Struct, frozen=True, kw_only=True):
    time: float  # the proposer's wall clock; the store reads no clock
    request_id: str = ""  # "" is no id; an operation with a known id gets the first result
    aliases: dict[str, str] = {}  # former detector ids, which are renamed in each written chunk


class StoreReadings(_Operation, frozen=True, kw_only=True, tag="StoreReadings"):
    """Posted readings. If they overwrite a stored value, they form a change that can be undone.

    The operations with one request_id are one write, at the time of the first. Each adds the cells
    that the earlier ones lacked, and gets the sum of all their results.
    """

    block: ReadingBlock  # NaN leaves a stored value unchanged
    parts: tuple[ReadingParts, ...] = ()
    imported: bool = False  # exempt from retention
    is_split: bool = False  # the request has several operations
    is_last: bool = False  # of those
    legacy_position: int = 0  # release 0.5.0 recorded this operation as REQUEST_ID-POSITION
    # Unless it is None, the first result of a request has its stamp. 0 selects the next one.
    stamp: int | None = None


class JoinRepetition(_Operation, frozen=True, kw_only=True, tag="JoinRepetition"):
    """Move what a split post has only repeated to the changes that wrote it, in a span's chunks.

    Until then it is a later write, since any of its operations might overwrite.
    """

    post_id: str  # its request_id
    start: int
    end: int
    is_last: bool


class ImportReadings(_Operation, frozen=True, kw_only=True, tag="ImportReadings"):
    change_id: str
    description: str
    block: ReadingBlock
    parts: tuple[ReadingParts, ...] = ()
    imported: bool = True  # exempt from retention
    overwrite: bool = True  # if false, readings that have another value stay
    is_last: bool = True  # of its change


class DeleteReadings(_Operation, frozen=True, kw_only=True, tag="DeleteReadings"):
    change_id: str
    description: str
    start: int
    end: int
    detector_ids: tuple[str, ...] | None = None  # None selects all
    selection_digest: str = ""  # see Change
    is_last: bool = True  # of its change


class RevertChange(_Operation, frozen=True, kw_only=True, tag="RevertChange"):
    """Undo or redo the part of a change that lies in a span of whole chunks."""

    change_id: str
    is_undone: bool
    start: int
    end: int
    stamp: int = 0  # of a reversal that is copied from a backup


class FinalizeChange(_Operation, frozen=True, kw_only=True, tag="FinalizeChange"):
    """Discard what an undo or redo of a change would need, in a span of whole chunks."""

    change_id: str
    start: int
    end: int


class ExpireReadings(_Operation, frozen=True, kw_only=True, tag="ExpireReadings"):
    """Delete the posted readings in a span of whole chunks."""

    start: int
    end: int
    expiry_end: int = 0  # earlier readings have expired, if the proposer's clock is right


class ShiftStamps(_Operation, frozen=True, kw_only=True, tag="ShiftStamps"):
    """Move the stamps from `first_stamp` on above `saved_stamp`, in a span of whole chunks.

    An interrupted sequence keeps its own range, and the next one completes it.
    """

    first_stamp: int  # 0 only completes an interrupted sequence
    saved_stamp: int
    start: int
    end: int
    is_last: bool = False


class MergeRecords(_Operation, frozen=True, kw_only=True, tag="MergeRecords"):
    """Add records of a backup. Changes come before the layers that refer to them."""

    stamp: int  # the backup's highest
    history_id: int = 0
    screening: bytes | None = None  # the site reloads its history, with this snapshot if not empty
    sessions: list[Session] = []
    fork: LegacyFork | None = None
    changes: list[Change] = []
    final_changes: list[FinalChange] = []
    requests: list[tuple[str, RequestRecord]] = []  # newest first
    layers: dict[int, bytes] = {}  # an encoded list of Layer by chunk index
    screening_part: bytes = b""  # of a snapshot that exceeds one operation; `screening` is its last
    screening_index: int = 0  # the number of earlier parts


class RestoreValues(_Operation, frozen=True, kw_only=True, tag="RestoreValues"):
    """Import the values of a backup that differ, except over those that were posted after it."""

    change_id: str
    description: str
    layers: dict[int, bytes]  # as in MergeRecords


Operation = (
    StoreReadings
    | JoinRepetition
    | ImportReadings
    | DeleteReadings
    | RevertChange
    | FinalizeChange
    | ExpireReadings
    | ShiftStamps
    | MergeRecords
    | RestoreValues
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
