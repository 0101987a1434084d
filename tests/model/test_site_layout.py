import numpy as np
import pytest

from splitcast.model.road_graph import partition_detectors
from splitcast.model.site_layout import MAX_BLOCK_SIZE, SLOT_COUNT, SiteLayout
from splitcast.region.topology import extract_site_manifests
from tests.model.support import create_manifest


@pytest.mark.parametrize("detector_count", [3, 4, 46, 49, 200])
def test_slots_are_disjoint_and_pool_at_least_three_detectors(detector_count):
    layout = SiteLayout(create_manifest({"a": detector_count, "b": 9}), "a", 3)
    members = layout.membership @ layout.slot_selection
    assert members.sum(axis=1).max() == 1
    assert members.sum() >= min(detector_count, 3 * SLOT_COUNT)
    assert not set(members.sum(axis=0)) & {1, 2}


def test_receiver_is_nearest_to_the_slot_in_which_the_sender_pools_the_next_detector():
    manifests = extract_site_manifests(create_manifest({"a": 12, "b": 90, "c": 6}))
    receiver, sender = (SiteLayout(manifests[name], name, 3) for name in "ab")
    members = sender.membership @ sender.slot_selection[:, :SLOT_COUNT]
    # The road runs from a011 to b009, and direction 0 looks downstream.
    assert members[9, receiver.closeness[0, 12:, 11].argmax()] == 1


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


def test_large_site_has_arrays_of_linear_size():
    small, large = (SiteLayout(create_manifest({"a": n, "b": 9}), "a", 3) for n in (500, 2000))
    assert large.block_size <= MAX_BLOCK_SIZE
    assert large.detector_indices[large.columns].tolist() == list(range(2000))
    for name in ("closeness", "membership"):
        assert getattr(large, name).size <= 4.1 * getattr(small, name).size
