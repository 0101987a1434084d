"""Successive tuples of byte strings, in which a part that has not changed is omitted."""

from collections.abc import Sequence


class ChangedPartsCoder:
    """A decoder must see all results of one encoder, in order. Both begin with `previous`."""

    def __init__(self, previous: Sequence[bytes] = ()) -> None:
        self._parts = previous

    def encode_parts(self, parts: Sequence[bytes]) -> tuple[bytes, ...]:
        """Return one byte per part, which is 1 if it has changed, and then the changed parts."""
        previous, self._parts = self._parts, parts
        changes = bytes(map(bytes.__ne__, parts, previous)).ljust(len(parts), b"\1")
        return changes, *(part for part, change in zip(parts, changes, strict=True) if change)

    def decode_parts(self, encoded: Sequence[bytes]) -> tuple[bytes, ...]:
        previous, changed_parts = self._parts, iter(encoded[1:])
        self._parts = parts = tuple(
            next(changed_parts) if change else previous[index]
            for index, change in enumerate(encoded[0])
        )
        return parts
