"""The registrar's file beside the manifest. The manifest's lock protects it."""

from pathlib import Path

import msgspec
from msgspec import Struct, json

from splitcast.errors import InputError
from splitcast.region.manifest import Link
from splitcast.system.files import replace_file

STATE_VERSION = 1


class Connections(Struct, frozen=True):
    """Links and edges that the maintainer has allowed. They are added once both ends exist."""

    links: tuple[Link, ...] = ()
    edges: tuple[tuple[str, str], ...] = ()


class OpenInvitation(Struct, frozen=True):
    public_key: bytes
    expires_at: int  # Unix seconds
    edge_ids: tuple[str, ...] = ()
    link_set: str = ""  # a key of `link_sets`


class RegistrarState(Struct, kw_only=True, forbid_unknown_fields=True):
    format_version: int = STATE_VERSION
    url: str = ""  # at which sites reach the registrar
    invitations: dict[str, OpenInvitation] = {}  # by site_id
    link_sets: dict[str, tuple[Link, ...]] = {}  # by digest, since invitations share them
    pending: Connections = Connections()  # of enrolled sites, whose other end has not enrolled
    card_revisions: dict[str, int] = {}  # by site_id, the revision of its last accepted change

    def discard_unused_links(self) -> None:
        used = {invitation.link_set for invitation in self.invitations.values()}
        self.link_sets = {key: links for key, links in self.link_sets.items() if key in used}


def get_state_path(manifest_path: Path) -> Path:
    return manifest_path.with_name(f"{manifest_path.stem}.registrar.json")


def read_state(manifest_path: Path) -> RegistrarState:
    if not (path := get_state_path(manifest_path)).exists():
        return RegistrarState()
    try:
        return json.decode(path.read_bytes(), type=RegistrarState)
    except msgspec.MsgspecError as error:
        raise InputError(f"{path}: {error}") from error


def cancel_invitation(manifest_path: Path, site_id: str) -> bool:
    """Return whether the site had an open invitation."""
    state = read_state(manifest_path)
    if is_open := state.invitations.pop(site_id, None) is not None:
        write_state(manifest_path, state)
    return is_open


def write_state(manifest_path: Path, state: RegistrarState) -> None:
    state.discard_unused_links()
    replace_file(get_state_path(manifest_path), json.encode(state))
