from splitcast.replication.health import CommitDelays, Health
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


def test_step_behind_a_large_command_gets_time_for_its_size():
    slow, fast = CommitDelays(Timing()), CommitDelays(Timing())
    for index in range(3):
        for delays, backlog_bytes in ((slow, 200_000), (fast, 4_000_000)):
            delays.observe_step(index, backlog_bytes, 10 * index)
            delays.observe_commit(index, 10 * index + 4)
    assert (slow.is_link_slow(30), fast.is_link_slow(30)) == (True, False)


def test_failed_start_of_the_engine_is_a_fault():
    health = Health(Timing())
    health.observe_worker(0)
    health.start_failure_time = 0
    assert health.get_present_fault(1) == "worker_stalled"


def test_loading_hides_no_recent_start_failure():
    """Otherwise two loading replicas would hand over to each other in turn."""
    health = Health(Timing())
    health.loading_fault, health.start_failure_time = "loading_detectors", 0.0
    health.observe_worker(30.0)
    assert health.get_present_fault(30.0) == "loading_detectors"
    assert health.get_recent_fault(30.0) == "worker_stalled"
