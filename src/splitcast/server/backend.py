"""What the HTTP API needs of the process that runs it."""

import asyncio
from typing import Protocol

from splitcast.http.request_parser import Request
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.schema.status import SiteStatus
from splitcast.settings.site_configuration import SiteConfiguration


class ServingBackend(Protocol):
    """What every server process needs. The methods run on the event loop and must not block."""

    @property
    def configuration(self) -> SiteConfiguration:
        """The current configuration. Call ApiServer.reload after replacing it."""

    def get_forecast(self) -> ServedForecast | None:
        """Return the forecast that is valid now, or None while the site must not answer."""

    def wait_for_forecast(self) -> asyncio.Future[None] | None:
        """Without a forecast, requests wait for the returned future. With None they get 503."""

    def has_current_access(self) -> bool:
        """Return False while a replica may lack a change of the tokens."""

    def wait_for_access(self) -> asyncio.Future[None] | None:
        """Like `wait_for_forecast`, for requests that arrive without current access settings."""

    def has_replicas(self) -> bool:
        """Return whether another server can accept the site's posts too."""

    def list_problem_messages(self) -> list[str]:
        """Return the problems that may explain why no forecast is served."""

    def forward_request(self, request: Request) -> asyncio.Future[bytes]:
        """Return a future of the result of `answer_worker_request` in the worker."""


class SiteBackend(ServingBackend, Protocol):
    """What only the main server knows. `SiteServer` implements it."""

    def is_catching_up(self) -> bool:
        """Return whether a restart of the next replica must wait for this one."""

    def is_forecast_outdated(self) -> bool:
        """Return whether no worker has renewed the forecast, and its origin is 2 intervals old."""

    def get_status(self) -> SiteStatus:
        """Return the site's current state and counters."""

    def get_worker_pid(self) -> int | None:
        """Return None while the site has no worker."""
