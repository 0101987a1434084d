"""Builds the backtest's JSON document."""

import math
from datetime import UTC, datetime
from typing import Any

import numpy as np

from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.congestion import compute_average_precision, compute_calibration_error
from splitcast.evaluation.metrics import (
    CONFIDENCE_LEVEL,
    ErrorTotals,
    Gain,
    compute_gain,
    compute_interval,
)
from splitcast.evaluation.scores import (
    COVERAGE_KEYS,
    INTERVAL_SCORE_KEYS,
    MEAN_MEMBERS,
    MEAN_VARIANT,
    ONSET_KEY,
    SPEED_KEYS,
    Scores,
)
from splitcast.schema.quantities import HORIZONS_MIN

REPORT_VERSION = 1
COMPARISONS = (  # (variant, control)
    ("joint", "local"),
    ("joint", "best_local"),
    ("joint", "shared_trees"),
    ("pooled", "local"),
    ("joint", "no_gradient"),
    ("fallback", "local"),
    ("failures", "joint"),
    ("joint", "frozen"),
    ("joint", "profile"),
    ("joint", "persistence"),
)


def build_report(scores: Scores) -> dict[str, Any]:
    """Return a document for orjson, which writes the NaN of an empty slice as null."""
    totals = {
        variant: {name: scores.sum_sites(variant, name) for name in scores.slice_names}
        for variant in scores.totals
    }
    controls = choose_best_local_controls(totals)
    comparable = dict(totals)
    if controls:
        comparable["best_local"] = {
            name: totals[controls[name]][name] for name in scores.slice_names
        }
    site_ids = sorted(next(iter(scores.totals.values())))
    speed_errors = _compute_means(scores, SPEED_KEYS)
    onsets = {x: scores.sum_sites(x, ONSET_KEY) for x in totals if scores.has_key(x, ONSET_KEY)}
    return {
        "format_version": REPORT_VERSION,
        "horizons_min": HORIZONS_MIN,
        "scored_from": datetime.fromtimestamp(scores.start, UTC),
        "scored_to": datetime.fromtimestamp(scores.end, UTC),
        "block_s": scores.block_s,
        "confidence_level": CONFIDENCE_LEVEL,
        "masked_readings": scores.masked_counts,
        "variants": {
            variant: {name: item.compute_mae().tolist() for name, item in slices.items()}
            for variant, slices in totals.items()
        },
        "confidence_intervals": {
            variant: {
                name: [compute_interval(resamples) for resamples in item.resample_mae().T]
                for name, item in slices.items()
            }
            for variant, slices in totals.items()
        },
        "best_local": controls,
        "gains": {
            f"{variant}_vs_{control}": {
                name: compute_gain(totals[variant][name], comparable[control][name])
                for name in scores.slice_names
            }
            for variant, control in COMPARISONS
            if variant in totals and control in comparable
        },
        "coverage": _compute_means(scores, COVERAGE_KEYS),
        "interval_score": _compute_means(scores, INTERVAL_SCORE_KEYS),
        "speed_mae": {variant: slices["all"] for variant, slices in speed_errors.items()},
        "speed_mae_by_slice": speed_errors,
        "onset_ap": {x: compute_average_precision(item).tolist() for x, item in onsets.items()},
        "onset_calibration_error": {
            x: compute_calibration_error(item).tolist() for x, item in onsets.items()
        },
        "sites": {site_id: _describe_site_scores(scores, site_id) for site_id in site_ids},
        "mae_by_block": {
            variant: item.compute_mae(np.eye(len(item.error_sums))).tolist()
            for variant, slices in totals.items()
            for item in [slices["all"]]
        },
    }


def choose_best_local_controls(totals: dict[str, dict[str, ErrorTotals]]) -> dict[str, str]:
    """Return per slice the best of `local`, `trees` and their mean, or {} unless all were run."""
    if MEAN_VARIANT not in totals:
        return {}
    return {
        name: min(
            (*MEAN_MEMBERS, MEAN_VARIANT),
            key=lambda variant: totals[variant][name].compute_mae().mean(),
        )
        for name in totals[MEAN_VARIANT]
    }


def _compute_means(scores: Scores, keys: dict[str, str]) -> dict[str, dict[str, list[float]]]:
    """Return the means per horizon by variant and slice, for the variants that have `keys`."""
    return {
        variant: {
            name: scores.sum_sites(variant, key).compute_mae().tolist()
            for name, key in keys.items()
            if scores.has_key(variant, key)
        }
        for variant in scores.totals
        if scores.has_key(variant, keys["all"])
    }


def _describe_site_scores(scores: Scores, site_id: str) -> dict[str, Any]:
    totals = {variant: sites[site_id]["all"] for variant, sites in scores.totals.items()}
    entry: dict[str, Any] = {
        "mae": {variant: item.compute_mae().tolist() for variant, item in totals.items()},
        "coverage": {
            variant: sites[site_id][COVERAGE_KEYS["all"]].compute_mae().tolist()
            for variant, sites in scores.totals.items()
            if COVERAGE_KEYS["all"] in sites[site_id]
        },
    }
    if "joint" in totals and "local" in totals:
        entry["joint_vs_local"] = compute_gain(totals["joint"], totals["local"])
    return entry


def remove_gains_without_neighbors(report: dict[str, Any], backtests: list[Backtest]) -> None:
    """Without a neighbor, `joint` and its controls differ only by the noise of training."""
    neighbors = {
        site_id: backtest.manifest.sites[site_id].neighbors
        for backtest in backtests
        for site_id in backtest.list_scored_sites()
    }
    for site_id, entry in report["sites"].items():
        if "joint_vs_local" in entry and not neighbors[site_id]:
            entry["joint_vs_local"] = Gain(math.nan, [math.nan] * 2, [math.nan] * len(HORIZONS_MIN))
    if not any(neighbors.values()):
        for control in ("local", "best_local", "no_gradient"):
            report["gains"].pop(f"joint_vs_{control}", None)
