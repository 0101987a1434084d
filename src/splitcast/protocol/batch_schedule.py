"""The training samples of a batch, which every site derives without negotiation."""

import hashlib
import struct
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from splitcast.protocol.messages import BATCH_SIZE
from splitcast.schema.quantities import HORIZONS_MIN
from splitcast.schema.region_parameters import RegionParameters

# Each row draws one of these window lengths, capped at history_days. Short ones favor recent data.
WINDOW_DAYS = (2, 7, 28, 28, 366, 366, 366, 366)
# A live site makes 600 updates per new 5-minute sample, and preparing a sample costs as much as
# training on it. So it cycles through each set of batches several times. A replay gets its readings
# much faster, and has no updates to spare.
CYCLE_LENGTH = 8  # batches
LIVE_CYCLE_COUNT = 8
SET_LENGTH = CYCLE_LENGTH * LIVE_CYCLE_COUNT  # steps of a live site
SPEED_SET_PERIOD = 3  # one set in this many trains speed, at a site that has it beside the target


def get_cycle_count(parameters: RegionParameters) -> int:
    return 1 if parameters.replay else LIVE_CYCLE_COUNT


def get_batch_number(parameters: RegionParameters, batch_step: int) -> int:
    """Steps with the same number have the same samples, as long as the origin does not move."""
    cycle, position = divmod(batch_step, CYCLE_LENGTH)
    return cycle // get_cycle_count(parameters) * CYCLE_LENGTH + position


def get_lookahead_step(step: int) -> int:
    """Return the first use of the batch whose shared embeddings are sent in the cycle of `step`.

    Cycle c of a live site's set sends batch c of the next set, which spreads the traffic evenly.
    """
    set_number, offset = divmod(step, SET_LENGTH)
    return (set_number + 1) * SET_LENGTH + offset // CYCLE_LENGTH


def get_quantity_index(parameters: RegionParameters, batch_step: int, quantity_count: int) -> int:
    """Return 0 if the batch trains the target, and 1 if it trains the speed beside it."""
    set_number = get_batch_number(parameters, batch_step) // CYCLE_LENGTH
    return int(quantity_count > 1 and set_number % SPEED_SET_PERIOD == 1)


def get_batch_origins(
    parameters: RegionParameters, batch_step: int, origin: int
) -> NDArray[np.int64]:
    """Return the sample origins of batch_step, each old enough for its labels to be complete.

    A row is the newest interval with a hashed residue modulo a hashed window length. Two sites
    whose origins differ by a few intervals therefore agree on almost every row.
    """
    interval_s = parameters.interval_s
    newest = (origin - 60 * max(HORIZONS_MIN)) // interval_s
    number = get_batch_number(parameters, batch_step)
    rows = _draw_rows(parameters.seed, number, parameters.history_days, interval_s)
    origins = [(newest - (newest - residue) % window) * interval_s for window, residue in rows]
    return np.array(origins, np.int64)


@lru_cache(maxsize=32)
def _draw_rows(
    seed: int, batch_number: int, history_days: int, interval_s: int
) -> list[tuple[int, int]]:
    """Return each row's window length in intervals and its residue."""
    digest = hashlib.shake_128(f"{seed}:{batch_number}".encode()).digest(8 * BATCH_SIZE)
    return [
        (min(WINDOW_DAYS[choice % len(WINDOW_DAYS)], history_days) * 86400 // interval_s, residue)
        for choice, residue in struct.iter_unpack("<II", digest)
    ]
