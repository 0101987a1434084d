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

BATCH_CELL_COUNT = 1 << 17


def write_csv(
    blocks: Iterable[ReadingBlock], stream: IO[bytes], quantities: Sequence[Quantity] = QUANTITIES
) -> None:
    """Format each distinct cell once, and assemble the lines as fields padded with NUL bytes."""
    _write_all(stream, f"timestamp,detector_id,{','.join(quantities)}\n".encode())
    for block in blocks:
        arrays = {name: block.values[name] for name in quantities if name in block.values}
        if not arrays or not block.detector_ids:
            continue
        times = _encode_texts(map(format_timestamp, block.timestamps))
        ids = _encode_texts(f",{_quote_cell(key)}" for key in block.detector_ids)
        row_count = BATCH_CELL_COUNT // len(ids) + 1
        for start in range(0, len(times), row_count):
            batch = {name: array[start : start + row_count] for name, array in arrays.items()}
            rows, columns = np.nonzero(~np.isnan(list(batch.values())).all(axis=0))
            fields = [times[start + rows], ids[columns]]
            for name in quantities:
                is_stored = name in batch
                fields.append(
                    _format_values(batch[name][rows, columns])
                    if is_stored
                    else np.full(len(rows), b",")
                )
            lines = np.rec.fromarrays([*fields, np.full(len(rows), b"\n")])
            _write_all(stream, lines.tobytes().translate(None, b"\0"))
    stream.flush()


def _write_all(stream: IO[bytes], content: bytes) -> None:
    """An unbuffered stream, such as stdout under PYTHONUNBUFFERED, may write only a prefix."""
    while content:
        content = content[stream.write(content) :]


def _encode_texts(texts: Iterable[str]) -> NDArray[np.bytes_]:
    return np.array([text.encode() for text in texts], np.bytes_)


def _quote_cell(text: str) -> str:
    buffer = io.StringIO()
    csv.writer(buffer, lineterminator="").writerow([escape_formula(text)])
    return buffer.getvalue()


def _format_values(values: NDArray[np.float32]) -> NDArray[np.bytes_]:
    """Return a comma and the shortest text that parses to the same float32, which NaN lacks."""
    distinct, indexes = np.unique(values, return_inverse=True)
    texts = ("" if text == "nan" else text.removesuffix(".0") for text in map(str, distinct))
    return _encode_texts(f",{text}" for text in texts).take(indexes)
