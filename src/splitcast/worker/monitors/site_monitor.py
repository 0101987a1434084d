"""Finds the problems of a running site that its engine cannot see."""

import shutil
import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from splitcast.engine.engine import Engine
from splitcast.engine.recovery import LostSpan
from splitcast.errors import StorageError
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.model.pool_ledger import get_last_withheld_origin
from splitcast.schema.forecast import PROVISIONAL_FLAG
from splitcast.schema.problems import Problem
from splitcast.schema.status import SiteStatus
from splitcast.settings.subscription import get_subscription
from splitcast.storage.common.environment import DATA_FILE
from splitcast.storage.readings.store import FULL_STORE_REMEDY, ReadingStore, compute_map_size
from splitcast.storage.steps.checkpoints import CheckpointStore
from splitcast.worker.history_reader import get_loadable_end
from splitcast.worker.monitors.feed_monitor import (
    STOP_DELAY_FILE,
    FeedMonitor,
    list_detector_problems,
)
from splitcast.worker.monitors.loss_monitor import LossMonitor
from splitcast.worker.monitors.neighbor_problems import (
    list_manifest_problems,
    list_neighbor_problems,
)
from splitcast.worker.monitors.route_monitor import RouteMonitor
from splitcast.worker.runtime import SiteRuntime

MIN_FREE_BYTES = 500_000_000
MAX_STORE_SHARE = 0.75  # of the reading store's maximum size
SPACE_CHECK_INTERVAL_S = 15
MAX_SHED_SHARE = 0.05  # the service level
MIN_UPDATE_SHARE = 0.75  # of the steps; a loaded but healthy host reaches 0.95
MIN_SHEDDING_DISK_SHARE = 0.75  # of the time; a shorter wait for the disk sheds no update
MIN_WINDOW_S = 20
MAX_WINDOW_S = 60


class _Sample(NamedTuple):
    monotonic: float
    update_count: int
    shed_count: int
    disk_time_s: float


class SiteMonitor:
    """Owns the feed and loss monitors, and the recent samples of the training rate."""

    def __init__(
        self, runtime: SiteRuntime, checkpoints: CheckpointStore, readings: ReadingStore
    ) -> None:
        self.feed = FeedMonitor(readings.interval_s, checkpoints.directory.parent / STOP_DELAY_FILE)
        latest_reading = readings.get_latest_timestamp(get_loadable_end())
        self._losses = LossMonitor(checkpoints, readings, latest_reading)
        self._routes = RouteMonitor()
        self._saved_span: LostSpan | None = None
        self._runtime = runtime
        self._checkpoints = checkpoints
        self._samples: deque[_Sample] = deque()
        self._space_problems: list[Problem] = []
        self._space_check_time = 0.0

    def observe_site(self) -> None:
        """Call it after new readings and every few seconds, on a thread that may block."""
        engine = self._runtime.engine
        if engine.recovery.is_complete:
            self._samples.append(sample := self._take_sample())
            while sample.monotonic - self._samples[0].monotonic > MAX_WINDOW_S:
                self._samples.popleft()
        self._losses.check_stores(engine.recovery.lost_span, engine.recovery.last_seen_time)

    def save_lost_span(self) -> bool:
        """Call it before each step. Only if a neighbor shows a new loss, block and return True."""
        if (span := self._runtime.engine.recovery.lost_span) != self._saved_span:
            with suppress(OSError, StorageError):  # `observe_site` reports it
                self._losses.save_span(span)
                self._saved_span = span
                return True
        return False

    def observe_disk(self) -> None:
        self._losses.synchronize_files()
        if time.monotonic() >= self._space_check_time:
            self._space_check_time = time.monotonic() + SPACE_CHECK_INTERVAL_S
            self._space_problems = list_space_problems(self._checkpoints.directory)
            self._space_problems += list_capacity_problems(self._checkpoints.directory.parent)

    def extend_status(self, status: SiteStatus) -> None:
        """Add counters and problems, without blocking."""
        forecast = self._runtime.get_forecast()
        flags = forecast.detector_flags if forecast else {}
        status.commit_time_s = round(self._checkpoints.get_commit_time_s(), 3)
        status.flagged_detectors = {x: len(y) for x, y in flags.items() if x != PROVISIONAL_FLAG}
        loader = self._runtime.loader
        if all(block.is_loaded for block in loader.history.blocks):  # or latest_reading is unknown
            status.add_problems(self.feed.list_problems(status, loader.future_timestamp))
        if forecast and not self.feed.is_stopped(status.origin, status.latest_reading):
            status.add_problems(list_detector_problems(flags, len(forecast.detector_ids)))
        training_problems = list(self._list_training_problems())
        status.add_problems(
            problem
            for problem in list_neighbor_problems(status)
            # A slow site reads its neighbors' frames late, so all of them look stale.
            if not (training_problems and problem.code == "neighbor_stale")
        )
        configuration = self._runtime.recorder.configuration
        errors = self._list_first_connection_errors()
        status.add_problems(self._routes.list_problems(configuration, errors, time.monotonic()))
        # A signed excerpt keeps its revision until one concerns the site, so numbers prove nothing.
        if not get_subscription(configuration):
            status.add_problems(list_manifest_problems(status))
        recovery = self._runtime.engine.recovery
        loss_problems = self._losses.list_problems(recovery.has_listened, recovery.last_seen_time)
        status.add_problems([*training_problems, *self._space_problems, *loss_problems])
        status.add_problems(list_withholding_problems(self._runtime.engine, status.origin))

    def _list_first_connection_errors(self) -> dict[str, str | None]:
        """A neighbor's record, which the checkpoint keeps, has an incarnation once it has sent."""
        network, neighbors = self._runtime.network, self._runtime.engine.neighbors
        return {
            key: edge.error
            for key, edge in (network.edges.items() if network else ())
            if edge.state == "unreachable"
            and key in neighbors
            and not neighbors[key].record.incarnation
        }

    def _take_sample(self) -> _Sample:
        saved = self._runtime.engine.checkpoint  # an idle step has done all that it should
        counts = saved.update_count + saved.idle_count, saved.shed_count - saved.idle_count
        disk_time_s = self._checkpoints.get_commit_time_s() - self._runtime.commit_cpu_wait_s
        return _Sample(time.monotonic(), *counts, disk_time_s)

    def _list_training_problems(self) -> Iterator[Problem]:
        engine, now = self._runtime.engine, self._take_sample()
        oldest = self._samples[0] if self._samples else now
        duration_s = now.monotonic - oldest.monotonic
        disk_share = (now.disk_time_s - oldest.disk_time_s) / max(duration_s, MIN_WINDOW_S)
        shed_count = now.shed_count - oldest.shed_count
        if is_overloaded := shed_count and disk_share < MIN_SHEDDING_DISK_SHARE:
            slot_count = shed_count + now.update_count - oldest.update_count
            yield Problem(
                "training_shed",
                "warning" if shed_count > MAX_SHED_SHARE * slot_count else "info",
                f"the machine is overloaded: {shed_count} of the last {slot_count} steps made no "
                "update, to keep serving",
                "add cores, or move sites or other programs to another machine",
            )
        if duration_s < MIN_WINDOW_S or engine.commit_error:
            return
        rate = (now.update_count - oldest.update_count) / duration_s
        expected_rate = 1 / engine.parameters.step_period_s
        if rate + 1 / duration_s >= MIN_UPDATE_SHARE * expected_rate:  # one step may not be due yet
            return
        effect = f"the site saves {rate:.2f} of its {expected_rate:g} updates per second"
        if disk_share > 1 - MIN_UPDATE_SHARE:
            message = f"the disk is slow: {effect}, and waits for it {disk_share:.0%} of the time"
            remedy = "move state/ to a faster disk, or stop what else uses this one"
            yield Problem("slow_disk", "warning", message, remedy)
        elif not is_overloaded or rate + shed_count / duration_s < MIN_UPDATE_SHARE * expected_rate:
            remedy = "give the site more CPU time; it is overloaded or was paused"
            yield Problem("training_slow", "warning", effect, remedy)


def list_withholding_problems(engine: Engine, origin: int) -> list[Problem]:
    """A start with right clocks withholds `origin`, or the next one if they differ slightly."""
    limit, parameters = get_last_withheld_origin(engine.model.get_pool_state()), engine.parameters
    if parameters.replay or not engine.neighbors or limit <= origin + parameters.interval_s:
        return []
    message = (
        f"this site sends zeros as its embeddings until {format_timestamp(limit)}: its clock is "
        "behind, or a clock was ahead at its start after a restore or a lost state"
    )
    remedy = (
        "correct the clocks of this host and of its neighbors; if the problem remains, wait, or "
        "stop the site and restore a backup from before that start (not possible with replicas)"
    )
    return [Problem("embeddings_withheld", "warning", message, remedy)]


def list_space_problems(directory: Path) -> list[Problem]:
    if (free_bytes := shutil.disk_usage(directory).free) >= MIN_FREE_BYTES:
        return []
    message = f"the disk is nearly full: {free_bytes / 1e6:.0f} MB are free"
    return [Problem("disk_nearly_full", "warning", message, "free space on the disk of state/")]


def list_capacity_problems(state_directory: Path) -> list[Problem]:
    path = state_directory / "readings" / DATA_FILE
    map_size = compute_map_size(path.parent)
    if not path.exists() or (size := path.stat().st_size) < MAX_STORE_SHARE * map_size:
        return []
    message = f"the reading store has {size / (1 << 30):.0f} of at most {map_size >> 30} GiB"
    remedy = f"{FULL_STORE_REMEDY}; a full store takes no post"
    return [Problem("reading_store_nearly_full", "warning", message, remedy)]
