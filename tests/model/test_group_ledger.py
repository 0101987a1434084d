"""Overlapping groups are never sent for the same time, whatever changes."""

import random
from collections import defaultdict

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.edge_layout import compute_edge_slots
from splitcast.model.site_model import SiteModel
from splitcast.model.split_network import arrange_slots
from splitcast.region.manifest import get_published_manifest
from splitcast.region.membership import SiteCard
from splitcast.region.own_detectors import apply_own_detectors
from tests.model.support import NOON, add_flows, create_manifest, generate_flows

CONFIG = ModelConfig(late_fraction=0, outage_fraction=0)


@pytest.mark.parametrize("seed", range(3))
def test_each_detector_is_in_one_group_per_time_across_changes_and_restarts(seed):
    generator, origin = random.Random(seed), NOON
    complete = create_manifest({"a": 22, "b": 6, "c": 6}, replay=True, history_days=7)
    all_ids, flows = complete.sites["a"].detectors, generate_flows(22, 8)
    manifest, model = complete, SiteModel(complete, "a", CONFIG)
    sent_groups, new_groups = defaultdict(set), set()  # by time and detector; all but the first

    def record_slots(embeddings, origins):
        edges = compute_edge_slots(get_published_manifest(manifest), "a", 3)
        groups = [group for slots in edges.values() for group in slots.sent]
        for row, slot in zip(
            *arrange_slots(embeddings, np.True_, 0).any(axis=2).nonzero(), strict=True
        ):
            members = frozenset(groups[slot]) & set(history.detector_ids)
            new_groups.add(members)
            for name in members:
                sent_groups[origins[row], name].add(members)

    for change_count in range(6):
        history = History(complete.parameters, manifest.sites["a"].detectors)
        columns = list(map(all_ids.index, history.detector_ids))
        add_flows(history, NOON + 3600, flows[:, columns])
        for step in range(12):  # the same batches after each change
            batch = model.encode_batch(history, step, origin)
            model.train_batch(batch, batch.embeddings, np.ones((2, 2), bool), [])
            record_slots(batch.embeddings, batch.samples.origins.tolist())
        for live_origin in (origin, origin + 300):
            encoding = model.create_forecaster().encode_live(history, live_origin)
            record_slots(encoding.embeddings, [live_origin])
        if change_count == 0:
            first_groups = set(new_groups)
        origin += 300
        own_ids = tuple(name for name in all_ids if generator.random() > 0.15)
        card = SiteCard(site_id="a", host="localhost", peer_port=1, detectors=own_ids)
        if generator.random() < 0.5:  # a new manifest, or else only a change of the card
            entry = replace(complete.sites["a"], detectors=own_ids)
            manifest = replace(complete, sites=complete.sites | {"a": entry})
        else:
            manifest = apply_own_detectors(complete, card)
        if generator.random() < 0.5:
            model = model.reconfigure(manifest, CONFIG)
        else:
            state, model = model.get_state(), SiteModel(manifest, "a", CONFIG)
            model.load_state(state)
    assert max(map(len, sent_groups.values())) == 1
    assert len(new_groups - first_groups) >= 5  # a new group is sent from the next origin on


def test_rest_of_a_group_is_withheld_without_a_saved_ledger():
    """The state was lost, or is that of a release before 0.7.0."""
    complete = create_manifest({"a": 22, "b": 6}, replay=True, history_days=7)
    groups = compute_edge_slots(complete, "a", 3)["b"].sent
    group = max(groups, key=len)
    assert len(group) > 3  # so that the rest is large enough to be sent
    own_ids = tuple(name for name in complete.sites["a"].detectors if name != group[0])
    card = SiteCard(site_id="a", host="localhost", peer_port=1, detectors=own_ids)
    history = History(complete.parameters, own_ids)
    add_flows(history, NOON + 3600, generate_flows(21, 8))
    model = SiteModel(apply_own_detectors(complete, card), "a", CONFIG)

    embeddings = model.encode_batch(history, 0, NOON).embeddings
    is_sent = arrange_slots(embeddings, np.True_, 0).any(axis=(0, 2))
    assert is_sent.tolist() == [bool(item) and item != group for item in groups]
    encoding = model.create_forecaster().encode_live(history, NOON + 300)
    assert arrange_slots(encoding.embeddings, np.True_, 0)[0, groups.index(group)].any()
