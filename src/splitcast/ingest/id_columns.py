"""Finds the parts of detector ids such as "K7/D1", by comparing cells with the site's ids."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import permutations

SEPARATORS = ("/", "_", "-", ":", ".", " ", "|")
MAX_CANDIDATE_COUNT = 12


def find_separator(parts: Collection[Sequence[str]], known_ids: Collection[str]) -> str:
    """Return the separator that makes most `parts` a known id; the first if none does."""
    return max((*SEPARATORS, ""), key=lambda separator: _count_matches(parts, separator, known_ids))


def find_id_columns(
    candidates: Mapping[int, Sequence[str]],
    known_ids: Collection[str],
    required_index: int | None,
) -> list[int]:
    """Return the one ordered pair of `candidates` (cells by column) that gives most known ids."""
    joined_ids = "\n".join(known_ids)
    indexes = [
        index
        for index, cells in candidates.items()
        if any(cell and cell in joined_ids for cell in set(cells))
    ][:MAX_CANDIDATE_COUNT]
    counts: Counter[tuple[int, ...]] = Counter()
    for pair in permutations(indexes, 2):
        if required_index is None or required_index in pair:
            parts = set(zip(*(candidates[index] for index in pair), strict=True))
            counts[pair] = max(_count_matches(parts, item, known_ids) for item in SEPARATORS)
    return list(_select_unique_best(counts))


def find_prefix_column(
    candidates: Mapping[int, Sequence[str]], names: Collection[str], known_ids: Collection[str]
) -> list[int]:
    """Return the one column whose cells, followed by the column `names`, give most known ids."""
    prefixes = {key.rpartition(separator)[0] for key in known_ids for separator in SEPARATORS}
    counts: Counter[tuple[int, ...]] = Counter()
    for index, cells in candidates.items():
        parts = [(cell, name) for cell in prefixes.intersection(cells) - {""} for name in names]
        counts[index,] = max(_count_matches(parts, item, known_ids) for item in SEPARATORS)
    return list(_select_unique_best(counts))


def list_id_suffixes(known_ids: Iterable[str]) -> set[str]:
    return {key.rpartition(item)[2] for key in known_ids for item in SEPARATORS if item in key}


def _count_matches(
    parts: Iterable[Sequence[str]], separator: str, known_ids: Collection[str]
) -> int:
    return sum(separator.join(part) in known_ids for part in parts)


def _select_unique_best(counts: Counter[tuple[int, ...]]) -> tuple[int, ...]:
    best, second, *_ = *counts.most_common(2), ((), 0), ((), 0)
    return best[0] if best[1] > second[1] else ()
