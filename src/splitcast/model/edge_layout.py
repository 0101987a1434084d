"""Which group of detectors each slot of an edge carries, in both directions.

Both ends derive the same slots from the manifest, because only links within those two sites are
used. Neighbors get whole groups of one partition, so no difference of slots isolates a detector.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain
from typing import NamedTuple

import xxhash

from splitcast.model.network import CHANNEL_COUNT
from splitcast.model.road_graph import (
    Adjacency,
    build_adjacency,
    iterate_nearest,
    partition_detectors,
)
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT
from splitcast.region.manifest import Link, Manifest

SLOT_COUNT = (EMBEDDING_SIZE - LIVE_ROW_COUNT) // CHANNEL_COUNT  # per neighbor

Group = tuple[str, ...]


class EdgeSlots(NamedTuple):
    """SLOT_COUNT groups each. The group of an unused slot is empty."""

    sent: tuple[Group, ...]
    received: tuple[Group, ...]


class _Sender:
    """One site's groups, and the roads on which the distance to a receiver is measured."""

    def __init__(self, detectors: Sequence[str], links: list[Link], group_size: int) -> None:
        self._groups = list(map(tuple, partition_detectors(detectors, links, group_size)))
        self._groups_by_member = {name: group for group in self._groups for name in group}
        self._adjacency = build_adjacency(links, downstream=True, upstream=True)

    def assign_slots(self, crossing_links: list[Link]) -> tuple[Group, ...]:
        """Return the groups that are nearest to the other end of `crossing_links`."""
        crossing = build_adjacency(crossing_links, downstream=True, upstream=True)
        entries: Adjacency = {x: y for x, y in crossing.items() if x not in self._groups_by_member}
        reached = iterate_nearest(self._adjacency | entries, entries)
        nearest = filter(None, (self._groups_by_member.get(name) for name, _ in reached))
        selected: set[Group] = set()
        for group in chain(nearest, self._groups):
            selected.add(group)
            if len(selected) == SLOT_COUNT:
                break
        return (*_order_groups(selected), *[()] * (SLOT_COUNT - len(selected)))


def compute_edge_slots(manifest: Manifest, site_id: str, group_size: int) -> dict[str, EdgeSlots]:
    """Return the slots by neighbor id, in the order of the site's neighbors."""
    links = group_links(manifest, site_id)
    own, edges = _Sender(manifest.sites[site_id].detectors, links[site_id, site_id], group_size), {}
    for other_id in manifest.sites[site_id].neighbors:
        other = _Sender(manifest.sites[other_id].detectors, links[other_id, other_id], group_size)
        crossing_links = links[site_id, other_id] + links[other_id, site_id]
        edges[other_id] = EdgeSlots(*(end.assign_slots(crossing_links) for end in (own, other)))
    return edges


def group_links(manifest: Manifest, site_id: str) -> defaultdict[tuple[str, str], list[Link]]:
    """Return the links within the site and its neighbors, by the site ids of their two ends."""
    site_ids = site_id, *manifest.sites[site_id].neighbors
    owners = {name: key for key in site_ids for name in manifest.sites[key].detectors}
    links = defaultdict(list)
    for link in manifest.links:
        if link.from_detector in owners and link.to_detector in owners:
            links[owners[link.from_detector], owners[link.to_detector]].append(link)
    return links


def compute_group_digest(group: Group) -> int:
    """Return a 32-bit digest, which is 0 only for an empty group."""
    return xxhash.xxh32_intdigest("\n".join(group).encode()) | 1 if group else 0


def _order_groups(groups: Iterable[Group]) -> list[Group]:
    """Order by rendezvous hashing, so that replacing one group moves few others."""
    remaining = sorted(groups)
    preferences = sorted(
        (xxhash.xxh3_64_intdigest(group[0].encode(), slot), slot, index)
        for index, group in enumerate(remaining)
        for slot in range(len(remaining))
    )
    ordered: list[Group] = [()] * len(remaining)
    for _, slot, index in preferences:
        if not ordered[slot]:
            ordered[slot], remaining[index] = remaining[index], ()
    return ordered
