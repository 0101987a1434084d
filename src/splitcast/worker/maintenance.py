"""The worker's threads that follow the store, screen the past, and run the monitors.

Each kind of work has its own thread, so that none waits for a long one of another kind.
"""

import fcntl
import signal
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from splitcast.errors import (
    CorruptStoreError,
    ReplicaUnavailableError,
    StorageError,
    StoreRemovedError,
)
from splitcast.history.baselines import prepare_typical
from splitcast.ipc.reconfiguration import report_failure, watch_directory
from splitcast.protocol.clock import compute_phase
from splitcast.schema.problems import Problem
from splitcast.storage.readings.changes import run_operations
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.foreground import take_turns
from splitcast.system.threads import pause_thread
from splitcast.system.tuning import HeapTrimmer
from splitcast.worker.monitors.site_monitor import SiteMonitor
from splitcast.worker.runtime import SiteRuntime
from splitcast.worker.worker_backend import WorkerBackend

MIN_PERIOD_S = 0.5  # during an import, which changes the store all the time
EDIT_DELAY_S = 0.1  # for an editor that has truncated a file to write it
MAX_PERIOD_S = 10.0  # without a change by another process
# A periodic pass waits until a live post is this old, plus up to the rest of MAX_PERIOD_S by site.
# A region's sites get their posts together, and their new forecasts need the CPUs first.
MIN_POST_AGE_S = 5.0
RETRY_DELAY_S = 2.0
PASS_PAUSE_FACTOR = 2.0  # of its CPU time, so that a stall or a pause postpones no later pass
RETENTION_PERIOD_S = 3600
FIRST_RETENTION_SHARE = 0.1  # of that period, so that it also runs at a site that restarts often
READING_STORE_FAILED = Problem(
    "reading_store_failed", "critical", "reading store failed", "run `splitcast site doctor`"
)


class Maintenance:
    """Each function of `list_threads` runs forever."""

    def __init__(
        self,
        backend: WorkerBackend,
        runtime: SiteRuntime,
        readings: ReadingStore,
        monitor: SiteMonitor,
        after_pass: Callable[[], None],
    ) -> None:
        self._backend, self._runtime, self._after_pass = backend, runtime, after_pass
        self._readings, self._monitor = readings, monitor
        self._failures: defaultdict[str, dict[str, Problem]] = defaultdict(dict)  # by thread
        self._pass_event = threading.Event()
        self._heap_trimmer = HeapTrimmer()
        self._retention_time = time.monotonic() + FIRST_RETENTION_SHARE * RETENTION_PERIOD_S

    def list_threads(self) -> dict[str, Callable[[], None]]:
        return {
            "readings": self.follow_changes,
            "screening": self.run_queue,
            "annotations": self.screen_contexts,
            "monitors": self.run_passes,
        }

    def list_problems(self) -> list[Problem]:
        return [item for items in [*self._failures.values()] for item in [*items.values()]][:1]

    def follow_changes(self) -> None:
        """All threads must block SIGIO, by which the kernel reports a change of watched files."""
        with (
            watch_directory(self._backend.configuration.directory),
            watch_directory(self._readings.environment.directory, fcntl.DN_ATTRIB),
        ):
            while True:
                start_time = time.monotonic()
                with self._report_failure("readings"):
                    self._backend.screening.apply_annotations()
                    self._runtime.loader.load_changes()
                self._runtime.loader.queue_event.set()  # a save may be due
                self._pass_event.set()
                # What a recovery has found is saved soon after the first step.
                is_serving = self._runtime.engine.publisher.snapshot or not self._runtime.network
                if self._wait_for_change(MAX_PERIOD_S if is_serving else MIN_PERIOD_S):
                    pause_thread(max(start_time + MIN_PERIOD_S - time.monotonic(), EDIT_DELAY_S))
                    signal.sigtimedwait([signal.SIGIO], 0)

    def run_queue(self) -> None:
        loader = self._runtime.loader
        while True:
            if self._failures["screening"]:
                pause_thread(RETRY_DELAY_S)
            else:
                loader.queue_event.wait()
            version = loader.history.version
            with self._report_failure("screening"):
                loader.queue.run_pieces(self._runtime.yield_to_live_readings)
                loader.delete_unused_files()
            if loader.history.version != version:
                self._pass_event.set()

    def screen_contexts(self) -> None:
        while self._runtime.loader.context_event.wait():
            self._runtime.loader.screen_pending_contexts()
            self._pass_event.set()

    def run_passes(self) -> None:
        """A pass runs the monitors and retention. It can wait for an import's lock."""
        while self._pass_event.wait():
            self._pass_event.clear()
            start_cpu_s = time.thread_time()
            with self._report_failure("monitors"):
                self._run_pass()
            self._after_pass()
            self._runtime.free_replaced_engine()
            self._heap_trimmer.trim_if_due()
            # A large site's pass holds the GIL for seconds, and an import requests many.
            pause_thread(min(PASS_PAUSE_FACTOR * (time.thread_time() - start_cpu_s), MAX_PERIOD_S))

    def _wait_for_change(self, period_s: float) -> bool:
        is_requested = signal.sigtimedwait([signal.SIGIO], period_s)
        if not is_requested and period_s == MAX_PERIOD_S and self._backend.live_write_time:
            phase = compute_phase(self._backend.configuration.site_id)
            age_s = MIN_POST_AGE_S + phase * (MAX_PERIOD_S - MIN_POST_AGE_S)
            delay_s = self._backend.live_write_time + age_s - time.monotonic()
            is_requested = signal.sigtimedwait([signal.SIGIO], max(delay_s, 0))
        return bool(is_requested)

    def _run_pass(self) -> None:
        backend, runtime = self._backend, self._runtime
        write_time, backend.live_write_time = backend.live_write_time, None
        arrival_time = time.time() - (time.monotonic() - write_time if write_time else 0)
        runtime.loader.screen_overdue_blocks()
        backend.screening.observe_history(backend.get_origin())
        self._monitor.observe_disk()
        history, publisher = runtime.engine.history, runtime.engine.serving_publisher
        self._monitor.feed.observe_age(publisher.get_origin(arrival_time), history.latest_timestamp)
        if runtime.network:
            # Before the first forecast, that would only delay it.
            for block in take_turns(history.blocks if publisher.snapshot else ()):
                prepare_typical(block, backend.get_origin() + history.grid.interval_s)
            self._monitor.observe_site()
            if backend.role:
                backend.role.share_loss()
            if time.monotonic() >= self._retention_time:
                self._retention_time = time.monotonic() + RETENTION_PERIOD_S
                retention_days = backend.configuration.settings.retention_days
                operations = runtime.loader.plan_retention(retention_days)
                with suppress(ReplicaUnavailableError):  # the next period repeats it
                    run_operations(backend.apply_operation, operations)

    @contextmanager
    def _report_failure(self, thread_name: str) -> Iterator[None]:
        with (
            report_failure(self._failures[thread_name], READING_STORE_FAILED),
            self._request_repair(),
        ):
            yield

    @contextmanager
    def _request_repair(self) -> Iterator[None]:
        """A replica replaces a corrupt or removed store by the trainer's."""
        try:
            yield
        except CorruptStoreError:
            self._backend.writer.report_corruption()
            raise
        except StoreRemovedError as error:
            state_directory = self._backend.configuration.state_directory
            if self._backend.role or not (state_directory / "checkpoints").exists():
                raise
            raise StorageError(str(error)) from error  # the site can still train and serve
