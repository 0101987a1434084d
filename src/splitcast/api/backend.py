"""The interface between the HTTP API and the site process."""

import asyncio
from collections.abc import Callable, Mapping
from typing import Protocol

from splitcast.engine.forecast import Forecast
from splitcast.engine.status import SiteStatus
from splitcast.history.history import History
from splitcast.region.site_configuration import SiteConfiguration
from splitcast.storage.operations import Operation, OperationResult


class SiteBackend(Protocol):
    """The getters run on the event loop and must not block."""

    @property
    def configuration(self) -> SiteConfiguration:
        """The current configuration. Call ApiServer.reload after replacing it."""

    def get_forecast(self) -> Forecast | None:
        """Return the forecast that is valid now, or None while the site must not answer."""

    def wait_for_forecast(self) -> asyncio.Future[None] | None:
        """Without a forecast, requests wait for the returned future. With None they get 503."""

    def get_status(self) -> SiteStatus:
        """Return the site's current state and counters."""

    def get_history(self) -> History:
        """Return the readings from which the served forecasts are made."""

    def get_origin(self) -> int:
        """Return the current forecast origin, even while the site serves no forecast."""

    def update_file(self, name: str, transform: Callable[[bytes], bytes]) -> None:
        """Durably change a file of the site directory. transform may be called more than once."""

    def defer_ingest(self) -> None:
        """Block for a bounded time while parsing and storing readings would delay forecasts."""

    def preview_operation(self, operation: Operation) -> OperationResult:
        """Return the counts that `apply_operation` would return, and change nothing."""

    def count_posted_rows(self, accepted_count: int, rejection_counts: Mapping[str, int]) -> None:
        """Add the rows of one request to the status and the metrics."""

    def apply_operation(self, operation: Operation) -> OperationResult:
        """Block until the change of the reading store is durable, or raise StorageError."""
