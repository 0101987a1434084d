import pytest

from splitcast.system.priority import WORKER_NICE, select_worker_priority


@pytest.mark.parametrize(("detector_count", "nice"), [(0, 19), (200, 19), (2000, 9), (40_000, 0)])
def test_weight_among_many_sites_follows_the_detectors(detector_count, nice):
    assert select_worker_priority(100_000, detector_count) == (nice, True, False)
    assert select_worker_priority(2, detector_count) == (WORKER_NICE, False, False)
    assert select_worker_priority(None, detector_count) == (WORKER_NICE, False, True)
