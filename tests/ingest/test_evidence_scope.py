"""A statement in a table applies to what it describes, and to nothing else."""

import json

import numpy as np
import pytest

from splitcast.errors import InputError
from splitcast.ingest.formats import csv_cells
from tests.support.readings import (
    START,
    create_parameters,
    get_causes,
    get_cells,
    parse_body,
    parse_paths,
)
from tests.support.tables import QUARTER_HOURS, describe_refusal, parse_table

EXPECTED = {(0, "a"): 90, (15, "a"): 45}
COUNTS = "time,id,count,speed / @ 08:00,a,90,50 / @ 08:15,a,45,50"
RATES = "time,a / @ 08:00,360 / @ 08:15,180"
STATED_RATES = {"flow_unit": "veh/h", "time_zone": "UTC", "quantity": "flow"}
STATED_DATE = {"start": "2024-03-14", "ignore_notes": "true"}


def read_flows(text, **options):
    return get_cells(parse_table(text, **options).merge_blocks())


@pytest.mark.parametrize(
    ("label", "hour"),
    [
        ("timestampUtc", 8),
        ("TimestampUTC", 8),
        ("UtcDateTime", 8),
        ("UTCTimestamp", 8),
        ("Time (Z)", 8),
        ("Date/Time (Europe/London)", 8),
        ("Time (US/Eastern)", 4),
        ("time (america/new_york)", 4),
        ("Time (UTC + 3)", 11),
        ("Time (UTC\u22125)", 3),
        ("Time (+03:00)", 11),
        ("Time (Etc/GMT-3)", 11),
    ],
)
def test_zone_of_a_label(label, hour):
    text = f"{label},id,flow / @ {hour}:00,a,90 / @ {hour}:15,a,45"
    parameters = create_parameters(interval_s=900, time_zone="Asia/Tokyo")
    assert read_flows(text, parameters=parameters) == EXPECTED


@pytest.mark.parametrize(
    ("title", "hour"),
    [
        ("Time zone: (UTC-05:00) Eastern Time (US & Canada)", 4),
        ("Timezone,America/Chicago,,", 3),
        ("Exported,2024-04-01 10:00,Time zone,UTC+3", 11),
        ("Traffic counts (UTC+3)", 11),
        ("Exported 10:00 CET. All times are UTC+03:00", 11),
        ("Export time (UTC+3): 2024-04-01 10:00", 8),
        ("Print time (UTC+3),10:00", 8),
        ("Time of download,10:00 UTC+3", 8),
        ("Time zone: local", 8),
        ("UTC+3", 11),
        ("Zone: Europe/Moscow", 11),
        ("Exported data, times in UTC+3", 11),
    ],
)
def test_zone_of_a_title_needs_the_option(title, hour):
    text = f"{title} / time,id,flow / @ {hour}:00,a,90 / @ {hour}:15,a,45"
    assert "--time-zone" in describe_refusal(text)
    assert read_flows(text, time_zone=f"Etc/GMT{8 - hour:+}") == EXPECTED


def test_zone_column_is_read_in_every_row():
    times = np.datetime64(START, "s") + np.arange(300) * 900
    rows = [f"{time + 3600 * (n > 250)},a,{n},UTC+{int(n > 250)}" for n, time in enumerate(times)]
    expected = {(15 * index, "a"): index for index in range(300)}
    assert read_flows(" / ".join(["time,id,flow,tz", *rows])) == expected


@pytest.mark.parametrize(
    "title",
    [
        "AADT (veh/day),14200",
        "Peak hour (veh/h): 1180",
        "Capacity [veh/h],2000",
        "Mean flow (veh/h) = 412.5",
        "Location: Main/H Street",
        "Speed limit (mph): 40",
        "85th percentile speed (mph),43",
        "From,08:00,To,12:00",
        "Station,a,Date,@,Volume,3840",
        "Time,15 min,Detector,a",
        '"Main Street',
    ],
)
def test_title_does_not_change_the_readings(title):
    parsed = parse_table(f"{title} / {COUNTS}", ignore_notes="true")
    assert (get_cells(parsed.merge_blocks()), get_causes(parsed)) == (EXPECTED, {})
    assert set(get_cells(parsed.merge_blocks(), quantity="speed").values()) == {50}


@pytest.mark.parametrize(
    ("text", "options"),
    [
        (f"Capacity (veh/h),1800 / Unit,veh/h / {RATES}", STATED_RATES),
        (f"Main Street, flows in veh/h, 14.03.2024 / {RATES}", STATED_RATES),
        ("time,id,flow,tz / @ 09:00,a,90,Etc/GMT-1 / @ 09:15,a,45,", {}),
        ("time,id,flow,utc_offset / @ 09:00,a,90,+01:00 / @ 03:15,a,45,-0500", {}),
        ("time,id,flow / UTC+1,,veh/h / @ 09:00,a,360 / @ 09:15,a,180", {}),
        ("time,id,flow / ISO 8601,,[veh/h] / @ 08:00,a,360 / @ 08:15,a,180", {}),
        ("time,id,flow,unit / @ 07:45,a,, / @ 08:00,a,360,veh/h / @ 08:15,a,180,vph", {}),
        ("time,id,flow,unit / @ 07:45,a,7, / @ 08:00,a,360,veh/h / @ 08:15,a,180,veh/h", {}),
        ("time,id,flow,unit / @ 08:00,a,90,Cabinet 4 / @ 08:15,a,45,Cabinet 5", {}),
        ('time,id,"Flow\n(veh/h)","Speed\r\n(mph)" / @ 08:00,a,360,1 / @ 08:15,a,180,1', {}),
        ("time,id,Flow (veh/min) / @ 08:00,a,6 / @ 08:15,a,3", {}),
        ("time,a (ramp),a / @ 08:00,1,90 / @ 08:15,1,45", {}),
        ("time,a,a (ramp) / @ 08:00,90,1 / @ 08:15,45,1", {}),
        ("time,a (count),a (speed) / @ 08:00,90,1 / @ 08:15,45,1", {}),
        ("time,a (veh/h),a (km/h) / @ 08:00,360,1 / @ 08:15,180,1", {}),
        ("Time,a,, / ,Lane 1,Lane 2,Total / @ 08:00,1,89,90 / @ 08:15,1,44,45", {}),
        ("Time,a,, / Lane,1,2,Total / @ 08:00,1,89,90 / @ 08:15,1,44,45", {}),
        (",a, / Time,Speed,Flow / ,km/h,veh/h / @ 08:00,1,360 / @ 08:15,1,180", {}),
        ("Time,a,a / ,Flow,Speed / @ 08:00,90,1 / @ 08:15,45,1", {}),
        ("time,a,b / @ 08:00,90, / time,b,a / @ 08:15,,45", {}),
        ("time,id,flow,speed / @ 08:00,a,90,1 / \ufeffid,time,speed,flow / a,@ 08:15,1,45", {}),
        ("Counts of @ / 08:00,08:15,Name / 90,45,a", STATED_DATE),
        ("Time zone: CET / time,id,flow / @T08:00Z,a,90 / @T09:15+01:00,a,45", {}),
        ("time,id,flow,speed / Zeit,Sensor,Anzahl,km/h / @ 08:00,a,90,1 / @ 08:15,a,45,1", {}),
        ("time,a (Speed Road) / @ 08:00,90 / @ 08:15,45", {}),
        ("time,id,flow / @ 08:00,a,90 / Page 2 / Time,ID,Flow,, / @ 08:15,a,45", {}),
        ("Counts of 14 March 2024 / Printed 2024-04-01 / id,08:00,08:15 / a,90,45", STATED_DATE),
        ("date,time,id,flow / @,1970-01-01 08:00:00,a,90 / @,30.12.1899 08:15,a,45", {}),
        ("date,time,id,flow / @,08:00-08:15,a,90 / @,08:15-08:30,a,45", {"time_position": "end"}),
        ("start,end,id,flow / @ 08:00,08:15,a,90 / @ 08:15,08:30,a,45", {"time_position": "end"}),
        ("time,id,flow,duration_s / @ 08:00,a,90,15 / @ 08:15,a,45,15", {"period_unit": "minutes"}),
        ("time,id,n1,n2,n2 status / @ 08:00,a,90,1,bad / @ 08:15,a,45,1,7", {"flow_column": "n1"}),
        ("time,id,flow,rtu,rtu status / @ 08:00,a,90,1, / @ 08:15,a,45,1, / @ 08:30,a,0,1,bad", {}),
        ('time,id,flow,note / @ 08:00,a,90,"x / @ 08:15,a,45,"y', {}),
        ('time,id,flow,note / @ 08:00,a,90,"x / @ 08:15,a,45,12"', {}),
        ('time,id,note,flow / @ 08:00,a,"x,90 / @ 08:15,a,"y,\nz",45', {}),
    ],
)
def test_table_gives_the_right_readings(text, options):
    assert read_flows(text, **options) == pytest.approx(EXPECTED)


@pytest.mark.parametrize(
    ("text", "remedy"),
    [
        (f"{COUNTS} / Time zone: UTC+3 / time,id,count,speed / @ 11:30,a,4,5", "--time-zone"),
        ("Date: @ / id,8:00,8:15 / a,90,45 / Date: 2024-03-15 / id,8:00,8:15 / b,1,2", "--start"),
        (f"Peak flow (veh/h) / {RATES}", "--flow-unit"),
        (f"Flow (veh/h),Lanes / 412,2 / {RATES}", "--flow-unit"),
        (f"Speed (km/h) / {RATES}", "--quantity"),
        (f"Time zone: W. Europe Standard Time / {COUNTS}", "--time-zone"),
        (f"Time zone: GMT Standard Time / {COUNTS}", "--time-zone"),
        (f"Times are UTC+1 with daylight saving / {COUNTS}", "--time-zone"),
        ("Time (UTC+1/+2),id,flow / @ 08:00,a,90", "--time-zone"),
        ("time_cet,id,flow / @ 08:00,a,90", "--time-zone"),
        ("time,a (speed) / @ 08:00,88", "--quantity"),
        ("time,a (north),a (south) / @ 08:00,1,1", "--ignore-columns"),
        ("Time,a, / ,Lane 1,Lane 2 / @ 08:00,1,2", "--ignore-columns"),
        ("time,id,flow, / ,,Lane 1,Lane 2 / @ 08:00,a,1,2", "--flow-column"),
        ("time,a,a / @ 08:00,1,2", "sum them"),
        ("time,id,flow,lane / @ 08:00,a,5,1 / @ 08:00,a,5,2", "--detector-column"),
        (f"Busiest flow (veh/h) at 08:00: 1200 / {RATES}", "--flow-unit"),
        (f"Mean flow (veh/h): n/a / {RATES}", "--flow-unit"),
        (f"Main Street (UTC+3) / {COUNTS}", "--time-zone"),
        (f"Site,Time zone / Main,Europe/Moscow / {COUNTS}", "--time-zone"),
        (f"Period: @ 00:00 - @ 23:59 (UTC+3) / {COUNTS}", "--time-zone"),
        ("Time (Moscow),a / @ 11:00,90", "--time-zone"),
        ("time,id,flow / @ 08:00,a,1.240 / @ 08:15,c,970", "--decimal-mark"),
        ('time,id,flow,speed,occupancy / @ 08:00,a,1.200,"81,5",0.12', "--decimal-mark"),
    ],
)
def test_doubt_is_refused_with_its_remedy(text, remedy):
    assert remedy in describe_refusal(text)


@pytest.mark.parametrize(
    ("columns", "rows", "options"),
    [
        ("coverage,error", ["100,false", "50,false", "0,false", "100,true"], {"invalid": "50"}),
        ("coverage", ["100", "50", "30"], {"invalid": "50"}),
        ("status", ["ok", "E4", "E5", "bad", "offline"], {"invalid": "E4"}),
        ("status,error", ["1,0", "1,1", "0,0"], {"valid": "1"}),
        ("status,error", ["1,0", "1,1", "0,0", "1,7"], {"invalid": "0"}),
        ("status,valid", ["0,1", "0,0", "1,1"], {"valid": "0"}),
    ],
)
def test_quality_option_validates_no_invalid_row(columns, rows, options):
    lines = [f"{START + 900 * index},a,{90 - index},{cells}" for index, cells in enumerate(rows)]
    options = {f"{name}_quality": value for name, value in options.items()}
    assert read_flows(" / ".join([f"time,id,flow,{columns}", *lines]), **options) == {(0, "a"): 90}


@pytest.mark.parametrize(
    "text",
    [
        "time,a / @ 08:00,90 / time,b / @ 08:15,7 / time,a / @ 08:15,45",
        f"{COUNTS} / Time,id,Flow (veh/h),speed / @ 08:30,a,4,5",
        f"{COUNTS} / Date,Detector,Total volume / @,a,135",
    ],
)
def test_later_table_with_other_columns_is_rejected(text):
    parsed = parse_table(text)
    assert (get_cells(parsed.merge_blocks()), parsed.rejection_counts["malformed"]) == (EXPECTED, 1)


def test_named_quality_column_does_not_disable_an_error_flag():
    text = "time,id,flow,q,error,status / @ 08:00,a,90,A,0,x / @ 08:15,a,0,A,1,x"
    assert read_flows(text, quality_column="q", valid_quality="A") == {(0, "a"): 90}


@pytest.mark.parametrize("column", ["unit", "speed_unit"])
def test_unit_column_of_the_speed(column):
    block = parse_table(f"time,id,flow,speed,{column} / @ 08:00,a,90,50,mph").merge_blocks()
    assert (block.values["flow"], block.values["speed"]) == (90, pytest.approx(80.4672))


def test_decimal_comma_of_a_later_column_applies_to_the_flow():
    assert read_flows('time,id,flow,speed / @ 08:00,a,1.200,"81,5"') == {(0, "a"): 1200}


def test_decimal_mark_does_not_apply_to_a_json_number():
    body = json.dumps({"readings": [{"timestamp": START, "detector_id": "a", "flow": 12.125}]})
    assert get_cells(parse_body(body, decimal_mark=",").merge_blocks()) == {(0, "a"): 12.125}


@pytest.mark.parametrize(
    "text",
    [
        "id,time,site,flow / 1,@ 08:00,3,5 / 2,@ 08:00,1,5 / 3,@ 08:00,2,5",
        "id,time,flow / 1,@ 08:00,5 / 2,@ 08:15,5 / 3,@ 08:30,5 / 4,@ 08:45,5",
    ],
)
def test_row_number_is_not_taken_for_the_detector(text):
    assert "--detector-column" in describe_refusal(text, detector_ids="1234")


def test_numeric_ids_beside_other_numbers_are_read():
    text = "id,time,lanes,flow / 1,@ 08:00,2,5 / 2,@ 08:00,2,6 / 3,@ 08:00,1,7"
    assert read_flows(text, detector_ids="1234") == {(0, "1"): 5, (0, "2"): 6, (0, "3"): 7}


@pytest.mark.parametrize("has_arrow", [True, False])
def test_stray_quotes_and_headers_across_blocks(tmp_path, monkeypatch, has_arrow):
    monkeypatch.setattr(csv_cells, "BLOCK_LENGTH", 100)
    monkeypatch.setattr(csv_cells, "ARROW_BLOCK_LENGTH", 300)
    monkeypatch.setattr(csv_cells, "find_spec", lambda _: has_arrow)
    lines, notes = [], ['"x', *["plain"] * 30, 'y"', '"one\ntwo"', '"z']
    for index in range(600):
        order = "ab" if index // 200 % 2 else "ba"
        lines += [] if index % 200 else [f"time,{','.join(order)},note"]
        flows = ",".join(str(index + 1000 * (key == "b")) for key in order)
        lines.append(f"{START + 900 * index},{flows},{notes[index % len(notes)]}")
    (tmp_path / "counts.csv").write_text("\n".join(lines))
    [parsed] = parse_paths([tmp_path / "counts.csv"], QUARTER_HOURS, ignore_columns="note")
    expected = {(15 * n, key): n + 1000 * (key == "b") for n in range(600) for key in "ab"}
    assert (get_cells(parsed.merge_blocks()), parsed.rejection_counts) == (expected, {})


@pytest.mark.parametrize("has_arrow", [True, False])
def test_text_in_the_time_column_needs_no_row_by_row_split(tmp_path, monkeypatch, has_arrow):
    monkeypatch.setattr(csv_cells, "find_spec", lambda _: has_arrow)
    monkeypatch.delattr(csv_cells, "_split_any_rows")
    lines = [f"{START - 900 * index},a,9" for index in range(6000)]
    lines[300], lines[5000] = "NULL,a,9", "Total,a,900"
    (tmp_path / "counts.csv").write_text("\n".join(["time,id,flow", *lines]))
    [parsed] = parse_paths([tmp_path / "counts.csv"], QUARTER_HOURS)
    assert (parsed.accepted_count, parsed.rejection_counts) == (5998, {"invalid_timestamp": 2})


def test_datetime64_needs_and_uses_a_time_zone(tmp_path):
    times = np.array(["2024-03-14T09:00"], "datetime64[s]")
    np.savez(path := tmp_path / "counts.npz", timestamps=times, detector_ids=["a"], flow=[[9]])
    parameters = create_parameters(time_zone="Europe/Berlin")
    with pytest.raises(InputError, match="--time-zone"):
        parse_paths([path], parameters)
    [parsed] = parse_paths([path], parameters, time_zone="Europe/Berlin")
    assert get_cells(parsed.merge_blocks()) == {(0, "a"): 9}
