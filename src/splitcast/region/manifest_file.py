"""Reading, writing and validation of manifests."""

import ipaddress
import math
import re
from datetime import date
from pathlib import Path
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import msgspec
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.manifest import MANIFEST_VERSION, Manifest, SiteEntry
from splitcast.schema.quantities import UNITS
from splitcast.schema.region_parameters import RegionParameters
from splitcast.system.files import read_toml, replace_file

MANIFEST_FILE = "region.toml"
INTERVALS_S = (10, 15, 20, 30, 60, 100, 120, 150, 180, 300, 450, 600, 900, 1800, 3600)
MAX_SITE_ID_BYTES = 64
MAX_REPLICA_ADDRESSES = 8  # neighbors dial each of them
MAX_RELAY_COUNT = 2
MAX_ENDORSEMENT_COUNT = 8
MAX_DETECTOR_ID_BYTES = 200


def read_manifest(path: Path) -> Manifest:
    manifest = read_toml(path, Manifest, MANIFEST_VERSION)
    try:
        validate_manifest(manifest)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    return manifest


def encode_manifest(manifest: Manifest) -> bytes:
    validate_manifest(manifest)
    return msgspec.toml.encode(replace(manifest, format_version=MANIFEST_VERSION))


def write_manifest(path: Path, manifest: Manifest) -> None:
    replace_file(path, encode_manifest(manifest))


def validate_site_id(site_id: str) -> None:
    """A site_id is also a directory name."""
    if (
        not 0 < len(site_id.encode()) <= MAX_SITE_ID_BYTES
        or not site_id.isprintable()
        or site_id.startswith((".", "-"))
        or {"/", "\\"} & set(site_id)
    ):
        raise InputError(
            f"site_id {site_id!r} must be 1 to {MAX_SITE_ID_BYTES} bytes of printable text, "
            "without slashes and without a leading '.' or '-'"
        )


def validate_host(host: str) -> None:
    if re.search(r"[^!-~]", host):  # `ip_address` accepts any text as an IPv6 zone
        raise InputError(f"host {host!r} is neither an IP address nor a host name")
    try:
        ipaddress.ip_address(host)
    except ValueError:
        if not re.fullmatch(r"([A-Za-z0-9_-]{1,63}\.)*[A-Za-z0-9_-]{1,63}", host):
            raise InputError(f"host {host!r} is neither an IP address nor a host name") from None


def validate_parameters(parameters: RegionParameters) -> None:
    if parameters.interval_s not in INTERVALS_S:
        raise InputError(
            f"interval_s is {parameters.interval_s}; expected one of {INTERVALS_S}, "
            "which divide an hour"
        )
    if parameters.unit not in UNITS[parameters.target]:
        raise InputError(
            f"unit is {parameters.unit!r}; expected one of {UNITS[parameters.target]} "
            f"for target {parameters.target}"
        )
    for name, minimum, maximum in (
        ("step_period_s", 0.01, 86_400),
        ("history_days", 1, 366),
        ("seed", 0, 2**63 - 1),
    ):
        if not minimum <= (value := getattr(parameters, name)) <= maximum:
            raise InputError(f"{name} is {value}; expected {minimum} to {maximum}")
    try:
        ZoneInfo(parameters.time_zone)
    except (ZoneInfoNotFoundError, ValueError, OSError) as error:
        raise InputError(
            f"time_zone {parameters.time_zone!r} is not an IANA name such as Europe/Amsterdam"
        ) from error
    for holiday in parameters.holidays:
        try:
            date.fromisoformat(holiday)
        except ValueError as error:
            raise InputError(f"holiday {holiday!r} is not a YYYY-MM-DD date") from error


def validate_manifest(manifest: Manifest) -> None:
    validate_parameters(manifest.parameters)
    owners: dict[str, str] = {}
    for site_id, site in manifest.sites.items():
        validate_site(site_id, site)
        _validate_neighbors(manifest, site_id)
        for detector_id in site.detectors:
            if detector_id in owners:
                raise InputError(
                    f"detector {detector_id!r} is listed for site {owners[detector_id]!r} "
                    f"and again for site {site_id!r}; detector ids must be unique in the region"
                )
            owners[detector_id] = site_id
    for link in manifest.links:
        for detector_id in (link.from_detector, link.to_detector):
            if detector_id not in owners:
                raise InputError(f"a link names detector {detector_id!r}, which no site owns")
        if not 0 <= link.distance_m < math.inf:
            raise InputError(f"{link}: distance_m must be finite and not negative")


def validate_site(site_id: str, site: SiteEntry) -> None:
    validate_site_id(site_id)
    validate_host(site.host)
    if not site.detectors:
        raise InputError(f"site {site_id!r} has no detectors")
    for detector_id in site.detectors:
        if not (
            detector_id.isprintable() and 0 < len(detector_id.encode()) <= MAX_DETECTOR_ID_BYTES
        ):
            raise InputError(
                f"detector_id {detector_id[:80]!r} must be 1 to {MAX_DETECTOR_ID_BYTES} bytes "
                "of printable text"
            )
    if not 0 <= site.peer_port <= 65535:
        raise InputError(f"site {site_id!r} has peer_port {site.peer_port}; expected 0 to 65535")
    if len(site.replica_addresses) > MAX_REPLICA_ADDRESSES:
        raise InputError(f"site {site_id!r} has over {MAX_REPLICA_ADDRESSES} replica_addresses")
    for host, port in site.replica_addresses:
        validate_host(host)
        if not 0 < port <= 65535:
            raise InputError(f"site {site_id!r} has a replica on port {port}; expected 1 to 65535")
    if len(site.relays) > MAX_RELAY_COUNT:
        raise InputError(f"site {site_id!r} has over {MAX_RELAY_COUNT} relays")
    for host, port in site.relays:
        validate_host(host)
        if not 0 < port <= 65535:
            raise InputError(f"site {site_id!r} has a relay on port {port}; expected 1 to 65535")
    if len(site.endorsements) > MAX_ENDORSEMENT_COUNT:
        raise InputError(f"site {site_id!r} has over {MAX_ENDORSEMENT_COUNT} endorsements")


def _validate_neighbors(manifest: Manifest, site_id: str) -> None:
    site = manifest.sites[site_id]
    if len({site_id, *site.neighbors}) != len(site.neighbors) + 1:
        raise InputError(f"site {site_id!r} lists itself or a duplicate in neighbors")
    for neighbor_id in site.neighbors:
        neighbor = manifest.sites.get(neighbor_id)
        if neighbor is None or site_id not in neighbor.neighbors:
            cause = "is not a site" if neighbor is None else f"does not list {site_id!r}"
            raise InputError(f"site {site_id!r} lists neighbor {neighbor_id!r}, which {cause}")
