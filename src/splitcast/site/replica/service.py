"""Drives a replica's `Node` on the API's event loop, so that a step switch needs no lock."""

import asyncio
import logging
import math
import os
import secrets
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from splitcast.errors import NoMajorityError, StorageError
from splitcast.region.replica_settings import ReplicaSettings
from splitcast.replication.follower import Follower
from splitcast.replication.leases import Publication, ReadLease
from splitcast.replication.log import Log
from splitcast.replication.messages import Group, Message, Step
from splitcast.replication.node import Node
from splitcast.replication.timing import Timing
from splitcast.site.replica.commands import ChangeFile, ChangeReadings
from splitcast.site.replica.link import LINK_ERRORS, Link
from splitcast.site.replica.links import ReplicaLinks
from splitcast.site.replica.snapshots import receive_snapshot, send_snapshot
from splitcast.site.replica.storage_thread import StorageThread
from splitcast.site.replica.stores import CommandResult, ReplicaStores
from splitcast.storage.replica_log import AppliedState
from splitcast.transport.system_clock import read_monotonic

FLUSH_PERIOD_S = 10.0
RETAINED_ENTRY_COUNT = 1200  # 10 minutes of steps; a longer absence needs a snapshot
RETAINED_BYTES = 4 << 20
MAX_RETAINED_BYTES = 32 << 20  # for a follower that is catching up
MAX_HOLD_S = 1.0  # for which requests wait for a lease, before they get 503
PROPOSAL_POLL_PERIOD_S = 0.1
PROPOSAL_RESEND_PERIOD_S = 2.0
SNAPSHOT_RETRY_DELAY_S = 2.0
NO_MAJORITY_MESSAGE = "no majority of the site's replicas is reachable"

logger = logging.getLogger(__name__)


class ReplicaService:
    """Other threads may read the attributes. The methods must be called on the event loop."""

    def __init__(
        self,
        directory: Path,
        settings: ReplicaSettings,
        stores: ReplicaStores,
        log: Log,
        loop: asyncio.AbstractEventLoop,
        started_at: float,
        on_applied: Callable[[], object],
        on_trainer_lease: Callable[[int, float], object],
    ) -> None:
        """`on_trainer_lease` gets each new epoch and expiry, and zeros when the lease ends."""
        self.loop = loop
        self.node = Node(settings.name, log, Timing(), secrets.randbits(63) + 1, started_at)
        self.links = ReplicaLinks(directory, settings, self._receive_message)
        self.links.services["snapshot"] = self._serve_snapshot
        self.storage = StorageThread(self.loop)  # its jobs wait for the worker
        self.log_storage = StorageThread(self.loop)
        self.lease: ReadLease | None = None
        self.recent_forecasts = b"", b""  # of the last two publications, newest first
        self.trainer_lease: tuple[int, float] | None = None  # (epoch, expiry) while it may train
        self.snapshot_failure: tuple[float, str] | None = None  # the last one's time and cause
        self._stores = stores
        self._on_applied = on_applied
        self._on_trainer_lease = on_trainer_lease
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        # A running site that becomes replicated holds its requests until its first lease.
        self._served_until = read_monotonic() if started_at == -math.inf else -math.inf
        self._led_until = read_monotonic()  # when this replica last knew of a leader
        self._lease_waiter: asyncio.Future[None] | None = None
        self._step_waiter: tuple[int, int, asyncio.Future[bool]] | None = None
        self._result_waiters: dict[str, asyncio.Future[CommandResult]] = {}
        self._submitted_index = self._scanned_index = log.commit_index
        self._unflushed_bytes = self._apply_job_count = 0
        self._flush_time = read_monotonic() + FLUSH_PERIOD_S
        self._is_fetching = False

    @property
    def is_current(self) -> bool:
        """Whether this replica is admitted by a live leader. Any thread may ask."""
        follower = self.node.follower
        is_following = (
            follower and follower.has_caught_up and self.node.is_promised(read_monotonic())
        )
        return bool(is_following or self.trainer_lease)

    @property
    def has_applied_commands(self) -> bool:
        return (
            not self._apply_job_count and self.node.log.durable_index >= self.node.log.commit_index
        )

    def start_protocol(self, listener: socket.socket) -> None:
        self.links.start_task(self.links.listen(listener))
        self._run_node()

    def wait_for_lease(self) -> asyncio.Future[None] | None:
        """Return a future that ends with the present gap in the lease, or None after a long gap."""
        remaining_s = self._served_until + MAX_HOLD_S - read_monotonic()
        if self._lease_waiter is None and remaining_s > 0:
            waiter = self._lease_waiter = self.loop.create_future()
            timer = self.loop.call_later(remaining_s + 0.001, self._release_requests)
            waiter.add_done_callback(lambda _: timer.cancel())
        return self._lease_waiter

    def submit_step(self, epoch: int, step: Step, command: bytes) -> asyncio.Future[bool]:
        """The result is whether the step was committed within `epoch`."""
        future: asyncio.Future[bool] = self.loop.create_future()

        def propose_step(now: float) -> None:
            if (index := self.node.propose_step(epoch, step, command, now)) is None:
                future.set_result(False)
            else:
                self._step_waiter = epoch, index, future

        self._run_node(propose_step)
        return future

    def publish_forecast(self, epoch: int, publication: Publication) -> None:
        self._run_node(partial(self.node.publish_forecast, epoch, publication))

    def propose_group(self, group: Group) -> None:
        self._run_node(partial(self.node.propose_group, group))

    async def commit_command(
        self, command: ChangeReadings | ChangeFile, timeout_s: float, election_timeout_s: float
    ) -> CommandResult:
        """Return the result once this replica has applied the command, or raise NoMajorityError."""
        data, deadline = msgpack.encode(command), read_monotonic() + timeout_s
        future: asyncio.Future[CommandResult] = self.loop.create_future()
        self._result_waiters[command.command_id] = future
        sent_epoch, resend_time = 0, -math.inf
        try:
            while not future.done():
                now, epoch = read_monotonic(), self.node.log.vote.epoch
                if now > min(deadline, self._led_until + election_timeout_s):
                    cause = "the replicas are too slow" if now > deadline else NO_MAJORITY_MESSAGE
                    raise NoMajorityError(
                        f"{cause}; the change is not confirmed, and can be repeated"
                    )
                if self.is_current and (epoch != sent_epoch or now > resend_time):
                    self._run_node(partial(self.node.propose_command, data))
                    sent_epoch, resend_time = epoch, now + PROPOSAL_RESEND_PERIOD_S
                await asyncio.wait([future], timeout=PROPOSAL_POLL_PERIOD_S)
        finally:
            del self._result_waiters[command.command_id]
        return future.result()

    async def flush_stores(self) -> None:
        self._submit_entries()
        await self.storage.run_job(self._stores.flush_state)

    def _run_node(self, action: Callable[[float], object] | None = None) -> None:
        try:
            now = read_monotonic()
            if action:
                action(now)
            self._advance_node(now)
        except Exception:  # the loop would log it, and go on with a node in an unknown state
            logger.exception("replication failed")
            os._exit(1)

    def _advance_node(self, now: float) -> None:
        node = self.node
        node.advance_state(now)
        self._update_leases(now)  # before a message says that a lease is returned
        for recipient, message in node.outbox:
            self.links.send_message(recipient, node.log.group.members.get(recipient), message)
        node.outbox.clear()
        if write := node.take_write(now):
            storage = self.storage if write.snapshot else self.log_storage
            storage.submit_job(partial(self._stores.write_log, write), self._confirm_write)
        self._apply_entries(now)
        if node.follower and node.follower.needs_snapshot and not self._is_fetching:
            self._is_fetching = True
            self.links.start_task(self._fetch_snapshot(node.follower))
        if (deadline := node.get_deadline()) != self._timer_deadline:
            if self._timer:
                self._timer.cancel()
            self._timer_deadline = deadline
            self._timer = self.loop.call_later(max(deadline - now, 0) + 0.001, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer_deadline = math.inf
        self._run_node()

    def _receive_message(self, sender: str, message: Message) -> None:
        self._run_node(partial(self.node.receive_message, sender, message))

    def _confirm_write(self, _: None) -> None:
        self._run_node(self.node.confirm_write)

    def _update_leases(self, now: float) -> None:
        leader = self.node.leader
        self.lease = self.node.get_read_lease()
        if self.lease and now < self.lease.expiry:
            self._served_until = self._led_until = self.lease.expiry
            if (forecast := self.lease.publication.forecast) is not self.recent_forecasts[0]:
                self.recent_forecasts = forecast, self.recent_forecasts[0]
            self._release_requests()
        else:
            self._served_until = min(self._served_until, now)
            self.lease = None
        previous_lease = self.trainer_lease
        is_trainer = leader is not None and leader.is_ready
        self.trainer_lease = (leader.epoch, leader.lease_expiry) if leader and is_trainer else None
        epoch = self.trainer_lease and self.trainer_lease[0]
        if self.is_current:
            self._led_until = max(self._led_until, now)
        if self.trainer_lease != previous_lease:
            self._on_trainer_lease(*self.trainer_lease or (0, 0.0))
        if self._step_waiter:
            step_epoch, index, future = self._step_waiter
            if step_epoch != epoch or self.node.log.commit_index >= index:
                self._step_waiter = None
                future.set_result(step_epoch == epoch)

    def _release_requests(self) -> None:
        if self._lease_waiter:
            self._lease_waiter.set_result(None)
            self._lease_waiter = None

    def _apply_entries(self, now: float) -> None:
        """Steps wait for the next flush; any other command is applied at once."""
        log, has_command = self.node.log, False
        while self._scanned_index < min(log.commit_index, log.durable_index):
            self._scanned_index += 1
            entry = log.get_entry(self._scanned_index)
            has_command |= bool(entry.command and not entry.step)
            self._unflushed_bytes += len(entry.command)
        if has_command:
            self._submit_entries()
        is_flush_due = now >= self._flush_time or self._unflushed_bytes > RETAINED_BYTES
        if is_flush_due and self._unflushed_bytes:
            self._flush_time, self._unflushed_bytes = now + FLUSH_PERIOD_S, 0
            self._submit_entries()
            self.storage.submit_job(self._stores.flush_state, self._compact_log)

    def _submit_entries(self) -> None:
        first_index, self._submitted_index = self._submitted_index + 1, self._scanned_index
        entries = list(map(self.node.log.get_entry, range(first_index, self._scanned_index + 1)))
        self._apply_job_count += 1
        job = partial(self._stores.apply_entries, first_index, entries)
        self.storage.submit_job(job, self._deliver_results)

    def _deliver_results(self, results: dict[str, CommandResult]) -> None:
        self._apply_job_count -= 1
        for command_id, result in results.items():
            if (future := self._result_waiters.get(command_id)) and not future.done():
                future.set_result(result)
        if results:
            self._on_applied()

    def _compact_log(self, applied: AppliedState) -> None:
        log, leader, now = self.node.log, self.node.leader, read_monotonic()
        followers = leader.followers.values() if leader else ()
        needed_index = min(
            (each.matched_index for each in followers if now - each.received_at < FLUSH_PERIOD_S),
            default=math.inf,
        )
        index, byte_count = min(applied.index, log.durable_index), 0
        while index > max(log.base.index, applied.index - RETAINED_ENTRY_COUNT):
            byte_count += len(log.get_entry(index).command)
            if byte_count > (MAX_RETAINED_BYTES if index > needed_index else RETAINED_BYTES):
                break
            index -= 1
        if index > log.base.index:
            log.drop_entries(index)

    async def _serve_snapshot(self, link: Link) -> None:
        self._submit_entries()
        header = await self.storage.run_job(self._stores.build_snapshot_header)
        if self.node.leader and self.node.log.get_position(header.applied.index):
            header = replace(header, base=self.node.log.build_base(header.applied.index))
            try:
                byte_count = await send_snapshot(link, header, self._stores)
                self.links.bytes_sent += byte_count
            except StorageError as error:
                self._record_snapshot_error(error)

    def _record_snapshot_error(self, error: Exception) -> None:
        logger.warning("snapshot transfer failed", extra={"cause": repr(error)})
        self.snapshot_failure = read_monotonic(), str(error) or type(error).__name__

    async def _fetch_snapshot(self, follower: Follower) -> None:
        path = self._stores.transfer_directory / secrets.token_hex(8)
        try:
            link = await self.links.open_snapshot_link(follower.leader)
            try:
                snapshot = await receive_snapshot(link, path)
            finally:
                link.abort()
            if self.node.install_snapshot(follower, snapshot.header.base, snapshot):
                self.snapshot_failure = None
                self._submitted_index = self._scanned_index = snapshot.header.base.index
                self._run_node()
                while self.node.log.durable_index < snapshot.header.base.index:
                    await asyncio.sleep(PROPOSAL_POLL_PERIOD_S)
                logger.info("snapshot installed", extra={"index": snapshot.header.base.index})
                self._on_applied()
        except LINK_ERRORS as error:
            self._record_snapshot_error(error)
            await asyncio.sleep(SNAPSHOT_RETRY_DELAY_S)
        finally:
            with suppress(OSError):
                await asyncio.to_thread(path.unlink)
            self._is_fetching = False
