"""What a log entry's `command` can be, and how a step is stored in an entry."""

from msgspec import Struct, msgpack
from msgspec.structs import replace

from splitcast.engine.checkpoint import AuditRecord, Checkpoint
from splitcast.replication.messages import Step


class _Command(Struct, frozen=True, array_like=True, tag=True):
    pass


class RecordAudit(_Command, frozen=True):
    record: AuditRecord


class ChangeReadings(_Command, frozen=True):
    command_id: str  # by which its proposer finds the result
    operation: bytes  # has a request_id, so that a repeated proposal changes nothing


class ChangeFile(_Command, frozen=True):
    """Replace a shared file, unless it no longer has `expected_version`."""

    command_id: str
    name: str
    expected_version: int
    content: bytes


Command = RecordAudit | ChangeReadings | ChangeFile
COMMAND_DECODER: msgpack.Decoder[Command] = msgpack.Decoder(Command)


def encode_checkpoint(checkpoint: Checkpoint) -> tuple[bytes, ...]:
    """Return the checkpoint without its arrays' data, and then the data of each array."""
    arrays = checkpoint.model_state
    shapes = {name: replace(array, data=b"") for name, array in arrays.items()}
    header = msgpack.encode(replace(checkpoint, model_state=shapes))
    return header, *(array.data for array in arrays.values())


def decode_checkpoint(step: Step) -> Checkpoint:
    header, *parts = step.checkpoint
    checkpoint = msgpack.decode(header, type=Checkpoint)
    arrays = {
        name: replace(array, data=data)
        for (name, array), data in zip(checkpoint.model_state.items(), parts, strict=True)
    }
    return replace(checkpoint, model_state=arrays)
