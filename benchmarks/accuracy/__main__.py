"""Runs the backtests behind docs/accuracy.md, and prints their tables.

    python -m benchmarks.accuracy DATA RESULTS

A finished run is saved in RESULTS and not repeated; after a change of the model, delete all but
the files of the trees and of release 0.4.0. Cells are gains in percent [95% interval] (seeds), the
MAE over horizons and seeds, the coverage in percent per horizon, or the 15-minute onsets' average
precision and the worst seed's calibration error in points.
"""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import click

from benchmarks.accuracy.runs import PLAN, TARGETS, execute_run, list_runs, prepare_readings
from benchmarks.accuracy.tables import format_table, score_runs
from splitcast.cli.options import EXISTING_DIRECTORY, NEW_DIRECTORY


@click.command(help=__doc__)
@click.argument("data_directory", type=EXISTING_DIRECTORY)
@click.argument("results_directory", type=NEW_DIRECTORY)
@click.option("--span", type=click.Choice(["middle", "last"]), default="last")
@click.option(
    "--select",
    "pattern",
    default="",
    help="Start only the runs whose NAME.SPAN.CASE.LAYOUT.SEED.VARIANT matches this expression.",
)
@click.option("--cores-per-run", default=1, help="More finishes a run sooner, at a higher cost.")
@click.option("--report-only", is_flag=True, help="Print the finished runs and start none.")
def main(data_directory, results_directory, span, pattern, cores_per_run, report_only):
    results_directory.mkdir(parents=True, exist_ok=True)
    directories = data_directory, results_directory
    for name in TARGETS:
        prepare_readings(*directories, name)
    runs = [
        run
        for run in list_runs(span)
        if not report_only and re.search(pattern, run.get_path(results_directory).stem)
    ]
    with ThreadPoolExecutor(max(len(os.sched_getaffinity(0)) // cores_per_run, 1)) as executor:
        list(executor.map(partial(execute_run, *directories, core_count=cores_per_run), runs))
        for case, layout in dict.fromkeys(entry[:2] for entry in PLAN):
            score = partial(score_runs, *directories, span=span, case=case, layout=layout)
            totals = dict(zip(TARGETS, executor.map(score, TARGETS), strict=True))
            click.echo(format_table(f"{case}, {layout}, {span} span", totals))


if __name__ == "__main__":
    main()
