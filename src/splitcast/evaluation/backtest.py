"""Plans the runs that the requested variants need, executes them and scores their forecasts."""

from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from splitcast.evaluation.baseline_runner import run_baselines
from splitcast.evaluation.dataset import Dataset, build_dataset
from splitcast.evaluation.metrics import ErrorTotals
from splitcast.evaluation.parallel import Frames, Job, ProgressCallback, SiteProgram, run_jobs
from splitcast.evaluation.schedule import Schedule
from splitcast.evaluation.scores import LabelSet, Scores
from splitcast.evaluation.site_runner import RunOptions, count_rounds, run_site
from splitcast.ingest.files import infer_interval, read_readings_file
from splitcast.model.config import ModelConfig
from splitcast.region.manifest import (
    Manifest,
    Quantity,
    RegionParameters,
    SiteEntry,
    get_default_history_days,
)
from splitcast.region.manifest_file import validate_parameters
from splitcast.region.topology import build_manifest, extract_site_manifests, read_topology

VARIANTS = {
    "joint": "the product",
    "local": "each site trained alone, with the same model and updates",
    "no_gradient": "embeddings are exchanged, but no gradient is returned",
    "fallback": "the joint weights with no neighbor",
    "pooled": "one site owns every detector",
    "profile": "the time-of-day profile",
    "persistence": "the last reading",
    "frozen": "joint, with no update after the first 60%",
    "failures": "joint, with each site paused for a random 10% of the time",
}
DEFAULT_VARIANTS = tuple(name for name in VARIANTS if name not in ("frozen", "failures"))
FAILURE_RATE = 0.1
BASELINE_PROGRESS_FRACTION = 0.02


@dataclass(frozen=True)
class Backtest:
    manifest: Manifest
    dataset: Dataset
    schedule: Schedule
    model: ModelConfig = field(default_factory=ModelConfig)


def load_inputs(
    topology_directory: Path,
    readings_path: Path,
    target: Quantity = "flow",
    seed: int = 0,
    time_zone: str = "UTC",
) -> tuple[Manifest, Dataset]:
    topology = read_topology(topology_directory)
    block = read_readings_file(readings_path, time_zone, target)
    interval_s = infer_interval(block)
    parameters = RegionParameters(
        region_id="backtest",
        seed=seed,
        created_at=int(block.timestamps[-1]) + interval_s,
        interval_s=interval_s,
        time_zone=time_zone,
        target=target,
        replay=True,
        history_days=get_default_history_days(interval_s),
    )
    validate_parameters(parameters)
    manifest = build_manifest(topology, parameters)
    return manifest, build_dataset(manifest, block)


def run_backtest(
    backtest: Backtest,
    variants: Sequence[str],
    report_progress: ProgressCallback = lambda fraction: None,
    core_count: int | None = None,
) -> Scores:
    dataset, scored_rows = backtest.dataset, backtest.schedule.scored_rows
    labels = LabelSet(backtest.manifest, dataset, scored_rows)
    totals: dict[str, dict[str, dict[str, ErrorTotals]]] = {name: {} for name in variants}

    baseline_names = totals.keys() & {"profile", "persistence"}
    baselines = {
        site_id: result
        for _, site_id, result in run_jobs(
            _plan_baseline_jobs(backtest, includes_late_feeds=bool(baseline_names)),
            lambda fraction: report_progress(fraction * BASELINE_PROGRESS_FRACTION),
            core_count,
        )
    }
    labels.mark_sudden_changes({name: item.extrapolation for name, item in baselines.items()})
    while baselines:
        site_id, result = baselines.popitem()
        for name in baseline_names:
            totals[name][site_id] = labels.score_site(site_id, getattr(result, name))

    for name, site_id, result in run_jobs(
        _plan_variant_jobs(backtest, variants),
        lambda fraction: report_progress(max(fraction, BASELINE_PROGRESS_FRACTION)),
        core_count,
    ):
        if name == "pooled":
            for owner_id, columns in labels.site_columns.items():
                totals[name][owner_id] = labels.score_site(owner_id, result.served[:, :, columns])
        elif name in totals:
            totals[name][site_id] = labels.score_site(site_id, result.served)
        if result.fallback is not None:
            totals["fallback"][site_id] = labels.score_site(site_id, result.fallback)
    return Scores(
        start=dataset.get_time(scored_rows.start),
        end=dataset.get_time(scored_rows.stop),
        block_s=labels.block_rows * dataset.parameters.interval_s,
        totals=totals,
    )


def plan_jobs(
    name: str,
    manifest: Manifest,
    backtest: Backtest,
    options: RunOptions,
    runner: Callable[..., Generator[Frames, Frames, Any]] = run_site,
) -> list[Job]:
    """Return one job for the sites that have neighbors, and one for each other site."""
    programs: dict[str, SiteProgram] = {}
    for site_id, excerpt in extract_site_manifests(manifest).items():
        site_dataset = backtest.dataset.select_detectors(manifest.sites[site_id].detectors)
        programs[site_id] = partial(
            runner, excerpt, site_id, site_dataset, backtest.schedule, options
        )
    neighbors = {
        site_id: () if options.is_isolated else site.neighbors
        for site_id, site in manifest.sites.items()
    }
    groups = [[site_id for site_id in programs if neighbors[site_id]]]
    groups += [[site_id] for site_id in programs if not neighbors[site_id]]
    round_count = count_rounds(backtest.dataset, backtest.schedule, options)
    return [
        Job(
            name,
            {site_id: programs[site_id] for site_id in group},
            neighbors,
            round_count,
            cost=round_count * sum(len(manifest.sites[site_id].detectors) for site_id in group),
        )
        for group in groups
        if group
    ]


def _plan_variant_jobs(backtest: Backtest, variants: Sequence[str]) -> list[Job]:
    manifest, model = backtest.manifest, backtest.model
    pooled_sites = {"pooled": SiteEntry(detectors=backtest.dataset.detector_ids, neighbors=())}
    runs = {  # in the order of their start: runs that are hard to divide come first
        "pooled": (replace(manifest, sites=pooled_sites), RunOptions(model)),
        "joint": (manifest, RunOptions(model, scores_fallback="fallback" in variants)),
        "no_gradient": (manifest, RunOptions(model, returns_gradients=False)),
        "failures": (manifest, RunOptions(model, failure_rate=FAILURE_RATE)),
        "frozen": (manifest, RunOptions(model, is_frozen=True)),
        "local": (manifest, RunOptions(model, is_isolated=True)),
    }
    needed = {"joint" if name == "fallback" else name for name in variants}
    return [
        job
        for name, (run_manifest, options) in runs.items()
        if name in needed
        for job in plan_jobs(name, run_manifest, backtest, options)
    ]


def _plan_baseline_jobs(backtest: Backtest, includes_late_feeds: bool) -> list[Job]:
    scored_rows = backtest.schedule.scored_rows
    jobs = []
    for site_id, site in backtest.manifest.sites.items():
        site_dataset = backtest.dataset.select_detectors(site.detectors)
        program = partial(run_baselines, site_dataset, scored_rows, includes_late_feeds)
        jobs.append(Job("baselines", {site_id: program}, {site_id: ()}, len(scored_rows), 1.0))
    return jobs
