"""One detector's actual values before the history's window, from the reading store."""

from collections.abc import Callable, Iterable

import numpy as np

from splitcast.history.arrays import Floats, Integers, average_present
from splitcast.history.history import History
from splitcast.history.time_grid import DAY_S
from splitcast.region.readings import ReadingBlock

BlockReader = Callable[[int, int], Iterable[ReadingBlock]]  # yields the readings in [start, end)


def read_actuals(
    history: History, read_blocks: BlockReader, detector_id: str, end_times: Integers
) -> Floats:
    """Like History.read_actuals, for ascending end_times. Only the window has been screened."""
    grid, target = history.grid, history.parameters.target
    actuals = history.read_actuals(end_times, detector_id)[:, 0]
    last_expired = (history.latest_timestamp or 0) - history.parameters.history_days * DAY_S
    end_times = end_times[end_times - grid.bin_s <= last_expired]
    if not len(end_times):
        return actuals
    start, end = end_times.item(0) - grid.bin_s, end_times.item(-1)
    times = np.arange(start, end, grid.interval_s)
    values = np.full(len(times), np.nan, np.float32)
    for block in read_blocks(max(start, 0), end):
        if target in block.values and detector_id in block.detector_ids:
            column = block.detector_ids.index(detector_id)
            rows, readings = times.searchsorted(block.timestamps), block.values[target][:, column]
            values[rows] = readings
            if target == "speed" and "flow" in block.values:  # an empty road has no speed
                values[rows[(readings == 0) & (block.values["flow"][:, column] == 0)]] = np.nan
    for first, stop, _ in history.get_suspect_spans(detector_id, start, end):
        values[(times >= first) & (times < stop)] = np.nan
    bins = np.add.outer(np.arange(grid.rows_per_bin), times.searchsorted(end_times - grid.bin_s))
    actuals[: len(end_times)] = average_present(values[bins])
    return actuals
