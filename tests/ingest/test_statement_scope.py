"""Columns that may describe the rows or something else."""

import pytest

from tests.support.readings import create_parameters, get_cells
from tests.support.tables import describe_refusal, parse_table

BERLIN = create_parameters(interval_s=900, time_zone="Europe/Berlin")
EXPECTED = {(0, "a"): 90}


def read_flows(text, **options):
    return get_cells(parse_table(text, BERLIN, **options).merge_blocks())


def test_gap_flag_applies_beside_the_named_quality_column():
    text = "time,id,flow,status,gap_filled / @ 09:00,a,90,ok,0 / @ 09:15,a,90,ok,1"
    assert read_flows(text, quality_column="status") == EXPECTED


def test_status_after_an_acronym_applies():
    assert read_flows("time,id,flow,VDSStatus / @ 09:00,a,90,ok / @ 09:15,a,90,error") == EXPECTED


def test_unrelated_status_can_be_ignored():
    text = "time,id,flow,GPSStatus / @ 09:00,a,90,locked"
    assert read_flows(text, ignore_columns="GPSStatus") == EXPECTED


def test_rows_with_a_padded_hour_do_not_count_as_labels():
    rows = [f"Jan {day} 2024  8:00AM,a,90" + ",x" * 60 for day in range(10, 30)] * 30
    header = "time,id,flow" + "".join(f",note{index}" for index in range(60))
    padded = " / ".join([header, *rows])
    expected = parse_table(padded.replace("  8", " 08"), BERLIN, source_interval="900")
    parsed = parse_table(padded, BERLIN, source_interval="900")
    assert parsed.accepted_count == expected.accepted_count
    assert parsed.rejection_counts == expected.rejection_counts


@pytest.mark.parametrize(
    ("label", "cells"),
    [
        ("units", ['"veh, km/h, min"']),
        ("units", ['"veh, kph, sec"']),
        ("zone", ["WEST", "NORTH WEST", "EAST"]),
        ("zone", ["EST", "OUEST", "NORD"]),
        ("timezoneOffset", ["-60"]),
    ],
)
def test_additional_column_changes_no_flow(label, cells):
    rows = [f"@ 09:{15 * index:02},a,90,50,{cell}" for index, cell in enumerate(cells)]
    flows = read_flows(" / ".join([f"time,id,flow,speed,{label}", *rows]))
    assert flows == {(15 * index, "a"): 90 for index in range(len(cells))}


def test_unknown_equipment_state_rejects_its_row():
    text = "time,id,flow,modem_status / @ 09:00,a,90,online / @ 09:15,a,0,FAIL"
    assert read_flows(text) == EXPECTED


def test_time_unit_after_a_comma():
    text = 'time,id,flow,unit / @ 09:00,a,360,"veh, hour"'
    assert read_flows(text) == EXPECTED
    assert "--flow-unit" in describe_refusal(text.replace("hour", "min"))


def test_locked_sim_rejects_its_row():
    assert "SIMStatus" in describe_refusal("time,id,flow,SIMStatus / @ 09:00,a,0,locked")


@pytest.mark.parametrize(
    ("zone", "clock", "offset"),
    [("UTC", "13:30", "+530"), ("UTC", "04:00", "-400"), ("Asia/Tehran", "11:30", "+330")],
)
def test_offset_without_a_leading_zero(zone, clock, offset):
    parameters = create_parameters(interval_s=900, time_zone=zone)
    parsed = parse_table(f"time,id,flow,utc_offset / @ {clock},a,90,{offset}", parameters)
    assert get_cells(parsed.merge_blocks()) == EXPECTED


@pytest.mark.parametrize(
    "text",
    [
        "Local time (converted from UTC),id,flow / @ 09:00,a,90",
        "time,id,flow,tz / @ 09:00,a,90,local (not UTC)",
        "time,id,flow,zone / @ 09:00,a,90,EST / @ 09:15,a,90,NULL",
    ],
)
def test_ambiguous_zone_of_a_label_or_column_needs_the_option(text):
    assert "--time-zone" in describe_refusal(text, parameters=BERLIN)


def test_unit_of_an_unread_column_rejects_no_reading():
    assert read_flows('time,id,flow,headway,units / @ 09:00,a,360,4,"veh/h, s"') == EXPECTED


@pytest.mark.parametrize(
    "text",
    [
        "Time (local with DST),id,flow / @ 09:00,a,90",
        "Time (local standard time),id,flow / @ 09:00,a,90",
        "time,id,flow,tz / @ 09:00,a,90,UTC+1 not adjusted for DST",
    ],
)
def test_remark_on_daylight_saving_in_a_label_or_zone_cell_needs_the_option(text):
    assert "--time-zone" in describe_refusal(text, parameters=BERLIN)
    assert read_flows(text, time_zone="Europe/Berlin") == EXPECTED


def test_windows_name_in_a_zone_column_has_daylight_saving():
    zone = "(UTC-05:00) Eastern Time (US & Canada)"
    assert read_flows(f"time,id,flow,tz / @ 04:00,a,90,{zone}") == EXPECTED
    text = "time,id,flow,tz / @ 04:00,a,90,(UTC-05:00) Nowhere"
    assert "--time-zone" in describe_refusal(text, parameters=BERLIN)
