"""Records the pool of each sent detector at each time, so that a time never gets a second one.

Training batches describe past times, and the difference of two overlapping pools' means at one time
is a reading. So a detector's pool is recorded before its first embedding, for a span of times, and
the step that sends the embedding saves the record. The record names detectors and not slots, so it
stays valid after any change of the groups or the settings. `disclosure.py` defines the labels.
"""

from collections.abc import Iterator, Mapping, Sequence
from itertools import chain, pairwise
from typing import Literal

import numpy as np
import xxhash

from splitcast.model.disclosure import BLOCKED_LABEL
from splitcast.schema.array_updates import freeze_array
from splitcast.schema.arrays import Integers
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S

# The spans for which pools are recorded: by a live embedding, and by a training row of a time that
# was never sent. Shorter ones follow failures sooner, and make the saved record larger and newer.
LIVE_SPAN_S, PAST_SPAN_S = HOUR_S, DAY_S
POOL_STATE_NAME = "pools"
_DIGEST_PREFIX, _VERSION_PREFIX, _HELD_PREFIX = "pools_digests.", "pools_versions.", "pools_held."
_CHUNK_PHASE_S = 420  # between the live spans of two chunks, so that one step saves few of them
_TIME_BITS = 40
_MAX_TIME = (1 << _TIME_BITS) - 1
_NO_ENTRIES = np.zeros((2, 1), np.int64)


class _Timeline:
    """A step function of time for each column. `state` is replaced, never changed.

    A key is a column and a time, from which the key's label applies. Every column has one at 0,
    and its last label is 0. A negative time therefore gets 0 too, from the column before.
    """

    def __init__(self, hashes: Integers, keys: Integers, labels: Integers) -> None:
        self.hashes = hashes
        self.column_keys = np.arange(len(hashes)) << _TIME_BITS
        self._set_entries(keys, labels)

    def get_labels(self, column_keys: Integers, times: Integers | int) -> Integers:
        return self._labels[self._keys.searchsorted(column_keys + times, "right") - 1]

    def find_constant_span(self, column_keys: Integers, time: int) -> tuple[int, int]:
        """Return the start and stop of the times around `time` at which no label changes."""
        indexes = self._keys.searchsorted(column_keys + time, "right")
        stops = np.append(self._keys, len(self.hashes) << _TIME_BITS)[indexes] - column_keys
        return int((self._keys[indexes - 1] - column_keys).max()), int(stops.min())

    def get_last_change(self) -> int:
        return int((self._keys & _MAX_TIME).max(initial=0))

    def list_labeled_days(self) -> list[int]:
        """Return the days since 1970 on which any column is in a pool, in ascending order."""
        times, indexes = self._keys & _MAX_TIME, np.flatnonzero(self._labels > BLOCKED_LABEL)
        first_days, last_days = times[indexes] // DAY_S, (times[indexes + 1] - 1) // DAY_S
        spans = (divmod(x, 1 << 32) for x in np.unique(first_days << 32 | last_days).tolist())
        return sorted({day for first, last in spans for day in range(first, last + 1)})

    def set_labels(self, column_keys: Integers, start: int, stop: int, labels: Integers) -> None:
        times = self._keys & _MAX_TIME
        is_other = np.ones(len(self.hashes), np.bool_)
        is_other[column_keys >> _TIME_BITS] = False
        is_kept = (times < start) | (times > stop) | is_other[self._keys >> _TIME_BITS]
        keys = np.concatenate([self._keys[is_kept], column_keys + start, column_keys + stop])
        labels = np.concatenate([self._labels[is_kept], labels, self.get_labels(column_keys, stop)])
        order = keys.argsort(kind="stable")
        self._set_changes(keys[order], labels[order])

    def block_labels(self, starts: Integers, stops: Integers) -> bool:
        """Replace each column's pools from its start to its stop. Return whether there were any."""
        columns = np.flatnonzero(starts < stops)
        bounds = np.concatenate([self.column_keys[columns] + x[columns] for x in (starts, stops)])
        keys = np.union1d(self._keys, bounds)
        labels = self._labels[self._keys.searchsorted(keys, "right") - 1]
        times, key_columns = keys & _MAX_TIME, keys >> _TIME_BITS
        is_blocked = (starts[key_columns] <= times) & (times < stops[key_columns])
        is_blocked &= labels > BLOCKED_LABEL
        if has_pools := bool(is_blocked.any()):
            self._set_changes(keys, np.where(is_blocked, BLOCKED_LABEL, labels))
        return has_pools

    def clear_labels(self, start: int, stop: int) -> bool:
        """Return whether any column had a label from `start` to `stop`."""
        times = self._keys & _MAX_TIME
        has_labels = bool(self._labels[(times > start) & (times < stop)].any())
        if has_labels := has_labels or bool(self.get_labels(self.column_keys, start).any()):
            self.set_labels(self.column_keys, start, stop, np.zeros_like(self.column_keys))
        return has_labels

    def _set_changes(self, keys: Integers, labels: Integers) -> None:
        """`keys` are sorted, and may repeat the label of their predecessor."""
        is_change = keys & _MAX_TIME == 0
        is_change[1:] |= labels[1:] != labels[:-1]
        self._set_entries(keys[is_change], labels[is_change])

    def _set_entries(self, keys: Integers, labels: Integers) -> None:
        start = 1 + len(self.hashes)
        self.state = freeze_array(np.concatenate([[start - 1], self.hashes, keys, labels]))
        self._keys, self._labels = self.state[start:].reshape(2, -1)


class PoolLedger:
    """Has a timeline for each chunk, and one for the detectors that are no longer in any.

    A timeline has a column for each quantity and detector.
    """

    state: dict[str, Integers]  # replaced by every change
    _withheld_until: int  # the last origin that may have been sent without a record; never lowered

    def __init__(
        self, chunks: Sequence[Sequence[str]], quantities: Sequence[Quantity], history_days: int
    ) -> None:
        """`chunks` has the detector ids of each chunk's columns."""
        self._quantity_count, self._retention_days = len(quantities), history_days + 1
        self._hashes = [
            [hash_name(f"{quantity}:{name}") for quantity in quantities for name in names]
            for names in chunks
        ]
        self.load_state({})

    def load_state(self, state: Mapping[str, Integers]) -> None:
        """`state` may have other chunks. If it has no ledger, nothing counts as sent."""
        columns = {
            column_hash: entries
            for name, array in state.items()
            if name.startswith(f"{POOL_STATE_NAME}.")
            for column_hash, entries in _iterate_columns(array)
        }
        current = {*chain(*self._hashes)}
        former = [x for x, entries in columns.items() if x not in current and entries.shape[1] > 1]
        self._former = _build_timeline(former, columns, _NO_ENTRIES)
        # A new detector may be a former one under another id, so it gets no pool at those times.
        stop = self._former.get_last_change()
        default = np.array([[0, stop], [BLOCKED_LABEL, 0]]) if stop else _NO_ENTRIES
        self._timelines = [_build_timeline(hashes, columns, default) for hashes in self._hashes]
        self._withheld_until = get_last_withheld_origin(state)
        self._digest_tables: dict[str, Integers] = {}
        self._replace_state()

    def withhold_unrecorded(self, last_origin: int) -> None:
        """Record no more pools up to last_origin, since a lost state may have had other ones.

        The end of the newest live spans was not sent before the state was saved. A site that was
        started from yet another state may have sent other pools there, so it counts as unrecorded.
        """
        timelines = [*self._timelines, self._former]
        last_change = min(max(item.get_last_change() for item in timelines), last_origin)
        for timeline in timelines:
            timeline.clear_labels(max(last_change - LIVE_SPAN_S, 0), _MAX_TIME)
        self._withheld_until = max(self._withheld_until, last_origin)
        self._replace_state()

    def discard_pools(self, first_origin: int) -> None:
        """Forget the pools from `first_origin` on, before `withhold_unrecorded` covers them."""
        for timeline in (*self._timelines, self._former):
            timeline.clear_labels(first_origin, _MAX_TIME)
        self._replace_state()

    def block_pools(
        self, chunk_index: int, starts: Integers, stops: Integers | int, quantity_index: int = -1
    ) -> None:
        """Never again send the pools that each detector has from its start to before its stop.

        A `quantity_index` of -1 stands for all quantities.
        """
        if (starts < stops).any():
            starts, stops = (
                np.tile(x, self._quantity_count) for x in np.broadcast_arrays(starts, stops)
            )
            if quantity_index >= 0:
                is_selected = np.arange(self._quantity_count) == quantity_index
                stops = stops * is_selected.repeat(len(stops) // self._quantity_count)
            if self._timelines[chunk_index].block_labels(starts, stops):
                self._replace_state()

    def set_digests(self, chunk_index: int | Literal["former"], table: Integers) -> None:
        """Save a table of `SentReadings` with the pools. `list_digest_tables` reads it again."""
        self._digest_tables[f"{_DIGEST_PREFIX}{chunk_index}"] = freeze_array(table)
        self._replace_state()

    def set_versions(self, chunk_index: int | Literal["former"], versions: Integers) -> None:
        """Like `set_digests`, for `list_live_versions`."""
        self._digest_tables[f"{_VERSION_PREFIX}{chunk_index}"] = freeze_array(versions)
        self._replace_state()

    def set_held_pools(self, chunk_index: int, quantity_index: int, table: Integers) -> None:
        """Like `set_digests`, for `list_held_pools`."""
        self._digest_tables[f"{_HELD_PREFIX}{chunk_index}.{quantity_index}"] = freeze_array(table)
        self._replace_state()

    def get_labels(self, chunk_index: int, quantity_index: int, origins: Integers) -> Integers:
        """Return [origin, column]."""
        column_keys = self._get_column_keys(chunk_index, quantity_index)
        return self._timelines[chunk_index].get_labels(column_keys, origins[:, None])

    def is_withheld(self, origin: int) -> bool:
        """Return whether no pool may be recorded for `origin`."""
        return origin <= self._withheld_until

    def record_labels(
        self,
        chunk_index: int,
        quantity_index: int,
        labels: Integers,
        origin: int,
        span_s: int,
        live_origin: int,
    ) -> None:
        """Give each column its nonzero label around `origin`, at which none may be in a pool."""
        timeline, is_labeled = self._timelines[chunk_index], labels != 0
        column_keys = self._get_column_keys(chunk_index, quantity_index)[is_labeled]
        assert timeline.get_labels(column_keys, origin).max() <= 0, "a detector has a pool already"
        start = origin - (origin - chunk_index * _CHUNK_PHASE_S) % span_s
        # The span of a past time omits the present, which gets pools from its own readings.
        stop = start + span_s if origin == live_origin else min(start + span_s, live_origin)
        first, last = timeline.find_constant_span(column_keys, origin)
        start, stop = max(start, first, self._withheld_until + 1), min(stop, last)
        timeline.set_labels(column_keys, start, stop, labels[is_labeled])
        # Only days with pools count, so that a clock that jumps ahead erases no record.
        days = [day for day in timeline.list_labeled_days() if day < live_origin // DAY_S]
        expiry = days[-self._retention_days] * DAY_S if len(days) >= self._retention_days else 0
        for item in (timeline, self._former):
            if expiry > 0 and item.clear_labels(0, expiry):
                self._withheld_until = max(self._withheld_until, expiry)
        self._replace_state()

    def _get_column_keys(self, chunk_index: int, quantity_index: int) -> Integers:
        keys = self._timelines[chunk_index].column_keys.reshape(self._quantity_count, -1)
        column_keys: Integers = keys[quantity_index]
        return column_keys

    def _replace_state(self) -> None:
        state = {
            f"{POOL_STATE_NAME}.{index}": item.state for index, item in enumerate(self._timelines)
        }
        if len(self._former.hashes):
            state[f"{POOL_STATE_NAME}.former"] = self._former.state
        state |= self._digest_tables
        self.state = state | {POOL_STATE_NAME: freeze_array(np.array([self._withheld_until]))}


def get_last_withheld_origin(state: Mapping[str, Integers]) -> int:
    return int(state[POOL_STATE_NAME].max()) if POOL_STATE_NAME in state else 0


def list_digest_tables(state: Mapping[str, Integers]) -> list[Integers]:
    return [table for name, table in state.items() if name.startswith(_DIGEST_PREFIX)]


def list_live_versions(state: Mapping[str, Integers]) -> list[Integers]:
    return [table for name, table in state.items() if name.startswith(_VERSION_PREFIX)]


def list_held_pools(state: Mapping[str, Integers]) -> list[Integers]:
    return [table for name, table in state.items() if name.startswith(_HELD_PREFIX)]


def hash_name(name: str) -> int:
    return xxhash.xxh3_64_intdigest(name.encode()) >> 1


def _iterate_columns(state: Integers) -> Iterator[tuple[int, Integers]]:
    """Yield each column's hash of a `_Timeline.state`, with its times and labels as two rows."""
    hashes, (keys, labels) = state[1 : 1 + state[0]], state[1 + state[0] :].reshape(2, -1)
    entries = np.stack([keys & _MAX_TIME, labels])
    bounds = pairwise([*np.flatnonzero(entries[0] == 0).tolist(), len(keys)])
    for column_hash, (start, stop) in zip(hashes.tolist(), bounds, strict=True):
        yield column_hash, entries[:, start:stop]


def _build_timeline(
    hashes: list[int], columns: dict[int, Integers], default: Integers
) -> _Timeline:
    times, labels = np.hstack([default[:, :0], *(columns.get(x, default) for x in hashes)])
    keys = times + (np.cumsum(times == 0) - 1 << _TIME_BITS)
    return _Timeline(np.array(hashes, np.int64), keys, labels)
