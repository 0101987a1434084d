"""What the public manifest determines: a site's blocks, its slots and their road distances.

Both ends of an edge derive the same slots, because only links within those two sites are used.
"""

import math
from collections.abc import Sequence

import numpy as np

from splitcast.model.network import CHANNEL_COUNT
from splitcast.model.road_graph import (
    build_adjacency,
    compute_closeness,
    iterate_nearest,
    order_detectors,
    partition_detectors,
    select_links,
)
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT
from splitcast.region.manifest import Link, Manifest
from splitcast.schema.arrays import Floats

SLOT_COUNT = (EMBEDDING_SIZE - LIVE_ROW_COUNT) // CHANNEL_COUNT  # per neighbor
MAX_BLOCK_SIZE = 128

Group = tuple[str, ...]


class SiteLayout:
    """The network's columns are the site's detectors, in blocks of equal size.

    The last few columns of a site with several blocks repeat detectors, and are never scored.
    """

    def __init__(self, manifest: Manifest, site_id: str, group_size: int) -> None:
        site = manifest.sites[site_id]
        others = [manifest.sites[name].detectors for name in site.neighbors]
        links = select_links(manifest.links, [*site.detectors, *(x for ids in others for x in ids)])

        self.block_count = math.ceil(len(site.detectors) / MAX_BLOCK_SIZE)
        self.block_size = size = math.ceil(len(site.detectors) / self.block_count)
        is_split = self.block_count > 1
        self.detector_ids = order_detectors(site.detectors, links) if is_split else site.detectors
        padding = self.detector_ids[: self.block_count * size - len(site.detectors)]
        column_ids = [*self.detector_ids, *padding]
        indices = {name: index for index, name in enumerate(site.detectors)}
        columns = {name: index for index, name in enumerate(self.detector_ids)}
        self.detector_indices = np.array([indices[name] for name in column_ids])  # by column
        self.columns = np.array([columns[name] for name in site.detectors])  # by detector
        self.is_scored = np.arange(len(column_ids)) < len(site.detectors)

        own_groups = partition_detectors(site.detectors, links, group_size)
        sent: list[Group] = []
        received: list[Group] = []
        for detectors in others:
            edge_links = select_links(links, [*site.detectors, *detectors])
            groups = partition_detectors(detectors, edge_links, group_size)
            sent += _assign_slots(own_groups, detectors, edge_links)
            received += _assign_slots(groups, site.detectors, edge_links)
        self.slot_ids = [",".join(group) for group in received]

        sent_groups = sorted(set(sent) - {()})
        self.membership: Floats = np.zeros((len(column_ids), len(sent_groups)), np.float32)
        self.slot_selection: Floats = np.zeros((len(sent_groups), len(sent)), np.float32)
        for index, group in enumerate(sent_groups):
            self.membership[[columns[name] for name in group], index] = 1
            self.slot_selection[index] = [group == item for item in sent]

        slots = {name: size + slot for slot, group in enumerate(received) for name in group}
        self.closeness = compute_closeness(links, column_ids, size, slots, len(received))


def _assign_slots(
    groups: list[list[str]], receivers: Sequence[str], links: list[Link]
) -> list[Group]:
    """Return SLOT_COUNT groups, some empty: those nearest to the `receivers`.

    All neighbors get whole groups of one partition, so no difference of slots isolates a detector.
    """
    if len(groups) > SLOT_COUNT:
        adjacency = build_adjacency(links, downstream=True, upstream=True)
        distances = dict(iterate_nearest(adjacency, receivers))
        groups = sorted(groups, key=lambda group: min(distances.get(x, math.inf) for x in group))
    return [*map(tuple, sorted(groups[:SLOT_COUNT])), *[()] * (SLOT_COUNT - len(groups))]
