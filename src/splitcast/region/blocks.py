"""Splits a site's detectors into blocks: the units of screening, inference and training.

The partition is a pure function of the ids and the links, so every process and replica derives the
same one. Each decision depends only on the sizes of two adjacent clusters, so a new detector or
link rarely changes more than the one block that it touches. journal/blocks.md has the measurements.
"""

from collections.abc import Iterable, Sequence
from itertools import pairwise

import xxhash

from splitcast.region.manifest import Link

MAX_BLOCK_SIZE = 160

Partition = tuple[tuple[str, ...], ...]


def partition_blocks(detector_ids: Sequence[str], links: Iterable[Link]) -> Partition:
    """Return disjoint blocks of at most MAX_BLOCK_SIZE detectors, each in the order of the input.

    Linked clusters are merged first. The small clusters that remain are then merged in id order.
    """
    if len(detector_ids) <= MAX_BLOCK_SIZE:
        return (tuple(detector_ids),)
    clusters = {name: [name] for name in detector_ids}  # by member
    _merge_clusters(clusters, ((link.from_detector, link.to_detector) for link in links))
    small_ids = sorted(
        min(cluster)
        for name, cluster in clusters.items()
        if name == cluster[0] and len(cluster) < MAX_BLOCK_SIZE // 2
    )
    _merge_clusters(clusters, pairwise(small_ids))
    blocks: dict[str, list[str]] = {}
    for name in detector_ids:
        blocks.setdefault(clusters[name][0], []).append(name)
    return tuple(map(tuple, blocks.values()))


def compute_block_id(detector_ids: Iterable[str]) -> int:
    """Return the 32-bit id by which checkpoints and the audit log name a block."""
    return xxhash.xxh32_intdigest("\n".join(detector_ids).encode())


def _merge_clusters(clusters: dict[str, list[str]], pairs: Iterable[tuple[str, str]]) -> None:
    """Run Kruskal's algorithm in the order of the pairs' hashes, with a limit on the size."""
    for _, first_id, second_id in sorted(
        (xxhash.xxh3_64_intdigest(f"{first_id}\n{second_id}".encode()), first_id, second_id)
        for first_id, second_id in pairs
        if first_id in clusters and second_id in clusters
    ):
        smaller, larger = clusters[first_id], clusters[second_id]
        if smaller is not larger and len(smaller) + len(larger) <= MAX_BLOCK_SIZE:
            if len(smaller) > len(larger):
                smaller, larger = larger, smaller
            larger += smaller
            clusters.update(dict.fromkeys(smaller, larger))
