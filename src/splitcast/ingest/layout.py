"""Decides what the columns of a table mean, from its header, its first rows and the description.

A table is long (a row per detector and time), wide (a column per detector) or daily (a column per
time of day).
"""

import re
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field, replace
from datetime import tzinfo

from splitcast.errors import InputError
from splitcast.ingest import id_columns, labels, time_columns
from splitcast.ingest.cells import quote_text
from splitcast.ingest.columns import Header
from splitcast.ingest.sample_set import ReadContext
from splitcast.ingest.samples import QUANTITIES, InputFacts
from splitcast.ingest.source import SourceDescription, format_option
from splitcast.ingest.time_columns import Rows, TimeColumns
from splitcast.ingest.time_of_day_columns import find_time_of_day_columns
from splitcast.region.manifest import Quantity
from splitcast.region.table import unescape_formula

DATA_CELL_PATTERN = re.compile(r"\d{1,4}[-/.]\d\d?[-/.]\d{1,4}([ T].*)?|\d{10}|\d{5}\.\d+")
MAX_HEADER_SCORE = 4


@dataclass(kw_only=True)
class Layout:
    """Column indexes, and the texts that stand in for a column."""

    time: TimeColumns
    value_columns: dict[Quantity, list[int]] = field(default_factory=dict)
    column_times: list[str] = field(default_factory=list)  # of a daily table's value columns
    id_columns: list[int] = field(default_factory=list)
    column_ids: list[str] = field(default_factory=list)  # per value column; follows id_columns
    id_separator: str = ""
    quality_columns: dict[int, str] = field(default_factory=dict)  # with their labels
    unit_columns: dict[int, str] = field(default_factory=dict)  # with the unit of every row
    has_unit_row: bool = False
    zone: tzinfo | None = None
    facts: InputFacts = field(default_factory=lambda: InputFacts(quantities=()))

    def list_columns(self) -> list[int]:
        """Return the columns that are read. The first one is never empty in a valid row."""
        values = [index for indexes in self.value_columns.values() for index in indexes]
        others = [*self.id_columns, *self.quality_columns, *self.unit_columns, *values]
        return list(dict.fromkeys(self.time.list_columns() + others))


def score_header(header: Header, context: ReadContext) -> int:
    """Return how much a line looks like the header, from 0 to MAX_HEADER_SCORE."""
    has_time = header.has_role("timestamp", "date", "end", "year")
    has_values = header.has_role(*QUANTITIES)
    has_ids = header.has_role("detector") or bool(context.description.detector and has_values)
    is_complete = has_time and has_values and has_ids
    if not is_complete and not any(map(DATA_CELL_PATTERN.fullmatch, header.cells)):
        has_time |= not header.cells[0]
        if find_time_of_day_columns(header.cells):
            return MAX_HEADER_SCORE
        if _match_detector_columns(header, context) or _has_id_suffixes(header, context):
            has_values = has_ids = True
    return 2 * has_time + has_values + has_ids


def find_layout(header: Header, rows: Rows, title: str, context: ReadContext) -> Layout:
    description = context.description
    header.check_stated_columns()
    quantity = description.quantity or [*filter(header.has_role, QUANTITIES), QUANTITIES[0]][0]
    is_long = description.no_header or any(map(header.is_stated, QUANTITIES))
    own_columns = {} if is_long else _match_detector_columns(header, context)
    daily = None if is_long else find_time_of_day_columns(header.cells)
    if daily and (
        (own_columns and not header.has_role("detector"))
        or time_columns.has_times_of_day(header, rows)
    ):
        daily = None
    if daily:
        layout = Layout(time=time_columns.find_date_columns(header, rows, title))
        layout.time.is_end_time = daily.is_end_time
        layout.value_columns[quantity] = list(daily.times)
        layout.column_times = list(daily.times.values())
    else:
        header.exclude_columns(list(own_columns))
        layout = Layout(time=time_columns.find_time_columns(header, rows, context))
    layout.quality_columns = {index: header.cells[index] for index in header.match_role("quality")}
    has_any_id = not context.detectors.known_ids and not header.has_role("detector", *QUANTITIES)
    is_wide = not (daily or is_long) and (
        own_columns or has_any_id or _has_id_suffixes(header, context)
    )
    if is_wide:
        _find_wide_columns(layout, header, rows, own_columns, quantity, context)
    else:
        if not daily:
            _find_long_columns(layout, header, quantity)
        _find_id_columns(layout, header, rows, context)
    is_matrix = bool(is_wide or daily)
    units, period_s = _find_units(layout, header, rows, title, description, is_matrix)
    used_indexes = {*layout.list_columns(), *header.ignored_indexes}
    unread = {index for index, name in enumerate(header.cells) if name} - used_indexes
    subdivisions = [index for index in header.match_role("subdivision") if index in unread]
    layout.zone = time_columns.find_time_zone(header, rows, layout.time, title, description)
    layout.facts = InputFacts(
        quantities=tuple(layout.value_columns),
        units=units,
        period_s=daily.period_s if daily and daily.period_s else period_s,
        is_end_time=layout.time.is_end_time,
        is_matrix=is_matrix,
        has_unread_columns=bool(unread),
        subdivision_column=header.cells[subdivisions[0]] if subdivisions else None,
    )
    if own_columns and len(own_columns) < len(layout.column_ids):
        layout.facts = replace(layout.facts, has_unread_columns=True)
    return layout


def _match_detector_columns(header: Header, context: ReadContext) -> dict[int, str]:
    """Return the columns that are named after a detector, in any case, perhaps with a unit."""
    known_ids = context.detectors.aliases
    spellings = defaultdict(list)
    for detector_id in known_ids:
        spellings[detector_id.lower()].append(detector_id)
    cells, columns = set(header.cells), {}
    for index, cell in enumerate(map(unescape_formula, header.cells)):
        for name in (labels.remove_brackets(cell), cell):
            matches = spellings.get(name.lower(), [])
            if name in known_ids or (len(matches) == 1 and matches[0] not in cells):
                columns[index] = name if name in known_ids else matches[0]
    is_long = header.has_role("detector") and columns.keys() & {
        index
        for role in ("timestamp", "detector", *QUANTITIES)
        for index in header.match_role(role)
    }
    return {} if is_long else columns


def _has_id_suffixes(header: Header, context: ReadContext) -> bool:
    if header.has_role("detector") and header.has_role(*QUANTITIES):
        return False
    return not id_columns.list_id_suffixes(context.detectors.aliases).isdisjoint(header.cells)


def _find_wide_columns(
    layout: Layout,
    header: Header,
    rows: Rows,
    own_columns: dict[int, str],
    quantity: Quantity,
    context: ReadContext,
) -> None:
    description, known_ids = context.description, context.detectors.aliases
    skipped = {*layout.list_columns(), *header.ignored_indexes, *header.match_role("total")}
    names = {
        index: own_columns.get(index, name)
        for index, name in enumerate(header.cells)
        if name and index not in skipped
    }
    prefixes = [[description.detector]] if description.detector else []
    if header.is_stated("detector"):
        layout.id_columns = header.find_columns("detector")
    elif known_ids and not own_columns and not prefixes:
        candidates = {index: [row[index] for row in rows] for index in names}
        layout.id_columns = id_columns.find_prefix_column(candidates, names.values(), known_ids)
        if not layout.id_columns:
            raise InputError(
                f"{header.source}: the columns are named after the last part of detector ids; "
                f"give the first part with {format_option('detector_column')} or "
                f"{format_option('detector')}"
            )
    if layout.id_columns:
        prefixes = [list(parts) for parts in _list_id_parts(layout, rows)]
    names = {index: name for index, name in names.items() if index not in layout.id_columns}
    if not names:
        raise InputError(f"{header.source} has no column with {quantity}")
    parts = [[*prefix, name] for prefix in prefixes for name in names.values()]
    layout.id_separator = _select_separator(parts, description, known_ids)
    prefix = f"{description.detector}{layout.id_separator}" if description.detector else ""
    layout.column_ids = [own_columns.get(index) or prefix + name for index, name in names.items()]
    layout.value_columns[quantity] = list(names)


def _find_long_columns(layout: Layout, header: Header, quantity: Quantity) -> None:
    for name in QUANTITIES:
        if (index := header.find_column(name)) is not None:
            layout.value_columns[name] = [index]
    if quantity not in layout.value_columns:
        raise InputError(
            f"{header.source} has no {quantity} column, and no column is named after a detector; "
            f"name it with {format_option(f'{quantity}_column')}, or select another quantity "
            f"with {format_option('quantity')} or with --target"
        )


def _find_id_columns(layout: Layout, header: Header, rows: Rows, context: ReadContext) -> None:
    description, known_ids = context.description, context.detectors.aliases
    layout.id_columns = header.find_columns("detector")
    if description.detector is not None:
        if layout.id_columns:
            raise InputError(
                f"{header.source} has a detector column; omit {format_option('detector')}"
            )
        layout.column_ids = [description.detector] * (len(layout.column_times) or 1)
        return
    if layout.time.stated_date and not layout.id_columns:
        layout.id_columns = [0]
    first_index = layout.id_columns[0] if layout.id_columns else None
    if len(layout.id_columns) < 2 and (
        first_index is None or not any(row[first_index] in known_ids for row in rows)
    ):
        used_indexes = {*layout.list_columns(), *header.ignored_indexes} - {first_index}
        candidates = {
            index: [row[index] for row in rows]
            for index in range(len(header.cells))
            if index not in used_indexes
        }
        required_index = first_index if header.is_stated("detector") else None
        pair = id_columns.find_id_columns(candidates, known_ids, required_index)
        layout.id_columns = pair or layout.id_columns
    if not layout.id_columns:
        raise InputError(
            f"{header.source} has no detector_id column; set {format_option('detector_column')}, "
            f"or {format_option('detector')} if all rows belong to one detector"
        )
    if len(layout.id_columns) > 1:
        layout.id_separator = _select_separator(
            _list_id_parts(layout, rows), description, known_ids
        )


def _list_id_parts(layout: Layout, rows: Rows) -> set[tuple[str, ...]]:
    return {tuple(row[index] for index in layout.id_columns) for row in rows}


def _select_separator(
    parts: Collection[Sequence[str]], description: SourceDescription, known_ids: Collection[str]
) -> str:
    if description.id_separator is not None:
        return description.id_separator
    return id_columns.find_separator(parts, known_ids)


def _find_units(
    layout: Layout,
    header: Header,
    rows: Rows,
    title: str,
    description: SourceDescription,
    is_matrix: bool,
) -> tuple[dict[Quantity, str], int | None]:
    """Return the units and the period that the table states. Labels take precedence over the
    description, and the description over a title.
    """
    first_row = rows[0] if rows else [""] * len(header.cells)
    has_time = any(re.search(r"\d", first_row[index]) for index in layout.time.list_columns())
    units, period_s = {}, None
    for quantity, indexes in layout.value_columns.items():
        names = [header.cells[index] for index in indexes]
        if is_matrix:  # only a remark that is no part of the id can be a unit
            ids = layout.column_ids or names
            names = [
                "" if name in key else name[len(labels.remove_brackets(name)) :]
                for name, key in zip(names, ids, strict=True)
            ]
        if not has_time and _is_unit(first_row[indexes[0]], quantity):
            layout.has_unit_row = True
            names = [
                f"{name} ({first_row[index]})" for name, index in zip(names, indexes, strict=True)
            ]
        for index in (
            header.match_role("unit") if quantity == next(iter(layout.value_columns)) else ()
        ):
            if _is_unit(first_row[index], quantity):
                layout.unit_columns[index] = first_row[index]
                names = [f"{name} ({first_row[index]})" for name in names]
        statements = {labels.parse_unit(name, quantity): name for name in dict.fromkeys(names)}
        if len(statements) > 1:
            raise InputError(f"{header.source}: the columns state different units; split the file")
        [(stated, name)] = statements.items()
        has_option = getattr(description, f"{quantity}_unit")
        if stated.is_understood and not (stated.unit or has_option):
            from_title = labels.parse_title_unit(title, quantity)
            stated = from_title._replace(period_s=stated.period_s or from_title.period_s)
            name = title.strip()
        if not stated.is_understood and not has_option:
            raise InputError(
                f"{header.source}: the unit of {quantity} in {quote_text(name)} is not "
                f"understood; set {format_option(f'{quantity}_unit')} if it is one of that "
                "option's units, or else convert the values"
            )
        if stated.unit:
            units[quantity] = stated.unit
        period_s = period_s or stated.period_s
    return units, period_s


def _is_unit(cell: str, quantity: Quantity) -> bool:
    is_ratio = re.fullmatch(r"[a-z]{2,}/\w[\w /]*", cell, re.IGNORECASE)
    return bool(is_ratio or any(labels.parse_unit(cell, quantity)[:2]))
