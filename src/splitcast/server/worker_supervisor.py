"""The server's control of its worker: it replaces one that has ended or is hung."""

import asyncio
import logging
import os
import signal
import socket
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from splitcast.ipc.channel import Channel
from splitcast.ipc.interfaces import WorkerArguments
from splitcast.ipc.shared_record import SharedRecord
from splitcast.server.processes import fork_process, start_process
from splitcast.system.clocks import read_monotonic
from splitcast.system.priority import WorkerPriority, lower_thread_priority
from splitcast.system.process_state import SchedulerStatistics, inspect_process

MIN_RESTART_DELAY_S = 0.05
MAX_RESTART_DELAY_S = 5.0  # also the uptime after which the delay is reset
REAP_POLL_PERIOD_S = 0.02
STOP_TIMEOUT_S = 2.0
CHECK_PERIOD_S = 2.0  # a worker publishes at least once a second
RECHECK_PERIOD_S = 0.25
MAX_BLOCKED_CHECK_COUNT = 3
MAX_STARVED_CPU_SHARE = 0.25  # of a core, for all threads
MIN_STARVED_WAIT_SHARE = 0.25  # of the step thread's time, whatever the other threads get
MAX_SAMPLE_AGE_S = 2.0
MAX_SILENT_CPU_S = 120.0  # a start with 5,000 detectors takes up to 41 s

logger = logging.getLogger(__name__)


class WorkerSupervisor:
    """Starts, watches and reaps one worker at a time, and owns the memory that they share."""

    def __init__(
        self,
        directory: Path,
        priority: WorkerPriority,
        lock_descriptor: int,
        run_worker: Callable[[WorkerArguments, str], NoReturn],
    ) -> None:
        """Fork the first worker, which shares this process's memory. No thread may run yet.

        Each worker holds the directory's lock too, so that no other site starts before its end.
        """
        self.publication_record, self.lease_record = SharedRecord(), SharedRecord()
        self._directory, self._priority = str(directory), priority
        self._run_worker = run_worker
        self._shared_descriptors = (
            self.publication_record.descriptor,
            self.lease_record.descriptor,
            lock_descriptor,
        )
        self._socket, worker_socket = socket.socketpair()
        with worker_socket:
            self.pid: int | None = fork_process(run_worker, *self._build_arguments(worker_socket))
        self._seen_version = self._blocked_count = 0
        self._silence_cpu_s: float | None = None
        self._runnable_sample: tuple[float, float] | None = None  # the time and the CPU time
        self._statistics: SchedulerStatistics | None = None

    async def wait_for_exit(self, channel: Channel) -> int:
        """Connect `channel` to the present worker, and return its exit status once it is reaped."""
        await channel.loop.create_unix_connection(lambda: channel, sock=self._socket)
        await channel.disconnected.wait()
        self._send_signal(signal.SIGKILL)
        return await self._reap_worker()

    async def run_successors(self, channel: Channel, exit_status: int) -> None:
        """Start a worker after each exit, until this task is cancelled."""
        delay_s = MIN_RESTART_DELAY_S
        while True:
            logger.error("the worker has ended", extra={"exit_status": exit_status})
            await asyncio.sleep(delay_s)
            start_time = read_monotonic()
            try:
                await self._start_worker()
                exit_status = await self.wait_for_exit(channel)
            except OSError as error:
                logger.error("cannot start a worker", extra={"cause": str(error)})
            was_stable = read_monotonic() - start_time > MAX_RESTART_DELAY_S
            delay_s = MIN_RESTART_DELAY_S if was_stable else min(2 * delay_s, MAX_RESTART_DELAY_S)

    def check_progress(self, channel: Channel) -> None:
        """From now on, kill a worker that stops publishing, unless it only waits for its turn.

        A successor of one that waits for a CPU, the disk or this process would only wait longer.
        """
        version, delay_s = self.publication_record.version[0], CHECK_PERIOD_S
        if version != self._seen_version or self.pid is None:
            self._seen_version, self._blocked_count, self._silence_cpu_s = version, 0, None
        else:
            states, cpu_s = inspect_process(self.pid)
            is_waiting = not states.isdisjoint((b"R", b"D")) or channel.has_pending_io()
            self._blocked_count = (
                0 if is_waiting or channel.is_answering else self._blocked_count + 1
            )
            if self._silence_cpu_s is None:
                self._silence_cpu_s = cpu_s
            delay_s = RECHECK_PERIOD_S if self._blocked_count else delay_s
            if (
                self._blocked_count >= MAX_BLOCKED_CHECK_COUNT
                or cpu_s - self._silence_cpu_s > MAX_SILENT_CPU_S
            ):
                logger.error("the worker is hung")
                self._send_signal(signal.SIGKILL)
                self._blocked_count = 0
        channel.loop.call_later(delay_s, self.check_progress, channel)

    def is_worker_starved(self, channel: Channel) -> bool:
        """Return whether it has waited for a CPU or for this process since the last call."""
        states, cpu_s = inspect_process(self.pid) if self.pid else (set(), 0.0)
        now, previous = read_monotonic(), self._runnable_sample
        is_runnable = b"R" in states or channel.has_pending_io()
        self._runnable_sample = (now, cpu_s) if is_runnable else None
        if self._measure_wait_share() >= MIN_STARVED_WAIT_SHARE:
            return True
        # The kernel counts a wait only once it has ended.
        if not (previous and self._runnable_sample) or now - previous[0] > MAX_SAMPLE_AGE_S:
            return False
        return cpu_s - previous[1] < MAX_STARVED_CPU_SHARE * (now - previous[0])

    async def stop_worker(self) -> None:
        """Call it after cancelling the tasks that wait for the worker."""
        for signal_numbers in ((signal.SIGTERM, signal.SIGCONT), (signal.SIGKILL,)):
            for signal_number in signal_numbers:
                self._send_signal(signal_number)
            with suppress(TimeoutError):
                await asyncio.wait_for(self._reap_worker(), STOP_TIMEOUT_S)

    def _measure_wait_share(self) -> float:
        """Return the step thread's share of waiting for a CPU, or 0 without a recent sample."""
        previous, self._statistics = self._statistics, None
        with suppress(OSError):  # the worker has ended, or the kernel does not tell
            self._statistics = SchedulerStatistics(self.pid) if self.pid else None
            if previous and read_monotonic() - previous.sample_time <= MAX_SAMPLE_AGE_S:
                return previous.measure_shares()[1]
        return 0.0

    def _build_arguments(
        self, worker_socket: socket.socket
    ) -> tuple[tuple[WorkerArguments, str], tuple[int, ...]]:
        """Return the arguments of `run_worker`, and the descriptors that the worker keeps."""
        descriptors = worker_socket.fileno(), *self._shared_descriptors
        return (WorkerArguments(self._priority, *descriptors[:3]), self._directory), descriptors

    async def _start_worker(self) -> None:
        self._socket, worker_socket = socket.socketpair()
        with worker_socket:
            self.pid = await start_process(self._run_worker, *self._build_arguments(worker_socket))
        lower_thread_priority(self.pid, self._priority)
        self._blocked_count, self._silence_cpu_s = 0, None

    def _send_signal(self, signal_number: signal.Signals) -> None:
        if self.pid:
            os.kill(self.pid, signal_number)

    async def _reap_worker(self) -> int:
        while self.pid:
            pid, wait_status = os.waitpid(self.pid, os.WNOHANG)
            if pid:
                self.pid = None
                return os.waitstatus_to_exitcode(wait_status)
            await asyncio.sleep(REAP_POLL_PERIOD_S)
        return 0
