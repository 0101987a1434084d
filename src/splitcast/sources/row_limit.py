"""Finds the replies that a feed's limit of records may have cut off, in any order of those.

A reply is whole if another one has had more records. Otherwise its halves are requested again.
"""

import time
from collections import deque
from collections.abc import Iterable
from statistics import median_low

from splitcast.ingest.samples.mapping import FeedMapping, list_texts

ADVANCE_COUNT, MIN_BACKLOG_FACTOR = 10, 2  # a backlog advances by more than the feed's last updates
# Of the largest count, from which a reply is doubtful if the limit may count other records
INEXACT_SHARE = 0.8

Window = tuple[int, int]


class RowLimit:
    def __init__(self, mapping: FeedMapping | None, interval_s: int) -> None:
        is_inexact = mapping and (mapping.has_filter() or len(list_texts(mapping.records)) > 1)
        self.share, self._interval_s = INEXACT_SHARE if is_inexact else 1.0, interval_s
        self.max_count = 0
        # With the count and the missing ends of the reply that they divide
        self._halves: dict[Window, tuple[int, list[Window]]] = {}
        self._advances_s = deque[int]([0], ADVANCE_COUNT)  # of the newest reading, by poll
        self._advance_time = 0.0  # the Unix time of the last

    def observe_count(self, count: int) -> bool:
        """Return whether the reply may be cut off."""
        self.max_count = max(self.max_count, count)
        return self._is_doubtful(count)

    def observe_live_reply(self, count: int, advance_s: int) -> bool:
        """Return whether it may be a backlog that is cut off. A regular update is not checked."""
        regular_s = min(median_low(self._advances_s), time.time() - self._advance_time)
        is_backlog = advance_s > MIN_BACKLOG_FACTOR * max(regular_s, self._interval_s)
        if advance_s > 0:
            self._advances_s.append(advance_s)
            self._advance_time = time.time()
        return self.observe_count(count) and is_backlog

    def divide_window(self, start: int, end: int, count: int, ends: list[Window]) -> list[Window]:
        """Return the halves of a reply's whole range, which need no overlap.

        They cover its missing `ends`, which a limit of another kind may have caused.
        """
        middle = (start + end) // 2
        halves = [(middle, end), (start, middle)]
        self._halves |= dict.fromkeys(halves, (count, ends))
        return halves

    def add_ends(self, ends: list[Window]) -> list[Window]:
        """Request them like halves. With the overlap, each could cause its own reply again."""
        self._halves |= {window: (0, []) for window in ends}
        return ends

    def is_half(self, window: Window) -> bool:
        return window in self._halves

    def remove_whole_windows(self, windows: Iterable[Window]) -> tuple[Window, ...]:
        """Replace the halves of the replies that a larger one has since shown to be whole."""
        remaining: dict[Window, None] = {}
        for window in windows:
            count, ends = self._halves.get(window, (0, []))
            is_whole = count and not self._is_doubtful(count)
            remaining |= dict.fromkeys(self.add_ends(ends) if is_whole else [window])
        self._halves = {x: self._halves[x] for x in remaining if x in self._halves}
        return tuple(remaining)

    def _is_doubtful(self, count: int) -> bool:
        return count > 0 and count >= self.share * self.max_count
