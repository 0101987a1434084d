"""Pauses one server process between its polls while the machine's workers wait for their CPUs."""

import asyncio
import os
import time
from collections.abc import Callable

from splitcast.http.cpu_table import CpuTable
from splitcast.http.poll_control import BURST_PERIOD_S, MAX_PERIOD_S, CpuSample
from splitcast.server.api_server import ApiServer
from splitcast.system.process_state import SchedulerStatistics

MIN_SAMPLE_PERIOD_S, MAX_SAMPLE_PERIOD_S = 0.25, 0.75
CPU_TIME_PER_SAMPLE_S = 0.004  # between those, so that a busy process notices an overload sooner
# A process below this share of a core only reports its worker, at a longer period.
MAX_QUIET_SHARE, QUIET_SAMPLE_PERIOD_S = 0.002, 1.5
MIN_WORKER_SAMPLE_PERIOD_S = 0.45  # a shorter one may contain no step
MIN_BATCH_SIZE = 0.9  # requests per period, from which polling costs less than waking for each
# A pause follows this many iterations of the loop, since a post or a handshake needs several, or
# this much CPU time. More time than that lengthens the pause.
ITERATIONS_PER_PAUSE, CPU_TIME_PER_PAUSE_S = 3, 0.004
# Below the timeouts of clients and of deploy/haproxy.cfg: a reconnect costs as much as 30 requests.
MAX_REQUEST_DELAY_S = 0.35
SHORT_PAUSE_S = 0.02  # the limit while leases are renewed, or clients wait for a handshake
MIN_REPLICATING_SHARE = 0.1  # below it, the pauses of a replica's main server would gain little


class PollPacer:
    def __init__(
        self,
        api: ApiServer,
        get_worker_pid: Callable[[], int | None] = lambda: None,
        is_replicating: Callable[[], bool] = lambda: False,
    ) -> None:
        self._api, self._queue, self._counters = api, api.limiter.requests, api.counters
        self._get_worker_pid, self._is_replicating = get_worker_pid, is_replicating
        self._table: CpuTable | None = None
        self._sample_time, self._sample_cpu_time = time.monotonic(), time.thread_time()
        self._response_count = 0  # at the last sample
        self._worker: SchedulerStatistics | None = None
        self._worker_shares = 0.0, 0.0
        self._period_s, self._is_pacing = 0.0, False
        self._timer: asyncio.TimerHandle | None = None

    def update_period(self) -> None:
        """Report this process's CPU time and its worker's. Call it at least once a second."""
        now, cpu_time = time.monotonic(), time.thread_time()
        if (elapsed_s := now - self._sample_time) < MIN_SAMPLE_PERIOD_S:
            return
        share = (cpu_time - self._sample_cpu_time) / elapsed_s
        is_quiet = share < MAX_QUIET_SHARE and not self._is_pacing
        if is_quiet and elapsed_s < QUIET_SAMPLE_PERIOD_S:
            return
        response_count = self._counters.get_response_count()
        response_rate = (response_count - self._response_count) / elapsed_s
        self._sample_time, self._sample_cpu_time = now, cpu_time
        self._response_count = response_count
        try:
            table = self._get_table()
            table.write_sample(
                CpuSample(now, share, response_rate, *self._measure_worker_shares(now))
            )
            period_s = 0 if is_quiet else table.update_state(now).period_s
        except OSError:  # the worker has just ended, or descriptors or memory are short
            period_s = 0
        if not is_quiet:
            self._apply_period(period_s, share, response_rate)

    def _apply_period(self, period_s: float, share: float, response_rate: float) -> None:
        is_busy = (
            share >= MIN_REPLICATING_SHARE
            if self._is_replicating()
            else response_rate * period_s >= MIN_BATCH_SIZE
            or share * period_s >= CPU_TIME_PER_PAUSE_S / 10
        )
        self._period_s, loop = period_s if is_busy else 0, asyncio.get_running_loop()
        if self._period_s and not self._is_pacing:
            self._is_pacing = True
            loop.call_soon(self._pause_loop, time.thread_time(), 1)
        if self._timer:
            self._timer.cancel()
        if share * MAX_SAMPLE_PERIOD_S > CPU_TIME_PER_SAMPLE_S:
            delay_s = max(CPU_TIME_PER_SAMPLE_S / share, 1.1 * MIN_SAMPLE_PERIOD_S)
            self._timer = loop.call_later(delay_s, self.update_period)

    def _pause_loop(self, start_cpu_time: float, iteration_count: int) -> None:
        """Runs in each iteration. During a pause, requests wait in the kernel and wake nothing."""
        self._is_pacing = self._period_s > 0
        if not self._is_pacing:
            return
        cpu_time, queue = time.thread_time(), self._queue
        is_limited = self._period_s > BURST_PERIOD_S  # a shorter period only collects requests
        period_count = is_limited * (cpu_time - start_cpu_time) / CPU_TIME_PER_PAUSE_S
        if period_count >= 1 or iteration_count >= ITERATIONS_PER_PAUSE:
            start_cpu_time, iteration_count = cpu_time, 0
            is_late = queue.waiting_count and queue.get_delay_s() > MAX_REQUEST_DELAY_S
            if not (is_late or self._api.limiter.handshakes.is_recovering()):
                is_short = self._is_replicating() or self._api.count_pending_clients()
                max_pause_s = SHORT_PAUSE_S if is_short else MAX_PERIOD_S
                time.sleep(min(max(period_count, 1) * self._period_s, max_pause_s))
        asyncio.get_running_loop().call_soon(self._pause_loop, start_cpu_time, iteration_count + 1)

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
