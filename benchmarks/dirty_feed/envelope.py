"""Measures the flags and intervals of detectors whose level is wrong, and those of clean data.

    python -m benchmarks.dirty_feed.envelope DATA/PEMS04/contiguous DATA/PEMS04/readings.npz

Every tenth detector is multiplied by a factor. The interval should then cover both the sent
readings and the true ones, since the site cannot tell which of them is the traffic.
"""

import click
import numpy as np

from benchmarks.dirty_feed.backtest import run_scenarios
from benchmarks.dirty_feed.faults import Scenario, copy_dataset, get_site_columns
from splitcast.cli.options import EXISTING_DIRECTORY, EXISTING_FILE
from splitcast.evaluation.backtest import load_inputs
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.history.history import History
from splitcast.schema.time_grid import DAY_S, HOUR_S

FACTORS = {"flow": (3, 1 / 3), "speed": (1.6, 1 / 1.6)}
SCALED_COLUMNS = slice(None, None, 10)
HISTORY_DAYS, SCORED_DAYS, INITIAL_UPDATES = 28, 3, 300


def scale_readings(dataset, factor, first_row):
    scaled = copy_dataset(dataset)
    values = scaled.values[dataset.parameters.target]
    values[first_row:, SCALED_COLUMNS] = np.round(values[first_row:, SCALED_COLUMNS] * factor)
    return scaled


def measure_flagged_share(manifest, dataset, first_row, columns, flag_names):
    """Return the share of the columns' hours from first_row on that have one of flag_names."""
    hour_rows = HOUR_S // dataset.parameters.interval_s
    flagged_count = hour_count = 0
    for site in manifest.sites.values():
        readings = dataset.select_detectors(site.detectors)
        is_selected = np.isin(site.detectors, dataset.detector_ids[columns])
        history = History(dataset.parameters, site.detectors, manifest.links)
        history.add_readings(readings.get_block(0, first_row))
        for stop in range(first_row + hour_rows, dataset.row_count, hour_rows):
            history.add_readings(readings.get_block(stop - hour_rows, stop))
            flags = history.get_detector_flags(dataset.get_time(stop))
            flagged_ids = {name for flag in flag_names for name in flags.get(flag, ())}
            is_counted = is_selected & (readings.target_values[stop - 1] >= 0)
            hour_count += is_counted.sum()
            flagged_count += is_counted[[x in flagged_ids for x in site.detectors]].sum()
    return flagged_count / hour_count


def describe_intervals(manifest, run, truths, rows, columns):
    """Describe the columns' 15-minute intervals. truths has the datasets to cover, by name."""
    bounds = np.full((2, len(rows), len(truths["true"].detector_ids)), np.nan)
    for site_id, site_columns in get_site_columns(manifest, truths["true"]).items():
        bounds[:, :, site_columns] = np.array([run[site_id].lower, run[site_id].upper])[..., 0]
    lower, upper = bounds[:, :, columns]
    figures = [f"width {np.nanmean(upper - lower):.2f}"]
    for name, truth in truths.items():
        labels = truth.compute_labels(range(truth.row_count))[rows][:, columns, 0]
        is_covered = ((lower <= labels) & (labels <= upper))[np.isfinite(labels + lower)]
        figures.append(f"coverage of the {name} readings {is_covered.mean():.1%}")
    return ", ".join(figures)


@click.command(context_settings={"show_default": True})
@click.argument("topology", type=EXISTING_DIRECTORY)
@click.argument("readings", type=EXISTING_FILE)
@click.option("--cores", type=int, help="[default: all]")
def main(topology, readings, cores):
    for target in sorted(load_inputs(topology, readings)[1].values.keys() & FACTORS.keys()):
        manifest, recorded = load_inputs(topology, readings, target)
        day_rows = DAY_S // manifest.parameters.interval_s
        first_row = HISTORY_DAYS * day_rows
        rows = range(first_row, first_row + SCORED_DAYS * day_rows)
        clean = recorded.select_rows(0, rows.stop)
        datasets = {1: clean} | {x: scale_readings(clean, x, first_row) for x in FACTORS[target]}
        scenarios = {str(key): Scenario(x, x, {}, [], []) for key, x in datasets.items()}
        schedule = BacktestSchedule(first_row, rows, INITIAL_UPDATES, updates_per_hour=0)
        runs = run_scenarios(manifest, scenarios, schedule, cores)
        for factor, sent in datasets.items():
            columns, flag_names, truths = slice(None), ["undecided"], {"true": clean}
            if factor != 1:
                columns, flag_names = SCALED_COLUMNS, ["undecided", "implausible"]
                truths["sent"] = sent
            dataset = recorded if factor == 1 else scale_readings(recorded, factor, first_row)
            share = measure_flagged_share(manifest, dataset, first_row, columns, flag_names)
            intervals = describe_intervals(manifest, runs[str(factor)], truths, rows, columns)
            print(
                f"{target} x{factor:.2f}: {share:.2%} of the hours flagged; {intervals}", flush=True
            )


if __name__ == "__main__":
    main()
