"""The columns of a table that say when a row starts and how long it lasts."""

import re
from collections import Counter
from dataclasses import dataclass, field
from datetime import tzinfo
from itertools import pairwise

from splitcast.errors import InputError
from splitcast.ingest.samples import labels
from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.source import format_option
from splitcast.ingest.samples.time_zones import (
    describe_zone_error,
    mentions_time_zone,
    parse_time_zone,
)
from splitcast.ingest.samples.timestamps import DATE_PATTERN, UNIT_SECONDS, parse_period
from splitcast.ingest.tables.columns import END_NAME_PATTERN, START_WORD, Header
from splitcast.ingest.tables.meridiem import (
    find_meridiem_columns,
    has_meridiem_label,
    is_meridiem_name,
    may_have_12_hours,
)
from splitcast.region.table import MISSING_TEXTS, normalize_column_name

NUMERIC_DATE = r"\d{1,4}[-/._]\d\d?[-/._]\d{1,4}"
# "2024-03-14" or "Name / Date: 2024-03-14", but not "Export date: 2024-03-14"
DATE_LABEL_PATTERN = re.compile(
    rf"(?i)(?:^|(?:^|[^\w ] ?)(?:date|datum|day)\W{{1,3}})({NUMERIC_DATE})(?: 00:00:00)?$"
)
MAX_QUOTED_NOTE_COUNT = 5
CLOCK_PATTERN = re.compile(r"(\d\d?):(\d\d)(?::(\d\d))?")
DATE_CELL_PATTERN = re.compile(rf"{NUMERIC_DATE}(?: 00:00:00)?")
TIMESTAMP_CELL_PATTERN = re.compile(rf"{NUMERIC_DATE}[ T]+\d\d?:\d\d.*")
CLOCK_CELL_PATTERN = re.compile(r"\d\d?:\d\d.*")
MIDNIGHT_PATTERN = re.compile(r"[ T](0?0:00(:00)?\b(?!:)|12:00(:00)? ?AM).*", re.IGNORECASE)
INSTANT_CELL_PATTERN = re.compile(r"\d{10}(\d{3})?|.*\d(Z|\+\d\d:?\d\d|:\d\d:[\d.]+-\d\d:?\d\d)")
ZONE_CELL_PATTERN = re.compile(r"\(?[A-Za-z]{2}|[+-]\d\d:?\d\d$")
DISTRICT_PATTERN = re.compile(r"\b([Ww]est|Est|[Ww]et)\b")  # in upper case, these are also zones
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
    is_period_unit_assumed: bool = False  # chosen so that the period equals the interval
    zone: int | None = None
    is_start_time: bool = False  # as the label states
    # The columns with AM or PM, and whether each row needs a value there
    meridiems: dict[int, bool] = field(default_factory=dict)
    applies_meridiem: bool = False  # otherwise a row whose time it would change is rejected

    def list_columns(self) -> list[int]:
        optional = [index for index in (self.end, self.period) if index is not None]
        return [*self.times, *self.dates, *optional, *self.meridiems]


def has_times_of_day(header: Header) -> bool:
    indexes = header.match_role("timestamp") + header.match_role("date")
    cells = (" ".join(MIDNIGHT_PATTERN.sub("", row[key]) for key in indexes) for row in header.rows)
    matches = [bool(re.search(r"\d:\d\d|\d{9}", cell)) for cell in cells if re.search(r"\d", cell)]
    return 2 * sum(matches) > len(matches)  # a note may have one


def find_date_columns(header: Header) -> TimeColumns:
    """Find the date of a table that has a column per time of day."""
    dates = (
        header.find_columns("timestamp")
        or _find_dates(header)
        or _find_by_content(header, DATE_CELL_PATTERN)
    )
    if len(dates) in (1, 3):
        return TimeColumns(dates=dates)
    matches = filter(None, map(DATE_LABEL_PATTERN.search, header.labels))
    texts = {start} if (start := header.description.start) else {match[1] for match in matches}
    if len(texts) == 1 and DATE_PATTERN.fullmatch(date := texts.pop()):
        return TimeColumns(stated_date=date)
    notes = ", ".join(map(quote_text, header.notes[:MAX_QUOTED_NOTE_COUNT]))
    raise InputError(
        f"{header.source} has a column per time of day but no date; name its column with "
        f"{format_option('date_column')}, or set {format_option('start', 'YYYY-MM-DD')}"
        + (f"; a note sets no date: {notes}" if notes else "")
    )


def find_time_columns(header: Header) -> TimeColumns:
    columns = TimeColumns(dates=_find_dates(header), end=header.find_column("end"))
    columns.times = header.find_columns("timestamp")
    columns.time_unit = header.description.time_unit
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
        dates = _find_by_content(header, DATE_CELL_PATTERN)
        columns.dates = [index for index in dates if index not in columns.times]
        _check_serial_numbers(header, columns)
    name = normalize_column_name(header.labels[columns.times[0]])
    columns.is_end_time |= bool(END_NAME_PATTERN.search(name))
    columns.is_start_time = bool(re.search(START_WORD, name))
    if columns.end in columns.times:
        columns.end = None
    if columns.end is None and not columns.is_end_time:
        columns.end = _find_end_column(header, columns)
    meridiems = find_meridiem_columns(header, columns.list_columns())
    columns.meridiems = {
        index: has_meridiem_label(header.cells[index])
        and may_have_12_hours(header, columns.times[0], index)
        for index in meridiems
    }
    if len(meridiems) == 1 and columns.end is None:
        columns.applies_meridiem = is_meridiem_name(header.cells[meridiems[0]])
    header.exclude_columns(columns.list_columns())
    _find_period_column(columns, header)
    return columns


def find_time_zone(header: Header, columns: TimeColumns) -> tzinfo | None:
    """Return the zone that the table states, and set `columns.zone`."""
    if header.description.time_zone:
        return None
    try:
        for index in columns.times + columns.dates:
            if zone := parse_time_zone(header.labels[index]):
                return zone
    except ValueError as error:
        cells = [row[columns.times[0]] for row in header.rows] if columns.times else []
        if 2 * sum(bool(INSTANT_CELL_PATTERN.fullmatch(cell[:100])) for cell in cells) > len(cells):
            return None  # the rows need no zone
        raise InputError(f"{header.source}: {describe_zone_error(str(error))}") from error
    indexes = header.match_role("zone") or [
        index
        for index in sorted(header.list_available())
        if header.cells[index].lower() in ("zone", "offset")
        and _has_zone_cells({row[index][:100] for row in header.rows} - {""})
    ]
    columns.zone = next(iter(indexes), None)
    return None


def _has_zone_cells(cells: set[str]) -> bool:
    """Return whether a column that is only called `zone` or `offset` holds time zones."""
    cells = {cell for cell in cells if cell.lower() not in {*MISSING_TEXTS, "unknown"}}
    texts = {DISTRICT_PATTERN.sub("", cell) for cell in cells if ZONE_CELL_PATTERN.match(cell)}
    zones = set(filter(mentions_time_zone, texts))
    may_be_districts = all(DISTRICT_PATTERN.search(zone.title()) for zone in zones)
    return bool(zones) and (zones == texts or not may_be_districts)


def _find_dates(header: Header) -> list[int]:
    fields = [] if header.is_stated("date") else header.match_fields("year", "month", "day")
    return fields or header.find_columns("date")


def _find_by_content(header: Header, pattern: re.Pattern[str]) -> list[int]:
    """Return the column in which most cells match `pattern`, if there is exactly one.

    A detector column is none, although ids such as 10-11-12 look like dates.
    """
    rows, detector_indexes = header.rows[:5], header.match_role("detector")
    indexes = [
        index
        for index in range(len(header.cells))
        if index not in header.ignored_indexes
        and not (index in detector_indexes and any(row[index] in header.known_ids for row in rows))
        and 2 * sum(bool(pattern.fullmatch(row[index])) for row in rows) > len(rows)
    ]
    return indexes if len(indexes) == 1 else []


def _find_end_column(header: Header, columns: TimeColumns) -> int | None:
    """Return a column with a name such as "To", if it holds times and not streets."""
    for index, cell in enumerate(header.rows[0][: len(header.cells)] if header.rows else ()):
        is_time = ":" in cell and (
            CLOCK_CELL_PATTERN.fullmatch(cell) or TIMESTAMP_CELL_PATTERN.fullmatch(cell)
        )
        is_unused = is_time and index not in {*columns.list_columns(), *header.ignored_indexes}
        if is_unused and END_NAME_PATTERN.search(normalize_column_name(header.cells[index])):
            return None if DATE_CELL_PATTERN.fullmatch(cell) else index
    return None


def _check_serial_numbers(header: Header, columns: TimeColumns) -> None:
    """Raise InputError if the times are small integers, which as serial numbers would be days."""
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
    cell, name = cells.most_common(1)[0][0] if cells else "", header.labels[index]
    is_number = NUMBER_PATTERN.fullmatch(cell)
    # Such a column may also hold "AM peak" or a time of day.
    is_period = is_number or (parse_period(cell) and (":" not in cell or len(cells) == 1))
    if not is_period and not header.is_stated("period"):
        return
    columns.period = index
    name_unit_s = labels.get_unit_seconds(normalize_column_name(name).rpartition("_")[2])
    columns.period_unit_s = UNIT_SECONDS.get(header.description.period_unit or "", name_unit_s)
    if columns.period_unit_s or not is_number:
        return
    number = float(cell.replace(",", "."))
    gap_s = min(_list_clock_gaps([row[columns.times[0]] for row in header.rows]), default=None)
    known_periods = gap_s, header.description.source_interval
    for period_s in (*known_periods, header.context.interval_s):
        if period_s in (number, 60 * number):
            columns.period_unit_s = round(period_s / number)
            columns.is_period_unit_assumed = period_s not in known_periods
            return
    raise InputError(
        f"{header.source}: column {quote_text(name)} states a period of {cell} without a unit; set "
        f"{format_option('period_unit')}, or {format_option('ignore_columns')} if it is no period"
    )


def _list_clock_gaps(cells: list[str]) -> list[int]:
    matches = filter(None, map(CLOCK_PATTERN.search, cells))
    seconds = {int(match[1]) * 3600 + int(match[2]) * 60 + int(match[3] or 0) for match in matches}
    return [later - earlier for earlier, later in pairwise(sorted(seconds))]
