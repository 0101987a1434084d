"""End times, the hour 24 and days with a clock change."""

from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

from tests.support.readings import START, create_parameters, get_cells, parse_paths
from tests.support.tables import describe_refusal, parse_table

BERLIN = ZoneInfo("Europe/Berlin")
SPRING, AUTUMN = "2024-03-31", "2024-10-27"


def read_flows(lines, interval_s=900):
    """Return the flows by local time and UTC offset, such as "02:15+0100"."""
    parameters = create_parameters(interval_s=interval_s, time_zone=BERLIN.key)
    cells = get_cells(parse_table(" / ".join(lines), parameters).merge_blocks())
    return {
        f"{datetime.fromtimestamp(START + 60 * minute, BERLIN):%H:%M%z}": flow
        for (minute, _), flow in cells.items()
    }


def format_quarter(index):
    return "{:02}:{:02}".format(*divmod(15 * index, 60))


def test_midnight_is_placed_in_the_zone_of_a_column():
    rows = (f"2024-03-31,{clock},a,9,Europe/London" for clock in ("00:00", "02:00"))
    parameters = create_parameters(interval_s=3600, time_zone="Europe/Berlin")
    parsed = parse_table(" / ".join(["date,end time,id,flow,tz", *rows]), parameters)
    assert parsed.merge_blocks().timestamps.tolist() == [1711839600, 1711843200]


@pytest.mark.parametrize("time", ["@,{} - {}", "@,{} to {}", ",@ {} - @ {}"])
def test_range_that_ends_at_24_moves_no_row(time):
    rows = [f"{time.format('23:30', '23:45')},a,1", f"{time.format('23:45', '24:00')},a,2"]
    header = "date,time,id,flow" if time[0] == "@" else "note,time,id,flow"
    assert read_flows([header, *rows]) == {"23:30+0100": 1, "23:45+0100": 2}


@pytest.mark.parametrize("time", ["14.03.2024 {}:00", "@T{}:00:00"])
def test_hour_24_in_a_single_column_proves_end_times(time):
    rows = [f"{time.format(hour)},a,{hour}" for hour in (23, 24)]
    assert read_flows(["time,id,flow", *rows], 3600) == {"22:00+0100": 23, "23:00+0100": 24}


@pytest.mark.parametrize("interval_s", [900, 3600])
def test_range_across_the_autumn_change_proves_no_utc_offset(interval_s):
    def format_row(index):
        start, end = (
            datetime.fromtimestamp(first + item * interval_s, BERLIN) for item in (index, index + 1)
        )
        return f"{start:%F,%H:%M}-{end:%H:%M},a,{index + 1}"

    first = datetime.fromisoformat(f"{AUTUMN}T00:00+02:00").timestamp()
    indexes = range(25 * 3600 // interval_s)
    flows = read_flows(["date,time,id,flow", *map(format_row, indexes)], interval_s)
    assert flows == {
        f"{datetime.fromtimestamp(first + index * interval_s, BERLIN):%H:%M%z}": index + 1
        for index in indexes
    }


def test_whole_day_without_a_midnight_needs_the_time_position():
    rows = [f"@,{format_quarter(index)},a,1" for index in range(1, 96)]
    assert "--time-position" in describe_refusal(" / ".join(["date,time,id,flow", *rows]))
    assert len(read_flows(["date,start time,id,flow", *rows])) == 95


@pytest.mark.parametrize("date", [SPRING, AUTUMN])
def test_end_at_midnight_on_a_day_with_a_clock_change(date):
    assert list(read_flows(["date,start,end,id,flow", f"{date},23:45,00:00,a,7"]).values()) == [7]


def test_whole_serial_number_as_an_end():
    assert read_flows(["start,end,id,flow", "45365.98958333,45366,a,7"]) == {"23:45+0100": 7}


@pytest.mark.parametrize("label", ["02:00", "03:00"])
def test_zeros_of_the_skipped_hour_replace_no_count(label):
    times = map(format_quarter, range(8, 13))
    rows = [f"{SPRING},{time},a,{7 if time == label else 0}" for time in times]
    assert read_flows(["date,end time,id,flow", *rows]) == {"01:45+0100": 7}


def test_one_pass_of_end_times_keeps_only_the_unambiguous_periods():
    rows = [f"{AUTUMN},{format_quarter(index)},a,{index}" for index in range(7, 14)]
    expected = {"01:30+0200": 7, "03:00+0100": 13}
    assert read_flows(["date,end time,id,flow", *rows]) == expected
    assert read_flows(["date,end time,id,flow", *rows[-2:]]) == {"03:00+0100": 13}


def test_missing_hourly_row_moves_no_other_to_the_first_pass():
    rows = [f"{AUTUMN},0{hour}:00,a,{hour}" for hour in range(1, 5)]
    assert read_flows(["date,end time,id,flow", *rows], 3600) == {"00:00+0200": 1, "03:00+0100": 4}


@pytest.mark.parametrize("interval_s", [900, 3600])
@pytest.mark.parametrize("is_wall_clock", [False, True])
def test_both_passes_of_end_times(interval_s, is_wall_clock):
    period, first = timedelta(seconds=interval_s), datetime(2024, 10, 26, 22, tzinfo=UTC)
    starts = [first + index * period for index in range(6 * 3600 // interval_s)]
    ends = [
        (start + period).astimezone(BERLIN) if is_wall_clock else start.astimezone(BERLIN) + period
        for start in starts
    ]
    rows = [f"{end:%F %R},a,{index}" for index, end in enumerate(ends)]
    expected = {f"{start.astimezone(BERLIN):%H:%M%z}": n for n, start in enumerate(starts)}
    assert read_flows(["end time,id,flow", *rows], interval_s) == expected


@pytest.mark.parametrize("offset", ["+0200", "+0100"])
@pytest.mark.parametrize(("interval_s", "period_s"), [(60, 30), (300, 60)])
def test_live_parts_are_summed_in_the_repeated_hour(
    monkeypatch, tmp_path, offset, interval_s, period_s
):
    start = datetime.fromisoformat(f"{AUTUMN} 02:10{offset}")
    monkeypatch.setattr("tests.support.readings.NOW", start.timestamp() + interval_s + 5)
    times = [start + timedelta(seconds=seconds) for seconds in range(0, interval_s, period_s)]
    lines = ["time,id,flow", *(f"{time:%F %T},a,10" for time in times)]
    (path := tmp_path / "counts.csv").write_text("\n".join(lines))
    parameters = create_parameters(interval_s=interval_s, time_zone=BERLIN.key)
    (parsed,) = parse_paths([path], parameters, max_delay=600)
    minute = (start.timestamp() - START) / 60
    assert get_cells(parsed.merge_blocks()) == {(minute, "a"): 10 * len(times)}
