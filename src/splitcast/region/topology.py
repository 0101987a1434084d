"""Topology directories, and the manifests built from them."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.detector_details import DetectorDetails
from splitcast.region.manifest import Link, Manifest, SiteEntry
from splitcast.region.topology_files import Coordinates, read_detectors, read_links, read_site_links
from splitcast.schema.region_parameters import RegionParameters


@dataclass(frozen=True)
class Topology:
    site_detectors: dict[str, tuple[str, ...]]
    links: tuple[Link, ...]
    site_neighbors: dict[str, tuple[str, ...]]
    coordinates: Coordinates = field(default_factory=dict)
    details: dict[str, DetectorDetails] = field(default_factory=dict)  # not for the manifest

    def list_detectors(self) -> list[str]:
        return [key for detectors in self.site_detectors.values() for key in detectors]


def read_topology(directory: Path) -> Topology:
    for name in ("detectors.csv", "links.csv"):
        if not (directory / name).is_file():
            raise InputError(f"topology directory {directory} has no {name}")
    detectors = read_detectors(directory / "detectors.csv")
    site_detectors = detectors.site_detectors
    owners = {detector: site_id for site_id, ids in site_detectors.items() for detector in ids}
    links = read_links(directory / "links.csv", owners)
    site_pairs = [(owners[link.from_detector], owners[link.to_detector]) for link in links]
    if (directory / "site_links.csv").exists():
        site_pairs = read_site_links(directory / "site_links.csv", site_detectors)
    neighbors = group_neighbors(site_detectors, site_pairs)
    return Topology(site_detectors, links, neighbors, detectors.coordinates, detectors.details)


def group_neighbors(
    site_ids: Iterable[str], site_pairs: Iterable[tuple[str, str]]
) -> dict[str, tuple[str, ...]]:
    """Convert undirected edges to sorted adjacency lists without self-loops."""
    neighbors: dict[str, set[str]] = {site_id: set() for site_id in site_ids}
    for site_a, site_b in site_pairs:
        neighbors[site_a].add(site_b)
        neighbors[site_b].add(site_a)
    return {site_id: tuple(sorted(ids - {site_id})) for site_id, ids in neighbors.items()}


def build_manifest(topology: Topology, parameters: RegionParameters) -> Manifest:
    """Build a manifest without addresses or certificates."""
    sites = {
        site_id: SiteEntry(detectors=detectors, neighbors=topology.site_neighbors.get(site_id, ()))
        for site_id, detectors in topology.site_detectors.items()
    }
    return Manifest(
        parameters=parameters, sites=sites, links=topology.links, coordinates=topology.coordinates
    )


def extract_site_manifests(manifest: Manifest) -> dict[str, Manifest]:
    """Return each site's excerpt: itself, its neighbors and the links among their detectors."""
    outgoing_links: dict[str, list[int]] = defaultdict(list)
    for index, link in enumerate(manifest.links):
        outgoing_links[link.from_detector].append(index)
    excerpts = {}
    for site_id, site in manifest.sites.items():
        members = {member_id: manifest.sites[member_id] for member_id in (site_id, *site.neighbors)}
        detectors = dict.fromkeys(key for member in members.values() for key in member.detectors)
        link_indices = sorted(index for key in detectors for index in outgoing_links[key])
        links = (manifest.links[index] for index in link_indices)
        excerpts[site_id] = Manifest(
            revision=manifest.revision,
            removal_revision=manifest.removal_revision,
            parameters=manifest.parameters,
            sites={
                member_id: replace(
                    member, neighbors=tuple(key for key in member.neighbors if key in members)
                )
                for member_id, member in members.items()
            },
            links=tuple(link for link in links if link.to_detector in detectors),
            coordinates={
                key: manifest.coordinates[key] for key in detectors if key in manifest.coordinates
            },
        )
    return excerpts
