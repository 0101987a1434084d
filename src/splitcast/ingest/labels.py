"""The units, periods and time zones that column labels and title rows state."""

import re
from datetime import timedelta, timezone, tzinfo
from functools import lru_cache
from typing import NamedTuple
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from splitcast.region.manifest import Quantity
from splitcast.region.table import normalize_column_name

SYMBOL_WORDS = str.maketrans({"/": " per ", "%": " percent ", "‰": " permille "})
BRACKET_PATTERN = re.compile(r"[(\[{]((?:[^()\[\]{}]|[(\[{][^()\[\]{}]*[)\]}])*)[)\]}]")

# These patterns match normalized labels, with "per" for "/": "Flow (veh/h)" is "flow_veh_per_h".
TIME_UNITS = {
    "s|secs?|seconds?": 1,
    "m|mins?|minutes?": 60,
    "h|hrs?|hours?|hourly|std": 3600,
    "d|days?|daily": 86_400,
}
TIME_UNIT = "|".join(TIME_UNITS)
DURATION_PATTERN = re.compile(
    rf"_(?:(per|vehs?|vehicles)_)?(?:([1-9]\d{{0,3}})_?)?({TIME_UNIT})(?=_)"
)
FLOW_RATE_UNITS = {"veh/s": 1, "veh/min": 60, "veh/h": 3600}
HOUR = "(_per)?_(h|hr|hour)"
UNIT_PATTERNS: dict[Quantity, dict[str, str]] = {
    "flow": {"veh/h": "vph", "veh/min": "vpm", "veh/interval": "per_(interval|period)"},
    "speed": {
        "mph": f"mph|(mi|miles){HOUR}",
        "m/s": "mps|(m|meters|metres)(_per)?_(s|sec|second)",
        "km/h": f"kmh|kmph|kph|(km|kilometers|kilometres){HOUR}",
    },
    "occupancy": {"percent": "pct|percent|percentage", "fraction": "fraction|ratio"},
}
UNSUPPORTED_UNIT_PATTERN = re.compile(r"_(per_(lane|ln)|vphpl|pc[ue]|a?adt|knots|fps|ft|permille)_")
# In brackets, as in "(1000 veh/h)", "(0.1 %)" or "(km/h x 10)".
MULTIPLIER_PATTERN = re.compile(
    r"_(\d+_?(vehs?|vehicles|kfz|vph|km|kmh|kph|mph|percent)|x_?10+|(ten|hundred|thousand)(s|ths?)?)_"
)
UNITLESS_WORD = r"vehs?|vehicles|kfz|counts?|number|n|total|all|lanes?|avg|average|mean|\d+"
UNITLESS_PATTERN = re.compile(rf"(_({UNITLESS_WORD}))*_+")
UNIT_HINT = r"per|percent|percentage|pct|fraction|ratio|vp[hm]|mp[hs]|kmh|km?ph|km|hourly|daily"
UNIT_WORDS_PATTERN = re.compile(
    rf"(_([a-z]+(?=_per_)|{UNITLESS_WORD}|{UNIT_HINT}|\d*({TIME_UNIT})|mi|in|interval|period)(?=_))*+_+"
)
# A figure before a unit makes it a remark, as in "speed limit 50 km/h".
TITLE_FIGURE_PATTERN = re.compile(r"(?<![\w/])(?<!/ )(?<!per )\d[\d.,:]*\s?[\w/]*")
TITLE_FLOW_PATTERN = re.compile(
    r"\b(vph|(veh\w*|kfz|pcu)\s?(/|per )\s?\d*\s?\w+(/\w+)?|(?!km|mi)[a-z]{2,8}/(h|hr|hour|std)\b)",
    re.IGNORECASE,
)
UTC_PATTERN = re.compile(
    r"(?<![a-z])(?:utc|gmt)(?![a-z])\s?(?:([+-])(\d\d?)(?::?([0-5]\d))?)?", re.IGNORECASE
)


class StatedUnit(NamedTuple):
    unit: str | None = None
    period_s: int | None = None
    is_understood: bool = True


def remove_brackets(label: str) -> str:
    return BRACKET_PATTERN.sub("", label).strip()


@lru_cache(8)
def parse_unit(label: str, quantity: Quantity, may_be_name: bool = False) -> StatedUnit:
    """Brackets state a unit only if they hold nothing else. With `may_be_name`, text in them that
    hints at no unit is a name, such as "H Street".
    """
    name, remarks = (
        re.sub(r"lane_?\d+", "lane", _normalize_label(text))
        for text in (label, " ".join(BRACKET_PATTERN.findall(label)))
    )
    if UNSUPPORTED_UNIT_PATTERN.search(name) or MULTIPLIER_PATTERN.search(remarks):
        return StatedUnit(is_understood=False)
    is_name = may_be_name and not re.search(f"_({UNIT_HINT}|vehs?|vehicles)_", name)
    if not UNIT_WORDS_PATTERN.fullmatch(remarks):
        return StatedUnit(is_understood=is_name)
    patterns = UNIT_PATTERNS[quantity].items()
    unit = next((unit for unit, pattern in patterns if re.search(f"_({pattern})_", name)), None)
    durations, period_s = DURATION_PATTERN.findall(name) if quantity == "flow" else [], None
    for prefix, count, time_unit in durations:
        seconds = int(count or 1) * get_unit_seconds(time_unit)
        if count or (prefix and seconds == 60):
            period_s = seconds
        if prefix or time_unit in ("hourly", "daily"):
            unit = unit or f"veh/{seconds} s"
    is_plain = "_per_" not in name and not durations and UNITLESS_PATTERN.fullmatch(remarks)
    return StatedUnit(unit, period_s, bool(unit or period_s or is_plain or is_name))


def is_unit(cell: str, quantity: Quantity) -> bool:
    is_ratio = re.fullmatch(r"[a-z]{2,}/\w[\w /]*", cell, re.IGNORECASE)
    return bool(is_ratio or any(parse_unit(cell, quantity)[:2]))


def parse_title_unit(title: str, quantity: Quantity) -> StatedUnit:
    """A title is prose, so only an explicit unit counts."""
    title = TITLE_FIGURE_PATTERN.sub("", title)
    if quantity == "flow":
        match = TITLE_FLOW_PATTERN.search(title)
        return parse_unit(match[0], quantity) if match else StatedUnit()
    if quantity == "occupancy":
        match = re.search(r"occ\w*\W*(in )?(%|percent|fraction)", title, re.IGNORECASE)
        title = match[0] if match else ""
    return StatedUnit(parse_unit(title, quantity).unit)


def get_flow_denominator(unit: str) -> int | None:
    """Return the seconds per which a flow `unit` counts, unless that is the row's own period."""
    match = re.fullmatch(r"veh/(\d+) s", unit)
    return int(match[1]) if match else FLOW_RATE_UNITS.get(unit)


def get_unit_seconds(name: str) -> int:
    """Return the seconds of a time unit such as "min", and 0 for any other name."""
    return next((value for pattern, value in TIME_UNITS.items() if re.fullmatch(pattern, name)), 0)


@lru_cache(8)
def parse_time_zone(label: str) -> tzinfo | None:
    """Return the zone that the label of a time column states. ValueError if it is not unique."""
    if match := UTC_PATTERN.search(label):
        if re.search(r"/\s?BST", label):
            raise ValueError("GMT/BST")
        offset = timedelta(hours=int(match[2] or 0), minutes=int(match[3] or 0))
        return timezone(-offset if match[1] == "-" else offset)
    if match := re.search(r"[A-Z][a-z]{3,}/[A-Z][\w/-]+", label):
        try:
            return ZoneInfo(match[0])
        except (ZoneInfoNotFoundError, ValueError, OSError):
            return None  # such as "Date/Time"
    # Files use an abbreviation such as CET both with and without daylight saving.
    if match := re.search(
        r"(?<![A-Za-z])(([ABCEIJMP]|A[CEW]|[CE]E|NZ)[SD]T|[CEW]ET|MES?Z)(?![A-Za-z])", label
    ):
        raise ValueError(match[0])
    return None


def parse_title_time_zone(title: str) -> tzinfo | None:
    """A zone after a time of day, as in "exported 10:00 UTC", is only that time's."""
    statements = re.findall(
        r"(?im)\b(?:times?|timestamps?|time ?zone)\b[^\d\r\n]{0,20}[\w/+:-]*", title
    )
    return parse_time_zone(" ".join(statements))


def _normalize_label(label: str) -> str:
    return f"_{normalize_column_name(label.translate(SYMBOL_WORDS))}_"
