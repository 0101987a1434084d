"""A server's poll for signed revisions. Only a site that follows them imports it.

A poll is a conditional GET per mirror. Only if that or the site's own files show work does it run
`admin/membership_refresh.py` as a process. It keeps each new file until a refresh has succeeded.
"""

import hashlib
import logging
import math
import os
import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, wait
from contextlib import suppress
from email.message import Message
from email.utils import parsedate_to_datetime
from functools import partial
from typing import NamedTuple

from msgspec import DecodeError, json, msgpack
from msgspec.structs import replace

from splitcast.region.downloads import (
    get_site_file_name,
    iterate_chunks,
    open_url,
    start_download,
)
from splitcast.region.fingerprints import compute_fingerprint
from splitcast.release import spawn_module
from splitcast.schema.problems import Problem
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.settings.subscription import (
    MANIFEST_NOT_REFRESHED,
    Subscription,
    compute_card_digest,
    describe_problem,
    get_subscription,
    read_subscription,
)
from splitcast.system.memory_file import create_memory_file

REFRESH_MODULE = "splitcast.admin.membership_refresh"
REFRESH_TIMEOUT_S = 600.0
MAX_RETRY_DELAY_S = 60.0
MIRROR_WAIT_S = 3.0  # a later poll takes the answer of a slower mirror
WARNING_FAILURE_COUNT = 3  # consecutive polls; a server's restart raises no alert
MAX_PENDING_FILE_COUNT = 8
MAX_CONDITIONAL_POLL_COUNT = 30  # a mirror may replace a file by one with an earlier time
MIN_VALIDATOR_AGE_S = 2  # Last-Modified has whole seconds, so a younger file may change unnoticed

logger = logging.getLogger(__name__)


class _CachedFile(NamedTuple):
    digest: str
    last_modified: str
    use_count: int = 0


class _Download(NamedTuple):
    digest: str
    content: bytes = b""  # only of a file that is not the applied one


class MembershipPoller:
    """`run_poll` blocks, and needs a thread. `list_problems` runs on the event loop."""

    def __init__(self, get_configuration: Callable[[], SiteConfiguration]) -> None:
        self._get_configuration = get_configuration
        self._files: dict[str, _CachedFile] = {}  # by URL
        self._running_downloads: dict[str, Future[_Download]] = {}  # by mirror
        self._last_downloads: dict[str, Future[_Download]] = {}  # the last one that has ended
        self._pending_files: dict[str, tuple[str, bytes]] = {}  # by digest: mirror and content
        self._download_problems: list[Problem] = []
        self._failure_count = 0
        self._refresh_problems: list[Problem] = []
        self._refreshed_work: object = None  # what the last refresh was started for
        self._refreshed_digests: set[str] = set()  # of the files that it has applied or found older
        self._retry_time, self._retry_delay_s = math.inf, 0.0

    def list_problems(self) -> list[Problem]:
        configuration = self._get_configuration()
        if (subscription := get_subscription(configuration)) is None:
            return []
        failures = {item.code: item for item in (*self._refresh_problems, *self._download_problems)}
        return [*failures.values(), *_list_membership_problems(configuration, subscription)]

    def run_poll(self) -> None:
        try:
            self._poll_mirrors(self._get_configuration())
        except Exception as error:  # no answer of a mirror may end the site
            self._record_failure(error)

    def _poll_mirrors(self, configuration: SiteConfiguration) -> None:
        directory = configuration.directory
        if (subscription := read_subscription(directory)) is None:
            return
        downloads = self._download_files(subscription, configuration.site_id)
        digests = {item.digest for item in downloads.values()}
        self._refreshed_digests &= digests
        for url, (digest, content) in downloads.items():
            if content and digest not in self._refreshed_digests:
                self._pending_files[digest] = url, content
        self._pending_files.pop(subscription.file_digest, None)
        self._pending_files = dict(list(self._pending_files.items())[-MAX_PENDING_FILE_COUNT:])
        if not (downloads or self._pending_files):
            return
        work = (
            digests.union(self._pending_files) - {subscription.file_digest},
            subscription.has_uninstalled_revision(configuration.manifest),
            not subscription.get_card_hold_s()
            and subscription.has_unpublished_card(directory)
            and compute_card_digest(directory),
            subscription.is_key_switch_due(),
            subscription.accept_neighbors and list(_list_unapproved_ids(configuration)),
        )
        if not any(work):
            self._refresh_problems, self._refreshed_work = [], None
        elif work != self._refreshed_work or time.monotonic() >= self._retry_time:
            self._retry_delay_s = 2 * self._retry_delay_s if work == self._refreshed_work else 1.0
            self._retry_delay_s = min(self._retry_delay_s, MAX_RETRY_DELAY_S)
            skipped_urls = set(subscription.urls) - downloads.keys()
            problems = _run_refresh_process(configuration, skipped_urls, self._pending_files)
            if MANIFEST_NOT_REFRESHED.code not in (problem.code for problem in problems):
                self._pending_files = {}
            self._refreshed_digests = set() if problems else digests
            for problem in set(problems).difference(self._refresh_problems):
                logger.warning(problem.message)
            self._refresh_problems, self._refreshed_work = problems, work
            self._retry_time = time.monotonic() + self._retry_delay_s if problems else math.inf

    def _download_files(self, subscription: Subscription, site_id: str) -> dict[str, _Download]:
        """Return each mirror's last answer, unless it has failed. Record if all have failed."""
        running, last = self._running_downloads, self._last_downloads
        for url in subscription.urls:
            if url not in running:
                arguments = f"{url}/{get_site_file_name(site_id)}", subscription.file_digest
                running[url] = start_download(partial(self._download_file, *arguments))
        wait(running.values(), MIRROR_WAIT_S)
        last |= {url: running.pop(url) for url in list(running) if running[url].done()}
        ended = {url: last[url] for url in subscription.urls if url in last}
        downloads = {url: item.result() for url, item in ended.items() if not item.exception()}
        if downloads:
            self._download_problems, self._failure_count = [], 0
        elif ended:
            self._record_failure(next(iter(ended.values())).exception())
        return downloads

    def _download_file(self, url: str, applied_digest: str) -> _Download:
        cached, headers = self._files.get(url, _CachedFile("", "")), {}
        is_usable = cached.last_modified and cached.use_count < MAX_CONDITIONAL_POLL_COUNT
        if is_usable and cached.digest == applied_digest:
            headers["If-Modified-Since"] = cached.last_modified
        with open_url(url, headers) as response:
            if response.status == 304:
                self._files[url] = cached._replace(use_count=cached.use_count + 1)
                return _Download(cached.digest)
            content = b"".join(iterate_chunks(response))
        digest = hashlib.sha256(content).hexdigest()
        self._files[url] = _CachedFile(digest, _get_validator(response.headers))
        return _Download(digest, b"" if digest == applied_digest else content)

    def _record_failure(self, error: BaseException | None) -> None:
        self._failure_count += 1
        problem = describe_problem(MANIFEST_NOT_REFRESHED, error)
        if self._failure_count < WARNING_FAILURE_COUNT:
            problem = replace(problem, severity="info")
        elif self._failure_count == WARNING_FAILURE_COUNT:
            logger.warning(problem.message)
        self._download_problems = [problem]


def _get_validator(headers: Message) -> str:
    """Return Last-Modified if any later change must have a later one (RFC 9110, 8.8.2.2)."""
    with suppress(TypeError, ValueError, OverflowError):
        modified = parsedate_to_datetime(headers.get("Last-Modified", ""))
        age = parsedate_to_datetime(headers.get("Date", "")) - modified
        if age.total_seconds() >= MIN_VALIDATOR_AGE_S:
            return str(headers["Last-Modified"])
    return ""


def _run_refresh_process(
    configuration: SiteConfiguration,
    skipped_urls: Iterable[str],
    files: Mapping[str, tuple[str, bytes]],
) -> list[Problem]:
    with open(create_memory_file("splitcast-refresh"), "r+b") as result:
        result.write(msgpack.encode(list(files.values())))
        result.flush()
        arguments = str(configuration.directory), str(os.getpid()), str(result.fileno())
        pid = spawn_module(REFRESH_MODULE, (*arguments, *skipped_urls), [signal.SIGIO])
        timer = threading.Timer(REFRESH_TIMEOUT_S, os.kill, (pid, signal.SIGKILL))
        timer.daemon = True
        timer.start()
        _, wait_status = os.waitpid(pid, 0)
        timer.cancel()
        result.seek(0)
        try:
            return json.decode(result.read(), type=list[Problem])
        except DecodeError:
            cause = f"its process has exit status {os.waitstatus_to_exitcode(wait_status)}"
            return [describe_problem(MANIFEST_NOT_REFRESHED, cause)]


def _list_unapproved_ids(configuration: SiteConfiguration) -> Iterator[str]:
    sites, settings = configuration.manifest.sites, configuration.settings
    for neighbor_id in sites[configuration.site_id].neighbors:
        is_excluded = neighbor_id in settings.blocked_neighbors or sites[neighbor_id].revoked
        if not (is_excluded or neighbor_id in configuration.peers):
            yield neighbor_id


def _list_membership_problems(
    configuration: SiteConfiguration, subscription: Subscription
) -> Iterator[Problem]:
    if subscription.is_removed:
        message = f"revision {subscription.revision} of the manifest no longer lists this site"
        remedy = "ask the region's maintainer; the site forecasts without neighbors"
        yield Problem("site_removed", "warning", message, remedy)
        return
    if subscription.expires_at < time.time():
        message = "the manifest's signature has expired, so a mirror may withhold a newer revision"
        remedy = "check the mirrors, or ask the maintainer to run the registrar or `region publish`"
        yield Problem("manifest_expired", "warning", message, remedy)
    if subscription.has_uninstalled_revision(configuration.manifest):
        return
    for neighbor_id in _list_unapproved_ids(configuration):
        certificates = configuration.manifest.sites[neighbor_id].certificates
        fingerprints = " or ".join(map(compute_fingerprint, certificates))
        message = f"neighbor {neighbor_id} with fingerprint {fingerprints} awaits your consent"
        if neighbor_id in subscription.withdrawal_times:
            message += "; an earlier revision had removed this neighbor or its key"
        remedy = "compare the fingerprint, and run `splitcast site approve`, or `site block`"
        yield Problem("neighbor_awaiting_consent", "warning", message, remedy, neighbor_id)
