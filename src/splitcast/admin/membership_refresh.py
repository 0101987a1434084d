"""One exchange of a site with its region: fetch the signed revision, and publish a changed card.

A running site starts this module as a process whenever its poll has found work, so that the server
loads no cryptography. All changes go through `edit_site`, and so through a replicated site's log.
"""

import os
import sys
import time
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import as_completed
from functools import partial
from itertools import chain
from pathlib import Path

from msgspec import json, msgpack

from splitcast.admin.document_editing import Result, edit_site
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
from splitcast.region.documents import get_document_directory
from splitcast.region.downloads import (
    DownloadError,
    download_file,
    get_site_file_name,
    start_download,
)
from splitcast.region.membership import CARD_FILE, read_card
from splitcast.region.signatures import decode_site_key
from splitcast.schema.problems import Problem
from splitcast.settings.approval import read_joined_parameters
from splitcast.settings.site_configuration import IDENTITY_FILE, read_settings
from splitcast.settings.subscription import (
    CARD_NOT_PUBLISHED,
    MANIFEST_NOT_REFRESHED,
    MANIFEST_REFUSED,
    MAX_CARD_HOLD_S,
    compute_card_digest,
    describe_problem,
    read_subscription,
    update_subscription,
)
from splitcast.system.priority import end_with_parent

# After a key switch, the old certificate stays published until all connections can be renewed.
MIN_CARD_HOLD_S = 3.0
RENEWAL_BYTES = 20_000  # of the budget per neighbor: 3 handshakes, which get under half of it


def refresh_membership(
    directory: Path,
    skipped_urls: Collection[str] = (),
    seen_files: Iterable[tuple[str, bytes]] = (),
    is_poll: bool = False,
) -> list[Problem]:
    """Return what has failed. A site that follows no signed revisions is left unchanged.

    `seen_files` has the URLs and contents of a poll, which a second download may not return.
    """
    problems = _fetch_revision(directory, skipped_urls, seen_files)
    try:
        # After a failed fetch, the neighbors may not have been able to fetch the new key either.
        if not problems and _edit_site(directory, _switch_key):
            return []  # the site renews its connections before a later refresh withdraws the key
        if _publish_card(directory, is_poll):
            problems = _fetch_revision(directory, skipped_urls)
    except (SplitcastError, OSError) as error:
        problems.append(describe_problem(CARD_NOT_PUBLISHED, error))
    return problems


def _edit_site(directory: Path, edit: Callable[[Path], Result]) -> Result:
    """A poll runs the site's own release, and a command has checked the release before."""
    return edit_site(directory, edit, checks_release=False)


def sign_card(files: Path, invitation: Invitation | None = None) -> SignedRequest:
    parameters, subscription = read_joined_parameters(files), read_subscription(files)
    if subscription and subscription.detector_state == "unconfirmed":
        raise InputError(
            "the card's detectors or their coordinates may be outdated, since this site was "
            "restored or recovered; run `splitcast site update --detectors` with the present list"
        )
    request = CardRequest(
        card=read_card(files / CARD_FILE),
        region_id=parameters.region_id if parameters else "",
        revision=subscription.revision if subscription else 0,
    )
    return sign_request(request, decode_site_key((files / IDENTITY_FILE).read_bytes()), invitation)


def _fetch_revision(
    directory: Path, skipped_urls: Collection[str], seen_files: Iterable[tuple[str, bytes]] = ()
) -> list[Problem]:
    """Apply each mirror's file as it arrives, since any may be behind.

    One valid file excuses the failed downloads and the refused files, but no failed write.
    """
    if (subscription := read_subscription(directory)) is None:
        return []
    name = get_site_file_name(read_card(get_document_directory(directory) / CARD_FILE).site_id)
    urls = {
        start_download(partial(download_file, f"{url}/{name}")): url
        for url in subscription.urls
        if url not in skipped_urls
    }
    sources: Iterable[tuple[str, Callable[[], bytes]]] = chain(
        ((url, partial(bytes, data)) for url, data in seen_files),
        ((urls[download], download.result) for download in as_completed(urls)),
    )
    source_problems: dict[str, Problem] = {}
    write_problems: list[Problem] = []
    revision_problems: list[Problem] | None = None  # of the last valid file, which is the newest
    for url, get_data in sources:
        try:
            cause = _edit_site(directory, partial(follow_revision, data=get_data()))
        except InputError as error:
            source_problems[url] = describe_problem(MANIFEST_REFUSED, f"{url}: {error}")
        except DownloadError as error:
            source_problems[url] = describe_problem(MANIFEST_NOT_REFRESHED, error)
        except (SplitcastError, OSError) as error:
            write_problems = [describe_problem(MANIFEST_NOT_REFRESHED, error)]
        else:
            problem = describe_problem(MANIFEST_REFUSED, f"only its removals apply: {cause}")
            revision_problems = [problem] if cause else []
    if revision_problems is None:
        revision_problems = [source_problems[x] for x in subscription.urls if x in source_problems]
    return write_problems or revision_problems[:1]


def _switch_key(files: Path) -> bool:
    """The switch stays due until it is complete, so the next refresh repeats an interrupted one."""
    if not ((subscription := read_subscription(files)) and subscription.is_key_switch_due()):
        return False
    if is_pending := is_rotation_pending(files):
        finish_certificate_rotation(files)
    settings = read_settings(files)
    renewal_bytes = RENEWAL_BYTES * len(settings.approved_fingerprints)
    hold_s = min(
        MIN_CARD_HOLD_S + renewal_bytes / settings.peer_budget_bytes_per_s, MAX_CARD_HOLD_S
    )
    update_subscription(files, key_switch_time=0.0, card_hold_time=time.time() + hold_s)
    return is_pending


def _publish_card(directory: Path, is_poll: bool) -> bool:
    """Return whether the card had changed, and the registrar has accepted it."""

    def prepare_request(files: Path) -> tuple[str, str, SignedRequest] | None:
        subscription = read_subscription(files)
        if subscription and is_poll and subscription.get_card_hold_s():
            return None
        if subscription and subscription.has_unpublished_card(files):
            return subscription.registrar_url, compute_card_digest(files), sign_card(files)
        return None

    if (prepared := _edit_site(directory, prepare_request)) is None:
        return False
    registrar_url, card_digest, request = prepared
    send_request(registrar_url, request)
    changes = {"card_digest": card_digest, "card_hold_time": 0.0, "detector_state": "current"}
    _edit_site(directory, lambda files: update_subscription(files, **changes))
    return True


def _run_process(directory: str, parent_pid: str, descriptor: str, *skipped_urls: str) -> None:
    """The parent's file `descriptor` has the `seen_files`, which the problems replace."""
    end_with_parent(int(parent_pid))
    os.closerange(3, os.sysconf("SC_OPEN_MAX"))  # the server's inheritable lock and shared memory
    os.nice(10)
    path = Path(f"/proc/{parent_pid}/fd/{descriptor}")
    seen_files = msgpack.decode(path.read_bytes(), type=list[tuple[str, bytes]])
    problems = refresh_membership(Path(directory), skipped_urls, seen_files, is_poll=True)
    path.write_bytes(json.encode(problems))


if __name__ == "__main__":
    _run_process(*sys.argv[1:])
