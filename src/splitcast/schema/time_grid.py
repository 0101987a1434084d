"""The region's time resolution and local calendar."""

import math
from datetime import date, datetime
from zoneinfo import ZoneInfo

import numpy as np

from splitcast.schema.arrays import Integers
from splitcast.schema.quantities import HORIZONS_MIN
from splitcast.schema.region_parameters import RegionParameters

HOUR_S = 3600
DAY_S = 86400
LABEL_S = 300
SATURDAY, SUNDAY = 5, 6
MAX_CACHED_HOUR_COUNT = 4096
_EPOCH = date(1970, 1, 1)


class _ZoneOffsets(dict[int, int]):
    """Seconds from UTC to local time, by hour since 1970."""

    def __init__(self, zone: ZoneInfo) -> None:
        self._zone = zone

    def __missing__(self, hour: int) -> int:
        if len(self) >= MAX_CACHED_HOUR_COUNT:
            self.clear()
        offset = datetime.fromtimestamp(hour * HOUR_S, self._zone).utcoffset()
        offset_s = self[hour] = int(offset.total_seconds()) if offset else 0
        return offset_s


def compute_label_spans(interval_s: int) -> list[tuple[int, int]]:
    """Return, in seconds from the origin, the start and end of what each horizon forecasts."""
    round_rows = math.floor if interval_s < LABEL_S else math.ceil
    ends_s = (round_rows(60 * horizon / interval_s) * interval_s for horizon in HORIZONS_MIN)
    return [(end_s - max(1, LABEL_S // interval_s) * interval_s, end_s) for end_s in ends_s]


class TimeGrid:
    """A row is one reading interval. A bin is the rows of one label.

    That is the whole rows inside the 5 minutes before a horizon, or the one longer row that
    contains them.
    """

    def __init__(self, parameters: RegionParameters) -> None:
        self.interval_s = parameters.interval_s
        self.window_days = parameters.history_days
        self.rows_per_bin = max(1, LABEL_S // self.interval_s)
        self.bin_s = self.rows_per_bin * self.interval_s
        last_rows = np.array(compute_label_spans(self.interval_s))[:, 1] // self.interval_s - 1
        # Offsets from the origin of each label's rows [rows_per_bin, 3].
        self.label_rows = last_rows - np.arange(self.rows_per_bin)[:, None]
        self.label_ends_s = (last_rows + 1) * self.interval_s  # [3] offsets for read_means
        self._key = self.interval_s, self.window_days, parameters.time_zone, *parameters.holidays
        self._offsets_s = _ZoneOffsets(ZoneInfo(parameters.time_zone))
        self._holidays = {(date.fromisoformat(day) - _EPOCH).days for day in parameters.holidays}

    def __eq__(self, other: object) -> bool:
        return isinstance(other, TimeGrid) and self._key == other._key

    def __hash__(self) -> int:
        return hash(self._key)

    def convert_to_local(self, timestamps: Integers) -> Integers:
        """Return the local wall-clock time of Unix timestamps, in seconds since 1970."""
        hours = (timestamps // HOUR_S).tolist()
        return timestamps + np.fromiter(map(self._offsets_s.__getitem__, hours), np.int64)

    def get_local_hours(self, timestamps: Integers) -> Integers:
        """Return the local hour of the day of Unix timestamps, from 0 to 23."""
        return self.convert_to_local(timestamps) % DAY_S // HOUR_S

    def get_weekdays(self, days: Integers) -> Integers:
        """Return 0 (Monday) to 6 for local day numbers. A holiday counts as a Sunday."""
        weekdays = (days + _EPOCH.weekday()) % 7
        for holiday in self._holidays:
            weekdays[days == holiday] = SUNDAY
        return weekdays
