"""Builds the backtest's JSON document."""

from datetime import UTC, datetime
from typing import Any

import numpy as np

from splitcast.evaluation.metrics import CONFIDENCE_LEVEL, compute_gain, compute_interval
from splitcast.evaluation.scores import SLICES, Scores
from splitcast.region.manifest import HORIZONS_MIN

REPORT_VERSION = 1
COMPARISONS = (  # (variant, control)
    ("joint", "local"),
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
        variant: {name: scores.sum_sites(variant, name) for name in SLICES}
        for variant in scores.totals
    }
    site_ids = sorted(next(iter(scores.totals.values())))
    return {
        "format_version": REPORT_VERSION,
        "horizons_min": HORIZONS_MIN,
        "scored_from": datetime.fromtimestamp(scores.start, UTC),
        "scored_to": datetime.fromtimestamp(scores.end, UTC),
        "block_s": scores.block_s,
        "confidence_level": CONFIDENCE_LEVEL,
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
        "gains": {
            f"{variant}_vs_{control}": {
                name: compute_gain(totals[variant][name], totals[control][name]) for name in SLICES
            }
            for variant, control in COMPARISONS
            if variant in totals and control in totals
        },
        "sites": {site_id: _describe_site(scores, site_id) for site_id in site_ids},
        "mae_by_block": {
            variant: item.compute_mae(np.eye(len(item.error_sums))).tolist()
            for variant, slices in totals.items()
            for item in [slices["all"]]
        },
    }


def _describe_site(scores: Scores, site_id: str) -> dict[str, Any]:
    totals = {variant: sites[site_id]["all"] for variant, sites in scores.totals.items()}
    entry: dict[str, Any] = {
        "mae": {variant: item.compute_mae().tolist() for variant, item in totals.items()}
    }
    if "joint" in totals and "local" in totals:
        entry["joint_vs_local"] = compute_gain(totals["joint"], totals["local"])
    return entry
