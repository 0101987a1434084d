"""Tables with a row per detector and day, and a column per time of day."""

import re
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from splitcast.history.time_grid import DAY_S
from splitcast.ingest.timestamps import format_clock

CLOCK_LABEL_PATTERN = re.compile(r"_?(\d\d?:\d\d[\d:\sapm\u2013-]*)", re.IGNORECASE)
NUMBERED_LABEL_PATTERN = re.compile(r"(\D{0,12})(\d{1,4})")
INTERVALS_PER_DAY = (24, 48, 96, 144, 288, 1440)


class TimeOfDayColumns(NamedTuple):
    times: dict[int, str]  # by column index
    period_s: int | None = None
    is_end_time: bool = False


def find_time_of_day_columns(header: Sequence[str]) -> TimeOfDayColumns | None:
    """Recognize labels such as "8:15", or a numbered series such as V00 to V95 that fills a day."""
    matches = enumerate(map(CLOCK_LABEL_PATTERN.fullmatch, header))
    times = {index: match[1] for index, match in matches if match}
    if len(times) >= 2:
        first, *_, last = times.values()
        is_end_time = bool(re.fullmatch(r"(24|0?0):00(:00)?", last)) and first != last
        if is_end_time:
            times[max(times)] = "24:00"
        return TimeOfDayColumns(times, is_end_time=is_end_time and not re.match(r"0?0:00", first))
    series: dict[str, dict[int, int]] = defaultdict(dict)
    for index, match in enumerate(map(NUMBERED_LABEL_PATTERN.fullmatch, header)):
        if match:
            series[match[1]][index] = int(match[2])
    for numbers in series.values():
        count, first_number = len(numbers), min(numbers.values())
        is_consecutive = list(numbers.values()) == list(range(first_number, first_number + count))
        if count in INTERVALS_PER_DAY and first_number <= 1 and is_consecutive:
            period_s = DAY_S // count
            times = {
                index: format_clock((number - first_number) * period_s)
                for index, number in numbers.items()
            }
            return TimeOfDayColumns(times, period_s)
    return None
