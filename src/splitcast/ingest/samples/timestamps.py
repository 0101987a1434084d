"""Timestamps as files spell them, converted to Unix seconds without guessing."""

import re
from array import array
from collections.abc import Sequence
from datetime import date, datetime, timedelta, tzinfo
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples.cells import MAX_QUOTED_LENGTH, TextIndex, quote_text
from splitcast.ingest.samples.evidence import Evidence
from splitcast.ingest.samples.source import DateOrder, SourceDescription, format_option
from splitcast.ingest.samples.time_zones import (
    describe_zone_error,
    match_local_offset,
    parse_zone_name,
)
from splitcast.schema.time_grid import DAY_S

MONTHS = ("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec")
EPOCH = datetime(1970, 1, 1)
SPREADSHEET_EPOCH_DAY = -25_569  # 1899-12-30
UNIT_SECONDS = {"seconds": 1, "minutes": 60, "hours": 3600, "days": DAY_S}
INVALID_TIME = -(1 << 40)
ANY_TIME = "0000000000"  # for a record of an unknown detector, whose time is not read
MAX_CACHED_PARTS = 10_000
ZONE_SEPARATOR = "\0"  # between a time and the zone that its row states
PASS_SEPARATOR = "\1"  # between the two Unix times that a mapping computes in a repeated hour
# The dates that databases and spreadsheets give to a time of day.
PLACEHOLDER_DATE_PATTERN = re.compile(
    r"(1970|190[04]|2000|0001)\W0?1\W0?[01]|0?[01]\W0?[01]\W(1970|190[04]|2000|0001)"
    r"|1899\W.*|.*\W1899"
)

DATE = (
    r"(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,?\s)?"
    r"(\d{1,4}|[a-z]{3,9})([-/._\s])\s?(\d\d?|[a-z]{3,9})[-/._,\s]\s?(\d{1,4})"
)
CLOCK = (
    r"(\d\d?)(?:[:.h]|(?=\d\d(?:\d\d)?(?!\d)))([0-5]\d)"
    r"(?:[:.]?([0-5]\d(?:[.,]\d+)?))?(?:\s?([ap])m)?"
)
DATE_PATTERN = re.compile(DATE, re.IGNORECASE)
DATE_TIME_PATTERN = re.compile(
    rf"(?P<date>{DATE}|\d{{8}}|\d{{5,6}})(?:,?\s{{1,3}}|(?=T))(?P<time>T?\d.*)", re.IGNORECASE
)
CLOCK_PATTERN = re.compile(
    rf"T?{CLOCK}\s?(z|utc|gmt)?\s?(?:([+-])(\d\d?)(?::?([0-5]\d))?)?", re.IGNORECASE
)
CLOCK_RANGE_PATTERN = re.compile(rf"T?{CLOCK}\s?(?:[-\u2013]|to)\s?{CLOCK}", re.IGNORECASE)
NEGATIVE_OFFSET_PATTERN = re.compile(r"-((0[1-9]|1[0-2]):?00|0[239]:?30)$")
MAX_REPEATED_HOUR = 3
RANGE_PATTERN = re.compile(r"(.*?\d:\d\d[^/]*?)(?:/|\s[-\u2013]\s)(P.*|.*\d[-/.]\d.*\d:\d\d.*)")
NUMBER_PATTERN = re.compile(r"(\d+)([.,]\d*)?")
PERIOD_PATTERN = re.compile(
    r"(?:PT)?(?:(\d{1,2})\s?h[a-z]*)?(?:(\d{1,4})\s?m[a-z]*)?(?:(\d{1,5})\s?s[a-z]*)?"
    r"|(\d\d?):(\d\d):(\d\d)",
    re.IGNORECASE,
)


class Time(NamedTuple):
    """`first` < `second` in a repeated daylight-saving hour, and > in a skipped one."""

    first: int
    second: int
    period_s: int = 0  # if the text is a range


class _Clock(NamedTuple):
    seconds: float
    utc_offset_s: int | None = None
    period_s: int = 0


class TimeParser:
    """Parses each distinct date and each distinct time of day of one input once."""

    def __init__(self, zone: tzinfo, evidence: Evidence, max_cached_count: int = 0) -> None:
        self.zone, self._evidence, self._max_cached_count = zone, evidence, max_cached_count
        self.is_end_time = self.has_ranges = self.has_offsets = False
        self.clock_seconds: set[int] = set()  # the times of day that have occurred
        # The instants at which a skipped hour begins.
        self.skipped_hour_starts: set[int] = set()
        self.has_local_times = False  # some time has no UTC offset and no zone cell
        self._indexes, self._times = TextIndex(), array("q")
        self._dotted_dates: dict[str, str] = {}  # the first of each order
        self._get_day = lru_cache(MAX_CACHED_PARTS)(self._parse_day)
        self._get_clock = lru_cache(MAX_CACHED_PARTS)(self._parse_clock)

    def parse_texts(self, texts: Sequence[str]) -> NDArray[np.int64]:
        """Return [field of Time, text]. An invalid text has INVALID_TIME."""
        if len(self._indexes) > self._max_cached_count:
            self._indexes, self._times = TextIndex(), array("q")
        for text in texts:
            if text not in self._indexes:
                self._indexes[text] = len(self._indexes)
                try:
                    self._times.extend(self.parse_text(text))
                except (ValueError, OverflowError):
                    self._times.extend((INVALID_TIME, INVALID_TIME, 0))
        indexes = list(map(self._indexes.__getitem__, texts))
        return np.frombuffer(self._times, np.int64).reshape(-1, 3)[indexes].T

    def describe_error(self, text: str) -> str:
        """Explain why `text` is not one instant."""
        name = f"timestamp {quote_text(text.partition(ZONE_SEPARATOR)[0])}"
        try:
            time = self.parse_text(text)
        except (ValueError, OverflowError) as error:
            return f"{name}: {error}"
        return f"{name}: {self.describe_transition(time.first < time.second)}"

    def describe_transition(self, is_repeated: bool) -> str:
        problem = "is ambiguous: it occurs twice" if is_repeated else "does not exist"
        return (
            f"this local time {problem} in {self.zone} because of a daylight-saving change; "
            f"write the UTC offset or check {format_option('time_zone')}"
        )

    def parse_text(self, text: str) -> Time:
        """Raise ValueError or OverflowError if `text` is invalid."""
        text, separator, zone_name = text.partition(ZONE_SEPARATOR)
        suffix = separator + zone_name
        if len(text) > MAX_QUOTED_LENGTH:
            raise ValueError("the text is too long")
        if match := DATE_TIME_PATTERN.fullmatch(text):
            date_text, time_text = match.group("date", "time")
            if clock := self._get_clock(time_text):
                return self._combine_parts(date_text, clock, zone_name)
        if match := NUMBER_PATTERN.fullmatch(text):
            number, digit_count = float(text.replace(",", ".")), len(match[1])
            if digit_count in (9, 10, 13):
                seconds = round(number / 1000 if digit_count == 13 else number)
                return Time(seconds, seconds)
            if digit_count in (12, 14):
                return self.parse_text(f"{text[:8]}T{text[8:]}{suffix}")
            if digit_count == 5:
                return self._combine_parts(match[1], _Clock(number % 1 * DAY_S), zone_name)
        if PASS_SEPARATOR in text:
            first, _, second = text.partition(PASS_SEPARATOR)
            return Time(self.parse_text(first).first, self.parse_text(second).first)
        if match := RANGE_PATTERN.fullmatch(text):
            start = self.parse_text(match[1] + suffix)
            period_s = parse_period(match[2]) or _compute_period(
                start, self.parse_text(match[2] + suffix)
            )
            if 0 < period_s <= DAY_S:
                self.has_ranges = True
                return start._replace(period_s=period_s)
        raise ValueError(
            "expected a date and time such as 2027-01-08T07:30:00Z, or Unix seconds; if they are "
            f"in two columns, set {format_option('date_column')} and "
            f"{format_option('timestamp_column')}"
        )

    def _combine_parts(self, date_text: str, clock: _Clock, zone_name: str) -> Time:
        zone = self.zone
        if zone_name and clock.utc_offset_s is None:
            try:
                zone = parse_zone_name(zone_name) or zone
            except ValueError:
                wall_time_s = self._get_day(date_text, zone)[0] + clock.seconds
                local_time = datetime(1970, 1, 1, tzinfo=zone) + timedelta(seconds=wall_time_s)
                if not (offset := match_local_offset(zone_name, local_time)):
                    raise ValueError(describe_zone_error(zone_name)) from None
                zone = offset
        midnight, day_offset_s = self._get_day(date_text, zone)
        local_s = midnight + round(clock.seconds)
        self.has_local_times |= clock.utc_offset_s is None and not zone_name
        offset_s = day_offset_s if clock.utc_offset_s is None else clock.utc_offset_s
        if offset_s is not None:
            return Time(local_s - offset_s, local_s - offset_s, clock.period_s)
        time = self._localize_time(local_s, zone)
        if clock.period_s:  # 01:45-03:00 and 02:45-02:00 may both be 15 minutes
            ends = (local_s + clock.period_s - shift_s for shift_s in (0, DAY_S))
            periods = (_compute_period(time, self._localize_time(end, zone)) for end in ends)
            return time._replace(period_s=min(filter(None, periods), default=clock.period_s))
        if not self.is_end_time:
            return time
        # A period that ends at a change is labeled by the clock before it or by the one after it.
        before = self._localize_time(local_s - 1, zone)
        before = Time(before.first + 1, before.second + 1)
        valid = [item for item in (time, before) if item.first <= item.second] or [time]
        result = Time(min(item.first for item in valid), max(item.second for item in valid))
        if len(valid) == 1 and result.first == result.second:
            self.skipped_hour_starts.add(result.first)
        return result

    def _localize_time(self, local_s: int, zone: tzinfo) -> Time:
        return Time(*(local_s - self.get_utc_offset(local_s, fold, zone) for fold in (0, 1)))

    def get_utc_offset(self, local_s: int, fold: int, zone: tzinfo | None = None) -> int:
        moment = (EPOCH + timedelta(seconds=local_s)).replace(fold=fold)
        offset = (zone or self.zone).utcoffset(moment)
        return int(offset.total_seconds()) if offset else 0

    def _parse_day(self, text: str, zone: tzinfo) -> tuple[int, int | None]:
        """Return the local seconds of midnight, and the UTC offset unless it changes that day."""
        if len(text) == 6 and text.isdigit():
            text = f"{text[:2]}-{text[2:4]}-{text[4:]}"
        if match := DATE_PATTERN.fullmatch(text):
            day = date(*self._order_date_fields(match)).toordinal() - EPOCH.toordinal()
        elif len(text) == 8:
            day = date.fromisoformat(text).toordinal() - EPOCH.toordinal()
        else:
            day = SPREADSHEET_EPOCH_DAY + int(text)
        offset_s = self.get_utc_offset(day * DAY_S, 0, zone)
        is_constant = offset_s == self.get_utc_offset((day + 1) * DAY_S, 1, zone)
        return day * DAY_S, offset_s if is_constant else None

    def _order_date_fields(self, match: re.Match[str]) -> tuple[int, int, int]:
        first, separator, second, third = match.groups()
        order = self._evidence.get_value("date_order")
        if first.isalpha():
            order = "mdy"
        elif len(first) == 4 or (order == "ymd" and len(third) < 4):
            order = "ymd"
        elif second.isalpha() or (first == second and len(third) == 4):
            order = "dmy"
        elif separator == ".":
            order = order or "dmy"
            self._record_dotted_date(match[0], "mdy" if int(first) <= 12 < int(second) else "dmy")
        else:
            # With a two-digit year, a first field above 12 may be the day or the year.
            if int(second) <= 12 < int(first) <= 31 and len(third) == 4:
                self._evidence.add_proof("date_order", "dmy", match[0])
            elif int(first) <= 12 < int(second) <= 31:
                self._evidence.add_proof("date_order", "mdy", match[0])
            if not (order := self._evidence.require_value("date_order")):
                raise ValueError(
                    f"ambiguous date order; set {format_option('date_order')} to dmy, mdy or ymd"
                )
        year, month, day = ((first, second, third)[order.index(field)] for field in "ymd")
        if month.isalpha() and month[:3].lower() not in MONTHS:
            raise ValueError(f"{month!r} is not an English month name")
        month_number = MONTHS.index(month[:3].lower()) + 1 if month.isalpha() else int(month)
        return int(year) + (2000 if len(year) == 2 else 0), month_number, int(day)

    def _record_dotted_date(self, text: str, order: str) -> None:
        """Such dates count as day first, unless one such as 03.13.2025 contradicts that."""
        self._dotted_dates.setdefault(order, text)
        if len(self._dotted_dates) > 1:
            for key, example in self._dotted_dates.items():
                self._evidence.add_proof("date_order", key, example)

    def _parse_clock(self, text: str) -> _Clock | None:
        if (match := CLOCK_RANGE_PATTERN.fullmatch(text)) and self._is_range(match):
            end_s = _count_seconds(*match.group(5, 6, 7, 8))
            start_s = _count_seconds(match[1], match[2], match[3], match[4] or match[8])
            if match[8] and not match[4] and not 0 < end_s - start_s <= DAY_S / 2:
                start_s = (start_s + DAY_S / 2) % DAY_S  # 11:00-12:00PM starts before noon
            self.has_ranges = True
            return _Clock(start_s, None, round(end_s - start_s) % DAY_S or DAY_S)
        if match := CLOCK_PATTERN.fullmatch(text):
            offset_s = 0 if match[5] else None
            if match[6]:
                offset_s = (int(match[7]) * 3600 + int(match[8] or 0) * 60) * int(f"{match[6]}1")
                if abs(offset_s) > 14 * 3600:
                    raise ValueError("the UTC offset is over 14 hours")
            seconds = _count_seconds(*match.group(1, 2, 3, 4))
            self.clock_seconds.add(int(seconds))
            self.has_offsets |= offset_s is not None
            return _Clock(seconds, offset_s)
        if NUMBER_PATTERN.fullmatch(text.removesuffix(" (number)")):
            raise ValueError(
                f"the time of day is a bare number; set {format_option('time_unit')} to seconds, "
                f"minutes, hours, days or hhmm, and for an end {format_option('time_position')}"
            )
        return None

    def _is_range(self, match: re.Match[str]) -> bool:
        """Tell the range 08:00-08:15 from the time with a UTC offset 09:00-08:00."""
        text = match[0]
        if (match[3] or text[0] == "T") and re.search(r"-00:?00$", text):
            return False  # RFC 3339 allows this spelling of UTC
        if not NEGATIVE_OFFSET_PATTERN.search(text):
            self._evidence.add_proof("time_suffix", "end", text)
            return True
        if match[3] or match[4]:
            return False
        # When clocks go back, a range such as 02:45-02:00 does not end after its start.
        may_be_clock_change = int(match[1]) == int(match[5]) <= MAX_REPEATED_HOUR
        if (int(match[1]), match[2]) >= (int(match[5]), match[6]) and not may_be_clock_change:
            self._evidence.add_proof("time_suffix", "offset", text)
        if not (suffix := self._evidence.require_value("time_suffix")) and text[0] != "T":
            raise ValueError(
                f"{text[-6:]!r} may be an end time or a UTC offset; "
                f"set {format_option('time_suffix')}"
            )
        return suffix == "end"


def parse_timestamp(text: str, zone: tzinfo, date_order: DateOrder | None = None) -> int:
    """Return the Unix seconds of a single time, such as an option's, or raise ValueError."""
    parser = TimeParser(zone, Evidence(SourceDescription(date_order=date_order)))
    first, second, _ = parser.parse_text(text)
    if first != second:
        raise ValueError(parser.describe_transition(first < second))
    return first


def _compute_period(start: Time, end: Time) -> int:
    """Return the shortest positive period, or 0. Several are possible near a clock change."""
    periods = (later - earlier for earlier in start[:2] for later in end[:2])
    return min((period_s for period_s in periods if period_s > 0), default=0)


def _count_seconds(hour: str, minute: str, second: str | None, meridiem: str | None) -> float:
    hours = int(hour)
    if meridiem and hours <= 12:
        hours = hours % 12 + (12 if meridiem in "pP" else 0)
    seconds = hours * 3600 + int(minute) * 60 + float((second or "0").replace(",", "."))
    if seconds > DAY_S:
        raise ValueError("the time of day is after 24:00")
    return seconds


def join_date_and_time(date_text: str, time_text: str, time_unit: str | None) -> str:
    """Complete a time of day with its date. A `time_text` that has a date is returned as it is."""
    if match := NUMBER_PATTERN.fullmatch(time_text[:MAX_QUOTED_LENGTH]):
        number = float(match[0].replace(",", "."))
        is_next_day = date_text[:6] in (f"{number - 1:.0f}.", f"{number - 1:.0f},")
        if time_unit:
            seconds = number // 100 * 3600 + number % 100 * 60
            time_text = format_clock(
                seconds if time_unit == "hhmm" else number * UNIT_SECONDS[time_unit]
            )
        elif len(match[1]) >= 9 or (len(match[1]) == 5 and (number % 1 or is_next_day)):
            return time_text
        elif not re.fullmatch(r"\d\d\.[0-5][05]", time_text):
            time_text += " (number)"  # 1200 must not become 12:00
    elif match := DATE_TIME_PATTERN.fullmatch(time_text):
        if PLACEHOLDER_DATE_PATTERN.fullmatch(match["date"]):
            time_text = match["time"]
        elif not CLOCK_RANGE_PATTERN.fullmatch(time_text):
            return time_text
    match = DATE_TIME_PATTERN.fullmatch(date_text)
    return f"{match['date'] if match else date_text} {time_text}"


def parse_period(text: str) -> int:
    """Return the seconds of "15 min", "PT15M" or "00:15:00", and 0 for any other text."""
    match = PERIOD_PATTERN.fullmatch(text)
    fields = match.groups("0") if match else "0" * 6
    return sum(int(field) * unit_s for field, unit_s in zip(fields, (3600, 60, 1) * 2, strict=True))


def format_clock(seconds: float) -> str:
    minutes, second = divmod(round(seconds), 60)
    return f"{minutes // 60:02}:{minutes % 60:02}:{second:02}"


def format_timestamp(timestamp: float) -> str:
    return f"{np.datetime64(int(timestamp), 's')}Z"
