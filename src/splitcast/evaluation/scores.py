"""Reduces predictions to error totals per variant, slice and site."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import reduce
from operator import add

import numpy as np

from splitcast.errors import InputError
from splitcast.evaluation.baselines import Baselines
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.congestion import TrafficStates, count_onsets, find_traffic_states
from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.feeds import HIDDEN_S
from splitcast.evaluation.forecasts import Forecasts
from splitcast.evaluation.metrics import ErrorTotals, choose_block_rows, sum_errors
from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.model.network import INTERVAL_TAIL
from splitcast.region.manifest import Manifest
from splitcast.region.membership import get_detector_owners
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.time_grid import DAY_S

GENERAL_SLICES = ("all", "boundary", "sudden_change", "feed_late", "feed_outage", "not_repeated")
CONGESTION_SLICES = ("congested", "neighbor_queue")  # empty without speeds
SLICES = GENERAL_SLICES + CONGESTION_SLICES
DEAD_SLICE, WORKING_SLICE = "dead", "working"  # only in a case with dead detectors
SUDDEN_CHANGE_FRACTION = 0.05
MEAN_VARIANT = "local_mean"  # scored whenever both of MEAN_MEMBERS are
MEAN_MEMBERS = ("local", "trees")
ONSET_KEY = "onset"
SPEED_KEYS = {name: f"speed_{name}" for name in ("all", "feed_outage", *CONGESTION_SLICES)}
COVERAGE_KEYS = {name: f"coverage_{name}" for name in (*HIDDEN_S, "congested", DEAD_SLICE)}
INTERVAL_SCORE_KEYS = {name: f"interval_score_{name}" for name in COVERAGE_KEYS}


@dataclass(frozen=True)
class Scores:
    start: int  # the first scored origin
    end: int
    block_s: int
    slice_names: tuple[str, ...]
    # By variant, site id and key: a slice, or one of the keys above. The "error" of a coverage is
    # 1 for a label inside the interval, and ONSET_KEY has the totals of `count_onsets`.
    totals: dict[str, dict[str, dict[str, ErrorTotals]]]
    # By detector id, the recorded readings of the scored span that are masked, and so no labels.
    masked_counts: dict[str, int] = field(default_factory=dict)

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
            slice_names=SLICES
            if backtest.dead_cells is None
            else (*SLICES, DEAD_SLICE, WORKING_SLICE),
            totals={name: {} for name in [*variants, *[MEAN_VARIANT] * self._scores_mean]},
            masked_counts={
                name: count for item in backtests for name, count in _count_masked_readings(item)
            },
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

    They come from the unmasked readings. Origins before the site's first reading have none.
    """

    def __init__(
        self,
        dataset: Dataset,
        scored_rows: range,
        boundary_ids: list[str],
        states: TrafficStates,
        omits_repeated: bool,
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
            "congested": states.is_congested[..., None],
            "neighbor_queue": states.has_neighbor_queue[..., None],
        }
        self._states = states
        baselines = Baselines(dataset, dataset.parameters.target, scored_rows)
        distances = np.abs(self._labels - baselines.predict_extrapolation())
        self.extrapolation_errors = np.where(has_joined, distances, np.nan)

    def score_forecasts(self, forecasts: Forecasts) -> dict[str, ErrorTotals]:
        """A withheld (NaN) forecast counts as 0, so that no variant escapes a hard label."""
        labels, speeds = self._labels[:, None], self._speeds
        errors = np.abs(np.nan_to_num(forecasts.values) - labels)
        totals = self._sum_slices(
            errors, self.is_known, {name: name for name in (*SLICES, *self.masks)}
        )
        if forecasts.lower is not None and forecasts.upper is not None:
            lower, upper = forecasts.lower, forecasts.upper
            is_covered = ((lower <= labels) & (labels <= upper)).astype(np.float32)
            totals |= self._sum_slices(is_covered, self.is_known, COVERAGE_KEYS)
            lower, upper = np.nan_to_num([lower, upper])
            misses = np.abs(labels - labels.clip(lower, upper))
            scores = upper - lower + misses / INTERVAL_TAIL
            totals |= self._sum_slices(scores, self.is_known, INTERVAL_SCORE_KEYS)
        if speeds is None:
            return totals
        has_speed = np.isfinite(speeds) & self._is_eligible
        if forecasts.speed is not None:
            errors = np.abs(np.nan_to_num(forecasts.speed) - speeds[:, None])
            totals |= self._sum_slices(errors, has_speed, SPEED_KEYS)
        if forecasts.congestion is not None:
            is_onset = speeds < CONGESTED_RATIO * self._states.free_flow_speeds[:, None]
            is_scored = has_speed & self._states.is_flowing[..., None]
            totals[ONSET_KEY] = count_onsets(forecasts.congestion[:, 0], is_onset, is_scored)
        return totals

    def _sum_slices(
        self, errors: Floats, is_known: Booleans, keys: dict[str, str]
    ) -> dict[str, ErrorTotals]:
        """`errors` is [origin, condition, detector, horizon], and `keys` is by slice."""
        by_condition = dict(zip(HIDDEN_S, errors.swapaxes(0, 1), strict=True))
        return {
            key: sum_errors(
                by_condition.get(name, by_condition["all"]),
                is_known & self.masks.get(name, True),
                self._block_rows,
            )
            for name, key in keys.items()
            if name != DEAD_SLICE or name in self.masks
        }


def build_labels(backtest: Backtest, omits_repeated: bool = False) -> dict[str, SiteLabels]:
    """Return the scored sites' labels. The threshold of a sudden change is common to them."""
    backtest = replace(
        backtest, dataset=(backtest.true_dataset or backtest.dataset).remove_masked_readings()
    )
    boundary_ids = _find_boundary_detectors(backtest.manifest)
    scored_rows = backtest.schedule.scored_rows
    region = backtest.select_sites(*backtest.manifest.sites)
    states = find_traffic_states(backtest.manifest, region, scored_rows)
    columns = {name: column for column, name in enumerate(region.detector_ids)}
    labels = {}
    for site_id in backtest.list_scored_sites():
        dataset = backtest.select_sites(site_id)
        site_states = states.select_detectors([columns[name] for name in dataset.detector_ids])
        labels[site_id] = SiteLabels(
            dataset, scored_rows, boundary_ids, site_states, omits_repeated
        )
        if backtest.dead_cells is not None:  # in the last interval before the origin
            indices = list(map(backtest.dataset.detector_ids.index, dataset.detector_ids))
            is_dead = backtest.dead_cells[np.ix_(np.array(scored_rows) - 1, indices)]
            labels[site_id].masks[DEAD_SLICE] = is_dead[..., None]
            labels[site_id].masks[WORKING_SLICE] = ~is_dead[..., None]
    errors = np.concatenate([site.extrapolation_errors for site in labels.values()], axis=1)
    thresholds = [
        np.quantile(known, 1 - SUDDEN_CHANGE_FRACTION) if len(known) else np.inf
        for known in (horizon[np.isfinite(horizon)] for horizon in errors.T)
    ]
    for site in labels.values():
        site.masks["sudden_change"] = site.extrapolation_errors > thresholds
    return labels


def _count_masked_readings(backtest: Backtest) -> list[tuple[str, int]]:
    """Return the scored detectors that have masked readings of the target, with their number."""
    backtest = replace(backtest, dataset=backtest.true_dataset or backtest.dataset)
    rows = backtest.schedule.scored_rows
    dataset = backtest.select_sites(*backtest.list_scored_sites()).select_rows(
        rows.start, rows.stop
    )
    is_masked = dataset.masked_cells.get(dataset.parameters.target, False)
    counts = (np.isfinite(dataset.target_values) & is_masked).sum(axis=0).tolist()
    return [item for item in zip(dataset.detector_ids, counts, strict=True) if item[1]]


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
