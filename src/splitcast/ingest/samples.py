"""The form that every format is read into: one sample per detector and time, not yet validated."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple, get_args

import numpy as np
from numpy.typing import NDArray

from splitcast.region.manifest import Quantity

MAX_EXAMPLES_PER_CAUSE = 100
QUANTITIES: tuple[Quantity, ...] = get_args(Quantity)
SAMPLE_TYPE = np.dtype(
    [
        ("timestamp", np.int64),
        ("row", np.int32),  # position in the input, for messages
        ("detector", np.int32),  # an index into DetectorIndex.detector_ids
        ("period_s", np.int32),  # 0 if the row does not state it
        *((quantity, np.float32) for quantity in QUANTITIES),  # NaN: missing; infinite: no number
    ]
)

Samples = NDArray[Any]  # of SAMPLE_TYPE


class Rejection(NamedTuple):
    row: int
    cause: str
    message: str


@dataclass(frozen=True, kw_only=True)
class InputFacts:
    """What an input states about all of its samples."""

    quantities: tuple[Quantity, ...]
    units: dict[Quantity, str] = field(default_factory=dict)
    period_s: int | None = None
    is_spacing_meaningful: bool = True  # a JSON request has the latest rows, not a series
    is_end_time: bool = False
    is_matrix: bool = False  # a missing value is then an empty cell, not a rejected row
    has_unread_columns: bool = False
    subdivision_column: str | None = None  # such as lane, so repetitions are not corrections


@dataclass
class Findings:
    """What was left out of one input, and why."""

    is_matrix: bool = False
    rejections: list[Rejection] = field(default_factory=list)  # the first few of each cause
    rejection_counts: Counter[str] = field(default_factory=Counter)
    ignored_counts: Counter[Quantity] = field(default_factory=Counter)
    unknown_detectors: dict[str, None] = field(default_factory=dict)
    number_errors: dict[tuple[int, Quantity], str] = field(default_factory=dict)  # by row

    def reject_samples(
        self, samples: Samples, mask: NDArray[np.bool_], cause: str, describe: Callable[[int], str]
    ) -> Samples:
        """Return the samples outside `mask`. `describe` maps a sample's index to its message."""
        if not mask.any():
            return samples
        self.add_rejections(samples, mask, cause, describe)
        return np.compress(~mask, samples)

    def add_rejections(
        self, samples: Samples, mask: NDArray[np.bool_], cause: str, describe: Callable[[int], str]
    ) -> None:
        indexes = np.flatnonzero(mask & has_value(samples) if self.is_matrix else mask)
        if len(indexes):
            example_count = max(0, MAX_EXAMPLES_PER_CAUSE - self.rejection_counts[cause])
            self.rejection_counts[cause] += len(indexes)
            for index in indexes[:example_count].tolist():
                self.rejections.append(
                    Rejection(int(samples["row"][index]), cause, describe(index))
                )


def create_samples(rows: NDArray[np.integer[Any]]) -> Samples:
    samples = np.zeros(len(rows), SAMPLE_TYPE)
    samples["row"] = rows
    for quantity in QUANTITIES:
        samples[quantity] = np.nan
    return samples


def has_value(samples: Samples) -> NDArray[np.bool_]:
    mask: NDArray[np.bool_] = ~(
        np.isnan(samples["flow"]) & np.isnan(samples["speed"]) & np.isnan(samples["occupancy"])
    )
    return mask
