"""Public site cards, and the manifest changes that add, connect and remove sites."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path

from msgspec import Struct
from msgspec.structs import astuple, replace

from splitcast.errors import InputError
from splitcast.region.detector_ids import build_aliases
from splitcast.region.manifest import KeyEndorsement, Link, Manifest, SiteEntry
from splitcast.region.topology import group_neighbors
from splitcast.region.topology_files import Coordinates
from splitcast.system.files import read_toml

CARD_VERSION = 2
CARD_FILE = "card.toml"


class SiteCard(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything that a site publishes about itself."""

    format_version: int = CARD_VERSION
    site_id: str
    host: str
    peer_port: int
    certificates: tuple[str, ...] = ()
    replica_addresses: tuple[tuple[str, int], ...] = ()
    endorsements: tuple[KeyEndorsement, ...] = ()
    outbound_only: bool = False
    relays: tuple[tuple[str, int], ...] = ()
    detectors: tuple[str, ...]
    coordinates: Coordinates = {}

    def build_entry(self, neighbors: tuple[str, ...] = ()) -> SiteEntry:
        return SiteEntry(
            detectors=self.detectors,
            neighbors=neighbors,
            host=self.host,
            peer_port=self.peer_port,
            certificates=self.certificates,
            replica_addresses=self.replica_addresses,
            endorsements=self.endorsements,
            outbound_only=self.outbound_only,
            relays=self.relays,
        )


def read_card(path: Path) -> SiteCard:
    return read_toml(path, SiteCard, CARD_VERSION)


def get_detector_owners(manifest: Manifest) -> dict[str, str]:
    return {key: site_id for site_id, site in manifest.sites.items() for key in site.detectors}


def map_qualified_ids(manifest: Manifest, cards: Iterable[SiteCard]) -> dict[str, str]:
    """Return the new id of each detector of `manifest` that its site's card qualifies."""
    return {
        key: qualified_id
        for card in cards
        if card.site_id in manifest.sites
        for key, qualified_id in build_aliases(card.detectors, card.site_id).items()
        if key in manifest.sites[card.site_id].detectors
    }


def rename_links(links: Iterable[Link], ids: Mapping[str, str]) -> tuple[Link, ...]:
    return tuple(
        Link(ids.get(source, source), ids.get(target, target), distance_m)
        for source, target, distance_m in map(astuple, links)
    )


def update_detectors(manifest: Manifest, cards: Collection[SiteCard]) -> Manifest:
    """Move links and coordinates to the ids that `cards` qualify, then add the cards' coordinates.

    Call it once before `add_sites`, while each id in `manifest` still has its former owner.
    """
    ids = map_qualified_ids(manifest, cards)
    links = rename_links(manifest.links, ids)
    coordinates = {ids.get(key, key): value for key, value in manifest.coordinates.items()}
    for card in cards:
        coordinates |= {
            key: card.coordinates[key] for key in card.detectors if key in card.coordinates
        }
    return replace(manifest, links=links, coordinates=coordinates)


def list_identity_conflicts(manifest: Manifest, cards: Iterable[SiteCard]) -> list[str]:
    """Describe each card that shares no certificate with the entry that it would replace."""
    certificates = {site_id: site.certificates for site_id, site in manifest.sites.items()}
    conflicts = []
    for card in cards:
        previous = certificates.get(card.site_id)
        if previous is not None and set(previous).isdisjoint(card.certificates):
            conflicts.append(
                f"site {card.site_id!r} is already listed with a different certificate; "
                "pass --replace-identity if the same operator has lost its key"
            )
        else:
            certificates[card.site_id] = card.certificates
    return conflicts


def add_sites(manifest: Manifest, cards: Iterable[SiteCard]) -> Manifest:
    """Add or update sites. Each keeps its neighbors; links of retired detectors are removed."""
    sites = dict(manifest.sites)
    for card in cards:
        previous = sites.get(card.site_id)
        sites[card.site_id] = card.build_entry(previous.neighbors if previous else ())
    return _replace_sites(manifest, sites)


def revoke_site_keys(manifest: Manifest, site_id: str) -> Manifest:
    """Withdraw all certificates, since a thief can endorse a new one. Links and edges stay."""
    _require_sites(manifest, [site_id])
    entry = replace(manifest.sites[site_id], certificates=(), endorsements=(), revoked=True)
    return replace(manifest, sites=manifest.sites | {site_id: entry})


def remove_site(manifest: Manifest, site_id: str) -> Manifest:
    _require_sites(manifest, [site_id])
    edges = [(site_id, neighbor_id) for neighbor_id in manifest.sites[site_id].neighbors]
    sites = change_edges(manifest, removed=edges).sites
    return _replace_sites(manifest, {key: site for key, site in sites.items() if key != site_id})


def add_links(manifest: Manifest, links: tuple[Link, ...]) -> Manifest:
    """Add or update road links. Sites that a new link joins become neighbors."""
    owners = get_detector_owners(manifest)
    known = {(link.from_detector, link.to_detector): link for link in manifest.links}
    given = {(link.from_detector, link.to_detector): link for link in links}
    edges = [(owners[source], owners[target]) for source, target in given.keys() - known.keys()]
    return change_edges(replace(manifest, links=tuple((known | given).values())), added=edges)


def connect_new_owners(previous: Manifest, manifest: Manifest) -> Manifest:
    """Make neighbors of the sites that a link joins because one of its detectors has moved."""
    previous_owners, owners = get_detector_owners(previous), get_detector_owners(manifest)
    moved_ids = {key for key, owner in owners.items() if previous_owners.get(key, owner) != owner}
    edges = [
        (owners[link.from_detector], owners[link.to_detector])
        for link in manifest.links
        if moved_ids & {link.from_detector, link.to_detector}
    ]
    return change_edges(manifest, added=edges)


def remove_links(manifest: Manifest, ends: Collection[tuple[str, str]]) -> Manifest:
    """Remove road links. Two sites that lose their last link stop being neighbors."""
    owners = get_detector_owners(manifest)
    known = {(link.from_detector, link.to_detector): link for link in manifest.links}
    if unknown := sorted(set(ends) - known.keys()):
        raise InputError(f"the manifest has no link from {unknown[0][0]!r} to {unknown[0][1]!r}")
    kept = {key: link for key, link in known.items() if key not in ends}
    lost_pairs, kept_pairs = (
        {(min(owners[a], owners[b]), max(owners[a], owners[b])) for a, b in keys}
        for keys in (ends, kept)
    )
    edges = [(a, b) for a, b in lost_pairs - kept_pairs if b in manifest.sites[a].neighbors]
    return change_edges(replace(manifest, links=tuple(kept.values())), removed=edges)


def list_id_collisions(manifest: Manifest) -> list[str]:
    """Describe each pair of sites that list the same detector ids."""
    owners: dict[str, str] = {}
    collisions = defaultdict(list)
    for site_id, site in manifest.sites.items():
        for key in site.detectors:
            if owners.setdefault(key, site_id) != site_id:
                collisions[owners[key], site_id].append(key)
    return [
        f"sites {first!r} and {second!r} both list {len(ids)} detectors, such as {ids[:5]}; ids "
        "must be unique in the region, so one operator runs `splitcast site update --detectors "
        "FILE --qualify-ids` and sends its card again"
        for (first, second), ids in collisions.items()
    ]


def change_edges(
    manifest: Manifest,
    added: Iterable[tuple[str, str]] = (),
    removed: Iterable[tuple[str, str]] = (),
) -> Manifest:
    edges = {(key, other) for key, site in manifest.sites.items() for other in site.neighbors}
    for edge in added:
        _require_sites(manifest, edge)
        edges.add(edge)
    for site_a, site_b in removed:
        if (site_a, site_b) not in edges:
            raise InputError(f"sites {site_a!r} and {site_b!r} are not neighbors")
        edges -= {(site_a, site_b), (site_b, site_a)}
    neighbors = group_neighbors(manifest.sites, edges)
    sites = {key: replace(site, neighbors=neighbors[key]) for key, site in manifest.sites.items()}
    return replace(manifest, sites=sites)


def _require_sites(manifest: Manifest, site_ids: Iterable[str]) -> None:
    for site_id in site_ids:
        if site_id not in manifest.sites:
            raise InputError(f"the manifest does not list site {site_id!r}")


def _replace_sites(manifest: Manifest, sites: dict[str, SiteEntry]) -> Manifest:
    owners = get_detector_owners(replace(manifest, sites=sites))
    links = tuple(
        link
        for link in manifest.links
        if link.from_detector in owners and link.to_detector in owners
    )
    coordinates = {key: value for key, value in manifest.coordinates.items() if key in owners}
    return replace(manifest, sites=sites, links=links, coordinates=coordinates)


def advance_revision(previous: Manifest, manifest: Manifest) -> Manifest:
    """Return `manifest` with the revisions that its difference from `previous` calls for."""
    revision = previous.revision + (manifest != previous)
    has_removal = any(
        (site := manifest.sites.get(site_id)) is None
        or not set(entry.neighbors) <= set(site.neighbors)
        or (entry.certificates and set(entry.certificates).isdisjoint(site.certificates))
        for site_id, entry in previous.sites.items()
    )
    removal_revision = revision if has_removal else previous.removal_revision
    return replace(manifest, revision=revision, removal_revision=removal_revision)
