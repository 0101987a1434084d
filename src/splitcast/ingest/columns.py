"""The role of each column of a table: from the source description, or else from its name."""

import re
from collections.abc import Iterable, Sequence
from functools import lru_cache

from splitcast.errors import InputError
from splitcast.ingest.cells import quote_text
from splitcast.ingest.labels import TIME_UNIT, remove_brackets
from splitcast.ingest.sample_set import ReadContext
from splitcast.ingest.source import SourceDescription, format_option, split_list
from splitcast.region.manifest import Quantity
from splitcast.region.table import normalize_column_name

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
# Measurements that feeds have beside the quantities, and that are never read.
UNREAD_MEASUREMENT_PATTERN = re.compile(
    r"(?<![a-z])(class|classification|length|weight|axle|gap|headway|density|queue|delay|temp"
    r"|temperature|truck|car|bus|buses|van|bike|bicycle|motorcycle|pedestrian|heavy|hgv|lgv|lkw"
    r"|pkw)s?(?![a-z])"
)
START_WORD = "(start|begin|from|von)"
END_NAME_PATTERN = re.compile(
    rf"^(?!.*{START_WORD})(\w+_)?(end|ending|endtime|ende|bis|eind|fin|to|until|stop)(_|$)"
)
MAX_LABEL_LENGTH = 200
STATED_ROLES = [
    name.removesuffix("_column")
    for name in SourceDescription.__struct_fields__
    if name.endswith("_column")
]

Rows = Sequence[Sequence[str]]


class Header:
    """The labels of a table, with its first `rows`, each as long as they, and the `notes` above."""

    def __init__(
        self, cells: Sequence[str], context: ReadContext, rows: Rows = (), notes: Sequence[str] = ()
    ) -> None:
        self.cells, self.context, self.rows, self.notes = cells, context, rows, notes
        self.source, self.known_ids = context.source, context.detectors.aliases
        self.description = description = context.description
        self._stated = {
            role: self._match_names(names)
            for role in STATED_ROLES
            if (names := getattr(description, f"{role}_column"))
        }
        self.ignored_indexes = {
            index
            for name in split_list(description.ignore_columns)
            for index in self._match_names(name)
        }
        self._excluded_indexes = self.ignored_indexes.union(*self._stated.values())
        self.labels = [cell[:MAX_LABEL_LENGTH] for cell in cells]  # for rules with a cache
        self._matches: dict[str, dict[int, list[int]]] = {}  # role -> pattern number -> indexes
        for index, label in enumerate(self.labels):
            for role, rank in match_roles(label):
                self._matches.setdefault(role, {}).setdefault(rank, []).append(index)

    def exclude_columns(self, indexes: Iterable[int]) -> None:
        """Give these columns no role by their names."""
        self._excluded_indexes.update(indexes)

    def list_available(self) -> set[int]:
        """Return the columns that may still get a role by their names."""
        return set(range(len(self.cells))) - self._excluded_indexes

    def is_stated(self, role: str) -> bool:
        return role in self._stated

    def has_role(self, *roles: str) -> bool:
        return any(map(self.match_role, roles))

    def match_role(self, role: str) -> list[int]:
        if role in self._stated or role not in self._matches:
            return self._stated.get(role, [])
        for _, indexes in sorted(self._matches[role].items()):
            if indexes := [index for index in indexes if index not in self._excluded_indexes]:
                return indexes
        return []

    def find_columns(self, role: str) -> list[int]:
        """Like match_role, but only the source description can name several columns."""
        indexes = self.match_role(role)
        if role not in self._stated:
            self.check_unique(role, indexes)
        return indexes

    def check_unique(self, role: str, indexes: list[int]) -> None:
        if len(indexes) > 1:
            names = " and ".join(quote_text(self.cells[index]) for index in indexes[:2])
            raise InputError(
                f"{self.source} has several {role} columns, such as {names}; "
                f"choose one with {format_option(f'{role}_column')}"
            )

    def find_column(self, role: str) -> int | None:
        indexes = self.find_columns(role)
        if len(indexes) > 1:
            raise InputError(f"{format_option(f'{role}_column')} must name one column")
        return indexes[0] if indexes else None

    def check_stated_columns(self) -> None:
        for role, indexes in self._stated.items():
            if not indexes:
                name = quote_text(getattr(self.description, f"{role}_column"))
                raise InputError(
                    f"{self.source} has no column {name} for {role}_column; it has "
                    f"{', '.join(map(quote_text, self.cells[:20]))}"
                )

    def match_fields(self, *roles: str) -> list[int]:
        """Return a column for each of `roles`, or none unless each has exactly one."""
        matches = list(map(self.match_role, roles))
        return [indexes[0] for indexes in matches] if set(map(len, matches)) == {1} else []

    def _match_names(self, names: str) -> list[int]:
        """Return the column called `names`, or one column for each of its comma-separated parts."""
        if names in self.cells:
            return [self.cells.index(names)]
        normalized_cells = list(map(normalize_column_name, self.cells))
        indexes = []
        for name in split_list(names):
            if name in self.cells:
                indexes.append(self.cells.index(name))
            elif (normalized_name := normalize_column_name(name)) in normalized_cells:
                indexes.append(normalized_cells.index(normalized_name))
            else:
                return []
        return indexes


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
