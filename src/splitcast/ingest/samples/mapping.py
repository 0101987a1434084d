"""A mapping states where a feed's documents have their readings, and what the values mean.

Its expressions are XPath 1.0 for XML, and JMESPath otherwise. docs/mappings.md is the reference.
The server loads this module too, so it only declares the file. `formats.mapped_format` applies it.
"""

from pathlib import Path
from typing import Annotated, Generic, Literal, TypeVar
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

from msgspec import Meta, Struct

from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S
from splitcast.system.files import read_toml

MAPPING_VERSION = 1
ALL_LANES = "all"  # as lane_count: each input has all lanes of its detectors

Unit = TypeVar("Unit")
Text = Annotated[str, Meta(min_length=1)]
Texts = Text | Annotated[tuple[Text, ...], Meta(min_length=1)]
FlowUnit = Literal["veh/interval", "veh/h", "veh/min", "veh/s"]
SpeedUnit = Literal["km/h", "mph", "m/s"]
OccupancyUnit = Literal["fraction", "percent"]


class ValueMapping(
    Struct, Generic[Unit], frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True
):
    """Where a record has one quantity."""

    value: Texts  # several expressions are the lanes or classes of one record
    unit: Unit
    where: Text | None = None  # whether the record is about this quantity
    valid: Text | None = None
    missing: tuple[float | str, ...] = ()
    scale: Annotated[float, Meta(gt=0, le=1e6)] = 1


class FeedMapping(
    Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True
):
    """The content of a mapping file."""

    format: Literal["xml", "json", "jsonl", "csv"]
    records: Texts = "@"  # each expression is relative to the results of the one before it
    where: Text | None = None
    valid: Text | None = None
    detector: Texts
    id_separator: str = "/"
    time: Texts
    period_index: Text | None = None  # the number of periods to add to `time`
    time_format: Texts | None = None
    time_zone: str | None = None
    time_position: Literal["start", "end", "within", "after"]
    midnight: Literal["start", "end"] = "start"
    period: Annotated[int, Meta(ge=1, le=DAY_S)] | Text
    period_unit: Literal["seconds", "minutes", "hours"] = "seconds"
    lane: Texts | None = None
    lane_count: Annotated[int, Meta(ge=1)] | Text | None = None
    absent_lanes: Literal["missing", "zero"] = "missing"
    decimal_mark: Literal[".", ","] = "."
    header_rows: Annotated[int, Meta(ge=0, le=20)] = 1
    next_page: Text | None = None
    flow: ValueMapping[FlowUnit] | None = None
    speed: ValueMapping[SpeedUnit] | None = None
    occupancy: ValueMapping[OccupancyUnit] | None = None

    def __post_init__(self) -> None:
        if not (quantities := self.get_quantities()):
            raise ValueError("a mapping needs one of the tables [flow], [speed] and [occupancy]")
        width = self.count_value_lanes()
        for name, item in quantities.items():
            if len(list_texts(item.value)) not in (width, width if name == "flow" else 1):
                raise ValueError(f"{name}.value must list one expression for each of {width} lanes")
        if not self.lane and self.lane_count:
            raise ValueError("lane_count needs the key lane")
        if self.lane and not self.lane_count:
            raise ValueError(
                "lane needs the key lane_count: a detector's number of lanes or classes, an "
                'expression for it, or "all" if each input has all lanes of its detectors'
            )
        if self.absent_lanes == "zero" and self.lane_count != ALL_LANES:
            raise ValueError('absent_lanes = "zero" needs lane, and lane_count = "all"')
        if self.midnight == "end" and not (self.time_format and self.time_position == "end"):
            raise ValueError('midnight = "end" needs time_format and time_position = "end"')
        try:
            ZoneInfo(self.time_zone or "UTC")
        except (ZoneInfoNotFoundError, ValueError, OSError):
            raise ValueError(
                f"time_zone {self.time_zone!r:.80} is not an IANA name such as 'Europe/Amsterdam'"
            ) from None

    def get_quantities(self) -> dict[Quantity, ValueMapping[str]]:
        names: tuple[Quantity, ...] = ("flow", "speed", "occupancy")
        return {name: item for name in names if (item := getattr(self, name))}

    def has_filter(self) -> bool:
        """Return whether the first expression of `records` may omit all records of a page."""
        return ("[" if self.format == "xml" else "?") in list_texts(self.records)[0]

    def count_value_lanes(self) -> int:
        """Return the number of lanes or classes that one record has."""
        return max(len(list_texts(item.value)) for item in self.get_quantities().values())


def list_texts(texts: str | tuple[str, ...] | None) -> tuple[str, ...]:
    return (texts,) if isinstance(texts, str) else texts or ()


def read_mapping(path: Path) -> FeedMapping:
    return read_toml(path, FeedMapping, MAPPING_VERSION, ("format_version",))
