"""What a variant forecast for one site."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from splitcast.schema.arrays import Floats


class Forecasts(NamedTuple):
    """Arrays [..., detector, horizon]; over a span, [origin, condition, detector, horizon]."""

    values: Floats
    lower: Floats | None = None  # the bounds of the 80% interval
    upper: Floats | None = None
    speed: Floats | None = None
    congestion: Floats | None = None  # its probability

    def select_detectors(self, columns: Sequence[int]) -> "Forecasts":
        others = (None if item is None else item[..., columns, :] for item in self[1:])
        return Forecasts(self.values[..., columns, :], *others)


def stack_forecasts(items: Sequence[Forecasts]) -> Forecasts:
    """Add a first axis. A field that only some `items` have is NaN in the others."""
    missing = np.full_like(items[0].values, np.nan)
    fields = [
        None
        if all(array is None for array in arrays)
        else np.stack([missing if array is None else array for array in arrays])
        for arrays in zip(*(item[1:] for item in items), strict=True)
    ]
    return Forecasts(np.stack([item.values for item in items]), *fields)
