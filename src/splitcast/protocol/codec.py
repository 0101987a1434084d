"""The bytes of one connection: little-endian records whose sizes follow from their first bytes.

A frame begins with the version and with flags, which name its parts. They follow in this order:

    header      long: the clocks, and the fields that rarely change. Short: only how the clocks
                differ from those of the last long header.
    terms       only in the first frame, and when they change
    live        a live embedding, or a renewal of the last one on this connection
    training    a training embedding
    gradients   up to MAX_GRADIENT_COUNT

The encoder and the decoder of a connection each remember its last long header, so they must see
every frame in order, as TLS guarantees. A new connection begins without any such state.

A site sends its first frame before it has the neighbor's `Hello`. That frame has no messages and
the format of its `min_version`. Later ones have the highest version that both ends speak.
"""

import struct
from collections.abc import Iterable
from operator import attrgetter
from typing import Any

from msgspec.structs import astuple, replace

from splitcast.protocol.messages import (
    BATCH_SIZE,
    GRADIENT_ROW_SIZE,
    GRADIENT_SLOT_SIZE,
    LIVE_ROW_COUNT,
    MAX_GRADIENT_COUNT,
    MAX_SLOT_COUNT,
    MIN_WIRE_VERSION,
    ROW_SIZE,
    SLOT_COUNT,
    SLOT_SIZE,
    WIRE_VERSION,
    EdgeRates,
    EdgeTerms,
    Feature,
    Frame,
    Hello,
    Message,
    MessageKind,
    PeerRecord,
    ProtocolError,
    VersionError,
)

LIVE, GRADIENT, TRAINING, RENEWAL = MessageKind

# The lowest and highest version, the Hello's size, the slot count and the features. A later
# release may append fields to the Hello, which this one skips.
_HELLO = struct.Struct("<BBBBI16sQQQQQQQQq")
_PREFIX_SIZE = 2  # the version and the flags
_PREFIXES = [bytes([WIRE_VERSION, flags]) for flags in range(256)]
_SHORT_HEADER = struct.Struct("<Iiih")  # monotonic, region time and echo in us; wall time in ms
_LONG_HEADER = struct.Struct("<qqqqQQBHHB")
_TERMS = struct.Struct("<BHIIQ")  # then a 32-bit digest per slot of the sender's Hello
# Each message begins with its age: the sender's clock step minus the message's tag.
_RENEWAL = struct.Struct("<bI")
_LIVE = struct.Struct("<bIQ")
_TRAINING = struct.Struct("<bB?Q")
_GRADIENT = struct.Struct("<bB")

_LIVE_FLAG, _RENEWAL_FLAG, _SPEED_FLAG, _TRAINING_FLAG, _GRADIENT_UNIT = 1, 2, 4, 8, 16
_LONG_HEADER_FLAG, _TERMS_FLAG = 64, 128
_LIVE_FLAGS = _LIVE_FLAG | _RENEWAL_FLAG | _SPEED_FLAG
_FIRST_FLAGS = _LONG_HEADER_FLAG | _TERMS_FLAG
_STATE_FIELDS = Frame.__struct_fields__[Frame.__struct_fields__.index("receiver_incarnation") :]
_get_state = attrgetter(*_STATE_FIELDS)

HELLO_SIZE = _HELLO.size
HEADER_SIZE = _PREFIX_SIZE + _SHORT_HEADER.size
FIRST_FRAME_SIZE = _PREFIX_SIZE + _LONG_HEADER.size + _TERMS.size + 4 * SLOT_COUNT
MESSAGE_HEADER_SIZES = (_LIVE.size, _GRADIENT.size, _TRAINING.size, _RENEWAL.size)  # by kind
MESSAGE_SIZES = {  # a live embedding with speeds has one more row
    LIVE: _LIVE.size + ROW_SIZE,
    GRADIENT: _GRADIENT.size + BATCH_SIZE * GRADIENT_ROW_SIZE,
    TRAINING: _TRAINING.size + BATCH_SIZE * ROW_SIZE,
    RENEWAL: _RENEWAL.size,
}


def encode_hello(hello: Hello) -> bytes:
    return _HELLO.pack(
        hello.min_version,
        hello.max_version,
        HELLO_SIZE,
        hello.slot_count,
        hello.features,
        hello.release.encode(),
        hello.edge_digest,
        hello.incarnation,
        hello.model_id,
        hello.epoch,
        hello.refused_incarnation,
        *astuple(hello.receiver_record),
    )


def decode_hello(data: bytes) -> tuple[Hello | None, bytes]:
    """Return the Hello at the start of `data`, or None if it is incomplete, and the other bytes."""
    if data and not MIN_WIRE_VERSION <= data[0] <= WIRE_VERSION:
        raise VersionError(
            f"the neighbor uses wire format version {data[0]} and this site version {WIRE_VERSION}"
        )
    if len(data) < HELLO_SIZE or len(data) < data[2]:
        return None, data
    lowest, highest, size, slot_count, features, name, *fields = _HELLO.unpack_from(data)
    if size < HELLO_SIZE or not 1 <= slot_count <= MAX_SLOT_COUNT:
        raise ProtocolError(f"the Hello states a size of {size} and {slot_count} slots")
    digest, incarnation, model_id, epoch, refused, *record = fields
    release = "".join(filter(str.isprintable, name.decode("ascii", "ignore")))
    identity = digest, incarnation, model_id, epoch, refused, PeerRecord(*record)
    return Hello(*identity, release, slot_count, features, lowest, highest), data[size:]


def _resize_messages(
    messages: Iterable[Message], source_count: int, target_count: int
) -> tuple[Message, ...]:
    return tuple(
        replace(item, payload=_resize_rows(item.payload, item.kind, source_count, target_count))
        for item in messages
    )


def _resize_rows(payload: bytes, kind: MessageKind, source_count: int, target_count: int) -> bytes:
    """Cut or pad each row from `source_count` slots to `target_count`. Zeros are an empty slot."""
    slot_size = GRADIENT_SLOT_SIZE if kind is GRADIENT else SLOT_SIZE
    row_size = _get_row_size(kind, source_count)
    source_size, target_size = source_count * slot_size, target_count * slot_size
    rows = (payload[start : start + row_size] for start in range(0, len(payload), row_size))
    return b"".join(
        row[:source_size][:target_size].ljust(target_size, b"\0") + row[source_size:]
        for row in rows
    )


def _get_row_size(kind: MessageKind, slot_count: int) -> int:
    if kind is GRADIENT:
        return GRADIENT_ROW_SIZE + (slot_count - SLOT_COUNT) * GRADIENT_SLOT_SIZE
    return ROW_SIZE + (slot_count - SLOT_COUNT) * SLOT_SIZE


def _get_period_us(step_period_s: float, features: int = Feature.EXACT_PERIOD) -> float:
    """A whole number is an int, with which both variants divide exactly alike."""
    period_us = step_period_s * 1e6
    is_exact = features & Feature.EXACT_PERIOD and abs(period_us - round(period_us)) > 1e-9
    return period_us if is_exact else round(period_us)


class FrameEncoder:
    """Encodes the frames that a site sends on one connection."""

    def __init__(self, step_period_s: float) -> None:
        self._step_period_s, self._step_period_us = step_period_s, _get_period_us(step_period_s)
        self._slot_count, self._max_live_row_count = SLOT_COUNT, LIVE_ROW_COUNT
        self._terms: EdgeTerms | None = None
        self._state: tuple[object, ...] = ()
        self._base_times = 0, 0, 0, 0  # monotonic, region time, echo and wall time, in us

    def accept_hello(self, hello: Hello) -> None:
        """Send only the slots and the optional fields that the neighbor's `hello` offers."""
        self._slot_count = min(hello.slot_count, SLOT_COUNT)
        self._step_period_us = _get_period_us(self._step_period_s, hello.features)
        if not hello.features & Feature.SPEED_ROW:
            self._max_live_row_count = 1

    def encode_frame(self, frame: Frame) -> bytes:
        """A message whose tag is over 127 steps from the frame's time is omitted."""
        monotonic = int(frame.monotonic * 1e6)
        region_time = int(frame.region_time * 1e6)
        echo, wall = int(frame.receiver_monotonic * 1e6), int(frame.wall * 1e6)
        flags, header, state = 0, b"", _get_state(frame)
        if state == self._state:
            base, region_base, echo_base, wall_base = self._base_times
            elapsed = monotonic - base
            try:  # noqa: SIM105, because `suppress` would double the cost of a header
                header = _SHORT_HEADER.pack(
                    elapsed,
                    region_time - region_base - elapsed,
                    echo - echo_base - elapsed,
                    (wall - wall_base - elapsed) // 1000,
                )
            except struct.error:
                pass
        if not header:
            flags, self._state = _LONG_HEADER_FLAG, state
            self._base_times = monotonic, region_time, echo, wall
            header = _encode_long_header(frame, self._base_times)
        if frame.terms is not self._terms:
            if frame.terms != self._terms:
                flags |= _TERMS_FLAG
                header += _encode_terms(frame.terms)
            self._terms = frame.terms

        clock_step, live, training, gradients = (
            int(region_time // self._step_period_us),
            b"",
            b"",
            b"",
        )
        messages = frame.messages
        if self._slot_count < SLOT_COUNT:
            messages = _resize_messages(messages, SLOT_COUNT, self._slot_count)
        for message in messages:
            age, kind = clock_step - message.step, message.kind
            if not -128 <= age < 128:
                continue
            if kind is RENEWAL:
                flags |= _RENEWAL_FLAG
                live = _RENEWAL.pack(age, message.embedding_id)
            elif kind is GRADIENT:
                flags += _GRADIENT_UNIT
                gradients += _GRADIENT.pack(age, message.lead) + message.payload
            elif kind is TRAINING:
                flags |= _TRAINING_FLAG
                training = _TRAINING.pack(age, message.lead, message.is_shared, message.origin)
                training += message.payload
            else:
                row_size = _get_row_size(LIVE, self._slot_count)
                payload = message.payload[: self._max_live_row_count * row_size]
                flags |= _LIVE_FLAG | _SPEED_FLAG * (len(payload) > row_size)
                live = _LIVE.pack(age, message.embedding_id, message.origin) + payload
        return _PREFIXES[flags] + header + live + training + gradients


def _encode_terms(terms: EdgeTerms) -> bytes:
    fields = _TERMS.pack(*astuple(terms.rates), *astuple(terms)[1:-1])
    return fields + struct.pack(f"<{SLOT_COUNT}I", *terms.slot_digests)


def _encode_long_header(frame: Frame, times: tuple[int, int, int, int]) -> bytes:
    bits = frame.serving, frame.has_duplicate, frame.origin_may_be_removed, frame.lacks_embedding
    return _LONG_HEADER.pack(
        *times,
        frame.receiver_incarnation,
        frame.receiver_step,
        frame.origin_distance,
        frame.origin_removal_count,
        min(int(frame.justified_time // 86400), 2**16 - 1),
        sum(bit << index for index, bit in enumerate(bits)),
    )


class FrameDecoder:
    """Decodes the frames that a site receives on one connection.

    It returns a renewal as the live embedding that it names, with the renewal's tag. That needs the
    id of the connection's last live embedding, and the same slots as then. Any other renewal is
    returned as it is, and renews nothing.
    """

    def __init__(self, step_period_s: float, hello: Hello) -> None:
        """`hello` is the sender's."""
        self._step_period_us = _get_period_us(step_period_s, hello.features)
        self._incarnation, self._model_id = hello.incarnation, hello.model_id
        self._slot_count = min(hello.slot_count, SLOT_COUNT)
        self._digests = struct.Struct(f"<{hello.slot_count}I")
        gradient_size = BATCH_SIZE * _get_row_size(GRADIENT, self._slot_count)
        self._gradient = struct.Struct(f"{_GRADIENT.format}{gradient_size}s")
        self._layouts: dict[int, struct.Struct] = {}  # by flags
        self._buffer = b""
        self._terms = EdgeTerms()
        self._state: tuple[int, int, int, int, float, bool, bool, bool, bool] | None = None
        self._base_times = 0, 0, 0, 0  # monotonic, region time, echo and wall time, in us
        self._embedding: Message | None = None

    def decode_frames(self, data: bytes) -> list[Frame]:
        """Return the frames that `data` completes."""
        data, offset, frames = self._buffer + data, 0, []
        while len(data) - offset >= _PREFIX_SIZE:
            if data[offset] != WIRE_VERSION:
                raise ProtocolError(f"frame version is {data[offset]}, expected {WIRE_VERSION}")
            flags = data[offset + 1]
            layout = self._layouts.get(flags) or self._compile_layout(flags)
            if offset + layout.size > len(data):
                break
            frames.append(self._decode_frame(layout.unpack_from(data, offset)))
            offset += layout.size
        self._buffer = data[offset:]
        return frames

    def _compile_layout(self, flags: int) -> struct.Struct:
        """Every layout has the fields that `_decode_frame` names. An absent one is empty bytes."""
        row_size, absent = _get_row_size(LIVE, self._slot_count), "0s"
        live_formats = {
            0: 4 * absent,
            _RENEWAL_FLAG: _RENEWAL.format + 2 * absent,
            _LIVE_FLAG: f"{_LIVE.format}{row_size}s",
            _LIVE_FLAG | _SPEED_FLAG: f"{_LIVE.format}{LIVE_ROW_COUNT * row_size}s",
        }
        is_first = self._state is None
        if flags & _LIVE_FLAGS not in live_formats or (is_first and flags < _FIRST_FLAGS):
            raise ProtocolError(f"unknown frame flags {flags:#x}")
        formats = (
            f"{_PREFIX_SIZE}x",
            f"{4 * absent}{_LONG_HEADER.size}s"
            if flags & _LONG_HEADER_FLAG
            else _SHORT_HEADER.format + absent,
            f"{_TERMS.size + self._digests.size}s" if flags & _TERMS_FLAG else absent,
            live_formats[flags & _LIVE_FLAGS],
            f"{_TRAINING.format}{BATCH_SIZE * row_size}s" if flags & _TRAINING_FLAG else 5 * absent,
            f"{(flags // _GRADIENT_UNIT & MAX_GRADIENT_COUNT) * self._gradient.size}s",
        )
        layout = self._layouts[flags] = struct.Struct("<" + "".join(formats).replace("<", ""))
        return layout

    def _decode_frame(self, fields: tuple[Any, ...]) -> Frame:
        (
            elapsed, region_change, echo_change, wall_change_ms, long_header, terms,
            live_age, key, live_origin, live_payload,
            training_age, lead, is_shared, training_origin, training_payload,
            gradients,
        ) = fields  # fmt: skip
        if long_header:
            self._decode_long_header(long_header)
            elapsed = region_change = echo_change = wall_change_ms = 0
        if terms:
            self._decode_terms(terms)
        monotonic, region_time, echo, wall = self._base_times
        region_time += elapsed + region_change
        state, sender, messages = self._state, self._incarnation, []
        step = int(region_time // self._step_period_us)
        assert state is not None
        if live_payload:
            self._embedding = Message(
                LIVE, step - live_age, live_origin, sender, live_payload, embedding_id=key
            )
            messages.append(self._embedding)
        elif (held := self._embedding) and held.embedding_id == key:
            messages.append(Message(LIVE, step - live_age, held.origin, sender, held.payload))
        elif key != b"":
            messages.append(Message(RENEWAL, step - live_age, 0, sender, b"", embedding_id=key))
        if training_payload:
            tag = step - training_age
            messages.append(
                Message(TRAINING, tag, training_origin, sender, training_payload, lead, is_shared)
            )
        for age, lead, payload in self._gradient.iter_unpack(gradients):
            messages.append(Message(GRADIENT, step - age, 0, state[0], payload, lead))
        return Frame(
            sender,
            self._model_id,
            region_time / 1e6,
            (monotonic + elapsed) / 1e6,
            (wall + elapsed + 1000 * wall_change_ms) / 1e6,
            (echo + elapsed + echo_change) / 1e6,
            tuple(messages)
            if self._slot_count == SLOT_COUNT
            else _resize_messages(messages, self._slot_count, SLOT_COUNT),
            self._terms,
            *state,
        )

    def _decode_long_header(self, data: bytes) -> None:
        monotonic, region_time, echo, wall, incarnation, step, distance, count, days, bits = (
            _LONG_HEADER.unpack(data)
        )
        self._base_times = monotonic, region_time, echo, wall
        flags = bool(bits & 1), bool(bits & 2), bool(bits & 4), bool(bits & 8)
        self._state = incarnation, step, distance, count, days * 86400.0, *flags

    def _decode_terms(self, data: bytes) -> None:
        frame_interval, batch_interval, revision, removal, weights_id = _TERMS.unpack_from(data)
        digests = self._digests.unpack_from(data, _TERMS.size)
        digests = (digests + (0,) * SLOT_COUNT)[:SLOT_COUNT]
        if digests != self._terms.slot_digests:
            self._embedding = None
        rates = EdgeRates(frame_interval, batch_interval)
        self._terms = EdgeTerms(rates, revision, removal, weights_id, digests)
