"""Draws a backtest report as one figure."""

from datetime import timedelta
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from splitcast.evaluation.metrics import Gain


def save_plots(report: dict[str, Any], path: Path) -> None:
    gains = report["gains"].get("joint_vs_local")
    row_count = 2 if gains else 1
    figure = Figure(figsize=(12, 4 * row_count), layout="constrained")
    axes = figure.subplots(row_count, 2, squeeze=False)
    _plot_horizons(axes[0, 0], report)
    _plot_blocks(axes[0, 1], report)
    if gains:
        _plot_gains(axes[1, 0], "Joint against local, per slice", gains)
        site_gains = {name: site["joint_vs_local"] for name, site in report["sites"].items()}
        _plot_gains(axes[1, 1], "Joint against local, per site", site_gains)
    figure.savefig(path)


def _plot_horizons(axes: Axes, report: dict[str, Any]) -> None:
    horizons = report["horizons_min"]
    for variant, slices in report["variants"].items():
        low, high = np.transpose(report["confidence_intervals"][variant]["all"])
        axes.plot(horizons, slices["all"], marker="o", label=variant)
        axes.fill_between(horizons, low, high, alpha=0.1)
    axes.set(title="Error per horizon", xlabel="minutes", ylabel="MAE", xticks=horizons)
    axes.legend()


def _plot_blocks(axes: Axes, report: dict[str, Any]) -> None:
    block = timedelta(seconds=report["block_s"])
    for errors in report["mae_by_block"].values():
        times = [report["scored_from"] + index * block for index in range(len(errors))]
        axes.plot(times, np.mean(errors, axis=1))
    axes.set(title="Error over time", ylabel="MAE, mean over horizons")
    axes.tick_params(axis="x", labelrotation=30)


def _plot_gains(axes: Axes, title: str, gains: dict[str, Gain]) -> None:
    positions = np.arange(len(gains))
    low, high = np.transpose([gain.interval for gain in gains.values()])
    axes.barh(positions, [gain.percent for gain in gains.values()])
    axes.hlines(positions, low, high, color="black")
    axes.set_yticks(positions, list(gains), parse_math=False)
    axes.invert_yaxis()
    axes.set(title=title, xlabel="MAE reduction in percent, with confidence interval")
