"""Injects a schedule's faults into the simulated replicas and their network."""

import itertools
from dataclasses import replace
from functools import partial

from splitcast.replication.core import ReplicaCore
from splitcast.replication.messages import Standing
from splitcast.simulation.replicas.disk import Disk
from splitcast.simulation.replicas.driver import Driver
from splitcast.simulation.replicas.replica import SimulatedReplica
from splitcast.simulation.replicas.schedule import ReplicaFault, ReplicaSchedule

MAX_REPLICA_COUNT = 8
LOSS_DURATIONS_S = (0.1, 0.3, 2.0)  # in which entries are committed that only one disk keeps


class FaultInjector:
    """Selects the replica that each fault affects, and applies the fault to it."""

    def __init__(self, schedule: ReplicaSchedule, driver: Driver) -> None:
        self.last_target: SimulatedReplica | None = None
        self._schedule = schedule
        self._driver = driver
        self._replicas = driver.replicas
        self._random = driver.random

    def inject_fault(self, fault: ReplicaFault) -> None:
        driver = self._driver
        end_time = min(driver.time + fault.duration_s, self._schedule.fault_end)
        if end_time <= driver.time:
            return
        leader = driver.find_leader()
        random_replica = self._random.choice(list(self._replicas.values()))
        target = self.last_target = leader if leader and fault.targets_leader else random_replica
        links = list(itertools.permutations(self._replicas, 2))
        is_injected = True
        match fault.kind:
            case "crash":
                self._crash_replica(target, end_time)
            case "reboot":
                self._crash_replica(target, end_time)
                target.disk = target.disk.limit_standing(Standing.ADMITTED)
            case "crash_all":
                for replica in self._replicas.values():
                    self._crash_replica(replica, self._random.uniform(driver.time, end_time))
            case "pause":
                target.pause_end = max(target.pause_end, end_time)
            case "stall_worker":
                target.worker_stall_end = max(target.worker_stall_end, end_time)
            case "kill_worker":
                driver.run_core(target, target.core, partial(self._kill_worker, target, end_time))
            case "stall_disk":
                target.stall_end = end_time
            case "fill_disk":
                target.full_end = end_time
            case "wrong_clock":
                target.wrong_clock_end = end_time
            case "isolate":
                driver.cut_ends |= {link: end_time for link in links if target.name in link}
            case "cut_inbound":
                driver.cut_ends |= {link: end_time for link in links if link[1] == target.name}
            case "cut_outbound":
                driver.cut_ends |= {link: end_time for link in links if link[0] == target.name}
            case "cut_random_links" | "delay_links":
                ends = driver.hold_ends if fault.kind == "delay_links" else driver.cut_ends
                ends |= dict.fromkeys(self._random.sample(links, len(links) // 3), end_time)
            case "corrupt_store":
                if is_injected := self._can_damage(target):
                    stores = replace(target.disk.stores, is_corrupt=True)
                    target.disk = replace(target.disk, stores=stores)
            case "empty_disk" | "old_disk":
                if is_injected := self._can_damage(target):
                    disks = target.old_disks if fault.kind == "old_disk" else [Disk()]
                    self._replace_disk(target, self._random.choice(disks), end_time)
            case "lose_entries":
                is_injected = False  # it is counted with its rollback
                if leader:
                    self._lose_entries(leader, fault)
            case "add_replica" | "remove_replica":
                is_added = fault.kind == "add_replica"
                is_injected = leader is not None and self._change_group(leader, target, is_added)
        driver.counts[f"faults_{fault.kind}"] += is_injected

    def _crash_replica(self, replica: SimulatedReplica, restart_time: float) -> None:
        replica.stop_server()
        replica.restart_time = max(replica.restart_time, restart_time)
        self._driver.call_at(restart_time, partial(self._driver.start_replica, replica))

    def _kill_worker(
        self, replica: SimulatedReplica, end_time: float, core: ReplicaCore, _: float
    ) -> None:
        worker_id = replica.worker_id = replica.worker_id + 1
        replica.worker_stall_end = max(replica.worker_stall_end, end_time)
        core.applier.detach_worker()

        def start_worker(core: ReplicaCore, now: float) -> None:
            if replica.worker_id == worker_id:
                replica.start_worker(core, now)

        self._driver.call_at(end_time, partial(self._driver.run_core, replica, core, start_worker))

    def _can_damage(self, target: SimulatedReplica) -> bool:
        """Only a minority of a group's voters may await repair, and not during its founding."""
        damaged = self._list_damaged_names() | {target.name}
        return self._driver.checker.highest_step > 0 and all(
            2 * len(damaged.intersection(voters)) < len(voters)
            for voters in self._list_voter_sets()
        )

    def _list_damaged_names(self) -> set[str]:
        return {
            name
            for name, replica in self._replicas.items()
            if replica.is_damaged or replica.disk.stores.is_corrupt
        }

    def _replace_disk(self, target: SimulatedReplica, disk: Disk, restart_time: float) -> None:
        """An image keeps its seal, and a copy of the files does not."""
        self._crash_replica(target, restart_time)
        disk = disk.limit_standing(self._random.choice([Standing.SUSPECT, Standing.ADMITTED]))
        stores = replace(disk.stores, is_corrupt=False)
        target.disk, target.is_damaged = replace(disk, stores=stores), True

    def _lose_entries(self, leader: SimulatedReplica, fault: ReplicaFault) -> None:
        """Stop one voter, then roll back a second while a third is unreachable."""
        assert leader.core is not None
        driver, names = self._driver, leader.core.node.log.group.list_voters()
        followers = [self._replicas[name] for name in names if name != leader.name]
        if len(followers) < 2:
            return
        lagging, follower = self._random.sample(followers, 2)
        holder, target = (follower, leader) if fault.targets_leader else (leader, follower)
        image = self._random.choice([*target.old_disks[-2:], target.disk])
        rollback_time = driver.time + self._random.choice(LOSS_DURATIONS_S)
        return_time = min(rollback_time + fault.duration_s, self._schedule.fault_end)
        self._crash_replica(lagging, rollback_time)

        def roll_back_disk() -> None:
            if self._random.random() < 0.5:
                holder.pause_end = max(holder.pause_end, return_time)
            else:
                self._crash_replica(holder, return_time)
            if self._can_damage(target):
                last_index = image.load_log().last_index
                is_lost = last_index < target.disk.load_log().last_index
                driver.counts["faults_lose_entries"] += is_lost
                self._replace_disk(target, image, rollback_time)

        driver.call_at(rollback_time, roll_back_disk)

    def _list_voter_sets(self) -> list[list[str]]:
        logs = [replica.core.node.log for replica in self._replicas.values() if replica.core]
        groups = [each for log in logs for each in (log.group, log.committed_group)]
        for replica in self._replicas.values():
            groups += [replica.disk.base.group]
            groups += [entry.group for entry in replica.disk.entries[-60:] if entry.group]
        return [group.list_voters() for group in groups if group.members]

    def _change_group(
        self, leader: SimulatedReplica, target: SimulatedReplica, is_added: bool
    ) -> bool:
        """Any member takes the request, but no replica can confirm its own removal."""
        assert leader.core is not None
        driver, group = self._driver, leader.core.node.log.group
        voter_count = len(set(group.list_voters()) - driver.checker.removal_names)
        if is_added and len(self._replicas) < MAX_REPLICA_COUNT:
            target = driver.add_replica(Disk())
        elif is_added or voter_count < 2 or self._list_damaged_names():
            return False
        others = [self._replicas[name] for name in group.members if name != target.name]
        replica = self._random.choice(others)

        def send_request(core: ReplicaCore, now: float) -> None:
            driver.clients.change_member(core, target.name, is_added, now)

        driver.run_core(replica, replica.core, send_request)
        return True
