"""JSON readings, {"readings": [{"timestamp", "detector_id", "flow"}]}, read as a long table."""

import json
from collections.abc import Generator
from dataclasses import replace
from itertools import chain
from typing import IO, Any

import numpy as np

from splitcast.errors import InputError
from splitcast.ingest.cells import CellBatch, encode_column
from splitcast.ingest.columns import Header
from splitcast.ingest.layout import find_layout
from splitcast.ingest.sample_set import ReadContext, SampleSet
from splitcast.ingest.size_limit import check_memory
from splitcast.ingest.table_reader import read_table

CELLS_PER_CONTAINER = 4
BYTES_PER_OBJECT = 400  # its text, twice, and its Row
MAX_KEY_COUNT = 100
BATCH_ROW_COUNT = 5000
HEAD_ROW_COUNT = 10

Row = tuple[Any, ...]  # the index of each key, followed by the values


class _RowEncoder:
    """Stores an object in a quarter of the memory of its dict, by sharing keys and strings."""

    def __init__(self, source: str) -> None:
        self._source = source
        self._shapes: dict[tuple[str, ...], dict[str, int]] = {}
        self._keys: set[str] = set()
        self._texts: dict[str, str] = {}

    def encode_object(self, item: dict[str, Any]) -> Row | dict[str, Any]:
        if "readings" in item:
            return item
        if (shape := self._shapes.get(keys := tuple(item))) is None:
            shape = self._shapes[keys] = {key: index for index, key in enumerate(keys, 1)}
            self._keys.update(keys)
            if max(len(self._keys), len(self._shapes) / 10) > MAX_KEY_COUNT:
                raise InputError(
                    f"{self._source} has too many different keys; the limit is {MAX_KEY_COUNT}"
                )
        share_text = self._texts.setdefault
        return shape, *[
            share_text(value, value) if type(value) is str else value for value in item.values()
        ]


def read_json(stream: IO[bytes], source: str, context: ReadContext) -> SampleSet:
    encoder = _RowEncoder(source)
    document = _load_document(stream, source, context.max_cell_count, encoder)
    rows = [row if isinstance(row, tuple) else ({},) for row in document.pop("readings")]
    # A period or a unit next to "readings" applies to every row.
    outer_keys = list(document)[:MAX_KEY_COUNT]
    outer = Header(outer_keys, source, context.description)
    defaults = {
        outer_keys[index]: document[outer_keys[index]]
        for index in outer.match_role("period") + outer.match_role("unit")
    }
    shapes = {id(row[0]): row[0] for row in rows}.values()
    keys = list(dict.fromkeys(chain(*shapes, defaults)))
    header, description = Header(keys, source, context.description), context.description
    target = description.quantity or "flow"
    # A key that no row has is missing in each row, which does not make the request unusable.
    keys += [] if header.has_role("timestamp", "date", "end") else ["timestamp"]
    keys += [] if header.has_role("detector") or description.detector else ["detector_id"]
    keys += [] if header.has_role(target) else [target]

    def list_cells(selected_rows: list[Row], key: str) -> list[str]:
        values = (row[row[0][key]] if key in row[0] else defaults.get(key) for row in selected_rows)
        return [value if type(value) is str else _format_value(value) for value in values]

    head = list(zip(*(list_cells(rows[:HEAD_ROW_COUNT], key) for key in keys), strict=True))
    layout = find_layout(Header(keys, source, description), head, "", context)
    layout.facts = replace(layout.facts, is_spacing_meaningful=False)
    required_keys = [keys[index] for index in layout.time.times + layout.id_columns]

    def iterate_batches() -> Generator[CellBatch, None, None]:
        for start in range(0, len(rows), BATCH_ROW_COUNT):
            batch = rows[start : start + BATCH_ROW_COUNT]
            yield CellBatch(
                np.arange(start, start + len(batch), dtype=np.int32),
                {
                    index: encode_column(list_cells(batch, keys[index]))
                    for index in layout.list_columns()
                },
                [
                    number
                    for key in required_keys
                    for number, row in enumerate(batch, start)
                    if key not in row[0] or row[row[0][key]] is None
                ],
                f"expected an object with {' and '.join(required_keys)}",
            )

    return read_table(iterate_batches, layout, source, context, is_point_default=True)


def _load_document(
    stream: IO[bytes], source: str, max_cell_count: int | None, encoder: _RowEncoder
) -> dict[str, Any]:
    content = stream.read()
    # Checked before decoding, which holds the GIL and expands `{}` to over 60 bytes.
    container_count = content.count(b"{") + content.count(b"[")
    if not max_cell_count:
        check_memory(source, container_count * BYTES_PER_OBJECT)
    elif content.count(b",") + CELLS_PER_CONTAINER * container_count > max_cell_count:
        raise InputError(f"{source} has too many JSON values; split it into smaller requests")
    # Unlike orjson and msgspec, the standard parser accepts NaN and 1e999, so one such value
    # rejects only its row.
    try:
        text = content.decode(json.detect_encoding(content), "surrogatepass")
        del content
        document = json.loads(
            text, object_hook=encoder.encode_object, parse_constant=lambda _: "inf"
        )
    except (ValueError, RecursionError) as error:
        raise InputError(f"{source} is not valid JSON: {error}") from error
    if not isinstance(document, dict) or not isinstance(document.get("readings"), list):
        raise InputError(f'{source} must be a JSON object whose "readings" is an array')
    return document


def _format_value(value: object) -> str:
    return (
        "" if value is None else "{...}" if isinstance(value, dict | list | tuple) else str(value)
    )
