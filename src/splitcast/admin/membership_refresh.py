"""One exchange of a site with its region: fetch the signed revision, and publish a changed card.

A running site starts this module as a process whenever its poll has found work, so that the server
loads no cryptography. All changes go through `edit_site`, and so through a replicated site's log.
"""

import os
import sys
from collections.abc import Collection
from concurrent.futures import as_completed
from functools import partial
from pathlib import Path

from msgspec import json
from msgspec.structs import replace

from splitcast.admin.document_editing import edit_site
from splitcast.admin.signed_revisions import follow_revision
from splitcast.admin.site_directory import finish_certificate_rotation, is_rotation_pending
from splitcast.errors import InputError, SplitcastError
from splitcast.region.card_requests import (
    CardRequest,
    Invitation,
    SignedRequest,
    send_request,
    sign_request,
)
from splitcast.region.downloads import download_file, get_site_file_name, start_download
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.region.signatures import decode_site_key
from splitcast.schema.problems import Problem
from splitcast.settings.approval import read_joined_parameters
from splitcast.settings.site_configuration import IDENTITY_FILE, read_settings
from splitcast.settings.subscription import (
    CARD_NOT_PUBLISHED,
    MANIFEST_NOT_REFRESHED,
    MANIFEST_REFUSED,
    compute_card_digest,
    describe_problem,
    read_subscription,
    write_subscription,
)
from splitcast.system.priority import end_with_parent


def refresh_membership(directory: Path, skipped_urls: Collection[str] = ()) -> list[Problem]:
    """Return what has failed. A site that follows no signed revisions is left unchanged."""
    problems = _fetch_revision(directory, skipped_urls)
    try:
        # After a failed fetch, the neighbors may not have been able to fetch the new key either.
        if not problems and edit_site(directory, _switch_key):
            return []  # the site renews its connections before the next refresh withdraws the key
        if _publish_card(directory):
            problems = _fetch_revision(directory, skipped_urls)
    except (SplitcastError, OSError) as error:
        problems.append(describe_problem(CARD_NOT_PUBLISHED, error))
    return problems


def sign_card(files: Path, invitation: Invitation | None = None) -> SignedRequest:
    parameters, subscription = read_joined_parameters(files), read_subscription(files)
    request = CardRequest(
        card=read_card(files / CARD_FILE),
        region_id=parameters.region_id if parameters else "",
        revision=subscription.revision if subscription else 0,
    )
    return sign_request(request, decode_site_key((files / IDENTITY_FILE).read_bytes()), invitation)


def _fetch_revision(directory: Path, skipped_urls: Collection[str]) -> list[Problem]:
    """Apply each mirror's file as it arrives, since any may be behind. One valid file suffices."""
    if (subscription := read_subscription(directory)) is None:
        return []
    name, problems = get_site_file_name(read_settings(directory).site_id), {}
    urls = {
        start_download(partial(download_file, f"{url}/{name}")): url
        for url in subscription.urls
        if url not in skipped_urls
    }
    for download in as_completed(urls):
        try:
            if cause := edit_site(directory, partial(follow_revision, data=download.result())):
                return [describe_problem(MANIFEST_REFUSED, f"only its removals apply: {cause}")]
        except InputError as error:
            problems[download] = describe_problem(MANIFEST_REFUSED, f"{urls[download]}: {error}")
        except (SplitcastError, OSError) as error:
            problems[download] = describe_problem(MANIFEST_NOT_REFRESHED, error)
    return [problems[download] for download in urls][:1] if len(problems) == len(urls) else []


def _switch_key(files: Path) -> bool:
    if not ((subscription := read_subscription(files)) and subscription.is_key_switch_due()):
        return False
    write_subscription(files, replace(subscription, key_switch_time=0.0, file_digest=""))
    if is_pending := is_rotation_pending(files):
        finish_certificate_rotation(files)
    return is_pending


def _publish_card(directory: Path) -> bool:
    """Return whether the card had changed, and the registrar has accepted it."""

    def prepare_request(files: Path) -> tuple[str, str, SignedRequest] | None:
        subscription = read_subscription(files)
        if subscription and subscription.has_unpublished_card(files):
            return subscription.registrar_url, compute_card_digest(files), sign_card(files)
        return None

    def record_card(files: Path) -> None:
        if subscription := read_subscription(files):
            write_subscription(files, replace(subscription, card_digest=card_digest))

    if (prepared := edit_site(directory, prepare_request)) is None:
        return False
    registrar_url, card_digest, request = prepared
    send_request(registrar_url, request)
    edit_site(directory, record_card)
    return True


def _run_process(
    directory: str, parent_pid: str, result_descriptor: str, *skipped_urls: str
) -> None:
    end_with_parent(int(parent_pid))
    os.closerange(3, os.sysconf("SC_OPEN_MAX"))  # the server's inheritable lock and shared memory
    os.nice(10)
    problems = refresh_membership(Path(directory), skipped_urls)
    Path(f"/proc/{parent_pid}/fd/{result_descriptor}").write_bytes(json.encode(problems))


if __name__ == "__main__":
    _run_process(*sys.argv[1:])
