"""Reads the store's chunks, which have all of a site's detectors, in the columns of its blocks."""

import time
from collections.abc import Iterable, Sequence
from itertools import accumulate, chain, pairwise

import numpy as np

from splitcast.history.history import History
from splitcast.schema.arrays import select_columns
from splitcast.schema.readings import ReadingBlock, resolve_aliases
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.storage.readings.chunks import CHUNK_INTERVALS, select_times
from splitcast.storage.readings.records import ChunkDigests
from splitcast.storage.readings.store import MAX_CHUNKS_PER_TRANSACTION, ReadingStore

# A later reading was stored under a wrong clock. It would move the window past the live feed.
MAX_READING_LEAD_S = 900
MAX_SPAN_READING_COUNT = 2_000_000


def get_loadable_end() -> int:
    return int(time.time()) + MAX_READING_LEAD_S


def find_window_times(store: ReadingStore, history_days: int, end: int) -> range:
    """Return the times of the readings before `end` that a history holds."""
    newest = store.get_latest_timestamp(end) or 0
    return range(max(newest - (history_days + 1) * DAY_S, 0), newest + 1)


def extend_times(times: range, blocks: Iterable[History]) -> range:
    """Return `times`, from the newest reading of each of `blocks` on if that is earlier."""
    timestamps = filter(None, (block.latest_timestamp for block in blocks))
    return range(min([times.start, *timestamps]), times.stop)


def list_chunk_indexes(store: ReadingStore, times: range) -> range:
    return range(times.start // store.chunk_span_s, (times.stop - 1) // store.chunk_span_s + 1)


def read_settled_digests(store: ReadingStore, times: range) -> ChunkDigests:
    """Return the digests of the chunks within `times`, except those that a live feed changes.

    A chunk without readings has an empty digest.
    """
    end, span_s = times.stop - HOUR_S, store.chunk_span_s
    indexes = range(-(-times.start // span_s), end // span_s)
    return dict.fromkeys(indexes, b"") | store.read_chunk_digests(times.start, end)


def compare_span(
    block: History, stored: ReadingBlock, span: range, may_lack_readings: bool
) -> tuple[ReadingBlock, bool]:
    """Return the rows in `span` that `block` lacks, and whether it has one that is not `stored`."""
    part = select_times(stored, span.start, max(span.start, span.stop))
    return block.compare_readings(part, span if may_lack_readings else range(0))


class SpanReader:
    """Reads runs of consecutive chunks, and arranges them in the columns of `blocks`."""

    def __init__(self, store: ReadingStore, blocks: Sequence[History]) -> None:
        self._store = store
        self._block_keys = [block.detector_ids for block in blocks]
        self._keys = tuple(chain.from_iterable(self._block_keys))
        self._bounds = list(pairwise(accumulate(map(len, self._block_keys), initial=0)))
        self._aliases = {alias: key for block in blocks for alias, key in block.aliases.items()}
        self._source_ids: tuple[str, ...] = ()
        self._sources = np.full(len(self._keys), -1)

    def list_runs(self, indexes: Iterable[int]) -> list[range]:
        """Divide `indexes` into ascending runs that are short enough for `read_run`."""
        chunk_limit = MAX_SPAN_READING_COUNT // (CHUNK_INTERVALS * max(len(self._keys), 1))
        max_length, runs = min(max(chunk_limit, 1), MAX_CHUNKS_PER_TRANSACTION), list[range]()
        for index in sorted(indexes):
            if runs and runs[-1].stop == index and len(runs[-1]) < max_length:
                runs[-1] = range(runs[-1].start, index + 1)
            else:
                runs.append(range(index, index + 1))
        return runs

    def read_run(self, run: range, times: range) -> tuple[range, list[ReadingBlock]]:
        """Return the part of `times` in the chunks `run`, with all readings of each block in it."""
        span_s = self._store.chunk_span_s
        start = max(run.start * span_s, times.start)
        span = range(start, max(min(run.stop * span_s, times.stop), start))
        stored = filter(None, [self._store.read_chunk_part(x, self._copy_columns) for x in run])
        return span, self._split_chunks([select_times(x, span.start, span.stop) for x in stored])

    def _copy_columns(self, chunk: ReadingBlock) -> ReadingBlock:
        """Return the columns of all blocks, with the readings under their aliases."""
        if chunk.detector_ids is not self._source_ids and chunk.detector_ids != self._source_ids:
            # Every detector has an alias, under which a store rarely has readings.
            chunk = resolve_aliases(chunk, self._aliases)
            self._source_ids = chunk.detector_ids
            columns = dict(zip(chunk.detector_ids, range(len(chunk.detector_ids)), strict=True))
            self._sources = np.array([columns.get(key, -1) for key in self._keys], np.intp)
        values = {x: select_columns(y, self._sources, np.nan) for x, y in chunk.values.items()}
        return ReadingBlock(chunk.timestamps.copy(), (), values)

    def _split_chunks(self, chunks: list[ReadingBlock]) -> list[ReadingBlock]:
        """Return one part for each block. `chunks` are consecutive results of `_copy_columns`."""
        joined = concatenate_rows(chunks, self._keys)
        return [
            ReadingBlock(
                joined.timestamps,
                keys,
                {quantity: array[:, start:stop] for quantity, array in joined.values.items()},
            )
            for keys, (start, stop) in zip(self._block_keys, self._bounds, strict=True)
        ]


def concatenate_rows(parts: list[ReadingBlock], detector_ids: tuple[str, ...]) -> ReadingBlock:
    """`parts` are in time order, and have the columns of `detector_ids`."""
    width = len(detector_ids)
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
    return ReadingBlock(timestamps, detector_ids, values)
