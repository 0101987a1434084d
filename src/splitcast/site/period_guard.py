"""Keeps a feed out of the forecasts while its spacing contradicts the period that its rows get.

A posted row that states no period is stored as one whole interval, whatever came before it. If the
rows of a detector then turn out finer or coarser, the guard adds an `unknown_period` annotation,
which survives restarts and reaches every replica. The history omits the readings that it covers,
and the store keeps them (journal/stated-periods.md).
"""

import math
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from splitcast.history.arrays import Integers
from splitcast.history.history import History
from splitcast.history.time_grid import DAY_S, HOUR_S
from splitcast.ingest.gaps import MAX_FEED_CHANCE, compute_log_chances
from splitcast.ingest.posted_rows import PostedRows
from splitcast.ingest.timestamps import format_timestamp
from splitcast.problems import Problem
from splitcast.region.annotations import Annotation
from splitcast.region.readings import ReadingBlock
from splitcast.region.unknown_periods import NOTES, Span, add_spans, end_spans, list_open_spans

RECENT_ROW_COUNT, MIN_OFF_GRID_ROW_COUNT = 20, 8  # per detector, for a finer feed
SEARCH_ROW_COUNT = 512  # intervals in which a coarser spacing must show
MAX_CHECKED_TIME_COUNT = 64  # the newest of a post
MIN_ADJACENT_ROW_COUNT = 5  # which show that a feed is no longer coarser
MAX_LISTED_DETECTORS = 5


class PeriodGuard:
    """Thread-safe."""

    def __init__(
        self,
        get_history: Callable[[], History],
        read_blocks: Callable[[int, int], Iterator[ReadingBlock]],
        update_annotations: Callable[[Callable[[bytes], bytes]], None],
    ) -> None:
        self._get_history, self._read_blocks = get_history, read_blocks
        self._update_annotations = update_annotations
        self._recent_times: dict[str, list[int]] = {}  # of the detectors with a row off the grid
        self._lock = threading.Lock()

    def observe_post(self, rows: PostedRows, detector_ids: Sequence[str], now: float) -> None:
        """Begin or end spans. Call it before the post is stored."""
        history = self._get_history()
        if detector_ids != history.detector_ids:  # the history of a new detector list is loading
            return
        detectors, times = np.hstack([np.empty((2, 0), np.int64), *rows.unstated])
        stated = np.concatenate([np.empty(0, np.int32), *rows.stated_detectors])
        open_columns: list[int] = []
        for span in list_open_spans(history.annotations):
            self._end_span(history, span, stated, detectors, times, int(now))
            open_columns += history.get_columns(span.detectors)
        if open_columns:
            is_open = np.isin(detectors, open_columns)
            detectors, times = detectors[~is_open], times[~is_open]
        if self._recent_times:
            self._forget_rows(detector_ids[x] for x in {*open_columns, *stated.tolist()})
        if spans := self._find_finer_spans(history, detectors, times):
            self._update_annotations(partial(add_spans, contradiction="finer", spans=spans))
            self._forget_rows(spans)
        if spans := _find_coarser_spans(history, detectors, times):
            self._update_annotations(partial(add_spans, contradiction="coarser", spans=spans))

    def _forget_rows(self, detector_ids: Iterable[str]) -> None:
        with self._lock:
            for key in detector_ids:
                self._recent_times.pop(key, None)

    def _find_finer_spans(
        self, history: History, detectors: Integers, times: Integers
    ) -> dict[str, Span]:
        """Return the detectors with many recent rows off the grid, in intervals with a reading."""
        interval_s, spans = history.grid.interval_s, {}
        is_off_grid = times % interval_s > 0
        if not (self._recent_times or is_off_grid.any()):
            return {}
        with self._lock:
            tracked = history.get_columns(self._recent_times) + detectors[is_off_grid].tolist()
            indexes = np.flatnonzero(np.isin(detectors, tracked))
            indexes = indexes[np.argsort(detectors[indexes], kind="stable")]
            columns, firsts = np.unique(detectors[indexes], return_index=True)
            for column, group in zip(columns.tolist(), np.split(indexes, firsts)[1:], strict=True):
                key = history.detector_ids[column]
                recent = np.union1d(self._recent_times.pop(key, times[:0]), times[group])
                recent = recent[-RECENT_ROW_COUNT:]
                if len(rows := recent[recent % interval_s > 0] // interval_s):
                    self._recent_times[key] = recent.tolist()
                if len(rows) >= MIN_OFF_GRID_ROW_COUNT:
                    has_reading = history.find_readings(rows, column)[:, 0]
                    # One bad interval is no feed, and one without aligned rows stores nothing.
                    if len(set(rows[has_reading].tolist())) > 1 and has_reading.mean() >= 0.5:
                        spans[key] = _create_span(history, column, int(rows[0]), int(rows[-1]))
        return spans

    def _end_span(
        self,
        history: History,
        span: Annotation,
        stated: NDArray[np.int32],
        unstated: Integers,
        times: Integers,
        now: int,
    ) -> None:
        """End `span` for the detectors that now state a period, or have no more regular gaps."""
        interval_s, start = history.grid.interval_s, int(span.start.timestamp())
        names = {x: key for key in span.detectors for x in history.get_columns([key])}
        if columns := np.intersect1d(stated, list(names)).tolist():
            start = max(start, now - DAY_S)
            stored = self._read_times(history, columns, start, now + DAY_S)
            end = max((x[-1] + interval_s for x in stored.values() if len(x)), default=start)
        elif span.note == NOTES["coarser"]:
            columns = np.intersect1d(unstated, list(names)).tolist()
            first = int(times.max(initial=0)) - 2 * MIN_ADJACENT_ROW_COUNT * interval_s
            stored = self._read_times(history, columns, first, now + DAY_S)
            columns = [x for x in columns if _has_adjacent_end(stored[x], interval_s)]
            stored = self._read_times(history, columns, start, now + DAY_S)
            isolated = (x[:-1][np.diff(x) > interval_s] for x in stored.values())
            end = max((x[-1] + interval_s for x in isolated if len(x)), default=start)
        if columns:
            keys = frozenset(names[column] for column in columns)
            self._update_annotations(partial(end_spans, detector_ids=keys, end=int(end)))

    def _read_times(
        self, history: History, columns: list[int], start: int, end: int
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


def list_period_problems(history: History) -> Iterator[Problem]:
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
    listed = ", ".join(keys[:MAX_LISTED_DETECTORS])
    if len(keys) > MAX_LISTED_DETECTORS:
        listed += f" and {len(keys) - MAX_LISTED_DETECTORS:,} more"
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


def _create_span(history: History, column: int, first_row: int, last_row: int) -> Span:
    """A backfill's span ends with the hour of the next reading, so the live feed stays in use."""
    interval_s = history.grid.interval_s
    rows = range(last_row + 1, max(last_row, (history.latest_timestamp or 0) // interval_s) + 1)
    later_times = (rows.start + np.flatnonzero(history.find_readings(rows, column))) * interval_s
    is_backfill = len(later_times) and later_times[-1] > last_row * interval_s + HOUR_S
    end = -(-int(later_times[0]) // HOUR_S) * HOUR_S if is_backfill else None
    return Span(first_row * interval_s, end)


def _has_adjacent_end(times: Integers, interval_s: int) -> bool:
    gaps = np.diff(times[-MIN_ADJACENT_ROW_COUNT:])
    return int(np.count_nonzero(gaps == interval_s)) == MIN_ADJACENT_ROW_COUNT - 1


def _find_coarser_spans(history: History, detectors: Integers, times: Integers) -> dict[str, Span]:
    """Return the detectors whose oldest new row continues a coarser spacing of their readings.

    The history has the posts to all replicas, so a feed behind a load balancer shows no gaps.
    """
    interval_s, spans = history.grid.interval_s, {}
    rows = times // interval_s
    distinct = np.unique(rows)[-MAX_CHECKED_TIME_COUNT:]
    if not len(distinct):
        return {}
    mask = (times % interval_s == 0) & (rows >= distinct[0])
    rows, detectors = rows[mask], detectors[mask]
    present = history.find_readings(np.array([distinct, distinct - 1]))
    is_stored, follows_reading = present[:, distinct.searchsorted(rows), detectors]
    if (is_stored | follows_reading).all():
        return {}
    indexes = np.flatnonzero(~is_stored)
    indexes = indexes[np.argsort(rows[indexes], kind="stable")]
    indexes = indexes[np.unique(detectors[indexes], return_index=True)[1]]
    window_row_count = history.parameters.history_days * DAY_S // interval_s
    for index in indexes[~follows_reading[indexes]].tolist():
        column, row = int(detectors[index]), int(rows[index])
        if _find_coarse_row(history, column, row, SEARCH_ROW_COUNT):
            row_count = max(window_row_count, SEARCH_ROW_COUNT)
            first_row = _find_coarse_row(history, column, row, row_count)
            spans[history.detector_ids[column]] = _create_span(
                history, column, first_row or row, row
            )
    return spans


def _find_coarse_row(history: History, column: int, row: int, row_count: int) -> int | None:
    """Return the first of the too regularly spaced readings that lead up to `row`, if any."""
    is_present = history.find_readings(range(row - row_count, row), column)[::-1, 0]
    ages = np.flatnonzero(is_present) + 1
    gaps = np.diff(ages, prepend=0)
    factors = np.gcd.accumulate(gaps)
    if not len(factors := factors[factors > 1]):
        return None
    # The oldest gap may have lowered the factor by chance, so the least likely length decides.
    equal_counts = np.zeros(len(factors))
    for factor in np.unique(factors):
        equal_counts[factors == factor] = (gaps[: len(factors)] == factor).cumsum()[
            factors == factor
        ]
    chances = compute_log_chances(factors, np.arange(1, len(factors) + 1), equal_counts)
    return row - int(ages[chances.argmin()]) if chances.min() < math.log(MAX_FEED_CHANCE) else None
