"""The split network, as pure functions of named weights. Pretraining and the site both run it.

    earlier days, today's features -> run_trunk -> forecast_values, once per member -> deviations
                    |                                 ^               ^                  |
                    +-> encode_groups -> neighbors    neighbors'      compute_attention  sides and
                                                      slots           <- pairs           congestion

One pass forecasts one quantity. The trunk is wide, and reads only the site's own readings, so it
runs once per sample. The two members add the neighbors. The "frozen" member only ever serves. The
"online" member, which trains at every step, omits the parts that `get_shapes` adds for the other.

The functions are plain NumPy. Called with `autodiff` tensors, they also yield gradients.

Shapes: B rows, K earlier days, S slots of all neighbors, C channels per slot, H attention heads,
W a width. A site's detectors form P blocks of D each, and attend only within their block, so the
cost is linear in their number. In pretraining each block is a site. N is B * D.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from splitcast.compiler.autodiff import get_value, scale_gradient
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
from splitcast.schema.arrays import Booleans, Floats

Weights = Mapping[str, Floats]

LIVE_CHANNEL_COUNT = 2  # of a slot: learned from today's readings. The others are expectations.
CHANNEL_COUNT = LIVE_CHANNEL_COUNT + EXPECTATION_COUNT
CHANNEL_LIMIT = 2.0  # of every channel's magnitude
HEAD_COUNT = 4
PROFILE_COUNT = 4
SUMMARY_COUNT = 32  # features that the trunk adds for the members
PAIR_FEATURE_COUNT = 9
INTERVAL_TAIL = 0.1  # probability on each side of the interval
CONGESTION_LOSS_WEIGHT = 1.5  # of its cross entropy, beside an absolute error of about 1
# Per part: the layers, and how many of the first attend to the other detectors.
LAYER_COUNTS = {"trunk": (3, 3), "frozen": (2, 2), "online": (2, 1)}

# The initial weight of each fixed basis, then of the first two learned profiles' three values.
_INITIAL_GATES = np.array([0, 0.55, 0.1, 0, 0, 0.6, -0.5, 0.4, 0.6, 0, 0, 0], np.float32)
_GATE_COUNT = len(_INITIAL_GATES)
_OUTPUT_SCALE = 0.25
_INITIAL_CONGESTION_LOGIT = -3.0
# An untrained encoder sends the recent deviation from the longer one, and the newest from that.
_ENCODER_SHORTCUT = np.zeros((LIVE_CHANNEL_COUNT, ENCODER_FEATURE_COUNT), np.float32)
_ENCODER_SHORTCUT[:, FEATURES["recent_deviation"]] = [[0.25, 0, 0], [0.4, 0, -0.4]]


class MemberInputs(NamedTuple):
    features: Floats  # [P, FEATURE_COUNT + SUMMARY_COUNT, N]
    bases: Floats  # [P, gate, 3, N]
    baseline: Floats  # [P, 1, 3, N] the deviations of an untrained member


class Pairs(NamedTuple):
    """What is known about each source of attention and each detector: roads and correlations."""

    own: Floats  # [P, PAIR_FEATURE_COUNT, D, D]
    slots: Floats  # [P, PAIR_FEATURE_COUNT, S, D]


class Attention(NamedTuple):
    own: Floats  # [P, H, D, D] normalized
    slots: Floats  # [P, H, S, D] not normalized, because the slots that are present vary
    matches: Floats | None  # [P, 1, S, D] the same for the matching head


class Slots(NamedTuple):
    channels: Floats  # [P or 1, C + 1, B, S] and a channel of ones; 0 where the slot is absent
    gradient_sources: Floats | None = None  # [P, 1, N] 1 if its error may reach the channels


def get_shapes(widths: Mapping[str, int]) -> dict[str, tuple[int, ...]]:
    """`widths` has the keys of LAYER_COUNTS. No pretrained weight belongs to a detector or slot."""
    shapes: dict[str, tuple[int, ...]] = {
        "encoder.hidden": (16, ENCODER_FEATURE_COUNT),
        "encoder.output": (LIVE_CHANNEL_COUNT, 16 + ENCODER_FEATURE_COUNT),
        "trunk.day_hidden": (16, DAY_FEATURE_COUNT),
        "trunk.day_scores": (PROFILE_COUNT, 16),
        "trunk.summary": (SUMMARY_COUNT, widths["trunk"]),
        "trunk.summary_gates": (_GATE_COUNT * 3, widths["trunk"]),
        "frozen.match_logits": (1, PAIR_FEATURE_COUNT),
        "frozen.match_queries": (2 * CHANNEL_COUNT, widths["frozen"]),
        "frozen.sides": (2 * 3, widths["frozen"]),
    }
    for part, (layer_count, attention_count) in LAYER_COUNTS.items():
        width, is_member = widths[part], part != "trunk"
        added_count = SUMMARY_COUNT if is_member else PROFILE_COUNT * DAY_VALUE_COUNT
        value_count, hidden_width = HEAD_COUNT * (width // 6), width * 4 // 3
        shapes[f"{part}.input"] = (width, FEATURE_COUNT + added_count)
        shapes[f"{part}.own_logits"] = (HEAD_COUNT, PAIR_FEATURE_COUNT)
        for layer in range(layer_count):
            input_count = width
            if layer == 0 and is_member:
                input_count += (HEAD_COUNT + (part == "frozen")) * (CHANNEL_COUNT + 1)
            if layer < attention_count:
                shapes[f"{part}.values{layer}"] = (value_count, width)
                input_count += value_count
            shapes[f"{part}.expand{layer}"] = (hidden_width, input_count)
            shapes[f"{part}.reduce{layer}"] = (width, hidden_width)
        if is_member:
            shapes[f"{part}.slot_logits"] = (HEAD_COUNT, PAIR_FEATURE_COUNT)
            shapes[f"{part}.gates"] = (_GATE_COUNT * 3, width)
            shapes[f"{part}.congestion"] = (3, width)
    return shapes


def mask_slots(embeddings: Floats, is_allowed: Booleans) -> Floats:
    """[B, S, C], [P or 1, B, S] -> `Slots.channels`. A slot of zeros is empty or withheld."""
    presence = (is_allowed & get_value(embeddings).any(axis=2)).astype(np.float32)
    ones = np.ones((*embeddings.shape[:2], 1), np.float32)
    channels = np.concatenate([embeddings, ones], 2)
    masked: Floats = channels.transpose(2, 0, 1) * presence[:, None]
    return masked


def split_blocks(values: Floats, block_count: int) -> Floats:
    """[B, F, P * D] -> [P, F, N]"""
    row_count, feature_count, _ = values.shape
    blocks = values.reshape(row_count, feature_count, block_count, -1).transpose(2, 1, 0, 3)
    return blocks.reshape(block_count, feature_count, -1)


def encode_groups(weights: Weights, features: Floats, pooling: Floats) -> Floats:
    """[B, FEATURE_COUNT, detector], [B, detector, group] -> [B, LIVE_CHANNEL_COUNT, group]"""
    features = features[:, :ENCODER_FEATURE_COUNT]
    hidden = np.concatenate([_rectify(weights["encoder.hidden"] @ features), features], 1)
    channels: Floats = np.tanh(weights["encoder.output"] @ hidden + _ENCODER_SHORTCUT @ features)
    return (channels * CHANNEL_LIMIT) @ pooling


def compute_own_attention(weights: Weights, pairs: Pairs) -> Floats:
    own = _compute_scores(weights, "own", pairs.own)
    normalized: Floats = own / (own.sum(2, keepdims=True) + 1e-3)
    return normalized


def compute_attention(weights: Weights, pairs: Pairs) -> Attention:
    return Attention(
        compute_own_attention(weights, pairs),
        _compute_scores(weights, "slot", pairs.slots),
        _compute_scores(weights, "match", pairs.slots) if "match_logits" in weights else None,
    )


def run_trunk(weights: Weights, inputs: Inputs, own_attention: Floats) -> MemberInputs:
    """Return the features with a summary of the trunk's state, and the trunk's own forecast."""
    block_count = own_attention.shape[0]
    row_count, _, detector_count = inputs.features.shape
    profiles = _learn_profiles(weights, inputs)
    if profiles.shape[-1] > detector_count:  # a site pads the columns of the earlier days
        profiles = profiles[:, :, :detector_count]
    features = np.concatenate([inputs.features, compress_values(profiles)], 1)
    state = _rectify(weights["input"] @ split_blocks(features, block_count))
    state = _run_layers(weights, state, own_attention, [])
    summary = np.tanh((weights["summary"] @ state) * 0.5) * 2
    fixed_bases = inputs.bases.reshape(row_count, -1, detector_count)
    bases = np.concatenate([fixed_bases, profiles[:, : (_GATE_COUNT - BASIS_COUNT) * 3]], 1)
    bases = split_blocks(bases, block_count).reshape(block_count, _GATE_COUNT, 3, -1)
    gates = (weights["summary_gates"] @ state).reshape(*bases.shape) * _OUTPUT_SCALE
    return MemberInputs(
        np.concatenate([split_blocks(inputs.features, block_count), summary], 1),
        bases * _OUTPUT_SCALE,
        (bases * (gates + _INITIAL_GATES[:, None, None])).sum(1, keepdims=True),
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
    context = _attend_to_slots(weights, state, attention, slots)
    state = _run_layers(weights, state, attention.own, [context])
    gates = (weights["gates"] @ state).reshape(*inputs.bases.shape)
    return inputs.baseline + (gates * inputs.bases).sum(1, keepdims=True), state


def forecast_sides(weights: Weights, state: Floats) -> Floats:
    """Return [P, 2, 3, N]: how far the 80% interval extends below and above the forecast."""
    exponents = compress_values((weights["sides"] @ state) * _OUTPUT_SCALE)
    sides: Floats = np.exp(exponents)
    return sides.reshape(state.shape[0], 2, 3, -1)


def forecast_congestion(weights: Weights, state: Floats) -> Floats:
    """Return [P, 3, N]: the logit of congestion, if the state is that of a pass on speeds."""
    logits: Floats = weights["congestion"] @ state + _INITIAL_CONGESTION_LOGIT
    return logits


def compute_probabilities(logits: Floats) -> Floats:
    probabilities: Floats = 0.5 + 0.5 * np.tanh(0.5 * logits)
    return probabilities


def _rectify(values: Floats) -> Floats:
    """NumPy vectorizes the maximum with a row of zeros, but not with a scalar."""
    zeros = np.zeros(values.shape[-1], np.float32)
    rectified: Floats = np.maximum(values, zeros)
    return rectified


def _learn_profiles(weights: Weights, inputs: Inputs) -> Floats:
    """Average the earlier days by how each resembles today. Return [B, profile * value, P * D]."""
    row_count, _, day_count, detector_count = inputs.day_values.shape
    day_features = inputs.day_features.reshape(row_count, DAY_FEATURE_COUNT, -1)
    logits = weights["day_scores"] @ _rectify(weights["day_hidden"] @ day_features)
    scores = np.exp(compress_values(logits).reshape(row_count, -1, day_count, detector_count))
    scores = scores * inputs.day_priors[:, None]  # [B, profile, K, D]
    scores = scores / (scores.sum(2, keepdims=True) + 1e-12)
    profiles: Floats = np.einsum("bhkd,bvkd->bhvd", scores, inputs.day_values)
    return profiles.reshape(row_count, -1, detector_count)


def _run_layers(
    weights: Weights, state: Floats, own_attention: Floats, contexts: list[Floats]
) -> Floats:
    """Apply the residual layers to `state` [P, W, N]. The first also reads `contexts`."""
    layer = 0
    block_count, _, _, detector_count = own_attention.shape
    while f"expand{layer}" in weights:
        if f"values{layer}" in weights:
            values = weights[f"values{layer}"] @ state
            mixed = values.reshape(block_count, HEAD_COUNT, -1, detector_count) @ own_attention
            contexts = [*contexts, mixed.reshape(block_count, -1, state.shape[2])]
        combined = np.concatenate([state, *contexts], 1) if contexts else state
        state = state + weights[f"reduce{layer}"] @ _rectify(weights[f"expand{layer}"] @ combined)
        layer, contexts = layer + 1, []
    return state


def _compute_scores(weights: Weights, kind: str, pairs: Floats) -> Floats:
    """[P, PAIR_FEATURE_COUNT, source, D] -> [P, head, source, D]

    A site's online member adds a learned term for each source and detector.
    """
    block_count, _, source_count, detector_count = pairs.shape
    logits = weights[f"{kind}_logits"] @ pairs.reshape(block_count, PAIR_FEATURE_COUNT, -1)
    logits = logits.reshape(*logits.shape[:2], source_count, detector_count)
    if f"{kind}_keys" in weights:
        logits = logits + weights[f"{kind}_keys"].transpose(0, 1, 3, 2) @ weights[f"{kind}_queries"]
    scores: Floats = np.exp(logits)
    return scores


def _attend_to_slots(
    weights: Weights, state: Floats, attention: Attention, slots: Slots | None
) -> Floats:
    """Return [P, head * (C + 1), N]: each head's mean channels and its total attention.

    H heads choose slots by roads and correlations. The matching head also compares their content
    with the detector's state, by which a new member finds roads with a daily shape like its own.
    """
    block_count, _, slot_count, detector_count = attention.slots.shape
    head_count, column_count = HEAD_COUNT + (attention.matches is not None), state.shape[2]
    if slots is None:
        return np.zeros((block_count, head_count * (CHANNEL_COUNT + 1), column_count), np.float32)
    sums = slots.channels.reshape(slots.channels.shape[0], 1, -1, slot_count) @ attention.slots
    if attention.matches is not None:
        channels = slots.channels.transpose(0, 2, 1, 3)  # [P, B, C + 1, S]
        content = channels[:, :, :CHANNEL_COUNT]
        keys = np.concatenate([content, content * content], 2).transpose(0, 1, 3, 2)
        queries = weights["match_queries"] @ state
        queries = queries.reshape(block_count, 2 * CHANNEL_COUNT, -1, detector_count)
        logits = keys @ queries.transpose(0, 2, 1, 3)  # [P, B, S, D]
        scores = np.exp(compress_values(logits) * 2) * attention.matches
        matched = (channels @ scores).transpose(0, 2, 1, 3)
        sums = np.concatenate([sums, matched.reshape(block_count, 1, -1, detector_count)], 1)
    sums = sums.reshape(block_count, head_count, CHANNEL_COUNT + 1, column_count)
    context: Floats = (sums / (sums[:, :, -1:] * 0.5 + 0.5)).reshape(block_count, -1, column_count)
    if slots.gradient_sources is None:
        return context
    return scale_gradient(context, slots.gradient_sources)
