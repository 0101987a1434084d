"""The archive's records. Values are stored as integers at the precision that the API serves."""

from typing import TypeVar

import numpy as np
import zstandard
from msgspec import Struct
from numpy.typing import NDArray

from splitcast.schema.forecast import Forecast
from splitcast.schema.forecast_schema import Mode

PREDICTORS = ("served", "fallback", "profile", "persistence")
OPTIONAL_FIELDS = ("typical", "lower", "upper", "speed", "congestion")
OUTAGE_FLAG = "stale"
MIN_COMPRESSED_BYTES = 16_384  # for a smaller array, a query would lose more than the disk gains

Float = TypeVar("Float", np.float32, np.float64)


class RecordLayout(Struct, frozen=True):
    """What the arrays of a record refer to. It changes only with the manifest."""

    unit: str
    detector_ids: tuple[str, ...]

    def find_columns(self, detector_ids: tuple[str, ...]) -> NDArray[np.intp]:
        """Return the index of each of `detector_ids`, or -1 if the layout lacks it."""
        indexes = {detector_id: index for index, detector_id in enumerate(self.detector_ids)}
        return np.array([indexes.get(detector_id, -1) for detector_id in detector_ids], np.intp)


class PackedValues(Struct, frozen=True, array_like=True, omit_defaults=True):
    """Unsigned codes: 0 is NaN, and any other is 1 + value * 10 ** decimal_count."""

    decimal_count: int
    dtype: str
    data: bytes
    is_compressed: bool = False  # with zstd, after the bytes were grouped by significance

    def get_codes(self) -> NDArray[np.uint32]:
        if not self.is_compressed:
            return np.frombuffer(self.data, self.dtype)
        planes = np.frombuffer(zstandard.decompress(self.data), np.uint8)
        low, *others = planes.reshape(np.dtype(self.dtype).itemsize, -1).astype(self.dtype)
        for index, plane in enumerate(others, 1):
            low |= plane << 8 * index
        return np.asarray(low)


class ForecastRecord(Struct, frozen=True, array_like=True):
    step: int
    mode: Mode
    neighbor_steps: dict[str, int]
    latest_reading: int | None
    flagged_columns: dict[str, list[int]]
    fields: dict[str, PackedValues]  # "forecasts" and any of OPTIONAL_FIELDS: [detector, horizon]


class ComparisonRecord(Struct, frozen=True, array_like=True):
    uses_neighbors: bool
    outage_columns: list[int]
    predictions: PackedValues  # [predictor, horizon, detector]
    congestion: PackedValues | None = None  # the same for the first two predictors, with speeds


def pack_values(values: NDArray[np.float32], decimal_count: int) -> PackedValues:
    codes = np.fmax(np.rint(values * 10**decimal_count).clip(0, 2**31) + 1, 0)
    dtype = "<u2" if codes.max(initial=0) < 2**16 else "<u4"
    data = codes.astype(dtype).tobytes()
    if len(data) < MIN_COMPRESSED_BYTES:
        return PackedValues(decimal_count, dtype, data)
    planes = np.frombuffer(data, np.uint8).reshape(codes.size, -1).T
    return PackedValues(decimal_count, dtype, zstandard.compress(planes.tobytes(), 1), True)


def unpack_codes(
    codes: NDArray[np.uint32], decimal_count: int, dtype: type[Float]
) -> NDArray[Float]:
    values = codes.astype(dtype)
    values[codes == 0] = np.nan
    values -= 1
    values /= 10**decimal_count
    return values


def build_records(
    forecast: Forecast, fallback: Forecast, baselines: list[NDArray[np.float32]]
) -> tuple[ForecastRecord, ComparisonRecord]:
    """`baselines` are the values of PREDICTORS[2:] for the same origin and readings."""
    columns = {detector_id: index for index, detector_id in enumerate(forecast.detector_ids)}
    flagged_columns = {
        flag: [columns[detector_id] for detector_id in detector_ids]
        for flag, detector_ids in forecast.detector_flags.items()
    }
    fields = {"forecasts": pack_values(forecast.values, forecast.get_decimal_count("values"))}
    for name in OPTIONAL_FIELDS:
        if (values := getattr(forecast, name)) is not None:
            fields[name] = pack_values(values, forecast.get_decimal_count(name))

    def pack_predictions(name: str, arrays: list[NDArray[np.float32]]) -> PackedValues:
        return pack_values(np.stack(arrays).swapaxes(1, 2), forecast.get_decimal_count(name))

    congestion = None
    if forecast.congestion is not None and fallback.congestion is not None:
        congestion = pack_predictions("congestion", [forecast.congestion, fallback.congestion])
    return (
        ForecastRecord(
            forecast.step,
            forecast.mode,
            forecast.neighbor_steps,
            forecast.latest_reading,
            flagged_columns,
            fields,
        ),
        ComparisonRecord(
            bool(forecast.neighbor_steps),
            flagged_columns.get(OUTAGE_FLAG, []),
            pack_predictions("values", [forecast.values, fallback.values, *baselines]),
            congestion,
        ),
    )
