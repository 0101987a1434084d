"""Rewrites the frames of a site that acts as a buggy neighbor."""

import random
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from splitcast.protocol.messages import (
    EMBEDDING_SIZE,
    ROW_SIZE,
    Frame,
    Message,
    decode_frames,
    encode_frame,
)
from splitcast.protocol.quantization import quantize_rows
from splitcast.simulation.schedule import Fault, FaultKind

NON_FINITE_SCALES = (b"\x80\x7f", b"\x80\xff", b"\xc0\x7f")  # bfloat16 inf, -inf and NaN


class FrameCorrupter:
    def __init__(self, generator: random.Random) -> None:
        self._generator = generator
        self._sent_frames: defaultdict[str, list[Frame]] = defaultdict(list)

    def corrupt_frame(self, recipient_id: str, data: bytes, fault: Fault) -> bytes:
        """Return `data` as `fault` changes it. Faults of the network or host change nothing."""
        frames, _ = decode_frames(data)
        frame, messages = frames[0], frames[0].messages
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
                messages = self._generator.choice(candidates).messages
            case _:
                return data
        return encode_frame(replace(frame, messages=messages))

    def resize_frame(self, data: bytes) -> bytes:
        size = self._generator.randrange(1, 2 * len(data))
        return (data + self._generator.randbytes(len(data)))[:size]

    def _set_non_finite_scale(self, message: Message) -> Message:
        payload = bytearray(message.payload)
        row_end = self._generator.randrange(ROW_SIZE, len(payload) + 1, ROW_SIZE)
        payload[row_end - 2 : row_end] = self._generator.choice(NON_FINITE_SCALES)
        return replace(message, payload=bytes(payload))

    def _set_values(self, message: Message, magnitude: float) -> Message:
        values = self._generator.choices((-magnitude, magnitude), k=EMBEDDING_SIZE)
        row = quantize_rows(np.array([values], np.float32)).tobytes()
        return replace(message, payload=row * (len(message.payload) // ROW_SIZE))

    def _set_absurd_field(self, message: Message) -> Message:
        name = self._generator.choice(("step", "origin"))
        value = getattr(message, name)
        value = self._generator.choice((0, value - 4, value + 4, value + 120, 2**39, 2**63, -1))
        return replace(message, **{name: value % 2**64})
