"""Runs a compiled function on any number of bins, in groups of one shape.

Each shape costs a trace. One shape for all bins also makes a result independent of how many bins
are screened together.
"""

import numpy as np

from splitcast.compiler.executor import CompiledFunction
from splitcast.compiler.padding import compute_padded_width, pad_columns
from splitcast.schema.arrays import Floats

GROUP_LENGTH = 6  # bins; a post with late readings rarely needs more


def run_groups(
    function: CompiledFunction, rows: list[Floats], state: Floats, *constants: Floats
) -> tuple[list[Floats], Floats]:
    """Return the outputs [bin, ..., D] for `rows`, each [bin, any, D], and the last bin's state.

    `function` gets a group of the concatenated rows, the state before it and `constants`. It
    returns the state after each bin, and then its outputs. Padded bins and columns are NaN.
    """
    bin_count, width = len(rows[0]), state.shape[-1]
    shape = GROUP_LENGTH, sum([item.shape[1] for item in rows]), compute_padded_width(width)
    padded = np.empty(shape, np.float32)  # of one group, so that it stays in the cache
    padded[..., width:] = np.nan
    state, *others = (pad_columns(item, np.nan) for item in (state, *constants))
    joined: list[Floats] = []
    for start in range(0, bin_count, GROUP_LENGTH):
        count = min(bin_count - start, GROUP_LENGTH)
        np.concatenate([x[start : start + count] for x in rows], 1, out=padded[:count, :, :width])
        padded[count:] = np.nan
        states, *outputs = function.run(padded, state, *others)
        state = states[count - 1]
        joined = joined or [np.empty((bin_count, *x.shape[1:]), x.dtype) for x in outputs]
        for target, output in zip(joined, outputs, strict=True):
            target[start : start + count] = output[:count]
    return [item[..., :width] for item in joined], state[..., :width].copy()
