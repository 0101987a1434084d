"""Spreadsheet workbooks (.xlsx, .xls, .ods). A worksheet follows the rules of CSV."""

import csv
import tempfile
import zipfile
from datetime import date, datetime, time, timedelta
from typing import IO

from python_calamine import CalamineError, CalamineWorkbook

from splitcast.errors import InputError
from splitcast.ingest.csv_format import read_text
from splitcast.ingest.numbers import AMBIGUOUS_NUMBER_PATTERN
from splitcast.ingest.sample_set import ReadContext, SampleSet
from splitcast.ingest.size_limit import check_memory
from splitcast.ingest.source import format_option
from splitcast.ingest.timestamps import format_clock

BYTES_PER_XML_BYTE = 3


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
            sample_sets, errors = [], []
            for name in [name for name in names if stated_name in (None, name)]:
                try:
                    sample_sets.append(_read_sheet(workbook, name, context))
                except InputError as error:
                    errors.append(error)
    except (CalamineError, zipfile.BadZipFile) as error:
        raise InputError(f"{source} is not a readable workbook: {error}") from error
    if len(sample_sets) == 1:
        return sample_sets[0]
    if errors and not sample_sets:
        raise errors[0]
    raise InputError(
        f"{source} has the worksheets {names}; choose one with {format_option('sheet')}"
    )


def _read_sheet(workbook: CalamineWorkbook, name: str, context: ReadContext) -> SampleSet:
    sheet = workbook.get_sheet_by_name(name, load_merged_cells=False)
    with tempfile.TemporaryFile("w+", encoding="utf-8", newline="") as text:
        rows = sheet.iter_rows() if sheet.height else ()
        csv.writer(text).writerows([_format_cell(cell, context) for cell in row] for row in rows)
        text.seek(0)
        return read_text(text, context)


def _format_cell(value: object, context: ReadContext) -> str:
    """A workbook stores times as fractions of a day, so they are rounded to seconds."""
    if isinstance(value, datetime):
        return str((value + timedelta(seconds=0.5)).replace(microsecond=0))
    if isinstance(value, date):  # a timestamp at midnight has this type too
        return f"{value} 00:00:00"
    if isinstance(value, time):
        value = datetime.combine(datetime.min, value) - datetime.min
    if isinstance(value, timedelta):
        return format_clock(value.total_seconds())
    if not isinstance(value, float):
        return str(value)
    text = str(value).removesuffix(".0")
    is_ambiguous = (
        AMBIGUOUS_NUMBER_PATTERN.fullmatch(text) and text not in context.detectors.aliases
    )
    return f"{text}e0" if is_ambiguous else text  # no decimal mark makes 1.125e0 a thousand
