"""Spreadsheet workbooks (.xlsx, .xls, .ods). A worksheet follows the rules of CSV."""

import csv
import re
import tempfile
import zipfile
from dataclasses import replace
from datetime import date, datetime, time, timedelta
from itertools import islice
from typing import IO

from python_calamine import CalamineError, CalamineSheet, CalamineWorkbook

from splitcast.errors import InputError
from splitcast.ingest.formats.csv_format import MAX_HEAD_LINE_COUNT, read_text
from splitcast.ingest.formats.workbook_styles import find_percent_formats
from splitcast.ingest.samples.column_names import QUANTITY_WORDS
from splitcast.ingest.samples.numbers import format_number
from splitcast.ingest.samples.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples.size_limit import check_memory
from splitcast.ingest.samples.source import format_option
from splitcast.ingest.samples.timestamps import format_clock
from splitcast.ingest.samples.validation import MAX_FRACTION_OUTLIER_SHARE
from splitcast.ingest.tables.header_row import NUMBER_CELL_PATTERN
from splitcast.ingest.tables.hints import MAX_TEXT_LENGTH, find_hints
from splitcast.ingest.tables.time_columns import DATE_CELL_PATTERN
from splitcast.region.table import find_decimal_marks, normalize_column_name

BYTES_PER_XML_BYTE = 3
HALF_SECOND = timedelta(seconds=0.5)
MIN_DAILY_VALUE_COUNT = 12
# The kinds of cells: a date, a time and a number. Any other is "s".
CELL_PATTERNS = {
    "d": DATE_CELL_PATTERN,
    "t": re.compile(r"(.*\d,?[ T])?\d\d?:\d\d.*|\d{10}(\d{2,4})?|[3-6]\d{4}\.\d+"),
    "n": NUMBER_CELL_PATTERN,
}


def read_workbook(stream: IO[bytes], context: ReadContext) -> SampleSet:
    """Read the stated worksheet, or the only one that holds readings."""
    source = context.source
    try:
        if zipfile.is_zipfile(stream):
            xml_size = sum(member.file_size for member in zipfile.ZipFile(stream).infolist())
            check_memory(source, xml_size * BYTES_PER_XML_BYTE)
        stream.seek(0)
        with CalamineWorkbook.from_filelike(stream) as workbook:
            names, stated_name = workbook.sheet_names, context.description.sheet
            sample_sets, errors, row_shapes, first_columns = {}, {}, {}, {}
            notes = {name: _read_notes(workbook, name, context) for name in names if len(names) > 1}
            for name in [name for name in names if stated_name in (None, name)]:
                with tempfile.TemporaryFile("w+", encoding="utf-8", newline="") as text:
                    sheet = workbook.get_sheet_by_name(name, load_merged_cells=False)
                    first_columns[name] = sheet.start[1] if sheet.start else 0
                    sheet_context, row_shapes[name] = _write_sheet(sheet, text, context)
                    del sheet  # frees its cells before the text is parsed
                    outer_notes = [name] if _is_note(name, context) else []
                    outer_notes += (row for key in notes if key != name for row in notes[key])
                    try:
                        sample_sets[name] = read_text(text, sheet_context, True, outer_notes)
                    except InputError as error:
                        errors[name] = error
    except (CalamineError, zipfile.BadZipFile) as error:
        raise InputError(f"{source} is not a readable workbook: {error}") from error
    # A worksheet that cannot be read is skipped only if its rows do not look like readings.
    known_shapes = {shape.replace("d", "t") for name in sample_sets for shape in row_shapes[name]}
    data_names = [
        name
        for name, shapes in row_shapes.items()
        if name in sample_sets or any(_may_be_reading(shape, known_shapes) for shape in shapes)
    ]
    if len(data_names) > 1 or not row_shapes:
        raise InputError(
            f"{source} has the worksheets {data_names or names}; choose one with "
            f"{format_option('sheet')}"
        )
    if (name := next(iter(data_names or errors))) in errors:
        raise errors[name]
    _apply_percent_formats(sample_sets[name], stream, name, first_columns[name])
    return sample_sets[name]


def _read_notes(workbook: CalamineWorkbook, name: str, context: ReadContext) -> list[str]:
    """Return the notes among the first rows of a worksheet, unless one of them may be a reading."""
    sheet, notes = workbook.get_sheet_by_name(name, load_merged_cells=False), []
    for row in islice(sheet.iter_rows() if sheet.height else (), MAX_HEAD_LINE_COUNT):
        cells = list(filter(None, (_format_cell(cell, context) for cell in row)))
        if _may_be_reading("".join(map(_classify_cell, cells)), set()):
            return []
        notes.append(", ".join(cells))
    return [text for text in notes if _is_note(text, context)]


def _is_note(text: str, context: ReadContext) -> bool:
    """Return whether `text` resembles a zone or a unit, or names another quantity."""
    words = normalize_column_name(text[:MAX_TEXT_LENGTH]).split("_")
    quantities = {QUANTITY_WORDS.get(word.removesuffix("s")) for word in words}
    return bool(find_hints(text) or quantities - {None, context.description.quantity or "flow"})


def _apply_percent_formats(
    sample_set: SampleSet, stream: IO[bytes], sheet_name: str, first_column: int
) -> None:
    """Read occupancies as fractions if their cells are formatted as percent, or refuse a mix.

    A cell that shows 12% holds the fraction 0.12, whatever its label says.
    """
    context, facts = sample_set.context, sample_set.facts
    low_count, count = sample_set.occupancy_counts
    unit = sample_set.get_unit("occupancy")
    if unit == "fraction" or not low_count:
        return
    # Titles and footers may have percentages too.
    windows = (samples["row"] for samples in sample_set.iterate_windows() if len(samples))
    numbers = [int(number) for item in windows for number in (item.min(), item.max())]
    rows = range(min(numbers, default=0), max(numbers, default=0) + 1)
    columns = {first_column + index for index in facts.occupancy_columns}
    formats = find_percent_formats(stream, sheet_name, rows, columns)
    if formats == {True} and facts.has_hidden_formats and 2 * low_count > count:
        facts.units["occupancy"] = "fraction"
        return
    if context.description.occupancy_unit and formats is None:
        return
    may_be_fractions = (
        facts.has_hidden_formats
        and unit == "percent"
        and low_count >= (1 - MAX_FRACTION_OUTLIER_SHARE) * count
    )
    if may_be_fractions if formats is None else any(formats):
        raise InputError(
            f"{context.source}: the occupancies up to 1 may be percentages, or fractions in cells "
            "that are formatted as percent; save them as .xlsx with one number format, or set "
            f"{format_option('occupancy_unit')}, which is fraction if all cells show a percent sign"
        )


def _may_be_reading(shape: str, known_shapes: set[str]) -> bool:
    is_known = "d" in shape and shape.replace("d", "t") in known_shapes
    return shape.count("n") >= (1 if "t" in shape or is_known else MIN_DAILY_VALUE_COUNT)


def _write_sheet(
    sheet: CalamineSheet, text: IO[str], context: ReadContext
) -> tuple[ReadContext, set[str]]:
    """Write a worksheet as CSV. Return its context, and the cell kinds of its first rows."""
    writer, shapes, marks = csv.writer(text), set[str](), set[str]()
    for index, row in enumerate(sheet.iter_rows() if sheet.height else ()):
        writer.writerow(cells := [_format_cell(cell, context) for cell in row])
        texts = (cell for cell in row if isinstance(cell, str) and ("." in cell or "," in cell))
        marks |= find_decimal_marks(cell for cell in texts if _classify_cell(cell) == "n")
        if index < MAX_HEAD_LINE_COUNT and any(cells):
            shapes.add("".join(map(_classify_cell, filter(None, cells))))
    text.seek(0)
    # Numeric cells are written with a decimal point, which says nothing about the text cells.
    return replace(context, decimal_marks=frozenset(marks)), shapes


def _classify_cell(cell: str) -> str:
    kinds = (kind for kind, pattern in CELL_PATTERNS.items() if pattern.fullmatch(cell[:80]))
    return next(kinds, "s")


def _format_cell(value: object, context: ReadContext) -> str:
    """Return a cell as CSV text. Times are fractions of a day, so they are rounded to seconds."""
    if isinstance(value, datetime):
        return str((min(value, datetime.max - HALF_SECOND) + HALF_SECOND).replace(microsecond=0))
    if isinstance(value, date):  # a timestamp at midnight has this type too
        return f"{value} 00:00:00"
    if isinstance(value, time):
        value = datetime.combine(datetime.min, value) - datetime.min
    if isinstance(value, timedelta):
        return format_clock(value.total_seconds())
    if not isinstance(value, float):
        return " ".join(str(value).splitlines())
    text = str(value).removesuffix(".0")
    return text if text in context.detectors.aliases else format_number(value)
