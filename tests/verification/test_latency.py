import numpy as np
import pytest

from verification.latency import (
    build_histogram,
    load_histogram,
    save_histogram,
    summarize_histogram,
)
from verification.record import REQUEST_DTYPE


def test_merged_histograms_give_the_percentiles_of_all_requests(tmp_path):
    generator = np.random.default_rng(0)
    requests = np.zeros(20_000, REQUEST_DTYPE)
    requests["scheduled_us"] = 1_800_000_000_000_000 + np.arange(20_000) * 500
    requests["site_index"] = generator.integers(3, size=20_000)
    requests["latency_us"] = generator.exponential(1000, 20_000) * (1 + 2 * requests["site_index"])
    requests["status"][7:] = 200
    save_histogram(tmp_path / "first.npz", build_histogram(requests[::2]))
    parts = [load_histogram(tmp_path / "first.npz"), build_histogram(requests[1::2])]

    summary = summarize_histogram(np.concatenate(parts))

    assert (summary["request_count"], summary["error_count"]) == (20_000, 7)
    expected_ms = np.percentile(requests["latency_us"][7:], [50, 99, 100]) / 1000
    actual_ms = [summary["p50_ms"], summary["p99_ms"], summary["max_ms"]]
    assert actual_ms == pytest.approx(expected_ms, rel=0.025)
    assert (summary["worst_site_index"], summary["sites_with_p99_over_10_ms"]) == (2, 2)
