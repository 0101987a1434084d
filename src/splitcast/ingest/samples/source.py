"""The source description: what an operator states about a feed that its files do not prove.

Each field is a command-line option, a query parameter and a key of a saved description.
"""

import re
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Literal
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import msgspec
import xxhash
from msgspec import Meta
from msgspec.structs import asdict, replace

from splitcast.errors import InputError
from splitcast.ingest.samples.mapping import ALL_LANES, FeedMapping
from splitcast.ingest.samples.pull_settings import PullSettings
from splitcast.region.documents import get_document_directory
from splitcast.schema.quantities import Quantity
from splitcast.settings.site_configuration import SOURCES_FILE
from splitcast.system.files import PRIVATE_MODE, read_toml, write_toml

SOURCE_VERSION = 2
MAX_PERIOD_S = 86_400
MAX_DECLARED_DELAY_S = 3500  # a row that may be an hour late fits both passes of that hour
# The options that a mapping does not replace
MAPPING_OPTIONS = frozenset(
    [
        "encoding",
        "time_zone",
        "date_order",
        "time_suffix",
        "max_delay",
        "source_interval",
        "error_codes",
        "quantity",
    ]
)
NAME_PATTERN = re.compile(r"[A-Za-z0-9_-]{1,64}")
LANE_COUNT_PATTERN = re.compile(rf"[1-9][0-9]{{0,5}}|{ALL_LANES}")
FILTERED_PAGES_MESSAGE = (
    "{{page}} and {{offset}} end at a page without records, so the mapping's first records "
    "expression must have no filter; move the condition to where, or set next_page"
)

DateOrder = Literal["dmy", "mdy", "ymd"]


def _describe(text: str) -> Meta:
    return Meta(description=text)


class SourceDescription(
    msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True
):
    """The options that say how to read a feed. None means that the input or the region decides."""

    encoding: Annotated[str | None, _describe("Of CSV, such as cp1252; default utf-8.")] = None
    sheet: Annotated[str | None, _describe("Name of the worksheet of a workbook.")] = None
    no_header: Annotated[
        bool | None, _describe("There is no header row; the columns are named 1, 2, 3 and so on.")
    ] = None
    ignore_columns: Annotated[
        str | None, _describe("Columns A,B that mean nothing, whatever their names.")
    ] = None
    ignore_notes: Annotated[
        bool | None,
        _describe("Use the default zone, units and quantity, whatever titles and footers say."),
    ] = None
    detector_column: Annotated[
        str | None, _describe("Column with the detector id, or A,B for an id of several parts.")
    ] = None
    detector: Annotated[
        str | None, _describe("The id of all rows; in a wide table, the first part of each id.")
    ] = None
    id_separator: Annotated[
        str | None, _describe("Text between the parts of an id; default that of the site's ids.")
    ] = None
    lane_column: Annotated[
        str | None, _describe("Columns A,B with the lane or class; a detector's rows are summed.")
    ] = None
    lane_count: Annotated[
        int | str | None,
        _describe("Rows per detector and time, or 'all' if each input has all of its lanes."),
    ] = None
    timestamp_column: Annotated[
        str | None, _describe("Column with the time, or YEAR,MONTH,DAY,HOUR[,MINUTE[,SECOND]].")
    ] = None
    date_column: Annotated[str | None, _describe("Column with the date, if it is separate.")] = None
    time_unit: Annotated[
        Literal["seconds", "minutes", "hours", "days", "hhmm"] | None,
        _describe("Of a time column that counts from the midnight of the date column."),
    ] = None
    time_position: Annotated[
        Literal["start", "end"] | None,
        _describe("Whether a time is the start of its period, or its end or last minute."),
    ] = None
    midnight: Annotated[
        Literal["start", "end"] | None,
        _describe("Whether an end time of 00:00 is at the start or the end of its date."),
    ] = None
    time_suffix: Annotated[
        Literal["end", "offset"] | None,
        _describe("Whether 07:00-08:00 ends with an end time or a UTC offset."),
    ] = None
    time_zone: Annotated[
        str | None, _describe("IANA zone of times without a UTC offset; default the region's.")
    ] = None
    date_order: Annotated[DateOrder | None, _describe("For dates such as 04/03/2016.")] = None
    start: Annotated[
        str | None, _describe("Date and time of second 0 of SUMO output, or date of a daily table.")
    ] = None
    source_interval: Annotated[
        Annotated[int, Meta(ge=1, le=MAX_PERIOD_S)] | None,
        _describe("Seconds that a row covers; default a file's spacing, or a post's interval."),
    ] = None
    max_delay: Annotated[
        Annotated[int, Meta(ge=0, le=MAX_DECLARED_DELAY_S)] | None,
        _describe("Most seconds from the end of a row to its arrival, for a repeated local hour."),
    ] = None
    end_column: Annotated[str | None, _describe("Column with the end of each row's period.")] = None
    period_column: Annotated[
        str | None, _describe("Column with the length of each row's period.")
    ] = None
    period_unit: Annotated[
        Literal["seconds", "minutes", "hours"] | None, _describe("Of the period column.")
    ] = None
    quantity: Annotated[
        Quantity | None,
        _describe("What the cells of a wide table hold; default the region's target."),
    ] = None
    flow_column: Annotated[str | None, _describe("Column with the flow.")] = None
    speed_column: Annotated[str | None, _describe("Column with the speed.")] = None
    occupancy_column: Annotated[str | None, _describe("Column with the occupancy.")] = None
    flow_unit: Annotated[
        Literal["veh/interval", "veh/h", "veh/min", "veh/s"] | None,
        _describe("Stored as vehicles per interval."),
    ] = None
    speed_unit: Annotated[
        Literal["km/h", "mph", "m/s"] | None,
        _describe("Stored in the region's unit, by default km/h."),
    ] = None
    occupancy_unit: Annotated[
        Literal["fraction", "percent"] | None,
        _describe("Stored in the region's unit, by default a fraction."),
    ] = None
    decimal_mark: Annotated[Literal[".", ","] | None, _describe("For numbers such as 1,200.")] = (
        None
    )
    error_codes: Annotated[str | None, _describe("Values that mean missing, such as 255,999.")] = (
        None
    )
    quality_column: Annotated[
        str | None, _describe("Column that marks a row as valid or invalid.")
    ] = None
    valid_quality: Annotated[
        str | None, _describe("Values A,B of the quality column that mark a valid row.")
    ] = None
    invalid_quality: Annotated[
        str | None, _describe("Values A,B of the quality column that mark an invalid row.")
    ] = None

    def __post_init__(self) -> None:
        try:
            self.get_error_codes()
        except ValueError:
            raise InputError(
                f"error_codes is {self.error_codes!r:.80}; expected numbers such as 255,999"
            ) from None
        try:
            "".encode(self.encoding or "utf-8")
        except (LookupError, ValueError):
            raise InputError(
                f"encoding {self.encoding!r:.80} is not a text encoding such as cp1252 or utf-16"
            ) from None
        try:
            ZoneInfo(self.time_zone or "UTC")
        except (ZoneInfoNotFoundError, ValueError, OSError):
            raise InputError(
                f"time_zone {self.time_zone!r:.80} is not an IANA name such as 'Europe/Amsterdam'"
            ) from None
        if self.lane_column and not LANE_COUNT_PATTERN.fullmatch(str(self.lane_count)):
            raise InputError(
                f"lane_column needs {format_option('lane_count', 'N')}: each detector's number of "
                "lanes or classes, or 'all' if each input has all lanes of its detectors"
            )
        if self.lane_count is not None and not self.lane_column:
            raise InputError(f"lane_count needs {format_option('lane_column', 'LANE')}")

    def get_lane_count(self) -> int | None:
        """Return lane_count if it is a number."""
        return int(self.lane_count) if self.lane_count and self.lane_count != ALL_LANES else None

    def get_error_codes(self) -> tuple[float, ...]:
        return tuple(map(float, split_list(self.error_codes)))


class Source(SourceDescription, frozen=True, kw_only=True):
    """A description with the settings that cannot be query parameters."""

    mapping: FeedMapping | None = None
    pull: PullSettings | None = None

    def has_filtered_pages(self) -> bool:
        """Return whether a page that only lacks matching records would end the pages."""
        mapping, placeholders = self.mapping, self.pull.list_placeholders() if self.pull else set()
        is_counted = bool(placeholders & {"page", "offset"})
        return bool(is_counted and mapping and mapping.has_filter() and not mapping.next_page)

    def compute_digest(self) -> str:
        """It covers the options that say how to read a document, and not how to fetch it."""
        return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(replace(self, pull=None)))

    def has_all_lanes(self) -> bool:
        """Return whether the lanes of a detector are those that its inputs name."""
        return (self.mapping or self).lane_count == ALL_LANES


class _SavedDescriptions(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    format_version: int = SOURCE_VERSION
    sources: dict[str, Source]


def check_mapping_options(source: Source, fields: Mapping[str, object]) -> None:
    """Raise InputError if the mapping of `source` would ignore one of `fields` that is not None."""
    given = {name for name, value in fields.items() if value is not None}
    if source.mapping and (
        unused := given & {*SourceDescription.__struct_fields__} - MAPPING_OPTIONS
    ):
        raise InputError(
            f"{format_option(min(unused))} has no effect beside a mapping; state it in the mapping"
        )


def create_description(fields: Mapping[str, object], saved: Source) -> Source:
    """Return `saved`, overridden by the `fields` that are not None."""
    check_mapping_options(saved, fields)
    values = {name: getattr(saved, name) for name in SourceDescription.__struct_fields__}
    values |= {name: value for name, value in fields.items() if value is not None}
    try:
        description = msgspec.convert(values, SourceDescription, strict=False)
        return replace(saved, **asdict(description))
    except msgspec.ValidationError as error:
        raise InputError(f"invalid option: {error!s:.300}") from error


def read_description(path: Path) -> Source:
    return read_toml(path, Source, SOURCE_VERSION)


def read_saved_descriptions(site_directory: Path) -> dict[str, Source]:
    path = get_document_directory(site_directory) / SOURCES_FILE
    return read_toml(path, _SavedDescriptions, SOURCE_VERSION).sources if path.exists() else {}


def find_description(site_directory: Path, name: str) -> Source:
    return select_description(read_saved_descriptions(site_directory), name)


def select_description(descriptions: Mapping[str, Source], name: str) -> Source:
    if name not in descriptions:
        raise InputError(
            f"source {name!r:.80} is not among the saved {list(descriptions)}; save it with "
            "`splitcast site source`"
        )
    return descriptions[name]


def save_description(site_directory: Path, name: str, description: Source | None) -> None:
    """Replace the description `name`. None deletes it."""
    if not NAME_PATTERN.fullmatch(name):
        raise InputError(f"source {name!r:.80} must be 1 to 64 letters, digits, '-' or '_'")
    descriptions = {**read_saved_descriptions(site_directory), name: description}
    sources = {key: value for key, value in descriptions.items() if value is not None}
    write_toml(site_directory / SOURCES_FILE, _SavedDescriptions(sources=sources), PRIVATE_MODE)


def split_list(text: str | None) -> list[str]:
    return [item.strip() for item in text.split(",")] if text else []


def find_options(message: str) -> list[str]:
    """Return the fields that `message` names by `format_option`."""
    names = dict.fromkeys(re.findall(r"\(query parameter (\w+)\)", message))
    return [name for name in names if name in SourceDescription.__struct_fields__]


def format_option(name: str, value: str = "") -> str:
    """Return both spellings of the SourceDescription field `name`, for error messages."""
    return f"--{name.replace('_', '-')}{f' {value}' if value else ''} (query parameter {name})"
