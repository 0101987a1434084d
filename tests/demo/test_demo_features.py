from itertools import pairwise

import numpy as np
import orjson
import pytest

from splitcast.cluster.feeder import create_synthetic_source
from splitcast.demo.feed import PulledFeed
from splitcast.demo.layout import generate_hub_topology
from splitcast.demo.scenario import create_scenario
from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest
from splitcast.simulation.traffic import TRIP_LINK_COUNT

START = 1_704_088_800


class ManualClock:
    data_start = data_time = START

    def get_data_time(self):
        return self.data_time


def create_demo(site_count):
    parameters = create_parameters(seed=0, synthetic=True)
    manifest = build_manifest(generate_hub_topology(site_count), parameters)
    return manifest, create_scenario(manifest, START)


@pytest.mark.parametrize("site_count", [1, 2, 3, 4, 9, 30, 100])
def test_hub_borders_every_site_and_has_a_connected_route(site_count):
    manifest, scenario = create_demo(site_count)
    hub = manifest.sites[scenario.site_id]
    assert {scenario.site_id, *hub.neighbors} == manifest.sites.keys()
    assert len(hub.detectors) == max(len(site.detectors) for site in manifest.sites.values())
    route_ids = [segment.detector_id for segment in scenario.route]
    links = {(link.from_detector, link.to_detector) for link in manifest.links}
    assert len(route_ids) > 1 and set(pairwise(route_ids)) <= links
    assert {*route_ids, scenario.failure.detector_id} <= set(hub.detectors)
    assert scenario.failure.detector_id not in route_ids


def test_incident_slows_the_end_of_the_route_and_not_the_road_after_it():
    manifest, scenario = create_demo(9)
    event, _ = scenario.list_events(START)
    speeds = {}
    for site_id in (scenario.site_id, scenario.neighbor_id):
        traffic = scenario.create_traffic(manifest, site_id, event.end)
        block = traffic.generate_readings(event.start + 900, event.end)
        means = np.ma.masked_invalid(block.values["speed"]).mean(axis=0).filled(np.nan)
        speeds |= zip(block.detector_ids, means, strict=True)
    route_speeds = [speeds[segment.detector_id] for segment in scenario.route]
    assert max(route_speeds[-TRIP_LINK_COUNT:]) < 30
    assert np.nanmedian(route_speeds[:-TRIP_LINK_COUNT]) > 90
    blocked_id = scenario.link.to_detector
    (next_id,) = (link.to_detector for link in manifest.links if link.from_detector == blocked_id)
    assert speeds[blocked_id] < 30 and speeds[next_id] > 90


def test_dead_detector_counts_nothing_and_has_no_speed():
    manifest, scenario = create_demo(9)
    detector_id, start = scenario.failure
    traffic = scenario.create_traffic(manifest, scenario.site_id, START)
    block = traffic.generate_readings(start - 7200, START + 3600)
    flow, speed = (
        values[:, block.detector_ids.index(detector_id)] for values in block.values.values()
    )
    is_dead = block.timestamps >= start
    assert np.nansum(flow[~is_dead]) > 100
    assert not flow[is_dead].any() and np.isnan(speed[is_dead]).all()


@pytest.mark.parametrize("seed", range(3))
def test_polls_at_any_times_get_every_reading_of_the_feed(seed):
    manifest, scenario = create_demo(2)
    _, outage = scenario.list_events(START)
    end, clock, generator = outage.end + 1200, ManualClock(), np.random.default_rng(seed)
    source = create_synthetic_source(scenario.create_traffic(manifest, "s000", end), 60)
    feed = PulledFeed(scenario.interrupt_source(source), clock, 60)
    received = {}
    for clock.data_time in [*sorted(generator.integers(START, end, 40)), end]:
        # As a source computes {{since}} with an overlap of one interval.
        since = max((timestamp for timestamp, _ in received), default=2 * START) - 60
        for row in orjson.loads(feed.encode_readings(since))["readings"]:
            assert received.setdefault((row["timestamp"], row["detector_id"]), row) == row
    assert received == {(row["timestamp"], row["detector_id"]): row for row in source(START, end)}
