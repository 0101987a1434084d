"""Checks that training at the live rate, 172,800 updates per day of readings, does not hurt.

    python benchmarks/all_day_training.py DATA/PEMS08/interleaved DATA/PEMS08/readings.npz

New sites import `--history-days` of readings and then train and serve for `--days`, at the live
rate and at shorter schedules. The scored days begin at 60% of the readings, in the tuning span.
Drift would show as an excess over the best shorter schedule that grows from block to block.
"""

from concurrent.futures import ThreadPoolExecutor

import click
import numpy as np
from msgspec.structs import replace

from splitcast.cli.evaluate import parse_model_config
from splitcast.cli.options import EXISTING_DIRECTORY, EXISTING_FILE
from splitcast.evaluation.backtest import load_inputs, run_backtest
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.dataset import restrict_manifest
from splitcast.evaluation.metrics import compute_gain
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.evaluation.tables import format_gain
from splitcast.schema.time_grid import DAY_S

# (updates before the first scored forecast, updates per hour of readings)
SHORTER_SCHEDULES = [(500, 24), (3000, 48), (12_000, 48), (2000, 240)]
LIVE_INITIAL_UPDATES = 600  # scored from 5 minutes after the start


def compute_block_errors(totals):
    return totals.error_sums.sum(axis=1) / totals.label_counts.sum(axis=1).clip(1)


@click.command(context_settings={"show_default": True})
@click.argument("topology", type=EXISTING_DIRECTORY)
@click.argument("readings", type=EXISTING_FILE)
@click.option("--target", default="flow")
@click.option("--seed", default=0)
@click.option("--history-days", default=28)
@click.option("--days", default=2)
@click.option("--site-count", default=2, help="Use only the first sites.")
@click.option("--updates-per-hour", "rate", default=7200, help="Of the tested schedule.")
@click.option("--model", multiple=True, callback=parse_model_config)
def main(topology, readings, target, seed, history_days, days, site_count, rate, model):
    manifest, dataset = load_inputs(topology, readings, target, seed)
    sites = {name: site.detectors for name, site in list(manifest.sites.items())[:site_count]}
    manifest = restrict_manifest(manifest, sites)
    day_rows = DAY_S // manifest.parameters.interval_s
    start_row = dataset.row_count * 3 // 5
    history_rows = min(history_days * day_rows, start_row)
    dataset = dataset.select_rows(start_row - history_rows, start_row + days * day_rows)
    tested = LIVE_INITIAL_UPDATES, rate

    def run_schedule(counts):
        schedule = BacktestSchedule(history_rows, range(history_rows, dataset.row_count), *counts)
        core_count = None if counts == tested else 1
        # A live region repeats each batch, and a replay does not.
        parameters = replace(manifest.parameters, replay=counts != tested)
        backtest = Backtest(replace(manifest, parameters=parameters), dataset, schedule, model)
        scores = run_backtest(backtest, ["joint"], core_count=core_count)
        totals = scores.sum_sites("joint", "not_repeated")
        update_count = sum(count for _, count in schedule.iterate_stages(dataset))
        print(f"{update_count:9,} updates: MAE {totals.compute_mae().mean():.3f}", flush=True)
        return totals

    with ThreadPoolExecutor(2) as executor:
        live, *others = executor.map(run_schedule, [tested, *SHORTER_SCHEDULES])
    best = min(others, key=lambda totals: totals.compute_mae().mean())
    print(
        f"{rate} updates per hour gain {format_gain(compute_gain(live, best))}% on the best other"
    )
    excess = 100 * (compute_block_errors(live) / compute_block_errors(best) - 1)
    (slope, _), covariance = np.polyfit(np.linspace(0, 1, len(excess)), excess, 1, cov=True)
    print(f"Excess in percent per block: {excess.round(2)}")
    print(f"Its trend from start to end: {slope:+.2f} +- {2 * covariance[0, 0] ** 0.5:.2f}")


if __name__ == "__main__":
    main()
