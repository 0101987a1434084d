"""Measures trained sites whose neighbors send a wrong scale, or see a drop that the site cannot.

    python -m benchmarks.accuracy.neighbor_faults DATA RESULTS NAME

Each backtest has the last HISTORY_DAYS before the last DAY_COUNT days, which it scores.
"""

from dataclasses import replace

import click
import numpy as np

from benchmarks.accuracy.runs import TARGETS, Run, load_backtests
from splitcast.cli.options import EXISTING_DIRECTORY
from splitcast.evaluation.backtest import generate_forecasts
from splitcast.evaluation.feeds import HIDDEN_S
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.evaluation.scores import Scorer
from splitcast.schema.time_grid import DAY_S, HOUR_S

HISTORY_DAYS, DAY_COUNT, UPDATE_COUNT = 28, 2, 6000
WRONG_SCALE, DROP_FACTOR = 1.25, 0.65
DROP_START_S, DROP_DURATION_S = 15 * HOUR_S, 3 * HOUR_S  # on each scored day
DELAYS_MIN = (15, 30, 60, 120)


def copy_backtest(backtest, member_ids=()):
    dataset = backtest.dataset.select_detectors(backtest.dataset.detector_ids)
    return replace(backtest, dataset=dataset, member_ids=member_ids)


def measure_wrong_scale(window):
    """Return how many percent above its fallback's the error is, with each site in turn right."""
    backtests, rows = [], window.schedule.scored_rows
    for site_id, site in window.manifest.sites.items():
        backtests.append(backtest := copy_backtest(window, (site_id,)))
        is_scaled = ~np.isin(window.dataset.detector_ids, site.detectors)
        backtest.dataset.target_values[rows.start :, is_scaled] *= WRONG_SCALE
    variants = ["joint", "fallback"]
    scorer = Scorer(backtests, variants)
    for result in generate_forecasts(backtests, variants):
        scorer.add_forecasts(*result)
    joint, fallback = (scorer.scores.sum_sites(x, "not_repeated").compute_mae() for x in variants)
    return 100 * (joint.mean() / fallback.mean() - 1)


def measure_drop(window):
    """Return the 15-minute forecast of the sites in an outage, in percent of undisturbed traffic.

    The result has a value for each of DELAYS_MIN after the start of the drop.
    """
    backtest, rows = copy_backtest(window), window.schedule.scored_rows
    interval_s = window.dataset.parameters.interval_s
    starts = (DROP_START_S + DAY_S * np.arange(DAY_COUNT)) // interval_s
    for start in rows.start + starts:
        backtest.dataset.target_values[start : start + DROP_DURATION_S // interval_s] *= DROP_FACTOR
    origins = starts[:, None] + 60 * np.array(DELAYS_MIN) // interval_s
    totals = 0
    for _, site_id, forecasts in generate_forecasts([backtest], ["joint"]):
        values = forecasts.values[origins, list(HIDDEN_S).index("feed_outage"), :, 0]
        labels = window.select_sites(site_id).compute_labels(rows)[origins, :, 0]
        totals += np.sum([values, labels], axis=(1, 3), where=np.isfinite(values + labels))
    return 100 * totals[0] / totals[1]


@click.command(help=__doc__)
@click.argument("data_directory", type=EXISTING_DIRECTORY)
@click.argument("results_directory", type=EXISTING_DIRECTORY)
@click.argument("name", type=click.Choice(list(TARGETS)))
@click.option("--span", type=click.Choice(["middle", "last"]), default="last")
def main(data_directory, results_directory, name, span):
    run = Run(name, span, "mature", "interleaved", 0, "joint")
    (backtest,) = load_backtests(data_directory, results_directory, run)
    day_rows = DAY_S // backtest.dataset.parameters.interval_s
    end_row = backtest.schedule.scored_rows.stop // day_rows * day_rows
    rows = range(HISTORY_DAYS * day_rows, (HISTORY_DAYS + DAY_COUNT) * day_rows)
    dataset = backtest.dataset.select_rows(end_row - rows.stop, end_row)
    window = replace(
        backtest, dataset=dataset, schedule=BacktestSchedule(rows.start, rows, UPDATE_COUNT)
    )
    click.echo(f"{name}: neighbors x{WRONG_SCALE}: {measure_wrong_scale(window):+.1f}% on fallback")
    changes = ", ".join(f"{value - 100:+.0f}%" for value in measure_drop(window))
    click.echo(f"{name}: drop of {1 - DROP_FACTOR:.0%}, after {DELAYS_MIN} minutes: {changes}")


if __name__ == "__main__":
    main()
