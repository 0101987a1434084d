"""The wire format: versioned, fixed-size, little-endian records.

A connection carries one `Hello` in each direction, then frames. A frame is a header, followed by
at most one message of each kind in `MessageKind` order. The header's flags name the kinds present,
so the first two bytes determine the frame size and no length field can be abused.
"""

import math
import struct
from enum import IntEnum

import xxhash
from msgspec import Struct
from msgspec.structs import astuple, replace

from splitcast.schema.region_parameters import RegionParameters

WIRE_VERSION = 5
BATCH_SIZE = 2
LIVE_ROW_COUNT = 2  # the target, then speed; a sender without speeds omits the second
EMBEDDING_SIZE = 96 + LIVE_ROW_COUNT  # the last values flag which of those quantities a row holds
ROW_SIZE = EMBEDDING_SIZE + 2  # int8 values, then a bfloat16 scale
PIPELINE_DEPTH = 2  # a training embedding with tag s belongs to batch s + PIPELINE_DEPTH
MAX_STALENESS = 3  # steps


class ProtocolError(Exception):
    """The received bytes are not a valid record."""


class VersionError(ProtocolError):
    """The neighbor uses another version of the wire format."""


class MessageKind(IntEnum):
    """In order of sending priority."""

    LIVE_EMBEDDING = 0
    GRADIENT = 1
    TRAINING_EMBEDDING = 2


class Message(Struct, frozen=True, gc=False):
    kind: MessageKind
    step: int  # the sender's saved step that produced the payload
    origin: int  # Unix seconds; 0 in a gradient
    incarnation: int  # of the process that produced the embedding; a gradient returns it
    payload: bytes
    # Not sent. The receiver's monotonic time until which a live embedding is proven to be fresh.
    expiry_time: float = math.inf


class Frame(Struct, frozen=True, gc=False):
    serving: bool
    incarnation: int
    model_id: int
    region_time: float
    monotonic: float
    wall: float
    receiver_incarnation: int  # echoed, so that a restarted receiver can tell that a frame is fresh
    receiver_step: int  # the clock step that earlier incarnations of the receiver would have now
    messages: tuple[Message, ...] = ()
    has_duplicate: bool = False  # the sender has seen two processes with the receiver's identity
    # A time that the monotonic clock of `receiver_incarnation` had passed when this frame was sent.
    receiver_monotonic: float = 0.0
    # In a replay region, the edges between the sender and a site whose readings reach the origin.
    origin_distance: int = 0
    justified_time: float = 0.0  # see protocol/clock.py; it is sent in whole days
    origin_removal_count: int = 0  # see engine/replay_origin.py
    origin_may_be_removed: bool = False


class PeerRecord(Struct, frozen=True, array_like=True):
    """What a site stores of a neighbor, and returns only to that neighbor."""

    epoch: int = 0  # of its newest accepted connection
    incarnation: int = 0  # of the process that sent `saved_step`
    saved_step: int = 0  # the tag of its newest message
    wall: int = 0  # Unix seconds by its own clock, when it sent that message


class Hello(Struct, frozen=True):
    edge_digest: int
    frame_interval: int  # minimum number of steps between frames that the sender can acknowledge
    incarnation: int = 0
    epoch: int = 0  # in which the sender's replicas elected it; 0 without replicas
    refused_incarnation: int = 0  # of a second process that uses the receiver's identity
    layout_digest: int = 0
    manifest_revision: int = 0
    removal_revision: int = 0  # see Manifest
    receiver_record: PeerRecord = PeerRecord()


_HELLO = struct.Struct("<BQBQQQQIIQQQq")
_HEADER = struct.Struct("<BBQQqqqQQqBHH")
_MESSAGE_HEADER = struct.Struct("<QQQ")
_SERVING_FLAG = 1 << len(MessageKind)
_DUPLICATE_FLAG = 2 * _SERVING_FLAG
_SPEED_ROW_FLAG = 2 * _DUPLICATE_FLAG
_PAYLOAD_SIZES = {
    MessageKind.LIVE_EMBEDDING: ROW_SIZE,
    MessageKind.GRADIENT: BATCH_SIZE * ROW_SIZE,
    MessageKind.TRAINING_EMBEDDING: BATCH_SIZE * ROW_SIZE,
}

HELLO_SIZE = _HELLO.size
HEADER_SIZE = _HEADER.size
MESSAGE_SIZES = {kind: _MESSAGE_HEADER.size + size for kind, size in _PAYLOAD_SIZES.items()}

_LAYOUTS = [  # by flags: the kinds and sizes of the messages
    [
        (kind, size + ROW_SIZE * (flags >= _SPEED_ROW_FLAG and kind is MessageKind.LIVE_EMBEDDING))
        for kind, size in MESSAGE_SIZES.items()
        if flags >> kind & 1
    ]
    for flags in range(2 * _SPEED_ROW_FLAG)
]
_FRAME_SIZES = [HEADER_SIZE + sum(size for _, size in layout) for layout in _LAYOUTS]


def get_message_size(message: Message) -> int:
    """It is that of MESSAGE_SIZES, and one row more for a live embedding with speeds."""
    return _MESSAGE_HEADER.size + len(message.payload)


def compute_edge_digest(parameters: RegionParameters) -> int:
    """Hash only the parameters on which both ends of an edge must agree."""
    shared = (
        parameters.region_id,
        parameters.seed,
        parameters.interval_s,
        parameters.target,
        parameters.replay,
        float(parameters.step_period_s),
        parameters.history_days,
        BATCH_SIZE,
        EMBEDDING_SIZE,
        HEADER_SIZE,
    )
    return xxhash.xxh3_64_intdigest(repr(shared).encode())


def encode_hello(hello: Hello) -> bytes:
    *fields, record = astuple(hello)
    return _HELLO.pack(WIRE_VERSION, *fields, *astuple(record))


def decode_hello(data: bytes) -> Hello | None:
    """Return None if `data` is incomplete. The size depends on the version, which comes first."""
    if data and data[0] != WIRE_VERSION:
        raise VersionError(
            f"the neighbor uses wire format version {data[0]} and this site version {WIRE_VERSION}"
        )
    if len(data) < HELLO_SIZE:
        return None
    _, *fields, epoch, incarnation, saved_step, wall = _HELLO.unpack_from(data)
    return replace(Hello(*fields), receiver_record=PeerRecord(epoch, incarnation, saved_step, wall))


def encode_frame(frame: Frame) -> bytes:
    flags = _SERVING_FLAG * frame.serving | _DUPLICATE_FLAG * frame.has_duplicate
    parts = [b""] * len(_PAYLOAD_SIZES)
    for message in frame.messages:
        flags |= 1 << message.kind
        flags |= _SPEED_ROW_FLAG * (len(message.payload) > _PAYLOAD_SIZES[message.kind])
        header = _MESSAGE_HEADER.pack(message.step, message.origin, message.incarnation)
        parts[message.kind] = header + message.payload
    return _HEADER.pack(
        WIRE_VERSION,
        flags,
        frame.incarnation,
        frame.model_id,
        int(frame.region_time * 1e6),
        int(frame.monotonic * 1e6),
        int(frame.wall * 1e6),
        frame.receiver_incarnation,
        frame.receiver_step,
        int(frame.receiver_monotonic * 1e6),
        frame.origin_distance,
        min(int(frame.justified_time // 86400), 2**16 - 1),
        frame.origin_removal_count << 1 | frame.origin_may_be_removed,
    ) + b"".join(parts)


def decode_frames(data: bytes) -> tuple[list[Frame], bytes]:
    """Return the complete frames at the start of `data` and the remaining bytes."""
    frames = []
    offset = 0
    while len(data) - offset >= HEADER_SIZE:
        version, flags, incarnation, model_id, region_us, monotonic_us, wall_us, *echoed = (
            _HEADER.unpack_from(data, offset)
        )
        if flags >= len(_FRAME_SIZES):
            raise ProtocolError(f"unknown frame flags {flags:#x}")
        if version != WIRE_VERSION:
            raise ProtocolError(f"frame version is {version}, expected {WIRE_VERSION}")
        if len(data) - offset < _FRAME_SIZES[flags]:
            break
        offset += HEADER_SIZE
        messages = []
        for kind, size in _LAYOUTS[flags]:
            step, origin, producer = _MESSAGE_HEADER.unpack_from(data, offset)
            payload = data[offset + _MESSAGE_HEADER.size : offset + size]
            messages.append(Message(kind, step, origin, producer, payload))
            offset += size
        frames.append(
            Frame(
                flags & _SERVING_FLAG != 0,
                incarnation,
                model_id,
                region_us / 1e6,
                monotonic_us / 1e6,
                wall_us / 1e6,
                echoed[0],
                echoed[1],
                tuple(messages),
                flags & _DUPLICATE_FLAG != 0,
                echoed[2] / 1e6,
                echoed[3],
                echoed[4] * 86400.0,
                echoed[5] >> 1,
                echoed[5] & 1 != 0,
            )
        )
    return frames, data[offset:]
