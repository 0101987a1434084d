"""Reduces predictions to error totals per variant, slice and site."""

from dataclasses import dataclass
from functools import reduce
from operator import add

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.feeds import HIDDEN_S
from splitcast.evaluation.metrics import ErrorTotals, choose_block_rows, sum_errors
from splitcast.evaluation.site_runner import Predictions
from splitcast.history.time_grid import DAY_S
from splitcast.region.manifest import Manifest
from splitcast.region.membership import get_detector_owners

SLICES = ("all", "boundary", "sudden_change", "feed_late", "feed_outage", "not_repeated")
SUDDEN_CHANGE_FRACTION = 0.05


@dataclass(frozen=True)
class Scores:
    start: int  # the first scored origin
    end: int
    block_s: int
    totals: dict[str, dict[str, dict[str, ErrorTotals]]]  # by variant, site id and slice

    def sum_sites(self, variant: str, slice_name: str) -> ErrorTotals:
        sites = self.totals[variant]
        # The fixed order makes the rounding independent of the order in which sites finished.
        return reduce(add, (sites[site_id][slice_name] for site_id in sorted(sites)))


class LabelSet:
    """The labels of the scored span and their slices. Every variant is scored on all of them."""

    def __init__(self, manifest: Manifest, dataset: Dataset, scored_rows: range) -> None:
        self.block_rows = choose_block_rows(len(scored_rows), dataset.parameters.interval_s)
        self.site_columns: dict[str, slice] = {}
        start = 0
        for site_id, site in manifest.sites.items():
            self.site_columns[site_id] = slice(start, start := start + len(site.detectors))
        self._labels = dataset.compute_labels(scored_rows)
        self._is_known = np.isfinite(self._labels)
        if not self._is_known.any(axis=(0, 1)).all():
            raise InputError(f"the scored span has no {dataset.parameters.target} readings")
        self._is_boundary = np.isin(dataset.detector_ids, _find_boundary_detectors(manifest))
        self._is_repeated = _find_repeated_labels(dataset, scored_rows)
        self._is_sudden = np.zeros_like(self._is_known)

    def mark_sudden_changes(self, extrapolations: dict[str, NDArray[np.float32]]) -> None:
        """Select, per horizon, the labels furthest from the sites' `extrapolations`."""
        expected = np.concatenate([extrapolations[name] for name in self.site_columns], axis=1)
        distances = np.abs(self._labels - expected)
        thresholds = np.nanquantile(distances, 1 - SUDDEN_CHANGE_FRACTION, axis=(0, 1))
        self._is_sudden = distances > thresholds

    def score_site(self, site_id: str, predictions: Predictions) -> dict[str, ErrorTotals]:
        columns = self.site_columns[site_id]
        is_known = self._is_known[:, columns]
        errors = {
            condition: np.abs(predictions[:, index] - self._labels[:, columns])
            for index, condition in enumerate(HIDDEN_S)
        }
        masks = {
            "boundary": is_known & self._is_boundary[columns, None],
            "sudden_change": self._is_sudden[:, columns],
            "not_repeated": is_known & ~self._is_repeated[:, columns],
        }
        return {
            name: sum_errors(
                errors.get(name, errors["all"]), masks.get(name, is_known), self.block_rows
            )
            for name in SLICES
        }


def _find_repeated_labels(dataset: Dataset, scored_rows: range) -> NDArray[np.bool_]:
    """Mark the labels that, like those of the previous origin, equal the labels of a week earlier.

    Some publishers fill gaps with such copies. A model can learn that, which flatters its error.
    """
    week_rows = 7 * DAY_S // dataset.parameters.interval_s
    labels = dataset.compute_labels(
        range(max(scored_rows.start - week_rows - 1, 0), scored_rows.stop)
    )
    is_equal = labels[week_rows:] == labels[:-week_rows]
    is_repeated = np.zeros(labels.shape, np.bool_)
    is_repeated[week_rows + 1 :] = is_equal[1:] & is_equal[:-1]
    return is_repeated[-len(scored_rows) :]


def _find_boundary_detectors(manifest: Manifest) -> list[str]:
    owners = get_detector_owners(manifest)
    return [
        name
        for link in manifest.links
        if owners[link.from_detector] != owners[link.to_detector]
        for name in (link.from_detector, link.to_detector)
    ]
