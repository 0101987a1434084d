"""Polls a URL: its placeholders, its pages, its DATEX II site table and its schedule."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import ExitStack, aclosing
from datetime import UTC, datetime
from typing import IO, Any, NamedTuple
from urllib.parse import quote
from zoneinfo import ZoneInfo

import httpx

from splitcast.ingest.samples.pull_settings import PLACEHOLDER_PATTERN
from splitcast.sources.credentials import Credentials
from splitcast.sources.documents import DocumentReader, PageSummary
from splitcast.sources.http_client import Download, HttpClient
from splitcast.sources.messages import SourceTask
from splitcast.sources.polls import FindPosition, Poll, Polls, SourceError

MAX_PAGE_COUNT = 500  # each is an open file
MIN_RETRY_DELAY_S = 2.0
TABLE_TIMEOUT_FACTOR = 5
MIN_TABLE_PERIOD_S = 600.0  # after records that do not fit the table
REPLY, TABLE = "the reply", "the site table"


class _Fetched(NamedTuple):
    pages: list[IO[bytes]]  # none if the document is unchanged
    validators: dict[str, str]


class _Fetcher:
    """Fetches all pages of `url_template`, with the placeholders of one poll."""

    def __init__(
        self, task: SourceTask, reader: DocumentReader, url_template: str, since: int = 0
    ) -> None:
        self._reader, self._settings, self._url_template = reader, reader.settings, url_template
        self._is_table = url_template != self._settings.url
        self._name = TABLE if self._is_table else REPLY
        self._mapping = None if self._is_table else task.source.mapping
        self._credentials = Credentials(self._settings)
        zone = (self._mapping and self._mapping.time_zone) or task.source.time_zone
        self._zone = ZoneInfo(zone or task.configuration.manifest.parameters.time_zone)
        self._times = {"since": since, "now": int(time.time())}
        self._values: dict[str, Any] = {"page": 1, "offset": 0, "page_token": ""}
        self._values |= self._credentials.secrets

    def fetch_pages(self, validators: dict[str, str], files: ExitStack) -> _Fetched:
        timeout_s = self._settings.timeout * (TABLE_TIMEOUT_FACTOR if self._is_table else 1)
        try:
            return asyncio.run(asyncio.wait_for(self._download_pages(validators, files), timeout_s))
        except TimeoutError:
            message = f"{self._name} was not complete after {timeout_s:g} s"
            raise SourceError("source_timeout", message) from None
        except OSError as error:
            message = f"cannot buffer {self._name} in TMPDIR: {error.strerror}"
            raise SourceError("source_failed", message) from None

    async def _download_pages(self, validators: dict[str, str], files: ExitStack) -> _Fetched:
        home_url = self._build_url(self._settings.url or self._url_template)
        client = HttpClient(home_url, self._build_headers(), self._credentials, self._reader, files)
        url: httpx.URL | None = self._build_url(self._url_template)
        downloads: list[Download] = []
        async with aclosing(client):
            while url:
                if len(downloads) == MAX_PAGE_COUNT:
                    raise SourceError("source_too_large", f"it has over {MAX_PAGE_COUNT} pages")
                conditions = {} if downloads else validators
                body = self._build_body()
                if not (
                    download := await client.download_document(url, body, conditions, self._name)
                ):
                    break
                downloads.append(download)
                self._reader.check_size(sum(item.size for item in downloads), self._name)
                url = self._find_next_url(client, download)
        if downloads:
            # The validators of one page say nothing about others, or about another query.
            is_fixed = not body and self._build_url(self._url_template) == home_url
            is_fixed = self._is_table or (is_fixed and not self._uses_placeholder("since", "now"))
            validators = downloads[0].get_validators() if is_fixed and len(downloads) == 1 else {}
        return _Fetched([item.content for item in downloads], validators)

    def _find_next_url(self, client: HttpClient, download: Download) -> httpx.URL | None:
        is_counted, summary = self._uses_placeholder("page", "offset"), PageSummary(0, "")
        if self._mapping and (self._mapping.next_page or is_counted):
            summary = self._reader.summarize_page(download.content, self._name)
        if is_counted or self._uses_placeholder("page_token"):
            self._values["page"] += 1
            self._values["offset"] += summary.record_count
            self._values["page_token"] = summary.next_page
            has_more = bool(summary.record_count)
            if self._mapping and self._mapping.next_page:
                has_more = summary.next_page not in ("", "false")
            return self._build_url(self._url_template) if has_more else None
        if link := summary.next_page or download.response.links.get("next", {}).get("url"):
            return client.resolve_link(download.response.url, link, self._build_body())
        return None

    def _uses_placeholder(self, *names: str) -> bool:
        return not (self._is_table or self._settings.list_placeholders().isdisjoint(names))

    def _build_url(self, template: str) -> httpx.URL:
        try:
            return httpx.URL(self._expand_template(template, lambda text: quote(text, safe="")))
        except httpx.InvalidURL:
            raise SourceError("source_failed", f"the URL of {self._name} is invalid") from None

    def _build_body(self) -> bytes | None:
        body = None if self._is_table else self._settings.body
        return None if body is None else self._expand_template(body).encode()

    def _build_headers(self) -> dict[str, str]:
        fields = (header.partition(":") for header in self._settings.headers)
        headers = {name: self._expand_template(value.strip()) for name, _, value in fields}
        if self._settings.username:
            headers["Authorization"] = f"Basic {self._credentials.encode_basic_token()}"
        return headers

    def _expand_template(self, template: str, encode: Callable[[str], str] = str) -> str:
        return PLACEHOLDER_PATTERN.sub(
            lambda match: encode(self._format_placeholder(*match.groups())), template
        )

    def _format_placeholder(self, name: str, time_format: str | None) -> str:
        if (timestamp := self._times.get(name)) is None:
            return str(self._values[name])
        if time_format in ("unix", "unix_ms"):
            return str(timestamp * (1000 if time_format == "unix_ms" else 1))
        moment = datetime.fromtimestamp(timestamp, self._zone if time_format else UTC)
        return moment.strftime(time_format or "%Y-%m-%dT%H:%M:%SZ")


class SiteTableCache:
    """Keeps the reader's DATEX II site table current, if the source has a table_url."""

    def __init__(self, task: SourceTask, reader: DocumentReader) -> None:
        self._task, self._reader = task, reader
        self._validators: dict[str, str] = {}
        self._fetch_time = self._due_time = -math.inf
        self.errors: list[SourceError] = []

    def refresh_table(self) -> list[SourceError]:
        """Fetch the table if it is due, and return the last error. Without a table, raise it."""
        reader, url = self._reader, self._reader.settings.table_url
        if url and (time.monotonic() >= self._due_time or not reader.has_site_table):
            self._fetch_time, delay_s = time.monotonic(), reader.settings.table_every
            try:
                with ExitStack() as files:
                    fetched = _Fetcher(self._task, reader, url).fetch_pages(self._validators, files)
                    for page in fetched.pages:
                        reader.load_site_table(page, TABLE)
                if not reader.has_site_table:
                    raise SourceError("source_malformed", f"{TABLE} has no measurement site")
                self._validators, self.errors = fetched.validators, []
            except SourceError as error:
                if not reader.has_site_table:
                    raise
                self.errors = [error]
                delay_s = max(min(delay_s, MIN_TABLE_PERIOD_S), error.retry_after_s)
            self._due_time = self._fetch_time + delay_s
        return self.errors

    def observe_poll(self, poll: Poll) -> None:
        """A record that does not fit the table may belong to a newer one."""
        if not self.errors and any("malformed" in item.rejection_counts for item in poll.results):
            self._due_time = min(self._due_time, self._fetch_time + MIN_TABLE_PERIOD_S)


def pull_url(task: SourceTask, find_position: FindPosition) -> Polls:
    reader = DocumentReader(task)
    settings, table = reader.settings, SiteTableCache(task, reader)
    assert settings.url and settings.every
    validators: dict[str, str] = {}
    retry_delay_s = MIN_RETRY_DELAY_S
    while True:
        poll = Poll(is_whole_feed=True)
        due_time = time.monotonic() + settings.every
        try:
            if not reader.has_site_table:
                table.refresh_table()
            poll.source_time = time.time_ns()
            since = (
                _compute_since(task, find_position)
                if "since" in settings.list_placeholders()
                else 0
            )
            with ExitStack() as files:
                fetched = _Fetcher(task, reader, settings.url, since).fetch_pages(validators, files)
                poll.results = reader.parse_documents(fetched.pages, REPLY) if fetched.pages else []
            # These rows may be accepted from the same document, at a later time or by a new table.
            causes = {cause for result in poll.results for cause in result.rejection_counts}
            is_final = "future" not in causes and not (settings.table_url and "malformed" in causes)
            validators, retry_delay_s = fetched.validators if is_final else {}, MIN_RETRY_DELAY_S
        except SourceError as error:
            poll.errors.append(error)
            if error.retry_after_s:
                due_time = time.monotonic() + error.retry_after_s
            elif error.code not in ("source_refused", "source_too_large"):
                # A feed without history must be fetched before its next update.
                due_time = min(due_time, time.monotonic() + retry_delay_s)
                retry_delay_s = min(2 * retry_delay_s, settings.every)
        table.observe_poll(poll)
        poll.errors += table.errors
        yield poll
        if reader.has_site_table:  # between two polls, so that it delays neither
            table.refresh_table()
        time.sleep(max(due_time - time.monotonic(), 0))


def _compute_since(task: SourceTask, find_position: FindPosition) -> int:
    """Return the start of the interval that is `overlap` before the source's newest reading."""
    assert task.source.pull
    interval_s = task.configuration.manifest.parameters.interval_s
    since = (find_position().timestamp or time.time()) - task.source.pull.overlap
    return int(since // interval_s * interval_s)
