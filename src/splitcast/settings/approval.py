"""A site's review of a manifest: what it refuses, and which recipients need approval."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.certificates import read_certificate, validate_identities
from splitcast.region.documents import get_document_directory
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest import Manifest, get_published_manifest, replace_speed_unit
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest, write_manifest
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.region.parameters import validate_parameter_change
from splitcast.region.topology import extract_site_manifests
from splitcast.schema.quantities import UNSPECIFIED_UNIT
from splitcast.schema.region_parameters import RegionParameters
from splitcast.settings.site_configuration import (
    IDENTITY_FILE,
    SiteSettings,
    format_address,
    read_recorded_parameters,
    read_settings,
    write_settings,
)

ApprovalState = Literal["approved", "new", "blocked"]


@dataclass(frozen=True)
class Recipient:
    site_id: str
    address: str
    fingerprint: str
    state: ApprovalState


def review_manifest(directory: Path, manifest: Manifest) -> Manifest:
    """Return the site's excerpt of `manifest`, unless it misdescribes the site or its region."""
    documents, manifest = get_document_directory(directory), get_published_manifest(manifest)
    card = read_card(documents / CARD_FILE)
    remedy = f"have {directory / CARD_FILE} added with `splitcast region add`"
    entry = manifest.sites.get(card.site_id)
    if entry is None:
        raise InputError(f"the manifest does not list site {card.site_id!r}; {remedy}")
    if read_certificate(documents / IDENTITY_FILE) not in entry.certificates:
        raise InputError(
            f"the manifest lists another certificate for this site; {remedy}. If this site's key "
            "is revoked, or is restored from before a rotation, first run `splitcast site "
            "rotate-certificate --stolen`, which names the further steps"
        )
    # A manifest may lack the site's own changes, but may make none itself.
    joined_path, listed = documents / MANIFEST_FILE, set(entry.detectors)
    differences = listed.symmetric_difference(card.detectors)
    if differences and joined_path.exists():
        joined_entry = read_manifest(joined_path).sites.get(card.site_id, card)
        differences &= listed.symmetric_difference(joined_entry.detectors)
    if differences:
        raise InputError(
            f"the manifest and this site's card differ in detector {min(differences)!r}. If the "
            "card is outdated, as after a restore, run `splitcast site update --detectors` with "
            "the present list, and with --qualify-ids if the manifest has SITE_ID/ID. If the card "
            f"is right, {remedy}, which removes the links of the detectors that it lacks"
        )
    excerpt = extract_site_manifests(manifest)[card.site_id]
    if joined := read_joined_parameters(directory):
        validate_parameter_change(read_recorded_parameters(directory) or joined, excerpt.parameters)
        if joined.speed_unit != UNSPECIFIED_UNIT:  # it describes this site's stored speeds
            excerpt = replace_speed_unit(excerpt, joined.speed_unit)
    validate_identities(excerpt)
    return excerpt


def read_joined_parameters(directory: Path) -> RegionParameters | None:
    """Return None before the first join."""
    path = get_document_directory(directory) / MANIFEST_FILE
    return read_manifest(path).parameters if path.exists() else read_recorded_parameters(directory)


def list_recipients(settings: SiteSettings, excerpt: Manifest) -> list[Recipient]:
    """Return one entry for each certificate of each neighbor."""
    recipients = []
    for neighbor_id in excerpt.sites[settings.site_id].neighbors:
        neighbor = excerpt.sites[neighbor_id]
        address = format_address(neighbor.host, neighbor.peer_port)
        for fingerprint in map(compute_fingerprint, neighbor.certificates):
            state: ApprovalState = "new"
            if neighbor_id in settings.blocked_neighbors:
                state = "blocked"
            elif fingerprint in settings.approved_fingerprints.get(neighbor_id, ()):
                state = "approved"
            recipients.append(Recipient(neighbor_id, address, fingerprint, state))
    return recipients


def install_manifest(
    directory: Path, excerpt: Manifest, fingerprints: set[str] | None = None
) -> None:
    """Join `excerpt` and approve the new `fingerprints` (None: all that are not blocked).

    Approvals of certificates that left the manifest are revoked.
    """
    settings = read_settings(directory)
    approved: dict[str, tuple[str, ...]] = {}
    for recipient in list_recipients(settings, excerpt):
        neighbor_id, fingerprint = recipient.site_id, recipient.fingerprint
        is_new = recipient.state == "new"
        is_selected = fingerprint in fingerprints if fingerprints is not None else is_new
        was_approved = fingerprint in settings.approved_fingerprints.get(neighbor_id, ())
        if was_approved or is_selected:
            approved[neighbor_id] = (*approved.get(neighbor_id, ()), fingerprint)
    if approved != settings.approved_fingerprints:
        write_settings(directory, replace(settings, approved_fingerprints=approved))
    write_manifest(directory / MANIFEST_FILE, excerpt)
