"""Reads from the embeddings whether the neighbors' traffic has moved like the site's own.

All sites start from one encoder, whose live channels average about 0 on a normal day. A shared
shift therefore moves the sent and the received channels alike, whatever each channel means.
"""

import numpy as np

from splitcast.model.edge_layout import SLOT_COUNT
from splitcast.model.network import CHANNEL_COUNT, LIVE_CHANNEL_COUNT
from splitcast.schema.arrays import Floats

MIN_SENT_NORM = 0.3  # of the mean live channels; a normal day stays below it
MIN_PROJECTION = 2 / 3  # of a neighbor's mean live channels on the site's own
MIN_NEIGHBOR_SHARE = 0.5  # of those that send live channels; one may have a wrong feed too


def is_shift_shared(sent: Floats, received: Floats) -> bool:
    """Both are from `arrange_slots`, with zeros for a slot or neighbor that is absent."""
    if not sent.size:
        return False
    slots = np.array([sent, received]).reshape(2, -1, SLOT_COUNT, CHANNEL_COUNT)
    live = slots[..., :LIVE_CHANNEL_COUNT]
    totals, counts = live.sum(axis=2), live.any(axis=3).sum(axis=2)
    own, is_live = totals[0].sum(axis=0) / max(counts[0].sum(), 1), counts[1] > 0
    squared_norm = own @ own
    if squared_norm < MIN_SENT_NORM**2 or not is_live.any():
        return False
    projections = totals[1, is_live] @ own / (counts[1, is_live] * squared_norm)
    return bool((projections > MIN_PROJECTION).mean() >= MIN_NEIGHBOR_SHARE)
