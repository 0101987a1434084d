"""A site's worker: it runs the steps, stores the readings, and publishes what the server serves."""

import logging
import math
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent import futures
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING, Protocol

from splitcast.api.request_parser import Request
from splitcast.api.worker_endpoints import answer_worker_request
from splitcast.engine.status import SiteStatus
from splitcast.errors import CorruptStoreError, SplitcastError
from splitcast.history.history import History
from splitcast.problems import Problem
from splitcast.region.replica_settings import read_replica_settings
from splitcast.region.site_configuration import SiteConfiguration
from splitcast.region.site_files import lock_site_files, transform_file
from splitcast.replication.log import StoreMark
from splitcast.site.channel import Channel
from splitcast.site.monitor import SiteMonitor
from splitcast.site.post_monitor import PostMonitor
from splitcast.site.publisher import RecordPublisher
from splitcast.site.reconfiguration import (
    CONFIGURATION_REJECTED,
    apply_access_settings,
    report_failure,
    watch_directory,
)
from splitcast.site.runtime import SiteRuntime, TrainingEndedError
from splitcast.site.screening_file import ScreeningFile
from splitcast.site.screening_monitor import ScreeningMonitor
from splitcast.site.shared_record import SharedRecord
from splitcast.site.threads import start_thread
from splitcast.storage.changes import run_operations
from splitcast.storage.checkpoints import CheckpointStore
from splitcast.storage.operations import Operation, OperationResult
from splitcast.storage.readings import ReadingStore
from splitcast.transport.network import open_listener
from splitcast.transport.system_clock import read_monotonic

if TYPE_CHECKING:
    from splitcast.site.replica.training import Training

MIN_MAINTENANCE_PERIOD_S = 0.5  # during an import, which changes the store all the time
MAX_MAINTENANCE_PERIOD_S = 5.0  # without a change
LOAD_TIMEOUT_S = 1.0
RETENTION_PERIOD_S = 3600
READING_STORE_FAILED = Problem(
    "reading_store_failed", "critical", "reading store failed", "run `splitcast site doctor`"
)

logger = logging.getLogger(__name__)


class ServerInterface(Protocol):
    """What a worker calls in its server."""

    def get_configuration(self) -> SiteConfiguration: ...

    def start_replica(self, stores: StoreMark) -> None: ...

    def report_start(self) -> None: ...

    def report_latest_reading(self, timestamp: int | None) -> None: ...

    def report_failure(self, error: SplitcastError | OSError) -> None: ...


class Worker:
    def __init__(
        self,
        configuration: SiteConfiguration,
        channel: Channel,
        publication_record: SharedRecord,
        lease_record: SharedRecord,
    ) -> None:
        self.configuration = configuration
        self._has_new_configuration = False
        self._channel = channel
        self._lease_record = lease_record
        self._checkpoints = checkpoints = CheckpointStore(configuration.state_directory)
        self._readings = ReadingStore(
            configuration.state_directory,
            configuration.manifest.parameters.interval_s,
            exclusive_reads=True,
        )
        is_replica = read_replica_settings(configuration.directory) is not None
        self._training: Training | None = None
        self._loading_thread = futures.ThreadPoolExecutor(1, "loading")
        self._write_lock = threading.Lock()  # no local write is in progress when replication starts
        listener = None if is_replica else open_listener(configuration.settings)
        self._runtime = SiteRuntime(configuration, checkpoints, self._readings, listener)
        self._monitor = SiteMonitor(self._runtime, checkpoints, self._readings)
        screening_file = ScreeningFile(configuration.state_directory, self._readings)
        self._screening = ScreeningMonitor(
            configuration.directory, screening_file, self.get_history
        )
        self._failures: dict[str, Problem] = {}  # by code
        self._publisher = RecordPublisher(publication_record, self._runtime, self._build_status)
        self.recorder = self._runtime.recorder
        self.is_stopping = False
        if is_replica:
            self._start_replica()
        self._publish_forecast()

    def answer_request(self, request: Request) -> bytes:
        return answer_worker_request(self, request)

    def request_reconfiguration(self) -> None:
        """The step thread then fetches the server's configuration, so calls may be reordered."""
        self._has_new_configuration = True
        if self._training:
            self._training.role_changed.set()

    def get_history(self) -> History:
        return self._runtime.loader.history

    def get_origin(self) -> int:
        return self._runtime.engine.serving_publisher.get_origin(time.time())

    def update_file(self, name: str, transform: Callable[[bytes], bytes]) -> None:
        if self._training:
            self._training.update_file(name, transform)
        else:
            with lock_site_files(self.configuration.directory):
                transform_file(self.configuration.directory, name, transform)
        self._screening.apply_annotations()

    def preview_operation(self, operation: Operation) -> OperationResult:
        return self._readings.preview_operation(operation)

    def count_posted_rows(
        self, accepted_count: int, rejection_counts: Mapping[str, int], unknown_ids: list[str]
    ) -> None:
        self._channel.send_notification(
            PostMonitor.count_rows, accepted_count, rejection_counts, unknown_ids
        )
        latest_reading = self.get_history().latest_timestamp
        self._channel.send_notification(ServerInterface.report_latest_reading, latest_reading)

    def apply_operation(self, operation: Operation) -> OperationResult:
        """Every change that this process makes to the reading store passes through here."""
        with self._write_lock:
            training = self._training
            result = None if training else self._readings.apply_operation(operation)
        if result is None:
            assert training is not None
            result = training.apply_operation(operation)
        # The loader may be busy with an import, and the readings are durable without it.
        futures.wait([self._loading_thread.submit(self._runtime.load_readings)], LOAD_TIMEOUT_S)
        if result.overwritten:
            self._channel.send_notification(PostMonitor.count_overwrites, result)
        return result

    def run_steps(self) -> None:
        """Run until `is_stopping` is set. Only this thread uses the engine."""
        while not self.is_stopping:
            self._follow_configuration()
            deadline: float | None = math.inf
            if self._training:
                deadline = self._training.wait_for_training(
                    self.configuration, self._publisher.publish_state
                )
            if deadline is None or self._runtime.network is None:
                self._publish_forecast()
                continue
            step_time = self._runtime.engine.get_next_step_time()
            self._runtime.network.poll_connections(
                min(step_time, deadline, self._publisher.refresh_time)
            )
            if (now := read_monotonic()) >= step_time:
                self._follow_configuration()
                if self._training is None or self._training.is_trainer:
                    with suppress(TrainingEndedError):
                        self._runtime.run_step()
            if now >= min(step_time, self._publisher.refresh_time):
                self._publish_forecast()

    def maintain_readings(self) -> None:
        """Load imported readings and delete expired ones. Both can wait for an import's lock.

        All threads must block SIGIO, by which the kernel reports a change of the watched files.
        """
        with (
            watch_directory(self.configuration.directory),
            watch_directory(self._readings.environment.directory),
        ):
            self._run_maintenance_loop()

    def _run_maintenance_loop(self) -> None:
        retention_time = time.monotonic() + RETENTION_PERIOD_S
        while True:
            # What a recovery has found is saved soon after the first step.
            is_serving = self._runtime.engine.publisher.snapshot or not self._runtime.network
            with report_failure(self._failures, READING_STORE_FAILED), self._request_repair():
                self._runtime.load_readings()
                self._runtime.loader.rebuild_if_outdated()
                self._screening.observe_history(self.get_origin())
                if self._runtime.network:
                    self._monitor.observe_site()
                    if time.monotonic() >= retention_time:
                        retention_time = time.monotonic() + RETENTION_PERIOD_S
                        retention_days = self.configuration.settings.retention_days
                        operations = self._runtime.loader.plan_retention(retention_days)
                        run_operations(self.apply_operation, operations)
            self._publisher.expire_status()
            timeout_s = MAX_MAINTENANCE_PERIOD_S if is_serving else MIN_MAINTENANCE_PERIOD_S
            if signal.sigtimedwait([signal.SIGIO], timeout_s):
                time.sleep(MIN_MAINTENANCE_PERIOD_S)
                signal.sigtimedwait([signal.SIGIO], 0)

    @contextmanager
    def _request_repair(self) -> Iterator[None]:
        """A replica replaces a corrupt store by the trainer's."""
        try:
            yield
        except CorruptStoreError:
            if self._training:
                self._training.report_corruption()
            raise

    def _publish_forecast(self) -> None:
        data = self._publisher.publish_state()
        training = self._training
        if training and training.epoch and self._runtime.engine.serving_publisher.snapshot:
            training.publish_forecast(training.epoch, data)

    def _build_status(self) -> SiteStatus:
        status = self._runtime.get_status()
        status.manifest_revision = self.configuration.manifest.revision
        status.manifest_digest = self.configuration.manifest_digest
        self._monitor.extend_status(status)
        self._screening.extend_status(status)
        status.add_problems([*self._failures.values(), *self.recorder.list_problems()])
        return status

    def _follow_configuration(self) -> None:
        if not self._has_new_configuration:
            return
        self._has_new_configuration = False
        configuration = self._channel.call_method(ServerInterface.get_configuration)
        self._publisher.expire_status()
        with report_failure(self._failures, CONFIGURATION_REJECTED):
            if self._training is None and read_replica_settings(configuration.directory):
                self._start_replica()
            try:
                self._runtime.reconfigure_peers(configuration)
                self._runtime.reconfigure(configuration)
            except SplitcastError:
                configuration = apply_access_settings(self.configuration, configuration.settings)
                self._runtime.reconfigure_peers(configuration)
                raise
            finally:
                self.configuration = configuration

    def _start_replica(self) -> None:
        # A site without replicas does not pay for these modules.
        from splitcast.site.replica.reading_recovery import ReadingRecovery
        from splitcast.site.replica.stores import StoreAccess
        from splitcast.site.replica.training import Training

        checkpoints, readings, channel = self._checkpoints, self._readings, self._channel
        training = Training(
            channel, self._lease_record, self._runtime, checkpoints, self._publish_forecast
        )
        channel.add_target(training)
        access = StoreAccess(
            checkpoints,
            readings,
            request_maintenance,
            lambda: self._runtime.loader.rebuild_history(),
        )
        channel.add_target(access)
        with self._write_lock:
            channel.call_method(ServerInterface.start_replica, access.build_mark())
            self._training = training
        recovery = ReadingRecovery(self.configuration, channel, access, readings)
        start_thread(lambda _: os._exit(1), "recovery", recovery.run_recovery)


def request_maintenance() -> None:
    os.kill(os.getpid(), signal.SIGIO)
