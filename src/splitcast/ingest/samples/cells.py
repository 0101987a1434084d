"""Text cells in dictionary encoding, so that a rule runs once per distinct text."""

from collections.abc import Callable, Sequence
from functools import reduce
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike, NDArray

MAX_QUOTED_LENGTH = 80


class TextIndex(dict[str, int]):
    """Numbers distinct strings in order of first look-up."""

    def __missing__(self, text: str) -> int:
        index = self[text] = len(self)
        return index


class Column(NamedTuple):
    texts: list[str]
    codes: NDArray[np.integer[Any]]  # per cell, an index into `texts`

    def map_texts(self, function: Callable[[str], object], dtype: DTypeLike) -> NDArray[Any]:
        """Return `function` of each cell."""
        return np.array(list(map(function, self.texts)), dtype).take(self.codes)

    def repeat_cells(self, count: int) -> "Column":
        return Column(self.texts, self.codes.repeat(count))

    def get_text(self, index: int) -> str:
        text: str = self.texts[self.codes[index]]
        return text


class CellBatch(NamedTuple):
    """Consecutive rows of a table."""

    rows: NDArray[np.int32]  # positions in the input, for messages
    columns: dict[int, Column]  # by column index
    malformed_rows: Sequence[int] = ()
    malformed_message: str = ""
    is_readable: bool = True  # False if the rows belong to a table with another layout
    # Returns all cells of the rows at some positions. A format without notes has none.
    get_rows: Callable[[list[int]], list[list[str]]] | None = None

    def select_rows(self, indexes: NDArray[np.intp]) -> "CellBatch":
        """Return a batch whose columns have only the texts of the selected rows."""
        columns = {}
        for key, (texts, codes) in self.columns.items():
            used, new_codes = np.unique(codes[indexes], return_inverse=True)
            columns[key] = Column([texts[code] for code in used.tolist()], new_codes)
        return self._replace(rows=self.rows[indexes], columns=columns)


def encode_column(cells: Sequence[str]) -> Column:
    index = TextIndex()
    codes = np.fromiter(map(index.__getitem__, cells), np.int32, len(cells))
    return Column(list(index), codes)


def tile_column(texts: Sequence[str], count: int) -> Column:
    return Column(list(texts), np.tile(np.arange(len(texts), dtype=np.int32), count))


def combine_columns(left: Column, right: Column, combine: Callable[[str, str], str]) -> Column:
    """Return `combine` of the two cells of each row."""
    width = len(right.texts)
    pairs, codes = np.unique(left.codes.astype(np.int64) * width + right.codes, return_inverse=True)
    texts = [
        combine(left.texts[pair // width], right.texts[pair % width]) for pair in pairs.tolist()
    ]
    return Column(texts, codes)


def join_columns(batch: CellBatch, indexes: list[int], join: Callable[[str, str], str]) -> Column:
    columns = (batch.columns[index] for index in indexes)
    return reduce(lambda left, right: combine_columns(left, right, join), columns)


def quote_text(text: str) -> str:
    """Quote input text for a message of bounded length."""
    return repr(text[:MAX_QUOTED_LENGTH])
