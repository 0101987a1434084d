"""The encoder of a delta without a compressor: 12 bits per weight, and two tiers of exceptions.

Importing it replaces `DeltaCoder.encode_delta`. It has no decoder, and serves only for timing.
"""

import numpy as np

from splitcast.storage.deltas import DeltaCoder


def encode_delta(self, data):
    values, difference = np.frombuffer(data, "<u4"), self._prediction
    np.subtract(values, difference, out=difference)
    difference += 0x800
    lowest, second = (view.astype(np.uint8) for view in self._byte_views[:2])
    half = len(second) // 2
    nibbles = second[:half] & 15 | second[half:] * 16
    is_wide = difference > 0xFFF
    upper = (difference.compress(is_wide) + 0x80000) >> 12
    is_wider = upper > 0xFF
    self._advance_to(values)
    tiers = np.packbits(is_wide), upper.astype(np.uint8), np.packbits(is_wider)
    return (b"".join([lowest, nibbles, *tiers, upper.compress(is_wider)]),)


DeltaCoder.encode_delta = encode_delta
