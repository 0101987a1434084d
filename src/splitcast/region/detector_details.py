"""What an operator knows about its own detectors. It is in no card and no manifest."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from msgspec import Struct

from splitcast.region.documents import get_document_directory
from splitcast.system.files import read_toml, write_toml

DETAILS_VERSION = 1
DETAILS_FILE = "detectors.toml"


class DetectorDetails(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    name: str | None = None
    lanes: int | None = None
    capacity: float | None = None  # vehicles per hour, over all lanes


class _DetailsDocument(Struct, kw_only=True, forbid_unknown_fields=True):
    format_version: int = DETAILS_VERSION
    detectors: dict[str, DetectorDetails]


def read_detector_details(site_directory: Path) -> dict[str, DetectorDetails]:
    """Return the details by detector id. A detector without any is absent."""
    path = get_document_directory(site_directory) / DETAILS_FILE
    return read_toml(path, _DetailsDocument, DETAILS_VERSION).detectors if path.exists() else {}


def write_detector_details(
    site_directory: Path, details: Mapping[str, DetectorDetails], detector_ids: Iterable[str]
) -> None:
    """Replace the site's details with those of `detector_ids`."""
    path = site_directory / DETAILS_FILE
    own_details = {key: details[key] for key in detector_ids if key in details}
    if own_details or path.exists():
        write_toml(path, _DetailsDocument(detectors=own_details))
