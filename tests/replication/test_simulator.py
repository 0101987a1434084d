"""The simulator passes the protocol, and catches each safeguard's removal."""

import inspect
import textwrap

import pytest

from splitcast.replication import follower, handover, leader, log
from splitcast.replication.access import AccessGrantor
from splitcast.replication.applier import Applier, Retention
from splitcast.replication.core import ReplicaCore
from splitcast.replication.follower import Follower
from splitcast.replication.handover import Succession
from splitcast.replication.leader import Leader
from splitcast.replication.leases import LeaseGrantor, LeaseHolder
from splitcast.replication.log import Log
from splitcast.replication.node import Node
from splitcast.replication.requests import Requests
from splitcast.simulation.replicas import driver
from splitcast.simulation.replicas.schedule import Fault, Schedule, generate_schedule
from splitcast.simulation.replicas.simulator import run_schedule

# name: (class or module, function, source text, replacement, first seed to try).
# After a change of the protocol, run with -rP and enter the printed seeds, to keep this quick.
BROKEN_BUILDS = {
    "no_lease_wait_in_election": (
        Node,
        "_make_promise",
        "now + self._timing.lease_s",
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
    "no_drift_margin": (Leader, "_renew_lease", "* self._timing.drift_factor", "* 1.02", 86),
    "minority_acknowledgment": (Leader, "_get_durable_index", "get_majority_value(", "max(", 11),
    "acknowledgment_before_write": (
        Follower,
        "build_acknowledgment",
        "min(self._matched_index, log.durable_index)",
        "self._matched_index",
        124,
    ),
    "vote_without_admission": (Node, "get_standing", "self.log.vote.standing", "Standing(2)", 186),
    "no_restart_grace": (Node, "get_standing", "now < self._grace_end", "False", 391),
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
    "no_merge_of_configuration": (
        ReplicaCore,
        "_merge_orphan",
        "current.includes_history(orphan)",
        "True",
        9,
    ),
    "no_merge_of_readings": (Applier, "_plan_snapshot", "self._has_diverged(base)", "False", 9),
    "no_merge_of_truncated_entries": (
        Follower,
        "_replaces_acknowledged_entry",
        "return any(",
        "return False and any(",
        419,
    ),
    "no_new_era": (Node, "_count_votes", "is_verified_quorum(log.group, standings)", "True", 179),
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
        outcome = run_schedule(generate_schedule(seed))
        assert outcome.violation is None, seed
        assert outcome.counts["steps"] >= 2


def test_follower_with_a_full_disk_bounds_its_memory_and_recovers(monkeypatch):
    monkeypatch.setattr(follower, "MAX_LOG_BYTES", 4000)
    monkeypatch.setattr(leader, "MAX_BATCH_BYTES", 20)
    monkeypatch.setattr(driver, "Retention", lambda *_: Retention(1, 3))
    byte_counts, put_entry = [], Log.put_entry

    def observe_log(self, index, entry):
        put_entry(self, index, entry)
        byte_counts.append(self.byte_count if self.durable_index < index - 8 else 0)

    monkeypatch.setattr(Log, "put_entry", observe_log)
    fault = Fault("fill_disk", time=4, duration_s=20, targets_leader=True, event_count=None)
    assert run_schedule(Schedule(0, 3, 0, (fault,), fault_end=25)).violation is None
    assert 3000 < max(byte_counts) < 5000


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
            violation = run_schedule(generate_schedule(seed)).violation
        except AssertionError as error:  # one of the protocol's own invariants
            violation = f"assertion {error}"
        if violation and "liveness" not in violation:
            print(f"{name}: seed {seed}: {violation}")
            return
    pytest.fail(f"{MAX_SEED_COUNT} schedules passed")
