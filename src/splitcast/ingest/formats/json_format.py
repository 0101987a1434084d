"""JSON readings, {"readings": [...]} or JSON Lines with an object per row, read as a long table."""

import json
from collections.abc import Generator, Iterator
from itertools import chain, islice
from typing import IO, Any

import numpy as np

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import CellBatch, Column, encode_column
from splitcast.ingest.samples.numbers import format_number
from splitcast.ingest.samples.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples.size_limit import check_memory
from splitcast.ingest.samples.source import format_option
from splitcast.ingest.tables.columns import Header
from splitcast.ingest.tables.header_row import DATA_CELL_PATTERN
from splitcast.ingest.tables.hints import find_hints, find_key_hints
from splitcast.ingest.tables.layout import find_layout
from splitcast.ingest.tables.table_reader import read_table
from splitcast.region.table import normalize_column_name

CELLS_PER_CONTAINER = 4
BYTES_PER_OBJECT = 500  # its text, twice, and its dict
MAX_KEY_COUNT = 100
MAX_OUTER_VALUE_COUNT = 1000
MAX_OUTER_TEXT_LENGTH = 200
BATCH_ROW_COUNT = 5000
HEAD_ROW_COUNT = 10
MAX_REQUEST_LINE_COUNT = 200_000


def read_json(stream: IO[bytes], context: ReadContext) -> SampleSet:
    document, description = _load_document(stream, context), context.description
    rows = [row if type(row) is dict else {} for row in document.pop("readings")]
    # A period, a unit or a zone next to "readings" applies to every row.
    outer = Header(list(document)[:MAX_KEY_COUNT], context)
    default_keys = [
        outer.cells[index]
        for role in ("period", "unit", "zone")
        for index in outer.match_role(role)
        if not isinstance(document[outer.cells[index]], dict | list)
    ]
    unread = {
        key: document[key]
        for index, key in enumerate(outer.cells)
        if key not in default_keys and index not in outer.ignored_indexes
    }
    keys = list(dict.fromkeys(chain(chain.from_iterable(rows), default_keys)))
    if len(keys) > MAX_KEY_COUNT:
        raise InputError(f"{context.source} has more than {MAX_KEY_COUNT} different keys")
    header, target = Header(keys, context), description.quantity or "flow"
    # A key that no row has is missing in each row, which does not make the request unusable.
    keys += [] if header.has_role("timestamp", "date", "end") else ["timestamp"]
    keys += [] if header.has_role("detector") or description.detector else ["detector_id"]
    keys += [] if header.has_role(target) else [target]

    def list_cells(selected_rows: list[dict[str, Any]], key: str) -> list[str]:
        default = document[key] if key in default_keys else None
        values = [row.get(key, default) for row in selected_rows]
        is_plain = set(map(type, values)) <= {str, int, float}
        return list(map(str if is_plain else _format_value, values))

    head = list(zip(*(list_cells(rows[:HEAD_ROW_COUNT], key) for key in keys), strict=True))
    layout = find_layout(Header(keys, context, head, list(_find_outer_notes(unread))))
    layout.facts.ignored_columns += [key for key in outer.cells if key not in default_keys]
    required = [keys[index] for index in layout.time.times + layout.id_columns]

    def encode_cells(batch: list[dict[str, Any]], index: int) -> Column:
        cells = list_cells(batch, key := keys[index])
        if index in layout.value_columns.get("flow", ()) and "." in "".join(cells):
            pairs = zip((row.get(key) for row in batch), cells, strict=True)
            cells = [
                format_number(value) if type(value) is float else cell for value, cell in pairs
            ]
        return encode_column(cells)

    def iterate_batches() -> Generator[CellBatch, None, None]:
        for start in range(0, len(rows), BATCH_ROW_COUNT):
            batch = rows[start : start + BATCH_ROW_COUNT]
            yield CellBatch(
                np.arange(start, start + len(batch), dtype=np.int32),
                {index: encode_cells(batch, index) for index in layout.list_columns()},
                [
                    n
                    for key in required
                    for n, row in enumerate(batch, start)
                    if row.get(key) is None
                ],
                f"expected an object with {' and '.join(required)}",
            )

    return read_table(iterate_batches, layout, context, is_point_default=True)


def _find_outer_notes(outer: dict[str, Any]) -> Iterator[str]:
    """Yield "key: value", at any depth, where either resembles a time zone or a unit."""
    pending: list[tuple[str, Any]] = list(outer.items())
    for key, value in islice(pending, MAX_OUTER_VALUE_COUNT):  # breadth first, as `pending` grows
        if isinstance(value, dict):
            pending += islice(value.items(), MAX_KEY_COUNT)
        elif isinstance(value, list):
            pending += ((key, item) for item in value[:MAX_KEY_COUNT])
        elif (text := _format_value(value)) and not DATA_CELL_PATTERN.fullmatch(text):
            key, text = key[:MAX_OUTER_TEXT_LENGTH], text[:MAX_OUTER_TEXT_LENGTH]
            if find_hints(text) or find_key_hints(normalize_column_name(key)) - {"period"}:
                yield f"{key}: {text}"


def check_json_size(content: bytes, context: ReadContext) -> int:
    """Return the number of containers. Decoding holds the GIL, and expands `{}` to 60 bytes."""
    source, container_count = context.source, content.count(b"{") + content.count(b"[")
    if not context.max_cell_count:
        check_memory(source, container_count * BYTES_PER_OBJECT)
    elif content.count(b",") + CELLS_PER_CONTAINER * container_count > context.max_cell_count:
        raise InputError(f"{source} has too many JSON values; split it into smaller requests")
    return container_count


def _load_document(stream: IO[bytes], context: ReadContext) -> dict[str, Any]:
    content, source, texts = stream.read(), context.source, dict[str, str]()
    container_count = check_json_size(content, context)

    def share_texts(row: dict[str, Any]) -> dict[str, Any]:
        return {key: texts.setdefault(x, x) if type(x) is str else x for key, x in row.items()}

    # Unlike orjson and msgspec, the standard parser accepts NaN and 1e999, so one such value
    # rejects only its row.
    hook = share_texts if container_count > BATCH_ROW_COUNT else None
    decoder = json.JSONDecoder(object_hook=hook, parse_constant=lambda _: "inf")
    try:
        text = content.decode(json.detect_encoding(content), "surrogatepass").strip()
        del content
        document, end = decoder.raw_decode(text)
        if _is_first_row(document, end == len(text), context) and text.find("\n", 0, end) < 0:
            return {"readings": _parse_lines(text, decoder, context)}
        if end < len(text) and isinstance(document, dict) and "readings" in document:
            raise json.JSONDecodeError("Extra data", text, end)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{source} is not valid JSON: {error}") from error
    if not isinstance(document, dict) or not isinstance(document.get("readings"), list):
        raise InputError(
            f'{source} must be a JSON object whose "readings" is an array, or JSON Lines whose '
            f"first line has a timestamp; for another key, set {format_option('timestamp_column')}"
        )
    return document


def _is_first_row(value: object, is_only_value: bool, context: ReadContext) -> bool:
    """Return whether `value` begins JSON Lines, and is no document with its rows in an array."""
    if not isinstance(value, dict) or "readings" in value:
        return False
    if is_only_value and any(isinstance(item, list) for item in value.values()):
        return False
    return Header(list(value)[:MAX_KEY_COUNT], context).has_role("timestamp", "date", "end")


def _parse_lines(text: str, decoder: json.JSONDecoder, context: ReadContext) -> list[object]:
    """Return a value per line that is not blank. Invalid JSON is None, which rejects its row."""
    if context.max_cell_count and text.count("\n") > MAX_REQUEST_LINE_COUNT:
        raise InputError(f"{context.source} has too many lines; split it into smaller requests")
    rows = []
    for line in filter(str.strip, text.split("\n")):
        try:
            rows.append(decoder.decode(line))
        except (ValueError, RecursionError):
            rows.append(None)
    return rows


def _format_value(value: object) -> str:
    return "" if value is None else "{...}" if isinstance(value, dict | list) else str(value)
