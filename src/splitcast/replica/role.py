"""A replica's worker: starts and stops its engine with the lease, and commits its steps."""

import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress

from msgspec import msgpack

from splitcast.engine.checkpoint import Checkpoint, PendingStep, Provenance, SavedState
from splitcast.engine.model_settings import parse_model_settings
from splitcast.errors import InputError, ReplicaUnavailableError, StorageError
from splitcast.ipc.channel import Channel
from splitcast.ipc.publication import Publication, PublicationEncoder, encode_publication
from splitcast.ipc.shared_record import SharedRecord
from splitcast.replica.commands import (
    REPORT_COMMANDS,
    CheckpointEncoder,
    RecordAudit,
    create_command_id,
    decode_checkpoint,
)
from splitcast.replica.replica import TRAINER_LEASE, Replica, RoleListener
from splitcast.replication.health import FAULT_RETENTION_S, LoadingFault
from splitcast.replication.messages import Step
from splitcast.schema.forecast import Forecast
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.common.changed_parts import ChangedPartsCoder
from splitcast.storage.readings.loss_report import (
    GAP_FILE,
    Loss,
    is_gap_verified,
    save_loss,
)
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.system.clocks import read_monotonic
from splitcast.transport.identity import TlsIdentity
from splitcast.worker.history_reader import get_loadable_end
from splitcast.worker.runtime import SiteRuntime, TrainingEndedError
from splitcast.worker.worker_backend import request_maintenance

FOLLOWER_POLL_PERIOD_S = 1.0
LOADING_DELAY_S = FAULT_RETENTION_S + 2  # in which a loaded voter gets over a recent fault

logger = logging.getLogger(__name__)


class ReplicaRole(RoleListener):
    """The worker's `StepRole`, and its runtime's `StepStore` while it is the trainer."""

    def __init__(
        self,
        channel: Channel,
        lease_record: SharedRecord,
        runtime: SiteRuntime,
        checkpoints: CheckpointStore,
        refresh_publication: Callable[[], object],
    ) -> None:
        """`refresh_publication` is called while a step waits for its commit."""
        super().__init__()
        self.epoch = 0  # while the engine runs
        self._channel = channel
        self._lease_record = lease_record
        self._runtime = runtime
        self._checkpoints = checkpoints
        self._refresh_publication = refresh_publication
        self._recorded_key: tuple[float, int | None] | None = None  # origin and latest reading
        self._shared_reports: dict[str, tuple[int, bytes] | None] = {}  # with each commit's epoch
        self._gap_start: int | None = None  # until the first step after an unverified election
        self._loss_lock = threading.Lock()
        self._isolation = 0, False  # as last reported, with the epoch
        self._loading_fault: LoadingFault | None = None  # as last reported
        self._has_reported_loading = False  # until then, the server has a previous worker's report
        self._start_time = 0, 0.0  # of the engine while the history is loading, with the epoch
        self._inherited_ids: tuple[str, ...] | None = None  # in that epoch's inherited forecast
        self._known_ids = deque[tuple[str, ...]]([()], maxlen=2)  # the last loaded ones, in order
        self._encoder = PublicationEncoder()
        self._checkpoint_encoder = CheckpointEncoder()  # `Replica.commit_step` has its decoder
        self._publication_coder = ChangedPartsCoder()
        self._saved_forecast_coder = ChangedPartsCoder()

    def share_loss(self) -> None:
        """Commit the trainer's reports of lost readings, or their deletion, once per epoch."""
        with self._loss_lock, suppress(ReplicaUnavailableError):  # the next call repeats it
            for name, command_type in REPORT_COMMANDS.items():
                path = self._checkpoints.directory.parent / name
                report = (self.epoch, path.read_bytes()) if path.exists() else None
                if report != self._shared_reports.get(name):
                    command = command_type(create_command_id(), report[1] if report else b"")
                    self._channel.call_method(Replica.commit_command, command)
                    self._shared_reports[name] = report

    @property
    def is_trainer(self) -> bool:
        return 0 < self.epoch == self.get_lease()[0]

    @property
    def is_elected(self) -> bool:
        return bool(self.epoch or self.get_lease()[0])

    def wait_for_training(
        self, configuration: SiteConfiguration, publish_state: Callable[[], Publication]
    ) -> float | None:
        """Return when the trainer must call again. A follower sleeps, and gets None."""
        self.role_changed.clear()
        self._report_loading()
        if (detector_ids := self._runtime.loader.history.detector_ids) is not self._known_ids[-1]:
            self._known_ids.append(detector_ids)
        epoch, expiry = self.get_lease()
        if self.epoch and epoch != self.epoch:
            self._stop_training()
        if not epoch or not (self.epoch or self._may_start_engine(epoch, configuration)):
            self.role_changed.wait(FOLLOWER_POLL_PERIOD_S)
            self._record_served_forecast()
            return None
        if not self.epoch:
            if self._runtime.network:  # a site that has just become replicated
                if (publication := publish_state()).fallback:
                    self.publish_forecast(epoch, publication)
                self._runtime.stop_training()
            self._runtime.loader.load_changes()
            self._runtime.start_training(configuration, self, epoch)
            if self._channel.call_method(Replica.is_takeover):
                self._runtime.engine.recovery.shorten_listening(read_monotonic())
            self.epoch = epoch
            request_maintenance()  # which finds the problems that only a trainer reports
            logger.info("elected as trainer", extra={"epoch": epoch})
        if (remembered_epoch := self._runtime.engine.recovery.remembered_record.epoch) > epoch:
            self._channel.send_notification(Replica.report_epoch, remembered_epoch)
        edges = self._runtime.network.edges.values() if self._runtime.network else ()
        isolation = epoch, bool(edges) and all(edge.state == "unreachable" for edge in edges)
        if isolation != self._isolation:
            self._isolation = isolation
            self._channel.send_notification(Replica.report_isolation, *isolation)
        return expiry

    def publish_forecast(self, epoch: int, publication: Publication) -> None:
        changes = self._publication_coder.encode_parts(encode_publication(publication))
        self._channel.send_notification(Replica.publish_forecast, epoch, changes)

    def load(self) -> SavedState:
        step = self._channel.call_method(Replica.find_last_step)
        self._checkpoint_encoder = CheckpointEncoder(step)
        self._gap_start = None
        if (self._checkpoints.directory.parent / GAP_FILE).exists():  # this engine may withdraw it
            self._shared_reports[GAP_FILE] = 0, b""
        if step is None:
            return self._checkpoints.load()
        checkpoint = decode_checkpoint(step)
        if self._channel.call_method(Replica.may_lack_steps):
            self._gap_start = int(checkpoint.wall_time)
        return SavedState(Provenance.SAVED, checkpoint)

    def save(self, steps: Sequence[PendingStep]) -> None:
        """Return once a majority has `steps`, with a lease that still allows sending them."""
        if self._gap_start is not None:
            self._report_gap(self._gap_start)
            self._gap_start = None
        checkpoint = steps[-1].checkpoint
        fallback = self._runtime.engine.get_pending_fallback()
        forecast = self._encoder.encode_saved_publication(fallback, checkpoint)
        changes = self._checkpoint_encoder.encode_changes(checkpoint)
        step = Step(checkpoint.step, self._saved_forecast_coder.encode_parts(forecast), changes)
        *earlier_records, record = (item.audit_record for item in steps)
        command = msgpack.encode(RecordAudit(record, earlier_records))
        state = self._channel.call_method(Replica.commit_step, self.epoch, step, command)
        while state and not state.is_committed:
            self._runtime.renew_during_outage(self._load_served_step)
            self._refresh_publication()
            state = self._channel.call_method(Replica.wait_for_step, self.epoch, state.entry_index)
        if not (state and self.is_trainer):
            self._stop_training()
            raise TrainingEndedError

    def get_lease(self) -> tuple[int, float]:
        """Return the epoch in which this replica may train now, or 0, and until when."""
        record = self._lease_record
        while version := record.version[0]:
            if data := record.read_record(version):
                epoch, expiry = TRAINER_LEASE.unpack(data)
                return (epoch, expiry) if read_monotonic() < expiry else (0, 0.0)
        return 0, 0.0

    def _load_served_step(self) -> Checkpoint | None:
        if served := self._channel.call_method(Replica.find_served_step):
            number, step = served
            with suppress(StorageError):
                checkpoint = (
                    decode_checkpoint(step) if step else self._checkpoints.load().checkpoint
                )
                return checkpoint if checkpoint and checkpoint.step == number else None
        return None

    def _report_gap(self, start: int) -> None:
        """Report the time since `start`, unless a neighbor has shown that no step is missing."""
        recovery, store = self._runtime.engine.recovery, self._runtime.loader.store
        if recovery.lost_span or is_gap_verified(start, recovery.last_seen_time, store.interval_s):
            return
        with suppress(OSError, StorageError):  # a site on full disks must still serve
            latest = store.get_latest_timestamp(get_loadable_end())
            gap = Loss(start, max(int(time.time()), start), latest and latest + store.interval_s)
            save_loss(self._checkpoints.directory.parent / GAP_FILE, gap)
            self.share_loss()

    def _report_loading(self) -> None:
        """A trainer that has loaded stays so, since no replica has served a later history."""
        if self._loading_fault or not self.epoch:
            fault = self._get_loading_fault()
            if fault != self._loading_fault or not self._has_reported_loading:
                self._loading_fault, self._has_reported_loading = fault, True
                self._channel.send_notification(Replica.report_loading, fault)

    def _get_loading_fault(self) -> LoadingFault | None:
        if not all(block.is_loaded for block in self._runtime.loader.history.blocks):
            return "loading_history"
        return "loading_detectors" if self._runtime.has_outdated_detectors else None

    def _may_start_engine(self, epoch: int, configuration: SiteConfiguration) -> bool:
        """Until all blocks are loaded, the predecessor's forecast is better than null ones.

        The predecessor may have served a change of detectors, which no forecast may take back.
        """
        if self._runtime.has_outdated_detectors:
            return False
        if self._start_time[0] != epoch:
            self._inherited_ids = self._channel.call_method(Replica.get_inherited_detectors)
            self._start_time = epoch, read_monotonic() + LOADING_DELAY_S
        # With unknown detectors, this replica's server is still reading the changed files.
        is_behind = self._inherited_ids not in self._known_ids
        is_behind &= read_monotonic() < self._start_time[1]
        if self._inherited_ids and (self._loading_fault or is_behind):
            return False
        return self._can_start_engine(configuration)

    def _can_start_engine(self, configuration: SiteConfiguration) -> bool:
        """Other replicas may have a weights file that this one lacks, or an intact peer key."""
        try:
            parse_model_settings(configuration.settings.model, configuration.directory)
            TlsIdentity(configuration.identity_path, {})
        except InputError as error:
            logger.error("this replica cannot train", extra={"cause": str(error)})
            self._channel.send_notification(Replica.report_start_failure)
            return False
        return True

    def _stop_training(self) -> None:
        logger.warning("the trainer's lease has ended", extra={"epoch": self.epoch})
        self.epoch = 0
        self._runtime.stop_training()

    def _record_served_forecast(self) -> None:
        """A live site's follower asks the server only once per interval or new reading."""
        runtime, publication = self._runtime, Publication()

        def fetch_forecast() -> Forecast | None:
            nonlocal publication
            parameters, history = runtime.engine.parameters, runtime.loader.history
            key = (
                time.time() // parameters.interval_s * parameters.interval_s,
                history.latest_timestamp,
            )
            if key == self._recorded_key and not parameters.replay:
                return None
            if (served := self._channel.call_method(Replica.get_served_publication)) is None:
                return None
            publication, is_expired = served
            forecast = publication.decode_forecast(is_expired)
            self._recorded_key = forecast.origin, forecast.latest_reading
            return forecast

        runtime.record_forecast(fetch_forecast, lambda: publication.decode_forecast(True))
