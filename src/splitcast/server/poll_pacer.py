"""Pauses one server process between its polls while the machine's workers wait for their CPUs."""

import asyncio
import os
import time
from collections.abc import Callable

from splitcast.http.cpu_table import CpuTable
from splitcast.http.poll_control import MAX_PERIOD_S, CpuSample
from splitcast.server.api_server import ApiServer
from splitcast.system.process_state import SchedulerStatistics

MIN_SAMPLE_PERIOD_S, MAX_SAMPLE_PERIOD_S = 0.25, 0.75
CPU_TIME_PER_SAMPLE_S = 0.004  # between those, so that a busy process notices an overload sooner
MIN_WORKER_SAMPLE_PERIOD_S = 0.45  # a shorter one may contain no step
MIN_BATCH_SIZE = 0.9  # requests per period, from which polling costs less than waking for each
CPU_TIME_PER_PERIOD_S = 0.004  # a longer iteration of the loop is followed by a longer pause
# Far below a client's usual timeout, since one that reconnects costs as much as 30 requests.
MAX_REQUEST_DELAY_S = 0.5
MAX_REPLICATING_PAUSE_S = 0.02  # of a replica's main server, since a lease needs several polls


class PollPacer:
    def __init__(
        self, api: ApiServer, get_worker_pid: Callable[[], int | None] = lambda: None
    ) -> None:
        self._queue, self._counters = api.limiter.requests, api.counters
        self._get_worker_pid, self.max_pause_s = get_worker_pid, MAX_PERIOD_S
        self._table: CpuTable | None = None
        self._sample_time, self._sample_cpu_time = time.monotonic(), time.thread_time()
        self._response_count = 0  # at the last sample
        self._worker: SchedulerStatistics | None = None
        self._worker_shares = 0.0, 0.0
        self._period_s, self._is_pacing = 0.0, False
        self._timer: asyncio.TimerHandle | None = None

    def update_period(self) -> None:
        """Report this process's CPU time and its worker's. Call it at least once a second."""
        now = time.monotonic()
        if (elapsed_s := now - self._sample_time) < MIN_SAMPLE_PERIOD_S:
            return
        cpu_time, response_count = time.thread_time(), self._counters.get_response_count()
        share = (cpu_time - self._sample_cpu_time) / elapsed_s
        response_rate = (response_count - self._response_count) / elapsed_s
        self._sample_time, self._sample_cpu_time = now, cpu_time
        self._response_count = response_count
        try:
            sample = CpuSample(now, share, response_rate, *self._measure_worker_shares(now))
            period_s = self._get_table().exchange_sample(sample).period_s
        except OSError:  # the worker has just ended, or descriptors or memory are short
            period_s = 0
        is_busy = (
            response_rate * period_s >= MIN_BATCH_SIZE
            or share * period_s >= CPU_TIME_PER_PERIOD_S / 10
        )
        self._period_s = period_s if is_busy else 0
        loop = asyncio.get_running_loop()
        if self._period_s and not self._is_pacing:
            self._is_pacing = True
            loop.call_soon(self._pause_loop, cpu_time)
        if self._timer:
            self._timer.cancel()
        if share * MAX_SAMPLE_PERIOD_S > CPU_TIME_PER_SAMPLE_S:
            delay_s = max(CPU_TIME_PER_SAMPLE_S / share, 1.1 * MIN_SAMPLE_PERIOD_S)
            self._timer = loop.call_later(delay_s, self.update_period)

    def _pause_loop(self, previous_cpu_time: float) -> None:
        """Runs in each iteration. Requests collect in the kernel meanwhile, and wake nothing."""
        self._is_pacing = self._period_s > 0
        if self._is_pacing:
            cpu_time = time.thread_time()
            period_count = max((cpu_time - previous_cpu_time) / CPU_TIME_PER_PERIOD_S, 1)
            if not (self._queue.waiting_count and self._queue.get_delay_s() > MAX_REQUEST_DELAY_S):
                time.sleep(min(period_count * self._period_s, self.max_pause_s))
            asyncio.get_running_loop().call_soon(self._pause_loop, cpu_time)

    def _get_table(self) -> CpuTable:
        """The process may have been moved to other CPUs."""
        cpus = os.sched_getaffinity(0)
        if self._table is None or self._table.cpus != cpus:
            self._table = CpuTable(cpus)
        return self._table

    def _measure_worker_shares(self, now: float) -> tuple[float, float]:
        pid, worker = self._get_worker_pid(), self._worker
        if worker is None or worker.pid != pid:
            self._worker, self._worker_shares = SchedulerStatistics(pid) if pid else None, (0, 0)
        elif now - worker.sample_time >= MIN_WORKER_SAMPLE_PERIOD_S:
            self._worker_shares = worker.measure_shares()
        return self._worker_shares
