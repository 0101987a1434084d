"""Archives served forecasts on its own thread, so that no step and no request waits for it."""

import logging
import shutil
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np

from splitcast.archive.records import PREDICTORS, RecordLayout, build_records
from splitcast.archive.scoring import RunningErrors, compute_hourly_totals, compute_running_errors
from splitcast.archive.store import (
    ARCHIVE_DIRECTORY,
    FORECASTS,
    HOURLY_TOTALS,
    RECENT_COMPARISONS,
    SAMPLED_COMPARISONS,
    ArchiveStore,
    RecordTable,
)
from splitcast.errors import CorruptStoreError
from splitcast.history.baselines import predict_persistence, predict_profile
from splitcast.history.history import History
from splitcast.history.site_history import SiteHistory
from splitcast.schema.arrays import Floats
from splitcast.schema.forecast import PROVISIONAL_FLAG, Forecast
from splitcast.schema.problems import Problem
from splitcast.schema.quantities import HORIZONS_MIN
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.system.foreground import take_turns

# The running errors cover both. A 60-minute forecast is still scored if its label is 2 hours late.
RECENT_ORIGIN_COUNT, RECENT_S = 180, 3 * HOUR_S
MAX_PENDING_ORIGINS = 32  # while the disk is stalled or full; the oldest are dropped
TOTALS_RETENTION_S = 400 * DAY_S
LOSS_REPORT_DURATION_S = DAY_S
SIZE_DELETION_SPAN_S = 300  # of the origins that one transaction deletes from a full archive
LIVE_WRITE_PERIOD_S, REPLAY_WRITE_PERIOD_S = 10.0, 0.5  # minimum time between transactions
# For each so many detectors, an origin's forecast may be replaced for one more period before it is
# written. So a large site, whose forecast changes with each of its many posts, writes it only once.
DELAYED_DETECTOR_COUNT = 1000
MAX_IMMEDIATE_BLOCK_COUNT = 4  # the writer computes the baselines of more, to delay no step
UNKNOWN_ERRORS: RunningErrors = {name: [None] * len(HORIZONS_MIN) for name in PREDICTORS}

logger = logging.getLogger(__name__)


class PendingForecast(NamedTuple):
    forecast: Forecast
    fallback: Forecast
    baselines: dict[History, Floats]  # of the blocks that the step thread has computed
    history: SiteHistory
    due_time: float  # monotonic; until then only a later origin makes the writer take it


class ForecastRecorder:
    """Owns the forecasts that await their write to the archive, and the running errors.

    One thread calls `record_forecast`, another `run_writer`, and any thread the getters.
    """

    def __init__(self, configuration: SiteConfiguration) -> None:
        self.configuration = configuration  # replaced when the site reloads it
        self._condition = threading.Condition()
        self._pending: dict[int, PendingForecast] = {}  # by origin
        self._is_stopping = False
        self._recorded_key: object = None
        self._store: ArchiveStore | None = None
        self._scored_bin: int | None = None
        self._failure: str | None = None
        self._loss: tuple[float, str] | None = None  # the monotonic time, and the cause
        self.running_errors = UNKNOWN_ERRORS

    @property
    def has_recorded(self) -> bool:
        """The first forecast should be recorded at once, since it restores the running errors."""
        return self._recorded_key is not None

    def record_forecast(
        self,
        forecast: Forecast,
        history: SiteHistory,
        get_fallback: Callable[[], Forecast],
    ) -> None:
        """Queue `forecast`, unless its origin and readings are unchanged. Does no I/O."""
        # The last blocks get their exact forecasts after the history's last change.
        provisional_count = len(forecast.detector_flags.get(PROVISIONAL_FLAG, ()))
        key = (forecast.origin, forecast.latest_reading, history.version, provisional_count)
        if key == self._recorded_key or forecast.origin <= 0:  # 0: a replay has no data time yet
            return
        if forecast.detector_ids != history.detector_ids:  # the manifest has just changed
            return
        delay_s = len(forecast.detector_ids) // DELAYED_DETECTOR_COUNT * LIVE_WRITE_PERIOD_S
        due_time = time.monotonic() + delay_s * self.has_recorded
        self._recorded_key = key
        blocks = history.blocks if len(history.blocks) <= MAX_IMMEDIATE_BLOCK_COUNT else ()
        baselines = {block: _predict_baselines(block, forecast.origin) for block in blocks}
        fallback = get_fallback()
        with self._condition:
            if earlier := self._pending.get(forecast.origin):
                due_time = earlier.due_time
            entry = PendingForecast(forecast, fallback, baselines, history, due_time)
            if not self._pending:
                self._condition.notify()
            self._pending[forecast.origin] = entry
            if len(self._pending) > MAX_PENDING_ORIGINS:
                del self._pending[next(iter(self._pending))]

    def list_problems(self) -> list[Problem]:
        problems = []
        if self._failure:
            message = f"forecasts are not being archived: {self._failure}"
            remedy = "check the disk and its free space"
            problems.append(Problem("archive_failed", "warning", message, remedy))
        if (loss := self._loss) and time.monotonic() < loss[0] + LOSS_REPORT_DURATION_S:
            message = f"the forecast archive has started anew, because {loss[1]}"
            remedy = "find the cause; the problem clears after a day or a restart"
            problems.append(Problem("archive_lost", "warning", message, remedy))
        return problems

    def run_writer(self) -> None:
        """Write queued forecasts until `stop_writer` is called, and once more after that."""
        is_stopping = False
        while not is_stopping:
            with self._condition:
                self._condition.wait_for(lambda: self._pending or self._is_stopping)
                is_stopping = self._is_stopping
            self.write_pending()
            is_replay = self.configuration.manifest.parameters.replay
            period_s = REPLAY_WRITE_PERIOD_S if is_replay else LIVE_WRITE_PERIOD_S
            with self._condition:
                self._condition.wait_for(lambda: self._is_stopping, period_s)
        self.close_store()

    def stop_writer(self) -> None:
        with self._condition:
            self._is_stopping = True
            self._condition.notify()

    def write_pending(self) -> None:
        """After a failure the forecasts stay queued, and a corrupt archive is set aside."""
        with self._condition:
            entries = list(self._pending.values())
            if entries and time.monotonic() < entries[-1].due_time and not self._is_stopping:
                entries.pop()
        if not entries:
            return
        configuration = self.configuration
        try:
            self._update_archive(configuration, entries)
        except Exception as error:  # no failure of the archive may stop the site
            self.close_store()
            if self._failure != str(error):
                logger.exception("archiving failed")
            self._failure, self.running_errors = str(error), UNKNOWN_ERRORS
            if isinstance(error, CorruptStoreError):
                self._move_archive_aside(configuration)
            return
        self._failure = None
        with self._condition:
            for entry in entries:
                if self._pending.get(entry.forecast.origin) is entry:
                    del self._pending[entry.forecast.origin]

    def close_store(self) -> None:
        if self._store:
            self._store.close()
        self._store = None

    def _update_archive(
        self, configuration: SiteConfiguration, entries: list[PendingForecast]
    ) -> None:
        newest, history = entries[-1].forecast, entries[-1].history
        unit, bin_s = history.parameters.unit, history.grid.bin_s
        if self._store and self._store.is_removed():
            self.close_store()
            self._loss = time.monotonic(), "its file was deleted or replaced"
        aliases = configuration.detector_aliases
        if self._store is None or (self._store.unit, self._store.aliases) != (unit, aliases):
            self.close_store()
            self._store = ArchiveStore(
                configuration.state_directory, unit, is_writer=True, aliases=aliases
            )
        store, end = self._store, newest.origin + 1
        origin_count = max(RECENT_ORIGIN_COUNT, RECENT_S // history.grid.interval_s)
        with store.begin_write():
            for forecast, fallback, baselines, source, _ in entries:
                # First, so that the new records reuse the pages, and SQLite need not move any.
                if oldest := store.find_time(RECENT_COMPARISONS, forecast.origin, origin_count - 2):
                    store.delete_records(RECENT_COMPARISONS, oldest)
                is_past_origin = (forecast.latest_reading or 0) >= forecast.origin  # a slow clock
                if (
                    is_past_origin
                    and store.find_time(FORECASTS, forecast.origin + 1) == forecast.origin
                ):
                    continue
                layout = RecordLayout(source.parameters.unit, forecast.detector_ids)
                missing = [block for block in source.blocks if block not in baselines]
                computed = {x: _predict_baselines(x, forecast.origin) for x in take_turns(missing)}
                joined = source.join_columns((baselines | computed).__getitem__, 1)
                record, comparison = build_records(forecast, fallback, list(joined))
                store.put_record(FORECASTS, forecast.origin, layout, record)
                store.put_record(RECENT_COMPARISONS, forecast.origin, layout, comparison)
                if forecast.origin % bin_s == 0:  # the labels of these origins do not overlap
                    store.put_record(SAMPLED_COMPARISONS, forecast.origin, layout, comparison)
        if not all(block.is_loaded for block in history.blocks):
            return  # the labels are incomplete
        self.running_errors = compute_running_errors(store, history, end)
        if self._scored_bin != newest.origin // bin_s:
            _update_hourly_totals(store, history, newest.origin)
            # Age is relative to the newest reading too, so that a wrong clock deletes nothing.
            _delete_expired(store, configuration, min(newest.origin, newest.latest_reading or 0))
            self._scored_bin = newest.origin // bin_s
        _limit_size(store, configuration.settings.archive_max_megabytes * 10**6, newest.origin)

    def _move_archive_aside(self, configuration: SiteConfiguration) -> None:
        directory = configuration.state_directory / ARCHIVE_DIRECTORY
        destination = directory.with_suffix(".corrupt")
        shutil.rmtree(destination, ignore_errors=True)
        try:
            directory.rename(destination)
            self._loss = time.monotonic(), f"it was corrupt; the old one is in {destination}"
        except OSError as error:
            self._failure = f"{self._failure}; cannot move it to {destination}: {error.strerror}"


def _predict_baselines(block: History, origin: int) -> Floats:
    """Return [2, D, 3]: the values of PREDICTORS[2:]."""
    return np.stack([predict_profile(block, origin), predict_persistence(block, origin)])


def _update_hourly_totals(store: ArchiveStore, history: SiteHistory, origin: int) -> None:
    """Score the last day and, in rotation, one older day whose readings are still in memory."""
    day_count = history.parameters.history_days
    end = origin // HOUR_S * HOUR_S + HOUR_S
    oldest = max(origin, history.latest_timestamp or 0) // HOUR_S * HOUR_S + HOUR_S
    oldest -= day_count * DAY_S
    for age_days in {0, origin // history.grid.bin_s % day_count}:
        day_end = end - age_days * DAY_S
        totals = compute_hourly_totals(
            store, history, max(day_end - DAY_S, oldest), min(day_end, origin + 1)
        )
        layout = RecordLayout(store.unit, ())
        with store.begin_write():
            for hour, hour_totals in totals.items():
                store.put_record(HOURLY_TOTALS, hour, layout, hour_totals.astype("<f8").tobytes())


def _delete_expired(store: ArchiveStore, configuration: SiteConfiguration, now: int) -> None:
    """Delete an hour per transaction, which bounds the write-ahead log."""
    expiry = _find_expiry(store, FORECASTS, now, configuration.settings.archive_days * DAY_S)
    totals_expiry = _find_expiry(store, HOURLY_TOTALS, now, TOTALS_RETENTION_S)
    with store.begin_write():
        store.delete_records(HOURLY_TOTALS, totals_expiry)
    while (oldest := store.find_oldest_time(FORECASTS)) is not None and oldest < expiry:
        with store.begin_write():
            _delete_forecasts(store, min(oldest + HOUR_S, expiry), now)


def _find_expiry(store: ArchiveStore, table: RecordTable[Any], end: int, duration_s: int) -> int:
    """Return the time duration_s before end, not counting gaps of over a day between the rows.

    Any such gap may be the jump of a wrong clock that the site and its feed share.
    """
    while duration_s > 0 and (previous := store.find_time(table, end)) is not None:
        if previous < end - DAY_S:
            end = previous
        else:
            start = store.find_oldest_time(table, end - DAY_S) or previous
            duration_s, end = duration_s - (end - start), start
    return end - duration_s


def _limit_size(store: ArchiveStore, max_byte_count: int, origin: int) -> None:
    """Delete the oldest origins before `origin`, with their share of the running errors."""
    while store.get_byte_count() > max_byte_count:
        if (oldest := store.find_oldest_time(FORECASTS) or origin) >= origin:
            break
        end = min(oldest + SIZE_DELETION_SPAN_S, origin)
        with store.begin_write():
            _delete_forecasts(store, end, origin)
            store.delete_records(RECENT_COMPARISONS, end)


def _delete_forecasts(store: ArchiveStore, end: int, now: int) -> None:
    """The gain report's samples stay until their labels are due."""
    store.delete_records(FORECASTS, end)
    # Scoring a partly deleted hour again would replace its totals by smaller ones.
    store.delete_records(SAMPLED_COMPARISONS, min(end, now - RECENT_S) // HOUR_S * HOUR_S)
