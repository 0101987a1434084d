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
    shape = bin_count + -bin_count % GROUP_LENGTH, sum([item.shape[1] for item in rows])
    padded = np.empty((*shape, compute_padded_width(width)), np.float32)
    np.concatenate(rows, 1, out=padded[:bin_count, :, :width])
    padded[bin_count:] = padded[..., width:] = np.nan
    state, *others = (pad_columns(item, np.nan) for item in (state, *constants))
    groups = []
    for start in range(0, bin_count, GROUP_LENGTH):
        states, *outputs = function.run(padded[start : start + GROUP_LENGTH], state, *others)
        state = states[min(bin_count - start, GROUP_LENGTH) - 1]
        groups.append(outputs)
    joined = map(np.concatenate, zip(*groups, strict=True)) if len(groups) > 1 else groups[0]
    return [item[:bin_count, ..., :width] for item in joined], state[..., :width].copy()
