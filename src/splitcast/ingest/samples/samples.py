"""The form that every format is read into: one sample per detector and time, not yet validated."""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, get_args

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock

MAX_CLOCK_SKEW_S = 180  # by which a feed's measurements may be ahead of the site's clock
MAX_EMPTY_FUTURE_S = 900  # of future rows without traffic that may still be measurements
MAX_EXAMPLES_PER_CAUSE = 100
REJECTED = -1  # period_s of a rejected sample that is kept because it shows the spacing of the rows
QUANTITIES: tuple[Quantity, ...] = get_args(Quantity)
SAMPLE_TYPE = np.dtype(
    [
        ("timestamp", np.int64),
        ("row", np.int32),  # position in the input, for messages
        ("detector", np.int32),  # an index into DetectorIndex.detector_ids
        ("period_s", np.int32),  # 0 if the row does not state it, or REJECTED
        *((quantity, np.float32) for quantity in QUANTITIES),  # NaN: missing; infinite: no number
    ]
)
ERROR_CODES = (9999.0, 32767.0, 65535.0, 99999.0)
# How an export spells a reading that equals an error code, as a sum of parts may, and a flow of 0
# that has a stored speed.
LITERAL_TEXTS = {f"{code:.0f}e0": code for code in (*ERROR_CODES, 0.0)}

Samples = NDArray[Any]  # of SAMPLE_TYPE
Message = str | Callable[[int], str]  # with {time} and {period}, or from the index of a sample


class Rejection(NamedTuple):
    row: int
    cause: str
    message: str


class Doubt(NamedTuple):
    """Text in a table that may contradict the defaults with which the table was read."""

    options: list[str]  # the fields of SourceDescription that nothing states
    notes: list[str]
    columns: dict[str, str]  # the value of each unread constant column, by label


@dataclass(kw_only=True)
class InputFacts:
    """What an input states about all of its samples."""

    quantities: tuple[Quantity, ...] = ()
    units: dict[Quantity, str] = field(default_factory=dict)
    ambiguous_quantity: Quantity | None = None  # its values may be in either of two units
    period_s: int | None = None
    has_combined_lanes: bool = False  # the format has summed the lanes and removed error codes
    is_mapped: bool = False  # a mapping states what the input means
    record_count: int = 0  # that the mapping has selected, before its `where`
    has_hidden_formats: bool = False  # a worksheet's cell that shows 12% is the number 0.12
    occupancy_columns: list[int] = field(default_factory=list)  # of a table
    literal_values: set[float] = field(default_factory=set)  # spelled so as to be no error code
    is_end_time: bool = False
    is_matrix: bool = False  # a missing value is then an empty cell, not a rejected row
    read_columns: dict[str, list[str]] = field(default_factory=dict)  # labels by role
    ignored_columns: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)  # the first titles and footers
    doubt: Doubt | None = None  # if it is set, the input is refused
    has_unread_columns: bool = False  # other than those that the description ignores


@dataclass
class FutureRows:
    """The rows of an input that were rejected as `future`."""

    first_time: float = np.inf
    last_time: float = -np.inf
    last_traffic_time: float = -np.inf
    limit: float = np.inf  # the Unix time after which a row counted as future

    @property
    def has_traffic(self) -> bool:
        return self.last_traffic_time > -np.inf

    def add_rows(self, samples: Samples, starts: NDArray[np.int64], limit: float) -> None:
        if len(samples):
            self.limit = limit
            self.first_time = min(self.first_time, int(starts.min()))
            self.last_time = max(self.last_time, int(starts.max()))
            others = np.fmax(samples["speed"], samples["occupancy"])
            values = np.where(np.isnan(samples["flow"]), others, samples["flow"])
            if (has_traffic := values > 0).any():
                self.last_traffic_time = max(self.last_traffic_time, int(starts[has_traffic].max()))

    def find_padding_start(self, follows_readings: bool) -> float:
        """Return the time after which the rows only fill the rest of a table, or inf."""
        if not self.has_traffic:
            return self.limit if self.get_valid_time(follows_readings) == np.inf else np.inf
        # Traffic far beyond `limit` shows that `limit` is wrong, so the zeros may be measured too.
        is_near = self.last_traffic_time <= self.limit + MAX_EMPTY_FUTURE_S
        is_padded = is_near and self.last_time > self.last_traffic_time + MAX_CLOCK_SKEW_S
        return self.last_traffic_time if is_padded else np.inf

    def get_valid_time(self, follows_readings: bool) -> float:
        """Return when the first can be stored, or inf if they only fill the rest of a table."""
        follows_readings &= self.last_time > self.limit + MAX_CLOCK_SKEW_S
        is_long = self.last_time - self.first_time > MAX_EMPTY_FUTURE_S
        is_padding = (follows_readings or is_long) and not self.has_traffic
        return np.inf if is_padding else self.first_time


@dataclass
class Findings:
    """What was left out of one input, and why."""

    is_matrix: bool = False
    rejections: list[Rejection] = field(default_factory=list)  # the first few of each cause
    rejection_counts: Counter[str] = field(default_factory=Counter)
    ignored_counts: Counter[Quantity] = field(default_factory=Counter)
    unknown_detectors: dict[str, None] = field(default_factory=dict)
    number_errors: dict[tuple[int, Quantity], str] = field(default_factory=dict)  # by row
    subdivision_column: str | None = None  # such as lane, if a detector has several values in it
    future_rows: FutureRows = field(default_factory=FutureRows)
    # The XML of the DATEX II records that do not fit the site table, if the input is pulled
    unmatched_records: list[bytes] = field(default_factory=list)

    def reject_samples(
        self, samples: Samples, mask: NDArray[np.bool_], cause: str, message: Message
    ) -> Samples:
        """Return the samples outside `mask`."""
        if not np.count_nonzero(mask):
            return samples
        self.add_rejections(samples, mask, cause, message)
        return np.compress(~mask, samples)

    def add_rejections(
        self, samples: Samples, mask: NDArray[np.bool_], cause: str, message: Message
    ) -> None:
        mask = mask & (samples["period_s"] != REJECTED)
        indexes = (mask & has_value(samples) if self.is_matrix else mask).nonzero()[0]
        for index in indexes[: max(0, MAX_EXAMPLES_PER_CAUSE - self.rejection_counts[cause])]:
            sample = samples[index]
            if isinstance(message, str):
                time = f"timestamp {format_timestamp(sample['timestamp'])}"
                text = message.replace("{time}", time).replace("{period}", str(sample["period_s"]))
            else:
                text = message(index)
            self.rejections.append(Rejection(int(sample["row"]), cause, text))
        if len(indexes):
            self.rejection_counts[cause] += len(indexes)

    def describe_value(self, samples: Samples, quantity: Quantity, problem: str, index: int) -> str:
        value, key = samples[quantity][index], (int(samples["row"][index]), quantity)
        error = self.number_errors.get(key) if np.isinf(value) else None
        return f"{quantity} {error or f'{value:g} {problem}'}"


def create_samples(rows: NDArray[np.integer[Any]]) -> Samples:
    samples = np.zeros(len(rows), SAMPLE_TYPE)
    samples["row"] = rows
    for quantity in QUANTITIES:
        samples[quantity] = np.nan
    return samples


def convert_block(block: ReadingBlock, detectors: Sequence[int]) -> Samples:
    """Return a sample per cell of `block`. `detectors` has the index of each of its columns."""
    samples = create_samples(np.arange(len(block.timestamps)).repeat(len(detectors)))
    samples["timestamp"] = block.timestamps.repeat(len(detectors))
    samples["detector"] = np.tile(detectors, len(block.timestamps))
    for quantity, values in block.values.items():
        samples[quantity] = values.ravel()
    return samples


def get_keys(samples: Samples) -> NDArray[np.int64]:
    """Return numbers that order samples by timestamp and detector."""
    return np.asarray(samples["timestamp"] << 24 | samples["detector"])


def has_value(samples: Samples) -> NDArray[np.bool_]:
    largest = np.fmax(np.fmax(samples["flow"], samples["speed"]), samples["occupancy"])
    return np.asarray(~np.isnan(largest))
