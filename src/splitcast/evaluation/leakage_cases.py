"""The two-site regions in which leakage is measured: a site as it is, and degraded copies."""

from collections import Counter
from dataclasses import dataclass

import numpy as np

from splitcast.errors import InputError
from splitcast.evaluation.dataset import Dataset, restrict_manifest
from splitcast.region.manifest import Manifest
from splitcast.region.membership import get_detector_owners


@dataclass(frozen=True)
class LeakageCase:
    """A site's first `intact_count` detectors are unchanged; the faults apply to the others."""

    detector_count: int | None = None  # None keeps every detector
    intact_count: int = 1
    missing_fraction: float = 0.0
    is_stuck: bool = False
    mean_count: float | None = None  # thins every detector's counts to this mean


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
