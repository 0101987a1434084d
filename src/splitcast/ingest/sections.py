"""The later titles and headers of a table, as in a concatenation of files."""

import re
from collections import deque
from collections.abc import Sequence
from itertools import zip_longest

from splitcast.ingest.header_row import is_other_header
from splitcast.ingest.layout import Layout
from splitcast.ingest.sample_set import ReadContext
from splitcast.ingest.titles import MAX_TITLE_LINE_LENGTH, parse_title_statements
from splitcast.region.table import Table, clean_labels

TIME_CELL_PATTERN = re.compile(r"^\d|\d,? \d\d?:\d\d|, \d{4}$")
MAX_TITLE_LINE_COUNT = 20


class Sections:
    """Follows the headers, and knows where the present one has the columns of the first."""

    def __init__(self, table: Table, layout: Layout, context: ReadContext) -> None:
        self.positions = {index: index for index in layout.list_columns()}
        self.error = ""  # why the rows of the present section cannot be read
        self._table, self._context, self._header = table, context, table.header
        self._has_title_date = bool(layout.time.stated_date)
        self._title_lines: deque[str] = deque(maxlen=MAX_TITLE_LINE_COUNT)

    def get_time_index(self) -> int:
        return next(iter(self.positions.values()))

    def find_label_indexes(self, times: list[str]) -> list[int]:
        """Return the indexes of the `times` that may belong to a title or a header."""
        label = self._header[self.get_time_index()]
        return [
            index
            for index, text in enumerate(times)
            if text == label or not (text[:1].isdigit() or TIME_CELL_PATTERN.search(text))
        ]

    def is_header(self, row: list[str]) -> bool:
        return is_other_header(self._clean_labels(row), self._header, self._context)

    @staticmethod
    def _clean_labels(row: list[str]) -> tuple[str, ...]:
        return clean_labels([row[0].removeprefix("\ufeff").strip('"'), *row[1:]])

    def parse_header(self, row: list[str]) -> tuple[str, ...] | None:
        """Return the labels if `row` is a header, and remember it if it may be a title."""
        index = self.get_time_index()
        if self._context.description.no_header:
            return None
        if (
            row[index] != self._header[index]
            and TIME_CELL_PATTERN.search(row[index])
            and any(row[1:])
        ):
            self._title_lines.clear()
            return None
        labels = self._clean_labels(row)
        if is_other_header(labels, self._header, self._context):
            return labels
        self._title_lines.append(self._table.delimiter.join(row)[:MAX_TITLE_LINE_LENGTH])
        return None

    def start_section(self, header: Sequence[str], line_number: int) -> None:
        pairs = list(
            zip_longest(
                *(map(str.lower, item) for item in (self._table.header, header)), fillvalue=""
            )
        )
        old, new = map(list, zip(*pairs, strict=True))
        is_same = all(label in (first_label, "") for first_label, label in pairs)
        is_reordered = sorted(old) == sorted(new) and all(
            new[: len(self._header)].count(old[index]) == 1 for index in self.positions
        )
        problem = "" if is_same or is_reordered else "has other columns"
        if self._title_lines:
            first, later = (
                parse_title_statements(title, self._has_title_date)
                for title in (self._table.title, "\n".join(self._title_lines))
            )
            self._title_lines.clear()
            problem = "states another unit, zone or date" if later - first else problem
        self.error = problem and (
            f"the table at line {line_number} {problem} than the first; make it a separate input"
        )
        if not problem:
            self._header = self._table.header if is_same else tuple(header[: len(self._header)])
            self.positions = {
                key: key if is_same else new.index(old[key]) for key in self.positions
            }
