"""Splits a site's detectors into blocks: the units of screening, inference and training.

The partition is a pure function of the ids and the links, so every process and replica derives the
same one. Each decision depends only on the sizes of two adjacent clusters, so a new detector or
link rarely changes more than the one block that it touches. journal/blocks.md has the measurements.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import pairwise

import xxhash

from splitcast.region.manifest import Link

MAX_BLOCK_SIZE = 160
# Of the size limit in each round. In one round, a single cluster of a dense graph would grow to the
# limit and leave scattered remnants.
SIZE_DIVISORS = (4, 1)

Partition = tuple[tuple[str, ...], ...]


def partition_blocks(detector_ids: Sequence[str], links: Iterable[Link]) -> Partition:
    """Return disjoint blocks of at most MAX_BLOCK_SIZE detectors, each in the order of the input.

    Linked clusters are merged first. The small clusters that remain are then merged in id order.
    """
    if len(detector_ids) <= MAX_BLOCK_SIZE:
        return (tuple(detector_ids),)
    clusters = {name: [name] for name in detector_ids}  # by member
    own_links = (x for x in links if x.from_detector in clusters and x.to_detector in clusters)
    for members in _cluster_linked_detectors(tuple(own_links), MAX_BLOCK_SIZE):
        cluster = list(members)
        clusters.update(dict.fromkeys(cluster, cluster))
    small_ids = sorted(
        min(cluster)
        for name, cluster in clusters.items()
        if name == cluster[0] and len(cluster) < MAX_BLOCK_SIZE // 2
    )
    _merge_clusters(clusters, _shuffle_pairs(pairwise(small_ids)), MAX_BLOCK_SIZE)
    blocks: dict[str, list[str]] = {}
    for name in detector_ids:
        blocks.setdefault(clusters[name][0], []).append(name)
    return tuple(map(tuple, blocks.values()))


def compute_block_id(detector_ids: Iterable[str]) -> int:
    """Return the 32-bit id by which checkpoints and the audit log name a block."""
    return xxhash.xxh32_intdigest("\n".join(detector_ids).encode())


@lru_cache(maxsize=1)  # a detector that `site update` adds has no links
def _cluster_linked_detectors(links: tuple[Link, ...], size_limit: int) -> Partition:
    pairs = _shuffle_pairs((link.from_detector, link.to_detector) for link in links)
    clusters = {name: [name] for pair in pairs for name in pair}
    for divisor in SIZE_DIVISORS:
        pairs = _merge_clusters(clusters, pairs, size_limit // divisor)
    return tuple(tuple(cluster) for name, cluster in clusters.items() if name == cluster[0])


def _merge_clusters(
    clusters: dict[str, list[str]], pairs: list[tuple[str, str]], size_limit: int
) -> list[tuple[str, str]]:
    """Merge the clusters with the most `pairs` between them first, and equals in the pairs' order.

    Return the pairs that may still connect two clusters.
    """
    connections: dict[tuple[str, str], list[tuple[str, str]]] = {}
    for pair in pairs:
        first_id, second_id = clusters[pair[0]][0], clusters[pair[1]][0]
        if first_id != second_id:
            key = (first_id, second_id) if first_id < second_id else (second_id, first_id)
            connections.setdefault(key, []).append(pair)
    for first_id, second_id in sorted(connections, key=lambda key: -len(connections[key])):
        smaller, larger = clusters[first_id], clusters[second_id]
        if smaller is not larger and len(smaller) + len(larger) <= size_limit:
            if len(smaller) > len(larger):
                smaller, larger = larger, smaller
            larger += smaller
            clusters.update(dict.fromkeys(smaller, larger))
    return [pair for pair in pairs if clusters[pair[0]] is not clusters[pair[1]]]


def _shuffle_pairs(pairs: Iterable[tuple[str, str]]) -> list[tuple[str, str]]:
    """Order by a hash, so that the order of two pairs depends on no other."""
    return sorted(pairs, key=lambda pair: xxhash.xxh3_64_intdigest("\n".join(pair).encode()))
