"""Lossless differences between successive versions of an array of 32-bit values.

An update moves a weight by about as much as the one before. So the second difference of the bit
patterns is small, and its upper bytes compress well. journal/step-log.md has the alternatives.
"""

from collections.abc import Sequence
from enum import IntEnum

import numpy as np
import zstandard
from numpy.typing import NDArray

MIN_SIZE = 4096  # bytes; a smaller array is not worth the calls
# Added to a difference, so that the two upper bytes of a small one are 0 for either sign.
BIAS = np.uint32(0x8000)
Delta = tuple[bytes, bytes, bytes, bytes]  # by byte, lowest first. The lowest is not compressed.
# The smallest tables, since runs are the only matches.
_COMPRESSION_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=15, hash_log=6, chain_log=6, min_match=7
)


class Change(IntEnum):
    NONE = 0
    WHOLE = 1
    DELTA = 2


def has_delta(previous: bytes, data: bytes) -> bool:
    return len(previous) == len(data) >= MIN_SIZE and len(data) % 4 == 0


class DeltaCoder:
    """The decoder must start from the encoder's `data`, and see all of its deltas in order."""

    def __init__(self, data: bytes) -> None:
        self._values: NDArray[np.uint32] = np.frombuffer(data, "<u4")
        buffer = bytearray(data + bytes(3))
        # The lowest byte of each element of view i is byte i of the buffer's value.
        self._byte_views = [np.frombuffer(buffer, "<u4", len(self._values), i) for i in range(4)]
        self._prediction = self._byte_views[0]  # of the next values
        self._compressor = zstandard.ZstdCompressor(compression_params=_COMPRESSION_PARAMETERS)

    def encode_delta(self, data: bytes) -> Delta:
        values, difference = np.frombuffer(data, "<u4"), self._prediction
        np.subtract(values, difference, out=difference)
        difference += BIAS
        lowest, second, third, highest = [view.astype(np.uint8).data for view in self._byte_views]
        self._advance_to(values)
        compress = self._compressor.compress
        return bytes(lowest), compress(second), compress(third), compress(highest)

    def decode_delta(self, delta: Delta) -> bytes:
        planes = np.empty((len(self._values), 4), np.uint8)
        for index, plane in enumerate(delta):
            planes[:, index] = np.frombuffer(zstandard.decompress(plane) if index else plane, "u1")
        values = planes.view("<u4")[:, 0]
        values += self._prediction - BIAS
        self._advance_to(values)
        return values.tobytes()

    def _advance_to(self, values: NDArray[np.uint32]) -> None:
        np.subtract(values, self._values, out=self._prediction)
        self._prediction += values
        self._values = values


class PartsCoder:
    """Codes successive tuples of byte strings: one `Change` per part, and then their contents."""

    def __init__(self) -> None:
        self._parts: dict[int, bytes] = {}
        self._coders: dict[int, DeltaCoder] = {}

    def encode_parts(self, parts: Sequence[bytes]) -> tuple[bytes, ...]:
        changes, contents = bytearray(), list[bytes]()
        for index, part in enumerate(parts):
            if part == self._parts.get(index):
                changes.append(Change.NONE)
            elif has_delta(self._parts.get(index, b""), part):
                changes.append(Change.DELTA)
                contents += self._get_coder(index).encode_delta(part)
            else:
                changes.append(Change.WHOLE)
                contents.append(part)
                self._coders.pop(index, None)
            self._parts[index] = part
        return bytes(changes), *contents

    def decode_parts(self, encoded: Sequence[bytes]) -> tuple[bytes, ...]:
        changes, contents = encoded[0], iter(encoded[1:])
        for index, change in enumerate(changes):
            if change == Change.DELTA:
                delta = next(contents), next(contents), next(contents), next(contents)
                self._parts[index] = self._get_coder(index).decode_delta(delta)
            elif change == Change.WHOLE:
                self._parts[index] = next(contents)
                self._coders.pop(index, None)
        return tuple(self._parts[index] for index in range(len(changes)))

    def _get_coder(self, index: int) -> DeltaCoder:
        coder = self._coders[index] = self._coders.get(index) or DeltaCoder(self._parts[index])
        return coder
