"""Utilization and steal time of the sites' CPUs, which show whether a timing is trustworthy."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import psutil

from verification.clock import get_time

SAMPLE_PERIOD_S = 1.0


class CpuUsage:
    def __init__(self, cpus: list[int]) -> None:
        self._cpus = cpus
        self._samples: list[tuple[float, float, float]] = []  # Unix time, idle and steal seconds

    @contextmanager
    def collect_samples(self) -> Iterator[None]:
        stopped = threading.Event()

        def sample_until_stopped() -> None:
            while not stopped.wait(SAMPLE_PERIOD_S):
                self._add_sample()

        thread = threading.Thread(target=sample_until_stopped)
        self._add_sample()
        thread.start()
        try:
            yield
        finally:
            stopped.set()
            thread.join()

    def get_fractions(self, start: float, end: float) -> dict[str, float]:
        """Return the idle and stolen fractions of CPU time between two Unix times."""
        times, *counters = np.transpose(self._samples)
        span = np.clip([start, end], times[0], times[-1])
        duration_s = max(np.ptp(span), SAMPLE_PERIOD_S)
        return {
            name: round(float(np.ptp(np.interp(span, times, counter)) / duration_s), 3)
            for name, counter in zip(("idle", "steal"), counters, strict=True)
        }

    def _add_sample(self) -> None:
        times = psutil.cpu_times(percpu=True)
        rows = [(times[cpu].idle + times[cpu].iowait, times[cpu].steal) for cpu in self._cpus]
        self._samples.append((get_time(), *np.mean(rows, axis=0)))
