"""The roles that the name of a column, or of a JSON key, can have."""

import re
from functools import lru_cache

from splitcast.ingest.samples.labels import TIME_UNIT, remove_brackets
from splitcast.region.table import normalize_column_name
from splitcast.schema.quantities import Quantity

# These patterns match normalized names without brackets: "Lane 1 Flow (Veh/h)" is "lane_1_flow".
LANE = r"lane_?\d+_"
PREFIX = r"((total|avg|average|mean|traffic|vehicle|hourly)_)*"
FLOW_PREFIX = r"((total|sum|traffic|vehicle|hourly)_)*"  # a mean may be one of lanes or of parts
UNIT = (
    rf"(_(rate|in|vehs?|vehicles|per|interval|\d+|\d*({TIME_UNIT})|vph|vpm|vphpl|pcu|mph|mi|miles"
    r"|km|kmh|kmph|kph|mps|pct|percent|fraction))*"
)
ZONE = r"(_(utc|gmt|local)(_\d+)*)?"
TIME = r"(time_?stamp|date_?time|time)"
FLOW = "(flow|volume|vol|count|vehicles|intensity|vph)"
QUANTITY_WORDS: dict[str, Quantity] = dict.fromkeys(FLOW.strip("()").split("|"), "flow")
QUANTITY_WORDS |= {"speed": "speed", "occupancy": "occupancy", "occ": "occupancy"}
ERROR_COLUMN = (
    r"(\w+_)?(errors?|err|faults?|faulty|failed|failure|outage|invalid|missing|suspect"
    r"|imputed|estimated|interpolated|substituted|filled)(_flag|_code)?"
)
VALIDITY_COLUMN = r"(\w+_)?(valid|validity)(_flag)?|(is_)?ok"
OBSERVED_COLUMN = r"((pct|percent)_)?observed(_pct|_percent)?"
COVERAGE_COLUMN = (
    r"(\w+_)?(coverage|completeness|availability|uptime|confidence|reliability|health)"
    r"(_pct|_percent|_ratio|_score)?"
)
STATUS_COLUMN = r"(\w+_)?(status|quality|qc)(_flag|_code|_index)?|((data|detector|sensor)_)?flags?"
QUALITY_COLUMN = (
    f"{ERROR_COLUMN}|{VALIDITY_COLUMN}|{OBSERVED_COLUMN}|{COVERAGE_COLUMN}|{STATUS_COLUMN}"
)
# The first pattern of a role that matches any column decides.
ROLE_PATTERNS = {
    "timestamp": [
        "timestamp",
        rf"((interval|period|start|local|utc|measurement)_)?({TIME}|start|\d+_minutes?)(_start)?{ZONE}",
        "hour|hh|time_of_day|time_interval|time_period",
    ],
    "date": ["date", rf"(start_|local_|count_)?date{ZONE}", "day"],
    "end": [rf"((interval|period)_)?end(_?{TIME})?{ZONE}|{TIME}_end{ZONE}|(time|period)_ending"],
    "period": [rf"(\w+_)?(duration|period|intervall?)(_length)?(_in)?(_({TIME_UNIT}))?"],
    "detector": ["detector(_id)?", "(detector|det|sensor|station|loop)(_?id|_name|_no)?", "id"],
    "flow": ["flow", f"{FLOW_PREFIX}{FLOW}{UNIT}", f"{LANE}{FLOW_PREFIX}{FLOW}{UNIT}"],
    "speed": ["speed", f"{PREFIX}speed{UNIT}", f"{LANE}{PREFIX}speed{UNIT}"],
    "occupancy": ["occupancy", f"{PREFIX}occ(upancy)?{UNIT}", f"{LANE}{PREFIX}occ(upancy)?{UNIT}"],
    "quality": [QUALITY_COLUMN],
    "zone": ["(time_?zone|tz|zeitzone)(_name|_id)?", "(utc|gmt|tz|time_?zone)_?offset"],
    "unit": [f"(({'|'.join(QUANTITY_WORDS)})_)?units?"],
    "subdivision": [
        "(lane|direction|dir|(vehicle_)?class|vehicle_type|channel|movement|approach)"
        "(_id|_no|_nr|_number|_name|_index)?"
    ],
    "total": [f"({PREFIX}|sum_)(total|sum|{FLOW}){UNIT}"],
    "year": ["year|yr|yyyy"],
    "month": ["month|mo|m"],
    "day": ["day|dd|d"],
    "hour": ["hour|hr|hh|h"],
    "minute": ["minute|min|mi|mm"],
    "second": ["second|sec|ss"],
}
MAX_LABEL_LENGTH = 200


@lru_cache(32)
def normalize_label(cell: str) -> str:
    return normalize_column_name(remove_brackets(cell))


@lru_cache(256)
def match_roles(cell: str) -> tuple[tuple[str, int], ...]:
    """Return (role, pattern number) pairs."""
    name = normalize_label(cell)
    if not _ANY_ROLE_PATTERN.fullmatch(name):
        return ()
    return tuple(
        (role, rank)
        for role, patterns in ROLE_PATTERNS.items()
        for rank, pattern in enumerate(patterns)
        if re.fullmatch(pattern, name)
    )


_ANY_ROLE_PATTERN = re.compile(
    "|".join(pattern for patterns in ROLE_PATTERNS.values() for pattern in patterns)
)
