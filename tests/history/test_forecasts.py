"""What the pretrained model serves after screening."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.region.manifest import Manifest, SiteEntry
from tests.history.support import DAY_S, HOUR_S, Road


def predict_road(road):
    sites = {"a": SiteEntry(detectors=tuple(road.ids), neighbors=())}
    manifest = Manifest(parameters=road.history.parameters, sites=sites, links=tuple(road.links))
    forecaster = SiteModel(manifest, "a", ModelConfig()).create_forecaster()
    encoding = forecaster.encode_live(road.history, road.now)
    return forecaster.predict(encoding, encoding.embeddings, np.zeros(0, np.bool_)).values


@pytest.mark.parametrize(
    ("duration_s", "fault"),
    [
        (HOUR_S, {"factor": 60}),
        (60, {"columns": [4], "value": 255}),
        (1500, {"columns": [4], "value": 4095}),
        (5400, {"value": 255}),
        (DAY_S, {"columns": [4], "value": 0}),
    ],
)
def test_fault_changes_forecasts_no_more_than_an_outage(duration_s, fault):
    dirty, missing = Road(), Road()
    dirty.feed(duration_s, **fault)
    missing.feed(duration_s, **fault | {"value": np.nan})
    for road in (dirty, missing):
        road.feed(60)
    assert_array_equal(predict_road(dirty), predict_road(missing))
    for road in (dirty, missing):
        road.feed(7 * DAY_S - duration_s - 960)
    assert_array_equal(predict_road(dirty), predict_road(missing))


def test_closure_and_reopening_are_followed_within_minutes():
    road, never_closed = Road(mean=43), Road(mean=43)
    for item, value in ((road, 0), (never_closed, None)):
        item.feed(300, columns=slice(2, 8), value=value)
    assert_array_equal(predict_road(road)[2:8], 0)
    for item, value in ((road, 0), (never_closed, None)):
        item.feed(2 * HOUR_S, columns=slice(2, 8), value=value)
        item.feed(300)
    assert_allclose(predict_road(road), predict_road(never_closed), rtol=0.15)
