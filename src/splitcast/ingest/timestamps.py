"""Timestamps as files spell them, converted to Unix seconds without guessing."""

import re
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta, tzinfo
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import numpy as np

from splitcast.errors import InputError
from splitcast.ingest.options import DateOrder, ParseOptions, format_option
from splitcast.ingest.samples import Samples, quote_text

MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
SPREADSHEET_EPOCH = datetime(1899, 12, 30)
ISO_PATTERN = re.compile(r"\d{4}-?\d\d-?\d\d[T ](?!24)\d\d:?\d\d[\d:.,]*(Z|[+-][\d:]+)?")
NUMBER_PATTERN = re.compile(r"(\d+)([.,]\d*)?")
YEAR_LAST_PATTERN = re.compile(r"(\d\d?)[/-](\d\d?)[/-](\d{4}|\d\d)\D")
DATE_TIME_PATTERN = re.compile(
    r"""(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,?\s)?
    (?P<first>\d{1,4}|[a-z]{3,9}) (?P<separator>[-/.\s])\s?
    (?P<second>\d\d?|[a-z]{3,9}) [-/.,\s]\s? (?P<third>\d{1,4}) (?:,?\s{1,3}|T)
    (?P<hour>\d\d?) [:.] (?P<minute>[0-5]\d) (?:[:.](?P<seconds>[0-5]\d(?:\.\d+)?))?
    \s?(?P<meridiem>[ap]m)? \s?(?P<utc>z|utc|gmt)? (?P<offset>[+-]\d\d(?::?\d\d)?)?""",
    re.IGNORECASE | re.VERBOSE,
)


def resolve_timestamps(samples: Samples, texts: Sequence[str], options: ParseOptions) -> None:
    """Replace `samples.timestamps`, which are indexes into `texts`, with Unix seconds."""
    zone = load_time_zone(options.time_zone)
    date_order = options.date_order or _infer_date_order(texts)
    seconds = np.zeros(len(texts), np.int64)
    errors: dict[int, str] = {}
    for index, text in enumerate(texts):
        try:
            seconds[index] = parse_timestamp(text, zone, date_order)
        except (ValueError, OverflowError) as error:
            errors[index] = f"timestamp {quote_text(text)}: {error}"
    text_indexes = samples.timestamps
    has_error = np.zeros(len(texts), np.bool_)
    has_error[list(errors)] = True
    samples.reject(
        has_error[text_indexes], "invalid_timestamp", lambda index: errors[text_indexes[index]]
    )
    samples.timestamps = seconds[text_indexes]


def load_time_zone(name: str | None) -> tzinfo:
    try:
        return UTC if name is None else ZoneInfo(name)
    except (ZoneInfoNotFoundError, ValueError, OSError) as error:
        raise InputError(
            f"time_zone {quote_text(str(name))} is not an IANA name such as 'Europe/Amsterdam'"
        ) from error


def parse_timestamp(text: str, zone: tzinfo, date_order: DateOrder | None) -> int:
    """Return Unix seconds, or raise ValueError. `zone` applies if `text` has no UTC offset."""
    moment = _parse_datetime(text, date_order)
    if moment.tzinfo is not None:
        return round(moment.timestamp())
    earlier, later = (moment.replace(tzinfo=zone, fold=fold).timestamp() for fold in (0, 1))
    if earlier != later:
        problem = "is ambiguous: it occurs twice" if earlier < later else "does not exist"
        raise ValueError(
            f"this local time {problem} in {zone} because of a daylight-saving change; "
            f"write the UTC offset or check {format_option('time_zone')}"
        )
    return round(earlier)


def format_timestamp(timestamp: float) -> str:
    return f"{np.datetime64(int(timestamp), 's')}Z"


def _infer_date_order(texts: Sequence[str]) -> DateOrder | None:
    """Find the order of day and month that the whole file proves with a field above 12."""
    examples: dict[DateOrder | None, str] = {}
    for text in texts:
        if match := YEAR_LAST_PATTERN.match(text):
            first, second = int(match[1]), int(match[2])
            # With a two-digit year, a first field above 12 may be the day or the year.
            is_day_first = second <= 12 < first <= 31 and len(match[3]) == 4
            is_month_first = first <= 12 < second <= 31
            examples.setdefault("dmy" if is_day_first else "mdy" if is_month_first else None, text)
    orders = [order for order in examples if order]
    if len(orders) == 1:
        return orders[0]
    if not examples or 2 * sum(1 for text in texts if YEAR_LAST_PATTERN.match(text)) <= len(texts):
        return None  # ambiguous dates are the exception, and only their rows are rejected
    problem = (
        f"{quote_text(examples['dmy'])} is day first but {quote_text(examples['mdy'])} is not"
        if orders
        else f"no date shows which field of {quote_text(examples[None])} is the day or the month"
    )
    raise InputError(
        f"ambiguous date order: {problem}; set {format_option('date_order')} to dmy, mdy or ymd"
    )


def _parse_datetime(text: str, date_order: DateOrder | None) -> datetime:
    if ISO_PATTERN.fullmatch(text):
        return datetime.fromisoformat(text)
    if match := NUMBER_PATTERN.fullmatch(text):
        number, digit_count = float(text.replace(",", ".")), len(match[1])
        if digit_count in (9, 10, 13):
            return datetime.fromtimestamp(number / 1000 if digit_count == 13 else number, UTC)
        if digit_count in (12, 14):
            return datetime.fromisoformat(f"{text[:8]}T{text[8:]}")
        if digit_count == 5:
            return SPREADSHEET_EPOCH + timedelta(seconds=round(number * 86_400))
    match = DATE_TIME_PATTERN.fullmatch(text)
    if not match:
        raise ValueError("expected a date and time such as 2027-01-08T07:30:00Z, or Unix seconds")
    hour = int(match["hour"])
    if match["meridiem"] and hour <= 12:
        hour = hour % 12 + (12 if match["meridiem"].lower() == "pm" else 0)
    seconds = hour * 3600 + int(match["minute"]) * 60 + float(match["seconds"] or 0)
    if seconds > 86_400:
        raise ValueError("the time of day is after 24:00")
    offset = match["offset"] or ("Z" if match["utc"] else "")
    year, month, day = _parse_date(match, date_order)
    midnight = datetime.fromisoformat(f"{year:04}-{month:02}-{day:02}T00:00{offset}")
    return midnight + timedelta(seconds=seconds)


def _parse_date(match: re.Match[str], date_order: DateOrder | None) -> tuple[int, int, int]:
    first, second, third = match.group("first", "second", "third")
    if first.isalpha():
        month, day, year = first, second, third
    elif len(first) == 4 or date_order == "ymd":
        year, month, day = first, second, third
    elif date_order == "mdy" and not second.isalpha():
        month, day, year = first, second, third
    elif date_order == "dmy" or second.isalpha() or match["separator"] == ".":
        day, month, year = first, second, third
    else:
        raise ValueError(f"ambiguous date order; set {format_option('date_order')}")
    if month.isalpha() and month[:3].lower() not in MONTHS:
        raise ValueError(f"{month!r} is not an English month name")
    month_number = MONTHS.index(month[:3].lower()) + 1 if month.isalpha() else int(month)
    return int(year) + (2000 if len(year) == 2 else 0), month_number, int(day)
