"""Topology directories, and the manifests built from them."""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.manifest import Link, Manifest, RegionParameters, SiteEntry
from splitcast.region.table import decode_text, parse_number, parse_table

DEFAULT_DISTANCE_M = 1000.0
MAX_DISTANCE_M = 1e7

Coordinates = dict[str, tuple[float, float]]


@dataclass(frozen=True)
class Topology:
    site_detectors: dict[str, tuple[str, ...]]
    links: tuple[Link, ...]
    site_neighbors: dict[str, tuple[str, ...]]
    coordinates: Coordinates = field(default_factory=dict)  # detector_id -> (latitude, longitude)


@dataclass(frozen=True)
class _Row:
    location: str
    cells: dict[str, str]

    def get_id(self, column: str, known_ids: Container[str]) -> str:
        if self.cells[column] not in known_ids:
            raise InputError(
                f"{self.location}: {column} {self.cells[column]!r} is not in the detector list"
            )
        return self.cells[column]

    def get_number(self, column: str, minimum: float, maximum: float) -> float:
        text = self.cells.get(column, "")
        try:
            # Below 1000, a comma cannot be a thousands separator.
            number = parse_number(text.replace(",", ".") if maximum < 1000 else text)
        except ValueError as error:
            raise InputError(f"{self.location}: {column} {error}") from error
        if not minimum <= number <= maximum:
            raise InputError(
                f"{self.location}: {column} is {number:g}; expected {minimum:g} to {maximum:g}"
            )
        return number


def _read_rows(path: Path, *required_columns: str) -> Iterator[_Row]:
    table = parse_table(
        decode_text(path.read_bytes(), str(path)),
        str(path),
        set(required_columns).issubset,
        " and ".join(required_columns),
    )
    for column in table.columns:
        if column and table.columns.count(column) > 1:
            raise InputError(f"{path}: the header has more than one {column} column")
    for line_number, cells in table.iterate_rows():
        row = _Row(f"{path}, line {line_number}", dict(zip(table.columns, cells, strict=False)))
        if any(cells[len(table.columns) :]):
            raise InputError(f"{row.location}: {len(cells)} cells for {len(table.columns)} columns")
        for column in required_columns:
            if not row.cells[column]:
                raise InputError(f"{row.location}: {column} is empty")
        yield row


def read_detectors(
    path: Path, default_site_id: str | None = None
) -> tuple[dict[str, tuple[str, ...]], Coordinates]:
    """Return detectors by site, and coordinates. `default_site_id` makes site_id optional."""
    owners: dict[str, str] = {}
    site_detectors: dict[str, list[str]] = defaultdict(list)
    coordinates: Coordinates = {}
    spellings: dict[str, str] = {}
    for row in _read_rows(path, "detector_id", *(() if default_site_id else ("site_id",))):
        detector_id = row.cells["detector_id"]
        site_id = row.cells.get("site_id") or str(default_site_id)
        folded_id = unicodedata.normalize("NFKC", site_id).casefold().rstrip(".")
        if spellings.setdefault(folded_id, site_id) != site_id:
            raise InputError(
                f"{row.location}: site_id {site_id!a} is also spelled {spellings[folded_id]!a}"
            )
        if detector_id not in owners:
            owners[detector_id] = site_id
            site_detectors[site_id].append(detector_id)
        elif owners[detector_id] != site_id:
            raise InputError(
                f"{row.location}: detector {detector_id!r} already belongs to site "
                f"{owners[detector_id]!r}"
            )
        if row.cells.get("latitude") or row.cells.get("longitude"):
            latitude = row.get_number("latitude", -90, 90)
            coordinates[detector_id] = (latitude, row.get_number("longitude", -180, 180))
    if not owners:
        raise InputError(f"{path} lists no detectors")
    return {site_id: tuple(ids) for site_id, ids in sorted(site_detectors.items())}, coordinates


def read_links(path: Path, detector_ids: Container[str]) -> tuple[Link, ...]:
    """Read links.csv. Of repeated links the last one counts; self-loops carry no information."""
    distances: dict[tuple[str, str], float] = {}
    rows = list(_read_rows(path, "from_detector", "to_detector"))
    has_decimal_comma = any(re.search(r",\d+$", row.cells.get("distance_m", "")) for row in rows)
    for row in rows:
        source = row.get_id("from_detector", detector_ids)
        target = row.get_id("to_detector", detector_ids)
        if "distance_m" not in row.cells and any(key.startswith("distance") for key in row.cells):
            raise InputError(f"{path}: convert the distance to meters and rename it distance_m")
        distance_m = DEFAULT_DISTANCE_M
        if text := row.cells.get("distance_m"):
            if has_decimal_comma and re.fullmatch(r"\d+\.\d{3}", text):
                row.cells["distance_m"] = text.replace(".", "")
            distance_m = row.get_number("distance_m", 0, MAX_DISTANCE_M)
        if source != target:
            distances[source, target] = distance_m
    return tuple(Link(*endpoints, distance_m) for endpoints, distance_m in distances.items())


def read_topology(directory: Path) -> Topology:
    for name in ("detectors.csv", "links.csv"):
        if not (directory / name).is_file():
            raise InputError(f"topology directory {directory} has no {name}")
    site_detectors, coordinates = read_detectors(directory / "detectors.csv")
    owners = {detector: site_id for site_id, ids in site_detectors.items() for detector in ids}
    links = read_links(directory / "links.csv", owners)
    site_pairs = [(owners[link.from_detector], owners[link.to_detector]) for link in links]
    if (directory / "site_links.csv").exists():
        site_pairs = [
            (row.get_id("site_a", site_detectors), row.get_id("site_b", site_detectors))
            for row in _read_rows(directory / "site_links.csv", "site_a", "site_b")
        ]
    return Topology(site_detectors, links, group_neighbors(site_detectors, site_pairs), coordinates)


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
