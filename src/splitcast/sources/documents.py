"""Decompresses and parses the documents that a source has fetched."""

import gzip
import time
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import IO, TYPE_CHECKING, NamedTuple, cast

from splitcast.errors import InputError, StorageError
from splitcast.ingest.formats.mapped_format import create_record_reader
from splitcast.ingest.parser import WORKBOOK_SIGNATURES, ReadingsParser, create_site_parser
from splitcast.ingest.request import GZIP_SIGNATURE
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.source import find_options
from splitcast.sources.messages import SourceTask
from splitcast.sources.polls import SourceError

if TYPE_CHECKING:
    from splitcast.ingest.formats.datex_site_table import SiteTable

MAX_CELL_COUNT = 100_000_000
MAX_GZIP_LAYER_COUNT = 2  # a .gz file that is sent with Content-Encoding: gzip
READ_SIZE = 1 << 20


class PageSummary(NamedTuple):
    record_count: int
    next_page: str


class DocumentReader:
    """Parses documents by the rules of posts, and keeps their DATEX II site table."""

    def __init__(self, task: SourceTask) -> None:
        assert task.source.pull
        self._task, self.settings = task, task.source.pull
        self.max_size = self.settings.max_megabytes * 1_000_000
        self._site_table: SiteTable = {}

    @property
    def has_site_table(self) -> bool:
        return bool(self._site_table)

    @property
    def has_mapping(self) -> bool:
        return self._task.source.mapping is not None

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

    def load_site_table(self, stream: IO[bytes], name: str) -> bool:
        """Keep a site table in `stream`. Return whether the document has nothing else."""
        parser = self._create_parser(stream)
        with _name_errors(name):
            return parser.load_site_table(stream, name)

    def parse_documents(self, pages: Sequence[IO[bytes]], name: str) -> list[ParsedReadings]:
        """With a mapping, `pages` are one input."""
        if len(pages) > 1 and self._task.source.lane_column and not self.has_mapping:
            message = f"{name} has several pages, whose lanes need a mapping, not --lane-column"
            raise SourceError("source_malformed", message)
        results = []
        with _name_errors(name):
            if self._task.source.mapping:
                return [self._create_parser(pages[0]).parse_pages(pages, name)]
            for stream in pages:
                parser = self._create_parser(stream)
                if self.settings.table_url or not parser.load_site_table(stream, name):
                    results.append(parser.parse_stream(stream, name))
                    parser.sum_remaining_parts()
        return results

    def summarize_page(self, stream: IO[bytes], name: str) -> PageSummary:
        parser = self._create_parser(stream)
        assert parser.mapping
        with _name_errors(name):
            reader = create_record_reader(parser.mapping, parser.context)
            for _ in reader.iterate_records(stream):
                pass
        stream.seek(0)
        return PageSummary(reader.outer_record_count, reader.next_page)

    def _create_parser(self, stream: IO[bytes]) -> ReadingsParser:
        """A workbook cannot be posted, so it is read like a file."""
        max_cell_count = None if _peek_signature(stream) in WORKBOOK_SIGNATURES else MAX_CELL_COUNT
        source, configuration = self._task.source, self._task.configuration
        parser = create_site_parser(source, configuration, time.time(), max_cell_count)
        parser.has_store, parser.site_table = True, self._site_table
        return parser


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
