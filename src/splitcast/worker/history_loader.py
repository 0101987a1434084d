"""Keeps each block of the history equal to the reading store, whichever process wrote to it.

`StoreFollower` adds live readings and annotations at once, and `HistoryQueue` does the bulk work.
This module loads the first history, and prepares that of a changed configuration.
"""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from typing import NamedTuple

from splitcast.errors import InputError
from splitcast.history.history import History
from splitcast.history.screening.closures import find_nearby_detectors, select_block_links
from splitcast.history.site_history import SiteHistory
from splitcast.region.blocks import partition_blocks
from splitcast.schema.arrays import Integers
from splitcast.schema.time_grid import DAY_S
from splitcast.settings.annotations import read_annotations
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.changes import ChangePlanner
from splitcast.storage.readings.operations import Operation
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.foreground import take_turn, yield_to_foreground
from splitcast.system.threads import pause_thread
from splitcast.worker.history_builder import (
    POLL_PERIOD_S,
    BuilderProcesses,
    Task,
    build_blocks,
    derive_block,
)
from splitcast.worker.history_file import HistoryFile, delete_other_files, read_other_scopes
from splitcast.worker.history_follower import Candidate, StoreFollower
from splitcast.worker.history_queue import LOADING_THREAD_COUNT, HistoryQueue, Verifications
from splitcast.worker.history_reader import get_loadable_end, list_chunk_indexes
from splitcast.worker.screening_file import ScreeningFile

# The engine ends a deferral before this time, unless it is idle or overloaded. Otherwise each pass
# of the maintenance screens a share of the blocks.
MAX_DEFERRAL_S, OVERDUE_BLOCK_SHARE = 65.0, 0.25
# For the changes that the files lack. A start leaves the rest of them to the queue's thread.
SMALL_START_TIMEOUT_S, LARGE_START_TIMEOUT_S = 10.0, 0.5
MAX_SOURCE_COUNT = 40  # summed over the derived blocks; beyond it, the store is quicker to read
# Screening them delays the whole site's start, by 2.5 s for a full block of 28 days of minutes.
MAX_FIRST_DERIVED_BLOCK_COUNT, MAX_FIRST_DERIVED_READING_COUNT = 6, 6_750_000
MIN_HUB_READING_COUNT = 400_000_000  # each build reads all, so such a site derives twice as many
BACKLOG_POLL_PERIOD_S = 0.005
REBUILD_TIMEOUT_S = 600.0  # the queue may be failing


class PreparedHistory(NamedTuple):
    history: SiteHistory
    nearby: list[Integers]  # by block, for the links of its configuration


class HistoryLoader(StoreFollower):
    """Owns a site's history and its files, from the start of a worker to its end."""

    def __init__(
        self, store: ReadingStore, history: SiteHistory, is_read_only: bool = False
    ) -> None:
        """With `is_read_only`, as for a command beside the site, no file is changed."""
        super().__init__(store, history, is_read_only)
        self.queue = HistoryQueue(self)
        self.queue.accept_restored_screening()
        self._verifications: Verifications | None = None  # of the first files, once it has begun
        self._has_unused_files = True

    def start_reading_files(self) -> None:
        """Verify a large site's files in the background, until `load_first_blocks` needs them.

        If the first one is invalid, the others probably are too, and the builders start at once.
        """
        if len(self.history.blocks) > LOADING_THREAD_COUNT:
            first = next(iter(self._verify_first_files().values()), None)
            if not (first and first.result()) and self.queue.is_large(self.history.blocks):
                self.load_first_blocks()

    def load_first_blocks(self, after_span: Callable[[], object] = lambda: None) -> None:
        """Load every valid file, however outdated. A small site also builds its other blocks."""
        candidates = self.queue.read_files(self._verify_first_files())
        self._verifications = {}
        self.adopt_candidates(candidates, after_span, is_urgent=True)
        if is_large := self.queue.is_large(self.history.blocks):
            self._derive_first_blocks(after_span)
        self.delete_unused_files()
        timeout_s = LARGE_START_TIMEOUT_S if is_large else SMALL_START_TIMEOUT_S
        self.queue.run_pieces(after_span, time.monotonic() + timeout_s, not is_large)
        if not is_large:
            self.screen_pending_contexts()

    def update_blocks(self) -> None:
        """Do all work now, in a process that has no threads for it."""
        if self._verifications != {}:
            self.load_first_blocks()
        self.load_changes()
        self.queue.run_pieces()
        self.screen_pending_contexts()

    def screen_pending_contexts(self) -> None:
        """Screen the blocks with changed links or old annotations, the shortest first.

        It runs beside the queue, so that it waits only for a piece of the same block.
        """
        while True:
            self.context_event.clear()
            rows = {x: x.find_pending_row() for x in self.list_blocks() if x.is_loaded}
            if not (pending := {x: row for x, row in rows.items() if row is not None}):
                return
            max(pending, key=pending.__getitem__).screen_pending_context()

    def count_waiting_detectors(self) -> int:
        """Count those of the loaded blocks whose screening lacks a confirmed change."""
        return sum(
            len(block.detector_ids)
            for block in self.history.blocks
            if block.is_loaded
            and (self.states[block].has_backlog or block.find_pending_row() is not None)
        )

    def has_lasting_screening(self) -> bool:
        """Return False while a block needs the screening file as it is, for its next build."""
        states = map(self.states.__getitem__, self.history.blocks)
        return not any(state.is_refilling or state.is_outdated for state in states)

    def wait_for_screening(self, timeout_s: float) -> None:
        """At a site with few blocks, let a request see the effect of a change that was queued."""
        deadline = time.monotonic() + timeout_s
        while self.has_few_blocks and self.count_waiting_detectors():
            if time.monotonic() >= deadline:
                return
            pause_thread(BACKLOG_POLL_PERIOD_S)

    def wait_for_block(self, block: History, times: range, timeout_s: float) -> bool:
        """Return whether `block` has every confirmed change of the readings at `times`."""
        self.load_changes()
        state, deadline = self.states[block], time.monotonic() + timeout_s
        indexes = list_chunk_indexes(self.store, times)
        while not block.is_loaded or state.find_lacking_index(indexes) is not None:
            if time.monotonic() >= deadline or not block.is_loaded:
                return False
            state.is_requested = True
            pause_thread(BACKLOG_POLL_PERIOD_S)

        def end_deferral() -> bool:
            block.screen_deferred_readings()
            return True

        return not block.deferred or bool(block.read_one_version(end_deferral, timeout_s))

    def prepare_history(
        self, configuration: SiteConfiguration, is_obsolete: Callable[[], bool]
    ) -> PreparedHistory:
        """Load the blocks that `configuration` adds. It changes no block or file that is in use.

        Only one thread may call it and `discard_prepared_history`. The result is incomplete
        if `is_obsolete` has returned True.
        """
        current = self.history
        with take_turn():
            history = _create_history(configuration, *self.prepared_history.blocks, *current.blocks)
            partition = [block.detector_ids for block in history.blocks]
            block_links = select_block_links(partition, configuration.manifest.links)
            nearby = list(map(find_nearby_detectors, partition, block_links))
        if (history.blocks, history.detector_ids) == (current.blocks, current.detector_ids):
            history = current
        self.load_new_blocks(history, is_obsolete)
        return PreparedHistory(history, nearby)

    def load_new_blocks(
        self, history: SiteHistory, is_obsolete: Callable[[], bool] = lambda: False
    ) -> None:
        """Make `history` the prepared one, and load the blocks that the current one lacks."""
        self.add_history(history)
        current_blocks = {*self.history.blocks}
        blocks = [x for x in history.blocks if not (x.is_loaded or x in current_blocks)]
        if blocks and any(self.queue.is_large(x.blocks) for x in (history, self.history)):
            derived = self._derive_candidates(history, blocks)
            task: Task = "screen" if derived else "build"
            self._run_builders(history, blocks, task, is_obsolete)
            if is_obsolete():
                return
            candidates = {
                x.block: x for x in self.queue.read_files(self.queue.verify_files(blocks))
            }
            for item in derived:  # its file has no digests
                item.history = candidates.get(item.block, item).history
                candidates[item.block] = item
            self.adopt_candidates([*candidates.values()], yield_to_foreground)
        while (blocks := [x for x in blocks if not x.is_loaded]) and not is_obsolete():
            built = build_blocks(self.store, history.detector_ids, blocks, yield_to_foreground)
            for block, (readings, digests) in zip(blocks, built, strict=True):
                self.adopt_candidates([Candidate(block, readings, digests, False)], lambda: None)

    def adopt_history(self, prepared: PreparedHistory) -> None:
        """It waits for nothing. A block with other links is screened again afterward."""
        for block, nearby in zip(prepared.history.blocks, prepared.nearby, strict=True):
            block.nearby = nearby
        self.history, self._has_unused_files = prepared.history, True
        self.context_event.set()
        self.queue_event.set()

    def discard_prepared_history(self) -> None:
        self.prepared_history, self._has_unused_files = self.history, True

    def rebuild_history(self) -> None:
        """Wait until the queue has built every block again, after the store was replaced."""
        with self.lock:
            self.skip_changes()
            for block in self.list_blocks():
                self.states[block].needs_build = True
            self.has_rewrite = True
        self.queue_event.set()
        deadline = time.monotonic() + REBUILD_TIMEOUT_S
        while time.monotonic() < deadline and any(
            self.states[block].is_outdated for block in self.history.blocks
        ):
            pause_thread(BACKLOG_POLL_PERIOD_S if self.has_few_blocks else POLL_PERIOD_S)

    def screen_overdue_blocks(self) -> None:
        """Screen the readings that have been deferred for MAX_DEFERRAL_S. Call it regularly."""
        now, all_blocks = time.monotonic(), self.history.blocks
        blocks = [x for x in all_blocks if self.states[x].observe_deferral(x, now) > MAX_DEFERRAL_S]
        for block in blocks[: math.ceil(OVERDUE_BLOCK_SHARE * len(all_blocks))]:
            block.screen_deferred_readings()

    def delete_unused_files(self) -> None:
        """It acts once after a change of the history, unless another one is being prepared."""
        history = self.history
        if self._has_unused_files and self.prepared_history is history and not self.is_read_only:
            self._has_unused_files = False
            delete_other_files(self.state_directory, [self.states[x].file for x in history.blocks])

    def plan_retention(self, retention_days: int) -> Iterator[Operation]:
        """Age is relative to the newest reading too, so that a wrong clock deletes nothing."""
        now = int(time.time())  # the history may still be loading, so the store gives the reading
        newest = min(self.store.get_latest_timestamp(get_loadable_end()) or 0, now)
        day_count = max(retention_days, self.history.parameters.history_days + 1)
        planner = ChangePlanner(self.store, len(self.history.detector_ids))
        before = max(newest - day_count * DAY_S, 0)
        return planner.plan_retention(before, newest, planner.measure_recent_gaps(newest))

    def _verify_first_files(self) -> Verifications:
        if self._verifications is None:
            blocks = [x for x in self.history.blocks if not self.states[x].needs_build]
            self._verifications = self.queue.verify_files(blocks)
        return self._verifications

    def _derive_first_blocks(self, after_span: Callable[[], object]) -> None:
        """Load the blocks of a change of detectors from the files of the previous blocks.

        They have forecasts while the queue builds them from the store, which can take minutes.
        """
        history, directory = self.history, self.state_directory
        states = {x: self.states[x] for x in history.blocks}
        if not (blocks := [x for x, y in states.items() if not (x.is_loaded or y.needs_build)]):
            return
        scopes = read_other_scopes(directory, [state.file for state in states.values()])
        scopes_by_block = {
            block: own_scopes
            for block in blocks
            if (own_scopes := [x for x in scopes if any(map(block.has_detector, x.detector_ids))])
        }
        is_hub = self.queue.count_readings(history.blocks) >= MIN_HUB_READING_COUNT
        max_count = MAX_FIRST_DERIVED_READING_COUNT * (2 if is_hub else 1)
        if (
            len(scopes_by_block) > MAX_FIRST_DERIVED_BLOCK_COUNT
            or self.queue.count_readings([*scopes_by_block]) > max_count
        ):
            return
        for block, own_scopes in scopes_by_block.items():
            sources, digest_sets = [], []
            for scope in own_scopes:
                source = History(history.parameters, scope.detector_ids, (), scope.aliases)
                source.declare_annotations(block.annotations)  # its key has their exclusions
                digests = HistoryFile(directory, source, is_read_only=True).load_readings(source)
                if digests is None:
                    break
                sources.append(source)
                digest_sets.append({*digests.items()})
            else:
                derived = derive_block(self.store, history.detector_ids, block, sources)
                digests, states[block].needs_build = dict(set.intersection(*digest_sets)), True
                self.adopt_candidates([Candidate(block, derived, digests, False)], after_span)
                if block.is_loaded:
                    with suppress(OSError):  # no digest applies to a new detector
                        states[block].file.save_readings(block, {})

    def _derive_candidates(self, history: SiteHistory, blocks: list[History]) -> list[Candidate]:
        """Give all of `blocks` the readings of the current ones, and a file, or return none.

        A block with a new detector then has only its recent readings, until the queue builds it.
        """
        old, sources = self.history, {}
        for block in blocks:
            keys = filter(old.has_detector, [*block.detector_ids, *block.aliases])
            sources[block] = list({old.get_block(key): None for key in keys})
        all_sources = [source for items in sources.values() for source in items]
        if (
            old.parameters != history.parameters
            or any(map(old.has_detector, {*history.detector_ids} - {*old.detector_ids}))  # renamed
            or len(all_sources) > MAX_SOURCE_COUNT
            or any(x.needs_reload or x.is_damaged or not x.is_loaded for x in all_sources)
            or not all(self.states[x].file.is_mapping_intact() for x in {*all_sources})
        ):
            return []
        candidates = []
        for block, own_sources in sources.items():
            state, digests = self.states[block], self.read_loaded_digests(own_sources)
            state.needs_build = any(self.states[source].is_outdated for source in own_sources)
            state.needs_build |= not all(
                map(old.has_detector, [*block.detector_ids, *block.aliases])
            )
            derived = derive_block(self.store, history.detector_ids, block, own_sources)
            with suppress(OSError):  # this process then screens it
                state.file.save_readings(derived, {})
            candidates.append(Candidate(block, derived, digests, False))
        return candidates

    def _run_builders(
        self,
        history: SiteHistory,
        blocks: list[History],
        task: Task,
        is_obsolete: Callable[[], bool],
    ) -> None:
        for block in blocks if task == "build" else ():
            self.states[block].file.delete_files()
        directory, site_ids = self.state_directory, history.detector_ids
        with closing(BuilderProcesses(directory, site_ids, blocks, task)) as builders:
            while builders.poll_processes() and not is_obsolete():
                pause_thread(POLL_PERIOD_S)


def create_history_loader(
    configuration: SiteConfiguration, store: ReadingStore, is_read_only: bool = False
) -> HistoryLoader:
    """Return a loader whose blocks are not loaded yet."""
    history = _create_history(configuration)
    ScreeningFile(configuration.state_directory, store).restore_annotations(history)
    with suppress(InputError):  # ScreeningMonitor reports it
        history.set_annotations(read_annotations(configuration.directory))
    return HistoryLoader(store, history, is_read_only)


def _create_history(configuration: SiteConfiguration, *reusable_blocks: History) -> SiteHistory:
    manifest = configuration.manifest
    detector_ids = manifest.sites[configuration.site_id].detectors
    partition, aliases = (
        partition_blocks(detector_ids, manifest.links),
        configuration.history_aliases,
    )
    return SiteHistory(
        manifest.parameters, detector_ids, manifest.links, aliases, partition, reusable_blocks
    )
