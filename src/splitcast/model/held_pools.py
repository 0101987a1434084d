"""Keeps the live inputs of a pool that is blocked after its origin was sent, until the next origin.

A repetition of a sent value reveals nothing, so a change of old readings need not empty a slot. The
labels and expectations are saved, so that the next process can repeat those too. It sends no
learned channels for such a pool, whose inputs are over ten times as large.

The first inputs of an origin may have been read before a change that was found during the previous
origin. The changed pools are therefore blocked as soon as they have been sent once more.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from splitcast.model.disclosure import BLOCKED_LABEL
from splitcast.model.packed_rows import EXPECTATION_ROWS, HAS_PROFILE_ROW, PACKED_ROW_COUNT
from splitcast.model.pool_ledger import PoolLedger
from splitcast.schema.arrays import Booleans, Floats, Integers

_HEADER_LENGTH = 3  # of a saved table: the chunk's key, the quantity's index and the origin
_VALUES_PER_COLUMN = 3  # after the header: a label, and 4 float32 expectations in 2 integers


class _LiveRow(NamedTuple):
    origin: int
    labels: Integers  # [column] 0 without a profile
    packed: Floats  # [PACKED_ROW_COUNT, column]


class HeldPools:
    """The newest live row of one chunk, for each quantity."""

    def __init__(self, chunk_key: int, chunk_index: int, ledger: PoolLedger) -> None:
        self._key, self._index, self._ledger = chunk_key, chunk_index, ledger
        self._rows: dict[int, _LiveRow] = {}  # by the quantity's index
        self._changed_columns: dict[int, Booleans] = {}  # likewise; since that row's origin began

    def load_tables(self, tables: Sequence[Integers]) -> None:
        """`tables` are those of all chunks."""
        self._rows = {}
        for table in tables:
            key, quantity_index, origin = table[:_HEADER_LENGTH].tolist()
            if key == self._key:
                values = table[_HEADER_LENGTH:]
                count = len(values) // _VALUES_PER_COLUMN
                packed = np.zeros((PACKED_ROW_COUNT, count), np.float32)
                packed[EXPECTATION_ROWS] = values[count:].view(np.float32).reshape(-1, count)
                packed[HAS_PROFILE_ROW] = 1
                self._rows[quantity_index] = _LiveRow(origin, values[:count], packed)
                self._ledger.set_held_pools(self._index, quantity_index, table)

    def adopt_rows(self, previous: "HeldPools") -> None:
        """`previous` is of a replaced model's chunk with the same groups."""
        self._rows = previous._rows.copy()
        self._changed_columns = previous._changed_columns.copy()

    def record_changes(self, is_changed: Booleans) -> None:
        for index in self._rows:
            self._changed_columns[index] = is_changed | self._changed_columns.get(index, False)

    def get_last_origin(self) -> int | None:
        return max((row.origin for row in self._rows.values()), default=None)

    def restore_blocked_pools(
        self, origin: int, quantity_index: int, labels: Integers, packed: Floats
    ) -> None:
        """Give each newly blocked pool its last `labels` and `packed` inputs again, in place."""
        last = self._rows.get(quantity_index)
        if last is not None and last.origin != origin:
            last = None
            if (is_changed := self._changed_columns.pop(quantity_index, None)) is not None:
                starts = np.full(len(labels), origin)
                self._ledger.block_pools(self._index, starts, starts + is_changed, quantity_index)
        if last and (is_blocked := (labels == BLOCKED_LABEL) & (last.labels > BLOCKED_LABEL)).any():
            is_held = np.isin(last.labels, last.labels[is_blocked])
            np.copyto(labels, last.labels, where=is_held)
            np.copyto(packed, last.packed, where=is_held)
        sent_labels = labels * (packed[HAS_PROFILE_ROW] > 0)
        self._rows[quantity_index] = _LiveRow(origin, sent_labels, packed)
        if last is None or not np.array_equal(last.labels, sent_labels):
            expectations = packed[EXPECTATION_ROWS].ravel().view(np.int64)
            table = np.concatenate([[self._key, quantity_index, origin], sent_labels, expectations])
            self._ledger.set_held_pools(self._index, quantity_index, table)
