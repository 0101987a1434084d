"""The clock of a record: Unix time at import, advancing with the monotonic clock.

Faults, polls and the load generator's processes share OFFSET_US, so a step of the wall clock
during a run cannot move a request into or out of a fault's window. RECORD_CLOCK_OFFSET_US replaces
it on a machine whose wall clock differs from that of the others.
"""

import os
import time

OFFSET_SAMPLE_COUNT = 10


def measure_offset_us() -> int:
    """Return Unix time minus monotonic time. A delay between the two reads only lowers a sample."""
    return max(time.time_ns() - time.monotonic_ns() for _ in range(OFFSET_SAMPLE_COUNT)) // 1000


OFFSET_US = int(os.environ.get("RECORD_CLOCK_OFFSET_US") or measure_offset_us())


def get_time() -> float:
    return time.monotonic() + OFFSET_US / 1e6
