"""Scores the saved forecasts, and formats them as Markdown tables."""

import pickle
from collections import defaultdict
from functools import reduce
from operator import add

from benchmarks.accuracy.runs import Run, load_backtests
from splitcast.evaluation.congestion import compute_average_precision, compute_calibration_error
from splitcast.evaluation.forecasts import Forecasts
from splitcast.evaluation.metrics import compute_gain
from splitcast.evaluation.scores import (
    COVERAGE_KEYS,
    INTERVAL_SCORE_KEYS,
    MEAN_MEMBERS,
    MEAN_VARIANT,
    ONSET_KEY,
    SPEED_KEYS,
    Scorer,
)
from splitcast.evaluation.tables import format_gain, format_number

PREVIOUS = "0.4.0"  # saved by journal/experiments/release_0.4.0_forecasts.py
UNSEEDED = ("trees", "shared_trees", "profile", "persistence")
VARIANTS = ("joint", PREVIOUS, "local", "fallback", "no_gradient", MEAN_VARIANT, *UNSEEDED)
COMPARISONS = [  # (variant, control, slice)
    *[("joint", name, "all") for name in (PREVIOUS, "best_local", "local", "no_gradient")],
    ("fallback", "local", "all"),
    *[("joint", "local", key) for key in ("congested", "neighbor_queue")],
    *[("joint", x, "feed_outage") for x in ("shared_trees", PREVIOUS, "local", "no_gradient")],
    *[("joint", name, key) for name in (PREVIOUS, "local") for key in SPEED_KEYS.values()],
    *[("joint", PREVIOUS, key) for key in INTERVAL_SCORE_KEYS.values()],
]


def score_runs(data_directory, results_directory, name, span, case, layout):
    """Return {variant: {seed: {key: totals}}} on the labels that copy no earlier week."""
    paths = defaultdict(list)
    patterns = [f"{case}.{layout}.*", *[f"mature.{layout}.0.{PREVIOUS}"] * (case == "upgraded")]
    for path in (
        x for key in patterns for x in results_directory.glob(f"{name}.{span}.{key}.pickle")
    ):
        paths[int(path.name.split(".")[4])].append(path)
    totals = defaultdict(dict)
    if not paths:
        return totals
    run = Run(name, span, case, layout, 0, "")
    backtests = load_backtests(data_directory, results_directory, run)
    scorer = Scorer(backtests, VARIANTS, omits_repeated=True)
    origin_count = len(backtests[0].schedule.scored_rows)
    unseeded = {}
    for seed in sorted(paths):
        results = {}
        for path in paths[seed]:
            results |= pickle.loads(path.read_bytes())
        unseeded |= {variant: results[variant] for variant in UNSEEDED if variant in results}
        results = unseeded | results  # the trees first, to replace those of the previous seed
        has_mean = results.keys() >= set(MEAN_MEMBERS)
        for variant, sites in results.items():
            for site_id, forecasts in sites.items():
                arrays = (None if item is None else item[:origin_count] for item in forecasts)
                scorer.add_forecasts(variant, site_id, Forecasts(*arrays))
        for variant in [*results, *[MEAN_VARIANT] * has_mean]:
            keys = {key for site in scorer.scores.totals[variant].values() for key in site}
            totals[variant][seed] = {key: scorer.scores.sum_sites(variant, key) for key in keys}
    return totals


def sum_seeds(totals, variant, key, seeds):
    return reduce(add, (totals[variant][seed][key] for seed in seeds))


def describe_mean(totals, variant, key):
    seeds = [seed for seed, item in totals[variant].items() if key in item]
    if not seeds:
        return ""
    total = sum_seeds(totals, variant, key, seeds)
    if key == ONSET_KEY:
        # Seeds forecast the same labels, so their sum would overstate the size of a band.
        error = max(compute_calibration_error(totals[variant][seed][key])[0] for seed in seeds)
        return f"{compute_average_precision(total)[0]:.3f}, {100 * error:.1f}"
    means = total.compute_mae()
    if key in COVERAGE_KEYS.values():
        return " / ".join(f"{100 * share:.1f}" for share in means)
    return format_number(means.mean())


def describe_gain(totals, variant, control, key):
    is_best = control == "best_local"
    seeds = totals[variant].keys() & totals[MEAN_VARIANT if is_best else control].keys()
    seeds = [seed for seed in seeds if key in totals[variant][seed]]
    if not seeds:
        return ""
    names = (*MEAN_MEMBERS, MEAN_VARIANT) if is_best else (control,)
    controls = [sum_seeds(totals, name, key, seeds) for name in names]
    best = min(controls, key=lambda item: item.compute_mae().mean())
    gain = compute_gain(sum_seeds(totals, variant, key, seeds), best)
    return f"{format_gain(gain)} ({len(seeds)})"


def format_table(title, totals_by_name):
    columns = totals_by_name.values()
    rows = {
        f"`{variant}` over `{control}`, {key}": [
            describe_gain(totals, variant, control, key) for totals in columns
        ]
        for variant, control, key in COMPARISONS
    }
    for key in ("all", "feed_outage", SPEED_KEYS["all"], ONSET_KEY, *COVERAGE_KEYS.values()):
        for variant in VARIANTS:
            rows[f"`{variant}`, {key}"] = [describe_mean(item, variant, key) for item in columns]
    lines = [f"| {label} | {' | '.join(cells)} |" for label, cells in rows.items() if any(cells)]
    header = f"\n| {title} | {' | '.join(totals_by_name)} |\n|{'---|' * (1 + len(columns))}"
    return "\n".join([header, *lines]) if lines else ""
