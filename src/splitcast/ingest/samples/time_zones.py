"""The time zone that a label or a cell states."""

import re
from datetime import datetime, timedelta, timezone, tzinfo
from functools import cache, lru_cache
from importlib.resources import files
from zoneinfo import ZoneInfo

from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.source import format_option

OFFSET = r"([+-]) ?(\d\d?)(?::?([0-5]\d))?(?![.,]?\d)"
UTC_PATTERN = re.compile(
    r"(?<![a-z])(utc|gmt|zulu)(?![a-z])"
    r"|(^\W*|[(\[_]|(time|stamp|date|start|end|\bin|\bare) )z[)\]]?$",
    re.IGNORECASE,
)
OFFSET_PATTERN = re.compile(
    rf"(?:^|utc ?|gmt ?|[(\[/]| (?=[+-]\d\d:?\d\d)){OFFSET}(?! ?(min|s\b))", re.IGNORECASE
)
IANA_PATTERN = re.compile(r"(?<![a-z])(?=([a-z]+(?:/[\w+-]+){1,2}))", re.IGNORECASE)
# Windows shows a zone by its standard offset: "(UTC+01:00) Amsterdam, Berlin".
WINDOWS_PATTERN = re.compile(r"\((?:UTC|GMT)[-+\d:]*\) (?!Coordinated)([A-Z][a-z].*)")
# Files use an abbreviation such as CET both with and without daylight saving.
ABBREVIATION = r"(?:[ABCEHIJKMNP]|A[CEKW]|[CEW]E|NZ|SA)[SD]T|[CEW]ET|MES?Z|MSK|HKT|SGT|BRT"
ABBREVIATION_PATTERN = re.compile(
    rf"(?<![a-z])({ABBREVIATION})(?![a-z])"
    r"|(?<=[(\[])([ECMP]T|eastern|central|mountain|pacific)(?=( time)?[)\]])",
    re.IGNORECASE,
)
SEASON_PATTERN = re.compile(
    r"(?<!no )(?<!without )(\bdst\b|daylight|summer ?time|sommerzeit)|[a-z] standard time",
    re.IGNORECASE,
)
LOCAL_TIME_PATTERN = re.compile(r"local( time)?", re.IGNORECASE)
# Matches a zone that the times do not have, as in "not UTC".
NEGATION_PATTERN = re.compile(
    r"(?<![a-z])(not( in)?|non|(convert|shift)ed[ _]from)[ _-](utc|gmt|[a-z]+/)", re.IGNORECASE
)
WORD_BOUNDARY_PATTERN = re.compile(r"(?<=[a-z])(?=[A-Z])|(?<=UTC|GMT)(?=[A-Z][a-z])")
MINUS_SIGNS = str.maketrans("\u2212\u2013\u00a0", "-- ")
GERMAN_ABBREVIATIONS = {"MEZ": "CET", "MESZ": "CEST"}
MAX_OFFSET = timedelta(hours=14)


@lru_cache(32)
def parse_time_zone(label: str) -> tzinfo | None:
    """Return the zone that `label` states. Raises ValueError(text) if it is not unique."""
    label = label.translate(MINUS_SIGNS)
    if NEGATION_PATTERN.search(label):
        raise ValueError(label)
    for name in IANA_PATTERN.findall(label):
        if key := _load_zone_keys().get(name.lower()):
            return ZoneInfo(key)
    match = re.fullmatch(r"(?i)(date)?[ _/]?time\w* [(\[]([a-z ]+?)( time)?[)\]]", label)
    if match and any(not key.startswith("Etc/") for key in _list_location_keys(match[2])):
        raise ValueError(label)
    words = WORD_BOUNDARY_PATTERN.sub(" ", label)
    offsets = {
        timedelta(hours=int(hours), minutes=int(minutes or 0)) * int(f"{sign}1")
        for sign, hours, minutes, _ in OFFSET_PATTERN.findall(words)
    }
    if not offsets and UTC_PATTERN.search(words):
        if re.search(r"(utc|gmt)[ _]?([-+]|plus|minus|\d\d?\b)", words, re.IGNORECASE):
            raise ValueError(label)
        offsets = {timedelta()}
    if offsets and (match := WINDOWS_PATTERN.search(label)):
        return _find_city_zone(match[1], min(offsets))
    names = {match[0].upper() for match in ABBREVIATION_PATTERN.finditer(words)}
    is_seasonal = SEASON_PATTERN.search(words) or (names and offsets == {timedelta()})
    is_valid = len(names) <= len(offsets) <= 1 and all(abs(x) <= MAX_OFFSET for x in offsets)
    if is_seasonal or not is_valid:
        raise ValueError(label)
    return timezone(offsets.pop()) if offsets else None


def parse_zone_name(text: str) -> tzinfo | None:
    """Like parse_time_zone, for a text that must name a zone. None means local time."""
    zone = parse_time_zone(text)
    if zone is None and re.search(r"\w", LOCAL_TIME_PATTERN.sub("", text)):
        raise ValueError(text)
    # +330 may be minutes, or hours and minutes. No zone has an offset of 530 minutes.
    if re.fullmatch(r"[+-]\d{3}", text) and (int(text) % 15 == 0 or int(text[2:]) % 15):
        raise ValueError(text)
    return zone


def match_local_offset(text: str, local_time: datetime) -> tzinfo | None:
    """Return the offset of the aware `local_time` if `text` states it, as "CEST" or "7200" may."""
    text = text.upper().removeprefix("+").removesuffix(".0")
    for time in (local_time, local_time.replace(fold=1)):
        offset = time.utcoffset() or timedelta()
        # JavaScript's getTimezoneOffset returns minutes with the opposite sign.
        numbers = [f"{offset.total_seconds() / unit_s:g}" for unit_s in (1, 60, -60, 3600)]
        numbers.append(str(int(f"{time:%z}")))  # a spreadsheet saves +0530 as 530
        if GERMAN_ABBREVIATIONS.get(text, text) in (time.tzname(), *numbers):
            return timezone(offset)
    return None


def mentions_time_zone(text: str) -> bool:
    try:
        return parse_time_zone(text) is not None
    except ValueError:
        return True


def describe_zone_error(text: str) -> str:
    return (
        f"{quote_text(text)} does not state a unique time zone; set {format_option('time_zone')} "
        "to an IANA name, such as Europe/Berlin or Etc/GMT-1"
    )


def _find_city_zone(cities: str, standard_offset: timedelta) -> tzinfo:
    """Return the zone of the first of `cities` that has `standard_offset`, or raise ValueError."""
    for city in cities.split(","):
        for key in _list_location_keys(re.sub(r" time\b.*|\W+$", "", city.strip().lower())):
            zone, year = ZoneInfo(key), datetime.now().year
            if standard_offset in [zone.utcoffset(datetime(year, month, 1)) for month in (1, 7)]:
                return zone
    raise ValueError(cities)


def _list_location_keys(location: str) -> list[str]:
    """Return the IANA names that end with a `location` such as "New York" or "Eastern"."""
    return _load_location_keys().get(location.lower().replace(" ", "_"), [])


@cache
def _load_location_keys() -> dict[str, list[str]]:
    keys: dict[str, list[str]] = {}
    for name, key in _load_zone_keys().items():
        if "/" in name:
            keys.setdefault(name.rpartition("/")[2], []).append(key)
    return keys


@cache
def _load_zone_keys() -> dict[str, str]:
    """Return the IANA names by their lower-case spelling."""
    return {key.lower(): key for key in files("tzdata").joinpath("zones").read_text().split()}
