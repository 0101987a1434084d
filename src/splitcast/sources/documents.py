"""Decompresses and parses the documents that a source has fetched."""

import gzip
import io
import math
import time
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from typing import IO, NamedTuple, cast

from splitcast.errors import InputError, StorageError
from splitcast.ingest.formats.datex_site_table import SiteTable
from splitcast.ingest.formats.expressions import format_value
from splitcast.ingest.formats.mapped_format import create_record_reader
from splitcast.ingest.parser import (
    HEAD_SIZE,
    SITE_TABLE_PATTERN,
    WORKBOOK_SIGNATURES,
    ReadingsParser,
    create_site_parser,
)
from splitcast.ingest.request import GZIP_SIGNATURE
from splitcast.ingest.samples.mapping import ALL_LANES, list_texts
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.source import find_options
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.sources.messages import SourceTask
from splitcast.sources.padding import Padding
from splitcast.sources.polls import ORDINARY_CAUSES, SourceError
from splitcast.sources.saved_lanes import SavedLanes
from splitcast.sources.site_tables import KnownSites

MAX_CELL_COUNT = 100_000_000
MAX_BACKLOG_CELL_COUNT = 10 * MAX_CELL_COUNT
MAX_GZIP_LAYER_COUNT = 2  # a .gz file that is sent with Content-Encoding: gzip
READ_SIZE = 1 << 20


class PageSummary(NamedTuple):
    record_count: int
    next_page: str
    names: frozenset[str]  # this and the next are fields of RecordReader
    has_record_list: bool | None
    is_empty: bool  # it has no records, and not merely none that pass a filter
    is_data: bool  # it has a record with a detector, or an empty list of records
    is_blank: bool  # its body is empty, or only white space


class Wait(NamedTuple):
    """Why some rows of an input are not stored yet, although they may become valid."""

    valid_time: float  # the Unix time of the first row in the future, or inf
    table_change_count: int | None  # of the site table that some records do not fit
    has_traffic: bool = False  # in any row in the future

    def has_future_rows(self) -> bool:
        return self.valid_time < math.inf

    def has_only_zeros(self) -> bool:
        return self.has_future_rows() and not self.has_traffic

    def needs_table(self) -> bool:
        return self.table_change_count is not None

    def omit_future_rows(self) -> "Wait | None":
        return Wait(math.inf, self.table_change_count) if self.needs_table() else None

    def describe_cause(self) -> str:
        if self.needs_table():
            return "a DATEX II site table that describes them"
        return f"the clock to reach {format_timestamp(self.valid_time)}"


class DocumentReader:
    """Parses documents by the rules of posts, and keeps their DATEX II site table.

    Only one thread may parse measured data. `documents` are those that the source has saved.
    """

    def __init__(self, task: SourceTask, documents: dict[str, bytes]) -> None:
        assert task.source.pull
        self.task, self.settings = task, task.source.pull
        self.max_size = self.settings.max_megabytes * 1_000_000
        self.sites, self.lanes = KnownSites(documents), SavedLanes(task, documents)
        self.padding = Padding(documents, task.configuration.manifest.parameters.interval_s)
        self.needs_table = False  # set by a record that does not fit the table
        self.page_names: set[str] = set()  # the names of the pages that were no error pages
        # The text of the last page that has ended a reply's pages, and its monotonic time
        self.end_page: tuple[bytes | None, float] = None, -math.inf

    @property
    def has_mapping(self) -> bool:
        return self.task.source.mapping is not None

    @property
    def has_multi_record_readings(self) -> bool:
        """Whether the lanes or the quantities of one reading may be on several pages."""
        if (mapping := self.task.source.mapping) is None:
            return bool(self.task.source.lane_column)
        return bool(mapping.lane) or any(item.where for item in mapping.get_quantities().values())

    def find_wait(self, results: list[ParsedReadings], is_retry: bool = False) -> Wait | None:
        """Return None if the input is finished: each row is accepted, or can never become valid.

        A row of an unknown detector is finished, since the source restarts with a new detector.
        With `is_retry`, the accepted rows may be earlier ones of the zeros that have waited.
        """
        valid_time = math.inf
        for item in results:
            follows_readings = item.accepted_count > 0 and not is_retry
            valid_time = min(valid_time, item.findings.future_rows.get_valid_time(follows_readings))
        has_traffic = any(item.findings.future_rows.has_traffic for item in results)
        if any(item.findings.unmatched_records for item in results):
            self.needs_table = True
            return Wait(valid_time, self.sites.change_count, has_traffic)
        return Wait(valid_time, None, has_traffic) if valid_time < math.inf else None

    def has_wait_ended(self, wait: Wait) -> bool:
        has_new_table = wait.table_change_count not in (None, self.sites.change_count)
        return has_new_table or time.time() >= wait.valid_time

    def check_size(self, size: int, name: str) -> None:
        if size > self.max_size:
            message = f"{name} has more than {self.settings.max_megabytes} MB"
            raise SourceError("source_too_large", message)

    def open_document(self, stream: IO[bytes], name: str) -> tuple[IO[bytes], int]:
        """Return the decompressed content and its size. This also verifies gzip's checksum."""
        size = stream.seek(0, 2)
        for _ in range(MAX_GZIP_LAYER_COUNT):
            if _peek_signature(stream)[:2] != GZIP_SIGNATURE:
                break
            stream, size = cast(IO[bytes], gzip.GzipFile(fileobj=stream, mode="rb")), 0
            try:
                while size <= self.max_size and (content := stream.read(READ_SIZE)):
                    size += len(content)
            except EOFError:
                raise SourceError("source_truncated", f"{name} is incomplete gzip data") from None
            except (gzip.BadGzipFile, zlib.error):
                raise SourceError("source_malformed", f"{name} is corrupt gzip data") from None
            self.check_size(size, name)
        self.check_size(size, name)
        stream.seek(0)
        return stream, size

    def may_have_site_table(self, stream: IO[bytes]) -> bool:
        """It reads only the beginning of `stream`, which may be gzipped."""
        with suppress(EOFError, gzip.BadGzipFile, zlib.error):
            for _ in range(MAX_GZIP_LAYER_COUNT):
                if _peek_signature(stream)[:2] == GZIP_SIGNATURE:
                    stream = cast(IO[bytes], gzip.GzipFile(fileobj=stream, mode="rb"))
            return bool(SITE_TABLE_PATTERN.search(stream.read(HEAD_SIZE)))
        return False

    def read_site_table(self, stream: IO[bytes], name: str) -> tuple[SiteTable, bool]:
        """Return the site table in `stream`, if any, and whether the document has nothing else."""
        parser = self._create_parser(stream)
        with _name_errors(name):
            is_only_table = parser.load_site_table(stream, name)
        return parser.site_table, is_only_table

    def parse_documents(
        self,
        pages: Sequence[IO[bytes]],
        name: str,
        source_time: int | None = None,
        max_start: float = math.inf,
        max_end: float = math.inf,
    ) -> list[ParsedReadings]:
        """With a mapping, `pages` are one input. `source_time` is that of a site table in them.

        A row that starts after the Unix time `max_start`, or ends after `max_end`, is future.
        """
        if self.has_mapping:
            parser = self._create_parser(pages[0], max_start, max_end)
            with _name_errors(name):
                return [parser.parse_pages(pages, name)]
        if len(pages) > 1 and self.task.source.lane_column:
            raise _build_lane_column_error(name)
        results = []
        for stream in pages:
            table, is_only_table = (
                ({}, False) if self.settings.table_url else self.read_site_table(stream, name)
            )
            if table:
                self.sites.merge_table(table, source_time)
            if not is_only_table:
                parser = self._create_parser(stream, max_start, max_end)
                parser.site_table = self.sites.table | table if table else self.sites.table
                with _name_errors(name):
                    results.append(parser.parse_stream(stream, name))
                    parser.sum_remaining_parts()
        return results

    def parse_independent_documents(self, contents: list[bytes]) -> ParsedReadings | None:
        """Parse small documents as one input, which is much faster than one at a time.

        Return None unless that gives the same readings, so unless no two concern the same one.
        """
        mapping = self.task.source.mapping
        if not (mapping and contents) or mapping.lane_count == ALL_LANES:
            return None
        if any(item.where for item in mapping.get_quantities().values()):
            return None
        try:
            pages = [self.open_document(io.BytesIO(content), "")[0] for content in contents]
            (result,) = self.parse_documents(pages, "a message")
        except SourceError:
            return None
        is_plain = result.rejection_counts.keys() <= ORDINARY_CAUSES and not result.duplicate_count
        is_plain &= not self.find_wait([result]) and len(result.list_periods()) < 2
        return result if is_plain else None

    def parse_backlog(self, pages: Iterable[IO[bytes]], name: str) -> list[ParsedReadings]:
        """Parse any number of pages as one input. Each is needed only until the next."""
        if not self.has_mapping:
            raise _build_lane_column_error(name)
        with _name_errors(name):
            return [self._create_limited_parser(MAX_BACKLOG_CELL_COUNT).parse_pages(pages, name)]

    def summarize_page(self, stream: IO[bytes], name: str) -> PageSummary:
        parser = self._create_parser(stream)
        assert parser.mapping
        with _name_errors(name):
            reader = create_record_reader(parser.mapping, parser.context)
            get_ids = [
                reader.compile_expression("detector", x)
                for x in list_texts(parser.mapping.detector)
            ]
            has_record = has_detector = False
            for record in reader.iterate_records(stream):
                has_record = True
                if record is not None and not has_detector:
                    has_detector = all(format_value(get_id(record)) for get_id in get_ids)
        stream.seek(0)
        is_blank = not (has_record or stream.read(HEAD_SIZE).strip())
        stream.seek(0)
        count = reader.outer_record_count
        is_empty = not (count or reader.has_filter)
        is_data = has_detector or (not has_record and bool(count or reader.has_record_list))
        names, has_record_list = reader.names, reader.has_record_list
        return PageSummary(
            count, reader.next_page, names, has_record_list, is_empty, is_data, is_blank
        )

    def _create_parser(
        self, stream: IO[bytes], max_start: float = math.inf, max_end: float = math.inf
    ) -> ReadingsParser:
        """A workbook cannot be posted, so it is read like a file."""
        is_workbook = _peek_signature(stream) in WORKBOOK_SIGNATURES
        parser = self._create_limited_parser(None if is_workbook else MAX_CELL_COUNT)
        parser.context = replace(parser.context, max_start=max_start, max_end=max_end)
        return parser

    def _create_limited_parser(self, max_cell_count: int | None) -> ReadingsParser:
        source, configuration = self.task.source, self.task.configuration
        parser = create_site_parser(source, configuration, time.time(), max_cell_count)
        parser.context = replace(parser.context, is_pulled=True, lane_history=self.lanes.history)
        parser.has_store = True
        return parser


def _build_lane_column_error(name: str) -> SourceError:
    message = f"{name} has several pages, whose lanes need a mapping, not --lane-column"
    return SourceError("source_malformed", message)


@contextmanager
def _name_errors(name: str) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        message = f"{name} is not readable"
        if options := find_options(str(error)):
            message += f"; it may need one of the options {', '.join(options)}"
        raise SourceError("source_malformed", message, str(error)) from None
    except MemoryError:
        raise SourceError("source_too_large", f"{name} does not fit in memory") from None
    except (StorageError, OSError):
        raise  # the document may be valid, so a message must not be acknowledged
    except Exception as error:  # a broker would send a message that ends the process again
        message = f"{name} is not readable ({type(error).__name__})"
        raise SourceError("source_malformed", message, f"{message}: {error}") from None


def _peek_signature(stream: IO[bytes]) -> bytes:
    stream.seek(0)
    signature = stream.read(4)
    stream.seek(0)
    return signature
