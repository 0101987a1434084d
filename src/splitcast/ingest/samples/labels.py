"""The units and periods that column labels state."""

import re
from functools import lru_cache
from typing import NamedTuple

from splitcast.region.table import normalize_column_name
from splitcast.schema.quantities import Quantity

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
    # An atomic group, since Python 3.11.2 misreads a possessive repeat of a group.
    rf"(?>(_([a-z]+(?=_per_)|{UNITLESS_WORD}|{UNIT_HINT}|\d*({TIME_UNIT})|mi|in|interval|period)"
    r"(?=_))*)_+"
)


class StatedUnit(NamedTuple):
    unit: str | None = None
    period_s: int | None = None
    is_understood: bool = True


def remove_brackets(label: str) -> str:
    return BRACKET_PATTERN.sub("", label).strip()


@lru_cache(8)
def parse_unit(label: str, quantity: Quantity, may_be_name: bool = False) -> StatedUnit:
    """Return the unit and the period of `quantity` that `label` states.

    Brackets state a unit only if they hold nothing else. With `may_be_name`, text in them that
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
    others = (item for other, item in UNIT_PATTERNS.items() if other not in (quantity, "flow"))
    is_foreign = any(re.search(f"_({'|'.join(item.values())})_", name) for item in others)
    if is_foreign or (quantity != "flow" and re.search("_(vph|(vehs?|vehicles)_per)_", name)):
        return StatedUnit(is_understood=False)
    patterns = UNIT_PATTERNS[quantity].items()
    unit = next((unit for unit, pattern in patterns if re.search(f"_({pattern})_", name)), None)
    durations, period_s = DURATION_PATTERN.findall(name) if quantity == "flow" else [], None
    for prefix, count, time_unit in durations:
        seconds = int(count or 1) * get_unit_seconds(time_unit)
        if count:  # without one, as in veh/min, it is the unit of a rate
            period_s = seconds
        if prefix or time_unit in ("hourly", "daily"):
            unit = unit or f"veh/{seconds} s"
    unit = f"veh/{FLOW_RATE_UNITS[unit]} s" if unit in FLOW_RATE_UNITS else unit
    is_plain = "_per_" not in name and not durations and UNITLESS_PATTERN.fullmatch(remarks)
    return StatedUnit(unit, period_s, bool(unit or period_s or is_plain or is_name))


def is_unit(cell: str, quantity: Quantity) -> bool:
    is_ratio = re.fullmatch(r"[a-z]{2,}/\w[\w /]*", cell, re.IGNORECASE)
    return bool(is_ratio or any(parse_unit(cell, quantity)[:2]))


def has_only_unit_words(label: str) -> bool:
    return bool(UNIT_WORDS_PATTERN.fullmatch(_normalize_label(label)))


def get_flow_denominator(unit: str) -> int | None:
    """Return the seconds per which a flow `unit` counts, unless that is the row's own period."""
    match = re.fullmatch(r"veh/(\d+) s", unit)
    return int(match[1]) if match else FLOW_RATE_UNITS.get(unit)


def get_unit_seconds(name: str) -> int:
    """Return the seconds of a time unit such as "min", and 0 for any other name."""
    return next((value for pattern, value in TIME_UNITS.items() if re.fullmatch(pattern, name)), 0)


def _normalize_label(label: str) -> str:
    return f"_{normalize_column_name(label.translate(SYMBOL_WORDS))}_"
