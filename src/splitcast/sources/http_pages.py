"""Requests the pages of one reply: the placeholders of each request, and where the pages end."""

import asyncio
import json
import re
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from typing import IO, Any
from urllib.parse import quote
from xml.sax.saxutils import escape
from zoneinfo import ZoneInfo

import httpx

from splitcast.ingest.samples.pull_settings import PAGE_PLACEHOLDERS, PLACEHOLDER_PATTERN
from splitcast.sources.credentials import Credentials
from splitcast.sources.documents import DocumentReader, PageSummary
from splitcast.sources.http_client import Download, HttpClient, Request, Validators
from splitcast.sources.polls import SourceError

MAX_PAGE_COUNT = 500  # of a poll; each is an open file
MAX_EMPTY_PAGE_COUNT = 10  # in a row; some feeds link to a next page from every page
TABLE_TIMEOUT_FACTOR = 5
MAX_END_TEXT_BYTES = 4096
MIN_END_TEXT_AGE_S = 600.0  # until then, a text other than the feed's last one is an error
REPLY, TABLE = "the reply", "the site table"
TOKEN_ENCODERS: dict[str, Callable[[str], str]] = {  # by a word of the body's Content-Type
    "json": lambda text: json.dumps(text)[1:-1],
    "xml": lambda text: escape(text, {'"': "&quot;", "'": "&apos;"}),
    "urlencoded": lambda text: quote(text, safe=""),
}


class PageFetcher:
    """Fetches the pages of the source's URL from `since` to `until`, or else its site table.

    With `must_be_complete`, the first page too must show that it is no error page. Call `close`.
    """

    def __init__(
        self,
        reader: DocumentReader,
        since: int = 0,
        until: int = 0,
        is_table: bool = False,
        must_be_complete: bool = False,
    ) -> None:
        task, settings = reader.task, reader.settings
        self._reader, self._settings, self._is_table = reader, settings, is_table
        self._must_be_complete = must_be_complete
        self._name = TABLE if is_table else REPLY
        self._url_template = (settings.table_url if is_table else settings.url) or ""
        self._mapping = None if is_table else task.source.mapping
        self._credentials = Credentials(settings)
        zone = (self._mapping and self._mapping.time_zone) or task.source.time_zone
        self._zone = ZoneInfo(zone or task.configuration.manifest.parameters.time_zone)
        self._times = {"since": since, "now": until or int(time.time())}
        self._values: dict[str, Any] = {"page": 1, "offset": 0, "page_token": ""}
        self._values |= self._credentials.secrets
        self._url: httpx.URL | None = self._build_url(self._url_template)
        self._client = HttpClient(
            self._build_url(settings.url or self._url_template), self._credentials, reader
        )
        self._runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)
        self._empty_page_count, self._is_page_promised = 0, False
        self._last_record_count = self._max_record_count = 0  # of the earlier pages
        self.request_count, self.server_time = 0, 0.0
        self.age_s = 0.0  # of the last page's content, if the server states it
        self.is_end_uncertain = False  # the last page has no list of records, and may be an error
        self.end_text: bytes | None = None  # of such a page
        self._has_end_text = False  # the last page is no document
        self._deadline = 0.0  # of the current page, by time.perf_counter
        self.validators: Validators | None = None  # after `fetch_all_pages`

    @property
    def is_finished(self) -> bool:
        return self._url is None

    def close(self) -> None:
        with self._runner:
            self._runner.run(self._client.aclose())

    def fetch_all_pages(self, validators: Validators | None, files: ExitStack) -> list[IO[bytes]]:
        """Return none if the document still matches `validators`."""
        timeout_s = self._settings.timeout * (TABLE_TIMEOUT_FACTOR if self._is_table else 1)
        deadline, downloads = time.perf_counter() + timeout_s, list[Download]()
        while not self.is_finished:
            if len(downloads) == MAX_PAGE_COUNT:
                message = f"{self._name} has over {MAX_PAGE_COUNT} pages"
                raise SourceError("source_too_large", message)
            conditions = None if downloads else validators
            remaining_s = deadline - time.perf_counter()
            if download := self.fetch_page(files, timeout_s, remaining_s, conditions):
                downloads.append(download)
                self._reader.check_size(sum(item.size for item in downloads), self._name)
        # The validators of one page say nothing about other pages, or about another query.
        headers = "".join(self._settings.headers)
        is_fixed = (
            self._build_body() is None and "{{since" not in headers and "{{now" not in headers
        )
        if is_fixed and self.request_count == 1:
            self.validators = downloads[0].get_validators() if downloads else validators
        return [item.content for item in downloads]

    def fetch_page(
        self,
        files: ExitStack,
        timeout_s: float,
        remaining_s: float,
        validators: Validators | None = None,
    ) -> Download | None:
        """Return None for no content, which ends the pages. `timeout_s` is for the error."""
        assert self._url
        self.request_count += 1
        self._deadline = time.perf_counter() + remaining_s
        try:
            download = self._download_page(self._url, validators, files)
        except TimeoutError:
            message = f"{self._name} was not complete after {timeout_s:g} s"
            raise SourceError("source_timeout", message) from None
        except OSError as error:
            message = f"cannot buffer {self._name} in TMPDIR: {error.strerror}"
            raise SourceError("source_failed", message) from None
        self.server_time = download.get_header_time("Date") if download else 0
        modification_time = download.get_header_time("Last-Modified") if download else 0
        self.age_s = max(self.server_time - modification_time, 0) if modification_time else 0
        self._url = self._find_next_url(download) if download else None
        return None if self._has_end_text else download

    def _download_page(
        self, url: httpx.URL, validators: Validators | None, files: ExitStack
    ) -> Download | None:
        request = Request(url, self._build_headers(), self._build_body(), self._name)
        coroutine = self._client.download_document(request, validators, files)
        remaining_s = max(self._deadline - time.perf_counter(), 1e-3)
        return self._runner.run(asyncio.wait_for(coroutine, remaining_s))

    def _find_next_url(self, download: Download) -> httpx.URL | None:
        mapping, link = self._mapping, download.find_next_link()
        has_placeholder = self._uses_placeholder(*PAGE_PLACEHOLDERS)
        summary = None
        if mapping and (
            mapping.next_page
            or has_placeholder
            or link
            or self.request_count > 1
            or self._must_be_complete
            or (self._uses_placeholder("since") and not self._reader.page_names)
        ):
            summary = self._reader.summarize_page(download.content, self._name)
        next_page = summary.next_page if summary and summary.next_page != "false" else ""
        if summary:
            previous_count = self._last_record_count
            self._check_page(download, summary, bool(next_page or link))
            is_end = self._has_end_text or not (summary.record_count or next_page or link)
            if is_end and self.request_count > 1 and not self.is_end_uncertain:
                self._save_end_page(download, summary, previous_count)
            if self._has_end_text:
                return None
        if has_placeholder:
            record_count = summary.record_count if summary else 0
            self._values["page"] += 1
            self._values["offset"] += record_count
            self._values["page_token"] = next_page
            self._is_page_promised = bool(next_page)
            has_more = next_page if mapping and mapping.next_page else record_count
            return self._build_url(self._url_template) if has_more else None
        is_empty = summary is not None and summary.is_empty
        self._empty_page_count = (self._empty_page_count + 1) * is_empty
        if not (link := next_page or link) or self._empty_page_count == MAX_EMPTY_PAGE_COUNT:
            return None
        self._is_page_promised = True
        return self._client.resolve_link(download.response.url, link, self._build_body())

    def _check_page(self, download: Download, summary: PageSummary, has_next_page: bool) -> None:
        """Some servers send an error with the status 200. It must not count as the last page."""
        reader, previous_count = self._reader, self._last_record_count
        # Without a promise of more, the page after a shorter one is beyond the end.
        is_beyond_end = (
            not self._is_page_promised and self._last_record_count < self._max_record_count
        )
        self._last_record_count = summary.record_count
        self._max_record_count = max(self._max_record_count, summary.record_count)
        if summary.is_data:
            reader.page_names |= summary.names
        elif not (has_next_page or is_beyond_end) and (
            self.request_count > 1 or self._must_be_complete
        ):
            # JSON that has announced this page must give it a list, or at least nothing else.
            is_list_expected = self._is_page_promised and summary.has_record_list is False
            self.end_text = _read_text_without_numbers(download)
            is_ordinary = self.request_count > 1 and reader.end_page[0] == self.end_text
            # XML does not tell an empty list from an absent one, unless its root is that list.
            is_xml = self._mapping is not None and self._mapping.format == "xml"
            lacks_list = summary.has_record_list is False or (is_xml and len(summary.names) > 1)
            lacks_list |= summary.is_blank
            self.is_end_uncertain = lacks_list and self._must_be_complete and not is_ordinary
            if not summary.names <= (set() if is_list_expected else reader.page_names):
                if self._is_end_text(download, previous_count):
                    self._has_end_text = True
                    return
                message = (
                    f"page {self.request_count} of {self._name} lacks the mapping's records, and "
                    "may be an error page"
                )
                detail = f"{message}; it has {', '.join(sorted(summary.names)):.200}"
                raise SourceError("source_malformed", message, detail)

    def _save_end_page(self, download: Download, summary: PageSummary, previous_count: int) -> None:
        """An error can follow a shorter page too, and must not become the feed's usual end."""
        text = _read_text_without_numbers(download)
        is_checked = (
            self._has_end_text or summary.is_data or summary.names <= self._reader.page_names
        )
        if self._get_recent_end_text() in (None, text) and (
            is_checked or self._is_end_text(download, previous_count)
        ):
            self._reader.end_page = text, time.monotonic()

    def _get_recent_end_text(self) -> bytes | None:
        text, end_time = self._reader.end_page
        min_age_s = max(MIN_END_TEXT_AGE_S, 10 * (self._settings.every or 0))
        return text if time.monotonic() - end_time < min_age_s else None

    def _is_end_text(self, download: Download, previous_count: int) -> bool:
        """Tell a text such as "No records found" from an error. A new text takes three requests.

        The next page must have that text too, the previous page of `previous_count` records must
        still be readable, and this page must then have the text again.
        """
        if not (
            self._mapping
            and self._mapping.format == "csv"
            and not self._mapping.next_page
            and self._uses_placeholder("page", "offset")
            and download.size <= MAX_END_TEXT_BYTES
        ):
            return False
        text, values = _read_text_without_numbers(download), self._values
        if (end_text := self._get_recent_end_text()) is not None:
            return text == end_text
        # A server may fail for all deep pages of a backlog, which would pass the three requests.
        if not previous_count or (self._must_be_complete and self.request_count > 2):
            return False

        def fetch_neighbor(distance: int) -> Download | None:
            page, offset = values["page"] + distance, values["offset"] + distance * previous_count
            self._values = values | {"page": page, "offset": offset}
            try:
                return self._download_page(self._build_url(self._url_template), None, files)
            finally:
                self._values = values

        with suppress(SourceError, OSError), ExitStack() as files:
            return bool(
                _read_text_without_numbers(fetch_neighbor(1)) == text
                and (previous := fetch_neighbor(-1))
                and self._reader.summarize_page(previous.content, self._name).is_data
                and _read_text_without_numbers(fetch_neighbor(0)) == text
            )
        return False

    def _uses_placeholder(self, *names: str) -> bool:
        return not (self._is_table or self._settings.list_placeholders().isdisjoint(names))

    def _build_url(self, template: str) -> httpx.URL:
        try:
            return httpx.URL(self._expand_template(template, lambda text: quote(text, safe="")))
        except httpx.InvalidURL:
            raise SourceError("source_failed", f"the URL of {self._name} is invalid") from None

    def _build_body(self) -> bytes | None:
        if self._is_table or (body := self._settings.body) is None:
            return None
        headers = (header.lower() for header in self._settings.headers)
        content_type = next((x for x in headers if x.startswith("content-type:")), "")
        encode = next((item for word, item in TOKEN_ENCODERS.items() if word in content_type), str)
        return self._expand_template(body, encode, {"page_token"}).encode()

    def _build_headers(self) -> dict[str, str]:
        fields = (header.partition(":") for header in self._settings.headers)
        headers = {name: self._expand_template(value).strip() for name, _, value in fields}
        if self._settings.username and not self._settings.mqtt:  # the login is the broker's
            headers["Authorization"] = f"Basic {self._credentials.encode_basic_token()}"
        return headers

    def _expand_template(
        self, template: str, encode: Callable[[str], str] = str, names: set[str] | None = None
    ) -> str:
        """`encode` applies to the placeholders in `names`, or to all."""

        def expand_placeholder(name: str, time_format: str | None) -> str:
            text = self._format_placeholder(name, time_format)
            return encode(text) if names is None or name in names else text

        return PLACEHOLDER_PATTERN.sub(lambda match: expand_placeholder(*match.groups()), template)

    def _format_placeholder(self, name: str, time_format: str | None) -> str:
        if (timestamp := self._times.get(name)) is None:
            return str(self._values[name])
        if time_format in ("unix", "unix_ms"):
            return str(timestamp * (1000 if time_format == "unix_ms" else 1))
        moment = datetime.fromtimestamp(timestamp, self._zone if time_format else UTC)
        return moment.strftime(time_format or "%Y-%m-%dT%H:%M:%SZ")


def _read_text_without_numbers(download: Download | None) -> bytes | None:
    """The text may have the page's number, or the time."""
    if download is None:
        return None
    content = download.content.read(MAX_END_TEXT_BYTES)
    download.content.seek(0)
    return re.sub(rb"\d+", b"", content).strip()
