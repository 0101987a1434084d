"""Screens stored readings from before the window of the history in memory."""

from collections.abc import Callable, Iterable, Sequence

import msgspec
import numpy as np

from splitcast.history.history import History
from splitcast.history.screening.closures import find_nearby_detectors
from splitcast.history.screening.reference import TOLERANCES
from splitcast.region.manifest import Link
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S

# Bounds the memory and time of a request. A larger site's level is estimated from a sample.
MAX_SAMPLE_DETECTORS = 100

BlockReader = Callable[[int, int], Iterable[ReadingBlock]]  # yields the readings in [start, end)


def get_window_start(history: History) -> int:
    """Return the time of the oldest reading that history shows."""
    window_s = history.parameters.history_days * DAY_S
    return (history.latest_timestamp or 0) - window_s + history.grid.interval_s


def screen_stored_readings(
    history: History,
    read_blocks: BlockReader,
    links: Sequence[Link],
    aliases: dict[str, str],
    detector_id: str,
    times: range,
) -> History:
    """Return a history of the stored readings at times, screened against the days before them."""
    all_ids, parameters = history.detector_ids, history.parameters
    column = all_ids.index(detector_id)
    columns = {column, *find_nearby_detectors(all_ids, links)[column].tolist()} - {len(all_ids)}
    columns.update(range(0, len(all_ids), -(-len(all_ids) // MAX_SAMPLE_DETECTORS)))
    # Whole days, so that nearby ranges get the same verdicts. The next day can prove a run.
    start, end = max(times.start, 0) // DAY_S * DAY_S, (times.stop // DAY_S + 2) * DAY_S
    day_count = max(parameters.history_days, (end - start) // DAY_S)
    detector_ids = [all_ids[index] for index in sorted(columns)]
    stored = History(
        msgspec.structs.replace(parameters, history_days=day_count),
        detector_ids,
        links,
        {alias: key for alias, key in aliases.items() if key in detector_ids},
    )
    stored.set_annotations(history.annotations)
    stored.add_blocks(read_blocks(max(start - parameters.history_days * DAY_S, 0), start))
    stored_peaks = np.array([stored.get_level_limits(key)[0] for key in detector_ids])
    stored.add_blocks(read_blocks(start, end))
    # The days before start can all lie in a long drop or a wrong unit, which history has outlasted.
    peaks = np.array([history.get_level_limits(key)[0] for key in detector_ids])
    factor = TOLERANCES[parameters.target].level_factor  # a smaller difference masks nothing
    is_changed = (peaks > factor * stored_peaks) | (stored_peaks > factor * peaks)
    # A shift of the site masks every detector, whatever its own change.
    is_shifted = 2 * is_changed.sum() >= (peaks + stored_peaks > 0).sum() > 0
    if is_shifted or is_changed[detector_ids.index(detector_id)]:
        stored.unmask_levels(history.get_level_limits(detector_id)[1])
    return stored
