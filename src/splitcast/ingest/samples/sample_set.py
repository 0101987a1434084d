"""The samples of one input, which arrive in any order and leave in windows of time.

Only a batch or a window is in memory at once (journal/import-memory.md).
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from datetime import tzinfo
from functools import cache, cached_property
from itertools import pairwise
from typing import NamedTuple
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples.cells import Column, quote_text
from splitcast.ingest.samples.daylight_saving import UNDETERMINED, RepeatedRows, assign_passes
from splitcast.ingest.samples.detector_index import UNKNOWN_DETECTOR, DetectorIndex
from splitcast.ingest.samples.evidence import Evidence
from splitcast.ingest.samples.gaps import encode_keys
from splitcast.ingest.samples.lane_history import LaneHistory
from splitcast.ingest.samples.lanes import Lanes
from splitcast.ingest.samples.samples import (
    REJECTED,
    SAMPLE_TYPE,
    Findings,
    InputFacts,
    Samples,
    get_keys,
    has_value,
)
from splitcast.ingest.samples.source import SourceDescription, format_option
from splitcast.ingest.samples.spool import Spool
from splitcast.ingest.samples.timestamps import INVALID_TIME, TimeParser, format_timestamp
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S

WINDOW_SAMPLE_COUNT = 1 << 16
MAX_CACHED_TIME_COUNT = 600_000  # a file that is sorted by detector repeats a year of minutes
MAX_UNKNOWN_DETECTOR_COUNT = 100_000


@dataclass(frozen=True)
class ReadContext:
    """What every format needs in order to read an input."""

    description: SourceDescription
    default_time_zone: str
    detectors: DetectorIndex
    now: float
    stored_units: Mapping[Quantity, str]
    interval_s: int | None = None  # None lets each input decide its own
    max_cell_count: int | None = None  # set for a request, whose memory must stay small
    source: str = ""  # the name of the input, for messages
    decimal_marks: frozenset[str] = frozenset(".,")  # those that the input's cells can prove
    is_quantity_default: bool = False  # description.quantity is the region's target, not an option
    is_pulled: bool = False  # a record that does not fit the site table can then wait for another
    max_start: float = np.inf  # a row that starts later counts as future, even if it is past
    max_end: float = np.inf  # as does one that ends later
    lane_history: LaneHistory | None = None  # of earlier inputs; each input updates it

    def get_future_limit(self) -> float:
        return min(self.now, self.max_start)


class _Run(NamedTuple):
    """A batch in the spool, sorted by hour."""

    offset: int
    hours: NDArray[np.int64]  # distinct and ascending
    bounds: NDArray[np.intp]  # the index of each hour's first sample, and the sample count


class SampleSet:
    """Collects the samples of one input, and resolves their detectors and times.

    Call add_samples for each batch, then resolve_clock_changes, and then iterate_windows.
    """

    def __init__(
        self,
        context: ReadContext,
        facts: InputFacts,
        evidence: Evidence | None = None,
        zone: tzinfo | None = None,
        has_end_column: bool = False,
    ) -> None:
        description = context.description
        self.facts = facts
        self.findings = Findings(facts.is_matrix)
        evidence = evidence or Evidence(description)
        self.time_parser = TimeParser(
            zone or ZoneInfo(description.time_zone or context.default_time_zone),
            evidence,
            0 if context.max_cell_count else MAX_CACHED_TIME_COUNT,
        )
        position = evidence.require_value("time_position")
        self.is_end_time = (
            position == "end" if position and not has_end_column else facts.is_end_time
        )
        self.time_parser.is_end_time = self.is_end_time
        self.occupancy_counts = np.zeros(2, np.int64)  # positive values up to 1, and up to 100
        self.has_several_times, self._first_timestamp = False, 0
        self.sample_count = 0  # including the rejected ones
        self.unplaced_count = 0  # samples with either an unreadable time or an empty id
        self.context = context
        self.lanes: Lanes | None = None  # if it is set, each sample's detector is a series of it
        self._unspooled: list[Samples] = []  # at most a window, so a live request needs no spool
        self._runs: list[_Run] = []
        self._repeated_hours: list[tuple[Samples, NDArray[np.int64]]] = []  # with the second pass
        self._skipped_hour_ends: list[Samples] = []
        self.direction = 0  # positive if the rows are oldest first, negative if newest first

    @cached_property
    def _spool(self) -> Spool:
        return Spool()

    def count_series(self) -> int:
        """Return the upper bound of Samples["detector"]."""
        return len(self.context.detectors.detector_ids if self.lanes is None else self.lanes)

    def get_detector_id(self, series: int) -> str:
        index = series if self.lanes is None else int(self.lanes.list_detectors()[series])
        return self.context.detectors.detector_ids[index]

    def add_samples(
        self,
        samples: Samples,
        detectors: Column,
        times: Column | None,
        series: NDArray[np.int32] | None = None,
    ) -> None:
        """Add a batch. Without `times`, its timestamps are already Unix seconds.

        An input with `lanes` passes the `series` of each sample.
        """
        self.sample_count += len(samples)
        if "occupancy" in self.facts.quantities:
            values = samples["occupancy"][(samples["occupancy"] > 0) & (samples["period_s"] >= 0)]
            self.occupancy_counts += [np.count_nonzero(values <= limit) for limit in (1, 100)]
        if series is None:
            series = detectors.map_texts(self.context.detectors.get_index, np.int32)
        samples["detector"] = series
        is_valid, repeated_times = np.ones(len(samples), np.bool_), None
        if times is not None:
            first, second, periods = self.time_parser.parse_texts(times.texts)
            samples["timestamp"] = first[times.codes]
            if np.count_nonzero(periods):
                self._apply_ranges(samples, periods[times.codes].astype(np.int32))
            if np.count_nonzero((first != second) | (first == INVALID_TIME)):
                is_valid = ((first != INVALID_TIME) & (first <= second))[times.codes]
                shifts = np.where(first < second, second - first, 0)[times.codes]
                repeated_times = np.where(shifts, samples["timestamp"] + shifts, 0)
                is_unplaced = (first == INVALID_TIME)[times.codes] & (samples["detector"] >= 0)
                self.unplaced_count += int(np.count_nonzero(is_unplaced))
                self.findings.add_rejections(
                    samples,
                    ~is_valid,
                    "invalid_timestamp",
                    lambda index: self.time_parser.describe_error(times.get_text(index)),
                )
        if np.count_nonzero(is_unknown := is_valid & (samples["detector"] == UNKNOWN_DETECTOR)):
            self._reject_unknown_detectors(samples, detectors, is_unknown)
            is_valid &= ~is_unknown
        if repeated_times is not None and (is_repeated := is_valid & (repeated_times > 0)).any():
            self._repeated_hours.append((samples[is_repeated], repeated_times[is_repeated]))
            # A short input may have too few other rows to show its order.
            signs, mask = np.sign(np.diff(samples["timestamp"][is_valid])), is_repeated[is_valid]
            is_same_detector = np.diff(samples["detector"][is_valid]) == 0
            weights = is_same_detector if is_same_detector.any() else 1
            self.direction += int((signs * weights)[mask[1:] != mask[:-1]].sum())
            is_valid &= ~is_repeated
        if starts := self.time_parser.skipped_hour_starts:
            is_at_change = is_valid & np.isin(samples["timestamp"], list(starts))
            self._skipped_hour_ends.append(samples[is_at_change])
            is_valid &= ~is_at_change
        if np.count_nonzero(is_valid) < len(samples):
            samples = np.compress(is_valid, samples)
        self._keep_samples(samples)
        if self.has_several_times:
            self.direction += int(np.sign(np.diff(samples["timestamp"])).sum())

    def add_resolved_samples(self, samples: Samples) -> None:
        """Add those of another SampleSet of the same detectors."""
        self.sample_count += len(samples)
        self._keep_samples(samples)

    def get_unit(self, quantity: Quantity) -> str | None:
        """Return the unit of `quantity` that the input or the description states."""
        description = self.context.description
        return self.facts.units.get(quantity) or getattr(description, f"{quantity}_unit")

    def round_inclusive_periods(self, periods: NDArray[np.int32]) -> NDArray[np.int32]:
        """Add the last second or minute to the `periods` of ranges such as 08:00-08:14."""
        is_undivided = (self.context.interval_s or HOUR_S) % np.maximum(periods, 1) != 0
        rounded = periods + (is_undivided & (periods % 5 == 4))
        for period_s in np.unique(periods[is_undivided & (periods % 300 == 240)]):
            is_short = periods == period_s
            # Among rows such as 08:00-08:15, it is a minute short.
            if np.count_nonzero(periods == period_s + 60) <= np.count_nonzero(is_short):
                rounded[is_short] += 60
        return np.asarray(rounded, np.int32)

    def resolve_clock_changes(self) -> None:
        """Call this after the last batch."""
        self._resolve_skipped_hours()
        self._resolve_repeated_hours()

    def iterate_windows(self) -> Iterator[Samples]:
        """Yield all samples, in ascending spans of whole hours, which split no interval.

        Samples with the same timestamp keep their order.
        """
        if not self._runs:
            if batches := self._unspooled:
                yield np.concatenate(batches) if len(batches) > 1 else batches[0].copy()
            return
        hours, indexes = np.unique(
            np.concatenate([run.hours for run in self._runs]), return_inverse=True
        )
        counts = np.bincount(indexes, np.concatenate([np.diff(run.bounds) for run in self._runs]))
        _, starts = np.unique(
            (np.cumsum(counts) - counts) // WINDOW_SAMPLE_COUNT, return_index=True
        )
        limits = np.append(hours[starts], hours[-1] + 1)
        bounds = np.array([run.bounds[np.searchsorted(run.hours, limits)] for run in self._runs])
        for firsts, ends in pairwise(bounds.T):
            window, position = np.empty((ends - firsts).sum(), SAMPLE_TYPE), 0
            for index in np.flatnonzero(ends > firsts):
                part = window[position : position + ends[index] - firsts[index]]
                offset = self._runs[index].offset + int(firsts[index]) * SAMPLE_TYPE.itemsize
                self._spool.read_into(offset, part.view(np.uint8).data)
                position += len(part)
            yield window

    def reject_future(
        self, samples: Samples, starts: NDArray[np.int64], subject: str, max_end: float = np.inf
    ) -> Samples:
        """`max_end` needs aligned `samples`."""
        limit = self.context.get_future_limit()
        is_future = starts > limit
        if max_end < np.inf:
            is_future |= samples["timestamp"] + samples["period_s"] > max_end
        if not np.count_nonzero(is_future):
            return samples
        is_counted = is_future & (samples["period_s"] != REJECTED) & has_value(samples)
        self.findings.future_rows.add_rows(samples[is_counted], starts[is_counted], limit)
        clock = "it is" if limit == self.context.now else "the input ends at"
        message = f"{subject} the future; {clock} {format_timestamp(limit)}"
        return self.findings.reject_samples(samples, is_future, "future", message)

    def _apply_ranges(self, samples: Samples, periods: NDArray[np.int32]) -> None:
        """Set the `periods` of times that are ranges. Among end times, move those to their end."""
        periods = self.round_inclusive_periods(periods) * (samples["period_s"] != REJECTED)
        is_range = periods > 0
        # A range may end a little before the period that its row states, or at its last minute.
        stated, shortfalls = samples["period_s"], samples["period_s"] - periods
        is_inclusive = (shortfalls > 0) & (shortfalls <= np.maximum(stated // 10, 1))
        is_inclusive |= (shortfalls == 60) & (periods % 60 == 0)
        samples["period_s"][is_range] = np.where(is_inclusive, stated, periods)[is_range]
        if self.is_end_time:
            samples["timestamp"] += samples["period_s"] * is_range

    def _reject_unknown_detectors(
        self, samples: Samples, detectors: Column, is_unknown: NDArray[np.bool_]
    ) -> None:
        is_empty = is_unknown & detectors.map_texts("".__eq__, np.bool_)
        self.findings.add_rejections(samples, is_empty, "malformed", "detector_id is empty")
        self.unplaced_count += int(np.count_nonzero(is_empty))
        is_unknown = is_unknown & ~is_empty
        hint = f"; for an id of several parts, set {format_option('detector_column', 'A,B')}"
        self.findings.add_rejections(
            samples,
            is_unknown,
            "unknown_detector",
            lambda index: (
                f"unknown detector_id {quote_text(detectors.get_text(index))}: it does not belong "
                f"to this site{hint if self.facts.has_unread_columns else ''}"
            ),
        )
        if len(self.findings.unknown_detectors) < MAX_UNKNOWN_DETECTOR_COUNT:
            for code in np.unique(detectors.codes[is_unknown]).tolist():
                self.findings.unknown_detectors[detectors.texts[code]] = None

    def _resolve_skipped_hours(self) -> None:
        """Reject the surplus row where a clock change makes the end times 02:00 and 03:00 equal.

        A row with 0 is only a placeholder. Two rows with different values above 0 are rejected.
        """
        if not self._skipped_hour_ends:
            return
        samples, self._skipped_hour_ends = np.concatenate(self._skipped_hour_ends), []
        _, groups = np.unique(get_keys(samples), return_inverse=True)
        values = np.where(samples["period_s"] >= 0, samples[self.facts.quantities[0]], np.nan)
        largest, smallest = np.full((2, len(samples)), np.nan, np.float32)
        np.fmax.at(largest, groups, values)
        np.fmin.at(smallest, groups, np.where(values > 0, values, np.nan))
        mask = (values < largest[groups]) | (smallest < largest)[groups]
        message = f"two periods end at {{time}}: {self.time_parser.describe_transition(False)}"
        self._keep_samples(
            self.findings.reject_samples(samples, mask, "invalid_timestamp", message)
        )

    def _resolve_repeated_hours(self) -> None:
        if not self._repeated_hours:
            return
        samples, second_times = map(np.concatenate, zip(*self._repeated_hours, strict=True))
        self._repeated_hours = []
        context = self.context
        # Without a stated period, a detector's rows cover at most the grid that they lie on.
        grids = np.full(self.count_series(), context.interval_s or HOUR_S, np.int64)
        np.gcd.at(grids, samples["detector"], samples["timestamp"])
        period_s = context.description.source_interval or self.facts.period_s
        periods = np.where(
            samples["period_s"] > 0, samples["period_s"], period_s or grids[samples["detector"]]
        )
        ends = np.array([samples["timestamp"], second_times]) + periods * (not self.is_end_time)
        distances = self._measure_distances(samples, second_times)
        max_delays = self._find_max_delays(samples, periods)
        rows = RepeatedRows(samples, periods, context.now - ends, distances, max_delays)
        passes = assign_passes(rows, self.direction, cache(self._has_duplicates))
        samples["timestamp"] = np.where(passes == 1, second_times, samples["timestamp"])
        transition = self.time_parser.describe_transition(is_repeated=True)
        message = (
            f"the rows do not hold both passes in order, and {transition}. A live feed that is "
            f"never an hour late can declare {format_option('max_delay', 'SECONDS')}"
        )
        mask = passes == UNDETERMINED
        self._keep_samples(
            self.findings.reject_samples(samples, mask, "invalid_timestamp", message)
        )

    def _measure_distances(
        self, samples: Samples, second_times: NDArray[np.int64]
    ) -> NDArray[np.float64]:
        """Return RepeatedRows.distances_s, with inf where a detector has no row within a day."""
        keys = encode_keys(samples["detector"], np.array([samples["timestamp"], second_times]))
        distances = np.full(keys.shape, np.inf)
        days = np.unique(second_times // DAY_S)[:, None] + [-1, 0, 1]
        for window in self.iterate_windows():
            others = window[np.isin(window["timestamp"] // DAY_S, days)]
            other_keys = np.sort(encode_keys(others["detector"], others["timestamp"]))
            bounds = np.concatenate([[-DAY_S], other_keys, [keys.max() + DAY_S]])
            indexes = other_keys.searchsorted(keys[0], "right"), other_keys.searchsorted(keys[1])
            gaps = [keys[0] - bounds[indexes[0]], bounds[indexes[1] + 1] - keys[1]]
            distances = np.minimum(distances, gaps)
        return np.where(distances < DAY_S, distances, np.inf)

    def _find_max_delays(self, samples: Samples, periods: NDArray[np.int64]) -> NDArray[np.float64]:
        """Return RepeatedRows.max_delays_s, with inf where a detector has an older row."""
        context = self.context
        if context.description.max_delay is None:
            return np.full(len(samples), np.inf)
        oldest = np.full(self.count_series(), context.now)
        for window in self.iterate_windows():
            np.minimum.at(oldest, window["detector"], window["timestamp"])
        delays = context.now - oldest[samples["detector"]] - periods * (not self.is_end_time)
        max_delay = context.description.max_delay
        return np.where(delays <= max_delay, max_delay, np.inf)

    def _has_duplicates(self) -> bool:
        keys = map(get_keys, self.iterate_windows())
        return any((np.diff(np.sort(window_keys)) == 0).any() for window_keys in keys)

    def _keep_samples(self, samples: Samples) -> None:
        mask, message = samples["timestamp"] < 0, "{time} is before 1970"
        samples = self.findings.reject_samples(samples, mask, "invalid_timestamp", message)
        # An end time is compared with the clock again, once its period is known.
        starts = samples["timestamp"] - HOUR_S * self.is_end_time
        if len(self.reject_future(samples, starts, "{time} is in")) < len(samples):
            limit = self.context.get_future_limit()
            samples["period_s"][(starts > limit) & (samples["period_s"] == 0)] = REJECTED
            limits = limit + HOUR_S * (samples["period_s"] == REJECTED)
            samples = samples[starts <= limits]
        if not len(samples):
            return
        self._first_timestamp = self._first_timestamp or int(samples["timestamp"][0])
        self.has_several_times |= bool(
            np.count_nonzero(samples["timestamp"] - self._first_timestamp)
        )
        self._unspooled.append(samples)
        while self._unspooled and (self._runs or self.sample_count > WINDOW_SAMPLE_COUNT):
            self._spool_samples(self._unspooled.pop(0))

    def _spool_samples(self, samples: Samples) -> None:
        hours = (samples["timestamp"] - self.is_end_time) // HOUR_S
        if (hours[1:] < hours[:-1]).any():
            order = np.argsort(hours, kind="stable")
            samples, hours = samples.take(order), hours[order]
        bounds = np.concatenate([[0], np.flatnonzero(hours[1:] != hours[:-1]) + 1, [len(hours)]])
        offset = self._spool.append_bytes(samples.view(np.uint8).data)
        self._runs.append(_Run(offset, hours[bounds[:-1]], bounds))
