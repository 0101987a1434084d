"""A column that holds AM or PM for the time of day in another one."""

import re

from splitcast.ingest.samples.source import format_option
from splitcast.ingest.tables.columns import Header

CELL_PATTERN = re.compile(r"(?i)([ap])\.?\s?m\.?")
LETTER_PATTERN = re.compile(r"(?i)([ap])")  # counts only under a label such as AM/PM
NAME_PATTERN = re.compile(r"(?i)|a\.?\s?m[\W_]*(or[\W_])?p\.?\s?m\.?|meridi[ae][mn]")
HOUR_PATTERN = re.compile(r"(?<![\d:])(\d\d?):\d\d|^(\d\d?)(?:[.h]?\d\d)?$")
PLAIN_CLOCK_PATTERN = re.compile(r"([^:]* )?\d\d?:\d\d(:\d\d)?")
COMPLETE_CLOCK_PATTERN = re.compile(
    r"(?i).*([ap]m|\dz|\+\d\d:?\d\d|:\d\d:[\d.]+-\d\d:?\d\d|t[\d:]+-\d\d:?\d\d)"
)
MISMATCH_MESSAGE = (
    "AM or PM in another column is unclear for this time; write it in the time's own cell, or set "
    f"{format_option('ignore_columns')} if the time has 24 hours"
)


def find_meridiem_columns(header: Header, time_indexes: list[int]) -> list[int]:
    indexes = header.list_available() - header.ignored_indexes - {*time_indexes}
    rows = header.rows[:5]
    return [
        index
        for index in sorted(indexes)
        if has_meridiem_label(header.cells[index])
        or (
            2 * sum(bool(CELL_PATTERN.fullmatch(row[index])) for row in rows) > len(rows)
            and not any(row[index] in header.known_ids for row in rows)
            and index not in header.match_role("detector")
        )
    ]


def is_meridiem_name(label: str) -> bool:
    """Under another name, such as "Peak", the cell may describe a time of 24 hours."""
    return bool(NAME_PATTERN.fullmatch(label))


def has_meridiem_label(label: str) -> bool:
    return bool(label) and is_meridiem_name(label)


def may_have_12_hours(header: Header, time_index: int, index: int) -> bool:
    """Return whether the first rows leave open that the times need the column `index`."""
    matches = (HOUR_PATTERN.search(row[time_index][:100]) for row in header.rows)
    hours = {int(match[1] or match[2]) for match in matches if match}
    return hours <= set(range(1, 13)) and any(row[index] for row in header.rows)


def changes_hour(clock: str, cell: str, is_labeled: bool) -> bool:
    """Return whether `cell` may make `clock` another time. If it `is_labeled`, it must say."""
    meridiem = CELL_PATTERN.fullmatch(cell) or (is_labeled and LETTER_PATTERN.fullmatch(cell))
    if not (match := HOUR_PATTERN.search(clock[:100])) or COMPLETE_CLOCK_PATTERN.fullmatch(
        clock[:100]
    ):
        return False
    hour = int(match[1] or match[2])
    if not meridiem:
        return is_labeled and 0 < hour <= 12
    return 0 < hour < 12 if meridiem[1] in "pP" else hour == 12


def append_meridiem(clock: str, cell: str) -> str:
    is_readable = CELL_PATTERN.fullmatch(cell) or LETTER_PATTERN.fullmatch(cell)
    is_changed = is_readable and changes_hour(clock, cell, True)
    is_plain = PLAIN_CLOCK_PATTERN.fullmatch(clock[:100])
    return f"{clock} {cell[0].upper()}M" if is_changed and is_plain else clock
