"""The operations that change a reading store. Nothing else does.

A store applies each one deterministically in one transaction, so stores that apply the same
sequence have the same content. `changes.py` splits long imports, deletions and undos into
operations of bounded size. Time spans are half-open, in Unix seconds.
"""

from typing import Any, Literal

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import asdict, replace

from splitcast.schema.readings import ReadingBlock, ReadingParts

UNDO_PERIOD_DAYS = 90
LOST_CHANGE_DESCRIPTION = "a change whose record was corrupt"
SOURCE_DESCRIPTION_PREFIX = "source "  # of the change of a pulled source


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
    reversal_stamp: int = 0  # of its last undo or redo
    stamp: int = 0  # of this record
    direction_count: int = 0  # of switches between undo and redo; odd after an undo's operation
    is_unfinished: bool = False  # an import or deletion that lacks its last operation
    selection_digest: str = ""  # of a deletion's span and detectors, or of an undo's change ids
    latest_chunk_start: int = 0  # in the store at its last write, whose clock may have been behind
    reverted_ids: tuple[str, ...] = ()  # the changes whose repetitions it has undone
    restored_spans: tuple[tuple[str, int, int], ...] = ()  # of a restore: each change of its backup

    def is_past_undo_period(self, now: float, wall_time: float) -> bool:
        """The period starts at `latest_chunk_start` if the clock was behind that at the change.

        That field is ignored while it is after `wall_time`: either that chunk is misdated, or the
        clock is still behind.
        """
        chunk_start = self.latest_chunk_start if self.latest_chunk_start <= wall_time else 0
        age_s = now - max(self.updated_at, chunk_start)
        return age_s > (UNDO_PERIOD_DAYS if self.is_listed else 1) * 86_400


class FinalChange(Struct, frozen=True, array_like=True):
    """What remains of a change after its undo period, for a backup that still has its layers."""

    change_id: str
    is_undone: bool


class OperationResult(Struct, frozen=True, omit_defaults=True):
    """Counts of readings, each of one detector and interval."""

    added: int = 0  # or gained a quantity
    overwritten: int = 0  # had another value
    deleted: int = 0
    pending_intervals: int = 0  # received a part, and lack another
    change_id: str | None = None
    kept: int = 0  # have another value, which the operation was not allowed to replace
    stamp: int = 0  # see StoreReadings.stamp
    # Unlike `overwritten` and `pending_intervals`, these two do not depend on any stored value.
    existing: int = 0  # were posted, and had a reading before
    incomplete: int = 0  # received a part, and have no reading yet
    is_superseded: bool = False  # a duplicate post, of which a value was written or undone since
    is_conflict: bool = False  # nothing was stored, because the request_id had other rows

    def __add__(self, other: "OperationResult") -> "OperationResult":
        return OperationResult(
            self.added + other.added,
            self.overwritten + other.overwritten,
            self.deleted + other.deleted,
            self.pending_intervals + other.pending_intervals,
            other.change_id or self.change_id,
            self.kept + other.kept,
            existing=self.existing + other.existing,
            incomplete=self.incomplete + other.incomplete,
        )


class RequestRecord(OperationResult, frozen=True):
    """The sum of the results for one request id. Only a post has a stamp and the fields below."""

    change_ids: tuple[str, ...] = ()  # that hold its values
    rows_digest: str = ""
    operation_count: int = 0  # that were applied; 0 if a release before 0.7.0 accepted the post
    is_unapplied: bool = False  # a restore has added the id, and left a value of its post out

    def add_result(self, result: OperationResult) -> "RequestRecord":
        fields: dict[str, Any] = asdict(self + result) | {"stamp": self.stamp}
        return replace(self, **fields)

    def get_result(self) -> OperationResult:
        return OperationResult() + self


class _Operation(Struct, frozen=True, kw_only=True):
    time: float  # the proposer's wall clock; the store reads no clock
    request_id: str = ""  # "" is no id; an operation with a known id gets the first result
    aliases: dict[str, str] = {}  # former detector ids, which are renamed in each written chunk


class StoreReadings(_Operation, frozen=True, kw_only=True, tag="StoreReadings"):
    """Posted readings. If a request overwrites a value, all that it has changed is one change.

    The operations with one request_id are one write, with the stamp of the first. Each is applied
    once, and gets the sum of all their results.
    """

    block: ReadingBlock  # NaN leaves a stored value unchanged
    parts: tuple[ReadingParts, ...] = ()
    imported: bool = False  # exempt from retention
    history_end: int | None = None  # limits that to its values in the chunks with an earlier row
    is_split: bool = False  # the request has several operations
    position: int = 0  # among those
    rows_digest: str = ""  # of all those, if the client chose the request_id
    former_request_id: str = ""  # under which a release before 0.7.0 recorded the same request
    legacy_position: int | None = None  # None unless release 0.6.0 logged this operation
    # Unless it is None, the first result of a request has its stamp. 0 selects the next one.
    stamp: int | None = None


class SourceProgress(Struct, frozen=True, omit_defaults=True):
    """Which times a source has requested from a feed with history."""

    timestamp: int = 0  # of the newest reading of its finished polls
    first_timestamp: int = 0  # it has never requested an earlier time
    gaps: tuple[tuple[int, int], ...] = ()  # the spans between those two that it has yet to request


class SourceUpdate(Struct, frozen=True, omit_defaults=True):
    """A change to the records of `source_state.py`."""

    session: str = ""
    begins_session: bool = False
    documents: dict[str, bytes] = {}  # by name; they are saved with a poll's first readings
    deleted_names: tuple[str, ...] = ()  # these and `progress` are saved with its last readings
    progress: SourceProgress | None = None

    def has_changes(self) -> bool:
        return self != SourceUpdate(self.session)


class StorePulledReadings(StoreReadings, frozen=True, kw_only=True, tag="StorePulledReadings"):
    """Like a post, but it writes only the values that `source` has changed. See `pulled.py`."""

    source: str
    source_time: (
        int  # orders the values of `source`; about the Unix nanoseconds at which it had them
    )
    # Release 0.7.0 logged none. If its session has ended, the result `is_conflict`.
    update: SourceUpdate | None = None
    records_repetitions: bool = False  # a repeated value gets `source_time` too


class RestorePulledValues(_Operation, frozen=True, kw_only=True, tag="RestorePulledValues"):
    """Adds to the record of what `source` has sent, where it is newer. It changes no reading."""

    source: str
    source_time: int
    content: ReadingParts
    # The source time of each cell, as in Chunk. Release 0.7.0 logged none, and only filled gaps.
    stamps: list[bytes] = []


class RestoreSourceRecord(_Operation, frozen=True, kw_only=True, tag="RestoreSourceRecord"):
    """Merges a backup's SourceRecord into the store."""

    source: str
    name: str
    content: bytes


class RestoreDeletions(_Operation, frozen=True, kw_only=True, tag="RestoreDeletions"):
    """Records the deletions of a backup, so that an older one fills none. It hides no value."""

    change_id: str
    description: str
    tombstones: ReadingBlock
    imported: bool  # exempt from retention, like the readings that they have deleted


class RestoreRecords(_Operation, frozen=True, kw_only=True, tag="RestoreRecords"):
    """Adds the request ids and the ids of undone changes that only a backup has."""

    requests: tuple[tuple[str, RequestRecord, int], ...] = ()  # see Records.restore_request
    undone_ids: tuple[str, ...] = ()


class ImportReadings(_Operation, frozen=True, kw_only=True, tag="ImportReadings"):
    change_id: str
    description: str
    block: ReadingBlock
    parts: tuple[ReadingParts, ...] = ()
    imported: bool = True  # exempt from retention
    overwrite: bool = True  # if false, readings that have another value stay
    is_last: bool = True  # of its change
    restored_spans: tuple[tuple[str, int, int], ...] = ()  # see Change


class DeleteReadings(_Operation, frozen=True, kw_only=True, tag="DeleteReadings"):
    change_id: str
    description: str
    start: int
    end: int
    detector_ids: tuple[str, ...] | None = None  # None selects all
    selection_digest: str = ""  # see Change
    is_last: bool = True  # of its change


class _ChangesOperation(_Operation, frozen=True, kw_only=True):
    """Concerns the part of some changes that lies in a span of whole chunks."""

    change_id: str
    other_ids: tuple[str, ...] = ()
    start: int
    end: int

    def get_change_ids(self) -> tuple[str, ...]:
        return self.change_id, *self.other_ids


class RevertChange(_ChangesOperation, frozen=True, kw_only=True, tag="RevertChange"):
    """Undo or redo changes."""

    is_undone: bool


class RevertRepetitions(_ChangesOperation, frozen=True, kw_only=True, tag="RevertRepetitions"):
    """Write back what the changes have replaced, where a later write has repeated their value.

    It regards them as undone, so its preview counts those readings before the undo.
    """

    new_change_id: str
    description: str
    selection_digest: str  # see Change


class FinalizeChange(_ChangesOperation, frozen=True, kw_only=True, tag="FinalizeChange"):
    """Discard what an undo or redo of changes would need."""


class ExpireReadings(_Operation, frozen=True, kw_only=True, tag="ExpireReadings"):
    """Delete the posted readings in a span of whole chunks."""

    start: int
    end: int
    expiry_end: int = 0  # earlier readings have expired, if the proposer's clock is right


class PackLayers(_Operation, frozen=True, kw_only=True, tag="PackLayers"):
    """Rewrite the layers of the chunks before `end_index` that an earlier format has left."""

    end_index: int


class MergeRecords(_Operation, frozen=True, kw_only=True, tag="MergeRecords"):
    """Ends a restore."""

    screening: bytes | None = None  # the site reloads its history, with this snapshot if not empty
    screening_part: bytes = b""  # of a snapshot that exceeds one operation; `screening` is its last
    screening_index: int = 0  # the number of earlier parts


class JoinRepetition(_Operation, frozen=True, kw_only=True, tag="JoinRepetition"):
    """Only in the log of release 0.6.0. It has no effect."""


Operation = (
    StoreReadings
    | StorePulledReadings
    | RestorePulledValues
    | RestoreDeletions
    | RestoreRecords
    | PackLayers
    | RestoreSourceRecord
    | ImportReadings
    | DeleteReadings
    | RevertChange
    | RevertRepetitions
    | FinalizeChange
    | ExpireReadings
    | MergeRecords
    | JoinRepetition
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
