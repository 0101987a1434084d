"""What P6 allows on a peer connection, stated independently of the product's encoder.

A change of the wire format must be repeated here: it changes what leaves a site.
"""

import struct

from splitcast.protocol.messages import BATCH_SIZE, EMBEDDING_SIZE
from verification.harness.tls_stream import StreamError

WIRE_VERSION = 5
# Version, digest, frame interval, incarnation, epoch, refused incarnation, layout digest, two
# manifest revisions; then the receiver's epoch, incarnation, saved step and its wall time.
HELLO_SIZE = struct.calcsize("<BQBQQQQIIQQQq")
# Version, flags, incarnation, model id; three times; the receiver's incarnation, step and time;
# the origin's distance; the justified time in days; the count of removed origins, with a flag.
FRAME_HEADER = struct.Struct("<BBQQ53x")
MESSAGE_HEADER_SIZE = 24  # step, origin, incarnation
ROW_SIZE = EMBEDDING_SIZE + 2  # int8 values and a bfloat16 scale
ROW_COUNTS = (1, BATCH_SIZE, BATCH_SIZE)  # per flag bit: live embedding, gradient, training one
# Three more bits: the sender is serving; it has seen a duplicate of the receiver; the live
# embedding has a second row, of speed.
FLAG_LIMIT = 64
SPEED_ROW_FLAGS = 0b100001


def get_frame_size(flags: int) -> int:
    speed_size = ROW_SIZE * (flags & SPEED_ROW_FLAGS == SPEED_ROW_FLAGS)
    return (
        FRAME_HEADER.size
        + speed_size
        + sum(
            MESSAGE_HEADER_SIZE + row_count * ROW_SIZE
            for bit, row_count in enumerate(ROW_COUNTS)
            if flags >> bit & 1
        )
    )


class RecordParser:
    """Accepts one hello, then frames of one sender, each ending within its TLS record."""

    def __init__(self) -> None:
        self._expects_hello = True
        self._sender: list[int] | None = None

    def validate_plaintext(self, plaintext: bytes) -> None:
        offset = HELLO_SIZE if self._expects_hello else 0
        self._expects_hello = False
        while offset + FRAME_HEADER.size <= len(plaintext):
            version, flags, *sender = FRAME_HEADER.unpack_from(plaintext, offset)
            if version != WIRE_VERSION or flags >= FLAG_LIMIT:
                raise StreamError(f"frame has version {version} and flags {flags:#x}")
            if self._sender not in (None, sender):
                raise StreamError(f"sender ids changed from {self._sender} to {sender}")
            self._sender = sender
            offset += get_frame_size(flags)
        if offset != len(plaintext):
            raise StreamError(f"plaintext has {len(plaintext)} bytes, expected {offset}")
