"""Where a server gets what it serves: from its own worker, or from its site's trainer."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Protocol

from splitcast.http.request_parser import Request
from splitcast.http.server_table import ServerTable
from splitcast.ipc.shared_publication import PublicationReader, ServedForecast
from splitcast.ipc.shared_record import SharedRecord
from splitcast.schema.status import SiteStatus
from splitcast.settings.site_configuration import SiteConfiguration


class ForecastSource(Protocol):
    """Supplies the forecast, the status and the tokens that a server may serve now.

    The methods run on the event loop and must not block. Their defaults suit a site without
    replicas. `replica.replica.Replica` overrides them all.
    """

    def get_forecast(self) -> ServedForecast | None:
        """Return the forecast that is valid now, or None while the site must not answer."""
        raise NotImplementedError

    def get_record(self) -> SharedRecord:
        """Return the record from which a `PublicationReader` gets the same forecast."""
        raise NotImplementedError

    def is_replicated(self) -> bool:
        return False

    def limit_responses(self, table: ServerTable) -> None:
        """Keep the send limit in `table` current from now on. Repeated calls do nothing."""
        return None

    def wait_for_forecast(self) -> asyncio.Future[None] | None:
        """Return a future if a missing forecast is expected soon."""
        return None

    def has_current_access(self) -> bool:
        """Return False while this server may lack a change of the tokens."""
        return True

    def wait_for_access(self) -> asyncio.Future[None] | None:
        """Return a future if the current tokens are expected soon."""
        return None

    def has_caught_up(self) -> bool:
        return True

    def build_status(self, local_status: SiteStatus) -> SiteStatus:
        """Return the site's status, given that of this server's worker."""
        return local_status

    def run_request(
        self, request: Request, start_request: Callable[[], Awaitable[bytes]]
    ) -> Awaitable[bytes]:
        """Call `start_request` once the worker's stores and documents are current."""
        return start_request()

    def request_document_update(self) -> None:
        """Bring the documents on this server's disk up to date, in the background."""
        return None

    def get_document_version(self) -> object:
        """Return an object whose identity changes with each such update."""
        return None

    def apply_committed_access(self, configuration: SiteConfiguration) -> SiteConfiguration:
        """Return the configuration to serve, whose tokens and neighbors may be newer."""
        return configuration

    async def flush_stores(self) -> None:
        """Prepare the stores for commands that read them after the site has stopped."""
        return None


class LocalForecastSource(PublicationReader, ForecastSource):
    """The publication of this server's own worker."""
