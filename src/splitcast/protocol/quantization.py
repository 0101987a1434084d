"""int8 quantization with one bfloat16 scale per row."""

import math

import numpy as np
from numpy.typing import NDArray

from splitcast.protocol.messages import (
    BATCH_SIZE,
    EMBEDDING_SIZE,
    GRADIENT_ROW_SIZE,
    GRADIENT_SLOT_SIZE,
    LIVE_ROW_COUNT,
    ROW_SIZE,
    SLOT_COUNT,
    SLOT_SIZE,
    Message,
    MessageKind,
)

# High byte of the bfloat16 2**19. Negative, infinite and NaN scales have a larger high byte.
MAX_SCALE_HIGH_BYTE = 0x49
_VALID_HIGH_BYTES = frozenset(range(MAX_SCALE_HIGH_BYTE))
_HIGH_BYTE_SLICES = [  # by kind
    slice(size - 1, None, size)
    for size in (GRADIENT_ROW_SIZE if x is MessageKind.GRADIENT else ROW_SIZE for x in MessageKind)
]
_EMPTY_SLOTS = bytes(SLOT_COUNT * SLOT_SIZE)
MIN_MAGNITUDE = np.float32(1e-20)
# The bytes of a row that a gradient carries: the learned channels of each slot, and the scale.
GRADIENT_COLUMNS = np.array(
    [slot * SLOT_SIZE + index for slot in range(SLOT_COUNT) for index in range(GRADIENT_SLOT_SIZE)]
    + list(range(EMBEDDING_SIZE, ROW_SIZE))
)
# For each byte of a row: whether a gradient carries it, and if so at which index.
_IS_CARRIED = np.isin(np.arange(ROW_SIZE), GRADIENT_COLUMNS).astype(np.int8)
_CARRIED_INDEXES = GRADIENT_COLUMNS.searchsorted(np.arange(ROW_SIZE))


def quantize_rows(values: NDArray[np.float32]) -> NDArray[np.int8]:
    """Map finite [..., EMBEDDING_SIZE] values to [..., ROW_SIZE] wire bytes."""
    # The bit patterns of non-negative floats have the same order, and their maximum is faster.
    magnitude = np.abs(values).view(np.int32).max(-1, keepdims=True).view(np.float32)
    magnitude = np.fmax(magnitude, MIN_MAGNITUDE)
    # Rounding the scale up keeps every quotient within [-127, 127].
    scale_bits = ((magnitude / np.float32(127)).view(np.uint32) + 0xFFFF) >> 16
    rows = np.empty((*values.shape[:-1], ROW_SIZE), np.int8, like=values)
    rows[..., :EMBEDDING_SIZE] = np.rint(values / (scale_bits << 16).view(np.float32))
    rows.view("<u2")[..., -1:] = scale_bits
    return rows


def quantize_payloads(values: NDArray[np.float32]) -> list[bytes]:
    """Return the wire bytes of each item along the first axis."""
    return split_payloads(quantize_rows(values))


def split_payloads(rows: NDArray[np.int8]) -> list[bytes]:
    data, size = rows.tobytes(), math.prod(rows.shape[1:])
    return [data[offset : offset + size] for offset in range(0, len(data), size)]


def dequantize_rows(rows: NDArray[np.int8]) -> NDArray[np.float32]:
    scale = (rows.view("<u2")[..., -1:].astype(np.uint32) << 16).view(np.float32)
    values = rows[..., :EMBEDDING_SIZE].astype(np.float32)
    values *= scale
    return values


def dequantize_payloads(payloads: list[bytes | None], row_count: int) -> NDArray[np.float32]:
    """Return [len(payloads), row_count, EMBEDDING_SIZE] values, with zeros for missing rows."""
    return dequantize_rows(join_payloads(payloads, row_count))


def join_payloads(payloads: list[bytes | None], row_count: int) -> NDArray[np.int8]:
    size = row_count * ROW_SIZE
    data = b"".join([(payload or b"").ljust(size, b"\0") for payload in payloads])
    return np.ndarray((len(payloads), row_count, ROW_SIZE), np.int8, data)


def join_gradients(payloads: list[bytes | None]) -> NDArray[np.int8]:
    """Return [len(payloads), BATCH_SIZE, GRADIENT_ROW_SIZE], with zeros for missing rows."""
    missing = bytes(BATCH_SIZE * GRADIENT_ROW_SIZE)
    data = bytearray().join([payload or missing for payload in payloads])
    return np.ndarray((len(payloads), BATCH_SIZE, GRADIENT_ROW_SIZE), np.int8, data)


def expand_gradients(rows: NDArray[np.int8]) -> NDArray[np.int8]:
    """[..., GRADIENT_ROW_SIZE] -> [..., ROW_SIZE], with zeros in the channels without weights."""
    return rows.take(_CARRIED_INDEXES, -1) * _IS_CARRIED


def dequantize_message(message: Message) -> NDArray[np.float32]:
    """Return [row, EMBEDDING_SIZE]."""
    if message.kind is MessageKind.GRADIENT:
        return dequantize_rows(expand_gradients(join_gradients([message.payload])[0]))
    return dequantize_rows(join_payloads([message.payload], len(message.payload) // ROW_SIZE)[0])


def has_valid_scales(payload: bytes, kind: MessageKind = MessageKind.LIVE_EMBEDDING) -> bool:
    """Test the high byte of each row's scale, which bounds every value of the payload."""
    return _VALID_HIGH_BYTES.issuperset(payload[_HIGH_BYTE_SLICES[kind]])


def has_slots(payload: bytes, row_count: int = LIVE_ROW_COUNT) -> bool:
    """Return whether any slot of the first `row_count` rows of an embedding is not zero."""
    if payload and row_count and not payload.startswith(_EMPTY_SLOTS):
        return True  # the usual case, without the cost of a generator
    starts = range(0, min(row_count * ROW_SIZE, len(payload)), ROW_SIZE)
    return not all(payload.startswith(_EMPTY_SLOTS, start) for start in starts)


def create_slot_mask(is_kept: list[bool]) -> bytes:
    """Return a row that has all bits set, except in the slots that `is_kept` excludes."""
    slots = b"".join((b"\xff" if flag else b"\0") * SLOT_SIZE for flag in is_kept)
    return slots.ljust(ROW_SIZE, b"\xff")


def mask_slots(payload: bytes, mask: bytes) -> bytes:
    """Zero the slots of each row that `mask` excludes. The model takes those for absent."""
    masks = int.from_bytes(mask * (len(payload) // ROW_SIZE))
    return (int.from_bytes(payload) & masks).to_bytes(len(payload))
