"""A simulated replica: its clock, its disk, and a process that drives a `Node`."""

import math
import random
from dataclasses import dataclass, field, replace

import msgspec

from splitcast.replication.leases import Publication
from splitcast.replication.log import Base, Log, VoteRecord, Write
from splitcast.replication.messages import Entry, Step
from splitcast.replication.node import Node
from splitcast.replication.timing import Timing

STEP_PERIOD_S = 0.5
INPUT_VALIDITY_S = 0.7


@dataclass(frozen=True)
class Stores:
    """The site's stores, which hold the effect of the log up to `index`."""

    index: int = 0
    commands: tuple[bytes, ...] = ()
    step: int = 0

    def apply_entry(self, entry: Entry) -> "Stores":
        is_new = entry.command and entry.command not in self.commands
        commands = (*self.commands, entry.command) if is_new else self.commands
        return Stores(self.index + 1, commands, entry.step.number if entry.step else self.step)


@dataclass(frozen=True)
class Disk:
    vote: VoteRecord = field(default_factory=VoteRecord)
    base: Base = field(default_factory=Base)
    entries: tuple[Entry, ...] = ()
    stores: Stores = Stores()

    def apply_write(self, write: Write) -> "Disk":
        indexed = [
            *(
                (i, e)
                for i, e in enumerate(self.entries, self.base.index + 1)
                if i < write.first_index
            ),
            *enumerate(write.entries, write.first_index),
        ]
        entries = tuple(
            msgspec.structs.replace(entry, step=None)
            if entry.step and index < write.step_index
            else entry
            for index, entry in indexed
            if index > write.base.index
        )
        stores = write.snapshot if isinstance(write.snapshot, Stores) else self.stores
        return Disk(write.vote, write.base, entries, stores)


class Replica:
    def __init__(self, name: str, disk: Disk, clock_rate: float) -> None:
        self.name = name
        self.disk = disk
        self.old_disks = [disk]
        self.node: Node | None = None
        self.is_damaged = False  # from the loss of its disk until its admission
        self.pause_end = self.stall_end = self.restart_time = 0.0
        self.wake_time = math.inf
        self.is_fetching = False
        self._clock_rate = clock_rate
        self._clock_offset = 0.0
        self._step_time = 0.0
        self._proposed: tuple[int, int, int] | None = None  # (epoch, index, step)

    def read_clock(self, time: float) -> float:
        return time * self._clock_rate + self._clock_offset

    def convert_to_real_time(self, local_time: float) -> float:
        return (local_time - self._clock_offset) / self._clock_rate

    def start_process(self, timing: Timing, time: float, generator: random.Random) -> None:
        self._clock_offset = generator.uniform(-1000, 1000)  # as after a reboot
        self._step_time, self._proposed = -math.inf, None
        self.pause_end, self.wake_time, self.is_fetching = 0.0, math.inf, False
        disk = self.disk
        log = Log(disk.vote, disk.base, list(disk.entries), disk.stores.index)
        self.node = Node(self.name, log, timing, generator.getrandbits(63), self.read_clock(time))

    def apply_entries(self, node: Node) -> list[tuple[int, Entry]]:
        log, stores, applied = node.log, self.disk.stores, []
        while log.base.index <= stores.index < min(log.commit_index, log.durable_index):
            applied.append((stores.index + 1, log.get_entry(stores.index + 1)))
            stores = stores.apply_entry(applied[-1][1])
        if applied:
            self.disk = replace(self.disk, stores=stores)
        return applied

    def compact_log(self, node: Node, retained_count: int) -> None:
        index = min(self.disk.stores.index - retained_count, node.log.durable_index)
        if node.log.base.index < index <= node.log.commit_index:
            node.log.drop_entries(index)

    def run_trainer(self, node: Node, time: float) -> Step | None:
        """Publish a committed step, or propose and return the next one."""
        now = self.read_clock(time)
        if (leader := node.get_ready_leader(now)) is None:
            return None
        if self._proposed and self._proposed[0] == leader.epoch:
            epoch, index, number = self._proposed
            if node.log.commit_index >= index:
                expiry = now + INPUT_VALIDITY_S
                forecast = repr(self.convert_to_real_time(expiry)).encode()
                node.publish_forecast(epoch, Publication(number, forecast, expiry), now)
                self._proposed = None
        elif now >= self._step_time and self.disk.stores.index >= node.log.base.index:
            # No region clock hides a lost step here: the number continues from the saved one.
            last_step = node.log.find_last_step()
            step = Step((last_step.number if last_step else self.disk.stores.step) + 1, b"0", ())
            proposed_index = node.propose_step(leader.epoch, step, b"", now)
            assert proposed_index is not None
            self._proposed = leader.epoch, proposed_index, step.number
            self._step_time = now + STEP_PERIOD_S
            return step
        return None
