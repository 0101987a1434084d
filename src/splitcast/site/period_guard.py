"""Keeps a feed out of the forecasts while its spacing contradicts the period that its rows get.

A posted row that states no period is stored as one whole interval, whatever came before it. If the
rows of a detector then turn out finer or coarser, the guard adds an `unknown_period` annotation,
which survives restarts and reaches every replica. The history omits the readings that it covers,
and the store keeps them (journal/stated-periods.md).
"""

import math
import threading
from collections.abc import Callable, Iterator, Sequence
from functools import partial

import numpy as np

from splitcast.history.arrays import Integers
from splitcast.history.history import History
from splitcast.history.time_grid import DAY_S
from splitcast.ingest.gaps import MAX_FEED_CHANCE, compute_log_chances
from splitcast.ingest.posted_rows import PostedRows
from splitcast.ingest.timestamps import format_timestamp
from splitcast.problems import Problem
from splitcast.region.annotations import Annotation
from splitcast.region.readings import ReadingBlock
from splitcast.region.unknown_periods import NOTES, begin_spans, end_spans, list_open_spans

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
        if spans := list_open_spans(history.annotations):
            for span in spans:
                self._end_span(history, span, rows, detectors, int(now))
            is_open = np.isin(
                detectors, [x for span in spans for x in history.get_columns(span.detectors)]
            )
            detectors, times = detectors[~is_open], times[~is_open]
        if starts := self._find_finer_starts(history, detectors, times):
            self._update_annotations(partial(begin_spans, contradiction="finer", starts=starts))
            with self._lock:
                for key in starts:
                    self._recent_times.pop(key, None)
        if starts := _find_coarser_starts(history, detectors, times):
            self._update_annotations(partial(begin_spans, contradiction="coarser", starts=starts))

    def _find_finer_starts(
        self, history: History, detectors: Integers, times: Integers
    ) -> dict[str, int]:
        """Return the detectors with many recent rows off the grid, in intervals with a reading."""
        interval_s, starts = history.grid.interval_s, {}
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
                        starts[key] = int(rows[0]) * interval_s
        return starts

    def _end_span(
        self, history: History, span: Annotation, rows: PostedRows, unstated: Integers, now: int
    ) -> None:
        """End `span` for the detectors that now state a period, or have no more regular gaps."""
        interval_s, start = history.grid.interval_s, int(span.start.timestamp())
        names = {x: key for key in span.detectors for x in history.get_columns([key])}
        stated = np.concatenate([np.empty(0, np.int32), *rows.stated_detectors])
        if columns := np.intersect1d(stated, list(names)).tolist():
            start = max(start, now - DAY_S)
            stored = self._read_times(history, columns, start, now + DAY_S)
            end = max((x[-1] + interval_s for x in stored.values() if len(x)), default=start)
        elif span.note == NOTES["coarser"]:
            columns = np.intersect1d(unstated, list(names)).tolist()
            newest = max((int(x[1].max(initial=0)) for x in rows.unstated), default=0)
            first = newest - 2 * MIN_ADJACENT_ROW_COUNT * interval_s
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


def _has_adjacent_end(times: Integers, interval_s: int) -> bool:
    gaps = np.diff(times[-MIN_ADJACENT_ROW_COUNT:])
    return int(np.count_nonzero(gaps == interval_s)) == MIN_ADJACENT_ROW_COUNT - 1


def _find_coarser_starts(history: History, detectors: Integers, times: Integers) -> dict[str, int]:
    """Return the detectors whose oldest new row continues a coarser spacing of their readings.

    The history has the posts to all replicas, so a feed behind a load balancer shows no gaps.
    """
    interval_s, starts = history.grid.interval_s, {}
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
            starts[history.detector_ids[column]] = (first_row or row) * interval_s
    return starts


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
