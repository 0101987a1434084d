"""Reads the cells of a table with a known layout into samples. CSV, JSON and workbooks use it."""

from collections import Counter
from collections.abc import Callable, Generator
from contextlib import closing
from functools import partial

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import (
    CellBatch,
    Column,
    combine_columns,
    join_columns,
    quote_text,
    tile_column,
)
from splitcast.ingest.samples.evidence import Evidence
from splitcast.ingest.samples.lanes import NAME_SEPARATOR, Lanes
from splitcast.ingest.samples.numbers import NumberParser
from splitcast.ingest.samples.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples.samples import LITERAL_TEXTS, REJECTED, Message, create_samples
from splitcast.ingest.samples.source import MAX_PERIOD_S, format_option
from splitcast.ingest.samples.timestamps import ZONE_SEPARATOR, join_date_and_time, parse_period
from splitcast.ingest.tables.layout import Layout
from splitcast.ingest.tables.meridiem import MISMATCH_MESSAGE, append_meridiem, changes_hour
from splitcast.ingest.tables.notes import NoteRows, Notes
from splitcast.ingest.tables.quality import Quality, QualityColumn, classify_quality
from splitcast.ingest.tables.time_columns import CLOCK_PATTERN, NUMBER_PATTERN
from splitcast.ingest.tables.time_of_day_columns import MIDNIGHT_PATTERN
from splitcast.ingest.tables.unit_columns import UnitColumns
from splitcast.schema.arrays import Booleans
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S

MAX_NUMBER_ERRORS = 10_000
INVALID_PERIOD = -1
SPREADSHEET_DAY_END = "1900-01-01 00:00:00"  # the number 1, which a cell shows as 24:00
MAX_STATEMENT_LENGTH = 100
MIDNIGHT_MESSAGE = f"00:00 may be the start or the end of its date; set {format_option('midnight')}"
QUALITY_OPTIONS = f"{format_option('valid_quality')}, {format_option('invalid_quality')}"

OpenBatches = Callable[[], Generator[CellBatch, None, None]]


def read_table(
    open_batches: OpenBatches, layout: Layout, context: ReadContext, is_point_default: bool
) -> SampleSet:
    """Return the samples of a table.

    Reading restarts whenever a later cell proves what an earlier one needed, such as a date order.
    """
    evidence = Evidence(context.description)
    units = UnitColumns(context, layout.facts, evidence)
    while True:
        reader = _TableReader(layout, context, evidence, units, is_point_default)
        with closing(open_batches()) as batches:
            for batch in batches:
                reader.add_batch(batch)
                if evidence.pop_late_proofs():
                    break
            else:
                check_date_order(evidence, reader.sample_set, context.source)
                reader.check_time_position()
                reader.notes.update_facts()
                return reader.sample_set


def check_date_order(evidence: Evidence, sample_set: SampleSet, source: str) -> None:
    """Raise InputError if dates prove two orders, or if most are ambiguous (in a matrix, any)."""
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
    """Makes one pass over a table: converts each batch to samples, and adds them to `sample_set`.

    It rejects the rows whose own cells are at fault. SampleSet and `validation` check the rest.
    """

    def __init__(
        self,
        layout: Layout,
        context: ReadContext,
        evidence: Evidence,
        units: UnitColumns,
        is_point_default: bool,
    ) -> None:
        self._units, has_end_column = units, layout.time.end is not None
        self.sample_set = SampleSet(context, layout.facts, evidence, layout.zone, has_end_column)
        if layout.lane_columns:
            self.sample_set.lanes = Lanes(context.detectors, context.description.get_lane_count())
        self._layout, self._context, self._evidence = layout, context, evidence
        self.notes = Notes(layout, context, evidence, self.sample_set)
        self._findings = self.sample_set.findings
        self._numbers = NumberParser(evidence, is_point_default, context.decimal_marks)
        self._width = len(layout.value_columns[layout.target])  # samples per row
        self._subdivisions: dict[tuple[int, str], str] = {}  # by column and detector

    def add_batch(self, batch: CellBatch) -> None:
        if not batch.is_readable:
            self.notes.add_unreadable_rows(batch)
            self._reject_unread_rows(batch.rows, "malformed", batch.malformed_message)
            return
        if note_rows := self.notes.find_note_rows(batch):
            self._reject_notes(batch, note_rows)
            batch = batch.select_rows(np.delete(np.arange(len(batch.rows)), note_rows.indexes))
        if len(batch.rows):
            self.notes.add_readings(batch)
            self._add_readings(batch)

    def _reject_notes(self, batch: CellBatch, note_rows: NoteRows) -> None:
        """Count `note_rows` as rejected, without letting them prove a unit or a decimal mark."""
        notes = batch.select_rows(note_rows.indexes)
        is_malformed = np.isin(notes.rows, batch.malformed_rows)
        is_counted = np.full(len(notes.rows), not self._layout.facts.is_matrix)
        for index in self._layout.value_columns[self._layout.target]:
            is_counted |= notes.columns[index].map_texts(bool, np.bool_)
        indexes = np.flatnonzero(is_counted & ~is_malformed)
        self._reject_unread_rows(notes.rows[is_malformed], "malformed", batch.malformed_message)
        self._reject_unread_rows(
            notes.rows[indexes],
            "invalid_timestamp",
            lambda index: note_rows.describe_error(indexes[index]),
        )
        self.sample_set.sample_count += len(notes.rows)

    def _reject_unread_rows(self, rows: NDArray[np.int32], cause: str, message: Message) -> None:
        samples = create_samples(rows)
        samples[self._layout.target] = np.inf  # so that each row counts, as it has some value
        self._findings.add_rejections(samples, np.ones(len(rows), np.bool_), cause, message)

    def _add_readings(self, batch: CellBatch) -> None:
        layout, width = self._layout, self._width
        self._samples = samples = create_samples(batch.rows.repeat(width))
        self._is_rejected = np.zeros((len(batch.rows), width), np.bool_)
        for quantity, indexes in layout.value_columns.items():
            samples[quantity] = self._parse_values(batch, quantity, indexes)
        if batch.malformed_rows:
            self._reject_rows(np.isin(batch.rows, batch.malformed_rows), batch.malformed_message)
        detectors = self._get_detectors(batch)
        times = self._get_times(batch, detectors)
        if layout.time.zone is not None:
            times = self._append_zones(times, batch.columns[layout.time.zone].repeat_cells(width))
        for index, quantities in layout.unit_columns.items():
            self._apply_units(index, batch.columns[index].repeat_cells(width), quantities)
        for index, quality_column in layout.quality_columns.items():
            self._apply_quality(batch.columns[index], quality_column)
        for index, label in layout.subdivision_columns.items():
            cells = batch.columns[index].repeat_cells(width)
            for pair in combine_columns(detectors, cells, "{}\0{}".format).texts:
                if self._subdivisions.setdefault((index, pair.partition("\0")[0]), pair) != pair:
                    self._findings.subdivision_column = label
        series = None
        if self.sample_set.lanes is not None:
            lanes = join_columns(batch, layout.lane_columns, lambda x, y: x + NAME_SEPARATOR + y)
            series = self.sample_set.lanes.index_series(detectors, lanes.repeat_cells(width))
        if np.count_nonzero(self._is_rejected):
            is_rejected = self._is_rejected.ravel()
            is_kept = ~is_rejected | (samples["period_s"] == 0)
            samples["period_s"][is_rejected] = REJECTED
            samples, series = samples[is_kept], None if series is None else series[is_kept]
            times, detectors = (
                Column(texts, codes[is_kept]) for texts, codes in (times, detectors)
            )
        del self._samples  # otherwise this batch would stay in memory beside the next
        self.sample_set.add_samples(samples, detectors, times, series)
        if DAY_S in (clocks := self._get_clocks()) and len(clocks) > 1:
            self._evidence.add_proof("time_position", "end", "24:00")

    def check_time_position(self) -> None:
        """Raise InputError if the times of day fit both start times and end times."""
        clocks, parser = self._get_clocks(), self.sample_set.time_parser
        step_s = min(clocks, default=0)
        if {0, DAY_S} <= clocks:
            problem = "both 0:00 and 24:00"
        elif (
            0 < step_s <= HOUR_S
            and not (parser.has_offsets or self._layout.time.is_start_time)
            and len(clocks) == DAY_S / step_s - 1
            and clocks == set(range(step_s, DAY_S, step_s))
        ):
            problem = "every time of a day but 0:00 or 24:00, so its times may be starts or ends"
        else:
            return
        option = format_option("time_position")
        raise InputError(f"{self._context.source} has {problem}; set {option}")

    def _get_clocks(self) -> set[int]:
        """Return the seconds of the times of day, unless something else states their position."""
        layout, parser = self._layout, self.sample_set.time_parser
        is_stated = self._context.description.time_position or layout.time.is_end_time
        has_both_ends = parser.has_ranges or layout.time.end is not None
        return set() if is_stated or has_both_ends or layout.column_times else parser.clock_seconds

    def _append_zones(self, times: Column, zones: Column) -> Column:
        """Append each row's zone to its time. An empty cell gets the zone that all others have."""
        evidence, default = self._evidence, ""
        texts = [text[:MAX_STATEMENT_LENGTH] for text in zones.texts]
        for text in texts:
            if text and not evidence.is_contradicted("time_zone"):
                evidence.add_proof("time_zone", text, text)
        if "" in texts:
            default = evidence.require_value("time_zone") or ""
            default = "an empty cell" if evidence.is_contradicted("time_zone") else default
        zones = Column([ZONE_SEPARATOR + (text or default) for text in texts], zones.codes)
        return combine_columns(times, zones, str.__add__)

    def _apply_units(self, index: int, column: Column, quantities: tuple[Quantity, ...]) -> None:
        for quantity, texts in self._units.find_mismatches(index, column.texts, quantities).items():
            mask = column.map_texts(texts.__contains__, np.bool_)
            if quantity == self._layout.target:
                mask &= ~np.isnan(self._samples[quantity])
                message = f"the unit of {quantity} is not that of the other rows"
                self._reject_rows(mask.reshape(-1, self._width), message)
            else:
                self._ignore_values(mask, quantity)

    def _ignore_values(self, mask: Booleans, quantity: Quantity) -> None:
        mask = mask & ~np.isnan(self._samples[quantity])
        self._findings.ignored_counts += Counter({quantity: int(mask.sum())})
        self._samples[quantity][mask] = np.nan

    def _reject_rows(self, mask: Booleans, message: Message, cause: str = "malformed") -> None:
        """Reject the samples in `mask`, which is [row] or [row, value column]."""
        mask = mask.reshape(len(mask), -1) & ~self._is_rejected
        self._is_rejected |= mask
        self._findings.add_rejections(self._samples, mask.ravel(), cause, message)

    def _apply_quality(self, column: Column, quality_column: QualityColumn) -> None:
        label, subject, layout = quality_column.label, quality_column.subject, self._layout
        column = column.repeat_cells(self._width)
        is_only = len(layout.quality_columns) == 1
        classify = partial(classify_quality, quality_column, is_only, self._context.description)
        qualities = column.map_texts(classify, np.int8).reshape(-1, self._width)
        if isinstance(subject, int):
            qualities[:, np.array(layout.value_columns[layout.target]) != subject] = Quality.VALID
        elif subject and subject != layout.target:
            self._ignore_values(qualities.ravel() != Quality.VALID, subject)
            return

        def describe_cell(problem: str, index: int) -> str:
            return f"{quote_text(column.get_text(index))} in column {quote_text(label)} {problem}"

        problem = f"is not understood; set {QUALITY_OPTIONS} or {format_option('ignore_columns')}"
        self._reject_rows(
            qualities == Quality.UNKNOWN, partial(describe_cell, problem), "unknown_quality"
        )
        self._reject_rows(
            qualities == Quality.INVALID, partial(describe_cell, "marks it invalid"), "missing"
        )

    def _parse_values(
        self, batch: CellBatch, quantity: Quantity, indexes: list[int]
    ) -> NDArray[np.float32]:
        texts, codes = batch.columns[indexes[0]]
        if len(indexes) > 1:
            columns = [batch.columns[index] for index in indexes]
            texts = [text for column in columns for text in column.texts]
            offsets = np.cumsum([0, *(len(column.texts) for column in columns[:-1])])
            codes = (np.array([column.codes for column in columns]).T + offsets).ravel()
        literal_texts = LITERAL_TEXTS.keys() & texts
        self._layout.facts.literal_values.update(map(LITERAL_TEXTS.__getitem__, literal_texts))
        if quantity == "occupancy":
            texts = self._units.remove_percent_signs(texts)
        numbers, errors = self._numbers.parse_texts(texts, quantity), self._findings.number_errors
        if np.count_nonzero(is_invalid := np.isinf(numbers)):
            for index in np.flatnonzero(is_invalid[codes])[: MAX_NUMBER_ERRORS - len(errors)]:
                error = self._numbers.describe_error(texts[codes[index]], quantity)
                errors.setdefault((int(batch.rows[index // self._width]), quantity), error)
        return numbers.take(codes)

    def _get_times(self, batch: CellBatch, detectors: Column) -> Column:
        """Return the time of each sample, and set its period if a column states it."""
        layout, time, row_count = self._layout, self._layout.time, len(batch.rows)
        join = partial(join_date_and_time, time_unit=time.time_unit)
        dates = join_columns(batch, time.dates, "{}-{:0>2}".format) if time.dates else None
        if layout.column_times:
            dates = dates or tile_column([time.stated_date], row_count)
            clocks = tile_column(layout.column_times, row_count)
            return combine_columns(dates.repeat_cells(self._width), clocks, join)
        times = clocks = self._get_clock_cells(batch)
        if dates:
            if SPREADSHEET_DAY_END in clocks.texts and any(map(CLOCK_PATTERN.match, clocks.texts)):
                texts = ["24:00" if text == SPREADSHEET_DAY_END else text for text in clocks.texts]
                clocks = Column(texts, clocks.codes)
            times = combine_columns(dates, clocks, join)
            if self.sample_set.is_end_time and self._ends_date(batch, times, clocks, detectors):
                times = combine_columns(dates, _replace_midnight(clocks), join)
        if time.end is not None:
            ends = combine_columns(times, _replace_midnight(batch.columns[time.end]), join)
            self._set_periods(self._subtract_times(times, ends))
        elif time.period is not None:
            self._set_periods(batch.columns[time.period].map_texts(self._parse_period, np.int32))
        return times.repeat_cells(self._width)

    def _get_clock_cells(self, batch: CellBatch) -> Column:
        time = self._layout.time
        clocks = join_columns(batch, time.times, "{}:{:0>2}".format)
        for index, is_labeled in time.meridiems.items():
            cells = batch.columns[index]
            if time.applies_meridiem:
                clocks = combine_columns(clocks, cells, append_meridiem)
            pairs = combine_columns(clocks, cells, "{}\0{}".format)
            texts = (text.partition("\0")[::2] for text in pairs.texts)
            is_changed = np.array([changes_hour(*item, is_labeled) for item in texts])[pairs.codes]
            self._reject_rows(is_changed, MISMATCH_MESSAGE, "invalid_timestamp")
        return clocks

    def _set_periods(self, periods: NDArray[np.int32]) -> None:
        self._samples["period_s"] = periods.repeat(self._width)
        message = f"the row's end or period is not 1 to {MAX_PERIOD_S} s after its start"
        self._reject_rows(periods == INVALID_PERIOD, message)

    def _ends_date(
        self, batch: CellBatch, times: Column, clocks: Column, detectors: Column
    ) -> bool:
        """Return whether an end time of 00:00 is the end of its date, as adjacent rows prove."""
        evidence, context = self._evidence, self._context
        if not (is_midnight := clocks.map_texts(MIDNIGHT_PATTERN.fullmatch, np.bool_)).any():
            return False
        if (zone_index := self._layout.time.zone) is not None:
            times = self._append_zones(times, batch.columns[zone_index])
        seconds = self.sample_set.time_parser.parse_texts(times.texts)[0, times.codes]
        order = np.argsort(ids := detectors.codes[:: self._width], kind="stable")
        signs = np.diff(is_midnight[order].astype(int)) * (np.diff(ids[order]) == 0)
        gaps = (np.diff(seconds[order]) * -signs)[signs != 0]  # from 00:00 to the other row
        for value, offset_s in (("start", 0), ("end", DAY_S)):
            if (np.abs(gaps - offset_s) <= HOUR_S).any():
                evidence.add_proof("midnight", value, "")
        if not evidence.require_value("midnight") or len(evidence.get_proofs("midnight")) > 1:
            is_ambiguous = is_midnight & (seconds + DAY_S <= context.now + HOUR_S)
            self._reject_rows(is_ambiguous, MIDNIGHT_MESSAGE, "invalid_timestamp")
        return evidence.get_value("midnight") == "end"

    def _subtract_times(self, starts: Column, ends: Column) -> NDArray[np.int32]:
        """Return each row's period. Near a daylight-saving change, it is the shortest possible."""
        parse_texts = self.sample_set.time_parser.parse_texts
        start_times, end_times = (parse_texts(texts)[:2, codes] for texts, codes in (starts, ends))
        differences = (end_times[:, None] - start_times).reshape(4, -1)
        differences[(differences > -DAY_S) & (differences < -DAY_S / 2)] += DAY_S  # past midnight
        periods = np.where(differences > 0, differences, MAX_PERIOD_S + 1).min(axis=0)
        periods[periods > MAX_PERIOD_S] = INVALID_PERIOD
        # An invalid start has its own message, and an empty end states nothing.
        periods[(start_times[0] < 0) | ends.map_texts(lambda text: text[-1:] == " ", np.bool_)] = 0
        return self.sample_set.round_inclusive_periods(periods.astype(np.int32))

    def _parse_period(self, text: str) -> int:
        period_s = parse_period(text)
        if NUMBER_PATTERN.fullmatch(text):
            period_s = round(float(text.replace(",", ".")) * self._layout.time.period_unit_s)
            if self._layout.time.is_period_unit_assumed and period_s == self._context.interval_s:
                return 0  # the spacing of the rows must confirm it
        return period_s if 0 < period_s <= MAX_PERIOD_S or not text else INVALID_PERIOD

    def _get_detectors(self, batch: CellBatch) -> Column:
        layout = self._layout
        if not layout.id_columns:
            return tile_column(layout.column_ids, len(batch.rows))
        join_parts = layout.join_id_parts
        detectors = join_columns(batch, layout.id_columns, join_parts).repeat_cells(self._width)
        suffixes = tile_column(layout.column_ids, len(batch.rows)) if layout.column_ids else None
        return combine_columns(detectors, suffixes, join_parts) if suffixes else detectors


def _replace_midnight(ends: Column) -> Column:
    """Return end times in which midnight is the end of its date."""
    texts = [
        "24:00" if text == SPREADSHEET_DAY_END or MIDNIGHT_PATTERN.fullmatch(text) else text
        for text in ends.texts
    ]
    return Column(texts, ends.codes)
