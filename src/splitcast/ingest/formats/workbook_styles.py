"""Finds percent formats in a worksheet, since Calamine returns no number formats."""

import posixpath
import re
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import suppress
from typing import IO
from xml.etree.ElementTree import Element, ParseError

from defusedxml.ElementTree import fromstring, iterparse

BUILTIN_PERCENT_FORMAT_IDS = frozenset(["9", "10"])
LITERAL_PATTERN = re.compile(r'"[^"]*"|[\\_*].|\[[^]]*]')  # a percent sign in these is text

Cells = Iterator[tuple[range, str, bool]]  # the columns, the number and whether it is a percentage


def find_percent_formats(
    stream: IO[bytes], sheet_name: str, rows: range, columns: set[int]
) -> set[bool] | None:
    """Return whether each number in (0, 1] in `rows` and `columns` is formatted as a percentage.

    Rows count from 1. Return None if the formats are unknown, as in an .xls file.
    """
    with (
        suppress(zipfile.BadZipFile, zlib.error, LookupError, ParseError, ValueError),
        zipfile.ZipFile(stream) as archive,
    ):
        iterate_cells = _iterate_ods if "content.xml" in archive.namelist() else _iterate_xlsx
        return {
            is_percentage
            for indexes, number, is_percentage in iterate_cells(archive, sheet_name, rows)
            if _overlaps(indexes, columns) and 0 < float(number) <= 1
        }
    return None


def _overlaps(indexes: range, columns: set[int]) -> bool:
    return indexes[0] in columns or (len(indexes) > 1 and any(key in indexes for key in columns))


def _iterate_ods(archive: zipfile.ZipFile, sheet_name: str, rows: range) -> Cells:
    name, row_number = None, 0
    with archive.open("content.xml") as member:
        for event, element in iterparse(member, ("start", "end")):
            if event == "start" and element.tag.endswith("}table"):
                name, row_number = _get_attributes(element).get("name"), 0
            if event == "start" or not element.tag.endswith("}table-row"):
                continue
            row_number += int(_get_attributes(element).get("number-rows-repeated", 1))
            end, is_selected = 0, name == sheet_name and row_number in rows
            for cell in map(_get_attributes, element) if is_selected else ():
                start, end = end, end + int(cell.get("number-columns-repeated", 1))
                if "value" in cell:
                    yield range(start, end), cell["value"], cell.get("value-type") == "percentage"
            element.clear()


def _iterate_xlsx(archive: zipfile.ZipFile, sheet_name: str, rows: range) -> Cells:
    """Yield nothing if the workbook has no percent style."""
    path, row_number = _find_sheet_path(archive, sheet_name), 0
    has_styles = "xl/styles.xml" in archive.namelist()
    if not (has_styles and (styles := _list_percent_styles(archive.read("xl/styles.xml")))):
        return
    with archive.open(path) as member:
        for _, element in iterparse(member):
            if element.tag.rpartition("}")[2] != "row":
                continue
            end, row_number = 0, int(element.get("r", row_number + 1))
            for cell in element.iterfind("{*}c") if row_number in rows else ():
                letters = cell.get("r", "").rstrip("0123456789").upper()
                end = 0 if letters else end + 1
                for letter in letters:
                    end = 26 * end + ord(letter) - ord("A") + 1
                if cell.get("t", "n") == "n" and (number := cell.findtext("{*}v")):
                    yield range(end - 1, end), number, cell.get("s", "0") in styles
            element.clear()


def _find_sheet_path(archive: zipfile.ZipFile, sheet_name: str) -> str:
    sheets = fromstring(archive.read("xl/workbook.xml")).iterfind("{*}sheets/*")
    ids = {sheet["name"]: sheet["id"] for sheet in map(_get_attributes, sheets)}
    relationships = fromstring(archive.read("xl/_rels/workbook.xml.rels"))
    targets = {item.attrib["Id"]: item.attrib["Target"] for item in relationships}
    return posixpath.normpath(posixpath.join("/xl", targets[ids[sheet_name]])).lstrip("/")


def _get_attributes(element: Element) -> dict[str, str]:
    """Return the attributes by their names without a namespace."""
    return {name.rpartition("}")[2]: value for name, value in element.items()}


def _list_percent_styles(content: bytes) -> list[str]:
    """Return the style indexes as a cell's attribute `s` has them. Its default is 0."""
    styles = fromstring(content)
    format_ids = BUILTIN_PERCENT_FORMAT_IDS | {
        item.get("numFmtId")
        for item in styles.iterfind("{*}numFmts/*")
        if "%" in LITERAL_PATTERN.sub("", item.get("formatCode", ""))
    }
    cell_styles = enumerate(styles.iterfind("{*}cellXfs/*"))
    return [str(index) for index, item in cell_styles if item.get("numFmtId") in format_ids]
