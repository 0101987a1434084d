"""Does for simulated replicas what the live driver does, on events and a faulty network."""

import heapq
import itertools
import math
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import partial

from msgspec import msgpack

from splitcast.errors import CorruptStoreError
from splitcast.replication.applier import (
    ApplyEntries,
    PreserveState,
    Retention,
    StoreJob,
    StoreSnapshot,
)
from splitcast.replication.core import ReplicaCore
from splitcast.replication.follower import Follower
from splitcast.replication.log import Write
from splitcast.replication.messages import Message, Standing, is_bulk_message
from splitcast.replication.timing import Timing
from splitcast.simulation.replicas.checks import Checker, ReplicationViolationError
from splitcast.simulation.replicas.clients import Clients
from splitcast.simulation.replicas.disk import Disk
from splitcast.simulation.replicas.replica import SimulatedReplica
from splitcast.simulation.replicas.schedule import ReplicaSchedule

WRITE_RETRY_DELAY_S = 0.3

Action = Callable[[ReplicaCore, float], object]  # gets the core and its local time
Link = tuple[str, str]  # (sender, recipient)


class Driver:
    """Owns the simulated time, the event queue, the replicas and the network between them."""

    def __init__(self, schedule: ReplicaSchedule) -> None:
        self.time = 0.0
        self.random = generator = random.Random(schedule.seed)
        self.checker = Checker(requires_right_clock=schedule.has_single_fault)
        self.clients = Clients(self.checker, generator)
        self.counts: Counter[str] = Counter()
        self.replicas: dict[str, SimulatedReplica] = {}
        self.cut_ends: dict[Link, float] = {}
        self.hold_ends: dict[Link, float] = {}
        self.link_rates: dict[Link, float] = {}  # in bytes per second; others are unlimited
        self.sent_bytes: Counter[Link] = Counter()  # on those links
        self._queue_ends: dict[tuple[Link, bool], float] = {}  # of the bulk and control connections
        self.on_step: Callable[[], object] = lambda: None
        self._schedule = schedule
        self._retention = Retention(generator.choice([0, 1, 10]), generator.choice([0, 3, 1000]))
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._sequence = itertools.count()

    def call_at(self, time: float, callback: Callable[[], object]) -> None:
        heapq.heappush(self._events, (max(time, self.time), next(self._sequence), callback))

    def run_next_event(self) -> None:
        self.time, _, callback = heapq.heappop(self._events)
        callback()
        self.counts["events"] += 1

    def add_replica(self, disk: Disk) -> SimulatedReplica:
        clock_rate = 1 + self._schedule.max_clock_error * self.random.choice([-1, 0, 1])
        replica = SimulatedReplica(f"r{len(self.replicas)}", disk, clock_rate)
        self.replicas[replica.name] = replica
        self.start_replica(replica)
        return replica

    def start_replica(self, replica: SimulatedReplica) -> None:
        if replica.core is None and self.time >= replica.restart_time:
            replica.start_server(Timing(), self._retention, self.time, self.random)
            self.run_core(replica, replica.core, None)

    def find_leader(self) -> SimulatedReplica | None:
        leaders = {
            replica.core.node.leader.epoch: replica
            for replica in self.replicas.values()
            if replica.core and replica.core.node.leader
        }
        return leaders[max(leaders)] if leaders else None

    def run_core(
        self, replica: SimulatedReplica, core: ReplicaCore | None, action: Action | None
    ) -> None:
        """Do nothing if the process of `core` has ended."""
        if core is None or core is not replica.core:
            return
        if self.time < replica.pause_end:
            resume_time = replica.pause_end + self.random.uniform(0, 0.001)
            self.call_at(resume_time, partial(self.run_core, replica, core, action))
            return
        now, node = replica.read_clock(self.time), core.node
        replica.observe_health(core, self.time)
        if action:
            action(core, now)
        self._perform_ready(replica, core, now)
        if node.leader:
            if step := replica.run_trainer(core, self.time):
                self.checker.check_new_step(replica.name, step.number)
                self.on_step()
            self._perform_ready(replica, core, now)

    def _perform_ready(self, replica: SimulatedReplica, core: ReplicaCore, now: float) -> None:
        ready = replica.ready = core.take_ready(now)
        if core.node.log.admissions is not replica.disk.admissions:
            replica.disk = replace(replica.disk, admissions=core.node.log.admissions)
        for recipient, message in ready.messages:
            self._send_message(replica.name, recipient, message)
        if ready.write:
            finish_write = partial(self._finish_write, replica, core, ready.write)
            self.call_at(self._draw_write_end(replica), finish_write)
        if ready.job:
            finish_job = partial(self._finish_job, replica, core, replica.worker_id, ready.job)
            self.call_at(self._draw_write_end(replica), finish_job)
        if ready.snapshot_source:
            self._fetch_snapshot(replica, core, ready.snapshot_source)
        for outcome in ready.outcomes:
            self.clients.receive_outcome(outcome)
        deadline = now if ready.outcomes else ready.deadline  # a conflict is planned again
        wake_time = replica.convert_to_real_time(deadline) + 1e-7
        if wake_time < replica.wake_time or replica.wake_time <= self.time:
            replica.wake_time = wake_time
            if wake_time < math.inf:
                self.call_at(wake_time, partial(self._wake_core, replica, core, wake_time))

    def _wake_core(self, replica: SimulatedReplica, core: ReplicaCore, wake_time: float) -> None:
        if replica.wake_time == wake_time:
            self.run_core(replica, core, None)

    def _draw_write_end(self, replica: SimulatedReplica) -> float:
        duration_s = self.random.expovariate(1 / self._schedule.mean_write_s)
        return max(self.time, replica.stall_end) + duration_s

    def _finish_write(self, replica: SimulatedReplica, core: ReplicaCore, write: Write) -> None:
        if core is not replica.core:
            return
        if self.time < replica.full_end:
            core.node.health.has_disk_error = True
            retry_write = partial(self._finish_write, replica, core, write)
            self.call_at(self.time + WRITE_RETRY_DELAY_S, retry_write)
            return
        replica.disk = replica.disk.apply_write(write)
        if core.node.has_caught_up and write.vote.standing is Standing.VERIFIED:
            replica.is_damaged = False
        if self.random.random() < 0.1:
            replica.old_disks.append(replica.disk)
        self.run_core(replica, core, lambda core, now: core.node.confirm_write(now))

    def _finish_job(
        self, replica: SimulatedReplica, core: ReplicaCore, worker_id: int, job: StoreJob
    ) -> None:
        if worker_id != replica.worker_id:
            return
        if self.time < replica.worker_stall_end:
            retry_job = partial(self._finish_job, replica, core, worker_id, job)
            self.call_at(replica.worker_stall_end, retry_job)
            return
        result, is_corrupt = None, False
        try:
            result = replica.run_job(job) if self.time >= replica.full_end else None
        except CorruptStoreError:
            is_corrupt = True
        if isinstance(job, ApplyEntries):
            self.checker.check_applied(replica.name, job.first_index, job.entries)
        elif isinstance(job, PreserveState):
            raise ReplicationViolationError(f"P1, P9: the log of {replica.name} has diverged")
        else:
            self.counts[f"jobs_{type(job).__name__}"] += 1

        def report_result(core: ReplicaCore, now: float) -> None:
            if worker_id != replica.worker_id:
                return
            if result:
                core.finish_job(result, now)
            else:
                core.applier.fail_job(is_corrupt, now)

        self.run_core(replica, core, report_result)

    def _fetch_snapshot(
        self, replica: SimulatedReplica, core: ReplicaCore, follower: Follower
    ) -> None:
        source, snapshot = self.replicas[follower.leader], None
        if (sender := source.core) and self.time >= max(source.worker_stall_end, source.full_end):
            applier, index = sender.applier, sender.applier.applied_index
            applier.is_corrupt |= source.disk.stores.is_corrupt  # the sender verifies its copy
            if index is not None and sender.node.leader and not applier.is_corrupt:
                mark = source.run_job(ApplyEntries(index + 1, [], is_flushed=True)).mark
                assert mark
                snapshot = StoreSnapshot("", sender.node.log.build_base(index), follower)
                replica.snapshot = source.disk.stores, mark

        def end_fetch(core: ReplicaCore, now: float) -> None:
            core.applier.end_fetch(snapshot, now)

        end_time = self.time + self.random.uniform(0, 0.2)
        self.call_at(end_time, partial(self.run_core, replica, core, end_fetch))

    def _send_message(self, sender: str, recipient: str, message: Message) -> None:
        link, schedule = (sender, recipient), self._schedule
        loss_rate = schedule.loss_rate if self.time < schedule.fault_end else 0.0
        if self.time < self.cut_ends.get(link, 0.0) or self.random.random() < loss_rate:
            return

        def receive_message(core: ReplicaCore, now: float) -> None:
            core.node.receive_message(sender, message, now)

        def deliver_message() -> None:
            replica = self.replicas[recipient]
            self.run_core(replica, replica.core, receive_message)

        arrival = max(self.time, self.hold_ends.get(link, 0.0))
        if rate := self.link_rates.get(link):  # each of the two connections gets half of it
            queue, size = (link, is_bulk_message(message)), len(msgpack.encode(message))
            arrival = max(arrival, self._queue_ends.get(queue, 0.0)) + 2 * size / rate
            self._queue_ends[queue] = arrival
            self.sent_bytes[link] += size
            self.call_at(arrival + schedule.mean_delay_s, deliver_message)
            return
        self.call_at(arrival + self.random.expovariate(1 / schedule.mean_delay_s), deliver_message)
        if self.random.random() < loss_rate:  # a late duplicate
            self.call_at(arrival + self.random.expovariate(1.0), deliver_message)
