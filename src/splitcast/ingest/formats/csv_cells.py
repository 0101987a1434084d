"""Splits delimited text into cells, a block of lines at a time. No rule about readings is here.

PyArrow, if it is installed, splits the regular blocks of large files (journal/readings-parser.md).
"""

import csv
import io
from collections.abc import Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from importlib.util import find_spec
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import CellBatch, Column, encode_column
from splitcast.ingest.samples.sample_set import ReadContext
from splitcast.ingest.tables.sections import Sections
from splitcast.region.table import Table

BLOCK_LENGTH = 1 << 16  # characters; short, since splitting holds the GIL
ARROW_BLOCK_LENGTH = 1 << 21
MAX_BLOCK_CELL_COUNT = 1 << 21  # short rows under a wide header are padded
MAX_LINE_LENGTH = 1 << 18
MAX_LABEL_SHARE = 0.05  # a block with more rows that may be headers is split row by row


def iterate_batches(
    text: IO[str], table: Table, sections: Sections, context: ReadContext
) -> Generator[CellBatch, None, None]:
    """Yield the columns of `sections` in the rows that follow line `table.header_line_number`."""
    uses_arrow = not context.max_cell_count and bool(find_spec("pyarrow"))
    batches = _split_blocks(text, table, sections, context, uses_arrow)
    if not uses_arrow:
        yield from batches
        return
    with ThreadPoolExecutor(1) as executor:  # Arrow splits the next block without the GIL
        future = executor.submit(next, batches, None)
        while batch := future.result():
            future = executor.submit(next, batches, None)
            yield batch


def _split_blocks(
    text: IO[str], table: Table, sections: Sections, context: ReadContext, uses_arrow: bool
) -> Iterator[CellBatch]:
    max_cell_count, line_number = context.max_cell_count, table.header_line_number
    block_length = ARROW_BLOCK_LENGTH if uses_arrow else BLOCK_LENGTH
    while block := text.read(block_length) + _read_line(text, table.source):
        if '"' in block:
            block += _read_rest_of_cell(block, text, table)
        if not line_number:
            block = block.removeprefix("\ufeff")
        line_count = _count_lines(block)
        if max_cell_count and (line_number + line_count) * len(table.header) > max_cell_count:
            raise InputError(
                f"{table.source} has more than {max_cell_count:,} cells (rows x columns); "
                "split it or use `splitcast site import`"
            )
        table = replace(table, header_line_number=line_number, body=block)
        columns, positions = None, list(sections.positions.values())
        if uses_arrow and len(block) > BLOCK_LENGTH:
            columns = _split_with_arrow(table, positions)
        columns = columns or _split_regular_rows(table, positions)
        times = columns[positions[0]] if columns else None
        is_regular = not (sections.error or sections.expected_label_rows)
        rows = _number_rows(table, line_count, times) if times and is_regular else None
        if columns and times and rows is not None and _is_one_section(table, sections, rows, times):
            selected = {key: columns[index] for key, index in sections.positions.items()}
            yield CellBatch(rows, selected, get_rows=partial(_split_lines, table))
        else:
            yield from _split_any_rows(table, sections, bool(context.description.no_header))
        line_number += line_count


def _is_one_section(
    table: Table, sections: Sections, rows: NDArray[np.int32], times: Column
) -> bool:
    """Return whether a block is known to have no header and no empty row."""
    if not (indexes := sections.find_label_indexes(times.texts)):
        return True
    is_label = np.isin(times.codes, indexes)
    if is_label.mean() > MAX_LABEL_SHARE:
        return False
    selected = set(map(tuple, _split_lines(table, rows[is_label].tolist())))
    return all(any(row) and not sections.is_header(list(row)) for row in selected)


def _split_lines(table: Table, line_numbers: list[int]) -> list[list[str]]:
    """Return the cells of some lines of a block in which no row spans lines."""
    lines = io.StringIO(table.body, newline="").readlines()
    selected = (lines[number - table.header_line_number - 1] for number in line_numbers)
    options: dict[str, Any] = {"delimiter": table.delimiter, "skipinitialspace": True}
    return [list(map(str.strip, next(csv.reader([line], **options)))) for line in selected]


def _number_rows(table: Table, line_count: int, column: Column) -> NDArray[np.int32] | None:
    """Return the line number of each cell, or None if a row spans lines."""
    numbers = np.arange(1, line_count + 1, dtype=np.int32) + np.int32(table.header_line_number)
    if len(column.codes) < line_count:
        numbers = numbers[[line[0] not in "\r\n" for line in io.StringIO(table.body, newline="")]]
    return numbers if len(numbers) == len(column.codes) > 0 else None


def _read_line(text: IO[str], source: str) -> str:
    if len(line := text.readline(MAX_LINE_LENGTH)) == MAX_LINE_LENGTH:
        raise InputError(f"{source} has a line of more than {MAX_LINE_LENGTH:,} characters")
    return line


def _count_lines(block: str) -> int:
    count = block.count("\n") + (block[-1:] not in "\r\n")
    return count + block.count("\r") - block.count("\r\n") if "\r" in block else count


def _read_rest_of_cell(block: str, text: IO[str], table: Table) -> str:
    """Return the lines that a quoted cell may have after the end of `block`."""
    line, rest, is_open = block, io.StringIO(newline=""), False
    while line and rest.tell() < MAX_LINE_LENGTH:
        prefix, quote, _ = line[-MAX_LINE_LENGTH:].replace('""', "").rpartition('"')
        if quote:
            is_open = prefix.rstrip(" ")[-1:] in f"{table.delimiter}\r\n"
        line = _read_line(text, table.source) if is_open else ""
        rest.write(line)
    return rest.getvalue()


def _split_with_arrow(table: Table, indexes: list[int]) -> dict[int, Column] | None:
    import pyarrow
    import pyarrow.csv

    names, content = list(map(str, range(len(table.header)))), table.body.encode()
    types = {
        names[index]: pyarrow.dictionary(pyarrow.int32(), pyarrow.string()) for index in indexes
    }
    try:
        result = pyarrow.csv.read_csv(
            pyarrow.py_buffer(content),
            pyarrow.csv.ReadOptions(
                column_names=names, block_size=len(content) + 1, use_threads=False
            ),
            pyarrow.csv.ParseOptions(delimiter=table.delimiter),
            pyarrow.csv.ConvertOptions(column_types=types, include_columns=list(types)),
        )
    except pyarrow.ArrowInvalid:
        return None
    columns = {}
    for index, column in zip(indexes, result.columns, strict=True):
        array = column.combine_chunks()
        texts = list(map(str.strip, array.dictionary.to_pylist()))
        if '"' in "".join(texts):  # Arrow does not see a quote that follows a space
            return None
        columns[index] = Column(texts, np.from_dlpack(array.indices).astype(np.int32, copy=False))
    return columns


def _split_regular_rows(table: Table, indexes: list[int]) -> dict[int, Column] | None:
    """Return None unless every row has the header's cell count, apart from empty trailing cells."""
    column_count, lines = len(table.header), io.StringIO(table.body, newline="")
    cells: list[str] = []  # a list per row would keep the garbage collector busy
    try:
        for row in csv.reader(lines, delimiter=table.delimiter, skipinitialspace=True):
            if len(row) != column_count and row:
                if len(row) < column_count or any(row[column_count:]):
                    return None
                del row[column_count:]
            cells += row
    except csv.Error:  # iterate_rows reports it with the line number
        return None
    columns = {index: encode_column(cells[index::column_count]) for index in indexes}
    return {
        index: Column(list(map(str.strip, texts)), codes)
        for index, (texts, codes) in columns.items()
    }


def _split_any_rows(
    table: Table, sections: Sections, allows_long_rows: bool
) -> Iterator[CellBatch]:
    column_count = len(table.header)
    rows: dict[int, list[str]] = {}

    def pop_batch() -> CellBatch:
        cells = rows.copy()
        batch = CellBatch(
            np.array(list(rows), np.int32),
            {
                key: encode_column([row[index] for row in rows.values()])
                for key, index in sections.positions.items()
            },
            [
                number
                for number, row in rows.items()
                if sections.error or (any(row[column_count:]) and not allows_long_rows)
            ],
            sections.error or f"the row has more cells than the {column_count} of the header",
            is_readable=not sections.error,
            get_rows=lambda numbers: [cells[number] for number in numbers],
        )
        rows.clear()
        return batch

    for number, row in replace(table, header=("",) * column_count).iterate_rows():
        if sections.skip_label_row(row):
            continue
        header = sections.parse_header(row, number)
        if rows and (header or len(rows) * column_count > MAX_BLOCK_CELL_COUNT):
            yield pop_batch()
        if header:
            sections.start_section(header, number)
        else:
            rows[number] = row
    if rows:
        yield pop_batch()
