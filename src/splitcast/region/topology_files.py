"""Reads detectors.csv, links.csv and site_links.csv. An error lists all invalid rows of a file."""

import logging
import re
import unicodedata
from collections import defaultdict
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path

from splitcast.errors import InputError
from splitcast.region.detector_details import DetectorDetails
from splitcast.region.manifest import Link
from splitcast.region.table import (
    AMBIGUOUS_NUMBER_PATTERN,
    MISSING_TEXTS,
    find_decimal_marks,
    iterate_header_candidates,
    normalize_column_name,
    parse_number,
    parse_table,
    unescape_formula,
)
from splitcast.system.files import decode_text

DEFAULT_DISTANCE_M = 1000.0
MAX_DISTANCE_M = 1e7
MAX_LISTED_ERRORS = 100
SECOND_HEADER_MESSAGE = "this header differs from an earlier one; the file must hold one table"

# Patterns of normalized column names. A column that has the name of a role takes precedence.
DETECTOR = "(detector|sensor|station|loop)(_?id)?"
DISTANCE = "(distance|dist|length)"
DETECTOR_COLUMNS = {
    "detector_id": f"{DETECTOR}|id",
    "site_id": "(site|operator)(_?id)?",
    "latitude": "lat|latitude(_deg|_degrees|_wgs84)",
    "longitude": "lon|long|lng|longitude(_deg|_degrees|_wgs84)",
    "name": "(detector|sensor|station|display)_name|label",
    "lanes": "lane_count|(number|num|no)(_of)?_lanes",
    "capacity": "capacity_(vph|(veh|vehicles)(_per)?_(h|hr|hour))",
}
LINK_COLUMNS = {
    "from_detector": f"(from|source|upstream)(_{DETECTOR}|_id)?",
    "to_detector": f"(to|target|downstream)(_{DETECTOR}|_id)?",
    "distance_m": f"{DISTANCE}(_in)?_(m|meters|metres)",
    "distance_km": f"{DISTANCE}(_in)?_km",
    "distance_mi": f"{DISTANCE}(_in)?_(mi|miles)",
    "note": "notes|comment",
}
METERS_PER_UNIT = {"distance_m": 1.0, "distance_km": 1000.0, "distance_mi": 1609.344}

Coordinates = dict[str, tuple[float, float]]  # detector_id -> (latitude, longitude)

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class DetectorTable:
    site_detectors: dict[str, tuple[str, ...]]
    coordinates: Coordinates
    details: dict[str, DetectorDetails]


@dataclass
class TableRow:
    cells: dict[str, str]  # by role; missing values are absent
    decimal_mark: str | None  # None if the file does not prove it
    is_point_default: bool  # commas separate the cells, and no number proves a mark
    errors: list[str] = field(default_factory=list)

    def get_id(self, role: str, known_ids: Container[str]) -> str:
        if self.cells[role] not in known_ids:
            self.errors.append(f"{role} {self.cells[role]!r} is not in the detector list")
        return self.cells[role]

    def get_number(self, role: str, minimum: float, maximum: float) -> float:
        text = self.cells.get(role, "")
        mark = self.decimal_mark
        if maximum < 1000:  # no mark can be a thousands separator
            text, mark = text.replace(",", "."), "."
        elif self.is_point_default and ("," not in text or METERS_PER_UNIT.get(role, 1) == 1):
            mark = "."  # only kilometers and miles have three decimals
        try:
            if mark is None and AMBIGUOUS_NUMBER_PATTERN.fullmatch(text):
                raise ValueError(f"{text!r} is ambiguous; write no thousands separator")
            number = parse_number(text, mark)
            if not minimum <= number <= maximum:
                raise ValueError(f"is {number:g}; expected {minimum:g} to {maximum:g}")
        except ValueError as error:
            self.errors.append(f"{role} {error}")
            return minimum
        return number


def read_detectors(path: Path, default_site_id: str | None = None) -> DetectorTable:
    """Read detectors.csv. `default_site_id` makes its site_id column optional."""
    owners: dict[str, str] = {}
    spellings: dict[str, str] = {}
    coordinates: Coordinates = {}
    details = {}

    def add_detector(row: TableRow) -> None:
        detector_id = row.cells["detector_id"]
        site_id = row.cells.get("site_id") or str(default_site_id)
        folded_id = unicodedata.normalize("NFKC", site_id).casefold().rstrip(".")
        if spellings.setdefault(folded_id, site_id) != site_id:
            row.errors.append(f"site_id {site_id!a} is also spelled {spellings[folded_id]!a}")
        if owners.setdefault(detector_id, site_id) != site_id:
            row.errors.append(
                f"detector {detector_id!r} already belongs to site {owners[detector_id]!r}; if it "
                f"is another detector, name it {f'{site_id}/{detector_id}'!r} here and in links"
            )
        if row.cells.keys() & {"latitude", "longitude"}:
            latitude = row.get_number("latitude", -90, 90)
            coordinates[detector_id] = (latitude, row.get_number("longitude", -180, 180))
        if row.cells.keys() & {"name", "lanes", "capacity"}:
            details[detector_id] = DetectorDetails(
                row.cells.get("name"),
                round(row.get_number("lanes", 1, 100)) if "lanes" in row.cells else None,
                row.get_number("capacity", 1, 1e6) if "capacity" in row.cells else None,
            )

    required_roles = ("detector_id",) if default_site_id else ("detector_id", "site_id")
    _warn_ignored(path, visit_rows(path, DETECTOR_COLUMNS, required_roles, add_detector))
    if not owners:
        raise InputError(f"{path} lists no detectors")
    site_detectors = defaultdict(list)
    for detector_id, site_id in owners.items():
        site_detectors[site_id].append(detector_id)
    sorted_detectors = {site_id: tuple(ids) for site_id, ids in sorted(site_detectors.items())}
    return DetectorTable(sorted_detectors, coordinates, details)


def read_links(path: Path, detector_ids: Container[str]) -> tuple[Link, ...]:
    """Read links.csv. Of repeated links the last one counts; self-loops carry no information."""
    distances: dict[tuple[str, str], float | None] = {}

    def add_link(row: TableRow) -> None:
        ends = row.get_id("from_detector", detector_ids), row.get_id("to_detector", detector_ids)
        distances[ends] = None
        for role, factor in METERS_PER_UNIT.items():
            if role in row.cells and distances[ends] is None:
                distances[ends] = factor * row.get_number(role, 0, MAX_DISTANCE_M / factor)

    ignored_columns = visit_rows(path, LINK_COLUMNS, ("from_detector", "to_detector"), add_link)
    for name in ignored_columns if set(distances.values()) <= {None} else ():
        if re.match(f"{DISTANCE}|cost", name, re.IGNORECASE):
            raise InputError(
                f"{path}: the unit of column {name!r} is unknown; rename it distance_m, "
                "distance_km or distance_mi"
            )
    _warn_ignored(path, ignored_columns)
    return tuple(
        Link(source, target, DEFAULT_DISTANCE_M if distance_m is None else distance_m)
        for (source, target), distance_m in distances.items()
        if source != target
    )


def read_site_links(path: Path, site_ids: Container[str]) -> list[tuple[str, str]]:
    pairs = []

    def add_pair(row: TableRow) -> None:
        pairs.append((row.get_id("site_a", site_ids), row.get_id("site_b", site_ids)))

    visit_rows(path, {"site_a": "site_1", "site_b": "site_2"}, ("site_a", "site_b"), add_pair)
    return pairs


def visit_rows(
    path: Path,
    patterns: Mapping[str, str],
    required_roles: tuple[str, ...],
    visit_row: Callable[[TableRow], None],
    required_number_roles: tuple[str, ...] = (),
) -> list[str]:
    """Call `visit_row` for each row, then raise all errors. Return the columns without a role."""

    def match_columns(columns: tuple[str, ...], role: str) -> list[int]:
        pattern = role if role in columns else patterns[role]
        indexes = [index for index, name in enumerate(columns) if re.fullmatch(pattern, name)]
        return [index for index in indexes if columns[index] != "id"] or indexes

    @cache  # most rows have no cell that names a column
    def score_header(columns: tuple[str, ...]) -> int:
        """A title such as "Station,Main Street" names fewer roles, and less exactly."""
        if not all(match_columns(columns, role) for role in required_roles):
            return 0
        names = [columns[index] for role in patterns for index in match_columns(columns, role)]
        return sum(1 + (name in patterns or name[1:].endswith("id")) for name in names)

    text = decode_text(path.read_bytes(), str(path))
    table = parse_table(text, str(path), score_header, " and ".join(required_roles))
    for earlier in iterate_header_candidates(table.title, str(path)):
        named_count = sum(bool(match_columns(earlier.columns, role)) for role in patterns)
        if score_header(earlier.columns) > 1 and (
            named_count > 1 or required_roles[0] in earlier.columns
        ):
            raise InputError(f"{path}, line {table.header_line_number}: {SECOND_HEADER_MESSAGE}")
    indexes = {}
    for role in patterns:
        if len(matches := match_columns(table.columns, role)) > 1:
            raise InputError(f"{path}: the header has more than one {role} column")
        if matches:
            indexes[role] = matches[0]
    rows = list(table.iterate_rows())
    number_roles = indexes.keys() - {*required_roles, "name", "note"} | {*required_number_roles}
    number_indexes = [indexes[role] for role in number_roles]
    marks = find_decimal_marks(cells[index] for _, cells in rows for index in number_indexes)
    errors, header_score = [], min(score_header(table.columns), 2)
    role_pattern = re.compile("|".join([*patterns, *patterns.values()]))
    normalize_cell = cache(normalize_column_name)
    for line_number, cells in rows:
        row = TableRow(
            {}, min(marks) if len(marks) == 1 else None, table.delimiter == "," and not marks
        )
        names = tuple(map(normalize_cell, cells))
        if names == table.columns:
            continue
        id_names = tuple(names[indexes[role]] for role in required_roles)
        if not any(map(role_pattern.fullmatch, id_names)):
            # In other columns, words such as "Loop" and "Operator" are ordinary values.
            names = tuple(
                name
                for name in names
                if name in patterns or name in table.columns or name.endswith("id")
            )
        if score_header(names) >= header_score:
            row.errors.append(SECOND_HEADER_MESSAGE)
        for role, index in indexes.items():
            is_id = role in required_roles or role == "site_id"
            if cells[index] and (is_id or cells[index].lower() not in MISSING_TEXTS):
                row.cells[role] = unescape_formula(cells[index])
            if is_id and cells[index].rfind('"') == 0:
                row.errors.append(f"{role} {cells[index]!r} has a quote that is not closed")
        row.errors += [f"{role} is empty" for role in required_roles if role not in row.cells]
        if any(cells[len(table.columns) :]):
            row.errors.append(f"{len(cells)} cells for {len(table.columns)} columns")
        if not row.errors:
            visit_row(row)
        errors += [f"{path}, line {line_number}: {error}" for error in row.errors]
    if len(errors) > MAX_LISTED_ERRORS:
        errors[MAX_LISTED_ERRORS:] = [f"and {len(errors) - MAX_LISTED_ERRORS:,} more errors"]
    if errors:
        raise InputError("\n".join(errors))
    used_indexes = set(indexes.values())
    return [name for index, name in enumerate(table.header) if name and index not in used_indexes]


def _warn_ignored(path: Path, columns: list[str]) -> None:
    if columns:
        logger.warning("%s: ignoring the columns %s", path, ", ".join(map(repr, columns)))
