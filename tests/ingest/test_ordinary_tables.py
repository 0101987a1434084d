"""Ordinary columns that resemble ambiguous ones."""

import re

import pytest

from splitcast.errors import InputError
from tests.support.readings import START, create_parameters, get_cells
from tests.support.tables import describe_refusal, parse_table

BERLIN = create_parameters(interval_s=900, time_zone="Europe/Berlin")
EXPECTED = {(0, "a"): 90}


def read_values(text, quantity="flow", **options):
    return get_cells(parse_table(text, BERLIN, **options).merge_blocks(), quantity=quantity)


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
        ("note", '"lanes 1, 2, 3, 4, 5\nMon, Tue, Wed, Thu, Fri"'),
    ],
)
def test_additional_column_does_not_change_the_reading(label, cell):
    assert read_values(f"time,id,flow,{label} / @ 09:00,a,90,{cell}") == EXPECTED


def test_unknown_value_of_a_status_rejects_its_row_and_names_the_options():
    text = "time,id,flow,RTUStatus / @ 09:00,a,90,locked"
    assert re.search("--valid-quality.*--ignore-columns", describe_refusal(text))
    assert read_values(text, ignore_columns="RTUStatus") == EXPECTED
    assert read_values(text, valid_quality="locked") == EXPECTED


@pytest.mark.parametrize("cell", ["CEST", "7200", "-300"])
def test_ambiguous_zone_that_differs_from_the_region_is_rejected(cell):
    text = f"time,id,flow,tz / @ 09:00,a,90,{cell}"
    assert "--time-zone" in describe_refusal(text, parameters=BERLIN)


def test_cell_with_two_units_states_both():
    text = 'time,id,flow,speed,units / @ 09:00,a,360,10,"veh/h, m/s"'
    assert (read_values(text), read_values(text, "speed")) == (EXPECTED, {(0, "a"): 36})


def test_only_column_of_a_detector_is_not_dropped():
    assert read_values("time,a (North),b (Ramp) / @ 09:00,90,5") == EXPECTED | {(0, "b"): 5}
    for remark in ("High Speed", "Truck Speed"):
        assert "rename it 'a'" in describe_refusal(f"time,a ({remark}),b (Ramp) / @ 09:00,90,5")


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


def create_numbered_rows(label, step_s):
    rows = [f"{key},{START + key * step_s},90,{5 - key}" for key in range(1, 5)]
    return " / ".join([f"id,time,flow,{label}", *rows])


@pytest.mark.parametrize("label", ["trucks", "heavy_count", "truck_pct", "headway_s"])
def test_numbered_detectors_in_an_id_column_are_read(label):
    flows = read_values(create_numbered_rows(label, 0), detector_ids="1234")
    assert flows == {(0, str(key)): 90 for key in range(1, 5)}


@pytest.mark.parametrize(("label", "step_s"), [("x", 0), ("trucks", 900)])
def test_id_that_may_number_the_rows_needs_the_detector_column(label, step_s):
    text = create_numbered_rows(label, step_s)
    assert "--detector-column" in describe_refusal(text, detector_ids="1234")
    flows = read_values(text, detector_ids="1234", detector_column="id")
    assert flows == {(key * step_s // 60, str(key)): 90 for key in range(1, 5)}


def test_request_of_header_like_lines_is_refused():
    lines = (f"time,id,x{index}" for index in range(200_000))
    with pytest.raises(InputError, match="cells in rows without a timestamp"):
        parse_table(" / ".join(["time,id,flow", "@ 08:00,a,90", *lines]))


def test_repetitions_of_the_header_are_not_limited():
    assert read_values("time,id,flow / @ 09:00,a,90" + " / time,id,flow" * 20_000) == EXPECTED
