"""What the HTTP API needs of a site's two processes."""

import asyncio
from collections.abc import Callable, Iterator, Mapping, Sequence
from math import inf
from typing import Protocol

from msgspec import Struct

from splitcast.api.request_parser import Request
from splitcast.engine.forecast import Forecast
from splitcast.engine.status import SiteStatus
from splitcast.history.history import History
from splitcast.ingest.report import ParsedReadings
from splitcast.region.readings import ReadingBlock, ReadingParts
from splitcast.region.site_configuration import SiteConfiguration
from splitcast.storage.operations import Operation, OperationResult
from splitcast.storage.posts import RequestKey


class Tags(Struct, gc=False):
    """What changes with every step of a forecast, and for how long that stays valid."""

    content: object  # equal for forecasts that differ only in their steps
    step: int
    neighbor_steps: dict[str, int]
    expiry_time: float = inf  # on `read_monotonic`
    # The forecast is current while `versions[0] == version`. By default, ask for every request.
    versions: Sequence[int] = (0,)
    version: int = -1


class ServingBackend(Protocol):
    """The server's. The methods run on the event loop and must not block."""

    @property
    def configuration(self) -> SiteConfiguration:
        """The current configuration. Call ApiServer.reload after replacing it."""

    def get_forecast(self) -> Forecast | None:
        """Return the forecast that is valid now, or None while the site must not answer."""

    def get_tags(self) -> Tags | None:
        """Describe the result of `get_forecast`, which costs much more after a new step."""

    def wait_for_forecast(self) -> asyncio.Future[None] | None:
        """Without a forecast, requests wait for the returned future. With None they get 503."""

    def has_current_access(self) -> bool:
        """Return False while a replica may lack a change of the tokens."""

    def wait_for_access(self) -> asyncio.Future[None] | None:
        """Like `wait_for_forecast`, for requests that arrive without current access settings."""

    def has_replicas(self) -> bool:
        """Return whether another server can accept the site's posts too."""

    def is_catching_up(self) -> bool:
        """Return whether a restart of the next replica must wait for this one."""

    def is_forecast_outdated(self) -> bool:
        """Return whether no worker has renewed the forecast, and its origin is 2 intervals old."""

    def get_status(self) -> SiteStatus:
        """Return the site's current state and counters."""

    def get_worker_pid(self) -> int | None:
        """Return None while the site has no worker."""

    def forward_request(self, request: Request) -> asyncio.Future[bytes]:
        """Return a future of the result of `answer_worker_request` in the worker."""


class SiteBackend(Protocol):
    """The worker's. Several threads call the methods."""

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
