"""Keeps a feed out of the forecasts while its spacing contradicts the period that its rows get.

A posted row that states no period is stored as one whole interval, whatever came before it. If the
rows of a detector then turn out finer or coarser, the guard adds an `unknown_period` annotation,
which survives restarts and reaches every replica. The history omits the readings that it covers,
and the store keeps them (journal/stated-periods.md).
"""

import errno
import math
import threading
from collections.abc import Callable, Iterator, Sequence
from functools import partial

import numpy as np

from splitcast.errors import StorageError
from splitcast.history.site_history import SiteHistory
from splitcast.ingest.samples.gaps import (
    MAX_FEED_CHANCE,
    MAX_TIMESTAMP,
    compute_log_chances,
    encode_keys,
)
from splitcast.ingest.samples.posted_rows import PostedRows
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.schema.arrays import Integers
from splitcast.schema.problems import Problem, join_names
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.settings.annotations import Annotation, decode_annotations, encode_annotations
from splitcast.settings.unknown_periods import (
    NOTES,
    PeriodSpan,
    add_spans,
    end_spans,
    list_open_spans,
)

RECENT_ROW_COUNT, MIN_OFF_GRID_ROW_COUNT = 20, 8  # per detector, for a finer feed
SEARCH_ROW_COUNT = 512  # intervals in which a coarser spacing must show
MIN_COARSE_GAP_COUNT = 4  # fewer within SEARCH_ROW_COUNT never reach MAX_FEED_CHANCE
MIN_ADJACENT_ROW_COUNT = 5  # so many adjacent readings show that a feed is no longer coarser
MAX_LISTED_DETECTORS = 5


class PeriodGuard:
    """Collects the evidence of one replica's posts, in arrays by column. Thread-safe."""

    def __init__(
        self,
        get_history: Callable[[], SiteHistory],
        read_blocks: Callable[[int, int], Iterator[ReadingBlock]],
        update_annotations: Callable[[Callable[[bytes], bytes]], None],
    ) -> None:
        self._get_history, self._read_blocks = get_history, read_blocks
        self._update_annotations = update_annotations
        self._detector_ids: Sequence[str] = ()
        self._annotations: Sequence[Annotation] | None = None
        self._lock = threading.Lock()

    def observe_post(self, rows: PostedRows, detector_ids: Sequence[str], now: float) -> None:
        """Begin or end spans. Call it before the post is stored."""
        history = self._get_history()
        if detector_ids != history.detector_ids:  # the history of a new detector list is loading
            return
        detectors, times = np.hstack([np.empty((2, 0), np.int64), *rows.unstated])
        stated = np.concatenate([np.empty(0, np.int64), *rows.stated_detectors])
        with self._lock:
            self._update_arrays(history)
            annotations, indexes = self._annotations or (), self._span_indexes
            is_used = indexes[detectors] < 0
            self._recent_times[stated] = self._recent_times[detectors[~is_used]] = 0
            finer = self._find_finer_spans(history, detectors[is_used], times[is_used])
            coarser = self._find_coarser_spans(history, detectors[is_used], times[is_used])
        for index in set(indexes[np.append(stated, detectors[~is_used])].tolist()) - {-1}:
            stated_columns = np.unique(stated[indexes[stated] == index]).tolist()
            other_columns = np.unique(detectors[indexes[detectors] == index]).tolist()
            self._end_span(history, annotations[index], stated_columns, other_columns, times, now)
        if finer:
            self._apply_edit(history, partial(add_spans, contradiction="finer", spans=finer))
            self._recent_times[history.get_columns(finer)] = 0
        if coarser:
            self._apply_edit(history, partial(add_spans, contradiction="coarser", spans=coarser))

    def _update_arrays(self, history: SiteHistory) -> None:
        detector_count = len(history.detector_ids)
        if history.detector_ids != self._detector_ids:
            self._detector_ids, self._annotations = history.detector_ids, None
            # Each detector's newest row times, ascending and padded with 0. They are recorded only
            # from its first row off the grid on.
            self._recent_times = np.zeros((detector_count, RECENT_ROW_COUNT), np.int64)
            # Each detector's last row that followed regular gaps.
            self._coarse_rows = np.zeros(detector_count, np.int64)
        if (annotations := history.annotations) is not self._annotations:
            self._annotations, self._span_indexes = annotations, np.full(detector_count, -1)
            for span in list_open_spans(annotations):
                self._span_indexes[history.get_columns(span.detectors)] = annotations.index(span)

    def _apply_edit(self, history: SiteHistory, edit: Callable[[bytes], bytes]) -> None:
        """Edit the annotations. In a read-only directory, that lasts until the next restart."""
        try:
            self._update_annotations(edit)
        except StorageError as error:
            if getattr(error.__cause__, "errno", None) not in (errno.EROFS, errno.EACCES):
                raise
            content = edit(encode_annotations(history.annotations))
            history.set_annotations(decode_annotations(content))

    def _find_finer_spans(
        self, history: SiteHistory, detectors: Integers, times: Integers
    ) -> dict[str, PeriodSpan]:
        """Return the detectors with many recent rows off the grid, in intervals with a reading."""
        interval_s = history.grid.interval_s
        is_tracked = (times % interval_s > 0) | (self._recent_times[detectors, -1] > 0)
        if not is_tracked.any():
            return {}
        columns = np.unique(detectors[is_tracked])[:, None]
        old_keys = encode_keys(columns, self._recent_times[columns[:, 0]])
        keys = np.union1d(old_keys, encode_keys(detectors, times))
        ends = keys.searchsorted(encode_keys(columns, np.array(MAX_TIMESTAMP)))
        indexes = np.maximum(
            ends + np.arange(-RECENT_ROW_COUNT, 0), keys.searchsorted(old_keys[:, :1])
        )
        rows, remainders = np.divmod(recent := keys[indexes] & MAX_TIMESTAMP, interval_s)
        is_off_grid = remainders > 0
        self._recent_times[columns[:, 0]] = recent * is_off_grid.any(axis=1, keepdims=True)
        is_extra = is_off_grid & history.find_readings(rows, columns)
        counts, spans = is_off_grid.sum(axis=1), {}
        # A feed without aligned rows stores nothing, so it needs no span. Neither does a feed whose
        # rows off the grid all lie in one interval.
        is_finer = (counts >= MIN_OFF_GRID_ROW_COUNT) & (2 * is_extra.sum(axis=1) >= counts)
        for index, column in zip(np.flatnonzero(is_finer), columns[is_finer, 0], strict=True):
            if np.ptp(rows[index, is_extra[index]]):
                first_row, *_, last_row = rows[index, is_off_grid[index]].tolist()
                span = _create_span(history, column, first_row, last_row)
                spans[history.detector_ids[column]] = span
        return spans

    def _find_coarser_spans(
        self, history: SiteHistory, detectors: Integers, times: Integers
    ) -> dict[str, PeriodSpan]:
        """Return the detectors whose oldest new row continues a coarser spacing of their readings.

        The history has the posts to all replicas, so a feed behind a load balancer shows no gaps.
        """
        interval_s, spans = history.grid.interval_s, {}
        rows = times // interval_s
        is_stored, follows_reading = history.find_readings(np.array([rows, rows - 1]), detectors)
        if (is_stored | follows_reading).all():
            return {}
        indexes = np.flatnonzero(~is_stored & (times % interval_s == 0))
        indexes = indexes[np.argsort(rows[indexes], kind="stable")]
        indexes = indexes[np.unique(detectors[indexes], return_index=True)[1]]
        indexes = indexes[~follows_reading[indexes]]
        detectors, rows = detectors[indexes], rows[indexes]
        row_count = max(history.parameters.history_days * DAY_S // interval_s, SEARCH_ROW_COUNT)
        for row in np.unique(rows).tolist():
            columns = _select_regular_columns(history, detectors[rows == row], row)
            # One row may merely follow sampled readings that were stored with their period.
            distances = abs(row - self._coarse_rows[columns])
            self._coarse_rows[columns] = row
            for column in columns[(distances > 0) & (distances <= SEARCH_ROW_COUNT)].tolist():
                if _find_coarse_row(history, column, row, SEARCH_ROW_COUNT):
                    first_row = _find_coarse_row(history, column, row, row_count) or row
                    span = _create_span(history, column, first_row, row)
                    spans[history.detector_ids[column]] = span
        return spans

    def _end_span(
        self,
        history: SiteHistory,
        span: Annotation,
        stated: list[int],
        unstated: list[int],
        times: Integers,
        now: float,
    ) -> None:
        """End `span` for the detectors that now state a period, or have no more regular gaps."""
        interval_s, start = history.grid.interval_s, int(span.start.timestamp())
        stop = int(now) + DAY_S
        if columns := stated:
            start = max(start, int(now) - DAY_S)
            stored = self._read_times(history, columns, start, stop)
            end = max((x[-1] + interval_s for x in stored.values() if len(x)), default=start)
        elif span.note == NOTES["coarser"]:
            first = int(times.max(initial=0)) - 2 * MIN_ADJACENT_ROW_COUNT * interval_s
            stored = self._read_times(history, unstated, first, stop)
            columns = [x for x in unstated if _has_adjacent_end(stored[x], interval_s)]
            stored = self._read_times(history, columns, start, stop)
            isolated = (x[:-1][np.diff(x) > interval_s] for x in stored.values())
            end = max((x[-1] + interval_s for x in isolated if len(x)), default=start)
        if columns:
            names = {x: key for key in span.detectors for x in history.get_columns([key])}
            keys = frozenset(names[column] for column in columns)
            self._apply_edit(history, partial(end_spans, detector_ids=keys, end=int(end)))

    def _read_times(
        self, history: SiteHistory, columns: list[int], start: int, end: int
    ) -> dict[int, Integers]:
        """Return, by column, the times at which the store has the target from `start` to `end`."""
        batches = {column: [np.empty(0, np.int64)] for column in columns}
        for block in self._read_blocks(start, end) if columns else ():
            values = block.values.get(history.parameters.target)
            indexes = {key: index for index, key in enumerate(block.detector_ids)}
            for column, batch in batches.items():
                index = indexes.get(history.detector_ids[column])
                if values is not None and index is not None:
                    batch.append(block.timestamps[values[:, index] >= 0])
        return {column: np.concatenate(batch) for column, batch in batches.items()}


def list_period_problems(history: SiteHistory) -> Iterator[Problem]:
    """Describe the spans that the history omits, as long as they reach into its window."""
    window_start = (history.latest_timestamp or 0) - history.parameters.history_days * DAY_S
    spans = list_open_spans(history.annotations) or [
        item
        for item in history.annotations
        if item.kind == "unknown_period" and item.end and item.end.timestamp() > window_start
    ]
    if not spans:
        return
    span, keys = spans[0], list(dict.fromkeys(key for item in spans for key in item.detectors))
    listed = join_names(keys, MAX_LISTED_DETECTORS)
    until = f" until {format_timestamp(span.end.timestamp())}" if span.end else ""
    message = (
        f"forecasts do not use the readings of detectors {listed} from "
        f"{format_timestamp(span.start.timestamp())}{until}: {span.note}, and state no period"
    )
    repair = (
        "send that span again with source_interval, or remove it with `splitcast site delete`; "
        f"then run `splitcast site remove-annotation SITE_DIR {span.id}`"
    )
    if span.end:
        yield Problem("wrong_period", "info", message, f"unless its values are right, {repair}")
        return
    remedy = (
        "add source_interval=SECONDS, the time that one row covers, to the feed's query or its "
        f"saved source; forecasts use the feed again from that post on (the region's interval is "
        f"{history.grid.interval_s} s)"
    )
    yield Problem("wrong_period", "warning", message, remedy)


def _create_span(history: SiteHistory, column: int, first_row: int, last_row: int) -> PeriodSpan:
    """Return an open span, or for a backfill one that ends at the detector's next reading."""
    interval_s = history.grid.interval_s
    rows = range(last_row + 1, max(last_row, (history.latest_timestamp or 0) // interval_s) + 1)
    later_times = (rows.start + np.flatnonzero(history.find_readings(rows, column))) * interval_s
    is_backfill = len(later_times) and later_times[-1] > last_row * interval_s + HOUR_S
    return PeriodSpan(first_row * interval_s, int(later_times[0]) if is_backfill else None)


def _has_adjacent_end(times: Integers, interval_s: int) -> bool:
    gaps = np.diff(times[-MIN_ADJACENT_ROW_COUNT:])
    return int(np.count_nonzero(gaps == interval_s)) == MIN_ADJACENT_ROW_COUNT - 1


def _select_regular_columns(history: SiteHistory, columns: Integers, row: int) -> Integers:
    """Return those `columns` whose last gaps before `row` have a common factor."""
    is_present = history.find_readings(row - np.arange(1, SEARCH_ROW_COUNT + 1), columns[:, None])
    factors = np.zeros_like(columns)
    for _ in range(MIN_COARSE_GAP_COUNT):
        newest = is_present.argmax(axis=1)  # 0 if no reading is left, which gives the factor 1
        is_present[np.arange(len(columns)), newest] = False
        factors = np.gcd(factors, newest + 1)
    return columns[factors > 1]


def _find_coarse_row(history: SiteHistory, column: int, row: int, row_count: int) -> int | None:
    """Return the first of the too regularly spaced readings that lead up to `row`, if any."""
    is_present = history.find_readings(range(row - row_count, row), column)[::-1]
    ages = np.flatnonzero(is_present) + 1
    gaps = np.diff(ages, prepend=0)
    factors = np.gcd.accumulate(gaps)
    if not len(factors := factors[factors > 1]):
        return None
    # The oldest gap may have lowered the factor by chance, so the least likely length decides.
    equal_counts = np.zeros(len(factors))
    for factor in np.unique(factors):
        has_factor = factors == factor
        equal_counts[has_factor] = (gaps[: len(factors)] == factor).cumsum()[has_factor]
    chances = compute_log_chances(factors, np.arange(1, len(factors) + 1), equal_counts)
    return row - int(ages[chances.argmin()]) if chances.min() < math.log(MAX_FEED_CHANCE) else None
