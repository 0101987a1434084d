"""What a log entry's `command` can be, and how a step is stored in an entry."""

import secrets
from typing import ClassVar

from msgspec import Struct, msgpack
from msgspec.structs import replace

from splitcast.engine.checkpoint import AuditRecord, Checkpoint, PackedArray
from splitcast.errors import InputError
from splitcast.replication.messages import Step
from splitcast.storage.common.deltas import PartsCoder
from splitcast.storage.readings.loss_report import GAP_FILE, LOSS_FILE
from splitcast.storage.readings.operations import Operation, OperationResult, encode_operation


class _Command(Struct, frozen=True, array_like=True):
    pass


class RecordAudit(_Command, frozen=True, tag="RecordAudit"):
    record: AuditRecord
    earlier_records: list[AuditRecord] = []  # of the steps that were saved together with it


class ChangeReadings(_Command, frozen=True, tag="ChangeReadings"):
    command_id: str  # by which its proposer finds the result
    operation: bytes  # has a request_id, so that a repeated proposal changes nothing


class Barrier(_Command, frozen=True, tag="Barrier"):
    """Once its proposer has applied it, that replica's stores have every earlier command."""

    command_id: str


class RecordLoss(_Command, frozen=True, tag="RecordLoss"):
    """The trainer's record of lost readings, which its successors must report too."""

    command_id: str
    content: bytes  # empty without a loss
    file_name: ClassVar[str] = LOSS_FILE


class RecordGap(RecordLoss, frozen=True, tag="RecordGap"):
    """Likewise for a stop that cannot be told from a rollback."""

    file_name: ClassVar[str] = GAP_FILE


class ConfirmMerge(_Command, frozen=True, tag="ConfirmMerge"):
    """Only in the entries of log format 2. It has no effect."""

    command_id: str
    step_time: int  # Unix seconds


class ChangeFile(_Command, frozen=True, tag="ChangeFile"):
    """Only in the entries of log format 1. `migration.py` applies it."""

    command_id: str
    name: str
    expected_version: int
    content: bytes


Command = (
    RecordAudit | ChangeReadings | Barrier | RecordLoss | RecordGap | ConfirmMerge | ChangeFile
)
REPORT_COMMANDS = {each.file_name: each for each in (RecordLoss, RecordGap)}
COMMAND_DECODER: msgpack.Decoder[Command] = msgpack.Decoder(Command)
_RESULT_DECODER: msgpack.Decoder[OperationResult | str] = msgpack.Decoder(OperationResult | str)


def create_command_id() -> str:
    return secrets.token_hex(12)


def build_readings_command(operation: Operation) -> ChangeReadings:
    command_id = create_command_id()
    operation = replace(operation, request_id=operation.request_id or command_id)
    return ChangeReadings(command_id, encode_operation(operation))


def decode_result(data: bytes) -> OperationResult:
    """Raise the failure of a `ChangeReadings`."""
    if isinstance(result := _RESULT_DECODER.decode(data), str):
        raise InputError(result)
    return result


def encode_checkpoint(checkpoint: Checkpoint) -> tuple[bytes, ...]:
    """Return the checkpoint without its arrays' data, and then the data of each array."""
    arrays = checkpoint.model_state
    shapes = {name: replace(array, data=b"") for name, array in arrays.items()}
    header = msgpack.encode(replace(checkpoint, model_state=shapes))
    return header, *(array.data for array in arrays.values())


class CheckpointEncoder:
    """Codes each checkpoint as its changes, for a `PartsCoder` that sees all of them in order.

    Every coder on a step's path compares the parts by index. So an array keeps its index, and a new
    one comes last; otherwise all arrays behind it would be sent and logged whole.
    """

    def __init__(self, previous: Step | None = None) -> None:
        self._coder = PartsCoder(previous.checkpoint if previous else ())
        self._arrays: dict[str, PackedArray] = (
            decode_checkpoint(previous).model_state if previous else {}
        )

    def encode_changes(self, checkpoint: Checkpoint) -> tuple[bytes, ...]:
        arrays = checkpoint.model_state
        self._arrays = {name: arrays[name] for name in self._arrays if name in arrays} | arrays
        parts = encode_checkpoint(replace(checkpoint, model_state=self._arrays))
        return self._coder.encode_parts(parts)


def decode_checkpoint(step: Step) -> Checkpoint:
    header, *parts = step.checkpoint
    checkpoint = msgpack.decode(header, type=Checkpoint)
    arrays = {
        name: replace(array, data=data)
        for (name, array), data in zip(checkpoint.model_state.items(), parts, strict=True)
    }
    return replace(checkpoint, model_state=arrays)
