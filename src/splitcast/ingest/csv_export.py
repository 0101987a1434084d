"""Readings as long CSV in UTF-8, which the parser reads back exactly."""

import csv
import io
from collections.abc import Iterable, Sequence
from typing import IO

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples import QUANTITIES
from splitcast.ingest.timestamps import format_timestamp
from splitcast.region.manifest import Quantity
from splitcast.region.readings import ReadingBlock
from splitcast.region.table import escape_formula


def write_csv(
    blocks: Iterable[ReadingBlock], stream: IO[bytes], quantities: Sequence[Quantity] = QUANTITIES
) -> None:
    """Format each distinct cell once. csv.writer would inspect every character of every row."""
    stream.write(f"timestamp,detector_id,{','.join(quantities)}\n".encode())
    for block in blocks:
        if not (arrays := [block.values[name] for name in quantities if name in block.values]):
            continue
        rows, columns = np.nonzero(~np.isnan(arrays).all(axis=0))
        cells = [
            _select_texts(map(format_timestamp, block.timestamps), rows),
            _select_texts(map(_quote_cell, block.detector_ids), columns),
        ]
        for quantity in quantities:
            values = block.values.get(quantity)
            cells.append(
                [""] * len(rows) if values is None else _format_values(values[rows, columns])
            )
        stream.write("\n".join([*map(",".join, zip(*cells, strict=True)), ""]).encode())


def _select_texts(texts: Iterable[str], indexes: NDArray[np.intp]) -> list[str]:
    selected: list[str] = np.array(list(texts), object)[indexes].tolist()
    return selected


def _quote_cell(text: str) -> str:
    buffer = io.StringIO()
    csv.writer(buffer, lineterminator="").writerow([escape_formula(text)])
    return buffer.getvalue()


def _format_values(values: NDArray[np.float32]) -> list[str]:
    """Return the shortest text that parses to the same float32, and "" for NaN."""
    distinct, indexes = np.unique(values, return_inverse=True)
    texts = ("" if text == "nan" else text.removesuffix(".0") for text in map(str, distinct))
    return _select_texts(texts, indexes)
