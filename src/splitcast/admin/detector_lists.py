"""Reads the ids and locations of detectors from GeoJSON or a DATEX II site table."""

import gzip
import json
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import chain
from pathlib import Path
from typing import IO, Any, NamedTuple, cast

from splitcast.errors import InputError
from splitcast.ingest.formats.expressions import format_value
from splitcast.ingest.formats.xml_stream import Element, XmlStream, remove_namespaces

BLOCK_SIZE = 1 << 18


class ListedDetector(NamedTuple):
    """A row of detectors.csv. An unknown cell is empty."""

    detector_id: str
    latitude: str
    longitude: str
    name: str
    bearing: str  # the driving direction, in degrees clockwise from north


def read_detector_list(path: Path, id_property: str | None) -> list[ListedDetector]:
    """`id_property` names the GeoJSON property with the id, in place of the feature's id."""
    with _open_file(path) as stream:
        is_xml = stream.read(1024).lstrip(b"\xef\xbb\xbf \t\r\n").startswith(b"<")
    if is_xml:
        records = iterate_elements(path, "measurementSiteRecord", "measurementSite")
        detectors = [_parse_site(record) for record in records if record.get("id")]
    else:
        detectors = _read_features(path, id_property)
    if not detectors:
        raise InputError(f"{path} has no GeoJSON feature and no DATEX II measurement site")
    return detectors


@contextmanager
def _open_file(path: Path) -> Iterator[IO[bytes]]:
    try:
        with gzip.open(path) if path.suffix.lower() == ".gz" else path.open("rb") as stream:
            yield cast(IO[bytes], stream)
    except (EOFError, gzip.BadGzipFile, zlib.error) as error:
        raise InputError(f"{path} is incomplete or corrupt gzip data") from error


def iterate_elements(path: Path, *names: str) -> Iterator[Element]:
    """Yield the XML elements with one of `names`. Each is valid only until the next one."""
    with _open_file(path) as stream:
        document = XmlStream(stream, str(path), None, remove_namespaces)
        yield from chain.from_iterable(document.iterate_blocks(names, BLOCK_SIZE, False))


def _parse_site(record: Element) -> ListedDetector:
    paths = ".//latitude", ".//longitude", "measurementSiteName//value", ".//bearing"
    return ListedDetector(record.get("id"), *(record.findtext(x, "").strip() for x in paths))


def _read_features(path: Path, id_property: str | None) -> list[ListedDetector]:
    try:
        with _open_file(path) as stream:
            features = json.load(stream)["features"]
        return [_parse_feature(feature, id_property) for feature in features]
    except ValueError as error:
        raise InputError(f"{path} is neither valid JSON nor XML: {error}") from error
    except (LookupError, TypeError, AttributeError, RecursionError) as error:
        raise InputError(f"{path} is neither a GeoJSON FeatureCollection nor XML") from error


def _parse_feature(feature: dict[str, Any], id_property: str | None) -> ListedDetector:
    properties, geometry = feature.get("properties") or {}, feature.get("geometry") or {}
    detector_id = format_value(properties.get(id_property) if id_property else feature.get("id"))
    if not detector_id:
        names = ", ".join(properties)
        raise InputError(f"a feature has no id; set --id-property to one of: {names:.300}")
    longitude = latitude = None
    if geometry.get("type") == "Point":
        longitude, latitude = point = geometry["coordinates"][:2]
        is_numeric = all(isinstance(item, int | float) for item in point)
        if not (is_numeric and abs(longitude) <= 180 and abs(latitude) <= 90):
            raise InputError(
                f"the coordinates of {detector_id!r:.100} are {point!r:.100}; expected the "
                "longitude and the latitude as numbers, in WGS 84 degrees"
            )
    cells = latitude, longitude, properties.get("name"), properties.get("bearing")
    return ListedDetector(detector_id, *map(format_value, cells))
