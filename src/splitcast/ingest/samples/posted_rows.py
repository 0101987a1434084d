"""What a post's timestamps show about its feed. The site's PeriodGuard compares them over time."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples.gaps import MIN_PART_S, compute_remainders
from splitcast.ingest.samples.samples import Samples


@dataclass
class PostedRows:
    """Detectors are indexes into the site's detector ids."""

    # Each array is [2, row]: the detector and the time of the rows that state no period. The time
    # lies in the row's interval, and at its start if the row is on the grid.
    unstated: list[NDArray[np.int64]] = field(default_factory=list)
    stated_detectors: list[NDArray[np.int32]] = field(default_factory=list)

    def has_unaligned_rows(self, interval_s: int) -> bool:
        """Such rows are rejected, but may show that the accepted ones have a shorter period."""
        return any((rows[1] % interval_s).any() for rows in self.unstated)

    def add_unstated(self, samples: Samples, interval_s: int, is_end_time: bool) -> None:
        """Record the `samples` without a period_s, before they are aligned."""
        samples = samples[samples["period_s"] == 0]
        times = samples["timestamp"]
        if is_end_time:
            is_aligned = compute_remainders(times, interval_s, is_end_time) == 0
            times = np.where(is_aligned, (times - 1) // interval_s * interval_s, times)
        self.unstated.append(np.array([samples["detector"], times])[:, times % MIN_PART_S == 0])
