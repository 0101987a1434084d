"""Finds percent formats in a workbook, since Calamine returns no number formats."""

import re
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import suppress
from typing import IO
from xml.etree.ElementTree import ParseError

from defusedxml.ElementTree import fromstring, iterparse

BUILTIN_PERCENT_FORMAT_IDS = frozenset(["9", "10"])


def may_have_percent_formats(stream: IO[bytes], columns: set[int]) -> bool:
    """Check the `columns` of an .xlsx file, or all cells of an .ods file. Otherwise return True."""
    with (
        suppress(zipfile.BadZipFile, zlib.error, LookupError, ParseError, ValueError),
        zipfile.ZipFile(stream) as archive,
    ):
        if "content.xml" in archive.namelist():
            return bool(re.search(rb"value-type=.percentage", archive.read("content.xml")))
        if not (indexes := _list_percent_styles(archive.read("xl/styles.xml"))):
            return False
        for name in (name for name in archive.namelist() if name.endswith(".xml")):
            with archive.open(name) as member:
                cells = _iterate_cell_styles(member)
                if any(column in columns and style in indexes for column, style in cells):
                    return True
        return False
    return True


def _iterate_cell_styles(member: IO[bytes]) -> Iterator[tuple[int, str]]:
    """Yield the column index and the style index of each cell of a worksheet."""
    for _, element in iterparse(member):
        if element.tag.rpartition("}")[2] != "row":
            continue
        column_number = 0
        for cell in element.iterfind("{*}c"):
            letters = cell.get("r", "").rstrip("0123456789").upper()
            column_number = 0 if letters else column_number + 1
            for letter in letters:
                column_number = 26 * column_number + ord(letter) - ord("A") + 1
            yield column_number - 1, cell.get("s", "0")
        element.clear()


def _list_percent_styles(content: bytes) -> list[str]:
    """Return the style indexes as a cell's attribute `s` has them. Its default is 0."""
    styles = fromstring(content)
    format_ids = BUILTIN_PERCENT_FORMAT_IDS | {
        item.get("numFmtId")
        for item in styles.iterfind("{*}numFmts/*")
        if "%" in item.get("formatCode", "")
    }
    cell_styles = enumerate(styles.iterfind("{*}cellXfs/*"))
    return [str(index) for index, item in cell_styles if item.get("numFmtId") in format_ids]
