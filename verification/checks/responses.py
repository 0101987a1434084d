"""P3, P4 and P5, from the forecast responses alone."""

from collections.abc import Iterator

import numpy as np

from verification.checks.findings import Finding
from verification.checks.timeline import CLOCK_TOLERANCE_S, SiteTimeline, Timeline
from verification.record import NEIGHBOR_UNUSED, Defect
from verification.region import Region

MAX_STALENESS = 3
SERVING = "serving"  # a `Finding.promise` that fails a run, but is none of P1 to P6
SHAPE_DEFECTS = (
    Defect.MALFORMED
    | Defect.WRONG_SITE
    | Defect.WRONG_DETECTORS
    | Defect.INVALID_VALUE
    | Defect.NO_READINGS
)
DEFECT_CHECKS = (
    ("P3", "response has its tags and finite values for the requested detectors", SHAPE_DEFECTS),
    ("P3", "each neighbor is either tagged or named as missing", Defect.WRONG_NEIGHBORS),
    ("P4", "neighbor tags are within 3 steps of the site's step", Defect.STALE_NEIGHBOR),
    ("P4", "mode agrees with the neighbors used", Defect.WRONG_MODE),
    (SERVING, "the blocks of the requested detectors are loaded", Defect.NOT_LOADED),
)


def get_earlier_maximum(site: SiteTimeline, values: np.ndarray) -> np.ndarray:
    """Per response, return the maximum of values over those received before it was requested."""
    running_maximum = np.concatenate([[-np.inf], np.maximum.accumulate(values)])
    return running_maximum[np.searchsorted(site.received_at, site.sent_at - site.clock_skew_s)]


def find_backward_steps(site: SiteTimeline, region: Region) -> np.ndarray:
    """Order requests exactly within a generator process, and by their times across processes."""
    steps = site.responses["step"]
    is_flagged = site.responses["defects"] & Defect.STEP_BACKWARD != 0
    return is_flagged | (steps < get_earlier_maximum(site, steps))


def find_expired_tags(site: SiteTimeline, region: Region) -> np.ndarray:
    """Compare tags with a lower bound of the region clock, which catches a frozen site step.

    The region clock starts at created_at, runs in real time and jumps only forward. A response
    with step s proves that it had reached s * step_period_s when the response arrived.
    """
    steps = site.responses["step"]
    offsets = np.maximum(
        get_earlier_maximum(site, steps * region.step_period_s - site.received_at),
        -region.created_at,
    )
    clock_steps = (site.sent_at + offsets - CLOCK_TOLERANCE_S) // region.step_period_s
    largest_lags = site.responses["neighbor_lags"].max(axis=1)
    has_further = site.responses["further_neighbor_count"] > 0
    further_lags = np.where(has_further, site.responses["further_neighbor_lag"], NEIGHBOR_UNUSED)
    largest_lags = np.maximum(largest_lags, further_lags)
    return (largest_lags != NEIGHBOR_UNUSED) & (clock_steps - steps + largest_lags > MAX_STALENESS)


def describe_response(row: np.void) -> str:
    lags = [lag for lag in row["neighbor_lags"].tolist() if lag != NEIGHBOR_UNUSED]
    return (
        f"request scheduled at {row['scheduled_us'] / 1e6:.3f}, latency {row['latency_us']} us, "
        f"step {row['step']}, neighbor lags {lags}, {Defect(int(row['defects']))!r}"
    )


def check_responses(timeline: Timeline) -> Iterator[Finding]:
    requests = timeline.requests
    defective = requests[requests["defects"] != 0]
    correct_count = int(((requests["status"] == 200) & (requests["defects"] == 0)).sum())
    for promise, description, defects in DEFECT_CHECKS:
        finding = Finding(promise, description, checked_count=correct_count)
        for site_index in np.unique(defective["site_index"]):
            rows = defective[defective["site_index"] == site_index]
            site_id = timeline.region.sites[site_index].site_id
            finding.add_results(site_id, rows, rows["defects"] & defects != 0, describe_response)
        yield finding
    for promise, description, find_violations in (
        ("P4", "neighbor tags are within 3 steps of real time", find_expired_tags),
        ("P5", "served step never goes backward", find_backward_steps),
    ):
        finding = Finding(promise, description)
        for site_id, site in timeline.sites.items():
            violated = find_violations(site, timeline.region)
            finding.add_results(site_id, site.responses, violated, describe_response)
        yield finding
