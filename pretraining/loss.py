"""The pretraining loss of some rows of an episode, and its gradient."""

import numpy as np

from pretraining.episode import Episode, Example
from splitcast.compiler.autodiff import Tape, compute_gradients, get_value
from splitcast.model import network
from splitcast.model.config import ModelConfig
from splitcast.model.features import Inputs
from splitcast.model.parameters import MEMBERS, Tensors, select_member
from splitcast.schema.arrays import Floats

INTERVAL_LOSS_WEIGHT = 0.3
SIDE_SIGNS = np.array([-1, 1], np.float32)[:, None, None]
LEVEL_STEP = network.CHANNEL_LIMIT / ModelConfig().level_count


def compute_episode_gradient(
    episode: Episode, inputs: Inputs, weights: Tensors, is_joint: bool, gradients: Tensors
) -> Floats:
    """Write `gradients`, and return each member's relative error and cross entropy [2, member]."""
    watched = Tape().watch_tensors(weights)
    seeds, cell_losses = compute_loss_seeds(watched, episode.build_example(inputs), is_joint)
    results = compute_gradients(seeds, list(watched.values()))
    for gradient, result in zip(gradients.values(), results, strict=True):
        gradient[:] = 0 if result is None else result
    return cell_losses.mean(axis=(2, 3))


def compute_loss_seeds(
    weights: Tensors, example: Example, is_joint: bool
) -> tuple[list[tuple[Floats, Floats]], Floats]:
    """Return pairs of an output and the loss's derivative by it, and losses [2, member, P, N].

    Those are the relative error and the cross entropy, as means over the horizons.
    """
    slots = _exchange_embeddings(weights, example) if is_joint else None
    trunk, pairs = select_member(weights, "trunk"), network.Pairs(example.own, example.slots)
    road_attention = network.compute_own_attention(trunk, pairs._replace(own=example.roads))
    member_inputs = network.run_trunk(trunk, example, road_attention)
    targets, label_weights, has_speed, is_congested = (
        network.split_blocks(item, len(example.own))
        for item in (
            example.targets,
            example.label_weights,
            example.has_speed,
            example.is_congested,
        )
    )
    targets, label_weights = targets[:, None], label_weights[:, None]
    losses, seeds, errors, entropies = 0, [], [], []
    for member in MEMBERS:
        member_weights = select_member(weights, member)
        attention = network.compute_attention(member_weights, pairs)
        deviations, state = network.forecast_values(member_weights, member_inputs, attention, slots)
        losses = losses + np.abs(deviations - targets)
        errors.append((np.abs(get_value(deviations) - targets) * label_weights).mean(axis=(1, 2)))
        if member == "frozen":  # the quantile loss of each side of the interval
            sides = network.forecast_sides(member_weights, state)
            excess = np.maximum((targets - get_value(deviations)) * SIDE_SIGNS - sides, 0)
            side_losses = (excess + sides * network.INTERVAL_TAIL).sum(1, keepdims=True)
            losses = losses + side_losses * INTERVAL_LOSS_WEIGHT
        logits = network.forecast_congestion(member_weights, state)
        values = get_value(logits)
        residuals = (network.compute_probabilities(values) - is_congested) * has_speed
        seeds.append((logits, residuals * (network.CONGESTION_LOSS_WEIGHT / targets.size)))
        entropies.append(((np.logaddexp(0, values) - values * is_congested) * has_speed).mean(1))
    return [(losses, label_weights / targets.size), *seeds], np.array([errors, entropies])


def _exchange_embeddings(weights: Tensors, example: Example) -> network.Slots:
    """The live channels are rounded as on the wire, and their gradient ignores the rounding."""
    live = network.encode_groups(weights, example.features, example.live_weights)
    live = live + (np.rint(get_value(live) / LEVEL_STEP) * LEVEL_STEP - get_value(live))
    live = live * (example.garbage == 0).astype(np.float32) + example.garbage
    embeddings = np.concatenate([live, example.expectations], 1).transpose(0, 2, 1)
    return network.Slots(network.mask_slots(embeddings, example.is_linked > 0))
