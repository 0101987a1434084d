import pytest

from splitcast.errors import InputError
from tests.support.readings import get_cells, parse_paths
from tests.support.tables import DAY, QUARTER_HOURS, create_workbook

HEADER, ROW = ["Time", "Detector", "Flow"], [f"{DAY} 08:00", "a", 300]


@pytest.fixture
def read_sheets(tmp_path):
    def read_workbook(*sheets):
        content = create_workbook({f"Sheet{index}": rows for index, rows in enumerate(sheets)})
        (tmp_path / "counts.xlsx").write_bytes(content)
        return parse_paths([tmp_path / "counts.xlsx"], QUARTER_HOURS)[0].merge_blocks()

    return read_workbook


@pytest.mark.parametrize(
    "rows",
    [
        [HEADER, ["12/03/2024 08:00", "a", 1]],
        [["Time", "Detector", "Flow (pcu/h)"], ROW],
        [[f"{DAY} 08:15", "a", 1]],
        [[(45366, "date"), "a", 1]],
    ],
)
def test_unreadable_worksheet_with_readings_is_not_skipped(read_sheets, rows):
    with pytest.raises(InputError, match=r"\['Sheet0', 'Sheet1'\]; choose one with --sheet"):
        read_sheets([HEADER, ROW], rows)


def test_worksheets_without_readings_are_skipped(read_sheets):
    notes = [["Exported", f"{DAY} 10:00"], ["Lanes", 2], ["Date", DAY, "Total", 300]]
    locations = [["Detector", "Latitude", "Longitude"], ["a", 48.1, 9.2]]
    assert get_cells(read_sheets(notes, [], [HEADER, ROW], locations)) == {(0, "a"): 300}


@pytest.mark.parametrize(
    ("labels", "cells", "expected"),
    [
        (["Flow\n(veh/h)", "Speed\n(m/s)"], [1200, 10], {"flow": 300, "speed": 36}),
        (["Flow", "Occupancy (%)"], [300, (0.125, "percent")], {"flow": 300, "occupancy": 0.125}),
        (["Flow", "Occupancy (%)"], [300, 12.5], {"flow": 300, "occupancy": 0.125}),
        (["Flow", "Occupancy"], [300, "0.5%"], {"flow": 300, "occupancy": 0.005}),
        (["Flow", "Speed", "Occ (%)"], [9, 90, 0.5], {"flow": 9, "speed": 90, "occupancy": 0.005}),
        (["Flow", "Expiry"], [300, (2958465.99999996, "date")], {"flow": 300}),
        (["Flow", "Speed"], ["1.200", "81,5"], {"flow": 1200, "speed": 81.5}),
    ],
)
def test_cells_give_the_values_that_they_show(read_sheets, labels, cells, expected):
    block = read_sheets([HEADER[:2] + labels, ROW[:2] + cells])
    assert {key: array.item() for key, array in block.values.items()} == pytest.approx(expected)


def test_numeric_cell_proves_no_decimal_mark_for_a_text(read_sheets):
    assert get_cells(read_sheets([[*HEADER, "Speed"], [*ROW[:2], "1.200", 81.5]])) == {}


def test_time_cell_of_24_hours_is_an_end_time(read_sheets):
    rows = [[DAY, (quarter / 96, "time"), "a", quarter] for quarter in (95, 96)]
    assert get_cells(read_sheets([["Date", *HEADER], *rows])) == {(930, "a"): 95, (945, "a"): 96}


@pytest.mark.parametrize("flow", [0, 20, 60, 600])
def test_percent_label_holds_in_a_workbook_without_percent_formats(read_sheets, flow):
    rows = [[*HEADER, "Occupancy (%)"], [*ROW[:2], flow, 0.6]]
    block = read_sheets(rows)
    assert block.values["occupancy"].item() == pytest.approx(0.006)


def test_percent_label_is_overridden_only_if_the_flows_disprove_it(read_sheets):
    header = [*HEADER, "Occupancy (%)", "Trucks"]
    block = read_sheets([[*header, "Speed"], [*ROW[:2], 20, 0.6, (0.1, "percent"), 80]])
    assert block.values["occupancy"].item() == pytest.approx(0.006)
    with pytest.raises(InputError, match="--occupancy-unit"):
        read_sheets([header, [*ROW[:2], 60, 0.6, (0.1, "percent")]])


def test_long_passages_without_speeds_prove_no_percentages(read_sheets):
    with pytest.raises(InputError, match="--occupancy-unit"):
        read_sheets([[*HEADER, "Occupancy (%)"], [*ROW[:2], 30, (0.45, "percent")]])


@pytest.mark.xfail(strict=True, reason="IY4: number formats are known per workbook, not per cell")
def test_small_percentage_with_a_high_flow_is_no_fraction(read_sheets):
    rows = [[*HEADER, "Occupancy (%)", "Trucks"], [*ROW[:2], 300, 0.6, (0.1, "percent")]]
    assert read_sheets(rows).values["occupancy"].item() == pytest.approx(0.006)


@pytest.mark.xfail(strict=True, reason="IX6: number formats are known per workbook, not per cell")
def test_percent_format_of_another_column_needs_no_option(read_sheets):
    rows = [[*HEADER, "Occupancy (%)", "Trucks"], [*ROW[:2], 60, 0.6, (0.1, "percent")]]
    assert read_sheets(rows).values["occupancy"].item() == pytest.approx(0.006)
