"""membership.toml: whose signed revisions a site follows, and which one it has applied."""

import dataclasses
import hashlib
import time
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from splitcast.region.documents import get_document_directory
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest import Manifest
from splitcast.region.membership import CARD_FILE
from splitcast.schema.problems import Problem
from splitcast.settings.site_configuration import (
    STATE_DIRECTORY,
    SUBSCRIPTION_FILE,
    SiteConfiguration,
    select_peers,
)
from splitcast.system.files import PRIVATE_MODE, read_toml, write_toml

SUBSCRIPTION_VERSION = 3
DEFAULT_POLL_INTERVAL_S = 20.0
MAX_CARD_HOLD_S = 3600.0
MIN_POLL_INTERVAL_S = 0.1
MAX_POLL_INTERVAL_S = 86_400.0

MANIFEST_NOT_REFRESHED = Problem(
    "manifest_not_refreshed",
    "warning",
    "the manifest cannot be refreshed, so this site would miss a removal or a new neighbor",
    "check the URL, the firewall and the proxy, or ask the region's maintainer",
)
MANIFEST_REFUSED = Problem(
    "manifest_refused",
    "warning",
    "a published revision of the manifest is refused",
    "tell the region's maintainer; the site continues with the manifest that it has",
)
CARD_NOT_PUBLISHED = Problem(
    "card_not_published",
    "warning",
    "the site's changed card is not published",
    "correct the cause; the running site repeats the request, and so does `splitcast site refresh`",
)


class Subscription(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = SUBSCRIPTION_VERSION
    # The operator's choices.
    urls: Annotated[tuple[str, ...], Meta(min_length=1)]  # each is polled
    maintainer_fingerprint: str
    poll_interval_s: Annotated[float, Meta(ge=MIN_POLL_INTERVAL_S, le=MAX_POLL_INTERVAL_S)] = (
        DEFAULT_POLL_INTERVAL_S
    )
    accept_neighbors: bool = False  # the policy that approves every new recipient
    # Of the last applied file.
    retired_fingerprints: tuple[str, ...] = ()  # the maintainer's earlier keys
    file_digest: str = ""
    revision: int = 0
    signed_at: int = 0
    expires_at: int = 0
    registrar_url: str = ""
    is_removed: bool = False
    # If the last file is not completely installed, only `listed_fingerprints` are recipients.
    is_restricted: bool = False
    listed_fingerprints: tuple[str, ...] = ()
    dropped_fingerprints: tuple[str, ...] = ()  # removed meanwhile, but possibly still in site.toml
    # Of all files so far. A maintainer's directory that is restored from a copy lacks these.
    max_revision: int = 0
    max_signed_at: int = 0
    withdrawal_times: dict[str, int] = {}  # as in `SiteRevision`
    # Of the site's own changes.
    card_digest: str = ""  # of the last card that the registrar is known to have
    key_switch_time: float = 0.0  # when a published rotation finishes, in Unix seconds
    card_hold_time: float = 0.0  # until then, connections with the previous key are being renewed
    is_card_restored: bool = False  # from a backup, so the manifest may have a newer address
    # A backup's detectors are `unconfirmed`, and not published, unless the last file has the same.
    detector_state: Literal["current", "unconfirmed", "listed"] = "current"

    def has_uninstalled_revision(self, joined: Manifest) -> bool:
        """If so, the `joined` manifest may list a removed neighbor."""
        return not self.is_removed and (self.is_restricted or self.revision > joined.revision)

    def is_key_switch_due(self) -> bool:
        return 0 < self.key_switch_time <= time.time()

    def get_card_hold_s(self) -> float:
        """Return the remaining seconds, which are 0 if the clock has gone back. Only polls wait."""
        remaining_s = self.card_hold_time - time.time()
        return remaining_s if 0 < remaining_s <= MAX_CARD_HOLD_S else 0.0

    def has_unpublished_card(self, directory: Path) -> bool:
        """Without a registrar, the operator sends the card to the maintainer."""
        has_registrar = bool(self.registrar_url) and not self.is_removed
        return has_registrar and self.card_digest != compute_card_digest(directory)


def describe_problem(template: Problem, cause: object) -> Problem:
    return replace(template, message=f"{template.message}: {cause}")


def read_subscription(directory: Path) -> Subscription | None:
    path = get_document_directory(directory) / SUBSCRIPTION_FILE
    return read_toml(path, Subscription, SUBSCRIPTION_VERSION) if path.exists() else None


def read_restriction(directory: Path) -> Subscription | None:
    """Return the content of RESTRICTION_FILE."""
    return read_subscription(directory / STATE_DIRECTORY)


def get_subscription(configuration: SiteConfiguration) -> Subscription | None:
    """Return the last valid content of the file that a running site has loaded."""
    subscription: Subscription | None = configuration.documents.get(read_subscription)
    return subscription


def write_subscription(directory: Path, subscription: Subscription) -> None:
    subscription = replace(subscription, format_version=SUBSCRIPTION_VERSION)
    write_toml(directory / SUBSCRIPTION_FILE, subscription, PRIVATE_MODE)


def update_subscription(directory: Path, **changes: object) -> None:
    """Write nothing if the site follows no revisions, or already has the values of `changes`."""
    previous = read_subscription(directory)
    if previous and (subscription := replace(previous, **changes)) != previous:
        write_subscription(directory, subscription)


def restrict_peers(configuration: SiteConfiguration) -> SiteConfiguration:
    """Select the peers anew, without those that an incompletely applied revision has removed.

    site.toml still approves those if it is invalid or read-only, or after a restore.
    """
    approved = select_peers(configuration.manifest, configuration.settings)
    subscription = configuration.documents.get(read_restriction) or get_subscription(configuration)
    if not (subscription and subscription.is_restricted):
        return dataclasses.replace(configuration, peers=approved)
    peers, listed = {}, subscription.listed_fingerprints
    for site_id, entry in approved.items():
        if kept := tuple(pem for pem in entry.certificates if compute_fingerprint(pem) in listed):
            peers[site_id] = replace(entry, certificates=kept)
    return dataclasses.replace(configuration, peers=peers)


def compute_card_digest(directory: Path) -> str:
    content = (get_document_directory(directory) / CARD_FILE).read_bytes()
    return hashlib.sha256(content).hexdigest()
