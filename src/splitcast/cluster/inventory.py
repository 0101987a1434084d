"""cluster.json: the address, tokens and process of each site in a region directory."""

import fcntl
import ssl
from collections.abc import Iterable
from pathlib import Path

import msgspec

from splitcast.errors import InputError
from splitcast.region.files import PRIVATE_MODE, replace_file
from splitcast.region.manifest import SiteEntry
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest
from splitcast.region.site_configuration import API_CERTIFICATE_FILE, get_api_url, read_settings

INVENTORY_VERSION = 1
INVENTORY_FILE = "cluster.json"
SITES_DIRECTORY = "sites"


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


def describe_site(site_directory: Path, entry: SiteEntry) -> ClusterSite:
    settings = read_settings(site_directory)
    return ClusterSite(
        site_id=settings.site_id,
        url=get_api_url(settings, entry.host),
        host=entry.host,
        peer_port=settings.peer_port,
        directory=str(site_directory),
        read_token=next(iter(settings.read_tokens), ""),
        write_token=next(iter(settings.write_tokens), ""),
        operator_token=next(iter(settings.operator_tokens), ""),
        neighbors=entry.neighbors,
        ca_file=str(site_directory / API_CERTIFICATE_FILE) if settings.uses_https else None,
    )


def build_inventory(directory: Path, host: str | None = None) -> list[ClusterSite]:
    """Describe the sites from their directories, whether or not they run. Every pid is None."""
    return [describe_site(path, entry) for path, entry in select_sites(directory, host).items()]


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


def update_inventory(directory: Path, sites: Iterable[ClusterSite]) -> None:
    """Replace the entries of `sites`, keeping those of other supervisors of this directory."""
    with (directory / f".{INVENTORY_FILE}.lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        try:
            previous_sites = read_inventory(directory)
        except InputError:  # absent or damaged; all of its content is derived
            previous_sites = []
        merged = {site.site_id: site for site in (*previous_sites, *sites)}
        replace_file(directory / INVENTORY_FILE, encode_inventory(merged.values()), PRIVATE_MODE)
