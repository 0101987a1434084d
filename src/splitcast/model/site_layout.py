"""How a site's detectors and slots are divided, so that a change affects a bounded part of them.

A block has the detectors that attend to each other, and the neighbors whose slots they attend to.
A chunk has sent groups, which the encoder pools together. Its members may lie in several blocks.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import chain
from typing import NamedTuple

import numpy as np
import xxhash

from splitcast.model.edge_layout import EdgeSlots, Group, group_links
from splitcast.model.road_graph import (
    Adjacency,
    build_adjacency,
    compute_closeness,
    iterate_nearest,
    rank_groups,
)
from splitcast.region.blocks import Partition
from splitcast.region.manifest import Link, Manifest
from splitcast.schema.arrays import Floats, Integers

# The blocks of this many own detectors, the nearest to a neighbor's slots, attend to that neighbor.
NEAR_DETECTOR_COUNT = 48
# A site with few neighbors lets more distant blocks attend too, up to this many pairs of a block
# and a neighbor. Without its own readings, a block has nothing else to follow.
MIN_PAIR_COUNT = 32
CHUNK_GROUP_COUNT = 64


@dataclass(frozen=True)
class BlockLayout:
    """Everything but readings and weights on which a block's results depend."""

    detector_ids: tuple[str, ...]
    slots: tuple[Group, ...]  # SLOT_COUNT for each neighbor that the block attends to
    links: tuple[Link, ...]  # among the block's detectors and those neighbors'

    def list_slot_ids(self) -> list[str]:
        return [",".join(group) for group in self.slots]

    def compute_closeness(self) -> Floats:
        """Return [direction, D + S, D]."""
        size = len(self.detector_ids)
        sources = {name: size + slot for slot, group in enumerate(self.slots) for name in group}
        return compute_closeness(self.links, self.detector_ids, size, sources, len(self.slots))


class ChunkSource(NamedTuple):
    block_index: int
    block_columns: Integers
    chunk_columns: Integers


class ChunkLayout(NamedTuple):
    groups: Sequence[Group]  # its columns are their members, in this order
    membership: Floats  # [column, group]
    sources: list[ChunkSource]  # a member that the site has retired has none
    slot_indexes: Integers  # of the sent slots of all neighbors, those that carry these groups
    slot_membership: Floats  # [len(slot_indexes), group]


@dataclass
class _RoadGraph:
    links: list[Link]  # within the site and its neighbors

    @cached_property
    def adjacency(self) -> Adjacency:
        return build_adjacency(self.links, downstream=True, upstream=True)


class SiteLayout:
    def __init__(
        self,
        manifest: Manifest,
        site_id: str,
        partition: Partition,
        edges: Mapping[str, EdgeSlots],
        previous: "SiteLayout | None" = None,
    ) -> None:
        """It shares the road graph of `previous`, if that has the same links."""
        site = manifest.sites[site_id]
        links = group_links(manifest, site_id)
        positions = {
            name: (index, column)
            for index, names in enumerate(partition)
            for column, name in enumerate(names)
        }
        site_columns = {name: column for column, name in enumerate(site.detectors)}
        self.block_columns: tuple[Integers, ...] = tuple(
            np.array([site_columns[name] for name in names]) for names in partition
        )
        # By detector of the site: its index among the concatenated blocks.
        self.joined_indexes: Integers = np.concatenate(self.block_columns).argsort()

        received = [edges[key].received for key in site.neighbors]
        all_links = [*chain(*links.values())]
        is_same = previous is not None and previous._roads.links == all_links
        self._roads: _RoadGraph = previous._roads if previous and is_same else _RoadGraph(all_links)
        attended = _select_neighbors(partition, received, self._roads)
        self.block_neighbors: list[Integers] = [np.array(item, np.int64) for item in attended]
        # The same, but as a slice where they are consecutive, since a slice selects without a copy.
        self.neighbor_selections = list(map(_create_selection, attended))
        block_links: list[list[Link]] = [[] for _ in partition]
        attending_blocks: defaultdict[str, set[int]] = defaultdict(set)
        for index, neighbor_indexes in enumerate(attended):
            for neighbor_index in neighbor_indexes:
                attending_blocks[site.neighbors[neighbor_index]].add(index)
        for (from_id, to_id), items in links.items():
            for link in items:
                first, second = (
                    {positions[name][0]} if owner == site_id else attending_blocks[owner]
                    for owner, name in ((from_id, link.from_detector), (to_id, link.to_detector))
                )
                for index in first & second:
                    block_links[index].append(link)
        self.blocks = [
            BlockLayout(names, tuple(chain(*(received[x] for x in indexes))), tuple(items))
            for names, indexes, items in zip(partition, attended, block_links, strict=True)
        ]

        sent = [group for key in site.neighbors for group in edges[key].sent]
        groups = {group: index for index, group in enumerate(dict.fromkeys(filter(None, sent)))}
        # By sent slot: the index of its group among those of all chunks, or their count if unused.
        self.slot_groups: Integers = np.array([groups.get(x, len(groups)) for x in sent], np.int64)
        self.chunks = [
            _build_chunk(list(groups), start, self.slot_groups, positions)
            for start in range(0, len(groups), CHUNK_GROUP_COUNT)
        ]

    def find_nearby_groups(self, chunk_index: int, group_index: int) -> list[int]:
        """Return the indexes of the chunk's other groups, the nearest by road first."""
        return rank_groups(self._roads.adjacency, self.chunks[chunk_index].groups, group_index)

    def has_same_slots(self, other: "SiteLayout") -> bool:
        """Return whether the chunks have the same groups, and send them in the same slots."""
        groups, other_groups = ([chunk.groups for chunk in item.chunks] for item in (self, other))
        return groups == other_groups and np.array_equal(self.slot_groups, other.slot_groups)


def _select_neighbors(
    partition: Partition, received: list[tuple[Group, ...]], roads: _RoadGraph
) -> list[list[int]]:
    """Return, for each block, the indexes of the neighbors that it attends to."""
    min_count = max(MIN_PAIR_COUNT // max(len(received), 1), 1)
    if len(partition) <= min_count:
        return [list(range(len(received))) for _ in partition]
    block_indexes = {name: index for index, names in enumerate(partition) for name in names}
    adjacency = roads.adjacency
    attended: list[list[int]] = [[] for _ in partition]
    for neighbor_index, groups in enumerate(received):
        members, selected = [*chain(*groups)], set[int]()
        reached = (name for name, _ in iterate_nearest(adjacency, members) if name in block_indexes)
        for rank, name in enumerate(reached):
            if rank >= NEAR_DETECTOR_COUNT and len(selected) >= min_count:
                break
            selected.add(block_indexes[name])
        if len(selected) < min_count:  # no road leads to the other blocks
            seed = xxhash.xxh3_64_intdigest(min(members, default="").encode())
            others = sorted(
                (xxhash.xxh3_64_intdigest(names[0].encode(), seed), index)
                for index, names in enumerate(partition)
                if index not in selected
            )
            selected.update([index for _, index in others[: min_count - len(selected)]])
        for index in selected:
            attended[index].append(neighbor_index)
    return attended


def _create_selection(indexes: list[int]) -> slice | Integers:
    """`indexes` are ascending."""
    if indexes and indexes[-1] - indexes[0] + 1 == len(indexes):
        return slice(indexes[0], indexes[-1] + 1)
    return np.array(indexes, np.int64)


def _build_chunk(
    all_groups: list[Group],
    start: int,
    slot_groups: Integers,
    positions: Mapping[str, tuple[int, int]],
) -> ChunkLayout:
    """`positions` has each own detector's block index, and its column in that block."""
    groups = all_groups[start : start + CHUNK_GROUP_COUNT]
    columns: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
    for chunk_column, name in enumerate(chain(*groups)):
        if name in positions:
            block_index, block_column = positions[name]
            columns[block_index].append((block_column, chunk_column))
    identity = np.eye(len(groups), dtype=np.float32)
    slot_indexes = np.flatnonzero((slot_groups >= start) & (slot_groups < start + len(groups)))
    return ChunkLayout(
        groups,
        identity.repeat(list(map(len, groups)), axis=0),
        [ChunkSource(index, *np.array(pairs).T.copy()) for index, pairs in columns.items()],
        slot_indexes,
        identity[slot_groups[slot_indexes] - start],
    )
