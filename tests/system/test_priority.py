import pytest

from splitcast.system.priority import WORKER_NICE, select_worker_priority


@pytest.mark.parametrize(
    ("detector_count", "nice", "is_batch"),
    [(0, 19, True), (200, 19, True), (1000, 12, True), (2000, 9, False), (40_000, 0, False)],
)
def test_weight_among_many_sites_follows_the_detectors(detector_count, nice, is_batch):
    assert select_worker_priority(100_000, detector_count) == (nice, is_batch, None)
    assert select_worker_priority(2, detector_count) == (WORKER_NICE, False, None)


@pytest.mark.parametrize(("detector_count", "nice"), [(0, 10), (200, 10), (500, 6), (20_000, 3)])
def test_weight_of_an_own_session_follows_the_detectors(detector_count, nice):
    assert select_worker_priority(None, detector_count) == (WORKER_NICE, False, nice)
