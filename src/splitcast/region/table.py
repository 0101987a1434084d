"""CSV tables as people save them: any common delimiter, any header case, title and empty rows."""

import csv
import io
import math
import re
from collections.abc import Callable, Iterable, Iterator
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
LINE_BREAK_PATTERN = re.compile(r"\r\n?|\n")
LINE_PATTERN = re.compile(r"([^\r\n]*)(?:\r\n?|\n|\Z)")
QUOTED_TEXT = '(?>(?:[^"]++|"")*)'  # atomic, since Python 3.11.2 misreads possessive groups
TIME_CELL_PATTERN = re.compile(
    rf'(?<![^{DELIMITERS}])[ "]*(\d{{1,4}}[-/.]\d\d?[-/.]\d\d|\d\d?:\d\d|1\d{{9}})'
)
AMBIGUOUS_NUMBER_PATTERN = re.compile(r"[1-9]\d{0,2}([.,])\d{3}")
# A mark that cannot group thousands, as in "12,5" or "0.125".
DECIMAL_MARK_PATTERN = re.compile(r"(?:(?<=^0)(?=.\d+$)|(?=.(?:\d\d?|\d{4,})$))[.,]", re.MULTILINE)


@dataclass(frozen=True)
class Table:
    source: str  # file name for error messages
    header: tuple[str, ...]  # as written, without surrounding white space
    delimiter: str
    header_line_number: int
    body: str  # the text after the header
    title: str = ""  # the text before the header
    has_times: bool = False  # each row has a time or a date

    @cached_property
    def columns(self) -> tuple[str, ...]:
        return tuple(map(normalize_column_name, self.header))

    def iterate_rows(self) -> Iterator[tuple[int, list[str]]]:
        """Yield (line number, stripped cells), padded to the header's length.

        Empty rows and repetitions of the header are skipped.
        """
        header = list(self.header)
        lines = io.StringIO(_escape_stray_quotes(self), newline="")
        reader = csv.reader(lines, delimiter=self.delimiter, skipinitialspace=True)
        try:
            for row in reader:
                cells = list(map(str.strip, row)) + [""] * (len(header) - len(row))
                if any(cells) and cells != header:
                    yield self.header_line_number + reader.line_num, cells
        except csv.Error as error:
            line_number = self.header_line_number + reader.line_num
            raise InputError(f"{self.source}, line {line_number}: {error}") from error


def _escape_stray_quotes(table: Table) -> str:
    """Return the body, in which a quote that would hide later rows is a part of its cell."""
    body, delimiter = table.body, table.delimiter
    if '"' not in body:
        return body
    cell_end = f"(?![^{delimiter}\r\n])"
    pattern = re.compile(f'(?<![^{delimiter}\r\n]) *+"({QUOTED_TEXT})(" *+{cell_end})?')
    pieces, copied_length, position, line_start = [], 0, 0, 0
    while match := pattern.search(body, position):
        position = match.end()
        if not LINE_BREAK_PATTERN.search(match[1]):
            continue
        line_end = LINE_BREAK_PATTERN.search(body, position)
        prefix = LINE_BREAK_PATTERN.split(body[line_start : match.start()])[-1]
        suffix = body[position : line_end.start() if line_end else None]
        if not match[2] or _contains_rows(prefix, match[1], suffix, table):
            cell = re.split(f"[{delimiter}\r\n]", match[1], maxsplit=1)[0]
            pieces += [body[copied_length : match.start()], f'"""{cell}"']
            position = copied_length = match.start(1) + len(cell)
        line_start = match.start()
    return "".join([*pieces, body[copied_length:]])


def _contains_rows(prefix: str, cell: str, suffix: str, table: Table) -> bool:
    """Return whether the first line of a quoted cell and a later one are both complete rows."""
    minimum = min(len(table.header) - 1, (prefix + suffix).count(table.delimiter))
    lines = LINE_BREAK_PATTERN.split(prefix + cell + suffix)
    has_time = any(map(TIME_CELL_PATTERN.search, (prefix, suffix)))
    if (
        table.has_times
        and has_time
        and sum(bool(TIME_CELL_PATTERN.search(line)) for line in lines) == 1
    ):
        return False
    first_count, *counts = (line.count(table.delimiter) for line in lines)
    return min(first_count, max(counts)) >= max(minimum, 1)


def normalize_column_name(name: str) -> str:
    """Map "Detector ID", "detector-id" and "DetectorId" to "detector_id"."""
    separated = re.sub(r"(?<=[a-z])(?=[A-Z])|(?<=[A-Z]{3})(?=[A-Z][a-z])", "_", name)
    return re.sub(r"[\W_]+", "_", separated.lower()).strip("_")


def escape_formula(text: str) -> str:
    """Prefix an apostrophe to each part of `text` that a spreadsheet could evaluate."""
    return re.sub(CELL_START + FORMULA_START, "'", text)


def unescape_formula(text: str) -> str:
    return re.sub(f"{CELL_START}'{FORMULA_START}", "", text)


def clean_labels(cells: Iterable[str]) -> tuple[str, ...]:
    """Strip each label, and join the lines of a wrapped one."""
    return tuple(" ".join(map(str.strip, cell.strip().splitlines())) for cell in cells)


def iterate_header_candidates(text: str, source: str) -> Iterator[Table]:
    """Yield the table that results from each of the first rows, with each delimiter in it."""
    for line_number, line in enumerate(islice(LINE_PATTERN.finditer(text), MAX_HEADER_LINE_NUMBER)):
        rows = {item: _match_row(text, line, item) for item in DELIMITERS}
        for delimiter in [item for item in DELIMITERS if item in rows[item][1]] or ",":
            row = rows[delimiter]
            with suppress(csv.Error):
                cells = next(csv.reader([row[1]], delimiter=delimiter, skipinitialspace=True))
                last_number = line_number + len(LINE_BREAK_PATTERN.split(row[1]))
                body, title = text[row.end() :], text[: row.start()]
                yield Table(source, clean_labels(cells), delimiter, last_number, body, title)


def _match_row(text: str, line: re.Match[str], delimiter: str) -> re.Match[str]:
    """Extend `line` over the line breaks in its quoted cells."""
    if not line[1].count('"') % 2:
        return line
    cell = f'(?: *+"{QUOTED_TEXT}" *+|(?! *+")[^{delimiter}\r\n]*+)'
    pattern = re.compile(rf"({cell}(?>(?:[{delimiter}]{cell})*))(?:\r\n?|\n|\Z)")
    return pattern.match(text, line.start()) or line


def parse_table(
    text: str, source: str, is_header: Callable[[tuple[str, ...]], int], expected_header: str
) -> Table:
    """Find the first row and delimiter whose normalized cells `is_header` scores highest."""
    candidates = (table for table in iterate_header_candidates(text, source) if table.header)
    best = max(candidates, key=lambda table: is_header(table.columns), default=None)
    if best and is_header(best.columns):
        return best
    raise InputError(
        f"{source} has no header row with {expected_header}, separated by comma, semicolon, tab "
        f"or '|'; it starts with {text[:80]!r}"
    )


def find_decimal_marks(texts: Iterable[str]) -> set[str]:
    """Return the decimal marks that the numbers `texts` prove."""
    return set(DECIMAL_MARK_PATTERN.findall("\n".join(texts)))


def parse_number(text: str, decimal_mark: str | None = None) -> float:
    """Parse a finite number with a decimal point or comma, or raise ValueError naming the cause.

    `decimal_mark` decides a number that matches AMBIGUOUS_NUMBER_PATTERN.
    """
    if decimal_mark and (match := AMBIGUOUS_NUMBER_PATTERN.fullmatch(text)):
        return float(text.replace(match[1], "." if match[1] == decimal_mark else ""))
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
