"""Ordinary titles and columns that resemble ambiguous ones."""

import pytest

from splitcast.errors import InputError
from tests.support.readings import START, create_parameters, get_cells
from tests.support.tables import describe_refusal, parse_table

BERLIN = create_parameters(interval_s=900, time_zone="Europe/Berlin")
EXPECTED = {(0, "a"): 90}


def read_values(text, quantity="flow", **options):
    return get_cells(parse_table(text, BERLIN, **options).merge_blocks(), quantity=quantity)


@pytest.mark.parametrize(
    "title",
    [
        "Flows in veh/h, 15-minute intervals",
        "Flows in veh/h, 15-Jun-2026",
        "Flows in veh/h, 2 lanes",
        "Flow (veh/h), 15-minute intervals",
        "Roadcount Limited - flows in veh/h",
    ],
)
def test_flow_unit_of_a_title_is_applied(title):
    assert read_values(f"{title} / time,id,flow / @ 09:00,a,360") == EXPECTED


@pytest.mark.parametrize(
    ("title", "expected"),
    [
        ("Speeds in mph, 15-minute intervals", 80.4672),
        ("Speed units,mph / Site,4711", 80.4672),
        ("Speeds in km/h, 15 minute intervals", 50),
        ("Daily report: speeds in km/h", 50),
        ("Daily speed (km/h)", 50),
    ],
)
def test_speed_unit_of_a_title_is_applied(title, expected):
    speeds = read_values(f"{title} / time,id,flow,speed / @ 09:00,a,90,50", "speed")
    assert speeds == {(0, "a"): pytest.approx(expected)}


@pytest.mark.parametrize(
    ("title", "hour"),
    [
        ("All times are in the UTC time zone", 8),
        ("Traffic data export - all times in UTC", 8),
        ("Created 2026-06-16,Times in UTC", 8),
        ("Times: UTC (updated hourly)", 8),
        ("Times are exported in UTC", 8),
        ("Times in UTC from 08:00 to 10:00", 8),
        ("Times in UTC (not adjusted for daylight saving)", 8),
        ("Times are local (DST observed)", 9),
        ("Times are local (exported 10:00 UTC)", 9),
    ],
)
def test_zone_of_a_title_is_applied(title, hour):
    assert read_values(f"{title} / time,id,flow / @ {hour}:00,a,90") == EXPECTED


@pytest.mark.parametrize(
    ("title", "option"),
    [
        ("Flows in veh/h, 4711", "--flow-unit"),
        ("Flow (veh/h), 2 directions", "--flow-unit"),
        ("City Limit Road flows in veh/h", "--flow-unit"),
        ("Traffic export (UTC)", "--time-zone"),
        ("Export time zone: UTC", "--time-zone"),
        ("Times are local (not adjusted for daylight saving)", "--time-zone"),
    ],
)
def test_ambiguous_statement_is_not_discarded(title, option):
    assert option in describe_refusal(f"{title} / time,id,flow / @ 09:00,a,90", parameters=BERLIN)


@pytest.mark.parametrize(
    ("label", "cell"),
    [
        ("zone", "West"),
        ("zone", "Est"),
        ("zone", "Zone Z"),
        ("gmt_offset", "3600"),
        ("utc_offset", "60"),
        ("timezone", "CET"),
        ("GPSStatus", "locked"),
        pytest.param(
            "RTUStatus",
            "locked",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="IX4: it may be the status of the row"
            ),
        ),
        ("note", '"lanes 1, 2, 3, 4, 5\nMon, Tue, Wed, Thu, Fri"'),
    ],
)
def test_additional_column_does_not_change_the_reading(label, cell):
    assert read_values(f"time,id,flow,{label} / @ 09:00,a,90,{cell}") == EXPECTED


@pytest.mark.parametrize("cell", ["CEST", "7200", "-300"])
def test_ambiguous_zone_that_differs_from_the_region_is_rejected(cell):
    text = f"time,id,flow,tz / @ 09:00,a,90,{cell}"
    assert "--time-zone" in describe_refusal(text, parameters=BERLIN)


def test_cell_with_two_units_states_both():
    text = 'time,id,flow,speed,units / @ 09:00,a,360,10,"veh/h, m/s"'
    assert (read_values(text), read_values(text, "speed")) == (EXPECTED, {(0, "a"): 36})


def test_only_column_of_a_detector_is_not_dropped():
    text = "time,a (High Speed),b (Ramp) / @ 09:00,90,5"
    assert read_values(text) == EXPECTED | {(0, "b"): 5}
    assert "--ignore-columns" in describe_refusal(text.replace("High", "Truck"))


@pytest.mark.parametrize(
    ("header", "row_count"),
    [
        ("time,detector_id,flow,comment", 2),
        ("Time,Detector ID,Flow,note", 2),
        ("time,detector_id,flow,Error Flag", 1),
        ("time,detector_id,trucks,note", 1),
    ],
)
def test_later_header_may_differ_in_spelling_and_unread_columns(header, row_count):
    text = f"time,detector_id,flow,note / @ 09:00,a,90,1 / {header} / @ 09:15,a,45,1"
    assert list(read_values(text).values()) == [90, 45][:row_count]


def test_flag_of_an_unread_measurement_does_not_override_the_named_quality_column():
    text = "time,id,flow,status,class_valid / @ 09:00,a,90,ok,0"
    assert read_values(text, quality_column="status") == EXPECTED


ROW_NUMBER_XFAIL = pytest.mark.xfail(
    strict=True, raises=InputError, reason="IX3: id may also be a row number"
)


@pytest.mark.parametrize(
    ("label", "step_s"),
    [
        ("trucks", 0),
        ("heavy_count", 0),
        ("truck_pct", 0),
        ("headway_s", 0),
        pytest.param("x", 0, marks=ROW_NUMBER_XFAIL),
        pytest.param("trucks", 900, marks=ROW_NUMBER_XFAIL),
    ],
)
def test_numbered_detectors_in_an_id_column_are_read(label, step_s):
    rows = [f"{key},{START + key * step_s},90,{5 - key}" for key in range(1, 5)]
    flows = read_values(" / ".join([f"id,time,flow,{label}", *rows]), detector_ids="1234")
    assert flows == {(key * step_s // 60, str(key)): 90 for key in range(1, 5)}


def test_request_of_header_like_lines_is_refused():
    lines = (f"time,id,x{index}" for index in range(200_000))
    with pytest.raises(InputError, match="cells in rows without a timestamp"):
        parse_table(" / ".join(["time,id,flow", "@ 08:00,a,90", *lines]))


def test_repetitions_of_the_header_are_not_limited():
    assert read_values("time,id,flow / @ 09:00,a,90" + " / time,id,flow" * 20_000) == EXPECTED
