"""Connects the engine to the stores and the network, and applies changed settings to them."""

import dataclasses
import gc
import logging
import math
import socket
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from splitcast.archive.recorder import ForecastRecorder
from splitcast.engine.checkpoint import Checkpoint, PendingStep, SavedState
from splitcast.engine.engine import SLOW_COMMIT_FRACTION, Engine, EngineOptions
from splitcast.engine.model_settings import parse_model_settings
from splitcast.engine.replay_origin import Origin
from splitcast.engine.report import build_status
from splitcast.errors import StorageError
from splitcast.model.reading_digests import prepare_day_digests
from splitcast.protocol.clock import compute_phase
from splitcast.region.manifest import Manifest, get_published_manifest
from splitcast.schema.forecast import Forecast
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.status import SiteStatus
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.reserve import release_space, reserve_space
from splitcast.system.clocks import read_instant, read_monotonic
from splitcast.system.foreground import leave_foreground, run_in_foreground, take_turn
from splitcast.system.priority import CpuWaitClock
from splitcast.system.threads import pause_thread
from splitcast.system.tuning import reuse_large_allocations
from splitcast.transport.network import PeerNetwork, open_listener
from splitcast.worker.fencing import create_incarnation
from splitcast.worker.history_loader import PreparedHistory, create_history_loader

# At the end of each interval. It must contain a publication, of which there is one per second.
MIN_RECORDING_WINDOW_S = 3.0
MAX_YIELD_S, YIELD_POLL_PERIOD_S = 0.75, 0.05
COMMIT_OUTAGE_S = 5.0  # without a commit, after which the forecast is renewed by itself
DIGEST_THREAD_COUNT = 4  # more would mostly wait for the GIL

logger = logging.getLogger(__name__)


class _HistorySettings(NamedTuple):
    """The parts of a manifest whose change requires work on the history or the slots."""

    parameters: RegionParameters
    detector_ids: tuple[str, ...]
    links: object
    published_ids: list[tuple[str, ...]]


def _get_history_settings(manifest: Manifest, site_id: str) -> _HistorySettings:
    published = [site.detectors for site in get_published_manifest(manifest).sites.values()]
    detector_ids = manifest.sites[site_id].detectors
    return _HistorySettings(manifest.parameters, detector_ids, manifest.links, published)


def _build_engine_options(configuration: SiteConfiguration, epoch: int) -> EngineOptions:
    return EngineOptions(
        model=parse_model_settings(configuration.settings.model, configuration.directory),
        strict_fallback=configuration.settings.fallback == "strict",
        budget_bytes_per_s=configuration.settings.peer_budget_bytes_per_s,
        epoch=epoch,
    )


class TrainingEndedError(Exception):
    """This replica is no longer the site's trainer, so nothing of the step may be sent."""


class StepStore(Protocol):
    def load(self) -> SavedState: ...

    def save(self, steps: Sequence[PendingStep]) -> None: ...


class SiteRuntime:
    """Owns the engine, the peer network, the history loader and the forecast recorder."""

    def __init__(
        self,
        configuration: SiteConfiguration,
        checkpoints: StepStore,
        readings: ReadingStore,
        listener: socket.socket | None,
    ) -> None:
        """Without `listener` the engine is idle, as on a replica that is not the trainer."""
        self._checkpoints = checkpoints
        self._readings = readings
        self._state_directory = configuration.state_directory
        self._history_thread = ThreadPoolExecutor(1, "history")
        self._preparation: tuple[_HistorySettings, Future[PreparedHistory]] | None = None
        self._obsolete_event = threading.Event()  # for the jobs whose result is no longer needed
        self.loader = create_history_loader(configuration, self._readings)
        self.loader.start_reading_files()  # which mostly needs no GIL, unlike the engine's start
        self._has_replaced_engine = False  # that `free_replaced_engine` has not freed
        self.detector_flags: dict[str, list[str]] = {}  # of a recently served forecast
        self.served_reading: int | None = None  # the `latest_reading` of the last publication
        self.writing_thread_ids: set[int] = set()  # which are storing or loading readings
        self.commit_cpu_wait_s = 0.0  # the part of the commits' time that is not the disk's
        self._cpu_wait = CpuWaitClock()
        self.inherited_step: int | None = None  # of the previous worker's last forecast
        self._commit_start_time = math.inf  # of the engine's first attempt since its last commit
        self._may_resume_step = True  # once per engine
        self.recorder = ForecastRecorder(configuration)
        if listener is None:  # an idle engine needs no weights file, which this machine may lack
            settings = replace(
                configuration.settings, model=configuration.settings.model | {"weights": "joint"}
            )
            configuration = dataclasses.replace(configuration, settings=settings)
        self.engine = self._create_engine(configuration, epoch=0)
        network = PeerNetwork(self.engine.exchange, listener, configuration) if listener else None
        self.network = network

        def poll_connections() -> None:
            """Handshakes advance during the load, which so overlaps the recovery's listening."""
            if network:
                network.poll_connections(read_monotonic())

        self.loader.load_first_blocks(poll_connections)
        if network:
            self._prepare_digests(poll_connections)
        # A live site scores mid-minute: its readings have arrived, and the ingest peak is over.
        period_s = min(configuration.manifest.parameters.interval_s, 60)
        self.recording_delay_s = period_s * (0.2 + 0.5 * compute_phase(configuration.site_id))

    def start_training(
        self, configuration: SiteConfiguration, steps: StepStore, epoch: int
    ) -> None:
        """Continue from the last step in `steps`, with a new incarnation and an empty bucket."""
        self._checkpoints, self.loader.served_history = steps, self.loader.history
        self.engine = self._create_engine(configuration, epoch)
        self._has_replaced_engine = self._may_resume_step = True
        self._commit_start_time = math.inf
        self._prepare_digests(lambda: None)
        listener = open_listener(configuration.settings)
        self.network = PeerNetwork(self.engine.exchange, listener, configuration)

    def stop_training(self) -> None:
        network, self.network = self.network, None
        if network:
            network.close()

    def free_replaced_engine(self) -> None:
        """An engine has reference cycles, and a worker rarely runs a full garbage collection.

        That holds the GIL for up to 0.2 s, so it waits for the new engine's first forecast.
        """
        engine = self.engine
        is_serving = engine.publisher.snapshot and engine.serving_publisher is engine.publisher
        if self._has_replaced_engine and (is_serving or not self.network):
            self._has_replaced_engine = False
            gc.collect()

    def reconfigure_peers(self, configuration: SiteConfiguration) -> None:
        if self.network:
            self.network.reconfigure(configuration)

    @property
    def has_outdated_detectors(self) -> bool:
        """Whether the history that is being prepared has other detectors than the engine's."""
        if (preparation := self._preparation) is None:
            return False
        return preparation[0].detector_ids != self.loader.history.detector_ids

    def prepare_history(self, configuration: SiteConfiguration) -> Future[PreparedHistory] | None:
        """Start to load the new history that `configuration` needs, if any, on another thread."""
        settings = _get_history_settings(configuration.manifest, configuration.site_id)
        if self._preparation and self._preparation[0] == settings:
            return self._preparation[1]
        previous = self._preparation
        if previous and previous[0][:3] != settings[:3]:  # otherwise the next job reuses its blocks
            self._obsolete_event.set()
            self._obsolete_event = threading.Event()
        if settings == _get_history_settings(self.engine.manifest, configuration.site_id):
            self._preparation = None
            if previous:
                self._history_thread.submit(self.loader.discard_prepared_history)
            return None
        future = self._history_thread.submit(
            self._load_history, configuration, self._obsolete_event
        )
        self._preparation = settings, future
        return future

    def reconfigure(self, configuration: SiteConfiguration) -> None:
        """The engine and its connections stay, unless the batches get other samples."""
        engine, loader, prepared = self.engine, self.loader, None
        options = _build_engine_options(configuration, engine.options.epoch)
        self.recorder.configuration = configuration
        if future := self.prepare_history(configuration):
            self._preparation = None
            prepared = future.result()
        edge_digest = engine.exchange.get_edge_digest()
        history = prepared.history if prepared else loader.history
        with run_in_foreground():
            engine.reconfigure(configuration.manifest, history, options, read_instant())
        if prepared:
            loader.adopt_history(prepared)
        if engine.publisher.snapshot or not self.network:
            loader.served_history = history
        if network := self.network:
            if edge_digest != engine.exchange.get_edge_digest():
                network.machine.close_connections(list(network.edges), read_instant())
            network.reconfigure(configuration)

    def yield_to_live_readings(self) -> None:
        """Pause bulk work briefly while a large site screens or forecasts a new interval.

        That takes seconds of the GIL, and several times as long beside other threads.
        """
        loader, deadline = self.loader, read_monotonic() + MAX_YIELD_S
        while self.network and not loader.has_few_blocks and read_monotonic() < deadline:
            history = loader.history
            is_unserved = (self.served_reading or math.inf) < (history.complete_timestamp or 0)
            if not (is_unserved or history.has_unfinished_interval):
                return
            pause_thread(YIELD_POLL_PERIOD_S)

    def get_forecast(self) -> Forecast | None:
        publisher = self.engine.serving_publisher
        return publisher.get_forecast(read_monotonic(), time.time(), keeps_readings=True)

    def renew_inputs(self) -> None:
        """Admit the newest frames between two steps. The caller publishes the result."""
        if self.network:
            self.network.receive_frames()
            self.engine.renew_inputs(read_instant())
            self.network.send_frames()  # reading has cancelled the timer of the unsent ones

    def run_step(self) -> None:
        engine, network = self.engine, self.network
        assert network is not None
        if engine.run_idle_work(read_instant()):
            return
        window = network.receive_frames()
        steps = engine.run_steps(read_instant(), window)
        is_slow = bool(steps) and self._commit_steps(steps) > SLOW_COMMIT_FRACTION
        if is_slow:
            network.receive_frames()
        network.send_frames()
        was_serving = engine.serving_publisher.snapshot is not None
        engine.publish_step()
        if is_slow:
            engine.renew_inputs(read_instant())
        if engine.publisher.snapshot:
            self.loader.served_history = self.loader.history
            if not was_serving:
                logger.info("serving forecasts", extra={"step": engine.checkpoint.step})

    def renew_during_outage(self, load_served_step: Callable[[], Checkpoint | None]) -> None:
        """Keep the forecast's origin current while no step can be committed. Call it regularly.

        `load_served_step` returns the committed step that the site is serving, if it is known.
        """
        engine = self.engine
        if read_monotonic() < self._commit_start_time + COMMIT_OUTAGE_S or engine.parameters.replay:
            return
        if (publisher := engine.serving_publisher).snapshot:
            if publisher.has_new_readings:
                publisher.refresh_readings(read_instant())
        elif self._may_resume_step and (checkpoint := load_served_step()):
            self._may_resume_step, self._has_replaced_engine = False, True
            self.loader.served_history = self.loader.history
            engine.resume_served_step(checkpoint, read_instant())

    def record_forecast(
        self,
        get_forecast: Callable[[], Forecast | None],
        get_fallback: Callable[[], Forecast],
    ) -> None:
        parameters = self.engine.parameters
        interval_s = parameters.interval_s
        delay_s = min(self.recording_delay_s, interval_s - MIN_RECORDING_WINDOW_S)
        is_due = parameters.replay or time.time() % interval_s >= delay_s
        if (is_due or not self.recorder.has_recorded) and (forecast := get_forecast()):
            self.detector_flags = forecast.detector_flags
            if self.network is None:  # a follower hears no neighbor
                self.engine.serving_publisher.replay_origins.origins = (Origin(forecast.origin),)
            self.recorder.record_forecast(forecast, self.loader.history, get_fallback)

    def get_status(self) -> SiteStatus:
        status, network = build_status(self.engine, read_instant()), self.network
        status.peer_bytes_sent = network.bytes_sent if network else 0
        status.errors = self.recorder.running_errors
        for neighbor_id, neighbor in status.neighbors.items():
            if network is None:
                neighbor.connection = "unreachable"
            elif edge := network.edges.get(neighbor_id):
                neighbor.connection = edge.state
                neighbor.connection_error = edge.error
                neighbor.bytes_sent = edge.bytes_sent
            else:
                neighbor.connection = "not_approved"
        return status

    def _prepare_digests(self, after_block: Callable[[], object]) -> None:
        """A large site's first embeddings need them, and one thread would take over a second."""
        all_blocks = self.loader.history.blocks
        blocks = [all_blocks[index] for index in self.engine.model.list_sent_blocks()]
        if len(blocks := [block for block in blocks if block.is_loaded]) > DIGEST_THREAD_COUNT:
            with reuse_large_allocations(), ThreadPoolExecutor(DIGEST_THREAD_COUNT) as executor:
                for _ in executor.map(prepare_day_digests, blocks):
                    after_block()

    def _load_history(
        self, configuration: SiteConfiguration, obsolete_event: threading.Event
    ) -> PreparedHistory:
        """Only the blocks whose detectors have changed are screened before it is adopted."""
        prepared = self.loader.prepare_history(configuration, obsolete_event.is_set)
        partition = tuple(block.detector_ids for block in prepared.history.blocks)
        with take_turn():
            self.engine.model.prepare_layout(configuration.manifest, partition)
        return prepared

    def _create_engine(self, configuration: SiteConfiguration, epoch: int) -> Engine:
        engine = Engine(
            configuration.manifest,
            configuration.site_id,
            self.loader.history,
            _build_engine_options(configuration, epoch),
            self._checkpoints.load(),
            create_incarnation(configuration.directory, epoch),
            read_instant(),
        )
        logger.info("engine started", extra={"saved_step": engine.checkpoint.step})
        return engine

    def _commit_steps(self, steps: list[PendingStep]) -> float:
        """Save `steps` with one flush. Return the step periods that were spent waiting for it."""
        engine, start_time, start_wait_s = (
            self.engine,
            read_monotonic(),
            self._cpu_wait.read_wait_s(),
        )
        self._commit_start_time = min(self._commit_start_time, start_time)
        was_failing, is_first = engine.commit_error is not None, not engine.recovery.has_saved_step
        try:
            with leave_foreground():
                self._checkpoints.save(steps)
        except TrainingEndedError:
            engine.abort_steps("another replica is the trainer")
            raise
        except StorageError as error:
            engine.abort_steps(str(error))
            if is_first:
                release_space(self._state_directory)
            if not was_failing:
                logger.error("training suspended", extra={"cause": str(error)})
            is_served = engine.checkpoint.step == self.inherited_step
            self.renew_during_outage(lambda: engine.checkpoint if is_served else None)
            return 0.0
        self._commit_start_time = math.inf
        # Either read can fail, for example without a free descriptor.
        cpu_wait_s = max(self._cpu_wait.read_wait_s() - start_wait_s, 0.0) if start_wait_s else 0.0
        self.commit_cpu_wait_s += cpu_wait_s
        now = read_instant()
        disk_wait_s = max(now.monotonic - start_time - cpu_wait_s, 0.0)
        engine.confirm_steps(now, disk_wait_s)
        if is_first:
            reserve_space(self._state_directory, engine.checkpoint)
        if was_failing:
            logger.info("training resumed", extra={"step": engine.checkpoint.step})
        return disk_wait_s / engine.clock.step_period_s
