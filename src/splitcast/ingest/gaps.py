"""The gaps between each detector's consecutive timestamps."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples import Samples

TIMESTAMP_BITS = 38
MAX_TIMESTAMP = (1 << TIMESTAMP_BITS) - 1
# `count` consecutive gaps of `seconds` each, the first of which begins at `start`.
GAP_TYPE = np.dtype([(name, np.int64) for name in ("detector", "start", "seconds", "count")])

Gaps = NDArray[Any]  # of GAP_TYPE, sorted by detector and start
GapCounts = defaultdict[int, Counter[int]]  # detector -> seconds -> count


def encode_keys(detectors: NDArray[Any], seconds: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return numbers that order by detector, and then by `seconds`."""
    return detectors.astype(np.int64) << TIMESTAMP_BITS | seconds


def iterate_gaps(windows: Iterable[Samples]) -> Iterator[Gaps]:
    """Yield the gaps that end in each of the ascending `windows`."""
    last_keys = np.empty(0, np.int64)
    for samples in filter(len, windows):
        keys = encode_keys(samples["detector"], samples["timestamp"])
        keys = np.sort(np.concatenate([last_keys, keys]))
        detectors, seconds = keys >> TIMESTAMP_BITS, np.diff(keys)
        is_last = np.append(detectors[1:] != detectors[:-1], True)
        last_keys, indexes = keys[is_last], np.flatnonzero(~is_last[:-1] & (seconds > 0))
        gaps = np.empty(len(indexes), GAP_TYPE)
        gaps["detector"], gaps["start"] = detectors[indexes], keys[indexes] & MAX_TIMESTAMP
        gaps["seconds"], gaps["count"] = seconds[indexes], 1
        yield gaps


def count_gaps(counts: GapCounts, gaps: Gaps) -> None:
    """Add `gaps`, each of whose count is 1, to `counts`."""
    keys, key_counts = np.unique(encode_keys(gaps["detector"], gaps["seconds"]), return_counts=True)
    for key, count in zip(keys.tolist(), key_counts.tolist(), strict=True):
        counts[key >> TIMESTAMP_BITS][key & MAX_TIMESTAMP] += count


def compute_ends(gaps: Gaps) -> NDArray[np.int64]:
    return np.asarray(gaps["start"] + gaps["seconds"] * gaps["count"])


def find_continuations(gaps: Gaps) -> NDArray[np.bool_]:
    """Return whether each entry begins where the previous one ends."""
    mask = np.zeros(len(gaps), np.bool_)
    mask[1:] = (gaps["start"][1:] == compute_ends(gaps[:-1])) & (np.diff(gaps["detector"]) == 0)
    return mask


def merge_equal_gaps(gaps: Gaps) -> Gaps:
    """Return the run-length encoding of `gaps`."""
    is_repeated = find_continuations(gaps) & (np.diff(gaps["seconds"], prepend=0) == 0)
    indexes = np.flatnonzero(~is_repeated)
    merged = gaps[indexes]
    merged["count"] = np.add.reduceat(gaps["count"], indexes)
    return merged
