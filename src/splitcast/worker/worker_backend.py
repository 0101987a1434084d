"""The worker's side of the API: forwarded requests, and all of its changes of the readings."""

import os
import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent import futures
from contextlib import nullcontext
from contextvars import ContextVar
from functools import partial

from msgspec.structs import replace

from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.http.request_parser import Request
from splitcast.ingest.service import ReadingService
from splitcast.ipc.channel import Channel
from splitcast.ipc.interfaces import ServerInterface
from splitcast.schema.readings import ReadingBlock, resolve_aliases
from splitcast.settings.annotations import ANNOTATIONS_FILE
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.operations import Operation, OperationResult, StoreReadings
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.foreground import yield_to_foreground
from splitcast.system.tuning import SwitchInterval
from splitcast.worker.command_writer import CommandWriter, LocalCommandWriter
from splitcast.worker.endpoints.routes import answer_worker_request
from splitcast.worker.group_commit import GroupCommitter
from splitcast.worker.history_follower import MAX_LIVE_AGE_S
from splitcast.worker.monitors.screening_monitor import ScreeningMonitor
from splitcast.worker.period_guard import PeriodGuard
from splitcast.worker.post_reporter import PostReporter
from splitcast.worker.runtime import SiteRuntime
from splitcast.worker.screening_file import ScreeningFile
from splitcast.worker.step_role import StepRole

LOAD_TIMEOUT_S, QUERY_TIMEOUT_S = 1.0, 2.0  # for the screening of a change of the past
MIN_BURST_POST_COUNT = 3  # concurrent ones, which a large site acknowledges before it loads them
MAX_BURST_DELAY_S = 1.0  # of a load, after each of which all blocks may need a new forecast
BURST_POLL_PERIOD_S = 0.02
MAX_SHORT_POST_BYTES = 32_768  # parsed within a few milliseconds
# Of this thread's request, until its first write. Its other writes have the stamp of that one.
_JOB_ID = ContextVar("job_id", default=0)


class WorkerBackend:
    """The `SiteBackend` of a running site. The threads that answer requests share it."""

    def __init__(
        self,
        configuration: SiteConfiguration,
        channel: Channel,
        runtime: SiteRuntime,
        readings: ReadingStore,
    ) -> None:
        self.configuration = configuration  # the engine's, which changes once its history is loaded
        self.post_configuration = configuration  # the newest one, for posts and pulled sources
        self._offered_number = self._fetched_number = 0  # of the server's configurations
        self._offer_lock, self._fetch_lock = threading.Lock(), threading.Lock()
        self._channel, self._runtime, self._readings = channel, runtime, readings
        self.role: StepRole | None = None  # None without replicas
        self._local_writer = LocalCommandWriter(configuration.directory, readings)
        self.writer: CommandWriter = self._local_writer
        self._committer = GroupCommitter(self._apply_locally, readings.chunk_span_s)
        self.live_write_time: float | None = None  # of the first since `Maintenance` has reset it
        self.write_lock = threading.Lock()  # no local write is in progress when replication starts
        update_annotations = partial(self.update_file, ANNOTATIONS_FILE)
        period_guard = PeriodGuard(self.get_history, self.read_blocks, update_annotations)
        self.switch_interval = SwitchInterval()
        screening_file = ScreeningFile(configuration.state_directory, readings)
        screening_file.delete_abandoned_copies()
        self.screening = ScreeningMonitor(configuration.directory, screening_file, runtime.loader)
        self._recent_thread = futures.ThreadPoolExecutor(1, "recent")
        self._posting_thread_ids: set[int] = set()  # which may still be parsing
        self._is_load_queued = False  # on that thread, and it has not begun
        observer = PostReporter(channel, period_guard, self.get_history)
        self.reading_service = ReadingService(
            readings, self.apply_operation, self.preview_operation, observer
        )

    def offer_post_configuration(self, number: int, configuration: SiteConfiguration) -> None:
        """Use the server's `configuration` unless one with a higher `number` is known."""
        with self._offer_lock:
            if number >= self._offered_number:
                self._offered_number, self.post_configuration = number, configuration

    def fetch_post_configuration(self, min_number: int) -> None:
        """Unlike an offered configuration, a fetched one has waited for the server's parser."""
        with self._fetch_lock:
            if min_number > self._fetched_number:
                result = self._channel.call_method(ServerInterface.get_post_configuration)
                self.offer_post_configuration(*result)
                self._fetched_number = result[0]

    def answer_request(self, request: Request) -> bytes:
        if self.role and request.method in (b"GET", b"HEAD"):
            self._runtime.loader.load_changes()  # it may only now have applied old commands
            self._runtime.loader.wait_for_screening(QUERY_TIMEOUT_S)
            if self._runtime.network is None:  # a follower has no steps that screen its blocks
                for block in self.get_history().blocks:
                    block.screen_deferred_readings()
        _JOB_ID.set(request.job_id)
        is_short = request.body and len(request.body) <= MAX_SHORT_POST_BYTES
        if request.method == b"POST":
            if self._runtime.engine.serving_publisher.snapshot is None:
                yield_to_foreground()  # a backlog of posts would delay the first forecast
            self._posting_thread_ids.add(threading.get_ident())
        try:
            with nullcontext() if is_short else self.switch_interval.shorten_for_job():
                return answer_worker_request(self, request)
        finally:
            self._posting_thread_ids.discard(threading.get_ident())

    def get_history(self) -> SiteHistory:
        return self._runtime.loader.history

    def wait_for_block(self, block: History, times: range) -> bool:
        return self._runtime.loader.wait_for_block(block, times, QUERY_TIMEOUT_S)

    def read_blocks(self, start: int, end: int) -> Iterator[ReadingBlock]:
        for block in self._readings.read_blocks(start, end=end):
            yield resolve_aliases(block, self.configuration.history_aliases)

    def get_origin(self) -> int:
        return self._runtime.engine.serving_publisher.get_origin(time.time())

    def get_detector_flags(self) -> dict[str, list[str]]:
        return self._runtime.detector_flags

    def update_file(self, name: str, transform: Callable[[bytes], bytes]) -> None:
        self.writer.update_file(name, transform, _JOB_ID.get())
        self.screening.apply_annotations()
        self._runtime.loader.wait_for_screening(LOAD_TIMEOUT_S)

    def preview_operation(self, operation: Operation) -> OperationResult:
        return self._readings.preview_operation(self._add_aliases(operation))

    def apply_operation(self, operation: Operation) -> OperationResult:
        """Every change that this process makes to the reading store passes through here."""
        operation = self._add_aliases(operation)
        if isinstance(operation, StoreReadings) and len(times := operation.block.timestamps):
            age_s = (self._runtime.served_reading or 0) - times.item(-1)
            if age_s > MAX_LIVE_AGE_S:
                self._runtime.yield_to_live_readings()
        self._runtime.writing_thread_ids.add(thread_id := threading.get_ident())
        try:
            result = None if self.role else self._committer.apply_operation(operation)
            if result is None:  # replicated commands wait for their round trips concurrently
                result = self.writer.apply_operation(operation, _JOB_ID.get())
            _JOB_ID.set(0)
            loader, version = self._runtime.loader, self._readings.written_version
            if not loader.has_few_blocks and self._is_burst():
                if not self._is_load_queued:
                    self._is_load_queued = True
                    self._recent_thread.submit(self._load_burst, time.monotonic())
                return result
            is_loaded = loader.load_recent_writes()
        finally:
            self._runtime.writing_thread_ids.discard(thread_id)
        if not is_loaded:  # the readings are durable, even if this takes longer
            futures.wait([self._recent_thread.submit(self._load_changes)], LOAD_TIMEOUT_S)
        if loader.queued_version >= version:
            loader.wait_for_screening(LOAD_TIMEOUT_S)
        self._observe_load(version)
        return result

    def _apply_locally(self, operations: list[Operation]) -> Sequence[OperationResult | None]:
        """Return None for each, and apply none, if replication has started meanwhile."""
        with self.write_lock:
            if self.role:
                return [None] * len(operations)
            return self._local_writer.apply_operations(operations)

    def _is_burst(self) -> bool:
        thread_ids = self._posting_thread_ids | self._runtime.writing_thread_ids
        return len(thread_ids) >= MIN_BURST_POST_COUNT

    def _load_burst(self, start_time: float) -> None:
        """Load all posts that are stored when the burst ends, or after MAX_BURST_DELAY_S."""
        while self._is_burst() and time.monotonic() < start_time + MAX_BURST_DELAY_S:
            time.sleep(BURST_POLL_PERIOD_S)
        self._is_load_queued = False
        version = self._readings.written_version
        self._load_changes()
        self._observe_load(version)

    def _observe_load(self, version: int) -> None:
        if self._runtime.loader.has_version(version):
            self.live_write_time = self.live_write_time or time.monotonic()
        else:
            request_maintenance()

    def start_loading(self) -> None:
        """The trainer's forecasts need the readings that another replica has confirmed."""
        if self._runtime.network:
            self._recent_thread.submit(self._load_changes)

    def _load_changes(self) -> None:
        """The thread that follows the store repeats a failed load, and reports it."""
        if not self._runtime.loader.load_recent_writes():
            self._runtime.loader.load_changes()

    def _add_aliases(self, operation: Operation) -> Operation:
        """A post gets those of its own detectors only, which keeps a small one small."""
        if not (isinstance(operation, StoreReadings) and self.post_configuration.detector_aliases):
            return operation
        ids = set(operation.block.detector_ids).union(
            *(item.block.detector_ids for item in operation.parts)
        )
        aliases = self.post_configuration.detector_aliases.items()
        own_aliases = {alias: key for alias, key in aliases if key in ids}
        return replace(operation, aliases=own_aliases | operation.aliases)


def request_maintenance() -> None:
    """Make `Maintenance` run a pass soon. Any thread may call it."""
    os.kill(os.getpid(), signal.SIGIO)
