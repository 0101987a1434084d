"""The public manifest: protocol parameters, sites and the detector road graph."""

import hashlib
from collections.abc import Collection
from typing import Annotated

from msgspec import Meta, Struct, json, to_builtins
from msgspec.structs import replace

from splitcast.region.fingerprints import compute_fingerprint
from splitcast.schema.quantities import (
    UNITS,
    UNSPECIFIED_UNIT,
)
from splitcast.schema.region_parameters import RegionParameters

MANIFEST_VERSION = 2
DEFAULT_RELAY_PORT = 443
_FORMAT_2_FIELDS = ("endorsements", "outbound_only", "relays", "revoked")  # of a SiteEntry

Revision = Annotated[int, Meta(ge=0, lt=2**32)]


class KeyEndorsement(Struct, frozen=True, forbid_unknown_fields=True):
    """The signature with which a site's previous key names its next certificate."""

    previous_certificate: str  # PEM
    fingerprint: str  # of the next certificate
    signature: bytes


class SiteEntry(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    detectors: tuple[str, ...]
    neighbors: tuple[str, ...]
    host: str = "127.0.0.1"  # advertised peer address
    peer_port: int = 0
    certificates: tuple[str, ...] = ()  # PEM; more than one during a rotation
    replica_addresses: tuple[tuple[str, int], ...] = ()  # further (host, peer_port) pairs
    endorsements: tuple[KeyEndorsement, ...] = ()  # of the latest rotations, oldest first
    outbound_only: bool = False  # it accepts no connection at `host`
    relays: tuple[tuple[str, int], ...] = ()  # (host, port) pairs, used only if `outbound_only`
    revoked: bool = False  # the maintainer has withdrawn its certificates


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


class LocalManifest(Manifest, frozen=True, kw_only=True):
    """A site's excerpt with changes of its own detectors that no manifest has yet. Never stored."""

    published: Manifest  # which the neighbors know, and from which the slots of the edges follow


def get_published_manifest(manifest: Manifest) -> Manifest:
    return manifest.published if isinstance(manifest, LocalManifest) else manifest


def map_neighbor_fingerprints(manifest: Manifest | None, site_id: str) -> dict[str, set[str]]:
    """Return them by neighbor: none without a `manifest`, or if that does not list `site_id`."""
    if manifest is None or site_id not in manifest.sites:
        return {}
    return {
        key: set(map(compute_fingerprint, manifest.sites[key].certificates))
        for key in manifest.sites[site_id].neighbors
    }


def list_withdrawals(
    previous: Manifest | None, manifest: Manifest | None, site_id: str, known: Collection[str] = ()
) -> list[str]:
    """Return the fingerprints that neighbors lose, and the ids of the neighbors that lose all.

    The `known` fingerprints are omitted, so their loss does not count as that of all.
    """
    listed, withdrawals = map_neighbor_fingerprints(manifest, site_id), []
    for neighbor_id, fingerprints in map_neighbor_fingerprints(previous, site_id).items():
        if lost := fingerprints.difference(listed.get(neighbor_id, ()), known):
            withdrawals += [*sorted(lost), *[neighbor_id] * (lost == fingerprints)]
    return withdrawals


def compute_manifest_digest(manifest: Manifest) -> str:
    """Identify the content apart from the revisions, which also count changes to other sites.

    A manifest that uses no field of format 2 has the digest that earlier releases report for it.
    """
    published = get_published_manifest(manifest)
    content = to_builtins(replace(published, format_version=1, revision=0, removal_revision=0))
    for entry in content["sites"].values():
        for name in _FORMAT_2_FIELDS:
            if not entry[name]:
                del entry[name]
    return hashlib.sha256(json.encode(content, order="sorted")).hexdigest()[:16]


def replace_speed_unit(manifest: Manifest, speed_unit: str) -> Manifest:
    return replace(manifest, parameters=replace(manifest.parameters, speed_unit=speed_unit))


def matches_manifest_digest(manifest: Manifest, digest: str) -> bool:
    """Return whether a site that reports `digest` has joined `manifest`."""
    own_units = [unit for unit in UNITS["speed"] if unit != UNSPECIFIED_UNIT]  # a join keeps them
    return any(
        digest == compute_manifest_digest(replace_speed_unit(manifest, unit))
        for unit in (manifest.parameters.speed_unit, *own_units)
    )
