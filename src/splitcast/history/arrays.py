"""Array types and helpers shared by the model.

Letters in shape comments: B batch rows, D own detectors, N neighbors, E embedding size,
S slots per embedding, C channels per slot, G detector groups, H attention heads, L past bins.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[Any]  # float32; the NumPy stubs widen the dtype in most arithmetic
Integers = NDArray[np.int64]
Booleans = NDArray[np.bool_]


def replace_nan(values: Floats, replacement: Floats | float = 0.0) -> Floats:
    """Overwrite the NaN elements of values in place, and return values."""
    np.copyto(values, replacement, where=np.isnan(values))
    return values


def sum_trailing_rows(values: NDArray[Any], row_count: int) -> NDArray[Any]:
    """Return for each row the sum of the row_count rows that end with it."""
    sums = np.cumsum(values, axis=0, dtype=values.dtype)
    sums[row_count:] = sums[row_count:] - sums[:-row_count]
    return sums
