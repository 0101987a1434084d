"""Split training against finite differences of the whole region's loss."""

import numpy as np
import pytest

from splitcast.model import network, online_member
from splitcast.model.autodiff import Tape, compute_gradients
from splitcast.model.config import ModelConfig
from splitcast.model.network import CHANNEL_LIMIT, Slots
from splitcast.model.optimizer import Optimizer
from splitcast.model.parameters import select_member
from splitcast.model.split_network import SplitNetwork, arrange_slots, pack_embeddings
from splitcast.model.trainable import TrainableWeights
from splitcast.protocol.messages import EMBEDDING_SIZE
from splitcast.protocol.quantization import dequantize_rows, quantize_rows
from tests.model.support import NOON, LockstepRegion

CONFIG = ModelConfig(
    returned_gradient_limit=1000, local_fraction=0, late_fraction=0, outage_fraction=0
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


def test_split_training_gives_the_gradients_of_one_graph(monkeypatch):
    applied = []
    monkeypatch.setattr(Optimizer, "apply_gradient", lambda _, x, __: applied.append(x.copy()))
    monkeypatch.setattr(online_member, "ATTENTION_INTERVAL", 1)
    region = LockstepRegion({"a": 7, "b": 9, "c": 130}, CONFIG)
    sites = {name: SplitNetwork(region.manifest, name, CONFIG) for name in region.models}
    layouts = {name: TrainableWeights(site).layout for name, site in sites.items()}
    weights = {}
    for name, model in region.models.items():
        vector = model.get_state()["weights"]
        vector += np.random.default_rng(0).normal(0, 0.02, len(vector))
        weights[name] = layouts[name].create_views(vector.astype(float))
    step = next(x for x in range(99) if region.encode_batch("a", x).embeddings[..., 0].all())
    batches = {name: region.encode_batch(name, step) for name in sites}

    def train_site(name, returned):
        received = region.route_messages({x: batches[x].embeddings for x in sites}, name)
        mask = np.ones(received.shape[:2], bool)
        return region.models[name].train_batch(batches[name], received, mask, returned)

    def compute_region_loss():
        sent, loss = {}, 0
        for name, batch in batches.items():
            live_weights, expectations = batch.samples.pooling
            live = network.encode_groups(weights[name], batch.samples.features, live_weights)
            sent[name] = pack_embeddings(live, expectations)
        for name, site in region.manifest.sites.items():
            rows = [sent[x][region.manifest.sites[x].neighbors.index(name)] for x in site.neighbors]
            embeddings = arrange_slots(np.array(rows), np.ones(sent[name].shape[:2], bool))
            samples, member = batches[name].samples, select_member(weights[name], "online")
            deviations, _ = network.forecast_values(
                member,
                samples.member_inputs,
                network.compute_attention(member, sites[name].road_pairs),
                Slots(network.mask_slots(embeddings, samples.uses_neighbors)),
            )
            loss += (
                np.abs(deviations - samples.targets) * samples.units
            ).sum() * samples.loss_scale
        return loss

    returned = {name: train_site(name, []).gradients for name in sites}
    for name in sites:
        train_site(name, [(batches[name], region.route_messages(returned, name))])
        check_gradients(compute_region_loss, weights[name], layouts[name].create_views(applied[-1]))


def test_pretraining_differentiates_the_profiles_and_the_frozen_member():
    region = LockstepRegion({"a": 9, "b": 9})
    site = SplitNetwork(region.manifest, "a", CONFIG)
    own, other = (
        region.models[x].create_forecaster().encode_live(region.histories[x], NOON) for x in "ab"
    )
    embeddings = arrange_slots(other.embeddings[:, None], np.ones((1, 1), bool))
    slots = Slots(network.mask_slots(embeddings, np.ones((1, 1, 1), bool)))
    weights = {
        name: tensor.astype(float)
        for name, tensor in site.pretrained.items()
        if name.startswith(("profile", "frozen"))
    }

    def compute_outputs(weights):
        member = select_member(weights, "frozen")
        inputs = network.learn_profiles(weights, own.live.inputs, 1)
        attention = network.compute_attention(member, site.road_pairs)
        deviations, state = network.forecast_values(member, inputs, attention, slots)
        return np.abs(deviations) + network.forecast_sides(member, state)

    watched = Tape().watch_tensors(weights)
    outputs = compute_outputs(watched)
    gradients = compute_gradients([(outputs, np.ones(outputs.shape))], list(watched.values()))
    named = dict(zip(weights, gradients, strict=True))
    check_gradients(lambda: compute_outputs(weights).sum(), weights, named)


@pytest.mark.parametrize("value", [100, 1e38, np.inf, np.nan])
def test_implausible_embedding_counts_as_missing(value):
    embeddings = np.ones((2, 1, EMBEDDING_SIZE), np.float32)
    embeddings[0] = value
    first, second = np.split(arrange_slots(embeddings, np.ones((2, 1), bool)), 2, axis=1)
    assert (first == 0).all() and (second == 1).all()


def test_saturated_embedding_is_accepted_after_quantization():
    embeddings = np.full((1, 1, EMBEDDING_SIZE), CHANNEL_LIMIT, np.float32)
    assert arrange_slots(dequantize_rows(quantize_rows(embeddings)), np.ones((1, 1), bool)).all()
