"""Tables with a row per detector and day, and a column per time of day."""

import re
from collections import defaultdict
from typing import NamedTuple

from splitcast.ingest.samples.column_names import match_roles
from splitcast.ingest.samples.samples import QUANTITIES
from splitcast.ingest.samples.timestamps import format_clock
from splitcast.ingest.tables.columns import Header
from splitcast.schema.time_grid import DAY_S

CLOCK_LABEL_PATTERN = re.compile(r"_?(\d\d?:\d\d[\d:\sapm\u2013-]*)", re.IGNORECASE)
NUMBERED_LABEL_PATTERN = re.compile(r"(\D{0,40})(\d{1,4})")
MIDNIGHT_PATTERN = re.compile(r"0+([:.]00)*|12:00(:00)? ?AM", re.IGNORECASE)
LAST_HOUR_PATTERN = re.compile(r"23:\d\d(:00)?|11:\d\d(:00)? ?PM", re.IGNORECASE)
INTERVALS_PER_DAY = (24, 48, 96, 144, 288, 1440)


class TimeOfDayColumns(NamedTuple):
    times: dict[int, str]  # by column index
    series_names: list[str]  # per column, if there are several series
    period_s: int | None = None
    is_end_time: bool = False


def find_time_of_day_columns(header: Header, quantity: str) -> TimeOfDayColumns | None:
    """Recognize labels such as "8:15", or a numbered series such as V00 to V95 that fills a day."""
    cells = {index: header.cells[index] for index in sorted(header.list_available())}
    matches = {index: CLOCK_LABEL_PATTERN.fullmatch(cell) for index, cell in cells.items()}
    if len(times := {index: match[1] for index, match in matches.items() if match}) >= 2:
        indexes = list(times)
        for outer, inner in (indexes[:2], indexes[:-3:-1]):
            if MIDNIGHT_PATTERN.fullmatch(times[outer]) and LAST_HOUR_PATTERN.match(times[inner]):
                times[outer] = "24:00"
        has_end = any(time.startswith("24:00") for time in times.values())
        has_start = any(map(MIDNIGHT_PATTERN.fullmatch, times.values()))
        return TimeOfDayColumns(times, [], is_end_time=has_end and not has_start)
    series: dict[str, dict[int, int]] = defaultdict(dict)
    for index, cell in cells.items():
        if match := NUMBERED_LABEL_PATTERN.fullmatch(cell):
            series[match[1].strip(" _-")][index] = int(match[2])
    times, names, period_s = {}, [], None
    for name, numbers in series.items():
        count, first_number = len(numbers), min(numbers.values())
        is_complete = sorted(numbers.values()) == list(range(first_number, first_number + count))
        is_other = any(role in QUANTITIES and role != quantity for role, _ in match_roles(name))
        if count in INTERVALS_PER_DAY and first_number <= 1 and is_complete and not is_other:
            period_s = period_s or DAY_S // count
            if period_s * count == DAY_S:
                names += [name] * count
                times |= {
                    key: format_clock((n - first_number) * period_s) for key, n in numbers.items()
                }
    return TimeOfDayColumns(times, names * (len(set(names)) > 1), period_s) if times else None
