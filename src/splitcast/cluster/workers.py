"""The worker pool for per-site set-up tasks (journal/region-creation.md)."""

import _thread
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager

from splitcast.system.parent_monitor import start_parent_monitor

WORKERS_PER_CPU = 2  # a worker waits for fsync for a third to a half of its time
MIN_TASKS_PER_PROCESS = 8  # starting a process costs about as much as one task
THREAD_NAME_PREFIX = "site-setup"


@contextmanager
def create_worker_pool(task_count: int) -> Iterator[Executor]:
    """No task runs after the block has ended, so the caller can then remove the tasks' output."""
    worker_count = WORKERS_PER_CPU * len(os.sched_getaffinity(0))
    process_count = min(worker_count, task_count // MIN_TASKS_PER_PROCESS)
    executor: Executor
    if process_count < 2:
        executor = ThreadPoolExecutor(worker_count, THREAD_NAME_PREFIX)
    else:
        context = multiprocessing.get_context("spawn")
        executor = ProcessPoolExecutor(process_count, context, start_parent_monitor)
    lock = threading.Lock()

    def stop_executor() -> None:
        with lock:
            executor.shutdown(cancel_futures=True)

    with _defer_interrupts(stop_executor):
        try:
            yield executor
        finally:
            stop_executor()


@contextmanager
def _defer_interrupts(cancel_work: Callable[[], None]) -> Iterator[None]:
    """A KeyboardInterrupt within the executor's code could leave one of its locks held."""
    interrupts = []

    def record_interrupt(number: int, _: object) -> None:
        interrupts.append(number)
        _thread.start_new_thread(cancel_work, ())  # unlike Thread.start, it takes no lock

    numbers = [x for x in signal.Signals if signal.getsignal(x) is signal.default_int_handler]
    for number in numbers:
        signal.signal(number, record_interrupt)
    try:
        yield
    finally:
        for number in numbers:
            signal.signal(number, signal.default_int_handler)
        if interrupts:
            raise KeyboardInterrupt
