"""CSV tables as people save them: any common delimiter, any header case, title and empty rows."""

import csv
import io
import math
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from itertools import islice

from splitcast.errors import InputError

DELIMITERS = ",;\t|"
MAX_HEADER_LINE_NUMBER = 100
MISSING_TEXTS = frozenset(["", "-", "--", "na", "n/a", "#n/a", "nan", "null", "none", "\\n"])
# A spreadsheet that splits on semicolons or tabs also ignores the quotes around a line break.
CELL_START = r"(?<![^;\t\r\n])(?!(?<=\r)\n)"
FORMULA_START = r"""(?=['"\s]{0,255}[=+\-@]|['"\s]{256})"""  # bounded, so the time is linear


@dataclass(frozen=True)
class Table:
    source: str  # file name for error messages
    header: tuple[str, ...]  # as written, without surrounding white space
    delimiter: str
    header_line_number: int
    body: str  # the text after the header line

    @cached_property
    def columns(self) -> tuple[str, ...]:
        return tuple(map(normalize_column_name, self.header))

    def iterate_rows(self) -> Iterator[tuple[int, list[str]]]:
        """Yield (line number, stripped cells), padded to the header's length.

        Empty rows and repetitions of the header are skipped.
        """
        header = list(self.header)
        lines = io.StringIO(self.body, newline="")
        reader = csv.reader(lines, delimiter=self.delimiter, skipinitialspace=True)
        try:
            for row in reader:
                cells = list(map(str.strip, row)) + [""] * (len(header) - len(row))
                if any(cells) and cells != header:
                    yield self.header_line_number + reader.line_num, cells
        except csv.Error as error:
            line_number = self.header_line_number + reader.line_num
            raise InputError(f"{self.source}, line {line_number}: {error}") from error


def normalize_column_name(name: str) -> str:
    """Map "Detector ID", "detector-id" and "DetectorId" to "detector_id"."""
    separated = re.sub(r"(?<=[a-z])(?=[A-Z])", "_", name)
    return re.sub(r"[\W_]+", "_", separated.lower()).strip("_")


def escape_formula(text: str) -> str:
    """Prefix an apostrophe to each part of `text` that a spreadsheet could evaluate."""
    return re.sub(CELL_START + FORMULA_START, "'", text)


def unescape_formula(text: str) -> str:
    return re.sub(f"{CELL_START}'{FORMULA_START}", "", text)


def decode_text(content: bytes, source: str) -> str:
    try:
        return content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise InputError(
            f"{source} is not UTF-8 (invalid byte at offset {error.start}); save it as UTF-8"
        ) from error


def iterate_header_candidates(text: str, source: str) -> Iterator[Table]:
    """Yield the table that results from each of the first lines, with each delimiter in it."""
    lines = re.finditer(r"([^\r\n]*)(?:\r\n?|\n|\Z)", text)
    for line_number, line in enumerate(islice(lines, MAX_HEADER_LINE_NUMBER), start=1):
        for delimiter in [item for item in DELIMITERS if item in line[1]] or ",":
            with suppress(csv.Error):
                cells = next(csv.reader([line[1]], delimiter=delimiter, skipinitialspace=True))
                header = tuple(cell.strip() for cell in cells)
                yield Table(source, header, delimiter, line_number, text[line.end() :])


def parse_table(
    text: str, source: str, is_header: Callable[[tuple[str, ...]], bool], expected_header: str
) -> Table:
    """Find the first line and delimiter whose normalized cells satisfy `is_header`."""
    for table in iterate_header_candidates(text, source):
        if table.header and is_header(table.columns):
            return table
    raise InputError(
        f"{source} has no header row with {expected_header}, separated by comma, semicolon, tab "
        f"or '|'; it starts with {text[:80]!r}"
    )


def parse_number(text: str) -> float:
    """Parse a finite number with a decimal point or comma, or raise ValueError naming the cause."""
    if re.fullmatch(r"[+-]?[1-9]\d{0,2},\d{3}", text):
        raise ValueError(
            f"{text!r} is ambiguous (decimal comma or thousands separator); use a decimal point"
        )
    digits = text
    if grouped := re.fullmatch(r"[+-]?\d{1,3}([,.'\s])\d{3}(\1\d{3})*((?!\1)[.,]\d+)?", text):
        is_decimal_mark = grouped[1] in ",." and not (grouped[2] or grouped[3])
        digits = text if is_decimal_mark else text.replace(grouped[1], "")
    try:
        number = float(digits.replace(",", "."))
    except ValueError:
        number = math.nan
    if not math.isfinite(number):
        raise ValueError(f"{text!r} is not a finite number")
    return number
