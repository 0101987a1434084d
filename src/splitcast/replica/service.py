"""Drives a `ReplicaCore` on the API's event loop, so that a step switch needs no lock."""

import asyncio
import logging
import math
import os
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from splitcast.errors import (
    AbandonedRequestError,
    CorruptStoreError,
    InputError,
    ReplicaUnavailableError,
    SplitcastError,
    WorkerUnavailableError,
)
from splitcast.ipc.channel import Channel
from splitcast.ipc.publication import decode_publication
from splitcast.ipc.shared_publication import Leases, PublicationWriter
from splitcast.ipc.shared_record import SharedRecord
from splitcast.replica.links import ReplicaLinks
from splitcast.replica.log_writer import LogWriter
from splitcast.replica.snapshots import SnapshotTransfer
from splitcast.replica.stores import StoreAccess
from splitcast.replication.applier import StoreJob
from splitcast.replication.configuration import Configuration
from splitcast.replication.core import Ready, ReplicaCore
from splitcast.replication.follower import Follower
from splitcast.replication.leader import MAX_COMMAND_BYTES
from splitcast.replication.leases import ReadLease
from splitcast.replication.messages import Handover, Message, Step
from splitcast.replication.requests import Request, RequestOutcome
from splitcast.replication.timing import Timing
from splitcast.system.clocks import read_monotonic

COMMAND_TIMEOUT_S = 10.0
ELECTION_TIMEOUT_S = 2.0  # without a trainer for this long, a command fails at once
MAX_HOLD_S = 1.0  # for which requests wait for a lease, before they get 503
DISK_TIMEOUT_S = 4.5  # below the API's timeout, whose message would not name the cause
MIN_INSPECTED_SILENCE_S = 1.0  # of a trainer's worker, which may be hung or may wait for a CPU
INSPECTION_PERIOD_S = 0.25
MAX_IDLE_S = 1.0  # of the core; the worker counts as stalled unless it is observed
NO_MAJORITY_MESSAGE = "no majority of the site's replicas is reachable"

logger = logging.getLogger(__name__)


class LeaseGap:
    """Holds requests while a lease is briefly missing."""

    def __init__(self, loop: asyncio.AbstractEventLoop, held_until: float) -> None:
        self._loop = loop
        self._held_until = held_until  # the end of the last lease
        self._waiter: asyncio.Future[None] | None = None

    def observe_lease(self, expiry: float, now: float) -> None:
        if now < expiry:
            self._held_until = expiry
            self._release_requests()
        else:
            self._held_until = min(self._held_until, now)

    def get_wait_end(self) -> float:
        return self._held_until + MAX_HOLD_S

    def wait_for_lease(self) -> asyncio.Future[None] | None:
        """Return a future that ends with the present gap, or None after a long gap."""
        remaining_s = self.get_wait_end() - read_monotonic()
        if self._waiter is None and remaining_s > 0:
            waiter = self._waiter = self._loop.create_future()
            timer = self._loop.call_later(remaining_s + 0.001, self._release_requests)
            waiter.add_done_callback(lambda _: timer.cancel())
        return self._waiter

    def _release_requests(self) -> None:
        if self._waiter:
            self._waiter.set_result(None)
            self._waiter = None


class ReplicaService:
    """Owns the `ReplicaCore`, its timer and the current leases, and performs each `Ready`.

    Other threads may read the attributes. The methods must be called on the event loop.
    """

    def __init__(
        self,
        core: ReplicaCore,
        log_writer: LogWriter,
        links: ReplicaLinks,
        snapshots: SnapshotTransfer,
        channel: Channel,
        worker_record: SharedRecord,
        is_worker_starved: Callable[[], bool],
        on_ready: Callable[[Ready], object],
        is_serving: bool,
    ) -> None:
        """`on_ready` is called before any message is sent. A running worker writes `worker_record`.

        A site that `is_serving` already holds its requests until its first lease.
        """
        self.core, self.node, self.loop, self.links = core, core.node, channel.loop, links
        self.log_writer = log_writer
        self.access = self.node.access
        self.lease: ReadLease | None = None  # it ends no later than the access lease
        self.store_error: str | None = None  # of the worker's last job
        self.has_file_error = False  # the shared files are outdated, and cannot be written
        self.has_outdated_documents = False  # it would serve wrong units, coordinates or routes
        now = read_monotonic()
        self.serving_gap = LeaseGap(self.loop, now if is_serving else -math.inf)
        self.access_gap = LeaseGap(self.loop, now + Timing.lease_s)  # a start begins with silence
        self.served_record = SharedRecord()  # from which every server process answers
        self._served_writer = PublicationWriter(self.served_record)
        self._served_state: tuple[ReadLease | None, Leases | None] = None, None
        self._snapshots = snapshots
        self._channel = channel
        self._worker_record, self._worker_version = worker_record, 0
        self._worker_number = 0
        self._is_worker_starved, self._inspection_time = is_worker_starved, math.inf
        self._on_ready = on_ready
        self._has_disk_error = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self._outcomes: dict[str, asyncio.Future[RequestOutcome]] = {}
        self._conditions: dict[asyncio.Future[None], Callable[[], object]] = {}
        links.receive_message = self._receive_message
        self._share_leases()

    def start_protocol(self, listener: socket.socket) -> None:
        self.links.start_task(self.links.listen(listener))
        self.run_core()

    def run_log_writes(self) -> None:
        """Run forever, on a thread of its own."""
        while True:
            is_written = self.log_writer.run_next_write()
            action = self.node.confirm_write if is_written else self.node.repeat_all_writes
            with suppress(RuntimeError):  # the loop was closed meanwhile
                self.loop.call_soon_threadsafe(self.run_core, action)

    def attach_worker(self, has_valid_stores: bool, legacy_index: int) -> None:
        self._worker_number += 1
        self.core.applier.attach_worker(has_valid_stores, legacy_index)
        self.core.applier.request_flush()

    def run_core(self, action: Callable[[float], object] | None = None) -> None:
        try:
            now = read_monotonic()
            self._observe_health(now)
            if action:
                action(now)
            self._perform_ready(self.core.take_ready(now), now)
        except Exception:  # the loop would log it, and go on with a core in an unknown state
            logger.exception("replication failed")
            os._exit(1)

    async def wait_until(self, condition: Callable[[], object], timeout_s: float) -> bool:
        """Return whether `condition` has held, which is tested whenever the core has run."""
        if condition():
            return True
        future: asyncio.Future[None] = self.loop.create_future()
        self._conditions[future] = condition
        try:
            await asyncio.wait([future], timeout=timeout_s)
        finally:
            del self._conditions[future]
        return future.done()

    async def wait_for_configuration(self, timeout_s: float) -> Configuration:
        """Return a configuration that has every change that has succeeded."""

        def is_current() -> bool:
            return self.access.is_settled and read_monotonic() < self.access.expiry

        if not await self.wait_until(is_current, timeout_s):
            raise ReplicaUnavailableError(f"{NO_MAJORITY_MESSAGE}; nothing was changed")
        return self.access.configuration

    async def submit_request(
        self,
        request_id: str,
        request: Request,
        timeout_s: float = COMMAND_TIMEOUT_S,
        election_timeout_s: float = ELECTION_TIMEOUT_S,
        *,
        is_abandoned: Callable[[], bool] = bool,
    ) -> RequestOutcome:
        """Raise ReplicaUnavailableError if the outcome is unknown."""
        if isinstance(request, bytes) and len(request) > MAX_COMMAND_BYTES:
            raise InputError(
                f"a change of {len(request)} bytes exceeds the replicas' limit of "
                f"{MAX_COMMAND_BYTES}; send fewer readings at once"
            )
        if is_abandoned():
            raise AbandonedRequestError
        future = self._outcomes.setdefault(request_id, self.loop.create_future())
        deadline = read_monotonic() + timeout_s
        self.core.requests.add_request(
            request_id, request, deadline, election_timeout_s, is_abandoned
        )
        self.run_core()
        outcome = await asyncio.shield(future)
        if outcome.status in ("done", "conflict"):
            return outcome
        cause = "the replicas are too slow" if outcome.status == "timeout" else NO_MAJORITY_MESSAGE
        raise ReplicaUnavailableError(f"{cause}; the change is not confirmed, and can be repeated")

    def cancel_request(self, request_id: str) -> None:
        """Stop proposing `request_id`, because its client has got an error."""
        self.core.requests.cancel_request(request_id)
        if future := self._outcomes.pop(request_id, None):
            future.cancel()

    async def propose_step(
        self, epoch: int, step: Step, command: bytes, changed_bytes: int = 0
    ) -> int | None:
        """Return the entry's index, or None unless this replica is the trainer of `epoch`."""
        self.run_core()  # which hands over if the step has used a wrong wall clock
        await self.wait_until(lambda: not self.node.is_handing_over, COMMAND_TIMEOUT_S)
        index = self.node.propose_step(epoch, step, command, read_monotonic(), changed_bytes)
        self.run_core()
        return index

    async def verify_stores(self) -> None:
        """Raise StorageError unless this replica could be the source of a snapshot."""
        if self.core.applier.applied_index is None:
            raise ReplicaUnavailableError(f"replica {self.node.name} has no valid stores")
        await self._channel.start_call(StoreAccess.verify_stores)

    def observe_clock(self, now: float) -> None:
        self.node.health.wall_offset = time.time() - now

    def _observe_health(self, now: float) -> None:
        health = self.node.health
        self.observe_clock(now)
        health.has_disk_error = (
            self._has_disk_error or self.has_file_error or self.log_writer.error is not None
        )
        if (version := self._worker_record.version[0]) != self._worker_version:
            self._worker_version = version
            health.observe_worker(now)
            self._inspection_time = now + MIN_INSPECTED_SILENCE_S
        elif now >= self._inspection_time and self.node.leader:
            self._inspection_time = now + INSPECTION_PERIOD_S
            if self._is_worker_starved():
                health.observe_starvation(now)

    def _perform_ready(self, ready: Ready, now: float) -> None:
        self._on_ready(ready)
        access, lease = (
            ready.access_lease,
            None if self.has_outdated_documents else ready.read_lease,
        )
        if lease and lease.expiry > access.expiry:
            lease = lease._replace(expiry=access.expiry)
        self.access, self.lease = access, lease
        self.serving_gap.observe_lease(lease.expiry if lease else -math.inf, now)
        if access.expiry > -math.inf:
            self.access_gap.observe_lease(access.expiry, now)
        self._share_leases()
        for recipient, message in ready.messages:
            if isinstance(message, Handover):
                cause = message.fault or "removal"
                logger.warning("handing over", extra={"successor": recipient, "cause": cause})
        log = self.node.log
        self.links.send_messages(ready.messages, log.committed_group.members | log.group.members)
        self.log_writer.may_use_reserve = log.awaits_first_step()
        if ready.write:
            self.log_writer.writes.put(ready.write)
        if ready.job:
            self._start_job(ready.job)
        if ready.snapshot_source:
            self.links.start_task(self._fetch_snapshot(ready.snapshot_source))
        elif self._snapshots.has_files and not self.core.applier.may_need_snapshot:
            self._snapshots.discard_snapshot()
        for outcome in ready.outcomes:
            if waiter := self._outcomes.pop(outcome.request_id, None):
                waiter.set_result(outcome)
        for future, condition in self._conditions.items():
            if not future.done() and condition():
                future.set_result(None)
        if ready.deadline < self._timer_deadline or self._timer_deadline <= now:
            if self._timer:
                self._timer.cancel()
            self._timer_deadline, delay_s = ready.deadline, min(ready.deadline - now, MAX_IDLE_S)
            self._timer = self.loop.call_later(max(delay_s, 0) + 0.001, self._handle_timer)

    def _share_leases(self) -> None:
        """It must precede any message, which may say that a lease is returned (P5)."""
        lease, publication = self.lease, self._served_writer.publication
        leases = Leases(
            lease.expiry if lease else -math.inf,
            self.serving_gap.get_wait_end(),
            self.access.expiry,
            self.access_gap.get_wait_end(),
        )
        if (lease, leases) != self._served_state:
            if lease:
                _, forecast, input_expiry = lease.publication
                publication = replace(decode_publication(forecast), expiry_time=input_expiry)
            self._served_writer.write_publication(publication, leases)
            self._served_state = lease, leases

    def _handle_timer(self) -> None:
        self._timer_deadline = math.inf
        self.run_core()

    def _receive_message(self, sender: str, message: Message) -> None:
        self.run_core(partial(self.node.receive_message, sender, message))

    def _start_job(self, job: StoreJob) -> None:
        future = self._channel.start_call(StoreAccess.run_job, job)
        finish_job = partial(self._finish_job, self._worker_number, future)
        future.add_done_callback(lambda _: self.run_core(finish_job))

    def _finish_job(self, worker_number: int, future: asyncio.Future[Any], now: float) -> None:
        error, applier = future.exception(), self.core.applier
        if worker_number != self._worker_number:
            return
        if isinstance(error, WorkerUnavailableError):
            applier.detach_worker()
            return
        if error and str(error) != self.store_error:
            logger.error("replica storage failed", extra={"cause": str(error)})
        is_corrupt = isinstance(error, CorruptStoreError)
        self.store_error = str(error) if error else None
        self._has_disk_error = error is not None and not is_corrupt
        if error:
            applier.fail_job(is_corrupt, now)
        else:
            self.core.finish_job(future.result(), now)

    async def _fetch_snapshot(self, follower: Follower) -> None:
        snapshot = None
        with suppress(SplitcastError):
            snapshot = await self._snapshots.fetch_snapshot(follower)
        self.run_core(partial(self.core.applier.end_fetch, snapshot))
