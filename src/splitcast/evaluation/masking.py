"""Finds the recorded readings that the product masks, which are no labels of a backtest."""

from dataclasses import replace

import numpy as np
from msgspec import structs

from splitcast.evaluation.dataset import Dataset
from splitcast.history.screened_readings import ScreenedReadings
from splitcast.history.screening.causes import FIRST_SUSPECT
from splitcast.history.screening.closures import find_nearby_detectors
from splitcast.region.blocks import partition_blocks
from splitcast.region.manifest import Manifest
from splitcast.schema.arrays import Booleans
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, TimeGrid


def mark_masked_readings(manifest: Manifest, dataset: Dataset) -> Dataset:
    """Return `dataset` with its `masked_cells`, as each site finds them after the last reading."""
    masks = {name: np.zeros(array.shape, np.bool_) for name, array in dataset.values.items()}
    columns = {name: column for column, name in enumerate(dataset.detector_ids)}
    for site in manifest.sites.values():
        for detector_ids in partition_blocks(site.detectors, dataset.links):
            block_masks = _screen_block(dataset.select_detectors(detector_ids))
            for quantity, is_masked in block_masks.items():
                masks[quantity][:, [columns[name] for name in detector_ids]] = is_masked
    return replace(dataset, masked_cells=masks)


def _screen_block(dataset: Dataset) -> dict[Quantity, Booleans]:
    interval_s = dataset.parameters.interval_s
    rows = dataset.start // interval_s + np.arange(dataset.row_count)
    day_count = dataset.row_count * interval_s // DAY_S + 1
    parameters = structs.replace(dataset.parameters, history_days=day_count)
    nearby = find_nearby_detectors(dataset.detector_ids, dataset.links)
    readings = ScreenedReadings(parameters, TimeGrid(parameters), nearby)
    day_starts = np.flatnonzero(np.diff(rows * interval_s // DAY_S)) + 1
    for indexes in np.split(np.arange(len(rows)), day_starts):
        values = {name: array[indexes] for name, array in dataset.values.items()}
        readings.write_rows(rows[indexes], values, is_deferred=True)
    readings.update_means()
    span = range(rows[0], rows[-1] + 1)
    masks = dict.fromkeys(
        dataset.values, readings.read_causes(span.start, span.stop) >= FIRST_SUSPECT
    )
    if "speed" in readings.means:
        masks["speed"] = masks["speed"] | (dataset.values["speed"] == 0)
        if parameters.target != "speed":
            masks["speed"] |= readings.read_speed_causes(span)[0] >= FIRST_SUSPECT
    return masks
