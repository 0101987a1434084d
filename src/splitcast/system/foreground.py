"""Lets a long computation on another thread pause while this process runs a step.

NumPy releases the GIL in most calls, and a thread that computes beside the step takes it each time.
The step then takes several times as long. Thread priorities have no effect on the GIL.
"""

import threading
import time
from collections.abc import Iterable, Iterator
from typing import TypeVar

POLL_PERIOD_S = 0.005
MAX_PAUSE_S = 0.5  # so that the computation also ends if the foreground is never idle
SHORT_WAIT_S = 0.03  # a usual commit, after which the step goes on

_Item = TypeVar("_Item")

_thread_ids: set[int] = set()  # of the process, like the GIL
_paused_ids: set[int] = set()
_urgent_ids: set[int] = set()  # which are in `take_turns`
_wait_starts: dict[int, float] = {}  # by thread id; monotonic


class _Foreground:
    def __enter__(self) -> None:
        _thread_ids.add(threading.get_ident())

    def __exit__(self, *_: object) -> None:
        _thread_ids.discard(threading.get_ident())


class _Wait:
    """For a wait without the GIL. A computation resumes only if it lasts over SHORT_WAIT_S."""

    def __enter__(self) -> None:
        _wait_starts[threading.get_ident()] = time.monotonic()

    def __exit__(self, *_: object) -> None:
        _wait_starts.pop(threading.get_ident(), None)  # a commit's wait can contain another one


# Classes, because a step would spend 20 us on each context manager that is made from a generator.
run_in_foreground, leave_foreground = _Foreground, _Wait


def has_paused_threads() -> bool:
    """Return whether a computation waits for the foreground, whose optional work should end."""
    return bool(_paused_ids - _urgent_ids)


def has_urgent_threads() -> bool:
    """Return whether the foreground should leave the GIL to `take_turns` between its steps."""
    return bool(_urgent_ids)


def take_turns(items: Iterable[_Item]) -> Iterator[_Item]:
    """Yield each item while no thread is in the foreground, for work that a client waits for.

    Two threads that make small NumPy calls together need twice the CPU time, and gain nothing.
    """
    _urgent_ids.add(thread_id := threading.get_ident())
    try:
        for item in items:
            if _thread_ids:
                yield_to_foreground()
            yield item
    finally:
        _urgent_ids.discard(thread_id)


def yield_to_foreground() -> None:
    """Wait until no thread is in the foreground. A thread that is in it does not wait."""
    deadline = time.monotonic() + MAX_PAUSE_S
    while threading.get_ident() not in _thread_ids and (now := time.monotonic()) < deadline:
        if all(_wait_starts.get(item, now) < now - SHORT_WAIT_S for item in [*_thread_ids]):
            break
        _paused_ids.add(threading.get_ident())
        time.sleep(POLL_PERIOD_S)
    _paused_ids.discard(threading.get_ident())
