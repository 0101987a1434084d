"""P7, from the kernel's timestamp and the wire size of every captured packet."""

from collections.abc import Mapping

import numpy as np

from verification.checks.findings import Finding
from verification.record import Fault

BUDGET_MULTIPLES = {1: 2, 10: 10}  # by window length in seconds
AFTER_FAULT_S = 15.0


def get_window_sums(times: np.ndarray, sizes: np.ndarray, window_s: float) -> np.ndarray:
    """Return the bytes in the window that ends at each packet. No other window holds more."""
    cumulative = np.concatenate([[0], np.cumsum(sizes)])
    return cumulative[1:] - cumulative[np.searchsorted(times, times - window_s)]


def check_bandwidth(
    packets: Mapping[str, np.ndarray], budget_bytes_per_s: int, faults: list[Fault]
) -> tuple[list[Finding], dict[str, dict[int, int]]]:
    """Return the findings, and the largest windows of the run and of each fault with its heal."""
    spans = {"run": (0.0, np.inf)} | {f.name: (f.start, f.end + AFTER_FAULT_S) for f in faults}
    peaks = {name: dict.fromkeys(BUDGET_MULTIPLES, 0) for name in spans}
    limits = {key: multiple * budget_bytes_per_s for key, multiple in BUDGET_MULTIPLES.items()}
    findings = {
        window_s: Finding("P7", f"a site sends at most {limit:,} wire bytes in any {window_s} s")
        for window_s, limit in limits.items()
    }
    for site_id, rows in packets.items():
        times, sizes = rows[np.argsort(rows[:, 0], kind="stable")].T
        for window_s, limit in limits.items():
            sums = get_window_sums(times, sizes, window_s)
            findings[window_s].add_results(
                site_id,
                np.column_stack([sums, times]),
                sums > limit,
                lambda row: f"{row[0]:.0f} bytes in the window that ends at {row[1]:.3f}",
            )
            for name, span in spans.items():
                peak = sums[slice(*np.searchsorted(times, span))].max(initial=0)
                peaks[name][window_s] = max(peaks[name][window_s], int(peak))
    return list(findings.values()), peaks
