"""Readings as long CSV in UTF-8, which the parser reads back exactly."""

import csv
import io
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import IO

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples.cells import TextIndex
from splitcast.ingest.samples.gaps import Spacing
from splitcast.ingest.samples.periods import find_coarser_period
from splitcast.ingest.samples.samples import (
    ERROR_CODES,
    QUANTITIES,
    Samples,
    convert_block,
    has_value,
)
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.ingest.samples.validation import infer_small_occupancy_unit
from splitcast.region.table import escape_formula
from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters

BATCH_CELL_COUNT = 1 << 17


def find_required_columns(
    read_blocks: Callable[[], Iterable[ReadingBlock]],
    quantities: Sequence[Quantity],
    parameters: RegionParameters,
) -> dict[str, str]:
    """Return the constant columns without which the parser would infer another period or unit."""
    detectors, interval_s, columns = TextIndex(), parameters.interval_s, {}
    target = parameters.target if parameters.target in quantities else quantities[0]
    has_occupancy = False
    for block in read_blocks():
        has_occupancy |= "occupancy" in block.values and "occupancy" in quantities
        for key in block.detector_ids:
            detectors.setdefault(key, len(detectors))

    def iterate_windows() -> Iterator[Samples]:
        for block in read_blocks():
            samples = convert_block(block, [detectors[key] for key in block.detector_ids])
            for quantity in block.values.keys() - quantities:
                samples[quantity] = np.nan
            yield samples

    spacing = Spacing((x[has_value(x)] for x in iterate_windows()), len(detectors))
    valued = Spacing((x[~np.isnan(x[target])] for x in iterate_windows()), len(detectors))
    if find_coarser_period(spacing, interval_s) or len(valued.find_coarse_runs(interval_s)):
        columns["period_s"] = str(interval_s)
    if has_occupancy and (parameters.target != "occupancy" or parameters.unit == "fraction"):
        speed_unit = parameters.get_speed_unit()
        unit = infer_small_occupancy_unit(iterate_windows(), interval_s, speed_unit=speed_unit)
        if unit != "fraction":
            columns["occupancy_unit"] = "fraction"
    return columns


def write_csv(
    blocks: Iterable[ReadingBlock],
    stream: IO[bytes],
    quantities: Sequence[Quantity] = QUANTITIES,
    constant_columns: Mapping[str, str] | None = None,
    has_header: bool = True,
) -> None:
    """Format each distinct cell once, and assemble the lines as fields padded with NUL bytes."""
    constants = constant_columns or {}
    if has_header:
        header = ",".join(["timestamp", "detector_id", *quantities, *constants])
        _write_all(stream, f"{header}\n".encode())
    line_end = f"{','.join(['', *constants.values()])}\n".encode()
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
            if {"flow", "speed"} <= batch.keys():
                flows, speeds = (batch[name][rows, columns] for name in ("flow", "speed"))
                if (is_literal := (flows == 0) & ~np.isnan(speeds)).any():
                    index = 2 + quantities.index("flow")  # or the import would drop the speed
                    fields[index] = np.where(is_literal, b",0e0", fields[index])
            lines = np.rec.fromarrays([*fields, np.full(len(rows), line_end)])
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
    cells = (f",{text}e0" if text and float(text) in ERROR_CODES else f",{text}" for text in texts)
    return _encode_texts(cells).take(indexes)
