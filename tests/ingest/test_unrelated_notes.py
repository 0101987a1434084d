"""Notes in titles, unit lists and other worksheets must not change the rows."""

from contextlib import suppress

import pytest

from splitcast.errors import InputError
from tests.ingest.test_periods import list_flows, parse_seconds
from tests.support.readings import create_parameters, get_cells, parse_paths
from tests.support.tables import DAY, QUARTER_HOURS, create_workbook, parse_table

BERLIN = create_parameters(interval_s=900, time_zone="Europe/Berlin")
EXPECTED = {(0, "a"): 90}


def read_block(title, hour=9):
    return parse_table(f"{title} / time,id,flow,speed / @ {hour}:00,a,90,50", BERLIN).merge_blocks()


def test_date_does_not_discard_the_zone_of_the_rows():
    with suppress(InputError):
        assert get_cells(read_block("Timestamps exported in UTC for @", hour=8)) == EXPECTED


@pytest.mark.parametrize("note", ["export 2026-06-16 UTC", "extracted from UTC system"])
def test_zone_of_an_export_note_is_not_applied(note):
    with suppress(InputError):
        assert get_cells(read_block(f"Traffic counts ({note})")) == EXPECTED


def test_figure_after_a_hyphen_states_no_row_unit():
    with suppress(InputError):
        assert read_block("High Street-30 mph zone").values["speed"].item() == 50


@pytest.mark.xfail(strict=True, reason="IZ4: two pairs of extra rows look like parts")
def test_two_pairs_of_extra_rows_change_no_whole_interval():
    expected = dict.fromkeys(range(0, 7200, 60), 10)
    assert list_flows(parse_seconds(sorted([*expected, 630, 690, 810, 870]))) == expected


def test_hourly_in_a_unit_list_is_not_discarded():
    with suppress(InputError):
        text = 'time,id,flow,speed,units / @ 09:00,a,360,50,"veh, hourly; km/h"'
        assert get_cells(parse_table(text, BERLIN).merge_blocks()) == EXPECTED


@pytest.mark.parametrize(
    "title", ["Exported 2026-06-16 10:00 CEST (UTC+2)", "Period,@,Exported,2026-06-16 10:00 UTC"]
)
@pytest.mark.xfail(strict=True, reason="IZ6: the zone may be that of the rows")
def test_export_time_needs_no_option(title):
    assert get_cells(read_block(title)) == EXPECTED


@pytest.mark.xfail(strict=True, reason="IZ7: formats of all worksheets count")
def test_percent_format_of_another_worksheet_is_irrelevant(tmp_path):
    rows = [["Time", "Detector", "Flow", "Occupancy (%)"], [f"{DAY} 08:00", "a", 300, 0.6]]
    notes = [["Site", "a", "HGV share", (0.1, "percent")]]
    (path := tmp_path / "counts.xlsx").write_bytes(
        create_workbook({"Counts": rows, "Notes": notes})
    )
    block = parse_paths([path], QUARTER_HOURS)[0].merge_blocks()
    assert block.values["occupancy"].item() == pytest.approx(0.006)


@pytest.mark.xfail(strict=True, reason="IZ1, IZ2, IZ3: the scope of a note is misjudged")
@pytest.mark.parametrize(
    ("title", "hour"),
    [
        ("Timestamps exported (UTC) for @", 8),
        ("Timestamps (exported in UTC) / Europe/Berlin", 8),
        ("Traffic counts [export 2026-06-16 UTC]", 9),
        ("High Street-30 (mph)", 9),
    ],
)
def test_other_spellings_of_a_note_are_read_correctly_or_refused(title, hour):
    with suppress(InputError):
        assert get_cells(read_block(title, hour), quantity="speed") == {(0, "a"): 50}
