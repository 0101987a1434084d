"""The columns of a table that say when a row starts and how long it lasts."""

import re
from collections import Counter
from dataclasses import dataclass, field
from datetime import tzinfo
from itertools import pairwise

from splitcast.errors import InputError
from splitcast.ingest import labels
from splitcast.ingest.cells import quote_text
from splitcast.ingest.columns import END_NAME_PATTERN, Header
from splitcast.ingest.source import format_option
from splitcast.ingest.timestamps import UNIT_SECONDS, parse_period
from splitcast.region.table import normalize_column_name

NUMERIC_DATE = r"\d{1,4}[-/._]\d\d?[-/._]\d{1,4}"
CLOCK_PATTERN = re.compile(r"(\d\d?):(\d\d)(?::(\d\d))?")
DATE_CELL_PATTERN = re.compile(rf"{NUMERIC_DATE}(?: 00:00:00)?")
TIMESTAMP_CELL_PATTERN = re.compile(rf"{NUMERIC_DATE}[ T]+\d\d?:\d\d.*")
CLOCK_CELL_PATTERN = re.compile(r"\d\d?:\d\d.*")
MIDNIGHT_PATTERN = re.compile(r"[ T](0?0:00(:00)?\b(?!:)|12:00(:00)? ?AM).*", re.IGNORECASE)
NUMBER_PATTERN = re.compile(r"\d{1,5}([.,]\d+)?")


@dataclass(kw_only=True)
class TimeColumns:
    dates: list[int] = field(default_factory=list)  # none, one, or year, month and day
    times: list[int] = field(default_factory=list)  # one, or hour, minute and perhaps second
    stated_date: str = ""  # of a table with a column per time of day, but none for the date
    time_unit: str | None = None
    is_end_time: bool = False
    end: int | None = None
    period: int | None = None
    period_unit_s: int = 0

    def list_columns(self) -> list[int]:
        optional = [index for index in (self.end, self.period) if index is not None]
        return [*self.times, *self.dates, *optional]


def has_times_of_day(header: Header) -> bool:
    indexes = header.match_role("timestamp") + header.match_role("date")
    cells = (MIDNIGHT_PATTERN.sub("", row[index]) for row in header.rows for index in indexes)
    return any(re.search(r"\d:\d\d|\d{9}", cell) for cell in cells)


def find_date_columns(header: Header) -> TimeColumns:
    """Find the date of a table that has a column per time of day."""
    dates = (
        header.find_columns("timestamp")
        or _find_dates(header)
        or _find_by_content(header, DATE_CELL_PATTERN)
    )
    if len(dates) in (1, 3):
        return TimeColumns(dates=dates)
    for text in (" ".join(header.cells), header.title):
        if len(stated_dates := set(DATE_CELL_PATTERN.findall(text))) == 1:
            return TimeColumns(stated_date=stated_dates.pop())
    raise InputError(
        f"{header.source} has a column per time of day but no date; name its column with "
        f"{format_option('date_column')}"
    )


def find_time_columns(header: Header) -> TimeColumns:
    columns = TimeColumns(dates=_find_dates(header), end=header.find_column("end"))
    columns.times, columns.time_unit = (
        header.find_columns("timestamp"),
        header.description.time_unit,
    )
    fields = header.match_fields("hour", "minute")
    if fields and columns.dates and columns.times in ([], fields[:1]):
        columns.times = fields + header.match_fields("second")
    if len(columns.times) > 3:
        columns.dates, columns.times = columns.times[:3], columns.times[3:]
        columns.time_unit = "hours"
    if not columns.times and columns.end is not None:
        columns.times, columns.end, columns.is_end_time = [columns.end], None, True
    if not columns.times and len(columns.dates) == 1:
        if not (times := _find_by_content(header, CLOCK_CELL_PATTERN)) and any(
            re.search(r"\d[:.]\d\d(?![\d.])|\d{9}|^\d{5}[.,]", row[columns.dates[0]])
            for row in header.rows
        ):
            times, columns.dates = columns.dates, []
        columns.times = times
    has_dates = columns.dates or (not columns.times and _find_by_content(header, DATE_CELL_PATTERN))
    columns.times = (
        columns.times
        or (_find_by_content(header, CLOCK_CELL_PATTERN) if has_dates else [])
        or _find_by_content(header, TIMESTAMP_CELL_PATTERN)
        or ([] if header.cells[0] else [0])  # pandas writes an empty header cell above its index
    )
    if not columns.times or len(columns.dates) not in (0, 1, 3):
        raise InputError(
            f"{header.source} has no timestamp column; name it with "
            f"{format_option('timestamp_column')}, and a separate date with "
            f"{format_option('date_column')}"
        )
    if not columns.dates:
        columns.dates = [
            index
            for index in _find_by_content(header, DATE_CELL_PATTERN)
            if index not in columns.times
        ]
        _check_serial_numbers(header, columns)
    name = normalize_column_name(header.cells[columns.times[0]])
    columns.is_end_time |= bool(END_NAME_PATTERN.search(name))
    if columns.end in columns.times:
        columns.end = None
    if columns.end is None and not columns.is_end_time:
        columns.end = _find_end_column(header, columns)
    header.exclude_columns(columns.list_columns())
    _find_period_column(columns, header)
    return columns


def find_time_zone(header: Header, columns: TimeColumns) -> tzinfo | None:
    """Return the zone that the table states, unless the description has one."""
    if header.description.time_zone:
        return None
    label = " ".join(header.labels[index] for index in columns.times + columns.dates)
    try:
        zone = labels.parse_time_zone(label)
        names = {row[index] for index in header.match_role("zone") for row in header.rows} - {""}
        if names and not zone:
            zone = labels.parse_time_zone(min(names)[:100]) if len(names) == 1 else None
            if not zone:
                raise ValueError(quote_text(min(names)))
        return zone or labels.parse_title_time_zone(header.title)
    except ValueError as error:
        raise InputError(
            f"{header.source} states the time zone {error}, which is not a unique zone; set "
            f"{format_option('time_zone')} to an IANA name, such as Europe/Berlin or Etc/GMT-1"
        ) from error


def _find_dates(header: Header) -> list[int]:
    fields = [] if header.is_stated("date") else header.match_fields("year", "month", "day")
    return fields or header.find_columns("date")


def _find_by_content(header: Header, pattern: re.Pattern[str]) -> list[int]:
    """Return the column in which most cells match `pattern`, if there is exactly one."""
    indexes = [
        index
        for index in range(len(header.cells))
        if index not in header.ignored_indexes
        and 2 * sum(bool(pattern.fullmatch(row[index])) for row in header.rows[:5])
        > len(header.rows[:5])
    ]
    return indexes if len(indexes) == 1 else []


def _find_end_column(header: Header, columns: TimeColumns) -> int | None:
    """A name such as "To" may also be a street's, so the cells must be times."""
    for index, cell in enumerate(header.rows[0][: len(header.cells)] if header.rows else ()):
        is_time = ":" in cell and (
            CLOCK_CELL_PATTERN.fullmatch(cell) or TIMESTAMP_CELL_PATTERN.fullmatch(cell)
        )
        is_unused = is_time and index not in {*columns.list_columns(), *header.ignored_indexes}
        if is_unused and END_NAME_PATTERN.search(normalize_column_name(header.cells[index])):
            return None if DATE_CELL_PATTERN.fullmatch(cell) else index
    return None


def _check_serial_numbers(header: Header, columns: TimeColumns) -> None:
    """Whole serial numbers would be a reading per day, so they count something else."""
    cells = {row[columns.times[0]] for row in header.rows}
    if (
        not columns.dates
        and len(cells) > 1
        and all(re.fullmatch(r"\d{1,5}", cell) for cell in cells)
    ):
        raise InputError(
            f"{header.source}: column {quote_text(header.cells[columns.times[0]])} has numbers, "
            f"not timestamps; if they count from midnight, set {format_option('date_column')} "
            f"and {format_option('time_unit')}"
        )


def _find_period_column(columns: TimeColumns, header: Header) -> None:
    if (index := header.find_column("period")) is None:
        return
    cells = Counter(row[index] for row in header.rows if row[index])
    cell, name = cells.most_common(1)[0][0] if cells else "", header.cells[index]
    is_number = NUMBER_PATTERN.fullmatch(cell)
    # Such a column may also hold "AM peak" or a time of day.
    is_period = is_number or (parse_period(cell) and (":" not in cell or len(cells) == 1))
    if not is_period and not header.is_stated("period"):
        return
    columns.period = index
    name_unit_s = labels.get_unit_seconds(normalize_column_name(name).rpartition("_")[2])
    columns.period_unit_s = name_unit_s or UNIT_SECONDS.get(header.description.period_unit or "", 0)
    if columns.period_unit_s or not is_number:
        return
    number = float(cell.replace(",", "."))
    gap_s = min(_list_clock_gaps([row[columns.times[0]] for row in header.rows]), default=None)
    for period_s in (gap_s, header.description.source_interval, header.context.interval_s):
        if period_s in (number, 60 * number):
            columns.period_unit_s = round(period_s / number)
            return
    raise InputError(
        f"{header.source}: column {quote_text(name)} states a period of {cell} without a unit; set "
        f"{format_option('period_unit')}, or {format_option('ignore_columns')} if it is no period"
    )


def _list_clock_gaps(cells: list[str]) -> list[int]:
    matches = filter(None, map(CLOCK_PATTERN.search, cells))
    seconds = {int(match[1]) * 3600 + int(match[2]) * 60 + int(match[3] or 0) for match in matches}
    return [later - earlier for earlier, later in pairwise(sorted(seconds))]
