"""The pretraining loss of some rows of an episode, and its gradient."""

import numpy as np

from pretraining.episode import Episode
from splitcast.model import network
from splitcast.model.compiler.autodiff import Tape, compute_gradients, get_value
from splitcast.model.features import Inputs
from splitcast.model.parameters import MEMBERS, Tensors, select_member
from splitcast.schema.arrays import Floats

INTERVAL_LOSS_WEIGHT = 0.3
SIDE_SIGNS = np.array([-1, 1], np.float32)[:, None, None]


def compute_episode_gradient(
    episode: Episode, inputs: Inputs, weights: Tensors, is_joint: bool, gradients: Tensors
) -> Floats:
    """Write `gradients`, and return each member's relative error and cross entropy [2, member]."""
    watched = Tape().watch_tensors(weights)
    slots = episode.exchange_embeddings(watched, inputs) if is_joint else None
    trunk = select_member(watched, "trunk")
    road_attention = network.compute_own_attention(trunk, episode.road_pairs)
    member_inputs = network.run_trunk(trunk, inputs, road_attention)
    targets, label_weights, has_label, is_congested = (
        network.split_blocks(item, episode.site_count)
        for item in (
            inputs.targets,
            inputs.has_label * inputs.unit,
            inputs.has_label,
            inputs.is_congested,
        )
    )
    targets = targets[:, None]
    label_weights = label_weights[:, None] / (episode.error_scale * targets.size)
    losses, seeds, scores = 0, [], np.zeros((2, len(MEMBERS)))
    for index, member in enumerate(MEMBERS):
        member_weights = select_member(watched, member)
        attention = network.compute_attention(member_weights, episode.pairs)
        deviations, state = network.forecast_values(member_weights, member_inputs, attention, slots)
        losses = losses + np.abs(deviations - targets)
        scores[0, index] = np.vdot(np.abs(get_value(deviations) - targets), label_weights)
        if member == "frozen":  # the quantile loss of each side of the interval
            sides = network.forecast_sides(member_weights, state)
            excess = np.maximum((targets - get_value(deviations)) * SIDE_SIGNS - sides, 0)
            side_losses = (excess + sides * network.INTERVAL_TAIL).sum(1, keepdims=True)
            losses = losses + side_losses * INTERVAL_LOSS_WEIGHT
        if episode.target == "speed":
            logits = network.forecast_congestion(member_weights, state)
            values = get_value(logits)
            residuals = (network.compute_probabilities(values) - is_congested) * has_label
            seeds.append((logits, residuals * (network.CONGESTION_LOSS_WEIGHT / targets.size)))
            scores[1, index] = np.mean(
                (np.logaddexp(0, values) - values * is_congested) * has_label
            )
    results = compute_gradients([(losses, label_weights), *seeds], list(watched.values()))
    for gradient, result in zip(gradients.values(), results, strict=True):
        gradient[:] = 0 if result is None else result
    return scores
