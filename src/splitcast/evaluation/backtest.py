"""Plans the runs that the requested variants need, executes them and scores their forecasts."""

from collections.abc import Callable, Generator, Iterator, Sequence
from dataclasses import replace
from functools import partial
from importlib.util import find_spec
from pathlib import Path
from typing import Any, NamedTuple

from msgspec import structs

from splitcast.errors import InputError
from splitcast.evaluation.baselines import predict_baselines
from splitcast.evaluation.cases import Backtest, split_case
from splitcast.evaluation.dataset import Dataset, build_dataset, check_site_readings
from splitcast.evaluation.feeds import HIDDEN_S
from splitcast.evaluation.forecasts import Forecasts
from splitcast.evaluation.masking import mark_masked_readings
from splitcast.evaluation.parallel import Frames, Job, ProgressCallback, SiteProgram, run_jobs
from splitcast.evaluation.scores import Scorer, Scores
from splitcast.evaluation.site_runner import RunOptions, count_rounds, run_backtest_site
from splitcast.evaluation.trees import run_trees
from splitcast.ingest.files import read_readings_file
from splitcast.ingest.samples.source import SourceDescription
from splitcast.region.manifest import Manifest, SiteEntry
from splitcast.region.manifest_file import validate_parameters
from splitcast.region.topology import build_manifest, extract_site_manifests, read_topology
from splitcast.schema.quantities import Quantity
from splitcast.schema.region_parameters import RegionParameters, get_default_history_days

VARIANTS = {
    "joint": "the product",
    "local": "each site alone, pretrained and trained without neighbors on an equal budget",
    "no_gradient": "embeddings are exchanged, but no gradient is returned",
    "fallback": "the joint weights with no neighbor",
    "pooled": "one site owns every detector",
    "profile": "the time-of-day profile",
    "persistence": "the last reading",
    "trees": "boosted trees on each site's own readings",
    "shared_trees": "boosted trees on the neighbors' raw readings too",
    "frozen": "joint, with no update after the first 60%",
    "failures": "joint, with each site paused for a random 10% of the time",
}
TREE_VARIANTS = ("trees", "shared_trees")
DEFAULT_VARIANTS = tuple(VARIANTS)[: list(VARIANTS).index("trees")]
FAILURE_RATE = 0.1
TREE_COST_ROUNDS = 30_000  # a site's trees take about as long as this many of its rounds


class RunKey(NamedTuple):
    variant: str
    backtest_index: int


def load_inputs(
    topology_directory: Path,
    readings_path: Path,
    target: Quantity = "flow",
    seed: int = 0,
    time_zone: str = "UTC",
    description: SourceDescription | None = None,
) -> tuple[Manifest, Dataset]:
    topology = read_topology(topology_directory)
    block, interval_s = read_readings_file(
        readings_path, time_zone, target, None, description, topology.list_detectors()
    )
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
    dataset = build_dataset(manifest, block)
    check_site_readings(manifest, dataset, f"in {readings_path}")
    return manifest, dataset


def run_backtest(
    backtest: Backtest,
    variants: Sequence[str],
    report_progress: ProgressCallback = lambda fraction: None,
    core_count: int | None = None,
    case: str = "mature",
) -> Scores:
    dataset = mark_masked_readings(backtest.manifest, backtest.dataset)
    backtests = split_case(replace(backtest, dataset=dataset), case)
    scorer = Scorer(backtests, variants)
    for variant, site_id, forecasts in generate_forecasts(
        backtests, variants, report_progress, core_count
    ):
        scorer.add_forecasts(variant, site_id, forecasts)
    return scorer.scores


def generate_forecasts(
    backtests: Sequence[Backtest],
    variants: Sequence[str],
    report_progress: ProgressCallback = lambda fraction: None,
    core_count: int | None = None,
) -> Iterator[tuple[str, str, Forecasts]]:
    """Yield (variant, site id, forecasts) for each scored site, as runs finish."""
    if set(variants) & set(TREE_VARIANTS) and not find_spec("lightgbm"):
        raise InputError("the tree variants need LightGBM: pip install 'splitcast[trees]'")
    jobs = [
        job
        for index, backtest in enumerate(backtests)
        for job in _plan_variant_jobs(index, backtest, variants)
    ]
    for (variant, index), site_id, result in run_jobs(jobs, report_progress, core_count):
        backtest = backtests[index]
        if variant in TREE_VARIANTS:
            yield variant, site_id, result
        elif variant == "pooled":
            columns = {name: column for column, name in enumerate(backtest.dataset.detector_ids)}
            for owner_id in backtest.list_scored_sites():
                owned = [columns[name] for name in backtest.manifest.sites[owner_id].detectors]
                yield variant, owner_id, result.served.select_detectors(owned)
        else:
            for name, forecasts in ((variant, result.served), ("fallback", result.fallback)):
                if forecasts and name in variants:
                    yield name, site_id, forecasts
    if names := {"profile", "persistence"} & set(variants):
        for backtest in backtests:
            for site_id in backtest.list_scored_sites():
                dataset = backtest.select_sites(site_id).remove_masked_readings()
                baselines = predict_baselines(dataset, backtest.schedule.scored_rows)
                yield from ((name, site_id, baselines[name]) for name in names)


def plan_jobs(
    key: Any,
    backtest: Backtest,
    options: RunOptions,
    runner: Callable[..., Generator[Frames, Frames, Any]] = run_backtest_site,
) -> list[Job]:
    """Return one job for the sites that have neighbors, and one for each other scored site."""
    sites, scored_ids = backtest.manifest.sites, backtest.list_scored_sites()
    programs: dict[str, SiteProgram] = {}
    for site_id, excerpt in extract_site_manifests(backtest.manifest).items():
        site_options = replace(options, is_scored=site_id in scored_ids)
        dataset = backtest.select_sites(site_id)
        programs[site_id] = partial(
            runner, excerpt, site_id, dataset, backtest.schedule, site_options
        )
    neighbors = {name: () if options.is_isolated else sites[name].neighbors for name in sites}
    groups = [[site_id for site_id in programs if neighbors[site_id]]]
    groups += [[site_id] for site_id in scored_ids if not neighbors[site_id]]
    round_count = count_rounds(backtest.dataset, backtest.schedule, options)
    return [
        Job(
            key,
            {site_id: programs[site_id] for site_id in group},
            neighbors,
            round_count,
            cost=round_count * sum(len(sites[site_id].detectors) for site_id in group),
        )
        for group in groups
        if group
    ]


def _plan_variant_jobs(index: int, backtest: Backtest, variants: Sequence[str]) -> Iterator[Job]:
    """Yield the jobs in the order of their start: runs that are hard to divide come first."""
    model = backtest.model
    if "pooled" in variants:
        sites = {"pooled": SiteEntry(detectors=backtest.dataset.detector_ids, neighbors=())}
        pooled = replace(
            backtest, manifest=structs.replace(backtest.manifest, sites=sites), member_ids=()
        )
        yield from plan_jobs(RunKey("pooled", index), pooled, RunOptions(model))
    runs = {
        "joint": RunOptions(model, scores_fallback="fallback" in variants),
        "no_gradient": RunOptions(model, returns_gradients=False),
        "failures": RunOptions(model, failure_rate=FAILURE_RATE),
        "frozen": RunOptions(model, is_frozen=True),
        "local": RunOptions(replace(model, weights="local"), is_isolated=True),
    }
    needed = {"joint" if name == "fallback" else name for name in variants}
    for name, options in runs.items():
        if name in needed:
            yield from plan_jobs(RunKey(name, index), backtest, options)
    for name in TREE_VARIANTS:
        if name in needed:
            for site_id in backtest.list_scored_sites():
                yield _plan_tree_job(RunKey(name, index), backtest, site_id)


def _plan_tree_job(key: RunKey, backtest: Backtest, site_id: str) -> Job:
    site = backtest.manifest.sites[site_id]
    is_shared = key.variant == "shared_trees" and site.neighbors
    program = partial(
        run_trees,
        backtest.select_sites(site_id).remove_masked_readings(),
        backtest.select_sites(*site.neighbors).remove_masked_readings() if is_shared else None,
        backtest.schedule.scored_rows,
    )
    cost = TREE_COST_ROUNDS * len(site.detectors)
    return Job(key, {site_id: program}, {site_id: ()}, len(HIDDEN_S), cost)
