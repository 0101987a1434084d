"""What P6 allows on a peer connection, stated independently of the product's encoder.

A change of the wire format must be repeated here: it changes what leaves a site.
"""

import struct

from verification.harness.tls_stream import StreamError

WIRE_VERSION = 6
# The lowest and highest version, its own size, the slot count and the features; the release; the
# digest, incarnation, model id, epoch and refused incarnation; then the receiver's epoch,
# incarnation, saved step and its wall time.
HELLO = struct.Struct("<BBBBI16x40x32x")
MAX_SLOT_COUNT = 16
KNOWN_FEATURES = 0b11  # a second live row, and ages by the exact step period, which adds no field
BATCH_SIZE = 2
# Four times; the receiver's incarnation and step; the origin's distance and count of removals; the
# justified time in days; four flags.
LONG_HEADER_SIZE = struct.calcsize("<qqqqQQBHHB")
SHORT_HEADER_SIZE = struct.calcsize("<Iiih")  # the changes of the four times
TERMS_SIZE = struct.calcsize("<BHIIQ")  # two rates, two manifest revisions, the weights' id
RENEWAL = struct.Struct("<bI")  # the age of the tag, and the id of the embedding
LIVE_HEADER_SIZE = struct.calcsize("<bIQ")  # the same, and the origin
TRAINING_HEADER_SIZE = struct.calcsize("<bB?Q")  # age, lead, whether it is shared, origin
GRADIENT_HEADER_SIZE = struct.calcsize("<bB")  # age, lead
LIVE_FLAG, RENEWAL_FLAG, SPEED_FLAG, TRAINING_FLAG = 1, 2, 4, 8  # then 2 bits that count gradients
LONG_HEADER_FLAG, TERMS_FLAG = 64, 128


class RecordParser:
    """Accepts one Hello, then frames, each ending within its TLS record.

    A renewal must name the last live embedding that this connection has carried, and the slots
    must not have changed since.
    """

    def __init__(self) -> None:
        self._slot_count = 0
        self._slot_digests = b""
        self._embedding_id: int | None = None
        self.false_renewal: str | None = None  # in the last record

    def validate_plaintext(self, plaintext: bytes) -> None:
        offset = 0 if self._slot_count else self._read_hello(plaintext)
        self.false_renewal = None
        while offset + 2 <= len(plaintext):
            offset = self._read_frame(plaintext, offset)
        if offset != len(plaintext):
            raise StreamError(f"plaintext has {len(plaintext)} bytes, expected {offset}")

    def _read_hello(self, plaintext: bytes) -> int:
        if len(plaintext) < HELLO.size:
            raise StreamError(f"plaintext has {len(plaintext)} bytes, expected a Hello")
        *fields, slot_count, features = HELLO.unpack_from(plaintext)
        is_valid = 1 <= slot_count <= MAX_SLOT_COUNT and not features & ~KNOWN_FEATURES
        if fields != [WIRE_VERSION, WIRE_VERSION, HELLO.size] or not is_valid:
            raise StreamError(f"Hello begins with {plaintext[:8].hex()}")
        self._slot_count = slot_count
        return HELLO.size

    def _read_frame(self, plaintext: bytes, offset: int) -> int:
        """Return the offset of the frame's end."""
        version, flags = plaintext[offset : offset + 2]
        row_count = {0: 0, RENEWAL_FLAG: 0, LIVE_FLAG: 1, LIVE_FLAG | SPEED_FLAG: 2}.get(flags & 7)
        if version != WIRE_VERSION or row_count is None:
            raise StreamError(f"frame has version {version} and flags {flags:#x}")
        row_size = 6 * self._slot_count + 4  # int8 values, two flags and a bfloat16 scale
        offset += 2 + (LONG_HEADER_SIZE if flags & LONG_HEADER_FLAG else SHORT_HEADER_SIZE)
        if flags & TERMS_FLAG:
            start, offset = offset + TERMS_SIZE, offset + TERMS_SIZE + 4 * self._slot_count
            if plaintext[start:offset] != self._slot_digests:
                self._slot_digests, self._embedding_id = plaintext[start:offset], None
        if flags & 7 and offset + RENEWAL.size <= len(plaintext):
            _, embedding_id = RENEWAL.unpack_from(plaintext, offset)
            if row_count:
                self._embedding_id = embedding_id
            elif embedding_id != self._embedding_id:
                self.false_renewal = f"renewal of {embedding_id:#x}, which was not sent last"
        offset += bool(flags & RENEWAL_FLAG) * RENEWAL.size
        offset += bool(row_count) * LIVE_HEADER_SIZE + row_count * row_size
        offset += bool(flags & TRAINING_FLAG) * (TRAINING_HEADER_SIZE + BATCH_SIZE * row_size)
        gradient_size = GRADIENT_HEADER_SIZE + BATCH_SIZE * (2 * self._slot_count + 2)
        return offset + (flags >> 4 & 3) * gradient_size
