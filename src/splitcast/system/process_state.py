"""Tells whether a child process makes progress, from its state in /proc."""

import os
import time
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
