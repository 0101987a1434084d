"""The operating system's clocks."""

import time
from functools import partial

from splitcast.schema.instant import Instant

# Unlike `time.monotonic`, this clock counts the time that the machine was suspended.
read_monotonic = partial(time.clock_gettime, time.CLOCK_BOOTTIME)


def read_instant() -> Instant:
    return Instant(read_monotonic(), time.time())
