"""The bounded, thread-safe window of the screened readings of one block of detectors."""

import copy
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import pairwise
from typing import Any, TypeVar
from weakref import WeakMethod

import numpy as np

from splitcast.history.deferral import MAX_DEFERRED_VALUE_COUNT, DeferredReadings, start_deferral
from splitcast.history.feed_health import FeedHealth
from splitcast.history.periods import Period, mark_periods, resolve_annotations
from splitcast.history.reports import (
    ScreeningReport,
    Span,
    find_flag_start,
    find_stale_starts,
    find_suspect_spans,
)
from splitcast.history.ring import NO_ROW, Ring
from splitcast.history.screened_readings import ScreenedReadings
from splitcast.history.screening.causes import FIRST_SUSPECT, Cause
from splitcast.history.screening.closures import find_nearby_detectors
from splitcast.history.screening.snapshot import decode_snapshots, encode_snapshot
from splitcast.region.manifest import Link
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock, resolve_aliases
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.time_grid import DAY_S, TimeGrid
from splitcast.settings.annotations import Annotation
from splitcast.system.foreground import leave_foreground

SHIFT_FLAGS = ("implausible", "undecided", "disrupted")
READING_FLAGS = ("stuck", "closed", *SHIFT_FLAGS)
WINDOW_SAMPLE_COUNT = 499  # prime, so that the samples cover every time of day
MIN_SAMPLE_COUNT = 12
RECORDED_VERSION_COUNT = 32  # for `has_changed_before`

_Result = TypeVar("_Result")
_Rows = tuple[Integers, dict[Quantity, Floats]]  # row numbers, and their values [row, D]


class History:
    """The last history_days of readings. Any thread may write or read.

    Readers never wait for screening. Until version changes, they may see a part of a write, unless
    they use `read_one_version`.
    A change that may need days to be screened again is applied to a copy, so it delays no writer.
    """

    def __init__(
        self,
        parameters: RegionParameters,
        detector_ids: Sequence[str],
        links: Iterable[Link] = (),
        aliases: dict[str, str] | None = None,
    ) -> None:
        """links are the region's road graph, which tells a closure from a dead detector."""
        self.parameters = parameters
        self.detector_ids = tuple(detector_ids)
        self.grid = TimeGrid(parameters)
        self.version = 0
        self.deferred: DeferredReadings | None = None  # None if all readings are screened
        self.deferral_count = 0  # of the writes that were deferred, and so kept the version
        self.is_loaded = True  # false while its stored readings are still being loaded
        self.is_damaged = False  # see `mark_damaged`
        self.latest_timestamp: int | None = None
        self.annotations: Sequence[Annotation] = ()
        self.needs_reload = False  # `exclusions` has changed since readings were added
        self.exclusions: frozenset[Period] = frozenset()  # whose readings are omitted
        # Weak, since a cycle that exists at a worker's start is never collected.
        self.saving_method: WeakMethod[Callable[[History], None]] | None = None
        # Results from means older than PAST_AGE_S. It is replaced when any of those changes.
        self.past_results: dict[object, Any] = {}
        # The newest versions, each with the first row whose means it has rewritten.
        self._rewritten_rows: tuple[tuple[int, int], ...] = ()
        self._next_deferred: DeferredReadings | None = None  # for the next deferred write
        self._has_input = False
        self._columns = {detector_id: index for index, detector_id in enumerate(detector_ids)}
        self.aliases = aliases or {}
        self._columns |= {alias: self._columns[key] for alias, key in self.aliases.items()}
        # The screening may still have other links and periods: see `screen_pending_context`.
        self.nearby: Integers = find_nearby_detectors(detector_ids, links)
        self._periods: frozenset[Period] = frozenset()
        self._readings = ScreenedReadings(parameters, self.grid, self.nearby)
        self._health: tuple[object, FeedHealth] | None = None
        self._observed_days: tuple[int, float] | None = None  # with its version
        self._write_lock = threading.RLock()
        self.copy_lock = threading.RLock()  # held while a copy is screened; before _write_lock
        self._concurrent_writes: list[_Rows] | None = None  # which the current copy lacks

    @property
    def blocks(self) -> tuple["History"]:
        """The blocks of a site that has only this one, as `SiteHistory` lists them."""
        return (self,)

    @property
    def complete_timestamp(self) -> int | None:
        """That of a site that has only this block, as in `SiteHistory`."""
        return self.latest_timestamp

    def add_readings(self, block: ReadingBlock) -> None:
        """Merge block. NaN values, unknown detectors and rows before the window are ignored."""
        with self._write_lock:
            self.add_blocks([block])

    def read_one_version(self, read: Callable[[], _Result], timeout_s: float) -> _Result | None:
        """Call `read` between two writes. Return None if one lasts `timeout_s`; -1 is no limit."""
        with leave_foreground():  # or the writer would pause for this thread
            if not self._write_lock.acquire(timeout=timeout_s):
                return None
        try:
            return read()
        finally:
            self._write_lock.release()

    def try_add_readings(
        self, block: ReadingBlock, timeout_s: float = 0, may_defer: bool = False
    ) -> bool:
        """Like add_readings, but return False if another thread is writing for timeout_s.

        With may_defer, readings that resemble the recent ones are screened only with the next
        other change, or by screen_deferred_readings.
        """
        if not self._write_lock.acquire(timeout=timeout_s):
            return False
        try:
            if not (may_defer and self._defer_readings(block)):
                self.add_readings(block)
        finally:
            self._write_lock.release()
        return True

    def screen_deferred_readings(self) -> DeferredReadings | None:
        """Return them if their screening has had the expected result. It waits for no writer."""
        if self.deferred is None or not self._write_lock.acquire(blocking=False):
            return None
        try:
            if deferred := self.deferred:
                self._publish_changes()
            if not (deferred and deferred.is_confirmed(self._readings)):
                return None
            self._next_deferred = deferred.restart_deferral(self._readings, self.version)
            return deferred
        finally:
            self._write_lock.release()

    def add_blocks(self, blocks: Iterable[ReadingBlock]) -> None:
        """Merge blocks. Corrections of many days are screened once, after the last block."""
        is_changed = False
        try:
            for block in blocks:
                for rows, values in self._split_days(block):
                    with self._write_lock:
                        has_deferred = self._write_deferred_readings()
                        if (writes := self._concurrent_writes) is not None:
                            writes.append((rows, values))
                        is_newer = rows[0] > self._readings.targets.latest_row
                        is_changed |= self._readings.write_rows(rows, values) or has_deferred
                        if is_newer and self._readings.snapshot is None:
                            self._publish_changes()
                            is_changed = False
        finally:
            if is_changed:
                self._publish_changes()

    def add_old_blocks(self, blocks: Iterable[ReadingBlock]) -> None:
        """Like add_blocks, on a copy. A concurrent write of the same reading takes precedence."""

        def write_blocks(readings: ScreenedReadings) -> None:
            for block in blocks:
                for rows, values in self._split_days(block):
                    readings.write_rows(rows, values)

        self._update_copy(write_blocks)

    def add_unscreened_readings(self, block: ReadingBlock) -> None:
        """Fill a history that no other thread uses. Call screen_readings after the last block."""
        for rows, values in self._split_days(block):
            self._readings.write_rows(rows, values, is_deferred=True)

    def screen_readings(self) -> None:
        """Screen what add_unscreened_readings has added."""
        self._publish_changes()

    def read_unscreened_readings(self, rows: range) -> ReadingBlock:
        self._end_deferral()
        timestamps = np.arange(rows.start, rows.stop) * self.grid.interval_s
        return ReadingBlock(
            timestamps, self.detector_ids, self._readings.read_unscreened_rows(rows)
        )

    def compare_readings(
        self, block: ReadingBlock, times: range = range(0)
    ) -> tuple[ReadingBlock, bool]:
        """Return the rows of block that would change a reading, and whether it lacks one at times.

        times are Unix seconds. Unless they are empty, they contain all timestamps of block.
        """
        rows, values = self._align_block(block)
        interval_s = self.grid.interval_s
        span = range(-(-times.start // interval_s), -(-times.stop // interval_s))
        if span and (deferred := self.deferred) and span.stop > deferred.rows.start:
            self._end_deferral()
        if not span and (deferred := self.deferred):
            is_changed, has_extra = deferred.compare_rows(self._readings, rows, values), False
        else:
            is_changed, has_extra = self._readings.compare_rows(rows, values, span)
        values = {quantity: array[is_changed] for quantity, array in values.items()}
        return ReadingBlock(rows[is_changed] * interval_s, self.detector_ids, values), has_extra

    def set_annotations(self, annotations: Sequence[Annotation]) -> None:
        """Replace the operator's annotations, and screen the affected readings again."""
        self.declare_annotations(annotations)
        self.screen_pending_context()

    def declare_annotations(self, annotations: Sequence[Annotation]) -> None:
        """Like set_annotations, but their screening only becomes pending."""
        periods, exclusions = resolve_annotations(annotations, self._columns, self.grid.interval_s)
        self.annotations, self._periods = annotations, periods
        if exclusions != self.exclusions:
            with self._write_lock:
                self.needs_reload |= self._has_input
                self.exclusions = exclusions

    def screen_recent_periods(self) -> None:
        """Apply the pending annotations that start within a day of the newest reading, or later."""
        with self._write_lock:
            if self._set_recent_periods(self._readings):
                self._publish_changes()

    def find_pending_row(self) -> int | None:
        """Return the first row whose screening lacks a change of the annotations or of `nearby`."""
        screener = self._readings.screener
        if not np.array_equal(self.nearby, screener.nearby):
            return 0
        return min((item.first_row for item in self._periods ^ screener.periods), default=None)

    def screen_pending_context(self) -> None:
        """Apply all pending annotations and `nearby`. Only recent ones delay the writers."""

        def set_context(readings: ScreenedReadings) -> None:
            readings.set_periods(self._periods)
            readings.set_nearby(self.nearby)

        if self.find_pending_row() is not None:
            self.screen_recent_periods()
        if self.find_pending_row() is not None:
            self._update_copy(set_context)

    def set_links(self, links: Iterable[Link]) -> None:
        """Replace the road graph, and screen the window again if this block's part differs."""
        self.set_nearby(find_nearby_detectors(self.detector_ids, links))

    def set_nearby(self, nearby: Integers) -> None:
        self.nearby = nearby
        self.screen_pending_context()

    def create_empty_copy(self) -> "History":
        """Return a history without readings, with the same detectors, links and annotations."""
        other = History(self.parameters, self.detector_ids, (), self.aliases)
        other.nearby = self.nearby
        other._readings.set_nearby(self.nearby)
        other.set_annotations(self.annotations)
        return other

    def replace_state(self, other: "History") -> None:
        """Take over the readings of other. The annotations and links stay, but may be pending."""
        with self.copy_lock, self._write_lock:
            self._set_recent_periods(other._readings)
            other._readings.update_means()
            self._readings, self._has_input = other._readings, other._has_input
            self.deferred, self.is_damaged = None, False
            is_outdated = other.needs_reload or other.exclusions != self.exclusions
            self.needs_reload = self._has_input and is_outdated
            self.is_loaded = self._readings.has_past_change = True
            self._readings.first_rewritten_row = 0
            self._publish_changes()

    def mark_damaged(self) -> None:
        """Flag all detectors as `warming_up` until `replace_state`. Any value may be wrong."""
        self.is_damaged = True
        self._publish_changes()

    def save_readings(self) -> None:
        """Let the owner replace the readings by a mapping of a file, which frees their memory."""
        if self.saving_method and (save_block := self.saving_method()):
            save_block(self)

    def exchange_readings(self, exchange: Callable[[ScreenedReadings], ScreenedReadings]) -> None:
        """Replace the readings by the result of exchange, which no write runs concurrently with.

        That result gets no new version, so it must be equal to its argument, or the history unused.
        """
        with self.copy_lock, self._write_lock:
            self._end_deferral()
            self._readings, self._has_input = exchange(self._readings), True
            latest_row, self._health = self._readings.targets.latest_row, None
            self.past_results, self._observed_days = {}, None
            self.latest_timestamp = latest_row * self.grid.interval_s if latest_row >= 0 else None

    @property
    def has_unsaved_days(self) -> bool:
        """Whether a complete day has changed since the last export_snapshot."""
        return self._readings.screener.has_unsaved_days

    def mark_days_saved(self) -> None:
        """Another process has exported a snapshot of this block's file."""
        self._readings.screener.has_unsaved_days = False

    def export_snapshot(self, includes_saved: bool = False) -> bytes | None:
        """Return the results of screening, if any. Without includes_saved, only new ones."""
        if not (includes_saved or self.has_unsaved_days):
            return None
        with self._write_lock:
            self.screen_deferred_readings()
            snapshot = self._readings.snapshot  # which a block without readings has not used
            snapshot = snapshot or self._readings.screener.create_snapshot(self.detector_ids)
        return encode_snapshot(snapshot) if snapshot.checkpoints else None

    def import_snapshot(self, *contents: bytes) -> None:
        """Use results of export_snapshot in the first screening, as far as they fit the readings.

        Each detector gets the state of the one of contents that has it.
        """
        self._readings.snapshot = decode_snapshots(contents, self.detector_ids)

    def has_detector(self, detector_id: str) -> bool:
        """Return whether detector_id is an own detector, or an alias of one."""
        return detector_id in self._columns

    def get_columns(self, detector_ids: Iterable[str]) -> list[int]:
        """Return the columns of those `detector_ids` that are own detectors or their aliases."""
        return [self._columns[key] for key in detector_ids if key in self._columns]

    def find_readings(self, rows: Integers | range, columns: int | Integers) -> Booleans:
        """Return where the target has a reading, usable or not. Array arguments are broadcast."""
        deferred = self.deferred  # before the ring, to which another thread may move its readings
        is_present = np.asarray(self._readings.targets.read_rows(rows, columns)[..., 0] >= 0)
        if deferred:
            is_present |= deferred.find_readings(rows, columns, self.parameters.target)
        return is_present

    def has_quantity(self, quantity: Quantity) -> bool:
        """Return whether any reading of quantity was added."""
        return quantity in self._readings.means

    def read_means(
        self, end_times: Integers, quantity: Quantity | None = None, is_padded: bool = False
    ) -> Floats:
        """Return [*end_times.shape, D]: the mean usable reading in the bin before each end time.

        The result is a new float32 array, NaN without a usable reading. quantity defaults to the
        target. The readings of a closure, an event or a shift are usable only while it lasts.
        `is_padded` is that of `Ring.read_floats`.
        """
        ring = self._readings.means.get(quantity or self.parameters.target)
        if ring is None:
            return np.full((*end_times.shape, len(self.detector_ids)), np.nan, np.float32)
        return ring.read_floats(end_times // self.grid.interval_s - 1, is_padded)

    def has_changed_before(self, end_time: int, version: int) -> bool:
        """Return False only if `read_means` up to `end_time` is the same as at `version`.

        A mean that has merely left the window counts as unchanged.
        """
        rows = [row for number, row in self._rewritten_rows if number > version]
        is_recorded = len(rows) < RECORDED_VERSION_COUNT
        return not is_recorded or min(rows, default=NO_ROW) < end_time // self.grid.interval_s

    def get_mean_ring(self, quantity: Quantity) -> Ring:
        """Return the ring of read_means, by the last row of each bin. Do not write to it."""
        ring = self._readings.means.get(quantity)  # another thread may have replaced the readings
        return ring or Ring(1, len(self.detector_ids), np.float32)

    def read_usable_rows(self, rows: Integers, quantity: Quantity) -> Floats:
        """Return [*rows.shape, D]: the readings that read_means averages, and otherwise NaN."""
        return self._readings.read_usable_rows(rows, quantity)

    def read_hour_means(self, end_times: Integers) -> Floats:
        """Return [*end_times.shape, D]: the mean of the target's bins in the hour before each time.

        Times are rounded down to a multiple of bin_s. NaN if under half of the bins are usable.
        """
        return self._readings.hour_means.read_floats(end_times // self.grid.bin_s - 1)

    def sample_window(
        self, quantity: Quantity, read_means: Callable[[Integers, Quantity], Floats] | None = None
    ) -> Floats:
        """Return [sample, D]: bin means at fixed times of the window, and the newest few.

        The fixed times keep a statistic of them steady. A detector with under MIN_SAMPLE_COUNT
        also gets dense ones from the window's end. read_means replaces the method of that name.
        """
        read_means = read_means or self.read_means
        samples = read_means(self.list_sample_times(), quantity)
        counts = (samples >= 0).sum(axis=0)
        if not (is_sparse := (counts > 0) & (counts < MIN_SAMPLE_COUNT)).any():
            return samples
        dense = read_means(self.list_sample_times(is_dense=True), quantity)
        return np.vstack([samples, np.where(is_sparse, dense, np.float32(np.nan))])

    def list_sample_times(self, is_dense: bool = False) -> Integers:
        """Return the end times of the samples of `sample_window`."""
        grid, newest = self.grid, (self.latest_timestamp or 0) + self.grid.interval_s
        duration_s = self.parameters.history_days * DAY_S
        if is_dense:
            duration_s = duration_s * MIN_SAMPLE_COUNT // WINDOW_SAMPLE_COUNT
        phases = np.arange(WINDOW_SAMPLE_COUNT) * duration_s // WINDOW_SAMPLE_COUNT
        ages_s = np.concatenate([(newest - phases) % duration_s, np.arange(4) * grid.bin_s])
        return np.asarray(newest - ages_s // grid.interval_s * grid.interval_s)

    def read_actuals(self, end_times: Integers, detector_id: str | None = None) -> Floats:
        """Like read_means, but with past closures and events, and optionally of one detector."""
        column = None if detector_id is None else self._columns[detector_id]
        return self._readings.read_actual_values(end_times // self.grid.interval_s - 1, column)

    def find_unlearned_bins(self, end_times: Integers) -> Booleans:
        """Return [*end_times.shape, D]: the bins that read_means shows, but that are no labels.

        They end in a declared event, or in a followed shift of any quantity.
        """
        screener, rows = self._readings.screener, end_times // self.grid.interval_s - 1
        is_unlearned = mark_periods(screener.periods, "event", rows, len(self.detector_ids))
        for shift in self._readings.get_shifts().values():
            if not shift.is_wrong:  # a wrong shift masks only its own quantity
                is_shifted = shift.mark_columns(len(self.detector_ids))
                is_unlearned |= (rows >= shift.first_row)[..., None] & is_shifted
        return is_unlearned

    def get_observed_days(self) -> float:
        """Return the days of usable readings of the detector that has the most."""
        version, entry = self.version, self._observed_days
        if entry is None or entry[0] != version:
            entry = self._observed_days = version, float(self._readings.get_observed_days().max())
        return entry[1]

    def get_mean_values(self) -> Floats:
        """Return [D]: the mean usable reading of the window, NaN if there is none."""
        return self._readings.get_mean_values()

    def get_detector_flags(self, origin: int, is_shared: bool = False) -> dict[str, list[str]]:
        """Return the detector ids under each flag that applies at origin. Omits empty lists.

        is_shared is whether the neighbors' traffic has moved like the site's.
        """
        flags = self.get_health(origin).list_flags(self.detector_ids, is_shared)
        return flags | {"warming_up": [*self.detector_ids]} if self.is_damaged else flags

    def find_flag_starts(
        self, origin: int, served_flags: dict[str, list[str]]
    ) -> dict[str, dict[str, int]]:
        """Return, by flag and detector, the Unix time at which the flagged condition began.

        served_flags, of a recent forecast, show whether the neighbors share an unexplained shift.
        """
        flags = self.get_detector_flags(origin)
        if not {*flags.get("undecided", ())}.isdisjoint(served_flags.get("disrupted", ())):
            flags = self.get_detector_flags(origin, is_shared=True)
        shift_start = self.get_health(origin).get_shift_start()
        deviation_starts = self.get_health(origin).get_deviation_starts()
        starts: dict[str, dict[str, int]] = {}
        if stale_ids := flags.get("stale"):  # which may be a third of a large site, for weeks
            times = find_stale_starts(self._readings, np.array(self.get_columns(stale_ids)), origin)
            if stale := {x: y for x, y in zip(stale_ids, times.tolist(), strict=True) if y}:
                starts["stale"] = stale
        for flag in READING_FLAGS:
            for detector_id in flags.get(flag, ()):
                start = find_flag_start(self._readings, self._columns[detector_id], origin, flag)
                if start is not None:
                    if flag in ("stuck", "implausible"):
                        start = min(start, self.find_speed_fault_start(detector_id) or start)
                    start = min(start, shift_start or start) if flag in SHIFT_FLAGS else start
                    if flag == "undecided":
                        column = self._columns[detector_id]
                        start = min(start, deviation_starts.item(column))
                        start = min(start, self.get_health(origin).get_doubt_start(column) or start)
                    starts.setdefault(flag, {})[detector_id] = start
        return starts

    def find_speed_fault_start(self, detector_id: str) -> int | None:
        """Return since when the detector's speeds beside another target are masked, if they are."""
        readings, column = self._readings, self._columns[detector_id]
        if readings.target == "speed" or not self.has_quantity("speed"):
            return None
        stop = readings.targets.latest_row + 1
        rows = range(stop - readings.window_rows, stop)
        causes, is_present = (array[:, 0] for array in readings.read_speed_causes(rows, column))
        last_usable = np.flatnonzero(is_present & (causes < FIRST_SUSPECT)).max(initial=-1)
        masked = np.flatnonzero(is_present[last_usable + 1 :])
        return rows[last_usable + 1 + masked[0]] * self.grid.interval_s if len(masked) else None

    def find_confirmation_time(self, detector_id: str) -> int | None:
        """Return the start of the detector's newest confirmed level, if it is in the window."""
        readings, column = self._readings, self._columns[detector_id]
        rows = [
            period.first_row
            for period in readings.screener.periods
            if period.kind == "confirmed_level"
            and column in period.columns
            and period.first_row > readings.targets.latest_row - readings.targets.capacity
        ]
        return max(rows) * self.grid.interval_s if rows else None

    def find_level_starts(self) -> Integers:
        """Return [D]: the Unix time from which each detector's level is confirmed, or 0."""
        return self._readings.find_level_starts()

    def get_screening_report(self, origin: int) -> ScreeningReport:
        """Return what screening found in the day before origin."""
        return self.get_health(origin).report

    def get_suspect_spans(self, detector_id: str, start: int, end: int) -> list[Span]:
        """Return the spans of suspect readings between the Unix times start and end."""
        return find_suspect_spans(self._readings, self._columns[detector_id], start, end)

    def get_level_limits(self, detector_id: str) -> tuple[float, float]:
        """Return the detector's highest usual hourly mean, and its highest plausible reading."""
        reference, column = self._readings.screener.state.reference, self._columns[detector_id]
        if reference is None:
            return np.nan, np.nan
        return reference.peak.item(column), reference.ceiling.item(column)

    def unmask_levels(self, ceiling: float) -> None:
        """Let read_actuals show the readings up to ceiling that are masked for their level."""
        targets, cause_ring = self._readings.targets, self._readings.screener.causes
        rows = range(targets.latest_row + 1 - self._readings.window_rows, targets.latest_row + 1)
        causes = cause_ring.read_rows(rows)
        is_level = np.isin(causes, (Cause.EXCESS, Cause.WRONG_SCALE))
        causes[is_level & (targets.read_rows(rows) <= ceiling)] = Cause.NONE
        cause_ring.write_rows(rows, causes)

    def get_health(self, origin: int) -> FeedHealth:
        """Return the state of each detector at origin."""
        key, entry = (self.version, origin), self._health  # another thread may replace it
        if entry is None or entry[0] != key:
            entry = self._health = key, FeedHealth(self._readings, origin)
        return entry[1]

    def _publish_changes(self) -> None:
        with self._write_lock:
            self._write_deferred_readings()
            self._readings.update_means()
            latest_row = self._readings.targets.latest_row
            self.latest_timestamp = latest_row * self.grid.interval_s if latest_row >= 0 else None
            if self._readings.has_past_change:
                self._readings.has_past_change, self.past_results = False, {}
            entry = self.version + 1, self._readings.first_rewritten_row
            self._rewritten_rows = (*self._rewritten_rows, entry)[-RECORDED_VERSION_COUNT:]
            self._readings.first_rewritten_row = NO_ROW
            self.version += 1
            self._next_deferred = None
            self._health = None  # which would keep replaced readings in memory

    def _set_recent_periods(self, readings: ScreenedReadings) -> bool:
        """Give readings the changed periods of its last day. Return whether there are any."""
        periods = readings.screener.periods
        first_row = readings.targets.latest_row - DAY_S // self.grid.interval_s
        if changed := {item for item in periods ^ self._periods if item.first_row >= first_row}:
            readings.set_periods(periods ^ changed)
        return bool(changed)

    def _defer_readings(self, block: ReadingBlock) -> bool:
        """Return whether block is now deferred. The caller holds the write lock."""
        if sum([array.size for array in block.values.values()]) > MAX_DEFERRED_VALUE_COUNT:
            return False
        columns = self.get_columns(block.detector_ids)
        if self.exclusions or len({*columns}) < len(block.detector_ids):  # unknown or aliased ids
            (rows, values), columns = self._align_block(block), [*range(len(self.detector_ids))]
        else:
            rows, values = block.timestamps // self.grid.interval_s, block.values
        deferred = self.deferred or self._next_deferred
        deferred = deferred or start_deferral(self._readings, self.version)
        deferred = deferred and deferred.add_rows(self._readings, rows.tolist(), columns, values)
        if deferred:
            timestamp = deferred.latest_row * self.grid.interval_s
            self.latest_timestamp = max(self.latest_timestamp or 0, timestamp)
            self.deferred = deferred
            self.deferral_count += 1
        return deferred is not None

    def _write_deferred_readings(self) -> bool:
        """Move them to the rings, and return whether there were any. The caller publishes them."""
        if (deferred := self.deferred) is None:
            return False
        rows, values = deferred.get_posted_rows()
        if (writes := self._concurrent_writes) is not None:
            writes.append((rows, values))
        self._readings.write_rows(rows, values, is_deferred=True)
        self.deferred = self._next_deferred = None
        return True

    def _end_deferral(self) -> None:
        """Like screen_deferred_readings, but wait for other writers."""
        if self.deferred:
            with self._write_lock:
                self.screen_deferred_readings()

    def _update_copy(self, update: Callable[[ScreenedReadings], object]) -> None:
        """Apply update to a copy of the readings, screen that, and replace the readings by it."""
        with self.copy_lock:
            with self._write_lock:
                self._end_deferral()
                grid = self._readings.grid  # whose cache other threads extend
                readings = copy.deepcopy(self._readings, {id(grid): grid})
                self._concurrent_writes = []
            try:
                update(readings)
                readings.update_means()
                with self._write_lock:
                    for rows, values in self._concurrent_writes:
                        readings.write_rows(rows, values)
                    self._set_recent_periods(readings)
                    readings.update_means()
                    self._readings = readings
                    self._publish_changes()
            finally:
                self._concurrent_writes = None
        self.save_readings()

    def _split_days(self, block: ReadingBlock) -> Iterator[_Rows]:
        rows, values = self._align_block(block)
        days = rows * self.grid.interval_s // DAY_S
        day_starts = [0, *(days[1:] != days[:-1]).nonzero()[0] + 1] if len(rows) else []
        for start, stop in pairwise([*day_starts, len(rows)]):
            yield rows[start:stop], {key: item[start:stop] for key, item in values.items()}

    def _align_block(self, block: ReadingBlock) -> _Rows:
        """Return the rows of block that have a reading, and their values in this site's columns."""
        block = resolve_aliases(block, self.aliases)
        aligned = dict(block.values)
        if block.detector_ids != self.detector_ids:
            sources = [i for i, name in enumerate(block.detector_ids) if name in self._columns]
            columns = [self._columns[block.detector_ids[index]] for index in sources]
            for quantity, values in block.values.items():
                shape = len(values), len(self.detector_ids)
                aligned[quantity] = np.full(shape, np.nan, np.float32)
                aligned[quantity][:, columns] = values[:, sources]
        self._has_input = True
        if (exclusions := self.exclusions) and len(block.timestamps):
            rows = block.timestamps // self.grid.interval_s
            is_excluded = mark_periods(exclusions, "unknown_period", rows, len(self.detector_ids))
            aligned = {x: np.where(is_excluded, np.float32(np.nan), y) for x, y in aligned.items()}
        has_reading = np.zeros(len(block.timestamps), np.bool_)
        for values in aligned.values():
            has_reading |= (values >= 0).any(axis=1)
        if not has_reading.all():
            aligned = {name: values.compress(has_reading, 0) for name, values in aligned.items()}
        return block.timestamps[has_reading] // self.grid.interval_s, aligned
