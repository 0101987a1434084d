"""Measures screening on recorded flows with seeded faults. Exits with 1 if a check fails.

    python -m benchmarks.dirty_feed DATA/PEMS04/interleaved DATA/PEMS04/readings.npz [--live]

The dirty feed has 1% spikes, 5% of detectors stuck or dead at a time, one hour a week in vehicles
per hour, delays of 2 to 8 minutes, and one closure per site. Its control is the same feed without
the faulty readings. Both are scored against the true values.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import chain

import click

from benchmarks.dirty_feed import checks
from benchmarks.dirty_feed.backtest import run_scenarios
from benchmarks.dirty_feed.faults import Scenario, create_corrupt_hour, create_dirty_feed
from benchmarks.dirty_feed.live import replay_scenario
from splitcast.cli.options import EXISTING_DIRECTORY, EXISTING_FILE
from splitcast.evaluation.backtest import load_inputs
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.schema.time_grid import DAY_S

PORTS_PER_CLUSTER = 100
EXPECTED_PROBLEMS = {"wrong_scale", "detectors_stuck", "detectors_implausible", "readings_masked"}


def check_dirty_feed(manifest, dataset, dirty, runs, rows):
    yield from checks.compare_errors("dirty feed", manifest, dirty.truth, runs, rows.start, 0.02)
    yield from checks.check_closures(manifest, dataset, dirty, runs[0], rows)
    yield from checks.check_wrong_unit_flags(dirty, runs[0], rows)


def run_backtests(manifest, dataset, dirty, schedule, core_count, is_dirty_only):
    rows, clean = schedule.scored_rows, Scenario(dataset, dataset, {}, [], [])
    scenarios = {"dirty": dirty, "missing": dirty.drop_faults()}
    runs = run_scenarios(manifest, scenarios, schedule, core_count)
    yield from check_dirty_feed(manifest, dataset, dirty, [runs["dirty"], runs["missing"]], rows)
    if is_dirty_only:
        return
    corrupt = create_corrupt_hour(manifest, dataset, rows)
    scenarios = {"clean": clean, "unscreened": replace(clean, is_screened=False), "hour": corrupt}
    runs = run_scenarios(manifest, scenarios, schedule, core_count)
    pair = [runs["clean"], runs["unscreened"]]
    yield from checks.compare_errors("clean data, screened", manifest, dataset, pair, 0, 0.001)
    yield from checks.check_wrong_unit_flags(corrupt, runs["hour"], rows)
    pair, next_day = [runs["hour"], runs["clean"]], rows[DAY_S // dataset.parameters.interval_s]
    yield from checks.compare_errors(
        "after a corrupt hour", manifest, dataset, pair, next_day, 0.01
    )


def run_live(topology, manifest, dataset, dirty, schedule, base_port):
    with ThreadPoolExecutor() as pool:
        futures = [
            pool.submit(replay_scenario, topology, manifest, scenario, schedule, port)
            for scenario, port in (
                (dirty, base_port),
                (dirty.drop_faults(), base_port + PORTS_PER_CLUSTER),
            )
        ]
    runs, (codes, _) = zip(*(future.result() for future in futures), strict=True)
    yield from check_dirty_feed(manifest, dataset, dirty, runs, schedule.scored_rows)
    common = set.intersection(*codes.values())
    yield f"problems that every site named: {sorted(common)}", common >= EXPECTED_PROBLEMS


@click.command(context_settings={"show_default": True})
@click.argument("topology", type=EXISTING_DIRECTORY)
@click.argument("readings", type=EXISTING_FILE)
@click.option("--live", is_flag=True, help="Replay the dirty feed through two local clusters.")
@click.option("--dirty-only", is_flag=True, help="Skip the backtests of clean data.")
@click.option("--history-days", default=28, help="Days before the scored ones.")
@click.option("--days", default=7, help="Scored days.")
@click.option("--skip-days", default=0, help="Days to leave out at the end of the readings.")
@click.option("--initial-updates", default=1000, help="Updates before the first scored day.")
@click.option("--seed", default=0)
@click.option("--cores", type=int, help="[default: all]")
@click.option("--base-port", default=11000)
def main(
    topology,
    readings,
    live,
    dirty_only,
    history_days,
    days,
    skip_days,
    initial_updates,
    seed,
    cores,
    base_port,
):
    manifest, recorded = load_inputs(topology, readings, seed=seed)
    day_rows = DAY_S // manifest.parameters.interval_s
    end_row = recorded.row_count - skip_days * day_rows
    dataset = recorded.select_rows(max(end_row - (history_days + days) * day_rows, 0), end_row)
    rows = range(dataset.row_count - days * day_rows, dataset.row_count)
    schedule = BacktestSchedule(rows.start, rows, initial_updates)
    dirty = create_dirty_feed(manifest, dataset, rows)
    if live:
        results = run_live(topology, manifest, dataset, dirty, schedule, base_port)
    else:
        results = run_backtests(manifest, dataset, dirty, schedule, cores, dirty_only)
    levels = checks.check_lasting_levels(manifest, dataset, dataset.row_count * 2 // 3)
    masks = checks.check_masks(manifest, recorded, dirty)
    sys.exit(int(not checks.print_results(chain(masks, levels, results))))


if __name__ == "__main__":
    main()
