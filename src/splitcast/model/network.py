"""The split network, as pure functions of named weights. Pretraining and the site both run it.

    earlier days -> learn_profiles --+
    today's features ----------------+-> forecast_values, once per member -> deviations
      |                                    ^                     ^
      +-> encode_groups -> neighbors       neighbors' slots      compute_attention <- pairs

The "frozen" member is wide and only ever serves. The "online" member, which trains at every step,
omits the parts that `get_member_shapes` adds for the other.

The functions are plain NumPy. Called with `autodiff` tensors, they also yield gradients.

Shapes: B rows, K earlier days, S slots of all neighbors, C channels per slot, H attention heads,
W the member's width. A site's detectors form P blocks of D each, and attend only within their
block, so the cost is linear in their number. In pretraining each block is a site. N is B * D.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from splitcast.history.arrays import Booleans, Floats
from splitcast.model.autodiff import get_value, scale_gradient
from splitcast.model.features import (
    BASIS_COUNT,
    DAY_FEATURE_COUNT,
    DAY_VALUE_COUNT,
    ENCODER_FEATURE_COUNT,
    EXPECTATION_COUNT,
    FEATURE_COUNT,
    FEATURES,
    Inputs,
    compress_values,
)

Weights = Mapping[str, Floats]

LIVE_CHANNEL_COUNT = 2  # of a slot: learned from today's readings. The others are expectations.
CHANNEL_COUNT = LIVE_CHANNEL_COUNT + EXPECTATION_COUNT
CHANNEL_LIMIT = 2.0  # of every channel's magnitude
HEAD_COUNT = 4
PROFILE_COUNT = 4
PAIR_FEATURE_COUNT = 9
INTERVAL_TAIL = 0.1  # probability on each side of the interval

# The initial weight of each fixed basis, then of the first two learned profiles' three values.
_INITIAL_GATES = np.array([0, 0.55, 0.1, 0, 0, 0.6, -0.5, 0.4, 0.6, 0, 0, 0], np.float32)
_GATE_COUNT = len(_INITIAL_GATES)
_OUTPUT_SCALE = 0.25
# An untrained encoder sends the recent deviation from the longer one, and the newest from that.
_ENCODER_SHORTCUT = np.zeros((LIVE_CHANNEL_COUNT, ENCODER_FEATURE_COUNT), np.float32)
_ENCODER_SHORTCUT[:, FEATURES["recent_deviation"]] = [[0.25, 0, 0], [0.4, 0, -0.4]]


class MemberInputs(NamedTuple):
    features: Floats  # [P, feature, N]
    bases: Floats  # [P, gate, 3, N]
    baseline: Floats  # [P, 1, 3, N] the deviations of an untrained member


class Pairs(NamedTuple):
    """What is known about each source of attention and each detector: roads and correlations."""

    own: Floats  # [P, PAIR_FEATURE_COUNT, D, D]
    slots: Floats  # [P, PAIR_FEATURE_COUNT, S, D]


class Attention(NamedTuple):
    own: Floats  # [P, H, D, D] normalized
    slots: Floats  # [P, H, S, D] not normalized, because the slots that are present vary
    match_logits: Floats | None  # [P, 1, S, D]


class Slots(NamedTuple):
    channels: Floats  # [P or 1, C + 1, B, S] and a channel of ones; 0 where the slot is absent
    gradient_sources: Floats | None = None  # [P, 1, N] 1 if its error may reach the channels


def mask_slots(embeddings: Floats, is_allowed: Booleans) -> Floats:
    """[B, S, C], [P or 1, B, S] -> `Slots.channels`. A slot of zeros is empty or withheld."""
    presence = (is_allowed & get_value(embeddings).any(axis=2)).astype(np.float32)
    channels = np.concatenate([embeddings, np.ones((*embeddings.shape[:2], 1), np.float32)], 2)
    masked: Floats = channels.transpose(2, 0, 1) * presence[:, None]
    return masked


def get_shared_shapes() -> dict[str, tuple[int, ...]]:
    return {
        "profile.hidden": (16, DAY_FEATURE_COUNT),
        "profile.logits": (PROFILE_COUNT, 16),
        "encoder.hidden": (16, ENCODER_FEATURE_COUNT),
        "encoder.output": (LIVE_CHANNEL_COUNT, 16 + ENCODER_FEATURE_COUNT),
    }


def get_member_shapes(width: int, is_frozen: bool) -> dict[str, tuple[int, ...]]:
    """No pretrained weight belongs to a detector or to a slot."""
    value_count, hidden_width = HEAD_COUNT * (width // 6), width * 4 // 3
    slot_context_count = (HEAD_COUNT + is_frozen) * (CHANNEL_COUNT + 1)
    shapes: dict[str, tuple[int, ...]] = {
        "input": (width, FEATURE_COUNT + PROFILE_COUNT * DAY_VALUE_COUNT),
        "own_logits": (HEAD_COUNT, PAIR_FEATURE_COUNT),
        "slot_logits": (HEAD_COUNT, PAIR_FEATURE_COUNT),
        "gates": (_GATE_COUNT * 3, width),
    }
    for layer in range(2 + is_frozen):
        input_count = width + slot_context_count * (layer == 0)
        if layer <= is_frozen:
            shapes[f"values{layer}"] = (value_count, width)
            input_count += value_count
        shapes[f"expand{layer}"] = (hidden_width, input_count)
        shapes[f"reduce{layer}"] = (width, hidden_width)
    if is_frozen:
        shapes["match_logits"] = (1, PAIR_FEATURE_COUNT)
        shapes["match_queries"] = (2 * CHANNEL_COUNT, width)
        shapes["sides"] = (2 * 3, width)
    return shapes


def split_blocks(values: Floats, block_count: int) -> Floats:
    """[B, F, P * D] -> [P, F, N]"""
    row_count, feature_count, _ = values.shape
    blocks = values.reshape(row_count, feature_count, block_count, -1).transpose(2, 1, 0, 3)
    return blocks.reshape(block_count, feature_count, -1)


def learn_profiles(weights: Weights, inputs: Inputs, block_count: int) -> MemberInputs:
    """Attend over the earlier days, by how each resembles today, and append the results."""
    row_count, _, day_count, detector_count = inputs.day_values.shape
    day_features = inputs.day_features.reshape(row_count, DAY_FEATURE_COUNT, -1)
    logits = weights["profile.logits"] @ _rectify(weights["profile.hidden"] @ day_features)
    scores = np.exp(compress_values(logits).reshape(row_count, -1, day_count, detector_count))
    scores = scores * inputs.day_priors[:, None]  # [B, profile, K, D]
    scores = scores / (scores.sum(2, keepdims=True) + 1e-12)
    profiles = np.einsum("bhkd,bvkd->bhvd", scores, inputs.day_values)
    profiles = profiles.reshape(row_count, -1, detector_count)
    features = np.concatenate([inputs.features, compress_values(profiles)], 1)
    fixed_bases = inputs.bases.reshape(row_count, -1, detector_count)
    bases = np.concatenate([fixed_bases, profiles[:, : (_GATE_COUNT - BASIS_COUNT) * 3]], 1)
    bases = split_blocks(bases, block_count).reshape(block_count, _GATE_COUNT, 3, -1)
    baseline = (bases * _INITIAL_GATES[:, None, None]).sum(1, keepdims=True)
    return MemberInputs(split_blocks(features, block_count), bases * _OUTPUT_SCALE, baseline)


def encode_groups(weights: Weights, features: Floats, pooling: Floats) -> Floats:
    """[B, FEATURE_COUNT, detector], [B, detector, group] -> [B, LIVE_CHANNEL_COUNT, group]"""
    features = features[:, :ENCODER_FEATURE_COUNT]
    hidden = np.concatenate([_rectify(weights["encoder.hidden"] @ features), features], 1)
    channels: Floats = np.tanh(weights["encoder.output"] @ hidden + _ENCODER_SHORTCUT @ features)
    return channels @ (pooling * CHANNEL_LIMIT)


def compute_attention(weights: Weights, pairs: Pairs) -> Attention:
    own = np.exp(_compute_logits(weights, "own", pairs.own))
    return Attention(
        own / (own.sum(2, keepdims=True) + 1e-3),
        np.exp(_compute_logits(weights, "slot", pairs.slots)),
        _compute_logits(weights, "match", pairs.slots) if "match_logits" in weights else None,
    )


def forecast_values(
    weights: Weights, inputs: MemberInputs, attention: Attention, slots: Slots | None
) -> tuple[Floats, Floats]:
    """Return the deviations from the profile [P, 1, 3, N], and the last state [P, W, N]."""
    block_count, _, _, detector_count = attention.own.shape
    state = weights["input"] @ inputs.features
    column_count = state.shape[2]
    if "detector_bias" in weights:
        state = state.reshape(block_count, -1, column_count // detector_count, detector_count)
        state = (state + weights["detector_bias"]).reshape(block_count, -1, column_count)
    state = _rectify(state)

    layer, contexts = 0, [_attend_to_slots(weights, state, attention, slots)]
    while f"expand{layer}" in weights:
        if f"values{layer}" in weights:
            values = weights[f"values{layer}"] @ state
            mixed = values.reshape(block_count, HEAD_COUNT, -1, detector_count) @ attention.own
            contexts.append(mixed.reshape(block_count, -1, column_count))
        combined = np.concatenate([state, *contexts], 1) if contexts else state
        state = state + weights[f"reduce{layer}"] @ _rectify(weights[f"expand{layer}"] @ combined)
        layer, contexts = layer + 1, []
    gates = (weights["gates"] @ state).reshape(*inputs.bases.shape)
    return inputs.baseline + (gates * inputs.bases).sum(1, keepdims=True), state


def forecast_sides(weights: Weights, state: Floats) -> Floats:
    """Return [P, 2, 3, N]: how far the 80% interval extends below and above the forecast."""
    sides: Floats = np.exp(compress_values((weights["sides"] @ state) * _OUTPUT_SCALE))
    return sides.reshape(state.shape[0], 2, 3, -1)


def _rectify(values: Floats) -> Floats:
    """NumPy vectorizes the maximum with a row of zeros, but not with a scalar."""
    rectified: Floats = np.maximum(values, np.zeros(values.shape[-1], np.float32))
    return rectified


def _compute_logits(weights: Weights, kind: str, pairs: Floats) -> Floats:
    """[P, PAIR_FEATURE_COUNT, source, D] -> [P, head, source, D]

    A site's online member adds a learned term for each source and detector.
    """
    block_count, _, source_count, detector_count = pairs.shape
    logits = weights[f"{kind}_logits"] @ pairs.reshape(block_count, PAIR_FEATURE_COUNT, -1)
    logits = logits.reshape(*logits.shape[:2], source_count, detector_count)
    if f"{kind}_keys" in weights:
        logits = logits + weights[f"{kind}_keys"].transpose(0, 1, 3, 2) @ weights[f"{kind}_queries"]
    return logits


def _attend_to_slots(
    weights: Weights, state: Floats, attention: Attention, slots: Slots | None
) -> Floats:
    """Return [P, head * (C + 1), N]: each head's mean channels and its total attention.

    H heads choose slots by roads and correlations. The matching head also compares their content
    with the detector's state, by which a new member finds roads with a daily shape like its own.
    """
    block_count, _, slot_count, detector_count = attention.slots.shape
    head_count, column_count = HEAD_COUNT + (attention.match_logits is not None), state.shape[2]
    if slots is None:
        return np.zeros((block_count, head_count * (CHANNEL_COUNT + 1), column_count), np.float32)
    sums = slots.channels.reshape(slots.channels.shape[0], 1, -1, slot_count) @ attention.slots
    if attention.match_logits is not None:
        channels = slots.channels.transpose(0, 2, 1, 3)  # [P, B, C + 1, S]
        content = channels[:, :, :CHANNEL_COUNT]
        keys = np.concatenate([content, content * content], 2).transpose(0, 1, 3, 2)
        queries = weights["match_queries"] @ state
        queries = queries.reshape(block_count, 2 * CHANNEL_COUNT, -1, detector_count)
        logits = keys @ queries.transpose(0, 2, 1, 3) + attention.match_logits  # [P, B, S, D]
        matched = (channels @ np.exp(compress_values(logits) * 2)).transpose(0, 2, 1, 3)
        sums = np.concatenate([sums, matched.reshape(block_count, 1, -1, detector_count)], 1)
    sums = sums.reshape(block_count, head_count, CHANNEL_COUNT + 1, column_count)
    context: Floats = (sums / (sums[:, :, -1:] * 0.5 + 0.5)).reshape(block_count, -1, column_count)
    if slots.gradient_sources is None:
        return context
    return scale_gradient(context, slots.gradient_sources)
