"""Digests of a block's screened readings, by detector. They cover all quantities.

A digest is a weighted sum of the bits of the bin means. It is exact in float64, so it depends
neither on the processor nor on the block's other detectors. It is 0 without a reading.
"""

import numpy as np

from splitcast.history.history import History
from splitcast.history.screened_readings import PAST_AGE_S
from splitcast.model.levels import summarize_window
from splitcast.model.window import QUANTITIES
from splitcast.schema.arrays import Integers
from splitcast.schema.time_grid import DAY_S, HOUR_S

RECENT_SPAN_S = 2 * HOUR_S  # of the readings before an origin that its recent digest covers
LEVEL_CODE_COUNT = 2 * len(QUANTITIES)
_MODULUS = 2**24 - 3  # a prime, below which float32 is exact
_WEIGHT_MODULUS, _WEIGHT_FACTOR = 4093, 1103  # a prime, and a step that permutes its residues


def compute_recent_digests(history: History, origins: Integers) -> Integers:
    """Return [origin, D]."""
    ages_s = np.arange(0, RECENT_SPAN_S, history.grid.bin_s)
    return _compute_digests(history, origins[:, None] - ages_s)


def compute_day_digests(history: History, days: range, end_time: int) -> Integers:
    """Return [day, D] for `days` since 1970, of the readings before `end_time`."""
    results, bin_s = history.past_results, history.grid.bin_s
    kept_until = min((history.latest_timestamp or 0) - PAST_AGE_S, end_time)
    digests = np.zeros((len(days), len(history.detector_ids)), np.int64)
    for index, day in enumerate(days):
        key, stop = (compute_day_digests, day), (day + 1) * DAY_S
        if stop < kept_until and key in results:
            digests[index] = results[key]
            continue
        end_times = np.arange(day * DAY_S + bin_s, min(stop, end_time) + 1, bin_s)
        digests[index] = day_digests = _compute_digests(history, end_times)
        if stop < kept_until:
            results[key] = day_digests
    return digests


def compute_level_codes(history: History) -> Integers:
    """Return [LEVEL_CODE_COUNT, D]: 1,000 times the logarithm of each of the model's levels."""
    levels = np.ones((len(QUANTITIES), 2, len(history.detector_ids)))
    for index, quantity in enumerate(QUANTITIES):
        if history.has_quantity(quantity):
            levels[index] = summarize_window(history, quantity).compute_levels()
    codes: Integers = np.rint(1000 * np.log(levels)).astype(np.int64)
    return codes.reshape(LEVEL_CODE_COUNT, -1)


def _compute_digests(history: History, end_times: Integers) -> Integers:
    """[.., bin] -> [.., D]"""
    bin_count = end_times.shape[-1]
    digests = np.zeros((*end_times.shape[:-1], len(history.detector_ids)), np.int64)
    for index, quantity in enumerate(QUANTITIES):
        if history.has_quantity(quantity):
            means = history.read_means(end_times, quantity)
            bits = ((np.abs(means).view(np.int32) + 1) * (means >= 0)).astype(np.float64)
            positions = np.arange(bin_count) * len(QUANTITIES) + index + 1
            weights = (positions * _WEIGHT_FACTOR % _WEIGHT_MODULUS).astype(np.float64)
            digests += (weights @ bits).astype(np.int64)
    return digests % _MODULUS
