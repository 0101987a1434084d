"""Allocator and interpreter settings of a site. journal/process-tuning.md has their gains.

A C library or kernel without one of these features ignores it.
"""

import ctypes
import sys

M_TRIM_THRESHOLD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -3, -8
PR_SET_THP_DISABLE = 41
# A request or a step gives up the GIL at each system call, and waits this long for a busy thread.
SWITCH_INTERVAL_S = 0.0005


def configure_process() -> None:
    libc = ctypes.CDLL(None)
    # Keep a step's temporary arrays in the heap, instead of faulting them in on every step.
    if hasattr(libc, "mallopt"):
        libc.mallopt(M_ARENA_MAX, 1)
        libc.mallopt(M_MMAP_THRESHOLD, 2 << 20)
        libc.mallopt(M_TRIM_THRESHOLD, 8 << 20)
    # NumPy requests huge pages for the history, which gains nothing from them. A virtual machine
    # may return its free ones to the host, and the first access to one then takes about 20 ms.
    libc.prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
    sys.setswitchinterval(SWITCH_INTERVAL_S)
