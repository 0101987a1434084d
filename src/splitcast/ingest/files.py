"""Readings files on disk, plain or compressed with gzip."""

import gzip
import logging
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import IO, cast

from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.ingest.parser import ReadingsParser
from splitcast.ingest.samples.detector_index import DetectorIndex
from splitcast.ingest.samples.overlap import count_overlaps
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.sample_set import ReadContext
from splitcast.ingest.samples.size_limit import REMEDY
from splitcast.ingest.samples.source import SourceDescription
from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock

logger = logging.getLogger(__name__)

Opener = Callable[[Path], IO[bytes]]


def open_binary(path: Path) -> IO[bytes]:
    return path.open("rb")


def parse_files(
    parser: ReadingsParser, paths: Sequence[Path], open_file: Opener = open_binary
) -> list[ParsedReadings]:
    """Parse each file. DATEX II site tables among `paths` apply to all other files."""
    data_paths, results = load_site_tables(parser, paths, open_file), []
    if not data_paths:
        raise InputError("a DATEX II site table holds no readings; pass the measured data with it")
    for path in data_paths:
        with _open_stream(path, open_file) as stream:
            results.append(parser.parse_stream(stream, str(path)))
    parser.check_file_spacing()
    parser.sum_remaining_parts()
    count_overlaps(results)
    return results


def load_site_tables(
    parser: ReadingsParser, paths: Sequence[Path], open_file: Opener = open_binary
) -> list[Path]:
    """Give `parser` the DATEX II site tables among `paths`, and return the other paths."""
    data_paths = []
    for path in paths:
        with _open_stream(path, open_file) as stream:
            if not parser.load_site_table(stream, str(path)):
                data_paths.append(path)
    return data_paths


def read_readings_file(
    path: Path,
    time_zone: str = "UTC",
    target: Quantity | None = None,
    unit: str | None = None,
    description: SourceDescription | None = None,
    detector_ids: Sequence[str] = (),
    interval_s: int | None = None,
    speed_unit: str = "km/h",
    report_units: Callable[[dict[Quantity, str]], None] | None = None,
) -> tuple[ReadingBlock, int]:
    """Return the readings of every detector and their interval, and log what is rejected.

    `target` is the quantity whose invalid values reject a row. It is converted to `unit`.
    `detector_ids` only help to tell the columns apart. Finer readings are summed to `interval_s`.
    Speeds beside the target are converted to `speed_unit`. `report_units` gets the file's units.
    """
    description = description or SourceDescription()
    is_default = not description.quantity
    description = replace(description, quantity=description.quantity or target)

    def parse_file(seconds: int | None) -> ParsedReadings:
        detectors = DetectorIndex(detector_ids, accepts_any=True)
        units: dict[Quantity, str] = {"speed": speed_unit}
        units |= {target: unit} if target and unit else {}
        context = ReadContext(
            description,
            time_zone,
            detectors,
            time.time(),
            units,
            seconds,
            is_quantity_default=is_default,
        )
        return parse_files(ReadingsParser(context), [path])[0]

    parsed = parse_file(None)
    if interval_s and interval_s != parsed.interval_s:
        is_stated = description.source_interval or getattr(description, "mapping", None)
        is_coarser = interval_s % parsed.interval_s and not is_stated
        if is_coarser and any(entry.row_count > 1 for entry in parsed.blocks):
            raise InputError(
                f"{path} has an interval of {parsed.interval_s} s; the region's is {interval_s} s"
            )
        parsed = parse_file(interval_s)
    if not parsed.blocks:
        raise InputError(
            "; ".join([f"{path} has no usable readings", *parsed.describe_rejections()])
        )
    if parsed.facts.ignored_columns:
        logger.warning("%s: ignored columns: %.500s", path, parsed.facts.ignored_columns)
    if parsed.facts.notes:
        logger.warning("%s: ignored notes: %.500s", path, parsed.facts.notes)
    for problem in parsed.describe_rejections():
        logger.warning("%s: %s", path, problem)
    if report_units:
        report_units(parsed.facts.units)
    return parsed.merge_blocks(), parsed.interval_s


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
