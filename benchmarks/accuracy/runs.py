"""The benchmark's backtests. Each saves its forecasts, so that none is repeated."""

import pickle
import time
import warnings
from collections import defaultdict
from dataclasses import replace
from typing import NamedTuple

import click
import numpy as np

from splitcast.evaluation.backtest import generate_forecasts, load_inputs
from splitcast.evaluation.cases import Backtest, split_case
from splitcast.evaluation.schedule import BacktestSchedule, build_schedule
from splitcast.model.config import ModelConfig
from splitcast.schema.time_grid import DAY_S

TARGETS = {
    "PEMS04": "flow",
    "PEMS08": "flow",
    "METR-LA": "speed",
    "LUZERN": "flow",
    "AMSTERDAM": "speed",
    "AMSTERDAM-flow": "flow",  # for the speed that is served beside flow
}
# (case, layout, seed, variants that each get a run), the most important first
PLAN = [
    ("mature", "interleaved", 0, ["joint", "local", "trees", "shared_trees", "profile"]),
    *[(case, "interleaved", 0, ["joint", "local"]) for case in ("new", "week", "small")],
    ("upgraded", "interleaved", 0, ["joint"]),
    ("mature", "interleaved", 0, ["no_gradient"]),
    ("mature", "contiguous", 0, ["joint", "local", "trees", "shared_trees", "profile"]),
    *[("mature", "interleaved", seed, ["joint", "local", "no_gradient"]) for seed in (1, 2)],
    *[(case, "interleaved", 0, ["trees"]) for case in ("new", "week", "small")],
]
UPGRADED_S = 2 * DAY_S  # scored after an upgrade at the start of the span
COMPANIONS = {"joint": ["fallback"], "profile": ["persistence"]}  # free with the variant's run


class Run(NamedTuple):
    name: str
    span: str
    case: str
    layout: str
    seed: int
    variant: str

    def get_path(self, results_directory):
        return results_directory / f"{'.'.join(map(str, self))}.pickle"


def list_runs(span):
    return [
        Run(name, span, case, layout, seed, variant)
        for case, layout, seed, variants in PLAN
        for variant in variants
        for name in TARGETS
    ]


def prepare_readings(data_directory, results_directory, name):
    """Return the readings' path. AMSTERDAM gets 5-minute rows, which release 0.3.0 requires."""
    name = name.removesuffix("-flow")
    source_path = data_directory / name / "readings.npz"
    path = results_directory / f"{name}.npz"
    if name != "AMSTERDAM":
        return source_path
    if not path.exists():
        source = np.load(source_path)
        with warnings.catch_warnings(action="ignore", category=RuntimeWarning):  # nights are NaN
            flow, speed = (
                np.nanmean(minutes.reshape(-1, 5, minutes.shape[1]), axis=1)
                for minutes in (source[key].repeat(2, axis=0) for key in ("flow", "speed"))
            )
        timestamps = source["timestamps"][0] + 300 * np.arange(len(flow))
        detector_ids = source["detector_ids"]
        np.savez(
            path, timestamps=timestamps, detector_ids=detector_ids, flow=2.5 * flow, speed=speed
        )
    return path


def pad_to_days(dataset):
    """Restore the empty first and last rows, so that the spans are those of release 0.3.0."""
    end = dataset.get_time(dataset.row_count)
    widths = [gap_s % DAY_S // dataset.parameters.interval_s for gap_s in (dataset.start, -end)]
    values = {
        name: np.pad(array, (widths, (0, 0)), constant_values=np.nan)
        for name, array in dataset.values.items()
    }
    return replace(dataset, start=dataset.get_time(-widths[0]), values=values)


def load_backtests(data_directory, results_directory, run):
    manifest, dataset = load_inputs(
        data_directory / run.name.removesuffix("-flow") / run.layout,
        prepare_readings(data_directory, results_directory, run.name),
        TARGETS[run.name],
        run.seed,
    )
    dataset = pad_to_days(dataset)
    schedule = build_schedule(dataset.row_count, run.span)
    # METR-LA has no flows, but its roads are busy.
    model = ModelConfig() if "flow" in dataset.values else ModelConfig(low_count=0)
    if run.case != "upgraded":
        return split_case(Backtest(manifest, dataset, schedule, model), run.case)
    # An upgrade to other pretrained weights keeps the readings and restarts the training.
    start = schedule.scored_rows.start
    rows = range(start, start + UPGRADED_S // manifest.parameters.interval_s)
    dataset = dataset.select_rows(0, rows.stop)
    return [Backtest(manifest, dataset, BacktestSchedule(start, rows, initial_updates=1), model)]


def execute_run(data_directory, results_directory, run, core_count):
    """Save {variant: {site id: Forecasts}}."""
    path = run.get_path(results_directory)
    if path.exists():
        return
    start = time.monotonic()
    backtests = load_backtests(data_directory, results_directory, run)
    variants = [run.variant, *COMPANIONS.get(run.variant, [])]
    results = defaultdict(dict)
    for variant, site_id, forecasts in generate_forecasts(
        backtests, variants, core_count=core_count
    ):
        results[variant][site_id] = forecasts
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_bytes(pickle.dumps(results))
    temporary_path.rename(path)
    click.echo(f"{path.stem}: {time.monotonic() - start:.0f} s", err=True)
