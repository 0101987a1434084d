"""What a site's server does differently when it is one of several replicas."""

import asyncio
import secrets
import struct
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from math import inf

from msgspec import msgpack
from msgspec.structs import replace

from splitcast.engine.forecast import Forecast
from splitcast.engine.status import SiteStatus
from splitcast.errors import SplitcastError
from splitcast.problems import Problem
from splitcast.region.replica_settings import ReplicaSettings
from splitcast.region.site_configuration import SiteConfiguration
from splitcast.replication import leases
from splitcast.replication.messages import Step
from splitcast.replication.status import MemberStatus, ReplicationStatus, Role, describe_members
from splitcast.site.channel import Channel
from splitcast.site.publication import ForecastDecoder, Publication, decode_publication
from splitcast.site.replica.commands import ChangeFile, ChangeReadings
from splitcast.site.replica.control import answer_request
from splitcast.site.replica.link import open_replication_listener
from splitcast.site.replica.service import NO_MAJORITY_MESSAGE, ReplicaService
from splitcast.site.replica.shared_files import SharedFiles
from splitcast.site.replica.stores import CommandResult, ReplicaStores
from splitcast.site.replica.writer import take_queued_commands
from splitcast.site.shared_record import SharedRecord
from splitcast.site.threads import StartThread
from splitcast.storage.replica_log import ReplicaLogStore
from splitcast.transport.system_clock import read_monotonic

COMMAND_TIMEOUT_S = 10.0
ELECTION_TIMEOUT_S = 2.0  # without a trainer for this long, a command fails at once
POLL_PERIOD_S = 1.0
FILE_SCAN_PERIOD_S = 10.0  # for shared files whose edits the site does not report
SNAPSHOT_PROBLEM_DURATION_S = 60.0
FLUSH_TIMEOUT_S = 1.0
TRAINER_LEASE = struct.Struct("Qd")  # its epoch and expiry, in the record that the worker reads


class RoleListener:
    """The worker's. It reads the lease itself, and is told only that the epoch has changed."""

    def __init__(self) -> None:
        self.role_changed = threading.Event()

    def notice_role_change(self) -> None:
        self.role_changed.set()


class Replica:
    """The worker calls the public methods too, through the channel."""

    def __init__(
        self,
        configuration: SiteConfiguration,
        settings: ReplicaSettings,
        channel: Channel,
        lease_record: SharedRecord,
        started_at: float,
        store_versions: tuple[int, int],
    ) -> None:
        """`store_versions` is the version of the reading store and the last saved step."""
        self._listener = open_replication_listener(configuration.settings.peer_host, settings.port)
        self._state_directory = state_directory = configuration.state_directory
        stores = ReplicaStores(
            state_directory, ReplicaLogStore(state_directory), channel.call_method
        )
        self._channel, self._lease_record, self._trainer_epoch = channel, lease_record, 0
        self.files_changed = threading.Event()
        self._service = service = ReplicaService(
            configuration.directory,
            settings,
            stores,
            stores.load_log(*store_versions),
            channel.loop,
            started_at,
            self.files_changed.set,
            self._share_trainer_lease,
        )
        service.links.services["request"] = partial(
            answer_request, service, self._describe_replicas
        )
        self._files = SharedFiles(
            configuration.directory, lambda: stores.applied.files, self._commit_file
        )
        self._file_error: str | None = None
        self._published = b"", Publication()
        self._decoder = ForecastDecoder()

    def start_threads(self, start_thread: StartThread) -> None:
        start_thread("replica-log", self._service.log_storage.run_jobs)
        start_thread("replica-storage", self._service.storage.run_jobs)
        start_thread("replica-files", self._synchronize_files)
        self._service.loop.call_soon(self._service.start_protocol, self._listener)

    async def stop_replica(self) -> None:
        """Bring the checkpoint store up to date for commands that read a stopped replica."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self._service.flush_stores(), FLUSH_TIMEOUT_S)

    def get_forecast(self) -> Forecast | None:
        lease, now = self._service.lease, read_monotonic()
        if lease is None or now >= lease.expiry:
            return None
        _, data, input_expiry = lease.publication
        if data is not self._published[0]:
            self._published = data, decode_publication(data)
        return self._decoder.get_forecast(self._published[1], now >= input_expiry)

    def get_publication_data(self) -> bytes:
        """Return the newest publication, whether or not it may be served now."""
        return self._service.recent_forecasts[0]

    def get_served_publication(self) -> tuple[bytes, bool] | None:
        """Return what `get_forecast` serves, and whether its inputs have expired."""
        lease, now = self._service.lease, read_monotonic()
        if lease is None or now >= lease.expiry:
            return None
        return lease.publication[1], now >= lease.publication[2]

    def wait_for_forecast(self) -> asyncio.Future[None] | None:
        return self._service.wait_for_lease()

    def build_status(self, local_status: SiteStatus) -> SiteStatus:
        """Return the trainer's status, with this replica's role and problems."""
        status, lease = local_status, self._service.trainer_lease
        if not (lease and read_monotonic() < lease[1]):
            status = self._decode_trainer_status() or local_status
            if self.get_forecast() is None or status is local_status:
                status.problem_details = []
        if data := self._service.recent_forecasts[0]:
            decode_publication(data).update_counters(status)
        status.replication = self._describe_replicas()
        status.add_problems(self._list_problems(status.replication))
        return status

    def find_last_step(self) -> Step | None:
        return self._service.node.log.find_last_step()

    def commit_step(self, epoch: int, step: Step, command: bytes) -> asyncio.Future[bool]:
        return self._service.submit_step(epoch, step, command)

    def publish_forecast(self, epoch: int, data: bytes) -> None:
        publication = decode_publication(data)
        # Each replica has its own clock, so the lease carries the expiry.
        shared = replace(publication, expiry_time=inf, replication=self._describe_replicas())
        self._service.publish_forecast(
            epoch,
            leases.Publication(publication.step, msgpack.encode(shared), publication.expiry_time),
        )

    async def commit_command(self, command: ChangeReadings | ChangeFile) -> CommandResult:
        return await self._service.commit_command(command, COMMAND_TIMEOUT_S, ELECTION_TIMEOUT_S)

    async def update_file(self, name: str, transform: Callable[[bytes], bytes]) -> None:
        await asyncio.to_thread(self._files.update_file, name, transform)

    def _share_trainer_lease(self, epoch: int, expiry: float) -> None:
        self._lease_record.write_record(TRAINER_LEASE.pack(epoch, expiry))
        if epoch != self._trainer_epoch:
            self._trainer_epoch = epoch
            self._channel.send_notification(RoleListener.notice_role_change)

    def _decode_trainer_status(self) -> SiteStatus | None:
        """A new trainer publishes no status before its first step."""
        for data in self._service.recent_forecasts:
            if data and (status := decode_publication(data).decode_status()):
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
        if error := self._service.log_storage.error or self._service.storage.error:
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
        coroutine = self.commit_command(command)
        return asyncio.run_coroutine_threadsafe(coroutine, self._service.loop).result()

    def _commit_file(self, name: str, expected_version: int, content: bytes) -> bool:
        command = ChangeFile(secrets.token_hex(12), name, expected_version, content)
        return self._commit_command(command) is True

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
                self._files.synchronize_files(self._service.trainer_lease is not None)
                self._file_error, timeout_s = None, FILE_SCAN_PERIOD_S
            except (SplitcastError, OSError) as error:
                self._file_error = str(error)
