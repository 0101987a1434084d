import math
from itertools import chain, pairwise

import numpy as np
import pytest
from msgspec.structs import astuple, replace

from splitcast.model.edge_layout import SLOT_COUNT, compute_edge_slots
from splitcast.model.road_graph import (
    DIRECTIONS,
    NEAREST_DETECTOR_COUNT,
    build_adjacency,
    compute_closeness,
    iterate_nearest,
    partition_detectors,
)
from splitcast.region.blocks import MAX_BLOCK_SIZE
from splitcast.region.manifest import Link
from splitcast.region.topology import extract_site_manifests
from tests.model.support import create_hub_manifest, create_layout, create_manifest


@pytest.mark.parametrize("detector_count", [3, 4, 46, 49, 200])
def test_slots_are_disjoint_and_pool_at_least_three_detectors(detector_count):
    groups = compute_edge_slots(create_manifest({"a": detector_count, "b": 9}), "a", 3)["b"].sent
    members = [*chain(*groups)]
    assert len(groups) == SLOT_COUNT
    assert len(set(members)) == len(members) >= min(detector_count, 3 * SLOT_COUNT)
    assert not set(map(len, groups)) & {1, 2}


def test_receiver_is_nearest_to_the_slot_in_which_the_sender_pools_the_next_detector():
    manifests = extract_site_manifests(create_manifest({"a": 12, "b": 90, "c": 6}))
    closeness = create_layout(manifests["a"], "a").blocks[0].compute_closeness()
    sent = compute_edge_slots(manifests["b"], "b", 3)["a"].sent
    # The road runs from a011 to b009, and direction 0 looks downstream.
    assert "b009" in sent[closeness[0, 12:, 11].argmax()]


def test_both_ends_derive_the_same_slots_and_no_detector_is_in_two_groups():
    manifests = extract_site_manifests(create_hub_manifest(900, 12))
    edges = compute_edge_slots(manifests["hub"], "hub", 3)
    for leaf_id, slots in edges.items():
        assert compute_edge_slots(manifests[leaf_id], leaf_id, 3)["hub"] == slots[::-1]
    members = [*chain(*{group for slots in edges.values() for group in slots.sent})]
    assert len(set(members)) == len(members) > 300


@pytest.mark.parametrize("has_links", [True, False])
def test_retiring_a_detector_changes_few_groups(has_links):
    manifest = create_manifest({"a": 50})
    detectors, links = manifest.sites["a"].detectors, manifest.links if has_links else ()
    groups = partition_detectors(detectors, links, 3)
    changed_counts = []
    for retired in detectors:
        remaining = partition_detectors([x for x in detectors if x != retired], links, 3)
        changed_counts.append(sum(group not in remaining for group in groups))
    assert np.median(changed_counts) <= 2
    assert np.mean(changed_counts) < 0.2 * len(groups)


def test_manifest_without_one_detector_keeps_most_slots_at_their_indexes():
    manifest, changed_counts = create_manifest({"a": 90, "b": 9}), []
    site, expected = manifest.sites["a"], compute_edge_slots(manifest, "a", 3)["b"].sent
    for retired in chain(*expected):
        remaining = replace(site, detectors=tuple(x for x in site.detectors if x != retired))
        changed = replace(manifest, sites=manifest.sites | {"a": remaining})
        groups = compute_edge_slots(changed, "a", 3)["b"].sent
        changed_counts.append(sum(x != y for x, y in zip(groups, expected, strict=True)))
    assert np.median(changed_counts) < SLOT_COUNT / 2


def test_each_neighbor_of_a_hub_is_attended_to_by_a_few_blocks_that_include_the_linked_one():
    manifest = create_hub_manifest(4000, 40)
    layout = create_layout(manifest, "hub")
    for neighbor_index, leaf_id in enumerate(manifest.sites["hub"].neighbors):
        linked_id = next(x for x, y, _ in map(astuple, manifest.links) if y == f"{leaf_id}000")
        blocks = [
            x
            for x, y in zip(layout.blocks, layout.block_neighbors, strict=True)
            if neighbor_index in y
        ]
        assert len(blocks) <= 3
        assert any(linked_id in block.detector_ids for block in blocks)


def test_large_site_has_arrays_of_linear_size():
    def count_values(layout):
        closeness_count = sum(block.compute_closeness().size for block in layout.blocks)
        return closeness_count, sum(chunk.membership.size for chunk in layout.chunks)

    small, large = (create_layout(create_manifest({"a": n, "b": 9}), "a") for n in (500, 2000))
    assert max(map(len, large.block_columns)) <= MAX_BLOCK_SIZE
    assert np.concatenate(large.block_columns)[large.joined_indexes].tolist() == list(range(2000))
    closeness_count, membership_count = count_values(large)
    assert closeness_count <= len(DIRECTIONS) * (MAX_BLOCK_SIZE + SLOT_COUNT) * 2000
    assert membership_count <= 4.1 * count_values(small)[1]


@pytest.mark.parametrize("seed", range(12))
def test_closeness_follows_the_nearest_detectors_in_the_order_of_their_ids(seed):
    """The graphs have equal distances, parallel roads, loops and unreachable detectors."""
    random, names = np.random.default_rng(seed), [f"d{index}" for index in range(150)]
    pairs = [*pairwise(names[seed % 2 * 150 :]), *random.choice(names, (seed * 30, 2)).tolist()]
    links = [Link(*pair, float(random.choice([0, 100, 100, 250.1]))) for pair in pairs]
    detectors, slots = names[:40], {name: 20 + len(name) % 2 for name in names[40:90]}
    expected = np.zeros((len(DIRECTIONS), 22, 40), np.float32)
    typical_m = max(np.median([link.distance_m for link in links]), 1)
    for index, (downstream, upstream) in enumerate(DIRECTIONS):
        adjacency = build_adjacency(links, downstream=downstream, upstream=upstream)
        for column, detector in enumerate(detectors):
            rows = slots | {name: row for row, name in enumerate(names[column // 20 * 20 :][:20])}
            nearest = [*iterate_nearest(adjacency, [detector])][1:NEAREST_DETECTOR_COUNT]
            for name, distance_m in (item for item in nearest[::-1] if item[0] in rows):
                decay_m = 3 * typical_m * (downstream + upstream)
                expected[index, rows[name], column] = math.exp(-distance_m / decay_m)
    np.testing.assert_array_equal(compute_closeness(links, detectors, 20, slots, 2), expected)
