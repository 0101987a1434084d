import numpy as np
import pytest

from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest, extract_site_manifests
from splitcast.simulation.topology import generate_topology
from splitcast.simulation.traffic import SiteTraffic, generate_site_readings

MONDAY = 1704672000  # 2024-01-08T00:00:00Z
DAY_S = 86_400
TOPOLOGY = generate_topology(4, seed=0, detectors_per_site=24)
MANIFEST = build_manifest(TOPOLOGY, create_parameters(seed=0))


def generate_flow(manifest=MANIFEST, site_id="s000", start_s=0, end_s=DAY_S):
    block = generate_site_readings(manifest, site_id, MONDAY + start_s, MONDAY + end_s)
    return block.values["flow"]


@pytest.fixture(scope="module")
def flows():
    """28 days of counts by detector, each site generated from its own manifest excerpt."""
    return {
        detector_id: column
        for site_id, excerpt in extract_site_manifests(MANIFEST).items()
        for detector_id, column in zip(
            excerpt.sites[site_id].detectors,
            generate_flow(excerpt, site_id, end_s=28 * DAY_S).T,
            strict=True,
        )
    }


def test_any_time_range_and_manifest_excerpt_give_the_same_readings():
    expected = generate_flow(end_s=2 * DAY_S)
    excerpt = extract_site_manifests(MANIFEST)["s000"]
    for first, last in [(0, 1), (437, 438), (59, 121), (1430, 1450), (5, 5), (0, 2880)]:
        actual = generate_flow(excerpt, start_s=60 * first, end_s=60 * last)
        np.testing.assert_array_equal(actual, expected[first:last])


def test_seed_changes_the_readings():
    other_flow = generate_flow(build_manifest(TOPOLOGY, create_parameters(seed=1)))
    assert np.mean(other_flow == generate_flow()) < 0.2


def test_counts_scale_with_the_interval():
    flow = generate_flow(build_manifest(TOPOLOGY, create_parameters(seed=0, interval_s=300)))
    assert flow.shape == (288, 24)
    assert np.nanmean(flow) == pytest.approx(5 * np.nanmean(generate_flow()), rel=0.02)


def test_counts_are_integers_with_missing_and_stuck_readings(flows):
    counts = np.array(list(flows.values()))
    known = counts[np.isfinite(counts)]
    assert known.min() == 0 and (known % 1 == 0).all()
    assert 0.01 < np.isnan(counts).mean() < 0.02
    hours = np.ma.masked_invalid(counts.reshape(-1, 60))
    assert 0.001 < hours.mask.all(axis=1).mean() < 0.005
    assert 0.001 < (hours.std(axis=1) == 0).mean() < 0.005


def test_demand_has_daily_and_weekly_cycles(flows):
    counts = np.array(list(flows.values())).reshape(-1, 7, 24, 60)
    hourly_means = np.nanmean(counts, axis=(0, 3))  # [weekday, hour]
    assert (hourly_means[:, 17] > 5 * hourly_means[:, 2]).all()
    assert hourly_means[:5, 7].min() > 1.5 * hourly_means[5:, 7].max()


def compute_relative_flow(flow):
    """Return daytime half-hour flows on workdays, relative to their median over the days."""
    half_hours = np.ma.masked_invalid(flow).reshape(4, 7, 48, 30)[:, :5, 14:40].mean(axis=3)
    return (half_hours / np.ma.median(half_hours, axis=(0, 1))).filled(1).ravel()


def test_incidents_cross_site_boundaries(flows):
    boundary_pairs = [
        [compute_relative_flow(flows[key]) for key in (link.from_detector, link.to_detector)]
        for link in TOPOLOGY.links
        if link.from_detector[:4] != link.to_detector[:4]
    ]
    upstream, downstream = np.hstack(boundary_pairs)
    is_blocked = downstream < 0.55
    assert 10 <= is_blocked.sum() < 0.02 * len(is_blocked)
    assert np.median(upstream[is_blocked]) < 0.6


def test_some_readings_arrive_up_to_8_minutes_late():
    timestamps = MONDAY + 60 * np.arange(1440)
    delays = SiteTraffic(MANIFEST, "s000").get_arrival_times(timestamps) - timestamps[:, None] - 60
    assert delays.min() == 0 and 450 < delays.max() <= 480
    assert np.mean(delays > 0) == pytest.approx(0.05, abs=0.01)


def test_any_time_range_gives_the_same_speeds():
    traffic, timestamps = SiteTraffic(MANIFEST, "s000"), MONDAY + np.arange(0, 7 * DAY_S, 60)
    expected = traffic.generate_speeds(timestamps)
    slow_row = np.argmin(expected.min(axis=1))
    assert expected[slow_row].min() < 60 < np.percentile(expected, 1)
    for rows in (slice(slow_row, slow_row + 1), slice(1430, 1450), slice(5, 5)):
        np.testing.assert_array_equal(traffic.generate_speeds(timestamps[rows]), expected[rows])
