"""Screens blocks from the reading store. A large site does that in several child processes.

A child only writes the blocks' files, which the worker then loads as after a restart. So the
failure of a child costs nothing but time: the worker builds the remaining blocks itself. Another
child writes a large site's screening file from those files.
"""

import os
import signal
import sys
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Literal

import numpy as np
from msgspec import Struct, msgpack

from splitcast.errors import SplitcastError
from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.release import pin_release, spawn_module
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.time_grid import DAY_S
from splitcast.settings.annotations import Annotation
from splitcast.storage.readings.records import ChunkDigests
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.memory_file import create_memory_file
from splitcast.system.priority import end_with_parent
from splitcast.system.process_state import ProgressWatchdog
from splitcast.system.threads import pause_thread
from splitcast.system.tuning import configure_process
from splitcast.worker.history_file import HistoryFile, compute_code_digest
from splitcast.worker.history_reader import (
    SpanReader,
    find_window_times,
    get_loadable_end,
    list_chunk_indexes,
    read_settled_digests,
)
from splitcast.worker.screening_file import ScreeningFile

BATCH_BLOCK_COUNT = 20  # that share one pass over the store; each needs 32 MB until it is saved
MAX_PROCESS_COUNT = 8
MIN_EXPORTED_BLOCK_COUNT = 8  # the worker writes the screening file of fewer within a second
POLL_PERIOD_S = 0.25
STALL_TIMEOUT_S = 15.0  # above the wait for another process that generates the machine code
HEAP_BLOCK_BYTES = 16 << 20  # above the size of a ring, and of a chunk of 40,000 detectors


# Write the blocks' files from the store; screen what those files have; write the screening file.
Task = Literal["build", "screen", "export"]


class _Job(Struct):
    parameters: RegionParameters
    annotations: Sequence[Annotation]
    site_ids: tuple[str, ...]
    blocks: list[tuple[tuple[str, ...], dict[str, str], list[list[int]]]]  # ids, aliases, nearby
    task: Task
    code_digest: bytes


def build_blocks(
    store: ReadingStore,
    site_ids: tuple[str, ...],
    blocks: Sequence[History],
    after_span: Callable[[], object],
) -> Iterator[tuple[History, ChunkDigests]]:
    """Yield a screened copy of each of `blocks`, with the digests of chunks that it has."""
    screening_file = ScreeningFile(store.environment.directory.parent, store)
    for offset in range(0, len(blocks), BATCH_BLOCK_COUNT):
        batch = [block.create_empty_copy() for block in blocks[offset:][:BATCH_BLOCK_COUNT]]
        screening_file.restore_snapshots(batch, site_ids)
        times = find_window_times(store, batch[0].parameters.history_days, get_loadable_end())
        digests = read_settled_digests(store, times)
        reader = SpanReader(store, batch)
        for run in reader.list_runs(list_chunk_indexes(store, times)):
            for block, part in zip(batch, reader.read_run(run, times)[1], strict=True):
                block.add_unscreened_readings(part)
            after_span()
        while batch:
            batch[0].screen_readings()
            # A chunk that has changed meanwhile may have been read in either version.
            yield batch.pop(0), dict(digests.items() & read_settled_digests(store, times).items())


def derive_block(
    store: ReadingStore, site_ids: tuple[str, ...], block: History, sources: Sequence[History]
) -> History:
    """Return an unscreened copy of `block` with the readings that `sources` have of its detectors.

    That reads nothing from the store, whose chunks have the detectors of all blocks.
    """
    derived, interval_s = block.create_empty_copy(), block.grid.interval_s
    ScreeningFile(store.environment.directory.parent, store).restore_snapshots([derived], site_ids)
    times = find_window_times(store, block.parameters.history_days, get_loadable_end())
    rows, day_rows = (
        range(times.start // interval_s, times[-1] // interval_s + 1),
        DAY_S // interval_s,
    )
    for offset in range(0, len(rows), day_rows):
        for source in sources:
            readings = source.read_unscreened_readings(rows[offset : offset + day_rows])
            derived.add_unscreened_readings(readings)
    return derived


class BuilderProcesses:
    """The children that do one task for `blocks`. They end with the thread that starts them."""

    def __init__(
        self,
        state_directory: Path,
        site_ids: tuple[str, ...],
        blocks: Sequence[History],
        task: Task = "build",
    ) -> None:
        max_count = 1 if task == "export" else min(len(os.sched_getaffinity(0)), MAX_PROCESS_COUNT)
        count = min(max_count, len(blocks))
        self.has_failure = False
        self._watchdogs: dict[int, ProgressWatchdog] = {}  # by pid
        pin_release()  # which a site has done at its start
        try:
            for index in range(count):
                pid = _spawn_builder(state_directory, site_ids, blocks[index::count], task)
                self._watchdogs[pid] = ProgressWatchdog(pid, STALL_TIMEOUT_S)
        except OSError:
            self.has_failure = True

    def poll_processes(self) -> bool:
        """Reap those that have ended, and kill stalled ones. Return whether any is left."""
        for pid, watchdog in [*self._watchdogs.items()]:
            if (result := os.waitpid(pid, os.WNOHANG))[0]:
                self.has_failure |= result[1] != 0
                del self._watchdogs[pid]
            elif watchdog.is_stalled():
                os.kill(pid, signal.SIGKILL)
        return bool(self._watchdogs)

    def count_processes(self) -> int:
        """Count those that were running at the last `poll_processes`."""
        return len(self._watchdogs)

    def close(self) -> None:
        while self._watchdogs:
            pid, _ = self._watchdogs.popitem()
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)


def save_snapshots_in_process(state_directory: Path, history: SiteHistory) -> bool:
    """Wait for a child to write a large site's screening file. Return whether it has done so.

    In the worker, that would hold the GIL and each block's lock, and make every page resident.
    """
    if len(history.blocks) < MIN_EXPORTED_BLOCK_COUNT:
        return False
    builders = BuilderProcesses(state_directory, history.detector_ids, history.blocks, "export")
    while builders.poll_processes():
        pause_thread(POLL_PERIOD_S)
    if builders.has_failure:
        return False
    for block in history.blocks:
        block.mark_days_saved()
    return True


def _spawn_builder(
    state_directory: Path,
    site_ids: tuple[str, ...],
    blocks: Sequence[History],
    task: Task,
) -> int:
    items = [(block.detector_ids, block.aliases, block.nearby.tolist()) for block in blocks]
    parameters, annotations = blocks[0].parameters, blocks[0].annotations
    job = _Job(parameters, annotations, site_ids, items, task, compute_code_digest())
    content = msgpack.encode(job)
    with open(create_memory_file("splitcast-history", len(content)), "wb", 0) as file:
        file.write(content)
        os.set_inheritable(file.fileno(), True)
        arguments = str(state_directory), str(file.fileno()), str(os.getpid())
        return spawn_module(__name__, arguments, [signal.SIGINT])


def _run_job(state_directory: Path, job: _Job) -> None:
    blocks = []
    for detector_ids, aliases, nearby in job.blocks:
        blocks.append(block := History(job.parameters, detector_ids, (), aliases))
        block.set_nearby(np.array(nearby, np.int64))
        block.set_annotations(job.annotations)
    create_file = partial(HistoryFile, state_directory, code_digest=job.code_digest)
    with closing(ReadingStore(state_directory, job.parameters.interval_s)) as store:
        loaded = (_load_block(create_file(block), block) for block in blocks)
        if job.task == "export":
            ScreeningFile(state_directory, store).save_snapshots(map(_screen_block, loaded))
            return
        # The worker knows which chunks a derived block has, and saves their digests later.
        screened: Iterator[tuple[History, ChunkDigests]] = ((_screen_block(x), {}) for x in loaded)
        if job.task == "build":
            screened = build_blocks(store, job.site_ids, blocks, lambda: None)
        with ThreadPoolExecutor(1) as executor:  # the next block is screened during a flush
            for block, digests in screened:
                create_file(block).save_readings(block, digests)
                executor.submit(create_file(block).sync_files)


def _load_block(file: HistoryFile, block: History) -> History:
    loaded = block.create_empty_copy()
    if file.load_readings(loaded) is None:
        raise SplitcastError(f"{file.index_path} is missing or invalid")
    return loaded


def _screen_block(block: History) -> History:
    block.screen_readings()  # a file may have derived readings
    return block


if __name__ == "__main__":
    _directory, _descriptor, _parent_pid = sys.argv[1:]
    end_with_parent(int(_parent_pid))
    configure_process(HEAP_BLOCK_BYTES)
    _content = os.pread(int(_descriptor), os.fstat(int(_descriptor)).st_size, 0)
    os.closerange(3, os.sysconf("SC_OPEN_MAX"))  # the worker's channel must end with the worker
    os.nice(5)  # steps come first
    try:
        _run_job(Path(_directory), msgpack.decode(_content, type=_Job))
    except (SplitcastError, OSError):  # the worker repeats the job, and reports its failure
        sys.exit(1)
