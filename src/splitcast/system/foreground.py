"""Lets a long computation on another thread pause while this process runs a step.

NumPy releases the GIL in most calls, and a thread that computes beside the step takes it each time.
The step then takes several times as long. Thread priorities have no effect on the GIL.
"""

import threading
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, nullcontext
from typing import TypeVar

POLL_PERIOD_S = 0.005
MAX_PAUSE_S = 0.5  # so that the computation also ends if the foreground is never idle
MAX_PAUSED_SHARE = 0.6  # of the time in `pause_between_items`, for the same reason
MIN_TURN_COUNT = 5  # of blocks; the work on fewer is short
SHORT_WAIT_S = 0.03  # a usual commit, after which the step goes on

_Item = TypeVar("_Item")

_thread_ids: set[int] = set()  # of the process, like the GIL
_paused_ids: set[int] = set()
_urgent_ids: set[int] = set()  # which are in `take_turn`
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
    """Return whether the foreground should leave the GIL to `take_turn` between its steps."""
    return bool(_urgent_ids)


def take_turns(items: Collection[_Item]) -> Iterator[_Item]:
    """Yield each item while no thread is in the foreground, which leaves gaps for that.

    Two threads that make small NumPy calls together need twice the CPU time, and gain nothing.
    """
    with take_turn() if len(items) >= MIN_TURN_COUNT else nullcontext():
        yield from pause_between_items(items)


def pause_between_items(items: Collection[_Item]) -> Iterator[_Item]:
    """Like `take_turns`, but the foreground leaves no gaps for it, and any turn goes first."""
    start_time, paused_s = time.monotonic(), 0.0
    for item in items:
        now = time.monotonic()
        max_paused_s = MAX_PAUSE_S + MAX_PAUSED_SHARE * (now - start_time)
        if len(items) >= MIN_TURN_COUNT and paused_s < max_paused_s:
            yield_to_foreground()
            paused_s += time.monotonic() - now
        yield item


@contextmanager
def take_turn() -> Iterator[None]:
    """Enter between two pieces of the foreground's work, and delay its next optional one."""
    _urgent_ids.add(thread_id := threading.get_ident())
    try:
        yield_to_foreground()
        yield
    finally:
        _urgent_ids.discard(thread_id)


def yield_to_foreground() -> None:
    """Wait until no thread is in the foreground. A thread that is in it does not wait.

    A thread without a turn also waits for those that have one.
    """
    deadline = time.monotonic() + MAX_PAUSE_S
    while threading.get_ident() not in _thread_ids and (now := time.monotonic()) < deadline:
        is_idle = all(_wait_starts.get(item, now) < now - SHORT_WAIT_S for item in [*_thread_ids])
        if is_idle and (not _urgent_ids or threading.get_ident() in _urgent_ids):
            break
        _paused_ids.add(threading.get_ident())
        time.sleep(POLL_PERIOD_S)
    _paused_ids.discard(threading.get_ident())
