"""The calls between a site's main server and its extra servers."""

from collections.abc import Awaitable
from typing import NamedTuple, Protocol

from splitcast.http.endpoint import Endpoint
from splitcast.http.rate_limits import BucketRows
from splitcast.http.request_parser import Request
from splitcast.http.tls import Certificate
from splitcast.schema.region_parameters import RegionParameters
from splitcast.server.site_endpoints import ServerUsage
from splitcast.settings.routes import Route
from splitcast.settings.site_configuration import SiteSettings


class ExtraServerArguments(NamedTuple):
    """What an extra server inherits."""

    directory: str
    server_index: int
    channel_descriptor: int
    clients_descriptor: int  # of a socket over which it passes the sockets of forwarded changes
    listener_descriptor: int
    table_descriptor: int


class ServingState(NamedTuple):
    """What an extra server needs to answer as the main one does."""

    number: int  # rises with every change
    settings: SiteSettings
    routes: dict[str, Route]
    parameters: RegionParameters
    manifest_number: int  # rises with every change of the manifest, which is fetched separately
    certificate: Certificate | None  # the last valid one, whatever the files hold now
    bucket_rows: BucketRows
    record_path: str  # of the SharedRecord to serve from
    main_endpoints: list[Endpoint]  # that the main server answers itself; without their handlers


class MainServerInterface(Protocol):
    """The calls that an extra server makes in the main one."""

    async def fetch_state(self, known_number: int) -> ServingState | None:
        """Read changed files first. Return None if the state is still that of `known_number`."""

    def fetch_manifest(self) -> tuple[int, bytes]:
        """Return the number and the pickle of the current manifest."""

    def answer_request(self, request: Request, wait_start_time: float | None) -> Awaitable[bytes]:
        """With `wait_start_time`, the client's socket has been passed just before this call."""

    def list_problem_messages(self) -> list[str]: ...

    def report_start(self) -> None: ...

    def report_drained(self, usage: ServerUsage) -> None:
        """A retiring server has no connection left."""


class ExtraServerInterface(Protocol):
    """The calls that the main server makes in an extra one."""

    def get_usage(self) -> ServerUsage: ...

    def shed_connections(self, count: int) -> None: ...

    def set_retiring(self, is_retiring: bool) -> None:
        """A retiring server accepts no connection, and closes those that it has."""
