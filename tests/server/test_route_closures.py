"""Routes over closures and standstills, with the forecasts that the model makes of them."""

from dataclasses import replace

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.routes import Segment, read_routes
from tests.history.support import HOUR_S
from tests.history.test_disruptions import Region
from tests.support.api import build_forecast, encode_request


def add_standstill(site, duration_s):
    block = site.generate_readings(duration_s, slice(2, 5), flow=0, speed=np.nan)
    block.values["occupancy"][:, 2:5] = 1
    site.history.add_readings(block)
    site.now += duration_s


def remove_readings(site):
    """Give the site a history of one hour, in which its fourth detector has sent nothing."""
    block = site.generate_readings(HOUR_S)
    site.history = History(site.history.parameters, site.ids)
    values = {name: np.delete(each, 3, axis=1) for name, each in block.values.items()}
    site.history.add_readings(ReadingBlock(block.timestamps, site.ids[:3] + site.ids[4:], values))
    site.now += HOUR_S


def get_route(api, region):
    """Return the route over the site's first 7 detectors, which takes 252 s in free flow."""
    site, served = region.site, region.predict(uses_neighbor=False)
    names = "values", "lower", "upper", "speed", "congestion", "closed", "detector_flags"
    api.backend.forecast = build_forecast(
        detector_ids=site.ids,
        typical=served.values,
        target=site.history.parameters.target,
        interval_s=site.interval_s,
        **{name: getattr(served, name) for name in names},
    )
    routes = {"ring": tuple(Segment(detector_id, 1000) for detector_id in site.ids[:7])}
    api.backend.configuration = replace(api.backend.configuration, documents={read_routes: routes})
    return api.send_request(encode_request("/v1/routes/ring")).parse_json()


@pytest.mark.parametrize("target", ["flow", "occupancy"])
def test_route_through_a_standstill_is_closed(api, target):
    region = Region(target)
    add_standstill(region.site, 900)
    assert get_route(api, region)["closed"][0]


@pytest.mark.parametrize("has_event", [False, True])
def test_standstill_in_an_event_has_no_free_flow_time(api, has_event):
    site = (region := Region(interval_s=60, mean=10)).site
    if has_event:
        site.declare("event", slice(7), site.now, site.now + 2 * HOUR_S)
    add_standstill(site, 360)
    seconds = get_route(api, region)["travel_time_s"][0]
    assert seconds is None or seconds > 330


@pytest.mark.parametrize("delay_s", [0, 120])
def test_route_is_closed_by_a_closure_of_most_of_an_interval(api, delay_s):
    site = (region := Region(interval_s=HOUR_S)).site
    site.declare("closure", slice(3, 4), site.now + delay_s, site.now + 2 * HOUR_S)
    assert get_route(api, region)["closed"][0]


def test_route_without_readings_is_open_after_its_closure(api):
    remove_readings(site := (region := Region()).site)
    site.declare("closure", slice(3, 4), site.now - 600, site.now + 300)
    assert get_route(api, region)["closed"] == [False] * 3


@pytest.mark.parametrize("delay_s", [0, 300])
def test_route_without_readings_is_closed_by_a_closure_of_most_of_an_interval(api, delay_s):
    remove_readings(site := (region := Region(interval_s=HOUR_S)).site)
    site.declare("closure", slice(3, 4), site.now + delay_s, site.now + 2 * HOUR_S)
    assert get_route(api, region)["closed"][0]
