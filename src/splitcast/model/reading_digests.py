"""Digests of a block's screened readings, by detector. They cover all quantities.

A digest is a weighted sum of the bits of the bin means. It is exact in float64, so it depends
neither on the processor nor on the block's other detectors. It is 0 without a reading.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from splitcast.history.history import History
from splitcast.history.screened_readings import PAST_AGE_S
from splitcast.history.site_history import SiteHistory
from splitcast.model.levels import summarize_window
from splitcast.model.window import QUANTITIES
from splitcast.schema.arrays import Floats, Integers, average_trailing_rows
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S, TimeGrid

RECENT_SPAN_S = 2 * HOUR_S  # of the readings before an origin that its recent digest covers
LEVEL_CODE_COUNT = 2 * len(QUANTITIES)
_MARGIN_BIN_COUNT = 2  # by which another thread may advance the window during a computation
_PREPARED_DAY_COUNT = 28  # at once; each temporary then has up to 10 MB
_MODULUS = 2**24 - 3  # a prime, below which float32 is exact
_WEIGHT_MODULUS, _WEIGHT_FACTOR = 4093, 1103  # a prime, and a step that permutes its residues


def compute_recent_digests(history: History, origins: Integers) -> Integers:
    """Return [origin, D]."""
    ages_s = np.arange(0, RECENT_SPAN_S, history.grid.bin_s)
    return _compute_digests(history, origins[:, None] - ages_s, history.read_means)


def list_digest_days(history: SiteHistory | History, end_time: int) -> range:
    """Return the days of `compute_day_digests` that the model can read, and that it can digest.

    A block's oldest hour means begin an hour before its window, and the window of a block that is
    sent lags by up to RECENT_SPAN_S. Readings are kept a day longer.
    """
    grid = history.grid
    window_start = (history.latest_timestamp or 0) + grid.interval_s - grid.window_days * DAY_S
    first_time = _get_first_time(grid, end_time)
    first_day = max(first_time, window_start - RECENT_SPAN_S - HOUR_S, 0) // DAY_S
    start = max(first_day * DAY_S, first_time)
    is_expired = start < window_start - DAY_S + _MARGIN_BIN_COUNT * grid.bin_s
    return range(first_day + is_expired, end_time // DAY_S + 1)


def compute_day_digests(history: History, days: range, end_time: int) -> Integers:
    """Return [day, D] for `days` since 1970, of a window and an hour that end at `end_time`."""
    results, bin_s = history.past_results, history.grid.bin_s
    kept_until = min((history.latest_timestamp or 0) - PAST_AGE_S, end_time)
    digests = np.zeros((len(days), len(history.detector_ids)), np.int64)
    for index, day in enumerate(days):
        start = max(day * DAY_S, _get_first_time(history.grid, end_time))
        key, stop = (compute_day_digests, start), (day + 1) * DAY_S
        if stop < kept_until and key in results:
            digests[index] = results[key]
            continue
        end_times = np.arange(start - start % DAY_S % bin_s + bin_s, min(stop, end_time) + 1, bin_s)
        day_digests = _compute_digests(history, end_times, partial(_read_old_means, history))
        digests[index] = day_digests
        if stop < kept_until:
            results.pop((compute_day_digests, start - 2 * HOUR_S), None)  # of an earlier end_time
            results[key] = day_digests
    return digests


def prepare_day_digests(history: History) -> None:
    """Let `compute_day_digests` find the past days that lie wholly within the window.

    Its calls are long, so that several threads can run it despite the GIL.
    """
    results, grid, latest = history.past_results, history.grid, history.latest_timestamp or 0
    first_day = max(latest - grid.window_days * DAY_S + 4 * HOUR_S, 0) // DAY_S + 1
    starts = range(first_day * DAY_S, latest - PAST_AGE_S - DAY_S, DAY_S)
    missing = [start for start in starts if (compute_day_digests, start) not in results]
    offsets_s = np.arange(grid.bin_s, DAY_S + 1, grid.bin_s)
    for index in range(0, len(missing), _PREPARED_DAY_COUNT):
        batch = missing[index : index + _PREPARED_DAY_COUNT]
        digests = _compute_digests(history, np.add.outer(batch, offsets_s), history.read_means)
        for start, day_digests in zip(batch, digests, strict=True):
            results[compute_day_digests, start] = day_digests


def compute_level_codes(history: History) -> Integers:
    """Return [LEVEL_CODE_COUNT, D]: 1,000 times the logarithm of each of the model's levels."""
    levels = np.ones((len(QUANTITIES), 2, len(history.detector_ids)))
    for index, quantity in enumerate(QUANTITIES):
        if history.has_quantity(quantity):
            levels[index] = summarize_window(history, quantity).compute_levels()
    codes: Integers = np.rint(1000 * np.log(levels)).astype(np.int64)
    return codes.reshape(LEVEL_CODE_COUNT, -1)


def _get_first_time(grid: TimeGrid, end_time: int) -> int:
    return end_time - grid.window_days * DAY_S - HOUR_S


def _read_old_means(history: History, end_times: Integers, quantity: Quantity) -> Floats:
    """Like `read_means` of consecutive bins. Those that have left the window are averaged again."""
    grid, means = history.grid, history.read_means(end_times, quantity)
    window_start = (history.latest_timestamp or 0) + grid.interval_s - grid.window_days * DAY_S
    if count := int(end_times.searchsorted(window_start + _MARGIN_BIN_COUNT * grid.bin_s)):
        first_row = (end_times[0] - grid.bin_s) // grid.interval_s
        rows = first_row + np.arange(count * grid.rows_per_bin)
        values = average_trailing_rows(
            history.read_usable_rows(rows, quantity), grid.rows_per_bin, 1
        )
        means[:count] = values[:: grid.rows_per_bin].astype(history.get_mean_ring(quantity).dtype)
    return means


def _compute_digests(
    history: History, end_times: Integers, read_means: Callable[[Integers, Quantity], Floats]
) -> Integers:
    """[.., bin] -> [.., D]"""
    bin_count = end_times.shape[-1]
    digests = np.zeros((*end_times.shape[:-1], len(history.detector_ids)), np.int64)
    for index, quantity in enumerate(QUANTITIES):
        if history.has_quantity(quantity):
            means = read_means(end_times, quantity)
            bits = ((np.abs(means).view(np.int32) + 1) * (means >= 0)).astype(np.float64)
            positions = np.arange(bin_count) * len(QUANTITIES) + index + 1
            weights = (positions * _WEIGHT_FACTOR % _WEIGHT_MODULUS).astype(np.float64)
            digests += (weights @ bits).astype(np.int64)
    return digests % _MODULUS
