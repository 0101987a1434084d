"""Proposes links between the detectors that follow each other in a road network."""

import heapq
from collections import defaultdict
from collections.abc import Callable, Container, Iterator, Mapping
from dataclasses import dataclass, field
from functools import cache, partial
from typing import NamedTuple

from splitcast.region.manifest import Link

MIN_DISTANCE_M = 10.0  # nearer detectors are lanes of one cross section

Jumps = list[tuple[float, int]]  # (distance in meters, edge)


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
    list_jumps = cache(partial(_list_jumps, graph, edge_detectors, max_distance_m))
    distances_m: dict[tuple[str, str], float] = {}
    for source, positions in graph.positions.items():
        for position in positions:
            targets = _find_next(list_jumps, edge_detectors, position, max_distance_m)
            for target, distance_m in targets:
                if target != source and distance_m <= max_distance_m:
                    key = source, target
                    distances_m[key] = min(distance_m, distances_m.get(key, distance_m))
    return [Link(*key, round(distance_m)) for key, distance_m in sorted(distances_m.items())]


def _list_jumps(
    graph: RoadGraph, detector_edges: Container[int], max_distance_m: float, edge: int
) -> Jumps:
    """Return the next edges with a detector or a junction, and their distances from `edge`'s start.

    Most edges are only the bends of a road, which a search need not visit.
    """
    jumps = []
    for successor in graph.successors[edge]:
        distance_m, skipped = graph.lengths_m[edge], set()
        while (
            successor not in detector_edges
            and len(graph.successors[successor]) == 1
            and successor not in skipped
            and distance_m <= max_distance_m
        ):
            skipped.add(successor)
            distance_m += graph.lengths_m[successor]
            successor = graph.successors[successor][0]
        jumps.append((distance_m, successor))
    return jumps


def _find_next(
    list_jumps: Callable[[int], Jumps],
    edge_detectors: Mapping[int, list[tuple[float, str]]],
    position: Position,
    max_distance_m: float,
) -> Iterator[tuple[str, float]]:
    """Dijkstra's algorithm. It continues past a detector, so that no detour bypasses that one."""
    queue = [(-position.offset_m, False, position.edge)]
    best_entries = {position.edge: queue[0]}
    while queue:
        start_m, has_passed_detector, edge = entry = heapq.heappop(queue)
        if best_entries[edge] is not entry:
            continue
        if edge in edge_detectors and not has_passed_detector:
            ahead = sorted(
                (start_m + offset_m, detector_id)
                for offset_m, detector_id in edge_detectors[edge]
                if start_m + offset_m >= MIN_DISTANCE_M
            )
            for distance_m, detector_id in ahead:
                if distance_m < ahead[0][0] + MIN_DISTANCE_M:
                    yield detector_id, distance_m
            has_passed_detector = bool(ahead)
        for jump_m, successor in list_jumps(edge):
            if (end_m := start_m + jump_m) <= max_distance_m:
                entry = end_m, has_passed_detector, successor
                if successor not in best_entries or entry < best_entries[successor]:
                    best_entries[successor] = entry
                    heapq.heappush(queue, entry)
