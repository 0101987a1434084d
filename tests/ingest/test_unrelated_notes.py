"""Extra rows, unit lists and other worksheets must not change the rows."""

import pytest

from tests.ingest.test_periods import list_flows, post_seconds
from tests.support.readings import create_parameters, get_cells, parse_paths
from tests.support.tables import DAY, QUARTER_HOURS, create_workbook, parse_table

BERLIN = create_parameters(interval_s=900, time_zone="Europe/Berlin")
EXPECTED = {(0, "a"): 90}


def test_two_pairs_of_extra_rows_change_no_whole_interval():
    expected = dict.fromkeys(range(0, 7200, 60), 10)
    assert list_flows(post_seconds(sorted([*expected, 630, 690, 810, 870]))) == expected


def test_hourly_in_a_unit_list_is_not_discarded():
    text = 'time,id,flow,speed,units / @ 09:00,a,360,50,"veh, hourly; km/h"'
    assert get_cells(parse_table(text, BERLIN).merge_blocks()) == EXPECTED


def test_percent_format_of_another_worksheet_is_irrelevant(tmp_path):
    rows = [["Time", "Detector", "Flow", "Occupancy (%)"], [f"{DAY} 08:00", "a", 300, 0.6]]
    notes = [["Site", "a", "HGV share", (0.1, "percent")]]
    (path := tmp_path / "counts.xlsx").write_bytes(
        create_workbook({"Counts": rows, "Notes": notes})
    )
    block = parse_paths([path], QUARTER_HOURS)[0].merge_blocks()
    assert block.values["occupancy"].item() == pytest.approx(0.006)
