"""Decides what the columns of a table mean, from its header, its first rows and the description.

A table is long (a row per detector and time), wide (a column per detector) or daily (a column per
time of day).
"""

import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import tzinfo
from itertools import chain

from splitcast.errors import InputError
from splitcast.ingest.samples import labels
from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.column_names import QUANTITY_WORDS, match_roles, normalize_label
from splitcast.ingest.samples.samples import QUANTITIES, InputFacts
from splitcast.ingest.samples.source import format_option
from splitcast.ingest.tables import id_columns, time_columns
from splitcast.ingest.tables.columns import Header
from splitcast.ingest.tables.constant_columns import (
    LETTER_PATTERN,
    ConstantColumn,
    find_constant_columns,
)
from splitcast.ingest.tables.quality import QualityColumn, find_quality_columns
from splitcast.ingest.tables.time_of_day_columns import find_time_of_day_columns
from splitcast.schema.quantities import Quantity

NO_CANDIDATE_PATTERN = re.compile(r"^lane_?\d|(^|_)(id|no|limit|date|time|type|class|unit)$")


@dataclass(kw_only=True)
class Layout:
    """Column indexes, and the texts that stand in for a column."""

    time: time_columns.TimeColumns
    target: Quantity
    value_columns: dict[Quantity, list[int]] = field(default_factory=dict)
    column_times: list[str] = field(default_factory=list)  # of a daily table's value columns
    id_columns: list[int] = field(default_factory=list)
    lane_columns: list[int] = field(
        default_factory=list
    )  # the rows that they tell apart are summed
    column_ids: list[str] = field(default_factory=list)  # per value column; follows id_columns
    id_separator: str = ""
    quality_columns: dict[int, QualityColumn] = field(default_factory=dict)
    subdivision_columns: dict[int, str] = field(default_factory=dict)  # with their labels
    # Maps each unit column to the quantities whose unit it may hold.
    unit_columns: dict[int, tuple[Quantity, ...]] = field(default_factory=dict)
    zone: tzinfo | None = None
    has_quantity_labels: bool = False  # each value column's label names the target
    notes: list[str] = field(default_factory=list)  # above the header, or in a column without label
    constant_columns: dict[int, ConstantColumn] = field(default_factory=dict)
    facts: InputFacts = field(default_factory=InputFacts)

    def get_roles(self) -> dict[str, list[int]]:
        """Return the columns that are read. The first one is never empty in a valid row."""
        roles = {"time": self.time.list_columns(), "detector": self.id_columns}
        roles.update(self.value_columns.items())
        roles["lane"] = self.lane_columns
        roles["zone"] = [] if self.time.zone is None else [self.time.zone]
        return roles | {"quality": list(self.quality_columns), "unit": list(self.unit_columns)}

    def list_read_columns(self) -> list[int]:
        return list(dict.fromkeys(chain(*self.get_roles().values(), self.subdivision_columns)))

    def list_columns(self) -> list[int]:
        """Return the columns that a batch must have."""
        return list(dict.fromkeys([*self.list_read_columns(), *self.constant_columns]))

    def join_id_parts(self, left: str, right: str) -> str:
        return left + self.id_separator + right


def find_layout(header: Header) -> Layout:
    description, cells = header.description, header.cells
    header.check_stated_columns()
    quantity = description.quantity or [*filter(header.has_role, QUANTITIES), QUANTITIES[0]][0]
    is_long = description.no_header or any(map(header.is_stated, QUANTITIES))
    own_columns = {} if is_long else id_columns.match_detector_columns(header)
    has_ids = header.has_role("detector")
    daily = None if is_long else find_time_of_day_columns(header, quantity)
    if daily and ((own_columns and not has_ids) or time_columns.has_times_of_day(header)):
        daily = None
    if daily:
        layout = Layout(time=time_columns.find_date_columns(header), target=quantity)
        layout.time.is_end_time, layout.facts.period_s = daily.is_end_time, daily.period_s
        layout.value_columns[quantity] = list(daily.times)
        layout.column_times = list(daily.times.values())
    else:
        header.exclude_columns(own_columns)
        layout = Layout(time=time_columns.find_time_columns(header), target=quantity)
    has_any_id = not (header.known_ids or has_ids or header.has_role(*QUANTITIES))
    if not (daily or is_long) and (own_columns or has_any_id or id_columns.has_id_suffixes(header)):
        _find_wide_columns(layout, header, own_columns)
    else:
        layout.quality_columns = find_quality_columns(header, ())
        if not daily:
            _find_long_columns(layout, header)
        _find_id_columns(layout, header)
        if not daily:
            _find_quality_subjects(layout, header)
    if daily and daily.series_names:
        _add_series_names(layout, header, daily.series_names)
    facts = layout.facts
    facts.quantities, facts.is_end_time = tuple(layout.value_columns), layout.time.is_end_time
    facts.is_matrix |= bool(daily)
    for quantity in facts.quantities:
        _find_unit(layout, header, quantity)
    layout.zone = time_columns.find_time_zone(header, layout.time)
    for index in header.match_role("unit"):
        subject = QUANTITY_WORDS.get(normalize_label(header.labels[index]).partition("_")[0])
        if subjects := tuple(name for name in facts.quantities if subject in (None, name)):
            layout.unit_columns[index] = subjects
    layout.lane_columns = header.match_role("lane") if header.is_stated("lane") else []
    roles = layout.get_roles()
    facts.read_columns = {
        role: [cells[key] for key in keys] for role, keys in roles.items() if keys
    }
    unread = {index for index, name in enumerate(cells) if name}.difference(*roles.values())
    facts.ignored_columns = [cells[index] for index in sorted(unread)]
    facts.has_unread_columns |= bool(unread - header.ignored_indexes)
    subdivisions = unread.intersection(header.match_role("subdivision"))
    layout.subdivision_columns = {index: cells[index] for index in subdivisions}
    _find_unread_text(layout, header, unread - own_columns.keys())
    return layout


def _find_unread_text(layout: Layout, header: Header, unread: set[int]) -> None:
    """Set `layout.constant_columns`, and `layout.notes` other than those among the rows."""
    foreign = []
    if layout.facts.is_matrix and not layout.column_times:
        pairs = zip(layout.value_columns[layout.target], layout.column_ids, strict=True)
        foreign = [index for index, name in pairs if name not in header.known_ids]
        if layout.id_columns:  # the names are the last parts of ids
            foreign = [key for key in foreign if not _ends_known_id(header, header.cells[key])]
    time_indexes = layout.time.times + layout.time.dates
    layout.constant_columns = find_constant_columns(header, time_indexes, unread, foreign)
    unlabeled = {index for index, name in enumerate(header.cells) if not name}
    unlabeled.difference_update(layout.list_read_columns())
    cells = (row[index] for row in header.rows for index in sorted(unlabeled))
    layout.notes = [*header.notes, *filter(LETTER_PATTERN.search, cells)]


def _ends_known_id(header: Header, suffix: str | tuple[str, ...]) -> bool:
    return any(key.endswith(suffix) for key in header.known_ids)


def _find_wide_columns(layout: Layout, header: Header, own_columns: dict[int, str]) -> None:
    detector = header.description.detector
    skipped = {*layout.list_columns(), *header.ignored_indexes}
    skipped.update(*map(header.match_role, ("total", "unit", "zone")))
    skipped.update(header.match_role("lane") if header.is_stated("lane") else ())
    indexes = [index for index, name in enumerate(header.cells) if name and index not in skipped]
    layout.quality_columns = find_quality_columns(header, indexes)
    row_labels = [item.label for item in layout.quality_columns.values() if item.subject is None]
    if len(row_labels) > 1 and not header.is_stated("quality"):
        raise InputError(
            f"{header.source}: {quote_text(row_labels[1])} does not say which column it is about; "
            f"rename it, or set {format_option('quality_column')}"
        )
    indexes = [index for index in indexes if index not in layout.quality_columns]
    if len(row_labels) > 1:
        items = layout.quality_columns.items()
        layout.quality_columns = {
            key: item for key, item in items if item.is_stated or item.subject is not None
        }
    candidates = {key: own_columns[key] for key in indexes if key in own_columns}
    unread = id_columns.find_redundant_columns(header, candidates, layout.target)
    indexes = [index for index in indexes if index not in unread]
    if header.is_stated("detector"):
        layout.id_columns = header.find_columns("detector")
    elif header.known_ids and not own_columns and not detector:
        layout.id_columns = id_columns.find_prefix_column(header, indexes)
    indexes = [index for index in indexes if index not in layout.id_columns]
    if not indexes:
        raise InputError(
            f"{header.source} has no column with {layout.target}; for another quantity, set "
            f"{format_option('quantity')}"
        )
    names = {index: own_columns.get(index, header.cells[index]) for index in indexes}
    separator = id_columns.find_separator(header, layout.id_columns, names.values())
    prefix = detector + separator if detector else ""
    layout.column_ids = [own_columns.get(index) or prefix + name for index, name in names.items()]
    layout.id_separator, layout.value_columns[layout.target] = separator, indexes
    layout.facts.is_matrix = True
    layout.facts.has_unread_columns = 0 < len(own_columns) < len(indexes)


def _find_long_columns(layout: Layout, header: Header) -> None:
    for name in QUANTITIES:
        if (index := header.find_column(name)) is not None:
            layout.value_columns[name] = [index]
            if not header.is_stated(name) and header.cells[index].lower() != name:
                header.check_unique(name, sorted({index, *_list_candidates(layout, header, name)}))
    if (target := layout.target) not in layout.value_columns:
        raise InputError(
            f"{header.source} has no {target} column, and no column is named after a detector; "
            f"name it with {format_option(f'{target}_column')}, or select another quantity "
            f"with {format_option('quantity')} or with --target"
        )


def _find_quality_subjects(layout: Layout, header: Header) -> None:
    """Apply a column such as "n2 status" to the quantity in column n2, or drop it if unread."""
    if not layout.quality_columns:
        return
    quantities = {indexes[0]: name for name, indexes in layout.value_columns.items()}
    # "device status" beside "device" is about the row, so a subject must resemble a value column.
    unread = set(range(len(header.cells))).difference(layout.list_columns())
    others = [key for key in unread if not match_roles(header.labels[key])]
    columns = find_quality_columns(header, [*others, *quantities])
    has_own = any(item.subject in quantities for item in columns.values())
    for index, item in columns.items():
        if item.subject in quantities:
            layout.quality_columns[index] = item._replace(subject=quantities[item.subject])
        elif isinstance(item.subject, int) and not item.is_stated:
            stems = {re.sub(r"\d", "", header.cells[key]) for key in quantities}
            if has_own or re.sub(r"\d", "", header.cells[item.subject]) in stems:
                layout.quality_columns.pop(index, None)


def _list_candidates(layout: Layout, header: Header, quantity: Quantity) -> Iterator[int]:
    """Yield the columns whose name mentions `quantity`, apart from those of single lanes."""
    for index in header.list_available() - layout.quality_columns.keys():
        name = normalize_label(header.labels[index])
        subjects = [*filter(None, map(QUANTITY_WORDS.get, name.split("_")))]
        if subjects[-1:] == [quantity] and not NO_CANDIDATE_PATTERN.search(name):
            yield index


def _add_series_names(layout: Layout, header: Header, names: list[str]) -> None:
    """Make each series of a daily table a detector, whose id ends with the series' name."""
    if header.known_ids and not _ends_known_id(header, tuple(set(names))):
        raise InputError(
            f"{header.source} has several series, such as {names[0]!r} and {names[-1]!r}; sum "
            f"them, or give the site a detector for each, such as ID/{names[-1]}"
        )
    layout.id_separator = id_columns.find_separator(header, layout.id_columns, set(names))
    layout.column_ids = [layout.id_separator.join([*layout.column_ids[:1], name]) for name in names]


def _find_id_columns(layout: Layout, header: Header) -> None:
    layout.id_columns, option = header.find_columns("detector"), format_option("detector")
    if (detector := header.description.detector) is not None:
        if layout.id_columns:
            raise InputError(f"{header.source} has a detector column; omit {option}")
        layout.column_ids = [detector] * (len(layout.column_times) or 1)
        return
    if layout.time.stated_date and not layout.id_columns:
        unused = sorted(header.list_available().difference(layout.list_columns()))
        known = [key for key in unused if any(row[key] in header.known_ids for row in header.rows)]
        layout.id_columns = (known or unused)[:1]
    cells = (row[index] for index in layout.id_columns for row in header.rows)
    if len(layout.id_columns) < 2 and not any(cell in header.known_ids for cell in cells):
        used_indexes = {*layout.list_columns(), *header.ignored_indexes} - {*layout.id_columns}
        layout.id_columns = id_columns.find_id_pair(header, used_indexes) or layout.id_columns
    if not layout.id_columns:
        raise InputError(
            f"{header.source} has no detector_id column; set {format_option('detector_column')}, "
            f"or {option} if all rows belong to one detector"
        )
    if len(layout.id_columns) > 1:
        layout.id_separator = id_columns.find_separator(header, layout.id_columns)
    elif not header.is_stated("detector"):
        times = layout.time.times + layout.time.dates
        id_columns.check_row_numbers(header, layout.id_columns[0], times, layout.list_columns())


def _find_unit(layout: Layout, header: Header, quantity: Quantity) -> None:
    """Set the unit and period that the labels of `quantity` state, unless an option does."""
    facts, indexes = layout.facts, layout.value_columns[quantity]
    names = [header.labels[index] for index in indexes]
    if facts.is_matrix:  # only a remark that is no part of the id can be a unit
        pairs = zip(names, layout.column_ids or [""] * len(names), strict=True)
        names = [
            name[len(labels.remove_brackets(name)) :] * (name not in key) for name, key in pairs
        ]
        words = "|".join(word for word, name in QUANTITY_WORDS.items() if name == quantity)
        pattern = re.compile(rf"(?i)\b({words}|veh)\b")
        layout.has_quantity_labels = all(map(pattern.search, names))
        names = [re.sub(rf"(?i)\b(?!veh|vph)({words})\b(?!/)", "", name) for name in set(names)]
    statements = {labels.parse_unit(name, quantity, facts.is_matrix): name for name in set(names)}
    stated, name = min(statements.items(), key=lambda item: (item[0].is_understood, item[1]))
    if len(statements) > 1:
        stated = labels.StatedUnit(is_understood=False)
    facts.period_s = facts.period_s or stated.period_s
    if getattr(header.description, f"{quantity}_unit"):
        return
    if not stated.is_understood:
        raise InputError(
            f"{header.source}: the unit of {quantity} in {quote_text(name)} is not understood, or "
            f"differs between columns; set {format_option(f'{quantity}_unit')} if all are in one "
            "of that option's units, or else convert the values"
        )
    if stated.unit:
        facts.units[quantity] = stated.unit
