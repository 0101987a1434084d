"""The later headers of a table, as in a concatenation of files."""

import re
from collections.abc import Sequence
from itertools import zip_longest

from splitcast.errors import InputError
from splitcast.ingest.samples.column_names import MAX_LABEL_LENGTH, match_roles
from splitcast.ingest.samples.labels import SYMBOL_WORDS
from splitcast.ingest.samples.sample_set import ReadContext
from splitcast.ingest.tables.columns import END_NAME_PATTERN, Header, Rows
from splitcast.ingest.tables.header_row import is_other_header, merge_label_row
from splitcast.ingest.tables.layout import Layout
from splitcast.region.table import Table, clean_labels, normalize_column_name

TIME_CELL_PATTERN = re.compile(r"^\d|\d,?\s{1,3}\d\d?:\d\d|, \d{4}$")
MAX_REQUEST_LABEL_COUNT = 30_000  # cells of notes and changed headers; each is slow to parse


class Sections:
    """Tracks the headers of a table. Each begins a section, which may reorder the columns.

    `positions` maps a column's index under the first header to its index in the present section.
    """

    def __init__(
        self, table: Table, layout: Layout, context: ReadContext, label_rows: Rows = ()
    ) -> None:
        """`label_rows` follow the first header, and have been merged into it."""
        self.positions = {index: index for index in layout.list_columns()}
        self.error = ""  # why the rows of the present section cannot be read
        self.expected_label_rows: list[Sequence[str]] = []  # under the present header
        self._table, self._context, self._header = table, context, table.header
        self._is_matrix, self._label_rows = layout.facts.is_matrix, label_rows
        self._read_indexes = set(layout.list_read_columns())
        self._label_count, self._header_line_number = 0, table.header_line_number

    def get_time_index(self) -> int:
        return next(iter(self.positions.values()))

    def find_label_indexes(self, times: list[str]) -> list[int]:
        """Return the indexes of the `times` that may belong to a header."""
        label = self._header[self.get_time_index()]
        return [
            index
            for index, text in enumerate(times)
            if text == label or not (text[:1].isdigit() or TIME_CELL_PATTERN.search(text))
        ]

    def is_header(self, row: list[str]) -> bool:
        index = self.get_time_index()
        if row[index] == self._header[index]:  # parse_header decides, by the line number
            return True
        return is_other_header(self._clean_labels(row), self._header, self._context)

    def skip_label_row(self, row: list[str]) -> bool:
        """Return whether `row` belongs to the present header, as a row of units does."""
        if not self.expected_label_rows:
            return False
        expected = self.expected_label_rows.pop(0)
        if all(row[index] == expected[key] for key, index in self.positions.items()):
            return True
        self._count_labels(self._header)
        if merge_label_row(Header(self._header, self._context, [row])):
            self._set_error("has other units")
            return True
        self.expected_label_rows.clear()
        return False

    @staticmethod
    def _clean_labels(row: list[str]) -> tuple[str, ...]:
        return clean_labels([row[0].removeprefix("\ufeff").strip('"'), *row[1:]])

    def parse_header(self, row: list[str], line_number: int) -> tuple[str, ...] | None:
        """Return the labels if `row` is a header."""
        index = self.get_time_index()
        if self._context.description.no_header:
            return None
        if (
            row[index] != self._header[index]
            and TIME_CELL_PATTERN.search(row[index])
            and any(row[1:])
        ):
            return None
        labels = self._clean_labels(row)
        if labels == self._header:
            return labels
        self._count_labels(labels)
        # Directly under the header, a row that repeats some labels holds types or translations.
        is_renamed = (
            line_number > self._header_line_number + 1
            and labels[index] == self._header[index] != ""
            and sum(new == old != "" for new, old in zip(labels, self._header, strict=False)) > 1
        )
        is_header = is_renamed or is_other_header(labels, self._header, self._context)
        return labels if is_header else None

    def _count_labels(self, labels: Sequence[str]) -> None:
        self._label_count += sum(map(bool, labels))
        if self._context.max_cell_count and self._label_count > MAX_REQUEST_LABEL_COUNT:
            raise InputError(
                f"{self._table.source} has more than {MAX_REQUEST_LABEL_COUNT:,} cells in rows "
                "without a timestamp; remove those rows or use `splitcast site import`"
            )

    def _set_error(self, problem: str) -> None:
        self.error = (
            f"the table at line {self._header_line_number} {problem} than the first; make it a "
            "separate input"
        )
        self.expected_label_rows.clear()

    def start_section(self, header: Sequence[str], line_number: int) -> None:
        self._header_line_number, self.expected_label_rows = line_number, list(self._label_rows)
        if header == self._header and not self.error:
            return
        names = (map(_normalize_spelling, item) for item in (self._table.header, header))
        pairs = list(zip_longest(*names, fillvalue=""))
        old, new = map(list, zip(*pairs, strict=True))
        read_labels = {old[index] for index in self._read_indexes}
        is_same = all(
            label in (first_label, "")
            or not (
                self._is_matrix
                or index in self._read_indexes
                or label in read_labels
                or _may_have_role(header[index])
            )
            for index, (first_label, label) in enumerate(pairs)
        )
        is_reordered = sorted(old) == sorted(new) and all(
            new[: len(self._header)].count(old[index]) == 1 for index in self._read_indexes
        )
        if not (is_same or is_reordered):
            self._set_error("has other columns")
            return
        self.error = ""
        self._header = self._table.header if is_same else tuple(header[: len(self._header)])
        self.positions = {key: key if is_same else new.index(old[key]) for key in self.positions}


def _normalize_spelling(label: str) -> str:
    """Map "Detector ID" to "detector_id". Punctuation is kept in a label that may be an id."""
    if match_roles(label[:MAX_LABEL_LENGTH]) and not re.search(r"\d", label):
        return normalize_column_name(label.translate(SYMBOL_WORDS)).replace("_", "")
    return label.lower()


def _may_have_role(label: str) -> bool:
    """Return whether a column with this label may change the meaning of its row."""
    name = normalize_column_name(label[:MAX_LABEL_LENGTH])
    has_role = any(map(match_roles, [name, *name.split("_")]))
    return has_role or name in ("zone", "offset") or bool(END_NAME_PATTERN.search(name))
