"""What a replica without a trainer reports while it hears a majority."""

from types import SimpleNamespace

import pytest

from splitcast.replica import problems
from splitcast.replication.messages import Standing
from splitcast.simulation.replicas.schedule import ReplicaSchedule
from splitcast.simulation.replicas.simulator import ReplicaSimulator


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_only_an_unverified_disk_is_blamed_on_a_reboot(monkeypatch, has_rebooted):
    site = ReplicaSimulator(ReplicaSchedule(0, 3, 0, (), fault_end=60)).driver
    while site.time < 4:
        site.run_next_event()
    trainer = site.find_leader()
    observer, other = (each for each in site.replicas.values() if each is not trainer)
    trainer.stop_server()
    if has_rebooted:
        other.stop_server()
        other.disk = other.disk.limit_standing(Standing.ADMITTED)
        site.start_replica(other)
    other.stall_end = 60  # so that no election ends
    while site.time < 7:
        site.run_next_event()
    monkeypatch.setattr(problems, "read_monotonic", lambda: observer.read_clock(site.time))
    service = SimpleNamespace(node=observer.core.node, links=SimpleNamespace(version_error=None))
    message = problems._describe_missing_quorum(service).message
    assert ("reboot" in message) == has_rebooted, message
    assert problems.NO_MAJORITY_MESSAGE not in message
