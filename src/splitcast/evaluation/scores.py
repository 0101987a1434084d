"""Reduces predictions to error totals per variant, slice and site."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from functools import reduce
from operator import add

import numpy as np

from splitcast.errors import InputError
from splitcast.evaluation.baselines import Baselines
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.feeds import HIDDEN_S
from splitcast.evaluation.forecasts import Forecasts
from splitcast.evaluation.metrics import ErrorTotals, choose_block_rows, sum_errors
from splitcast.history.arrays import Booleans, Floats
from splitcast.history.time_grid import DAY_S
from splitcast.region.manifest import Manifest
from splitcast.region.membership import get_detector_owners

SLICES = ("all", "boundary", "sudden_change", "feed_late", "feed_outage", "not_repeated")
SUDDEN_CHANGE_FRACTION = 0.05
MEAN_VARIANT = "local_mean"  # scored whenever both of MEAN_MEMBERS are
MEAN_MEMBERS = ("local", "trees")
SPEED_KEY = "speed"
COVERAGE_KEYS = {name: f"coverage_{name}" for name in HIDDEN_S}


@dataclass(frozen=True)
class Scores:
    start: int  # the first scored origin
    end: int
    block_s: int
    # By variant, site id and key: a slice, SPEED_KEY, or one of COVERAGE_KEYS, whose "error" is
    # 1 for a label inside the interval.
    totals: dict[str, dict[str, dict[str, ErrorTotals]]]

    def has_key(self, variant: str, key: str) -> bool:
        return any(key in site for site in self.totals[variant].values())

    def sum_sites(self, variant: str, key: str) -> ErrorTotals:
        # The fixed order makes the rounding independent of the order in which sites finished.
        sites = [site for _, site in sorted(self.totals[variant].items())]
        return reduce(add, (site[key] for site in sites if key in site))


class Scorer:
    """Scores the forecasts of the backtests of one case, in any order."""

    def __init__(
        self, backtests: Sequence[Backtest], variants: Sequence[str], omits_repeated: bool = False
    ) -> None:
        """`omits_repeated` removes the copies of the previous week from every slice."""
        self._labels: dict[str, SiteLabels] = {}
        for backtest in backtests:
            self._labels |= build_labels(backtest, omits_repeated)
        if not np.any([item.is_known.any(axis=(0, 1)) for item in self._labels.values()], 0).all():
            raise InputError(
                f"the scored span has no {backtest.dataset.parameters.target} readings"
            )
        self._scores_mean = set(MEAN_MEMBERS) <= set(variants)
        self._mean_members: dict[str, dict[str, Floats]] = defaultdict(dict)
        dataset, rows = backtest.dataset, backtest.schedule.scored_rows
        interval_s = dataset.parameters.interval_s
        self.scores = Scores(
            start=dataset.get_time(rows.start),
            end=dataset.get_time(rows.stop),
            block_s=choose_block_rows(len(rows), interval_s) * interval_s,
            totals={name: {} for name in [*variants, *[MEAN_VARIANT] * self._scores_mean]},
        )

    def add_forecasts(self, variant: str, site_id: str, forecasts: Forecasts) -> None:
        self.scores.totals[variant][site_id] = self._labels[site_id].score_forecasts(forecasts)
        if self._scores_mean and variant in MEAN_MEMBERS:
            self._mean_members[site_id][variant] = forecasts.values
            if len(self._mean_members[site_id]) == len(MEAN_MEMBERS):
                values = np.mean(list(self._mean_members.pop(site_id).values()), axis=0)
                self.add_forecasts(MEAN_VARIANT, site_id, Forecasts(values))


class SiteLabels:
    """One site's labels [origin, detector, horizon], on all of which every variant is scored.

    They come from the unscreened readings. Origins before the site's first reading have none.
    """

    def __init__(
        self, dataset: Dataset, scored_rows: range, boundary_ids: list[str], omits_repeated: bool
    ) -> None:
        self._block_rows = choose_block_rows(len(scored_rows), dataset.parameters.interval_s)
        self._labels = dataset.compute_labels(scored_rows)
        self._speeds = (
            dataset.compute_labels(scored_rows, "speed") if "speed" in dataset.values else None
        )
        is_repeated = _find_repeated_labels(dataset, scored_rows)
        has_joined = np.array(scored_rows)[:, None, None] > dataset.find_first_reading_row()
        self._is_eligible = has_joined & ~(is_repeated & omits_repeated)
        self.is_known = np.isfinite(self._labels) & self._is_eligible
        self.masks = {
            "boundary": np.isin(dataset.detector_ids, boundary_ids)[:, None],
            "not_repeated": ~is_repeated,
        }
        baselines = Baselines(dataset, dataset.parameters.target, scored_rows)
        distances = np.abs(self._labels - baselines.predict_extrapolation())
        self.extrapolation_errors = np.where(has_joined, distances, np.nan)

    def score_forecasts(self, forecasts: Forecasts) -> dict[str, ErrorTotals]:
        """A withheld (NaN) forecast counts as 0, so that no variant escapes a hard label."""
        labels, totals = self._labels, {}
        values = np.nan_to_num(forecasts.values).swapaxes(0, 1)
        errors = dict(zip(HIDDEN_S, np.abs(values - labels), strict=True))
        for name in SLICES:
            is_scored = self.is_known & self.masks.get(name, True)
            totals[name] = sum_errors(errors.get(name, errors["all"]), is_scored, self._block_rows)
        if forecasts.lower is not None and forecasts.upper is not None:
            for index, key in enumerate(COVERAGE_KEYS.values()):
                lower, upper = forecasts.lower[:, index], forecasts.upper[:, index]
                is_covered = ((lower <= labels) & (labels <= upper)).astype(np.float32)
                totals[key] = sum_errors(is_covered, self.is_known, self._block_rows)
        if forecasts.speed is not None and self._speeds is not None:
            speed_errors = np.abs(np.nan_to_num(forecasts.speed[:, 0]) - self._speeds)
            is_scored = np.isfinite(speed_errors) & self._is_eligible
            totals[SPEED_KEY] = sum_errors(speed_errors, is_scored, self._block_rows)
        return totals


def build_labels(backtest: Backtest, omits_repeated: bool = False) -> dict[str, SiteLabels]:
    """Return the scored sites' labels. The threshold of a sudden change is common to them."""
    boundary_ids = _find_boundary_detectors(backtest.manifest)
    scored_rows = backtest.schedule.scored_rows
    labels = {
        name: SiteLabels(backtest.select_sites(name), scored_rows, boundary_ids, omits_repeated)
        for name in backtest.list_scored_sites()
    }
    errors = np.concatenate([site.extrapolation_errors for site in labels.values()], axis=1)
    thresholds = [
        np.quantile(known, 1 - SUDDEN_CHANGE_FRACTION) if len(known) else np.inf
        for known in (horizon[np.isfinite(horizon)] for horizon in errors.T)
    ]
    for site in labels.values():
        site.masks["sudden_change"] = site.extrapolation_errors > thresholds
    return labels


def _find_repeated_labels(dataset: Dataset, scored_rows: range) -> Booleans:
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
