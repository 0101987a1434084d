"""Background threads that end with a context."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def run_threads(threads: list[threading.Thread], stopped: threading.Event) -> Iterator[None]:
    """Start threads. On exit, set stopped and join them."""
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stopped.set()
        for thread in threads:
            thread.join()
