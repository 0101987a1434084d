"""The in-memory form of readings that every layer exchanges."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from splitcast.region.manifest import Quantity


@dataclass(frozen=True, slots=True)
class ReadingBlock:
    timestamps: NDArray[np.int64]  # [time] interval starts in Unix seconds, ascending, may skip
    detector_ids: tuple[str, ...]
    values: dict[Quantity, NDArray[np.float32]]  # each [time, detector]; NaN is missing
