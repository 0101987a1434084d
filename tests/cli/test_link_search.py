"""The index of segments and the search of `region propose-links`, against exhaustive versions."""

import numpy as np
import pytest

from splitcast.admin.link_proposals import Position, RoadGraph, propose_links
from splitcast.admin.road_networks import MAX_INDEXED_REACH, _Location, _SegmentIndex

EDGE_COUNT, MAX_DISTANCE_M = 40, 900


@pytest.mark.parametrize("seed", range(30))
def test_links_are_the_shortest_paths_that_pass_no_detector(seed):
    generator = np.random.default_rng(seed)
    graph = RoadGraph((50.0 * generator.integers(1, 5, EDGE_COUNT)).tolist())
    for edge in range(EDGE_COUNT):
        successor_count = generator.choice([0, 1, 2, 3], p=[0.05, 0.55, 0.3, 0.1])
        graph.successors[edge] = generator.integers(0, EDGE_COUNT, successor_count).tolist()
    detector_edges = range(8)
    graph.positions = {str(edge): [Position(edge, 20.0)] for edge in detector_edges}

    def compute_distances(intermediate_edges):
        distances = np.full((EDGE_COUNT, EDGE_COUNT), np.inf)
        for edge, successors in graph.successors.items():
            distances[edge, successors] = graph.lengths_m[edge]
        for edge in intermediate_edges:  # Floyd-Warshall
            distances = np.minimum(distances, distances[:, edge, None] + distances[edge])
        return distances

    shortest, direct = (compute_distances(range(first, EDGE_COUNT)) for first in (0, 8))
    expected = {
        (str(source), str(target)): shortest[source, target]
        for source in detector_edges
        for target in detector_edges
        if source != target and direct[source, target] == shortest[source, target] <= MAX_DISTANCE_M
    }
    links = propose_links(graph, MAX_DISTANCE_M)
    assert {(x.from_detector, x.to_detector): x.distance_m for x in links} == expected


@pytest.mark.parametrize("seed", range(5))
def test_index_finds_every_segment_in_reach(seed):
    generator = np.random.default_rng(seed)
    starts = generator.uniform(-0.03, 0.03, (2000, 2))
    reaches = MAX_INDEXED_REACH * generator.lognormal(-1, 1, (2000, 2))
    index = _SegmentIndex(starts, reaches)
    for point in generator.uniform(-0.03, 0.03, (50, 2)):
        expected = np.flatnonzero((np.abs(starts - point) <= reaches).all(axis=1))
        assert index.find_segments(_Location(*point, None)).tolist() == expected.tolist()
