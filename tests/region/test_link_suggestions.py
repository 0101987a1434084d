from msgspec.structs import replace

from splitcast.region.link_suggestions import suggest_links
from splitcast.region.membership import get_detector_owners
from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest
from splitcast.simulation.topology import generate_topology


def test_links_between_sites_are_recovered_from_their_own_links():
    manifest = build_manifest(generate_topology(16, seed=3), create_parameters(seed=3))
    owners = get_detector_owners(manifest)
    own_links = [
        link for link in manifest.links if owners[link.from_detector] == owners[link.to_detector]
    ]
    suggestions = suggest_links(replace(manifest, links=tuple(own_links)), 3000)
    assert {(link.from_detector, link.to_detector) for link, _ in suggestions} == {
        (link.from_detector, link.to_detector) for link in set(manifest.links) - set(own_links)
    }
    assert suggest_links(manifest, 3000) == []


def test_without_links_only_the_nearest_pair_is_suggested(manifest):
    coordinates = {"a1": (52.0, 4.0), "a2": (52.001, 4.0), "b1": (52.002, 4.0)}
    [suggestion] = suggest_links(replace(manifest, links=(), coordinates=coordinates), 3000)
    assert {suggestion.link.from_detector, suggestion.link.to_detector} == {"a2", "b1"}
    assert (suggestion.link.distance_m, suggestion.has_direction) == (111, False)
