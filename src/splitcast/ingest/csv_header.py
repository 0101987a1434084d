"""Finds the header of a readings table, the role of each column and the units that it states."""

import re
from collections import defaultdict
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import get_args

from splitcast.errors import InputError
from splitcast.ingest.options import ParseOptions, format_option
from splitcast.ingest.samples import quote_text
from splitcast.region.manifest import Quantity
from splitcast.region.table import Table, normalize_column_name, parse_table

QUANTITIES: tuple[Quantity, ...] = get_args(Quantity)

# These patterns match normalized column names: "Lane 1 Flow (Veh/h)" is "lane_1_flow_veh_h".
PREFIX = r"((lane_?\d+|total|avg|average|mean|traffic|vehicle)_)*"
UNIT = (
    r"(_(rate|vehs?|vehicles|per|interval|\d+|\d*(min|mins|minutes?|s|sec|seconds)|h|hr|hour|vph"
    r"|mph|mi|km|kmh|kmph|kph|m|mps|pct|percent|fraction))*"
)
ROLE_PATTERNS = {
    "timestamp": r"((interval|start|local|utc|measurement)_)?"
    r"(time_?stamp|date_?time|time|start|\d+_minutes?)(_utc|_local)?",
    "date": r"(start_|local_)?date(_utc|_local)?",
    "detector": r"(detector|sensor|station|loop)(_?id|_name)?|id",
    "flow": rf"{PREFIX}(flow|volume|count|vehicles|intensity|vph){UNIT}",
    "speed": rf"{PREFIX}speed{UNIT}",
    "occupancy": rf"{PREFIX}(occupancy|occ){UNIT}",
}
UNIT_PATTERNS: dict[Quantity, dict[str, str]] = {
    "flow": {"veh/h": r"(^|_)(h|hr|hour|vph)(_|$)"},
    "speed": {
        "mph": r"(^|_)(mph|mi_h)(_|$)",
        "m/s": r"_(m_s|mps)(_|$)",
        "km/h": r"_(km_h|kmh|kmph|kph)(_|$)",
    },
    "occupancy": {"percent": r"_(pct|percent)(_|$)", "fraction": r"_fraction(_|$)"},
}
SUBDIVISION_PATTERN = re.compile(r"(lane|direction|(vehicle_)?class)(_id|_no|_number)?")
PERIOD_PATTERN = r"(?:^|_)(?:([1-9]\d{0,2})_?)?(?:(min|mins|minutes?)|s|sec|seconds)$"


@dataclass(frozen=True)
class Layout:
    """Column indexes. A wide table has one quantity, with a column per detector."""

    timestamp_columns: list[int]  # one, or date and time of day
    value_columns: dict[Quantity, list[int]]
    detector_column: int | None
    detector_ids: list[str]  # of the value columns, if there is no detector_column
    is_wide: bool

    @property
    def samples_per_row(self) -> int:
        return len(self.detector_ids) or 1


def find_layout(
    head: str, source: str, options: ParseOptions, detector_ids: Collection[str] | None
) -> tuple[Table, Layout]:
    """Find the header in the first lines of a file. `detector_ids` None allows any detector."""

    def is_long_header(columns: tuple[str, ...]) -> bool:
        return has_role(columns, "timestamp", "date") and has_role(columns, "detector", *QUANTITIES)

    def is_wide_header(columns: tuple[str, ...]) -> bool:
        if detector_ids is None:
            has_detectors = any(columns[1:])
        else:
            has_detectors = not set(columns).isdisjoint(map(normalize_column_name, detector_ids))
        # pandas writes an empty header cell above its index.
        return has_detectors and (not columns[0] or has_role(columns, "timestamp", "date"))

    def has_role(columns: tuple[str, ...], *roles: str) -> bool:
        return any(_match_columns(columns, role, options) for role in roles)

    expected = (
        "timestamp, detector_id and flow, or timestamp and a column per detector of this site "
        f"(for other names, set the column options, such as {format_option('timestamp_column')})"
    )
    table = None
    with suppress(InputError):
        table = parse_table(head, source, is_long_header, expected)
    is_wide = table is None
    table = table or parse_table(head, source, is_wide_header, expected)

    found = {role: _find_column(table, role, options) for role in ROLE_PATTERNS}
    time_indexes = dict.fromkeys([found["date"], found["timestamp"]])
    timestamp_columns = [index for index in time_indexes if index is not None] or [0]
    quantity = options.quantity or next(
        (name for name in QUANTITIES if found[name] is not None), "flow"
    )
    if is_wide:
        indexes = [
            index
            for index, name in enumerate(table.header)
            if name and index not in timestamp_columns
        ]
        names = _restore_letter_case([table.header[index] for index in indexes], detector_ids or ())
        return table, Layout(timestamp_columns, {quantity: indexes}, None, names, is_wide)

    value_columns = {name: [index] for name in QUANTITIES if (index := found[name]) is not None}
    if quantity not in value_columns:
        raise InputError(
            f"{source} has no {quantity} column; name it with {format_option(f'{quantity}_column')}"
            f", or select another quantity with {format_option('quantity')} or with --target"
        )
    if options.detector is not None:
        if found["detector"] is not None:
            raise InputError(f"{source} has a detector column; omit {format_option('detector')}")
        return table, Layout(timestamp_columns, value_columns, None, [options.detector], is_wide)
    if found["detector"] is None:
        raise InputError(
            f"{source} has no detector_id column; set {format_option('detector_column')}, or "
            f"{format_option('detector')} if all rows belong to one detector"
        )
    return table, Layout(timestamp_columns, value_columns, found["detector"], [], is_wide)


def find_units(layout: Layout, labels: Sequence[str]) -> dict[Quantity, str]:
    """Return the units that the column `labels` state."""
    units = {}
    for quantity, indexes in layout.value_columns.items():
        name = normalize_column_name(labels[indexes[0]].replace("%", " percent"))
        for unit, pattern in UNIT_PATTERNS[quantity].items():
            if re.search(pattern, f"_{name}"):
                units[quantity] = unit
    return units


def find_period(layout: Layout, labels: Sequence[str]) -> int | None:
    """Return the seconds per count that a label such as "Flow (Veh/5 Minutes)" states."""
    for index in layout.value_columns.get("flow", [])[:1]:
        match = re.search(PERIOD_PATTERN, normalize_column_name(labels[index]))
        if match and any(match.groups()):
            return int(match[1] or 1) * (60 if match[2] else 1)
    return None


def _restore_letter_case(names: list[str], detector_ids: Collection[str]) -> list[str]:
    """Replace each name that differs only in letter case from exactly one detector id."""
    spellings = defaultdict(list)
    for detector_id in detector_ids:
        spellings[detector_id.lower()].append(detector_id)
    absent_ids = {
        key: ids[0] for key, ids in spellings.items() if len(ids) == 1 and ids[0] not in names
    }
    return [absent_ids.get(name.lower(), name) for name in names]


def _match_columns(columns: Sequence[str], role: str, options: ParseOptions) -> list[int]:
    """Return the indexes of the columns that match the most specific pattern of `role`."""
    if name := getattr(options, f"{role}_column"):
        patterns = [re.escape(normalize_column_name(name))]
    else:
        patterns = [f"{role}(_id)?", f"(?!lane|id$)({ROLE_PATTERNS[role]})", ROLE_PATTERNS[role]]
    for pattern in map(re.compile, patterns):
        if indexes := [index for index, column in enumerate(columns) if pattern.fullmatch(column)]:
            return indexes
    return []


def _find_column(table: Table, role: str, options: ParseOptions) -> int | None:
    indexes = _match_columns(table.columns, role, options)
    if len(indexes) > 1:
        names = " and ".join(quote_text(table.header[index]) for index in indexes[:2])
        raise InputError(
            f"{table.source} has several {role} columns, such as {names}; "
            f"choose one with {format_option(f'{role}_column')}"
        )
    if not indexes and (name := getattr(options, f"{role}_column")):
        raise InputError(f"{table.source} has no column {quote_text(name)} for {role}_column")
    return indexes[0] if indexes else None
