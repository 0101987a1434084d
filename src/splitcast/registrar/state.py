"""The file beside the manifest, for the registrar and the commands that change the manifest.

The manifest's lock protects it. It outlasts a replacement of the manifest by an earlier version.
"""

from collections.abc import Collection
from pathlib import Path

import msgspec
from msgspec import Struct, json

from splitcast.errors import InputError
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest import Link, Manifest
from splitcast.region.membership import SiteCard
from splitcast.region.publishing import require_revision
from splitcast.system.files import replace_file

STATE_VERSION = 2


class Connections(Struct, frozen=True):
    """Links and edges that the maintainer has allowed. They are added once both ends exist."""

    links: tuple[Link, ...] = ()
    edges: tuple[tuple[str, str], ...] = ()


class OpenInvitation(Struct, frozen=True):
    public_key: bytes
    expires_at: int  # Unix seconds
    edge_ids: tuple[str, ...] = ()
    link_set: str = ""  # a key of `link_sets`


class RetiredLink(Struct, frozen=True, array_like=True):
    """A link that left the manifest because a card lacked one of its detectors."""

    link: Link
    site_ids: tuple[str, str]  # the owners of its two detectors


class RegistrarState(Struct, kw_only=True, forbid_unknown_fields=True):
    format_version: int = STATE_VERSION
    url: str = ""  # at which sites reach the registrar
    invitations: dict[str, OpenInvitation] = {}  # by site_id
    link_sets: dict[str, tuple[Link, ...]] = {}  # by digest, since invitations share them
    pending: Connections = Connections()  # of enrolled sites, whose other end has not enrolled
    card_revisions: dict[str, int] = {}  # by site_id, the revision of its last accepted change
    last_revision: int = 0  # the highest one that was saved or published
    revoked_fingerprints: list[str] = []  # which no manifest may list again
    removed_fingerprints: list[str] = []  # until an enrollment or `region add` admits them again
    former_fingerprints: dict[str, list[str]] = {}  # by site_id; `region revoke` covers them too
    retired_links: list[RetiredLink] = []

    def require_current(self, path: Path, manifest: Manifest) -> None:
        """Raise InputError if `manifest` is an outdated copy, or lists a withdrawn key."""
        require_revision(path, manifest, self.last_revision)
        revoked, removed = set(self.revoked_fingerprints), set(self.removed_fingerprints)
        for site_id, site in manifest.sites.items() if revoked or removed else ():
            fingerprints = set(map(compute_fingerprint, site.certificates))
            if fingerprints & revoked or fingerprints & removed:
                command = "revoke" if fingerprints & revoked else "remove"
                raise InputError(
                    f"{path} lists a key of site {site_id!r} that `region {command}` has "
                    "withdrawn, so it is an outdated copy; repeat that command"
                )

    def admit_keys(self, previous: Manifest, cards: Collection[SiteCard]) -> None:
        """Also record the keys that `cards` replace, since a thief may rotate a stolen one."""
        for card in cards:
            if entry := previous.sites.get(card.site_id):
                for pem in sorted({*entry.certificates} - {*card.certificates}):
                    former = self.former_fingerprints.setdefault(card.site_id, [])
                    former.append(compute_fingerprint(pem))
        admitted = {compute_fingerprint(pem) for card in cards for pem in card.certificates}
        self.removed_fingerprints = [x for x in self.removed_fingerprints if x not in admitted]

    def require_unrevoked(self, card: SiteCard) -> None:
        if any(compute_fingerprint(pem) in self.revoked_fingerprints for pem in card.certificates):
            raise InputError(
                f"the key of site {card.site_id!r} is revoked; its operator must first run "
                "`splitcast site rotate-certificate --stolen`"
            )

    def discard_unused_links(self) -> None:
        used = {invitation.link_set for invitation in self.invitations.values()}
        self.link_sets = {key: links for key, links in self.link_sets.items() if key in used}


def get_state_path(manifest_path: Path) -> Path:
    return manifest_path.with_name(f"{manifest_path.stem}.registrar.json")


def read_state(manifest_path: Path) -> RegistrarState:
    if not (path := get_state_path(manifest_path)).exists():
        return RegistrarState()
    try:
        state = json.decode(path.read_bytes(), type=RegistrarState)
    except msgspec.MsgspecError as error:
        raise InputError(f"{path}: {error}") from error
    if state.format_version > STATE_VERSION:
        raise InputError(
            f"{path} has format_version {state.format_version}; this version of splitcast reads "
            f"up to format_version {STATE_VERSION}"
        )
    state.format_version = STATE_VERSION
    return state


def cancel_invitation(manifest_path: Path, site_id: str) -> bool:
    """Return whether the site had an open invitation."""
    state = read_state(manifest_path)
    if is_open := state.invitations.pop(site_id, None) is not None:
        write_state(manifest_path, state)
    return is_open


def record_revision(manifest_path: Path, revision: int) -> None:
    if revision > (state := read_state(manifest_path)).last_revision:
        state.last_revision = revision
        write_state(manifest_path, state)


def write_state(manifest_path: Path, state: RegistrarState) -> None:
    state.discard_unused_links()
    replace_file(get_state_path(manifest_path), json.encode(state))
