"""NumPy archives with `timestamps`, `detector_ids` and a [time, detector] array per quantity."""

import math
import zipfile
import zlib
from collections.abc import Collection
from typing import IO, Any, get_args

import numpy as np
from numpy.lib.npyio import NpzFile
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest.samples import Samples
from splitcast.ingest.size_limit import BYTES_PER_SAMPLE, check_memory
from splitcast.region.manifest import Quantity
from splitcast.region.readings import ReadingBlock

MAX_TIMESTAMP = 10**10


def read_npz(stream: IO[bytes], source: str, available_bytes: float = math.inf) -> ReadingBlock:
    """Return the archive's arrays in time order, with the values not yet validated."""
    try:
        with NpzFile(stream, allow_pickle=False) as archive:
            _check_names(archive.files, source)
            times = _read_array(archive, "timestamps")
            detector_ids = _read_array(archive, "detector_ids").astype(str)
            check_memory(source, times.size * detector_ids.size * BYTES_PER_SAMPLE, available_bytes)
            with np.errstate(over="ignore"):
                values = {
                    quantity: _read_array(archive, quantity).astype(np.float32, copy=False)
                    for quantity in get_args(Quantity)
                    if quantity in archive
                }
            times = (times.astype("datetime64[s]") if times.dtype.kind == "M" else times).astype(
                np.float64
            )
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
    return ReadingBlock(timestamps, tuple(detector_ids.tolist()), values)


def parse_npz(stream: IO[bytes], source: str, available_bytes: float) -> Samples:
    block = read_npz(stream, source, available_bytes)
    row_count, detector_count = len(block.timestamps), len(block.detector_ids)
    return Samples(
        rows=np.arange(row_count, dtype=np.int32).repeat(detector_count),
        timestamps=block.timestamps.repeat(detector_count),
        detector_indexes=np.tile(np.arange(detector_count, dtype=np.int32), row_count),
        detector_ids=block.detector_ids,
        values={quantity: array.ravel() for quantity, array in block.values.items()},
        is_matrix=True,
    )


def _read_array(archive: NpzFile, name: str) -> NDArray[Any]:
    try:
        array = np.asarray(archive[name])
    except ValueError as error:  # pandas exports text as an object array, which needs pickle
        raise ValueError(f"{error}; save {name} with a numeric or str dtype") from error
    return np.char.decode(array, "utf-8") if array.dtype.kind == "S" else array


def _check_names(names: Collection[str], source: str) -> None:
    if not {"timestamps", "detector_ids"} <= set(names) or set(names).isdisjoint(
        get_args(Quantity)
    ):
        raise InputError(
            f"{source} must have the arrays timestamps, detector_ids and one of flow, speed and "
            f"occupancy; it has {sorted(names)[:10]}"
        )
