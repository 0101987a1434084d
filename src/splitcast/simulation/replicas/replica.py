"""A simulated replica: its clocks, its disk, a server with a `ReplicaCore`, and a worker."""

import math
import random
from dataclasses import replace

from splitcast.errors import CorruptStoreError
from splitcast.replication.applier import (
    ApplyEntries,
    InstallSnapshot,
    JobResult,
    Retention,
    StoreJob,
)
from splitcast.replication.core import Ready, ReplicaCore
from splitcast.replication.leases import LeasedForecast
from splitcast.replication.log import StoreMark
from splitcast.replication.messages import Step
from splitcast.replication.timing import Timing
from splitcast.simulation.replicas.disk import Disk, Stores

STEP_PERIOD_S = 0.5
INPUT_VALIDITY_S = 0.7
INITIAL_VALUES = {"counter": b"0"}


class SimulatedReplica:
    """Owns one machine's clock, disk and `ReplicaCore`, and the end times of its faults."""

    def __init__(self, name: str, disk: Disk, clock_rate: float) -> None:
        self.name = name
        self.disk = disk
        self.old_disks = [disk]
        self.core: ReplicaCore | None = None
        self.ready: Ready | None = None  # the newest
        self.worker_id = 0  # changes when the worker ends
        self.snapshot: tuple[Stores, StoreMark] | None = None  # as received
        self.is_damaged = False  # from the loss of its disk until its admission
        self.pause_end = self.stall_end = self.full_end = self.restart_time = 0.0
        self.worker_stall_end = self.wrong_clock_end = 0.0
        self.wake_time = math.inf
        self._clock_rate = clock_rate
        self._clock_offset = 0.0
        self._step_time = 0.0
        self._proposed: tuple[int, int, int] | None = None  # (epoch, index, step)
        self._unflushed_step = 0

    def read_clock(self, time: float) -> float:
        return time * self._clock_rate + self._clock_offset

    def convert_to_real_time(self, local_time: float) -> float:
        return (local_time - self._clock_offset) / self._clock_rate

    def start_server(
        self, timing: Timing, retention: Retention, time: float, generator: random.Random
    ) -> None:
        self._clock_offset = generator.uniform(-1000, 1000)  # as after a reboot
        self.pause_end, self.wake_time = 0.0, math.inf
        log, now, incarnation = (
            self.disk.load_log(),
            self.read_clock(time),
            generator.getrandbits(63),
        )
        self.core = ReplicaCore(
            self.name, log, incarnation, now, INITIAL_VALUES, now, timing, retention
        )
        self.start_worker(self.core, now)

    def stop_server(self) -> None:
        self.core = self.ready = None
        self.worker_id += 1

    def start_worker(self, core: ReplicaCore, now: float) -> None:
        self._step_time, self._proposed, self._unflushed_step = -math.inf, None, 0
        mark = core.node.log.mark
        core.applier.attach_worker(mark is not None and self.disk.stores.holds_mark(mark))

    def observe_health(self, core: ReplicaCore, time: float) -> None:
        health, now = core.node.health, self.read_clock(time)
        health.wall_offset = time - now + 3600 * (time < self.wrong_clock_end)
        health.has_disk_error &= time < self.full_end
        if time >= self.worker_stall_end:
            health.observe_worker(now)

    def run_job(self, job: StoreJob) -> JobResult:
        stores, result = self.disk.stores, JobResult()
        match job:
            case ApplyEntries(first_index, entries, is_flushed):
                if stores.is_corrupt and any(entry.command for entry in entries):
                    raise CorruptStoreError
                results = {entry.command.decode(): b"" for entry in entries if entry.command}
                stores, mark = stores.apply_entries(first_index, entries), None
                steps = [entry.step.number for entry in entries if entry.step]
                self._unflushed_step = steps[-1] if steps else self._unflushed_step
                if is_flushed:
                    stores = replace(stores, step=self._unflushed_step or stores.step)
                    mark = stores.build_mark(first_index + len(entries) - 1)
                result = JobResult(results, mark)
            case InstallSnapshot():
                assert self.snapshot
                stores, result = self.snapshot[0], JobResult(mark=self.snapshot[1])
                self._unflushed_step = 0
        self.disk = replace(self.disk, stores=stores)
        return result

    def run_trainer(self, core: ReplicaCore, time: float) -> Step | None:
        """Publish a committed step, or propose and return the next one."""
        node, now = core.node, self.read_clock(time)
        lease = self.ready.trainer_lease if self.ready else None
        if lease is None or now >= lease.expiry or time < self.worker_stall_end:
            return None
        if self._proposed and self._proposed[0] == lease.epoch:
            epoch, index, number = self._proposed
            if node.log.commit_index >= index:
                expiry = now + INPUT_VALIDITY_S
                has_wrong_clock = time < self.wrong_clock_end
                forecast = b"%r %d" % (self.convert_to_real_time(expiry), has_wrong_clock)
                node.publish_forecast(epoch, LeasedForecast(number, forecast, expiry), now)
                self._proposed = None
        elif now >= self._step_time:
            # No region clock hides a lost step here: the number continues from the saved one.
            last_step = node.log.find_last_step()
            step = Step((last_step.number if last_step else self.disk.stores.step) + 1, b"0 0", ())
            if (proposed_index := node.propose_step(lease.epoch, step, b"", now)) is not None:
                self._proposed = lease.epoch, proposed_index, step.number
                self._step_time = now + STEP_PERIOD_S
                return step
        return None
