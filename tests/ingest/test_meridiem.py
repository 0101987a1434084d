"""AM and PM in a column of their own."""

import pytest

from tests.support.readings import get_cells
from tests.support.tables import describe_refusal, parse_table


def read_flows(text, **options):
    parsed = parse_table(text, source_interval="900", **options)
    assert not parsed.rejection_counts
    return get_cells(parsed.merge_blocks())


EXPECTED = {(-465, "a"): 1, (-180, "a"): 2, (255, "a"): 3, (540, "a"): 4}
ROWS = [("12:15", "AM", 1), ("5:00", "a.m.", 2), ("12:15", "pm", 3), ("05:00", "p.\xa0m.", 4)]


@pytest.mark.parametrize(
    ("header", "row"),
    [
        ("Date,Time,AM/PM,Station,Count", "@,{},{},a,{}"),
        ("Date,Time,,Station,Count", "@,{}:00,{},a,{}"),
        ("Time,ampm,a", "@ {},{},{}"),
    ],
)
def test_meridiem_column_is_a_part_of_the_time(header, row):
    assert read_flows(" / ".join([header, *(row.format(*item) for item in ROWS)])) == EXPECTED


@pytest.mark.parametrize(
    "rows",
    [
        "@ 5:00,,a,2",
        "@ 5:00,0,a,2 / @ 17:00,1,a,4",
        "@T00:00:00-05:00,x,a,2",
        "@T04:00-01:00,x,a,2",
    ],
)
def test_times_of_24_hours_need_no_value_under_the_label(rows):
    assert read_flows(f"time,AM/PM,id,flow / {rows}")[-180, "a"] == 2


def test_time_of_12_hours_needs_a_value_under_the_label():
    parsed = parse_table("time,AM/PM,id,flow / @ 4:00,PM,a,1 / @ 5:00,,a,4", source_interval="900")
    assert parsed.rejection_counts == {"invalid_timestamp": 1}


def test_single_letters_are_read_under_the_label():
    rows = (f"@ {clock},{cell[0]},a,{flow}" for clock, cell, flow in ROWS)
    assert read_flows(" / ".join(["time,AM/PM,id,flow", *rows])) == EXPECTED


@pytest.mark.parametrize("label", ["AM/PM", "Peak"])
@pytest.mark.parametrize("time", ["@ 17:00", "@ 5:00 PM", "@T17:00:00Z"])
def test_meridiem_that_agrees_with_the_time_changes_nothing(label, time):
    assert read_flows(f"time,{label},id,flow / {time},PM,a,4") == {(540, "a"): 4}


@pytest.mark.parametrize(
    "text",
    [
        "time,AM/PM,id,flow / @ 5:00,nachm.,a,4",
        "time,Peak,id,flow / @ 5:00,PM,a,4",
        "date,time,AM/PM,id,flow / @,5:00-5:15,PM,a,4",
        "date,start,end,AM/PM,id,flow / @,5:00,5:15,PM,a,4",
    ],
)
def test_doubtful_meridiem_rejects_its_row(text):
    assert "--ignore-columns" in describe_refusal(text)
    label = "Peak" if "Peak" in text else "AM/PM"
    assert read_flows(text, ignore_columns=label) == {(-180, "a"): 4}
