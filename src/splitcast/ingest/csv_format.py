"""Long and wide CSV, read in batches of lines so that the text is never in memory as a whole."""

import csv
import io
import math
import re
from array import array
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import chain, islice
from typing import IO, NamedTuple

import msgspec
import numpy as np

from splitcast.errors import InputError
from splitcast.ingest.csv_header import (
    SUBDIVISION_PATTERN,
    Layout,
    find_layout,
    find_period,
    find_units,
)
from splitcast.ingest.options import ParseOptions, format_option
from splitcast.ingest.samples import MAX_QUOTED_LENGTH, Samples, TextIndex, quote_text
from splitcast.ingest.size_limit import BYTES_PER_SAMPLE, check_stream_size
from splitcast.ingest.timestamps import resolve_timestamps
from splitcast.region.manifest import Quantity
from splitcast.region.table import MAX_HEADER_LINE_NUMBER, Table, parse_number

BATCH_CHARACTERS = 1 << 14
MAX_NUMBER_ERRORS = 10_000
MISSING_TEXTS = frozenset(["", "-", "--", "na", "n/a", "#n/a", "nan", "null", "none"])
AMBIGUOUS_NUMBER_PATTERN = re.compile(r"[1-9]\d{0,2}([.,])\d{3}")
DECIMAL_MARK_PATTERN = re.compile(r"(?:(?<=^0)(?=.\d+$)|(?=.(?:\d\d?|\d{4,})$))[.,]", re.MULTILINE)
DATE_PATTERN = re.compile(r"\d{1,4}[-/.]\w+[-/.]\d+[ T]\d|\d{9}")
TIME_PATTERN = re.compile(r"\d:\d\d|\d{10}")


class Batch(NamedTuple):
    line_numbers: Sequence[int]
    cells: list[str]  # row after row, each with as many cells as the header
    overlong_line_numbers: Sequence[int]  # rows that had more cells


class NumberParser:
    """Parses the value cells of one file, which has one decimal mark."""

    def __init__(self, delimiter: str, decimal_mark: str | None) -> None:
        self.errors: dict[tuple[Quantity, int], str] = {}
        self._delimiter = delimiter
        self._decimal_mark = decimal_mark

    def infer_decimal_mark(self, texts: Iterator[str]) -> None:
        """Adopt the mark of numbers such as "12,5", in which it cannot group thousands."""
        if self._decimal_mark is None:
            marks = set(DECIMAL_MARK_PATTERN.findall("\n".join(set(texts))))
            if len(marks) == 1:
                self._decimal_mark = marks.pop()

    def parse_cells(self, texts: list[str], quantity: Quantity, first_index: int) -> list[float]:
        if self._is_point_decimal():
            try:
                return list(map(float, texts))
            except ValueError:
                pass  # some cell is empty or needs the slower parser
        numbers, errors = {}, {}
        for text in set(texts):
            try:
                numbers[text] = self._parse_cell(text)
            except ValueError as error:
                numbers[text], errors[text] = math.inf, str(error)
        if errors and len(self.errors) < MAX_NUMBER_ERRORS:
            for index, text in enumerate(texts, first_index):
                if text in errors:
                    self.errors[quantity, index] = errors[text]
        return [numbers[text] for text in texts]

    def _is_point_decimal(self) -> bool:
        # Spreadsheets write semicolons in locales where a point groups thousands.
        return self._decimal_mark == "." or (self._decimal_mark is None and self._delimiter != ";")

    def _parse_cell(self, text: str) -> float:
        if text.lower() in MISSING_TEXTS:
            return math.nan
        if len(text) > MAX_QUOTED_LENGTH:
            raise ValueError(f"{quote_text(text)} is not a number")
        match = AMBIGUOUS_NUMBER_PATTERN.fullmatch(text)
        if not match or (match[1] == "." and self._is_point_decimal()):
            return parse_number(text)
        if self._decimal_mark is None:
            raise ValueError(
                f"{text!r} is ambiguous: {match[1]!r} may be a decimal mark or a thousands "
                f"separator; set {format_option('decimal_mark')}"
            )
        return float(text.replace(match[1], "." if match[1] == self._decimal_mark else ""))


def parse_csv(
    stream: IO[bytes],
    source: str,
    options: ParseOptions,
    detector_ids: Collection[str] | None,
    max_cell_count: float,
    available_bytes: float,
) -> Samples:
    try:
        with io.TextIOWrapper(stream, encoding="utf-8-sig", newline="") as text:
            head = "".join(islice(text, MAX_HEADER_LINE_NUMBER))
            if len(head.splitlines()) == 1 and TIME_PATTERN.search(head):
                raise InputError(
                    f"{source} is a single line, but CSV needs a header row and a line per "
                    "reading; `curl -d` removes line breaks, and `curl --data-binary` keeps them"
                )
            table, layout = find_layout(head, source, options, detector_ids)
            row_bytes = BYTES_PER_SAMPLE * layout.samples_per_row
            check_stream_size(stream, source, (b"\n", b"\r"), row_bytes, available_bytes)
            return _parse_rows(
                table, layout, _iterate_batches(table, layout, text, max_cell_count), options
            )
    except UnicodeDecodeError as error:
        raise InputError(f"{source} is not UTF-8 text; save it as CSV in UTF-8") from error


def _iterate_batches(
    table: Table, layout: Layout, text: IO[str], max_cell_count: float
) -> Iterator[Batch]:
    lines = io.StringIO(table.body, newline="").readlines()
    line_number = table.header_line_number
    while lines := lines + text.readlines(BATCH_CHARACTERS):
        if "".join(lines).count('"') % 2:  # a quoted cell continues on the next line
            for line in islice(text, BATCH_CHARACTERS):
                lines.append(line)
                if line.count('"') % 2:
                    break
            else:
                _escape_unclosed_quote(lines, table.delimiter)
        if (line_number + len(lines)) * len(table.header) > max_cell_count:
            raise InputError(
                f"{table.source} has more than {max_cell_count:,} cells (rows x columns); "
                "split it or use `splitcast site import`"
            )
        batch = _split_lines(lines, replace(table, header_line_number=line_number), layout)
        if batch.cells:
            yield batch
        line_number += len(lines)
        lines = []


def _escape_unclosed_quote(lines: list[str], delimiter: str) -> None:
    """Make the quote a part of its cell, so that the cell does not absorb the following rows."""
    index = max(index for index, line in enumerate(lines) if line.count('"') % 2)
    prefix, _, cell = lines[index].rstrip().rpartition('"')
    if prefix.rstrip(" ")[-1:] in ("", delimiter):
        lines[index] = f'{prefix}"""{cell}"\n'


def _split_lines(lines: list[str], table: Table, layout: Layout) -> Batch:
    """Regular lines take a path without per-row Python code; see journal/readings-parser.md."""
    column_count, time_column = len(table.header), layout.timestamp_columns[0]
    with suppress(csv.Error):  # iterate_rows reports it with the line number
        rows = list(csv.reader(lines, delimiter=table.delimiter, skipinitialspace=True))
        if len(rows) == len(lines) and set(map(len, rows)) == {column_count}:
            cells = list(map(str.strip, chain.from_iterable(rows)))
            if {"", table.header[time_column]}.isdisjoint(cells[time_column::column_count]):
                first_line_number = table.header_line_number + 1
                return Batch(range(first_line_number, first_line_number + len(rows)), cells, ())
    numbered_rows = dict(replace(table, body="".join(lines)).iterate_rows())
    return Batch(
        list(numbered_rows),
        [cell for row in numbered_rows.values() for cell in row[:column_count]],
        [line_number for line_number, row in numbered_rows.items() if any(row[column_count:])],
    )


def _parse_rows(
    table: Table, layout: Layout, batches: Iterator[Batch], options: ParseOptions
) -> Samples:
    column_count = len(table.header)
    labels = [""] * column_count if layout.is_wide else list(table.header)
    timestamp_texts, detector_ids = TextIndex(), TextIndex()
    column_detectors = [detector_ids[detector_id] for detector_id in layout.detector_ids]
    number_parser = NumberParser(table.delimiter, options.decimal_mark)
    line_numbers, text_indexes, detector_indexes = array("i"), array("i"), array("i")
    overlong_line_numbers = array("i")
    values = {quantity: array("f") for quantity in layout.value_columns}
    for batch in batches:
        if not line_numbers and _is_unit_row(units := batch.cells[:column_count], layout):
            labels = [f"{label} {unit}" for label, unit in zip(labels, units, strict=True)]
            batch = Batch(
                batch.line_numbers[1:], batch.cells[column_count:], batch.overlong_line_numbers
            )
        line_numbers.fromlist(list(batch.line_numbers))
        overlong_line_numbers.extend(batch.overlong_line_numbers)
        columns = [batch.cells[index::column_count] for index in range(column_count)]
        text_indexes.fromlist(timestamp_texts.get_indexes(_get_times(columns, layout)))
        if layout.detector_column is None:
            detector_indexes.fromlist(column_detectors * len(batch.line_numbers))
        else:
            detector_indexes.fromlist(detector_ids.get_indexes(columns[layout.detector_column]))
        cells = {
            quantity: _interleave_columns([columns[index] for index in indexes])
            for quantity, indexes in layout.value_columns.items()
        }
        number_parser.infer_decimal_mark(chain.from_iterable(cells.values()))
        for quantity, numbers in values.items():
            numbers.fromlist(number_parser.parse_cells(cells[quantity], quantity, len(numbers)))

    samples = Samples(
        rows=np.asarray(line_numbers).repeat(layout.samples_per_row),
        timestamps=np.asarray(text_indexes).repeat(layout.samples_per_row),
        detector_indexes=np.asarray(detector_indexes),
        detector_ids=tuple(detector_ids),
        values={quantity: np.asarray(numbers) for quantity, numbers in values.items()},
        periods=find_period(layout, labels),
        units=find_units(layout, labels),
        number_errors=number_parser.errors,
        is_matrix=layout.is_wide,
        is_subdivided=any(map(SUBDIVISION_PATTERN.fullmatch, table.columns)),
    )
    samples.reject(
        np.isin(samples.rows, overlong_line_numbers),
        "malformed",
        lambda _: f"the row has more cells than the {column_count} of the header",
    )
    if "utc" in table.columns[layout.timestamp_columns[-1]].split("_"):
        options = msgspec.structs.replace(options, time_zone="UTC")
    resolve_timestamps(samples, list(timestamp_texts), options)
    return samples


def _is_unit_row(row: list[str], layout: Layout) -> bool:
    has_time = re.search(r"\d", row[layout.timestamp_columns[0]])
    return not has_time and bool(find_units(layout, row) or find_period(layout, row))


def _interleave_columns(columns: list[list[str]]) -> list[str]:
    return (
        columns[0] if len(columns) == 1 else list(chain.from_iterable(zip(*columns, strict=True)))
    )


def _get_times(columns: list[list[str]], layout: Layout) -> list[str]:
    """Return each row's timestamp text. The date column completes a bare time of day."""
    dates, times = columns[layout.timestamp_columns[0]], columns[layout.timestamp_columns[-1]]
    if dates is times:
        return times
    return [
        time if DATE_PATTERN.match(time) else f"{date} {time}"
        for date, time in zip(dates, times, strict=True)
    ]
