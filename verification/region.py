"""The region under test, as its public files (region.toml, cluster.json) describe it."""

import json
import tomllib
from collections.abc import Iterable
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from urllib.parse import urlsplit


@dataclass(frozen=True)
class Replica:
    url: str
    directory: str
    pid: int | None


@dataclass(frozen=True)
class Site:
    site_id: str
    url: str
    read_token: str
    write_token: str
    neighbors: list[str]
    detectors: list[str]
    directory: str
    pid: int | None
    peer_port: int = 0
    replicas: tuple[Replica, ...] = ()  # empty for a site with only one
    replica_number: int = 0  # from 1 in the results of list_replicas; 0 for a whole site

    @property
    def name(self) -> str:
        """Identifies a process: the site_id, with a suffix for each replica but the first."""
        return self.site_id + (f"-r{self.replica_number}" if self.replica_number > 1 else "")

    @property
    def host(self) -> str:
        return urlsplit(self.url).hostname

    def list_replicas(self) -> list["Site"]:
        """Return the site once per process. A replica's peer port precedes its API port."""
        return [
            replace(
                self,
                **asdict(replica),
                peer_port=urlsplit(replica.url).port - 1,
                replicas=(),
                replica_number=number,
            )
            for number, replica in enumerate(self.replicas, 1)
        ] or [self]


@dataclass(frozen=True)
class Region:
    sites: list[Site]  # sorted by site_id; a request record holds an index into this list
    created_at: int
    step_period_s: float
    interval_s: int
    probe_age_s: int = 2 * 3600  # of the newest probe reading, at created_at


def list_replicas(sites: Iterable[Site]) -> list[Site]:
    return [replica for site in sites for replica in site.list_replicas()]


def select_local_sites(region: Region, host: str) -> Region:
    return replace(region, sites=[site for site in region.sites if site.host == host])


def read_inventory(cluster_files: Iterable[Path]) -> dict[str, dict]:
    documents = (json.loads(path.read_text()) for path in cluster_files)
    return {entry["site_id"]: entry for document in documents for entry in document["sites"]}


def load_region(directory: Path, cluster_files: Iterable[Path] = ()) -> Region:
    """Read directory/region.toml and cluster_files (default: directory/cluster.json)."""
    manifest = tomllib.loads((directory / "region.toml").read_text())
    entries = read_inventory(list(cluster_files) or [directory / "cluster.json"])
    sites = [
        Site(
            site_id=site_id,
            url=entry["url"],
            read_token=entry["read_token"],
            write_token=entry["write_token"],
            neighbors=manifest["sites"][site_id]["neighbors"],
            detectors=manifest["sites"][site_id]["detectors"],
            directory=entry["directory"],
            pid=entry.get("pid"),
            peer_port=entry.get("peer_port", 0),
            replicas=tuple(
                Replica(each["url"], each["directory"], each.get("pid"))
                for each in entry.get("replicas", [])
                if len(entry["replicas"]) > 1
            ),
        )
        for site_id, entry in sorted(entries.items())
    ]
    parameters = manifest["parameters"]
    return Region(
        sites, parameters["created_at"], parameters["step_period_s"], parameters["interval_s"]
    )
