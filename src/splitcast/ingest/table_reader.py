"""Reads the cells of a table with a known layout into samples. CSV, JSON and workbooks use it."""

from collections.abc import Callable, Generator
from contextlib import closing
from functools import partial, reduce

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.history.time_grid import DAY_S
from splitcast.ingest.cells import CellBatch, Column, combine_columns, quote_text, tile_column
from splitcast.ingest.evidence import Evidence
from splitcast.ingest.layout import Layout
from splitcast.ingest.numbers import NumberParser
from splitcast.ingest.quality import Quality, classify_quality
from splitcast.ingest.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples import QUANTITIES, Samples, create_samples
from splitcast.ingest.source import MAX_PERIOD_S, format_option
from splitcast.ingest.time_columns import NUMBER_PATTERN
from splitcast.ingest.timestamps import join_date_and_time, parse_period
from splitcast.region.manifest import Quantity

MAX_NUMBER_ERRORS = 10_000
INVALID_PERIOD = -1


def read_table(
    open_batches: Callable[[], Generator[CellBatch, None, None]],
    layout: Layout,
    source: str,
    context: ReadContext,
    is_point_default: bool,
) -> SampleSet:
    """Start again whenever a later cell proves what an earlier one needed, such as a date order."""
    evidence = Evidence(context.description)
    while True:
        reader = _TableReader(layout, context, evidence, is_point_default)
        with closing(open_batches()) as batches:
            for batch in batches:
                reader.add_batch(batch)
                if evidence.pop_late_proofs():
                    break
            else:
                _check_date_order(evidence, reader.sample_set, source)
                return reader.sample_set


def _check_date_order(evidence: Evidence, sample_set: SampleSet, source: str) -> None:
    """A few ambiguous dates reject only their rows."""
    proofs, findings = evidence.get_proofs("date_order"), sample_set.findings
    if len(proofs) > 1:
        problem = f"{quote_text(proofs['dmy'])} is day first but {quote_text(proofs['mdy'])} is not"
    elif evidence.is_missing("date_order") and (
        findings.is_matrix
        or 2 * findings.rejection_counts["invalid_timestamp"] > sample_set.sample_count
    ):
        problem = "no date shows which field is the day or the month"
    else:
        return
    raise InputError(
        f"{source}: ambiguous date order: {problem}; set {format_option('date_order')} to dmy, "
        "mdy or ymd"
    )


class _TableReader:
    def __init__(
        self, layout: Layout, context: ReadContext, evidence: Evidence, is_point_default: bool
    ) -> None:
        self.sample_set = SampleSet(context, layout.facts, evidence, layout.zone)
        self._layout, self._description = layout, context.description
        self._numbers = NumberParser(evidence, is_point_default)
        self._width = len(next(iter(layout.value_columns.values())))  # samples per row

    def add_batch(self, batch: CellBatch) -> None:
        layout, width = self._layout, self._width
        samples = create_samples(batch.rows.repeat(width))
        for quantity, indexes in layout.value_columns.items():
            samples[quantity] = self._parse_values(batch, quantity, indexes)
        times, periods = self._get_times(batch)
        detectors = self._get_detectors(batch)
        is_rejected = np.zeros(len(batch.rows), np.bool_)

        def reject_rows(
            mask: NDArray[np.bool_], cause: str, describe: Callable[[int], str]
        ) -> None:
            if (mask := mask & ~is_rejected).any():
                is_rejected[mask] = True
                self.sample_set.findings.add_rejections(
                    samples, mask.repeat(width), cause, lambda index: describe(index // width)
                )

        if batch.malformed_rows:
            is_malformed = np.isin(batch.rows, batch.malformed_rows)
            reject_rows(is_malformed, "malformed", lambda _: batch.malformed_message)
        if periods is not None:
            samples["period_s"] = periods.repeat(width)
            message = f"the row's end or period is not 1 to {MAX_PERIOD_S} s after its start"
            reject_rows(periods == INVALID_PERIOD, "malformed", lambda _: message)
        for index, unit in layout.unit_columns.items():
            is_other = batch.columns[index].map_texts(unit.__ne__, np.bool_)
            reject_rows(is_other, "malformed", lambda _: "the unit is not that of the first row")
        for index, label in layout.quality_columns.items():
            column = batch.columns[index]
            qualities = column.map_texts(
                partial(classify_quality, label, self._description), np.int8
            )
            describe = partial(_describe_quality, label, column)
            reject_rows(qualities == Quality.UNKNOWN, "unknown_quality", describe)
            _remove_values(samples, (qualities == Quality.INVALID).repeat(width))
        if is_rejected.any():
            is_kept = (~is_rejected).repeat(width)
            samples = samples[is_kept]
            times, detectors = (
                Column(texts, codes[is_kept]) for texts, codes in (times, detectors)
            )
        self.sample_set.add_samples(samples, detectors, times)

    def _parse_values(
        self, batch: CellBatch, quantity: Quantity, indexes: list[int]
    ) -> NDArray[np.float32]:
        columns = [batch.columns[index] for index in indexes]
        texts = [text for column in columns for text in column.texts]
        offsets = np.cumsum([0, *(len(column.texts) for column in columns[:-1])])
        codes = (np.array([column.codes for column in columns]).T + offsets).ravel()
        numbers = self._numbers.parse_texts(texts, quantity)
        errors = self.sample_set.findings.number_errors
        if np.isinf(numbers).any():
            for index in np.flatnonzero(np.isinf(numbers)[codes])[
                : MAX_NUMBER_ERRORS - len(errors)
            ]:
                error = self._numbers.describe_error(texts[codes[index]], quantity)
                errors.setdefault((int(batch.rows[index // self._width]), quantity), error)
        values: NDArray[np.float32] = numbers[codes]
        return values

    def _get_times(self, batch: CellBatch) -> tuple[Column, NDArray[np.int32] | None]:
        """Return the time of each sample, and the period of each row if a column states it."""
        layout, time, row_count = self._layout, self._layout.time, len(batch.rows)
        join = partial(join_date_and_time, time_unit=time.time_unit)
        dates = _join_columns(batch, time.dates, "{}-{:0>2}".format) if time.dates else None
        if layout.column_times:
            dates = dates or tile_column([time.stated_date], row_count)
            clocks = tile_column(layout.column_times, row_count)
            return combine_columns(dates.repeat_cells(self._width), clocks, join), None
        times = _join_columns(batch, time.times, "{}:{:0>2}".format)
        times = combine_columns(dates, times, join) if dates else times
        periods = None
        if time.end is not None:
            periods = self._subtract_times(
                times, combine_columns(times, batch.columns[time.end], join)
            )
        elif time.period is not None:
            periods = batch.columns[time.period].map_texts(self._parse_period, np.int32)
        return times.repeat_cells(self._width), periods

    def _subtract_times(self, starts: Column, ends: Column) -> NDArray[np.int32]:
        """Near a daylight-saving change, the shortest of the possible periods is the right one."""
        parse_texts = self.sample_set.time_parser.parse_texts
        start_times, end_times = (parse_texts(texts)[:2, codes] for texts, codes in (starts, ends))
        differences = (end_times[:, None] - start_times).reshape(4, -1)
        differences[(differences > -DAY_S) & (differences < -DAY_S / 2)] += DAY_S  # past midnight
        periods: NDArray[np.int64] = np.where(differences > 0, differences, MAX_PERIOD_S + 1).min(
            axis=0
        )
        periods[periods > MAX_PERIOD_S] = INVALID_PERIOD
        # An invalid start has its own message, and an empty end states nothing.
        periods[
            (start_times[0] < 0) | ends.map_texts(lambda text: text.endswith(" "), np.bool_)
        ] = 0
        return periods.astype(np.int32)

    def _parse_period(self, text: str) -> int:
        period_s = parse_period(text)
        if NUMBER_PATTERN.fullmatch(text):
            period_s = round(float(text.replace(",", ".")) * self._layout.time.period_unit_s)
        return period_s if 0 < period_s <= MAX_PERIOD_S or not text else INVALID_PERIOD

    def _get_detectors(self, batch: CellBatch) -> Column:
        layout = self._layout
        if not layout.id_columns:
            return tile_column(layout.column_ids, len(batch.rows))

        def join_parts(left: str, right: str) -> str:
            return left + layout.id_separator + right

        detectors = _join_columns(batch, layout.id_columns, join_parts).repeat_cells(self._width)
        if not layout.column_ids:
            return detectors
        return combine_columns(
            detectors, tile_column(layout.column_ids, len(batch.rows)), join_parts
        )


def _join_columns(batch: CellBatch, indexes: list[int], join: Callable[[str, str], str]) -> Column:
    columns = (batch.columns[index] for index in indexes)
    return reduce(lambda left, right: combine_columns(left, right, join), columns)


def _remove_values(samples: Samples, mask: NDArray[np.bool_]) -> None:
    for quantity in QUANTITIES:
        samples[quantity][mask] = np.nan


def _describe_quality(label: str, column: Column, index: int) -> str:
    return (
        f"the value {quote_text(column.get_text(index))} of column {quote_text(label)} is not "
        f"understood; set {format_option('valid_quality')}, {format_option('invalid_quality')} "
        f"or {format_option('ignore_columns')}"
    )
