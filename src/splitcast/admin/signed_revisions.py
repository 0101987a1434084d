"""Applies a signed revision to the documents of a site. Each function runs inside `edit_site`."""

import hashlib
import time
from collections.abc import Collection
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from splitcast.admin.site_directory import is_rotation_pending
from splitcast.errors import InputError
from splitcast.region.certificates import read_certificate
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.region.manifest import Manifest, compute_manifest_digest, matches_manifest_digest
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest, validate_manifest
from splitcast.region.signatures import follow_endorsements
from splitcast.region.signed_files import SiteRevision, verify_file
from splitcast.settings.approval import (
    install_manifest,
    list_recipients,
    read_joined_parameters,
    review_manifest,
)
from splitcast.settings.site_configuration import (
    NEXT_IDENTITY_FILE,
    read_settings,
    write_settings,
)
from splitcast.settings.subscription import (
    DEFAULT_POLL_INTERVAL_S,
    Subscription,
    read_subscription,
    write_subscription,
)

KEY_SWITCH_POLL_COUNT = 2.5  # so that each neighbor has polled twice before a new key is used


class VerifiedRevision(NamedTuple):
    excerpt: Manifest | None  # None if the site was removed
    subscription: Subscription  # with the file's revision and keys
    file_digest: str


def verify_revision(files: Path, data: bytes, subscription: Subscription) -> VerifiedRevision:
    """Raise InputError if the file is altered, foreign, or older than what the site has."""
    content, fingerprints = verify_file(data, SiteRevision, subscription.maintainer_fingerprint)
    site_id, parameters = read_settings(files).site_id, read_joined_parameters(files)
    if content.site_id != site_id:
        raise InputError(f"the file is for site {content.site_id!r}, not for {site_id!r}")
    if parameters and parameters.region_id != content.region_id:
        raise InputError(
            f"the file is for region {content.region_id}, not for {parameters.region_id}"
        )
    if (content.revision, content.signed_at) < (subscription.revision, subscription.signed_at):
        raise InputError(
            f"the file has revision {content.revision}, and is older than the applied one of "
            f"revision {subscription.revision}"
        )
    if excerpt := content.excerpt:
        validate_manifest(excerpt)
        revisions = {"revision": content.revision, "removal_revision": content.removal_revision}
        excerpt = replace(excerpt, **revisions)
    previous = read_subscription(files)
    # A thief of the maintainer's key can sign any revision number, so a new --trust resets it.
    has_new_trust = previous and previous.maintainer_fingerprint not in fingerprints
    if (files / MANIFEST_FILE).exists() and not has_new_trust:
        joined = read_manifest(files / MANIFEST_FILE)
        if content.revision < joined.revision:  # the operator has joined a file by hand
            if not (excerpt and matches_manifest_digest(excerpt, compute_manifest_digest(joined))):
                raise InputError(
                    f"the file has revision {content.revision}, but this site has joined revision "
                    f"{joined.revision}"
                )
            excerpt = joined
    subscription = replace(
        subscription,
        maintainer_fingerprint=fingerprints[-1],
        retired_fingerprints=(*subscription.retired_fingerprints, *fingerprints[:-1]),
        revision=content.revision,
        signed_at=content.signed_at,
        expires_at=content.expires_at,
        registrar_url=content.registrar_url,
        is_removed=excerpt is None,
    )
    return VerifiedRevision(excerpt, subscription, hashlib.sha256(data).hexdigest())


def list_consented_fingerprints(files: Path, excerpt: Manifest, accepts_all: bool) -> set[str]:
    """Return the neighbors' certificates that need no question to the operator."""
    settings = read_settings(files)
    if accepts_all:
        return {recipient.fingerprint for recipient in list_recipients(settings, excerpt)}
    consented = set()
    for neighbor_id in excerpt.sites[settings.site_id].neighbors:
        neighbor = excerpt.sites[neighbor_id]
        approved = settings.approved_fingerprints.get(neighbor_id, ())
        trusted = follow_endorsements(neighbor_id, approved, neighbor.endorsements)
        consented |= trusted.intersection(map(compute_fingerprint, neighbor.certificates))
    return consented


def install_revision(files: Path, revision: VerifiedRevision, approved: Collection[str]) -> None:
    """Raise InputError, and change nothing, if the excerpt misdescribes the site."""
    subscription = replace(revision.subscription, file_digest=revision.file_digest)
    if revision.excerpt is None:
        _revoke_unlisted_approvals(files, None)
    else:
        excerpt = review_manifest(files, revision.excerpt)
        consented = list_consented_fingerprints(files, excerpt, subscription.accept_neighbors)
        if not _is_installed(files, excerpt, consented.union(approved)):
            install_manifest(files, excerpt, consented.union(approved))
        subscription = _schedule_key_switch(files, excerpt, subscription)
    _save_subscription(files, subscription)


def follow_revision(files: Path, data: bytes) -> InputError | None:
    """Apply the file with no further consent. Return why only its removals were applied, if so."""
    if (subscription := read_subscription(files)) is None:
        return None
    revision = verify_revision(files, data, subscription)
    try:
        install_revision(files, revision, ())
    except InputError as error:  # raising it would discard a replicated site's edit
        _revoke_unlisted_approvals(files, revision.excerpt)
        _save_subscription(files, revision.subscription)
        return error
    return None


def _is_installed(files: Path, excerpt: Manifest, fingerprints: set[str]) -> bool:
    """A renewed signature must not reconfigure the site."""
    path = files / MANIFEST_FILE
    return (
        path.exists()
        and read_manifest(path) == excerpt
        and not any(
            recipient.state == "new" and recipient.fingerprint in fingerprints
            for recipient in list_recipients(read_settings(files), excerpt)
        )
    )


def _revoke_unlisted_approvals(files: Path, excerpt: Manifest | None) -> None:
    settings, approved = read_settings(files), {}
    if excerpt and settings.site_id in excerpt.sites:
        for neighbor_id in excerpt.sites[settings.site_id].neighbors:
            neighbor = excerpt.sites[neighbor_id]
            listed = set(map(compute_fingerprint, neighbor.certificates))
            previous = settings.approved_fingerprints.get(neighbor_id, ())
            if kept := tuple(fingerprint for fingerprint in previous if fingerprint in listed):
                approved[neighbor_id] = kept
    if approved != settings.approved_fingerprints:
        write_settings(files, replace(settings, approved_fingerprints=approved))


def _schedule_key_switch(
    files: Path, excerpt: Manifest, subscription: Subscription
) -> Subscription:
    """Only with a registrar can the site withdraw its old certificate by itself."""
    certificates = excerpt.sites[read_settings(files).site_id].certificates
    if not (
        subscription.registrar_url
        and is_rotation_pending(files)
        and read_certificate(files / NEXT_IDENTITY_FILE) in certificates
    ):
        return replace(subscription, key_switch_time=0.0)
    delay_s = KEY_SWITCH_POLL_COUNT * max(subscription.poll_interval_s, DEFAULT_POLL_INTERVAL_S)
    switch_time = subscription.key_switch_time or time.time() + delay_s
    return replace(subscription, key_switch_time=switch_time)


def _save_subscription(files: Path, subscription: Subscription) -> None:
    if subscription != read_subscription(files):
        write_subscription(files, subscription)
