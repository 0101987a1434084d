"""The JSON form of readings: {"readings": [{"timestamp", "detector_id", "flow"}]}."""

import json
import math
from array import array
from typing import IO, get_args

import numpy as np

from splitcast.errors import InputError
from splitcast.ingest.options import ParseOptions
from splitcast.ingest.samples import MAX_QUOTED_LENGTH, Samples, TextIndex
from splitcast.ingest.size_limit import check_stream_size
from splitcast.ingest.timestamps import resolve_timestamps
from splitcast.region.manifest import Quantity

CELLS_PER_CONTAINER = 4
BYTES_PER_OBJECT = 700  # its text, its dict and its sample


def parse_json(
    stream: IO[bytes],
    source: str,
    options: ParseOptions,
    max_cell_count: float,
    available_bytes: float,
) -> Samples:
    check_stream_size(stream, source, (b"{",), BYTES_PER_OBJECT, available_bytes)
    content = stream.read()
    # Checked before decoding, which holds the GIL and expands `{}` to over 60 bytes.
    container_count = content.count(b"{") + content.count(b"[")
    if content.count(b",") + CELLS_PER_CONTAINER * container_count > max_cell_count:
        raise InputError(f"{source} has too many JSON values; split it into smaller requests")
    # Unlike orjson and msgspec, the standard parser accepts NaN and 1e999, so one such value
    # rejects only its row.
    try:
        document = json.loads(content)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{source} is not valid JSON: {error}") from error
    if not isinstance(document, dict) or not isinstance(document.get("readings"), list):
        raise InputError(f'{source} must be a JSON object whose "readings" is an array')
    rows = [row if isinstance(row, dict) else {} for row in document["readings"]]

    timestamp_texts, detector_ids = TextIndex(), TextIndex()
    text_indexes = [timestamp_texts[str(row.get("timestamp"))] for row in rows]
    detector_indexes = [detector_ids[str(row.get("detector_id"))] for row in rows]
    samples = Samples(
        rows=np.arange(len(rows), dtype=np.int32),
        timestamps=np.array(text_indexes, np.int64),
        detector_indexes=np.array(detector_indexes, np.int32),
        detector_ids=tuple(detector_ids),
        values={},
    )
    for quantity in get_args(Quantity):
        if quantity == (options.quantity or "flow") or any(quantity in row for row in rows):
            numbers = array("f")
            for index, value in enumerate(row.get(quantity) for row in rows):
                numbers.append(_convert_number(value))
                if math.isinf(numbers[-1]):
                    text = json.dumps(value)[:MAX_QUOTED_LENGTH]
                    samples.number_errors[quantity, index] = f"{text} is not a finite number"
            samples.values[quantity] = np.asarray(numbers)
    is_malformed = [row.get("timestamp") is None or row.get("detector_id") is None for row in rows]
    samples.reject(
        np.array(is_malformed, np.bool_),
        "malformed",
        lambda _: "expected an object with timestamp and detector_id",
    )
    resolve_timestamps(samples, list(timestamp_texts), options)
    return samples


def _convert_number(value: object) -> float:
    """Return NaN for null, and infinity for anything else that is not a finite number."""
    if value is None:
        return math.nan
    try:
        number = float(str(value))
    except ValueError:
        return math.inf
    return math.inf if math.isnan(number) else number
