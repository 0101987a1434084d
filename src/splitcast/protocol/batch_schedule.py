"""The training samples of a batch, which every site derives without negotiation."""

import hashlib

import numpy as np
from numpy.typing import NDArray

from splitcast.protocol.messages import BATCH_SIZE
from splitcast.region.manifest import HORIZONS_MIN, RegionParameters

# Each row draws one of these window lengths, capped at history_days. Short ones favor recent data.
WINDOW_DAYS = np.array([1, 2, 7, np.inf, np.inf, np.inf])


def get_batch_origins(
    parameters: RegionParameters, batch_step: int, origin: int
) -> NDArray[np.int64]:
    """Return the sample origins of batch_step, each old enough for its labels to be complete.

    A row is the newest interval with a hashed residue modulo a hashed window length. Two sites
    whose origins differ by a few intervals therefore agree on almost every row.
    """
    interval_s = parameters.interval_s
    digest = hashlib.shake_128(f"{parameters.seed}:{batch_step}".encode()).digest(8 * BATCH_SIZE)
    choices, residues = np.frombuffer(digest, "<u4").astype(np.int64).reshape(2, BATCH_SIZE)
    window_days = np.minimum(WINDOW_DAYS, parameters.history_days).astype(np.int64)
    windows = (window_days * 86400 // interval_s).take(choices % len(window_days))
    newest = (origin - 60 * max(HORIZONS_MIN)) // interval_s
    origins: NDArray[np.int64] = (newest - (newest - residues) % windows) * interval_s
    return origins
