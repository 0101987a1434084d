"""Withholds a pool from the times that were sent with other readings of a few of its members.

Two values of one pool and time would differ by those members alone. So one chunk's record has:

- For the readings before its **sealed time**, 1 to 2 hours before the present, a saved digest per
  detector and day. A reading is an input of all later times, if only through their profile. So a
  change of a digest blocks the detector's pools from that day to the last sent origin. If it
  has also moved the detector's levels, which scale the inputs of every time, it blocks them all.
  `HeldPools` repeats their last live value until the next origin.
- For each later origin, in memory, the digests of each live version. A further version leaves only
  if it differs from each in no member, or in enough to hide each other. Training rows get live
  channels only once their time is sealed, which compares the versions with the readings of then.
  The versions of the newest origin are also saved, since the next process may send it live too.
"""

import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.model.held_pools import HeldPools
from splitcast.model.pool_ledger import PoolLedger, hash_name
from splitcast.model.reading_digests import (
    LEVEL_CODE_COUNT,
    RECENT_SPAN_S,
    compute_day_digests,
    compute_level_codes,
    compute_recent_digests,
    list_digest_days,
)
from splitcast.model.site_layout import ChunkLayout
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.time_grid import DAY_S, HOUR_S

SEALED_AGE_S = RECENT_SPAN_S - HOUR_S  # at least; the sealed time advances once an hour
_UNKNOWN = -1  # in a saved table: the sealed time of a new detector, or a day outside the window
MAX_LEVEL_CHANGE = 20  # in the unit of the codes: 2%
_LEVEL_ROWS, _RING_START = slice(2, 2 + LEVEL_CODE_COUNT), 2 + LEVEL_CODE_COUNT
_NEVER = np.iinfo(np.int64).max

# Takes the labels of the pools, and the detectors that differ. Returns the exposed pools' members.
ExposureTest = Callable[[Integers, Booleans], Booleans]


class _LiveVersion(NamedTuple):
    labels: Integers  # [column] 0 unless its pool had live channels
    digests: Integers  # [column]


class SentReadings:
    """The saved table's rows are a detector's hash, sealed time and levels, and a ring of days."""

    def __init__(self, chunk: ChunkLayout, index: int, ledger: PoolLedger) -> None:
        self._chunk, self._index, self._ledger = chunk, index, ledger
        self._hashes = np.array([*map(hash_name, chain(*chunk.groups))], np.int64)
        self._key = _compute_key(self._hashes)
        self.held_pools = HeldPools(self._key, index, ledger)
        self.load_table({})

    def load_table(self, columns: Mapping[int, Integers]) -> None:
        """`columns` has the columns of all chunks' saved tables, by hash."""
        row_count = max(
            (len(columns[x]) for x in self._hashes.tolist() if x in columns), default=_RING_START
        )
        self._table = np.full((row_count, len(self._hashes)), _UNKNOWN, np.int64)
        self._table[0] = self._hashes
        for index, key in enumerate(self._hashes.tolist()):
            if key in columns and len(columns[key]) == row_count:
                self._table[:, index] = columns[key]
        if columns:
            self._ledger.set_digests(self._index, self._table)
        self.sealed_time = 0
        self._last_origin: int | None = None  # None while an earlier process may have sent more
        self._versions: dict[tuple[int, int], list[_LiveVersion]] = {}  # by origin and quantity
        self._features: dict[int, Floats] = {}  # by quantity, of each column's last live version
        self._newest_origin = 0
        self._newest_digests: list[Integers] = []  # of its versions; _UNKNOWN where none was sent
        self._inherited_count = 0  # of the first of those, which an earlier process has sent
        # An origin whose live versions only an earlier process knew, and the columns that it had.
        self._inherited_origin: tuple[int, Booleans] | None = None
        self._compared_versions: dict[weakref.ref[History], int] = {}  # by source block

    def load_versions(self, columns: Mapping[int, Integers]) -> None:
        """`columns` is a result of `split_versions`. The chunks may have changed since."""
        if (table := build_version_table(columns, self._hashes)) is not None:
            self._newest_origin = int(table[1])
            self._newest_digests = [*table[2:].reshape(-1, len(self._hashes))]
            self._inherited_count = len(self._newest_digests)
            self._ledger.set_versions(self._index, table)

    def adopt_versions(self, previous: "SentReadings") -> None:
        """`previous` is the record of a replaced model's chunk with the same groups."""
        self._last_origin, self._versions = previous._last_origin, previous._versions
        self._features, self._inherited_count = previous._features, previous._inherited_count
        self._inherited_origin = previous._inherited_origin
        self.held_pools.adopt_rows(previous.held_pools)
        if np.array_equal(self._table, previous._table):  # only new blocks need their digests
            self.sealed_time = previous.sealed_time
            self._compared_versions = previous._compared_versions

    def compare_readings(
        self, history: SiteHistory | History, origin: int, is_live: bool, find_exposed: ExposureTest
    ) -> None:
        """Block the pools that a change has affected, and advance the sealed time.

        Call it after reading the inputs of an embedding, and before reading its labels.
        `origin` is the live one. Without `is_live`, only earlier times are sent.
        """
        grid, latest = history.grid, history.latest_timestamp or 0
        phase_s = self._index * grid.bin_s  # so that a large site seals few chunks in one step
        present = min(origin, latest + grid.interval_s)
        target = present - SEALED_AGE_S - (present - SEALED_AGE_S - phase_s) % HOUR_S
        blocks = [history.blocks[item.block_index] for item in self._chunk.sources]
        versions = {weakref.ref(block): block.version for block in blocks}
        sealed_time = int(self._table[1].max())
        if latest + grid.interval_s >= sealed_time:  # it goes back only with a deletion
            target = max(target, sealed_time)
        target = max(target, 0)
        if versions != self._compared_versions or target != self.sealed_time:
            saved_origin = self.held_pools.get_last_origin() or origin
            last_origin = self._last_origin or max(saved_origin, origin - 1)
            if origin < sealed_time:  # the clock went back
                last_origin = max(last_origin, sealed_time + RECENT_SPAN_S)
            has_digests = self._table[1] != _UNKNOWN
            if self._last_origin is None:  # the versions of the unsealed times are lost
                starts = np.where(has_digests, self._table[1] + 1, _NEVER)
                self._ledger.block_pools(self._index, starts, origin)
                self._inherited_origin = (origin, has_digests) if last_origin >= origin else None
            if target != self.sealed_time or any(map(self._may_have_changed, blocks)):
                starts = self._replace_table(history, target)
                if (is_changed := has_digests & (starts != _NEVER)).any():
                    self.held_pools.record_changes(is_changed)
                self._ledger.block_pools(self._index, starts, last_origin + 1)
            self._seal_versions(history, target, find_exposed)
            self.sealed_time, self._compared_versions = target, versions
            self._last_origin = last_origin
        assert self._last_origin is not None
        self._last_origin = max(self._last_origin, origin if is_live else origin - 1)

    def list_stopped_columns(self, history: SiteHistory | History) -> list[Integers]:
        """Return the columns of each block whose newest reading precedes the sealed time.

        Such a block's window has readings that are older than all digests, so a change of them
        would not be found. Call it after `compare_readings`.
        """
        oldest_timestamp = self.sealed_time - history.grid.interval_s
        return [
            item.chunk_columns
            for item in self._chunk.sources
            if (history.blocks[item.block_index].latest_timestamp or 0) < oldest_timestamp
        ]

    def select_live_features(
        self,
        key: tuple[int, int],
        labels: Integers,
        digests: Integers,
        features: Floats,
        find_exposed: ExposureTest,
    ) -> tuple[Floats, Booleans]:
        """Return `features` [row, column], or the last sent ones where they expose a member.

        Also return the columns that must be zero, because an earlier process had those features.
        `key` is the origin and the index of the quantity. The other arguments are a `_LiveVersion`.
        """
        if key[0] != self._newest_origin:
            self._newest_origin, self._newest_digests, self._inherited_count = key[0], [], 0
        versions = self._versions.setdefault(key, [])
        is_held, is_withheld = np.zeros((2, len(labels)), np.bool_)
        if versions:  # a hub has dozens
            sent_labels, sent_digests = map(np.array, zip(*versions, strict=True))
            is_held = np.logical_or.reduce(find_exposed(sent_labels, sent_digests != digests))
        for inherited in self._newest_digests[: self._inherited_count]:
            is_withheld |= find_exposed(labels * (inherited != _UNKNOWN), inherited != digests)
        is_new = (labels != 0) & ~is_held & ~is_withheld
        if is_new.any() and not (versions and _is_repetition(versions[-1], labels, digests)):
            versions.append(_LiveVersion(labels * is_new, digests))
            self._save_version(np.where(is_new, digests, _UNKNOWN))
        previous = self._features.get(key[1], features)
        self._features[key[1]] = np.where(is_new, features, previous)
        return np.where(is_held, previous, features), is_withheld & ~is_held

    def _may_have_changed(self, block: History) -> bool:
        version = self._compared_versions.get(weakref.ref(block))
        return version is None or block.has_changed_before(self.sealed_time, version)

    def _save_version(self, digests: Integers) -> None:
        if not any(np.array_equal(digests, item) for item in self._newest_digests):
            self._newest_digests.append(digests)
            table = np.concatenate([[self._key, self._newest_origin], *self._newest_digests])
            self._ledger.set_versions(self._index, table)

    def _replace_table(self, history: SiteHistory | History, sealed_time: int) -> Integers:
        """Return, by column, the start of the first day whose digest differs from the saved one."""
        saved, row_count = self._table, history.parameters.history_days + 2
        # The pools that the ledger has of a detector without digests are of unknown readings.
        starts = self._fill_columns(0)
        digests_by_time: dict[int, Integers] = {}

        def read_digests(end_time: int) -> tuple[Integers, Integers]:
            days = list_digest_days(history, end_time)
            if end_time not in digests_by_time:
                digests_by_time[end_time] = self._gather_columns(
                    history, len(days), lambda block: compute_day_digests(block, days, end_time)
                )
            return np.arange(days.start, days.stop), digests_by_time[end_time]

        for saved_time in set(saved[1].tolist()) - {_UNKNOWN}:
            days, digests = read_digests(saved_time)
            expected = saved[_RING_START + days % (len(saved) - _RING_START)]
            is_changed = (digests != expected) & (expected != _UNKNOWN)
            if (saved_count := len(saved) - _RING_START) != row_count:  # their first days differ
                is_changed &= (days > saved_time // DAY_S + 2 - min(saved_count, row_count))[
                    :, None
                ]
            times = np.where(is_changed, days[:, None] * DAY_S, _NEVER).min(axis=0, initial=_NEVER)
            starts = np.where(saved[1] == saved_time, times, starts)
        days, digests = read_digests(sealed_time)
        table = np.full((_RING_START + row_count, len(self._hashes)), _UNKNOWN, np.int64)
        table[0], table[1], table[_RING_START + days % row_count] = (
            self._hashes,
            sealed_time,
            digests,
        )
        table[_LEVEL_ROWS], has_changed = saved[_LEVEL_ROWS], starts != _NEVER
        if has_changed.any() or (saved[1] != sealed_time).any():
            levels = self._gather_columns(history, LEVEL_CODE_COUNT, compute_level_codes)
            has_moved = np.abs(levels - saved[_LEVEL_ROWS]).max(axis=0) > MAX_LEVEL_CHANGE
            starts[has_changed & has_moved] = 0
            # Small changes add up until the next sealed time.
            is_renewed = (has_changed & has_moved) | (saved[1] != sealed_time)
            table[_LEVEL_ROWS] = np.where(is_renewed, levels, saved[_LEVEL_ROWS])
        if not np.array_equal(table, saved):
            self._table = table
            self._ledger.set_digests(self._index, table)
        return starts

    def _seal_versions(
        self, history: SiteHistory | History, sealed_time: int, find_exposed: ExposureTest
    ) -> None:
        if self._inherited_origin and self._inherited_origin[0] <= sealed_time:
            (origin, is_inherited), self._inherited_origin = self._inherited_origin, None
            starts = self._fill_columns(origin)
            self._ledger.block_pools(self._index, starts, starts + is_inherited)
        keys = sorted(key for key in self._versions if key[0] <= sealed_time)
        if not keys:
            return
        origins = np.array(sorted({origin for origin, _ in keys}))
        digests = self._gather_columns(
            history, len(origins), lambda block: compute_recent_digests(block, origins)
        )
        starts, stops = self._fill_columns(_NEVER), self._fill_columns(0)
        for key in keys:
            final = digests[origins.searchsorted(origin := key[0])]
            for version in self._versions.pop(key):
                is_exposed = find_exposed(version.labels, version.digests != final)
                starts[is_exposed] = np.minimum(starts[is_exposed], origin)
                stops[is_exposed] = origin + 1
        self._ledger.block_pools(self._index, starts, stops)

    def _gather_columns(
        self,
        history: SiteHistory | History,
        row_count: int,
        compute_digests: Callable[[History], Integers],
    ) -> Integers:
        digests = np.zeros((row_count, len(self._hashes)), np.int64)
        for index, block_columns, chunk_columns in self._chunk.sources:
            digests[:, chunk_columns] = compute_digests(history.blocks[index])[:, block_columns]
        return digests

    def _fill_columns(self, value: int) -> Integers:
        return np.full(len(self._hashes), value, np.int64)


def split_tables(tables: Sequence[Integers]) -> dict[int, Integers]:
    """Return the columns of the saved `tables` by hash."""
    return {int(column[0]): column for table in tables for column in table.T}


def split_versions(
    tables: Sequence[Integers], digest_tables: Sequence[Integers]
) -> dict[int, Integers]:
    """Return the newest origin and the digests of its versions, by the hash of each detector.

    Each of `tables` has the key of one of `digest_tables`, that origin, and [version, column].
    """
    hashes_by_key = {_compute_key(table[0]): table[0] for table in digest_tables}
    columns: dict[int, Integers] = {}
    for table in tables:
        if (hashes := hashes_by_key.get(int(table[0]))) is not None:
            rows = np.vstack([np.full(len(hashes), table[1]), table[2:].reshape(-1, len(hashes))])
            columns.update(zip(hashes.tolist(), rows.T, strict=True))
    return columns


def build_version_table(columns: Mapping[int, Integers], hashes: Integers) -> Integers | None:
    """Return the saved table of the detectors `hashes`, from a result of `split_versions`."""
    found = {index: columns[key] for index, key in enumerate(hashes.tolist()) if key in columns}
    if not found:
        return None
    origin = max(column[0] for column in found.values())
    found = {index: column[1:] for index, column in found.items() if column[0] == origin}
    digests = np.full((max(map(len, found.values())), len(hashes)), _UNKNOWN, np.int64)
    for index, column in found.items():
        digests[: len(column), index] = column
    return np.concatenate([[_compute_key(hashes), origin], digests.ravel()])


def build_former_table(columns: Mapping[int, Integers], sent_ids: Iterable[str]) -> Integers | None:
    """Return the columns of the detectors that are in no chunk, until all their days are expired.

    Their pools stay in the ledger, and are sent again if they return.
    """
    sent_hashes = set(map(hash_name, sent_ids))
    newest_time = max((column[1] for column in columns.values()), default=0)
    former = [
        column
        for key, column in columns.items()
        if key not in sent_hashes and column[1] > newest_time - len(column) * DAY_S
    ]
    kept = [column for column in former if len(column) == len(former[0])]
    return np.stack(kept, 1) if kept else None


def _compute_key(hashes: Integers) -> int:
    return int(np.bitwise_xor.reduce(hashes // np.arange(1, len(hashes) + 1)))


def _is_repetition(version: _LiveVersion, labels: Integers, digests: Integers) -> bool:
    return np.array_equal(version.labels, labels) and np.array_equal(version.digests, digests)
