"""What a site does differently when it is one of several replicas."""

import asyncio
import secrets
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from splitcast.engine.forecast import Forecast
from splitcast.engine.status import SiteStatus
from splitcast.errors import SplitcastError
from splitcast.problems import Problem
from splitcast.region.replica_settings import ReplicaSettings
from splitcast.region.site_configuration import SiteConfiguration
from splitcast.replication.status import MemberStatus, ReplicationStatus, Role, describe_members
from splitcast.site.replica.commands import ChangeFile, ChangeReadings
from splitcast.site.replica.control import answer_request, build_readings_command
from splitcast.site.replica.forecasts import PublishedStep
from splitcast.site.replica.link import open_replication_listener
from splitcast.site.replica.service import NO_MAJORITY_MESSAGE, ReplicaService
from splitcast.site.replica.shared_files import SharedFiles
from splitcast.site.replica.stores import CommandResult, ReplicaStores
from splitcast.site.replica.training import Training
from splitcast.site.replica.writer import take_queued_commands
from splitcast.site.runtime import SiteRuntime
from splitcast.storage.checkpoints import CheckpointStore
from splitcast.storage.operations import Operation, OperationResult
from splitcast.storage.readings import ReadingStore
from splitcast.storage.replica_log import ReplicaLogStore
from splitcast.transport.system_clock import read_monotonic

COMMAND_TIMEOUT_S = 10.0
ELECTION_TIMEOUT_S = 2.0  # without a trainer for this long, a command fails at once
POLL_PERIOD_S = 1.0
FILE_SCAN_PERIOD_S = 10.0  # for shared files whose edits the site does not report
SNAPSHOT_PROBLEM_DURATION_S = 60.0
FLUSH_TIMEOUT_S = 1.0

StartThread = Callable[[str, Callable[[], None]], object]


class Replica:
    def __init__(
        self,
        configuration: SiteConfiguration,
        settings: ReplicaSettings,
        runtime: SiteRuntime,
        checkpoints: CheckpointStore,
        readings: ReadingStore,
        loop: asyncio.AbstractEventLoop,
        started_at: float,
        get_local_status: Callable[[], SiteStatus],
        on_applied: Callable[[], object],
    ) -> None:
        """`on_applied` is called on the event loop after the stores have changed."""
        self._listener = open_replication_listener(configuration.settings.peer_host, settings.port)
        self._state_directory = state_directory = configuration.state_directory
        log_store = ReplicaLogStore(state_directory)
        stores = ReplicaStores(state_directory, log_store, checkpoints, readings)
        self._runtime = runtime
        self._get_local_status = get_local_status
        self._on_applied = on_applied
        self.files_changed = threading.Event()
        self._service = service = ReplicaService(
            configuration.directory, settings, stores, loop, started_at, self._notify_threads
        )
        service.links.services["request"] = partial(
            answer_request, service, self._describe_replicas
        )
        self._training = Training(service, runtime, stores.checkpoints, self.get_status)
        self.files = SharedFiles(
            configuration.directory, lambda: stores.applied.files, self._commit_file
        )
        self._file_error: str | None = None
        self._published = PublishedStep(b"")

    @property
    def is_trainer(self) -> bool:
        return 0 < self._training.epoch == self._training.get_lease()[0]

    def start_threads(self, start_thread: StartThread) -> None:
        start_thread("replica-storage", self._service.storage.run_jobs)
        start_thread("replica-files", self._synchronize_files)
        self._service.loop.call_soon_threadsafe(self._service.start_protocol, self._listener)

    async def stop_replica(self) -> None:
        """Bring the checkpoint store up to date for commands that read a stopped replica."""
        self._service.role_changed.set()
        with suppress(TimeoutError):
            await asyncio.wait_for(self._service.flush_stores(), FLUSH_TIMEOUT_S)

    def get_forecast(self) -> Forecast | None:
        lease, now = self._service.lease, read_monotonic()
        if lease is None or now >= lease.expiry:
            return None
        _, data, input_expiry = lease.publication
        published = self._get_published(data)
        return published.forecast if now < input_expiry else published.fallback

    def wait_for_forecast(self) -> asyncio.Future[None] | None:
        return self._service.wait_for_lease()

    def get_status(self) -> SiteStatus:
        """Return the trainer's status, with this replica's role and problems."""
        forecast = self.get_forecast()
        status = None if self.is_trainer else self._decode_trainer_status()
        if status is None:
            status = self._get_local_status()
        if not self.is_trainer:
            is_known = forecast is not None and status.replication is not None
            details = status.problem_details if is_known else []
            status.problem_details = [
                item for item in details if not item.code.startswith("replica")
            ]
            status.serving, status.mode = forecast is not None, forecast.mode if forecast else None
            if data := self._service.recent_forecasts[0]:
                PublishedStep(data).update_counters(status)
        status.replication = self._describe_replicas()
        status.add_problems(self._list_problems(status.replication))
        return status

    def apply_operation(self, operation: Operation) -> OperationResult:
        result = self._commit_command(build_readings_command(operation))
        assert isinstance(result, OperationResult)
        return result

    def wait_for_training(self, configuration: SiteConfiguration) -> float | None:
        """Return when the trainer must call again. A follower sleeps, and gets None."""
        self._service.role_changed.clear()
        deadline = self._training.follow_lease(configuration)
        if deadline is None:
            self._service.role_changed.wait(POLL_PERIOD_S)
            if lease := self._service.lease:
                published = self._get_published(lease.publication.forecast)
                self._runtime.record_forecast(self.get_forecast, lambda: published.fallback.values)
        return deadline

    def _get_published(self, data: bytes) -> PublishedStep:
        published = self._published
        if published.data is not data:
            published = self._published = PublishedStep(data)
        return published

    def _decode_trainer_status(self) -> SiteStatus | None:
        """A new trainer publishes no status before its first step."""
        for data in self._service.recent_forecasts:
            if data and (status := PublishedStep(data).decode_status()):
                return status
        return None

    def _describe_replicas(self) -> ReplicationStatus:
        service, now = self._service, read_monotonic()
        node = service.node
        members: dict[str, MemberStatus] = describe_members(node, now)
        role: Role = "trainer" if service.trainer_lease else "unreachable"
        if not node.leader and node.is_promised(now):
            role = "follower" if service.is_current else "catching_up"
            status = self._decode_trainer_status()
            if status and status.replication and status.replication.epoch == node.log.vote.epoch:
                members |= {
                    name: member
                    for name, member in status.replication.replicas.items()
                    if name in members
                }
            elif node.follower:
                roles: dict[str, Role] = {node.follower.leader: "trainer", node.name: role}
                members = {
                    name: replace(member, role=roles.get(name, "catching_up"))
                    for name, member in members.items()
                }
        return ReplicationStatus(
            name=node.name,
            role=role,
            epoch=node.log.vote.epoch,
            bytes_sent=service.links.bytes_sent,
            replicas=members,
        )

    def _list_problems(self, status: ReplicationStatus) -> Iterator[Problem]:
        if error := self._service.storage.error:
            message = f"replica {status.name} cannot write to its disk: {error}"
            yield Problem(
                "replica_disk_failed", "critical", message, "repair the disk", status.name
            )
        failure = self._service.snapshot_failure
        if failure and read_monotonic() - failure[0] < SNAPSHOT_PROBLEM_DURATION_S:
            message = f"replica {status.name} could not transfer a copy of the stores: {failure[1]}"
            remedy = "the trainer and the receiver each need room for a second copy of state/"
            yield Problem("replica_transfer_failed", "warning", message, remedy, status.name)
        if self._file_error:
            message = f"the configuration is not replicated: {self._file_error}"
            yield Problem("replica_files_differ", "warning", message, "correct the file")
        if status.role == "unreachable":
            remedy = "start or reconnect the others; if their disks are lost, `replica recover`"
            yield Problem("replica_no_majority", "critical", NO_MAJORITY_MESSAGE, remedy)
            return
        for name, member in status.replicas.items():
            if member.role == "unreachable":
                message = f"replica {name} at {member.host}, port {member.port}, does not answer"
                remedy = "start it, or replace it with `replica remove` and `replica add`"
                yield Problem("replica_unreachable", "warning", message, remedy, name)
        if status.role == "catching_up":
            message = f"replica {status.name} is catching up with the trainer"
            yield Problem("replica_catching_up", "warning", message, "wait", status.name)

    def _commit_command(self, command: ChangeReadings | ChangeFile) -> CommandResult:
        coroutine = self._service.commit_command(command, COMMAND_TIMEOUT_S, ELECTION_TIMEOUT_S)
        return asyncio.run_coroutine_threadsafe(coroutine, self._service.loop).result()

    def _commit_file(self, name: str, expected_version: int, content: bytes) -> bool:
        command = ChangeFile(secrets.token_hex(12), name, expected_version, content)
        return self._commit_command(command) is True

    def _notify_threads(self) -> None:
        self.files_changed.set()
        self._on_applied()

    def _synchronize_files(self) -> None:
        has_queue, timeout_s = True, POLL_PERIOD_S  # only a stopped replica's queue grows
        while True:
            self.files_changed.wait(timeout_s)
            self.files_changed.clear()
            timeout_s = POLL_PERIOD_S
            if not (self._service.is_current and self._service.has_applied_commands):
                continue
            try:
                for command in take_queued_commands(self._state_directory) if has_queue else ():
                    self._commit_command(command)
                has_queue = False
                if self.files.synchronize_files(self._service.trainer_lease is not None):
                    self._service.role_changed.set()  # a follower reloads them at once
                self._file_error, timeout_s = None, FILE_SCAN_PERIOD_S
            except (SplitcastError, OSError) as error:
                self._file_error = str(error)
