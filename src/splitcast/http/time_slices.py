"""Gives background work on the event loop a share of the time, however long an iteration takes."""

from math import inf

MIN_SLICE_S, MAX_SLICE_S = 0.0005, 0.1
SLICE_SHARE = 0.25  # of the time that the rest of the loop has used since the previous slice


class TimeSlicer:
    def __init__(self) -> None:
        self._pause_time = inf  # at which the previous slice ended with work left

    def start_slice(self, now: float) -> float:
        """Return the time at which the slice must end."""
        duration_s = min(SLICE_SHARE * (now - self._pause_time), MAX_SLICE_S)
        self._pause_time = inf
        return now + max(duration_s, MIN_SLICE_S)

    def pause_work(self, now: float) -> None:
        """Call it at the end of a slice after which work is left."""
        self._pause_time = now
