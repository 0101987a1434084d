"""Tells whether a child process makes progress, from its state in /proc."""

import os
import time
import weakref
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path


def inspect_process(pid: int) -> tuple[set[bytes], float]:
    """Return the threads' states (R: runnable; D: waits for the disk), and the CPU time of all."""
    states, tick_count = set(), 0
    with suppress(OSError):  # a thread has ended
        for path in Path(f"/proc/{pid}/task").iterdir():
            fields = (path / "stat").read_bytes().rpartition(b")")[2].split()
            states.add(fields[0])
            tick_count += int(fields[11]) + int(fields[12])
        return states, tick_count / os.sysconf("SC_CLK_TCK")
    return {b"R"}, 0.0


def read_idle_s(cpus: Iterable[int]) -> float:
    """Return for how long `cpus` have been idle in all, with or without a pending disk request."""
    names, tick_count = {b"cpu%d" % cpu for cpu in cpus}, 0
    for line in Path("/proc/stat").read_bytes().splitlines():
        if (fields := line.split(maxsplit=6)) and fields[0] in names:
            tick_count += int(fields[4]) + int(fields[5])
    return tick_count / os.sysconf("SC_CLK_TCK")


class SchedulerStatistics:
    """For how long a process's main thread runs and waits for a CPU. It keeps its file open."""

    def __init__(self, pid: int) -> None:
        self.pid, self._descriptor = pid, os.open(f"/proc/{pid}/schedstat", os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)
        self.sample_time, self._times_ns = time.monotonic(), self._read_times_ns()

    def measure_shares(self) -> tuple[float, float]:
        """Return both as shares of the time since the last call. A wait counts once it ends."""
        previous_time, (run_ns, wait_ns) = self.sample_time, self._times_ns
        self.sample_time, self._times_ns = time.monotonic(), self._read_times_ns()
        elapsed_ns = 1e9 * (self.sample_time - previous_time)
        return (self._times_ns[0] - run_ns) / elapsed_ns, (self._times_ns[1] - wait_ns) / elapsed_ns

    def _read_times_ns(self) -> tuple[int, int]:
        fields = os.pread(self._descriptor, 100, 0).split()
        return int(fields[0]), int(fields[1])


class ProgressWatchdog:
    """For a process that only computes. Waiting for a CPU or the disk counts as progress."""

    def __init__(self, pid: int, timeout_s: float) -> None:
        self._pid, self._timeout_s = pid, timeout_s
        self._cpu_s, self._progress_time = 0.0, time.monotonic()

    def is_stalled(self) -> bool:
        """Return whether no call in the last `timeout_s` has seen it or its children work."""
        pids = [self._pid]
        with suppress(OSError):
            pids += map(
                int, Path(f"/proc/{self._pid}/task/{self._pid}/children").read_text().split()
            )
        samples = list(map(inspect_process, pids))
        cpu_s = sum(seconds for _, seconds in samples)
        if cpu_s != self._cpu_s or any(states & {b"R", b"D"} for states, _ in samples):
            self._cpu_s, self._progress_time = cpu_s, time.monotonic()
        return time.monotonic() - self._progress_time > self._timeout_s
