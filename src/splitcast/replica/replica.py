"""What a site's server does differently when it is one of several replicas."""

import asyncio
import secrets
import struct
import threading
from collections.abc import Awaitable, Callable
from functools import partial
from math import inf
from typing import NamedTuple, cast

from msgspec import msgpack
from msgspec.structs import replace

from splitcast.errors import ReplicaUnavailableError, StorageError
from splitcast.http.request_parser import Request
from splitcast.http.server_table import ServerTable
from splitcast.ipc.channel import Channel
from splitcast.ipc.forecast_content import Content, Parts, decode_detector_table
from splitcast.ipc.publication import Publication, decode_publication, encode_publication
from splitcast.ipc.reconfiguration import apply_access_settings
from splitcast.ipc.shared_publication import PublicationReader, ServedForecast
from splitcast.ipc.shared_record import SharedRecord
from splitcast.region.manifest_file import MANIFEST_FILE
from splitcast.replica import problems
from splitcast.replica.commands import ChangeReadings, RecordLoss
from splitcast.replica.configuration_service import ConfigurationService
from splitcast.replica.control_server import answer_request
from splitcast.replica.document_cache import read_cached_values
from splitcast.replica.documents import join_settings
from splitcast.replica.link import open_replication_listener
from splitcast.replica.links import ReplicaLinks
from splitcast.replica.log_writer import LogWriter
from splitcast.replica.notices import send_notices
from splitcast.replica.service import DISK_TIMEOUT_S, MAX_HOLD_S, ReplicaService
from splitcast.replica.snapshots import SnapshotTransfer
from splitcast.replica.uplink_monitor import UplinkMonitor
from splitcast.replication import leases
from splitcast.replication.applier import InstallSnapshot
from splitcast.replication.configuration import Configuration
from splitcast.replication.core import Ready, ReplicaCore, TrainerLease
from splitcast.replication.health import LoadingFault
from splitcast.replication.log import StoreMark
from splitcast.replication.messages import STORAGE_FAULTS, EncodedForecast, Group, Step
from splitcast.schema.replication_status import ReplicationStatus
from splitcast.schema.status import SiteStatus
from splitcast.server.forecast_source import ForecastSource
from splitcast.settings.replica_settings import REPLICATION_IDENTITY_FILE, ReplicaSettings
from splitcast.settings.site_configuration import ROUTES_FILE, SiteConfiguration, SiteSettings
from splitcast.storage.common.changed_parts import ChangedPartsCoder
from splitcast.storage.common.deltas import PartsCoder
from splitcast.storage.replica_log.witness import Witness
from splitcast.system.clocks import read_monotonic
from splitcast.system.threads import StartThread

FLUSH_TIMEOUT_S = 1.0
COMMIT_POLL_PERIOD_S = 0.5  # at which a waiting trainer publishes its forecast
TRAINER_LEASE = struct.Struct("Qd")  # its epoch and expiry, in the record that the worker reads


class StepState(NamedTuple):
    entry_index: int
    is_committed: bool


class RoleListener:
    """Wakes the worker when the trainer's epoch changes. The worker reads the lease itself."""

    def __init__(self) -> None:
        self.role_changed = threading.Event()

    def notice_role_change(self) -> None:
        self.role_changed.set()


class Replica(ForecastSource):
    """Serves the trainer's publication under a lease. The worker calls it through the channel."""

    def __init__(
        self,
        configuration: SiteConfiguration,
        settings: ReplicaSettings,
        channel: Channel,
        records: tuple[SharedRecord, SharedRecord],
        started_at: float,
        on_settings: Callable[[], object],
        is_worker_starved: Callable[[], bool],
        get_site_status: Callable[[], SiteStatus],
    ) -> None:
        """`records` are the worker's publication and the trainer lease.

        `on_settings` must serve the result of `apply_committed_access` before it returns.
        """
        directory, state_directory = configuration.directory, configuration.state_directory
        self._listener = open_replication_listener(configuration.settings.peer_host, settings.port)
        identity = (directory / REPLICATION_IDENTITY_FILE).read_bytes() + settings.name.encode()
        self._witness = Witness(identity)
        self._recorded_admissions: object = None
        log_writer = LogWriter(state_directory, self._witness)
        log = log_writer.open_log()
        links, values = ReplicaLinks(directory, settings, log), read_cached_values(directory)
        self._site_settings: SiteSettings | None = None  # as committed; None before a lease
        self._served_configuration = configuration  # whose manifest labels the forecasts
        self._has_seen_other_manifest = False  # at a trainer; until this replica has loaded it too
        self.configuration = ConfigurationService(configuration, values)
        incarnation = secrets.randbits(63) + 1
        core = ReplicaCore(settings.name, log, incarnation, started_at, values, read_monotonic())
        self._snapshots = SnapshotTransfer(state_directory, core, links, channel)
        self._checkpoint_coder = PartsCoder()
        self._service = self.configuration.service = ReplicaService(
            core,
            log_writer,
            links,
            self._snapshots,
            channel,
            records[0],
            is_worker_starved,
            self._observe_ready,
            is_serving=started_at == -inf,
        )
        links.services["request"] = partial(
            answer_request, self.configuration, self._describe_replicas, get_site_status
        )
        self._settings, self._local_settings = settings, configuration.settings
        self._channel, self._lease_record = channel, records[1]
        self._directory, self._on_settings = directory, on_settings
        self._trainer_lease: TrainerLease | None = None
        self._recent_publications: tuple[EncodedForecast, ...] = (), ()  # newest first
        self._reader = PublicationReader(self._service.served_record)
        # `ReplicaRole` has their encoders.
        self._publication_coder, self._saved_forecast_coder = (
            ChangedPartsCoder(),
            ChangedPartsCoder(),
        )
        self._uplink: UplinkMonitor | None = None
        self._running_requests: dict[int, Request] = {}  # by job_id

    def start_threads(self, start_thread: StartThread) -> None:
        start_thread("replica-log", self._service.run_log_writes)
        start_thread("replica-files", self.configuration.run_file_updates)
        self._service.loop.call_soon(self._service.start_protocol, self._listener)
        links = self._service.links
        links.start_task(self.configuration.run_own_changes())
        links.start_task(send_notices(self._directory, self._service.node, links))

    def attach_worker(self, stores: StoreMark) -> None:
        """`stores` says what a starting worker has found in them."""
        mark = self._service.node.log.mark or stores
        is_valid = stores.includes_mark(mark)
        if not is_valid and self.get_group().list_voters() == [self._settings.name]:
            store, survivor = "checkpoint", "this one, which has all readings"
            if stores.readings_version < mark.readings_version:
                store, survivor = "reading", "a serving one or else on this one, with --accept-loss"
            raise StorageError(
                f"the {store} store of the only voter is lost or outdated; stop all replicas, "
                f"and run `replica recover` on {survivor}"
            )
        self._service.attach_worker(is_valid, stores.legacy_index)

    async def flush_stores(self) -> None:
        """Bring the checkpoint store up to date for commands that read a stopped replica."""
        service, log = self._service, self._service.node.log
        index = min(log.commit_index, log.durable_index)
        service.run_core(lambda _: service.core.applier.request_flush())
        await service.wait_until(lambda: not log.mark or log.mark.index >= index, FLUSH_TIMEOUT_S)

    def limit_responses(self, table: ServerTable) -> None:
        if self._uplink is None:
            links = self._service.links
            self._uplink = UplinkMonitor(table, links.list_voter_links)
            links.start_task(self._uplink.run_probes())

    def is_replicated(self) -> bool:
        return True

    def request_document_update(self) -> None:
        self.configuration.update_needed.set()

    def get_document_version(self) -> object:
        return self.configuration.written

    def apply_committed_access(self, configuration: SiteConfiguration) -> SiteConfiguration:
        if self._site_settings:
            configuration = apply_access_settings(configuration, self._site_settings)
            self._served_configuration = configuration
        return configuration

    def get_forecast(self) -> ServedForecast | None:
        return self._reader.get_forecast()

    def get_record(self) -> SharedRecord:
        return self._service.served_record

    def get_served_publication(self) -> tuple[Publication, bool] | None:
        """Return what `get_forecast` serves, and whether its inputs have expired."""
        lease, now = self._service.lease, read_monotonic()
        if lease is None or now >= lease.expiry:
            return None
        return decode_publication(lease.publication[1]), now >= lease.publication[2]

    def wait_for_forecast(self) -> asyncio.Future[None] | None:
        return self._service.serving_gap.wait_for_lease()

    def has_current_access(self) -> bool:
        return read_monotonic() < self._service.access.expiry

    def wait_for_access(self) -> asyncio.Future[None] | None:
        return self._service.access_gap.wait_for_lease()

    def get_group(self) -> Group:
        return self._service.node.log.group

    def has_caught_up(self) -> bool:
        node = self._service.node
        return node.has_caught_up and not node.health.has_wrong_clock()

    async def wait_for_stores(self) -> bool:
        """Return whether the stores get every command that this replica knows to be committed."""
        service, node, applier = self._service, self._service.node, self._service.core.applier

        def get_read_index() -> int | None:
            return node.get_read_index(read_monotonic())

        await service.wait_until(get_read_index, MAX_HOLD_S)
        if (index := get_read_index()) is None:
            return False

        def is_decided() -> bool:
            health, now = node.health, read_monotonic()
            is_stalled = now - health.write_time > DISK_TIMEOUT_S
            is_failing = is_stalled or health.get_present_fault(now) in STORAGE_FAULTS
            needs_snapshot = node.follower is not None and node.follower.needs_snapshot
            return applier.has_applied(index) or is_failing or needs_snapshot

        await service.wait_until(is_decided, DISK_TIMEOUT_S)
        return applier.has_applied(index)

    async def run_request(
        self, request: Request, start_request: Callable[[], Awaitable[bytes]]
    ) -> bytes:
        """The worker answers from the stores and the files, so both must be current."""
        if request.path:
            await self._require_right_clock()
        await self.configuration.wait_for_files()
        if not (self._channel.disconnected.is_set() or await self.wait_for_stores()):
            message = f"the stores of replica {self._settings.name} are behind; use another replica"
            raise ReplicaUnavailableError(message)
        request.job_id = id(request)
        self._running_requests[request.job_id] = request
        try:
            return await start_request()
        finally:
            del self._running_requests[request.job_id]

    async def _require_right_clock(self) -> None:
        """The clock decides which readings are in the future. All clocks may just have stepped."""
        health = self._service.node.health
        self._service.observe_clock(read_monotonic())
        if not await self._service.wait_until(lambda: not health.has_wrong_clock(), MAX_HOLD_S):
            raise ReplicaUnavailableError(
                f"the clock of replica {self._settings.name} differs from the majority's; use "
                "another replica"
            )

    def build_status(self, local_status: SiteStatus) -> SiteStatus:
        """Return the trainer's status, with this replica's role and problems."""
        status, lease = local_status, self._trainer_lease
        local_problems = local_status.problem_details
        if not (lease and read_monotonic() < lease.expiry):
            status = self._decode_trainer_status() or local_status
            if self.get_forecast() is None or status is local_status:
                status.problem_details = []
            elif view := status.replication:
                reported = status.problem_details
                status.problem_details = problems.select_site_problems(reported)
                if view.name != self._settings.name:
                    status.add_problems(problems.select_worker_problems(view.name, reported))
            status.add_problems(
                problems.select_worker_problems(self._settings.name, local_problems)
            )
        elif (served := self.get_forecast()) and served.step < status.step:
            status = self._decode_trainer_status() or status  # the others still serve that step
        if data := self._recent_publications[0]:
            decode_publication(data).update_counters(status)
        status.replication = replication = self._describe_replicas()
        status.add_problems(
            problems.list_member_problems(replication, self._settings, self._service)
        )
        failure = self._snapshots.failure
        status.add_problems(
            problems.list_local_problems(replication.name, self.configuration, failure)
        )
        return status

    def is_takeover(self) -> bool:
        return self._service.node.is_takeover

    def may_lack_steps(self) -> bool:
        return self._service.node.log.may_lack_steps()

    def get_inherited_detectors(self) -> tuple[str, ...] | None:
        """Return those of its predecessor's recent forecast, if this new trainer serves one."""
        if not (self._service.node.is_takeover and (lease := self._service.lease)):
            return None
        content = Content(decode_publication(lease.publication.forecast).fallback)
        return decode_detector_table(content.detectors).ids

    def find_last_step(self) -> Step | None:
        """An engine starts from it, so the next `commit_step` is coded as a difference from it."""
        log = self._service.node.log
        step, log.engine_start_index = log.find_last_step(), log.last_index
        self._checkpoint_coder = PartsCoder(step.checkpoint if step else ())
        return step

    def find_served_step(self) -> tuple[int, Step | None] | None:
        """Return the served step's number, with the last committed step if the log has it."""
        log, lease = self._service.node.log, self._service.lease
        position = log.find_step_position(log.commit_index + 1)
        return lease and (lease.publication.step, log.get_step(position) if position else None)

    async def commit_step(self, epoch: int, step: Step, command: bytes) -> StepState | None:
        """Return None unless this replica is the trainer of `epoch`.

        The forecast and the checkpoint of `step` are coded as differences from the last call's.
        """
        changed_bytes = sum(map(len, (*cast(Parts, step.forecast), *step.checkpoint)))
        forecast = self._saved_forecast_coder.decode_parts(cast(Parts, step.forecast))
        step = Step(step.number, forecast, self._checkpoint_coder.decode_parts(step.checkpoint))
        index = await self._service.propose_step(epoch, step, command, changed_bytes)
        return None if index is None else await self.wait_for_step(epoch, index)

    async def wait_for_step(self, epoch: int, index: int) -> StepState | None:
        log = self._service.node.log

        def has_lease() -> bool:
            return self._trainer_lease is not None and self._trainer_lease.epoch == epoch

        await self._service.wait_until(
            lambda: log.commit_index >= index or not has_lease(), COMMIT_POLL_PERIOD_S
        )
        return StepState(index, log.commit_index >= index) if has_lease() else None

    def publish_forecast(self, epoch: int, changes: Parts) -> None:
        """`changes` are the parts that differ from those of the previous call."""
        publication = decode_publication(self._publication_coder.decode_parts(changes))
        # Each replica has its own clock, so the lease carries the expiry.
        shared = replace(publication, expiry_time=inf, replication=self._describe_replicas())
        leased = leases.LeasedForecast(
            publication.step, encode_publication(shared), publication.expiry_time
        )
        self._service.run_core(partial(self._service.node.publish_forecast, epoch, leased))

    def report_epoch(self, epoch: int) -> None:
        self._service.run_core(lambda _: self._service.node.observe_epoch(epoch))

    def report_isolation(self, epoch: int, is_isolated: bool) -> None:
        if (node := self._service.node).leader and node.leader.epoch == epoch:
            node.health.isolation_time = read_monotonic() if is_isolated else inf

    def report_loading(self, fault: LoadingFault | None) -> None:
        self._service.node.health.loading_fault = fault

    def report_start_failure(self) -> None:
        """This process may still hold weights whose file has been deleted."""
        self._service.node.health.start_failure_time = read_monotonic()

    def report_corruption(self) -> None:
        self._service.core.applier.is_corrupt = True

    async def commit_command(self, command: ChangeReadings | RecordLoss, job_id: int = 0) -> bytes:
        """If the worker ends, its client gets an error, and the command is cancelled."""

        async def cancel_with_worker() -> None:
            await self._channel.disconnected.wait()
            self._service.cancel_request(command.command_id)

        cancellation, data = asyncio.create_task(cancel_with_worker()), msgpack.encode(command)
        try:
            outcome = await self._service.submit_request(
                command.command_id, data, is_abandoned=partial(self._is_abandoned, job_id)
            )
            return outcome.result
        finally:
            cancellation.cancel()

    async def update_file(
        self, name: str, transform: Callable[[bytes], bytes], job_id: int
    ) -> None:
        await self.configuration.update_file(name, transform, partial(self._is_abandoned, job_id))

    def _is_abandoned(self, job_id: int) -> bool:
        """A client that has left may have sent a correction to another replica. 0 has no client."""
        request = self._running_requests.get(job_id)
        return request.is_abandoned() if request else job_id != 0

    def _observe_ready(self, ready: Ready) -> None:
        if (admissions := self._service.node.log.admissions) is not self._recorded_admissions:
            self._witness.record_admissions(admissions)
            self._recorded_admissions = admissions
        access, previous = ready.access_lease, self._service.access
        if access.expiry > -inf and (
            access.configuration is not previous.configuration or self._site_settings is None
        ):
            values = access.configuration.get_values()
            self._site_settings = join_settings(values, self._local_settings)
            self._service.links.update_registry(access.configuration)
            self._on_settings()
            self.configuration.request_update()
        if isinstance(ready.job, InstallSnapshot):  # a diverged state may have been set aside
            self.configuration.update_needed.set()
        recent = self._recent_publications
        if (lease := ready.read_lease) and lease.publication.forecast is not recent[0]:
            self._recent_publications = lease.publication.forecast, recent[0]
        self._service.has_outdated_documents = self._has_outdated_documents(access.configuration)
        if ready.trainer_lease != self._trainer_lease:
            previous_epoch = self._trainer_lease.epoch if self._trainer_lease else 0
            self._trainer_lease = ready.trainer_lease
            epoch, expiry = ready.trainer_lease or (0, 0.0)
            self._lease_record.write_record(TRAINER_LEASE.pack(epoch, expiry))
            if epoch != previous_epoch:
                self._channel.send_notification(RoleListener.notice_role_change)

    def _has_outdated_documents(self, committed: Configuration) -> bool:
        """Return whether this replica cannot store a committed document that responses need.

        For the manifest, that matters only once another replica may use it.
        """
        node, configuration = self._service.node, self.configuration
        stall_s = read_monotonic() - node.health.file_update_time
        has_failed = self._service.has_file_error or stall_s > node.timing.progress_timeout_s
        if not (has_failed or configuration.written is None or self._has_seen_other_manifest):
            return False
        if configuration.files.lacks_change(
            ROUTES_FILE, committed
        ) or configuration.files.lacks_detector_change(committed):
            return True
        is_missing = configuration.files.lacks_change(MANIFEST_FILE, committed)
        status, digest = self._decode_trainer_status(), self._served_configuration.manifest_digest
        if is_missing == (status is not None and status.manifest_digest != digest):
            self._has_seen_other_manifest = is_missing
        return self._has_seen_other_manifest or (is_missing and status is None)

    def _decode_trainer_status(self) -> SiteStatus | None:
        """A new trainer publishes no status before its first step."""
        for data in self._recent_publications:
            if data and (status := decode_publication(data).decode_status()):
                return status
        return None

    def _describe_replicas(self) -> ReplicationStatus:
        status = None if self._service.node.leader else self._decode_trainer_status()
        return problems.describe_replicas(self._service, status.replication if status else None)
