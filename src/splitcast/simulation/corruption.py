"""Rewrites the frames of a site that acts as a buggy neighbor."""

import random
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from splitcast.protocol.messages import (
    EMBEDDING_SIZE,
    GRADIENT_ROW_SIZE,
    ROW_SIZE,
    Frame,
    Message,
    MessageKind,
)
from splitcast.protocol.quantization import GRADIENT_COLUMNS, quantize_rows
from splitcast.simulation.schedule import Fault, FaultKind

NON_FINITE_SCALES = (b"\x80\x7f", b"\x80\xff", b"\xc0\x7f")  # bfloat16 inf, -inf and NaN


class FrameCorrupter:
    """Remembers the frames that it has sent, to send their messages again."""

    def __init__(self, generator: random.Random) -> None:
        self._generator = generator
        self._sent_frames: defaultdict[str, list[Frame]] = defaultdict(list)

    def corrupt_frame(self, recipient_id: str, frame: Frame, fault: Fault) -> Frame:
        """Return `frame` as `fault` changes it. Faults of the network or host change nothing."""
        messages = frame.messages
        match fault.kind:
            case FaultKind.NON_FINITE_VALUES:
                messages = tuple(map(self._set_non_finite_scale, messages))
            case FaultKind.HUGE_VALUES:
                messages = tuple(self._set_values(item, fault.magnitude) for item in messages)
            case FaultKind.ABSURD_STEPS:
                messages = tuple(map(self._set_absurd_field, messages))
            case FaultKind.ABSURD_TIMES:
                frame = replace(frame, region_time=frame.region_time + fault.magnitude)
            case FaultKind.RESENT_MESSAGES:
                self._sent_frames[recipient_id].append(frame)
                candidates = self._sent_frames[recipient_id][-self._generator.choice((3, 30)) :]
                # No receiver can tell that a sender misstates the detectors of its slots.
                candidates = [item for item in candidates if item.terms == frame.terms]
                messages = self._generator.choice(candidates).messages
            case _:
                return frame
        return replace(frame, messages=messages)

    def resize_frame(self, data: bytes) -> bytes:
        size = self._generator.randrange(1, 2 * len(data))
        return (data + self._generator.randbytes(len(data)))[:size]

    def _set_non_finite_scale(self, message: Message) -> Message:
        if message.kind is MessageKind.RENEWAL:
            return message
        payload, row_size = bytearray(message.payload), _get_row_size(message)
        row_end = self._generator.randrange(row_size, len(payload) + 1, row_size)
        payload[row_end - 2 : row_end] = self._generator.choice(NON_FINITE_SCALES)
        return _change_content(message, payload=bytes(payload))

    def _set_values(self, message: Message, magnitude: float) -> Message:
        if message.kind is MessageKind.RENEWAL:
            return message
        values = self._generator.choices((-magnitude, magnitude), k=EMBEDDING_SIZE)
        row = quantize_rows(np.array(values, np.float32))
        row = row[GRADIENT_COLUMNS] if message.kind is MessageKind.GRADIENT else row
        return _change_content(message, payload=row.tobytes() * (len(message.payload) // len(row)))

    def _set_absurd_field(self, message: Message) -> Message:
        name = self._generator.choice(("step", "origin"))
        value = getattr(message, name)
        value = self._generator.choice((0, value - 4, value + 4, value + 120, 2**39, 2**63, -1))
        return _change_content(message, **{name: value % 2**64})


def _get_row_size(message: Message) -> int:
    return GRADIENT_ROW_SIZE if message.kind is MessageKind.GRADIENT else ROW_SIZE


def _change_content(message: Message, **fields: object) -> Message:
    """Another live embedding has another id, so renewals of the true one do not renew it."""
    if message.kind is MessageKind.LIVE_EMBEDDING:
        fields["embedding_id"] = (message.embedding_id + 1) % 2**32  # also after a second fault
    return replace(message, **fields)
