"""routes.toml: the routes whose travel times a site forecasts. It is in no card and no manifest."""

import unicodedata
from collections.abc import Container, Mapping
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from splitcast.errors import InputError
from splitcast.region.documents import get_document_directory
from splitcast.region.topology_files import DETECTOR, DISTANCE, TableRow, visit_rows
from splitcast.settings.site_configuration import ROUTES_FILE
from splitcast.system.files import read_toml, write_toml

ROUTES_VERSION = 1
MAX_SEGMENT_LENGTH_M = 100_000
MAX_SEGMENT_COUNT = 500  # of one route, which a server computes within a request
ROUTE_COLUMNS = {
    "route_id": "route(_?id)?",
    "detector_id": DETECTOR,
    "length_m": f"{DISTANCE}(_in)?_(m|meters|metres)",
}


class Segment(Struct, frozen=True, forbid_unknown_fields=True):
    """The part of a route on which one detector's speed applies."""

    detector_id: str
    length_m: Annotated[float, Meta(gt=0, le=MAX_SEGMENT_LENGTH_M)]


Route = Annotated[tuple[Segment, ...], Meta(min_length=1, max_length=MAX_SEGMENT_COUNT)]


class _RoutesDocument(Struct, kw_only=True, forbid_unknown_fields=True):
    format_version: int = ROUTES_VERSION
    routes: dict[str, Route] = {}


def read_routes(site_directory: Path) -> dict[str, Route]:
    """Return the segments of each route, in driving order."""
    path = get_document_directory(site_directory) / ROUTES_FILE
    return read_toml(path, _RoutesDocument, ROUTES_VERSION).routes if path.exists() else {}


def write_routes(site_directory: Path, routes: Mapping[str, Route]) -> None:
    write_toml(site_directory / ROUTES_FILE, _RoutesDocument(routes=dict(routes)))


def read_route_table(path: Path, detector_ids: Container[str]) -> dict[str, Route]:
    """Read a CSV file with route_id, detector_id and length_m."""
    routes: dict[str, list[Segment]] = {}

    def add_segment(row: TableRow) -> None:
        detector_id = row.get_id("detector_id", detector_ids)
        length_m = row.get_number("length_m", 1, MAX_SEGMENT_LENGTH_M)
        route_id = row.cells["route_id"]
        if any(unicodedata.category(character) == "Cc" for character in route_id):
            row.errors.append(f"route_id {route_id!r:.80} has a control character")
        routes.setdefault(route_id, []).append(Segment(detector_id, length_m))

    visit_rows(path, ROUTE_COLUMNS, tuple(ROUTE_COLUMNS), add_segment, ("length_m",))
    for route_id, segments in routes.items():
        if len(segments) > MAX_SEGMENT_COUNT:
            raise InputError(f"{path}: route {route_id!r:.80} has over {MAX_SEGMENT_COUNT} rows")
    return {route_id: tuple(segments) for route_id, segments in routes.items()}
