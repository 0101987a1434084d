"""A typed decoder for posts in the API's own JSON and CSV, whose columns need no inference.

It only decodes: `SampleSet` and `validation` check its samples like those of any format. It
declines a body with anything that the table reader would have to interpret or describe, such as
another key, a local time or an unknown detector. That reader then gets the whole body.
"""

import re
from collections.abc import Sequence, Set
from operator import attrgetter
from typing import IO, Annotated, NamedTuple

import numpy as np
from msgspec import UNSET, DecodeError, Meta, Struct, UnsetType, json, structs

from splitcast.ingest.samples.cells import encode_column
from splitcast.ingest.samples.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples.samples import LITERAL_TEXTS, QUANTITIES, InputFacts, create_samples
from splitcast.ingest.samples.source import SourceDescription
from splitcast.ingest.samples.timestamps import INVALID_TIME
from splitcast.schema.quantities import Quantity

MAX_BODY_BYTES = 2 << 20
CELLS_PER_ROW = 10  # at most, as the JSON reader counts them
MAX_TIME_COUNT = 16  # fewer than the times of a day, which can show whether they are starts
# These options change neither the meaning of a column nor the spelling of a cell.
_NEUTRAL_OPTIONS = {"quantity", "source_interval", "speed_unit", "occupancy_unit"}
_get_other_options = attrgetter(*sorted({*SourceDescription.__struct_fields__} - _NEUTRAL_OPTIONS))
_OTHER_DEFAULTS = _get_other_options(SourceDescription())
_TIME_PATTERN = re.compile(r"1\d{9}|\d{4}-\d\d-\d\dT([01]\d|2[0-3]):\d\d:\d\d(Z|\+00:00)", re.ASCII)
_CSV_HEADER_PATTERN = re.compile(rb"timestamp,detector_id((?:,(?:flow|speed|occupancy)){1,3})\r?\n")
# A point in a flow may be a thousands separator.
_WHOLE_CELL, _DECIMAL_CELL = r",(\d{0,6})", r",(\d{1,6}(?:\.\d{1,20})?|)"

_Value = Annotated[float, Meta(ge=0, le=1e6)] | str | UnsetType | None


class _Reading(Struct, forbid_unknown_fields=True, gc=False):
    timestamp: int | str
    detector_id: str
    flow: _Value = UNSET
    speed: _Value = UNSET
    occupancy: _Value = UNSET


class _Body(Struct, forbid_unknown_fields=True):
    readings: list[_Reading]


class _Table(NamedTuple):
    first_row: int  # its number in messages
    times: Sequence[str]
    detector_ids: Sequence[str]
    values: dict[Quantity, Sequence[float | None]]
    literal_texts: Set[str] = frozenset()  # the keys of LITERAL_TEXTS among the cells


_SPECIAL_CELLS: dict[object, float | None] = dict([(UNSET, None), *LITERAL_TEXTS.items()])
_JSON_DECODER = json.Decoder(_Body)
_FIELD_QUANTITIES: tuple[Quantity, ...] = "flow", "speed", "occupancy"  # of _Reading, in its order


def read_native(stream: IO[bytes], context: ReadContext, is_json: bool) -> SampleSet | None:
    """Return None, with `stream` at its start, if the table reader must read it."""
    description = context.description
    if not context.max_cell_count or _get_other_options(description) != _OTHER_DEFAULTS:
        return None
    content = stream.read(MAX_BODY_BYTES + 1)
    stream.seek(0)
    if len(content) > MAX_BODY_BYTES:
        return None
    table = _decode_json(content) if is_json else _decode_csv(content)
    if not table or description.quantity not in table.values:
        return None
    times, detectors = encode_column(table.times), encode_column(table.detector_ids)
    if not (
        0 < len(table.times) * CELLS_PER_ROW < context.max_cell_count
        and len(times.texts) <= MAX_TIME_COUNT
        and all(map(_TIME_PATTERN.fullmatch, times.texts))
        and all(map(context.detectors.aliases.__contains__, detectors.texts))
    ):
        return None
    quantities = tuple(name for name in QUANTITIES if name in table.values)
    columns = {"time": ["timestamp"], "detector": ["detector_id"]}
    columns |= {name: [name] for name in quantities}
    literals = {LITERAL_TEXTS[text] for text in table.literal_texts}
    facts = InputFacts(quantities=quantities, read_columns=columns, literal_values=literals)
    sample_set = SampleSet(context, facts)
    if INVALID_TIME in sample_set.time_parser.parse_texts(times.texts)[0]:
        return None
    samples = create_samples(np.arange(table.first_row, table.first_row + len(table.times)))
    for quantity, values in table.values.items():
        samples[quantity] = np.array(values, np.float64)  # None becomes NaN
    sample_set.add_samples(samples, detectors, times)
    return sample_set


def _decode_json(content: bytes) -> _Table | None:
    try:
        rows = _JSON_DECODER.decode(content).readings
    except (DecodeError, UnicodeError):
        return None
    if not rows:
        return None
    times, detector_ids, *columns = zip(*map(structs.astuple, rows), strict=True)
    values: dict[Quantity, Sequence[float | None]] = {}
    texts: set[str] = set()
    for quantity, cells in zip(_FIELD_QUANTITIES, columns, strict=True):
        if cells.count(UNSET) < len(rows):
            texts.update(filter(str.__instancecheck__, cells))
            values[quantity] = list(map(_SPECIAL_CELLS.get, cells, cells))
    if not texts <= LITERAL_TEXTS.keys():
        return None
    return _Table(0, list(map(str, times)), detector_ids, values, texts)


def _decode_csv(content: bytes) -> _Table | None:
    if not (content.isascii() and (header := _CSV_HEADER_PATTERN.match(content))):
        return None
    names = header[1].decode().split(",")[1:]
    cells = "".join(_WHOLE_CELL if name == "flow" else _DECIMAL_CELL for name in names)
    text = content[header.end() :].decode().removesuffix("\n")
    rows = re.findall(rf"(?m)^([\w:+-]+),([\w./-]+){cells}\r?$", text)
    if len(rows) != text.count("\n") + 1 or len(set(names)) < len(names):
        return None
    times, detector_ids, *columns = zip(*rows, strict=True)
    values: dict[Quantity, Sequence[float | None]] = {
        quantity: [float(cell) if cell else None for cell in columns[names.index(quantity)]]
        for quantity in QUANTITIES
        if quantity in names
    }
    return _Table(2, times, detector_ids, values)
