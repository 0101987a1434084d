"""Runs the backtests with faulty feeds behind docs/accuracy.md, and prints their tables.

    python -m benchmarks.accuracy.fleet DATA RESULTS

Each run takes one core, is saved in RESULTS and is not repeated, so the script can be interrupted.
Several copies may share RESULTS if their --select differs. To add the rows of release 0.6.0, run
this file with commit 7075b193 on PYTHONPATH, which has its model and these cases, and with
`--release 0.6.0 --select joint`. Cells are means over seeds, with their number in brackets.
"""

import itertools
import os
import pickle
import re
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial, reduce
from operator import add
from pathlib import Path

import click
import numpy as np

from benchmarks.accuracy.runs import Run, load_backtests, prepare_readings
from splitcast.evaluation import feeds, scores
from splitcast.evaluation.backtest import generate_forecasts
from splitcast.evaluation.congestion import compute_average_precision
from splitcast.evaluation.metrics import compute_gain

NAMES = ("METR-LA", "AMSTERDAM", "PEMS04", "PEMS08")
SEEDS = (0, 1, 2)
CURRENT, PREVIOUS = "current", "0.6.0"
PLAN = [  # (case, variant), the most important first
    ("faulty", "joint"),
    ("faulty", "local"),
    ("mature", "joint"),
    ("corrupt", "joint"),
    ("distorted", "joint"),
    ("faulty", "pooled"),
    *[(case, "local") for case in ("mature", "corrupt", "distorted")],
]
CASES = tuple(dict.fromkeys(case for case, _ in PLAN))
SLICES = ("all", "dead", "congested")


def get_result_path(results_directory, release, run):
    return results_directory / f"{release}.{'.'.join(map(str, run))}.totals"


def omit_conditions():
    """The further conditions of `evaluate` triple the forecasts, and change no slice here."""
    for name in ("feed_late", "feed_outage"):
        del feeds.HIDDEN_S[name]


def execute_run(data_directory, results_directory, release, run):
    """Save the error totals by key, on the labels that copy no earlier week, and the duration."""
    start_time = time.monotonic()
    scores.COVERAGE_KEYS["dead"] = "coverage_dead"  # which release 0.6.0 lacks
    backtests = load_backtests(data_directory, results_directory, run)
    scorer = scores.Scorer(backtests, [run.variant], omits_repeated=True)
    for result in generate_forecasts(backtests, [run.variant], core_count=1):
        scorer.add_forecasts(*result)
    keys = {key for site in scorer.scores.totals[run.variant].values() for key in site}
    totals = {key: scorer.scores.sum_sites(run.variant, key) for key in keys}
    path, elapsed_s = (
        get_result_path(results_directory, release, run),
        time.monotonic() - start_time,
    )
    path.with_suffix(".tmp").write_bytes(pickle.dumps(totals | {"elapsed_s": elapsed_s}))
    path.with_suffix(".tmp").rename(path)
    click.echo(f"{path.stem}: {elapsed_s:.0f} s", err=True)


def read_totals(results_directory, span, name, release, case, variant, key):
    """Return the finished runs' totals of `key`, by seed."""
    runs = (Run(name, span, case, "interleaved", seed, variant) for seed in SEEDS)
    paths = {run.seed: get_result_path(results_directory, release, run) for run in runs}
    results = {x: pickle.loads(path.read_bytes()) for x, path in paths.items() if path.exists()}
    return {seed: totals[key] for seed, totals in results.items() if key in totals}


def describe_mean(read, forecaster, key):
    if not (totals := read(*forecaster, key)):
        return ""
    total = reduce(add, totals.values())
    if key == "elapsed_s":
        return f"{total / len(totals):.0f}"
    if key == scores.ONSET_KEY:
        return f"{compute_average_precision(total)[0]:.3f} [{len(totals)}]"
    factor = 100 if key.startswith("coverage") else 1
    return f"{factor * total.compute_mae().mean():.4g} [{len(totals)}]"


def describe_gain(read, forecaster, control, key):
    """Return the percent by which the MAE is below that of `control`, with its 95% interval."""
    pair = read(*forecaster, key), read(*control, key)
    if not (seeds := pair[0].keys() & pair[1].keys()):
        return ""
    gain = compute_gain(*(reduce(add, (totals[seed] for seed in seeds)) for totals in pair))
    low, high = np.round(gain.interval, 2)
    return f"{gain.percent:.2f} ({low} to {high}) [{len(seeds)}]"


def format_table(results_directory, span, case):
    joint, *controls = forecasters = [
        *[(CURRENT, case, variant) for variant in ("joint", "local", "pooled")],
        (PREVIOUS, case, "joint"),
    ]
    comparisons = [(joint, control) for control in controls] + [(controls[1], controls[0])]
    if case != "mature":
        comparisons += [(x, (x[0], "mature", "joint")) for x in (joint, forecasters[-1])]
    rows = {
        f"{key}: gain of {' '.join(x)} over {' '.join(y)}": partial(
            describe_gain, forecaster=x, control=y, key=key
        )
        for key, (x, y) in itertools.product(SLICES, comparisons)
    }
    keys = (*SLICES, "coverage_all", "coverage_dead", scores.ONSET_KEY, "elapsed_s")
    for key, item in itertools.product(keys, forecasters):
        if case == "faulty" or "dead" not in key:
            rows[f"{key}: {' '.join(item)}"] = partial(describe_mean, forecaster=item, key=key)
    lines = [f"\n| {case}, {span} span | {' | '.join(NAMES)} |", "|---" * (len(NAMES) + 1) + "|"]
    for label, describe in rows.items():
        cells = [describe(partial(read_totals, results_directory, span, name)) for name in NAMES]
        lines += [f"| {label} | {' | '.join(cells)} |"] * any(cells)
    return "\n".join(lines)


@click.command(help=__doc__)
@click.argument("data_directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.argument("results_directory", type=click.Path(file_okay=False, path_type=Path))
@click.option("--span", type=click.Choice(["middle", "last"]), default="last")
@click.option(
    "--select",
    "pattern",
    default="",
    help="Start only the runs whose NAME.SPAN.CASE.LAYOUT.SEED.VARIANT matches this expression.",
)
@click.option("--release", type=click.Choice([CURRENT, PREVIOUS]), default=CURRENT)
@click.option("--processes", "process_count", default=len(os.sched_getaffinity(0)))
@click.option("--report-only", is_flag=True, help="Print the finished runs and start none.")
def main(data_directory, results_directory, span, pattern, release, process_count, report_only):
    results_directory.mkdir(parents=True, exist_ok=True)
    for name in NAMES:
        prepare_readings(data_directory, results_directory, name)
    planned = (
        Run(name, span, case, "interleaved", seed, variant)
        for seed, (case, variant), name in itertools.product(SEEDS, PLAN, NAMES)
    )
    runs = [
        run
        for run in (() if report_only else planned)
        if re.search(pattern, ".".join(map(str, run)))
        and not get_result_path(results_directory, release, run).exists()
    ]
    with ProcessPoolExecutor(process_count, max_tasks_per_child=1) as executor:
        list(executor.map(partial(execute_run, data_directory, results_directory, release), runs))
    for case in CASES:
        click.echo(format_table(results_directory, span, case))


if __name__ == "__main__":
    main()
elif __name__ == "__mp_main__":  # in the process of a run, and in those of its sites
    omit_conditions()
