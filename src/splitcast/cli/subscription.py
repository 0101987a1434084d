"""`splitcast site approve` and `refresh`, and the join of signed revisions."""

import dataclasses
import re
import sys
from collections.abc import Callable, Collection, Sequence
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from splitcast.admin.document_editing import (
    edit_site,
    read_site,
    require_current_release,
    wait_for_card,
)
from splitcast.admin.membership_refresh import refresh_membership
from splitcast.admin.signed_revisions import (
    VerifiedRevision,
    install_revision,
    review_revision,
    verify_revision,
)
from splitcast.cli.options import directory_argument
from splitcast.errors import InputError
from splitcast.region.downloads import (
    DownloadError,
    download_file,
    get_site_file_name,
    normalize_url,
)
from splitcast.region.fingerprints import normalize_fingerprint
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.settings.approval import (
    Recipient,
    install_manifest,
    list_recipients,
)
from splitcast.settings.site_configuration import load_site_configuration, read_settings
from splitcast.settings.subscription import (
    CARD_NOT_PUBLISHED,
    DEFAULT_POLL_INTERVAL_S,
    MAX_POLL_INTERVAL_S,
    MIN_POLL_INTERVAL_S,
    Subscription,
    compute_card_digest,
    read_subscription,
    update_subscription,
)

CONSENT_OPTIONS = (
    click.Option(
        ["--approve"],
        metavar="FINGERPRINT",
        multiple=True,
        help="Approve only this new certificate; repeatable.",
    ),
    click.Option(
        ["--yes"], is_flag=True, help="Approve the present new certificates without a prompt."
    ),
)
SUBSCRIPTION_OPTIONS = (
    click.Option(
        ["--accept-neighbors/--no-accept-neighbors"],
        default=None,
        help="Also approve every later recipient that the maintainer signs.  [default: no]",
    ),
    click.Option(
        ["--poll-interval", "poll_interval_s"],
        type=click.FloatRange(MIN_POLL_INTERVAL_S, MAX_POLL_INTERVAL_S),
        metavar="SECONDS",
        help=f"Time between polls for a revision.  [default: {DEFAULT_POLL_INTERVAL_S:g}]",
    ),
    click.Option(
        ["--mirror", "mirror_urls"],
        metavar="URL",
        multiple=True,
        help="Another URL of the same files; repeatable.",
    ),
)


def select_recipients(
    recipients: Sequence[Recipient], approve: Collection[str], yes: bool, may_defer: bool = False
) -> set[str]:
    """Return the fingerprints that the operator approves, by option or at a prompt."""
    click.echo(f"Recipients of embeddings and gradients:{'' if recipients else ' none'}")
    for recipient in recipients:
        click.echo(f"  {recipient.state:<8}  {recipient.site_id} at {recipient.address}")
        click.echo(f"            {recipient.fingerprint}")
    selected = set(map(normalize_fingerprint, approve))
    if unknown := selected - {recipient.fingerprint for recipient in recipients}:
        raise InputError(f"no neighbor has fingerprint {min(unknown)}; nothing was changed")
    for recipient in recipients:
        if recipient.state != "new" or approve:
            continue
        if not yes and not sys.stdin.isatty():
            if may_defer:
                click.echo("Approve the new ones with `splitcast site approve`.")
                break
            raise InputError(
                f"neighbor {recipient.site_id!r} has a new certificate; compare its fingerprint, "
                "then pass --approve FINGERPRINT or --yes; nothing was changed"
            )
        if yes or click.confirm(f"Approve {recipient.site_id} ({recipient.fingerprint})?"):
            selected.add(recipient.fingerprint)
    return selected


def change_peers(directory: Path, edit: Callable[[Path], None]) -> None:
    def list_new_peers(files: Path) -> str:
        edit(files)
        return ", ".join(load_site_configuration(files).peers)

    peer_ids = edit_site(directory, list_new_peers)
    click.echo(f"This site exchanges embeddings and gradients with: {peer_ids or 'no other site'}")


def join_signed_region(
    directory: Path, url: str, trust: str | None, options: dict[str, Any], may_defer: bool = False
) -> None:
    """`options` has the values of CONSENT_OPTIONS and SUBSCRIPTION_OPTIONS."""
    urls = tuple(map(normalize_url, (url, *options["mirror_urls"])))
    site_id = read_site(directory, read_settings).site_id
    read_site(directory, lambda files: _build_subscription(files, urls, trust, options))
    try:
        data = download_file(f"{urls[0]}/{get_site_file_name(site_id)}")
    except DownloadError as error:
        if error.status != 404:
            raise
        raise InputError(
            f"{urls[0]} has no file for site {site_id!r}; check the URL, and that the maintainer "
            f"has added {directory / CARD_FILE} and run `splitcast region publish`"
        ) from error

    def verify_files(files: Path) -> VerifiedRevision:
        try:
            return verify_revision(files, data, _build_subscription(files, urls, trust, options))
        except InputError as error:
            raise InputError(f"{urls[0]}: {error}; nothing was changed") from error

    def review_files(files: Path) -> list[Recipient]:
        if (revision := verify_files(files)).excerpt is None:
            raise InputError(f"the maintainer has removed site {site_id!r} from the region")
        excerpt, consented = review_revision(files, revision)
        return [
            dataclasses.replace(item, state="approved")
            if item.state == "new" and item.fingerprint in consented
            else item
            for item in list_recipients(read_settings(files), excerpt)
        ]

    def install_files(files: Path) -> None:
        revision = verify_files(files)
        assert revision.excerpt
        entry, subscription = revision.excerpt.sites[site_id], revision.subscription
        if read_card(files / CARD_FILE).build_entry(entry.neighbors) == entry:
            subscription = replace(subscription, card_digest=compute_card_digest(files))
        install_revision(files, revision._replace(subscription=subscription), selected)

    recipients = edit_site(directory, review_files)
    selected = select_recipients(recipients, options["approve"], options["yes"], may_defer)
    change_peers(directory, install_files)
    click.echo(f"While it runs, it follows the revisions at {urls[0]}.")


def publish_card(directory: Path, instruction: str) -> bool:
    """Send the card to the registrar, or print `instruction` and return False."""

    def mark_unpublished(files: Path) -> Subscription | None:
        """After a restore, the manifest may have a newer card than the one that was last sent."""
        update_subscription(files, card_digest="")
        return read_subscription(files)

    subscription = edit_site(directory, mark_unpublished)
    if not (subscription and subscription.registrar_url) or subscription.is_removed:
        wait_for_card(directory)
        click.echo(instruction)
        return False
    problems = refresh_membership(directory)
    for problem in problems:
        if problem.code == CARD_NOT_PUBLISHED.code:
            raise InputError(f"the change is saved, but {problem.message}; {problem.remedy}")
        click.echo(f"Warning: {problem.message}", err=True)
    click.echo("The card is published. Neighbors apply it at their next poll.")
    return True


@click.command()
@directory_argument
@click.argument("fingerprints", metavar="[FINGERPRINT]...", nargs=-1)
@click.option("--yes", is_flag=True, help="Approve every new certificate without a prompt.")
def approve_neighbors(directory: Path, fingerprints: tuple[str, ...], yes: bool) -> None:
    """Consent to the new recipients in the manifest that the site has."""

    def review_files(files: Path) -> list[Recipient]:
        if (subscription := read_subscription(files)) and subscription.is_removed:
            raise InputError("the maintainer has removed this site from the region")
        configuration = load_site_configuration(files)
        if subscription and subscription.has_uninstalled_revision(configuration.manifest):
            raise InputError(
                f"revision {subscription.revision} is refused, or this site is restored, so the "
                "manifest may list a removed neighbor; run `splitcast site refresh` first"
            )
        return list_recipients(configuration.settings, configuration.manifest)

    def install_files(files: Path) -> None:
        review_files(files)
        install_manifest(files, read_manifest(files / MANIFEST_FILE), selected)

    selected = select_recipients(edit_site(directory, review_files), fingerprints, yes)
    change_peers(directory, install_files)


@click.command()
@directory_argument
def refresh_site(directory: Path) -> None:
    """Fetch the signed revision now, and send a changed card to the registrar."""
    if read_site(directory, read_subscription) is None:
        raise InputError("the site follows no signed revisions; run `site join` with a URL")
    require_current_release(directory)
    if problems := refresh_membership(directory):
        raise InputError("\n".join(f"{problem.message}; {problem.remedy}" for problem in problems))
    change_peers(directory, lambda files: None)


def _build_subscription(
    files: Path, urls: tuple[str, ...], trust: str | None, options: dict[str, Any]
) -> Subscription:
    """What the site knows of a maintainer stays, also if `trust` names a retired key."""
    previous = read_subscription(files)
    fingerprint = normalize_fingerprint(trust or "")
    known = (previous.maintainer_fingerprint, *previous.retired_fingerprints) if previous else ()
    if previous and (trust is None or fingerprint in known):
        subscription = replace(previous, urls=urls)
    elif re.fullmatch(r"[0-9a-f]{64}", fingerprint):
        subscription = Subscription(urls=urls, maintainer_fingerprint=fingerprint)
    else:
        raise InputError(
            "pass --trust with the maintainer's fingerprint: the 64 hexadecimal digits that "
            "`splitcast region publish` prints"
        )
    names = ("accept_neighbors", "poll_interval_s")
    return replace(subscription, **{key: options[key] for key in names if options[key] is not None})
