"""Decodes the differences between arrays of 32-bit values that releases up to 0.6.0 stored.

A delta is the second difference of the bit patterns, split by byte, with all but the lowest byte
compressed. journal/step-log.md describes it.
"""

import numpy as np
import zstandard
from numpy.typing import NDArray

BIAS = np.uint32(0x8000)  # which the encoder added to each difference
Delta = tuple[bytes, bytes, bytes, bytes]  # by byte, lowest first


class DeltaDecoder:
    """It must start from the encoder's `data`, and see all of its deltas in order."""

    def __init__(self, data: bytes) -> None:
        self._values: NDArray[np.uint32] = np.frombuffer(data, "<u4")
        self._prediction = self._values  # of the next values

    def decode_delta(self, delta: Delta) -> bytes:
        planes = np.empty((len(self._values), 4), np.uint8)
        for index, plane in enumerate(delta):
            planes[:, index] = np.frombuffer(zstandard.decompress(plane) if index else plane, "u1")
        values = planes.view("<u4")[:, 0]
        values += self._prediction - BIAS
        self._values, self._prediction = values, values + (values - self._values)
        return values.tobytes()
