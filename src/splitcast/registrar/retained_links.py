"""Keeps the maintainer's links that are outside the manifest consistent with the sites' cards."""

from collections.abc import Collection

from msgspec.structs import replace

from splitcast.region import membership
from splitcast.region.detector_ids import build_aliases
from splitcast.region.manifest import Link, Manifest
from splitcast.region.membership import SiteCard
from splitcast.registrar.state import RegistrarState, RetiredLink


def apply_cards(previous: Manifest, cards: Collection[SiteCard], state: RegistrarState) -> Manifest:
    """Add or update sites. A link of a retired detector moves to `state`, and returns with it.

    Save `state` before the result. It then has the links for both `previous` and the result.
    """
    renamed = membership.update_detectors(previous, cards)
    manifest = membership.add_sites(renamed, cards)
    previous_owners = membership.get_detector_owners(previous)
    retired = [item for item in state.retired_links if not _has_owners(item, previous_owners)]
    if len(manifest.links) < len(previous.links):
        kept = set(manifest.links)
        for link, renamed_link in zip(previous.links, renamed.links, strict=True):
            if renamed_link not in kept:
                source, target = (previous_owners[key] for key in _get_ends(link))
                retired.append(RetiredLink(link, (source, target)))
    aliases = {card.site_id: build_aliases(card.detectors, card.site_id) for card in cards}
    retired += [_qualify_link(item, aliases) for item in retired]
    state.retired_links = list(dict.fromkeys(retired))
    if not retired:
        return manifest
    owners = membership.get_detector_owners(manifest)
    links = {_get_ends(link): link for link in manifest.links}
    for item in retired:
        if _has_owners(item, owners):
            links.setdefault(_get_ends(item.link), item.link)
    return replace(manifest, links=tuple(links.values()))


def qualify_waiting_links(
    previous: Manifest, cards: Collection[SiteCard], state: RegistrarState
) -> None:
    """Give the links that await an enrollment the ids that `cards` qualify."""
    if ids := membership.map_qualified_ids(previous, cards):
        pending_links = membership.rename_links(state.pending.links, ids)
        state.pending = replace(state.pending, links=pending_links)
        state.link_sets = {x: membership.rename_links(y, ids) for x, y in state.link_sets.items()}


def _get_ends(link: Link) -> tuple[str, str]:
    return link.from_detector, link.to_detector


def _has_owners(item: RetiredLink, owners: dict[str, str]) -> bool:
    return tuple(map(owners.get, _get_ends(item.link))) == item.site_ids


def _qualify_link(item: RetiredLink, aliases: dict[str, dict[str, str]]) -> RetiredLink:
    ends = zip(item.site_ids, _get_ends(item.link), strict=True)
    source, target = (aliases.get(site_id, {}).get(key, key) for site_id, key in ends)
    return RetiredLink(Link(source, target, item.link.distance_m), item.site_ids)
