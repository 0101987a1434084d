"""The backend of a site's main server. It runs no model and never waits for its worker."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Hashable

from splitcast.compiler.loops import Target
from splitcast.compiler.machine_code import get_loaded_code
from splitcast.errors import (
    InputError,
    OutdatedSiteError,
    SplitcastError,
    StoreRemovedError,
)
from splitcast.http.request_parser import Request
from splitcast.ipc.channel import Channel
from splitcast.ipc.interfaces import ServerInterface, WorkerInterface
from splitcast.ipc.reconfiguration import (
    CONFIGURATION_REJECTED,
    report_failure,
)
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.schema.problems import Problem, ProblemClock
from splitcast.schema.status import SiteStatus
from splitcast.server.configuration_loader import ConfigurationLoader
from splitcast.server.deferred_reads import run_deferred_read
from splitcast.server.forecast_source import ForecastSource, LocalForecastSource
from splitcast.server.post_monitor import PostMonitor
from splitcast.server.worker_supervisor import WorkerSupervisor
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.system.caches import FileCache

MAX_SILENCE_S = 3.0  # of a worker, before it is a problem
PROBLEM_PERIOD_S = 30.0
MAX_POST_DELAY_S = 3.0  # for a deferred read; below the timeout of a post
MAX_ORIGIN_AGE = 2  # in intervals
MIN_OUTDATED_AGE_S = 20.0  # a new origin waits a few seconds for its readings

logger = logging.getLogger(__name__)


class SiteServer(ServerInterface):
    """The `SiteBackend` of a running site, and the target of its worker's calls."""

    def __init__(
        self,
        configuration: SiteConfiguration,
        configuration_version: Hashable,
        supervisor: WorkerSupervisor,
        file_cache: FileCache | None = None,
    ) -> None:
        self.configuration = configuration
        self.manifest_number = 0  # counts the changes of `configuration.manifest`
        self.channel = Channel(asyncio.get_running_loop())
        self.worker_started = asyncio.Event()
        self.worker_error: SplitcastError | OSError | None = None  # that ended the last worker
        self.on_reconfigured: Callable[[], object] = lambda: None
        self.list_api_problems: Callable[[], list[Problem]] = list
        self.add_server_counts: Callable[[SiteStatus], object] = lambda _: None
        self.stop_requested = asyncio.Event()
        self.thread_error: SplitcastError | None = None
        self.loader = ConfigurationLoader(configuration_version, file_cache)
        self._supervisor = supervisor
        self._worker_configuration = configuration
        self._configuration_number = 0
        self._reload_lock = asyncio.Lock()
        self._read_task: asyncio.Task[None] | None = None  # while the loader has deferred reads
        self._document_version: object = None  # the source's, at the last reload
        self._reader = LocalForecastSource(supervisor.publication_record)
        self.source: ForecastSource = self._reader  # replaced when the site gets replicas
        self._posts = PostMonitor()
        self._store_ids: list[tuple[int, int]] | None = None
        self._clock = ProblemClock(configuration.manifest.parameters.replay)
        self._posted_reading: tuple[int | None, int] = None, -1  # valid up to that version
        self._failures: dict[str, Problem] = {}  # by code
        self.channel.add_target(self)
        self.channel.add_target(self._posts)

    def get_forecast(self) -> ServedForecast | None:
        return self.source.get_forecast()

    def wait_for_forecast(self) -> asyncio.Future[None] | None:
        return self.source.wait_for_forecast()

    def has_current_access(self) -> bool:
        return self.source.has_current_access()

    def wait_for_access(self) -> asyncio.Future[None] | None:
        return self.source.wait_for_access()

    def has_replicas(self) -> bool:
        return self.source.is_replicated()

    def is_catching_up(self) -> bool:
        return not self.source.has_caught_up()

    def is_forecast_outdated(self) -> bool:
        if (forecast := self.get_forecast()) is None:
            return False
        summary = forecast.content.summary
        age_s = time.time() - summary.origin
        if self.configuration.manifest.parameters.replay:  # its origin follows no clock
            age_s = 0.0 if self.has_replicas() else self.get_worker_silence_s()
        return age_s >= max(MAX_ORIGIN_AGE * summary.interval_s, MIN_OUTDATED_AGE_S)

    def get_status(self) -> SiteStatus:
        is_post_newer = self._supervisor.publication_record.version[0] <= self._posted_reading[1]
        # The worker may publish between these reads, and `step` must not get ahead of the counters.
        forecast, status = self.get_forecast(), self._reader.decode_status()
        if is_post_newer:
            status.latest_reading = self._posted_reading[0]
        status = self.source.build_status(status)
        published_mode = status.mode
        status.serving = forecast is not None
        status.mode = forecast.content.summary.mode if forecast else None
        if forecast:
            status.step = max(status.step, forecast.step)
            status.clock_step = max(status.clock_step, forecast.step)
        has_no_trainer = forecast is None and not self.has_current_access()
        if has_no_trainer or status.mode == "local_only" != published_mode:  # the inputs expired
            for neighbor in status.neighbors.values():
                neighbor.state = "stale" if neighbor.state == "fresh" else neighbor.state
                if has_no_trainer and neighbor.connection == "connected":
                    neighbor.connection = "unreachable"
        self._posts.add_post_counters(status)
        status.add_problems([*self._failures.values(), *self._list_worker_problems()])
        self.add_server_counts(status)
        status.add_problems(self.list_api_problems())
        status.problem_details = self._clock.add_start_times(status.problem_details, status.origin)
        return status

    def list_problem_messages(self) -> list[str]:
        return self.get_status().problems or ["no step is saved yet"]

    def get_worker_pid(self) -> int | None:
        return self._supervisor.pid

    def forward_request(self, request: Request) -> asyncio.Future[bytes]:
        def start_call() -> asyncio.Future[bytes]:
            job = self.channel.start_call(
                WorkerInterface.answer_request, request, self._configuration_number
            )
            if request.path == b"/v1/readings":
                job.add_done_callback(self._posts.observe_response)
            return job

        async def call_after_reload() -> bytes:
            await asyncio.shield(self.reload_configuration())
            return await start_call()

        def start_request() -> Awaitable[bytes]:
            is_loaded = self._document_version is self.source.get_document_version()
            return start_call() if is_loaded else call_after_reload()

        return asyncio.ensure_future(self.source.run_request(request, start_request))

    def get_worker_silence_s(self) -> float:
        return self._reader.get_silence_s()

    def get_configuration(self) -> tuple[int, SiteConfiguration]:
        self._worker_configuration = self.configuration
        return self._configuration_number, self.configuration

    async def get_post_configuration(self) -> tuple[int, SiteConfiguration]:
        """A post that follows a change of the detectors waits until that has been parsed."""
        await self.wait_for_deferred_reads(MAX_POST_DELAY_S)
        return self._configuration_number, self.configuration

    async def reload_files(self) -> int:
        async def reload_configuration() -> bytes:
            await self.reload_configuration()
            return b""

        # A replica first writes the committed documents to its files, as it does for a request.
        request = Request()
        request.path = b""  # no client has sent it
        await self.source.run_request(request, reload_configuration)
        await self.wait_for_deferred_reads()
        return self._configuration_number

    def get_machine_code(self, target: Target) -> bytes:
        return get_loaded_code(target)

    def get_store_ids(self) -> list[tuple[int, int]] | None:
        """Return the files that a new worker must find. A replica's stores may be replaced."""
        return None if self.has_replicas() else self._store_ids

    def set_store_ids(self, store_ids: list[tuple[int, int]]) -> None:
        self._store_ids = store_ids

    def report_start(self) -> None:
        self.worker_error = None
        if not self.worker_started.is_set():
            self.channel.loop.call_later(PROBLEM_PERIOD_S, self._observe_problems)
        self.worker_started.set()
        if self._worker_configuration is not self.configuration:
            self.channel.send_notification(WorkerInterface.request_reconfiguration)

    def report_latest_reading(self, timestamp: int | None) -> None:
        """The status shows a post at once. The next publication may have been built before it."""
        self._posted_reading = timestamp, self._supervisor.publication_record.version[0] + 1

    def report_failure(self, error: SplitcastError | OSError) -> None:
        self.worker_error = error
        if self.worker_started.is_set():
            logger.error("the worker failed", extra={"cause": str(error)})
        if isinstance(error, StoreRemovedError | OutdatedSiteError) and not self.has_replicas():
            self.stop_after_failure(error)

    async def reload_configuration(self) -> None:
        """Apply the files if they have changed, or if the last attempt failed.

        Access settings always apply at once. A large file applies after its deferred read.
        """
        self.source.request_document_update()
        async with self._reload_lock:
            document_version = self.source.get_document_version()
            await self._load_files()
            self._document_version = document_version

    async def wait_for_deferred_reads(self, timeout_s: float | None = None) -> None:
        if self._read_task:
            await asyncio.wait([self._read_task], timeout=timeout_s)

    async def _load_files(self) -> None:
        running, loader = self.configuration, self.loader
        if (result := await asyncio.to_thread(loader.load_changes, running)) is None:
            return
        if loader.deferred_reads and not self._read_task:
            self._read_task = asyncio.create_task(self._run_deferred_reads())
            self._configuration_number += 1  # the next post calls `get_post_configuration`
        if result.errors or not loader.deferred_reads:
            with report_failure(self._failures, CONFIGURATION_REJECTED):
                if result.errors:
                    raise InputError("; ".join(result.errors))
        if result.has_new_files or result.configuration != running:
            self.manifest_number += result.configuration.manifest is not running.manifest
            self.configuration = result.configuration
            self.apply_access()
            if loader.is_complete:
                logger.info("configuration reloaded")

    async def _run_deferred_reads(self) -> None:
        try:
            while reads := self.loader.deferred_reads:
                for read in reads:
                    await run_deferred_read(read, self.loader.cache)
                await self.reload_configuration()
        finally:
            self._read_task = None

    def apply_access(self) -> None:
        """Give the API and the worker the current configuration, with the committed access."""
        self.configuration = self.source.apply_committed_access(self.configuration)
        self._configuration_number += 1
        self.on_reconfigured()
        self.channel.send_notification(WorkerInterface.request_reconfiguration)

    def _observe_problems(self) -> None:
        """Give the server's own problems their start times while nobody requests the status."""
        self.channel.loop.call_later(PROBLEM_PERIOD_S, self._observe_problems)
        self.get_status()

    def _list_worker_problems(self) -> list[Problem]:
        is_silent = self.get_worker_silence_s() >= MAX_SILENCE_S
        if not (is_silent or self.worker_error):
            return []
        cause = self.worker_error or "it is restarting, or waits for a CPU or for the disk"
        message = f"the site's worker makes no progress, so readings are not stored: {cause}"
        remedy = "the server replaces a worker that has failed; if this lasts, see the site's log"
        return [Problem("worker_stalled", "critical", message, remedy)]

    def stop_after_failure(self, error: SplitcastError) -> None:
        self.thread_error = self.thread_error or error
        self.channel.loop.call_soon_threadsafe(self.stop_requested.set)
