"""Where traffic is congested at each origin, and how well a probability predicts its onset."""

from typing import NamedTuple

import numpy as np

from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.metrics import ErrorTotals, Float64s
from splitcast.history.congestion import CONGESTED_RATIO, FLOWING_RATIO, compute_free_flow_speeds
from splitcast.region.manifest import Manifest
from splitcast.region.membership import get_detector_owners
from splitcast.schema.arrays import Booleans, Floats, average_present

QUEUE_HOP_COUNT = 3
MAX_ROAD_DEGREE = 3  # mean outgoing links; above it, links connect all nearby detectors
# Onsets are counted in bins of the probability, which are narrow enough to rank it.
PROBABILITIES = 1 / (1 + np.exp(-np.linspace(-10, 10, 2001)))
CALIBRATION_BAND_COUNT = 10
MIN_BAND_COUNT = 200  # forecasts; the frequency of fewer is too uncertain to compare


class TrafficStates(NamedTuple):
    """Masks [origin, detector] read no row at or after their origin."""

    free_flow_speeds: Floats  # [detector] before the first origin
    is_flowing: Booleans
    is_congested: Booleans
    has_neighbor_queue: Booleans  # it flows, and only another site measures a queue downstream

    def select_detectors(self, columns: list[int]) -> "TrafficStates":
        return TrafficStates(*(item[..., columns] for item in self))


def find_traffic_states(manifest: Manifest, dataset: Dataset, origin_rows: range) -> TrafficStates:
    speeds = dataset.values.get("speed", np.full_like(dataset.target_values, np.nan))
    free_flow_speeds = compute_free_flow_speeds(speeds[: origin_rows.start])
    rows = np.array(origin_rows) - 1 - np.arange(dataset.label_row_count)[:, None]
    newest = average_present(speeds[rows])
    is_congested = newest < CONGESTED_RATIO * free_flow_speeds
    is_flowing = newest > FLOWING_RATIO * free_flow_speeds
    has_neighbor_queue = np.zeros_like(is_flowing)
    owners = get_detector_owners(manifest)
    sites = np.array([owners[name] for name in dataset.detector_ids])
    for column, downstream in enumerate(_find_downstream_columns(manifest, dataset)):
        queues, is_own = is_congested[:, downstream], sites[downstream] == sites[column]
        has_neighbor_queue[:, column] = queues.any(axis=1) & ~queues[:, is_own].any(axis=1)
    return TrafficStates(
        free_flow_speeds, is_flowing, is_congested, has_neighbor_queue & is_flowing
    )


def count_onsets(probabilities: Floats, is_onset: Booleans, is_scored: Booleans) -> ErrorTotals:
    """[origin, detector, horizon] -> the onsets and forecasts in each bin of PROBABILITIES."""
    horizon_count = probabilities.shape[2]
    bins = np.searchsorted(PROBABILITIES[:-1], np.nan_to_num(probabilities))
    cells = (bins * horizon_count + np.arange(horizon_count))[is_scored]
    onsets, counts = (
        np.bincount(cells, weights, len(PROBABILITIES) * horizon_count).reshape(-1, horizon_count)
        for weights in (is_onset[is_scored], np.ones(len(cells)))
    )
    return ErrorTotals(onsets.astype(float), counts.astype(float))


def compute_average_precision(totals: ErrorTotals) -> Float64s:
    """Return [horizon] for the result of `count_onsets`; NaN without an onset."""
    onsets, counts = totals.error_sums[::-1], totals.label_counts[::-1]
    precisions = onsets.cumsum(axis=0) / np.maximum(counts.cumsum(axis=0), 1)
    with np.errstate(invalid="ignore"):
        averages: Float64s = (onsets * precisions).sum(axis=0) / onsets.sum(axis=0)
    return averages


def compute_calibration_error(totals: ErrorTotals) -> Float64s:
    """Return [horizon]: the largest gap of probability and frequency in a band of 10 points."""
    bands = np.arange(CALIBRATION_BAND_COUNT)[:, None]
    is_inside = (PROBABILITIES * CALIBRATION_BAND_COUNT).astype(int) == bands
    gaps = is_inside @ (totals.error_sums - PROBABILITIES[:, None] * totals.label_counts)
    counts = is_inside @ totals.label_counts
    errors: Float64s = np.fmax.reduce(
        np.abs(gaps) / np.where(counts < MIN_BAND_COUNT, np.nan, counts)
    )
    return errors


def _find_downstream_columns(manifest: Manifest, dataset: Dataset) -> list[list[int]]:
    """Return for each detector those that a queue could reach it from."""
    columns = {name: index for index, name in enumerate(dataset.detector_ids)}
    successors: list[set[int]] = [set() for _ in columns]
    for link in manifest.links:
        successors[columns[link.from_detector]].add(columns[link.to_detector])
    reached = successors
    if len(manifest.links) <= MAX_ROAD_DEGREE * len(columns):
        for _ in range(QUEUE_HOP_COUNT - 1):
            reached = [item.union(*(successors[other] for other in item)) for item in reached]
    return list(map(sorted, reached))
