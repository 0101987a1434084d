"""The public manifest: protocol parameters, sites and the detector road graph."""

import hashlib
from typing import Annotated, Literal

from msgspec import Meta, Struct, json
from msgspec.structs import force_setattr, replace

MANIFEST_VERSION = 1
HORIZONS_MIN = (15, 30, 60)

Quantity = Literal["flow", "speed", "occupancy"]
Revision = Annotated[int, Meta(ge=0, lt=2**32)]

UNSPECIFIED_UNIT = "unspecified"  # whatever unit the readings have
# The first unit of a quantity is its default.
UNITS: dict[Quantity, tuple[str, ...]] = {
    "flow": ("vehicles/interval",),
    "speed": ("km/h", "mph", "m/s", UNSPECIFIED_UNIT),
    "occupancy": ("fraction", "percent", UNSPECIFIED_UNIT),
}
DECIMAL_COUNTS: dict[Quantity, int] = {"flow": 2, "speed": 2, "occupancy": 4}  # in the API


class RegionParameters(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    region_id: str
    seed: int
    created_at: int  # Unix seconds; region time 0
    interval_s: int = 60
    time_zone: str = "UTC"
    holidays: tuple[str, ...] = ()  # ISO dates in time_zone
    target: Quantity = "flow"
    unit: str = ""  # of the target, as stored and served; "" selects its default
    # Of the stored speeds, unless they are the target. Release 0.4.0 recorded none.
    speed_unit: Literal["km/h", "mph", "m/s", "unspecified"] = "unspecified"
    replay: bool = False
    synthetic: bool = False  # generated topology and readings
    step_period_s: float = 0.5
    history_days: int = 28  # training window

    def __post_init__(self) -> None:
        force_setattr(self, "unit", self.unit or UNITS[self.target][0])

    def get_speed_unit(self) -> str:
        return self.unit if self.target == "speed" else self.speed_unit


def get_default_history_days(interval_s: int) -> int:
    """A longer window lowers the error, but minute readings fit a site's memory for 28 days."""
    return 56 if interval_s >= 300 else 28


class SiteEntry(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    detectors: tuple[str, ...]
    neighbors: tuple[str, ...]
    host: str = "127.0.0.1"  # advertised peer address
    peer_port: int = 0
    certificates: tuple[str, ...] = ()  # PEM; more than one during a rotation
    replica_addresses: tuple[tuple[str, int], ...] = ()  # further (host, peer_port) pairs


class Link(Struct, frozen=True, array_like=True):
    """A road from one detector to the next, in driving direction."""

    from_detector: str
    to_detector: str
    distance_m: float


class Manifest(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = MANIFEST_VERSION
    revision: Revision = 0  # each change by a `region` command increases it
    removal_revision: Revision = 0  # the last one that removed a site, an edge or an identity
    parameters: RegionParameters
    sites: dict[str, SiteEntry]
    links: tuple[Link, ...]
    coordinates: dict[str, tuple[float, float]] = {}  # detector_id -> (latitude, longitude)


def compute_manifest_digest(manifest: Manifest) -> str:
    """Identify the content apart from the revisions, which also count changes to other sites."""
    return _hash_document(replace(manifest, revision=0, removal_revision=0))


def replace_speed_unit(manifest: Manifest, speed_unit: str) -> Manifest:
    return replace(manifest, parameters=replace(manifest.parameters, speed_unit=speed_unit))


def matches_manifest_digest(manifest: Manifest, digest: str) -> bool:
    """Return whether a site that reports `digest` has joined `manifest`."""
    own_units = [unit for unit in UNITS["speed"] if unit != UNSPECIFIED_UNIT]  # a join keeps them
    return any(
        digest == compute_manifest_digest(replace_speed_unit(manifest, unit))
        for unit in (manifest.parameters.speed_unit, *own_units)
    )


def _hash_document(document: object) -> str:
    return hashlib.sha256(json.encode(document, order="sorted")).hexdigest()[:16]
