"""The records and values that DATEX II and SUMO documents have in common."""

import math
from collections.abc import Iterator
from itertools import chain
from typing import IO, NamedTuple
from xml.etree.ElementTree import Element, ParseError, fromstring

from lxml import etree

from splitcast.errors import InputError
from splitcast.ingest.formats.xml_stream import Element as StreamElement
from splitcast.ingest.formats.xml_stream import XmlStream, remove_namespaces
from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.sample_set import ReadContext
from splitcast.ingest.samples.source import MAX_PERIOD_S

BLOCK_SIZE = 1 << 18
MAX_RECORD_ELEMENT_COUNT = 20_000


class Record(NamedTuple):
    """One measurement in the stored units: vehicles per period, km/h and a fraction."""

    detector_id: str = ""
    timestamp: str = ""
    period_s: int = 1
    flow: float = math.nan
    speed: float = math.nan
    occupancy: float = math.nan
    error: str = ""
    cause: str = "malformed"  # of `error`


def iterate_records(
    stream: IO[bytes], names: set[str], context: ReadContext
) -> Iterator[StreamElement]:
    """Yield the complete elements with one of the local `names`, and then free them."""
    encoding = context.description.encoding
    document = XmlStream(stream, context.source, context.max_cell_count, encoding=encoding)
    return chain.from_iterable(document.iterate_blocks(names, BLOCK_SIZE, False))


def encode_record(record: StreamElement) -> bytes:
    return bytes(etree.tostring(record, encoding="UTF-8", with_tail=False))


def convert_record(record: StreamElement, context: ReadContext) -> Element:
    """Return a copy without namespaces, in the standard library's tree, whose search is faster."""
    content = encode_record(record)
    if content.count(b"<") - content.count(b"</") > MAX_RECORD_ELEMENT_COUNT:
        raise InputError(
            f"{context.source} has a record of over {MAX_RECORD_ELEMENT_COUNT:,} XML elements"
        )
    try:
        return fromstring(remove_namespaces(content))
    except ParseError as error:  # an entity of an external DTD
        raise InputError(f"{context.source} is not valid XML: {error}") from error


def join_text(element: Element | None) -> str:
    """Return the text inside `element`, at any depth: DATEX II 3 wraps many values of version 2."""
    return "" if element is None else " ".join("".join(element.itertext()).split())


def parse_float(text: str | None, name: str) -> float:
    try:
        if abs(number := float(text or "")) < 1e10:
            return number
    except ValueError:
        pass
    raise ValueError(f"{name} is {quote_text(text) if text else 'missing'}; expected a number")


def check_period(seconds: float) -> int:
    if not 1 <= seconds <= MAX_PERIOD_S:
        raise ValueError(f"the period of {seconds:g} s is not between 1 and {MAX_PERIOD_S} s")
    return round(seconds)
