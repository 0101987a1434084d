import numpy as np
import pytest

from splitcast.model.road_graph import RoadGraph
from splitcast.region.topology import extract_site_manifests
from tests.model.support import create_manifest

SLOT_COUNT = 16


@pytest.mark.parametrize("detector_count", [3, 4, 46, 49, 200])
def test_slots_are_disjoint_and_pool_at_least_three_detectors(detector_count):
    graph = RoadGraph(create_manifest({"a": detector_count, "b": 9}), "a", 3, SLOT_COUNT)
    members = graph.build_group_membership() @ graph.build_slot_pooling() > 0
    assert (members.sum(axis=1) == 1).all()
    assert not set(members.sum(axis=0)) & {1, 2}


def test_receiver_attends_to_the_slot_in_which_the_sender_pools_the_next_detector():
    manifests = extract_site_manifests(create_manifest({"a": 12, "b": 90, "c": 6}))
    receiver, sender = (RoadGraph(manifests[name], name, 3, SLOT_COUNT) for name in "ab")
    members = sender.build_group_membership() @ sender.build_slot_pooling()[:, :SLOT_COUNT]
    _, slot_prior = receiver.build_attention_priors()
    # The road runs from a011 to b009, and head 0 looks downstream.
    assert np.flatnonzero(members[:, slot_prior[0, :, 11].argmax()]).tolist() == [9, 10, 11]
