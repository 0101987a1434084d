"""The site's configuration as replicated state: tokens, blocks, annotations and settings by key.

A change is a compare-and-set on the whole configuration, so it takes effect only on the state on
which it was planned. Each item keeps the log position of its last change. That tells whether an
item has changed since the state on which a hand edit was made.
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


class Change(Struct, frozen=True, array_like=True):
    change_id: str
    expected_version: Position
    edits: Edits = {}
    orphan: Configuration | None = None  # only in the entries of log format 2


def apply_change(current: Configuration, change: Change, position: Position) -> Configuration:
    if change.expected_version != current.version:
        return current
    items = current.items | {key: Item(value, position) for key, value in change.edits.items()}
    history = current.history | {position[0]: position[1]}
    if orphan := change.orphan:
        items |= {key: orphan.items[key] for key in _list_orphan_edits(current, orphan)}
        history |= {
            epoch: max(index, history.get(epoch, 0)) for epoch, index in orphan.history.items()
        }
    deleted = sorted((item.position, key) for key, item in items.items() if item.value is None)
    for _, key in deleted[:-MAX_DELETED_ITEM_COUNT]:
        del items[key]
    change_ids = (*current.change_ids, change.change_id)[-MAX_CHANGE_ID_COUNT:]
    return Configuration(position, items, history, change_ids)


def compute_edits(before: Mapping[str, bytes], after: Mapping[str, bytes]) -> Edits:
    return {key: after.get(key) for key in {**before, **after} if before.get(key) != after.get(key)}


def rebase_edits(
    base: Values, base_history: dict[int, int] | None, edited: Values, current: Configuration
) -> tuple[Edits, list[str]]:
    """Return the edits of `base` whose keys have not changed since, and the keys of the others.

    Without `base_history`, only the values and the deletions tell what has changed. A revocation
    always applies.
    """
    edits: Edits = {}
    conflicts, origin = [], Configuration(history=base_history or {})
    for key, value in compute_edits(base, edited).items():
        present = current.items.get(key) or Item(None, (0, 0))
        if value == present.value:
            continue
        is_known = origin.includes_change(present.position) or (
            base_history is None and present.value is not None
        )
        if (is_known and base.get(key) == present.value) or _is_revocation(key, value):
            edits[key] = value
        else:
            conflicts.append(key)
    return edits, conflicts


def _list_orphan_edits(current: Configuration, orphan: Configuration) -> Iterator[str]:
    """Yield the keys that a stored change sets, as on the replicas that have applied it already."""
    for key, lost in orphan.items.items():
        present = current.items.get(key) or Item(None, (0, 0))
        if current.includes_change(lost.position) or lost.value == present.value:
            continue
        gives_access = key.startswith(BLOCK_PREFIX if lost.value is None else GRANT_PREFIX)
        is_newer = orphan.includes_change(present.position)
        if _is_revocation(key, lost.value) or (is_newer and not gives_access):
            yield key


def _is_revocation(key: str, value: bytes | None) -> bool:
    return value is None and key.startswith(GRANT_PREFIX)
