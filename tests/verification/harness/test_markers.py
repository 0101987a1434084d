import numpy as np
import pytest

from verification.harness.markers import MARKER_FLOWS, TEXT_PATTERN, find_marker_encoding

NOISE = np.random.default_rng(0).bytes(100_000)


@pytest.mark.parametrize("dtype", ["u1", "<i2", "<i4", "<f2", "<f4", ">f4", "<f8"])
def test_run_of_readings_is_found_at_any_offset(dtype):
    readings = np.tile(np.float32(MARKER_FLOWS), 5)[1:].astype(dtype).tobytes()
    assert find_marker_encoding(NOISE[:33] + readings + NOISE[:7]) == dtype


@pytest.mark.parametrize("flows", [MARKER_FLOWS, MARKER_FLOWS[::-1]])
def test_two_readings_are_found_in_either_order(flows):
    assert find_marker_encoding(np.array(flows, "<f4").tobytes() + NOISE[:26]) == "<f4"


def test_random_bytes_contain_no_marker():
    assert find_marker_encoding(NOISE) is None


def test_text_pattern_matches_readings_but_not_longer_numbers():
    assert TEXT_PATTERN.search(f"flow={float(np.float32(MARKER_FLOWS[1]))}".encode())
    assert not TEXT_PATTERN.search(b"process_start_time_seconds 1799376473.18463")
