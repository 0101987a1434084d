import random
from itertools import pairwise

import numpy as np
import pytest

from splitcast.region.blocks import MAX_BLOCK_SIZE, _cluster_linked_detectors, partition_blocks
from splitcast.region.manifest import Link

DETECTOR_IDS = [f"d{index:04}" for index in range(3000)]
ROAD = random.Random(0).sample(DETECTOR_IDS, len(DETECTOR_IDS))
ROAD_LINKS = [Link(*pair, 500.0) for pair in pairwise(ROAD)]


def test_small_site_is_one_block_in_its_own_order():
    assert partition_blocks(ROAD[:MAX_BLOCK_SIZE], ROAD_LINKS) == (tuple(ROAD[:MAX_BLOCK_SIZE]),)


@pytest.mark.parametrize("links", [ROAD_LINKS, ROAD_LINKS[::2], []])
def test_blocks_cover_each_detector_once_and_are_mostly_full(links):
    blocks = partition_blocks(DETECTOR_IDS, links)
    assert sorted(name for block in blocks for name in block) == DETECTOR_IDS
    assert max(map(len, blocks)) <= MAX_BLOCK_SIZE
    assert len(blocks) < 1.6 * len(DETECTOR_IDS) / MAX_BLOCK_SIZE


def test_few_links_cross_blocks():
    blocks = partition_blocks(DETECTOR_IDS, ROAD_LINKS)
    indexes = {name: index for index, block in enumerate(blocks) for name in block}
    assert sum(indexes[a] != indexes[b] for a, b in pairwise(ROAD)) < 2 * len(blocks)


@pytest.mark.parametrize("links", [ROAD_LINKS, []])
def test_new_detector_changes_only_its_own_block(links):
    blocks, changed_counts = set(partition_blocks(DETECTOR_IDS, links)), []
    for name in ROAD[::150]:
        new_id = f"{name}-new"
        new_links = [*links, Link(name, new_id, 100.0)] if links else []
        changed = set(partition_blocks([*DETECTOR_IDS, new_id], new_links)) - blocks
        changed_counts.append(len(changed))
    assert np.median(changed_counts) == 1
    assert max(changed_counts) <= 3  # if its block was full


def test_unlinked_detector_does_not_cluster_the_links_again():
    partition_blocks(DETECTOR_IDS, ROAD_LINKS)
    miss_count = _cluster_linked_detectors.cache_info().misses
    blocks = partition_blocks([*DETECTOR_IDS, "new"], ROAD_LINKS)
    assert _cluster_linked_detectors.cache_info().misses == miss_count
    _cluster_linked_detectors.cache_clear()
    assert partition_blocks([*DETECTOR_IDS, "new"], ROAD_LINKS) == blocks
