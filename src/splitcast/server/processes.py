"""Starts a server's child processes, which run its release and end with it.

A fork takes milliseconds, and shares the server's memory. But it inherits the locks that other
threads hold, so it is safe only while there is no other thread. A server's threads therefore end
when they are idle. While one remains, as at a replica, the child is a new interpreter, which costs
about 0.6 s of CPU time and 23 MB more. journal/worker-restarts.md compares the alternatives.
"""

import asyncio
import gc
import logging
import os
import pickle
import signal
import stat
import sys
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from splitcast.release import spawn_module
from splitcast.system.priority import end_with_parent
from splitcast.system.tuning import (
    DEFAULT_FULL_COLLECTION_THRESHOLD,
    configure_process,
    set_full_collection_threshold,
)

THREAD_POLL_PERIOD_S = 0.02
MAX_THREAD_POLL_COUNT = 10
REAP_POLL_PERIOD_S = 0.02

logger = logging.getLogger(__name__)


async def start_process(
    function: Callable[..., object], arguments: tuple[Any, ...], descriptors: Collection[int]
) -> int:
    """Call the module-level `function` with picklable `arguments` in a child. Return its pid.

    The child has `descriptors` under the same numbers. It ignores SIGINT, and blocks SIGIO.
    """
    for _ in range(MAX_THREAD_POLL_COUNT):
        # The threads of the replaced pool finish their jobs, and then end.
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor())
        if len(os.listdir("/proc/self/task")) == 1:
            return fork_process(function, arguments, descriptors)
        await asyncio.sleep(THREAD_POLL_PERIOD_S)
    call = pickle.dumps((os.getpid(), function, arguments)).hex()
    try:
        for descriptor in descriptors:
            os.set_inheritable(descriptor, True)
        return spawn_module(__name__, [call], signal.valid_signals())
    finally:
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)


async def reap_process(pid: int) -> int:
    """Wait for the end of a child, and return its exit status."""
    while not (result := os.waitpid(pid, os.WNOHANG))[0]:
        await asyncio.sleep(REAP_POLL_PERIOD_S)
    return os.waitstatus_to_exitcode(result[1])


def fork_process(
    function: Callable[..., object], arguments: tuple[Any, ...], descriptors: Collection[int]
) -> int:
    """Like `start_process`, for a caller that has started no thread."""
    # Until the child has reset the handlers, a signal to it would reach this process's loop.
    parent_pid, mask = os.getpid(), signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    try:
        if pid := os.fork():
            return pid
        try:
            gc.freeze()  # a finalized object of the server would close a descriptor again
            _close_descriptors({0, 1, 2, *descriptors})
            _run_child(parent_pid, function, arguments)
        except Exception:
            logger.exception("a child process failed")
        finally:
            os._exit(1)  # it must not return to the server's stack
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _close_descriptors(kept_descriptors: set[int]) -> None:
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - kept_descriptors:
        with suppress(OSError):  # the listing's own descriptor
            if not stat.S_ISFIFO(os.fstat(descriptor).st_mode):  # libuv keeps a global pipe
                os.close(descriptor)


def _run_child(
    parent_pid: int, function: Callable[..., object], arguments: tuple[Any, ...]
) -> None:
    end_with_parent(parent_pid)
    set_full_collection_threshold(DEFAULT_FULL_COLLECTION_THRESHOLD)
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the server stops its children
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGIO, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, [signal.SIGIO])  # see Maintenance.follow_changes
    function(*arguments)
    os._exit(0)


if __name__ == "__main__":
    configure_process()
    _run_child(*pickle.loads(bytes.fromhex(sys.argv[1])))
