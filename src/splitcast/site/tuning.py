"""Allocator and scheduler settings of a site process. journal/process-tuning.md has their gains.

A C library or kernel without one of these features ignores it.
"""

import ctypes
import os
import struct

M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -3, -8
PR_SET_THP_DISABLE = 41
SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
# Since Linux 6.12, a thread that wakes up preempts one that has a longer time slice.
SERVER_SLICE_NS = 100_000
SCHED_FLAG_RESET_ON_FORK = 1  # threads started later get the default time slice

_libc = ctypes.CDLL(None)


def configure_allocator() -> None:
    """Keep a step's temporary arrays in the heap, instead of faulting them in on every step."""
    if hasattr(_libc, "mallopt"):
        _libc.mallopt(M_ARENA_MAX, 1)
        _libc.mallopt(M_MMAP_THRESHOLD, 2 << 20)
        _libc.mallopt(M_TRIM_THRESHOLD, 8 << 20)


def disable_huge_pages() -> None:
    """NumPy requests them for the history, which gains nothing from them.

    A virtual machine may return its free huge pages to the host, and the first access to one then
    takes about 20 ms. journal/restart-time.md has the measurements.
    """
    _libc.prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)


def prioritize_serving_thread() -> None:
    """Let the calling thread preempt trainers. Its share of the CPU does not change."""
    if number := SCHED_SETATTR_NUMBERS.get(os.uname().machine):
        layout = struct.Struct("IIQi4xQ16x")  # struct sched_attr
        policy, nice = os.sched_getscheduler(0), os.nice(0)
        attributes = layout.pack(
            layout.size, policy, SCHED_FLAG_RESET_ON_FORK, nice, SERVER_SLICE_NS
        )
        _libc.syscall(number, 0, attributes, 0)
