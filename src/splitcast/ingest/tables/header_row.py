"""Tells the header of a table from its title, from a second row of labels and from its data."""

import re
from collections import Counter
from collections.abc import Sequence
from itertools import islice

from splitcast.errors import InputError
from splitcast.ingest.samples import labels
from splitcast.ingest.samples.column_names import MAX_LABEL_LENGTH, match_roles
from splitcast.ingest.samples.sample_set import ReadContext
from splitcast.ingest.samples.samples import QUANTITIES
from splitcast.ingest.samples.source import format_option
from splitcast.ingest.samples.time_zones import mentions_time_zone
from splitcast.ingest.tables import id_columns
from splitcast.ingest.tables.columns import Header
from splitcast.ingest.tables.hints import find_hints, find_key_hints
from splitcast.ingest.tables.time_of_day_columns import find_time_of_day_columns
from splitcast.region.table import (
    DELIMITERS,
    MAX_HEADER_LINE_NUMBER,
    Table,
    iterate_header_candidates,
    normalize_column_name,
)

DATA_CELL_PATTERN = re.compile(r"\d{1,4}[-/.]\d\d?[-/.]\d{1,4}([ T].*)?|\d{10}|\d{5}\.\d+")
NUMBER_CELL_PATTERN = re.compile(r"[-+]?\d[\d.,'\s]*(e[-+]?\d+)?%?")
TIME_ROLES = ("timestamp", "date", "end", "year")
MAX_HEADER_SCORE = 4
MAX_UNIT_WORD_COUNT = 4  # as in "vehicles per 15 min"
# "UTC", "(Europe/Berlin)" or "yyyy-mm-dd hh:mm (UTC+1)", but no sentence
ZONE_LABEL_PATTERN = re.compile(
    r"(?i)(?:[dhmsty\W]+ )?[(\[]?(?:[^\s()]+|(?:utc|gmt) ?[-+] ?[\d:]+)[)\]]?"
)


def find_header(head: str, context: ReadContext) -> Table:
    """Return the table of the first complete header that has a reading, or else of the best."""
    source = context.source
    if context.description.no_header:
        delimiter = max(DELIMITERS, key=head.count)
        column_count = max((line.count(delimiter) for line in head.splitlines()), default=0) + 1
        names = tuple(map(str, range(1, column_count + 1)))
        return Table(source, names, delimiter, 0, head)
    best_rank, best_table, data_line_number = (0, 0), None, None
    for table in iterate_header_candidates(head, source):
        if data_line_number and table.header_line_number >= data_line_number:
            break
        if len(table.header) < 2 or not (score := score_header(Header(table.header, context))):
            continue
        rank = (score, sum(map(bool, table.header)))
        is_better = rank > best_rank
        if best_table and best_rank[0] == MAX_HEADER_SCORE:
            is_later = table.header_line_number > best_table.header_line_number
            is_better = is_later and is_other_header(table.header, (), context)
        if is_better:
            best_rank, best_table = rank, table
            if score == MAX_HEADER_SCORE:
                data_line_number = _find_first_reading(table, context)
    if best_table is None:
        raise InputError(
            f"{source} has no header row with timestamp, detector_id and flow, or timestamp and a "
            f"column per detector; it starts with {head[:80]!r}. For other names, set "
            f"{format_option('timestamp_column')}, --detector-column and --flow-column; without "
            f"a header, also set {format_option('no_header')} and give the columns by number, "
            "with --quality-column and --invalid-quality for one that marks invalid rows"
        )
    return best_table


def score_header(header: Header) -> int:
    """Return how much a line looks like the header, from 0 to MAX_HEADER_SCORE."""
    has_time = header.has_role(*TIME_ROLES)
    has_values = header.has_role(*QUANTITIES)
    has_ids = header.has_role("detector") or bool(header.description.detector and has_values)
    is_complete = has_time and has_values and has_ids
    if not is_complete and not any(map(DATA_CELL_PATTERN.fullmatch, header.cells)):
        has_time |= not header.cells[0]
        if find_time_of_day_columns(header, header.description.quantity or "flow"):
            return MAX_HEADER_SCORE
        if id_columns.match_detector_columns(header) or id_columns.has_id_suffixes(header):
            has_values = has_ids = True
    return 2 * has_time + has_values + has_ids


def is_other_header(cells: Sequence[str], previous: Sequence[str], context: ReadContext) -> bool:
    """Return whether `cells`, which follow the header `previous`, are a header and no data."""
    if sorted(cells) == sorted(previous):
        return True
    if any(map(DATA_CELL_PATTERN.fullmatch, cells)):
        return False
    header = Header(cells, context)
    if header.has_role(*TIME_ROLES, "detector"):
        return score_header(header) == MAX_HEADER_SCORE
    # A wide table from pandas has no label above its time column.
    ids = [cell for cell in cells if cell]
    return not cells[0] and len(ids) > 1 and all(cell in header.known_ids for cell in ids)


def _find_first_reading(table: Table, context: ReadContext) -> int | None:
    """Return the line number of the first row that has a time and a value under this header."""
    header = Header(table.header, context)
    times = [index for role in TIME_ROLES for index in header.match_role(role)]
    values = [index for index in range(len(table.header)) if index not in times]
    for line_number, row in islice(table.iterate_rows(), MAX_HEADER_LINE_NUMBER):
        value_count = sum(bool(NUMBER_CELL_PATTERN.fullmatch(row[index])) for index in values)
        is_placed = any(re.search(r"\d", row[index]) for index in times)
        if not times:  # a daily table, or an unnamed time column
            is_placed = value_count > 1 or row[0] in header.known_ids or row[0][:1].isdigit()
            is_placed = is_placed and not is_other_header(row, (), context)
        if is_placed and value_count:
            return line_number
    return None


def merge_label_row(header: Header) -> Header | None:
    """Return the header with its first row, if that holds units or the labels under merged cells.

    A spreadsheet saves a merged cell in its first column.
    """
    if not header.rows or header.description.no_header:
        return None
    remarks = [cell[:100] for cell in header.rows[0][: len(header.cells)]]
    times = [index for role in TIME_ROLES for index in header.match_role(role)] or [0]
    if any(re.search(r"^\d|\d,? \d", remarks[index]) for index in times):
        return None
    others = [cell for index, cell in enumerate(remarks) if index not in times]
    merged = [
        index
        for index, (name, remark) in enumerate(zip(header.cells, remarks, strict=True))
        if index > max(times) + 1
        and remark
        and not name
        and any(row[index] for row in header.rows[1:])
    ]
    is_wide = bool(id_columns.match_detector_columns(header))
    is_statement = [
        _is_zone_label(cell)
        if index in times
        else index not in header.match_role("detector")
        and bool(header.cells[index] or index in merged)
        and bool((is_wide and match_roles(cell) and not find_hints(cell)) or _is_unit_label(cell))
        for index, cell in enumerate(remarks)
    ]
    has_data = any(map(DATA_CELL_PATTERN.fullmatch, remarks)) or (
        any(map(NUMBER_CELL_PATTERN.fullmatch, others)) and not (merged and is_wide)
    )
    has_data |= any(remarks[index] in header.known_ids for index in header.match_role("detector"))
    if has_data or not (any(is_statement) or merged):
        return None
    texts = [
        text
        for text, is_kept in zip(remarks, is_statement, strict=True)
        if not (is_kept or find_key_hints(normalize_column_name(text)))  # such as "Unit"
    ]
    if any(map(find_hints, [*texts, *header.rows[0][len(remarks) :]])):
        return None  # the row is a note
    if not merged and _labels_one_of_several_columns(header, is_statement, times):
        return None
    if not (merged or is_wide):  # the other cells may be translations or types
        pairs = zip(remarks, is_statement, strict=True)
        remarks = [cell if is_kept or re.search(r"[\d‰]", cell) else "" for cell, is_kept in pairs]
    names = list(header.cells)
    for index in merged:
        names[index] = names[index - 1]
    joined = [
        f"{name} ({remark.strip('()[]')})" if name and remark else name
        for name, remark in zip(names, remarks, strict=True)
    ]
    repeated = {name for name, count in Counter(names).items() if count > 1}
    cells = [label if name in repeated else name for name, label in zip(names, joined, strict=True)]
    result = Header(cells, header.context, header.rows[1:], header.notes)
    result.labels = [label[:MAX_LABEL_LENGTH] for label in joined]
    return result


def _labels_one_of_several_columns(
    header: Header, is_statement: list[bool], times: list[int]
) -> bool:
    """Return whether a row labels only one value column of a wide or daily table.

    Such a row is a note, since all value columns must have the same unit.
    """
    daily = find_time_of_day_columns(header, header.description.quantity or "flow")
    indexes = set(daily.times if daily else id_columns.match_detector_columns(header)) - {*times}
    return len(indexes) > 1 and sum(is_statement[index] for index in indexes) == 1


def _is_zone_label(cell: str) -> bool:
    return bool(ZONE_LABEL_PATTERN.fullmatch(cell)) and mentions_time_zone(cell)


def _is_unit_label(cell: str) -> bool:
    """Return whether `cell` is a unit or a column's label with a unit, and no sentence."""
    word_count = len(cell.split())
    is_label = (
        (word_count == 1 and "unit" in find_hints(cell))
        or (word_count <= MAX_UNIT_WORD_COUNT and labels.has_only_unit_words(cell))
        or any(role in (*QUANTITIES, "total") for role, _ in match_roles(cell))
    )
    has_unit = any(labels.is_unit(cell, item) for item in QUANTITIES)
    return is_label and has_unit and not re.search(r"[=:;|]|\w in ", cell)
