"""Forecasts that the available readings leave open, and that are known to be wrong."""

import numpy as np
import pytest

from splitcast.history.history import History
from tests.history.support import HOUR_S
from tests.history.test_disruptions import Region


def restart_history(site, duration_s, **change):
    """Leave site with only the last duration_s of readings."""
    site.history = History(site.history.parameters, site.ids)
    site.now -= duration_s
    site.feed(duration_s, **change)


def test_interval_of_a_new_site_covers_an_outage():
    region, coverages = Region(), []
    restart_history(region.site, 3 * HOUR_S)
    for _ in range(12):
        region.site.now += 1800
        served, labels = region.predict(uses_neighbor=False), region.site.generate_labels("flow")
        coverages.append((served.lower[:, 0] <= labels) & (labels <= served.upper[:, 0]))
    assert np.mean(coverages) >= 0.75


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="FC22: neighbors in a wrong unit look like a storm"
)
def test_site_in_an_outage_ignores_neighbors_in_a_wrong_unit():
    region = Region()
    region.neighbor.feed(2 * HOUR_S, unit=0.5)
    region.site.now += 2 * HOUR_S
    expected = region.site.generate_labels("flow").mean()
    assert region.predict().values[:, 0].mean() == pytest.approx(expected, rel=0.1)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="FC26: a slot does not show that its queue will spread",
)
def test_site_in_an_outage_follows_a_queue_across_its_boundary():
    region = Region()
    region.neighbor.feed(HOUR_S)
    region.neighbor.feed(900, columns=slice(1), speed=0.05, flow=0.4)
    region.site.now = region.neighbor.now
    assert region.predict().congestion[-1, 0] > 0.5


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="FC28: a new site takes its first jam for free flow"
)
def test_new_site_in_a_jam_forecasts_congestion():
    region = Region()
    restart_history(region.site, HOUR_S, speed=0.3)
    assert region.predict().congestion[:, 0].mean() > 0.5
