import numpy as np

from verification.harness.bandwidth import check_bandwidth, get_window_sums
from verification.record import Fault


def test_window_sums_equal_brute_force():
    generator = np.random.default_rng(0)
    times, sizes = np.sort(generator.uniform(0, 30, 500)), generator.integers(66, 1515, 500)
    expected = [sizes[(times >= end - 1) & (times <= end)].sum() for end in times]
    assert get_window_sums(times, sizes, 1).tolist() == expected


def test_burst_across_a_second_boundary_violates_only_the_short_window():
    packets = {"a": np.array([[101.4, 50_001], [100.6, 50_000]]), "silent": np.zeros((0, 2))}
    faults = [Fault("early", "pause", ["a"], 10, 20), Fault("healed", "partition", ["a"], 50, 100)]
    findings, peaks = check_bandwidth(packets, 50_000, faults)
    assert [finding.violation_count for finding in findings] == [1, 0]
    assert peaks["healed"] == peaks["run"] == {1: 100_001, 10: 100_001}
    assert peaks["early"] == {1: 0, 10: 0}


def test_steady_excess_violates_only_the_long_window():
    packets = {"a": np.column_stack([np.arange(100) / 10, np.full(100, 501)])}
    findings, _ = check_bandwidth(packets, 5000, [])
    assert [finding.violation_count for finding in findings] == [0, 1]
