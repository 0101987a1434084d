"""Proposes links between the detectors that follow each other in a road network."""

import heapq
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from splitcast.region.manifest import Link

MIN_DISTANCE_M = 10.0  # nearer detectors are lanes of one cross section


class Position(NamedTuple):
    edge: int
    offset_m: float  # from the start of the edge


@dataclass
class RoadGraph:
    """Directed edges, which are identified by their index in `lengths_m`."""

    lengths_m: list[float] = field(default_factory=list)
    successors: defaultdict[int, list[int]] = field(default_factory=lambda: defaultdict(list))
    # A detector has two positions if its direction is unknown, and none if it is on no road.
    positions: dict[str, list[Position]] = field(default_factory=dict)


def propose_links(graph: RoadGraph, max_distance_m: float) -> list[Link]:
    """Link each pair of detectors whose shortest path passes no other detector."""
    edge_detectors = defaultdict(list)
    for detector_id, positions in graph.positions.items():
        for edge, offset_m in positions:
            edge_detectors[edge].append((offset_m, detector_id))
    distances_m: dict[tuple[str, str], float] = {}
    for source, positions in graph.positions.items():
        for position in positions:
            for target, distance_m in _find_next(graph, edge_detectors, position, max_distance_m):
                if target != source and distance_m <= max_distance_m:
                    key = source, target
                    distances_m[key] = min(distance_m, distances_m.get(key, distance_m))
    return [Link(*key, round(distance_m)) for key, distance_m in sorted(distances_m.items())]


def _find_next(
    graph: RoadGraph,
    edge_detectors: Mapping[int, list[tuple[float, str]]],
    position: Position,
    max_distance_m: float,
) -> Iterator[tuple[str, float]]:
    """Dijkstra's algorithm. It continues past a detector, so that no detour bypasses that one."""
    queue, visited = [(-position.offset_m, False, position.edge)], set()
    while queue:
        start_m, has_passed_detector, edge = heapq.heappop(queue)
        if start_m > max_distance_m:
            return
        if edge in visited:
            continue
        visited.add(edge)
        ahead = sorted(
            (start_m + offset_m, detector_id)
            for offset_m, detector_id in edge_detectors.get(edge, ())
            if start_m + offset_m >= MIN_DISTANCE_M
        )
        for distance_m, detector_id in () if has_passed_detector else ahead:
            if distance_m < ahead[0][0] + MIN_DISTANCE_M:
                yield detector_id, distance_m
        end_m = start_m + graph.lengths_m[edge]
        for successor in graph.successors[edge]:
            heapq.heappush(queue, (end_m, has_passed_detector or bool(ahead), successor))
