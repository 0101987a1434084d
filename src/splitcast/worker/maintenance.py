"""The worker's thread that follows other processes' changes, and expires readings."""

import fcntl
import signal
import time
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
from splitcast.system.tuning import release_free_memory
from splitcast.worker.monitors.site_monitor import SiteMonitor
from splitcast.worker.runtime import SiteRuntime
from splitcast.worker.worker_backend import WorkerBackend

MIN_PERIOD_S = 0.5  # during an import, which changes the store all the time
MAX_PERIOD_S = 10.0  # without a change by another process
# A periodic pass waits until a live post is this old, plus up to the rest of MAX_PERIOD_S by site.
# A region's sites get their posts together, and their new forecasts need the CPUs first.
MIN_POST_AGE_S = 5.0
RETENTION_PERIOD_S = 3600
# Preparing a set of batches leaves 2 MB free in the heap. A release repeats their page faults.
MEMORY_RELEASE_PERIOD_S = 5.0
READING_STORE_FAILED = Problem(
    "reading_store_failed", "critical", "reading store failed", "run `splitcast site doctor`"
)


class Maintenance:
    """Runs on the `readings` thread. A pass loads changes, runs the monitors and retention."""

    def __init__(
        self,
        backend: WorkerBackend,
        runtime: SiteRuntime,
        readings: ReadingStore,
        monitor: SiteMonitor,
    ) -> None:
        self._backend, self._runtime = backend, runtime
        self._readings, self._monitor = readings, monitor
        self._release_time = 0.0
        self._retention_time = time.monotonic() + RETENTION_PERIOD_S

    def run_passes(self, failures: dict[str, Problem], after_pass: Callable[[], None]) -> None:
        """Run forever. A pass can wait for an import's lock.

        All threads must block SIGIO, by which the kernel reports a change of the watched files.
        """
        with (
            watch_directory(self._backend.configuration.directory),
            watch_directory(self._readings.environment.directory, fcntl.DN_ATTRIB),
        ):
            while True:
                # What a recovery has found is saved soon after the first step.
                is_serving = self._runtime.engine.publisher.snapshot or not self._runtime.network
                with report_failure(failures, READING_STORE_FAILED), self._request_repair():
                    self._run_pass()
                after_pass()
                self._runtime.free_replaced_engine()
                if (now := time.monotonic()) >= self._release_time:
                    self._release_time = now + MEMORY_RELEASE_PERIOD_S
                    release_free_memory()
                self._wait_for_pass(MAX_PERIOD_S if is_serving else MIN_PERIOD_S)

    def _wait_for_pass(self, period_s: float) -> None:
        is_requested = signal.sigtimedwait([signal.SIGIO], period_s)
        if not is_requested and period_s == MAX_PERIOD_S and self._backend.live_write_time:
            phase = compute_phase(self._backend.configuration.site_id)
            age_s = MIN_POST_AGE_S + phase * (MAX_PERIOD_S - MIN_POST_AGE_S)
            delay_s = self._backend.live_write_time + age_s - time.monotonic()
            is_requested = signal.sigtimedwait([signal.SIGIO], max(delay_s, 0))
        if is_requested:
            time.sleep(MIN_PERIOD_S)
            signal.sigtimedwait([signal.SIGIO], 0)

    def _run_pass(self) -> None:
        backend, runtime = self._backend, self._runtime
        write_time, backend.live_write_time = backend.live_write_time, None
        arrival_time = time.time() - (time.monotonic() - write_time if write_time else 0)
        runtime.load_readings()
        backend.screening.apply_annotations()  # which may exclude readings
        runtime.update_history()
        backend.screening.observe_history(backend.get_origin())
        self._monitor.observe_disk()
        history, publisher = runtime.engine.history, runtime.engine.serving_publisher
        self._monitor.feed.observe_age(publisher.get_origin(arrival_time), history.latest_timestamp)
        if runtime.network:
            for block in take_turns(history.blocks):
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
