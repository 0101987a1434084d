"""int8 quantization with one bfloat16 scale per row."""

import math

import numpy as np
from numpy.typing import NDArray

from splitcast.protocol.messages import EMBEDDING_SIZE, ROW_SIZE

# High byte of the bfloat16 2**19. Negative, infinite and NaN scales have a larger high byte.
MAX_SCALE_HIGH_BYTE = 0x49
MIN_MAGNITUDE = np.float32(1e-20)


def quantize_rows(values: NDArray[np.float32]) -> NDArray[np.int8]:
    """Map finite [..., EMBEDDING_SIZE] values to [..., ROW_SIZE] wire bytes."""
    # A maximum over the leading axis is vectorized; over the short last axis it is not.
    columns = np.abs(values.reshape(-1, EMBEDDING_SIZE).T, order="C")
    magnitude = columns.max(axis=0, initial=MIN_MAGNITUDE).reshape(*values.shape[:-1], 1)
    # Rounding the scale up keeps every quotient within [-127, 127].
    scale_bits = ((magnitude / np.float32(127)).view(np.uint32) + 0xFFFF) >> 16
    rows = np.empty((*values.shape[:-1], ROW_SIZE), np.int8)
    rows[..., :EMBEDDING_SIZE] = np.rint(values / (scale_bits << 16).view(np.float32))
    rows.view("<u2")[..., -1:] = scale_bits
    return rows


def quantize_payloads(values: NDArray[np.float32]) -> list[bytes]:
    """Return the wire bytes of each item along the first axis."""
    data, size = quantize_rows(values).tobytes(), math.prod(values.shape[1:-1]) * ROW_SIZE
    return [data[offset : offset + size] for offset in range(0, len(data), size)]


def dequantize_rows(rows: NDArray[np.int8]) -> NDArray[np.float32]:
    scale = (rows.view("<u2")[..., -1:].astype(np.uint32) << 16).view(np.float32)
    values = rows[..., :EMBEDDING_SIZE].astype(np.float32)
    values *= scale
    return values


def dequantize_payloads(payloads: list[bytes | None], row_count: int) -> NDArray[np.float32]:
    """Return [len(payloads), row_count, EMBEDDING_SIZE] values, with zeros for missing rows."""
    data = b"".join([(payload or b"").ljust(row_count * ROW_SIZE, b"\0") for payload in payloads])
    return dequantize_rows(np.frombuffer(data, np.int8).reshape(-1, row_count, ROW_SIZE))


def has_valid_scales(payload: bytes) -> bool:
    """Test the high byte of each row's scale, which bounds every value of the payload."""
    return max(payload[ROW_SIZE - 1 :: ROW_SIZE]) < MAX_SCALE_HIGH_BYTE
