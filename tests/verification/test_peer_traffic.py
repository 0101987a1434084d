import numpy as np

from verification.peer_traffic import get_largest_window


def test_largest_window_is_not_aligned_to_seconds():
    times, sizes = np.array([0.0, 1.6, 2.4, 3.5]), np.array([70, 60, 50, 10])
    assert get_largest_window(times, sizes, 1) == (110, 1.6)
    assert get_largest_window(times, sizes, 10) == (190, 0.0)
