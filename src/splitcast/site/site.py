"""A running site: the trainer thread's loop, live reconfiguration and the API's backend."""

import asyncio
import dataclasses
import logging
import math
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from splitcast.engine.forecast import Forecast
from splitcast.engine.status import SiteStatus
from splitcast.errors import InputError, SplitcastError, StoreRemovedError
from splitcast.history.history import History
from splitcast.problems import Problem, ProblemSource
from splitcast.protocol.clock import compute_phase
from splitcast.region.parameters import validate_parameter_change
from splitcast.region.replica_settings import ReplicaSettings, read_replica_settings
from splitcast.region.site_configuration import (
    SiteConfiguration,
    SiteSettings,
    get_configuration_version,
    load_site_configuration,
    select_peers,
)
from splitcast.region.site_files import update_site_file
from splitcast.site import pacing
from splitcast.site.monitor import SiteMonitor
from splitcast.site.runtime import SiteRuntime, TrainingEndedError
from splitcast.site.screening_file import ScreeningFile
from splitcast.site.screening_monitor import ScreeningMonitor
from splitcast.storage.changes import run_operations
from splitcast.storage.checkpoints import CheckpointStore
from splitcast.storage.operations import Operation, OperationResult
from splitcast.storage.readings import ReadingStore
from splitcast.transport.network import open_listener
from splitcast.transport.system_clock import read_monotonic

if TYPE_CHECKING:
    from splitcast.site.replica.replica import Replica, StartThread

READING_POLL_INTERVAL_S = 1.0
FOLLOWER_POLL_INTERVAL_S = 5.0  # only its log changes its store, and that reports each change
RETENTION_PERIOD_S = 3600
CONFIGURATION_REJECTED = Problem(
    "configuration_rejected",
    "warning",
    "configuration is not fully applied",
    "correct the file, or restart the site if the message asks for that",
)
READING_STORE_FAILED = Problem(
    "reading_store_failed", "critical", "reading store failed", "run `splitcast site doctor`"
)

logger = logging.getLogger(__name__)


class Site:
    def __init__(self, directory: Path) -> None:
        self._start_time = read_monotonic()
        self._configuration_version = get_configuration_version(directory)
        self.configuration = configuration = load_site_configuration(directory)
        self._startup_settings = _get_startup_settings(configuration)
        self._checkpoints = checkpoints = CheckpointStore(configuration.state_directory)
        self._readings = ReadingStore(
            configuration.state_directory,
            configuration.manifest.parameters.interval_s,
            exclusive_reads=True,
        )
        self._replica_settings = read_replica_settings(directory)
        self.replica: Replica | None = None
        self._write_lock = threading.Lock()  # no local write is in progress when replication starts
        self._readings_changed = threading.Event()
        listener = None if self._replica_settings else open_listener(configuration.settings)
        self._runtime = SiteRuntime(configuration, checkpoints, self._readings, listener)
        self._monitor = SiteMonitor(self._runtime, checkpoints, self._readings)
        screening_file = ScreeningFile(configuration.state_directory, self._readings)
        self._screening = ScreeningMonitor(directory, screening_file, self.get_history)
        self._failures: dict[str, Problem] = {}  # by code
        self.problem_sources: list[ProblemSource] = [lambda: list(self._failures.values())]
        self.recorder = self._runtime.recorder
        self.problem_sources.append(self.recorder.list_problems)
        self.is_stopping = False

    def attach_process(self, loop: asyncio.AbstractEventLoop, start_thread: "StartThread") -> None:
        """Call it before the API or any thread starts."""
        self._loop, self._start_thread = loop, start_thread
        if self._replica_settings:
            self._start_replica(self._replica_settings, self._start_time)

    def get_forecast(self) -> Forecast | None:
        return (self.replica or self._runtime).get_forecast()

    def wait_for_forecast(self) -> asyncio.Future[None] | None:
        return self.replica.wait_for_forecast() if self.replica else None

    def get_status(self) -> SiteStatus:
        status = self.replica.get_status() if self.replica else self._get_local_status()
        self._monitor.feed.add_post_counters(status)
        return status

    def _get_local_status(self) -> SiteStatus:
        status = self._runtime.get_status()
        status.manifest_revision = self.configuration.manifest.revision
        status.manifest_digest = self.configuration.manifest_digest
        self._monitor.extend_status(status)
        self._screening.extend_status(status)
        status.add_problems(problem for source in self.problem_sources for problem in source())
        return status

    def get_history(self) -> History:
        return self._runtime.loader.history

    def get_origin(self) -> int:
        return self._runtime.engine.serving_publisher.get_origin(time.time())

    def update_file(self, name: str, transform: Callable[[bytes], bytes]) -> None:
        if self.replica:
            self.replica.files.update_file(name, transform)
        else:
            update_site_file(self.configuration.directory, name, transform)
        self._screening.apply_annotations()

    def defer_ingest(self) -> None:
        parameters = self.configuration.manifest.parameters
        if not parameters.replay:
            pacing.defer_ingest(
                time.time() % parameters.interval_s, compute_phase(self.configuration.site_id)
            )

    def preview_operation(self, operation: Operation) -> OperationResult:
        return self._readings.preview_operation(operation)

    def count_posted_rows(self, accepted_count: int, rejection_counts: Mapping[str, int]) -> None:
        self._monitor.feed.count_rows(accepted_count, rejection_counts)

    def apply_operation(self, operation: Operation) -> OperationResult:
        """Every change that this process makes to the reading store passes through here."""
        with self._write_lock:
            result = (self.replica or self._readings).apply_operation(operation)
        self._runtime.load_readings()
        self._monitor.feed.count_overwrites(result)
        return result

    def run_trainer(self, on_reconfigured: Callable[[], object]) -> None:
        """Run steps until `is_stopping` is set."""
        pacer = pacing.StepPacer()
        while not self.is_stopping:
            deadline = (
                self.replica.wait_for_training(self.configuration) if self.replica else math.inf
            )
            if deadline is None or self._runtime.network is None:
                self._follow_configuration(on_reconfigured)
                continue
            step_time = self._runtime.engine.get_next_step_time()
            wake_time = max(step_time, read_monotonic())
            self._runtime.network.poll_connections(min(step_time, deadline))
            if (overdue_s := read_monotonic() - step_time) < 0:
                continue
            # A starting site serves no forecast until it has saved a step.
            if self._runtime.engine.publisher.snapshot and not pacer.admit_step(
                self._runtime.engine.parameters.step_period_s,
                overdue_s,
                overdue_s + step_time - wake_time,
            ):
                self._runtime.shed_step()
                continue
            self._follow_configuration(on_reconfigured)
            if self.replica is None or self.replica.is_trainer:
                with suppress(TrainingEndedError):
                    self._runtime.run_step()

    def maintain_readings(self) -> None:
        """Load imported readings and delete expired ones. Both can wait for an import's lock."""
        retention_time = time.monotonic() + RETENTION_PERIOD_S
        while True:
            is_follower = self._runtime.network is None
            self._readings_changed.wait(
                FOLLOWER_POLL_INTERVAL_S if is_follower else READING_POLL_INTERVAL_S
            )
            self._readings_changed.clear()
            with self._report_failure(READING_STORE_FAILED):
                self._runtime.load_readings()
                self._runtime.loader.rebuild_if_outdated()
                self._screening.observe_history(self.get_origin())
                if self._runtime.network is None:
                    continue
                self._monitor.observe_site()
                if time.monotonic() >= retention_time:
                    retention_time = time.monotonic() + RETENTION_PERIOD_S
                    retention_days = self.configuration.settings.retention_days
                    operations = self._runtime.loader.plan_retention(retention_days)
                    run_operations(self.apply_operation, operations)

    def _follow_configuration(self, on_reconfigured: Callable[[], object]) -> None:
        directory = self.configuration.directory
        if (version := get_configuration_version(directory)) == self._configuration_version:
            return
        self._configuration_version = version
        with self._report_failure(CONFIGURATION_REJECTED):
            if self.replica is None and (settings := read_replica_settings(directory)):
                self._start_replica(settings, started_at=-math.inf)  # it has promised nothing
            self._reload_configuration()
        if self.replica:
            self.replica.files_changed.set()
        on_reconfigured()

    def _start_replica(self, settings: ReplicaSettings, started_at: float) -> None:
        from splitcast.site.replica.replica import Replica  # a site without replicas pays nothing

        with self._write_lock:
            self.replica = Replica(
                self.configuration,
                settings,
                self._runtime,
                self._checkpoints,
                self._readings,
                self._loop,
                started_at,
                self._get_local_status,
                self._readings_changed.set,
            )
        self.replica.start_threads(self._start_thread)

    def _reload_configuration(self) -> None:
        configuration = load_site_configuration(self.configuration.directory)
        try:
            validate_parameter_change(
                self.configuration.manifest.parameters, configuration.manifest.parameters
            )
            if _get_startup_settings(configuration) != self._startup_settings:
                raise InputError("changing site_id, https or an address needs a restart")
            self._runtime.reconfigure_peers(configuration)
            self._runtime.reconfigure(configuration)
        except SplitcastError:
            configuration = _apply_access_settings(self.configuration, configuration.settings)
            self._runtime.reconfigure_peers(configuration)
            raise
        finally:
            self.configuration = configuration
        logger.info("configuration reloaded")

    @contextmanager
    def _report_failure(self, template: Problem) -> Iterator[None]:
        """Show a failure in the status, and log it once, instead of stopping the site."""
        try:
            yield
        except StoreRemovedError:
            raise  # only a restart creates the store again
        except (SplitcastError, OSError) as error:
            problem = replace(template, message=f"{template.message}: {error}")
            if self._failures.get(problem.code) != problem:
                self._failures[problem.code] = problem
                logger.error(template.message, extra={"cause": str(error)})
        else:
            self._failures.pop(template.code, None)


def _get_startup_settings(configuration: SiteConfiguration) -> tuple[object, ...]:
    settings = configuration.settings
    return (
        settings.site_id,
        settings.uses_https,
        (settings.peer_host, settings.peer_port, settings.api_host, settings.api_port),
    )


def _apply_access_settings(running: SiteConfiguration, edited: SiteSettings) -> SiteConfiguration:
    """Revoked tokens and blocked neighbors take effect even if the rest of an edit is rejected."""
    names = [name for name in edited.__struct_fields__ if name.endswith("_tokens")]
    names += ["blocked_neighbors", "approved_fingerprints"]
    settings = replace(running.settings, **{name: getattr(edited, name) for name in names})
    peers = select_peers(running.manifest, settings)
    return dataclasses.replace(running, settings=settings, peers=peers)
