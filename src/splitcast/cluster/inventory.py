"""cluster.json: the address, tokens and process of each site in a region directory."""

import fcntl
import glob
import math
import os
import ssl
import threading
from collections.abc import Container, Hashable, Iterable, Mapping
from concurrent.futures import Future, wait
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from splitcast.errors import InputError, SplitcastError
from splitcast.region.documents import CACHE_VERSION_FILE
from splitcast.region.manifest import SiteEntry
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest
from splitcast.settings.replica_settings import CacheVersion, read_replica_settings
from splitcast.settings.site_configuration import (
    API_CERTIFICATE_FILE,
    REPLICA_FILE,
    get_api_url,
    get_configuration_version,
    load_site_configuration,
    read_settings,
)
from splitcast.system.files import PRIVATE_MODE, replace_file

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


def describe_site(site_directory: Path, entry: SiteEntry) -> ClusterSite:
    settings = read_settings(site_directory)
    replica_settings = read_replica_settings(site_directory)
    host = replica_settings.host if replica_settings else entry.host
    replica = ClusterReplica(
        url=get_api_url(settings, host),
        host=host,
        directory=str(site_directory),
        ca_file=str(site_directory / API_CERTIFICATE_FILE) if settings.uses_https else None,
    )
    return ClusterSite(
        site_id=settings.site_id,
        peer_port=settings.peer_port,
        read_token=next(iter(settings.read_tokens), ""),
        write_token=next(iter(settings.write_tokens), ""),
        operator_token=next(iter(settings.operator_tokens), ""),
        neighbors=entry.neighbors,
        replicas=(replica,),
        **msgspec.structs.asdict(replica),
    )


class _DirectorySnapshot(NamedTuple):
    version: Hashable
    settings_position: tuple[float, int]
    site: ClusterSite


class SiteWatcher:
    """Follows one site's directories. An unreadable one keeps its last valid description."""

    def __init__(self, directory: Path, site_id: str, entry: SiteEntry, host: str | None) -> None:
        self.site_id = site_id
        self.description: ClusterSite | None = None  # None until it has a directory on `host`
        self.errors: list[str] = []  # of the last scan
        self._first_directory = directory / SITES_DIRECTORY / site_id
        self._replicas_directory = directory / REPLICAS_DIRECTORY / site_id
        self._entry = entry
        self._host = host
        self._snapshots: dict[Path, _DirectorySnapshot] = {}
        self.pending_reads: dict[Path, Future[_DirectorySnapshot | None]] = {}

    def scan_directories(self, timeout_s: float | None = None) -> None:
        """A read that exceeds `timeout_s` goes on, and a later scan takes its result."""
        snapshots, self.errors = {}, []
        for path in self._list_directories():
            try:
                if snapshot := self._await_snapshot(path, timeout_s):
                    snapshots[path] = snapshot
            except FileNotFoundError:
                if not os.path.isdir(self._replicas_directory.parent):
                    self.errors.append(f"{path} does not exist")
            except (OSError, SplitcastError) as error:
                self.errors.append(str(error))
                if path in self._snapshots:
                    snapshots[path] = self._snapshots[path]
        self._snapshots = snapshots
        replicas = tuple(snapshot.site.replicas[0] for snapshot in snapshots.values())
        if any(self.description or self._host in (None, each.host) for each in replicas):
            # A stopped replica, and the copy of another host's, may have revoked tokens.
            newest = max(snapshots.values(), key=lambda snapshot: snapshot.settings_position)
            first_fields = msgspec.structs.asdict(replicas[0])
            self.description = replace(
                newest.site,
                peer_port=next(iter(snapshots.values())).site.peer_port,
                replicas=replicas,
                **first_fields,
            )

    def _list_directories(self) -> list[Path]:
        first = self._first_directory
        # Unlike pathlib, glob and os.path raise no error for a failed disk.
        names = glob.glob("*", root_dir=self._replicas_directory)
        paths = {first, *self._snapshots, *(self._replicas_directory / name for name in names)}
        return sorted(paths, key=lambda path: (path != first, len(path.name), path))

    def _await_snapshot(self, path: Path, timeout_s: float | None) -> _DirectorySnapshot | None:
        if path not in self.pending_reads:
            self.pending_reads[path] = Future()
            # An executor would join a stalled thread when the process exits.
            threading.Thread(target=self._complete_read, args=(path,), daemon=True).start()
            wait([self.pending_reads[path]], timeout_s)
        if not self.pending_reads[path].done():
            raise TimeoutError(f"reading {path} has taken over {timeout_s} s")
        return self.pending_reads.pop(path).result()

    def _complete_read(self, path: Path) -> None:
        try:
            self.pending_reads[path].set_result(self._read_snapshot(path))
        except Exception as error:
            self.pending_reads[path].set_exception(error)

    def _read_snapshot(self, path: Path) -> _DirectorySnapshot | None:
        """Return None if `path` is no replica. Raise FileNotFoundError if it was deleted."""
        is_local = path == self._first_directory and self._host in (None, self._entry.host)
        if not (is_local or path in self._snapshots or os.path.exists(path / REPLICA_FILE)):
            return None
        (path if path == self._first_directory else path / REPLICA_FILE).stat()
        position = _read_settings_position(path)
        version = get_configuration_version(path), position
        if previous := self._snapshots.get(path):
            if previous.version == version:
                return previous
            self._entry = load_site_configuration(path).manifest.sites.get(
                self.site_id, self._entry
            )
        return _DirectorySnapshot(version, position, describe_site(path, self._entry))


def _read_settings_position(directory: Path) -> tuple[float, int]:
    """Return the log position of the newest change that the directory's settings include."""
    if not (directory / REPLICA_FILE).exists():
        return math.inf, 0
    try:
        content = (directory / CACHE_VERSION_FILE).read_bytes()
        return msgspec.json.decode(content, type=CacheVersion).position
    except (FileNotFoundError, msgspec.MsgspecError):
        return 0, 0


def watch_sites(
    directory: Path, host: str | None, timeout_s: float | None = None
) -> list[SiteWatcher]:
    """Scan every site of the manifest. Raise InputError unless one can run on `host`."""
    if not os.path.lexists(directory / REPLICAS_DIRECTORY):
        select_sites(directory, host)  # its errors name the cause
    entries, root = read_manifest(directory / MANIFEST_FILE).sites, directory.resolve()
    watchers = [SiteWatcher(root, site_id, entry, host) for site_id, entry in entries.items()]
    for watcher in watchers:
        watcher.scan_directories(timeout_s)
    if not any(watcher.description or watcher.pending_reads for watcher in watchers):
        _raise_first_error(watchers)
        raise InputError(f"{directory} has no site or replica on host {host!r}")
    return watchers


def build_inventory(directory: Path, host: str | None = None) -> list[ClusterSite]:
    """Describe the sites (with a replica on `host`) from their directories. Every pid is None."""
    watchers = watch_sites(directory, host)
    _raise_first_error(watchers)
    return [watcher.description for watcher in watchers if watcher.description]


def _raise_first_error(watchers: Iterable[SiteWatcher]) -> None:
    if errors := [error for watcher in watchers for error in watcher.errors]:
        raise InputError(errors[0])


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


class InventoryCache:
    """The current entries of a cluster.json, which is decoded only after it has changed."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / INVENTORY_FILE
        self._lock = threading.Lock()
        self._version: Hashable = None
        self._sites: dict[str, ClusterSite] = {}

    def reload_site(self, site: ClusterSite) -> ClusterSite:
        """Return the last valid entry of `site`."""
        with self._lock, suppress(OSError, InputError):
            status = self._path.stat()
            if (version := (status.st_ino, status.st_ctime_ns)) != self._version:
                self._sites = {each.site_id: each for each in read_inventory(self._path)}
                self._version = version
        return self._sites.get(site.site_id, site)


def update_inventory(
    directory: Path,
    sites: Iterable[ClusterSite],
    pids: Mapping[str, int | None] = {},
    region_site_ids: Container[str] | None = None,
) -> None:
    """Replace the entries of `sites`, and the `pids` by directory. Other supervisors' stay.

    With `region_site_ids`, the entries of all other sites are deleted.
    """
    with (directory / f".{INVENTORY_FILE}.lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        try:
            previous_sites = read_inventory(directory)
        except InputError:  # absent or damaged; all of its content is derived
            previous_sites = []
        if region_site_ids is not None:
            previous_sites = [site for site in previous_sites if site.site_id in region_site_ids]
        merged = {site.site_id: site for site in (*previous_sites, *sites)}
        all_pids = {each.directory: each.pid for site in previous_sites for each in site.replicas}
        all_pids.update(pids)
        content = encode_inventory(_set_pids(site, all_pids) for site in merged.values())
        replace_file(directory / INVENTORY_FILE, content, PRIVATE_MODE)


def _set_pids(site: ClusterSite, pids: Mapping[str, int | None]) -> ClusterSite:
    replicas = tuple(replace(each, pid=pids.get(each.directory)) for each in site.replicas)
    return replace(site, pid=pids.get(site.directory, site.pid), replicas=replicas)
