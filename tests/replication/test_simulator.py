"""The simulator passes the protocol, and catches each safeguard's removal."""

import inspect
import itertools
import math
import textwrap
from collections import Counter
from functools import partial

import pytest

from splitcast.replication import election, follower, handover, leader, log
from splitcast.replication.access import AccessGrantor
from splitcast.replication.applier import Retention
from splitcast.replication.follower import Follower
from splitcast.replication.handover import Succession
from splitcast.replication.health import CommitDelays
from splitcast.replication.leader import Leader
from splitcast.replication.leases import LeasedForecast, LeaseGrantor, LeaseHolder
from splitcast.replication.log import Log
from splitcast.replication.messages import Handover, Proposal, Standing, is_bulk_message
from splitcast.replication.node import Node
from splitcast.replication.requests import Requests
from splitcast.simulation.replicas import driver
from splitcast.simulation.replicas.disk import Disk
from splitcast.simulation.replicas.faults import FaultInjector
from splitcast.simulation.replicas.schedule import (
    ReplicaFault,
    ReplicaSchedule,
    generate_replica_schedule,
)
from splitcast.simulation.replicas.simulator import ReplicaSimulator, run_replica_schedule
from tests.replica.test_paced_writer import MAX_QUEUE_DELAY_S

# name: (class or module, function, source text, replacement, first seed to try).
# After a change of the protocol, run with -rP and enter the printed seeds, to keep this quick.
BROKEN_BUILDS = {
    "no_lease_wait_in_election": (
        Node,
        "_make_promise",
        "now + self.timing.lease_s",
        "now + 0.3",
        10,
    ),
    "no_lease_wait_in_switch": (LeaseGrantor, "advance_switch", "not self._grants or", "1 or", 0),
    "no_lease_wait_after_restart": (
        Node,
        "__init__",
        "started_at + timing",
        "started_at - 9 + timing",
        0,
    ),
    "no_revocation": (
        LeaseHolder,
        "observe_generation",
        "generation, None",
        "generation, self.lease",
        0,
    ),
    "no_fencing": (Node, "receive_message", "message.epoch == self.log.vote.epoch", "True", 6),
    "no_drift_margin": (Leader, "_renew_lease", "* self._timing.drift_factor", "* 1.02", 2456),
    "minority_acknowledgment": (Leader, "_get_durable_index", "get_majority_value(", "max(", 11),
    "acknowledgment_before_write": (
        Follower,
        "build_acknowledgment",
        "min(self._matched_index, log.durable_index)",
        "self._matched_index",
        871,
    ),
    "vote_without_admission": (
        election,
        "is_verified_quorum",
        "is Standing.VERIFIED",
        "in (0, 1, 3)",
        0,
    ),
    "vote_without_witness": (
        election,
        "is_verified_quorum",
        "is Standing.VERIFIED",
        "in (2, 3)",
        0,
    ),
    "no_compare_and_set": (
        log,
        "apply_change",
        "change.expected_version != current.version",
        "False",
        6,
    ),
    "success_before_settlement": (
        Requests,
        "_find_change_status",
        "if access.is_settled",
        "if True",
        0,
    ),
    "no_wait_for_outdated_leases": (AccessGrantor, "advance_state", "= holder.expiry", "= 0", 0),
    "no_lease_wait_in_handover": (
        Succession,
        "take_handover",
        "(leader.lease_expiry - now)",
        "0",
        4,
    ),
    "no_handover": (Succession, "_get_fault", "else fault", "else None", 93),
    "no_clock_comparison": (handover, "find_wrong_clocks", "if agreeing", "if False", 273),
    "repeated_proposal": (
        Leader,
        "receive_proposal",
        "< proposal.number",
        "< proposal.number * 9",
        0,
    ),
    "input_expiry_from_arrival": (
        LeaseGrantor,
        "grant_lease",
        "(self.active.input_expiry - received_at) * timing.drift_factor",
        "self.active.input_expiry - received_at + 0.05",
        0,
    ),
}
MAX_SEED_COUNT = 5000


@pytest.mark.parametrize("first_seed", [0, 20])
def test_schedules_keep_the_promises(first_seed):
    for seed in range(first_seed, first_seed + 20):
        outcome = run_replica_schedule(generate_replica_schedule(seed))
        assert outcome.violation is None, seed
        assert outcome.counts["steps"] >= 2


def test_schedules_roll_back_acknowledged_entries():
    outcomes = [run_replica_schedule(generate_replica_schedule(seed)) for seed in range(8, 100, 10)]
    assert [outcome.violation for outcome in outcomes] == [None] * 10
    assert sum(outcome.counts["faults_lose_entries"] > 0 for outcome in outcomes) >= 5


def test_skipped_rollback_is_not_counted(monkeypatch):
    fault = ReplicaFault(
        "lose_entries", time=6, duration_s=3, targets_leader=True, event_count=None
    )
    schedule = ReplicaSchedule(0, 3, 0, (fault,), fault_end=12)
    assert run_replica_schedule(schedule).counts["faults_lose_entries"] == 1
    monkeypatch.setattr(FaultInjector, "_can_damage", lambda *_: False)
    assert run_replica_schedule(schedule).counts["faults_lose_entries"] == 0


def test_follower_with_a_full_disk_bounds_its_memory_and_recovers(monkeypatch):
    monkeypatch.setattr(follower, "MAX_LOG_BYTES", 4000)
    monkeypatch.setattr(leader, "MAX_BATCH_BYTES", 20)
    monkeypatch.setattr(driver, "Retention", lambda *_: Retention(1, 3))
    fault = ReplicaFault("fill_disk", time=4, duration_s=20, targets_leader=True, event_count=None)
    simulator = ReplicaSimulator(ReplicaSchedule(0, 3, 0, (fault,), fault_end=25))
    byte_counts, put_entry = [], Log.put_entry

    def observe_log(self, index, entry):
        put_entry(self, index, entry)
        for replica in simulator.driver.replicas.values():
            if simulator.driver.time < replica.full_end:
                byte_counts.append(replica.core.node.log.byte_count)

    monkeypatch.setattr(Log, "put_entry", observe_log)
    simulator.run_events()
    assert 3000 < max(byte_counts) < 5000


def test_successor_without_the_handover_waits_for_the_leases(monkeypatch):
    send_message = driver.Driver._send_message

    def drop_handover(self, sender, recipient, message):
        if isinstance(message, Handover):  # as if its promise were older than the other follower's
            node = self.replicas[recipient].core.node
            node._promise_expiry = node._vote_time = -math.inf
            self.run_core(self.replicas[recipient], self.replicas[recipient].core, None)
        else:
            send_message(self, sender, recipient, message)

    monkeypatch.setattr(driver.Driver, "_send_message", drop_handover)
    fault = ReplicaFault(
        "stall_worker", time=4, duration_s=7, targets_leader=True, event_count=None
    )
    assert run_replica_schedule(ReplicaSchedule(0, 3, 0, (fault,), fault_end=12)).violation is None


@pytest.mark.parametrize("cut_delay_s", [0.01, 0])
def test_successor_serves_the_newest_forecast_of_the_last_step(cut_delay_s):
    site, renewed = ReplicaSimulator(ReplicaSchedule(0, 3, 0, (), fault_end=9)).driver, b"99 0"
    while site.checker.highest_step < 5:
        site.run_next_event()
        site.checker.check_replicas(site.replicas.values(), site.time)
    trainer = site.find_leader()
    node, cuts = trainer.core.node, {(trainer.name, name): 9 for name in site.replicas}

    def renew_forecast(core, now):
        node.publish_forecast(node.leader.epoch, LeasedForecast(5, renewed, now), now)

    site.call_at(site.time + 0.05 + cut_delay_s, partial(site.cut_ends.update, cuts))
    site.call_at(site.time + 0.05, partial(site.run_core, trainer, trainer.core, renew_forecast))
    while site.find_leader() in (None, trainer) or not site.find_leader().ready.trainer_lease:
        site.run_next_event()
    served = trainer.ready.read_lease.publication
    assert site.find_leader().ready.read_lease.publication[:2] == served[:2]
    assert (served[:2] == (5, renewed)) == (cut_delay_s > 0)


@pytest.mark.parametrize("informed_index", [None, 0, 1])
def test_successor_serves_nothing_older_than_a_renewal_whose_grants_were_lost(informed_index):
    site, run_until, (trainer, *others) = start_site()
    trainer.worker_stall_end, renewed = 60, b"99 0"
    run_until(4.2)
    if informed_index is not None:
        site.cut_ends[trainer.name, others[1 - informed_index].name] = 60
    node, now = trainer.core.node, trainer.read_clock(site.time)
    publication = LeasedForecast(site.checker.highest_step, renewed, now)
    node.publish_forecast(node.leader.epoch, publication, now)
    while trainer.ready.read_lease.publication != publication:
        site.run_next_event()
    site.cut_ends |= {(trainer.name, each.name): 60 for each in others}
    for each in others:
        each.core.node.follower.leases.accept_grant = lambda _: None
    served = set()
    while max(served, default=(0,))[0] <= publication.step:
        site.run_next_event()
        assert site.time < 5.5  # the old trainer's lease of 0.8 s, and at most two steps
        if (leader := site.find_leader()) in others and (
            active := leader.core.node.leader.leases.active
        ):
            served.add(active[:2])
    assert {forecast for step, forecast in served if step <= publication.step} <= {renewed}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="RP25: a starved server looks like a paused one"
)
def test_starved_trainer_keeps_its_epoch():
    faults = tuple(ReplicaFault("pause", time, 1.0, True, None) for time in (4, 6, 8))
    simulator, epochs = ReplicaSimulator(ReplicaSchedule(0, 3, 0, faults, fault_end=12)), set()
    for time in (3, 11):
        simulator.driver.call_at(
            time, lambda: epochs.add(simulator.driver.find_leader().core.node.leader.epoch)
        )
    simulator.run_events()
    assert len(epochs) == 1


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="LD1: forecasts are not renewed until a fault is detected",
)
def test_forecasts_are_renewed_within_two_seconds_while_the_trainer_fails():
    fault = ReplicaFault(
        "stall_worker", time=4, duration_s=7, targets_leader=True, event_count=None
    )
    assert (
        run_replica_schedule(ReplicaSchedule(0, 3, 0, (fault,), fault_end=12)).max_training_gap_s
        <= 2
    )


def start_site(reader_count=0, duration_s=60):
    """Return the driver after 4 s, a function that runs it until a time, and its voters."""
    site = ReplicaSimulator(ReplicaSchedule(0, 3, reader_count, (), fault_end=duration_s)).driver

    def run_until(time):
        while site.time < time:
            site.run_next_event()
            site.checker.check_replicas(site.replicas.values(), site.time)

    run_until(4)
    voters = list(site.replicas.values())[:3]
    return site, run_until, sorted(voters, key=lambda each: each is not site.find_leader())


def restart_replica(site, replica, disk):
    replica.stop_server()
    replica.disk = disk
    site.start_replica(replica)


@pytest.mark.parametrize("is_move_recorded", [True, False])
def test_voter_on_its_former_machine_is_not_verified(is_move_recorded):
    site, run_until, (trainer, moved, lagging) = start_site()
    former_disk = moved.disk  # which its machine's witness still confirms
    lagging.full_end = 0 if is_move_recorded else 7
    restart_replica(site, moved, former_disk.limit_standing(Standing.SUSPECT))
    run_until(6.5)
    lagging.stop_server()
    run_until(9)
    trainer.stop_server()
    restart_replica(site, moved, former_disk)
    site.start_replica(lagging)
    run_until(15)
    assert site.find_leader() is None


@pytest.mark.parametrize("stop_delay_s", [0.5, 0.9, 1.1, 1.5])
def test_moved_voter_commits_nothing_that_its_former_disk_could_outvote(stop_delay_s):
    site, run_until, (trainer, moved, lagging) = start_site()
    former_disk, moved.stall_end = moved.disk, 5.3
    restart_replica(site, moved, former_disk.limit_standing(Standing.ADMITTED))
    run_until(4 + stop_delay_s)
    lagging.stop_server()
    run_until(9)
    if leader := trainer.core.node.leader:
        is_stalled = site.checker.highest_step < 12
        assert leader.awaits_absent_voter(trainer.read_clock(site.time)) == is_stalled
    trainer.stop_server()
    restart_replica(site, moved, former_disk)
    site.start_replica(lagging)
    run_until(15)  # the checker raises if a trainer lacks a committed entry
    step = site.checker.highest_step
    site.start_replica(trainer)
    run_until(20)
    assert site.checker.highest_step > step


def test_stores_of_another_upgrade_index_are_valid_again_without_that_trainer(monkeypatch):
    site, run_until, (trainer, *_) = start_site()
    monkeypatch.setattr(driver.Driver, "_fetch_snapshot", lambda *_: None)
    trainer.core.applier._legacy_index = 7
    run_until(5)
    trainer.stop_server()
    step = site.checker.highest_step
    run_until(10)
    assert site.checker.highest_step > step + 2


@pytest.mark.parametrize("has_longest_log", [False, True])
def test_voter_with_a_full_disk_completes_an_election_of_all_voters(has_longest_log):
    site, run_until, (trainer, other, full) = start_site()
    full.full_end = 60
    run_until(5)
    if has_longest_log:
        trainer.stall_end = 6.5
        other.stop_server()
    run_until(6)
    site.start_replica(other)
    restart_replica(site, trainer, trainer.disk.limit_standing(Standing.ADMITTED))
    step = site.checker.highest_step
    run_until(11)
    assert site.checker.highest_step > step + 2


@pytest.mark.parametrize("is_voter_newer", [False, True])
def test_survivors_learn_whose_log_is_newer_even_without_a_vote(is_voter_newer):
    site, run_until, (*lost, voter) = start_site(reader_count=1)
    outdated, newer = (voter, site.replicas["r3"])[:: -1 if is_voter_newer else 1]
    outdated.stop_server()
    run_until(6)
    for replica in lost:
        replica.stop_server()
    site.start_replica(outdated)
    run_until(14)
    assert outdated.disk.load_log().get_newer_replica() == newer.name


def test_entries_that_are_only_in_memory_make_no_survivor_newer():
    site, run_until, (*lost, full) = start_site(reader_count=1)
    full.full_end, serving = 60, site.replicas["r3"]
    run_until(6)
    serving.stop_server()
    run_until(8)
    for replica in lost:
        replica.stop_server()
    site.start_replica(serving)
    run_until(16)
    assert [each.core.node.log.get_newer_replica() for each in (full, serving)] == ["r3", None]


def test_serving_survivors_compare_their_logs():
    site, run_until, voters = start_site(reader_count=2)
    site.replicas["r3"].stop_server()
    run_until(6)
    for replica in voters:
        replica.stop_server()
    site.start_replica(site.replicas["r3"])
    run_until(14)
    assert site.replicas["r3"].disk.load_log().get_newer_replica() == "r4"


def run_with_full_followers(is_leader_restarted):
    """Return the most bytes that the leader's log held without a commit."""
    restart = ReplicaFault("crash", time=19, duration_s=0.1, targets_leader=True, event_count=None)
    simulator = ReplicaSimulator(
        ReplicaSchedule(0, 2, 0, (restart,) * is_leader_restarted, fault_end=25)
    )
    byte_counts = []

    def fill_disks():
        trainer = simulator.driver.find_leader()
        for replica in simulator.driver.replicas.values():
            replica.full_end = 0 if replica is trainer else 20

    def measure_log():
        log = simulator.driver.find_leader().core.node.log
        entries = log.list_entries(log.commit_index + 1, log.last_index)
        byte_counts.append(sum(entry.count_retained_bytes() for entry in entries))

    simulator.driver.call_at(4, fill_disks)
    simulator.driver.call_at(18, measure_log)
    simulator.run_events()
    return byte_counts[0]


def test_new_leader_commits_a_backlog_that_exceeds_the_memory_limit(monkeypatch):
    monkeypatch.setattr(follower, "MAX_LOG_BYTES", 4000)
    monkeypatch.setattr(leader, "MAX_BATCH_BYTES", 20)
    monkeypatch.setattr(driver, "Retention", lambda *_: Retention(1, 3))
    assert run_with_full_followers(is_leader_restarted=True) > 8000


def test_leader_bounds_its_uncommitted_entries(monkeypatch):
    monkeypatch.setattr(leader, "MAX_UNCOMMITTED_BYTES", 2000, raising=False)
    assert 1500 < run_with_full_followers(is_leader_restarted=False) < 2500


def test_lost_proposal_does_not_follow_a_later_one(monkeypatch):
    lost_commands, send_message = [], driver.Driver._send_message

    def drop_first_proposal(self, sender, recipient, message):
        if isinstance(message, Proposal) and message.command and not lost_commands:
            lost_commands.append(message.command)
            replica = self.replicas[sender]
            later_command = message.command + b"0000"
            deadline = replica.read_clock(self.time) + 10
            add_request = partial(replica.core.requests.add_request, "", later_command, deadline, 2)
            self.call_at(self.time, add_request)
            self.clients.send_command = lambda *_: None
        else:
            send_message(self, sender, recipient, message)

    monkeypatch.setattr(driver.Driver, "_send_message", drop_first_proposal)
    simulator = ReplicaSimulator(ReplicaSchedule(0, 3, 0, (), fault_end=8))
    simulator.run_events()
    commands = simulator.driver.find_leader().disk.stores.commands
    assert commands.index(lost_commands[0]) < commands.index(lost_commands[0] + b"0000")


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("has_handovers", [False, True])
def test_slow_connection_carries_each_command_once(monkeypatch, seed, has_handovers):
    if not has_handovers:
        monkeypatch.setattr(CommitDelays, "is_link_slow", lambda *_: False)
    sequence = itertools.count()
    counts, send_message = Counter(), driver.Driver._send_message

    def send_slowly(self, sender, recipient, message):
        entries = [message] if isinstance(message, Proposal) else getattr(message, "entries", [])
        if not (has_handovers and isinstance(message, Proposal)):  # a handover refuses them
            link = sender, recipient, message.epoch * has_handovers
            counts.update((link, each.command) for each in entries if each.command)
        is_slow = self.time > 4 and (entries or getattr(message, "is_probe", False))
        send_time = min(self.time + 3, 12 + self.time / 100) if is_slow else self.time
        send_time += 1e-9 * next(sequence)  # a connection keeps the order of its messages
        self.call_at(send_time, partial(send_message, self, sender, recipient, message))

    monkeypatch.setattr(driver.Driver, "_send_message", send_slowly)
    schedule = ReplicaSchedule(seed, 3, 0, (), fault_end=8, mean_delay_s=1e-12)
    assert run_replica_schedule(schedule).violation is None
    assert set(counts.values()) == {1}


@pytest.mark.parametrize("name", BROKEN_BUILDS)
def test_broken_build_is_caught(name, monkeypatch):
    owner, method_name, text, replacement, first_seed = BROKEN_BUILDS[name]
    source = textwrap.dedent(inspect.getsource(getattr(owner, method_name)))
    assert text in source
    namespace = dict(getattr(owner, method_name).__globals__)
    exec(source.replace(text, replacement), namespace)
    monkeypatch.setattr(owner, method_name, namespace[method_name])
    for seed in range(first_seed, first_seed + MAX_SEED_COUNT):
        try:
            violation = run_replica_schedule(generate_replica_schedule(seed)).violation
        except AssertionError as error:  # one of the protocol's own invariants
            violation = f"assertion {error}"
        if violation and "liveness" not in violation:
            print(f"{name}: seed {seed}: {violation}")
            return
    pytest.fail(f"{MAX_SEED_COUNT} schedules passed")


@pytest.mark.parametrize("slow_count", [1, 3])
def test_trainer_with_a_slow_link_hands_over_and_elections_end(monkeypatch, slow_count):
    site = ReplicaSimulator(ReplicaSchedule(0, 3, 0, (), fault_end=199, mean_delay_s=1e-12)).driver
    send_message, slow_names, epochs = driver.Driver._send_message, [], set()

    def send_slowly(self, sender, recipient, message):
        is_bulk = getattr(message, "entries", []) or getattr(message, "is_probe", False)
        delay_s = 1.5 if is_bulk and sender in slow_names else 0
        self.call_at(self.time + delay_s, partial(send_message, self, sender, recipient, message))

    monkeypatch.setattr(driver.Driver, "_send_message", send_slowly)
    while site.time < 4:
        site.run_next_event()
    slow_names += sorted(site.replicas, key=site.find_leader().name.__ne__)[:slow_count]
    while site.time < 140:
        site.run_next_event()
        site.checker.check_replicas(site.replicas.values(), site.time)
        if site.time > 80 and (trainer := site.find_leader()):
            epochs.add(trainer.core.node.leader.epoch)
    assert len(epochs) == 1
    assert slow_count == 3 or site.find_leader().name not in slow_names


@pytest.mark.parametrize("slow_count", [1, 3])
def test_trainer_whose_entries_delay_its_heartbeats_is_replaced(monkeypatch, slow_count):
    site, run_until, voters = start_site()
    queue_ends = {replica.name: 0.0 for replica in voters[:slow_count]}
    send_message = driver.Driver._send_message

    def send_through_queue(self, sender, recipient, message):
        if sender in queue_ends:
            step_count = sum(bool(entry.step) for entry in getattr(message, "entries", []))
            queue_ends[sender] = max(queue_ends[sender], self.time) + 0.45 * step_count
        send_time = queue_ends.get(sender, 0.0)
        self.call_at(send_time, partial(send_message, self, sender, recipient, message))

    monkeypatch.setattr(driver.Driver, "_send_message", send_through_queue)
    run_until(12)
    if slow_count == 1:
        assert site.find_leader() in voters[1:]
        assert voters[0].core.node.health.get_recent_fault(voters[0].read_clock(12)) == "slow_link"
    step = site.checker.highest_step
    run_until(30)
    assert site.checker.highest_step > step + 3


@pytest.mark.parametrize("isolated_count", [1, 3])
def test_trainer_that_reaches_no_neighbor_hands_over_once(isolated_count):
    site, run_until, voters = start_site(duration_s=110)
    trainers = []
    for time in range(5, 110):
        run_until(time)
        if (trainer := site.find_leader()) and trainers[-1:] != [trainer]:
            trainers.append(trainer)
            if trainer in voters[:isolated_count]:
                trainer.core.node.health.isolation_time = trainer.read_clock(time)
    assert len(trainers) == len(set(trainers)) == min(isolated_count + 1, 3)


def run_distant_failover(monkeypatch, stop_time):
    """Return the number of elections, and the serving gap in seconds."""
    site, run_until, (trainer, *_) = start_site()
    send_message, epoch = driver.Driver._send_message, trainer.core.node.leader.epoch

    def send_later(self, *arguments):
        self.call_at(self.time + 0.06, partial(send_message, self, *arguments))

    monkeypatch.setattr(driver.Driver, "_send_message", send_later)
    run_until(stop_time)
    trainer.stop_server()
    run_until(10)
    return site.find_leader().core.node.leader.epoch - epoch, site.checker.max_serving_gap_s


@pytest.mark.parametrize("stop_time", [5, 5.1, 5.2, 5.3])
def test_distant_followers_do_not_split_the_votes(monkeypatch, stop_time):
    assert run_distant_failover(monkeypatch, stop_time)[0] == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="RP40: it takes five round trips")
def test_distant_replicas_serve_again_within_a_second(monkeypatch):
    for index in range(10):  # each phase of a step
        with monkeypatch.context() as context:
            assert run_distant_failover(context, 5 + index / 20)[1] < 1


def test_successor_serves_no_forecast_from_before_a_downtime():
    site, run_until, (trainer, *others) = start_site(duration_s=99)
    for each in others:
        each.stall_end = 5
    run_until(4.9)
    for each in (trainer, *others):
        each.stop_server()
        each.worker_stall_end = 99
    run_until(50)
    for each in (trainer, others[0]):
        site.start_replica(each)
    run_until(52)
    trainer.stop_server()
    site.start_replica(others[1])
    run_until(55)
    assert site.find_leader() is others[0] and others[0].ready.read_lease is None


def test_successor_serves_no_step_that_is_older_than_a_renewal():
    site, run_until, (trainer, *others) = start_site()
    for each in others:
        each.full_end, each.worker_stall_end = 7, 60
    run_until(6)
    node, now = trainer.core.node, trainer.read_clock(site.time)
    publication = LeasedForecast(site.checker.highest_step, b"99 0", now)
    node.publish_forecast(node.leader.epoch, publication, now)
    run_until(6.5)
    trainer.stop_server()
    run_until(10)
    assert site.find_leader().core.node.leader.is_ready
    assert site.find_leader().ready.read_lease.publication[:2] == publication[:2]


def test_handover_keeps_the_served_forecast_instead_of_an_unpublished_step():
    """The forecast that is saved with a new engine's first steps lacks blocks."""
    site, run_until, (trainer, *others) = start_site()
    node = trainer.core.node
    node.publish_forecast = lambda *_: None
    run_until(6)
    served = node.leader.leases.active
    assert served.step < node.log.find_last_step().number
    for each in others:
        each.worker_stall_end = 60
    node.health.lacks_weights = True
    run_until(8)
    assert site.find_leader() in others
    assert site.find_leader().ready.read_lease.publication[:2] == served[:2]


@pytest.mark.parametrize("other_fault", [None, "loading_detectors"])
@pytest.mark.parametrize("loading_index", [0, 1])
def test_loading_replica_makes_no_step_while_a_loaded_voter_runs(loading_index, other_fault):
    site, run_until, (trainer, *others) = start_site()
    loading = others.pop(loading_index)
    others[0].core.node.health.loading_fault = other_fault
    loading.core.node.health.loading_fault = "loading_history"
    trainer.stop_server()
    for time in range(400, 1000):
        run_until(time / 100)
        assert not loading.core.node.get_trainer(loading.read_clock(site.time)) or (
            loading.core.node.is_handing_over
        )
    assert site.find_leader() is others[0]


def test_loading_leader_hands_over_only_once_a_voter_has_loaded():
    site, run_until, voters = start_site()
    for time, voter in enumerate(reversed(voters), 5):
        voter.core.node.health.loading_fault = "loading_history"
        run_until(time)
    run_until(10)
    assert site.find_leader() is voters[0]
    voters[2].core.node.health.loading_fault = None
    run_until(12)
    assert site.find_leader() is voters[2]


def test_leader_whose_engine_cannot_start_hands_over():
    site, run_until, (trainer, *others) = start_site()
    trainer.core.node.health.lacks_weights = True
    run_until(7)
    assert site.find_leader() in others
    assert trainer.core.node.health.get_recent_fault(trainer.read_clock(7)) == "worker_stalled"


def test_new_leader_hands_over_as_soon_as_its_worker_reports_a_start_failure():
    site, run_until, (trainer, *others) = start_site()
    trainer.core.node.health.lacks_weights = True
    run_until(6)
    others.remove(successor := site.find_leader())
    successor.core.node.health.start_failure_time = successor.read_clock(6)
    run_until(7)
    assert site.find_leader() in others


@pytest.mark.parametrize("is_trainer_stopped", [False, True])
def test_voter_may_fail_while_another_catches_up(is_trainer_stopped):
    site, run_until, (trainer, rebooted, other) = start_site()
    rebooted.stall_end = 0 if is_trainer_stopped else 7
    restart_replica(site, rebooted, rebooted.disk.limit_standing(Standing.ADMITTED))
    while site.time < 6 and not rebooted.core.node.has_caught_up:
        site.run_next_event()
    (trainer if is_trainer_stopped else other).stop_server()
    step = site.checker.highest_step
    run_until(12)
    assert site.checker.highest_step > step + 5


def test_follower_that_was_upgraded_at_another_entry_takes_a_snapshot():
    site = ReplicaSimulator(ReplicaSchedule(0, 3, 0, (), fault_end=9)).driver
    while site.time < 4:
        site.run_next_event()
    equal, different = (each.core for each in site.replicas.values() if not each.core.node.leader)
    different.applier._legacy_index = 7
    while site.time < 5 and not different.applier.has_lost_stores:
        site.run_next_event()
    assert different.node.health.needs_repair and not equal.applier.has_lost_stores
    while site.time < 8:
        site.run_next_event()
    assert (different.applier._legacy_index, different.applier.has_lost_stores) == (0, False)


@pytest.mark.parametrize("is_abandoned", [False, True])
@pytest.mark.parametrize("arrival_time", [5.15, 5.8])  # before and after the next heartbeat
def test_proposal_from_before_a_cut_needs_its_client(monkeypatch, arrival_time, is_abandoned):
    check_delayed_proposal(monkeypatch, arrival_time, is_abandoned)


@pytest.mark.parametrize("is_abandoned", [False, True])
@pytest.mark.parametrize("arrival_time", [5.15, 5.8])
def test_large_proposal_from_before_a_cut_needs_its_client(monkeypatch, arrival_time, is_abandoned):
    monkeypatch.setattr(leader, "MAX_RESENT_BYTES", 1)
    check_delayed_proposal(monkeypatch, arrival_time, is_abandoned)


def check_delayed_proposal(monkeypatch, arrival_time, is_abandoned):
    site, run_until, (trainer, cut, _) = start_site()
    send_message, command = driver.Driver._send_message, b"delayed-1"

    def delay_proposals(self, sender, recipient, message):
        send_time = arrival_time if isinstance(message, Proposal) else self.time
        self.call_at(send_time, partial(send_message, self, sender, recipient, message))

    monkeypatch.setattr(driver.Driver, "_send_message", delay_proposals)
    site.cut_ends |= {(trainer.name, cut.name): 5.1, (cut.name, trainer.name): 5.1}
    cut.core.requests.add_request(
        command.decode(), command, cut.read_clock(14), 5, lambda: is_abandoned and site.time > 5
    )
    site.run_core(cut, cut.core, None)
    run_until(9)
    assert trainer.disk.stores.commands.count(command) == (0 if is_abandoned else 1)


@pytest.mark.parametrize("voter_count", [3, 5])
@pytest.mark.parametrize("write_s", [1.0, 1.7, 3.0])
def test_voters_with_slow_disks_elect_a_trainer(voter_count, write_s):
    site = ReplicaSimulator(ReplicaSchedule(0, voter_count, 0, (), fault_end=99)).driver
    while site.time < 4:
        site.run_next_event()
    site._draw_write_end = lambda _: site.time + write_s
    site.find_leader().stop_server()
    while not ((leader := site.find_leader()) and leader.ready.trainer_lease):
        site.run_next_event()
        site.checker.check_replicas(site.replicas.values(), site.time)
        assert site.time < 5 + 10 * write_s


@pytest.mark.parametrize("stall_end", [6.5, 7.5, 8, 9, 12])
def test_election_follows_the_end_of_a_single_stall(stall_end):
    site, run_until, (trainer, *others) = start_site()
    for each in others:
        each.stall_end = stall_end
    trainer.stop_server()
    run_until(stall_end + 1.5)
    assert site.find_leader() in others


def test_large_post_on_slow_uplinks_causes_no_election(monkeypatch):
    """The `PacedWriter` keeps the other messages from waiting for all of the entry."""
    _, run_until, (trainer, *_) = start_site()
    queue_ends, send_message = Counter(), driver.Driver._send_message

    def send_through_queue(self, sender, recipient, message):
        byte_count = sum(len(entry.command) for entry in getattr(message, "entries", []))
        queue_ends[sender] = max(queue_ends[sender], self.time) + byte_count / 750_000
        max_time = math.inf if is_bulk_message(message) else self.time + MAX_QUEUE_DELAY_S
        send_later = partial(send_message, self, sender, recipient, message)
        self.call_at(min(queue_ends[sender], max_time), send_later)

    monkeypatch.setattr(driver.Driver, "_send_message", send_through_queue)
    command = "x" * 3_600_000  # 900,000 readings
    trainer.core.requests.add_request(command, command.encode(), trainer.read_clock(14), 2)
    epoch = trainer.core.node.log.vote.epoch
    run_until(15)
    assert trainer.core.node.log.vote.epoch == epoch


LD4 = pytest.mark.xfail(strict=True, raises=AssertionError, reason="LD4: an election needs a write")


@pytest.mark.parametrize("pause_end", [0, pytest.param(8, marks=LD4)])
def test_replicas_serve_while_all_disks_stall(pause_end):
    site, run_until, voters = start_site()
    for each in voters:
        each.stall_end = 20
    run_until(5)
    for each in voters:
        each.pause_end = pause_end
    run_until(15)
    leases = [(each.ready.read_lease, each.read_clock(site.time)) for each in voters]
    assert all(lease and now < lease.expiry for lease, now in leases)


def test_replica_with_an_empty_disk_awaits_a_snapshot_and_reports_no_corruption():
    site, _, (_, emptied, _) = start_site()
    restart_replica(site, emptied, Disk())
    faults = set()
    while site.time < 10:
        site.run_next_event()
        faults.add(emptied.core.node.health.get_recent_fault(emptied.read_clock(site.time)))
    assert "awaits_snapshot" in faults and "store_corrupt" not in faults
    assert not emptied.core.applier.has_lost_stores


def test_stalling_workers_cause_no_election_while_all_replicas_load():
    """Each worker stalls for 3 of every 9 s, so none is a better trainer than another."""
    site, run_until, voters = start_site(duration_s=200)
    for voter in voters[::-1]:
        voter.core.node.health.loading_fault = "loading_history"
        run_until(site.time + 0.5)
    epochs = set()
    for index in range(1, 25):
        voters[index % 3].worker_stall_end = site.time + 3
        run_until(site.time + 3)
        epochs.add(max(voter.core.node.log.vote.epoch for voter in voters))
    assert len(epochs) == 1


def commit_edits(site, replica, edits):
    def add_request(core, now):
        site.clients._change_configuration(core, lambda _: edits, bool, now)

    site.run_core(replica, replica.core, add_request)


def start_site_with_slow_links(bytes_per_s):
    """Return what `start_site` does, for a site with 650 KB of documents."""
    site, run_until, replicas = start_site()
    commit_edits(site, replicas[0], {"file/manifest": bytes(650_000)})
    run_until(6)
    site.link_rates = {(a.name, b.name): bytes_per_s for a in replicas for b in replicas}
    return site, run_until, replicas


@pytest.mark.parametrize("size", [200, 200_000])
def test_change_of_a_document_is_sent_once_and_ends_no_lease(size):
    site, run_until, replicas = start_site_with_slow_links(625_000)
    commit_edits(site, replicas[0], {"file/routes": bytes(size)})
    while site.time < 10:
        run_until(site.time + 0.05)
        for replica in replicas:
            assert replica.ready.access_lease.expiry > replica.read_clock(site.time)
    assert all("file/routes" in each.ready.access_lease.configuration.items for each in replicas)
    assert max(site.sent_bytes.values()) < size + 50_000


@pytest.mark.parametrize("size", [200, 200_000])
def test_follower_that_takes_no_entries_gets_a_changed_document(monkeypatch, size):
    site, run_until, (trainer, _, full) = start_site_with_slow_links(625_000)
    accepts_entries = property(lambda self: self is not full.core.node.follower)
    monkeypatch.setattr(Follower, "accepts_entries", accepts_entries)
    run_until(7)
    commit_edits(site, trainer, {"file/routes": bytes(size)})
    run_until(10)
    assert full.ready.access_lease.configuration == trainer.ready.access_lease.configuration
    assert "file/routes" in full.ready.access_lease.configuration.items
    assert site.sent_bytes[trainer.name, full.name] < size + 50_000


@pytest.mark.parametrize("index", [0, 1], ids=["trainer", "follower"])
def test_replica_knows_that_its_clock_is_wrong_until_it_is_right(index):
    _, run_until, replicas = start_site()
    replicas[index].wrong_clock_end = 12

    def list_verdicts():
        return [each.core.node.health.has_wrong_clock() for each in replicas if each.core]

    run_until(8)
    assert list_verdicts() == [index == 0, index == 1, False]
    next(each for each in replicas[::-1] if each is not replicas[index]).stop_server()
    run_until(11.5)  # without a majority of agreeing clocks, the last verdict stays
    assert list_verdicts() == [index == 0, index == 1]
    run_until(14)
    assert list_verdicts() == [False, False]


def test_corrupt_replica_installs_a_snapshot_that_its_log_would_outrun(monkeypatch):
    monkeypatch.setattr(driver, "Retention", lambda *_: Retention(1, 3))
    site, run_until, (_, corrupt, _) = start_site()
    applier, fetch_times = corrupt.core.applier, []
    end_fetch = applier.end_fetch

    def delay_fetch(snapshot, _):
        fetch_times.append(site.time)
        site.call_at(
            site.time + 6,
            partial(site.run_core, corrupt, corrupt.core, lambda _, now: end_fetch(snapshot, now)),
        )

    applier.end_fetch, applier.is_corrupt = delay_fetch, True
    run_until(13)
    assert not applier.is_corrupt and len(fetch_times) == 1
