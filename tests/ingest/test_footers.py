"""Lines below or between the rows, which may describe the rows or a summary."""

import pytest

from tests.ingest.test_titles import BERLIN, OPTIONS
from tests.support.readings import get_cells
from tests.support.tables import describe_refusal, parse_table

LONG_ROWS = ["time,id,flow,speed", *(f"@ {n // 4}:{n % 4 * 15:02},a,90,50" for n in range(40))]
WIDE_TABLE = "time,a / @ 09:00,88"


def insert_note(note, index, is_padded):
    lines = [line + "," * (3 - line.count(",")) * is_padded for line in note.split(" / ")]
    return " / ".join([*LONG_ROWS[:index], *lines, *LONG_ROWS[index:]])


@pytest.mark.parametrize("index", [20, 41])
@pytest.mark.parametrize("is_padded", [False, True])
@pytest.mark.parametrize(
    ("note", "option"),
    [
        ("Flows on Main Street in veh/h", "flow_unit"),
        ("Flows on Route 66 in veh/h / Total,760", "flow_unit"),
        ("15-minute flows in veh/h", "flow_unit"),
        ("Flow (veh/h), speed (km/h)", "flow_unit"),
        ("Unit: veh/h, not validated", "flow_unit"),
        ("Alle Angaben in Kfz/h / Seite: 1", "flow_unit"),
        ("Flows in veh/h for all vehicle classes", "flow_unit"),
        ("Unit: veh/h (blank = no data)", "flow_unit"),
        ("Note: speeds are in mph (not km/h)", "speed_unit"),
        ("Values are hourly rates", "flow_unit"),
        ("Speed is measured in mph", "speed_unit"),
        ("Data recorded in UTC", "time_zone"),
    ],
)
def test_note_on_the_rows_needs_its_option(note, option, is_padded, index):
    text = insert_note(note, index, is_padded)
    assert option.replace("_", "-") in describe_refusal(text, parameters=BERLIN)
    assert parse_table(text, BERLIN, **{option: OPTIONS[option]}).accepted_count == 40


@pytest.mark.parametrize("is_padded", [False, True])
@pytest.mark.parametrize(
    "note",
    [
        "Data is updated once per hour",
        "AM peak,08:00,1200 veh/h",
        "Summary in veh/h / Morning,1200",
        "Flow (veh/h) / 08:00,1200",
        "Speed limits are in mph",
        "Updates are hourly",
        "Speed bins in mph",
        "Multiply by 4 for veh/h",
        "Flow in veh/h: 1200 (peak)",
        "Volumes in veh/day are in the summary",
        "Rainfall in mm/h",
        "Flows in veh/h,No",
        "https://example.org/data/h",
        "Source: SCOOT UTC",
        "Prepared in MDT office",
    ],
)
def test_summary_or_credit_needs_no_option(note, is_padded):
    assert parse_table(insert_note(note, 41, is_padded), BERLIN).accepted_count == 40


def test_prose_on_speeds_refuses_no_wide_table():
    assert parse_table(f"{WIDE_TABLE} / Contact us for speed data").accepted_count == 1


def test_label_takes_precedence_over_a_mention():
    text = "time,id,flow,speed (km/h) / @ 09:00,a,90,50 / Speeds were converted from mph"
    assert parse_table(text).accepted_count == 1


@pytest.mark.parametrize("note", ["Speeds in km/h", "Unit: km/h", "Values are average speeds"])
def test_footer_names_the_quantity_of_a_wide_table(note):
    assert "--quantity" in describe_refusal(f"{WIDE_TABLE} / {note}")
    assert parse_table(f"Traffic counts / {WIDE_TABLE} / {note}").accepted_count == 1


@pytest.mark.parametrize(("title", "row_count"), [("Avg Speed", 1), ("Speed - not recorded", 2)])
def test_later_wide_table_of_another_quantity_is_rejected(title, row_count):
    parsed = parse_table(f"Volume / {WIDE_TABLE} / {title} / {WIDE_TABLE.replace(':00', ':15')}")
    assert len(get_cells(parsed.merge_blocks())) == row_count


@pytest.mark.parametrize(
    ("text", "option"),
    [
        (f"{WIDE_TABLE} / Unit: veh/h,N", "--flow-unit"),
        (f"Traffic counts / Speeds in km/h,N / {WIDE_TABLE}", "--quantity"),
    ],
)
def test_direction_after_a_statement_does_not_discard_it(text, option):
    assert option in describe_refusal(text)
