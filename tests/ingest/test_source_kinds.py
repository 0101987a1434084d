"""Other spellings of what a table can state: each gives the same readings, or names an option."""

import json
import random
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

from splitcast.errors import InputError
from splitcast.ingest.formats import csv_cells
from splitcast.ingest.samples import sample_set
from tests.support.readings import (
    START,
    create_parameters,
    get_causes,
    get_cells,
    parse_body,
    parse_paths,
)
from tests.support.tables import DAY, QUARTER_HOURS, parse_table

EXPECTED = {(0, "a"): 90, (15, "a"): 45}


def join_cells(cells):
    return ",".join(map(str, cells))


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("time,id,flow / @ 08:00-08:15,a,90 / @ 08:15-08:30,a,45", {}),
        ("date,time,id,flow / @,8:00 - 8:14,a,90 / @,8:15 - 8:29,a,45", {}),
        ("date,time,id,flow / @,8:00-8:15AM,a,90 / @,8:15-8:30AM,a,45", {}),
        ("time,id,flow / @T08:00Z/PT15M,a,90 / @ 08:15 - @ 08:30,a,45", {}),
        ("date,start,end,id,flow / @,08:00,08:15,a,90 / @,08:15,08:29:59,a,45", {}),
        ("Year,Month,Day,Time,id,flow / 2024,3,14,08:00,a,90 / 2024,3,14,08:15,a,45", {}),
        ("date,time,id,flow / @,0800-0815,a,90 / @,0815-0830,a,45", {}),
        ("time,id,flow / @T08:00:00-00:00,a,90 / @T0015-0800,a,45", {}),
        ("Tag,Zeit,id,flow / @ 00:00:00,08:00,a,90 / @ 00:00:00,08:15,a,45", {}),
        (
            "from,to,id,flow / @ 08:00,@ 08:15,a,90 / @ 08:15,@ 08:30,a,45 / @ 09:00,@ 10:00,a,7",
            {"timestamp_column": "from"},
        ),
        ("time,tz,id,flow / @ 09:00,Europe/Paris,a,90 / @ 09:15,Europe/Paris,a,45", {}),
        (
            "Einheit: Fz/h / time,a / @ 08:00,360 / @ 08:15,180",
            {"flow_unit": "veh/h", "ignore_notes": "true"},
        ),
        ("time,id,flow,Loop Fault / @ 08:00,a,90,0 / @ 08:15,a,45,0 / @ 08:30,a,0,1", {}),
        ("date,from-to,id,flow / @,08:00-08:15,a,90 / @,08:15-08:30,a,45", {}),
        ("date,hour,minute,id,flow / @,8,0,a,90 / @,8,15,a,45", {}),
        (
            "J,Mo,T,St,Mi,id,flow / 2024,3,14,8,0,a,90 / 2024,3,14,8,15,a,45",
            {"timestamp_column": "J,Mo,T,St,Mi"},
        ),
        ("date,time,id,flow / @ 00:00:00,480,a,90 / @ 00:00:00,495,a,45", {"time_unit": "minutes"}),
        ("date,time,id,flow / 20240314,0800,a,90 / 20240314,815,a,45", {"time_unit": "hhmm"}),
        ("Datum,Uhrzeit bis,id,flow / 14.03.2024,08:15,a,90 / 14.03.2024,08:30,a,45", {}),
        ("time,id,flow / @ 08:14:59,a,90 / @ 08:30,a,45", {"time_position": "end"}),
        ("Time (UTC+1),id,flow / @ 09:00,a,90 / @ 09:15,a,45", {}),
        ("Time (America/New_York),id,flow / @ 04:00,a,90 / @ 04:15,a,45", {}),
        (
            "All times are UTC+2 / time,id,flow / @ 10:00,a,90 / @ 10:15,a,45",
            {"time_zone": "Etc/GMT-2"},
        ),
        ("Time (CET),id,flow / @ 09:00,a,90 / @ 09:15,a,45", {"time_zone": "Europe/Berlin"}),
        ("time,id,Flow (veh/s) / @ 08:00,a,0.1 / @ 08:15,a,0.05", {}),
        ("time,id,Flow [Kfz/h] / @ 08:00,a,360 / @ 08:15,a,180", {}),
        ("time,id,Vehicles per hour / @ 08:00,a,360 / @ 08:15,a,180", {}),
        ("time,id,flow,unit / @ 08:00,a,360,veh/h / @ 08:15,a,180,veh/h", {}),
        ("time,a (veh/h) / @ 08:00,360 / @ 08:15,180", {}),
        (
            "Counts in vehicles per hour / time,a / @ 08:00,360 / @ 08:15,180",
            {"flow_unit": "veh/h", "ignore_notes": "true"},
        ),
        (
            "Capacity 1800 veh/h; exported 10:00 CET / time,a / @ 08:00,90 / @ 08:15,45",
            {"ignore_notes": "true"},
        ),
        ("time,id,interval,flow / @ 08:00,a,15,90 / @ 08:15,a,15,45", {}),
        ("time,id,Duration (s),flow / @ 08:00,a,900,90 / @ 08:15,a,900,45", {}),
        ("time,id,period,flow / @ 08:00,a,AM peak,90 / @ 08:15,a,AM peak,45", {}),
        ("time,id,flow,valid / @ 08:00,a,90,1 / @ 08:15,a,45,TRUE / @ 08:30,a,0,0", {}),
        ("time,id,flow,Status / @ 08:00,a,90,OK / @ 08:15,a,45, / @ 08:30,a,0,Fault", {}),
        (
            "time,id,flow,q / @ 08:00,a,90,1 / @ 08:15,a,45,2.0 / @ 08:30,a,0,3",
            {"quality_column": "q", "valid_quality": "1,2"},
        ),
        ("time,id,flow,status / @ 08:00,a,90,x / @ 08:15,a,45,y", {"ignore_columns": "status"}),
        ("time,a (H Street) / @ 08:00,90 / @ 08:15,45", {}),
        ("time,a (S) / @ 08:00,90 / @ 08:15,45", {}),
        ("time,a (100 m north) / @ 08:00,90 / @ 08:15,45", {}),
        ("time,id,Flow (veh/h) / @ 08:00,a,90 / @ 08:15,a,45", {"flow_unit": "veh/interval"}),
        ("Time (GMT),id,flow / @ 09:00,a,90 / @ 09:15,a,45", {"time_zone": "Europe/Berlin"}),
        ("time,id,flow,truck_count / @ 08:00,a,90,9 / @ 08:15,a,45,4", {}),
        ("time,id,Volume,Speed,Speed limit / @ 08:00,a,90,9,50 / @ 08:15,a,45,4,50", {}),
        ("time,id,flow,speed,status_speed / @ 08:00,a,90,9,7 / @ 08:15,a,45,4,bad", {}),
        ("time,a,c,c status / @ 08:00,90,1,bad / @ 08:15,45,1,bad", {}),
        ("time,a,Valid a / @ 08:00,90,1 / @ 08:15,45,1 / @ 08:30,0,0", {}),
        ("time,id,flow,completeness / @ 08:00,a,90,100% / @ 08:15,a,45,100 / @ 08:30,a,0,0", {}),
        ("date,time,id,flow / 140324,08:00,a,90 / 140324,08:15,a,45", {"date_order": "dmy"}),
        ("id,time,a,Sum / 1,@ 08:00,90,90 / 2,@ 08:15,45,45", {}),
        (
            "Report for @ / Detector,08:00,08:15,Total / a,90,45,135",
            {"start": "2024-03-14", "ignore_notes": "true"},
        ),
        ("date,id,08:00-08:15,08:15-08:30 / @,a,90,45", {}),
        (f"date,id,{join_cells(f'Q{n}' for n in range(1, 97))} / @,a,{',' * 32}90,45", {}),
        (
            "@ 08:00;a;90 / @ 08:15;a;45;x",
            {"no_header": "1", "timestamp_column": "1", "detector_column": "2", "flow_column": "3"},
        ),
    ],
)
def test_table_gives_the_right_readings(text, options):
    assert get_cells(parse_table(text, **options).merge_blocks()) == pytest.approx(EXPECTED)


@pytest.mark.parametrize(
    ("text", "option"),
    [
        ("date,time,id,flow / @,800,a,90 / @,815,a,45", "--time-unit"),
        ("time,id,flow / 28800,a,90 / 29700,a,45", "--date-column"),
        ("time,id,flow / @ 07:45-08:00,a,90", "--time-suffix"),
        ("time,utc_offset,id,flow / @ 09:00,60,a,90", "--time-zone"),
        ("Time (CET),id,flow / @ 09:00,a,90", "--time-zone"),
        ("time,id,Flow (pcu/h) / @ 08:00,a,90", "--flow-unit"),
        ("time,id,Flow (veh/h/lane) / @ 08:00,a,90", "--flow-unit"),
        ("time,id,Flow (veh/24 h) / @ 08:00,a,90", "--source-interval"),
        ("time,id,flow,Speed (ft/s) / @ 08:00,a,90,50", "--speed-unit"),
        ("time,id,interval,flow / @ 08:00,a,5,90", "--period-unit"),
        ("time,id,flow,status / @ 08:00,a,90,1", "--valid-quality"),
        ("time,id,Avg Volume / @ 08:00,a,90", "--flow-column"),
        ("time,id,Count,Truck Count / @ 08:00,a,90,9", "--flow-column"),
        ("time,id,flow_h / @ 08:00,a,90", "--flow-unit"),
        ("time,a (A1/H Street) / @ 08:00,90", "--flow-unit"),
        ("time,id,flow,coverage / @ 08:00,a,90,50", "--invalid-quality"),
        ("time,a,status,b,status / @ 08:00,90,ok,0,bad", "--quality-column"),
        ("date,end time,id,flow / @,00:00,a,90", "--midnight"),
        ("date,time,id,flow / @,00:00,a,90 / @,24:00,a,90", "--time-position"),
        ("time|id|flow / @ 08:00|a|1.240", "--decimal-mark"),
        (
            "time,id,Richtung,flow / @ 08:00,a,N,1 / @ 08:00,a,S,2 / @ 08:15,a,N,3 / @ 08:15,a,S,4",
            "--detector-column",
        ),
    ],
)
def test_statement_that_is_not_understood_names_its_option(text, option):
    try:
        parsed = parse_table(text)
    except InputError as error:
        assert option in str(error)
    else:
        assert parsed.accepted_count == 0 and option in parsed.describe_rejections()[0]


@pytest.mark.parametrize(("label", "speed"), [("Speed (mi/hr)", 16.09344), ("Speed (m/sec)", 36)])
def test_speed_unit_spellings(label, speed):
    parsed = parse_table(f"time,id,flow,{label} / @ 08:00,a,1,10")
    assert get_cells(parsed.merge_blocks(), quantity="speed") == {(0, "a"): pytest.approx(speed)}


@pytest.mark.parametrize("detector_id", ["7_N", "N-7", "north/7"])
def test_id_is_matched_with_those_of_the_site(detector_id):
    parsed = parse_table("time,station,dir,flow / @ 08:00,7,N,5", detector_ids=[detector_id])
    assert get_cells(parsed.merge_blocks()) == {(0, detector_id): 5}


@pytest.mark.parametrize(
    "document",
    [
        {"interval_s": 300, "readings": [{"timestamp": START, "detector_id": "a", "flow": 9}]},
        {"readings": [{"timestamp": START, "detector_id": "a", "flow": 9, "duration_min": 5}]},
        {"readings": [{"timestamp": START, "end": START + 300, "detector_id": "a", "flow": 9}]},
    ],
)
def test_period_that_json_states_is_used(document):
    assert get_causes(parse_body(json.dumps(document))) == {0: "wrong_interval"}
    [parts] = parse_body(json.dumps(document), parameters=QUARTER_HOURS).parts
    assert (parts.period_s, get_cells(parts.block)) == (300, {(0, "a"): 9})


@pytest.mark.parametrize("interval_s", [900, 3600])
@pytest.mark.parametrize("direction", [1, -1])
def test_repeated_hour_is_resolved_by_the_order_of_the_rows(interval_s, direction):
    timestamps = range(1698526800, 1698548400, interval_s)  # 2023-10-29, 21:00 to 03:00 UTC
    times = [datetime.fromtimestamp(time, ZoneInfo("Europe/Berlin")) for time in timestamps]
    lines = [f"{time:%Y-%m-%d %H:%M},{index},{index}" for index, time in enumerate(times)]
    parameters = create_parameters(interval_s=interval_s, time_zone="Europe/Berlin")
    block = parse_body(
        "\n".join(["time,a,b", *lines[::direction]]), parameters=parameters
    ).merge_blocks()
    assert block.timestamps.tolist() == list(timestamps)
    assert block.values["flow"][:, 1].tolist() == list(range(len(times)))


def test_repeated_hour_in_a_file_sorted_by_local_time_is_rejected():
    lines = [f"2023-10-29 02:{minute:02},a,{index}" for minute in (0, 15, 30) for index in (1, 2)]
    parsed = parse_table(" / ".join(["time,id,flow", *lines]), time_zone="Europe/Berlin")
    assert (parsed.accepted_count, parsed.rejection_counts) == (0, {"invalid_timestamp": 6})


def test_parts_are_summed_across_the_files_of_an_import(tmp_path):
    paths = [tmp_path / f"{index}.csv" for index in range(4)]
    for index, path in enumerate(paths):
        path.write_text(f"time,id,flow\n{START + 300 * index},a,{index + 1}\n")
    results = parse_paths(paths, QUARTER_HOURS, source_interval=300)
    assert get_cells(*(result.merge_blocks() for result in results)) == {(0, "a"): 6}
    assert [result.rejection_counts for result in results] == [{}, {}, {}, {"incomplete": 1}]


def test_file_that_would_replace_another_is_refused(tmp_path):
    for name, flow in (("k7.csv", 1), ("k9.csv", 2)):
        (tmp_path / name).write_text(f"time,a\n{START},{flow}\n{START + 60},{flow}\n")
    with pytest.raises(InputError, match=r"same 2 readings.*--detector-column"):
        parse_paths([tmp_path / "k7.csv", tmp_path / "k9.csv"])


@pytest.mark.parametrize("has_arrow", [True, False])
def test_result_is_independent_of_blocks_windows_and_row_order(tmp_path, monkeypatch, has_arrow):
    """The date order and the decimal mark are proved only by the last line."""
    generator, start = random.Random(0), datetime(2024, 3, 1)
    parts = {(index, key): generator.randrange(1000, 2000) for index in range(600) for key in "ab"}
    lines = [
        f'{start + timedelta(minutes=5 * index):%d/%m/%Y %H:%M};"{key}";{flow / 1000:.3f}'
        for (index, key), flow in parts.items()
    ]
    generator.shuffle(lines)
    lines[100:100] = ["", "time;id;flow", "01/03/2024 00:00;c;1"]
    (tmp_path / "parts.csv").write_text(
        "\r\n".join(["time;id;flow", *lines, "14/03/2024 08:00;a;0,5"])
    )
    monkeypatch.setattr(csv_cells, "BLOCK_LENGTH", 500)
    monkeypatch.setattr(csv_cells, "ARROW_BLOCK_LENGTH", 2000)
    monkeypatch.setattr(csv_cells, "find_spec", lambda _: has_arrow)
    monkeypatch.setattr(sample_set, "WINDOW_SAMPLE_COUNT", 50)
    [parsed] = parse_paths([tmp_path / "parts.csv"], QUARTER_HOURS)
    first_minute = -(13 * 24 + 8) * 60
    assert get_cells(parsed.merge_blocks()) == {
        (first_minute + 5 * index, key): sum(parts[index + offset, key] for offset in range(3))
        for index, key in parts
        if index % 3 == 0
    }
    assert get_causes(parsed) == {104: "unknown_detector", 1205: "incomplete"}


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("date", ["2024-03-13", DAY])
def test_adjacent_rows_prove_the_date_of_an_end_time_at_midnight(date, direction):
    times = ["2024-03-13,23:45", f"{date},00:00"]
    lines = [f"{time},{key},{index}" for key in "ab" for index, time in enumerate(times)]
    parsed = parse_table(" / ".join(["date,end time,id,flow", *lines[::direction]]))
    expected = {(-510 + 15 * index, key): index for key in "ab" for index in range(2)}
    assert get_cells(parsed.merge_blocks()) == expected


def test_doubtful_occupancy_unit_refuses_a_file_but_not_a_request(tmp_path):
    text = "time,id,flow,occupancy\n" + "".join(
        f"{START + 60 * minute},a,1,{value}\n" for minute, value in enumerate([0.5, 0.7, 3])
    )
    reply = parse_body(text).get_reply()  # 0.5 may be 0.5% or 50%
    assert (reply["accepted"], reply["ignored_values"]) == (3, {"occupancy": 3})
    (tmp_path / "night.csv").write_text(text)
    with pytest.raises(InputError, match="33% of the occupancies exceed 1; set --occupancy-unit"):
        parse_paths([tmp_path / "night.csv"])


@pytest.mark.parametrize("interval_s", [60, 300, 3600])
@pytest.mark.parametrize("row_count", [1, 3])  # a feed may repeat its latest rows
def test_live_feed_in_local_time_loses_nothing_in_the_repeated_hour(
    monkeypatch, interval_s, row_count
):
    parameters = create_parameters(interval_s=interval_s, time_zone="Europe/Berlin")
    timestamps, stored = range(1698526800, 1698552000, interval_s), {}
    for end in range(row_count, len(timestamps) + 1):
        sent = timestamps[end - row_count : end]
        times = [datetime.fromtimestamp(time, ZoneInfo("Europe/Berlin")) for time in sent]
        lines = [f"{time:%Y-%m-%d %H:%M},a,{time.timestamp() // 60 % 1000}" for time in times]
        monkeypatch.setattr("tests.support.readings.NOW", sent[-1] + interval_s + 20)
        parsed = parse_body(
            "\n".join(["time,id,flow", *lines]), parameters=parameters, max_delay="900"
        )
        cells = get_cells(parsed.merge_blocks())
        assert all(flow == (START / 60 + minute) % 1000 for (minute, _), flow in cells.items())
        stored |= cells
    assert len(stored) == len(timestamps)


def test_equal_counts_in_both_passes_are_no_duplicate_in_a_file_without_others():
    lines = [f"2023-10-29 0{hour}:00,a,5" for hour in (0, 1, 2, 2, 3)]
    parameters = create_parameters(interval_s=3600, time_zone="Europe/Berlin")
    assert (
        parse_body("\n".join(["time,id,flow", *lines]), parameters=parameters).accepted_count == 5
    )
