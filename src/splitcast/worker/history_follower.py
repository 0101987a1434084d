"""Follows the reading store: it adds live readings to their blocks, and queues all other changes.

Its work is bounded by the number of blocks, whatever the size of a change, so one lock serves for
all of it. For an earlier or a long change it only notes the indexes of the chunks. The queue in
`history_queue.py` then reads their values from the store.
"""

import threading
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from weakref import WeakKeyDictionary, WeakMethod

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.schema.arrays import Integers
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.settings.annotations import Annotation
from splitcast.storage.readings.chunks import find_readings, merge_blocks, select_times
from splitcast.storage.readings.records import ChunkDigests
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.foreground import take_turns
from splitcast.worker.history_block_state import BlockState
from splitcast.worker.history_file import HistoryFile
from splitcast.worker.history_reader import (
    SpanReader,
    compare_span,
    extend_times,
    find_window_times,
    get_loadable_end,
    list_chunk_indexes,
    read_settled_digests,
)

MAX_LIVE_AGE_S = 900  # screening usually resumes from a checkpoint just before such a reading
MAX_SMALL_SITE_AGE_S = 2 * HOUR_S  # it resumes from the start of the day, in few blocks
MAX_LIVE_ROW_COUNT = 64
MIN_SCATTERED_BLOCK_COUNT = 5  # fewer are screened and forecast within a tenth of a second
MAX_COPIED_BLOCK_COUNT = 4  # a larger site maps its files, which halves its memory
BLOCK_TIMEOUT_S = 0.25  # of a post, for a block that is being copied or saved
ANNOTATION_TIMEOUT_S = 0.5
LOCK_TIMEOUT_S = 1.0  # of a post, for the thread that is adding earlier ones


@dataclass
class Candidate:
    """The readings that are to replace those of a block. No other thread uses them."""

    block: History
    history: History
    digests: ChunkDigests  # of the chunks whose readings it has
    is_saved: bool


class StoreFollower:
    """Owns the version of the store that the blocks have reached or queued. Thread-safe."""

    def __init__(self, store: ReadingStore, history: SiteHistory, is_read_only: bool) -> None:
        self.history = history
        self.served_history = history  # a replaced one, until a step with `history` is published
        self.prepared_history = history  # of a configuration that is not adopted yet
        self.future_timestamp: int | None = None  # of the newest reading, if it is not loaded
        self.queued_version = 0  # the newest one that has left work for the queue
        self.has_rewrite = True  # a deletion, undo or restore that the queue has not noticed
        self.queue_event, self.context_event = threading.Event(), threading.Event()  # for work
        self.states = WeakKeyDictionary[History, BlockState]()
        self.lock = threading.RLock()
        self.store, self.is_read_only = store, is_read_only
        self.state_directory = store.environment.directory.parent
        self._max_window_start = 0  # a block may lack the readings and changes before it
        self._timestamp_limit: int | None = None  # of `complete_timestamp`
        self._stored_indexes: set[int] = set()  # of every chunk whose readings a block may have
        self.add_history(history)
        self.skip_changes()

    @property
    def has_few_blocks(self) -> bool:
        return len(self.history.blocks) < MIN_SCATTERED_BLOCK_COUNT

    def add_history(self, history: SiteHistory) -> None:
        """Make it the prepared one. Each of its new blocks follows the store once it is loaded."""
        with self.lock:
            history.annotations = self.history.annotations
            is_copied = len(history.blocks) <= MAX_COPIED_BLOCK_COUNT
            for block in history.blocks:
                if block not in self.states:
                    file = HistoryFile(
                        self.state_directory, block, self.is_read_only, is_copied=is_copied
                    )
                    self.states[block], block.is_loaded = BlockState(file), False
                    if not self.is_read_only:
                        self.states[block].load_former_timestamp()
                    block.saving_method = WeakMethod(self._request_save)
                    block.declare_annotations(history.annotations)
            self.prepared_history = history
            self._stored_indexes |= self._list_stored_indexes()  # its window may be longer

    def skip_changes(self) -> None:
        """Start from the store's current version. The caller loads or builds every block."""
        with self.lock:
            # All writes up to the first are loaded or queued, and the known posts up to the second.
            self._loaded_version = self._recent_version = self.store.get_version()
            self._unread_version = 0  # `complete_timestamp` stays until it is loaded or queued
            self._set_loaded_end(get_loadable_end())
            self._stored_indexes = self._list_stored_indexes()

    def has_version(self, version: int) -> bool:
        """Return whether no write up to `version` still needs `load_changes`."""
        return self._loaded_version >= version

    def load_recent_writes(self) -> bool:
        """Follow the posts to this process, unless that needs a wait. It reads no chunk.

        Return whether `load_changes` has nothing to add. A block is screened once for all waiting
        posts, so the cost per post falls when they queue.
        """
        if not self.lock.acquire(timeout=LOCK_TIMEOUT_S):
            return False
        try:
            versions = range(self._recent_version + 1, self.store.written_version + 1)
            is_complete = self._loaded_version == self._recent_version
            self._recent_version = max(self._recent_version, versions.stop - 1)
            parts: defaultdict[History, list[ReadingBlock]] = defaultdict(list)
            for write in map(self.store.get_write, versions):
                if write and write.timestamps.item(-1) < get_loadable_end():
                    self._stored_indexes.update(self._list_indexes(write.timestamps))
                    for block, part in self._split_write(write).items():
                        parts[block].append(part)
                else:
                    is_complete = False
            if parts and not is_complete:
                # The other write may be a backlog, which these posts are about to overtake.
                self._timestamp_limit = self.history.complete_timestamp or 0
                self._unread_version = self._recent_version
                self.update_timestamp_limit()
            if (not parts or self._add_posted_parts(parts)) and is_complete:
                self._loaded_version = self._recent_version
            return self._loaded_version == self._recent_version
        finally:
            self.lock.release()

    def load_changes(self) -> None:
        """Follow the writes of any process."""
        with self.lock:
            store, end = self.store, get_loadable_end()
            version = store.get_version()
            self.load_recent_writes()
            is_clock_behind = end < self._loaded_end
            if self.has_version(version) and not (self.future_timestamp or is_clock_behind):
                return
            # An earlier post must not replace what this pass reads.
            version = self._recent_version = store.get_version()
            has_rewrite = store.get_rewrite_version() > self._loaded_version
            times = self.find_times(end)
            blocks = [block for block in self.list_blocks() if block.is_loaded]
            # An undo restores the oldest days first. A lasting fault may have begun in those that
            # leave the window before a block gets them.
            first_time = extend_times(times, blocks).start
            indexes = {*store.list_changed_indexes(self._loaded_version, first_time, end)}
            if self.future_timestamp and times.stop > self._loaded_end:  # the clock has caught up
                start = max(self._loaded_end, times.start)
                indexes.update(list_chunk_indexes(store, range(start, times.stop)))
            if times.start < (max_start := self._max_window_start):  # the window has moved back
                stop = min(max_start + 1, times.stop)
                indexes.update(list_chunk_indexes(store, range(times.start, stop)))
            self._stored_indexes |= indexes
            stored = self._list_stored_indexes() if has_rewrite else self._stored_indexes
            indexes |= self._stored_indexes - stored  # an emptied chunk has no version
            with self._group_writes():
                self._follow_chunks({x: self.states[x] for x in blocks}, indexes, has_rewrite)
                self._await_queued_rows(blocks)
            self._stored_indexes, self._loaded_version = stored, version
            if times.start < max_start:
                self._max_window_start = times.start
            self._set_loaded_end(end)
            self.update_timestamp_limit()
            self.has_rewrite |= has_rewrite
            self._notify_queue(version)

    def declare_annotations(self, annotations: Sequence[Annotation]) -> None:
        """Apply those of the last day now, for ANNOTATION_TIMEOUT_S. The rest become pending."""
        with self.lock:
            for history in self._list_histories():
                history.annotations = annotations
            for block in (blocks := self.list_blocks()):
                block.declare_annotations(annotations)
            deadline = time.monotonic() + ANNOTATION_TIMEOUT_S
            for block in take_turns([x for x in blocks if x.find_pending_row() is not None]):
                if time.monotonic() < deadline:
                    block.screen_recent_periods()
        self.context_event.set()
        self.queue_event.set()  # an annotation may exclude readings

    def adopt_candidates(
        self, candidates: list[Candidate], after_span: Callable[[], object], is_urgent: bool = False
    ) -> None:
        """Give each block its candidate's readings, with the changes within a day of the newest.

        With `is_urgent`, corrections that are not live are queued too, and a candidate keeps its
        own annotations and links for now. One whose newest reading is not in the window is dropped.
        """
        earlier = self._read_all_digests(first_time := self.find_times().start)
        store, span_s, times = self.store, self.store.chunk_span_s, self.find_times()
        candidates = [x for x in candidates if (x.history.latest_timestamp or times.start) in times]
        if not candidates:
            return
        current, all_indexes = read_settled_digests(store, times), list_chunk_indexes(store, times)
        states: dict[History, BlockState] = {}
        near_times: dict[History, range] = {}
        for item in candidates:
            equal_indexes = (index for index, _ in current.items() & item.digests.items())
            states[item.history] = state = BlockState(self.states[item.block].file)
            state.changed_indexes = {*all_indexes}.difference(equal_indexes)
            latest = item.history.latest_timestamp or times.stop
            start = latest - (self._get_live_age_s() if is_urgent else DAY_S)
            near_times[item.history] = range(max(start, times.start), latest + DAY_S)
        self._add_near_changes(states, near_times, times, after_span)
        for item in candidates:
            item.history.screen_readings()
            if not is_urgent:
                item.history.nearby = item.block.nearby
                item.history.set_annotations(item.block.annotations)
            after_span()
        with ExitStack() as locks:
            for item in candidates:  # first, so that no post waits for the screening of a copy
                locks.enter_context(item.block.copy_lock)
            locks.enter_context(self.lock)
            self.load_changes()
            newer = self._read_all_digests(first_time)
            self._stored_indexes.update(earlier, newer)
            for history, state in states.items():
                last_index = max(state.changed_indexes, default=-1)
                if last_index * span_s >= (history.latest_timestamp or 0):
                    state.live_start = min((last_index + 1) * span_s, times.stop)
            indexes = {index for index, _ in earlier.items() ^ newer.items()}
            if (start := self.find_times().start) < times.start:
                indexes.update(list_chunk_indexes(store, range(start, times.start + 1)))
            self._follow_chunks(states, indexes, True)
            for item in candidates:
                state, new_state = self.states[item.block], states[item.history]
                state.changed_indexes = new_state.changed_indexes
                state.live_start, state.compared_indexes = new_state.live_start, set()
                state.remove_pending([*state.pending])
                state.observe_replacement(item.block, item.history, times)
                item.block.replace_state(item.history)
                state.needs_build |= new_state.needs_build
                state.needs_save, state.has_failed_builder = not item.is_saved, False
                state.saved_timestamp, state.is_building = item.block.latest_timestamp, False
        self.context_event.set()
        self.queue_event.set()

    def read_loaded_digests(self, blocks: Collection[History]) -> ChunkDigests:
        """Return the digests of the settled chunks whose readings all of `blocks` have."""
        digests = read_settled_digests(self.store, self.find_times())
        with self.lock:
            self.load_changes()
            if not {*self.list_blocks()}.issuperset(blocks):  # they have just been replaced
                return {}
            for state in map(self.states.__getitem__, blocks):
                for index in (*state.changed_indexes, *state.compared_indexes, *state.pending):
                    digests.pop(index, None)
        return digests

    def update_timestamp_limit(self) -> None:
        """Keep `complete_timestamp` before a backlog until every block has it."""
        if self._timestamp_limit is None:
            return
        with self.lock:
            limit: int | None = self._timestamp_limit
            timestamps, span_s = [], self.store.chunk_span_s
            for block in self.list_blocks():
                state = self.states[block]
                indexes = range((limit or 0) // span_s, state.awaited_timestamp // span_s + 1)
                if (
                    state.awaited_timestamp
                    and (index := state.find_lacking_index(indexes)) is not None
                ):
                    before = index * span_s - self.store.interval_s
                    timestamps.append(min(block.latest_timestamp or 0, before))
                else:
                    state.awaited_timestamp = 0
            if self._loaded_version < self._unread_version:
                timestamps.append(0)
            limit = max(limit or 0, min(timestamps)) if timestamps else None
            self._timestamp_limit = limit
            for history in self._list_histories():
                history.limit_timestamp(limit)

    def list_blocks(self) -> list[History]:
        """Return those of all followed histories."""
        return [*{block: None for history in self._list_histories() for block in history.blocks}]

    def find_times(self, end: int | None = None) -> range:
        day_count = max(history.parameters.history_days for history in self._list_histories())
        times = find_window_times(self.store, day_count, end or get_loadable_end())
        self._max_window_start = max(self._max_window_start, times.start)
        return times

    def _list_histories(self) -> list[SiteHistory]:
        """They are read in the order in which a history passes through them."""
        return [*dict.fromkeys((self.prepared_history, self.history, self.served_history))]

    def _split_write(self, write: ReadingBlock) -> dict[History, ReadingBlock]:
        """A block that is not loaded will get its part from the store."""
        histories = self._list_histories()
        return {
            x: part for item in histories for x, part in item.split_readings(write) if x.is_loaded
        }

    def _add_posted_parts(self, parts: dict[History, list[ReadingBlock]]) -> bool:
        """Return False if a block was busy."""
        live_parts, queued_blocks = {}, []
        with self._group_writes():
            for block, items in parts.items():
                state, part = self.states[block], merge_blocks(items)
                start = state.advance_live_start(block, self._get_live_age_s())
                timestamps = part.timestamps
                if len(timestamps) - timestamps.searchsorted(start) > MAX_LIVE_ROW_COUNT:
                    start = state.live_start = timestamps.item(-1) + 1
                if timestamps.item(0) < start:
                    queued = timestamps[find_readings(part).any(axis=1) & (timestamps < start)]
                    state.changed_indexes.update(self._list_indexes(queued))
                    queued_blocks.append(block)
                    part = select_times(part, start, timestamps.item(-1) + 1)
                if len(part.timestamps):
                    live_parts[block] = part
            if queued_blocks:
                self._await_queued_rows(queued_blocks)
                self._notify_queue(self._recent_version)
            is_scattered = len(live_parts) >= MIN_SCATTERED_BLOCK_COUNT
            added = [
                block.try_add_readings(part, BLOCK_TIMEOUT_S, is_scattered)
                for block, part in take_turns(live_parts.items())
            ]
        self.update_timestamp_limit()
        return all(added)

    def _follow_chunks(
        self, states: dict[History, BlockState], indexes: set[int], may_lack_readings: bool
    ) -> None:
        """Add the live rows of the changed chunks `indexes`, and queue their other rows."""
        span_s, times = self.store.chunk_span_s, self.find_times(end := get_loadable_end())
        live_length_s = self._get_live_age_s() + MAX_LIVE_ROW_COUNT * self.store.interval_s
        first_index = (times.stop - live_length_s) // span_s
        for block, state in states.items():
            start = state.advance_live_start(block, self._get_live_age_s())
            oldest_index = extend_times(times, [block]).start // span_s
            own_indexes = [index for index in indexes if index >= oldest_index]
            if any(start // span_s <= index < first_index for index in own_indexes):  # a long gap
                state.live_start = max(start, min((max(indexes) + 1) * span_s, times.stop))
            state.changed_indexes.update(x for x in own_indexes if x * span_s < state.live_start)
        start = max(min((x.live_start for x in states.values()), default=end), first_index * span_s)
        if not (live_indexes := [x for x in indexes if start // span_s <= x <= end // span_s]):
            return
        reader = SpanReader(self.store, list(states))
        for run in reader.list_runs(live_indexes):
            span, parts = reader.read_run(run, range(start, end))
            for block, part in take_turns([*zip(states, parts, strict=True)]):
                own_span = range(max(span.start, states[block].live_start), span.stop)
                changes, has_extra = compare_span(block, part, own_span, may_lack_readings)
                states[block].needs_build |= has_extra
                if len(changes.timestamps):
                    block.add_readings(changes)

    def _add_near_changes(
        self,
        states: dict[History, BlockState],
        near_times: dict[History, range],
        times: range,
        after_span: Callable[[], object],
    ) -> None:
        """Complete each unused history at its `near_times`, without screening it."""
        span_s, near_indexes = self.store.chunk_span_s, {}
        for history, state in states.items():
            indexes = list_chunk_indexes(self.store, near_times[history])
            near_indexes[history] = state.changed_indexes.intersection(indexes)
        reader = SpanReader(self.store, list(states))
        for run in reader.list_runs(set[int]().union(*near_indexes.values())):
            span, parts = reader.read_run(run, times)
            for (history, state), part in zip(states.items(), parts, strict=True):
                if indexes_in_run := near_indexes[history].intersection(run):
                    start = near_times[history].start
                    stop = (max(indexes_in_run) + 1) * span_s
                    own_span = range(max(span.start, start), min(span.stop, stop))
                    changes, has_extra = compare_span(history, part, own_span, True)
                    history.add_unscreened_readings(changes)
                    state.needs_build |= has_extra
                    is_whole = start == times.start
                    state.changed_indexes -= {
                        x for x in indexes_in_run if is_whole or x * span_s >= start
                    }
            after_span()

    def _await_queued_rows(self, blocks: list[History]) -> None:
        """Hold `complete_timestamp` if the queue has later rows. Call it in `_group_writes`."""
        complete, interval_s = self.history.complete_timestamp or 0, self.store.interval_s
        for state in map(self.states.__getitem__, blocks):
            last_timestamp = (state.live_start - 1) // interval_s * interval_s
            if last_timestamp > complete and state.has_backlog:
                state.awaited_timestamp = last_timestamp
                self._timestamp_limit = self._timestamp_limit or complete
        self.update_timestamp_limit()

    @contextmanager
    def _group_writes(self) -> Iterator[None]:
        with ExitStack() as stack:
            for history in self._list_histories():
                stack.enter_context(history.group_writes())
            yield

    def _notify_queue(self, version: int) -> None:
        self.queued_version = version
        self.queue_event.set()

    def _request_save(self, block: History) -> None:
        self.states[block].needs_save = True
        self.queue_event.set()

    def _get_live_age_s(self) -> int:
        return MAX_SMALL_SITE_AGE_S if self.has_few_blocks else MAX_LIVE_AGE_S

    def _list_indexes(self, timestamps: Integers) -> list[int]:
        span_s = self.store.chunk_span_s
        return [timestamp // span_s for timestamp in timestamps.tolist()]

    def _list_stored_indexes(self) -> set[int]:
        return {*self._read_all_digests(self.find_times().start)}

    def _read_all_digests(self, start: int) -> ChunkDigests:
        span_s = self.store.chunk_span_s
        return self.store.read_chunk_digests(start - span_s, get_loadable_end() + span_s)

    def _set_loaded_end(self, end: int) -> None:
        newest, self._loaded_end = self.store.get_latest_timestamp() or 0, end
        self.future_timestamp = newest if newest >= end else None
