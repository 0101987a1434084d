"""Array types and helpers. In shape comments, D is the number of the site's own detectors."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[Any]  # float32; the NumPy stubs widen the dtype in most arithmetic
Integers = NDArray[np.int64]
Booleans = NDArray[np.bool_]

_NAN_BITS = np.float32(np.nan).view(np.int32)


def replace_nan(values: Floats, replacement: Floats | float = 0.0) -> Floats:
    """Overwrite the NaN elements of values in place, and return values."""
    np.copyto(values, replacement, where=np.isnan(values))
    return values


def mask_values(values: Floats, is_masked: Booleans) -> Floats:
    """Overwrite float32 values with NaN where is_masked, and return values.

    A masked copy is slow if many elements are masked: 4 times, with a third of the detectors dead.
    """
    if np.count_nonzero(is_masked) < values.size // 16 + 256:
        np.copyto(values, np.float32(np.nan), where=is_masked)
    else:
        bits = values.view(np.int32)
        bits += (_NAN_BITS - bits) * is_masked.astype(np.int32)
    return values


def zero_missing(values: Floats) -> Floats:
    """Return np.fmax(values, 0), which NumPy vectorizes only with an array of zeros."""
    zeros = np.zeros(values.shape, values.dtype)
    return np.fmax(values, zeros, out=zeros)


def select_columns(values: NDArray[Any], sources: Integers, fill_value: float) -> NDArray[Any]:
    """Return values[..., sources], with fill_value where a source is -1."""
    selected = values.take(sources, axis=-1)
    selected[..., sources < 0] = fill_value
    return selected


def round_geometrically(values: Floats, base: float) -> Floats:
    """Return the powers of base that are nearest to values >= 0. 0 and NaN stay."""
    with np.errstate(divide="ignore"):
        rounded: Floats = base ** np.rint(np.log(values) / math.log(base))
    return rounded


def compute_quantiles(values: Floats, fractions: tuple[float, ...]) -> list[Floats]:
    """Return the nearest-rank quantiles along axis 0, ignoring NaN. NaN if there is no value."""
    ordered = values.reshape(len(values), -1).T.copy()
    ordered.sort()  # NaN sorts last
    is_present = (values == values).view(np.uint8)
    counts = np.add.reduce(is_present, 0, np.min_scalar_type(len(values))).astype(np.int32)
    last_ranks = np.maximum(counts.ravel() - 1, 0)
    indices = (np.array(fractions)[:, None] * last_ranks + 0.5).astype(np.int64)
    indices += np.arange(0, ordered.size, len(values))
    return list(ordered.take(indices).reshape(len(fractions), *values.shape[1:]))


def count_columns(is_counted: Booleans) -> Integers:
    """Return [row]: `is_counted.sum(axis=1)`, which would convert each value to 8 bytes."""
    flags = is_counted.view(np.uint8)
    counts: Integers = np.add.reduce(flags, 1, np.min_scalar_type(flags.shape[1])).astype(np.int64)
    return counts


def average_present(values: Floats) -> Floats:
    """Return the mean of values >= 0 along axis 0, NaN if there is none."""
    with np.errstate(invalid="ignore"):
        means: Floats = np.add.reduce(zero_missing(values)) / count_present(values)
    return means


def count_present(values: Floats) -> Floats:
    """Return the number of values >= 0 along axis 0. A sum that casts its terms is slower."""
    counts: Floats = np.add.reduce((values >= 0).astype(np.float32))
    return counts


def average_trailing_rows(values: Floats, length: int, min_count: float) -> Floats:
    """Return the means of each length consecutive rows, NaN with under min_count values >= 0."""
    if length == 1:
        return values
    is_present = (values >= 0).view(np.uint8).astype(np.min_scalar_type(length), copy=False)
    counts = _sum_trailing_rows(is_present, length).astype(np.float32)
    means = _sum_trailing_rows(zero_missing(values), length)
    means /= mask_values(counts, counts < min_count)
    return means


def _sum_trailing_rows(terms: NDArray[Any], length: int) -> NDArray[Any]:
    totals: NDArray[Any] = terms[length - 1 :] + terms[: 1 - length]
    for offset in range(1, length - 1):
        totals += terms[offset : offset + 1 - length]
    return totals
