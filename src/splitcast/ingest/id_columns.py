"""Finds detector ids, also of several parts such as "K7/D1", by comparing cells with the site's."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from itertools import permutations

from splitcast.errors import InputError
from splitcast.ingest.columns import Header
from splitcast.ingest.labels import remove_brackets
from splitcast.ingest.samples import QUANTITIES
from splitcast.ingest.source import format_option
from splitcast.region.table import unescape_formula

SEPARATORS = ("/", "_", "-", ":", ".", " ", "|")
MAX_CANDIDATE_COUNT = 12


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


def _count_matches(
    header: Header, parts: Collection[Sequence[str]], separators: Iterable[str] = SEPARATORS
) -> int:
    return max(sum(item.join(part) in header.known_ids for part in parts) for item in separators)


def _select_unique_best(counts: Counter[tuple[int, ...]]) -> list[int]:
    best, second, *_ = *counts.most_common(2), ((), 0), ((), 0)
    return list(best[0]) if best[1] > second[1] else []
