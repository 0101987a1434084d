"""Finds detector ids, also of several parts such as "K7/D1", by comparing cells with the site's."""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Sequence
from itertools import permutations

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.column_names import QUANTITY_WORDS, UNIT, match_roles
from splitcast.ingest.samples.labels import parse_unit, remove_brackets
from splitcast.ingest.samples.samples import QUANTITIES
from splitcast.ingest.samples.source import format_option
from splitcast.ingest.tables.columns import UNREAD_MEASUREMENT_PATTERN, Header
from splitcast.region.table import normalize_column_name, unescape_formula
from splitcast.schema.quantities import Quantity

SEPARATORS = ("/", "_", "-", ":", ".", " ", "|")
MAX_CANDIDATE_COUNT = 12
MIN_COUNTER_TIME_COUNT = 4


def match_detector_columns(header: Header) -> dict[int, str]:
    """Return the columns that are named after a detector, in any case, perhaps with a unit."""
    cells, columns = set(header.cells), {}
    for index, cell in enumerate(map(unescape_formula, header.cells)):
        for name in (remove_brackets(cell), cell):
            matches = header.context.detectors.spellings.get(name.lower(), [])
            if name in header.known_ids or (len(matches) == 1 and matches[0] not in cells):
                columns[index] = name if name in header.known_ids else matches[0]
    roles = (
        ("timestamp", "detector", *QUANTITIES) if columns and header.has_role("detector") else ()
    )
    return {} if any(columns.keys() & header.match_role(role) for role in roles) else columns


def find_redundant_columns(header: Header, columns: dict[int, str], target: Quantity) -> set[int]:
    """Return those of the detectors' `columns` that do not hold the detector's `target`.

    Examples are "a (speed)", and "a (ramp)" beside "a".
    """
    redundant: set[int] = set()
    ambiguous_indexes = []  # the remark may be a name or another quantity
    groups: dict[str, dict[int, int]] = defaultdict(dict)  # detector id -> column -> rank
    for index, detector_id in columns.items():
        remark = unescape_formula(header.labels[index])[len(detector_id) :]
        words = normalize_column_name(remark).split("_")
        quantities = {QUANTITY_WORDS[word] for word in words if word in QUANTITY_WORDS}
        roles = dict(match_roles("_".join(words)))
        is_label = words[-1] in QUANTITY_WORDS or roles  # "Speed Road" is a name, and no label
        if quantities and target not in quantities and is_label:
            redundant.add(index)
            if not roles:
                ambiguous_indexes.append(index)
            continue
        is_whole = "total" in roles or words == [target]
        is_whole |= bool(parse_unit(remark, target).unit and "lane" not in words)
        groups[detector_id][index] = 2 if not remark else is_whole
    for index in ambiguous_indexes:
        if groups and columns[index] not in groups:
            raise InputError(
                f"{header.source}: column {quote_text(header.labels[index])} may not hold "
                f"{target}; rename it {quote_text(columns[index])}, or list it in "
                f"{format_option('ignore_columns')}"
            )
    for detector_id, ranks in groups.items():
        best_rank = max(ranks.values())
        best = [index for index, rank in ranks.items() if rank == best_rank]
        if len(names := sorted({header.labels[index] for index in best})) > 1:
            raise InputError(
                f"{header.source} has several columns for detector {quote_text(detector_id)}, such "
                f"as {quote_text(names[0])} and {quote_text(names[1])}; sum them, or list the "
                f"others in {format_option('ignore_columns')}"
            )
        redundant.update(ranks.keys() - best)
    return redundant


def check_row_numbers(header: Header, index: int, times: list[int], used: list[int]) -> None:
    """Raise InputError if a column that is only called `id` may number the rows."""
    cells = [row[index] for row in header.rows if row[index]]
    if header.cells[index].lower().strip("_") != "id" or len(set(cells)) < len(cells):
        return
    if not cells or not all(cell.isdecimal() and len(cell) < 20 for cell in cells):
        return
    row_times = [tuple(row[key] for key in times) for row in header.rows]
    numbers = sorted(map(int, cells))
    is_consecutive = numbers[-1] - numbers[0] < len(cells)
    is_counter = is_consecutive and len(set(row_times)) >= MIN_COUNTER_TIME_COUNT
    rivals = [
        key
        for key in header.list_available().difference(used)
        if not match_roles(header.labels[key])
        and not _is_measurement(header.labels[key])
        and 2 * sum(row[key] in header.known_ids for row in header.rows) > len(cells)
        and len({*zip(row_times, (row[key] for row in header.rows), strict=True)}) >= len(cells)
        and (len(cells) > 2 or not all(cell in header.known_ids for cell in cells))
        and [row[key] for row in header.rows if row[index]] != cells
    ]
    if is_counter or rivals:
        raise InputError(
            f"{header.source}: column {quote_text(header.cells[index])} may be a row number; name "
            f"the column of the detector id with {format_option('detector_column')}"
        )


def has_id_suffixes(header: Header) -> bool:
    if header.has_role("detector") and header.has_role(*QUANTITIES):
        return False
    ids = header.known_ids
    suffixes = {key.rpartition(item)[2] for key in ids for item in SEPARATORS if item in key}
    return not suffixes.isdisjoint(header.cells)


def find_separator(header: Header, indexes: list[int], suffixes: Collection[str] = ()) -> str:
    """Return the separator that makes most rows of the columns `indexes` a known id."""
    if header.description.id_separator is not None:
        return header.description.id_separator
    parts = {tuple(row[index] for index in indexes) for row in header.rows}
    parts = parts if indexes else {(header.description.detector or "",)}
    parts = {(*prefix, suffix) for prefix in parts for suffix in suffixes} or parts
    return max((*SEPARATORS, ""), key=lambda item: _count_matches(header, parts, [item]))


def find_id_pair(header: Header, used_indexes: set[int]) -> list[int]:
    """Return the one ordered pair of the other columns that gives most known ids."""
    joined_ids = "\n".join(header.known_ids)
    indexes = [
        index
        for index in sorted(set(range(len(header.cells))) - used_indexes)
        if any(cell and cell in joined_ids for cell in {row[index] for row in header.rows})
    ]
    counts: Counter[tuple[int, ...]] = Counter()
    for pair in permutations(indexes[:MAX_CANDIDATE_COUNT], 2):
        if not header.is_stated("detector") or set(header.match_role("detector")) <= set(pair):
            counts[pair] = _count_matches(
                header, {(row[pair[0]], row[pair[1]]) for row in header.rows}
            )
    return _select_unique_best(counts)


def find_prefix_column(header: Header, indexes: list[int]) -> list[int]:
    """Return the one column whose cells, followed by the others' names, give most known ids."""
    prefixes = {key.rpartition(item)[0] for key in header.known_ids for item in SEPARATORS} - {""}
    counts: Counter[tuple[int, ...]] = Counter()
    for index in indexes:
        cells = prefixes.intersection(row[index] for row in header.rows)
        parts = [(cell, header.cells[key]) for cell in cells for key in indexes]
        counts[index,] = _count_matches(header, parts)
    if best := _select_unique_best(counts):
        return best
    raise InputError(
        f"{header.source}: the columns are named after the last part of detector ids; give the "
        f"first part with {format_option('detector_column')} or {format_option('detector')}"
    )


def _is_measurement(label: str) -> bool:
    name = normalize_column_name(remove_brackets(label)).rstrip("_0123456789")
    for word in reversed(name.split("_")):
        if word in QUANTITY_WORDS or UNREAD_MEASUREMENT_PATTERN.fullmatch(word):
            return True
        if not re.fullmatch(UNIT, f"_{word}"):
            break
    return False


def _count_matches(
    header: Header, parts: Collection[Sequence[str]], separators: Iterable[str] = SEPARATORS
) -> int:
    return max(sum(item.join(part) in header.known_ids for part in parts) for item in separators)


def _select_unique_best(counts: Counter[tuple[int, ...]]) -> list[int]:
    best, second, *_ = *counts.most_common(2), ((), 0), ((), 0)
    return list(best[0]) if best[1] > second[1] else []
