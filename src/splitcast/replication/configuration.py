"""The site's configuration as replicated state: tokens, blocks, annotations and settings by key.

A change is a compare-and-set on the whole configuration, so it takes effect only on the state on
which it was planned. Each item keeps the log position of its last change. That tells whether a
document has changed since `site settings` printed it.
"""

from collections.abc import Iterator, Mapping

import xxhash
from msgspec import Struct, msgpack
from msgspec.structs import replace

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

    def get_forgotten_position(self) -> Position:
        """Return a position after which every deletion is still recorded."""
        deletions = [item.position for item in self.items.values() if item.value is None]
        return min(deletions) if len(deletions) >= MAX_DELETED_ITEM_COUNT else (0, 0)

    def includes_change(self, position: Position) -> bool:
        return position[1] <= self.history.get(position[0], 0)


class ConfigurationDelta(Struct, frozen=True, array_like=True):
    """A configuration without the items that an earlier version has too."""

    content: Configuration
    digest: int | None  # of the positions of all items; None if `content` omits none

    def count_bytes(self) -> int:
        return sum(len(key) + len(item.value or b"") for key, item in self.content.items.items())


class ConfigurationChange(Struct, frozen=True, array_like=True):
    change_id: str
    expected_version: Position
    edits: Edits = {}
    orphan: Configuration | None = None  # only in the entries of log format 2


def apply_change(
    current: Configuration, change: ConfigurationChange, position: Position
) -> Configuration:
    if change.expected_version != current.version:
        return current
    items = current.items | {key: Item(value, position) for key, value in change.edits.items()}
    history = current.history | {position[0]: position[1]}
    if orphan := change.orphan:
        items |= {key: orphan.items[key] for key in _list_orphan_edits(current, orphan)}
        history |= {
            epoch: max(index, history.get(epoch, 0)) for epoch, index in orphan.history.items()
        }
    change_ids = (*current.change_ids, change.change_id)[-MAX_CHANGE_ID_COUNT:]
    return Configuration(position, _remove_old_deletions(items), history, change_ids)


def compute_delta(current: Configuration, earlier_version: Position) -> ConfigurationDelta:
    is_ancestor = current.includes_change(earlier_version)
    if not is_ancestor or earlier_version < current.get_forgotten_position():
        return ConfigurationDelta(current, None)
    items = {key: item for key, item in current.items.items() if item.position > earlier_version}
    return ConfigurationDelta(replace(current, items=items), _compute_digest(current.items))


def apply_delta(earlier: Configuration, delta: ConfigurationDelta) -> Configuration | None:
    """Return None if `earlier` lacks an item that `delta` omits."""
    if delta.digest is None:
        return delta.content
    items = _remove_old_deletions(earlier.items | delta.content.items)
    return replace(delta.content, items=items) if _compute_digest(items) == delta.digest else None


def compute_edits(before: Mapping[str, bytes], after: Mapping[str, bytes]) -> Edits:
    return {key: after.get(key) for key in {**before, **after} if before.get(key) != after.get(key)}


def _remove_old_deletions(items: dict[str, Item]) -> dict[str, Item]:
    deleted = sorted((item.position, key) for key, item in items.items() if item.value is None)
    for _, key in deleted[:-MAX_DELETED_ITEM_COUNT]:
        del items[key]
    return items


def _compute_digest(items: dict[str, Item]) -> int:
    positions = sorted((key, item.position) for key, item in items.items())
    return xxhash.xxh3_64_intdigest(msgpack.encode(positions))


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
