"""Splits delimited text into cells, a block of lines at a time. No rule about readings is here.

PyArrow, if it is installed, splits the regular blocks of large files (journal/readings-parser.md).
"""

import csv
import io
from collections.abc import Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from importlib.util import find_spec
from itertools import islice
from typing import IO

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest.cells import CellBatch, Column, encode_column
from splitcast.ingest.sample_set import ReadContext
from splitcast.region.table import Table

BLOCK_LENGTH = 1 << 16  # characters; short, since splitting holds the GIL
ARROW_BLOCK_LENGTH = 1 << 21
MAX_BLOCK_CELL_COUNT = 1 << 21  # short rows under a wide header are padded
MAX_LINE_LENGTH = 1 << 18
MAX_CELL_LINE_COUNT = 10_000


def iterate_batches(
    text: IO[str], table: Table, indexes: list[int], context: ReadContext
) -> Generator[CellBatch, None, None]:
    """Yield the columns `indexes` of the rows that follow line `table.header_line_number`."""
    uses_arrow = not context.max_cell_count and bool(find_spec("pyarrow"))
    batches = _split_blocks(text, table, indexes, context, uses_arrow)
    if not uses_arrow:
        yield from batches
        return
    with ThreadPoolExecutor(1) as executor:  # Arrow splits the next block without the GIL
        future = executor.submit(next, batches, None)
        while batch := future.result():
            future = executor.submit(next, batches, None)
            yield batch


def _split_blocks(
    text: IO[str], table: Table, indexes: list[int], context: ReadContext, uses_arrow: bool
) -> Iterator[CellBatch]:
    max_cell_count, line_number = context.max_cell_count, table.header_line_number
    block_length = ARROW_BLOCK_LENGTH if uses_arrow else BLOCK_LENGTH
    while block := text.read(block_length) + _read_line(text, table.source):
        if '"' in block and block.count('"') % 2:
            block = _close_quote(block, text, table)
        if not line_number:
            block = block.removeprefix("\ufeff")
        line_count = _count_lines(block)
        if max_cell_count and (line_number + line_count) * len(table.header) > max_cell_count:
            raise InputError(
                f"{table.source} has more than {max_cell_count:,} cells (rows x columns); "
                "split it or use `splitcast site import`"
            )
        table = replace(table, header_line_number=line_number, body=block)
        columns = None
        if uses_arrow and len(block) > BLOCK_LENGTH:
            columns = _split_with_arrow(table, indexes)
        columns = columns or _split_regular_rows(table, indexes)
        rows = _number_rows(table, line_count, columns[indexes[0]], indexes[0]) if columns else None
        if columns and rows is not None:
            yield CellBatch(rows, columns)
        else:
            yield from _split_any_rows(table, indexes, bool(context.description.no_header))
        line_number += line_count


def _number_rows(
    table: Table, line_count: int, column: Column, index: int
) -> NDArray[np.int32] | None:
    """Return the line number of each cell, or None if a row spans lines or may be no reading."""
    numbers = np.arange(1, line_count + 1, dtype=np.int32) + np.int32(table.header_line_number)
    if len(column.codes) < line_count:
        numbers = numbers[[line[0] not in "\r\n" for line in io.StringIO(table.body, newline="")]]
    is_regular = {"", table.header[index]}.isdisjoint(column.texts)
    return numbers if is_regular and len(numbers) == len(column.codes) > 0 else None


def _read_line(text: IO[str], source: str) -> str:
    if len(line := text.readline(MAX_LINE_LENGTH)) == MAX_LINE_LENGTH:
        raise InputError(f"{source} has a line of more than {MAX_LINE_LENGTH:,} characters")
    return line


def _count_lines(block: str) -> int:
    count = block.count("\n") + (block[-1:] not in "\r\n")
    return count + block.count("\r") - block.count("\r\n") if "\r" in block else count


def _close_quote(block: str, text: IO[str], table: Table) -> str:
    """Add the rest of a quoted cell. A quote that is never closed becomes a part of its cell."""
    lines = io.StringIO(block, newline="").readlines()
    for _ in range(MAX_CELL_LINE_COUNT):
        lines.append(_read_line(text, table.source))
        if lines[-1].count('"') % 2:
            return "".join(lines)
    index = max(index for index, line in enumerate(lines) if line.count('"') % 2)
    prefix, _, cell = lines[index].rstrip().rpartition('"')
    if prefix.rstrip(" ")[-1:] in ("", table.delimiter):
        lines[index] = f'{prefix}"""{cell}"\n'
    return "".join(lines)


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
    table: Table, indexes: list[int], allows_long_rows: bool
) -> Iterator[CellBatch]:
    column_count, numbered_rows = len(table.header), table.iterate_rows()
    while rows := dict(islice(numbered_rows, MAX_BLOCK_CELL_COUNT // column_count + 1)):
        yield CellBatch(
            np.array(list(rows), np.int32),
            {index: encode_column([row[index] for row in rows.values()]) for index in indexes},
            [
                number
                for number, row in rows.items()
                if any(row[column_count:]) and not allows_long_rows
            ],
            f"the row has more cells than the {column_count} of the header",
        )
