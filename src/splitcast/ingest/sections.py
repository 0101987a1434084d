"""The later titles and headers of a table, as in a concatenation of files."""

import re
from collections import deque
from collections.abc import Sequence
from functools import cached_property
from itertools import zip_longest
from zoneinfo import ZoneInfo

from splitcast.errors import InputError
from splitcast.ingest.columns import END_NAME_PATTERN, MAX_LABEL_LENGTH, match_roles
from splitcast.ingest.footers import find_footer_quantity, find_footer_units, find_footer_zones
from splitcast.ingest.header_row import is_other_header
from splitcast.ingest.labels import SYMBOL_WORDS
from splitcast.ingest.layout import Layout
from splitcast.ingest.sample_set import ReadContext
from splitcast.ingest.time_zones import is_seasonal_name
from splitcast.ingest.title_dates import find_title_dates
from splitcast.ingest.title_quantities import (
    describe_other_quantity,
    find_later_quantity,
    names_quantity,
)
from splitcast.ingest.title_zones import find_title_zones
from splitcast.ingest.titles import (
    MAX_STATEMENT_LINE_LENGTH,
    TitleUnit,
    describe_mention,
    find_title_units,
)
from splitcast.region.manifest import Quantity
from splitcast.region.table import Table, clean_labels, normalize_column_name

TIME_CELL_PATTERN = re.compile(r"^\d|\d,?\s{1,3}\d\d?:\d\d|, \d{4}$")
WORDS_PATTERN = re.compile(r"[^\W\d]{2} [^\W\d]{2}")  # as in "15-minute flows in veh/h"
COUNT_UNIT_PATTERN = re.compile(r"(?im)\bunits?\W{1,4}(vehicles|veh|counts?)\W{0,200}$")
MAX_TITLE_LINE_COUNT = 200
MAX_REQUEST_LABEL_COUNT = 30_000  # cells of later titles and changed headers; each is slow to parse
TITLE_CHARACTERS_PER_LABEL = 50  # a long title counts as several cells


class Sections:
    """Follows the headers, and knows where the present one has the columns of the first."""

    def __init__(self, table: Table, layout: Layout, context: ReadContext) -> None:
        self.positions = {index: index for index in layout.list_columns()}
        self.error = ""  # why the rows of the present section cannot be read
        self._table, self._context, self._header = table, context, table.header
        self._layout, self._is_matrix = layout, layout.facts.is_matrix
        self._label_count, self._header_line_number = 0, table.header_line_number
        self._title_lines: deque[str] = deque(maxlen=MAX_TITLE_LINE_COUNT)

    def get_time_index(self) -> int:
        return next(iter(self.positions.values()))

    def find_label_indexes(self, times: list[str]) -> list[int]:
        """Return the indexes of the `times` that may belong to a title or a header."""
        label = self._header[self.get_time_index()]
        return [
            index
            for index, text in enumerate(times)
            if text == label
            or not (text[:1].isdigit() or TIME_CELL_PATTERN.search(text))
            or (":" not in text and WORDS_PATTERN.search(text))
        ]

    def is_header(self, row: list[str]) -> bool:
        index = self.get_time_index()
        if row[index] == self._header[index]:  # parse_header decides, by the line number
            return True
        return is_other_header(self._clean_labels(row), self._header, self._context)

    def has_statement(self, row: list[str]) -> bool:
        return any(self._parse_note(self._table.delimiter.join(row)))

    def apply_notes(self, next_line: str = "") -> None:
        """Treat the statements of lines that no header follows, such as a footer, as mentions."""
        layout, description = self._layout, self._context.description
        while self._title_lines:
            line = self._title_lines.pop()
            zones, units, other = self._parse_note("" if self.error else line, next_line)
            if other:
                raise InputError(describe_other_quantity(self._table.source, other, layout.target))
            next_line = line
            if not description.time_zone:
                layout.time.zone_mentions.update(dict.fromkeys(zones, line))
            for quantity, unit, is_statement, *_ in units:
                option_name = f"{quantity}_unit"
                if getattr(description, option_name) or quantity not in layout.facts.quantities:
                    continue
                if not unit.is_understood:
                    raise InputError(describe_mention(self._table.source, line, option_name))
                if is_statement or quantity not in layout.facts.units:
                    layout.facts.unit_mentions.setdefault(quantity, {})[unit.unit] = line

    def _parse_note(
        self, line: str, next_line: str = ""
    ) -> tuple[list[str], list[TitleUnit], Quantity | None]:
        line, next_line = (text[: MAX_STATEMENT_LINE_LENGTH + 1] for text in (line, next_line))
        zones = find_footer_zones(line, self._context.default_time_zone)
        target = self._layout.target
        other = None if self._is_quantity_known else find_footer_quantity(line, next_line, target)
        return zones, find_footer_units(line, next_line), other

    @cached_property
    def _is_quantity_known(self) -> bool:
        """Whether a label, the title or an option says what the cells hold."""
        target = self._layout.target
        return bool(
            not self._is_matrix
            or target in self._layout.facts.units
            or getattr(self._context.description, f"{target}_unit")
            or names_quantity(" ".join([self._table.title, *self._table.header]), target)
        )

    @staticmethod
    def _clean_labels(row: list[str]) -> tuple[str, ...]:
        return clean_labels([row[0].removeprefix("\ufeff").strip('"'), *row[1:]])

    def parse_header(self, row: list[str], line_number: int) -> tuple[str, ...] | None:
        """Return the labels if `row` is a header, and remember it if it may be a title."""
        index = self.get_time_index()
        if self._context.description.no_header:
            return None
        if (
            row[index] != self._header[index]
            and TIME_CELL_PATTERN.search(row[index])
            and any(row[1:])
        ):
            if self._title_lines:
                is_reading = all(row[key] for key in self.positions.values())
                self.apply_notes("" if is_reading else self._table.delimiter.join(row))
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
        if is_renamed or is_other_header(labels, self._header, self._context):
            return labels
        self._title_lines.append(self._table.delimiter.join(row))
        return None

    def _count_labels(self, labels: Sequence[str]) -> None:
        self._label_count += sum(map(bool, labels))
        if self._context.max_cell_count and self._label_count > MAX_REQUEST_LABEL_COUNT:
            raise InputError(
                f"{self._table.source} has more than {MAX_REQUEST_LABEL_COUNT:,} cells in rows "
                "without a timestamp; remove those rows or use `splitcast site import`"
            )

    @cached_property
    def _first_statements(self) -> set[object]:
        """What the first title has, and what the first table is read with."""
        layout, context = self._layout, self._context
        units = {
            "flow": "veh/interval",
            "speed": context.stored_units.get("speed", "km/h"),
            **layout.facts.units,
        }
        zone = layout.zone or context.description.time_zone or context.default_time_zone
        return {*self._parse_title(self._table.title), *units.items(), str(zone)}

    def _parse_title(self, title: str) -> set[object]:
        """Return its units, zones and dates, without the mentions that an option settles."""
        layout, description = self._layout, self._context.description
        stated, mentions = find_title_zones(title, self._context.default_time_zone)
        units = (
            (item.quantity, item.unit.unit)
            for item in find_title_units(title)
            if (self._is_matrix or item.quantity in layout.facts.quantities)
            and (item.is_statement or not getattr(description, f"{item.quantity}_unit"))
        )
        zone = layout.zone or ZoneInfo(self._context.default_time_zone)
        is_compared = not (description.time_zone or stated or title == self._table.title)
        for text in list(mentions) if is_compared else ():
            if is_seasonal_name(text, zone):  # the dates of the rows decide
                layout.time.zone_mentions[text] = mentions.pop(text)
        dates = find_title_dates(title) if layout.time.stated_date else ()
        has_counts = layout.facts.unit_mentions.get("flow") and COUNT_UNIT_PATTERN.search(title)
        counts = [("flow", "veh/interval")] if has_counts else []
        has_option = getattr(description, f"{layout.target}_unit")
        other = self._is_matrix and not has_option and find_later_quantity(title, layout.target)
        return {
            *units,
            *counts,
            *dates,
            *([other] if other else []),
            *(map(str, stated) if description.time_zone else mentions),
        }

    def start_section(self, header: Sequence[str], line_number: int) -> None:
        self._header_line_number = line_number
        if header == self._header and not (self.error or self._title_lines):
            return
        self._label_count += sum(map(len, self._title_lines)) // TITLE_CHARACTERS_PER_LABEL
        self._count_labels(header if self._title_lines else ())
        names = (map(_normalize_spelling, item) for item in (self._table.header, header))
        pairs = list(zip_longest(*names, fillvalue=""))
        old, new = map(list, zip(*pairs, strict=True))
        read_labels = {old[index] for index in self.positions}
        is_same = all(
            label in (first_label, "")
            or not (
                self._is_matrix
                or index in self.positions
                or label in read_labels
                or _may_have_role(header[index])
            )
            for index, (first_label, label) in enumerate(pairs)
        )
        is_reordered = sorted(old) == sorted(new) and all(
            new[: len(self._header)].count(old[index]) == 1 for index in self.positions
        )
        problem = "" if is_same or is_reordered else "has other columns"
        if self._title_lines:
            later = self._parse_title("\n".join(self._title_lines))
            self._title_lines.clear()
            if later - self._first_statements:
                problem = "states another quantity, unit, zone or date"
        self.error = problem and (
            f"the table at line {line_number} {problem} than the first; make it a separate input"
        )
        if not problem:
            self._header = self._table.header if is_same else tuple(header[: len(self._header)])
            self.positions = {
                key: key if is_same else new.index(old[key]) for key in self.positions
            }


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
