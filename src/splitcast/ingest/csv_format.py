"""Delimited text: its encoding, its title and its header."""

import io
import re
from collections.abc import Generator
from dataclasses import replace
from itertools import islice
from typing import IO

from splitcast.errors import InputError
from splitcast.ingest.cells import CellBatch
from splitcast.ingest.columns import Header
from splitcast.ingest.csv_cells import iterate_batches
from splitcast.ingest.layout import MAX_HEADER_SCORE, find_layout, score_header
from splitcast.ingest.sample_set import ReadContext, SampleSet
from splitcast.ingest.source import format_option
from splitcast.ingest.table_reader import read_table
from splitcast.region.table import DELIMITERS, Table, iterate_header_candidates

MAX_HEAD_LINE_COUNT = 200
MAX_HEAD_LENGTH = 1 << 18  # characters; also the limit of the header line
MAX_TITLE_LINE_LENGTH = 300
TIME_PATTERN = re.compile(r"\d:\d\d|\d{10}")


def read_csv(stream: IO[bytes], context: ReadContext) -> SampleSet:
    source, encoding = context.source, context.description.encoding or "UTF-8"
    try:
        with io.TextIOWrapper(stream, encoding=encoding, newline="") as text:
            return read_text(text, context)
    except UnicodeError as error:
        raise InputError(
            f"{source} is not {encoding} text; set {format_option('encoding')}, such as cp1252 "
            "or utf-16"
        ) from error


def read_text(text: IO[str], context: ReadContext) -> SampleSet:
    head = _read_head(text, context.source, bool(context.description.no_header))
    table = _find_header(head, context)
    title_lines = head[: len(head) - len(table.body)].splitlines()[:-1]
    title = "\n".join(line[:MAX_TITLE_LINE_LENGTH] for line in title_lines)
    rows = list(islice(table.iterate_rows(), MAX_HEAD_LINE_COUNT))
    layout = find_layout(Header(table.header, context, [cells for _, cells in rows], title))
    skipped_line_count = rows[0][0] if layout.has_unit_row else table.header_line_number

    table = replace(table, header_line_number=skipped_line_count)

    def open_batches() -> Generator[CellBatch, None, None]:
        text.seek(0)
        for _ in range(skipped_line_count):
            text.readline()
        return iterate_batches(text, table, layout.list_columns(), context)

    return read_table(open_batches, layout, context, is_point_default=table.delimiter == ",")


def _read_head(text: IO[str], source: str, no_header: bool) -> str:
    lines: list[str] = []
    length = 0
    while (
        len(lines) < MAX_HEAD_LINE_COUNT
        and length < MAX_HEAD_LENGTH
        and (line := text.readline(MAX_HEAD_LENGTH))
    ):
        lines.append(line)
        length += len(line)
    has_values = len(lines) == 1 and not no_header and TIME_PATTERN.search(lines[0])
    if has_values or (len(lines) == 1 and length == MAX_HEAD_LENGTH):
        raise InputError(
            f"{source} is a single line, but CSV needs a header row and a line per reading; "
            "`curl -d` removes line breaks, and `curl --data-binary` keeps them"
        )
    return "".join(lines).removeprefix("\ufeff")


def _find_header(head: str, context: ReadContext) -> Table:
    source = context.source
    if context.description.no_header:
        delimiter = max(DELIMITERS, key=head.count)
        column_count = max((line.count(delimiter) for line in head.splitlines()), default=0) + 1
        names = tuple(map(str, range(1, column_count + 1)))
        return Table(source, names, delimiter, 0, head)
    best_rank, best_table = (0, 0), None
    for table in iterate_header_candidates(head, source):
        if len(table.header) > 1:
            score = score_header(Header(table.header, context))
            if score == MAX_HEADER_SCORE:
                return table
            if score and (rank := (score, sum(map(bool, table.header)))) > best_rank:
                best_rank, best_table = rank, table
    if best_table is None:
        raise InputError(
            f"{source} has no header row with timestamp, detector_id and flow, or timestamp and a "
            f"column per detector; it starts with {head[:80]!r}. For other names, set "
            f"{format_option('timestamp_column')}, --detector-column and --flow-column; without "
            f"a header, also set {format_option('no_header')} and give the columns by number, "
            "with --quality-column and --invalid-quality for one that marks invalid rows"
        )
    return best_table
