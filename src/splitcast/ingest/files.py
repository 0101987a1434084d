"""Readings files on disk, plain or compressed with gzip."""

import gzip
import logging
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import IO, cast

import numpy as np

from splitcast.errors import InputError
from splitcast.ingest.npz_format import read_npz
from splitcast.ingest.options import ParseOptions
from splitcast.ingest.parser import ReadingsParser, infer_spacing
from splitcast.ingest.report import ParsedReadings
from splitcast.ingest.size_limit import REMEDY, get_available_memory
from splitcast.ingest.validation import find_invalid_values
from splitcast.region.manifest import Quantity
from splitcast.region.readings import ReadingBlock

logger = logging.getLogger(__name__)

Opener = Callable[[Path], IO[bytes]]


def open_binary(path: Path) -> IO[bytes]:
    return path.open("rb")


def parse_files(
    parser: ReadingsParser, paths: Sequence[Path], open_file: Opener = open_binary
) -> Iterator[ParsedReadings]:
    """Parse each file. DATEX II site tables among `paths` apply to all other files."""
    data_paths = []
    for path in paths:
        with _open_stream(path, open_file) as stream:
            if not parser.load_site_table(stream, str(path)):
                data_paths.append(path)
    if not data_paths:
        raise InputError("a DATEX II site table holds no readings; pass the measured data with it")
    for path in data_paths:
        with _open_stream(path, open_file) as stream:
            yield parser.parse_stream(stream, str(path), available_bytes=get_available_memory())


def read_readings_file(
    path: Path, time_zone: str = "UTC", target: Quantity | None = None, unit: str | None = None
) -> ReadingBlock:
    """Read every detector at the file's own interval, and log what is rejected.

    `target` is the quantity of a wide CSV, and the one whose invalid values reject a row. It is
    converted to `unit`.
    """
    if path.suffix.lower() == ".npz":
        block, problems = _read_matrices(path)
    else:
        options = ParseOptions(time_zone=time_zone, quantity=target)
        stored_units = {target: unit} if target and unit else None
        parser = ReadingsParser(options, time.time(), stored_units=stored_units)
        [parsed] = parse_files(parser, [path])
        block, problems = parsed.block, parsed.describe_rejections()
    if not block.values:
        raise InputError("; ".join([f"{path} has no usable readings", *problems]))
    for problem in problems:
        logger.warning("%s: %s", path, problem)
    return block


def infer_interval(block: ReadingBlock) -> int:
    return infer_spacing(block.timestamps)


def _read_matrices(path: Path) -> tuple[ReadingBlock, list[str]]:
    """Validate an .npz file in its matrix form, which takes far less memory than its samples."""
    with open_binary(path) as stream:
        block = read_npz(stream, str(path))
    problems = []
    interval_s = infer_interval(block)
    is_future, is_misaligned = block.timestamps > time.time(), block.timestamps % interval_s != 0
    for cause, mask in {
        "future": is_future,
        f"misaligned to {interval_s} s": is_misaligned,
    }.items():
        if invalid_count := np.count_nonzero(mask):
            problems.append(f"{invalid_count:,} timestamps rejected as {cause}")
    is_valid = ~(is_future | is_misaligned)
    values = {quantity: array[is_valid] for quantity, array in block.values.items()}
    for quantity, array in values.items():
        masks = find_invalid_values(quantity, array, array, interval_s)
        for cause, mask in masks.items():
            if invalid_count := np.count_nonzero(~np.isnan(array[mask])):
                problems.append(f"{invalid_count:,} {quantity} values rejected as {cause}")
                array[mask] = np.nan
    values = {quantity: array for quantity, array in values.items() if not np.isnan(array).all()}
    return ReadingBlock(block.timestamps[is_valid], block.detector_ids, values), problems


@contextmanager
def _open_stream(path: Path, open_file: Opener) -> Iterator[IO[bytes]]:
    with open_file(path) as stream:
        if not stream.seekable():
            raise InputError(f"{path} is a pipe or a terminal; save the readings to a file")
        try:
            is_compressed = path.suffix.lower() == ".gz"
            yield (
                cast(IO[bytes], gzip.GzipFile(fileobj=stream, mode="rb"))
                if is_compressed
                else stream
            )
        except (gzip.BadGzipFile, EOFError, zlib.error) as error:
            raise InputError(f"{path} is not a complete gzip file: {error}") from error
        except MemoryError as error:  # under `ulimit -v`, or without overcommit
            raise InputError(f"{path} does not fit in memory; {REMEDY}") from error
