"""python reliability_cost.py NAME: the CPU time of the network for one row, in NumPy."""

import sys
import time

import numpy as np
import torch
from reliability_features import FEATURE_COUNT
from reliability_training import load_classifier

REPEAT_COUNT = 2000


def classify_row(weights, features, memory, cell):
    """Return the logits [detector], and the next state."""

    def apply_layer(name, values):
        return values @ weights[f"{name}.weight"].T + weights[f"{name}.bias"]

    hidden = np.maximum(apply_layer("input", features), 0)
    gates = hidden @ weights["memory.weight_ih_l0"].T + memory @ weights["memory.weight_hh_l0"].T
    gates += weights["memory.bias_ih_l0"] + weights["memory.bias_hh_l0"]
    write, keep, _, read = np.split(0.5 + 0.5 * np.tanh(0.5 * gates), 4, 1)
    cell = keep * cell + write * np.tanh(np.split(gates, 4, 1)[2])
    memory = read * np.tanh(cell)
    output = np.maximum(apply_layer("output.0", np.hstack([hidden, memory])), 0)
    return apply_layer("output.2", output)[:, 0], memory, cell


def main(name):
    model = load_classifier(name)
    weights = {key: item.numpy() for key, item in model.state_dict().items()}
    print(sum(item.size for item in weights.values()), "weights")
    for detector_count in (50, 1000):
        features = np.random.default_rng(0).standard_normal((detector_count, FEATURE_COUNT), "f4")
        state = np.zeros((2, detector_count, model.memory.hidden_size), "f4")
        expected = model(torch.from_numpy(features[None]))[0][0, :, 0].detach()
        assert np.allclose(classify_row(weights, features, *state)[0], expected, atol=1e-3)
        start = time.process_time()
        for _ in range(REPEAT_COUNT):
            _, *state = classify_row(weights, features, *state)
        print(
            detector_count,
            f"detectors: {1000 * (time.process_time() - start) / REPEAT_COUNT:.2f} ms",
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
