import pickle

import pytest

from splitcast.region.manifest import compute_manifest_digest, get_published_manifest
from splitcast.region.membership import SiteCard
from splitcast.region.own_detectors import apply_own_detectors, list_foreign_detectors
from tests.model.support import create_manifest

MANIFEST = create_manifest({"a": 3, "b": 3})


def create_card(*detector_ids):
    return SiteCard(site_id="a", host="localhost", peer_port=1, detectors=detector_ids)


@pytest.mark.parametrize(
    ("card_ids", "expected"),
    [
        (("a002", "a001", "a000"), ("a000", "a001", "a002")),
        (("new", "a000", "a002"), ("a000", "a002", "new")),
        (("a/a000", "a/a001", "a/new"), ("a000", "a001", "a/new")),
        (("a000", "a001", "a002", "b000"), ("a000", "a001", "a002")),
    ],
)
def test_card_decides_the_own_detectors_but_not_what_the_neighbors_know(card_ids, expected):
    manifest = pickle.loads(pickle.dumps(apply_own_detectors(MANIFEST, create_card(*card_ids))))
    assert manifest.sites["a"].detectors == expected
    known_ids = {*expected, *MANIFEST.sites["b"].detectors}
    assert all({x.from_detector, x.to_detector} <= known_ids for x in manifest.links)
    assert get_published_manifest(manifest) == MANIFEST
    assert compute_manifest_digest(manifest) == compute_manifest_digest(MANIFEST)


def test_detector_of_a_neighbor_is_reported():
    assert list_foreign_detectors(MANIFEST, create_card("a000", "b001", "new")) == ["b001"]
