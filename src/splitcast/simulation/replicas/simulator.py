"""Runs one schedule: replicas with faults and clients, until the site has recovered."""

import math
from collections import Counter
from dataclasses import dataclass
from functools import partial

from splitcast.replication.log import StoreMark, VoteRecord, build_first_base
from splitcast.replication.messages import Group, Member
from splitcast.replication.status import describe_members
from splitcast.simulation.replicas.checks import ReplicationViolationError
from splitcast.simulation.replicas.disk import Disk
from splitcast.simulation.replicas.driver import Driver
from splitcast.simulation.replicas.faults import FaultInjector
from splitcast.simulation.replicas.replica import SimulatedReplica
from splitcast.simulation.replicas.schedule import ReplicaFault, ReplicaSchedule

RECOVERY_TIMEOUT_S = 15.0
CLIENT_PERIOD_S = 0.2
MAX_SERVING_GAP_S = 1.0  # after a single fault
MAX_TRAINING_GAP_S = 5.0
REPORTED_FAULT_KINDS = ("stall_worker", "kill_worker", "stall_disk", "fill_disk", "wrong_clock")


@dataclass(frozen=True)
class ReplicaOutcome:
    violation: str | None
    counts: Counter[str]
    max_serving_gap_s: float
    max_training_gap_s: float


def run_replica_schedule(schedule: ReplicaSchedule) -> ReplicaOutcome:
    simulator, violation = ReplicaSimulator(schedule), None
    driver, checker = simulator.driver, simulator.driver.checker
    try:
        simulator.run_events()
    except ReplicationViolationError as error:
        violation = f"at {driver.time:.4f} s: {error}"
    driver.counts.update(
        steps=checker.highest_step,
        readings=len(checker.acknowledged),
        configuration_changes=checker.change_count,
        member_changes=len(checker.expected_members),
    )
    return ReplicaOutcome(
        violation, driver.counts, checker.max_serving_gap_s, checker.max_training_gap_s
    )


class ReplicaSimulator:
    """Owns the `Driver` of one schedule, and decides when each of its faults starts."""

    def __init__(self, schedule: ReplicaSchedule) -> None:
        self.driver = driver = Driver(schedule)
        self._schedule = schedule
        self._injector = FaultInjector(schedule, driver)
        self._armed_faults: list[ReplicaFault] = []
        self._event_faults: dict[int, ReplicaFault] = {}
        self._is_recovered = False
        self._healed_step = math.inf
        members = {
            f"r{index}": Member(host="", port=0, is_voter=has_vote, has_vote=has_vote)
            for index in range(schedule.voter_count + schedule.reader_count)
            for has_vote in [index < schedule.voter_count]
        }
        base = build_first_base(Group(members, is_founding=True))
        driver.add_replica(
            Disk(VoteRecord(base.epoch), base, (), base.index, StoreMark(base.index))
        )
        for _ in range(len(members) - 1):
            driver.add_replica(Disk())
        for fault in schedule.faults:
            is_immediate = fault.event_count is None
            trigger = self._inject_fault if is_immediate else self._armed_faults.append
            driver.call_at(fault.time, partial(trigger, fault))
        driver.on_step = self._schedule_armed_faults
        driver.call_at(0.0, self._run_client)

    def run_events(self) -> None:
        driver, checker = self.driver, self.driver.checker
        while not self._is_recovered:
            driver.run_next_event()
            if fault := self._event_faults.pop(driver.counts["events"], None):
                self._inject_fault(fault)
            checker.check_replicas(driver.replicas.values(), driver.time)
        if self._schedule.has_single_fault:
            if (gap_s := checker.max_serving_gap_s) > MAX_SERVING_GAP_S:
                raise ReplicationViolationError(f"no replica served for {gap_s:.3f} s")
            if (gap_s := checker.max_training_gap_s) > MAX_TRAINING_GAP_S:
                raise ReplicationViolationError(f"no step was served for {gap_s:.3f} s")

    def _inject_fault(self, fault: ReplicaFault) -> None:
        self._injector.inject_fault(fault)
        is_reported = self._schedule.has_single_fault and fault.kind in REPORTED_FAULT_KINDS
        target, report_time = self._injector.last_target, self.driver.time + MAX_TRAINING_GAP_S
        if is_reported and target and fault.duration_s > MAX_TRAINING_GAP_S:
            self.driver.call_at(report_time, partial(self._check_report, target.name))

    def _schedule_armed_faults(self) -> None:
        for fault in self._armed_faults:
            event_number = self.driver.counts["events"] + 1 + (fault.event_count or 0)
            self._event_faults[event_number] = fault
        self._armed_faults.clear()

    def _run_client(self) -> None:
        driver = self.driver
        driver.call_at(
            driver.time + driver.random.uniform(0, 2 * CLIENT_PERIOD_S), self._run_client
        )
        replicas = list(driver.replicas.values())
        if driver.time >= self._schedule.fault_end:
            self._check_recovery()
            return
        for replica in driver.random.sample(replicas, driver.random.choice([1, 1, 1, 2])):
            driver.run_core(replica, replica.core, driver.clients.send_command)

    def _check_report(self, name: str) -> None:
        leader = self.driver.find_leader()
        if not (leader and leader.core):
            raise ReplicationViolationError("liveness: the site has no trainer")
        members = describe_members(leader.core.node, leader.read_clock(self.driver.time))
        if [key for key, member in members.items() if member.fault] != [name]:
            raise ReplicationViolationError(f"the status does not name the fault of {name}")

    def _get_served_step(self, replica: SimulatedReplica) -> int:
        lease = replica.ready.read_lease if replica.ready else None
        is_valid = lease and replica.read_clock(self.driver.time) < lease.expiry
        return lease.publication.step if lease and is_valid else 0

    def _check_recovery(self) -> None:
        """After the last fault, all members must serve new steps and hold the same commands."""
        driver, checker = self.driver, self.driver.checker
        if driver.time > self._schedule.fault_end + RECOVERY_TIMEOUT_S:
            raise ReplicationViolationError("liveness: the site did not recover")
        leader = driver.find_leader()
        if not (leader and leader.core):
            return
        group = leader.core.node.log.group
        replicas = [driver.replicas[name] for name in group.members]
        steps = list(map(self._get_served_step, replicas))
        self._healed_step = min(self._healed_step, max(steps) or math.inf)
        self._is_recovered = (
            min(steps) > self._healed_step + 1
            and leader.core.applier.has_applied(leader.core.node.log.commit_index)
            and all(member.has_vote == member.is_voter for member in group.members.values())
            and len({replica.disk.stores.commands for replica in replicas}) == 1
        )
        if self._is_recovered:
            checker.check_readings(leader, checker.acknowledged)
            checker.check_order(leader.disk.stores.commands)
            checker.check_group(group)
