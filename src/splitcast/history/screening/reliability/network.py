"""The reliability network. A site runs it on arrays, and pretraining on `autodiff` tensors.

Each layer is a minimal gated recurrent unit: its gate depends on the layer's input and not on its
state. So only a multiplication and an addition run bin by bin, and all matrix products in bulk.
"""

import io
from collections.abc import Callable, Mapping
from functools import cache
from pathlib import Path

import numpy as np

from splitcast.release import read_package_file
from splitcast.schema.arrays import Floats

FEATURE_COUNT = 61
WIDTH, LAYER_COUNT = 32, 2
# The logit that a reading is wrong, and the logit that masking it costs less than following it
FAULT_OUTPUT, MASK_OUTPUT = 0, 1

Recurrence = Callable[[Floats, Floats, Floats], Floats]


def get_shapes() -> dict[str, tuple[int, int]]:
    shapes = {"input": (WIDTH, FEATURE_COUNT), "output": (2, WIDTH)}
    for layer in range(LAYER_COUNT):
        shapes[f"gates{layer}"] = shapes[f"values{layer}"] = (WIDTH, WIDTH)
        shapes[f"bias{layer}"], shapes[f"reduce{layer}"] = (WIDTH, 1), (WIDTH, 2 * WIDTH)
    return shapes


@cache
def load_weights() -> dict[str, Floats]:
    arrays = np.load(io.BytesIO(read_package_file(Path(__file__).with_name("weights.npz"))))
    return {name: arrays[name].astype(np.float32) for name in get_shapes()}


def run_recurrence(decays: Floats, terms: Floats, state: Floats) -> Floats:
    """Return each state = decay * state + term along the first axis. Overwrites terms."""
    for decay, term in zip(decays, terms, strict=True):
        term += decay * state
        state = term
    return terms


def run_network(
    weights: Mapping[str, Floats],
    features: Floats,
    states: Floats,
    recurrence: Recurrence = run_recurrence,
) -> tuple[Floats, list[Floats]]:
    """Return the logits [bin, 2, D] of features [bin, FEATURE_COUNT, D], and each layer's memory.

    states [LAYER_COUNT, WIDTH, D] are the last rows of the memories of the bins before these.
    """
    zeros = np.zeros(states.shape[1:], np.float32)  # NumPy vectorizes a maximum only with an array
    hidden, memories = np.maximum(weights["input"] @ features, zeros), []
    for layer in range(LAYER_COUNT):
        # The augmented assignments overwrite an array, and replace a tensor.
        gates, terms = weights[f"gates{layer}"] @ hidden, weights[f"values{layer}"] @ hidden
        gates += weights[f"bias{layer}"] + zeros  # broadcasting a column is slower
        gates = np.tanh(gates)
        gates *= 0.5
        gates += 0.5
        terms *= gates
        memories.append(recurrence(np.subtract(1, gates), terms, states[layer]))
        mixed = weights[f"reduce{layer}"] @ np.concatenate([hidden, memories[-1]], 1)
        hidden += np.maximum(mixed, zeros)
    return weights["output"] @ hidden, memories
