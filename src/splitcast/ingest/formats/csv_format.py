"""Delimited text: its encoding, its title and its header."""

import io
import re
from collections.abc import Generator, Sequence
from dataclasses import replace
from itertools import islice
from typing import IO

from splitcast.errors import InputError
from splitcast.ingest.formats.csv_cells import iterate_batches
from splitcast.ingest.samples.cells import CellBatch
from splitcast.ingest.samples.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples.source import format_option
from splitcast.ingest.tables.columns import Header
from splitcast.ingest.tables.header_row import find_header, merge_label_row
from splitcast.ingest.tables.layout import find_layout
from splitcast.ingest.tables.sections import Sections
from splitcast.ingest.tables.table_reader import read_table
from splitcast.region.table import DELIMITERS

MAX_HEAD_LINE_COUNT = 200
MAX_HEAD_LENGTH = 1 << 18  # characters; also the limit of the header line
MAX_LABEL_ROW_COUNT = 2  # under the header, such as one of quantities and one of units
TIME_PATTERN = re.compile(r"\d:\d\d|\d{10}")


def read_csv(stream: IO[bytes], context: ReadContext) -> SampleSet:
    source, encoding = context.source, context.description.encoding or "UTF-8"
    text = io.TextIOWrapper(stream, encoding=encoding, newline="")
    try:
        return read_text(text, context)
    except UnicodeError as error:
        raise InputError(
            f"{source} is not {encoding} text; set {format_option('encoding')}, such as cp1252 "
            "or utf-16"
        ) from error
    finally:
        text.detach()  # the caller may read the stream again


def read_text(
    text: IO[str], context: ReadContext, is_worksheet: bool = False, outer_notes: Sequence[str] = ()
) -> SampleSet:
    """Read a table. `outer_notes` lie outside `text`, such as in another worksheet."""
    head = _read_head(text, context.source, bool(context.description.no_header))
    table = replace(find_header(head, context), has_times=True)
    rows = list(islice(table.iterate_rows(), MAX_HEAD_LINE_COUNT))
    notes = [*_split_title(table.title), *outer_notes]
    header = Header(table.header, context, [cells for _, cells in rows], notes)
    skipped_line_count, label_rows = table.header_line_number, []
    for line_number, cells in rows[:MAX_LABEL_ROW_COUNT]:
        if not (merged := merge_label_row(header)):
            break
        header, skipped_line_count = merged, line_number
        label_rows.append(cells)
    layout = find_layout(header)
    layout.facts.has_hidden_formats = is_worksheet
    layout.facts.occupancy_columns = layout.value_columns.get("occupancy", [])
    has_times = not layout.time.stated_date
    table = replace(table, header_line_number=skipped_line_count, has_times=has_times)

    def open_batches() -> Generator[CellBatch, None, None]:
        text.seek(0)
        for _ in range(skipped_line_count):
            text.readline()
        sections = Sections(table, layout, context, label_rows)
        return iterate_batches(text, table, sections, context)

    return read_table(open_batches, layout, context, table.delimiter == "," and not is_worksheet)


def _split_title(title: str) -> list[str]:
    """Return the lines that have text, other than Excel's declaration of the delimiter."""
    lines = (re.split(f"[{DELIMITERS}]", line) for line in title.splitlines())
    texts = (", ".join(filter(None, (cell.strip('" ') for cell in cells))) for cells in lines)
    return [text for text in texts if text not in ("", "sep=")]


def _read_head(text: IO[str], source: str, no_header: bool) -> str:
    lines: list[str] = []
    length = quote_count = row_count = 0
    while (
        row_count < MAX_HEAD_LINE_COUNT
        and length < MAX_HEAD_LENGTH
        and (line := text.readline(MAX_HEAD_LENGTH))
    ):
        lines.append(line)
        length, quote_count = length + len(line), quote_count + line.count('"')
        row_count += 1 - quote_count % 2
    has_values = len(lines) == 1 and not no_header and TIME_PATTERN.search(lines[0])
    if has_values or (len(lines) == 1 and length == MAX_HEAD_LENGTH):
        raise InputError(
            f"{source} is a single line, but CSV needs a header row and a line per reading; "
            "`curl -d` removes line breaks, and `curl --data-binary` keeps them"
        )
    return "".join(lines).removeprefix("\ufeff")
