"""python cost.py DETECTORS NEIGHBORS DEAD_SHARE: the CPU time of pooling, and the ledger's size."""

import inspect
import os
import sys
import time

import numpy as np

from splitcast.model import encoder_inputs
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.region.blocks import partition_blocks
from tests.model.support import NOON, create_hub_manifest

count, neighbor_count, dead_share = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
manifest = create_hub_manifest(count, neighbor_count, history_days=28)
partition = partition_blocks(manifest.sites["hub"].detectors, manifest.links)
model = SiteModel(manifest, "hub", ModelConfig(), partition)
site, random = model._network, np.random.default_rng(0)
extra = ["flow"] * ("quantity" in inspect.signature(site.gather_chunk).parameters)
is_dead = [random.random(len(names)) < dead_share for names in partition]


def pack_blocks(row_count):
    blocks = [
        np.ones((row_count, encoder_inputs.PACKED_ROW_COUNT, len(x)), np.float32) for x in partition
    ]
    for block, mask in zip(blocks, is_dead, strict=True):
        block[:, -1], block[:, -5:-2] = 100, ~mask
    return dict(enumerate(blocks))


def gather_all(blocks, origins, live_origin):
    start = time.thread_time()
    for index in range(len(site.layout.chunks)):
        site.gather_chunk(index, *extra, blocks, np.array(origins), live_origin)
    return 1e6 * (time.thread_time() - start) / len(site.layout.chunks)


hourly = []
for hour in (
    range(28 * 24 if count < 1000 else 0, -1, -1) if count < 1000 else range(28 * 24, -1, -12)
):
    for mask in is_dead:  # a detector stays dead for 8 days
        step = 1 / 192 if count < 1000 else 12 / 192
        mask ^= random.random(len(mask)) < np.where(
            mask, step, step * dead_share / (1 - dead_share)
        )
    hourly.append(gather_all(pack_blocks(1), [NOON - hour * 3600], NOON - hour * 3600))
one, two = pack_blocks(1), pack_blocks(2)
live = np.median([gather_all(one, [NOON + 1], NOON + 1) for _ in range(50)])
batch = np.median([gather_all(two, [NOON, NOON + 1], NOON + 2) for _ in range(50)])
state, start = model.get_state(), time.thread_time()
model.reconfigure(manifest, ModelConfig(), partition)
sizes = [y.nbytes for x, y in state.items() if x.startswith(("pools", "sent_groups"))]
print(
    os.environ.get("TAG"),
    *sys.argv[1:],
    f"{len(partition)} blocks, {len(site.layout.chunks)} chunks;",
    f"us per chunk: live {live:.0f}, batch {batch:.0f},",
    f"new hour {np.median(hourly):.0f}, first {hourly[0]:.0f};",
    f"reconfigure {time.thread_time() - start:.2f} s;",
    f"ledger {sum(sizes)} bytes, largest {max(sizes)}",
)
