"""Reads the store's chunks, which have all of a site's detectors, in the columns of its blocks."""

import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate, chain, pairwise

import numpy as np

from splitcast.history.history import History
from splitcast.schema.arrays import select_columns
from splitcast.schema.readings import ReadingBlock, resolve_aliases
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.storage.readings.chunks import CHUNK_INTERVALS, select_times
from splitcast.storage.readings.records import ChunkDigests
from splitcast.storage.readings.store import MAX_CHUNKS_PER_TRANSACTION, ReadingStore
from splitcast.system.foreground import pause_between_items

# A later reading was stored under a wrong clock. It would move the window past the live feed.
MAX_READING_LEAD_S = 900
MAX_SPAN_READING_COUNT = 2_000_000


def get_loadable_end() -> int:
    return int(time.time()) + MAX_READING_LEAD_S


def find_window_times(store: ReadingStore, history_days: int, end: int) -> range:
    """Return the times of the readings before `end` that a history holds."""
    newest = store.get_latest_timestamp(end) or 0
    return range(max(newest - (history_days + 1) * DAY_S, 0), newest + 1)


def list_chunk_indexes(store: ReadingStore, times: range) -> range:
    return range(times.start // store.chunk_span_s, (times.stop - 1) // store.chunk_span_s + 1)


def read_settled_digests(store: ReadingStore, times: range) -> ChunkDigests:
    """Return the digests of the chunks within `times`, except those that a live feed changes."""
    return store.read_chunk_digests(times.start, times.stop - HOUR_S)


def read_spans(
    store: ReadingStore, blocks: Sequence[History], indexes: Iterable[int], times: range
) -> Iterator[tuple[range, list[ReadingBlock]]]:
    """Yield consecutive times of the chunks `indexes`, with all readings of each of `blocks`."""
    if not blocks:  # as at a large site's first start
        return
    selection = _ColumnSelection(blocks)
    chunk_limit = MAX_SPAN_READING_COUNT // (CHUNK_INTERVALS * max(selection.detector_count, 1))
    for run in _list_runs(indexes, min(max(chunk_limit, 1), MAX_CHUNKS_PER_TRANSACTION)):
        span_s = store.chunk_span_s
        span = range(max(run.start * span_s, times.start), min(run.stop * span_s, times.stop))
        stored = filter(None, [store.read_chunk_part(x, selection.copy_columns) for x in run])
        yield span, selection.split_chunks([select_times(x, span.start, span.stop) for x in stored])


class _ColumnSelection:
    """Arranges chunks in the columns of `blocks`."""

    def __init__(self, blocks: Sequence[History]) -> None:
        self._block_keys = [block.detector_ids for block in blocks]
        self._keys = tuple(chain.from_iterable(self._block_keys))
        self.detector_count = len(self._keys)
        self._bounds = list(pairwise(accumulate(map(len, self._block_keys), initial=0)))
        self._aliases = {alias: key for block in blocks for alias, key in block.aliases.items()}
        self._source_ids: tuple[str, ...] = ()
        self._sources = np.full(len(self._keys), -1)

    def copy_columns(self, chunk: ReadingBlock) -> ReadingBlock:
        """Return the columns of all blocks, with the readings under their aliases."""
        if chunk.detector_ids is not self._source_ids and chunk.detector_ids != self._source_ids:
            # Every detector has an alias, under which a store rarely has readings.
            chunk = resolve_aliases(chunk, self._aliases)
            self._source_ids = chunk.detector_ids
            columns = dict(zip(chunk.detector_ids, range(len(chunk.detector_ids)), strict=True))
            self._sources = np.array([columns.get(key, -1) for key in self._keys])
        values = {x: select_columns(y, self._sources, np.nan) for x, y in chunk.values.items()}
        return ReadingBlock(chunk.timestamps.copy(), (), values)

    def split_chunks(self, chunks: list[ReadingBlock]) -> list[ReadingBlock]:
        """Return one part for each block. `chunks` are consecutive results of `copy_columns`."""
        joined = _concatenate_rows(chunks, len(self._keys))
        return [
            ReadingBlock(
                joined.timestamps,
                keys,
                {quantity: array[:, start:stop] for quantity, array in joined.values.items()},
            )
            for keys, (start, stop) in zip(self._block_keys, self._bounds, strict=True)
        ]


def compare_chunks(
    store: ReadingStore,
    history_days: int,
    digests: dict[History, ChunkDigests],
    after_span: Callable[[], object],
) -> Iterator[tuple[History, ReadingBlock | None]]:
    """Yield the stored readings that a history lacks, or None if it has one that is not stored.

    Only the chunks that do not have the history's `digests` are read.
    """
    latest_timestamps = {history: history.latest_timestamp for history in digests}
    times, span_s = find_window_times(store, history_days, get_loadable_end()), store.chunk_span_s
    current = read_settled_digests(store, times).items()
    all_indexes, indexes = {*list_chunk_indexes(store, times)}, {}
    for history, latest in latest_timestamps.items():
        if latest is None or latest in times:
            equal_items = current & digests[history].items()
            indexes[history] = all_indexes.difference(index for index, _ in equal_items)
        else:
            yield history, None
    histories, union = list(indexes), set[int]().union(*indexes.values())
    for span, parts in read_spans(store, histories, union, times):
        span_indexes = range(span.start // span_s, (span.stop - 1) // span_s + 1)
        for history, part in pause_between_items([*zip(histories, parts, strict=True)]):
            if not indexes[history].isdisjoint(span_indexes):
                changes, has_extra = history.compare_readings(part, span)
                if has_extra:
                    indexes[history].clear()
                yield history, None if has_extra else changes
        after_span()


def _list_runs(indexes: Iterable[int], max_length: int) -> list[range]:
    runs: list[range] = []
    for index in sorted(indexes):
        if runs and runs[-1].stop == index and len(runs[-1]) < max_length:
            runs[-1] = range(runs[-1].start, index + 1)
        else:
            runs.append(range(index, index + 1))
    return runs


def _concatenate_rows(parts: list[ReadingBlock], width: int) -> ReadingBlock:
    values = {
        quantity: np.concatenate(
            [
                part.values[quantity]
                if quantity in part.values
                else np.full((len(part.timestamps), width), np.nan, np.float32)
                for part in parts
            ]
        )
        for quantity in dict.fromkeys(key for part in parts for key in part.values)
    }
    timestamps = np.concatenate([np.empty(0, np.int64), *(part.timestamps for part in parts)])
    return ReadingBlock(timestamps, (), values)
