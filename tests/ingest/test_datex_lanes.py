"""Which values of a DATEX II record are read, how they are combined, and at what time."""

import random

import pytest

from tests.support.datex import (
    SHORT_VEHICLES,
    TIME,
    TOTAL,
    Value,
    format_element,
    format_time,
    parse_datex,
)
from tests.support.readings import get_causes, get_cells

FORECAST = "<forecast>true</forecast>"
PERCENTILE = (
    "<speedPercentile><vehiclePercentage><c:percentage>85</c:percentage></vehiclePercentage>"
    "<speedPercentile><c:speed>131</c:speed></speedPercentile></speedPercentile>"
)
EXPECTED_FLOW = format_element("normallyExpectedFlow", format_element("c:vehicleFlowRate", 2400))
OTHER_SPEEDS = {
    tag: format_element(tag, format_element("c:speed", 77))
    for tag in ("normallyExpectedSpeed", "minimumSpeed", "maximumSpeed")
}
both_versions = pytest.mark.parametrize("version", [2, 3])


def get_values(parsed):
    return {key: pytest.approx(array.item()) for key, array in parsed.merge_blocks().values.items()}


def create_lanes(numbers):
    values = [
        Value("Flow", 0),
        Value("Flow", 0, vehicles=SHORT_VEHICLES),
        Value("Speed", 0),
        Value("Flow", 0, (2,)),
        Value("Speed", 0, (2,)),
    ]
    return [value._replace(number=number) for value, number in zip(values, numbers, strict=True)]


@both_versions
@pytest.mark.parametrize(
    ("numbers", "expected"),
    [
        ([900, 600, 100, 300, 60], {"flow": 20, "speed": 90}),
        ([0, 0, -1, 0, -1], {"flow": 0}),
        ([900, 600, None, 300, 60], {"flow": 20, "speed": 60}),
        ([900, 600, 100, None, 60], {}),
    ],
)
def test_all_vehicles_are_summed_over_lanes(version, numbers, expected):
    assert get_values(parse_datex(version, create_lanes(numbers))) == expected


@both_versions
def test_lane_without_a_value_makes_the_flow_missing(version):
    values = [Value("Flow", 900), Value("Flow", 0, (2,), content="")]
    assert parse_datex(version, values).rejection_counts == {"missing": 1}


@both_versions
def test_indexes_without_a_lane_are_summed(version):
    values = [value._replace(lanes=()) for value in create_lanes([900, 600, 100, 300, 60])]
    assert get_values(parse_datex(version, values)) == {"flow": 20, "speed": 90}


@both_versions
def test_record_version_must_match(version):
    parsed = parse_datex(version, [Value("Flow", 60)], record_version=4)
    [rejection] = parsed.findings.rejections
    assert parsed.accepted_count == 0
    assert "version '4', but the site table describes version '3'" in rejection.message


@pytest.mark.parametrize(
    ("fields", "count", "cells", "causes"),
    [
        ({"content": format_time(2, 2) + "{}"}, 5, {(2, "a"): 20}, {}),
        ({"content": format_time(2, 2) + "{}"}, 1, {}, {1: "malformed"}),
        (
            {"content": format_element("measurementOrCalculationPeriod", 300) + "{}"},
            5,
            {},
            {1: "wrong_interval"},
        ),
        (
            {
                "prefix": format_element(
                    "measurementEquipmentFault",
                    format_element("faultLastUpdateTime", TIME)
                    + format_element("measurementEquipmentFault", "other"),
                )
            },
            1,
            {},
            {1: "missing"},
        ),
    ],
)
def test_time_period_and_fault_of_a_value(fields, count, cells, causes):
    values = create_lanes([900, 600, 100, 300, 60])
    parsed = parse_datex(2, [value._replace(**fields) for value in values[:count]] + values[count:])
    assert (get_cells(parsed.merge_blocks()), get_causes(parsed)) == (cells, causes)


@pytest.mark.parametrize("code", [9999, 65535, 255])
def test_error_code_in_a_lane_rejects_the_flow(code):
    parsed = parse_datex(3, [Value("Flow", 600), Value("Flow", code, (2,))], error_codes="255")
    assert (parsed.accepted_count, parsed.rejection_counts) == (0, {"error_code": 1})


@pytest.mark.parametrize("code", [199, 255, 9999])
def test_invalid_speed_of_a_lane_is_left_out_of_the_mean(code):
    parsed = parse_datex(3, create_lanes([600, 0, 90, 600, code]), error_codes="199,20")
    assert get_values(parsed) == {"flow": 20, "speed": 90}


@pytest.mark.parametrize(
    "fields",
    [
        {"lanes": (TOTAL,)},
        {"lanes": (1, 2)},
        {"method": "movingAverageOfSamples"},
        {"period_s": 300},
    ],
)
def test_no_vehicle_is_counted_twice(fields):
    flows = [Value("Flow", 600), Value("Flow", 1200, (2,)), Value("Flow", 1800, **fields)]
    assert get_cells(parse_datex(3, flows).merge_blocks()) == {(0, "a"): 30}


def test_time_meaning_describes_only_its_own_time():
    own_time = parse_datex(3, [Value("Flow", 1800, content=format_time(3) + "{}")], (2, "endTime"))
    speed = Value("Speed", 90, content=format_time(3, 1, "endTime") + "{}")
    speed_time = parse_datex(3, [Value("Flow", 1800), speed])
    for parsed in (own_time, speed_time):
        assert get_cells(parsed.merge_blocks()) == {(0, "a"): 30}
    assert get_values(speed_time) == {"flow": 30, "speed": 90}


@pytest.mark.parametrize(
    ("version", "fields", "name"),
    [
        (2, {"content": PERCENTILE}, "speedPercentile"),
        (3, {"content": PERCENTILE}, "speedPercentile"),
        *((3, {"content": content}, tag) for tag, content in OTHER_SPEEDS.items()),
        (3, {"prefix": FORECAST}, "forecast"),
        (3, {"method": "medianOfSamplesInATimePeriod"}, "medianOfSamplesInATimePeriod"),
        (2, {"content": format_time(2, 5) + "{}"}, "speed of another time"),
        (
            2,
            {"content": format_element("forVehiclesWithCharacteristicsOf", SHORT_VEHICLES) + "{}"},
            "forVehiclesWithCharacteristicsOf",
        ),
    ],
)
def test_speed_that_is_no_measured_mean_is_skipped_and_reported(version, fields, name):
    parsed = parse_datex(version, [Value("Flow", 600), Value("Speed", 90, **fields)])
    assert get_values(parsed) == {"flow": 10}
    assert parsed.get_reply()["ignored_columns"] == [name]


@pytest.mark.parametrize(
    ("fields", "name"),
    [({"content": EXPECTED_FLOW}, "normallyExpectedFlow"), ({"prefix": FORECAST}, "forecast")],
)
def test_flow_that_is_not_measured_rejects_the_record(fields, name):
    parsed = parse_datex(3, [Value("Flow", 600), Value("Flow", 600, (2,), **fields)])
    [rejection] = parsed.findings.rejections
    assert (get_values(parsed), rejection.cause) == ({}, "missing")
    assert name in rejection.message


@both_versions
@pytest.mark.parametrize(
    ("occupancies", "expected"),
    [
        ({1: 4, 2: 12}, {"occupancy": 0.08}),
        ({1: 0.4, 2: 0.6}, {"occupancy": 0.005}),
        ({1: 4, 2: 12, TOTAL: 9}, {"occupancy": 0.09}),
        ({1: 4, 2: None}, {}),
        ({1: 4, 2: 150}, {}),
    ],
)
def test_occupancy_is_the_mean_of_all_lanes(version, occupancies, expected):
    values = [Value("Concentration", number, (lane,)) for lane, number in occupancies.items()]
    parsed = parse_datex(version, [Value("Flow", 600), *values])
    assert get_values(parsed) == {"flow": 10, **expected}


@pytest.mark.parametrize("seed", range(30))
def test_only_measured_means_are_stored(seed):
    generator = random.Random(seed)
    values, expected = [], {}
    for kind, quantity, number, factor, other in (
        ("Flow", "flow", generator.randrange(1, 2000), 1 / 60, EXPECTED_FLOW),
        (
            "Speed",
            "speed",
            generator.randrange(1, 130),
            1,
            generator.choice([*OTHER_SPEEDS.values()]),
        ),
        ("Concentration", "occupancy", generator.randrange(100), 0.01, ""),
    ):
        has_mean, is_forecast = generator.random() < 0.8, generator.random() < 0.2
        prefix = format_element("forecast", str(is_forecast).lower())
        values.append(Value(kind, number, content="{}" * has_mean + other, prefix=prefix))
        if has_mean and not is_forecast and (quantity != "speed" or "flow" in expected):
            expected[quantity] = number * factor
    assert get_values(parse_datex(3, values)) == expected
