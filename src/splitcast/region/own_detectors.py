"""A site runs with the detectors of its own card, whatever the joined manifest lists."""

from msgspec.structs import asdict, replace

from splitcast.region.detector_ids import build_aliases
from splitcast.region.manifest import LocalManifest, Manifest
from splitcast.region.membership import SiteCard, get_detector_owners


def apply_own_detectors(manifest: Manifest, card: SiteCard) -> Manifest:
    """Return `manifest` with the card's new detectors, and without retired ones and their links.

    Two changes wait for a manifest: qualifying an id, and adding one that a neighbor uses.
    """
    entry = manifest.sites[card.site_id]
    if entry.detectors == card.detectors:
        return manifest
    owners, aliases = get_detector_owners(manifest), build_aliases(card.detectors, card.site_id)
    retired = set(entry.detectors).difference(card.detectors, aliases)
    renamed = {aliases[key] for key in entry.detectors if key in aliases}
    added = [key for key in card.detectors if key not in owners and key not in renamed]
    detectors = (*(key for key in entry.detectors if key not in retired), *added)
    if not detectors or detectors == entry.detectors:
        return manifest
    coordinates = {x: y for x, y in manifest.coordinates.items() if x not in retired}
    changed = replace(
        manifest,
        sites=manifest.sites | {card.site_id: replace(entry, detectors=detectors)},
        links=tuple(
            link
            for link in manifest.links
            if link.from_detector not in retired and link.to_detector not in retired
        ),
        coordinates=coordinates | {x: card.coordinates[x] for x in added if x in card.coordinates},
    )
    return LocalManifest(**asdict(changed), published=manifest)


def list_foreign_detectors(manifest: Manifest, card: SiteCard) -> list[str]:
    """Return the card's ids that `manifest` lists for other sites."""
    owners = get_detector_owners(manifest)
    return [key for key in card.detectors if owners.get(key, card.site_id) != card.site_id]
