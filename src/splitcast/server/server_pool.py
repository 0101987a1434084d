"""The main server's control of its extra servers: their number, their state and their totals."""

import asyncio
import dataclasses
import logging
import os
import signal
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

from splitcast.http.endpoint import Endpoint
from splitcast.http.limits import ApiCounters
from splitcast.http.rate_limits import BucketAllocator, BucketRows
from splitcast.http.server_table import MAX_SERVER_COUNT, ServerTable
from splitcast.schema.status import SiteStatus
from splitcast.server.api_server import ApiServer
from splitcast.server.extra_server_process import ExtraServerProcess
from splitcast.server.poll_pacer import PollPacer
from splitcast.server.server_count import (
    MAX_REPLICATING_CONNECTIONS,
    ServerCountPolicy,
    count_excess_connections,
)
from splitcast.server.server_interfaces import ExtraServerArguments, ServingState
from splitcast.server.site_endpoints import ServerUsage, build_site_endpoints
from splitcast.server.site_server import SiteServer
from splitcast.settings.routes import read_routes
from splitcast.system.clocks import read_monotonic

MIN_CHECK_PERIOD_S = 0.25
MAX_CHECK_PERIOD_S = 1.0  # a longer time may be a pause of the whole site
BUSY_SHARE = 0.25  # of a core
MIN_CHECKED_CONNECTIONS = 16  # a site with one process and fewer connections has nothing to check
MAX_SHED_COUNT = 100  # in each check, of the connections beyond the main server's soft limit
MAX_SILENCE_S = 10.0  # of an extra server, before it counts as hung
USAGE_TIMEOUT_S = 0.25
MIN_RESTART_DELAY_S = 0.05
MAX_RESTART_DELAY_S = 5.0  # also the uptime after which the delay is reset

logger = logging.getLogger(__name__)


class ServerPool:
    """Owns the main server's API, and as many extra server processes as the load needs."""

    def __init__(
        self,
        site: SiteServer,
        worker_endpoints: Sequence[Endpoint],
        run_extra_server: Callable[[ExtraServerArguments], object],
        lock_descriptor: int,
        server_count: int | None,
    ) -> None:
        """Without a `server_count`, it varies from 1 to the number of available cores."""
        self._site, self._run_extra_server = site, run_extra_server
        self._lock_descriptor = lock_descriptor
        self._table = ServerTable()
        self._buckets = BucketAllocator(self._table)
        self._site_endpoints = build_site_endpoints(site, self.collect_usage)
        endpoints = [*worker_endpoints, *self._site_endpoints]
        self.api = ApiServer(site, endpoints, self._table, self._assign_bucket_rows)
        self.api.load_certificate()
        self._pacer = PollPacer(self.api, site.get_worker_pid, site.has_replicas)
        site.loader.load_certificate = self._load_certificate
        site.on_reconfigured, site.add_server_counts = self.reload_servers, self.add_server_counts
        max_count = server_count or min(len(os.sched_getaffinity(0)), MAX_SERVER_COUNT)
        self._policy = ServerCountPolicy(server_count or 1, max_count, bool(server_count))
        self._tasks: dict[int, asyncio.Task[None]] = {}  # by server index
        self._processes: dict[int, ExtraServerProcess] = {}  # the same
        self.api.router.stalls.has_other_servers = lambda: bool(self._tasks) or site.has_replicas()
        self._ended_counters, self._ended_cpu_s = ApiCounters(), 0.0
        self._state_number = 0
        self._is_stopping, self._check_time = False, 0.0
        self._cpu_times: dict[object, float] = {}  # at the last check, by pid; None is this process

    def start_servers(self) -> None:
        self._listener = self.api.start()
        self._listener.on_accepted = self._observe_connections
        self.api.router.stalls.on_tick = self._run_tick
        self._apply_count()

    async def stop_servers(self) -> None:
        self._is_stopping = True
        for task in self._tasks.values():
            task.cancel()
        await asyncio.gather(*self._tasks.values(), return_exceptions=True)
        await self.api.stop()

    def reload_servers(self) -> None:
        """When it returns, no process begins a request with the previous tokens or record."""
        self._state_number += 1
        for process in self._processes.values():
            process.send_signal(signal.SIGIO)
        self.api.reload()

    def add_server_counts(self, status: SiteStatus) -> None:
        status.server_count = 1 + sum(each.is_serving for each in self._processes.values())
        status.open_connections = int(sum(self._table.open_counts))

    async def collect_usage(self) -> ServerUsage:
        """A process that has ended or does not answer counts with its last report."""
        calls = [each.request_usage() for each in self._processes.values() if each.is_serving]
        if calls:
            await asyncio.wait(calls, timeout=USAGE_TIMEOUT_S)
        counters, cpu_time_s = ApiCounters(), 0.0
        for usage in (
            ServerUsage(self.api.counters, time.process_time()),
            ServerUsage(self._ended_counters, self._ended_cpu_s),
            *(each.usage for each in self._processes.values()),
        ):
            counters.add_counts(usage.counters)
            cpu_time_s += usage.cpu_time_s
        counters.open_connections = int(sum(self._table.open_counts))
        return ServerUsage(counters, cpu_time_s)

    def _load_certificate(self) -> None:
        """Runs on a thread. A repeated load may succeed although no file has changed."""
        previous = self.api.get_certificate()
        self.api.load_certificate()
        if self.api.get_certificate() != previous:
            self._site.channel.loop.call_soon_threadsafe(self.reload_servers)

    def _assign_bucket_rows(self) -> BucketRows:
        return self._buckets.assign_rows(self._site.configuration.settings.named_tokens.values())

    async def _fetch_state(self, known_number: int) -> ServingState | None:
        """The caller accepts no token until this returns, however long the reload takes."""
        site = self._site
        await asyncio.shield(site.reload_configuration())
        if known_number == self._state_number:
            return None
        endpoints = [*self._site_endpoints, *self.api.router.file_endpoints]
        return ServingState(
            self._state_number,
            site.configuration.settings,
            site.configuration.documents.get(read_routes, {}),
            site.configuration.manifest.parameters,
            site.manifest_number,
            self.api.get_certificate(),
            self._buckets.rows,
            f"/proc/{os.getpid()}/fd/{site.source.get_record().descriptor}",
            [dataclasses.replace(each, handler=id, thread="main") for each in endpoints],
        )

    def _fetch_manifest(self) -> tuple[int, bytes]:
        return self._site.manifest_number, self._site.configuration.encode_manifest()

    def _observe_connections(self) -> None:
        """Many clients may connect between two checks, and they would all stay here."""
        if self._site.has_replicas():  # it never becomes False again
            self._policy.has_replicas, self._listener.soft_limit = True, MAX_REPLICATING_CONNECTIONS
        if (count := self._table.count_connections()) >= MIN_CHECKED_CONNECTIONS:
            if self._policy.compute_need(count) > self._policy.count:
                self._policy.observe_connections(read_monotonic(), count)
                self._apply_count()
            self._check_servers()

    def _run_tick(self) -> None:
        if self._site.has_replicas():
            self._site.source.limit_responses(self._table)
        self._pacer.update_period()
        self._check_servers()

    def _check_servers(self) -> None:
        """A quiet site calls it once a second, and a busy one every MIN_CHECK_PERIOD_S."""
        if not self._tasks and self.api.counters.open_connections < MIN_CHECKED_CONNECTIONS:
            return
        now = read_monotonic()
        if (elapsed_s := now - self._check_time) < MIN_CHECK_PERIOD_S or self._is_stopping:
            return
        self._check_time, cpu_shares = now, self._measure_cpu_shares(elapsed_s)
        self._policy.observe_load(now, self._table.count_connections(), [*cpu_shares.values()])
        self._apply_count()
        self._balance_connections(cpu_shares)
        for process in self._processes.values():
            if process.is_serving:
                process.request_usage()
                process.silence_s += min(elapsed_s, MAX_CHECK_PERIOD_S)
                if process.silence_s > MAX_SILENCE_S:
                    logger.error("an extra server is hung", extra={"pid": process.pid})
                    process.send_signal(signal.SIGKILL)
        if elapsed_s > 2 * MAX_CHECK_PERIOD_S or max(cpu_shares.values(), default=0) > BUSY_SHARE:
            asyncio.get_running_loop().call_later(1.1 * MIN_CHECK_PERIOD_S, self._check_servers)

    def _measure_cpu_shares(self, elapsed_s: float) -> dict[int, float]:
        """Return each serving thread's share of a core since the last check, by server index."""
        pids = {index: each.pid for index, each in self._processes.items() if each.pid}
        previous_times, self._cpu_times = self._cpu_times, {None: (cpu_s := time.thread_time())}
        shares = {0: (cpu_s - previous_times.get(None, cpu_s)) / elapsed_s}
        for index, pid in pids.items():
            with suppress(OSError), open(f"/proc/{pid}/schedstat", "rb") as file:
                cpu_s = self._cpu_times[pid] = int(file.read().split()[0]) / 1e9
                shares[index] = (cpu_s - previous_times.get(pid, cpu_s)) / elapsed_s
        return shares

    def _balance_connections(self, cpu_shares: dict[int, float]) -> None:
        """A TLS connection cannot move, so clients of a busy process are told to reconnect."""
        loads = dict(enumerate(self._table.list_loads()))
        loads = {index: load for index, load in loads.items() if load < float("inf")}
        for index, load in loads.items():
            mean_load = sum(loads.values()) / len(loads)
            if count := count_excess_connections(int(load), mean_load, cpu_shares.get(index, 0)):
                (self._processes[index] if index else self.api.limiter).shed_connections(count)
        excess_count = self.api.counters.open_connections - self._listener.compute_load_limit()
        if excess_count > 0:
            self.api.limiter.shed_connections(int(min(excess_count, MAX_SHED_COUNT)))

    def _apply_count(self) -> None:
        for index in range(1, 0 if self._is_stopping else self._policy.count):
            if index not in self._tasks:
                self._tasks[index] = asyncio.create_task(self._keep_server_running(index))
        for index, process in self._processes.items():
            process.set_retiring(index >= self._policy.count)

    async def _keep_server_running(self, index: int) -> None:
        delay_s = MIN_RESTART_DELAY_S
        while index < self._policy.count:
            start_time = read_monotonic()
            await self._run_server(index)
            was_stable = read_monotonic() - start_time > MAX_RESTART_DELAY_S
            delay_s = MIN_RESTART_DELAY_S if was_stable else min(2 * delay_s, MAX_RESTART_DELAY_S)
            await asyncio.sleep(delay_s)
        del self._tasks[index]

    async def _run_server(self, index: int) -> None:
        site, table = self._site, self._table
        process = self._processes[index] = ExtraServerProcess(
            self.api.router, self._fetch_state, self._fetch_manifest, site.list_problem_messages
        )
        descriptors = -1, -1, self._listener.socket.fileno(), table.descriptor
        arguments = ExtraServerArguments(str(site.configuration.directory), index, *descriptors)
        try:
            status = await process.run_process(
                self._run_extra_server, arguments, self._lock_descriptor
            )
            if not process.is_retiring:
                logger.error("an extra server has ended", extra={"exit_status": status})
        except OSError as error:
            logger.error("cannot start an extra server", extra={"cause": str(error)})
        finally:
            table.remove_server(index)
            self._ended_counters.add_counts(self._processes.pop(index).usage.counters)
            self._ended_cpu_s += process.usage.cpu_time_s
