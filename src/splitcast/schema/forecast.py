"""A tagged forecast of all detectors of a site."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from splitcast.schema.arrays import Integers
from splitcast.schema.forecast_schema import Mode
from splitcast.schema.quantities import DECIMAL_COUNTS, Quantity

PROBABILITY_DECIMAL_COUNT = 3
PROVISIONAL_FLAG = "provisional"  # the forecast is an estimate from readings that await screening


@dataclass(frozen=True, eq=False, slots=True)
class Forecast:
    site_id: str
    step: int
    mode: Mode
    neighbor_steps: dict[str, int]
    missing_neighbors: tuple[str, ...]
    origin: int
    latest_reading: int | None
    target: Quantity
    interval_s: int
    detector_ids: tuple[str, ...]
    values: NDArray[np.float32]  # [detector, horizon]
    detector_flags: dict[str, list[str]]
    # Each is shaped like `values`, with NaN where it is unknown.
    typical: NDArray[np.float32] | None = None  # the usual value at that time of day
    lower: NDArray[np.float32] | None = None  # the bounds of an 80% interval
    upper: NDArray[np.float32] | None = None
    speed: NDArray[np.float32] | None = None  # None if the readings have no speed
    congestion: NDArray[np.float32] | None = None  # its probability; None without speeds
    closed: NDArray[np.float32] | None = None  # 1 if it is closed or stands still; None if none is
    # The rows of each group of detectors whose values change together. Empty means any grouping.
    block_rows: tuple[Integers, ...] = ()

    def get_decimal_count(self, field_name: str) -> int:
        """Return the precision at which the API and the archive have an array field."""
        return get_decimal_count(self.target, field_name)


def get_decimal_count(target: Quantity, field_name: str) -> int:
    if field_name == "congestion":
        return PROBABILITY_DECIMAL_COUNT
    return DECIMAL_COUNTS["speed" if field_name == "speed" else target]
