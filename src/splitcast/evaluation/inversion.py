"""A nonlinear attack: learn the inverse of a known encoder from known readings.

Every array is [time, column], and only `readings` may contain NaN. Per detector, a ridge
regression on all columns is followed by a neural network on the most informative ones. Several
nonlinear channels of one group can separate its detectors, which no regression would notice.
"""

from itertools import pairwise

import numpy as np

from splitcast.evaluation.metrics import Float64s
from splitcast.evaluation.reconstruction import standardize_columns
from splitcast.schema.arrays import Floats, Integers

RIDGE_PENALTIES = (1e-5, 1e-3, 1e-2, 1e-1, 1.0)  # per known row
SELECTED_COUNT = 48  # columns per detector and ranking
HIDDEN_WIDTH = 64
BATCH_ROW_COUNT = 128
EPOCH_COUNT = 40
LEARNING_RATE = 4e-3
WEIGHT_DECAY = 0.3
MAX_INPUT = 6.0  # standard deviations


def invert_encoder(
    columns: Float64s, readings: Float64s, profile: Float64s, known_count: int
) -> Float64s:
    """Estimate the rows from `known_count` on, fitting only to the `readings` before them.

    The attacker is granted the penalty and the epoch that estimate each detector best.
    """
    deviations = readings - profile
    scale = np.sqrt(np.mean(np.nan_to_num(deviations[:known_count]) ** 2, axis=0)) + 1e-9
    targets = deviations / scale
    columns = np.hstack([np.ones((len(columns), 1)), standardize_columns(columns)])
    columns = columns.clip(-MAX_INPUT, MAX_INPUT)
    known, known_targets = columns[:known_count], np.nan_to_num(targets[:known_count])
    gram, moments = known.T @ known / known_count, known.T @ known_targets / known_count
    regressions = np.array(
        [
            columns @ np.linalg.solve(gram + penalty * np.eye(len(gram)), moments)
            for penalty in RIDGE_PENALTIES
        ]
    )
    errors = np.nansum(np.abs(regressions - targets)[:, known_count:], axis=1)
    linear = np.take_along_axis(regressions, errors.argmin(axis=0)[None, None], axis=0)[0]

    estimates = linear[known_count:].copy()
    contexts = np.dstack([linear, standardize_columns(profile)])
    for index, selected in enumerate(_select_columns(known, known_targets)):
        inputs = np.hstack([contexts[:, index], columns[:, selected]]).astype(np.float32)
        residuals = (targets - linear)[:, index].astype(np.float32)
        estimates[:, index] += _fit_network(inputs, residuals, known_count)
    inverted: Float64s = profile[known_count:] + scale * estimates
    return inverted


def _select_columns(columns: Float64s, targets: Float64s) -> list[Integers]:
    """Return per detector the columns whose changes follow its own most, in sign or in size."""
    changes = [np.diff(values, axis=0) for values in (targets, columns)]
    rankings = [
        np.argsort(-np.abs(standardize_columns(left).T @ standardize_columns(right)), axis=1)
        for left, right in (changes, map(np.abs, changes))
    ]
    return [np.unique(row) for row in np.hstack([item[:, :SELECTED_COUNT] for item in rankings])]


def _fit_network(inputs: Floats, targets: Floats, known_count: int) -> Floats:
    """Minimize the absolute error with AdamW; return the best estimates of the unknown rows."""
    generator = np.random.default_rng(0)
    widths = (inputs.shape[1], HIDDEN_WIDTH, HIDDEN_WIDTH, 1)
    layers = [  # the last row is the bias
        generator.standard_normal((fan_in + 1, fan_out), np.float32) / fan_in**0.5
        for fan_in, fan_out in pairwise(widths)
    ]
    layers[-1][:] = 0
    means, squares = ([np.zeros_like(layer) for layer in layers] for _ in range(2))
    known_rows = np.flatnonzero(np.isfinite(targets[:known_count]))
    attempts, step = [np.zeros(len(inputs) - known_count, np.float32)], 0
    for epoch in range(EPOCH_COUNT):
        rate = LEARNING_RATE * (1 - epoch / EPOCH_COUNT)
        batch_count = len(known_rows) // BATCH_ROW_COUNT + 1
        for rows in np.array_split(generator.permutation(known_rows), batch_count):
            *activations, output = _run_network(layers, inputs[rows])
            gradient, step = np.sign(output - targets[rows, None]), step + 1
            for layer, values, mean, square in list(
                zip(layers, activations, means, squares, strict=True)
            )[::-1]:
                layer_gradient = np.vstack([values.T @ gradient, gradient.sum(axis=0)])
                gradient = gradient @ layer[:-1].T * (values > 0)
                mean += 0.1 * (layer_gradient - mean)
                square += max(0.01, 1 / step) * (layer_gradient**2 - square)
                layer -= rate * (mean / (np.sqrt(square) + 1e-6) + WEIGHT_DECAY * layer)
        attempts.append(_run_network(layers, inputs[known_count:])[-1][:, 0])
    return min(attempts, key=lambda item: np.nansum(np.abs(item - targets[known_count:])))


def _run_network(layers: list[Floats], inputs: Floats) -> list[Floats]:
    """Return the input of each layer, and the output."""
    values = [inputs]
    for layer in layers:
        output = values[-1] @ layer[:-1] + layer[-1]
        values.append(output if layer is layers[-1] else np.maximum(output, 0))
    return values
