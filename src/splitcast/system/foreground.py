"""Lets a long computation on another thread pause while this process runs a step.

NumPy releases the GIL in most calls, and a thread that computes beside the step takes it each time.
The step then takes several times as long. Thread priorities have no effect on the GIL.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

POLL_PERIOD_S = 0.005
MAX_PAUSE_S = 0.5  # so that the computation also ends if the foreground is never idle

_thread_ids: set[int] = set()  # of the process, like the GIL


@contextmanager
def run_in_foreground() -> Iterator[None]:
    _thread_ids.add(thread_id := threading.get_ident())
    try:
        yield
    finally:
        _thread_ids.discard(thread_id)


def yield_to_foreground() -> None:
    """Wait until no thread is in the foreground. A thread that is in it does not wait."""
    deadline = time.monotonic() + MAX_PAUSE_S
    while _thread_ids and threading.get_ident() not in _thread_ids and time.monotonic() < deadline:
        time.sleep(POLL_PERIOD_S)
