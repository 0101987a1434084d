"""The two-site regions in which leakage is measured: a site as it is, and degraded copies."""

from collections import Counter
from dataclasses import dataclass

import numpy as np

from splitcast.errors import InputError
from splitcast.evaluation.dataset import Dataset, restrict_manifest
from splitcast.region.manifest import Manifest
from splitcast.region.membership import get_detector_owners
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.time_grid import DAY_S, HOUR_S

DEAD_SHARE = 0.35
SHORT_SPAN_S = 6 * HOUR_S  # so that the known days show the attacker each subset of a group


@dataclass(frozen=True)
class LeakageCase:
    """A site's first `intact_count` detectors are unchanged; the faults apply to the others."""

    detector_count: int | None = None  # None keeps every detector
    intact_count: int = 1
    missing_fraction: float = 0.0
    is_stuck: bool = False
    mean_count: float | None = None  # thins every detector's counts to this mean
    # These change the reporting members of a group over time.
    dead_span_s: int = 0  # the duration of each failure of a detector
    late_fraction: float = 0.0  # of the readings, which arrive one interval after the live message
    has_backfills: bool = False  # the readings of each dead span arrive after it

    @property
    def has_changing_members(self) -> bool:
        return bool(self.dead_span_s or self.late_fraction)

    def draw_delays(self, dataset: Dataset) -> Floats | None:
        """Return [row, detector]: the intervals by which a reading is late, or None if none is."""
        if self.has_backfills:
            return np.where(_draw_dead_spans(dataset, self.dead_span_s), np.inf, 0)
        generator = np.random.default_rng(dataset.parameters.seed)
        is_late = generator.random(dataset.target_values.shape) < self.late_fraction
        return is_late.astype(np.float64) if self.late_fraction else None


CASES = {
    "whole site": LeakageCase(),
    "3 detectors": LeakageCase(3),
    "2 detectors": LeakageCase(2),
    "1 detector": LeakageCase(1),
    "all but 5 dead": LeakageCase(intact_count=5, missing_fraction=1.0),
    "all but 1 dead": LeakageCase(missing_fraction=1.0),
    "2 of 3 stuck": LeakageCase(3, is_stuck=True),
    "2 of 3 sporadic": LeakageCase(3, missing_fraction=0.8),
    "3 low counts": LeakageCase(3, mean_count=3.0),
    "12 low counts": LeakageCase(12, mean_count=3.0),
    "all low counts": LeakageCase(mean_count=3.0),
    "6 moderate counts": LeakageCase(6, mean_count=10.0),
    "12 moderate counts": LeakageCase(12, mean_count=6.0),
    "35% dead in turns": LeakageCase(dead_span_s=SHORT_SPAN_S),
    "35% dead for days": LeakageCase(dead_span_s=4 * DAY_S),
    "35% dead by the hour": LeakageCase(dead_span_s=HOUR_S),
    "10% late": LeakageCase(late_fraction=0.1),
    "35% backfilled": LeakageCase(dead_span_s=SHORT_SPAN_S, has_backfills=True),
}


def choose_edge(manifest: Manifest, site_id: str | None) -> tuple[str, str]:
    """Return (observed site, observer): the neighbors that are joined by the most road links."""
    if site_id is not None and site_id not in manifest.sites:
        raise InputError(f"site {site_id!r} is not in the topology")
    edges = [
        (name, neighbor_id)
        for name, site in manifest.sites.items()
        for neighbor_id in site.neighbors
        if site_id in (None, name)
    ]
    if not edges:
        raise InputError(f"{site_id or 'the topology'} has no neighbors, so nothing is transmitted")
    owners = get_detector_owners(manifest)
    counts = Counter((owners[x.from_detector], owners[x.to_detector]) for x in manifest.links)
    return max(edges, key=lambda edge: counts[edge] + counts[edge[::-1]])


def build_case(
    manifest: Manifest, dataset: Dataset, site_id: str, observer_id: str, case: LeakageCase
) -> tuple[Manifest, Dataset]:
    """Keep the detectors that are linked to the observer first, since it learns most of those."""
    observer_detectors = manifest.sites[observer_id].detectors
    ends = [{link.from_detector, link.to_detector} for link in manifest.links]
    linked = {name for pair in ends if not pair.isdisjoint(observer_detectors) for name in pair}
    ordered = sorted(manifest.sites[site_id].detectors, key=lambda name: name not in linked)
    detectors = tuple(ordered[: case.detector_count])
    dataset = dataset.select_detectors(detectors + observer_detectors)  # a copy

    generator = np.random.default_rng(manifest.parameters.seed)
    faulty = slice(case.intact_count, len(detectors))
    is_missing = generator.random(dataset.target_values[:, faulty].shape) < case.missing_fraction
    if case.dead_span_s and not case.has_backfills:
        is_missing |= _draw_dead_spans(dataset, case.dead_span_s)[:, faulty]
    for values in dataset.values.values():
        values[:, faulty][is_missing] = np.nan
        if case.is_stuck:
            values[:, faulty] = np.median(np.nan_to_num(values[:, faulty]), axis=0)
    if case.mean_count:
        counts = dataset.target_values[:, : len(detectors)]
        is_known = np.isfinite(counts)
        probability = case.mean_count / max(np.nan_to_num(counts).mean(), case.mean_count)
        counts[is_known] = generator.binomial(counts[is_known].astype(int), probability)

    return restrict_manifest(
        manifest, {site_id: detectors, observer_id: observer_detectors}
    ), dataset


def _draw_dead_spans(dataset: Dataset, span_s: int) -> Booleans:
    """Return [row, detector]: each detector is dead in DEAD_SHARE of its spans of span_s."""
    generator = np.random.default_rng(dataset.parameters.seed)
    row_count, detector_count = dataset.target_values.shape
    span_rows = span_s // dataset.parameters.interval_s
    spans = np.arange(row_count)[:, None] + generator.integers(span_rows, size=detector_count)
    is_dead = generator.random((row_count // span_rows + 2, detector_count)) < DEAD_SHARE
    return np.take_along_axis(is_dead, spans // span_rows, axis=0)
