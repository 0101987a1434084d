"""Finds percent formats in a workbook, since Calamine returns no number formats."""

import re
import zipfile
import zlib
from contextlib import suppress
from typing import IO
from xml.etree.ElementTree import ParseError

from defusedxml.ElementTree import fromstring

BUILTIN_PERCENT_FORMAT_IDS = frozenset(["9", "10"])


def may_have_percent_formats(stream: IO[bytes]) -> bool:
    """Return False only for an .xlsx or .ods file in which no cell has a percent format."""
    with (
        suppress(zipfile.BadZipFile, zlib.error, LookupError, ParseError, ValueError),
        zipfile.ZipFile(stream) as archive,
    ):
        if "content.xml" in archive.namelist():
            return bool(re.search(rb"value-type=.percentage", archive.read("content.xml")))
        if not (indexes := _list_percent_styles(archive.read("xl/styles.xml"))):
            return False
        pattern = re.compile(rf"""\ss=["']({"|".join(indexes)})["']""".encode())
        names = (name for name in archive.namelist() if name.endswith(".xml"))
        return "0" in indexes or any(pattern.search(archive.read(name)) for name in names)
    return True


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
