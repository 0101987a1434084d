"""Split training against finite differences of the whole region's loss."""

import numpy as np
import pytest

from splitcast.compiler.autodiff import Tape, compute_gradients
from splitcast.model import network, online_member
from splitcast.model.config import ModelConfig
from splitcast.model.correlations import build_pairs
from splitcast.model.edge_layout import SLOT_COUNT
from splitcast.model.network import CHANNEL_COUNT, CHANNEL_LIMIT, Slots
from splitcast.model.optimizer import Optimizer
from splitcast.model.parameters import select_member
from splitcast.model.samples import SampleReader
from splitcast.model.split_network import SplitNetwork, arrange_slots
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT
from splitcast.protocol.quantization import dequantize_rows, quantize_rows
from tests.model.support import (
    NOON,
    LockstepRegion,
    add_speeds,
    create_layout,
    create_manifest,
    generate_speeds,
)

CONFIG = ModelConfig(
    returned_gradient_limit=1000,
    level_count=10**7,
    local_fraction=0,
    late_fraction=0,
    outage_fraction=0,
)


def check_gradients(compute_loss, weights, gradients):
    """Compare each tensor's derivative along its own gradient, in double precision."""
    for name, gradient in gradients.items():
        norm, initial, losses = np.linalg.norm(gradient), weights[name].copy(), []
        assert norm > 1e-7, name
        for distance in (1e-6, -1e-6):
            weights[name][:] = initial + distance * gradient.astype(float) / norm
            losses.append(compute_loss())
        weights[name][:] = initial
        assert (losses[0] - losses[1]) / 2e-6 == pytest.approx(norm, rel=5e-3), name


@pytest.mark.parametrize("quantity", ["flow", "speed"])
def test_split_training_gives_the_gradients_of_one_graph(monkeypatch, quantity):
    applied = []
    monkeypatch.setattr(Optimizer, "apply_gradient", lambda _, x, __: applied.append(x.copy()))
    monkeypatch.setattr(online_member, "ATTENTION_INTERVAL", 1)
    region = LockstepRegion({"a": 7, "b": 9, "c": 170}, CONFIG)
    sites = {name: model._network for name, model in region.models.items()}
    assert len(sites["c"].blocks) == 2
    # Each site's trainable vectors, in the order in which an update applies their gradients.
    layouts, weights, row = {}, {}, sites["a"].quantities.index(quantity)
    for name, model in region.models.items():
        history, trained = region.histories[name], model._models[quantity]
        add_speeds(history, NOON, generate_speeds(len(history.detector_ids)))
        layouts[name] = [*(block._layout for block in trained.blocks), trained._shared.layout]
        weights[name] = []
        for layout, owner in zip(layouts[name], [*trained.blocks, trained], strict=True):
            vector = owner._optimizer.weights
            vector += np.random.default_rng(0).normal(0, 0.02, len(vector))
            weights[name].append(layout.create_views(vector.astype(float)))
    candidates = (region.encode_batch("a", step).embeddings for step in range(99))
    step = next(i for i, x in enumerate(candidates) if x[..., [0, row - LIVE_ROW_COUNT]].all())
    batches = {name: region.encode_batch(name, step) for name in sites}

    def train_site(name, returned):
        received = region.route_messages({x: batches[x].embeddings for x in sites}, name)
        mask = np.ones(received.shape[:2], bool)
        return region.models[name].train_batch(batches[name], received, mask, returned)

    def compute_block_loss(name, index, embeddings):
        samples, block = batches[name].samples.blocks[index], sites[name].blocks[index]
        member = select_member(weights[name][-1], "online") | weights[name][index]
        deviations, state = network.forecast_values(
            member,
            samples.member_inputs,
            network.compute_attention(member, build_pairs(block.closeness, block.create_sums())),
            Slots(network.mask_slots(embeddings, samples.uses_neighbors)),
        )
        loss = (np.abs(deviations - samples.targets) * samples.units).sum() * samples.loss_scale
        if quantity == "speed":
            logits = network.forecast_congestion(member, state)
            labels, label_weights = samples.congestion
            loss += ((np.logaddexp(0, logits) - logits * labels) * label_weights).sum()
        return loss

    def compute_region_loss():
        sent, loss = {}, 0
        for name, batch in batches.items():
            groups = [
                network.encode_groups(weights[name][-1], *x[:2]) for x in batch.samples.chunks
            ]
            live = sites[name].select_slots(groups, 0 * groups[0][..., :1])
            slots = np.concatenate([live, batch.samples.expectations], 1).mT  # in double precision
            sent[name] = np.split(slots, len(sites) - 1, axis=1)
        for name, site in region.manifest.sites.items():
            rows = [sent[x][region.manifest.sites[x].neighbors.index(name)] for x in site.neighbors]
            for index in range(len(sites[name].blocks)):
                loss += compute_block_loss(name, index, np.concatenate(rows, 1))
        return loss

    returned = {name: train_site(name, []).gradients for name in sites}
    for name in sites:
        applied.clear()
        train_site(name, [(batches[name], region.route_messages(returned, name))])
        for layout, tensors, vector in zip(layouts[name], weights[name], applied, strict=True):
            gradients = layout.create_views(vector)
            if quantity == "flow" and "online.congestion" in gradients:
                assert not gradients.pop("online.congestion").any()
            check_gradients(compute_region_loss, tensors, gradients)


def test_pretraining_differentiates_the_trunk_and_the_frozen_member():
    region = LockstepRegion({"a": 9, "b": 9})
    site = region.models["a"]._network
    pairs = build_pairs(site.blocks[0].closeness, site.blocks[0].create_sums())
    own = SampleReader(region.histories["a"]).read_live_inputs(NOON, "flow")
    other = region.models["b"].create_forecaster().encode_live(region.histories["b"], NOON)
    embeddings = arrange_slots(other.embeddings[:, :1], np.True_, 0)
    slots = Slots(network.mask_slots(embeddings, np.ones((1, 1, 1), bool)))
    weights = {
        name: tensor.astype(float)
        for name, tensor in site.pretrained.items()
        if name.startswith(("trunk", "frozen"))
    }

    def compute_outputs(weights):
        trunk, member = (select_member(weights, part) for part in ("trunk", "frozen"))
        inputs = network.run_trunk(trunk, own, network.compute_own_attention(trunk, pairs))
        attention = network.compute_attention(member, pairs)
        deviations, state = network.forecast_values(member, inputs, attention, slots)
        logits = network.forecast_congestion(member, state)
        return np.abs(deviations) + network.forecast_sides(member, state) + logits

    watched = Tape().watch_tensors(weights)
    outputs = compute_outputs(watched)
    gradients = compute_gradients([(outputs, np.ones(outputs.shape))], list(watched.values()))
    named = dict(zip(weights, gradients, strict=True))
    check_gradients(lambda: compute_outputs(weights).sum(), weights, named)


@pytest.mark.parametrize("value", [100, 1e38, np.inf, np.nan])
def test_implausible_embedding_counts_as_missing(value):
    embeddings = np.ones((2, 1, EMBEDDING_SIZE), np.float32)
    embeddings[0] = value
    first, second = np.split(arrange_slots(embeddings, np.ones((2, 1), bool), 0), 2, axis=1)
    assert (first == 0).all() and (second == 1).all()


def test_saturated_embedding_is_accepted_after_quantization():
    channels = np.full((1, CHANNEL_COUNT, SLOT_COUNT), CHANNEL_LIMIT, np.float32)
    channels[0, 0, 0] = 1e-4  # rounds to the level next to zero
    manifest = create_manifest({"a": 3, "b": 3})
    site = SplitNetwork(create_layout(manifest, "a"), manifest.parameters, ModelConfig())
    embeddings = site.pack_embeddings(channels[:, :2], channels[:, 2:], "flow")
    assert arrange_slots(dequantize_rows(quantize_rows(embeddings)), np.True_, 0).all()
