import csv
import dataclasses
import json
import re
from urllib.parse import quote, urlencode

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.manifest import Manifest
from splitcast.schema.forecast_query import DEFAULT_VARIANT, parse_forecast_query
from splitcast.schema.region_parameters import RegionParameters
from splitcast.server.forecast_encoding import ForecastEncoder
from tests.support.api import DETECTOR_IDS, ForecastPublisher, build_forecast
from tests.support.forecasts import build_block_forecast, change_forecast

MANIFEST = Manifest(
    parameters=RegionParameters(region_id="test", seed=0, created_at=0, speed_unit="km/h"),
    sites={},
    links=(),
    coordinates={"a": (47.05, 8.3)},
)


class Encoder:
    def __init__(self, manifest=MANIFEST):
        self.publisher, self.encoder = ForecastPublisher(), ForecastEncoder(manifest)

    def encode_response(self, forecast, detectors, variant):
        self.encoder.set_forecast(self.publisher.publish_forecast(forecast))
        response = self.encoder.encode_response(self.encoder.select_detectors(detectors), variant)
        return (
            response if isinstance(response, bytes) else response.head + b"".join(response.chunks)
        )


def get_entity_tag(response):
    return re.search(rb"ETag: (.*)", response)[1]


def encode_document(query, forecast=None, encoder=None):
    response = (encoder or Encoder()).encode_response(
        forecast or build_forecast(), *parse_forecast_query(query.encode())
    )
    head, body = response.split(b"\r\n\r\n")
    assert b"Content-Length: %d\r\n" % len(body) in head + b"\r\n"
    return json.loads(body, object_pairs_hook=build_unique_dict)


def build_unique_dict(pairs):
    assert len(dict(pairs)) == len(pairs)
    return dict(pairs)


def test_entity_tag_changes_when_a_detector_moves():
    query = parse_forecast_query(b"format=geojson")
    tags = {
        get_entity_tag(Encoder(manifest).encode_response(build_forecast(), *query))
        for manifest in (MANIFEST, replace(MANIFEST, coordinates={"a": (48.0, 8.3)}))
    }
    assert len(tags) == 2


@pytest.mark.parametrize(
    ("fields", "expected"), [({}, "km/h"), ({"target": "speed", "unit": "mph"}, "mph")]
)
def test_speed_has_a_unit(fields, expected):
    encoder = Encoder(replace(MANIFEST, parameters=replace(MANIFEST.parameters, **fields)))
    assert encode_document("include=speed", encoder=encoder)["speed_unit"] == expected


def test_whole_site_document():
    assert encode_document("") == {
        "site_id": "s1",
        "step": 100,
        "mode": "partial",
        "neighbor_steps": {"s2": 99},
        "missing_neighbors": ["s3"],
        "origin": "2024-01-08T07:31:00Z",
        "latest_reading": "2024-01-08T07:30:00Z",
        "unit": "vehicles/interval",
        "interval_s": 60,
        "horizons_min": [15, 30, 60],
        "detector_flags": {"stuck": ["b"]},
        "forecasts": {"a": [21.4, 23, 19.8], "b": [7.12, 7.9, 0], DETECTOR_IDS[2]: [1, 2, 3]},
    }


def test_site_without_readings_has_null_latest_reading():
    assert encode_document("", build_forecast(latest_reading=None))["latest_reading"] is None


@pytest.mark.parametrize(
    "query", ["detectors=b,a", "detectors=b%2Ca", "detectors=b&detectors=a", "detectors=%62,a,b&"]
)
def test_equivalent_detector_lists(query):
    assert list(encode_document(query)["forecasts"]) == ["b", "a"]


def test_form_encoded_detector_id():
    document = encode_document(urlencode({"detectors": DETECTOR_IDS[2], "horizons": "60,15"}))
    assert document["forecasts"] == {DETECTOR_IDS[2]: [3, 1]}
    assert document["horizons_min"] == [60, 15]


@pytest.mark.parametrize(
    ("query", "message"),
    [
        ("detectors=a,x", "unknown detector 'x'"),
        ("detectors=", "unknown detector ''"),
        ("detectors=%ff", "unknown detector"),
        ("horizons=45", "unknown horizon '45'"),
        ("horizons=", "unknown horizon ''"),
        ("include=all", "unknown include 'all'; expected typical, interval, speed"),
        ("format=xml", "unknown format 'xml'"),
        ("format=csv&format=json", "format takes one value"),
        ("detector=a", "unknown query parameter 'detector'"),
    ],
)
def test_invalid_query_names_the_cause(query, message):
    with pytest.raises(InputError, match=message):
        encode_document(query)


def test_random_queries_match_the_current_forecast():
    generator = np.random.default_rng(0)
    encoder = Encoder()
    for step in range(50):
        detector_ids = tuple(generator.permutation(DETECTOR_IDS).tolist())
        values = np.asfortranarray(generator.uniform(0, 900, (3, 3)).astype(np.float32))
        flags = {"stale": [detector_ids[0]]} if step % 2 else {}
        forecast = build_forecast(
            step=step, detector_ids=detector_ids, values=values, detector_flags=flags
        )
        assert encode_document("", forecast, encoder)["step"] == step
        for _ in range(5):
            rows = generator.permutation(3)[: generator.integers(1, 4)]
            columns = generator.permutation(3)[: generator.integers(1, 4)]
            detectors = ",".join(quote(detector_ids[row]) for row in rows)
            horizons = ",".join(("15", "30", "60")[column] for column in columns)
            query = f"detectors={detectors}&horizons={horizons}"
            document = encode_document(query, forecast, encoder)
            assert document["step"] == step
            assert document["detector_flags"] == (flags if 0 in rows else {})
            assert document["forecasts"] == {
                detector_ids[row]: pytest.approx(values[row, columns], abs=0.0051) for row in rows
            }


@pytest.mark.parametrize(
    "changes",
    [
        {"step": 101, "mode": "local_only", "neighbor_steps": {}, "missing_neighbors": ("s2",)},
        {"origin": 1704699120},
        {"latest_reading": None},
        {"detector_flags": {"stale": ["a"]}},
        {"values": np.zeros((3, 3), np.float32)},
    ],
)
@pytest.mark.parametrize("query", ["", "detectors=a,b", "horizons=30"])
def test_no_cached_fragment_outlives_its_field(changes, query):
    encoder, forecast = Encoder(), build_forecast(**changes)
    previous_document = encode_document(query, build_forecast(), encoder)
    document = encode_document(query, forecast, encoder)
    assert previous_document != document == encode_document(query, forecast)


def build_complete_forecast(**changes):
    values = build_forecast().values
    typical = values.copy()
    typical[1] = np.nan
    return build_forecast(typical=typical, lower=values - 1, upper=values + 1, **changes)


def test_included_fields_are_shaped_like_the_forecasts():
    forecast = build_complete_forecast()
    query = "detectors=b,a&horizons=60,15"
    plain = encode_document(query, forecast)
    assert plain.keys() == encode_document("").keys()
    assert encode_document(f"{query}&include=typical,interval,speed", forecast) == plain | {
        "speed_unit": "km/h",
        "typical": {"b": [None, None], "a": [19.8, 21.4]},
        "lower": {"b": [-1, 6.12], "a": [18.8, 20.4]},
        "upper": {"b": [1, 8.12], "a": [20.8, 22.4]},
        "speed": {"b": [None, None], "a": [None, None]},
    }


def test_congestion_is_served_in_every_format_and_is_null_without_speeds():
    query = "include=congestion&horizons=15&detectors=a"
    encoder = Encoder()
    assert encode_document(query, build_forecast(), encoder)["congestion"] == {"a": [None]}
    forecast = build_forecast(congestion=np.full((3, 3), 0.12345, np.float32))
    assert encode_document(query, forecast, encoder)["congestion"] == {"a": [0.123]}
    (feature,) = encode_document(f"{query}&format=geojson", forecast)["features"]
    assert feature["properties"]["congestion_15"] == 0.123
    response = encoder.encode_response(
        forecast, *parse_forecast_query(f"{query}&format=csv".encode())
    )
    (row,) = csv.DictReader(response.decode().split("\r\n\r\n")[1].splitlines())
    assert row["congestion_15"] == "0.123"


def test_included_field_follows_its_own_changes():
    encoder = Encoder()
    for speed in (50, 60):
        forecast = build_forecast(speed=np.full((3, 3), speed, np.float32))
        assert encode_document("include=speed", forecast, encoder)["speed"]["a"] == [speed] * 3


def test_csv_rows_have_values_and_tags_and_ids_stay_text():
    ids = ("=cmd()", "b", 'null, "x"\n')
    query = parse_forecast_query(b"format=csv&include=typical&horizons=15")
    forecast = build_complete_forecast(detector_ids=ids)
    response = Encoder().encode_response(forecast, *query)
    rows = list(csv.DictReader(response.decode().split("\r\n\r\n")[1].splitlines(keepends=True)))
    assert [row["detector_id"] for row in rows] == ["'=cmd()", *ids[1:]]
    assert rows[1] == {
        "detector_id": "b",
        "flags": "stuck",
        "forecast_15": "7.12",
        "typical_15": "",
        "origin": "2024-01-08T07:31:00Z",
        "unit": "vehicles/interval",
        "site_id": "s1",
        "step": "100",
        "mode": "partial",
        "neighbor_steps": "s2=99",
        "missing_neighbors": "s3",
    }


def test_geojson_has_longitude_first_and_the_tags():
    document = encode_document("format=geojson&detectors=a,b&horizons=15")
    assert (document["type"], document["neighbor_steps"]) == ("FeatureCollection", {"s2": 99})
    located, unlocated = document["features"]
    assert located["geometry"] == {"type": "Point", "coordinates": [8.3, 47.05]}
    assert unlocated["geometry"] is None
    assert unlocated["properties"] == {"detector_id": "b", "flags": ["stuck"], "forecast_15": 7.12}


@pytest.mark.parametrize("seed", range(3))
def test_responses_after_partial_changes_equal_those_of_a_new_encoder(seed):
    generator, encoder = np.random.default_rng(seed), Encoder()
    forecast = build_block_forecast(generator, 1500)
    for _ in range(40):
        forecast = change_forecast(generator, forecast)
        detectors = ",".join(generator.choice(forecast.detector_ids, 4))
        options = generator.choice(["", "include=typical,speed", "format=csv", "format=geojson"])
        query = f"detectors={detectors}&{options}" if generator.random() < 0.6 else options
        query = parse_forecast_query(query.encode())
        response = encoder.encode_response(forecast, *query)
        assert response == Encoder().encode_response(forecast, *query)
        head, body = response.split(b"\r\n\r\n")
        assert b"Content-Length: %d\r\n" % len(body) in head
    document = encode_document("", forecast, encoder)
    assert tuple(document["forecasts"]) == forecast.detector_ids
    np.testing.assert_allclose(list(document["forecasts"].values()), forecast.values, atol=0.0051)
    assert document["detector_flags"] == forecast.detector_flags


def test_subset_renders_only_its_blocks_and_a_change_discards_only_its_own():
    generator, encoder = np.random.default_rng(0), Encoder()
    forecast = build_block_forecast(generator, 1500)
    rows = forecast.block_rows
    encode_document(f"detectors={forecast.detector_ids[rows[3][0]]}", forecast, encoder)
    layout = encoder.encoder.get_layout(DEFAULT_VARIANT)
    assert layout.stale_blocks == set(range(len(rows))) - {3}
    encode_document("", forecast, encoder)
    values = forecast.values.copy()
    values[rows[5][7]] += 1
    forecast = dataclasses.replace(forecast, values=values)
    encode_document(f"detectors={forecast.detector_ids[rows[3][0]]}", forecast, encoder)
    assert layout.stale_blocks == {5}


def test_scattered_change_renders_only_its_detectors(monkeypatch):
    generator, encoder = np.random.default_rng(0), Encoder()
    forecast = build_block_forecast(generator, 1500)
    encode_document("", forecast, encoder)
    layout, rendered_rows = encoder.encoder.get_layout(DEFAULT_VARIANT), []
    encode_entries = layout._encode_entries

    def observe_rows(index, positions, fields):
        rendered_rows.extend(np.concatenate(forecast.block_rows)[positions])
        encode_entries(index, positions, fields)

    monkeypatch.setattr(layout, "_encode_entries", observe_rows)
    values, changed_rows = forecast.values.copy(), [int(rows[1]) for rows in forecast.block_rows]
    values[changed_rows, 2] += 1
    forecast = dataclasses.replace(forecast, values=values)
    assert encode_document("", forecast, encoder) == encode_document("", forecast)
    assert sorted(rendered_rows) == sorted(changed_rows)


@pytest.mark.parametrize("format_name", ["json", "csv", "geojson", "datex2"])
def test_temporary_layout_gives_the_response_of_a_cached_one(format_name):
    generator, encoder = np.random.default_rng(0), Encoder()
    forecast = build_block_forecast(generator, 300, block_size=20)
    for _ in range(40):
        forecast = change_forecast(generator, forecast)
        ids = ",".join(generator.choice(forecast.detector_ids, generator.choice([1, 30, 900])))
        options = generator.choice(["", "include=typical,speed", "horizons=60,15"])
        query = generator.choice([f"detectors={ids}&", ""]) + f"format={format_name}&{options}"
        detectors, variant = parse_forecast_query(query.encode())
        expected = encoder.encode_response(forecast, detectors, variant)
        selection = encoder.encoder.select_detectors(detectors)
        encoder.encoder._site_responses.clear()
        response = encoder.encoder.encode_response(selection, variant, is_temporary=True)
        if not isinstance(response, bytes):
            response = response.head + b"".join(response.chunks)
        assert response == expected
