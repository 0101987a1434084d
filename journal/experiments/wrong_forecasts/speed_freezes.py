"""python speed_freezes.py DATA: the masked shares of real speeds, with and without daily freezes.

The changes begin on day 15 of 50 at a fifth of up to 150 detectors. The last 17 days are counted.
"""

import sys
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import load_inputs
from splitcast.history.history import History
from splitcast.schema.readings import ReadingBlock

# The first hour, the range of the duration in minutes, and whether the value is always the same.
CASES = {
    "clean": None,
    "long freeze": (7, (300, 301), False),
    "short freeze": (7, (45, 115), False),
    "long rest": (0, (180, 300), True),
    "short rest": (2, (45, 115), True),
}
for name in ("METR-LA", "PEMS08", "PEMS04", "AMSTERDAM"):
    directory = Path(sys.argv[1], name)
    _, dataset = load_inputs(directory / "contiguous", directory / "readings.npz", "speed")
    interval_s, ids = dataset.parameters.interval_s, dataset.detector_ids[:150]
    day_rows = 86_400 // interval_s
    recorded = dataset.target_values[: 50 * day_rows, :150]
    rows = np.arange(len(recorded))
    times, counted = dataset.start + interval_s * rows, slice(-17 * day_rows, None)
    for is_rounded in (False, True):
        results = []
        for case, change in CASES.items():
            speeds, random = (
                np.rint(recorded) if is_rounded else recorded.copy(),
                np.random.default_rng(0),
            )
            is_changed = np.full(speeds.shape, change is None)
            for column in range(0, len(ids), 5) if change else ():
                hour, minutes, is_resting = change
                resting = np.rint(np.nanquantile(speeds[:, column], 0.85))
                for day in range(15, len(rows) // day_rows):
                    start = day * day_rows + (hour * 3600 + random.integers(1800)) // interval_s
                    run = slice(start, start + 60 * random.integers(*minutes) // interval_s)
                    value = resting if is_resting else speeds[start, column]
                    speeds[run, column] = np.where(speeds[run, column] > 0, value, np.nan)
                    is_changed[run, column] = True
            history = History(dataset.parameters, ids)
            history.add_readings(ReadingBlock(times, ids, {"speed": speeds}))
            is_masked = np.isnan(history.read_usable_rows(times[counted] // interval_s, "speed"))
            share = is_masked[(is_changed & (speeds > 0))[counted]].mean()
            results.append(f"{case} {share:.3%}")
        print(name, "rounded" * is_rounded, "; ".join(results), flush=True)
