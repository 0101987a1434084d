"""Array types and helpers. In shape comments, D is the number of the site's own detectors."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[Any]  # float32; the NumPy stubs widen the dtype in most arithmetic
Integers = NDArray[np.int64]
Booleans = NDArray[np.bool_]

SEGMENT_ROW_COUNT = 16  # of `accumulate_rows`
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
    counts = np.add.reduce((values == values).astype(np.int32), 0, np.int32)
    last_ranks = np.maximum(counts.ravel() - 1, 0)
    indices = (np.array(fractions)[:, None] * last_ranks + 0.5).astype(np.int64)
    indices += np.arange(0, ordered.size, len(values))
    return list(ordered.take(indices).reshape(len(fractions), *values.shape[1:]))


def fill_forward(values: NDArray[Any], is_set: Booleans, initial: NDArray[Any]) -> NDArray[Any]:
    """Return [1 + row, D]: initial [D], then for each row the last of values where is_set."""
    filled = np.concatenate([initial[None], values])
    if np.count_nonzero(is_set) < is_set.size:
        sources = np.arange(len(initial), filled.size, dtype=np.int32).reshape(values.shape)
        sources *= is_set
        np.maximum(sources[0], np.arange(len(initial), dtype=np.int32), out=sources[0])
        filled[1:] = filled.take(accumulate_rows(np.maximum, sources))
    return filled


def accumulate_rows(function: np.ufunc, values: NDArray[Any]) -> NDArray[Any]:
    """Return `function.accumulate(values)` of integers [row, D], which it overwrites.

    NumPy accumulates one element at a time. Many rows are faster in segments that advance together.
    """
    if len(values) < SEGMENT_ROW_COUNT**2:
        return function.accumulate(values, 0, values.dtype, values)
    for offset in range(1, SEGMENT_ROW_COUNT):
        rows = values[offset::SEGMENT_ROW_COUNT]
        function(values[offset - 1 :: SEGMENT_ROW_COUNT][: len(rows)], rows, out=rows)
    totals = function.accumulate(
        values[SEGMENT_ROW_COUNT - 1 :: SEGMENT_ROW_COUNT], 0, values.dtype
    )
    rows = values[SEGMENT_ROW_COUNT:]
    function(totals.repeat(SEGMENT_ROW_COUNT, axis=0)[: len(rows)], rows, out=rows)
    return values


def sum_runs(terms: NDArray[Any], is_start: Booleans, initial: NDArray[Any]) -> NDArray[Any]:
    """Return the running sums of integer terms >= 0 [row, D], which restart where is_start."""
    totals = accumulate_rows(np.add, terms.copy())
    totals += initial
    totals -= accumulate_rows(np.maximum, (totals - terms) * is_start)
    return totals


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
