"""Runs one schedule: an event queue, a faulty network, and clients that post commands."""

import heapq
import itertools
import math
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

import msgspec

from splitcast.replication.follower import Follower
from splitcast.replication.log import VoteRecord, Write, build_first_base
from splitcast.replication.messages import Group, Member, Message, Standing
from splitcast.replication.node import Node
from splitcast.replication.timing import Timing
from splitcast.simulation.replicas.checks import Checker, ReplicationViolationError
from splitcast.simulation.replicas.replica import Disk, Replica, Stores
from splitcast.simulation.replicas.schedule import Fault, Schedule

RECOVERY_TIMEOUT_S = 15.0
CLIENT_PERIOD_S = 0.4
MAX_REPLICA_COUNT = 8

Action = Callable[[Node, float], object]  # gets the node and its local time


@dataclass(frozen=True)
class Outcome:
    violation: str | None
    counts: Counter[str]
    max_serving_gap_s: float


def run_schedule(schedule: Schedule) -> Outcome:
    simulator, violation = Simulator(schedule), None
    try:
        simulator.run_events()
    except ReplicationViolationError as error:
        violation = f"at {simulator.time:.4f} s: {error}"
    checker = simulator.checker
    simulator.counts.update(steps=checker.highest_step, commands=len(checker.acknowledged))
    return Outcome(violation, simulator.counts, checker.max_serving_gap_s)


class Simulator:
    def __init__(self, schedule: Schedule) -> None:
        self.time = 0.0
        self.checker = Checker()
        self.counts: Counter[str] = Counter()
        self.replicas: dict[str, Replica] = {}
        self._schedule = schedule
        self._random = random.Random(schedule.seed)
        self._timing = (
            Timing(restart_grace_s=math.inf) if schedule.has_silent_rollbacks else Timing()
        )
        self._retained_count = self._random.choice([0, 3, 1000])
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._sequence = itertools.count()
        self._cut_ends: dict[tuple[str, str], float] = {}
        self._hold_ends: dict[tuple[str, str], float] = {}
        self._armed_faults: list[Fault] = []
        self._event_faults: dict[int, Fault] = {}
        self._is_recovered = False
        self._healed_step = math.inf
        members = {
            f"r{index}": Member(host="", port=0, is_voter=has_vote, has_vote=has_vote)
            for index in range(schedule.voter_count + schedule.reader_count)
            for has_vote in [index < schedule.voter_count]
        }
        base = build_first_base(Group(members, is_founding=True))
        self._add_replica(Disk(VoteRecord(base.epoch), base, (), Stores(base.index)))
        for _ in range(len(members) - 1):
            self._add_replica(Disk())
        for fault in schedule.faults:
            is_immediate = fault.event_count is None
            trigger = self._inject_fault if is_immediate else self._armed_faults.append
            self._call_at(fault.time, partial(trigger, fault))
        self._call_at(0.0, self._run_client)

    def run_events(self) -> None:
        while not self._is_recovered:
            self.time, _, callback = heapq.heappop(self._events)
            callback()
            self.counts["events"] += 1
            if fault := self._event_faults.pop(self.counts["events"], None):
                self._inject_fault(fault)
            self.checker.check_replicas(self.replicas.values(), self.time)
        if (gap_s := self.checker.max_serving_gap_s) > self._schedule.max_serving_gap_s:
            raise ReplicationViolationError(f"no replica served for {gap_s:.3f} s")

    def _call_at(self, time: float, callback: Callable[[], object]) -> None:
        heapq.heappush(self._events, (max(time, self.time), next(self._sequence), callback))

    def _add_replica(self, disk: Disk) -> Replica:
        clock_rate = 1 + self._schedule.max_clock_error * self._random.choice([-1, 0, 1])
        replica = Replica(f"r{len(self.replicas)}", disk, clock_rate)
        self.replicas[replica.name] = replica
        self._start_replica(replica)
        return replica

    def _start_replica(self, replica: Replica) -> None:
        if replica.node is None and self.time >= replica.restart_time:
            replica.start_process(self._timing, self.time, self._random)
            self._run_node(replica, replica.node, None)

    def _run_node(self, replica: Replica, node: Node | None, action: Action | None) -> None:
        """Do what the live driver does, unless the process `node` has ended."""
        if node is None or node is not replica.node:
            return
        if self.time < replica.pause_end:
            resume_time = replica.pause_end + self._random.uniform(0, 0.001)
            self._call_at(resume_time, partial(self._run_node, replica, node, action))
            return
        now = replica.read_clock(self.time)
        if action:
            action(node, now)
        node.advance_state(now)
        is_verified = node.leader or (node.follower and node.follower.has_caught_up)
        if is_verified and replica.disk.vote.standing is Standing.ADMITTED:
            replica.is_damaged = False
        for index, entry in replica.apply_entries(node):
            self.checker.check_applied(replica.name, index, entry)
            replica.compact_log(node, self._retained_count)
        if node.leader:
            if step := replica.run_trainer(node, self.time):
                self.checker.check_new_step(replica.name, step.number)
                self._schedule_armed_faults()
            node.advance_state(now)
        for recipient, message in node.outbox:
            self._send_message(replica.name, recipient, message)
        node.outbox.clear()
        if write := node.take_write(now):
            duration_s = self._random.expovariate(1 / self._schedule.mean_write_s)
            end_time = max(self.time, replica.stall_end) + duration_s
            self._call_at(end_time, partial(self._finish_write, replica, node, write))
        if node.follower and node.follower.needs_snapshot and not replica.is_fetching:
            self._fetch_snapshot(replica, node, node.follower)
        wake_time = replica.convert_to_real_time(node.get_deadline()) + 1e-7
        if wake_time < replica.wake_time or replica.wake_time <= self.time:
            replica.wake_time = wake_time
            self._call_at(wake_time, partial(self._wake_node, replica, node, wake_time))

    def _wake_node(self, replica: Replica, node: Node, wake_time: float) -> None:
        if replica.wake_time == wake_time:
            self._run_node(replica, node, None)

    def _finish_write(self, replica: Replica, node: Node, write: Write) -> None:
        if node is replica.node:
            replica.disk = replica.disk.apply_write(write)
            if self._random.random() < 0.1:
                replica.old_disks.append(replica.disk)
            self._run_node(replica, node, Node.confirm_write)

    def _fetch_snapshot(self, replica: Replica, node: Node, follower: Follower) -> None:
        source = self.replicas[follower.leader]
        stores = source.disk.stores
        if source.node is None or not source.node.log.get_position(stores.index):
            return
        base = source.node.log.build_base(stores.index)
        replica.is_fetching = True

        def install_snapshot(node: Node, now: float) -> None:
            replica.is_fetching = False
            self.counts["snapshots"] += node.install_snapshot(follower, base, stores)

        duration_s = self._random.uniform(0, 0.2)
        self._call_at(
            self.time + duration_s, partial(self._run_node, replica, node, install_snapshot)
        )

    def _send_message(self, sender: str, recipient: str, message: Message) -> None:
        link, schedule = (sender, recipient), self._schedule
        loss_rate = schedule.loss_rate if self.time < schedule.fault_end else 0.0
        if self.time < self._cut_ends.get(link, 0.0) or self._random.random() < loss_rate:
            return

        def deliver_message() -> None:
            replica = self.replicas[recipient]
            self._run_node(
                replica, replica.node, lambda node, now: node.receive_message(sender, message, now)
            )

        arrival = max(self.time, self._hold_ends.get(link, 0.0))
        self._call_at(
            arrival + self._random.expovariate(1 / schedule.mean_delay_s), deliver_message
        )
        if self._random.random() < loss_rate:  # a late duplicate
            self._call_at(arrival + self._random.expovariate(1.0), deliver_message)

    def _run_client(self) -> None:
        self._call_at(self.time + self._random.uniform(0, 2 * CLIENT_PERIOD_S), self._run_client)
        if self.time >= self._schedule.fault_end:
            self._check_recovery()
            return
        replica = self._random.choice(list(self.replicas.values()))
        command = b"%d" % next(self._sequence)
        self._run_node(replica, replica.node, lambda node, now: node.propose_command(command, now))

    def _check_recovery(self) -> None:
        """After the last fault, all members must serve new steps and hold the same commands."""
        self._healed_step = min(self._healed_step, self.checker.highest_step)
        leader = self._find_leader()
        members = leader.node.log.group.members if leader and leader.node else {}
        replicas = [self.replicas[name] for name in members]
        leases = [replica.node and replica.node.get_read_lease() for replica in replicas]
        self._is_recovered = (
            all(lease and lease.publication.step > self._healed_step + 1 for lease in leases)
            and all(member.has_vote == member.is_voter for member in members.values())
            and len({replica.disk.stores.commands for replica in replicas}) == 1
        )
        if self._is_recovered and self.checker.acknowledged - set(replicas[0].disk.stores.commands):
            raise ReplicationViolationError("P9: an acknowledged command is lost")
        if self.time > self._schedule.fault_end + RECOVERY_TIMEOUT_S:
            raise ReplicationViolationError("liveness: the site did not recover")

    def _find_leader(self) -> Replica | None:
        leaders = {
            replica.node.leader.epoch: replica
            for replica in self.replicas.values()
            if replica.node and replica.node.leader
        }
        return leaders[max(leaders)] if leaders else None

    def _schedule_armed_faults(self) -> None:
        for fault in self._armed_faults:
            self._event_faults[self.counts["events"] + 1 + (fault.event_count or 0)] = fault
        self._armed_faults.clear()

    def _inject_fault(self, fault: Fault) -> None:
        end_time = min(self.time + fault.duration_s, self._schedule.fault_end)
        if end_time <= self.time:
            return
        leader = self._find_leader()
        random_replica = self._random.choice(list(self.replicas.values()))
        target = leader if leader and fault.targets_leader else random_replica
        links = list(itertools.permutations(self.replicas, 2))
        match fault.kind:
            case "crash":
                self._crash_replica(target, end_time)
            case "crash_all":
                for replica in self.replicas.values():
                    self._crash_replica(replica, self._random.uniform(self.time, end_time))
            case "pause":
                target.pause_end = max(target.pause_end, end_time)
            case "stall_disk":
                target.stall_end = end_time
            case "isolate":
                self._cut_ends |= {link: end_time for link in links if target.name in link}
            case "cut_inbound":
                self._cut_ends |= {link: end_time for link in links if link[1] == target.name}
            case "cut_outbound":
                self._cut_ends |= {link: end_time for link in links if link[0] == target.name}
            case "cut_random_links" | "delay_links":
                ends = self._hold_ends if fault.kind == "delay_links" else self._cut_ends
                ends |= dict.fromkeys(self._random.sample(links, len(links) // 3), end_time)
            case "empty_disk" | "old_disk":
                if not self._damage_disk(target, fault.kind == "empty_disk", end_time):
                    return
            case "add_replica" | "remove_replica":
                if not (leader and self._change_group(leader, target, fault.kind == "add_replica")):
                    return
        self.counts[f"faults_{fault.kind}"] += 1

    def _crash_replica(self, replica: Replica, restart_time: float) -> None:
        replica.node, replica.restart_time = None, max(replica.restart_time, restart_time)
        self._call_at(restart_time, partial(self._start_replica, replica))

    def _damage_disk(self, target: Replica, is_emptied: bool, restart_time: float) -> bool:
        """Only a minority of a group's voters may await admission, and not during its founding."""
        damaged = {name for name, replica in self.replicas.items() if replica.is_damaged}
        if not self.checker.highest_step or any(
            2 * len((damaged | {target.name}).intersection(voters)) >= len(voters)
            for voters in self._list_voter_sets()
        ):
            return False
        self._crash_replica(target, restart_time)
        disk = Disk() if is_emptied else self._random.choice(target.old_disks)
        if not self._schedule.has_silent_rollbacks or damaged:
            standing = min(disk.vote.standing, Standing.SUSPECT)
            disk = replace(disk, vote=msgspec.structs.replace(disk.vote, standing=standing))
        target.disk, target.is_damaged = disk, True
        return True

    def _list_voter_sets(self) -> list[list[str]]:
        logs = [replica.node.log for replica in self.replicas.values() if replica.node]
        groups = [each for log in logs for each in (log.group, log.find_group(log.commit_index)[1])]
        for replica in self.replicas.values():
            groups += [replica.disk.base.group]
            groups += [entry.group for entry in replica.disk.entries[-20:] if entry.group]
        return [group.list_voters() for group in groups if group.members]

    def _change_group(self, leader: Replica, target: Replica, is_addition: bool) -> bool:
        assert leader.node is not None
        members = dict(leader.node.log.group.members)
        if is_addition and len(self.replicas) < MAX_REPLICA_COUNT:
            members[self._add_replica(Disk()).name] = Member(host="", port=0)
        elif len(leader.node.log.group.list_voters()) > 2 and not any(
            replica.is_damaged for replica in self.replicas.values()
        ):
            members.pop(target.name, None)
        else:
            return False
        group = Group(members)
        self._run_node(leader, leader.node, lambda node, now: node.propose_group(group, now))
        return True
