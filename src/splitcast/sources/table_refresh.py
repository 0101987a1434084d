"""Fetches the DATEX II site table of --table-url on a thread, so that it delays no poll."""

import math
import threading
import time
from concurrent import futures
from contextlib import ExitStack, closing

from splitcast.ingest.formats.datex_site_table import SiteTable
from splitcast.sources.documents import DocumentReader
from splitcast.sources.http_client import Validators
from splitcast.sources.http_pages import TABLE, PageFetcher
from splitcast.sources.polls import SourceError

MIN_RETRY_DELAY_S = 2.0
MIN_TABLE_PERIOD_S = 600.0  # after records that do not fit the table
FETCH_WAIT_S = 0.1  # a small table then applies to the next document


class TableRefresher:
    """Keeps the reader's site table current, if the source has a table_url."""

    def __init__(self, reader: DocumentReader, is_dry_run: bool) -> None:
        self._reader = reader
        self._validators: Validators | None = None
        self._fetch: futures.Future[SiteTable] | None = None
        self._fetch_time = self._due_time = -math.inf
        self._retry_delay_s = MIN_RETRY_DELAY_S
        # Without any table, every record would have to be held.
        first_wait_s = FETCH_WAIT_S if reader.sites.table else reader.settings.timeout
        self._wait_s = None if is_dry_run else first_wait_s
        self.errors: list[SourceError] = []

    def refresh_table(self) -> None:
        """Adopt a table that has arrived, and request one if that is due. Call it regularly."""
        reader = self._reader
        if reader.needs_table and not self.errors:  # a record may belong to a newer table
            self._due_time = min(self._due_time, self._fetch_time + MIN_TABLE_PERIOD_S)
        reader.needs_table = False
        if reader.settings.table_url and not self._fetch and time.monotonic() >= self._due_time:
            self._fetch, self._fetch_time = futures.Future(), time.monotonic()
            self._due_time = self._fetch_time + reader.settings.table_every
            threading.Thread(target=self._run_fetch, args=[self._fetch], daemon=True).start()
            futures.wait([self._fetch], self._wait_s)
            self._wait_s = FETCH_WAIT_S
        if self._fetch and self._fetch.done():
            fetch, self._fetch = self._fetch, None
            self._adopt_table(fetch)

    def _adopt_table(self, fetch: "futures.Future[SiteTable]") -> None:
        try:
            self._reader.sites.merge_table(fetch.result())
            self.errors, self._retry_delay_s = [], MIN_RETRY_DELAY_S
        except SourceError as error:
            self.errors, delay_s = (
                [error],
                min(self._reader.settings.table_every, MIN_TABLE_PERIOD_S),
            )
            if not self._reader.sites.table:
                delay_s, self._retry_delay_s = (
                    min(self._retry_delay_s, delay_s),
                    2 * min(self._retry_delay_s, delay_s),
                )
            self._due_time = self._fetch_time + max(delay_s, error.retry_after_s)

    def _run_fetch(self, fetch: "futures.Future[SiteTable]") -> None:
        try:
            fetch.set_result(self._fetch_table())
        except Exception as error:  # the polling thread raises it
            fetch.set_exception(error)

    def _fetch_table(self) -> SiteTable:
        table: SiteTable = {}
        with ExitStack() as files, closing(PageFetcher(self._reader, is_table=True)) as fetcher:
            for page in (pages := fetcher.fetch_all_pages(self._validators, files)):
                table |= self._reader.read_site_table(page, TABLE)[0]
        if not table and (pages or not self._validators):
            raise SourceError("source_malformed", f"{TABLE} has no measurement site")
        self._validators = fetcher.validators
        return table
