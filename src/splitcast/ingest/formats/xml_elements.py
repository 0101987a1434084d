"""Streams the records of an XML document, in bounded memory."""

import math
from collections.abc import Iterator
from typing import IO, NamedTuple
from xml.etree.ElementTree import Element, ParseError

from defusedxml.ElementTree import iterparse

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.sample_set import ReadContext
from splitcast.ingest.samples.source import MAX_PERIOD_S

MAX_DEPTH = 64
MAX_RECORD_ELEMENT_COUNT = 20_000
MAX_TAG_SIZE = 1 << 18
CELLS_PER_ELEMENT = 3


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


class _TagSizeLimit:
    """A stream that limits the size of a tag, which the parser builds whole before reporting it."""

    def __init__(self, stream: IO[bytes]) -> None:
        self.unparsed_size = 0  # bytes read since the last tag
        self._stream = stream

    def read(self, size: int = -1) -> bytes:
        if self.unparsed_size > MAX_TAG_SIZE:
            raise ValueError(f"a tag or a text is longer than {MAX_TAG_SIZE:,} bytes")
        self.unparsed_size += len(content := self._stream.read(size))
        return content


def iterate_records(stream: IO[bytes], tags: set[str], context: ReadContext) -> Iterator[Element]:
    """Yield the complete elements named in `tags`, without namespaces, and then free them."""
    source, max_cell_count = context.source, context.max_cell_count
    ancestors: list[Element] = []
    record: Element | None = None
    record_start = element_count = 0
    reader = _TagSizeLimit(stream)
    try:
        for event, element in iterparse(reader, events=("start", "end")):
            reader.unparsed_size = 0
            if event == "end":
                ancestors.pop()
                if record is not None and element is record:
                    yield record
                    record = None
                if record is None and ancestors:
                    ancestors[-1].clear()
                continue
            ancestors.append(element)
            element.tag, element_count = element.tag.rpartition("}")[2], element_count + 1
            if record is None:
                record, record_start = element if element.tag in tags else None, element_count
            if len(ancestors) > MAX_DEPTH:
                raise InputError(f"{source} nests XML elements deeper than {MAX_DEPTH} levels")
            if element_count - record_start > MAX_RECORD_ELEMENT_COUNT:
                raise InputError(
                    f"{source} has a record of over {MAX_RECORD_ELEMENT_COUNT:,} XML elements"
                )
            if max_cell_count and element_count * CELLS_PER_ELEMENT > max_cell_count:
                raise InputError(
                    f"{source} has more than {max_cell_count // CELLS_PER_ELEMENT:,} XML elements; "
                    "split it or use `splitcast site import`"
                )
    except (ParseError, ValueError, LookupError) as error:
        raise InputError(f"{source} is not valid XML: {error}") from error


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
