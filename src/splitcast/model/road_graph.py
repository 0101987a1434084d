"""Distances along the public road graph, and the groups of nearby detectors that they define."""

import heapq
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import islice

import numpy as np
import xxhash

from splitcast.region.manifest import Link
from splitcast.schema.arrays import Floats, Integers

NEAREST_DETECTOR_COUNT = 24
SEARCHED_DETECTOR_COUNT = 128  # around a group, by `rank_groups`
DIRECTIONS = ((True, False), (False, True), (True, True))  # (downstream, upstream)

Adjacency = dict[str, list[tuple[str, float]]]


def select_links(links: Iterable[Link], detectors: Iterable[str]) -> list[Link]:
    known = set(detectors)
    return [link for link in links if link.from_detector in known and link.to_detector in known]


def build_adjacency(links: Iterable[Link], *, downstream: bool, upstream: bool) -> Adjacency:
    adjacency: Adjacency = defaultdict(list)
    for link in links:
        if downstream:
            adjacency[link.from_detector].append((link.to_detector, link.distance_m))
        if upstream:
            adjacency[link.to_detector].append((link.from_detector, link.distance_m))
    return adjacency


def iterate_nearest(adjacency: Adjacency, sources: Iterable[str]) -> Iterator[tuple[str, float]]:
    """Yield (detector, distance_m from sources) in ascending order (Dijkstra's algorithm)."""
    queue = sorted((0.0, source) for source in sources)
    visited = set()
    while queue:
        distance_m, detector = heapq.heappop(queue)
        if detector not in visited:
            visited.add(detector)
            yield detector, distance_m
            for successor, length_m in adjacency.get(detector, ()):
                heapq.heappush(queue, (distance_m + length_m, successor))


def order_detectors(detectors: Sequence[str], links: Iterable[Link]) -> list[str]:
    """Return `detectors` in an order in which consecutive runs are near each other."""
    adjacency = build_adjacency(select_links(links, detectors), downstream=True, upstream=True)
    ordered: dict[str, float] = {}
    for seed in detectors:
        if seed not in ordered:
            ordered.update(iterate_nearest(adjacency, [seed]))
    return list(ordered)


def partition_detectors(
    detectors: Sequence[str], links: Iterable[Link], group_size: int
) -> list[list[str]]:
    """Split `detectors` into disjoint groups of at least group_size that are near each other.

    Each choice depends on a hash of the ids and on the nearest few detectors, so adding or retiring
    one changes only the groups around it.
    """
    adjacency = build_adjacency(select_links(links, detectors), downstream=True, upstream=True)
    ordered = sorted(detectors, key=lambda name: xxhash.xxh3_64_intdigest(name.encode()))
    groups: dict[str, list[str]] = {}  # by member
    for seed in ordered:
        if seed not in groups:
            nearest = islice(iterate_nearest(adjacency, [seed]), 2 * group_size - 1)
            group = [name for name, _ in nearest if name not in groups][:group_size]
            if len(group) == group_size:
                groups.update(dict.fromkeys(group, group))
    cores, isolated = dict(groups), []
    for name in ordered:
        if name not in cores:
            others = (other for other, _ in iterate_nearest(adjacency, [name]) if other in cores)
            if other := next(others, None):
                cores[other].append(name)
            else:
                isolated.append(name)
    result = [group for name, group in groups.items() if name == group[0]]
    # Detectors without a road to any group are cut at hash boundaries, which are also stable.
    pending: list[str] = []
    for name in sorted(isolated):
        pending.append(name)
        if len(pending) >= group_size and xxhash.xxh3_64_intdigest(name.encode()) % 2:
            result.append(pending)
            pending = []
    if result and len(pending) < group_size:
        result[-1] += pending
    elif pending:
        result.append(pending)
    return sorted(map(sorted, result))


def rank_groups(adjacency: Adjacency, groups: Sequence[Sequence[str]], index: int) -> list[int]:
    """Return the indexes of the other groups: the nearest by road, then the nearest by index."""
    indexes = {name: other for other, group in enumerate(groups) for name in group}
    nearest = islice(iterate_nearest(adjacency, groups[index]), SEARCHED_DETECTOR_COUNT)
    reached = [indexes[name] for name, _ in nearest if name in indexes]
    others = sorted(range(len(groups)), key=lambda other: abs(other - index))
    return [*dict.fromkeys([index, *reached, *others])][1:]


def compute_closeness(
    links: Sequence[Link],
    detectors: Sequence[str],
    block_size: int,
    slots: Mapping[str, int],
    slot_count: int,
) -> Floats:
    """Return [direction, source, detector]: from 0 to 1, how near each source is to each detector.

    A detector's sources are the detectors of its block, then the slots. `slots` maps the members of
    each slot to its source index.
    """
    closeness = np.zeros((len(DIRECTIONS), block_size + slot_count, len(detectors)), np.float32)
    blocks = [
        {**slots, **{name: row for row, name in enumerate(detectors[start : start + block_size])}}
        for start in range(0, len(detectors), block_size)
    ]
    columns = np.arange(len(detectors))
    typical_m = max(statistics.median([link.distance_m for link in links] or [1]), 1)
    for index, (downstream, upstream) in enumerate(DIRECTIONS):
        adjacency = build_adjacency(links, downstream=downstream, upstream=upstream)
        decay_m = 3 * typical_m * (downstream + upstream)
        names, nearest, distances_m = _find_nearest(adjacency, detectors)
        rows = np.array([[visible.get(name, -1) for name in names] for visible in blocks])
        rows = rows[columns // block_size, nearest]
        is_visible = (rows >= 0) & (distances_m < np.inf)
        exponents = (-distances_m[is_visible] / decay_m).tolist()
        cells = rows[is_visible] * len(detectors) + is_visible.nonzero()[1]
        values = np.fromiter(map(math.exp, exponents), np.float32)  # equal on every processor
        np.maximum.at(closeness[index].reshape(-1), cells, values)
    return closeness


def _find_nearest(
    adjacency: Adjacency, sources: Sequence[str]
) -> tuple[list[str], Integers, Floats]:
    """Run `iterate_nearest` from each of `sources` at once, which is twice as fast.

    Return detector ids, and twice [rank, source]: the indexes among them of the detectors after the
    source itself, and their distances. A distance is infinite if no further detector is reached.
    """
    reached, frontier = {*sources}, {*sources}
    for _ in range(NEAREST_DETECTOR_COUNT):
        frontier = {other for name in frontier for other, _ in adjacency.get(name, ())} - reached
        reached |= frontier
    names = sorted(reached)  # so that the first of equal distances has the lowest id
    indexes = {name: index for index, name in enumerate(names)}
    roads = [adjacency.get(name, []) for name in names]
    successors = np.array([indexes.get(name, 0) for item in roads for name, _ in item], np.int64)
    lengths_m = np.array([length_m for item in roads for _, length_m in item], np.float64)
    degrees = np.array([*map(len, roads)])
    stops, offsets = degrees.cumsum(), np.arange(len(sources)) * len(names)
    queued = np.full(len(sources) * len(names), np.inf)  # [source, detector], flattened
    is_open = np.ones(len(queued), np.bool_)
    queued[[x + indexes[name] for x, name in zip(offsets.tolist(), sources, strict=True)]] = 0
    nearest = np.empty((NEAREST_DETECTOR_COUNT, len(sources)), np.int64)
    distances_m = np.empty(nearest.shape)
    for rank in range(NEAREST_DETECTOR_COUNT):
        nearest[rank] = current = queued.reshape(len(sources), -1).argmin(axis=1)
        distances_m[rank] = queued[cells := offsets + current]
        queued[cells], is_open[cells] = np.inf, False
        counts = degrees[current]
        road_indexes = (stops[current] - counts.cumsum()).repeat(counts) + np.arange(counts.sum())
        cells = offsets.repeat(counts) + successors[road_indexes]
        totals_m = distances_m[rank].repeat(counts) + lengths_m[road_indexes]
        np.minimum.at(queued, cells, np.where(is_open[cells], totals_m, np.inf))
    return names, nearest[1:], distances_m[1:]
