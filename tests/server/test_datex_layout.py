"""format=datex2. SPLITCAST_DATEX_SCHEMA may name the published DATEXII_3_D2Payload.xsd."""

import os
import weakref

import numpy as np
import pytest
from lxml import etree

from splitcast.errors import InputError
from splitcast.schema.forecast_query import Variant
from splitcast.server.forecast_encoding import ForecastEncoder
from tests.support.api import DETECTOR_IDS, build_forecast, encode_request
from tests.support.dashboard import prepare_site, set_parameters
from tests.support.readings import parse_body


def request_document(api, query=""):
    response = api.send_request(encode_request(f"/v1/forecast?format=datex2{query}"))
    assert response.headers["Content-Type"] == "application/xml"
    document = etree.fromstring(response.body)
    if path := os.environ.get("SPLITCAST_DATEX_SCHEMA"):
        etree.XMLSchema(file=path).assertValid(document)
    return document


def list_texts(document, name):
    return [element.text for element in document.iter(f"{{*}}{name}")]


def test_values_have_the_units_and_periods_of_the_standard(api):
    prepare_site(api)
    set_parameters(api.backend, speed_unit="mph")
    api.reload_server()
    speed = np.float32([[50, 50, 50], [50, 50, np.nan], [50, 50, 50]])
    api.backend.forecast = build_forecast(speed=speed)
    document = request_document(api, "&detectors=a,b&horizons=15,60&include=speed")
    assert list_texts(document, "vehicleFlowRate") == ["1284", "1188", "427", "0"]
    assert list_texts(document, "speed") == ["80.47"] * 3
    assert list_texts(document, "forecast") == ["true"] * 8
    assert list_texts(document, "startOfPeriod")[:2] == [
        "2024-01-08T07:41:00Z",
        "2024-01-08T08:26:00Z",
    ]
    assert list_texts(document, "endOfPeriod")[0] == "2024-01-08T07:46:00Z"
    (tags,) = document.iter("{*}tags")
    assert [dict(element.attrib) for element in tags.iter()] == [
        {"step": "100", "mode": "partial"},
        {"id": "s2", "step": "99"},
        {"id": "s3"},
    ]


def test_each_value_has_the_flags_of_its_detector(api):
    assert list_texts(request_document(api), "flags") == ["stuck"] * 3
    api.backend.forecast = build_forecast(detector_flags={"undecided": ["a"], "stuck": ["a"]})
    quantities = request_document(api, "&detectors=a,b&horizons=15").iter("{*}physicalQuantity")
    assert [list_texts(element, "flags") for element in quantities] == [["stuck undecided"], []]


def test_new_origin_moves_the_periods_of_unchanged_values(api):
    first = request_document(api)
    api.backend.forecast = build_forecast(origin=api.backend.forecast.origin + 60)
    assert list_texts(request_document(api), "endOfPeriod")[0] == "2024-01-08T07:47:00Z"
    references = first.iter("{*}predefinedLocationReference")
    assert [element.get("id") for element in references][::3] == list(DETECTOR_IDS)


def test_cache_holds_a_limited_number_of_variants(api, monkeypatch):
    name = "splitcast.server.forecast_encoding.MAX_CACHED_DATEX_ENTRIES"
    monkeypatch.setattr(name, 2 * len(DETECTOR_IDS))
    encoder = ForecastEncoder(api.backend.configuration.manifest)
    encoder.set_forecast(api.backend.get_forecast())
    variants = [Variant((horizon,), (), "datex2") for horizon in (15, 30, 60)]
    layouts = [weakref.ref(encoder.get_layout(variant)) for variant in variants]
    assert sum(layout() is not None for layout in layouts) == 2


def test_occupancy_is_a_percentage(api):
    set_parameters(api.backend, target="occupancy", unit="fraction")
    api.reload_server()
    api.backend.forecast = build_forecast(target="occupancy", values=np.full((3, 3), 0.125, "f4"))
    assert list_texts(request_document(api), "percentage") == ["12.50"] * 9


def test_forecast_is_refused_as_readings(api):
    with pytest.raises(InputError, match="no DATEX II <siteMeasurements>"):
        parse_body(etree.tostring(request_document(api)), "application/xml")
