"""The site's configuration as replicated state: tokens, blocks, annotations and settings by key.

A change is a compare-and-set on the whole configuration, so it takes effect only on the state on
which it was planned. Each item keeps the log position of its last change. That tells which items of
a replica belong to entries that a rollback has removed from the others' logs.
"""

from collections.abc import Iterator, Mapping

from msgspec import Struct

GRANT_PREFIX = "grant/"  # an item that gives access: a token, or a neighbor's approval
BLOCK_PREFIX = "block/"  # an item that denies access
MAX_CHANGE_ID_COUNT = 64
MAX_DELETED_ITEM_COUNT = 2000

Position = tuple[int, int]  # (epoch, index) of a log entry
Values = dict[str, bytes]
Edits = dict[str, bytes | None]  # None deletes the key


class Item(Struct, frozen=True, array_like=True):
    value: bytes | None  # None after its deletion
    position: Position


class Configuration(Struct, frozen=True):
    version: Position = (0, 0)
    items: dict[str, Item] = {}
    history: dict[int, int] = {}  # by epoch, the index of the last change that it includes
    change_ids: tuple[str, ...] = ()  # of the newest changes that took effect

    def get_values(self) -> Values:
        return {key: item.value for key, item in self.items.items() if item.value is not None}

    def includes_change(self, position: Position) -> bool:
        return position[1] <= self.history.get(position[0], 0)

    def includes_history(self, other: "Configuration") -> bool:
        return all(map(self.includes_change, other.history.items()))


class Change(Struct, frozen=True, array_like=True):
    change_id: str
    expected_version: Position
    edits: Edits = {}
    orphan: Configuration | None = None  # of a discarded log, to merge


def apply_change(current: Configuration, change: Change, position: Position) -> Configuration:
    if change.expected_version != current.version:
        return current
    items = current.items | {key: Item(value, position) for key, value in change.edits.items()}
    history = current.history | {position[0]: position[1]}
    if orphan := change.orphan:
        items |= {key: orphan.items[key] for key, kept in _merge_items(current, orphan) if kept}
        history |= {
            epoch: max(index, history.get(epoch, 0)) for epoch, index in orphan.history.items()
        }
    deleted = sorted((item.position, key) for key, item in items.items() if item.value is None)
    for _, key in deleted[:-MAX_DELETED_ITEM_COUNT]:
        del items[key]
    change_ids = (*current.change_ids, change.change_id)[-MAX_CHANGE_ID_COUNT:]
    return Configuration(position, items, history, change_ids)


def list_conflicts(current: Configuration, orphan: Configuration) -> list[str]:
    """Return the keys whose change in `orphan` a merge does not repeat."""
    return [key for key, is_kept in _merge_items(current, orphan) if not is_kept]


def compute_edits(before: Mapping[str, bytes], after: Mapping[str, bytes]) -> Edits:
    return {key: after.get(key) for key in {**before, **after} if before.get(key) != after.get(key)}


def rebase_edits(
    base: Values, base_history: dict[int, int] | None, edited: Values, current: Configuration
) -> tuple[Edits, list[str]]:
    """Return the edits of `base` whose keys have not changed since, and the keys of the others.

    Without `base_history`, only the values tell what has changed. A revocation always applies.
    """
    edits: Edits = {}
    conflicts, origin = [], Configuration(history=base_history or {})
    for key, value in compute_edits(base, edited).items():
        present = current.items.get(key) or Item(None, (0, 0))
        if value == present.value:
            continue
        is_known = base_history is None or origin.includes_change(present.position)
        if (is_known and base.get(key) == present.value) or _is_revocation(key, value):
            edits[key] = value
        else:
            conflicts.append(key)
    return edits, conflicts


def _merge_items(current: Configuration, orphan: Configuration) -> Iterator[tuple[str, bool]]:
    """Yield each key that only `orphan` has changed so, and whether that change is repeated.

    A grant is never repeated: while it was missing, the operator could not revoke it.
    """
    for key, lost in orphan.items.items():
        present = current.items.get(key) or Item(None, (0, 0))
        if current.includes_change(lost.position) or lost.value == present.value:
            continue
        if _is_revocation(key, lost.value):
            yield key, True
        elif key.startswith(GRANT_PREFIX):
            if present.value is None:
                yield key, False
        else:
            is_unblock = key.startswith(BLOCK_PREFIX) and lost.value is None
            yield key, orphan.includes_change(present.position) and not is_unblock


def _is_revocation(key: str, value: bytes | None) -> bool:
    return value is None and key.startswith(GRANT_PREFIX)
