"""Keeps each block of the history equal to the reading store, whichever process wrote to it.

A change takes the cheapest of four ways, and costs only the blocks whose readings it changes:

- The thread of a post adds its recent readings at once. If they are scattered over many blocks, it
  defers the screening of ordinary ones, which the next forecast of the whole block does.
- `load_changes` adds other readings. Old ones go to a copy of their block, which then replaces it.
- A block is loaded from its file, and compared with the chunks that have changed since.
- A block that has lost a reading, has no valid file or gets very many readings is built again.

Only the first is limited to one post, and it waits for none of the others.
"""

import logging
import math
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass, field, replace
from itertools import takewhile
from weakref import WeakMethod

from splitcast.errors import InputError, StorageError
from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.region.blocks import partition_blocks
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.settings.annotations import read_annotations
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.changes import ChangePlanner
from splitcast.storage.readings.chunks import CHUNK_INTERVALS, merge_blocks, select_times
from splitcast.storage.readings.operations import Operation
from splitcast.storage.readings.records import ChunkDigests
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.foreground import pause_between_items, take_turn, take_turns
from splitcast.worker.history_block_state import BlockState, count_values, have_common_time, is_near
from splitcast.worker.history_builder import build_blocks, derive_block, run_builder_processes
from splitcast.worker.history_file import HistoryFile, VerifiedFile, delete_other_files
from splitcast.worker.history_reader import (
    compare_chunks,
    find_window_times,
    get_loadable_end,
    list_chunk_indexes,
    read_settled_digests,
    read_spans,
)
from splitcast.worker.screening_file import ScreeningFile

MAX_RECENT_AGE_S = 900  # screening usually resumes from a checkpoint just before such a reading
# It resumes from the start of the day for a later one, which a post may need in a few blocks.
MAX_LATE_AGE_S, MAX_LATE_BLOCK_COUNT = 2 * HOUR_S, 4
MAX_RECENT_ROW_COUNT = 64
MIN_SCATTERED_BLOCK_COUNT = 5  # fewer are screened and forecast within a tenth of a second
# The engine ends a deferral before this time, unless it is idle or overloaded. Otherwise each pass
# of the maintenance screens a share of the blocks.
MAX_DEFERRAL_S, OVERDUE_BLOCK_SHARE = 65.0, 0.25
RECENT_TIMEOUT_S = 0.25  # for a block that is being copied or saved
QUEUE_TIMEOUT_S = 1.0  # for the thread that is adding earlier posts
MAX_PENDING_VALUE_COUNT = 32_000_000  # of old readings; the blocks with more are built again
MIN_PARALLEL_READING_COUNT = 20_000_000  # fewer take a few seconds in one process
MAX_STARTING_CHUNK_COUNT = 200  # that a large site compares with a block's file before it serves
LOADING_THREAD_COUNT = 4

_Verifications = dict[History, Future[VerifiedFile | None]]

logger = logging.getLogger(__name__)


@dataclass
class _Locks:
    """In the order in which they are taken. Loaders that share blocks share them too."""

    building: threading.RLock = field(default_factory=threading.RLock)
    screening: threading.RLock = field(default_factory=threading.RLock)  # of pending readings
    changes: threading.RLock = field(default_factory=threading.RLock)
    recent: threading.RLock = field(default_factory=threading.RLock)


@dataclass
class _Candidate:
    """The readings that are to replace those of a block. No other thread uses them."""

    block: History
    history: History
    digests: ChunkDigests
    is_saved: bool
    is_complete: bool = True  # false if the store may have older readings of a new detector
    version: int | None = None  # of the store, if its chunks have been compared since then


class HistoryLoader:
    """Owns a `SiteHistory`, its files, and the version of the store that it has. Thread-safe."""

    def __init__(
        self,
        store: ReadingStore,
        history: SiteHistory,
        previous: "HistoryLoader | None" = None,
        is_read_only: bool = False,
    ) -> None:
        """The blocks that `history` shares with that of `previous` keep their readings.

        With `is_read_only`, as for a command beside the site, no file is changed.
        """
        self._is_read_only = is_read_only
        self.history = history
        self.future_timestamp: int | None = None  # of the newest reading, if it is not loaded
        self._store, self._state_directory = store, store.environment.directory.parent
        self._screening_file = ScreeningFile(self._state_directory, store)
        self._locks: _Locks = previous._locks if previous else _Locks()
        self._states: dict[History, BlockState] = {}
        with self._locks.changes:
            # Every loaded block has all changes up to _loaded_version, and no reading that was
            # removed up to _rewrite_version. It has the chunks whose digests are still _digests.
            self._rewrite_version: int = store.get_rewrite_version()
            self._loaded_version: int = store.get_version()
            self._loaded_end: int = get_loadable_end()
            self._digests: ChunkDigests = read_settled_digests(store, self._find_times())
            if previous and not previous._states.keys().isdisjoint(history.blocks):
                self._rewrite_version, self._digests = previous._rewrite_version, previous._digests
                self._loaded_version = previous._loaded_version
                self._loaded_end = previous._loaded_end
            self._find_future_timestamp()
        self._recent_version = self._loaded_version  # load_recent_writes skips those up to it
        self._build_steps: Iterator[None] = iter(())  # what load_first_blocks has left
        self._first_verifications: _Verifications = {}
        self._applied_version = 0  # the last one that load_recent_writes has added completely
        for block in history.blocks:
            if not (state := previous and previous._states.get(block)):
                state = BlockState(HistoryFile(self._state_directory, block, is_read_only))
                block.is_loaded = False
            self._states[block], block.saving_method = state, WeakMethod(self._save_block)
        if previous is None:
            self._accept_restored_screening()

    def load_recent_writes(self) -> bool:
        """Add the recent readings that were posted to this process, unless that needs a wait.

        Return whether the history now has the last write of this process. A block is screened once
        for all waiting writes, so the cost per post falls when the posts queue.
        """
        if not self._locks.recent.acquire(timeout=QUEUE_TIMEOUT_S):
            return False
        is_locked = self._locks.changes.acquire(blocking=False)
        try:
            written_version = self._store.written_version
            parts: defaultdict[History, list[ReadingBlock]] = defaultdict(list)
            versions = []
            for version in range(self._recent_version + 1, written_version + 1):
                self._recent_version = version
                if (write := self._store.get_write(version)) and self._collect_recent(write, parts):
                    versions.append(version)
            # Otherwise an older value may still replace one of these, so a pass must repeat them.
            is_final = is_locked and not any(
                have_common_time(item, pending)
                for block, items in parts.items()
                for pending in [*self._states[block].pending]
                for item in items
            )
            is_scattered = len(parts) >= MIN_SCATTERED_BLOCK_COUNT
            with self.history.group_writes():
                added = [
                    block.try_add_readings(merge_blocks(items), RECENT_TIMEOUT_S, is_scattered)
                    for block, items in take_turns(parts.items())
                ]
            if all(added):
                for version in versions:
                    self._applied_version = version
                    if is_final and self._loaded_version == version - 1:
                        self._loaded_version = version
            return written_version == self._applied_version
        finally:
            if is_locked:
                self._locks.changes.release()
            self._locks.recent.release()

    def has_version(self, version: int) -> bool:
        """Return whether no write up to `version` still needs `load_changes`."""
        return self._loaded_version >= version

    def load_changes(self) -> None:
        """Merge new and corrected readings. A thread that screens old ones takes over others.

        Old ones wait until all blocks are loaded, since screening an import may take minutes.
        """
        self.read_new_versions()
        if all(block.is_loaded for block in self.history.blocks):
            self._screen_pending_readings(is_blocking=False)

    def read_new_versions(self) -> None:
        """Like `load_changes`, but leave the old readings pending."""
        with self._locks.changes:
            version, end = self._store.get_version(), get_loadable_end()
            if version == self._loaded_version and not self.future_timestamp:
                return
            with self._locks.recent:
                self.load_recent_writes()
                # An earlier write must not replace what this pass loads.
                self._recent_version = max(self._recent_version, version)
            blocks = [block for block in self.history.blocks if block.is_loaded]
            self._apply_changes(self._read_changes(blocks, self._loaded_version, version, end))
            self._loaded_version, self._loaded_end = version, end
            self._find_future_timestamp()

    def start_reading_files(self) -> None:
        """Verify a large site's files in the background, until `load_first_blocks` needs them."""
        if len(blocks := self._list_unloaded_blocks()) > LOADING_THREAD_COUNT:
            self._first_verifications = self._verify_files(blocks)

    def load_first_blocks(self, after_span: Callable[[], object] = lambda: None) -> None:
        """Load the blocks that need little time. `update_blocks` waits for the others."""
        with self._locks.building:
            blocks = self._list_unloaded_blocks()
            candidates = self._read_files(blocks)
            if is_large := self._is_large(blocks):
                self._adopt_without_screening(candidates, after_span)
            else:
                self._adopt_candidates(candidates, after_span)
            # `update_blocks` loads a valid file that needs much screening.
            valid = {x.block for x in candidates if not self._states[x.block].is_outdated}
            blocks = [x for x in self.history.blocks if not (x.is_loaded or x in valid)]
            if self._is_large(blocks):
                self._build_steps = self._build_in_processes(blocks)
                next(self._build_steps, None)
            elif not is_large:
                self._build_blocks(blocks, after_span)

    def load_new_blocks(self, previous: "HistoryLoader") -> None:
        """Load the blocks that `previous` lacks. At a large site, they take its blocks' readings.

        A block with a new detector then has only its recent readings until `update_blocks`.
        """
        old, new = previous.history, self.history
        states, blocks = previous._states, [x for x in new.blocks if not x.is_loaded]
        is_usable = all(x.is_loaded and not x.needs_reload for x in old.blocks)
        is_usable &= (old.parameters, old.annotations) == (new.parameters, new.annotations)
        is_renamed = any(old.has_detector(x) for x in {*new.detector_ids} - {*old.detector_ids})
        if is_usable and not is_renamed and self._is_large(old.blocks):
            digests, candidates = previous._digests, []
            for block in blocks:
                keys = [*block.detector_ids, *block.aliases]
                sources = list({old.get_block(key) for key in keys if old.has_detector(key)})
                is_complete = all(map(old.has_detector, keys))
                is_complete &= not any(states[source].is_outdated for source in sources)
                history = derive_block(self._store, new.detector_ids, block, sources)
                candidates.append(_Candidate(block, history, digests, False, is_complete))
            self._screen_in_processes(candidates, digests)
            self._adopt_candidates(candidates, lambda: None)
        if not all(block.is_loaded for block in blocks):
            self.update_blocks()

    def continue_from(self, previous: "HistoryLoader") -> None:
        """Bring the new blocks up to date. `previous` has done that for the shared ones meanwhile.

        Adding those posts to every block again would take the longer, the later the site is.
        """
        with self._locks.changes:  # without `recent`, since the changes may be an import
            self._recent_version = max(self._recent_version, previous._recent_version)
            version, end = self._store.get_version(), get_loadable_end()
            blocks = [x for x in self.history.blocks if x.is_loaded and x not in previous._states]
            self._apply_changes(self._read_changes(blocks, self._loaded_version, version, end))
            self._loaded_version = max(self._loaded_version, previous._loaded_version)

    def update_blocks(self) -> None:
        """Load the remaining blocks, and build those again that are outdated. Posts do not wait.

        A block is outdated if it holds readings that were removed or excluded, or lie ahead. Its
        profiles and screening then equal those of a site that has no history files.
        """
        with self._locks.building:
            deque(self._build_steps, maxlen=0)
            if blocks := self._list_unloaded_blocks():
                self._load_files(blocks, self.load_changes)
            rewrite_version = self._store.get_rewrite_version()
            if rewrite_version != self._rewrite_version:
                self._accept_restored_screening()
                self._find_removed_readings()
            blocks = self._list_unbuilt_blocks()
            if blocks:
                with self._locks.changes:  # the clock may have been set back
                    self._loaded_end = min(self._loaded_end, get_loadable_end())
                    self._find_future_timestamp()
            for block in blocks:
                self._states[block].is_outdated = True
            # Even one block needs a pass over the chunks of all.
            if blocks and self._is_large(self.history.blocks) and not self._is_read_only:
                deque(self._build_in_processes(blocks), maxlen=0)
                blocks = self._list_unbuilt_blocks()
            self._build_blocks(blocks, self.load_changes)
            self._rewrite_version = rewrite_version
        self._screen_pending_readings(is_blocking=False)

    def rebuild_history(self) -> None:
        """Build every block again, after the store and the screening file were replaced."""
        with self._locks.building:
            with self._locks.changes, self._locks.recent:
                self._recent_version = self._loaded_version = self._store.get_version()
                self._loaded_end = get_loadable_end()
                self._find_future_timestamp()
                for state in self._states.values():
                    state.is_outdated = True
            self.update_blocks()

    def screen_overdue_blocks(self) -> None:
        """Screen the readings that have been deferred for MAX_DEFERRAL_S. Call it regularly."""
        now = time.monotonic()
        blocks = [x for x, y in self._states.items() if y.observe_deferral(x, now) > MAX_DEFERRAL_S]
        for block in blocks[: math.ceil(OVERDUE_BLOCK_SHARE * len(self._states))]:
            block.screen_deferred_readings()

    def save_due_blocks(self) -> None:
        """Save each block once per SAVE_PERIOD_S, and not at the same time as the others."""
        if blocks := [
            block
            for block in self.history.blocks
            if self._states[block].is_save_due(block.latest_timestamp)
        ]:
            with self._locks.changes:
                digests = read_settled_digests(self._store, self._find_times())
                self.read_new_versions()
                is_outdated = any(x.is_outdated or x.pending for x in self._states.values())
                if not is_outdated and self._store.get_rewrite_version() == self._rewrite_version:
                    self._digests = digests
            for block in blocks:
                self._save_block(block)

    def delete_unused_files(self) -> None:
        with self._locks.building:
            delete_other_files(self._state_directory, [item.file for item in self._states.values()])

    def plan_retention(self, retention_days: int) -> Iterator[Operation]:
        """Age is relative to the newest reading too, so that a wrong clock deletes nothing."""
        newest = min(self.history.latest_timestamp or 0, int(time.time()))
        day_count = max(retention_days, self.history.parameters.history_days + 1)
        planner = ChangePlanner(self._store, len(self.history.detector_ids))
        before = max(newest - day_count * DAY_S, 0)
        return planner.plan_retention(before, newest, planner.measure_recent_gaps(newest))

    def _collect_recent(
        self, write: ReadingBlock, recent_parts: defaultdict[History, list[ReadingBlock]]
    ) -> bool:
        """Add the recent parts of `write` to `recent_parts`. Return whether it has no other."""
        timestamps = write.timestamps
        if timestamps.item(-1) >= get_loadable_end() or len(timestamps) > MAX_RECENT_ROW_COUNT:
            return False
        parts, is_complete = list(self.history.split_readings(write)), True
        max_age_s = MAX_RECENT_AGE_S if len(parts) > MAX_LATE_BLOCK_COUNT else MAX_LATE_AGE_S
        for block, part in parts:
            if not block.is_loaded:  # it will get the part from the store
                continue
            if timestamps.item(0) >= (block.latest_timestamp or 0) - max_age_s:
                recent_parts[block].append(part)
            else:
                is_complete = False
        return is_complete

    def _read_changes(
        self, blocks: Sequence[History], after_version: int, version: int, end: int
    ) -> Iterator[tuple[History, ReadingBlock]]:
        """Yield at least the readings of `blocks` that the versions after the first one wrote."""
        times = range(self._find_times(end).start, end)
        newest = self._store.get_latest_timestamp(end) or 0
        versions = range(after_version + 1, version + 1)
        writes = list(takewhile(bool, map(self._store.get_write, versions)))
        indexes: set[int] = set()
        if len(writes) == version - after_version:
            parts = defaultdict(list)
            for write in filter(None, writes):
                for block, part in self.history.split_readings(write):
                    parts[block].append(select_times(part, times.start, end))
            yield from ((block, merge_blocks(parts[block])) for block in blocks if block in parts)
        else:
            indexes.update(self._store.list_changed_indexes(after_version, times.start, end))
        if self.future_timestamp and newest >= self._loaded_end:  # the clock has caught up
            start = max(self._loaded_end, times.start)
            indexes.update(list_chunk_indexes(self._store, range(start, newest + 1)))
        for _, span_parts in read_spans(self._store, blocks, indexes, times) if indexes else ():
            yield from pause_between_items([*zip(blocks, span_parts, strict=True)])

    def _apply_changes(self, parts: Iterable[tuple[History, ReadingBlock]]) -> None:
        """Add the readings within a day of a block's newest one. The others become pending."""
        latest_timestamps: dict[History, int] = {}
        value_count = sum(count_values(x) for y in self._states.values() for x in [*y.pending])
        for block, part in parts:
            state = self._states[block]
            # A pending reading may replace one that equals this part's.
            deferred = part if any(have_common_time(part, x) for x in [*state.pending]) else None
            changes, _ = block.compare_readings(part)
            if len(changes.timestamps):
                latest = block.latest_timestamp or changes.timestamps.item(0)
                if is_near(changes, latest_timestamps.setdefault(block, latest)):
                    block.add_readings(changes)
                else:
                    deferred = deferred or changes
            if deferred and not state.is_outdated:
                value_count += count_values(deferred)
                state.is_outdated = value_count > MAX_PENDING_VALUE_COUNT
                values = {quantity: array.copy() for quantity, array in deferred.values.items()}
                state.pending.append(replace(deferred, values=values))  # not a view of all blocks

    def _screen_pending_readings(self, is_blocking: bool) -> None:
        """No lock that a new reading needs is held meanwhile."""
        while any(state.pending for state in self._states.values()):
            if not self._locks.screening.acquire(is_blocking):
                return
            try:
                for block, state in self._states.items():
                    if state.pending:
                        state.add_pending_readings(block)
            finally:
                self._locks.screening.release()

    def _find_removed_readings(self) -> None:
        def list_parts() -> Iterator[tuple[History, ReadingBlock]]:
            unbuilt = set(self._list_unbuilt_blocks())
            blocks = [block for block in self.history.blocks if block not in unbuilt]
            digests = dict.fromkeys(blocks, self._digests)
            for block, changes in compare_chunks(
                self._store, self.history.parameters.history_days, digests, lambda: None
            ):
                if changes is None:
                    self._states[block].is_outdated = True
                else:
                    yield block, changes

        self.read_new_versions()
        self._screen_pending_readings(is_blocking=True)  # which may have been removed since
        with self._locks.changes:
            with self._locks.recent:
                self._recent_version = max(self._recent_version, self._store.get_version())
            self._apply_changes(list_parts())
        self._screen_pending_readings(is_blocking=True)

    def _load_files(self, blocks: Sequence[History], after_span: Callable[[], object]) -> None:
        self._adopt_candidates(self._read_files(blocks), after_span)

    def _verify_files(self, blocks: Sequence[History]) -> _Verifications:
        """Start it on other threads, which would slow each other down if they also unpickled."""
        executor = ThreadPoolExecutor(LOADING_THREAD_COUNT, "history-file")
        futures = {x: executor.submit(self._states[x].file.verify_files, x) for x in blocks}
        executor.shutdown(wait=False)
        return futures

    def _read_files(self, blocks: Sequence[History]) -> list[_Candidate]:
        futures, self._first_verifications = self._first_verifications, {}
        futures |= self._verify_files([block for block in blocks if block not in futures])
        candidates = []
        for block in blocks:
            if verified := futures.pop(block).result():
                history, file = block.create_empty_copy(), self._states[block].file
                if (digests := file.load_readings(history, verified)) is not None:
                    candidates.append(_Candidate(block, history, digests, True))
        return candidates

    def _adopt_without_screening(
        self, candidates: list[_Candidate], after_span: Callable[[], object]
    ) -> None:
        """Adopt the candidates that need little time. Their old changes become pending."""
        current, span_s = self._digests.items(), self._store.chunk_span_s
        candidates = [
            item
            for item in candidates
            if len(current - item.digests.items()) <= MAX_STARTING_CHUNK_COUNT
            and self._states[item.block].file.has_current_context
        ]
        deferred: list[tuple[History, ReadingBlock]] = []
        self._adopt_candidates(candidates, after_span, deferred)
        indexes = {x for _, item in deferred for x in (item.timestamps // span_s).tolist()}
        self._digests = {index: digest for index, digest in current if index not in indexes}
        with self._locks.changes:
            self._apply_changes(item for item in deferred if item[0].is_loaded)

    def _build_blocks(self, blocks: Sequence[History], after_span: Callable[[], object]) -> None:
        for block in blocks:
            self._states[block].file.delete_files()
        built = build_blocks(self._store, self.history.detector_ids, blocks, after_span)
        for block, (history, digests) in zip(blocks, built, strict=True):
            self._adopt_candidates([_Candidate(block, history, digests, False)], after_span)

    def _build_in_processes(self, blocks: list[History]) -> Iterator[None]:
        """Load each block when its file appears. Yield a few times a second."""
        for block in (waiting := set(blocks)):
            self._states[block].file.delete_files()
        version, had_future = self._store.get_version(), self.future_timestamp is not None
        polls = run_builder_processes(self._state_directory, self.history.detector_ids, blocks)
        with closing(polls):
            for _ in polls:
                self.load_changes()
                ready = [block for block in waiting if self._states[block].file.index_path.exists()]
                waiting.difference_update(ready)
                candidates = self._read_files(ready)
                for candidate in candidates:
                    candidate.version = None if had_future else version
                self._adopt_candidates(candidates, self.load_changes)
                yield

    def _screen_in_processes(self, candidates: list[_Candidate], digests: ChunkDigests) -> None:
        """Replace each history by its completed and screened file. `digests` are those of all.

        In the worker, the merge of a live feed's chunks alone would hold the GIL for seconds.
        """
        if not candidates or self._is_read_only:
            return
        version = self._store.get_version()
        current, is_saved = read_settled_digests(self._store, self._find_times()), True
        for item in candidates:
            try:
                self._states[item.block].file.save_readings(item.history, {})
            except OSError:
                is_saved = False
        by_block, site_ids = {x.block: x for x in candidates}, self.history.detector_ids
        *_, has_succeeded = run_builder_processes(
            self._state_directory, site_ids, [*by_block], "screen", digests
        )
        for loaded in self._read_files([*by_block]):
            (item := by_block[loaded.block]).history = loaded.history
            if has_succeeded and is_saved:
                item.digests, item.version = current, version

    def _adopt_candidates(
        self,
        candidates: list[_Candidate],
        after_span: Callable[[], object],
        deferred: list[tuple[History, ReadingBlock]] | None = None,
    ) -> None:
        """Bring each candidate up to date, and give its readings to its block.

        `deferred`, if given, gets the changes that are over a day from its newest reading instead.
        """
        if not candidates:
            return
        latest_timestamps = {item.history: item.history.latest_timestamp for item in candidates}
        valid = {item.history: item for item in candidates}
        version = newest_version = self._store.get_version()
        digests = {}
        for item in candidates:
            # Adding posts costs less than a comparison. Other writes would hold the locks too long.
            if item.version is not None and all(
                map(self._store.get_write, range(item.version + 1, newest_version + 1))
            ):
                version = min(version, item.version)
            else:
                digests[item.history] = item.digests
        day_count = self.history.parameters.history_days
        for history, changes in compare_chunks(self._store, day_count, digests, after_span):
            if changes is None:
                self._states[valid.pop(history).block].is_outdated = True
            elif deferred is None or is_near(changes, latest_timestamps[history] or 0):
                history.add_unscreened_readings(changes)
            else:
                deferred.append((valid[history].block, changes))
        for history, candidate in valid.items():
            history.screen_readings()
            history.set_nearby(candidate.block.nearby)
            history.set_annotations(candidate.block.annotations)
            after_span()
        with self._locks.changes, self._locks.recent:
            by_block = {item.block: item for item in valid.values()}
            for block, part in self._read_changes(
                list(by_block), version, self._store.get_version(), get_loadable_end()
            ):
                history = by_block[block].history
                history.add_readings(history.compare_readings(part)[0])
            for block, candidate in by_block.items():
                self._states[block].pending = []
                block.replace_state(candidate.history)
                self._states[block].is_outdated = not candidate.is_complete
                self._states[block].saved_timestamp = block.latest_timestamp
        for block, candidate in by_block.items():
            if not candidate.is_saved:
                self._save_block(block, candidate.digests)

    def _save_block(self, block: History, digests: ChunkDigests | None = None) -> None:
        """A block that cannot be saved stays in memory, and is built again at the next start."""
        state = self._states[block]
        if block.latest_timestamp is None or state.is_outdated:
            return
        state.saved_timestamp, state.save_time = block.latest_timestamp, time.monotonic()
        try:
            current = read_settled_digests(self._store, self._find_times())
            state.file.save_readings(
                block, dict(current.items() & (digests or self._digests).items())
            )
        except (OSError, StorageError) as error:
            if not any(item.has_failed_save for item in self._states.values()):
                logger.warning("history file not saved", extra={"cause": str(error)})
            state.has_failed_save = True
        else:
            state.has_failed_save = False
            if len(self.history.blocks) > 1 and not self._is_read_only:  # one is quickly built
                state.file.sync_files()

    def _accept_restored_screening(self) -> None:
        """What a restored screening file has learned replaces what the blocks have."""
        if self._screening_file.has_restored_file():
            for state in self._states.values():
                state.is_outdated = True
                state.file.delete_files()
            if not self._is_read_only:
                self._screening_file.accept_restored_file()

    def _list_unbuilt_blocks(self) -> list[History]:
        """Return the blocks that must be built from the store."""
        # The readings of a block that has been silent for a whole window have expired. One that
        # awaits a post or its pending readings may only look silent.
        start, end = self._find_times().start - DAY_S, get_loadable_end()
        is_current = self._store.get_version() == self._loaded_version
        return [
            block
            for block, state in self._states.items()
            if not block.is_loaded
            or block.needs_reload
            or state.is_outdated
            or (block.latest_timestamp or start) >= end
            or (is_current and not state.pending and (block.latest_timestamp or start) < start)
        ]

    def _list_unloaded_blocks(self) -> list[History]:
        return [x for x, state in self._states.items() if not (x.is_loaded or state.is_outdated)]

    def _is_large(self, blocks: Sequence[History]) -> bool:
        if len(blocks) < 2:
            return False
        row_count = CHUNK_INTERVALS * len(read_settled_digests(self._store, self._find_times()))
        return row_count * sum(len(x.detector_ids) for x in blocks) >= MIN_PARALLEL_READING_COUNT

    def _find_times(self, end: int | None = None) -> range:
        day_count = self.history.parameters.history_days
        return find_window_times(self._store, day_count, end or get_loadable_end())

    def _find_future_timestamp(self) -> None:
        newest = self._store.get_latest_timestamp() or 0
        self.future_timestamp = newest if newest >= self._loaded_end else None


def create_history_loader(
    configuration: SiteConfiguration,
    store: ReadingStore,
    previous: HistoryLoader | None = None,
    is_read_only: bool = False,
) -> HistoryLoader:
    """Return a loader whose new blocks are not loaded yet, or `previous` if it has none."""
    manifest = configuration.manifest
    detector_ids = manifest.sites[configuration.site_id].detectors
    with take_turn():  # not the loader, which waits for a lock: a turn delays new forecasts
        history = SiteHistory(
            manifest.parameters,
            detector_ids,
            manifest.links,
            configuration.history_aliases,
            partition_blocks(detector_ids, manifest.links),
            previous.history.blocks if previous else (),
        )
    if previous:
        old = previous.history
        if (history.blocks, history.detector_ids) == (old.blocks, old.detector_ids):
            return previous
        history.set_annotations(old.annotations)
    else:
        ScreeningFile(configuration.state_directory, store).restore_annotations(history)
    load_annotations(history, configuration)
    return HistoryLoader(store, history, previous, is_read_only)


def load_annotations(history: SiteHistory, configuration: SiteConfiguration) -> None:
    with suppress(InputError):  # ScreeningMonitor reports it
        annotations = read_annotations(configuration.directory)
        if annotations != history.annotations:  # setting them may wait for a block's screening
            history.set_annotations(annotations)
