"""A site's server: the API's backend. It runs no model and never waits for its worker."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Hashable
from functools import partial
from typing import TYPE_CHECKING

from splitcast.api.backend import Tags
from splitcast.api.request_parser import Request
from splitcast.engine.forecast import Forecast
from splitcast.engine.status import SiteStatus
from splitcast.errors import (
    CorruptStoreError,
    InputError,
    OutdatedSiteError,
    SplitcastError,
    StoreRemovedError,
)
from splitcast.problems import Problem, ProblemClock
from splitcast.region.replica_settings import read_replica_settings
from splitcast.region.site_configuration import (
    SiteConfiguration,
)
from splitcast.replication.log import StoreMark
from splitcast.site.channel import Channel
from splitcast.site.configuration_loader import ConfigurationLoader
from splitcast.site.post_monitor import PostMonitor
from splitcast.site.publication import PublicationReader
from splitcast.site.reconfiguration import (
    CONFIGURATION_REJECTED,
    apply_access_settings,
    report_failure,
)
from splitcast.site.server_interface import ServerInterface
from splitcast.site.threads import start_thread
from splitcast.site.worker import Worker
from splitcast.site.worker_supervisor import WorkerSupervisor

if TYPE_CHECKING:
    from splitcast.site.replica.replica import Replica

MAX_SILENCE_S = 3.0  # of a worker, before it is a problem
PROBLEM_PERIOD_S = 30.0
MAX_ORIGIN_AGE = 2  # in intervals
MIN_OUTDATED_AGE_S = 20.0  # a new origin waits a few seconds for its readings

logger = logging.getLogger(__name__)


class SiteServer(ServerInterface):
    def __init__(
        self,
        configuration: SiteConfiguration,
        configuration_version: Hashable,
        supervisor: WorkerSupervisor,
        start_time: float,
    ) -> None:
        self.configuration = configuration
        self.channel = Channel(asyncio.get_running_loop())
        self.replica: Replica | None = None
        self.worker_started = asyncio.Event()
        self.worker_error: SplitcastError | OSError | None = None  # that ended the last worker
        self.on_reconfigured: Callable[[], object] = lambda: None
        self.list_api_problems: Callable[[], list[Problem]] = list
        self.stop_requested = asyncio.Event()
        self.thread_error: SplitcastError | None = None
        self.loader = ConfigurationLoader(configuration_version)
        self._supervisor = supervisor
        self._start_time = start_time
        self._worker_configuration = configuration
        self._configuration_number = 0
        self._reload_lock = asyncio.Lock()
        self._loaded_files: object = None  # the replica's `written` at the last reload
        self._reader = PublicationReader(supervisor.publication_record)
        self._posts = PostMonitor()
        self._store_ids: list[tuple[int, int]] | None = None
        self._clock = ProblemClock(configuration.manifest.parameters.replay)
        self._posted_reading: tuple[int | None, int] = None, -1  # valid up to that version
        self._failures: dict[str, Problem] = {}  # by code
        # A successor overwrites the last forecast, which no request may have read yet.
        self.channel.on_disconnected = self._reader.get_publication
        self.channel.add_target(self)
        self.channel.add_target(self._posts)

    def get_forecast(self) -> Forecast | None:
        return (self.replica or self._reader).get_forecast()

    def get_tags(self) -> Tags | None:
        return (self.replica or self._reader).get_tags()

    def wait_for_forecast(self) -> asyncio.Future[None] | None:
        return self.replica.wait_for_forecast() if self.replica else None

    def has_current_access(self) -> bool:
        return self.replica is None or self.replica.has_current_access()

    def wait_for_access(self) -> asyncio.Future[None] | None:
        return self.replica.wait_for_access() if self.replica else None

    def has_replicas(self) -> bool:
        return self.replica is not None

    def is_catching_up(self) -> bool:
        return self.replica is not None and not self.replica.has_caught_up()

    def is_forecast_outdated(self) -> bool:
        if (forecast := self.get_forecast()) is None:
            return False
        age_s = time.time() - forecast.origin
        if self.configuration.manifest.parameters.replay:  # its origin follows no clock
            age_s = 0.0 if self.replica else self.get_worker_silence_s()
        return age_s >= max(MAX_ORIGIN_AGE * forecast.interval_s, MIN_OUTDATED_AGE_S)

    def get_status(self) -> SiteStatus:
        is_post_newer = self._supervisor.publication_record.version[0] <= self._posted_reading[1]
        # The worker may publish between these reads, and `step` must not get ahead of the counters.
        forecast, status = self.get_forecast(), self._reader.decode_status()
        if is_post_newer:
            status.latest_reading = self._posted_reading[0]
        if self.replica:
            status = self.replica.build_status(status)
        published_mode = status.mode
        status.serving, status.mode = forecast is not None, forecast.mode if forecast else None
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
        status.add_problems(self.list_api_problems())
        status.problem_details = self._clock.add_start_times(status.problem_details, status.origin)
        return status

    def get_worker_pid(self) -> int | None:
        return self._supervisor.pid

    def forward_request(self, request: Request) -> asyncio.Future[bytes]:
        def start_call() -> asyncio.Future[bytes]:
            job = self.channel.start_call(
                Worker.answer_request, request, self._configuration_number
            )
            if request.path == b"/v1/readings":
                job.add_done_callback(self._posts.observe_response)
            return job

        async def call_after_reload() -> bytes:
            if self._loaded_files is not self._get_written_files():
                await asyncio.shield(self.reload_configuration())
            return await start_call()

        if self.replica:
            return asyncio.ensure_future(self.replica.run_request(request, call_after_reload))
        return start_call()

    def get_worker_silence_s(self) -> float:
        return self._reader.get_silence_s()

    def get_configuration(self) -> SiteConfiguration:
        self._worker_configuration = self.configuration
        return self.configuration

    def get_post_configuration(self) -> tuple[int, SiteConfiguration]:
        return self._configuration_number, self.configuration

    def start_replica(self, stores: StoreMark) -> None:
        from splitcast.site.replica.replica import Replica  # a site without replicas pays nothing

        if self.replica is None:
            if (settings := read_replica_settings(self.configuration.directory)) is None:
                raise InputError("replica.toml was deleted while the replica started")
            # A running site that gets its first replica has promised nothing.
            started_at = -math.inf if self.worker_started.is_set() else self._start_time
            records = self._supervisor.publication_record, self._supervisor.lease_record
            self.replica = Replica(
                self.configuration,
                settings,
                self.channel,
                records,
                started_at,
                self._apply_access,
                self._supervisor.is_worker_starved,
                self.get_status,
            )
            self.channel.add_target(self.replica)
            self.replica.start_threads(partial(start_thread, self._stop_after_failure))
        self.replica.attach_worker(stores)

    async def discard_corrupt_store(self, error: CorruptStoreError) -> None:
        """Raise `error` unless the other replicas can replace the store that it names."""
        if read_replica_settings(self.configuration.directory) is None:
            raise error
        from splitcast.site.replica.repair import discard_corrupt_store

        group = self.replica.get_group() if self.replica else None
        await asyncio.to_thread(discard_corrupt_store, self.configuration, group, error)

    def get_store_ids(self) -> list[tuple[int, int]] | None:
        """Return the files that a new worker must find. A replica's stores may be replaced."""
        return None if self.replica else self._store_ids

    def set_store_ids(self, store_ids: list[tuple[int, int]]) -> None:
        self._store_ids = store_ids

    def report_start(self) -> None:
        self.worker_error = None
        if not self.worker_started.is_set():
            self.channel.loop.call_later(PROBLEM_PERIOD_S, self._observe_problems)
        self.worker_started.set()
        if self._worker_configuration is not self.configuration:
            self.channel.send_notification(Worker.request_reconfiguration)

    def report_latest_reading(self, timestamp: int | None) -> None:
        """The status shows a post at once. The next publication may have been built before it."""
        self._posted_reading = timestamp, self._supervisor.publication_record.version[0] + 1

    def report_failure(self, error: SplitcastError | OSError) -> None:
        self.worker_error = error
        if self.worker_started.is_set():
            logger.error("the worker failed", extra={"cause": str(error)})
        if isinstance(error, StoreRemovedError | OutdatedSiteError) and not self.replica:
            self._stop_after_failure(error)

    async def reload_configuration(self) -> None:
        """Apply the files if they have changed, or if the last attempt failed."""
        if self.replica:
            self.replica.configuration.update_needed.set()
        async with self._reload_lock:
            written_files = self._get_written_files()
            await self._load_files()
            self._loaded_files = written_files

    def _get_written_files(self) -> object:
        return self.replica.configuration.written if self.replica else None

    async def _load_files(self) -> None:
        running = self.configuration
        if (result := await asyncio.to_thread(self.loader.load_changes, running)) is None:
            return
        with report_failure(self._failures, CONFIGURATION_REJECTED):
            if result.errors:
                raise InputError("; ".join(result.errors))
        if result.has_new_files or result.configuration != running:
            self.configuration = result.configuration
            self._apply_access()
            if not result.errors:
                logger.info("configuration reloaded")

    def _apply_access(self) -> None:
        """A replica's tokens and neighbors are the committed ones, whatever its files say."""
        if self.replica and (settings := self.replica.site_settings):
            self.configuration = apply_access_settings(self.configuration, settings)
            self.replica.served_configuration = self.configuration
        self._configuration_number += 1
        self.on_reconfigured()
        self.channel.send_notification(Worker.request_reconfiguration)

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

    def _stop_after_failure(self, error: SplitcastError) -> None:
        self.thread_error = self.thread_error or error
        self.channel.loop.call_soon_threadsafe(self.stop_requested.set)
