"""The logical region clock, and the checks that keep one bad clock from driving it.

Region time advances with the local monotonic clock and jumps forward to any trusted neighbor that
is ahead. It never moves backward.

It also follows the nominal time, a function of the wall clock alone that runs DRIFT_MARGIN faster
than any correct monotonic clock. So while the clocks are right, no site is ahead of the nominal
time, and a site that starts at it is above every step that it has served, whatever it has lost.

The justified time is the highest region time that a wall clock has set at any site's start, plus
the steps since. No jump of a running site raises it, so it bounds the jumps that neighbors accept.
"""

import math
import string

import xxhash

from splitcast.protocol.messages import Frame

DRIFT_MARGIN = 0.001
MAX_JUMP_S = 365 * 86400.0  # ahead of both the nominal time and the sender's justified time
MAX_START_TIME_S = 100 * 365 * 86400.0  # the highest region time that a wall clock can set
MAX_UNCONFIRMED_JUMP_S = 60.0
MAX_UNCONFIRMED_RECORD_S = 365 * 86400.0  # the lead that is remembered of a single frame
MAX_RATE_ERROR = 0.01
MAX_JUMP_RATE = 0.1  # seconds of jumps per second, which a clock may sustain
RATE_WINDOW_S = 15.0
# The running maximum of the skew decays at this rate, so that slow drift does not accumulate in it.
SKEW_DECAY_RATE = 0.001
ROUNDING_S = 1e-5  # added to a deadline, so that the step has changed at it


class RegionClock:
    """The region time, as an offset from the local monotonic clock that only grows."""

    def __init__(self, step_period_s: float, region_time: float, monotonic: float) -> None:
        self.step_period_s = step_period_s
        self.offset = region_time - monotonic
        self._slew_time = monotonic

    def get_time(self, monotonic: float) -> float:
        return monotonic + self.offset

    def get_step(self, monotonic: float, phase: float = 0.0) -> int:
        """Return the newest step whose `phase`, a fraction of the slot, has passed."""
        return math.floor((monotonic + self.offset) / self.step_period_s - phase)

    def get_step_time(self, step: int, phase: float) -> float:
        """Return a monotonic time at which `get_step` reaches `step`, despite rounding."""
        return (step + phase) * self.step_period_s - self.offset + ROUNDING_S

    def advance_to(self, region_time: float, monotonic: float) -> None:
        if region_time - monotonic > self.offset:
            self.offset = region_time - monotonic

    def slew_toward(self, region_time: float, monotonic: float) -> None:
        """Advance at a bounded rate, so that a step of the wall clock causes no jump."""
        max_gain_s = 2 * DRIFT_MARGIN * (monotonic - self._slew_time)
        self._slew_time = monotonic
        self.advance_to(min(region_time, self.get_time(monotonic) + max_gain_s), monotonic)


def extrapolate_region_time(region_time: float, elapsed_s: float) -> float:
    """Return an upper bound on the region time, `elapsed_s` of wall time after `region_time`."""
    return min(region_time + (1 + DRIFT_MARGIN) * max(elapsed_s, 0.0), MAX_START_TIME_S)


def compute_phase(site_id: str) -> float:
    """Return the fraction of a slot at which `site_id` runs its step.

    Ids that end in consecutive numbers are spread evenly, by multiples of the golden ratio.
    """
    prefix = site_id.rstrip(string.digits)
    number = int(site_id.removeprefix(prefix) or 0)
    return (xxhash.xxh3_64_intdigest(prefix.encode()) + number * 6765) % 10946 / 11000


class _GainLimit:
    """A leaky bucket of the seconds that a clock gains. No single frame can exceed it."""

    def __init__(self, leak_rate: float, limit_s: float, frame_count: int) -> None:
        self._leak_rate = leak_rate
        self._limit_s = limit_s
        self._max_gain_s = limit_s / frame_count
        self.level_s = 0.0

    def add_gain(self, gain_s: float, elapsed_s: float) -> bool:
        """Return whether the limit is exceeded. It clears RATE_WINDOW_S after the last gain."""
        gain_s -= self._leak_rate * elapsed_s
        if gain_s <= -self.level_s:
            self.level_s = 0.0
            return False
        level_s = self.level_s + min(gain_s, self._max_gain_s)
        self.level_s = min(level_s, self._limit_s + self._leak_rate * RATE_WINDOW_S)
        return self.level_s > self._limit_s


class ClockMonitor:
    """Classifies the clock of one incarnation of a neighbor."""

    def __init__(self, frame: Frame, arrival: float) -> None:
        self.is_fast = False  # its monotonic clock outruns the local one
        self.is_erratic = False  # its region time jumps repeatedly
        self.is_confirmed = False  # its last two frames agree on the region time
        self._arrival = arrival
        self._max_skew = frame.monotonic - arrival
        self._offset = frame.region_time - frame.monotonic
        self._rate_limit = _GainLimit(MAX_RATE_ERROR, MAX_RATE_ERROR * RATE_WINDOW_S, frame_count=4)
        self._jump_limit = _GainLimit(MAX_JUMP_RATE, limit_s=5.0, frame_count=10)

    def observe_frame(self, frame: Frame, arrival: float) -> None:
        """A bucket that is empty, and leaks more than it gains, stays as it is."""
        elapsed_s = arrival - self._arrival if arrival > self._arrival else 0.0
        self._arrival += elapsed_s
        # Network delay only lowers the skew, so its running maximum measures the rate.
        gain_s = frame.monotonic - arrival - self._max_skew
        if gain_s < -SKEW_DECAY_RATE * elapsed_s:
            gain_s = -SKEW_DECAY_RATE * elapsed_s
        self._max_skew += gain_s
        if self._rate_limit.level_s or gain_s > MAX_RATE_ERROR * elapsed_s:
            self.is_fast = self._rate_limit.add_gain(gain_s, elapsed_s)

        offset = frame.region_time - frame.monotonic
        jump_s = abs(offset - self._offset)
        self._offset = offset
        if self._jump_limit.level_s or jump_s > MAX_JUMP_RATE * elapsed_s:
            self.is_erratic = self._jump_limit.add_gain(jump_s, elapsed_s)
        self.is_confirmed = jump_s <= MAX_UNCONFIRMED_JUMP_S
