"""Checks that training at the live rate, 172,800 updates per day of readings, does not hurt.

    python benchmarks/all_day_training.py DATA/PEMS08/interleaved DATA/PEMS08/readings.npz

New sites import `--history-days` of readings and then train and serve for `--days`, at the live
rate and at shorter schedules. The scored days begin at 60% of the readings, in the tuning span.
"""

from concurrent.futures import ThreadPoolExecutor

import click

from splitcast.cli.evaluate import parse_model_config
from splitcast.cli.options import EXISTING_DIRECTORY, EXISTING_FILE
from splitcast.evaluation.backtest import Backtest, load_inputs, run_backtest
from splitcast.evaluation.dataset import restrict_manifest
from splitcast.evaluation.metrics import compute_gain
from splitcast.evaluation.schedule import Schedule
from splitcast.evaluation.tables import format_gain
from splitcast.history.time_grid import DAY_S

# (updates before the first scored forecast, updates per hour of readings)
SHORTER_SCHEDULES = [(500, 24), (3000, 48), (12_000, 48), (2000, 240)]
CONTROLS = ("fallback", "profile", "persistence")
LIVE_SCHEDULE = (600, 7200)  # scored from 5 minutes after the start


@click.command(context_settings={"show_default": True})
@click.argument("topology", type=EXISTING_DIRECTORY)
@click.argument("readings", type=EXISTING_FILE)
@click.option("--target", default="flow")
@click.option("--seed", default=0)
@click.option("--history-days", multiple=True, default=(28, 2))
@click.option("--days", default=2)
@click.option("--site-count", type=int, help="Use only the first sites.")
@click.option("--model", multiple=True, callback=parse_model_config)
def main(topology, readings, target, seed, history_days, days, site_count, model):
    manifest, dataset = load_inputs(topology, readings, target, seed)
    sites = {name: site.detectors for name, site in list(manifest.sites.items())[:site_count]}
    manifest = restrict_manifest(manifest, sites)
    dataset = dataset.select_detectors(sum(sites.values(), ()))
    day_rows = DAY_S // manifest.parameters.interval_s
    start_row = dataset.row_count * 3 // 5

    def compare_schedules(history_day_count):
        history_rows = min(history_day_count * day_rows, start_row)
        excerpt = dataset.select_rows(start_row - history_rows, start_row + days * day_rows)
        results = []
        for counts in [*SHORTER_SCHEDULES, LIVE_SCHEDULE]:
            schedule = Schedule(history_rows, range(history_rows, excerpt.row_count), *counts)
            scores = run_backtest(
                Backtest(manifest, excerpt, schedule, model), ["joint", *CONTROLS]
            )
            results.append(totals := scores.sum_sites("joint", "all"))
            update_count = sum(count for _, count in schedule.iterate_stages(excerpt))
            by_block = totals.error_sums.sum(axis=1) / totals.label_counts.sum(axis=1).clip(1)
            print(
                f"{history_day_count:2} days of history, {update_count:7,} updates: "
                f"MAE {totals.compute_mae().mean():.3f}, over time {by_block.round(2)};",
                *(
                    f"{name} {scores.sum_sites(name, 'all').compute_mae().mean():.2f}"
                    for name in CONTROLS
                ),
                flush=True,
            )
        best = min(results[:-1], key=lambda totals: totals.compute_mae().mean())
        gain = format_gain(compute_gain(results[-1], best))
        print(f"{history_day_count:2} days of history: live rate gains {gain}% on the best other")

    with ThreadPoolExecutor() as executor:
        list(executor.map(compare_schedules, history_days))


if __name__ == "__main__":
    main()
