"""Applies a signed revision to the documents of a site. Each function runs inside `edit_site`."""

import hashlib
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from splitcast.admin.site_directory import adopt_listed_key, is_rotation_pending, update_card
from splitcast.errors import InputError
from splitcast.region.certificates import read_certificate
from splitcast.region.manifest import (
    Manifest,
    compute_manifest_digest,
    list_withdrawals,
    map_neighbor_fingerprints,
    matches_manifest_digest,
)
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest, validate_manifest
from splitcast.region.membership import CARD_FILE, SiteCard, read_card
from splitcast.region.signatures import follow_endorsements
from splitcast.region.signed_files import FileVersion, SiteRevision, verify_file
from splitcast.settings.approval import (
    install_manifest,
    list_recipients,
    read_joined_parameters,
    review_manifest,
)
from splitcast.settings.site_configuration import (
    NEXT_IDENTITY_FILE,
    RESTRICTION_FILE,
    STATE_DIRECTORY,
    read_settings,
    write_settings,
)
from splitcast.settings.subscription import (
    DEFAULT_POLL_INTERVAL_S,
    Subscription,
    compute_card_digest,
    read_restriction,
    read_subscription,
    write_subscription,
)

KEY_SWITCH_POLL_COUNT = 2.5  # so that each neighbor has polled twice before a new key is used
ADDRESS_FIELDS = ("host", "peer_port", "outbound_only", "relays")  # of a card


class VerifiedRevision(NamedTuple):
    excerpt: Manifest | None  # None if the site was removed
    subscription: Subscription  # with the file's revision and keys
    file_digest: str
    lost_withdrawals: set[str]  # the keys of earlier files' `withdrawal_times` that this one lacks


def verify_revision(files: Path, data: bytes, subscription: Subscription) -> VerifiedRevision:
    """Raise InputError if the file is altered, foreign, or older than what the site has."""
    content, fingerprints = verify_file(data, SiteRevision, subscription.maintainer_fingerprint)
    card, parameters = read_card(files / CARD_FILE), read_joined_parameters(files)
    site_id = card.site_id
    if content.site_id != site_id:
        raise InputError(f"the file is for site {content.site_id!r}, not for {site_id!r}")
    if parameters and parameters.region_id != content.region_id:
        raise InputError(
            f"the file is for region {content.region_id}, not for {parameters.region_id}"
        )
    if restricted := read_restriction(files):  # it has what membership.toml could not record
        names = "withdrawal_times", "dropped_fingerprints"
        subscription = replace(subscription, **{key: getattr(restricted, key) for key in names})
    applied = FileVersion(subscription.revision, subscription.signed_at)
    maximum = FileVersion(
        *map(max, applied, (subscription.max_revision, subscription.max_signed_at))
    )
    if content.version.is_superseded(applied, maximum):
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
    withdrawals: list[str] = []
    dropped: set[str] = set()
    if (files / MANIFEST_FILE).exists() and not has_new_trust:
        joined = read_manifest(files / MANIFEST_FILE)
        if max(content.revision, maximum.revision) < joined.revision:  # a file joined by hand
            if not (excerpt and matches_manifest_digest(excerpt, compute_manifest_digest(joined))):
                raise InputError(
                    f"the file has revision {content.revision}, but this site has joined revision "
                    f"{joined.revision}"
                )
            excerpt = joined
        withdrawals = list_withdrawals(joined, excerpt, site_id, content.withdrawal_times)
        dropped = _list_fingerprints(joined, site_id) - _list_fingerprints(excerpt, site_id)
    known_times, stated_times = subscription.withdrawal_times, content.withdrawal_times
    withdrawal_times = dict.fromkeys(withdrawals, content.signed_at) | known_times
    withdrawal_times |= {key: max(x, known_times.get(key, 0)) for key, x in stated_times.items()}
    lost = {key for key, x in withdrawal_times.items() if x > stated_times.get(key, 0)}
    if subscription.detector_state != "current":
        is_listed = excerpt is None or _has_same_detectors(excerpt, card)
        subscription = replace(
            subscription, detector_state="listed" if is_listed else "unconfirmed"
        )
    subscription = replace(
        subscription,
        maintainer_fingerprint=fingerprints[-1],
        retired_fingerprints=(*subscription.retired_fingerprints, *fingerprints[:-1]),
        revision=content.revision,
        signed_at=content.signed_at,
        expires_at=content.expires_at,
        registrar_url=content.registrar_url,
        is_removed=excerpt is None,
        is_restricted=False,
        listed_fingerprints=(),
        max_revision=max(maximum.revision, content.revision),
        max_signed_at=max(maximum.signed_at, content.signed_at),
        withdrawal_times=withdrawal_times,
        dropped_fingerprints=tuple(sorted({*subscription.dropped_fingerprints, *dropped})),
    )
    return VerifiedRevision(excerpt, subscription, hashlib.sha256(data).hexdigest(), lost)


def review_revision(files: Path, revision: VerifiedRevision) -> tuple[Manifest, set[str]]:
    """Return the site's excerpt, and the certificates that need no question to the operator.

    Raise InputError if the excerpt misdescribes the site.
    """
    assert revision.excerpt
    adopt_listed_key(files, revision.excerpt)
    excerpt, settings = review_manifest(files, revision.excerpt), read_settings(files)
    consented, excluded_ids = set(), revision.lost_withdrawals.union(settings.blocked_neighbors)
    for neighbor_id, listed in map_neighbor_fingerprints(excerpt, settings.site_id).items():
        if not revision.subscription.accept_neighbors or neighbor_id in excluded_ids:
            approved = settings.approved_fingerprints.get(neighbor_id, ())
            endorsements = excerpt.sites[neighbor_id].endorsements
            listed &= follow_endorsements(neighbor_id, approved, endorsements)
        consented |= listed
    return excerpt, consented - revision.lost_withdrawals


def install_revision(files: Path, revision: VerifiedRevision, approved: Collection[str]) -> None:
    """Raise InputError, and approve nothing, if the excerpt misdescribes the site."""
    subscription = replace(
        revision.subscription, file_digest=revision.file_digest, dropped_fingerprints=()
    )
    if revision.excerpt is None:
        _revoke_unlisted_approvals(files, set())
    else:
        if subscription.is_card_restored:
            subscription = _adopt_listed_address(files, revision.excerpt, subscription)
        excerpt, consented = review_revision(files, revision)
        listed = _list_fingerprints(excerpt, read_settings(files).site_id)
        if returned := listed.intersection(revision.subscription.dropped_fingerprints):
            # Only a failed write has kept these approvals, so they count as revoked.
            _revoke_unlisted_approvals(files, listed - returned)
            _, consented = review_revision(files, revision)
        if not _is_installed(files, excerpt, consented.union(approved)):
            install_manifest(files, excerpt, consented.union(approved))
        subscription = _schedule_key_switch(files, excerpt, subscription)
        if revision.file_digest != revision.subscription.file_digest:
            subscription = _compare_card(files, excerpt, subscription)
    _save_subscription(files, subscription)
    if (restricted := read_restriction(files)) and restricted.signed_at <= subscription.signed_at:
        (files / RESTRICTION_FILE).unlink()


def follow_revision(files: Path, data: bytes) -> InputError | OSError | None:
    """Apply the file with no further consent. Return why only its removals were applied, if so."""
    if (subscription := read_subscription(files)) is None:
        return None
    revision = verify_revision(files, data, subscription)
    try:
        install_revision(files, revision, ())
    except (InputError, OSError) as error:  # raising it would discard a replicated site's edit
        site_id = read_card(files / CARD_FILE).site_id
        listed = _list_fingerprints(revision.excerpt, site_id)
        listed.difference_update(revision.subscription.dropped_fingerprints)
        restriction = {"is_restricted": True, "listed_fingerprints": tuple(sorted(listed))}
        subscription = replace(revision.subscription, file_digest="", **restriction)
        if revision.excerpt and not subscription.is_card_restored:
            subscription = _compare_card(files, revision.excerpt, subscription)
        _save_restriction(files, subscription)
        with suppress(InputError, OSError):  # site.toml itself may be the cause
            _revoke_unlisted_approvals(files, listed)
        return error
    return None


def _has_same_detectors(excerpt: Manifest, card: SiteCard) -> bool:
    entry = excerpt.sites.get(card.site_id)
    return entry is None or (
        set(entry.detectors) == set(card.detectors)
        and all(excerpt.coordinates.get(key, x) == x for key, x in card.coordinates.items())
    )


def _list_fingerprints(excerpt: Manifest | None, site_id: str) -> set[str]:
    return set().union(*map_neighbor_fingerprints(excerpt, site_id).values())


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


def _revoke_unlisted_approvals(files: Path, listed: set[str]) -> None:
    settings = read_settings(files)
    approved = {
        neighbor_id: kept
        for neighbor_id, fingerprints in settings.approved_fingerprints.items()
        if (kept := tuple(filter(listed.__contains__, fingerprints)))
    }
    if approved != settings.approved_fingerprints:
        write_settings(files, replace(settings, approved_fingerprints=approved))


def _adopt_listed_address(
    files: Path, excerpt: Manifest, subscription: Subscription
) -> Subscription:
    """Give a restored card the address that the site has published since the backup."""
    card = read_card(files / CARD_FILE)
    entry = excerpt.sites.get(card.site_id)
    joined_entry = read_manifest(files / MANIFEST_FILE).sites.get(card.site_id)
    own, joined, listed = (
        {name: getattr(item or card, name) for name in ADDRESS_FIELDS}
        for item in (card, joined_entry, entry)
    )
    if own == joined != listed:
        is_published = subscription.card_digest == compute_card_digest(files)
        update_card(files, **listed)
        if is_published:
            return replace(subscription, card_digest=compute_card_digest(files))
    return subscription


def _compare_card(files: Path, excerpt: Manifest, subscription: Subscription) -> Subscription:
    """Have the card sent again if `excerpt` has another one, unless the own one is a backup's."""
    card = read_card(files / CARD_FILE)
    entry = excerpt.sites.get(card.site_id)
    if entry is None or set(entry.certificates).isdisjoint(card.certificates):
        return subscription  # the registrar would refuse the card
    if card.build_entry(entry.neighbors) != entry and not subscription.is_card_restored:
        return replace(subscription, card_digest="")
    return replace(subscription, is_card_restored=False)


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


def _save_restriction(files: Path, subscription: Subscription) -> None:
    """A site whose directory is read-only still trains, since it can write its state."""
    if (previous := read_restriction(files)) is None:
        with suppress(OSError):
            _save_subscription(files, subscription)
            return
    if previous is None or previous.signed_at < subscription.signed_at:
        write_subscription(files / STATE_DIRECTORY, subscription)


def _save_subscription(files: Path, subscription: Subscription) -> None:
    if subscription != read_subscription(files):
        write_subscription(files, subscription)
