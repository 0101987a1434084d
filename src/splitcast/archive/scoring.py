"""Absolute errors of archived predictions, against the screened readings that the site has now.

Totals are recomputed from the predictions, so late and corrected readings need no bookkeeping.
"""

import math
from collections.abc import Iterator
from itertools import groupby, islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.archive.records import PREDICTORS, ComparisonRecord, unpack_codes
from splitcast.archive.store import (
    RECENT_COMPARISONS,
    SAMPLED_COMPARISONS,
    ArchiveStore,
    RecordTable,
)
from splitcast.history.congestion import CONGESTED_RATIO, compute_free_flow_speeds
from splitcast.history.site_history import SiteHistory
from splitcast.schema.arrays import Floats
from splitcast.schema.forecast import PROBABILITY_DECIMAL_COUNT
from splitcast.schema.quantities import DECIMAL_COUNTS, HORIZONS_MIN
from splitcast.schema.time_grid import HOUR_S

MIN_LABEL_COUNT = 100  # the mean error of fewer labels would disclose too much about a reading
# The span of the labels in a running error. It is extended until it has MIN_LABEL_COUNT labels.
RUNNING_WINDOW_S = 3 * HOUR_S
MAX_LABEL_AGE_S = 1800  # of the newest labels of a running error
MAX_BATCH_ROWS = 8000  # origins times detectors; bounds the memory and the time of one NumPy call
MIN_BATCH_ORIGIN_COUNT = 24  # since reading a batch's labels takes a call for each block
# An hour's totals are float64 [condition, total, horizon].
# Those of CONGESTION_FORECASTS have squared errors, and an older record lacks them.
ALL_FORECASTS, OUTAGE_FORECASTS, CONGESTION_FORECASTS = range(3)
SERVED_ERROR, FALLBACK_ERROR, LABEL_COUNT, NEIGHBOR_LABEL_COUNT = range(4)
TOTALS_SHAPE = (3, 4, len(HORIZONS_MIN))

RunningErrors = dict[str, list[float | None]]


class ErrorBatch(NamedTuple):
    origins: NDArray[np.int64]
    errors: NDArray[np.float32]  # [origin, predictor, horizon, detector]; NaN if unknown
    is_outage: NDArray[np.bool_]  # [origin, detector]
    uses_neighbors: NDArray[np.bool_]  # [origin]
    congestion_errors: NDArray[np.float32] | None  # squared, of the first two predictors


def compute_running_errors(store: ArchiveStore, history: SiteHistory, end: int) -> RunningErrors:
    """Return each predictor's MAE per horizon on the same labels, which are the newest ones.

    It is None with too few labels, and if the present ones are mostly missing or masked.
    """
    origins, totals, counts = [], [], []
    for batch in _read_errors(store, RECENT_COMPARISONS, history, 0, end):
        is_scored = np.isfinite(batch.errors.sum(axis=1))
        origins.append(batch.origins)
        totals.append((np.fmax(batch.errors, 0) * is_scored[:, None]).sum(axis=3))
        counts.append(np.count_nonzero(is_scored, axis=2))
    # From here on newest first, and [origin, horizon].
    label_counts = np.concatenate(counts)[::-1]
    ages_s = end - np.concatenate(origins)[::-1, None] - history.grid.label_ends_s
    is_used = (ages_s <= RUNNING_WINDOW_S) | (
        label_counts.cumsum(0) - label_counts < MIN_LABEL_COUNT
    )
    is_present = ages_s <= max(MAX_LABEL_AGE_S, 2 * history.grid.interval_s) + 1
    is_used &= 2 * (label_counts * is_present).max(axis=0) > (label_counts * is_used).max(axis=0)
    error_totals = (np.concatenate(totals)[::-1] * is_used[:, None]).sum(axis=0, dtype=np.float64)
    label_counts = (label_counts * is_used).sum(axis=0)
    return {
        name: [
            _round_mean_error(total, count, DECIMAL_COUNTS[history.parameters.target])
            for total, count in zip(horizon_totals, label_counts, strict=True)
        ]
        for name, horizon_totals in zip(PREDICTORS, error_totals, strict=True)
    }


def compute_hourly_totals(
    store: ArchiveStore, history: SiteHistory, start: int, end: int
) -> dict[int, NDArray[np.float64]]:
    """Return the totals by the start of the hour that contains the origins."""
    hourly_totals: dict[int, NDArray[np.float64]] = {}
    congested_speeds = None
    if history.has_quantity("speed"):
        congested_speeds = CONGESTED_RATIO * history.join_columns(
            lambda block: compute_free_flow_speeds(block.sample_window("speed"))
        )
    for batch in _read_errors(store, SAMPLED_COMPARISONS, history, start, end, congested_speeds):
        totals = np.zeros((len(batch.origins), *TOTALS_SHAPE))
        terms = _list_terms(batch.errors[:, :2], batch.uses_neighbors)
        totals[:, ALL_FORECASTS] = terms.sum(axis=3)
        totals[:, OUTAGE_FORECASTS] = (terms * batch.is_outage[:, None, None]).sum(axis=3)
        if batch.congestion_errors is not None:
            terms = _list_terms(batch.congestion_errors, batch.uses_neighbors)
            totals[:, CONGESTION_FORECASTS] = terms.sum(axis=3)
        for origin, origin_totals in zip(batch.origins.tolist(), totals, strict=True):
            hour = origin // HOUR_S * HOUR_S
            hourly_totals[hour] = hourly_totals.get(hour, np.zeros(TOTALS_SHAPE)) + origin_totals
    return hourly_totals


def decode_totals(data: bytes) -> NDArray[np.float64]:
    padded = data.ljust(8 * math.prod(TOTALS_SHAPE), b"\0")
    return np.frombuffer(padded, "<f8").reshape(TOTALS_SHAPE)


def _list_terms(
    errors: NDArray[np.float32], uses_neighbors: NDArray[np.bool_]
) -> NDArray[np.float32]:
    """[origin, 2, horizon, detector] -> [origin, total, horizon, detector]"""
    is_scored = np.isfinite(errors.sum(axis=1, keepdims=True))
    counts = [is_scored, is_scored & uses_neighbors[:, None, None, None]]
    return np.concatenate([np.fmax(errors, 0) * is_scored, *counts], axis=1)


def _round_mean_error(total: float, label_count: float, decimal_count: int) -> float | None:
    """A read token gets this mean and the forecasts, so an exact change would reveal a label.

    After rounding, the total has a resolution of at least one mean error.
    """
    if label_count < MIN_LABEL_COUNT:
        return None
    digit_count = max(int(np.log10(label_count)), 2)
    return round(float(f"{total / label_count:.{digit_count}g}"), decimal_count)


def _read_errors(
    store: ArchiveStore,
    table: RecordTable[ComparisonRecord],
    history: SiteHistory,
    start: int,
    end: int,
    congested_speeds: Floats | None = None,
) -> Iterator[ErrorBatch]:
    """Congestion is scored if congested_speeds [detector] is given."""
    for layout, rows in groupby(store.read_records(table, start, end), lambda row: row[1]):
        columns = layout.find_columns(history.detector_ids)
        has_same_detectors = layout.detector_ids == history.detector_ids
        batch_size = max(MAX_BATCH_ROWS // max(len(layout.detector_ids), 1), MIN_BATCH_ORIGIN_COUNT)
        while batch := list(islice(rows, batch_size)):
            origins = np.array([origin for origin, _, _ in batch])
            records = [record for _, _, record in batch]
            codes = np.array([record.predictions.get_codes() for record in records])
            codes = codes.reshape(len(batch), len(PREDICTORS), len(HORIZONS_MIN), -1)
            if not has_same_detectors:
                codes = codes.take(columns, axis=3) * (columns >= 0)
            errors = unpack_codes(codes, records[0].predictions.decimal_count, np.float32)
            errors -= history.read_actuals(origins[:, None] + history.grid.label_ends_s)[:, None]
            is_outage = np.zeros((len(batch), len(layout.detector_ids)), np.bool_)
            for index, record in enumerate(records):
                if record.outage_columns:
                    is_outage[index, record.outage_columns] = True
            uses_neighbors = np.array([record.uses_neighbors for record in records])
            congestion_errors = None
            if congested_speeds is not None:
                speeds = history.read_means(origins[:, None] + history.grid.label_ends_s, "speed")
                labels = np.where(speeds >= 0, speeds < congested_speeds, np.float32("nan"))
                congestion_errors = np.square(
                    _unpack_congestion(records, columns) - labels[:, None]
                )
            yield ErrorBatch(
                origins, np.abs(errors), is_outage[:, columns], uses_neighbors, congestion_errors
            )


def _unpack_congestion(
    records: list[ComparisonRecord], columns: NDArray[np.intp]
) -> NDArray[np.float32]:
    """Return [record, predictor, horizon, column], NaN where a record has no probability."""
    codes = np.zeros((len(records), 2, len(HORIZONS_MIN), len(columns)), np.uint32)
    for record_codes, record in zip(codes, records, strict=True):
        if record.congestion:
            stored = record.congestion.get_codes().reshape(*record_codes.shape[:2], -1)
            record_codes[:] = stored.take(columns, axis=2) * (columns >= 0)
    return unpack_codes(codes, PROBABILITY_DECIMAL_COUNT, np.float32)
