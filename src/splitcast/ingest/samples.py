"""The form that every parser produces: one sample per detector and time, not yet validated."""

from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.region.manifest import Quantity

MAX_EXAMPLES_PER_CAUSE = 100
MAX_QUOTED_LENGTH = 80


class Rejection(NamedTuple):
    row: int
    cause: str
    message: str


class TextIndex(dict[str, int]):
    """Numbers distinct strings in order of first look-up, so that each is parsed only once."""

    def __missing__(self, text: str) -> int:
        self[text] = len(self)
        return self[text]

    def get_indexes(self, texts: Iterable[str]) -> list[int]:
        return list(map(self.__getitem__, texts))


@dataclass(kw_only=True)
class Samples:
    """Parallel arrays with one element per sample."""

    rows: NDArray[np.int32]  # position in the input, for messages
    timestamps: NDArray[np.int64]
    detector_indexes: NDArray[np.int32]  # into detector_ids
    detector_ids: tuple[str, ...]
    values: dict[Quantity, NDArray[np.float32]]  # NaN if missing, infinite if not a number
    periods: NDArray[np.int32] | int | None = None  # seconds covered; None if not stated
    units: dict[Quantity, str] = field(default_factory=dict)  # those that the input states
    number_errors: dict[tuple[Quantity, int], str] = field(default_factory=dict)  # by sample index
    is_matrix: bool = False  # a missing value is then an empty cell, not a rejected row
    is_subdivided: bool = False  # by a column such as lane, so repetitions are not corrections
    rejections: list[Rejection] = field(default_factory=list)  # the first few of each cause
    rejection_counts: Counter[str] = field(default_factory=Counter)
    is_valid: NDArray[np.bool_] = field(init=False)

    def __post_init__(self) -> None:
        self.is_valid = np.ones(len(self.rows), np.bool_)

    def reject(self, mask: NDArray[np.bool_], cause: str, describe: Callable[[int], str]) -> None:
        """Reject the valid samples in `mask`. `describe` maps a sample index to its message."""
        indexes = np.flatnonzero(mask & self.is_valid)
        if len(indexes):
            self.is_valid[indexes] = False
            example_count = max(0, MAX_EXAMPLES_PER_CAUSE - self.rejection_counts[cause])
            self.rejection_counts[cause] += len(indexes)
            for index in indexes[:example_count].tolist():
                self.rejections.append(Rejection(int(self.rows[index]), cause, describe(index)))


def quote_text(text: str) -> str:
    """Quote input text for a message of bounded length."""
    return repr(text[:MAX_QUOTED_LENGTH])
