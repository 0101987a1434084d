"""The bulk work on the history, in pieces of one block or one span of chunks, on one thread.

Each kind of work has a lane, and the lanes take turns. So an endless backfill delays a deletion by
one piece, and a correction of today does not wait for the screening of an imported month.

- Changed chunks are compared with their blocks. The differing rows become pending.
- Pending rows within a day of a block's newest reading are screened in place, and others in a copy.
- A block that has lost a reading, has no valid file or gets very many readings is built again.
- A block is saved when it is due, and the mapped files are verified in turn.
"""

import logging
import math
import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

import numpy as np

from splitcast.errors import StorageError
from splitcast.history.history import History
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.storage.readings.chunks import CHUNK_INTERVALS
from splitcast.system.foreground import (
    MIN_TURN_COUNT,
    pause_between_items,
    take_turn,
    yield_to_foreground,
)
from splitcast.system.threads import pause_thread
from splitcast.worker.history_builder import (
    BATCH_BLOCK_COUNT,
    MAX_PROCESS_COUNT,
    POLL_PERIOD_S,
    BuilderProcesses,
    build_blocks,
)
from splitcast.worker.history_file import VerifiedFile
from splitcast.worker.history_follower import Candidate, StoreFollower
from splitcast.worker.history_reader import (
    SpanReader,
    compare_span,
    concatenate_rows,
    extend_times,
    read_settled_digests,
)
from splitcast.worker.screening_file import ScreeningFile

LANE_TURN_S = 0.5  # after which a lane starts no further piece until the others have had theirs
# Of a piece's duration. Its block needs a new forecast, and the main thread its usual share of GIL.
PAUSE_FACTOR, MAX_PAUSE_S = 1.0, 0.25
MAX_LATE_AGE_S = 2 * HOUR_S  # of the readings that interrupt a backfill
MAX_PENDING_VALUE_COUNT = 32_000_000  # the blocks with more are built again
MIN_PARALLEL_READING_COUNT = 20_000_000  # fewer take a few seconds in one process
LOADING_THREAD_COUNT = 4
READ_BUFFER_SIZE = 14 << 20  # of such a thread; it holds a ring
# Any process may read a damaged page from the disk, so verifying files always takes 1% of the time.
MIN_VERIFICATION_PAUSE_S, VERIFICATION_PAUSE_FACTOR, VERIFICATION_TURN_S = 5.0, 100, 0.05

Verifications = dict[History, Future[VerifiedFile | None]]

logger = logging.getLogger(__name__)


class HistoryQueue:
    """Works on the blocks of the follower's `history`. One thread at a time may run it."""

    def __init__(self, follower: StoreFollower) -> None:
        self._follower, self._store, self._states = follower, follower.store, follower.states
        self._screening_file = ScreeningFile(follower.state_directory, follower.store)
        self._builders: dict[BuilderProcesses, list[History]] = {}  # with their unadopted blocks
        # By whether the rows are near: the blocks that have had a whole pass of the comparison.
        self._ready_blocks: dict[bool, dict[History, None]] = {True: {}, False: {}}
        self._leaves_pauses = False
        self._after_piece: Callable[[], object] = lambda: None  # of the current `run_pieces`
        self._late_chunk_time = 0.0  # monotonic; from which `_screen_late_chunk` acts again
        self._verification_time = time.monotonic() + MIN_VERIFICATION_PAUSE_S
        self._rotation_time = 0.0  # from which unmodified files are verified again
        self._verified_index = 0  # of the last of those

    def run_pieces(
        self,
        after_piece: Callable[[], object] = lambda: None,
        deadline: float = math.inf,
        includes_past: bool = True,
    ) -> None:
        """Return when nothing is left. With a monotonic `deadline`, wait for no child process.

        Without `includes_past`, no piece screens more than a day.
        """
        self._leaves_pauses = deadline == math.inf and not self._follower.is_read_only
        self._after_piece = after_piece
        lanes: list[Callable[[], Iterator[None]]] = [
            partial(self._build_outdated_blocks, after_piece),
            partial(self._compare_chunks, True),
            partial(self._screen_ready_blocks, True),
            partial(self._compare_chunks, False),
            partial(self._screen_ready_blocks, False),
            self._save_due_blocks,
            self._verify_mapped_files,
        ]
        lanes = lanes if includes_past else lanes[:3]
        passes: dict[int, Iterator[None]] = {}  # by the index of the lane
        while True:
            self._follower.queue_event.clear()
            is_idle = not passes
            for index, start_pass in enumerate(lanes):
                if time.monotonic() >= deadline:
                    return
                end_time = min(time.monotonic() + LANE_TURN_S, deadline)
                for _ in passes.setdefault(index, start_pass()):
                    is_idle = False
                    self._screen_late_chunk()
                    self._follower.update_timestamp_limit()
                    after_piece()
                    if time.monotonic() >= end_time:
                        break
                else:
                    del passes[index]
            if is_idle and not self._follower.queue_event.is_set():
                if not self._builders or deadline < math.inf:
                    return
                self._follower.queue_event.wait(POLL_PERIOD_S)

    def is_large(self, blocks: Sequence[History]) -> bool:
        """Return whether child processes should build `blocks`."""
        if len(blocks) < 2 or self._follower.is_read_only:
            return False
        return self.count_readings(blocks) >= MIN_PARALLEL_READING_COUNT

    def count_readings(self, blocks: Sequence[History]) -> int:
        """Estimate the readings of one quantity that a build of `blocks` screens."""
        digests = read_settled_digests(self._store, self._follower.find_times())
        row_count = CHUNK_INTERVALS * sum(map(bool, digests.values()))
        return row_count * sum(len(x.detector_ids) for x in blocks)

    def verify_files(self, blocks: Sequence[History]) -> Verifications:
        """Start it on other threads, which would slow each other down if they also unpickled."""
        cpu_count = min(len(os.sched_getaffinity(0)), MAX_PROCESS_COUNT)
        thread_count = max(cpu_count - 1, LOADING_THREAD_COUNT)
        executor = ThreadPoolExecutor(thread_count, "history-file")
        buffers = defaultdict[int, memoryview](lambda: np.empty(READ_BUFFER_SIZE, np.uint8).data)

        def verify_block(block: History) -> VerifiedFile | None:
            buffer = buffers[threading.get_ident()] if len(blocks) > thread_count else None
            return self._states[block].file.verify_files(block, buffer)

        futures = {x: executor.submit(verify_block, x) for x in blocks}
        executor.shutdown(wait=False)
        return futures

    def read_files(self, verifications: Verifications) -> list[Candidate]:
        candidates = []
        for block, future in verifications.items():
            if verified := future.result():
                history, file = block.create_empty_copy(), self._states[block].file
                if (digests := file.load_readings(history, verified)) is not None:
                    candidates.append(Candidate(block, history, digests, True))
        return candidates

    def accept_restored_screening(self) -> None:
        """What a restored screening file has learned replaces what the blocks have."""
        follower = self._follower
        has_rewrite, follower.has_rewrite = follower.has_rewrite, False
        if has_rewrite and self._screening_file.has_restored_file():
            for block in follower.list_blocks():
                self._states[block].needs_build = True
                self._states[block].file.delete_files()
            if not follower.is_read_only:
                self._screening_file.accept_restored_file()

    def _build_outdated_blocks(self, after_span: Callable[[], object]) -> Iterator[None]:
        """A block's profiles and screening then equal those of a site without history files."""
        for builders in [*self._builders]:
            yield from self._adopt_built_files(builders)
        self.accept_restored_screening()
        history = self._follower.history
        if not (blocks := self._list_outdated_blocks()):
            return
        if self.is_large(history.blocks):  # even one block needs a pass over the chunks of all
            new_blocks = [x for x in blocks if not self._states[x].has_failed_builder]
            # A few blocks, as of a deletion, need not wait for the builders of a whole site.
            max_count = 2 if len(new_blocks) <= MAX_PROCESS_COUNT else 1
            if new_blocks and len(self._builders) < max_count:
                self._start_builds(new_blocks)
                directory, site_ids = self._follower.state_directory, history.detector_ids
                self._builders[BuilderProcesses(directory, site_ids, new_blocks)] = new_blocks
            blocks = [x for x in blocks if self._states[x].has_failed_builder]
        self._start_builds(blocks := blocks[:BATCH_BLOCK_COUNT])
        try:
            built = build_blocks(self._store, history.detector_ids, blocks, after_span)
            for block, (readings, digests) in zip(blocks, built, strict=True):
                candidate = Candidate(block, readings, digests, False)
                self._follower.adopt_candidates([candidate], after_span)
                if block.latest_timestamp is None:  # no save will replace its previous file
                    self._states[block].file.delete_files()
                yield
        finally:
            self._end_builds(blocks)

    def _adopt_built_files(self, builders: BuilderProcesses) -> Iterator[None]:
        is_running, waiting = builders.poll_processes(), self._builders[builders]
        while ready := [x for x in waiting if self._states[x].file.is_replaced()]:
            # An adoption reads the newest chunks, whose appendices take up to 0.5 s to merge.
            if len(ready) < min(len(waiting), builders.count_processes()):
                break
            ready = ready[:MAX_PROCESS_COUNT]
            waiting[:] = [block for block in waiting if block not in ready]
            try:
                candidates = self.read_files(self.verify_files(ready))
                self._follower.adopt_candidates(candidates, yield_to_foreground)
            finally:
                self._end_builds(ready)
            yield
        if not is_running:
            self._end_builds(self._builders.pop(builders))

    def _start_builds(self, blocks: list[History]) -> None:
        for state in map(self._states.__getitem__, blocks):
            state.is_building, state.needs_build = True, False
            state.file.expect_replacement()

    def _end_builds(self, blocks: list[History]) -> None:
        """Queue those again that have adopted nothing."""
        for state in map(self._states.__getitem__, blocks):
            if state.is_building:
                state.needs_build = state.has_failed_builder = True
                state.is_building = False

    def _list_outdated_blocks(self) -> list[History]:
        follower = self._follower
        timestamps = {block: block.latest_timestamp for block in follower.history.blocks}
        times = follower.find_times()  # which has every reading that a block had before
        is_current = follower.has_version(self._store.get_version())
        blocks = []
        for block, latest in timestamps.items():
            if (state := self._states[block]).is_building:
                continue
            state.observe_refill(latest)
            # The readings of a block that has been silent for a whole window have expired. One
            # that awaits a post or its pending readings may only look silent.
            is_silent = latest is not None and latest < times.start - DAY_S
            is_silent &= is_current and not state.has_backlog and latest == block.latest_timestamp
            is_ahead = (latest or 0) >= times.stop  # after a deletion, or a change of the clock
            if is_silent or is_ahead or block.needs_reload or not block.is_loaded:
                state.needs_build = True
            if state.needs_build:
                blocks.append(block)
        return blocks

    def _compare_chunks(self, is_near: bool) -> Iterator[None]:
        """Pass once over the changed chunks that are near their block's newest reading, or not."""
        follower, blocks, indexes = self._follower, [], set[int]()
        for block in follower.history.blocks:
            state = self._states[block]
            if state.has_backlog and not state.is_outdated:
                with follower.lock:
                    changed = state.changed_indexes | state.compared_indexes
                near = self._find_near_indexes(block)
                if changed := {index for index in changed if (index in near) == is_near}:
                    blocks.append(block)
                    indexes |= changed
        if blocks:
            reader = SpanReader(self._store, blocks)
            for run in reader.list_runs(indexes):
                start_time = time.monotonic()
                for _ in self._compare_run(reader, blocks, run):
                    self._screen_late_chunk(run)
                self._pause_after_piece(start_time, len(blocks))
                yield
        for block in follower.history.blocks:
            if self._list_pending_indexes(block, is_near):
                self._ready_blocks[is_near][block] = None

    def _screen_late_chunk(self, compared_run: range = range(0)) -> None:
        """Compare and screen a change of a few blocks just before their newest reading, at once.

        It interrupts other work for at most half of the time. It omits the chunks `compared_run`,
        whose earlier values that work has read and may still write.
        """
        follower, span_s, start_time = self._follower, self._store.chunk_span_s, time.monotonic()
        if start_time < self._late_chunk_time:
            return
        blocks_by_index = defaultdict[int, list[History]](list)
        for block in follower.history.blocks:
            if (state := self._states[block]).changed_indexes and not state.is_outdated:
                latest = block.latest_timestamp or 0
                for index in range((latest - MAX_LATE_AGE_S) // span_s, latest // span_s + 1):
                    if index in state.changed_indexes and index not in compared_run:
                        blocks_by_index[index].append(block)
        if indexes := [x for x, y in blocks_by_index.items() if len(y) < MIN_TURN_COUNT]:
            blocks = blocks_by_index[index := max(indexes)]
            self._after_piece()  # which lets a new interval go first
            with take_turn():
                reader = SpanReader(self._store, blocks)
                for block in self._compare_run(reader, blocks, range(index, index + 1)):
                    if index in (state := self._states[block]).pending and not state.is_outdated:
                        self._screen_pending_rows(block, [index], is_near=True)
        self._late_chunk_time = 2 * time.monotonic() - start_time

    def _compare_run(
        self, reader: SpanReader, blocks: list[History], run: range
    ) -> Iterator[History]:
        """Yield each block once it has been compared."""
        stops = {}
        with self._follower.lock:  # before the read, so that a later change is queued again
            for block in blocks:
                state = self._states[block]
                state.compared_indexes |= state.changed_indexes.intersection(run)
                state.changed_indexes.difference_update(run)
                if not state.compared_indexes.isdisjoint(run):
                    stops[block] = state.live_start
        if not stops:
            return
        span, parts = reader.read_run(run, extend_times(self._follower.find_times(), stops))
        value_count = sum(
            self._states[x].pending_value_count for x in self._follower.history.blocks
        )
        for block, part in pause_between_items([*zip(blocks, parts, strict=True)]):
            state = self._states[block]
            if block in stops and not state.is_outdated:
                own_span = range(span.start, min(span.stop, stops[block]))
                changes, has_extra = compare_span(block, part, own_span, True)
                value_count -= state.pending_value_count
                state.replace_pending(run, changes, self._store.chunk_span_s)
                is_full = value_count + state.pending_value_count > MAX_PENDING_VALUE_COUNT
                if has_extra or (is_full and len(changes.timestamps)):
                    state.needs_build = True
                    state.remove_pending([*state.pending])
                value_count += state.pending_value_count
            with self._follower.lock:
                state.compared_indexes.difference_update(run)
            yield block

    def _screen_ready_blocks(self, is_near: bool) -> Iterator[None]:
        """Every second piece takes the newest pending reading, which a backfill must not delay."""
        ready_blocks, prefers_newest = self._ready_blocks[is_near], False

        def get_priority(block: History) -> tuple[bool, int]:
            state, timestamp = self._states[block], 0
            if prefers_newest and state.pending:
                timestamp = state.pending[max(state.pending)].timestamps.item(-1)
            return state.is_requested, timestamp

        while ready_blocks:
            block_count, prefers_newest = len(ready_blocks), is_near and not prefers_newest
            block = max(ready_blocks, key=get_priority)  # the first of equal ones
            del ready_blocks[block]
            self._states[block].is_requested = False
            if block_count >= MIN_TURN_COUNT:
                yield_to_foreground()
            if not (indexes := self._list_pending_indexes(block, is_near)):
                continue
            state, start_time = self._states[block], time.monotonic()
            indexes = indexes if is_near else sorted(state.pending)
            self._screen_pending_rows(block, indexes, is_near)
            self._pause_after_piece(start_time, block_count)
            yield

    def _screen_pending_rows(self, block: History, indexes: list[int], is_near: bool) -> None:
        state = self._states[block]
        readings = concatenate_rows([state.pending[x] for x in indexes], block.detector_ids)
        if readings.timestamps.item(-1) > (block.latest_timestamp or 0):
            state.observe_queued_rows()
        if is_near:
            block.add_readings(readings)
        else:
            block.add_old_blocks([readings])
        state.remove_pending(indexes)

    def _list_pending_indexes(self, block: History, is_near: bool) -> list[int]:
        if not (state := self._states[block]).pending or state.is_outdated:
            return []
        near = self._find_near_indexes(block)
        return sorted(index for index in state.pending if (index in near) == is_near)

    def _find_near_indexes(self, block: History) -> range:
        if (latest := block.latest_timestamp) is None:
            return range(0)
        span_s = self._store.chunk_span_s
        return range((latest - DAY_S) // span_s, (latest + DAY_S) // span_s + 1)

    def _pause_after_piece(self, start_time: float, block_count: int) -> None:
        if block_count >= MIN_TURN_COUNT and self._leaves_pauses:
            pause_thread(min(PAUSE_FACTOR * (time.monotonic() - start_time), MAX_PAUSE_S))

    def _save_due_blocks(self) -> Iterator[None]:
        """Save each block once per SAVE_PERIOD_S, and not at the same time as the others."""
        for block in self._follower.history.blocks:
            if self._states[block].is_save_due(block.latest_timestamp):
                self._save_block(block)
                yield

    def _verify_mapped_files(self) -> Iterator[None]:
        """Verify the modified files, and the next few others if those are due."""
        if (start_time := time.monotonic()) < self._verification_time:
            return
        all_blocks, first_index = self._follower.history.blocks, self._verified_index + 1
        states = {
            x: self._states[x] for x in (*all_blocks[first_index:], *all_blocks[:first_index])
        }
        states = {x: y for x, y in states.items() if y.file.is_mapped and not y.is_outdated}
        if start_time >= self._rotation_time:
            for block in states:
                self._verify_mapping(block)
                self._verified_index = all_blocks.index(block)
                if time.monotonic() - start_time > VERIFICATION_TURN_S:
                    break
            duration_s = time.monotonic() - start_time
            self._rotation_time = start_time + VERIFICATION_PAUSE_FACTOR * duration_s
        for block, state in states.items():
            if state.file.is_modified():
                self._verify_mapping(block)
                yield
        self._verification_time = time.monotonic() + MIN_VERIFICATION_PAUSE_S

    def _save_block(self, block: History) -> None:
        """A block that cannot be saved stays in memory, and is built again at the next start."""
        state, blocks = self._states[block], self._follower.history.blocks
        state.saved_timestamp, state.save_time = block.latest_timestamp, time.monotonic()
        state.needs_save = False
        if not self._verify_mapping(block):
            return
        try:
            digests = self._follower.read_loaded_digests([block])
            if not state.needs_build:
                state.file.save_readings(block, digests)
        except (OSError, StorageError) as error:
            if not any(self._states[item].has_failed_save for item in blocks):
                logger.warning("history file not saved", extra={"cause": str(error)})
            state.has_failed_save = True
        else:
            state.has_failed_save = False
            if len(blocks) > 1 and not self._follower.is_read_only:  # one is quickly built
                state.file.sync_files()

    def _verify_mapping(self, block: History) -> bool:
        """Return whether the block's file is intact. Otherwise the block is built again."""
        if not (is_intact := (state := self._states[block]).file.is_mapping_intact()):
            logger.warning("history file damaged", extra={"path": str(state.file.index_path)})
            state.needs_build = True
            block.mark_damaged()
            self._follower.queue_event.set()
        return is_intact
