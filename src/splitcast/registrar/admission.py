"""Decides which cards enter the manifest, and adds the links and edges of their invitations."""

import ssl
from collections.abc import Callable, Iterable

import msgspec
from msgspec import json

from splitcast.errors import InputError, SplitcastError
from splitcast.region import membership
from splitcast.region.card_requests import CARD_PURPOSE, CardRequest, SignedRequest
from splitcast.region.certificates import validate_certificate
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest import Manifest
from splitcast.region.manifest_file import validate_site
from splitcast.region.membership import SiteCard
from splitcast.region.signatures import extract_public_key, is_signed
from splitcast.registrar.retained_links import apply_cards, qualify_waiting_links
from splitcast.registrar.state import Connections, RegistrarState

MAX_CERTIFICATE_COUNT = 2
MAX_CERTIFICATE_LENGTH = 4096
MAX_DETECTOR_COUNT = 100_000
MAX_HOST_LENGTH = 253


class ForbiddenError(SplitcastError):
    """The request's signer may not change the card."""


def decode_request(body: bytes) -> tuple[SignedRequest, CardRequest]:
    try:
        signed = json.decode(body, type=SignedRequest)
        return signed, json.decode(signed.content, type=CardRequest)
    except (msgspec.MsgspecError, ValueError, RecursionError) as error:
        raise InputError(f"the request is no signed card: {error}") from error


def authenticate_request(
    manifest: Manifest, state: RegistrarState, signed: SignedRequest, request: CardRequest, now: int
) -> None:
    """Raise ForbiddenError unless a listed key or an open invitation has signed the request."""
    card = request.card
    entry = manifest.sites.get(card.site_id)
    listed_certificates = entry.certificates if entry else ()
    invitation = None if listed_certificates else state.invitations.get(card.site_id)
    if request.region_id not in ("", manifest.parameters.region_id):
        raise ForbiddenError(f"the site has joined region {request.region_id}, which is another")
    if invitation and is_signed(
        invitation.public_key, signed.invitation_signature, CARD_PURPOSE, signed.content
    ):
        if invitation.expires_at <= now:
            raise ForbiddenError("the invitation has expired; ask the maintainer for a new one")
        if not _is_signed_by(card.certificates[:MAX_CERTIFICATE_COUNT], signed):
            raise ForbiddenError("the card is not signed with the key of its certificate")
        return
    if not _is_signed_by(listed_certificates, signed):
        raise ForbiddenError(
            "the invitation is used, replaced or unknown; ask the maintainer for a new one"
            if signed.invitation_signature
            else f"the manifest lists no such key for site {card.site_id!r:.80}; ask the "
            "maintainer for an invitation, and run `splitcast site enroll`. If the key is revoked, "
            "first run `splitcast site rotate-certificate --stolen`"
        )
    is_current = request.region_id and request.revision >= state.card_revisions.get(card.site_id, 0)
    if not (is_current or is_published(manifest, card)):
        raise ForbiddenError("the request is older than the site's published card")


def is_published(manifest: Manifest, card: SiteCard) -> bool:
    entry = manifest.sites.get(card.site_id)
    coordinates = (
        (key, card.coordinates[key]) for key in card.detectors if key in card.coordinates
    )
    return (
        entry is not None
        and card.build_entry(entry.neighbors) == entry
        and all(manifest.coordinates.get(key) == point for key, point in coordinates)
    )


class CardBatch:
    """Cards that become one revision. Each costs only its own size, apart from `build_manifest`."""

    def __init__(self, manifest: Manifest, state: RegistrarState) -> None:
        self.cards: dict[str, SiteCard] = {}
        self._manifest, self._state = manifest, state
        self._detector_owners = membership.get_detector_owners(manifest)
        self._certificate_owners = {
            compute_fingerprint(certificate): site_id
            for site_id, site in manifest.sites.items()
            for certificate in site.certificates
        }

    def add_request(self, signed: SignedRequest, request: CardRequest, now: int) -> None:
        """Raise ForbiddenError or InputError, and change nothing, if the card is refused."""
        card = request.card
        authenticate_request(self._manifest, self._state, signed, request, now)
        if self.cards.get(card.site_id, card) != card:
            raise InputError("another card of the site is being published; repeat the request")
        if card.site_id in self.cards or is_published(self._manifest, card):
            return  # a repetition, as from two replicas
        self._validate_card(card)
        self._state.require_unrevoked(card)
        self.cards[card.site_id] = card
        self._detector_owners |= dict.fromkeys(card.detectors, card.site_id)
        fingerprints = map(compute_fingerprint, card.certificates)
        self._certificate_owners |= dict.fromkeys(fingerprints, card.site_id)

    def build_manifest(self, save_state: Callable[[], None]) -> Manifest:
        """Return the next revision, and record it in the state.

        `save_state` is called for changes of the state that must precede the manifest on disk.
        """
        previous, cards, state = self._manifest, self.cards.values(), self._state
        earlier_links = state.retired_links, state.pending, state.link_sets
        manifest = apply_cards(previous, cards, state)
        qualify_waiting_links(previous, cards, state)
        removed_fingerprints = state.removed_fingerprints
        state.admit_keys(previous, cards)
        is_readmission = removed_fingerprints != state.removed_fingerprints
        if is_readmission or earlier_links != (state.retired_links, state.pending, state.link_sets):
            save_state()
        manifest = membership.advance_revision(previous, _complete_enrollments(manifest, state))
        state.card_revisions |= dict.fromkeys(self.cards, manifest.revision)
        state.last_revision = manifest.revision
        return manifest

    def _validate_card(self, card: SiteCard) -> None:
        validate_site(card.site_id, card.build_entry())
        hosts = (card.host, *(host for host, _ in (*card.replica_addresses, *card.relays)))
        certificates = (*card.certificates, *(x.previous_certificate for x in card.endorsements))
        if (
            not 0 < len(card.certificates) <= MAX_CERTIFICATE_COUNT
            or max(map(len, certificates)) > MAX_CERTIFICATE_LENGTH
            or any(len(x.fingerprint) != 64 or len(x.signature) != 64 for x in card.endorsements)
            or max(map(len, hosts)) > MAX_HOST_LENGTH
            or not len(set(card.detectors)) == len(card.detectors) <= MAX_DETECTOR_COUNT
            or not all(abs(a) <= 90 and abs(b) <= 180 for a, b in card.coordinates.values())
        ):
            raise InputError(
                f"a card needs 1 to {MAX_CERTIFICATE_COUNT} certificates, at most "
                f"{MAX_DETECTOR_COUNT:,} distinct detectors, and valid hosts and coordinates"
            )
        for certificate in certificates:
            _validate_site_certificate(certificate, card.site_id)
        for certificate in card.certificates:
            owner_id = self._certificate_owners.get(compute_fingerprint(certificate), card.site_id)
            if owner_id != card.site_id:
                raise ForbiddenError(f"the card lists a certificate of site {owner_id!r}")
        for detector_id in card.detectors:
            if (owner_id := self._detector_owners.get(detector_id, card.site_id)) != card.site_id:
                raise ForbiddenError(
                    f"detector {detector_id!r} belongs to site {owner_id!r}; if yours has the same "
                    "id, repeat the command with --detectors and --qualify-ids"
                )


def list_enrolled_ids(manifest: Manifest, state: RegistrarState) -> list[str]:
    """Return the sites that are members, and whose invitation is still in `state`."""
    sites = manifest.sites
    return [key for key in state.invitations if key in sites and sites[key].certificates]


def _complete_enrollments(manifest: Manifest, state: RegistrarState) -> Manifest:
    """Delete the invitations of members from `state`, and add their links and edges.

    Only an enrollment completes a link, so a later change of a card adds no edge. A repetition
    with the returned manifest and the former state, as after a crash, has the same result.
    """
    if not (enrolled_ids := list_enrolled_ids(manifest, state)):
        return manifest
    links, edges = dict.fromkeys(state.pending.links), dict.fromkeys(state.pending.edges)
    enrolled_detectors: set[str] = set()
    for site_id in enrolled_ids:
        invitation, own_ids = state.invitations.pop(site_id), set(manifest.sites[site_id].detectors)
        enrolled_detectors |= own_ids
        for link in state.link_sets.get(invitation.link_set, ()):
            if link.from_detector in own_ids or link.to_detector in own_ids:
                links[link] = None
        edges |= dict.fromkeys((site_id, neighbor_id) for neighbor_id in invitation.edge_ids)
    owners = membership.get_detector_owners(manifest)
    added_links = {
        link: None
        for link in links
        if owners.keys() >= (ends := {link.from_detector, link.to_detector})
        and not ends.isdisjoint(enrolled_detectors)
    }
    added_edges = {edge for edge in edges if manifest.sites.keys() >= set(edge)}
    state.pending = Connections(
        tuple(link for link in links if link not in added_links),
        tuple(edge for edge in edges if edge not in added_edges),
    )
    manifest = membership.add_links(manifest, tuple(added_links))
    return membership.change_edges(manifest, added=added_edges)


def _validate_site_certificate(certificate: str, site_id: str) -> None:
    """Neighbors load an endorsed certificate without review, so OpenSSL must accept it too."""
    validate_certificate(certificate, site_id)
    compute_fingerprint(certificate)
    if not extract_public_key(certificate):
        raise InputError(f"site {site_id!r} has a certificate without an Ed25519 key")
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=certificate)
    except (ssl.SSLError, TypeError) as error:
        raise InputError(f"site {site_id!r} has an invalid certificate: {error}") from error


def _is_signed_by(certificates: Iterable[str], signed: SignedRequest) -> bool:
    return any(
        is_signed(extract_public_key(certificate), signed.signature, CARD_PURPOSE, signed.content)
        for certificate in certificates
    )
