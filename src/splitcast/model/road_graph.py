"""What the public road graph determines: detector groups, slots and attention priors.

Both ends of an edge derive the same slots, because only links within those two sites are used.
"""

import heapq
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice

import numpy as np

from splitcast.history.arrays import Floats
from splitcast.region.manifest import Link, Manifest

HEAD_COUNT = 4  # downstream, upstream, either direction, uniform
NEAREST_DETECTOR_COUNT = 24
DISTANT_LOGIT = -6.0

Adjacency = dict[str, list[tuple[str, float]]]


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


class RoadGraph:
    """The part of the road graph that one site knows: its own and its neighbors' detectors."""

    def __init__(self, manifest: Manifest, site_id: str, group_size: int, slot_count: int) -> None:
        self._site_id = site_id
        self._neighbors = manifest.sites[site_id].neighbors
        self._detectors = {s: manifest.sites[s].detectors for s in (site_id, *self._neighbors)}
        self._slot_count = slot_count
        self._links: Sequence[Link] = manifest.links
        self._links = self._select_links(*self._detectors)
        self._groups = {site: self._partition_site(site, group_size) for site in self._detectors}

    def build_group_membership(self) -> Floats:
        """Return [D, G]: 1 where an own detector belongs to a group."""
        groups = self._groups[self._site_id]
        detectors = self._detectors[self._site_id]
        return np.array([[name in group for group in groups] for name in detectors], np.float32)

    def build_slot_pooling(self) -> Floats:
        """Return [G, N * S]: the weight of each own group in each outgoing slot."""
        group_count = len(self._groups[self._site_id])
        pooling = np.zeros((group_count, len(self._neighbors), self._slot_count), np.float32)
        for index, neighbor in enumerate(self._neighbors):
            for slot, groups in enumerate(self._assign_slots(self._site_id, neighbor)):
                pooling[groups, index, slot] = 1 / len(groups)
        return pooling.reshape(group_count, -1)

    def build_attention_priors(self) -> tuple[Floats, Floats]:
        """Return each own detector's logits over own detectors [H, D, D] and slots [H, N*S, D]."""
        detectors = self._detectors[self._site_id]
        count = len(detectors)
        sources = {detector: index for index, detector in enumerate(detectors)}
        for index, neighbor in enumerate(self._neighbors):
            for slot, groups in enumerate(self._assign_slots(neighbor, self._site_id)):
                members = (name for group in groups for name in self._groups[neighbor][group])
                sources.update(dict.fromkeys(members, count + index * self._slot_count + slot))
        source_count = count + len(self._neighbors) * self._slot_count
        logits = np.full((HEAD_COUNT, source_count, count), 4 * DISTANT_LOGIT, np.float32)
        logits[:, list(sources.values())] = DISTANT_LOGIT  # the remaining slots are always empty
        typical_m = max(statistics.median([link.distance_m for link in self._links] or [1]), 1)
        for head, (downstream, upstream) in enumerate([(True, False), (False, True), (True, True)]):
            adjacency = build_adjacency(self._links, downstream=downstream, upstream=upstream)
            decay_m = typical_m * (downstream + upstream)
            for column, detector in enumerate(detectors):
                nearest = islice(iterate_nearest(adjacency, [detector]), 1, NEAREST_DETECTOR_COUNT)
                for other, distance_m in reversed(list(nearest)):
                    logits[head, sources[other], column] = max(-distance_m / decay_m, DISTANT_LOGIT)
        return logits[:, :count].copy(), logits[:, count:].copy()

    def _select_links(self, *site_ids: str) -> list[Link]:
        known = {detector for site_id in site_ids for detector in self._detectors[site_id]}
        return [x for x in self._links if x.from_detector in known and x.to_detector in known]

    def _partition_site(self, site_id: str, group_size: int) -> list[list[str]]:
        """Split a site into disjoint groups of at least group_size nearby detectors.

        Every neighbor gets the same groups, so no difference of slots isolates one detector.
        """
        adjacency = build_adjacency(self._select_links(site_id), downstream=True, upstream=True)
        unassigned = set(self._detectors[site_id])
        groups: list[list[str]] = []
        remainder: list[str] = []
        for seed in sorted(unassigned, key=lambda name: (len(adjacency[name]), name)):
            if seed not in unassigned:
                continue
            nearest = (name for name, _ in iterate_nearest(adjacency, [seed]) if name in unassigned)
            group = list(islice(nearest, group_size))
            unassigned.difference_update(group)
            if len(group) < group_size:
                group, remainder = remainder + group, []
            if len(group) < group_size:
                remainder = group
            else:
                groups.append(group)
        return [*groups[:-1], groups[-1] + remainder] if groups else [remainder]

    def _assign_slots(self, sender: str, receiver: str) -> list[list[int]]:
        """Return the group indices per slot. The groups farthest from receiver share the last."""
        groups = self._groups[sender]
        if len(groups) <= self._slot_count:
            return [[index] for index in range(len(groups))]
        links = self._select_links(sender, receiver)
        adjacency = build_adjacency(links, downstream=True, upstream=True)
        distances = dict(iterate_nearest(adjacency, self._detectors[receiver]))
        order = sorted(
            range(len(groups)), key=lambda i: min(distances.get(name, np.inf) for name in groups[i])
        )
        last_slot = self._slot_count - 1
        return [*([index] for index in sorted(order[:last_slot])), order[last_slot:]]
