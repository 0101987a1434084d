"""Rounds widths up, so that a function of independent columns is traced for few shapes.

A trace takes up to 30 ms, and the blocks of a large site have 80 different widths.
"""

import numpy as np

from splitcast.compiler.trace import get_address
from splitcast.schema.arrays import Floats

MAX_UNPADDED_WIDTH, WIDTH_STEP = 64, 16


def compute_padded_width(width: int) -> int:
    return width if width <= MAX_UNPADDED_WIDTH else width + -width % WIDTH_STEP


def pad_columns(values: Floats, fill_value: float) -> Floats:
    """Return float32 `values` with `compute_padded_width` columns, without a copy if possible."""
    width = values.shape[-1]
    if (padded_width := compute_padded_width(width)) == width:
        return values.astype(np.float32, copy=False)
    padded = np.empty((*values.shape[:-1], padded_width), np.float32)
    padded[..., :width], padded[..., width:] = values, fill_value
    return padded


def get_padded(values: Floats) -> Floats:
    """Like `pad_columns` with any fill value. It copies no array that is a padded one's start."""
    base, shape = values.base, (*values.shape[:-1], compute_padded_width(values.shape[-1]))
    if (
        isinstance(base, np.ndarray)
        and (base.shape, base.strides, base.dtype.str) == (shape, values.strides, "<f4")
        and get_address(base) == get_address(values)
    ):
        return base
    return pad_columns(values, 1)
