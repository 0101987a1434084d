import io
from zipfile import ZipFile

import pytest

from splitcast.errors import InputError
from splitcast.ingest.formats import workbook_format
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
        (["Flow", "Occupancy"], [30, (0.45, "percent")], {"flow": 30, "occupancy": 0.45}),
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


@pytest.mark.parametrize(("flow", "speed"), [(20, 80), (60, ""), (30, ""), (100, 15), (600, 80)])
def test_percent_format_decides_whatever_the_traffic(read_sheets, flow, speed):
    rows = [[*HEADER, "Occupancy (%)", "Speed"], [*ROW[:2], flow, (0.6, "percent"), speed]]
    assert read_sheets(rows).values["occupancy"].item() == pytest.approx(0.6)


def create_occupancy_rows(*cells):
    rows = ([f"{DAY} 08:{15 * index:02}", "a", 300, cell] for index, cell in enumerate(cells))
    return [["Main Street"], [*HEADER, "Occupancy (%)"], *rows]


def test_one_cell_above_100_percent_rescales_no_other(read_sheets):
    block = read_sheets(create_occupancy_rows(*((item, "percent") for item in (0.25, 0.5, 1.2))))
    assert get_cells(block, quantity="occupancy") == {(0, "a"): 0.25, (15, "a"): 0.5}


def test_formats_of_a_title_and_a_footer_are_irrelevant(read_sheets):
    note = ["Site", "a", "HGV share", (0.1, "percent")]
    block = read_sheets([[], note, *create_occupancy_rows(0.6), note])
    assert block.values["occupancy"].item() == pytest.approx(0.006)


@pytest.mark.parametrize("plain_cell", [0.6, 12])
def test_column_with_mixed_formats_is_refused(read_sheets, plain_cell):
    with pytest.raises(InputError, match="one number format"):
        read_sheets(create_occupancy_rows((0.12, "percent"), plain_cell))


def test_small_percentages_with_unknown_formats_are_refused(read_sheets, monkeypatch):
    monkeypatch.setattr(workbook_format, "find_percent_formats", lambda *_: None)  # as in .xls
    with pytest.raises(InputError, match="--occupancy-unit"):
        read_sheets(create_occupancy_rows(0.6))
    assert read_sheets(create_occupancy_rows(50)).values["occupancy"].item() == 0.5


def test_option_settles_small_percentages_with_unknown_formats(tmp_path, monkeypatch):
    monkeypatch.setattr(workbook_format, "find_percent_formats", lambda *_: None)
    (path := tmp_path / "counts.xlsx").write_bytes(
        create_workbook({"Counts": create_occupancy_rows(0.6)})
    )
    for unit, expected in (("percent", 0.006), ("fraction", 0.6)):
        [parsed] = parse_paths([path], QUARTER_HOURS, occupancy_unit=unit)
        assert parsed.merge_blocks().values["occupancy"] == pytest.approx(expected)


def read_occupancy(path):
    return parse_paths([path], QUARTER_HOURS)[0].merge_blocks().values["occupancy"].item()


@pytest.mark.parametrize("first_column", ["A", "B", "AB"])
@pytest.mark.parametrize(
    ("cells", "expected"), [([(0.6, "percent"), 0.1], 0.6), ([0.6, (0.1, "percent")], 0.006)]
)
def test_percent_format_is_found_after_empty_columns(tmp_path, first_column, cells, expected):
    content = create_workbook({"Counts": [[*HEADER, "Occupancy (%)", "Trucks"], ROW + cells]})
    path = tmp_path / "counts.xlsx"
    with ZipFile(io.BytesIO(content)) as source, ZipFile(path, "w") as target:
        for name in source.namelist():
            text = source.read(name).decode()
            for row in (1, 2):
                text = text.replace("<row><c ", f'<row r="{row}"><c r="{first_column}{row}" ', 1)
            target.writestr(name, text)
    assert read_occupancy(path) == pytest.approx(expected)


@pytest.mark.parametrize("flow", [60, 300])
@pytest.mark.parametrize(
    ("types", "expected"),
    [(["float", "float"], 0.006), (["float", "percentage"], 0.006), (["percentage", "float"], 0.6)],
)
def test_format_of_another_ods_column_is_irrelevant(tmp_path, flow, types, expected):
    text = '<table:table-cell office:value-type="string" office:string-value="{}"/>'.format
    number = '<table:table-cell office:value-type="{}" office:value="{}"/>'.format
    rows = [
        map(text, [*HEADER, "Occupancy (%)", "Trucks"]),
        [*map(text, ROW[:2]), number("float", flow), *map(number, types, (0.6, 0.1))],
    ]
    empty = '<table:table-cell table:number-columns-repeated="2"/>'
    table = "".join(f"<table:table-row>{empty}{''.join(row)}</table:table-row>" for row in rows)
    with ZipFile(path := tmp_path / "counts.ods", "w") as archive:
        archive.writestr("mimetype", "application/vnd.oasis.opendocument.spreadsheet")
        archive.writestr("META-INF/manifest.xml", "<manifest/>")
        attributes = 'xmlns:table="urn:table" xmlns:office="urn:office" table:name="Counts"'
        archive.writestr("content.xml", f"<table:table {attributes}>{table}</table:table>")
    assert read_occupancy(path) == pytest.approx(expected)


def test_small_percentage_with_a_high_flow_is_no_fraction(read_sheets):
    rows = [[*HEADER, "Occupancy (%)", "Trucks"], [*ROW[:2], 300, 0.6, (0.1, "percent")]]
    assert read_sheets(rows).values["occupancy"].item() == pytest.approx(0.006)


def test_percent_format_of_another_column_needs_no_option(read_sheets):
    rows = [[*HEADER, "Occupancy (%)", "Trucks"], [*ROW[:2], 60, 0.6, (0.1, "percent")]]
    assert read_sheets(rows).values["occupancy"].item() == pytest.approx(0.006)


def test_percent_option_does_not_rescale_a_formatted_cell(tmp_path):
    content = create_workbook({"Counts": create_occupancy_rows((0.12, "percent"))})
    (path := tmp_path / "counts.xlsx").write_bytes(content)
    [parsed] = parse_paths([path], QUARTER_HOURS, occupancy_unit="percent")
    assert parsed.merge_blocks().values["occupancy"].item() == pytest.approx(0.12)


def test_percent_option_does_not_settle_mixed_formats(tmp_path):
    content = create_workbook({"Counts": create_occupancy_rows((0.12, "percent"), 0.12)})
    (path := tmp_path / "counts.xlsx").write_bytes(content)
    with pytest.raises(InputError, match="one number format"):
        parse_paths([path], QUARTER_HOURS, occupancy_unit="percent")
