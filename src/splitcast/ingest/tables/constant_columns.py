"""Unread columns that have one value in a table's first rows, and so may state a unit or a zone."""

import re
from collections.abc import Iterable
from typing import NamedTuple

from splitcast.ingest.samples.column_names import QUANTITY_WORDS, match_roles, normalize_label
from splitcast.ingest.tables.columns import UNREAD_MEASUREMENT_PATTERN, Header
from splitcast.ingest.tables.header_row import DATA_CELL_PATTERN, NUMBER_CELL_PATTERN
from splitcast.ingest.tables.hints import HINT_PATTERNS, Hint, find_hints, find_key_hints
from splitcast.region.table import MISSING_TEXTS

LETTER_PATTERN = re.compile(r"[^\W\d_]")
# A label that has only these words says where, when or by whom the vehicles were counted.
DESCRIPTIVE_WORD_PATTERN = re.compile(
    r"(station|site|location|detector|sensor|loop|counter|device|segment|section|link|point|road"
    r"|street|route|highway|freeway|junction|intersection|city|county|district|region|area|zone"
    r"|state|country|lane|direction|dir|channel|movement|approach|vehicle|operator|owner|source"
    r"|lat|latitude|lon|lng|longitude|x|y|id|no|nr|number|name|description|comment|remark|note"
    r"|year|month|week|weekday|day|date|created|updated|exported|at|of|limit"
    r"|stored|total|sum|avg|average|mean|min|max"
    r"|standort|stra(ss|ß)e|richtung|spur|fahrstreifen|zählstelle|bemerkung"
    rf"|{'|'.join(QUANTITY_WORDS)})s?\d*|\d+"
)


class ConstantColumn(NamedTuple):
    label: str
    value: str
    hints: set[Hint]  # what it may state


def find_constant_columns(
    header: Header, time_indexes: list[int], unread: Iterable[int], foreign: Iterable[int]
) -> dict[int, ConstantColumn]:
    """Return the columns that may state something, if the later rows have the same value.

    `foreign` are the columns of a wide table that are named after no detector of the site.
    """
    ignored_labels = {header.cells[index] for index in header.ignored_indexes}
    columns, foreign = {}, set(foreign)
    indexes = [
        key for key in sorted({*unread, *foreign}) if header.cells[key] not in ignored_labels
    ]
    rows = header.rows
    if indexes and time_indexes:
        rows = [row for row in rows if any(map(str.isdigit, row[time_indexes[0]]))]
    for index in indexes:
        cells = [row[index] for row in rows]
        # A line among the first rows may still be a note, which the reader skips.
        if not (value := max(filter(None, set(cells)), key=cells.count, default="")):
            continue
        if value.lower() in MISSING_TEXTS or 2 * cells.count(value) < sum(map(bool, cells)):
            continue
        if DATA_CELL_PATTERN.fullmatch(value):  # a date or a time, such as that of the export
            continue
        label, name = header.cells[index], normalize_label(header.labels[index])
        hints = set() if NUMBER_CELL_PATTERN.fullmatch(value) else find_hints(value)
        hints |= find_key_hints(name) if not match_roles(header.labels[index]) else set()
        # Another operator's detector may be out of order, or have a single reading.
        is_reading = index in foreign and not LETTER_PATTERN.search(value)
        is_reading &= len(rows) == 1 or not re.match("[1-9]", value) or not header.known_ids
        # A request may have so few rows that any column is constant by chance.
        is_exempt = header.context.max_cell_count or is_reading or _is_descriptive(name)
        if not is_exempt and cells.count(value) >= cells.count(""):
            hints.update(HINT_PATTERNS)
        if hints:
            columns[index] = ConstantColumn(label, value, hints)
    return columns


def _is_descriptive(name: str) -> bool:
    """Return whether the column `name` describes the location or the measurement.

    "type" and "code" count only after another word, since alone they may name the quantity.
    """
    words = re.sub("(?<=.)_(type|code)$", "", name).split("_")
    return bool(match_roles(name)) or all(
        DESCRIPTIVE_WORD_PATTERN.fullmatch(word) or UNREAD_MEASUREMENT_PATTERN.fullmatch(word)
        for word in words
    )
