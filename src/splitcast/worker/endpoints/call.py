"""What the handler of a worker's endpoint gets."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Protocol

from splitcast.history.history import History
from splitcast.http.endpoint import ServerCall
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.schema.readings import ReadingBlock, ReadingParts
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.readings.operations import Operation, OperationResult
from splitcast.storage.readings.posts import RequestKey


class SiteBackend(Protocol):
    """`WorkerBackend` implements it. Several threads call the methods."""

    @property
    def post_configuration(self) -> SiteConfiguration:
        """The server's configuration, even while its history is still loading."""

    @property
    def configuration(self) -> SiteConfiguration:
        """The current configuration."""

    def get_history(self) -> History:
        """Return the readings from which the served forecasts are made."""

    def read_blocks(self, start: int, end: int) -> Iterator[ReadingBlock]:
        """Yield the stored readings in [start, end), under the current detector ids."""

    def get_origin(self) -> int:
        """Return the current forecast origin, even while the site serves no forecast."""

    def get_detector_flags(self) -> dict[str, list[str]]:
        """Return the flags of the newest forecast that this worker has published or archived."""

    def update_file(self, name: str, transform: Callable[[bytes], bytes]) -> None:
        """Durably change a file of the site directory. transform may be called more than once."""

    def preview_operation(self, operation: Operation) -> OperationResult:
        """Return the counts that `apply_operation` would return, and change nothing."""

    def observe_post(self, readings: ParsedReadings) -> None:
        """Note what a request shows about its feed. Call it before `store_post`."""

    def report_required_options(self, options: list[str]) -> None:
        """Raise a problem, since a request was refused or lost rows without these `options`."""

    def count_posted_rows(
        self, accepted_count: int, rejection_counts: Mapping[str, int], unknown_ids: list[str]
    ) -> None:
        """Add the rows of one request to the status and the metrics."""

    def store_post(
        self, contents: list[ReadingParts], key: RequestKey | None, arrival_time: float
    ) -> OperationResult:
        """Block until a request's `split_contents` are durable, or raise StorageError."""


@dataclass(frozen=True, slots=True)
class Call(ServerCall):
    """An authorized request, and the worker that answers it."""

    backend: SiteBackend
