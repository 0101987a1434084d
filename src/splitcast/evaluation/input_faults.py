"""Seeded faults of real fleets, applied to a backtest's inputs. The labels never have them.

A fault is an episode: a span of rows at one detector, or at a detector and those that the site
has next to it. Episodes are drawn until they cover a given share of the readings.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from splitcast.evaluation.dataset import Dataset
from splitcast.region.manifest import Manifest
from splitcast.region.membership import get_detector_owners
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.time_grid import DAY_S, HOUR_S


class EpisodeRate(NamedTuple):
    share: float  # of all cells
    min_duration_s: int  # the duration is log-uniform
    max_duration_s: int


DEAD_DETECTORS = EpisodeRate(0.35, DAY_S, 28 * DAY_S)
FEED_OUTAGES = EpisodeRate(0.05, 600, 6 * HOUR_S)
WRONG_READINGS = EpisodeRate(0.10, HOUR_S, DAY_S)
MAX_FEED_DELAY_S = 600
FAILURE_KINDS = ("silent", "zero", "constant", "dropout")  # the last is 0 at some hours of each day
DROPOUT_START_S = 2 * DAY_S  # after the first reading
MIN_DROPOUT_S, MAX_DROPOUT_S = 2 * HOUR_S, 12 * HOUR_S
ADJACENT_FAULT_PROBABILITY = 0.2

Random = np.random.Generator
FactorFunction = Callable[[Random, int], Floats | float]  # takes the episode's row count
KNOWN_KINDS = ("half", "double", "stuck", "zero", "swap")
UNSEEN_KINDS = ("low", "high", "noise", "drift")  # no pretraining may use these
_FACTORS: Mapping[str, FactorFunction] = {
    "half": lambda _, row_count: 0.5,
    "double": lambda _, row_count: 2.0,
    "low": lambda _, row_count: 2 / 3,
    "high": lambda _, row_count: 1.6,
    "noise": lambda random, row_count: np.exp(0.3 * random.standard_normal(row_count, np.float32)),
    "drift": lambda _, row_count: np.linspace(1, 0.4, row_count, dtype=np.float32),
}


def add_failures(manifest: Manifest, dataset: Dataset) -> tuple[Dataset, Booleans]:
    """Add dead detectors, feed outages and feed delays. Also return the dead [row, detector]."""
    random, interval_s = (
        np.random.default_rng(manifest.parameters.seed),
        dataset.parameters.interval_s,
    )
    is_dead, is_down = np.zeros((2, *dataset.target_values.shape), np.bool_)
    choose_columns = _build_column_chooser(random, _find_adjacent_columns(manifest, dataset))
    values = {quantity: array.copy() for quantity, array in dataset.values.items()}
    (kind_random,) = random.spawn(1)
    for rows, columns in _draw_episodes(
        random, is_dead, DEAD_DETECTORS, interval_s, choose_columns
    ):
        kind = FAILURE_KINDS[int(kind_random.integers(len(FAILURE_KINDS)))]
        indexes = np.arange(*rows.indices(dataset.row_count))
        if kind == "dropout":  # which equals a nightly closure, unless the detector has counted
            indexes = indexes[indexes * interval_s >= DROPOUT_START_S]
            phases_s = (indexes * interval_s + kind_random.integers(DAY_S)) % DAY_S
            indexes = indexes[phases_s < kind_random.integers(MIN_DROPOUT_S, MAX_DROPOUT_S)]
        cells = indexes[:, None], columns
        is_dead[cells] = True
        for quantity, array in dataset.values.items():
            if kind == "constant":
                values[quantity][cells] = _find_first_readings(array[rows, columns])
            else:
                values[quantity][cells] = np.nan if kind == "silent" else 0
    sites = _list_site_columns(manifest, dataset)
    for rows, columns in _draw_episodes(
        random, is_down, FEED_OUTAGES, interval_s, lambda: sites[random.integers(len(sites))]
    ):
        is_down[rows, columns] = True
    delays = random.integers(MAX_FEED_DELAY_S // interval_s + 1, size=len(sites)).tolist()
    delay_rows = {
        detector_id: delay
        for site, delay in zip(manifest.sites.values(), delays, strict=True)
        for detector_id in site.detectors
    }
    for quantity, array in dataset.values.items():
        values[quantity][is_down | np.isnan(array)] = np.nan
    masks = {quantity: is_dead | dataset.masked_cells.get(quantity, False) for quantity in values}
    return replace(dataset, values=values, delay_rows=delay_rows, masked_cells=masks), is_dead


def corrupt_readings(manifest: Manifest, dataset: Dataset, kinds: Sequence[str]) -> Dataset:
    """Replace readings by plausible wrong ones. A missing reading stays missing."""
    random, parameters = np.random.default_rng(manifest.parameters.seed), dataset.parameters
    values = {quantity: array.copy() for quantity, array in dataset.values.items()}
    adjacent_columns = _find_adjacent_columns(manifest, dataset)
    opposite_columns = _find_opposite_columns(random, manifest, dataset, adjacent_columns)
    is_wrong = np.zeros(dataset.target_values.shape, np.bool_)
    choose_columns = _build_column_chooser(random, adjacent_columns)
    for rows, columns in _draw_episodes(
        random, is_wrong, WRONG_READINGS, parameters.interval_s, choose_columns
    ):
        kind = kinds[int(random.integers(len(kinds)))]
        sources = columns
        if kind == "swap":
            pair = [columns[0], opposite_columns[columns[0]]]
            columns, sources = pair, pair[::-1]
        is_wrong[rows, columns] = True
        for quantity, array in dataset.values.items():
            readings = array[rows, sources]
            if kind == "stuck":
                readings = _find_first_readings(readings)
            elif kind == "zero":
                readings = np.zeros_like(readings)
            elif kind in _FACTORS and quantity == parameters.target:
                scaled = (readings.T * _FACTORS[kind](random, len(readings))).T
                readings = np.where(readings % 1 == 0, np.rint(scaled), scaled)  # counts stay whole
            values[quantity][rows, columns] = readings
    for quantity, array in dataset.values.items():
        values[quantity][np.isnan(array)] = np.nan
    return replace(dataset, values=values)


def _find_first_readings(readings: Floats) -> Floats:
    """[row, column] -> [column], which is NaN without any."""
    return np.asarray(readings[np.isfinite(readings).argmax(0), np.arange(readings.shape[1])])


def _draw_episodes(
    random: Random,
    is_covered: Booleans,
    rate: EpisodeRate,
    interval_s: int,
    choose_columns: Callable[[], list[int]],
) -> Iterator[tuple[slice, list[int]]]:
    """Yield rows and columns until the caller has marked `rate.share` of `is_covered`.

    An episode may begin before the first row, so that every row is equally likely to be covered.
    """
    row_count, max_rows = len(is_covered), -(-rate.max_duration_s // interval_s)
    while np.count_nonzero(is_covered) < rate.share * is_covered.size:
        duration_s = np.exp(random.uniform(*np.log([rate.min_duration_s, rate.max_duration_s])))
        start = int(random.integers(-max_rows, row_count))
        if (stop := start + max(round(duration_s / interval_s), 1)) > 0:
            yield slice(max(start, 0), stop), choose_columns()


def _build_column_chooser(
    random: Random, adjacent_columns: list[list[int]]
) -> Callable[[], list[int]]:
    def choose_columns() -> list[int]:
        column = int(random.integers(len(adjacent_columns)))
        is_shared = random.random() < ADJACENT_FAULT_PROBABILITY
        return [column, *adjacent_columns[column][:2]] if is_shared else [column]

    return choose_columns


def _list_site_columns(manifest: Manifest, dataset: Dataset) -> list[list[int]]:
    columns = {name: column for column, name in enumerate(dataset.detector_ids)}
    return [[columns[name] for name in site.detectors] for site in manifest.sites.values()]


def _find_adjacent_columns(manifest: Manifest, dataset: Dataset) -> list[list[int]]:
    """Return for each detector the linked ones of the same site, the nearest first."""
    columns = {name: column for column, name in enumerate(dataset.detector_ids)}
    owners = get_detector_owners(manifest)
    adjacent: list[dict[int, None]] = [{} for _ in columns]
    for link in sorted(manifest.links, key=lambda link: link.distance_m):
        start, end = link.from_detector, link.to_detector
        if start != end and owners[start] == owners[end]:
            adjacent[columns[start]][columns[end]] = adjacent[columns[end]][columns[start]] = None
    return [list(item) for item in adjacent]


def _find_opposite_columns(
    random: Random, manifest: Manifest, dataset: Dataset, adjacent_columns: list[list[int]]
) -> list[int]:
    """Return for each detector the stand-in for its road's other direction.

    A topology names no directions, so that is the site's nearest detector without a link to it,
    or a random such detector if there are no coordinates.
    """
    points = np.array(
        [manifest.coordinates.get(name) or random.random(2) for name in dataset.detector_ids]
    )
    opposite_columns = list(range(len(points)))
    for site_columns in _list_site_columns(manifest, dataset):
        for column in site_columns:
            if others := sorted({*site_columns} - {column, *adjacent_columns[column]}):
                distances = np.square(points[others] - points[column]).sum(axis=1)
                opposite_columns[column] = others[distances.argmin()]
    return opposite_columns
