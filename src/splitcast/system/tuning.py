"""Allocator and interpreter settings of a site. journal/process-tuning.md has their gains.

A C library or kernel without one of these features ignores it.
"""

import ctypes
import gc
import math
import resource
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -3, -8
PR_SET_DUMPABLE, PR_SET_THP_DISABLE = 4, 41
KEPT_HEAP_SIZE, HEAP_BLOCK_BYTES, BULK_HEAP_BLOCK_BYTES = 1 << 20, 2 << 20, 32 << 20
MIN_TRIM_PERIOD_S, MAX_TRIM_PERIOD_S = 5.0, 600.0
# Page faults between two checks that show bulk work. A small site's batches cause about 1,000.
MIN_BULK_FAULT_COUNT = 2048
BULK_TRIM_DURATION_S = 30.0  # after those faults, since their pages may still be in use
# A thread that waits for the GIL wakes up at the switch interval, and then asks for it. A short one
# serves it sooner beside a long job, but makes work while the holder itself waits for a CPU.
SHORT_SWITCH_INTERVAL_S, LONG_SWITCH_INTERVAL_S = 0.0005, 0.025
# Collections of the middle generation before a full one. A full one stops a hub's server for 0.1 s,
# and its long-lived objects, such as connections and layouts, are freed without it.
DEFAULT_FULL_COLLECTION_THRESHOLD, SERVER_FULL_COLLECTION_THRESHOLD = gc.get_threshold()[2], 100

_LIBC = ctypes.CDLL(None)


def configure_process(heap_block_bytes: int = HEAP_BLOCK_BYTES) -> None:
    """An allocation under `heap_block_bytes` reuses freed memory, instead of a new mapping."""
    # Keep a step's temporary arrays in the heap, instead of faulting them in on every step.
    if hasattr(_LIBC, "mallopt"):
        _LIBC.mallopt(M_ARENA_MAX, 1)
    _set_heap_block_size(heap_block_bytes)
    # NumPy requests huge pages for the history, which gains nothing from them. A virtual machine
    # may return its free ones to the host, and the first access to one then takes about 20 ms.
    _LIBC.prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
    # A site's processes open each other's /proc/PID/fd, which a file capability would forbid. A
    # process that lacks the capability still gets no access.
    _LIBC.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
    sys.setswitchinterval(SHORT_SWITCH_INTERVAL_S)


@contextmanager
def reuse_large_allocations() -> Iterator[None]:
    """For bulk work in a site's process, whose temporaries would each be a new mapping."""
    _set_heap_block_size(BULK_HEAP_BLOCK_BYTES)
    try:
        yield
    finally:
        _set_heap_block_size(HEAP_BLOCK_BYTES)
        release_free_memory()


def _set_heap_block_size(byte_count: int) -> None:
    if hasattr(_LIBC, "mallopt"):
        _LIBC.mallopt(M_MMAP_THRESHOLD, byte_count)
        _LIBC.mallopt(M_TRIM_THRESHOLD, 4 * byte_count)


def release_free_memory() -> None:
    """Return the heap's free pages to the kernel, except for those of a step's temporaries."""
    if hasattr(_LIBC, "malloc_trim"):
        _LIBC.malloc_trim(KEPT_HEAP_SIZE)


class HeapTrimmer:
    """Releases free memory after bulk work, and otherwise rarely.

    Preparing batches leaves about 3 MB free in the heap, and a release repeats their page faults.
    """

    def __init__(self) -> None:
        self._trim_time = self._bulk_time = -math.inf
        self._fault_count = 0

    def trim_if_due(self) -> None:
        now, fault_count = time.monotonic(), resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        if now < self._trim_time + MIN_TRIM_PERIOD_S:
            return
        if fault_count >= self._fault_count + MIN_BULK_FAULT_COUNT:
            self._bulk_time = now
        self._fault_count = fault_count
        if (
            self._trim_time < self._bulk_time + BULK_TRIM_DURATION_S
            or now >= self._trim_time + MAX_TRIM_PERIOD_S
        ):
            self._trim_time = now
            release_free_memory()


def set_full_collection_threshold(threshold: int) -> None:
    gc.set_threshold(*gc.get_threshold()[:2], threshold)


@contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """Building a hub's manifest would cause a full collection, which holds the GIL for 90 ms."""
    if was_enabled := gc.isenabled():  # only the thread that disables it enables it again
        gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


class SwitchInterval:
    """A worker's: long, except during a job that may hold the GIL for long.

    Loading, screening and scoring are no such jobs: NumPy, LMDB and SQLite release it often.
    """

    def __init__(self) -> None:
        self._lock, self._job_count = threading.Lock(), 0
        self.add_jobs(0)

    @contextmanager
    def shorten_for_job(self) -> Iterator[None]:
        self.add_jobs(1)
        try:
            yield
        finally:
            self.add_jobs(-1)

    def add_jobs(self, count: int) -> None:
        with self._lock:
            self._job_count += count
            sys.setswitchinterval(
                SHORT_SWITCH_INTERVAL_S if self._job_count else LONG_SWITCH_INTERVAL_S
            )
