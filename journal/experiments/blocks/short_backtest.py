"""Print the errors of a short backtest: 21 days of history, and a few days of the middle span.

    python short_backtest.py DATA/PEMS08 joint [--live]

For other block sizes, change MAX_BLOCK_SIZE in region/blocks.py. With --live each batch is used 8
times, so that a site's blocks take turns. A replay trains all blocks in every step.
"""

import sys
from pathlib import Path

from msgspec.structs import replace

from splitcast.evaluation.backtest import load_inputs, run_backtest
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.model.config import ModelConfig

SCORED_DAY_COUNTS = {"LUZERN": 7, "AMSTERDAM": 2}

if __name__ == "__main__":
    directory, variant, is_live = Path(sys.argv[1]), sys.argv[2], "--live" in sys.argv
    target = "speed" if directory.name == "METR-LA" else "flow"
    manifest, dataset = load_inputs(directory / "contiguous", directory / "readings.npz", target, 0)
    day_rows = 86400 // manifest.parameters.interval_s
    start = dataset.row_count * 3 // 5 // day_rows * day_rows
    history_rows = min(21 * day_rows, start)
    stop = start + SCORED_DAY_COUNTS.get(directory.name, 3) * day_rows
    dataset = dataset.select_rows(start - history_rows, stop)
    update_counts = (24_000, 48) if is_live else (3000, 24)
    schedule = BacktestSchedule(
        history_rows, range(history_rows, dataset.row_count), *update_counts
    )
    manifest = replace(manifest, parameters=replace(manifest.parameters, replay=not is_live))
    scores = run_backtest(Backtest(manifest, dataset, schedule, ModelConfig()), [variant])
    for name in ("all", "sudden_change", "feed_late", "feed_outage"):
        print(name, scores.sum_sites(variant, name).compute_mae())
