"""The operating system's clocks."""

import time

from splitcast.protocol.clock import Instant


def read_monotonic() -> float:
    """Unlike `time.monotonic`, this clock counts the time that the machine was suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def read_instant() -> Instant:
    return Instant(read_monotonic(), time.time())
