"""The samples that a history yields."""

from dataclasses import dataclass

from splitcast.history.arrays import Booleans, Floats, Integers
from splitcast.history.time_grid import TimeGrid

PAST_BINS = 12
ANALOG_PAST_BINS = 6
COVARIATE_BINS = 2


@dataclass(frozen=True, slots=True)
class Window:
    """The readings around B origins, in their own unit. Past bins are newest first."""

    labels: Floats  # [3, B, D] 0 if missing or stuck
    has_label: Booleans  # [3, B, D]
    values: Floats  # [L, B, D] bin means, 0 if missing
    validity: Floats  # [L, B, D] fraction of each bin's readings that are usable
    covariates: Floats  # [COVARIATE_BINS, B, covariate, D] code minus its mean, 0 if missing
    profile: Floats  # [3 + L, B, D] at the horizons, then in the past bins
    has_profile: Booleans  # [B, D]; if false, the profile is the detector's mean
    profile_confidence: Floats  # [B, D] from 0 without a profile to 1
    is_stuck_at_zero: Booleans  # [B, D]; if true, the readings and labels count as missing
    analogs: Floats  # [3 + ANALOG_PAST_BINS, lag, B, D] the same bins of other days, or NaN
    analog_similarity: Floats  # [lag, B]
    trends: Floats  # [trend, B, D] mean deviation from the profile over several hours
    day_fractions: Floats  # [B] local time of day
    weekdays: Integers  # [B]
    mean: Floats  # [D]
    scale: Floats  # [D] positive
    grid: TimeGrid


@dataclass(frozen=True, slots=True)
class LiveWindow:
    """The window at one origin, and the state of each detector's feed."""

    window: Window
    stuck_values: Floats  # [D] the value that a stuck detector repeats; NaN for the others
    is_stale: Booleans  # [D]
