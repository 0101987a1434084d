"""The body and the query of POST /v1/readings."""

import gzip
import io
import re
import zlib
from collections.abc import Callable, Mapping
from typing import IO, Annotated

import msgspec

from splitcast.errors import InputError
from splitcast.ingest.parser import create_site_parser
from splitcast.ingest.samples.lane_history import LaneHistory
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.source import (
    Source,
    SourceDescription,
    create_description,
    read_saved_descriptions,
    select_description,
)
from splitcast.settings.site_configuration import SiteConfiguration

SOURCE = "the request body"
# Short CSV rows are padded, so the body size alone does not bound memory.
MAX_CELL_COUNT = 1_000_000
MAX_DECOMPRESSED_BYTES = 8 * 1024 * 1024  # of a request, like the limit of an uncompressed body
GZIP_SIGNATURE = b"\x1f\x8b"


class ReadingsQuery(SourceDescription, frozen=True, kw_only=True):
    source: Annotated[
        str | None,
        msgspec.Meta(description="A description saved with `splitcast site source`."),
    ] = None
    dry_run: Annotated[bool, msgspec.Meta(description="Report, and store nothing.")] = False


def parse_readings_request(
    body: IO[bytes],
    content_type: str,
    query: Mapping[str, str],
    configuration: SiteConfiguration,
    now: float,
    load_lane_history: Callable[[Source], LaneHistory | None] = lambda _: None,
) -> ParsedReadings:
    """Parse JSON, CSV, XML or a multipart form. Raises InputError if it is unusable as a whole."""
    fields = dict(query)
    name = fields.pop("source", None)
    try:
        dry_run = msgspec.convert(fields.pop("dry_run", False), bool, strict=False)
    except msgspec.ValidationError as error:
        raise InputError("dry_run must be true or false") from error
    saved = Source()
    if name is not None:
        saved = select_description(configuration.read_document(read_saved_descriptions), name)
    if not saved.encoding and (charset := re.search(r'(?i);\s*charset="?([\w-]+)', content_type)):
        fields.setdefault("encoding", charset[1])
    description = create_description(fields, saved)
    lane_history = load_lane_history(description)
    parser = create_site_parser(description, configuration, now, MAX_CELL_COUNT, lane_history)
    media_type = content_type.partition(";")[0].strip().lower()
    parts = _decompress_streams([body])
    if media_type == "multipart/form-data":
        parts = _decompress_streams(_split_form(parts[0], content_type))
    parts = [part for part in parts if not parser.load_site_table(part, SOURCE)]
    if len(parts) != 1:
        raise InputError(
            f"{SOURCE} has {len(parts)} parts with readings; expected 1, and for DATEX II its "
            "site table as another part of the same multipart/form-data request"
        )
    readings = parser.parse_stream(parts[0], SOURCE, media_type == "application/json")
    parser.sum_remaining_parts()
    readings.dry_run = dry_run
    return readings


def _decompress_streams(streams: list[IO[bytes]]) -> list[IO[bytes]]:
    """Replace each gzip stream by its content. Together they may have MAX_DECOMPRESSED_BYTES."""
    results, remaining_bytes = [], MAX_DECOMPRESSED_BYTES
    for stream in streams:
        is_compressed = stream.read(len(GZIP_SIGNATURE)) == GZIP_SIGNATURE
        stream.seek(0)
        if not is_compressed:
            results.append(stream)
            continue
        try:
            content = gzip.GzipFile(fileobj=stream, mode="rb").read(remaining_bytes + 1)
        except (gzip.BadGzipFile, EOFError, zlib.error) as error:
            raise InputError(f"{SOURCE} is not complete gzip data: {error}") from error
        if (remaining_bytes := remaining_bytes - len(content)) < 0:
            raise InputError(
                f"{SOURCE} exceeds {MAX_DECOMPRESSED_BYTES} bytes when it is decompressed; split "
                "it or use `splitcast site import`"
            )
        results.append(io.BytesIO(content))
    return results


def _split_form(body: IO[bytes], content_type: str) -> list[IO[bytes]]:
    import multipart  # type: ignore[import-untyped]  # most running sites never need it

    boundary = multipart.parse_options_header(content_type)[1].get("boundary", "")
    try:
        return [part.file for part in multipart.MultipartParser(body, boundary)]
    except multipart.MultipartError as error:
        message = f"{SOURCE} is not a complete multipart/form-data message: {error}"
        raise InputError(message) from error
