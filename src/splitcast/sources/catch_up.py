"""Requests the gaps of a feed with history, in bounded pieces between its live polls.

If the request has {{now}}, a gap is requested in windows, the newest first, and each finished
window is saved as progress. Otherwise it is one reply, of any number of pages.
"""

import shutil
import tempfile
import time
from collections.abc import Generator, Iterator
from contextlib import ExitStack, closing
from itertools import pairwise
from typing import IO, NamedTuple

import xxhash
from msgspec.structs import replace

from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.schema.time_grid import HOUR_S
from splitcast.sources.documents import DocumentReader
from splitcast.sources.held_documents import DROP_REPORT_DURATION_S
from splitcast.sources.http_client import MAX_MEMORY_BYTES, Download
from splitcast.sources.http_pages import MAX_PAGE_COUNT, REPLY, PageFetcher
from splitcast.sources.polls import Poll, SourceClock, SourceError
from splitcast.sources.row_limit import RowLimit, Window
from splitcast.sources.window_length import WindowLength
from splitcast.storage.readings.operations import SourceProgress

PIECE_DURATION_S = 1.0  # of the requests whose pages are stored together
MAX_PIECE_BYTES = 16_000_000  # unless one page is larger
MAX_REPLY_PAGE_COUNT = 1_000_000
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 2.0, 600.0
# Of windows in a row that a feed refuses although it then accepts the present as {{now}}
MAX_REFUSAL_COUNT = 2
# A body without a list of records may be an error, so it ends a window only after this time.
EMPTY_BODY_DURATION_S, EMPTY_BODY_RETRY_DELAY_S = 600.0, 60.0


class _Request(NamedTuple):
    start: int
    end: int
    since: int
    is_bounded: bool  # otherwise {{now}} is the present, and not `end`


class _Rows(NamedTuple):
    """Those of one reply."""

    record_count: int
    oldest: int
    newest: int

    def add_poll(self, poll: Poll) -> "_Rows":
        oldest = min(self.oldest, poll.find_oldest_timestamp() or self.oldest)
        newest = max(self.newest, poll.find_newest_timestamp())
        return _Rows(self.record_count + poll.count_records(), oldest, newest)


class CatchUp:
    """Owns the progress of a URL with {{since}}."""

    def __init__(
        self, reader: DocumentReader, clock: SourceClock, progress: SourceProgress
    ) -> None:
        self._reader, self._clock, self.progress = reader, clock, progress
        self._interval_s = reader.task.configuration.manifest.parameters.interval_s
        self._length = WindowLength(reader.settings.overlap, self._interval_s)
        self._has_upper_bound = "now" in reader.settings.list_placeholders()
        self._was_window_refused, self._refusal_count = False, 0
        self._pieces: Generator[Poll, None, None] | None = None  # of the current window
        self._retry_delay_s, self._retry_time = MIN_RETRY_DELAY_S, 0.0
        self._error: SourceError | None = None
        # By window: the monotonic time of its first empty body, and the progress's timestamp then
        self._empty_windows: dict[tuple[int, int], tuple[float, int]] = {}
        self._row_limit = RowLimit(reader.task.source.mapping, self._interval_s)
        self._is_verifying = False  # the gaps only check a live reply, and none has failed
        self._loss: tuple[float, SourceError] | None = None  # with the end of its report

    def close(self) -> None:
        if self._pieces:
            self._pieces.close()

    def get_position(self) -> int:
        """Return the time from which live polls continue, or 0 before the first reading."""
        now = int(time.time())  # a gap may have been saved while the clock was ahead
        return max([self.progress.timestamp, *(min(end, now) for _, end in self.progress.gaps)])

    def compute_since(self, timestamp: int) -> int:
        since = timestamp - self._reader.settings.overlap
        return int(since // self._interval_s * self._interval_s)

    def record_live_poll(self, poll: Poll, start: int, has_pages: bool) -> None:
        """`poll` has requested all from `start`. A gap remains if that is after the position."""
        progress, position = self.progress, self.get_position()
        oldest, newest = poll.find_oldest_timestamp(), poll.find_newest_timestamp()
        may_be_limited = self._row_limit.observe_live_reply(poll.count_records(), newest - start)
        may_be_limited &= self._has_upper_bound and not has_pages
        # The feed had a reading at the position, so a reply without it lacks its oldest rows.
        is_cut = self.compute_since(start) < position == progress.timestamp
        is_cut &= oldest > position + self._interval_s
        if not position:
            progress = replace(progress, first_timestamp=start) if newest else progress
        elif position < start or (self._has_upper_bound and (may_be_limited or is_cut)):
            self._is_verifying = position >= start and not is_cut and not progress.gaps
            end = max(newest, int(time.time())) if may_be_limited else max(start, oldest * is_cut)
            progress = replace(progress, gaps=(*progress.gaps, (position, end)))
        elif is_cut:
            self._report_loss(position, oldest)
        self._save_progress(poll, progress)

    def get_retry_time(self) -> float | None:
        """Return the monotonic time of the next piece, or None without a gap."""
        return self._retry_time if self.progress.gaps else None

    def fetch_piece(self) -> Poll:
        # Live polls cover what follows both the present and the newest reading.
        limit = max(int(time.time()), self.progress.timestamp)
        start, end = self.progress.gaps[0]
        self._pieces = self._pieces or self._iterate_window((min(start, limit), min(end, limit)))
        if poll := next(self._pieces, None):
            return poll
        self._pieces = None
        return Poll(has_backlog=True)

    def list_errors(self) -> list[SourceError]:
        errors = [self._loss[1]] if self._loss and time.monotonic() < self._loss[0] else []
        if not (gaps := self.progress.gaps) or self._is_verifying:
            return errors
        start, end = min(x[0] for x in gaps), max(x[1] for x in gaps)
        span = f"from {format_timestamp(start)} to {format_timestamp(end)}"
        message = f"readings {span} are yet to be fetched"
        return [*errors, SourceError("source_behind", message), *filter(None, [self._error])]

    def _report_loss(self, start: int, end: int) -> None:
        span = f"between {format_timestamp(start)} and {format_timestamp(end)}"
        message = (
            f"the feed has sent no readings {span}; if it has some and limits its rows, use pages"
        )
        error = SourceError("source_dropped", message + " or {{now}}")
        self._loss = time.monotonic() + DROP_REPORT_DURATION_S, error

    def _iterate_window(self, gap: Window) -> Generator[Poll, None, None]:
        request = self._plan_request(gap)
        start, end, since, is_bounded = request
        piece_count, start_time, rows, ends, last = 0, time.monotonic(), _Rows(0, end, 0), [], []
        try:
            until = end if is_bounded else 0
            with closing(PageFetcher(self._reader, since, until, must_be_complete=True)) as fetcher:
                for poll in self._iterate_pieces(fetcher):
                    wait = self._reader.find_wait(poll.results)
                    if wait and wait.valid_time <= end:
                        raise SourceError("source_waiting", "past readings wait for the clock")
                    if poll.find_newest_timestamp() > end + self._reader.settings.overlap + HOUR_S:
                        self._has_upper_bound &= not is_bounded  # {{now}} has another purpose
                    piece_count, rows = piece_count + 1, rows.add_poll(poll)
                    self._save_progress(poll, self.progress)
                    yield poll
            if fetcher.is_end_uncertain and not self._confirm_empty_body(start, end, fetcher):
                last = [(start, end)]
            else:
                is_quick = piece_count == 1 and time.monotonic() - start_time < PIECE_DURATION_S
                last = self._observe_reply(request, rows, fetcher.request_count > 1, is_quick)
                ends = [] if last else self._list_missing_ends(start, end, rows, is_bounded)
                self._row_limit.add_ends(ends * is_bounded)
            self._error, self._retry_delay_s = None, MIN_RETRY_DELAY_S
        except SourceError as error:
            self._observe_failure(error, request)
            last = [(start, end)]  # so that it holds up no other window
        remaining = [(gap[0], start)] * (gap[0] < start)
        gaps = self._row_limit.remove_whole_windows(
            (*ends, *remaining, *self.progress.gaps[1:], *last)
        )
        self._save_progress(poll := Poll(has_backlog=True), replace(self.progress, gaps=gaps))
        if not gaps:
            self._empty_windows.clear()
            self._length = WindowLength(self._reader.settings.overlap, self._interval_s)
            self._was_window_refused, self._refusal_count = False, 0
        yield poll

    def _plan_request(self, gap: Window) -> _Request:
        # A feed may refuse a {{now}} in the past, so the attempt after a refusal has the present.
        is_bounded = self._has_upper_bound and not self._was_window_refused
        if is_bounded and self._row_limit.is_half(gap):
            return _Request(*gap, (gap[0] // self._interval_s - 1) * self._interval_s, True)
        start = max(gap[0], gap[1] - self._length.seconds) if is_bounded else gap[0]
        return _Request(start, gap[1], self.compute_since(start), is_bounded)

    def _list_missing_ends(
        self, start: int, end: int, rows: _Rows, is_bounded: bool
    ) -> list[Window]:
        """A feed's limit may count other records than the rows, so RowLimit may not notice it."""
        windows = [(rows.newest, end)] * (start < rows.newest < end - self._interval_s)
        lacks_start = start + self._interval_s < rows.oldest < end - self._interval_s
        return windows + [(start, rows.oldest)] * (is_bounded and lacks_start)

    def _observe_reply(
        self, request: _Request, rows: _Rows, has_pages: bool, is_quick: bool
    ) -> list[Window]:
        """Return the windows to request again, since the reply may be cut off."""
        (start, end, since, is_bounded), limit = request, self._row_limit
        is_tie, is_half = rows.record_count <= limit.max_count, limit.is_half((start, end))
        is_doubtful = limit.observe_count(rows.record_count) and not has_pages
        if not is_bounded:
            lacks_start = rows.oldest > start + self._interval_s
            self._refusal_count += 1
            if self._has_upper_bound and self._refusal_count < MAX_REFUSAL_COUNT:
                self._was_window_refused = False
                return [(start, end)] * (is_doubtful or lacks_start)
            if lacks_start and rows.newest:
                self._report_loss(start, rows.oldest)
            return []
        self._refusal_count = 0
        # A shorter range would not help if the feed does not keep to this one.
        excess_s = max(since - rows.oldest, rows.newest - end, 2 * self._interval_s)
        first = start if is_half else since
        is_doubtful &= end - first > excess_s
        if is_doubtful and not is_half:
            self._length.observe_doubt(end - start, is_quick, is_tie, limit.share)
        elif not is_half:
            self._length.observe_success(is_quick)
        ends = self._list_missing_ends(start, end, rows, True)
        return limit.divide_window(first, end, rows.record_count, ends) if is_doubtful else []

    def _confirm_empty_body(self, start: int, end: int, fetcher: PageFetcher) -> bool:
        """Return whether the window has kept its empty body while the feed sent new readings."""
        now, timestamp = time.monotonic(), self.progress.timestamp
        windows = self._empty_windows.items()
        if not (first := next((x for key, x in windows if key[0] <= start <= end <= key[1]), None)):
            self._empty_windows[start, end] = now, timestamp
            return False
        if now - first[0] >= EMPTY_BODY_DURATION_S and timestamp > first[1]:
            if fetcher.request_count > 1:
                self._reader.end_page = fetcher.end_text, now
            return True
        self._retry_time = now + min(
            max(now - first[0], MIN_RETRY_DELAY_S), EMPTY_BODY_RETRY_DELAY_S
        )
        return False

    def _observe_failure(self, error: SourceError, request: _Request) -> None:
        self._error, self._is_verifying = error, False
        is_refused = error.code == "source_refused" and not error.is_unrelated_to_request
        self._was_window_refused = request.is_bounded and is_refused and not error.retry_after_s
        if request.is_bounded:
            self._length.observe_failure(error, request.end - request.start)
        self._retry_time = time.monotonic() + max(self._retry_delay_s, error.retry_after_s)
        self._retry_delay_s = min(2 * self._retry_delay_s, MAX_RETRY_DELAY_S)

    def _iterate_pieces(self, fetcher: PageFetcher) -> Iterator[Poll]:
        """If a reading may have records on several pages, only the last piece has results."""
        reader, digests = self._reader, set[int]()
        first_source_time = self._clock.create_source_time()
        with tempfile.TemporaryFile() as file:
            spooled = _SpooledPages(file)
            while not fetcher.is_finished:
                poll = Poll(source_time=self._clock.create_source_time(), has_backlog=True)
                with ExitStack() as files:
                    pages = [item.content for item in self._fetch_pages(fetcher, files, digests)]
                    if spooled or (reader.has_multi_record_readings and not fetcher.is_finished):
                        for page in pages:
                            spooled.append_page(page)
                    elif pages:
                        poll.results = reader.parse_documents(pages, REPLY)
                if spooled and fetcher.is_finished:
                    poll.source_time = first_source_time
                    poll.results = reader.parse_backlog(spooled, REPLY)
                yield poll

    def _fetch_pages(
        self, fetcher: PageFetcher, files: ExitStack, digests: set[int]
    ) -> list[Download]:
        """`digests` are those of the reply's earlier pages."""
        timeout_s, downloads = self._reader.settings.timeout, list[Download]()
        deadline = time.perf_counter() + PIECE_DURATION_S
        while download := fetcher.fetch_page(files, timeout_s, timeout_s):
            downloads.append(download)
            digest = xxhash.xxh3_64()
            while content := download.content.read(MAX_MEMORY_BYTES):
                digest.update(content)
            download.content.seek(0)
            digest.update(download.find_next_link().encode())
            is_repeated = digest.intdigest() in digests and not fetcher.is_finished
            if is_repeated or fetcher.request_count > MAX_REPLY_PAGE_COUNT:
                raise SourceError("source_too_large", f"the pages of {REPLY} do not end")
            digests.add(digest.intdigest())
            is_full = (
                len(downloads) == MAX_PAGE_COUNT or sum(x.size for x in downloads) > MAX_PIECE_BYTES
            )
            if fetcher.is_finished or is_full or time.perf_counter() > deadline:
                break
        return downloads

    def _save_progress(self, poll: Poll, progress: SourceProgress) -> None:
        timestamp = max(progress.timestamp, poll.find_newest_timestamp())
        if (progress := replace(progress, timestamp=timestamp)) != self.progress:
            self.progress = poll.progress = progress


class _SpooledPages:
    """Pages in one temporary file. They can be iterated several times, and only one is open."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file, self._offsets = file, [0]

    def __len__(self) -> int:
        return len(self._offsets) - 1

    def __iter__(self) -> Iterator[IO[bytes]]:
        self._file.seek(0)
        for start, end in pairwise(self._offsets):
            with tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES) as page:
                for offset in range(start, end, MAX_MEMORY_BYTES):
                    page.write(self._file.read(min(MAX_MEMORY_BYTES, end - offset)))
                page.seek(0)
                yield page

    def append_page(self, page: IO[bytes]) -> None:
        shutil.copyfileobj(page, self._file)
        self._offsets.append(self._file.tell())
