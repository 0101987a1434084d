"""Polls a URL on its schedule. Between two polls, it stores what is held or missing."""

import gzip
import io
import math
import shutil
import time
from contextlib import ExitStack, closing
from functools import partial
from typing import IO

from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.samples import MAX_CLOCK_SKEW_S
from splitcast.ingest.samples.source import FILTERED_PAGES_MESSAGE
from splitcast.sources.catch_up import CatchUp
from splitcast.sources.documents import DocumentReader
from splitcast.sources.held_documents import HeldDocuments
from splitcast.sources.http_client import Validators
from splitcast.sources.http_pages import REPLY, PageFetcher
from splitcast.sources.polls import Poll, Polls, SourceClock, SourceError
from splitcast.sources.table_refresh import TableRefresher
from splitcast.storage.readings.operations import SourceProgress
from splitcast.storage.readings.source_state import SavedSource

MIN_RETRY_DELAY_S = 2.0
# A page that follows a full first one does not change the validators of that one.
MAX_VALIDATOR_AGE_S = 600.0
MAX_CLOCK_LAG_S = 30.0  # a row is published after its end, so a smaller lag rejects none
MAX_LIVE_BACKLOG_READING_COUNT = 200_000  # a larger backlog would delay the live readings


class UrlPuller:
    def __init__(self, reader: DocumentReader, saved: SavedSource, is_dry_run: bool) -> None:
        self._reader, self._settings = reader, reader.settings
        self._table = TableRefresher(reader, is_dry_run)
        self._held = HeldDocuments(reader, saved.documents)
        self._clock = SourceClock(saved.state.source_time)
        self._has_history = "since" in reader.settings.list_placeholders()
        progress = saved.state.progress if self._has_history else SourceProgress()
        self._catch_up = CatchUp(reader, self._clock, progress)
        self._validators: Validators | None = None
        self._validator_expiry_time = math.inf
        self._retry_delay_s, self._due_time = MIN_RETRY_DELAY_S, 0.0
        self._error: SourceError | None = None  # of the last live poll
        self._skips_backlog = not is_dry_run and self._has_large_backlog()

    def iterate_polls(self) -> Polls:
        with closing(self._catch_up):
            while True:
                self._table.refresh_table()
                start_time = time.monotonic()
                poll = self._run_live_poll()
                yield self._complete_poll(poll)
                self._table.refresh_table()
                # The backlog gets a share of the time even if the live polls are late.
                deadline = max(self._due_time, 2 * time.monotonic() - start_time)
                yield from map(self._complete_poll, self._iterate_backlog(deadline))
                time.sleep(max(self._due_time - time.monotonic(), 0))

    def _iterate_backlog(self, deadline: float) -> Polls:
        yield from self._held.iterate_retries()
        while True:
            retry_time = None if self._error else self._catch_up.get_retry_time()
            if self._held.has_due_entry():
                yield from self._held.iterate_retries()
            elif retry_time is None or retry_time > deadline:
                return
            else:
                if (delay_s := retry_time - time.monotonic()) > 0:
                    time.sleep(delay_s)
                yield self._hold_records(self._catch_up.fetch_piece())
            if time.monotonic() >= deadline:
                return

    def _run_live_poll(self) -> Poll:
        reader, every_s, overlap_s = self._reader, self._settings.every or 0, self._settings.overlap
        poll = Poll(source_time=self._clock.create_source_time(), is_whole_feed=True)
        now, position = int(time.time()), self._catch_up.get_position()
        start = max(now, position) if self._skips_backlog else position or now
        self._due_time = time.monotonic() + every_s
        if time.monotonic() >= self._validator_expiry_time:
            self._validators = None
        try:
            since, has_backlog = self._catch_up.compute_since(start), start < now - overlap_s
            fetcher = PageFetcher(reader, since, now, must_be_complete=has_backlog)
            with ExitStack() as files, closing(fetcher):
                pages = fetcher.fetch_all_pages(self._validators, files)
                content = (
                    None if self._has_history else _read_early_reply(pages, fetcher.server_time)
                )
                poll.results, is_padded = self._parse_pages(pages, fetcher.age_s)
        except SourceError as error:
            self._observe_failure(error, now - position)
            return poll
        wait = reader.find_wait(poll.results)
        wait = wait.omit_future_rows() if wait and is_padded else wait
        self._validators = None if wait and wait.has_future_rows() else fetcher.validators
        if pages:
            self._validator_expiry_time = time.monotonic() + max(MAX_VALIDATOR_AGE_S, 10 * every_s)
        if self._has_history:
            has_pages = fetcher.request_count > 1
            start = now if has_pages and fetcher.is_end_uncertain else start
            self._catch_up.record_live_poll(poll, start, has_pages)
        self._error, self._retry_delay_s, self._skips_backlog = None, MIN_RETRY_DELAY_S, False
        if content and wait and wait.valid_time <= fetcher.server_time:
            self._held.hold_document(poll, wait, content)
            return poll
        return self._hold_records(poll)

    def _parse_pages(
        self, pages: list[IO[bytes]], age_s: float
    ) -> tuple[list[ParsedReadings], bool]:
        """Also return whether the only page has padding, which stays that until it is replaced."""
        reader = self._reader
        if len(pages) != 1:
            return reader.parse_documents(pages, REPLY) if pages else [], False
        parse = partial(reader.parse_documents, pages, REPLY, None)
        return reader.padding.parse_input(parse, time.time() - age_s, age_s > MAX_CLOCK_SKEW_S)

    def _observe_failure(self, error: SourceError, backlog_s: int) -> None:
        """The backlog may be the cause, so the next poll leaves it to the catch-up."""
        is_repeated, self._error = self._error is not None, error
        is_too_large = error.code in ("source_too_large", "source_timeout")
        self._skips_backlog = is_too_large or is_repeated or backlog_s > self._settings.overlap
        if error.retry_after_s:
            self._due_time = time.monotonic() + error.retry_after_s
        elif error.code not in ("source_refused", "source_too_large"):
            # A feed without history must be fetched before its next update.
            self._due_time = min(self._due_time, time.monotonic() + self._retry_delay_s)
            self._retry_delay_s = min(2 * self._retry_delay_s, self._settings.every or 0)

    def _has_large_backlog(self) -> bool:
        configuration = self._reader.task.configuration
        backlog_s = time.time() - self._catch_up.get_position() - self._settings.overlap
        detector_count = len(configuration.manifest.sites[configuration.site_id].detectors)
        reading_count = backlog_s / configuration.manifest.parameters.interval_s * detector_count
        return reading_count > MAX_LIVE_BACKLOG_READING_COUNT

    def _hold_records(self, poll: Poll) -> Poll:
        """Future rows are not held. They may be placeholders, which a later reply replaces."""
        if wait := self._reader.find_wait(poll.results):
            self._held.hold_document(poll, wait._replace(valid_time=math.inf))
        poll.records_repetitions |= bool(self._held)  # a held record must not replace these values
        return poll

    def _complete_poll(self, poll: Poll) -> Poll:
        poll.errors += [
            *self._table.errors,
            *self._held.list_errors(),
            *self._catch_up.list_errors(),
        ]
        if self._reader.task.source.has_filtered_pages():  # an earlier release has saved it
            poll.errors.append(SourceError("source_malformed", FILTERED_PAGES_MESSAGE))
        poll.errors += filter(None, [self._error])
        poll.idle_s = max(self._due_time - time.monotonic(), 0)
        return poll


def _read_early_reply(pages: list[IO[bytes]], server_time: float) -> bytes | None:
    """Return a reply of one page, gzipped, if its Date shows that this host's clock is behind."""
    if len(pages) != 1 or server_time < time.time() + MAX_CLOCK_LAG_S:
        return None
    with gzip.GzipFile(
        fileobj=(buffer := io.BytesIO()), mode="wb", compresslevel=1, mtime=0
    ) as file:
        shutil.copyfileobj(pages[0], file)
    pages[0].seek(0)
    return buffer.getvalue()
