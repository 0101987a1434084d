"""NumPy archives with `timestamps`, `detector_ids` and a [time, detector] array per quantity."""

import zipfile
import zlib
from collections.abc import Collection
from typing import IO, Any

import numpy as np
from numpy.lib.npyio import NpzFile
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import encode_column, tile_column
from splitcast.ingest.samples.sample_set import ReadContext, SampleSet
from splitcast.ingest.samples.samples import QUANTITIES, InputFacts, create_samples
from splitcast.ingest.samples.size_limit import check_memory
from splitcast.ingest.samples.source import format_option
from splitcast.schema.readings import ReadingBlock

MAX_TIMESTAMP = 10**10
BYTES_PER_CELL = 24  # three quantities, each loaded and then sorted
BATCH_SAMPLE_COUNT = 1 << 16


def read_npz(stream: IO[bytes], context: ReadContext) -> SampleSet:
    block, is_naive = _load_block(stream, context.source)
    if is_naive and not context.description.time_zone and context.default_time_zone != "UTC":
        raise InputError(
            f"{context.source}: timestamps of type datetime64 may be in UTC or in local time; set "
            f"{format_option('time_zone')} to UTC or {context.default_time_zone}"
        )
    sample_set = SampleSet(context, InputFacts(quantities=tuple(block.values), is_matrix=True))
    detector_count = len(block.detector_ids)
    row_limit = BATCH_SAMPLE_COUNT // max(detector_count, 1) + 1
    for start in range(0, len(block.timestamps), row_limit):
        timestamps = block.timestamps[start : start + row_limit]
        samples = create_samples(np.arange(start, start + len(timestamps)).repeat(detector_count))
        samples["timestamp"] = timestamps.repeat(detector_count)
        for quantity, values in block.values.items():
            samples[quantity] = values[start : start + row_limit].ravel()
        times = None
        if is_naive:
            texts = timestamps.astype("datetime64[s]").astype(str).tolist()
            times = encode_column(texts).repeat_cells(detector_count)
        sample_set.add_samples(samples, tile_column(block.detector_ids, len(timestamps)), times)
    return sample_set


def _load_block(stream: IO[bytes], source: str) -> tuple[ReadingBlock, bool]:
    """Return the unvalidated arrays in time order, and whether the timestamps lack a zone."""
    try:
        with NpzFile(stream, allow_pickle=False) as archive:
            _check_names(archive.files, source)
            times = _read_array(archive, "timestamps")
            detector_ids = _read_array(archive, "detector_ids").astype(str)
            check_memory(source, times.size * detector_ids.size * BYTES_PER_CELL)
            with np.errstate(over="ignore"):
                values = {
                    quantity: _read_array(archive, quantity).astype(np.float32, copy=False)
                    for quantity in QUANTITIES
                    if quantity in archive
                }
            is_naive = times.dtype.kind == "M"
            times = (times.astype("datetime64[s]") if is_naive else times).astype(np.float64)
    except (ValueError, TypeError, EOFError, MemoryError, zipfile.BadZipFile, zlib.error) as error:
        raise InputError(f"{source} is not a readable .npz file: {error}") from error
    for quantity, array in values.items():
        if array.ndim != 2 or array.shape != (*times.shape[:1], *detector_ids.shape):
            raise InputError(
                f"{source}: {quantity} has shape {array.shape}, but timestamps has shape "
                f"{times.shape} and detector_ids {detector_ids.shape}; expected [time, detector]"
            )
    if times.ndim != 1 or not np.all((times >= 0) & (times < MAX_TIMESTAMP)):
        raise InputError(f"{source}: timestamps must be a vector of Unix seconds")
    timestamps, order = np.unique(times.round().astype(np.int64), return_index=True)
    if len(timestamps) < len(times) or len(set(detector_ids)) < len(detector_ids):
        raise InputError(f"{source}: timestamps and detector_ids must not contain duplicates")
    values = {quantity: array[order] for quantity, array in values.items()}
    return ReadingBlock(timestamps, tuple(detector_ids.tolist()), values), is_naive


def _read_array(archive: NpzFile, name: str) -> NDArray[Any]:
    try:
        array = np.asarray(archive[name])
    except ValueError as error:  # pandas exports text as an object array, which needs pickle
        raise ValueError(f"{error}; save {name} with a numeric or str dtype") from error
    return np.char.decode(array, "utf-8") if array.dtype.kind == "S" else array


def _check_names(names: Collection[str], source: str) -> None:
    if not {"timestamps", "detector_ids"} <= set(names) or set(names).isdisjoint(QUANTITIES):
        raise InputError(
            f"{source} must have the arrays timestamps, detector_ids and one of flow, speed and "
            f"occupancy; it has {sorted(names)[:10]}"
        )
