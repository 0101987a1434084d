"""Chooses the length of the next window of a gap, from the outcomes of the earlier ones."""

from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.sources.polls import SourceError


class WindowLength:
    def __init__(self, overlap_s: float, interval_s: int) -> None:
        self._min_s, self._overlap_s = interval_s, int(overlap_s)
        # `_stable_s` is that to which it returns after an error that may have another cause.
        self.seconds = self._stable_s = max(int(overlap_s), HOUR_S)

    def observe_success(self, is_quick: bool) -> None:
        max_s = DAY_S if is_quick else self._stable_s
        self.seconds = max(min(2 * self.seconds, max_s), self.seconds)

    def observe_doubt(self, duration_s: int, is_quick: bool, is_tie: bool, share: float) -> None:
        """A later reply with more records, or with fewer, shows that one of the two is whole."""
        if duration_s < self.seconds:  # the gap was shorter than a window
            return
        can_double = is_quick and not is_tie and duration_s <= DAY_S // 2
        factor = 2 if can_double else 0.5 if is_tie or share < 1 else 0.9
        min_s = min(self._overlap_s // 2, self.seconds)  # a shorter one has hardly fewer records
        self.seconds = max(int(factor * duration_s), min_s, self._min_s)
        self._stable_s = min(self._stable_s, self.seconds)

    def observe_failure(self, error: SourceError, duration_s: int) -> None:
        """A feed may answer a long range with almost any error."""
        if not (error.retry_after_s or error.is_unrelated_to_request):
            self.seconds = max(duration_s // 2, self._min_s)
        if error.code in ("source_too_large", "source_timeout"):
            self._stable_s = min(self._stable_s, self.seconds)
