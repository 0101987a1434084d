from splitcast.replication.health import Health
from splitcast.replication.timing import Timing


def test_starved_worker_gets_longer_than_a_hung_one():
    hung, starved = Health(Timing()), Health(Timing())
    for health in (hung, starved):
        health.observe_worker(0)
    assert [hung.get_present_fault(now) for now in (2, 3)] == [None, "worker_stalled"]
    for now in range(1, 35):
        starved.observe_starvation(now)
        assert starved.get_present_fault(now) == (None if now < 30 else "worker_stalled")


def test_replica_is_a_poor_successor_for_a_while_after_a_stall():
    health = Health(Timing())
    for now in (0, *range(4, 20)):
        health.observe_worker(now)
        assert health.get_present_fault(now) is None
        assert health.get_recent_fault(now) == ("worker_stalled" if 4 <= now < 14 else None)
