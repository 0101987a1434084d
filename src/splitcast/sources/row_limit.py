"""Finds the replies that a feed's limit of rows may have cut off, in any order of those rows.

A reply is whole if another one has had more rows. Otherwise its halves are requested again.
"""

import time
from collections import deque
from collections.abc import Iterable
from statistics import median_low

MIN_DIVIDED_SHARE = 0.25  # of the overlap, below which half of a window has hardly fewer rows
ADVANCE_COUNT, MIN_BACKLOG_FACTOR = 10, 2  # a backlog advances by more than the feed's last updates

Window = tuple[int, int]


class RowLimit:
    def __init__(self, overlap_s: float, interval_s: int) -> None:
        self._min_duration_s = max(MIN_DIVIDED_SHARE * overlap_s, interval_s)
        self.max_count = 0
        self._doubtful_windows: set[Window] = set()  # the halves of replies with `max_count` rows
        self._whole_windows: set[Window] = set()
        self._advances_s = deque[int]([0], ADVANCE_COUNT)  # of the newest reading, by poll
        self._advance_time = 0.0  # the Unix time of the last

    def is_undivided(self, duration_s: int) -> bool:
        return duration_s <= self._min_duration_s

    def observe_count(self, row_count: int) -> bool:
        """Return whether the reply may be cut off."""
        if row_count > self.max_count:
            self._whole_windows |= self._doubtful_windows
            self.max_count, self._doubtful_windows = row_count, set()
        return row_count == self.max_count > 0

    def observe_live_reply(self, row_count: int, advance_s: int) -> bool:
        """Return whether it may be a backlog that is cut off. A regular update is not checked."""
        regular_s = min(median_low(self._advances_s), time.time() - self._advance_time)
        is_backlog = advance_s > MIN_BACKLOG_FACTOR * regular_s
        if advance_s > 0:
            self._advances_s.append(advance_s)
            self._advance_time = time.time()
        return self.observe_count(row_count) and is_backlog and not self.is_undivided(advance_s)

    def divide_window(self, start: int, end: int) -> list[Window]:
        """Return the halves of the last observed reply."""
        middle = (start + end) // 2
        self._doubtful_windows |= {*(halves := [(middle, end), (start, middle)])}
        return halves

    def remove_whole_windows(self, windows: Iterable[Window]) -> list[Window]:
        """Omit the halves of those replies that a larger one has since shown to be whole."""
        whole_windows, self._whole_windows = self._whole_windows, set()
        return [window for window in windows if window not in whole_windows]
