"""The kernel's order of a site's work: every server runs before any worker.

A worker's weight is low, and not zero: it is what training keeps under a flood of requests. Weights
count only within a scheduler group, and Linux makes a group of each session unless control groups
apply. journal/server-process.md has the measurements.
"""

import ctypes
import io
import os
import random
import signal
import struct
import threading
import time
from contextlib import suppress
from functools import partial
from math import log
from pathlib import Path
from typing import NamedTuple

WORKER_NICE = 10  # a tenth of a server's weight
MIN_GROUP_NICE = 3  # half of a server's weight
MAX_NICE_WORKERS_PER_CPU = 8  # more of them would outweigh a server
# SCHED_IDLE has a still lower weight. But the kernel then counts a worker's CPU as idle, and wakes
# servers there although another CPU is free.
LOWEST_NICE = 19
MAX_LOWEST_DETECTOR_COUNT = 200
NICE_WEIGHT_RATIO = 1.25  # of two successive levels, in Linux
AUTOGROUP_RETRY_DELAY_S = 1.0  # without root, all processes together may make 10 changes a second
PR_SET_PDEATHSIG = 1
SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
# Since Linux 6.12, a thread that wakes up preempts one that has a longer time slice.
SERVER_SLICE_NS = 100_000
# A step, and a post, end before another worker replaces their caches. The shorter slice runs first.
STEP_SLICE_NS, WORKER_SLICE_NS = 5_000_000, 20_000_000
SCHED_FLAG_RESET_ON_FORK = 1  # threads started later get the default time slice

_libc = ctypes.CDLL(None)


class WorkerPriority(NamedTuple):
    nice: int = WORKER_NICE
    is_batch: bool = False  # with SCHED_BATCH, a waking worker preempts no other
    group_nice: int | None = None  # of its own session; None if the colocated sites share one


def select_worker_priority(colocated_count: int | None, detector_count: int) -> WorkerPriority:
    """`colocated_count` is the number of sites of this site's supervisor, if it has one.

    Among many sites, or an unknown number, a worker's weight follows its detectors. With a small
    site's weight, a hub would get a small site's share of the CPUs whenever all workers are busy. A
    large site's threads also preempt the others when they wake up, as they do each time that they
    get the GIL back.
    """
    weight = max(detector_count / MAX_LOWEST_DETECTOR_COUNT, 1)
    level_count = round(log(weight, NICE_WEIGHT_RATIO))
    if colocated_count is None:
        return WorkerPriority(group_nice=max(WORKER_NICE - level_count, MIN_GROUP_NICE))
    if colocated_count <= MAX_NICE_WORKERS_PER_CPU * len(os.sched_getaffinity(0)):
        return WorkerPriority()
    nice = max(LOWEST_NICE - level_count, 0)
    return WorkerPriority(nice, is_batch=nice > WORKER_NICE)


def lower_thread_priority(thread_id: int, priority: WorkerPriority) -> None:
    """The threads that it starts afterwards inherit the priority."""
    with suppress(OSError):  # it has ended, or its priority is lower already
        os.setpriority(os.PRIO_PROCESS, thread_id, priority.nice)
    if priority.is_batch:
        _set_scheduling(thread_id, os.SCHED_BATCH, 0, priority.nice, WORKER_SLICE_NS)


def lower_own_priority(priority: WorkerPriority) -> None:
    lower_thread_priority(0, priority)
    if priority.group_nice is not None:
        os.setsid()
        lower_weight = partial(_lower_group_weight, priority.group_nice)
        threading.Thread(target=lower_weight, name="priority", daemon=True).start()


def prioritize_serving_thread() -> None:
    """Let the calling thread preempt workers. Its share of the CPU does not change."""
    policy = os.sched_getscheduler(0)
    _set_scheduling(0, policy, SCHED_FLAG_RESET_ON_FORK, os.nice(0), SERVER_SLICE_NS)


def prioritize_step_thread() -> None:
    """Among the workers of many sites, let the calling thread run before other threads."""
    if os.sched_getscheduler(0) == os.SCHED_BATCH:
        _set_scheduling(0, os.SCHED_BATCH, 0, os.nice(0), STEP_SLICE_NS)


class CpuWaitClock:
    """How long one thread has waited for a CPU. It keeps its file open."""

    def __init__(self) -> None:
        self._file: io.FileIO | None = None

    def read_wait_s(self) -> float:
        """Return the time of the thread that called first, or 0 if the kernel does not tell."""
        try:
            self._file = self._file or io.FileIO("/proc/thread-self/schedstat")
            return int(os.pread(self._file.fileno(), 100, 0).split()[1]) / 1e9
        except OSError:
            return 0.0

    def __del__(self) -> None:
        if self._file:
            self._file.close()


def end_with_parent(parent_pid: int) -> None:
    _libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    if os.getppid() != parent_pid:
        os._exit(1)


def _set_scheduling(thread_id: int, policy: int, flags: int, nice: int, slice_ns: int) -> None:
    if number := SCHED_SETATTR_NUMBERS.get(os.uname().machine):
        layout = struct.Struct("IIQi4xQ16x")  # struct sched_attr
        _libc.syscall(number, thread_id, layout.pack(layout.size, policy, flags, nice, slice_ns), 0)


def _lower_group_weight(nice: int) -> None:
    with suppress(OSError):  # the kernel has no such groups
        while True:
            with suppress(BlockingIOError):
                Path("/proc/self/autogroup").write_text(str(nice))
                return
            time.sleep(random.uniform(0, AUTOGROUP_RETRY_DELAY_S))
