"""What a backtest runs on: a region as it is, with new or small members, or with faulty inputs."""

import math
from dataclasses import dataclass, field, replace

import numpy as np
from msgspec import structs

from splitcast.errors import InputError
from splitcast.evaluation.dataset import Dataset, check_site_readings, restrict_manifest
from splitcast.evaluation.input_faults import (
    KNOWN_KINDS,
    UNSEEN_KINDS,
    add_failures,
    corrupt_readings,
)
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.model.config import ModelConfig
from splitcast.region.manifest import Manifest, SiteEntry
from splitcast.region.membership import get_detector_owners
from splitcast.schema.arrays import Booleans
from splitcast.schema.time_grid import DAY_S, HOUR_S

CASES = {
    "mature": "every site as it is",
    "new": "each site in turn has 1 hour of history; its next 2 days are scored",
    "week": "each site in turn has 7 days of history; its next 2 days are scored",
    "small": "3 detectors of each site become a site; its last 7 days are scored",
    "faulty": "35% of the detectors are silent, 0 or constant; feeds are late, and 5% down",
    "corrupt": "10% of the readings are halved, doubled, stuck, zero or swapped",
    "distorted": "10% of the readings are scaled by 2/3 or 1.6, noisy or drifting",
}
FAULT_KINDS = {"corrupt": KNOWN_KINDS, "distorted": UNSEEN_KINDS}
MEMBER_HISTORY_S = {"new": HOUR_S, "week": 7 * DAY_S}
# Days of (history, scored origins), which end with the scored span
CASE_DAYS = {"new": (8, 2), "week": (8, 2), "small": (28, 7)}
SHORT_HISTORY_UPDATE_FRACTION = 0.25  # the model's update budget for 8 days is about that much
MAX_MEMBER_COUNT = 8
SMALL_DETECTOR_COUNT = 3


@dataclass(frozen=True)
class Backtest:
    manifest: Manifest
    dataset: Dataset
    schedule: BacktestSchedule
    model: ModelConfig = field(default_factory=ModelConfig)
    member_ids: tuple[str, ...] = ()  # the scored sites; empty for all
    true_dataset: Dataset | None = None  # the source of the labels, if `dataset` has faults
    dead_cells: Booleans | None = None  # [row, detector] of `dataset`

    def list_scored_sites(self) -> tuple[str, ...]:
        return self.member_ids or tuple(self.manifest.sites)

    def select_sites(self, *site_ids: str) -> Dataset:
        sites = self.manifest.sites
        return self.dataset.select_detectors(sum((sites[name].detectors for name in site_ids), ()))


def split_case(backtest: Backtest, case: str) -> list[Backtest]:
    """Return the backtests of `case`. No two of them score the same site."""
    dataset, end_row = backtest.dataset, backtest.schedule.scored_rows.stop
    if case not in CASE_DAYS:
        span_name = "up to the end of the scored span"
        check_site_readings(backtest.manifest, dataset.select_rows(0, end_row), span_name)
        return [_add_input_faults(backtest, case)]
    day_rows = DAY_S // dataset.parameters.interval_s
    history_rows, scored_count = (count * day_rows for count in CASE_DAYS[case])
    if end_row < history_rows + scored_count:
        raise InputError(
            f"case {case!r} needs {sum(CASE_DAYS[case])} days of readings up to the end of the "
            f"scored span; there are {end_row // day_rows}"
        )
    scored_rows = range(history_rows, history_rows + scored_count)
    window = replace(
        backtest,
        dataset=dataset.select_rows(end_row - scored_rows.stop, end_row),
        schedule=replace(
            backtest.schedule, training_row_count=history_rows, scored_rows=scored_rows
        ),
    )
    span_name = f"in the {sum(CASE_DAYS[case])} days that case {case!r} uses"
    check_site_readings(window.manifest, window.dataset, span_name)
    site_ids = list(backtest.manifest.sites)
    member_ids = site_ids[:: -(-len(site_ids) // MAX_MEMBER_COUNT)]
    if case == "small":
        return [_split_off_small_sites(window, member_ids)]
    return [_shorten_history(window, name, MEMBER_HISTORY_S[case]) for name in member_ids]


def _add_input_faults(backtest: Backtest, case: str) -> Backtest:
    manifest, dataset = backtest.manifest, backtest.dataset
    if case == "faulty":
        inputs, dead_cells = add_failures(manifest, dataset)
        return replace(backtest, dataset=inputs, true_dataset=dataset, dead_cells=dead_cells)
    if case in FAULT_KINDS:
        inputs = corrupt_readings(manifest, dataset, FAULT_KINDS[case])
        return replace(backtest, dataset=inputs, true_dataset=dataset)
    return backtest


def _shorten_history(window: Backtest, member_id: str, history_s: int) -> Backtest:
    """Keep `member_id` and its neighbors. It joins after their initial updates, if it is new."""
    sites, schedule = window.manifest.sites, window.schedule
    detectors = {name: sites[name].detectors for name in (member_id, *sites[member_id].neighbors)}
    dataset = window.select_sites(*detectors)  # a copy
    first_row = schedule.scored_rows.start - history_s // dataset.parameters.interval_s
    for values in dataset.values.values():
        values[:first_row, : len(detectors[member_id])] = np.nan
    schedule = replace(
        schedule,
        training_row_count=first_row if history_s < DAY_S else schedule.training_row_count,
        initial_updates=math.ceil(SHORT_HISTORY_UPDATE_FRACTION * schedule.initial_updates),
    )
    manifest = restrict_manifest(window.manifest, detectors)
    return Backtest(manifest, dataset, schedule, window.model, (member_id,))


def _split_off_small_sites(window: Backtest, parent_ids: list[str]) -> Backtest:
    """A small site neighbors its former owner and the sites that its roads link to."""
    manifest = window.manifest
    owners = get_detector_owners(manifest)
    detectors = {name: site.detectors for name, site in manifest.sites.items()}
    neighbors = {name: list(site.neighbors) for name, site in manifest.sites.items()}
    member_ids = []
    for parent_id in parent_ids:
        if len(detectors[parent_id]) <= SMALL_DETECTOR_COUNT:
            continue
        member_ids.append(member_id := f"{parent_id}-small")
        detectors[member_id] = stretch = _choose_stretch(manifest, parent_id)
        detectors[parent_id] = tuple(name for name in detectors[parent_id] if name not in stretch)
        ends = [(link.from_detector, link.to_detector) for link in manifest.links]
        linked = {owners[name] for pair in ends if set(pair) & set(stretch) for name in pair}
        neighbors[member_id] = sorted({parent_id, *linked})
        for name in neighbors[member_id]:
            neighbors[name].append(member_id)
    if not member_ids:
        raise InputError(f"case 'small' needs a site of over {SMALL_DETECTOR_COUNT} detectors")
    sites = {
        name: SiteEntry(detectors=detectors[name], neighbors=tuple(sorted(neighbors[name])))
        for name in detectors
    }
    return replace(
        window, manifest=structs.replace(manifest, sites=sites), member_ids=tuple(member_ids)
    )


def _choose_stretch(manifest: Manifest, site_id: str) -> tuple[str, ...]:
    """Return three consecutive detectors of a road, or else the site's first three."""
    own = manifest.sites[site_id].detectors
    pairs = [(link.from_detector, link.to_detector) for link in manifest.links]
    pairs = [pair for pair in pairs if set(pair) <= set(own)]
    stretches = [(a, b, c) for a, b in pairs for key, c in pairs if key == b and c != a]
    return stretches[len(stretches) // 2] if stretches else own[:SMALL_DETECTOR_COUNT]
