"""Recorded readings on a regular time grid, and the labels that forecasts are scored against."""

import math
from dataclasses import dataclass, field, replace
from itertools import compress

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.region.manifest import Link, Manifest, SiteEntry
from splitcast.schema.quantities import HORIZONS_MIN, Quantity
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.time_grid import DAY_S, HOUR_S

LABEL_WINDOW_S = 300
MIN_DURATION_S = 6 * HOUR_S  # the last 20% must be longer than the longest horizon
MAX_INTERVALS_PER_ROW = 10


@dataclass(frozen=True)
class Dataset:
    """Row `r` covers the interval that starts at `get_time(r)`."""

    parameters: RegionParameters
    start: int
    detector_ids: tuple[str, ...]
    values: dict[Quantity, NDArray[np.float32]]  # each [row, detector]; NaN is missing
    links: tuple[Link, ...] = ()
    delay_rows: dict[str, int] = field(default_factory=dict)  # by which a detector's feed is late
    # Like `values`: the readings that are known to be wrong. Only the product gets them.
    masked_cells: dict[Quantity, NDArray[np.bool_]] = field(default_factory=dict)

    @property
    def target_values(self) -> NDArray[np.float32]:
        return self.values[self.parameters.target]

    @property
    def row_count(self) -> int:
        return len(self.target_values)

    @property
    def label_row_count(self) -> int:
        return max(1, LABEL_WINDOW_S // self.parameters.interval_s)

    def get_time(self, row: int) -> int:
        return self.start + row * self.parameters.interval_s

    def get_block(self, start_row: int, end_row: int) -> ReadingBlock:
        timestamps = self.start + np.arange(start_row, end_row) * self.parameters.interval_s
        values = {name: array[start_row:end_row] for name, array in self.values.items()}
        return ReadingBlock(timestamps, self.detector_ids, values)

    def select_rows(self, start_row: int, end_row: int) -> "Dataset":
        values = self.get_block(start_row, end_row).values
        masks = {name: array[start_row:end_row] for name, array in self.masked_cells.items()}
        return replace(self, start=self.get_time(start_row), values=values, masked_cells=masks)

    def select_detectors(self, detector_ids: tuple[str, ...]) -> "Dataset":
        indices = {detector_id: index for index, detector_id in enumerate(self.detector_ids)}
        columns = [indices[detector_id] for detector_id in detector_ids]
        values = {name: array.take(columns, axis=1) for name, array in self.values.items()}
        masks = {name: array.take(columns, axis=1) for name, array in self.masked_cells.items()}
        return replace(self, detector_ids=detector_ids, values=values, masked_cells=masks)

    def remove_masked_readings(self) -> "Dataset":
        """Return the readings for the labels and the controls."""
        values = self.values | {
            name: np.where(is_masked, np.float32(np.nan), self.values[name])
            for name, is_masked in self.masked_cells.items()
        }
        return replace(self, values=values, masked_cells={})

    def group_columns_by_delay(self) -> dict[int, list[int]]:
        groups: dict[int, list[int]] = {}
        for column, detector_id in enumerate(self.detector_ids):
            groups.setdefault(self.delay_rows.get(detector_id, 0), []).append(column)
        return groups

    def find_first_reading_row(self) -> int:
        """Return `row_count` if there is no reading of the target."""
        return int(np.append(np.isfinite(self.target_values).any(axis=1), True).argmax())

    def get_label_leads(self) -> list[int]:
        """Return per horizon the number of rows from the origin to the end of its label."""
        interval_s = self.parameters.interval_s
        round_rows = math.floor if interval_s < LABEL_WINDOW_S else math.ceil
        return [round_rows(60 * horizon_min / interval_s) for horizon_min in HORIZONS_MIN]

    def compute_labels(
        self, origin_rows: range, quantity: Quantity | None = None
    ) -> NDArray[np.float32]:
        """Return [origin, detector, horizon] labels, using no row at or after `origin_rows.stop`.

        This shares no code with the model's training labels, so that an error there lowers the
        measured accuracy instead of hiding in it.
        """
        width = self.label_row_count
        values = self.values[quantity or self.parameters.target]
        values = values[origin_rows.start : origin_rows.stop]
        windows = sliding_window_view(values, width, axis=0)
        with np.errstate(invalid="ignore"):
            window_means = np.nansum(windows, axis=-1) / np.isfinite(windows).sum(axis=-1)
        labels = np.full((*values.shape, len(HORIZONS_MIN)), np.nan, np.float32)
        for index, lead in enumerate(self.get_label_leads()):
            known = window_means[lead - width :]
            labels[: len(known), :, index] = known
        return labels


def build_dataset(manifest: Manifest, block: ReadingBlock) -> Dataset:
    """Arrange `block` by the manifest's detectors. Detectors without readings are all NaN."""
    parameters = manifest.parameters
    if parameters.target not in block.values or np.isnan(block.values[parameters.target]).all():
        present = [name for name, array in block.values.items() if not np.isnan(array).all()]
        raise InputError(
            f"the readings have no {parameters.target} values; set --target to one of {present}"
        )
    detector_ids = tuple(name for site in manifest.sites.values() for name in site.detectors)
    _, columns, block_columns = np.intersect1d(
        detector_ids, block.detector_ids, return_indices=True
    )
    if not len(columns):
        raise InputError(
            f"no detector of the topology (such as {detector_ids[0]!r}) is in the readings "
            f"(which have {block.detector_ids[0]!r})"
        )
    intervals = block.timestamps // parameters.interval_s
    rows = intervals - intervals[0]
    row_count = int(rows[-1]) + 1
    _check_duration(row_count, len(rows), parameters.interval_s)
    values = {}
    for name, array in block.values.items():
        values[name] = np.full((row_count, len(detector_ids)), np.nan, np.float32)
        values[name][np.ix_(rows, columns)] = array[:, block_columns]
    start = int(intervals[0]) * parameters.interval_s
    return Dataset(parameters, start, detector_ids, values, manifest.links)


def check_site_readings(manifest: Manifest, dataset: Dataset, span_name: str) -> None:
    """Raise InputError if a site has no value of the target in `dataset`.

    Its neighbors would train and be scored against embeddings that describe nothing.
    """
    reading_counts = np.isfinite(dataset.target_values).sum(axis=0)
    present_ids = set(compress(dataset.detector_ids, reading_counts))
    if names := [
        key for key, site in manifest.sites.items() if present_ids.isdisjoint(site.detectors)
    ]:
        raise InputError(
            f"these sites have no {dataset.parameters.target} readings {span_name}: "
            f"{', '.join(names)}; add their readings, or remove them from the topology"
        )


def restrict_manifest(manifest: Manifest, site_detectors: dict[str, tuple[str, ...]]) -> Manifest:
    """Return the region that consists of the given sites and detectors only."""
    sites = {
        site_id: SiteEntry(
            detectors=detectors,
            neighbors=tuple(
                key for key in manifest.sites[site_id].neighbors if key in site_detectors
            ),
        )
        for site_id, detectors in site_detectors.items()
    }
    kept = {name for detectors in site_detectors.values() for name in detectors}
    links = tuple(link for link in manifest.links if {link.from_detector, link.to_detector} <= kept)
    coordinates = {name: point for name, point in manifest.coordinates.items() if name in kept}
    return Manifest(
        parameters=manifest.parameters, sites=sites, links=links, coordinates=coordinates
    )


def _check_duration(interval_count: int, timestamp_count: int, interval_s: int) -> None:
    duration_s = interval_count * interval_s
    if duration_s < MIN_DURATION_S:
        raise InputError(
            f"the readings cover {duration_s / HOUR_S:.1f} hours; "
            f"a backtest needs at least {MIN_DURATION_S // HOUR_S}"
        )
    if interval_count > MAX_INTERVALS_PER_ROW * timestamp_count:
        raise InputError(
            f"the readings span {duration_s / DAY_S:.0f} days, but only {timestamp_count} of "
            f"{interval_count} intervals have data; check the first and last timestamps"
        )
