"""python writes.py DEAD_SHARE GAP_SHARE: the bytes that one chunk's ledger saves on its 29th day.

A detector stays dead for 8 days, and each of its 5-minute bins is missing with GAP_SHARE.
"""

import sys

import numpy as np

from splitcast.model import encoder_inputs
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from tests.model.support import NOON, create_hub_manifest

dead_share, gap_share = map(float, sys.argv[1:])
model = SiteModel(create_hub_manifest(400, 8, history_days=28), "hub", ModelConfig())
site, random = model._network, np.random.default_rng(0)
is_dead, has_reading = random.random(400) < dead_share, np.ones((3, 400), bool)
change_rates = np.array([dead_share / (1 - dead_share), 1]) / (8 * 288)
packed, sizes = np.full((1, encoder_inputs.PACKED_ROW_COUNT, 400), 100, np.float32), []
for row in range(29 * 288):
    is_dead ^= random.random(400) < change_rates[is_dead.astype(int)]
    has_reading[1] = has_reading[2]
    has_reading[2] = ~is_dead & (random.random(400) >= gap_share)
    has_reading[0] = ~is_dead
    packed[0, encoder_inputs._HAS_READING] = has_reading
    origin, previous = NOON + 300 * row, model.get_pool_state()["pools.0"]
    for quantity in ("flow", "speed"):
        site.gather_chunk(0, quantity, {0: packed}, np.array([origin]), origin)
    if row >= 28 * 288 and (state := model.get_pool_state()["pools.0"]) is not previous:
        sizes.append(state.nbytes)
groups = site.layout.chunks[0].groups
print(*sys.argv[1:], f"{len(groups)} groups: {len(sizes)} saves, {sum(sizes) / 1e6:.1f} MB")
