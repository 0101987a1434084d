import re

import pytest

from splitcast.errors import InputError
from tests.support.readings import get_causes, get_cells, parse_body, parse_paths

ANY_VEHICLE = "<vehicleType>anyVehicle</vehicleType>"
SHORT_VEHICLES = "<lengthCharacteristic><vehicleLength>5.6</vehicleLength></lengthCharacteristic>"
CHARACTERISTICS = [
    ("lane1", "trafficFlow", ANY_VEHICLE),
    ("lane1", "trafficFlow", SHORT_VEHICLES),
    ("lane1", "trafficSpeed", ANY_VEHICLE),
    ("hardShoulder", "trafficFlow", ANY_VEHICLE),
    ("hardShoulder", "trafficSpeed", ANY_VEHICLE),
]
SUMO = """<?xml version="1.0"?><detector>
<interval begin="0.00" end="30.00" id="a" nVehContrib="1" flow="120" speed="10" occupancy="10"/>
<interval begin="0.00" end="30.00" id="b" nVehContrib="0" flow="0" speed="-1" nVehEntered="1"/>
<interval begin="30.00" end="60.00" id="a" nVehContrib="3" flow="360" speed="30" occupancy="40"/>
<interval begin="30.00" end="60.00" id="b" nVehContrib="0" flow="0" speed="-1"/>
<interval begin="60.00" end="90.00" id="a" nVehContrib="7" flow="840" speed="20"/>
</detector>"""


def wrap_publication(content):
    return f'<d2LogicalModel xmlns="http://datex2.eu/schema/2/2_0">{content}</d2LogicalModel>'


def create_site_table():
    entries = "".join(
        f'<measurementSpecificCharacteristics index="{index}"><measurementSpecificCharacteristics>'
        f"<period>60</period><specificLane>{lane}</specificLane>"
        f"<specificMeasurementValueType>{value_type}</specificMeasurementValueType>"
        f"<specificVehicleCharacteristics>{vehicles}</specificVehicleCharacteristics>"
        "</measurementSpecificCharacteristics></measurementSpecificCharacteristics>"
        for index, (lane, value_type, vehicles) in enumerate(CHARACTERISTICS)
    )
    return wrap_publication(
        f'<measurementSiteRecord id="a" version="3">{entries}</measurementSiteRecord>'
    )


def create_measured_data(values, version=3):
    """`values` has an element per entry of CHARACTERISTICS; None is a dataError."""
    entries = ""
    for index, value in enumerate(values):
        tag = "vehicleFlowRate" if CHARACTERISTICS[index][1] == "trafficFlow" else "speed"
        error = "<dataError>true</dataError>" if value is None else ""
        entries += (
            f'<measuredValue index="{index}"><measuredValue><basicData>{error}'
            f"<{tag}>{value or 0}</{tag}></basicData></measuredValue></measuredValue>"
        )
    return wrap_publication(
        "<publicationTime>2024-03-14T08:02:42Z</publicationTime><siteMeasurements>"
        f'<measurementSiteReference id="a" version="{version}"/>'
        "<measurementTimeDefault>2024-03-14T08:00:00Z</measurementTimeDefault>"
        f"{entries}</siteMeasurements>"
    )


def parse_datex(measured_data):
    parts = [
        f'--boundary\r\nContent-Disposition: form-data; name="file"\r\n\r\n{content}\r\n'
        for content in (measured_data, create_site_table())
    ]
    return parse_body("".join(parts) + "--boundary--\r\n", "multipart/form-data; boundary=boundary")


@pytest.mark.parametrize(
    ("values", "flow", "speed"),
    [
        ([900, 600, 100, 300, 60], 20, 90),
        ([0, 0, -1, 0, -1], 0, None),
        ([900, 600, None, 300, 60], 20, 60),
        ([900, 600, 100, None, 60], None, None),
        ([900, 600, 100], None, None),
    ],
)
def test_datex_sums_all_vehicles_over_lanes(values, flow, speed):
    block = parse_datex(create_measured_data(values)).merge_blocks()
    assert get_cells(block).get((0, "a")) == flow
    assert get_cells(block, quantity="speed").get((0, "a")) == speed


def test_datex_record_version_must_match():
    parsed = parse_datex(create_measured_data([60, 0, 50, 0, -1], version=4))
    assert parsed.accepted_count == 0
    assert (
        "version '4', but the site table describes version '3'"
        in parsed.findings.rejections[0].message
    )


def test_sumo_counts_are_summed_per_minute(tmp_path):
    parsed = parse_body(SUMO, "application/xml", start="2024-03-14T08:00:00Z")
    [parts] = parsed.parts
    assert (parts.period_s, len(get_cells(parts.block))) == (30, 5)
    (tmp_path / "loops.xml").write_text(SUMO)
    [parsed] = parse_paths([tmp_path / "loops.xml"], start="2024-03-14T08:00:00Z")
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 4, (0, "b"): 0}
    assert get_cells(parsed.merge_blocks(), quantity="speed") == {(0, "a"): 90}
    assert get_cells(parsed.merge_blocks(), quantity="occupancy") == {(0, "a"): 0.25}
    assert get_causes(parsed) == {5: "incomplete"}


@pytest.mark.parametrize(
    ("body", "message"),
    [
        (SUMO, "--start"),
        (create_measured_data([0]), "needs its measurement site table"),
        (create_site_table(), "0 parts with readings"),
        ("<detector>", "not valid XML"),
        ('<!DOCTYPE a [<!ENTITY b "c">]><a>&b;</a>', "not valid XML"),
        ("<html/>", "no DATEX II"),
        (f"<a b='{'c' * 400_000}'/>", "longer than 262,144 bytes"),
        ("<a>" * 2_000_000, "deeper than 64 levels"),
    ],
    ids=range(8),
)
def test_unusable_xml_names_the_cause(body, message):
    with pytest.raises(InputError, match=message):
        parse_body(body, "application/xml")


def test_datex_indexes_without_a_lane_are_summed(tmp_path):
    (tmp_path / "table.xml").write_text(
        re.sub("<specificLane>.*?</specificLane>", "", create_site_table())
    )
    (tmp_path / "data.xml").write_text(create_measured_data([900, 600, 100, 300, 60]))
    [parsed] = parse_paths([tmp_path / "table.xml", tmp_path / "data.xml"])
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 20}
    assert get_cells(parsed.merge_blocks(), quantity="speed") == {(0, "a"): 90}


@pytest.mark.parametrize(
    ("content", "count", "cells", "causes"),
    [
        (
            "<measurementOrCalculationTime>2024-03-14T07:58:00Z</measurementOrCalculationTime>",
            5,
            {(-2, "a"): 20},
            {},
        ),
        (
            "<measurementOrCalculationTime>2024-03-14T07:58:00Z</measurementOrCalculationTime>",
            1,
            {},
            {1: "malformed"},
        ),
        (
            "<measurementOrCalculationPeriod>300</measurementOrCalculationPeriod>",
            5,
            {},
            {1: "wrong_interval"},
        ),
        ("<measurementEquipmentFault/>", 1, {}, {1: "missing"}),
    ],
)
def test_datex_time_period_and_fault_of_a_value(content, count, cells, causes):
    data = create_measured_data([900, 600, 100, 300, 60])
    parsed = parse_datex(data.replace("<basicData>", f"<basicData>{content}", count))
    assert (get_cells(parsed.merge_blocks()), get_causes(parsed)) == (cells, causes)


def test_sumo_time_may_be_a_clock_time():
    body = '<a><interval begin="1:00:01:00" end="1:00:02:00.00" id="a" nVehContrib="4"/></a>'
    parsed = parse_body(body, start="2024-03-14T08:00:00Z")
    assert get_cells(parsed.merge_blocks()) == {(1441, "a"): 4}
