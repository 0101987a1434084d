"""Formats backtest and leakage reports for the terminal."""

import math
from collections.abc import Iterator
from typing import Any

import numpy as np
from rich import box
from rich.table import Table
from rich.text import Text

from splitcast.evaluation.metrics import Gain
from splitcast.evaluation.scores import DEAD_SLICE, GENERAL_SLICES, SPEED_KEYS, WORKING_SLICE
from splitcast.schema.quantities import HORIZONS_MIN

GAIN_SLICES = GENERAL_SLICES[:5]  # as many as fit 80 columns
MAX_MASKED_DETECTOR_COUNT = 5  # those with the most masked readings
SPEED_SLICES = list(SPEED_KEYS)[1:]


def build_tables(report: dict[str, Any]) -> Iterator[Table]:
    yield create_table(
        f"MAE, {report['scored_from']:%Y-%m-%d %H:%M} to {report['scored_to']:%Y-%m-%d %H:%M} UTC "
        "(slices: mean over horizons)",
        ["variant", *(f"{horizon} min" for horizon in HORIZONS_MIN)]
        + [name.replace("_", "\n") for name in GENERAL_SLICES[1:]],  # so that 80 columns suffice
        [
            [variant]
            + [format_number(value) for value in slices["all"]]
            + [format_number(np.mean(slices[name])) for name in GENERAL_SLICES[1:]]
            for variant, slices in report["variants"].items()
        ],
    )
    if counts := report["masked_readings"]:
        names = sorted(counts, key=counts.get, reverse=True)[:MAX_MASKED_DETECTOR_COUNT]
        yield create_table(
            f"Not scored: {sum(counts.values())} masked readings of {len(counts)} detectors",
            ["detector", "readings"],
            [[name, str(counts[name])] for name in names],
        )
    for key in (DEAD_SLICE, WORKING_SLICE):
        if any(key in slices for slices in report["variants"].values()):
            yield create_table(
                f"MAE at {key} detectors",
                ["variant", *(f"{horizon} min" for horizon in HORIZONS_MIN)],
                [
                    [variant, *map(format_number, slices[key])]
                    for variant, slices in report["variants"].items()
                ],
            )
    level = f"{report['confidence_level']:.0%} interval"
    if report["gains"]:
        yield create_table(
            f"Gain in percent of the control's MAE, with its {level}",
            ["comparison", *GAIN_SLICES],
            [
                [
                    name.replace("_vs_", " vs\n"),
                    *(format_gain(gains[key], "\n") for key in GAIN_SLICES),
                ]
                for name, gains in report["gains"].items()
            ],
        )
    if report["coverage"]:
        yield create_table(
            "Labels inside the 80% interval, in percent per horizon",
            ["variant", *next(iter(report["coverage"].values()))],
            [
                [variant, *(_format_percents(item) for item in shares.values())]
                for variant, shares in report["coverage"].items()
            ],
        )
    if report["speed_mae"]:
        yield create_table(
            "MAE of the speed forecast (slices: mean over horizons)",
            ["variant", *(f"{horizon} min" for horizon in HORIZONS_MIN), *SPEED_SLICES],
            [
                [variant, *map(format_number, slices["all"])]
                + [format_number(np.mean(slices[name])) for name in SPEED_SLICES]
                for variant, slices in report["speed_mae_by_slice"].items()
            ],
        )
    if report["onset_ap"]:
        yield create_table(
            "Average precision of the congestion probability, where traffic flows freely",
            ["variant", *(f"{horizon} min" for horizon in HORIZONS_MIN)],
            [[name, *map(format_number, item)] for name, item in report["onset_ap"].items()],
        )
    if "joint_vs_local" in report["gains"]:
        yield create_table(
            "MAE per site, mean over horizons",
            ["site", "local", "joint", f"gain in percent, {level}"],
            [
                [site_id]
                + [format_number(np.mean(site["mae"][name])) for name in ("local", "joint")]
                + [format_gain(site["joint_vs_local"])]
                for site_id, site in report["sites"].items()
            ],
        )


def build_leakage_tables(report: dict[str, Any]) -> Iterator[Table]:
    for key in ("no_known_readings", "one_known_day", "known_encoder"):
        sources = list({name: None for case in report["cases"].values() for name in case[key]})
        yield create_table(
            f"{key.replace('_', ' ').capitalize()}: MAE of the estimates (share that is exact)",
            ["case", "mean", *sources],
            [
                [name, format_number(case["mean_reading"])]
                + ["{mae:.2f} ({exact_percent:.1f}%)".format(**case[key][item]) for item in sources]
                for name, case in report["cases"].items()
            ],
        )
    if pools := {x: y["known_pools"] for x, y in report["cases"].items() if "known_pools" in y}:
        yield create_table(
            "Known pools: MAE of the estimates (near a detector's failure or return)",
            ["case", "unaided", "embeddings"],
            [
                [name, *map("{mae:.2f} ({mae_at_changes:.2f})".format_map, scores.values())]
                for name, scores in pools.items()
            ],
        )
    yield create_table(
        "Largest correlation of one value with one detector (levels / changes)",
        ["case", "unaided", "embeddings", "gradients"],
        [
            [name, *map("{level:.2f} / {change:.2f}".format_map, case["max_correlation"].values())]
            for name, case in report["cases"].items()
        ],
    )


def create_table(title: str, headers: list[str], rows: list[list[str]]) -> Table:
    table = Table(
        title=title, box=box.SIMPLE_HEAD, title_justify="left", padding=(0, 0), min_width=len(title)
    )
    for index, header in enumerate(headers):
        table.add_column(header.replace("_", " "), justify="right" if index else "left")
    for row in rows:
        table.add_row(*map(Text, row))
    return table


def format_number(value: float) -> str:
    return "n/a" if math.isnan(value) else f"{value:.{3 if value < 10 else 2}f}"


def _format_percents(shares: list[float]) -> str:
    return "n/a" if np.isnan(shares).all() else "/".join(f"{100 * x:.1f}" for x in shares)


def format_gain(gain: Gain, separator: str = " ") -> str:
    if not math.isfinite(gain.percent):
        return "n/a"
    digits = 2 if abs(gain.percent) < 5 else 1
    low, high = gain.interval
    return f"{gain.percent:+.{digits}f}{separator}[{low:.{digits}f},{high:.{digits}f}]"
