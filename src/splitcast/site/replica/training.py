"""Starts and stops a replica's engine with its lease, and commits and publishes its steps."""

import asyncio
import logging
import time
from collections.abc import Callable

from msgspec import msgpack

from splitcast.engine.checkpoint import PendingStep, Provenance, SavedState
from splitcast.engine.forecast import Forecast
from splitcast.engine.status import SiteStatus
from splitcast.region.site_configuration import SiteConfiguration
from splitcast.replication.leases import Publication
from splitcast.replication.messages import Step
from splitcast.site.replica.commands import RecordAudit, decode_checkpoint, encode_checkpoint
from splitcast.site.replica.forecasts import encode_publication, encode_saved_publication
from splitcast.site.replica.service import ReplicaService
from splitcast.site.runtime import SiteRuntime, TrainingEndedError
from splitcast.storage.checkpoints import CheckpointStore
from splitcast.transport.system_clock import read_monotonic

COMMIT_POLL_PERIOD_S = 0.5  # at which a waiting trainer publishes a changed forecast
# A forecast drops an input this early, so that its successor arrives before replicas fall back.
EXPIRY_LEAD_S = 0.05

logger = logging.getLogger(__name__)


class Training:
    """All methods run on the trainer thread. It is the runtime's store of steps."""

    def __init__(
        self,
        service: ReplicaService,
        runtime: SiteRuntime,
        checkpoints: CheckpointStore,
        get_status: Callable[[], SiteStatus],
    ) -> None:
        self.epoch = 0  # while the engine runs
        self._service = service
        self._runtime = runtime
        self._checkpoints = checkpoints
        self._get_status = get_status
        self._published: Forecast | None = None
        self._refresh_time = 0.0

    def follow_lease(self, configuration: SiteConfiguration) -> float | None:
        """Return the time of the next call, or None while this replica must not train."""
        epoch, expiry = self.get_lease()
        if self.epoch and epoch != self.epoch:
            self.stop_training()
        if not epoch:
            return None
        if not self.epoch:
            if self._runtime.network:  # a site that has just become replicated
                self._publish_forecast(epoch)
                self._runtime.stop_training()
            self._runtime.load_readings()
            self._runtime.start_training(configuration, self, epoch)
            self.epoch = epoch
            logger.info("elected as trainer", extra={"epoch": epoch})
            return self.follow_lease(configuration)
        self._publish_forecast(epoch)
        return min(expiry, self._refresh_time) if self._published else expiry

    def stop_training(self) -> None:
        logger.warning("the trainer's lease has ended", extra={"epoch": self.epoch})
        self.epoch, self._published = 0, None
        self._runtime.stop_training()

    def load(self) -> SavedState:
        async def find_step() -> Step | None:
            return self._service.node.log.find_last_step()

        if step := asyncio.run_coroutine_threadsafe(find_step(), self._service.loop).result():
            return SavedState(Provenance.SAVED, decode_checkpoint(step))
        return self._checkpoints.load()

    def save(self, pending: PendingStep) -> None:
        """Return once a majority has the step, with a lease that still allows sending it."""
        fallback = self._runtime.engine.get_pending_fallback()
        forecast = encode_saved_publication(fallback, pending.checkpoint)
        step = Step(pending.checkpoint.step, forecast, encode_checkpoint(pending.checkpoint))
        command = msgpack.encode(RecordAudit(pending.audit_record))
        future = self._service.submit_step(self.epoch, step, command)
        while self.get_lease()[0] == self.epoch:
            try:
                if future.result(COMMIT_POLL_PERIOD_S) and self.get_lease()[0] == self.epoch:
                    return
                break
            except TimeoutError:
                self._publish_forecast(self.epoch)
        self.stop_training()
        raise TrainingEndedError

    def get_lease(self) -> tuple[int, float]:
        """Return the epoch in which this replica may train now, or 0, and until when."""
        lease = self._service.trainer_lease
        return lease if lease and read_monotonic() < lease[1] else (0, 0.0)

    def _publish_forecast(self, epoch: int) -> None:
        publisher = self._runtime.engine.serving_publisher
        forecast = publisher.get_forecast(read_monotonic() + EXPIRY_LEAD_S, time.time())
        if forecast is None or forecast is self._published:
            return
        expiry = publisher.get_expiry_time()
        self._published, self._refresh_time = forecast, expiry - EXPIRY_LEAD_S
        data = encode_publication(publisher.get_fallback_forecast(), forecast, self._get_status())
        publication = Publication(forecast.step, data, expiry)
        self._service.loop.call_soon_threadsafe(self._service.publish_forecast, epoch, publication)
