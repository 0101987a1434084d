import numpy as np
import pytest

from splitcast.region.manifest_file import validate_manifest
from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest, group_neighbors
from splitcast.simulation.topology import generate_topology


def compute_eccentricity(site_neighbors, site_id):
    visited, frontier, hop_count = {site_id}, {site_id}, 0
    while frontier := {key for each in frontier for key in site_neighbors[each]} - visited:
        visited |= frontier
        hop_count += 1
    assert visited == set(site_neighbors), "the site graph is not connected"
    return hop_count


def test_reference_region_has_mean_degree_6_and_diameter_30():
    topology = generate_topology(400, seed=0)
    neighbors = topology.site_neighbors
    assert np.mean(list(map(len, neighbors.values()))) == pytest.approx(6, abs=0.2)
    assert 28 <= max(compute_eccentricity(neighbors, site_id) for site_id in neighbors) <= 32
    assert set(map(len, topology.site_detectors.values())) == {50}


@pytest.mark.parametrize("uneven", [False, True])
@pytest.mark.parametrize("site_count", [1, 2, 3, 13, 2000])
def test_region_is_valid_and_roads_join_exactly_the_neighbors(site_count, uneven):
    topology = generate_topology(site_count, seed=1, detectors_per_site=4, uneven=uneven)
    validate_manifest(build_manifest(topology, create_parameters(seed=1)))
    owners = {key: site_id for site_id, keys in topology.site_detectors.items() for key in keys}
    site_pairs = [(owners[link.from_detector], owners[link.to_detector]) for link in topology.links]
    assert len(topology.site_detectors) == site_count
    assert group_neighbors(topology.site_detectors, site_pairs) == topology.site_neighbors
    assert topology.coordinates.keys() == owners.keys()
    assert compute_eccentricity(topology.site_neighbors, min(topology.site_neighbors)) < site_count


def test_uneven_region_has_hubs_leaves_and_extreme_sizes():
    topology = generate_topology(400, seed=0, uneven=True)
    degrees = list(map(len, topology.site_neighbors.values()))
    detector_counts = list(map(len, topology.site_detectors.values()))
    assert (min(degrees), max(degrees)) == (1, 25)
    assert (min(detector_counts), max(detector_counts)) == (1, 300)


def test_seed_determines_the_topology():
    assert generate_topology(30, seed=1) == generate_topology(30, seed=1)
    assert generate_topology(30, seed=1) != generate_topology(30, seed=2)
