"""membership.toml: whose signed revisions a site follows, and which one it has applied."""

import hashlib
import time
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from splitcast.region.documents import get_document_directory
from splitcast.region.membership import CARD_FILE
from splitcast.schema.problems import Problem
from splitcast.settings.site_configuration import SUBSCRIPTION_FILE, SiteConfiguration
from splitcast.system.files import PRIVATE_MODE, read_toml, write_toml

SUBSCRIPTION_VERSION = 1
DEFAULT_POLL_INTERVAL_S = 20.0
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
    # Of the site's own changes.
    card_digest: str = ""  # of the last card that the registrar is known to have
    key_switch_time: float = 0.0  # when a published rotation finishes, in Unix seconds

    def is_key_switch_due(self) -> bool:
        return 0 < self.key_switch_time <= time.time()

    def has_unpublished_card(self, directory: Path) -> bool:
        """Without a registrar, the operator sends the card to the maintainer."""
        has_registrar = bool(self.registrar_url) and not self.is_removed
        return has_registrar and self.card_digest != compute_card_digest(directory)


def describe_problem(template: Problem, cause: object) -> Problem:
    return replace(template, message=f"{template.message}: {cause}")


def read_subscription(directory: Path) -> Subscription | None:
    path = get_document_directory(directory) / SUBSCRIPTION_FILE
    return read_toml(path, Subscription, SUBSCRIPTION_VERSION) if path.exists() else None


def get_subscription(configuration: SiteConfiguration) -> Subscription | None:
    """Return the last valid content of the file that a running site has loaded."""
    subscription: Subscription | None = configuration.documents.get(read_subscription)
    return subscription


def write_subscription(directory: Path, subscription: Subscription) -> None:
    write_toml(directory / SUBSCRIPTION_FILE, subscription, PRIVATE_MODE)


def end_consent_policy(directory: Path) -> None:
    if subscription := read_subscription(directory):
        write_subscription(directory, replace(subscription, accept_neighbors=False))


def compute_card_digest(directory: Path) -> str:
    content = (get_document_directory(directory) / CARD_FILE).read_bytes()
    return hashlib.sha256(content).hexdigest()
