"""The body of POST /v1/readings."""

import io
from collections.abc import Mapping, Sequence

from splitcast.errors import InputError
from splitcast.ingest.options import parse_options
from splitcast.ingest.parser import ReadingsParser
from splitcast.ingest.report import ParsedReadings
from splitcast.region.manifest import RegionParameters

SOURCE = "the request body"
# Short CSV rows are padded, so the body size alone does not bound memory.
MAX_CELL_COUNT = 1_000_000


def parse_readings_request(
    body: bytes,
    content_type: str,
    query: Mapping[str, str],
    parameters: RegionParameters,
    detector_ids: Sequence[str],
    now: float,
) -> ParsedReadings:
    """Parse JSON, CSV, XML or a multipart form. Raises InputError if it is unusable as a whole."""
    parser = ReadingsParser(parse_options(query), now, parameters, detector_ids, MAX_CELL_COUNT)
    media_type = content_type.partition(";")[0].strip().lower()
    parts = _split_form(body, content_type) if media_type == "multipart/form-data" else [body]
    parts = [part for part in parts if not parser.load_site_table(io.BytesIO(part), SOURCE)]
    if len(parts) != 1:
        raise InputError(
            f"{SOURCE} has {len(parts)} parts with readings; expected 1, and for DATEX II its "
            "site table as another part of the same multipart/form-data request"
        )
    return parser.parse_stream(io.BytesIO(parts[0]), SOURCE, media_type == "application/json")


def _split_form(body: bytes, content_type: str) -> list[bytes]:
    from email import message_from_bytes  # most running sites never need it

    form = message_from_bytes(f"Content-Type: {content_type}\r\n\r\n".encode() + body)
    if form.defects:
        raise InputError(f"{SOURCE} is not a complete multipart/form-data message")
    payloads = (part.get_payload(decode=True) for part in form.walk())
    return [payload for payload in payloads if isinstance(payload, bytes)]
