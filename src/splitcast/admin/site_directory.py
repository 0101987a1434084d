"""Creation of a site directory, and rotation of the credentials in it."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.certificates import (
    generate_api_identity,
    generate_peer_identity,
    read_certificate,
)
from splitcast.region.manifest import Manifest
from splitcast.region.manifest_file import MAX_ENDORSEMENT_COUNT, validate_host, validate_site
from splitcast.region.membership import CARD_FILE, CARD_VERSION, SiteCard, read_card
from splitcast.region.signatures import endorse_certificate
from splitcast.settings.site_configuration import (
    API_CERTIFICATE_FILE,
    API_KEY_FILE,
    IDENTITY_FILE,
    NEXT_IDENTITY_FILE,
    PENDING_API_KEY_FILE,
    SETTINGS_FILE,
    STATE_DIRECTORY,
    TOKEN_SETTINGS,
    SiteSettings,
    generate_token,
    get_pending_api_key_path,
    load_site_configuration,
    read_settings,
    replace_derived_token,
    write_settings,
)
from splitcast.settings.site_files import lock_site_files
from splitcast.storage.common.commit_marker import link_memory_copy
from splitcast.storage.common.lock import is_site_running
from splitcast.storage.steps.checkpoints import initialize_checkpoints
from splitcast.system.files import (
    PRIVATE_MODE,
    rename_file,
    replace_file,
    sync_directory,
    write_toml,
)
from splitcast.system.priority import (
    WorkerPriority,
    lower_thread_priority,
)


def create_settings(**fields: Any) -> SiteSettings:
    """Return validated settings with new tokens."""
    tokens = {name: [generate_token()] for name in TOKEN_SETTINGS}
    try:
        settings = msgspec.convert(tokens | fields, SiteSettings)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid site setting: {error}") from error
    validate_host(settings.peer_host)
    validate_host(settings.api_host)
    hosts = {settings.peer_host, settings.api_host}
    if settings.peer_port == settings.api_port and (len(hosts) == 1 or hosts & {"0.0.0.0", "::"}):
        raise InputError(f"peer_port and api_port are both {settings.api_port}; change one")
    return settings


def initialize_site_directory(directory: Path, settings: SiteSettings, card: SiteCard) -> SiteCard:
    """Write keys, settings and empty state. Return `card` with the new certificate."""
    validate_site(card.site_id, card.build_entry())
    for name in (SETTINGS_FILE, IDENTITY_FILE, API_KEY_FILE, STATE_DIRECTORY):
        if (directory / name).exists():
            raise InputError(f"{directory / name} already exists; choose a new directory")
    directory.mkdir(parents=True, exist_ok=True)
    (directory / STATE_DIRECTORY).mkdir(mode=0o700)
    initialize_checkpoints(directory / STATE_DIRECTORY)
    identity = generate_peer_identity()
    replace_file(directory / IDENTITY_FILE, identity.encode_pem(), PRIVATE_MODE)
    write_api_identity(directory, [card.host, settings.api_host])
    write_settings(directory, settings)
    card = replace(card, certificates=(identity.certificate_pem,))
    write_toml(directory / CARD_FILE, card)
    sync_directory(directory.parent)
    return card


def write_api_identity(directory: Path, hosts: Iterable[str]) -> None:
    """Replacing the certificate commits the rotation, since `find_api_key` then finds its key."""
    identity = generate_api_identity(hosts)
    certificate = identity.certificate_pem.encode()
    pending_path = get_pending_api_key_path(directory, certificate)
    with lock_site_files(directory):
        replace_file(pending_path, identity.key_pem.encode(), PRIVATE_MODE)
        replace_file(directory / API_CERTIFICATE_FILE, certificate)
        pending_path.replace(directory / API_KEY_FILE)
        for path in directory.glob(PENDING_API_KEY_FILE.format("*")):  # of interrupted rotations
            path.unlink()
        sync_directory(directory)


def update_card(directory: Path, **changes: Any) -> None:
    card = replace(read_card(directory / CARD_FILE), format_version=CARD_VERSION, **changes)
    validate_site(card.site_id, card.build_entry())
    write_toml(directory / CARD_FILE, card)


def start_certificate_rotation(directory: Path) -> str:
    """Add a second certificate to the card and return it. The site still uses the first."""
    next_path = directory / NEXT_IDENTITY_FILE
    current_certificate = read_certificate(directory / IDENTITY_FILE)
    if not is_rotation_pending(directory):
        replace_file(next_path, generate_peer_identity().encode_pem(), PRIVATE_MODE)
    next_certificate = read_certificate(next_path)
    card = read_card(directory / CARD_FILE)
    endorsement = endorse_certificate(directory / IDENTITY_FILE, card.site_id, next_certificate)
    endorsements = tuple(dict.fromkeys((*card.endorsements, endorsement)))
    update_card(
        directory,
        certificates=(current_certificate, next_certificate),
        endorsements=endorsements[-MAX_ENDORSEMENT_COUNT:],
    )
    return next_certificate


def replace_stolen_key(directory: Path) -> str:
    """Switch at once to a key that the old one has not endorsed, and return its certificate."""
    identity, next_path = generate_peer_identity(), directory / NEXT_IDENTITY_FILE
    replace_file(next_path, identity.encode_pem(), PRIVATE_MODE)
    return _switch_identity(directory, endorsements=())


def finish_certificate_rotation(directory: Path) -> str:
    """Switch to the second certificate, delete the old key and return the certificate."""
    next_path = directory / NEXT_IDENTITY_FILE
    if not is_rotation_pending(directory):
        raise InputError(
            f"{next_path} does not exist or is outdated; run the command without --finish first"
        )
    certificate = read_certificate(next_path)
    configuration = load_site_configuration(directory)
    if certificate not in configuration.manifest.sites[configuration.site_id].certificates:
        raise InputError(
            "the joined manifest does not list the new certificate, so neighbors would refuse it; "
            f"publish {CARD_FILE} with `region add`, then run `site join`"
        )
    return _switch_identity(directory)


def adopt_listed_key(directory: Path, manifest: Manifest) -> None:
    """Finish a rotation that `manifest` shows as finished, as after a restore or a crash."""
    if not (directory / NEXT_IDENTITY_FILE).exists() or not is_rotation_pending(directory):
        return
    entry = manifest.sites.get(read_card(directory / CARD_FILE).site_id)
    current, following = (
        read_certificate(directory / name) for name in (IDENTITY_FILE, NEXT_IDENTITY_FILE)
    )
    if entry and following in entry.certificates and current not in entry.certificates:
        _switch_identity(directory)


def _switch_identity(directory: Path, **card_changes: Any) -> str:
    certificate = read_certificate(next_path := directory / NEXT_IDENTITY_FILE)
    write_settings(directory, replace_derived_token(directory, read_settings(directory)))
    update_card(directory, certificates=(certificate,), **card_changes)
    link_memory_copy(directory)
    rename_file(next_path, directory / IDENTITY_FILE)
    return certificate


def is_rotation_pending(directory: Path) -> bool:
    """A copy of the next key from a finished rotation holds the current key, or a retired one."""
    next_path = directory / NEXT_IDENTITY_FILE
    certificates = set(read_card(directory / CARD_FILE).certificates)
    certificates.discard(read_certificate(directory / IDENTITY_FILE))
    return next_path.exists() and read_certificate(next_path) in certificates


def yield_to_site(directory: Path) -> None:
    """Give a command's bulk work no more weight than the worker of the site, if that is running.

    With less, the worker would wait for the locks that the command holds.
    """
    if is_site_running(directory):
        lower_thread_priority(0, WorkerPriority())
