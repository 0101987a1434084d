"""cluster.json: the address, tokens and process of each site in a region directory."""

import fcntl
import ssl
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.files import PRIVATE_MODE, replace_file
from splitcast.region.manifest import SiteEntry
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest
from splitcast.region.replica_settings import read_replica_settings
from splitcast.region.site_configuration import (
    API_CERTIFICATE_FILE,
    REPLICA_FILE,
    SiteSettings,
    get_api_url,
    read_settings,
)

INVENTORY_VERSION = 1
INVENTORY_FILE = "cluster.json"
SITES_DIRECTORY = "sites"
REPLICAS_DIRECTORY = "replicas"  # has SITE_ID/NAME for each replica but a site's first


class ClusterReplica(msgspec.Struct, frozen=True, kw_only=True):
    url: str
    host: str
    pid: int | None = None
    directory: str
    ca_file: str | None = None


class ClusterSite(msgspec.Struct, frozen=True, kw_only=True):
    site_id: str
    url: str
    host: str
    peer_port: int
    pid: int | None = None  # None while the site is not running
    directory: str
    read_token: str
    write_token: str
    operator_token: str = ""  # empty in a file that 0.3.0 wrote
    neighbors: tuple[str, ...]
    ca_file: str | None = None  # the certificate to trust if url is https
    replicas: tuple[ClusterReplica, ...] = ()  # the fields above describe the first

    def list_replicas(self) -> list["ClusterSite"]:
        """Return the site once per replica, with that replica's url, process and directory."""
        return [replace(self, **msgspec.structs.asdict(each)) for each in self.replicas] or [self]

    def create_tls_context(self) -> ssl.SSLContext | None:
        return ssl.create_default_context(cafile=self.ca_file) if self.ca_file else None


class Inventory(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = INVENTORY_VERSION
    sites: list[ClusterSite]


def select_sites(directory: Path, host: str | None = None) -> dict[Path, SiteEntry]:
    """Return the manifest's sites (of `host`, if given) by absolute site directory."""
    sites = read_manifest(directory / MANIFEST_FILE).sites
    root = directory.resolve() / SITES_DIRECTORY
    if not root.is_dir():
        raise InputError(
            f"{directory} has no {SITES_DIRECTORY}/ from `splitcast region create`; "
            "a single site is started with `splitcast site run`"
        )
    selected = {root / key: site for key, site in sites.items() if host in (None, site.host)}
    if not selected:
        hosts = sorted({site.host for site in sites.values()})
        raise InputError(f"{directory} has no site on host {host!r}; its hosts are {hosts}")
    return selected


def list_site_directories(directory: Path, site_id: str) -> list[Path]:
    """Return the absolute directories of the site's replicas, the first replica's first."""
    first = directory.resolve() / SITES_DIRECTORY / site_id
    others = (first.parent.parent / REPLICAS_DIRECTORY / site_id).glob(f"*/{REPLICA_FILE}")
    paths = sorted((path.parent for path in others), key=lambda path: (len(path.name), path))
    return [first, *paths] if first.exists() else paths


def describe_site(site_directory: Path, entry: SiteEntry, *other_directories: Path) -> ClusterSite:
    settings = read_settings(site_directory)
    first = _describe_replica(site_directory, settings, entry)
    others = [_describe_replica(path, read_settings(path), entry) for path in other_directories]
    return ClusterSite(
        site_id=settings.site_id,
        peer_port=settings.peer_port,
        read_token=next(iter(settings.read_tokens), ""),
        write_token=next(iter(settings.write_tokens), ""),
        operator_token=next(iter(settings.operator_tokens), ""),
        neighbors=entry.neighbors,
        replicas=(first, *others),
        **msgspec.structs.asdict(first),
    )


def build_inventory(
    directory: Path, host: str | None = None, errors: dict[str, InputError] | None = None
) -> list[ClusterSite]:
    """Describe the sites (with a replica on `host`) from their directories. Every pid is None.

    With `errors`, a site with an invalid file is omitted and added to it by site_id.
    """
    if (directory / REPLICAS_DIRECTORY).is_dir():
        entries = read_manifest(directory / MANIFEST_FILE).sites
    else:
        entries = {path.name: entry for path, entry in select_sites(directory, host).items()}
    sites = []
    for site_id, entry in entries.items():
        paths = list_site_directories(directory, site_id)
        try:
            if any(host in (None, get_replica_host(path, entry)) for path in paths):
                sites.append(describe_site(paths[0], entry, *paths[1:]))
            elif not paths and not (directory / REPLICAS_DIRECTORY).is_dir():
                raise InputError(f"{directory / SITES_DIRECTORY / site_id} does not exist")
        except InputError as error:
            if errors is None:
                raise
            errors[site_id] = error
    if errors and not sites:
        raise next(iter(errors.values()))
    if not sites:
        raise InputError(f"{directory} has no site or replica on host {host!r}")
    return sites


def get_replica_host(directory: Path, entry: SiteEntry) -> str:
    replica = read_replica_settings(directory)
    return replica.host if replica else entry.host


def _describe_replica(directory: Path, settings: SiteSettings, entry: SiteEntry) -> ClusterReplica:
    host = get_replica_host(directory, entry)
    return ClusterReplica(
        url=get_api_url(settings, host),
        host=host,
        directory=str(directory),
        ca_file=str(directory / API_CERTIFICATE_FILE) if settings.uses_https else None,
    )


def encode_inventory(sites: Iterable[ClusterSite]) -> bytes:
    return msgspec.json.format(msgspec.json.encode(Inventory(sites=list(sites))))


def read_inventory(path: Path) -> list[ClusterSite]:
    """Read an inventory file, or the cluster.json of a region directory."""
    path = path / INVENTORY_FILE if path.is_dir() else path
    try:
        inventory = msgspec.json.decode(path.read_bytes(), type=Inventory)
    except FileNotFoundError as error:
        raise InputError(f"{path} does not exist; `splitcast cluster up` writes it") from error
    except msgspec.MsgspecError as error:
        raise InputError(f"{path}: {error}") from error
    if inventory.format_version != INVENTORY_VERSION:
        raise InputError(f"{path} has unsupported format_version {inventory.format_version}")
    return inventory.sites


def update_inventory(
    directory: Path, sites: Iterable[ClusterSite], pids: Mapping[str, int | None] = {}
) -> None:
    """Replace the entries of `sites`, and the `pids` by directory. Other supervisors' stay."""
    with (directory / f".{INVENTORY_FILE}.lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        try:
            previous_sites = read_inventory(directory)
        except InputError:  # absent or damaged; all of its content is derived
            previous_sites = []
        merged = {site.site_id: site for site in (*previous_sites, *sites)}
        all_pids = {each.directory: each.pid for site in previous_sites for each in site.replicas}
        all_pids.update(pids)
        content = encode_inventory(_set_pids(site, all_pids) for site in merged.values())
        replace_file(directory / INVENTORY_FILE, content, PRIVATE_MODE)


def _set_pids(site: ClusterSite, pids: Mapping[str, int | None]) -> ClusterSite:
    replicas = tuple(replace(each, pid=pids.get(each.directory)) for each in site.replicas)
    return replace(site, pid=pids.get(site.directory, site.pid), replicas=replicas)
