"""Reads any XML, JSON, JSON Lines or CSV document by a mapping. It infers nothing."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from typing import IO, Any, Literal

import numpy as np
from msgspec import structs

from splitcast.errors import InputError
from splitcast.ingest.formats.expressions import RecordReader, build_mapping_error, format_value
from splitcast.ingest.formats.mapped_times import convert_time
from splitcast.ingest.samples.cells import encode_column, quote_text
from splitcast.ingest.samples.detector_index import UNKNOWN_DETECTOR
from splitcast.ingest.samples.evidence import Evidence
from splitcast.ingest.samples.lanes import NAME_SEPARATOR, Lanes
from splitcast.ingest.samples.mapping import ALL_LANES, FeedMapping, ValueMapping, list_texts
from splitcast.ingest.samples.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples.samples import ERROR_CODES, InputFacts, create_samples
from splitcast.ingest.samples.source import MAX_PERIOD_S
from splitcast.ingest.samples.timestamps import ANY_TIME, INVALID_TIME, UNIT_SECONDS, parse_period
from splitcast.ingest.tables.table_reader import check_date_order
from splitcast.schema.quantities import Quantity

BATCH_ROW_COUNT = 5000
MAX_NUMBER_ERROR_COUNT = 10_000
MAX_VALUE = 1e30  # fits into a float32
CELLS_PER_ROW = 5
LINE_ERRORS = {
    "jsonl": 'the line is not one JSON value; for a single document, set format = "json"',
    "csv": "the row has more cells than the header; check the mapping's header_rows",
}


@dataclass(slots=True)
class _Row:
    """One lane of a record."""

    number: int  # of the record
    detector_id: str = ""
    lane: str = ""
    time: str = ANY_TIME
    period_s: int = 1
    values: tuple[float, ...] = ()  # of the mapping's quantities
    error: str = ""
    cause: str = "malformed"  # of `error`


def read_mapped(
    streams: Iterable[IO[bytes]], mapping: FeedMapping, context: ReadContext
) -> SampleSet:
    """`streams` are the pages of one input, so a detector's lanes may be on several.

    They are iterated again if a later time proves what an earlier one needed, such as a date order.
    """
    position: Literal["start", "end"] = "end" if mapping.time_position == "end" else "start"
    evidence = Evidence(structs.replace(context.description, time_position=position))
    while True:
        reader = _MappedReader(mapping, context, evidence)
        for stream in streams:
            stream.seek(0)
            reader.add_document(stream)
        reader.flush_rows()
        if evidence.is_contradicted("date_order"):
            check_date_order(evidence, reader.sample_set, context.source)
        if not evidence.pop_late_proofs():
            return reader.sample_set


def check_mapping(mapping: FeedMapping, context: ReadContext) -> None:
    """Raise InputError if an expression is invalid."""
    _MappedReader(mapping, context, Evidence(context.description))


def create_record_reader(mapping: FeedMapping, context: ReadContext) -> RecordReader:
    if mapping.format == "xml":
        from splitcast.ingest.formats.xpath_records import XPathReader

        return XPathReader(mapping, context)
    from splitcast.ingest.formats.jmespath_records import JmespathReader

    return JmespathReader(mapping, context)


class _MappedReader:
    """Converts each record to a row per lane, and adds the rows to `sample_set` in batches."""

    def __init__(self, mapping: FeedMapping, context: ReadContext, evidence: Evidence) -> None:
        self._mapping, self._records = mapping, create_record_reader(mapping, context)
        self._quantities, self._width = mapping.get_quantities(), mapping.count_value_lanes()
        self.sample_set = _create_sample_set(mapping, context, evidence)
        self._rows: list[_Row] = []
        self._record_count = self._row_count = 0
        # Where quantities are separate records, the first row of each reading collects them.
        self._has_split_readings = any(item.where for item in self._quantities.values())
        self._first_rows: dict[tuple[str, str, str, int], _Row] = {}
        self._is_selected = self._compile_condition("where", mapping.where)
        self._is_valid = self._compile_condition("valid", mapping.valid)
        self._get_detector = self._compile_text("detector", mapping.detector, mapping.id_separator)
        self._get_lane = self._compile_text("lane", mapping.lane, NAME_SEPARATOR)
        self._has_lane_count = mapping.lane_count not in (None, ALL_LANES)
        self._get_lane_count = self._compile_text("lane_count", mapping.lane_count)
        self._get_time = self._compile_text("time", mapping.time)
        self._get_period = self._compile_text("period", mapping.period)
        self._get_period_index = self._compile_text("period_index", mapping.period_index or 0)
        self._value_readers = [self._compile_values(*item) for item in self._quantities.items()]
        self._get_index = lru_cache(BATCH_ROW_COUNT)(context.detectors.get_index)
        convert = partial(
            convert_time,
            mapping=mapping,
            parser=self.sample_set.time_parser,
            is_zone_stated=bool(self.sample_set.context.description.time_zone),
        )
        self._convert_time = lru_cache(BATCH_ROW_COUNT)(convert)

    def add_document(self, stream: IO[bytes]) -> None:
        context = self.sample_set.context
        for record in self._records.iterate_records(stream):
            self.sample_set.facts.record_count = self._record_count = self._record_count + 1
            if record is None:
                self._rows.append(_Row(self._record_count, error=LINE_ERRORS[self._mapping.format]))
            elif self._is_selected(record):
                self._add_record(record)
            row_count = max(self._record_count, self._row_count + len(self._rows))
            if context.max_cell_count and row_count * CELLS_PER_ROW > context.max_cell_count:
                raise InputError(
                    f"{context.source} has more than {context.max_cell_count // CELLS_PER_ROW:,} "
                    "records; split it or use `splitcast site import`"
                )
            if len(self._rows) >= BATCH_ROW_COUNT and not self._has_split_readings:
                self.flush_rows()

    def flush_rows(self) -> None:
        rows, self._rows, sample_set = self._rows, [], self.sample_set
        if not rows:
            return
        self._row_count += len(rows)
        samples = create_samples(np.array([row.number for row in rows]))
        samples["period_s"] = [row.period_s for row in rows]
        missing = (math.nan,) * len(self._quantities)
        values = np.array([row.values or missing for row in rows], np.float32)
        for index, quantity in enumerate(self._quantities):
            samples[quantity] = values[:, index]
        detectors, series = encode_column([row.detector_id for row in rows]), None
        is_kept = np.array([not row.error for row in rows])
        if sample_set.lanes is not None:
            lanes = encode_column([row.lane for row in rows])
            series = sample_set.lanes.index_series(detectors, lanes)[is_kept]
        for cause in sorted({row.cause for row in rows if row.error}):
            mask = ~is_kept & [row.cause == cause for row in rows]
            sample_set.findings.add_rejections(samples, mask, cause, lambda key: rows[key].error)
        if is_kept.any():
            times = encode_column([row.time for row in rows if not row.error])
            detectors = detectors._replace(codes=detectors.codes[is_kept])
            sample_set.add_samples(samples[is_kept], detectors, times, series)

    def _add_record(self, record: Any) -> None:
        row = _Row(self._record_count, self._get_detector(record))
        detector = self._get_index(row.detector_id)
        if detector == UNKNOWN_DETECTOR:
            self._rows.append(row)
            return
        columns = [read_values(record) for read_values in self._value_readers]
        if not any(columns):
            return
        lane = self._get_lane(record)
        try:
            self._read_time(record, row)
            if self._mapping.lane and not lane:
                raise ValueError("the mapping's lane selects nothing")
            if self._has_lane_count and self.sample_set.lanes is not None:
                count = _parse_count(self._get_lane_count(record), "lane_count")
                self.sample_set.lanes.require_count(detector, count * self._width)
        except (ValueError, OverflowError) as error:
            row.error = str(error)
        is_valid = self._is_valid(record)
        if self._mapping.absent_lanes == "zero" and self.sample_set.lanes is not None:
            self._check_usability(record, row, detector, self.sample_set.lanes)
        for index in range(self._width):
            values = (x[index % len(x)] if x and is_valid else math.nan for x in columns)
            self._add_row(replace(row, lane=f"{lane}{NAME_SEPARATOR}{index}", values=tuple(values)))

    def _check_usability(self, record: Any, row: _Row, detector: int, lanes: Lanes) -> None:
        """The lane of a record that is rejected before its sum must not count as absent."""
        parser = self.sample_set.time_parser
        first, second, _ = (int(item) for item in parser.parse_texts([row.time])[:, 0])
        if row.time == ANY_TIME or first == INVALID_TIME:
            text, lane = self._get_time(record), self._get_lane(record)
            if any(map(str.isdigit, text)) or (lane and not text):  # unlike a footer such as Total
                lanes.record_unplaced_row(detector, f"{lane}{NAME_SEPARATOR}0")
        elif row.error:
            for time in (first, second):
                start = time - row.period_s if self.sample_set.is_end_time else time
                lanes.record_unusable_row(detector, round(start / row.period_s) * row.period_s)

    def _read_time(self, record: Any, row: _Row) -> None:
        period, time = self._get_period(record), self._get_time(record)
        unit_s = UNIT_SECONDS[self._mapping.period_unit]
        period_s = parse_period(period) or _parse_count(period, "period") * unit_s
        if period_s > MAX_PERIOD_S:
            raise ValueError(f"the period of {period_s} s is longer than {MAX_PERIOD_S} s")
        try:
            if not time:
                raise ValueError("the mapping's time selects nothing")
            index = _parse_count(self._get_period_index(record), "period_index", minimum=0)
            row.period_s, row.time = period_s, self._convert_time(time, period_s, index)
        except (ValueError, OverflowError) as error:
            row.error, row.cause = f"timestamp {quote_text(time)}: {error}", "invalid_timestamp"

    def _add_row(self, row: _Row) -> None:
        if self._has_split_readings and not row.error:
            key = row.detector_id, row.lane, row.time, row.period_s
            if (first := self._first_rows.setdefault(key, row)) is not row:
                pairs = list(zip(first.values, row.values, strict=True))
                if all(math.isnan(old) or math.isnan(new) or old == new for old, new in pairs):
                    first.values = tuple(new if math.isnan(old) else old for old, new in pairs)
                    return
        self._rows.append(row)

    def _compile_condition(self, key: str, text: str | None) -> Callable[[Any], bool]:
        if text is None:
            return lambda _: True
        evaluate = self._records.compile_expression(key, text)

        def check_record(record: Any) -> bool:
            if not isinstance(result := evaluate(record), bool | None):
                raise build_mapping_error(
                    key, text, "it must be a comparison, which is true or false"
                )
            return bool(result)

        return check_record

    def _compile_text(
        self, key: str, texts: int | str | tuple[str, ...] | None, separator: str = " "
    ) -> Callable[[Any], str]:
        """The result joins those of `texts`, and is empty if one of them is."""
        if isinstance(texts, int):
            return lambda _: str(texts)
        expressions = [self._records.compile_expression(key, text) for text in list_texts(texts)]

        if len(expressions) == 1:
            return lambda record: format_value(expressions[0](record))

        def join_texts(record: Any) -> str:
            parts = [format_value(evaluate(record)) for evaluate in expressions]
            return separator.join(parts) if all(parts) else ""

        return join_texts

    def _compile_values(
        self, quantity: Quantity, item: ValueMapping[str]
    ) -> Callable[[Any], list[float]]:
        """The result has a value per lane, or none if the record is about another quantity."""
        is_selected = self._compile_condition(f"{quantity}.where", item.where)
        is_valid = self._compile_condition(f"{quantity}.valid", item.valid)
        fields = [self._compile_text(f"{quantity}.value", text) for text in list_texts(item.value)]
        description = self.sample_set.context.description
        codes = {"", *item.missing, *ERROR_CODES, *description.get_error_codes()}
        errors = self.sample_set.findings.number_errors
        # The other mark may group thousands, so it makes the text no number.
        marks = str.maketrans(",.", ".,") if self._mapping.decimal_mark == "," else {}

        def parse_number(text: str) -> float:
            try:
                number = math.nan if text in codes else float(text.translate(marks))
                if not abs(number) > MAX_VALUE and "_" not in text:
                    return math.nan if number in codes else number * item.scale
            except ValueError:
                pass
            if len(errors) < MAX_NUMBER_ERROR_COUNT:
                errors[self._record_count, quantity] = (
                    f"{quote_text(text)} is not a number; check the mapping's decimal_mark, or add "
                    f"it to {quantity}.missing"
                )
            return math.inf

        def read_values(record: Any) -> list[float]:
            if not is_selected(record):
                return []
            if not is_valid(record):
                return [math.nan]
            return [parse_number(get_text(record)) for get_text in fields]

        return read_values


def _create_sample_set(mapping: FeedMapping, context: ReadContext, evidence: Evidence) -> SampleSet:
    """What the mapping states replaces the options of the source description."""
    quantities, description = mapping.get_quantities(), context.description
    fixed_period_s = None
    if isinstance(mapping.period, int):
        fixed_period_s = min(mapping.period * UNIT_SECONDS[mapping.period_unit], MAX_PERIOD_S)
    description = structs.replace(
        description,
        time_zone=mapping.time_zone or description.time_zone,
        time_position="end" if mapping.time_position == "end" else "start",
        source_interval=fixed_period_s or description.source_interval,
    )
    columns = {"time": mapping.time, "detector": mapping.detector, "lane": mapping.lane}
    columns |= {str(name): item.value for name, item in quantities.items()}
    facts = InputFacts(
        quantities=tuple(quantities),
        units={name: item.unit for name, item in quantities.items()},
        is_mapped=True,
        has_combined_lanes=True,
        read_columns={role: list(list_texts(texts)) for role, texts in columns.items() if texts},
    )
    sample_set = SampleSet(replace(context, description=description), facts, evidence)
    if mapping.lane or mapping.count_value_lanes() > 1:
        sample_set.lanes = Lanes(context.detectors, None, mapping.absent_lanes == "zero")
    return sample_set


def _parse_count(text: str, key: str, minimum: int = 1) -> int:
    try:
        if (number := float(text)) >= minimum and number.is_integer():
            return int(min(number, 1 << 20))
    except ValueError:
        pass
    raise ValueError(
        f"the mapping's {key} is {quote_text(text)}; expected a whole number from {minimum}"
    )
