"""A site's worker: it runs the steps, and publishes what the server serves."""

import math
import os
from contextlib import suppress

from splitcast.compiler.program_cache import ProgramCache
from splitcast.errors import InputError, SplitcastError, StorageError
from splitcast.http.request_parser import Request
from splitcast.ipc.channel import Channel
from splitcast.ipc.interfaces import ServerInterface, WorkerInterface
from splitcast.ipc.reconfiguration import (
    CONFIGURATION_REJECTED,
    apply_access,
    apply_access_settings,
    report_failure,
)
from splitcast.ipc.shared_record import SharedRecord
from splitcast.schema.problems import Problem
from splitcast.schema.status import SiteStatus
from splitcast.settings.replica_settings import read_replica_settings
from splitcast.settings.site_configuration import SETTINGS_FILE, SiteConfiguration, read_settings
from splitcast.sources.messages import StoreSubmission
from splitcast.storage.readings.operations import OperationResult
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.readings.store_format import convert_format
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.system.clocks import read_monotonic
from splitcast.transport.network import open_listener
from splitcast.worker.fencing import Fence
from splitcast.worker.maintenance import Maintenance
from splitcast.worker.monitors.site_monitor import SiteMonitor
from splitcast.worker.publisher import RecordPublisher
from splitcast.worker.runtime import SiteRuntime
from splitcast.worker.source_supervisor import SourceHost, SourceSupervisor
from splitcast.worker.step_loop import ReplicaPolicy, StandalonePolicy, StepLoop
from splitcast.worker.step_role import StartReplica, WorkerParts
from splitcast.worker.worker_backend import WorkerBackend, request_maintenance

RECONFIGURATION_RETRY_PERIOD_S = 10.0


class Worker(WorkerInterface):
    """Owns the stores and the engine. `run_steps` and the `maintenance` need threads."""

    def __init__(
        self,
        configuration: SiteConfiguration,
        channel: Channel,
        publication_record: SharedRecord,
        lease_record: SharedRecord,
        start_replica: StartReplica,
    ) -> None:
        self._has_new_configuration = False
        self._retry_time = math.inf  # of a configuration that could not be applied
        self._settings_version = 0
        self._settings_path = os.fsencode(configuration.directory / SETTINGS_FILE)
        self._channel = channel
        self._program_cache = ProgramCache(configuration.directory)
        self._lease_record, self._start_replica = lease_record, start_replica
        self._checkpoints = checkpoints = CheckpointStore(configuration.state_directory)
        self._readings = ReadingStore(
            configuration.state_directory,
            configuration.manifest.parameters.interval_s,
            exclusive_reads=True,
        )
        is_replica = read_replica_settings(configuration.directory) is not None
        listener = None if is_replica else open_listener(configuration.settings)
        self._runtime = SiteRuntime(configuration, checkpoints, self._readings, listener)
        self._backend = WorkerBackend(configuration, channel, self._runtime, self._readings)
        self._monitor = SiteMonitor(self._runtime, checkpoints, self._readings)
        self._sources = SourceSupervisor(
            SourceHost(
                self._backend.reading_service,
                lambda: self._backend.post_configuration,
                lambda: self._backend.role is None or self._backend.role.is_elected,
                self._reload_post_configuration,
                self._store_pull,
                lambda: self._publisher.expire_status(),
            )
        )
        self._failures: dict[str, Problem] = {}  # by code
        self.maintenance = Maintenance(
            self._backend,
            self._runtime,
            self._readings,
            self._monitor,
            self._finish_maintenance_pass,
        )
        self._publisher = RecordPublisher(publication_record, self._runtime, self._build_status)
        self.recorder = self._runtime.recorder
        self.is_stopping = False
        self._fence = Fence(configuration.directory, self._runtime.engine.checkpoint)
        policy = StandalonePolicy(self._runtime, self._monitor, self._fence, self._apply_new_blocks)
        self._loop = StepLoop(self._runtime, self._publisher, policy, self._follow_configuration)
        if is_replica:
            self._become_replica()
        else:
            self._fence.check_mark()
            with suppress(StorageError):  # a site on a full disk must still start
                convert_format(self._readings)
        self._loop.publish_forecast()

    def answer_request(self, request: Request, configuration_number: int) -> bytes:
        """`configuration_number` counts the changes of the server's configuration."""
        if self._backend.role is None:
            self._fence.wait_for_neighbors()
        self._backend.fetch_post_configuration(configuration_number)
        return self._backend.answer_request(request)

    def request_reconfiguration(self) -> None:
        """The step thread then fetches the server's configuration, so calls may be reordered."""
        self._has_new_configuration = True
        if self._backend.role:
            self._backend.role.notice_role_change()

    def run_steps(self) -> None:
        """Run until `is_stopping` is set. Only this thread uses the engine."""
        while not self.is_stopping:
            self._loop.run_pass()
            self._sources.start_sources()
        self._runtime.recording_delay_s = 0  # the current origin has been served
        self._publisher.publish_state()

    def _finish_maintenance_pass(self) -> None:
        self._publisher.expire_status()
        self._program_cache.save_new_programs()

    def _reload_post_configuration(self) -> None:
        """Wait until `post_configuration` has every change of the files that is confirmed."""
        number = self._channel.call_method(ServerInterface.reload_files)
        self._backend.fetch_post_configuration(number)

    def _store_pull(self, message: StoreSubmission) -> OperationResult:
        backend = self._backend
        if backend.role is None:
            self._fence.wait_for_neighbors()
        with backend.switch_interval.shorten_for_job():
            result = backend.reading_service.store_pull(message.submission, message.pull)
        # No reply follows, which would carry the observer's attached notifications.
        latest_reading = backend.get_history().latest_timestamp
        self._channel.send_notification(ServerInterface.report_latest_reading, latest_reading)
        return result

    def _build_status(self) -> SiteStatus:
        status = self._runtime.get_status()
        status.manifest_revision = self._backend.configuration.manifest.revision
        status.manifest_digest = self._backend.configuration.manifest_digest
        self._monitor.extend_status(status)
        self._backend.screening.extend_status(status)
        status.add_problems([*self._failures.values(), *self.recorder.list_problems()])
        status.add_problems(self.maintenance.list_problems())
        status.add_problems(self._sources.list_problems())
        return status

    def _follow_configuration(self) -> None:
        if not self._has_new_configuration and read_monotonic() < self._retry_time:
            return
        self._has_new_configuration, self._retry_time = False, math.inf
        number, configuration = self._channel.call_method(ServerInterface.get_configuration)
        self._backend.offer_post_configuration(number, configuration)
        with report_failure(self._failures, CONFIGURATION_REJECTED):
            if self._backend.role is None and read_replica_settings(configuration.directory):
                self._become_replica()
            try:
                self._runtime.reconfigure_peers(configuration)
                if configuration.manifest is not self._backend.configuration.manifest:
                    self._renew_forecast()
                future = self._runtime.prepare_history(configuration)
                if future and not future.done():  # steps continue with the previous history
                    future.add_done_callback(lambda _: self.request_reconfiguration())
                    configuration = apply_access(self._backend.configuration, configuration)
                else:
                    self._runtime.reconfigure(configuration)
                    request_maintenance()  # the problems may be those of the previous history
            except (SplitcastError, OSError):
                configuration = apply_access(self._backend.configuration, configuration)
                self._runtime.reconfigure_peers(configuration)
                raise
            finally:
                self._backend.configuration = configuration
        self._publisher.expire_status()
        self._publisher.refresh_time = 0.0  # a blocked neighbor leaves the forecast at once
        if CONFIGURATION_REJECTED.code in self._failures:
            self._retry_time = read_monotonic() + RECONFIGURATION_RETRY_PERIOD_S

    def _renew_forecast(self) -> None:
        """A hub's inputs would expire between the unpickling of a manifest and the work on it."""
        if self._backend.role is None or self._backend.role.is_trainer:
            self._runtime.renew_inputs()
            self._loop.publish_forecast()

    def _apply_new_blocks(self) -> None:
        """A block must not wait for the server, which may be paused or have just resumed (P6).

        Only a site without replicas does this. A replica's blocks are the committed ones.
        """
        try:
            if (version := os.stat(self._settings_path).st_ctime_ns) != self._settings_version:
                self._settings_version, running = version, self._backend.configuration
                edited = apply_access_settings(running, read_settings(running.directory))
                if running.peers.keys() - edited.peers.keys():
                    self._runtime.reconfigure_peers(edited)
        except (InputError, OSError):
            pass  # the server reports it

    def _observe_command(self) -> None:
        self._backend.start_loading()
        request_maintenance()

    def _become_replica(self) -> None:
        parts = WorkerParts(
            self._channel,
            self._lease_record,
            self._runtime,
            self._checkpoints,
            self._readings,
            self._loop.publish_forecast,
            self._observe_command,
        )
        role, writer, attach_stores = self._start_replica(parts)
        with self._backend.write_lock:
            attach_stores()
            self._backend.writer, self._backend.role = writer, role
        self._loop.policy = ReplicaPolicy(
            self._runtime, self._monitor, role, self._publisher, lambda: self._backend.configuration
        )
        self._backend.switch_interval.add_jobs(1)  # any replicated command may be long
